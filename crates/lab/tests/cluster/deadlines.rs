//! A write that is held up until its caller has given up never takes effect afterwards.

use std::time::Duration;

use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::resp::Client;
use onetrip_lab::{Fault, UpOptions};

use crate::harness::{TestCluster, eventually, is_unsettled};

const TIMEOUT: Duration = Duration::from_secs(2);
const HOLDER: &str = "eu-1";
const OTHER: &str = "us-east-1";
/// Their tags are in several shards.
const KEYS: [&str; 7] = ["plain", "once", "left", "right", "~left", "~right", "block"];

fn start(nodes_per_region: u16) -> TestCluster {
    let topology = Some("three-regions".into());
    TestCluster::with(|options| {
        UpOptions { topology, nodes_per_region: Some(nodes_per_region), ..options }
            .set("leader_regions", "us-east")
            .set("request_timeout_ms", TIMEOUT.as_millis())
    })
}

/// Sets each of the keys to "old", in one way or another, and then deletes them all. Returns each
/// connection with the number of replies before the one that matters.
fn send_old_writes(mut lines: Vec<Client>) -> Vec<(Client, usize)> {
    let pipelines: [&[&[&str]]; 5] = [
        &[&["SET", "plain", "old"]],
        &[&["ONCE", "save", "SET", "once", "old"]],
        &[&["MSET", "left", "old", "right", "old", "~left", "old", "~right", "old"]],
        &[&["MULTI"], &["SET", "block", "old"], &["EXEC"]],
        &[&["FLUSHDB"]],
    ];
    let send = |commands: &[&[&str]]| {
        let mut line = lines.pop().unwrap();
        commands.iter().for_each(|command| line.send(command));
        line.flush().unwrap();
        line.set_timeout(PATIENCE).unwrap();
        (line, commands.len() - 1)
    };
    pipelines.map(send).into()
}

fn assert_old_writes_are_dropped(cluster: &TestCluster, fault: Fault, remedy: Fault) {
    KEYS.iter().for_each(|key| _ = cluster.insist(HOLDER, &["SET", key, "start"]));
    let lines = (0..5).map(|_| cluster.client(HOLDER)).collect();
    cluster.apply(fault);
    let lines = send_old_writes(lines);
    std::thread::sleep(TIMEOUT);
    for key in KEYS {
        assert_eq!(cluster.insist(OTHER, &["GET", key]).bytes(), Some("start".as_bytes()));
        cluster.insist(OTHER, &["SET", key, "new"]);
    }

    cluster.apply(remedy);
    for (mut line, skipped) in lines {
        let reply = (0..=skipped).map(|_| line.receive().unwrap()).last().unwrap();
        assert!(is_unsettled(&reply), "an overdue write was answered {reply}");
    }
    // A read through the holder follows whatever that still has on the key.
    KEYS.iter().for_each(|key| _ = cluster.insist(HOLDER, &["GET", key]));
    cluster.assert_settles();
    for key in KEYS {
        assert_eq!(cluster.insist(OTHER, &["GET", key]).bytes(), Some("new".as_bytes()), "{key}");
    }
}

#[test]
fn writes_in_a_cut_off_region_do_not_overwrite_later_ones() {
    assert_old_writes_are_dropped(&start(2), Fault::cut(["eu"], false), Fault::Heal);
}

#[test]
fn writes_in_a_paused_nodes_sockets_do_not_overwrite_later_ones() {
    assert_old_writes_are_dropped(&start(1), Fault::pause([HOLDER]), Fault::resume([HOLDER]));
}

#[test]
fn writes_and_reads_ride_out_a_stall_that_outlasts_the_timeout() {
    let cluster = start(2);
    cluster.insist(HOLDER, &["SET", "gold", "0"]);
    cluster.assert_settles();
    cluster.apply(Fault::StallLog);
    std::thread::sleep(TIMEOUT);
    // One of the two forwards to the other.
    for (node, gold) in [(HOLDER, "1"), ("eu-2", "2")] {
        cluster.insist(node, &["SET", "gold", gold]);
        assert_eq!(cluster.insist(node, &["GET", "gold"]).bytes(), Some(gold.as_bytes()));
    }
    cluster.apply(Fault::Heal);
    cluster.assert_settles();
}

#[test]
fn the_shortest_timeout_still_lets_writes_through() {
    let cluster = TestCluster::with(|options| {
        UpOptions { topology: Some("single-node".into()), ..options }.set("request_timeout_ms", 100)
    });
    let mut line = cluster.client(&cluster.names()[0]);
    eventually("a write is answered", || {
        line.call(&["SET", "gold", "7"]).ok().filter(|reply| !is_unsettled(reply))
    });
    assert_eq!(cluster.insist(&cluster.names()[0], &["GET", "gold"]).bytes(), Some("7".as_bytes()));
}
