//! Faults in a minority that do not heal. How soon the cluster adapts is judged by the simulator
//! and by `onetrip-lab check`; these show that it does, on real disks and sockets.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};

use onetrip_lab::process::binary;
use onetrip_lab::{Fault, UpOptions};
use rand::prelude::*;

use crate::backup_folders::Running;
use crate::harness::{TestCluster, eventually, outcome};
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
fn a_node_is_not_ready_while_the_disks_of_a_majority_hang() {
    let cluster = TestCluster::on("three-regions");
    eventually("it is ready", || is_ready(&cluster, "eu-1").then_some(()));
    cluster.apply(Fault::hang_disk(["us-east-1", "us-west-1"]));
    eventually("it says why not", || {
        get(&cluster, "eu-1", "/readyz").contains("only 1 of 3 regions").then_some(())
    });
    cluster.apply(Fault::Heal);
    eventually("it is ready again", || is_ready(&cluster, "eu-1").then_some(()));
}

#[test]
fn a_node_whose_disk_hangs_follows_a_new_setting_and_goes_on_serving() {
    let cluster = TestCluster::on("three-regions");
    cluster.apply(Fault::hang_disk(["eu-1"]));
    let config = |node, words: &[&str]| outcome(&mut cluster.tool(&[node], words)).ok();
    eventually("it is set", || config("us-east-1", &["config", "set", "feed_retention_s", "7200"]));
    let setting = || config("eu-1", &["config", "get", "feed_retention_s"]);
    eventually("eu-1 has the setting", || setting().filter(|it| it == "7200\n"));
    assert!(cluster.insist("eu-1", &["ONCE", "first", "SET", "gold", "1"]).is_ok());

    // It starts again from the map that it had before.
    cluster.apply(Fault::kill(["eu-1"]));
    cluster.apply(Fault::Heal);
    cluster.apply(Fault::start(["eu-1"]));
    eventually("eu-1 has the setting again", || setting().filter(|it| it == "7200\n"));
    cluster.assert_settles();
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
fn a_second_signal_ends_a_node_whose_disk_hangs() {
    assert!(!log_of_a_stop_on_a_hung_disk(2).contains("the disk hangs; stopping"));
}

#[test]
fn one_signal_ends_a_node_whose_disk_hangs_in_the_end() {
    assert!(log_of_a_stop_on_a_hung_disk(1).contains("the disk hangs; stopping"));
}

#[test]
fn one_signal_ends_a_node_that_starts_on_a_hung_disk() {
    let mut cluster = TestCluster::on("single-node");
    let name = &cluster.names()[0];
    cluster.expect_to_end(&[name]);
    cluster.apply(Fault::hang_disk([name]));
    cluster.apply(Fault::kill([name]));
    // This returns once the node listens, and its signal handlers are set before that.
    cluster.apply(Fault::start([name]));
    let pid = cluster.node(name).pid.unwrap();
    // SAFETY: `kill` has no preconditions.
    unsafe { libc::kill(pid as i32, libc::SIGTERM) };
    eventually("the node has ended", || fs::read_link(format!("/proc/{pid}/exe")).err());
}

/// Its ending must not depend on whether the values have left anything to flush.
fn log_of_a_stop_on_a_hung_disk(signals: usize) -> String {
    let mut cluster = TestCluster::with(|options| {
        UpOptions { topology: Some("single-node".into()), ..options }.set("memory_mb", 128)
    });
    let node = cluster.node(&cluster.names()[0]);
    cluster.expect_to_end(&[&node.name]);
    for key in 0..8 {
        assert!(
            cluster.insist(&node.name, &["SET", &key.to_string(), &"x".repeat(500_000)]).is_ok()
        );
    }
    cluster.apply(Fault::hang_disk([&node.name]));
    let pid = node.pid.unwrap();
    // SAFETY: `kill` has no preconditions.
    let signal = || unsafe { libc::kill(pid as i32, libc::SIGTERM) };
    signal();
    let log = || fs::read_to_string(&node.log).unwrap();
    eventually("it waits for its disk", || log().contains("closing the log and").then_some(()));
    (1..signals).for_each(|_| _ = signal());
    eventually("it has ended", || cluster.node(&node.name).pid.is_none().then_some(()));
    log()
}

#[test]
fn a_node_that_is_told_to_stop_answers_its_slow_commands() {
    let mut cluster = TestCluster::with(|options| {
        UpOptions { topology: Some("single-node".into()), ..options }
            .set("request_timeout_ms", 4_000)
    });
    let node = cluster.node(&cluster.names()[0]);
    cluster.expect_to_end(&[&node.name]);
    assert!(cluster.insist(&node.name, &["SET", "gold", "1"]).is_ok());
    cluster.apply(Fault::hang_disk([&node.name]));
    let mut connection = TcpStream::connect(node.resp).unwrap();
    connection.write_all(b"PING\r\nINCR gold\r\n").unwrap();
    connection.read_exact(&mut [0; 7]).unwrap();
    let told_at = Instant::now();
    // SAFETY: `kill` has no preconditions.
    unsafe { libc::kill(node.pid.unwrap() as i32, libc::SIGTERM) };
    let is_answered = connection.read_exact(&mut [0]).is_ok();
    // A node that is short of cores may use up its time before it notices the timeout.
    assert!(is_answered || told_at.elapsed() >= Duration::from_secs(8), "it hung up");
    cluster.apply(Fault::Heal);
    eventually("it has ended", || cluster.node(&node.name).pid.is_none().then_some(()));
}

#[test]
fn a_node_that_is_told_to_stop_fails_the_commands_that_outlast_it() {
    let mut cluster = TestCluster::on("three-regions");
    let names = cluster.names();
    let node = cluster.node(&names[0]);
    cluster.expect_to_end(&[&node.name]);
    assert!(cluster.insist(&node.name, &["SET", "gold", "1"]).is_ok());
    cluster.apply(Fault::pause(&names[1..]));
    let connections = ["INCR gold\r\nGET gold\r\nKEYS *", "FLUSHDB"].map(|pipeline| {
        let mut connection = TcpStream::connect(&node.resp).unwrap();
        connection.write_all(format!("PING\r\n{pipeline}\r\nECHO last\r\n").as_bytes()).unwrap();
        connection.read_exact(&mut [0; 7]).unwrap();
        connection
    });
    // SAFETY: `kill` has no preconditions.
    unsafe { libc::kill(node.pid.unwrap() as i32, libc::SIGTERM) };
    for mut connection in connections {
        let mut replies = String::new();
        _ = connection.read_to_string(&mut replies);
        assert!(replies.ends_with("last\r\n"), "it got {replies:?}");
    }
    cluster.apply(Fault::resume(&names[1..]));
    eventually("it has ended", || cluster.node(&node.name).pid.is_none().then_some(()));
}

/// Neither connection has a request under way in a shard.
#[test]
fn a_node_that_is_told_to_stop_answers_a_slow_reader_and_a_blocked_feed() {
    let mut cluster = TestCluster::on("single-node");
    let node = cluster.node(&cluster.names()[0]);
    cluster.expect_to_end(&[&node.name]);
    assert!(cluster.insist(&node.name, &["SET", "map", &"x".repeat(1 << 20)]).is_ok());
    let cursor = crate::feed::text(&cluster.insist(&node.name, &["FEED", "NOW"]));
    let pipelines = ["GET map\r\n".repeat(40), format!("FEED READ {cursor} BLOCK 0\r\n")];
    let connections = pipelines.map(|pipeline| {
        let mut connection = TcpStream::connect(&node.resp).unwrap();
        connection.write_all(format!("PING\r\n{pipeline}ECHO last\r\n").as_bytes()).unwrap();
        connection.read_exact(&mut [0; 7]).unwrap();
        connection
    });
    let told_at = Instant::now();
    // SAFETY: `kill` has no preconditions.
    unsafe { libc::kill(node.pid.unwrap() as i32, libc::SIGTERM) };
    // The reader is this slow.
    std::thread::sleep(Duration::from_secs(2));
    for (number, mut connection) in connections.into_iter().enumerate() {
        let mut replies = Vec::new();
        _ = connection.read_to_end(&mut replies);
        let is_late = told_at.elapsed() >= Duration::from_secs(8);
        assert!(replies.ends_with(b"last\r\n") || is_late, "it hung up on connection {number}");
    }
    eventually("it has ended", || cluster.node(&node.name).pid.is_none().then_some(()));
}

#[test]
fn the_tool_gets_past_a_first_address_that_never_answers() {
    let cluster = TestCluster::on("single-node");
    let paused = TcpListener::bind("127.0.0.1:0").unwrap();
    let at = format!("{},{}", paused.local_addr().unwrap(), cluster.node(&cluster.names()[0]).resp);
    eventually("the second address is asked", || {
        let mut tool = Command::new(binary("onetrip").unwrap());
        tool.args(["status", "--at", &at]).output().unwrap().status.success().then_some(())
    });
}

#[test]
fn a_backup_and_a_restore_get_past_a_first_node_that_is_cut_off() {
    let cluster = TestCluster::on("single-node");
    let cut_off = TcpListener::bind("127.0.0.1:0").unwrap();
    let (node, file) = (&cluster.names()[0], cluster.dir().join("backup"));
    let at = format!("{},{}", cut_off.local_addr().unwrap(), cluster.node(node).resp);
    std::thread::spawn(move || {
        for mut connection in cut_off.incoming().flatten() {
            _ = connection.write_all(b"-TRYAGAIN no majority\r\n");
            _ = connection.read_to_end(&mut Vec::new());
        }
    });
    assert!(cluster.insist(node, &["FLUSHDB"]).is_ok());
    for words in [["backup", "--to"], ["restore", "--from"]] {
        let mut tool = Command::new(binary("onetrip").unwrap());
        let done = tool.args(words).arg(&file).args(["--at", &at]).output().unwrap();
        assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
    }
}

/// One node with 15 MB, which hashes about a megabyte a second until it is next restarted.
fn cluster_that_is_slow_to_hash() -> TestCluster {
    let cluster = TestCluster::with(|options| {
        UpOptions { topology: Some("single-node".into()), ..options }.set("shards", 1)
    });
    let (node, library) = (&cluster.names()[0], cluster.dir().join("slow_digests.so"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/slow_digests.c");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library);
    assert!(compiler.status().unwrap().success());
    let mut rng = StdRng::seed_from_u64(1);
    for key in 0..60 {
        let value: String = (0..250_000).map(|_| rng.random_range('!'..='~')).collect();
        assert!(cluster.insist(node, &["SET", &key.to_string(), &value]).is_ok());
    }
    // Hashing has the entries applied to the store, and the stop then writes that to its files.
    assert!(cluster.onetrip(node, &["verify"]).unwrap().status.success());
    cluster.apply(Fault::term([node]));
    let env = vec![format!("LD_PRELOAD={}", library.display())];
    cluster.apply(Fault::Start { nodes: vec![node.clone()], env });
    cluster.wait_until("the node is back", |status| status.is_whole());
    cluster
}

/// The shard outlasts the tool's patience.
#[test]
fn verify_waits_for_a_shard_that_is_slow_to_hash() {
    let cluster = cluster_that_is_slow_to_hash();
    let verdict = cluster.onetrip(&cluster.names()[0], &["verify", "--patience", "10"]).unwrap();
    assert!(verdict.status.success(), "{}", String::from_utf8_lossy(&verdict.stdout));
}

#[test]
fn verify_resumes_an_interrupted_comparison_and_outlives_a_restart() {
    let cluster = cluster_that_is_slow_to_hash();
    let interrupted = Running::start(&cluster, "verify");
    eventually("the node hashes", || {
        let id = cluster.insist(&cluster.names()[0], &["ONETRIP", "HASHING"]);
        (id.bytes() != Some(b"null")).then_some(())
    });
    interrupted.kill();
    let mut resumed = Running::start(&cluster, "verify");
    resumed.wait_until_it_says("resuming");
    resumed.wait_until_it_says("verifying: 0 of 1");
    cluster.apply(Fault::kill(cluster.names()));
    resumed.wait_until_it_says("waiting");
    cluster.apply(Fault::start(cluster.names()));
    resumed.finish().unwrap();
}

#[test]
fn every_region_writes_while_no_region_reaches_all_the_others() {
    let cluster = TestCluster::on("five-regions");
    under_load(&cluster, |_| {
        for (a, b) in [("us-east", "sa"), ("us-west", "eu"), ("eu", "asia")] {
            cluster.apply(Fault::cut_link(a, b));
        }
        for name in cluster.names() {
            for key in (0..8).map(|key| format!("{{{key}}}{name}")) {
                assert!(cluster.insist(&name, &["ONCE", &key, "SET", &key, "1"]).is_ok());
            }
            let trade =
                ["ONCE", &name, "MSET", "{ann}gold", "1", "{bob}gold", "1", "{cy}gold", "1"];
            assert!(cluster.insist(&name, &trade).is_ok());
        }
        cluster.apply(Fault::Heal);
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
