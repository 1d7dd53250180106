//! Nodes die and links break, but disks remember.

use std::time::Duration;

use onetrip_lab::Fault;
use onetrip_lab::check::health::Status;

use crate::harness::{TestCluster, eventually};
use crate::load::under_load;

const WRITES: i64 = 3;

/// A cluster that has acknowledged writes which no log but the leader's holds, and the keys
/// written. The log is still stalled, and the leader is us-east-1.
pub fn with_unordered_writes() -> (TestCluster, Vec<String>) {
    // An election would stop the fast path until the stall ends, so a slow machine must not cause
    // one.
    let cluster = TestCluster::with(|options| {
        options.set("leader_regions", "us-east").set("election_timeout_ms", 2000)
    });
    cluster.wait_until("us-east leads", |status| {
        status.leaders().iter().map(|it| &it.name).eq(["us-east-1"])
    });
    let keys = |node: &str| (0..8).map(|player| format!("{{{node}:{player}}}")).collect::<Vec<_>>();
    let count_up = |from, to| {
        for node in cluster.names() {
            let mut client = cluster.client(&node);
            let writes: Vec<_> = (from..=to)
                .flat_map(|count| keys(&node).into_iter().map(move |key| (key, count)))
                .collect();
            writes.iter().for_each(|(key, _)| client.send(&["INCR", key]));
            writes
                .iter()
                .for_each(|(_, count)| assert_eq!(client.receive().unwrap().int(), Some(*count)));
        }
    };
    count_up(1, 1);
    cluster.wait_until("the players have their homes", Status::is_idle);
    cluster.apply(Fault::StallLog);
    count_up(2, WRITES);
    let keys = cluster.names().iter().flat_map(|node| keys(node)).collect();
    (cluster, keys)
}

pub fn assert_all_there_once(cluster: &TestCluster, node: &str, keys: &[String]) {
    for key in keys {
        assert_eq!(cluster.insist(node, &["GET", key]).int(), Some(WRITES), "{key}");
    }
}

#[test]
fn writes_acknowledged_during_a_log_stall_outlive_their_leader() {
    let (cluster, keys) = with_unordered_writes();
    cluster.apply(Fault::kill(["us-east-1", "us-west-1"]));
    cluster.apply(Fault::Heal);
    assert_all_there_once(&cluster, "eu-1", &keys);

    cluster.apply(Fault::start(["us-east-1", "us-west-1"]));
    cluster.assert_settles();
    assert_all_there_once(&cluster, "us-east-1", &keys);
}

#[test]
fn witnesses_remember_across_a_restart_of_every_node() {
    restart_every_node_but_the_leader_in_a_stall(Duration::ZERO);
}

#[test]
fn witnesses_remember_records_that_they_have_moved_out_of_the_stream() {
    restart_every_node_but_the_leader_in_a_stall(Duration::from_secs(7));
}

fn restart_every_node_but_the_leader_in_a_stall(records_age: Duration) {
    let (cluster, keys) = with_unordered_writes();
    std::thread::sleep(records_age);
    cluster.apply(Fault::kill(cluster.names()));
    cluster.apply(Fault::Heal);
    cluster.apply(Fault::start(["us-west-1", "eu-1", "asia-1", "sa-1"]));
    // Without us-east they cannot know that their disks are current.
    eventually("all four wait for us-east", || {
        let status = cluster.onetrip("us-west-1", &["status"]).ok()?.stdout;
        (String::from_utf8_lossy(&status).matches("from: us-east-1\n").count() == 4).then_some(())
    });
    cluster.assert_silent("us-west-1", &keys[0]);
    assert!(cluster.onetrip("us-west-1", &["trust-disks"]).unwrap().status.success());
    assert_all_there_once(&cluster, "us-west-1", &keys);

    cluster.apply(Fault::start(["us-east-1"]));
    cluster.assert_settles();
}

#[test]
fn two_regions_killed_under_load_lose_nothing() {
    let cluster = TestCluster::start();
    under_load(&cluster, |load| {
        cluster.apply(Fault::kill(["us-east-1", "us-west-1"]));
        load.wait_for_progress();
        cluster.apply(Fault::start(["us-east-1", "us-west-1"]));
    });
}

#[test]
fn all_nodes_killed_under_load_lose_nothing() {
    let cluster = TestCluster::start();
    under_load(&cluster, |_| {
        cluster.apply(Fault::kill(cluster.names()));
        cluster.apply(Fault::start(cluster.names()));
    });
}

#[test]
fn a_cut_off_minority_answers_nothing_while_the_majority_moves_on() {
    let cluster = TestCluster::with(|options| options.set("leader_regions", "us-east"));
    assert!(cluster.insist("us-east-1", &["ONCE", "1", "SET", "flag", "old"]).is_ok());
    cluster.apply(Fault::cut(["us-east", "us-west"], false));
    // At first the old leader does not know that it has been cut off.
    cluster.assert_silent("us-east-1", "flag");
    assert!(cluster.insist("eu-1", &["ONCE", "2", "SET", "flag", "new"]).is_ok());
    cluster.assert_silent("us-west-1", "flag");

    cluster.apply(Fault::Heal);
    assert_eq!(cluster.insist("us-east-1", &["GET", "flag"]).bytes(), Some(&b"new"[..]));
    cluster.assert_settles();
}
