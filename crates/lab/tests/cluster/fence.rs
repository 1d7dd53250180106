//! When a dead region is fenced, and what it takes to do without the regions that fenced it.

use onetrip_lab::{Fault, UpOptions};

use crate::harness::{TestCluster, eventually};
use crate::old_disks::members_note;

const EAST: &str = "us-east-1";
const WEST: &str = "us-west-1";
const EU: &str = "eu-1";

fn three_regions() -> TestCluster {
    let cluster = TestCluster::with(|options| {
        let options = options.set("leader_regions", "us-east");
        UpOptions { topology: Some("three-regions".into()), ..options }
    });
    assert!(cluster.insist(EAST, &["ONCE", "1", "SET", "gold", "1"]).is_ok());
    cluster.assert_settles();
    cluster
}

fn wait_for_fence(cluster: &TestCluster) {
    eventually("either of the others may restart", || {
        assert!(cluster.insist(EAST, &["SET", "other", "1"]).is_ok());
        let has_fenced = |node: &&str| {
            std::fs::read_to_string(cluster.node(node).log).unwrap().contains("fenced a voter")
        };
        [EAST, WEST].into_iter().find(has_fenced)?;
        cluster.onetrip(EAST, &["status", "--restartable"]).ok()?.status.success().then_some(())
    });
}

fn error_of(cluster: &TestCluster, node: &str, args: &[&str]) -> Option<String> {
    let output = cluster.onetrip(node, args).unwrap();
    (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
}

#[test]
fn trust_disks_gives_up_the_old_data_of_a_rebuilt_node_while_that_runs() {
    let cluster = three_regions();
    cluster.apply(Fault::kill([EU]));
    wait_for_fence(&cluster);
    cluster.apply(Fault::wipe([WEST]));
    std::fs::remove_file(members_note(&cluster, WEST)).unwrap();
    cluster.apply(Fault::start([WEST, EU]));
    eventually("the command says what else it takes", || {
        cluster.client(WEST).call(&["PING"]).ok()?;
        error_of(&cluster, EAST, &["trust-disks"])
            .filter(|it| it.contains("--lost") && it.contains(WEST))
    });
    cluster.assert_silent(EAST, "gold");
    eventually("naming the node ends the wait", || {
        error_of(&cluster, EAST, &["trust-disks", "--lost", WEST]);
        cluster.client(EAST).call(&["GET", "gold"]).ok()?.int()
    });
    cluster.assert_settles();
    assert_eq!(cluster.insist(WEST, &["GET", "gold"]).int(), Some(1));
}

#[test]
fn trust_disks_fails_once_a_majority_has_been_emptied() {
    let cluster = three_regions();
    cluster.apply(Fault::wipe([WEST, EU]));
    cluster.apply(Fault::start([WEST, EU]));
    eventually("the command says that it cannot help", || {
        error_of(&cluster, EAST, &["trust-disks"]).filter(|it| it.contains("restore a backup"))
    });
}

#[test]
fn trust_disks_lifts_a_fence_only_for_a_node_that_is_named_as_lost() {
    let cluster = three_regions();
    cluster.apply(Fault::kill([EU]));
    wait_for_fence(&cluster);
    cluster.apply(Fault::kill([EAST]));
    cluster.apply(Fault::start([EU]));
    let error = |args: &[&str]| error_of(&cluster, WEST, args);
    eventually("the command says what else it takes", || {
        error(&["trust-disks"]).filter(|it| it.contains("--lost") && it.contains(EAST))
    });
    assert!(error(&["trust-disks", "--lost", WEST]).unwrap().contains("is up"));
    assert!(error(&["trust-disks", "--lost", "nobody"]).unwrap().contains("no node is named"));
    cluster.assert_silent(WEST, "gold");
    eventually("naming the node ends the wait", || {
        error(&["trust-disks", "--lost", EAST]);
        cluster.client(WEST).call(&["GET", "gold"]).ok()?.int()
    });
    assert_eq!(cluster.insist(EU, &["GET", "gold"]).int(), Some(1));
}

#[test]
fn a_majority_that_was_stopped_together_serves_as_soon_as_one_of_it_is_back() {
    let cluster = three_regions();
    cluster.apply(Fault::term([EAST, WEST]));
    cluster.apply(Fault::start([EAST]));
    assert_eq!(cluster.insist(EU, &["ONCE", "2", "INCR", "gold"]).int(), Some(2));
    cluster.apply(Fault::start([WEST]));
    cluster.assert_settles();
}
