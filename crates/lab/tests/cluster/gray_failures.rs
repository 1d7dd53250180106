//! Faults in a minority that do not heal. How soon the cluster adapts is judged by the simulator
//! and by `onetrip-lab check`; these show that it does, on real disks and sockets.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use onetrip_lab::{Fault, UpOptions};

use crate::harness::{TestCluster, eventually};
use crate::load::under_load;
use crate::membership::get;

fn is_ready(cluster: &TestCluster, node: &str) -> bool {
    get(cluster, node, "/readyz").starts_with("HTTP/1.0 200")
}

/// Everything below `dir`, with its length and when it was last changed.
fn listing(dir: &Path) -> Vec<(PathBuf, u64, SystemTime)> {
    let describe = |entry: fs::DirEntry| {
        let (path, facts) = (entry.path(), entry.metadata().unwrap());
        let below = if facts.is_dir() { listing(&path) } else { Vec::new() };
        below.into_iter().chain([(path, facts.len(), facts.modified().unwrap())])
    };
    fs::read_dir(dir).unwrap().flatten().flat_map(describe).collect()
}

#[test]
fn a_leader_whose_disk_hangs_stops_leading_and_is_not_ready() {
    let cluster = TestCluster::start();
    under_load(&cluster, |load| {
        let leader = cluster.node(&cluster.leaders()[0]);
        cluster.apply(Fault::hang_disk([&leader.name]));
        eventually("it is not ready", || (!is_ready(&cluster, &leader.name)).then_some(()));
        let files = listing(&leader.data);
        cluster.wait_until("it leads nothing", |status| {
            status.serving
                && status
                    .nodes
                    .iter()
                    .any(|node| node.name == leader.name && node.up && node.leads == 0)
        });
        load.wait_for_progress();
        std::thread::sleep(Duration::from_secs(1));
        assert_eq!(
            listing(&leader.data),
            files,
            "the server has a way to its disk that the fault misses"
        );

        cluster.apply(Fault::Heal);
        eventually("it is ready again", || is_ready(&cluster, &leader.name).then_some(()));
    });
}

#[test]
fn an_idle_node_notices_that_its_disk_hangs() {
    let cluster = TestCluster::on("single-node");
    let name = &cluster.names()[0];
    eventually("it is ready", || is_ready(&cluster, name).then_some(()));
    cluster.apply(Fault::hang_disk([name]));
    eventually("it says why not", || {
        get(&cluster, name, "/readyz").contains("stalled").then_some(())
    });
}

#[test]
fn every_gateway_writes_while_a_link_to_the_leaders_is_down() {
    let topology = Some("three-regions".into());
    let cluster =
        TestCluster::with(|options| UpOptions { topology, nodes_per_region: Some(2), ..options });
    under_load(&cluster, |_| {
        let (nodes, near) =
            (cluster.cluster().unwrap().nodes, cluster.node(&cluster.leaders()[0]).region);
        let far = &nodes.iter().find(|node| node.region != near).unwrap().region;
        cluster.apply(Fault::cut_link(&near, far));
        for (node, key) in nodes.iter().flat_map(|node| (0..8).map(move |key| (node, key))) {
            assert!(
                cluster
                    .insist(&node.name, &["ONCE", &node.name, "SET", &key.to_string(), "1"])
                    .is_ok()
            );
        }
        cluster.apply(Fault::Heal);
    });
}
