//! Disks that fill up.

use std::fs;
use std::path::Path;

use onetrip_lab::UpOptions;
use rand::distr::{Alphanumeric, SampleString};

use crate::harness::{TestCluster, eventually, outcome, preload};

/// A node has as many bytes free as the file in `dir` that is named after its pid is long.
fn with_small_disks(topology: &str, dir: &Path) -> TestCluster {
    TestCluster::with(|options| UpOptions {
        topology: Some(topology.into()),
        env: vec![preload("small_disk", dir), format!("SMALL_DISK={}", dir.display())],
        ..options
    })
}

#[test]
fn a_full_minority_waits_and_a_full_majority_takes_only_reads_and_deletions() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = with_small_disks("three-regions", dir.path());
    let nodes = cluster.names();
    let flag = |node: &str| dir.path().join(cluster.node(node).pid.unwrap().to_string());
    let status = || outcome(&mut cluster.tool(&nodes[2..], &["status"])).unwrap_or_default();
    cluster.insist(&nodes[2], &["ONCE", "1", "MSET", "{a}gold", "1", "{a}junk", "1"]);

    fs::write(flag(&nodes[0]), "").unwrap();
    eventually("the node is stalled", || {
        assert!(cluster.insist(&nodes[2], &["SET", "{a}gold", "2"]).is_ok());
        Some(status()).filter(|it| it.contains("stalled") && it.contains("nearly full"))
    });

    fs::write(flag(&nodes[1]), "").unwrap();
    let is_refused = |command: &[&str]| {
        let reply = cluster.client(&nodes[2]).call(command).unwrap();
        reply.is_error("TRYAGAIN this shard's disks are nearly full").then_some(())
    };
    eventually("writes are refused", || is_refused(&["SET", "{a}gold", "2"]));
    eventually("scripts are refused", || is_refused(&["EVAL", "return 1", "1", "{a}gold"]));
    assert_eq!(cluster.insist(&nodes[2], &["GET", "{a}gold"]).int(), Some(2));
    assert_eq!(cluster.insist(&nodes[2], &["ONCE", "2", "DEL", "{a}junk"]).int(), Some(1));

    nodes[..2].iter().for_each(|node| fs::remove_file(flag(node)).unwrap());
    assert_eq!(cluster.insist(&nodes[2], &["ONCE", "3", "INCR", "{a}gold"]).int(), Some(3));
    cluster.assert_settles();
}

#[test]
fn deletions_make_room_though_nothing_else_is_written() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = with_small_disks("single-node", dir.path());
    let node = cluster.node(&cluster.names()[0]);
    let store_bytes = || {
        let files = node.data.join("store").read_dir().unwrap().flatten();
        files.flat_map(|file| file.metadata()).map(|file| file.len()).sum::<u64>()
    };
    let keys = ["a", "b", "c", "d"];
    for key in keys {
        let value = Alphanumeric.sample_string(&mut rand::rng(), 1 << 20);
        assert!(cluster.insist(&node.name, &["SET", key, &value]).is_ok());
    }
    let free = fs::File::create(dir.path().join(node.pid.unwrap().to_string())).unwrap();
    free.set_len(5 << 20).unwrap();
    eventually("the values are in the store's files", || (store_bytes() > 2 << 20).then_some(()));
    keys.iter().for_each(|key| _ = cluster.insist(&node.name, &["DEL", key]));
    eventually("their space is given back", || (store_bytes() < 1 << 20).then_some(()));
}
