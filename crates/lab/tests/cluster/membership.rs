//! Nodes that come and go, and what the operator sees of them.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use onetrip_lab::check::health::Status;
use onetrip_lab::resp::Value;
use onetrip_lab::{Fault, UpOptions};

use crate::failures::with_unordered_writes;
use crate::full_disks::gauge;
use crate::harness::{TestCluster, eventually};
use crate::load::under_load;

/// Runs `onetrip node ...` to its end.
pub fn change(cluster: &TestCluster, args: &[&str]) {
    let output = cluster.onetrip("us-east-1", &[&["node"], args].concat()).unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

fn held_by(cluster: &TestCluster, name: &str) -> Option<u64> {
    let status = cluster.status("us-east-1").unwrap();
    status["nodes"].as_array()?.iter().find(|node| node["name"] == name)?["holds"].as_u64()
}

pub fn get(cluster: &TestCluster, node: &str, path: &str) -> String {
    try_get(&cluster.node(node).http, path).unwrap()
}

pub fn try_get(address: &str, path: &str) -> std::io::Result<String> {
    let mut socket = TcpStream::connect(address)?;
    write!(socket, "GET {path} HTTP/1.0\r\n\r\n")?;
    let mut response = String::new();
    socket.read_to_string(&mut response).map(|_| response)
}

#[test]
fn a_node_divides_its_memory_among_the_shards_that_it_has_now() {
    let cluster = TestCluster::start();
    let room = |node| gauge(&cluster, node, "witness_limit_bytes");
    let has_room = |node, bytes: f64| {
        eventually("the room follows", || ((room(node) - bytes).abs() < 2.0).then_some(()));
    };
    let of_four = room("eu-1");
    cluster.apply(Fault::Add { region: "eu".into() });
    change(&cluster, &["add", "eu-2", "--region", "eu", "--peer", &cluster.node("eu-2").peer]);
    ["eu-1", "eu-2"].into_iter().for_each(|node| has_room(node, 2.0 * of_four));
    change(&cluster, &["remove", "eu-1"]);
    has_room("eu-2", of_four);
}

#[test]
fn a_node_is_added_another_removed_and_a_dead_one_replaced_under_load() {
    let cluster = TestCluster::start();
    under_load(&cluster, |_| {
        cluster.apply(Fault::Add { region: "eu".into() });
        change(&cluster, &["add", "eu-2", "--region", "eu", "--peer", &cluster.node("eu-2").peer]);
        assert_eq!([held_by(&cluster, "eu-1"), held_by(&cluster, "eu-2")], [Some(2), Some(2)]);

        // The move is interrupted, and asked for again.
        change(&cluster, &["remove", "eu-1", "--no-wait"]);
        cluster.apply(Fault::kill(["eu-2"]));
        cluster.apply(Fault::start(["eu-2"]));
        change(&cluster, &["remove", "eu-1"]);
        assert_eq!([held_by(&cluster, "eu-1"), held_by(&cluster, "eu-2")], [None, Some(4)]);
        cluster.apply(Fault::term(["eu-1"]));

        cluster.apply(Fault::kill(["sa-1"]));
        cluster.apply(Fault::Add { region: "sa".into() });
        change(
            &cluster,
            &["replace", "sa-1", "--with", "sa-2", "--peer", &cluster.node("sa-2").peer],
        );
        assert_eq!([held_by(&cluster, "sa-1"), held_by(&cluster, "sa-2")], [None, Some(4)]);

        // A node that was no bootstrap node has to learn its id again.
        cluster.apply(Fault::wipe(["eu-2"]));
        cluster.apply(Fault::start(["eu-2"]));
    });
}

#[test]
fn emptied_nodes_are_found_when_all_that_their_configs_name_are_gone() {
    let cluster = TestCluster::on("three-regions");
    let bootstrap_nodes = ["us-east-1", "us-west-1", "eu-1"];
    cluster.insist("eu-1", &["SET", "gold", "7"]);
    let replace = |region: &str| {
        let (old, new) = (format!("{region}-1"), format!("{region}-2"));
        cluster.apply(Fault::Add { region: region.into() });
        change(&cluster, &["replace", &old, "--with", &new, "--peer", &cluster.node(&new).peer]);
        cluster.apply(Fault::kill([old]));
    };
    ["us-west", "eu"].into_iter().for_each(replace);
    let assert_found = |name| {
        assert_eq!(cluster.insist(name, &["INCRBY", "gold", "0"]).int(), Some(7));
        eventually("it has all its shards", || {
            held_by(&cluster, name).filter(|&shards| shards == 4)
        });
    };

    // The last bootstrap node, alone and then with the removed ones, who would make a cluster of
    // their own.
    for emptied in [&bootstrap_nodes[..1], &bootstrap_nodes[..]] {
        cluster.apply(Fault::wipe(emptied.iter().copied()));
        cluster.apply(Fault::start(emptied.iter().copied()));
        assert_found("us-east-1");
    }
    assert_eq!(held_by(&cluster, "eu-1"), None);

    // A node that was added, with no bootstrap node left to ask for its id.
    cluster.apply(Fault::kill(bootstrap_nodes));
    cluster.apply(Fault::wipe(["eu-2"]));
    cluster.apply(Fault::start(["eu-2"]));
    eventually("it runs", || {
        fs::exists(cluster.node("eu-2").data.join("node")).unwrap().then_some(())
    });
    cluster.apply(Fault::start(["us-east-1"]));
    assert_found("eu-2");
}

/// Adds a node to that region, and returns its name and peer address.
fn start_second(cluster: &TestCluster, region: &str) -> (String, String) {
    cluster.apply(Fault::Add { region: region.into() });
    let node = cluster.node(&format!("{region}-2"));
    (node.name, node.peer)
}

/// Builds the bootstrap nodes anew while the added nodes are paused, and repeats the request that
/// created the cluster. The first bootstrap node must still be a member.
fn assert_bootstrap_nodes_wait(cluster: &TestCluster, bootstrap_nodes: &[&str], added: &[&str]) {
    let status = cluster.status(added[0]).unwrap();
    cluster.apply(Fault::pause(added.iter().copied()));
    cluster.apply(Fault::wipe(bootstrap_nodes.iter().copied()));
    for node in bootstrap_nodes {
        // Nothing but the config is left of each machine.
        let prefix = format!("{node}.toml.");
        let files = fs::read_dir(cluster.dir()).unwrap().map(Result::unwrap);
        let notes = files.filter(|it| it.file_name().to_string_lossy().starts_with(&prefix));
        notes.for_each(|note| fs::remove_file(note.path()).unwrap());
    }
    cluster.apply(Fault::start(bootstrap_nodes.iter().copied()));
    for node in bootstrap_nodes {
        let reply =
            eventually("it replies", || cluster.connect(node).ok()?.call(&["GET", "gold"]).ok());
        assert!(reply.is_error("TRYAGAIN"), "{node} answered {reply}");
    }
    for args in
        [&["bootstrap"][..], &["bootstrap", "--confirm", status["cluster"].as_str().unwrap()]]
    {
        let again = cluster.onetrip(bootstrap_nodes[0], args).unwrap();
        let said = String::from_utf8_lossy(&again.stderr);
        assert!(!again.status.success() && said.contains("no cluster was created"), "{said}");
    }
    cluster.apply(Fault::resume(added.iter().copied()));
    assert_eq!(cluster.insist(bootstrap_nodes[0], &["INCRBY", "gold", "0"]).int(), Some(7));
}

#[test]
fn a_lone_bootstrap_node_that_was_drained_and_emptied_starts_no_second_cluster() {
    let cluster = TestCluster::on("single-node");
    cluster.insist("local-1", &["SET", "gold", "7"]);
    let (new, peer) = start_second(&cluster, "local");
    let node = |args: &[&str]| cluster.onetrip("local-1", &[&["node"], args].concat()).unwrap();
    let add = ["add", &new, "--region", "local", "--peer", &peer];

    assert!(
        node(&add).status.success() && node(&["remove", "local-1", "--no-wait"]).status.success()
    );
    let log = || fs::read_to_string(cluster.node("local-1").log).unwrap();
    eventually("it has no replica left", || {
        (log().matches("deleting a replica").count() == 4).then_some(())
    });
    assert_bootstrap_nodes_wait(&cluster, &["local-1"], &[&new]);

    // The lab knows when nothing is left, and begins anew.
    cluster.apply(Fault::wipe(["local-1", &new]));
    cluster.apply(Fault::start(["local-1"]));
    assert_eq!(cluster.insist("local-1", &["INCRBY", "gold", "0"]).int(), Some(0));
}

#[test]
fn emptied_bootstrap_nodes_start_no_second_cluster_while_the_members_are_paused() {
    let cluster = TestCluster::on("three-regions");
    cluster.insist("eu-1", &["SET", "gold", "7"]);
    for region in ["us-west", "eu"] {
        let (new, peer) = start_second(&cluster, region);
        change(&cluster, &["replace", &format!("{region}-1"), "--with", &new, "--peer", &peer]);
    }
    assert_bootstrap_nodes_wait(
        &cluster,
        &["us-east-1", "us-west-1", "eu-1"],
        &["us-west-2", "eu-2"],
    );
}

#[test]
fn the_folder_of_the_same_node_in_another_cluster_is_refused() {
    let [mut ours, theirs] = [(); 2].map(|()| TestCluster::on("three-regions"));
    let name = &ours.names()[2];
    ours.expect_to_end(&[name]);
    [&ours, &theirs].iter().for_each(|cluster| cluster.apply(Fault::term([name])));
    let (folder, foreign) = (ours.node(name).data, theirs.node(name).data);
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(foreign, &folder).unwrap();
    let record = fs::read(folder.join("node")).unwrap();

    // It may give up before the lab has seen it start.
    let _ = ours.fault(Fault::start([name]));
    eventually("the node gives up", || ours.node(name).exit);
    assert!(fs::read_to_string(ours.node(name).log).unwrap().contains("another cluster"));
    assert_eq!(fs::read(folder.join("node")).unwrap(), record);
    assert!(!folder.join("set-aside").exists());
}

#[test]
fn a_node_alone_keeps_its_damaged_data_where_it_is() {
    let mut cluster = TestCluster::on("single-node");
    let name = &cluster.names()[0];
    cluster.expect_to_end(&[name]);
    cluster.apply(Fault::term([name]));
    fs::write(cluster.node(name).data.join("node"), "noise").unwrap();
    assert!(
        cluster.fault(Fault::start([name])).is_err()
            || eventually("it gives up", || cluster.node(name).exit.map(|_| true))
    );
    assert!(fs::read_to_string(cluster.node(name).log).unwrap().contains("no other copy"));
    assert!(cluster.node(name).data.join("store").exists());
}

#[test]
fn a_node_that_is_cut_off_is_healthy_but_not_ready() {
    let cluster = TestCluster::start();
    let is_ok = |path| get(&cluster, "eu-1", path).starts_with("HTTP/1.0 200");
    eventually("it is ready", || is_ok("/readyz").then_some(()));
    cluster.apply(Fault::cut(["eu"], false));
    eventually("it is not ready", || (!is_ok("/readyz")).then_some(()));
    assert!(["/healthz", "/", "/status.json"].into_iter().all(is_ok));
    cluster.apply(Fault::Heal);
    cluster.wait_until("it is back", Status::is_whole);
    eventually("it is ready again", || is_ok("/readyz").then_some(()));
}

#[test]
fn every_metric_that_alerts_and_the_guide_name_exists() {
    let cluster = TestCluster::start();
    let metrics = get(&cluster, "eu-1", "/metrics");
    let texts = [
        include_str!("../../../../deploy/alerts.yml"),
        include_str!("../../../../docs/maintenance.md"),
        include_str!("../../../../docs/monitoring.md"),
        include_str!("../../../../docs/operating.md"),
    ];
    let words =
        texts.iter().flat_map(|text| text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_'));
    for name in words.filter(|word| word.starts_with("onetrip_")) {
        assert!(
            metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name)),
            "no metric {name}"
        );
    }

    // The rules' own test must feed them what a node gives. Prometheus adds `instance`, and lab
    // nodes have other names.
    let inputs = include_str!("../../../../deploy/alerts.test.yml").split('\'');
    for (name, labels) in inputs.filter_map(|text| text.strip_prefix("onetrip_")?.split_once('{')) {
        let labels = labels
            .trim_end_matches('}')
            .split(", ")
            .filter(|label| !label.starts_with("instance="));
        let labels = labels.map(|label| if label.starts_with("peer=") { "peer=" } else { label });
        let mut series =
            metrics.lines().filter(|line| line.starts_with(&format!("onetrip_{name}")));
        assert!(
            series.any(|line| labels.clone().all(|label| line.contains(label))),
            "{name} has other labels"
        );
    }
}

#[test]
fn verify_says_that_it_waits_for_a_stalled_log() {
    let (cluster, _) = with_unordered_writes();
    let output = cluster.onetrip("eu-1", &["verify", "--patience", "12"]).unwrap();
    assert_eq!(output.status.code(), Some(2));
    for text in [output.stderr, output.stdout].map(|text| String::from_utf8(text).unwrap()) {
        assert!(text.contains("the log from us-east-1 is stalled"), "{text}");
    }
}

#[test]
fn a_scan_outlives_the_removal_of_the_node_that_began_it() {
    let topology = Some("three-regions".into());
    let cluster =
        TestCluster::with(|options| UpOptions { topology, nodes_per_region: Some(2), ..options });
    (0..50).for_each(|key| _ = cluster.insist("us-east-1", &["SET", &format!("key{key}"), "1"]));
    let Value::Array(page) = cluster.insist("us-east-2", &["SCAN", "0", "COUNT", "2"]) else {
        panic!("a scan answers with an array")
    };
    change(&cluster, &["remove", "us-east-2"]);
    let cursor = str::from_utf8(page[0].bytes().unwrap()).unwrap();
    let next = cluster.insist("us-east-1", &["SCAN", cursor]);
    assert!(next.to_string().contains("key"), "{next}");
}

#[test]
fn a_node_puts_its_pops_elements_back_before_it_is_removed() {
    const JOBS: i64 = 2000;
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        ..options.set("leader_regions", "us-east")
    });
    cluster.apply(Fault::Add { region: "eu".into() });
    let push = [&["ONCE", "fill", "RPUSH", "q"][..], &["a-job"; JOBS as usize]].concat();
    cluster.insist("us-east-1", &push);
    let (address, peer, mut served) = (cluster.node("eu-1").resp, cluster.node("eu-2").peer, 0);
    std::thread::scope(|scope| {
        let removal = scope
            .spawn(|| change(&cluster, &["replace", "eu-1", "--with", "eu-2", "--peer", &peer]));
        while !removal.is_finished() {
            let (mut caller, mut reply) = (TcpStream::connect(&address).unwrap(), String::new());
            caller.write_all(b"BLPOP q 0\r\n").unwrap();
            std::thread::sleep(Duration::from_millis(20));
            // It still reads whatever the node has written.
            caller.shutdown(Shutdown::Write).unwrap();
            caller.read_to_string(&mut reply).unwrap();
            served += i64::from(reply.contains("a-job"));
        }
    });
    eventually("every other job is back", || {
        (cluster.insist("us-east-1", &["LLEN", "q"]) == Value::Int(JOBS - served)).then_some(())
    });
}
