//! Restarts after which nobody can tell whether a disk is an old copy.

use std::net::TcpStream;
use std::path::PathBuf;

use onetrip_lab::check::health::{Status, leader_changes};
use onetrip_lab::check::nemesis::disks::{self, Marks};
use onetrip_lab::{Fault, UpOptions};

use crate::harness::{TestCluster, eventually};
use crate::membership::get;

/// The lab waits only for a node's Redis port, and the HTTP port opens just after that.
fn start_with_http(cluster: &TestCluster, nodes: &[&str]) {
    cluster.apply(Fault::start(nodes));
    for node in nodes {
        eventually("its HTTP port is open", || TcpStream::connect(cluster.node(node).http).ok());
    }
}

/// Three regions, led by us-east, and a wallet that is at home in us-west.
fn with_wallet() -> TestCluster {
    // An election would stop the fast path until a stall ends, so a slow machine must not cause
    // one.
    let cluster = TestCluster::with(|options| {
        let options = options.set("leader_regions", "us-east").set("election_timeout_ms", 2000);
        UpOptions { topology: Some("three-regions".into()), ..options }
    });
    cluster.wait_until("us-east leads", |status| {
        status.leaders().iter().map(|it| &it.name).eq(["us-east-1"])
    });
    assert!(cluster.insist("us-west-1", &["ONCE", "1", "SET", "wallet", "100"]).is_ok());
    cluster.wait_until("the wallet has its home", Status::is_idle);
    cluster
}

/// Pays while the log is stalled, so that only us-east and us-west know of it. Then all lose power.
fn pay_and_cut_power(cluster: &TestCluster) {
    cluster.apply(Fault::StallLog);
    let paid = cluster.client("us-west-1").call(&["DECRBY", "wallet", "30"]).unwrap();
    assert_eq!(paid.int(), Some(70), "{paid}");
    cluster.apply(Fault::kill(cluster.names()));
    cluster.apply(Fault::Heal);
}

#[test]
fn a_power_cut_and_an_old_disk_that_nobody_recognises_lose_no_write() {
    let cluster = with_wallet();
    let (data, copy) = (cluster.node("us-east-1").data, cluster.dir().join("copy"));
    let marks = ["us-west-1", "eu-1"].map(|node| Marks::read(&cluster.node(node).data).unwrap());
    cluster.apply(Fault::pause(["us-east-1"]));
    disks::copy(&data, &copy).unwrap();
    cluster.apply(Fault::resume(["us-east-1"]));
    pay_and_cut_power(&cluster);

    disks::copy(&copy, &data).unwrap();
    marks.iter().for_each(|marks| marks.put_back().unwrap());
    cluster.apply(Fault::start(cluster.names()));
    assert_eq!(cluster.insist("eu-1", &["GET", "wallet"]).int(), Some(70));
    cluster.assert_settles();
    assert!(!disks::take_set_aside(&data), "the copy was recognised, so this showed nothing");
}

#[test]
fn a_power_cut_that_costs_a_disk_mends_itself() {
    let cluster = with_wallet();
    pay_and_cut_power(&cluster);
    cluster.apply(Fault::wipe(["us-east-1"]));
    cluster.apply(Fault::start(cluster.names()));
    assert_eq!(cluster.insist("eu-1", &["GET", "wallet"]).int(), Some(70));
    cluster.assert_settles();
}

#[test]
fn a_power_cut_that_costs_a_whole_machine_waits_for_the_operator() {
    let cluster = with_wallet();
    pay_and_cut_power(&cluster);
    cluster.apply(Fault::wipe(["us-east-1"]));
    std::fs::remove_file(members_note(&cluster, "us-east-1")).unwrap();
    cluster.apply(Fault::start(cluster.names()));
    cluster.assert_silent("eu-1", "wallet");
    eventually("the operator's word ends the wait", || {
        cluster.onetrip("eu-1", &["trust-disks"]).ok()?;
        let gold = cluster.client("eu-1").call(&["GET", "wallet"]).ok()?.int()?;
        assert_eq!(gold, 70);
        Some(())
    });
    cluster.assert_settles();
}

#[test]
fn a_power_cut_that_costs_a_disk_mends_itself_in_a_region_of_two_nodes() {
    let topology = Some("three-regions".into());
    let cluster =
        TestCluster::with(|options| UpOptions { topology, nodes_per_region: Some(2), ..options });
    assert!(cluster.insist("eu-1", &["ONCE", "1", "SET", "wallet", "100"]).is_ok());
    cluster.apply(Fault::kill(cluster.names()));
    cluster.apply(Fault::wipe(["us-east-1"]));
    cluster.apply(Fault::start(cluster.names()));
    assert_eq!(cluster.insist("eu-1", &["GET", "wallet"]).int(), Some(100));
    cluster.assert_settles();
}

/// No leader can commit while the log is stalled, so the restarted node stays doubted.
#[test]
fn a_doubted_node_says_why_and_keeps_the_cluster_from_being_whole_until_it_is_trusted() {
    let cluster = with_wallet();
    let run = |args: &[&str]| {
        let output = cluster.onetrip("us-east-1", args).unwrap();
        (output.status.success(), String::from_utf8_lossy(&output.stdout).into_owned())
    };
    let why = "of its replicas have restarted";
    let changes_before = leader_changes(&cluster).unwrap();
    cluster.apply(Fault::StallLog);
    cluster.apply(Fault::kill(["eu-1"]));
    start_with_http(&cluster, &["eu-1"]);
    eventually("status, /readyz and the log say what it waits for", || {
        let log = std::fs::read_to_string(cluster.node("eu-1").log).ok()?;
        let readiness = get(&cluster, "eu-1", "/readyz");
        // A change of leader goes around the stall, and a gateway that knows a leader is ready.
        let has_changed = leader_changes(&cluster).unwrap() > changes_before;
        let is_told = readiness.contains(why) || has_changed && readiness.contains("200 OK");
        (is_told && run(&["status"]).1.contains(why) && log.contains(why)).then_some(())
    });
    assert!(!run(&["status", "--wait", "1"]).0);

    eventually("the operator's word reaches it", || {
        run(&["trust-disks"]).1.ends_with(": eu-1\n").then_some(())
    });
    eventually("it waits no more", || {
        get(&cluster, "eu-1", "/readyz").starts_with("HTTP/1.0 200").then_some(())
    });
    cluster.apply(Fault::Heal);
    cluster.assert_settles();
}

#[test]
fn a_clean_stop_beside_a_lost_region_serves_again_but_its_copy_does_not() {
    let cluster = with_wallet();
    let (data, copy) = (cluster.node("us-west-1").data, cluster.dir().join("copy"));
    cluster.apply(Fault::kill(["eu-1"]));
    assert!(cluster.insist("us-east-1", &["ONCE", "2", "DECRBY", "wallet", "10"]).int().is_some());
    cluster.apply(Fault::term(["us-west-1"]));
    disks::copy(&data, &copy).unwrap();
    cluster.apply(Fault::start(["us-west-1"]));
    let paid = cluster.insist("us-east-1", &["ONCE", "3", "DECRBY", "wallet", "20"]);
    assert_eq!(paid.int(), Some(70), "{paid}");

    // Only us-east knows of the last payment now, and it is silent.
    cluster.apply(Fault::kill(["us-west-1"]));
    disks::copy(&copy, &data).unwrap();
    cluster.apply(Fault::pause(["us-east-1"]));
    cluster.apply(Fault::start(["us-west-1", "eu-1"]));
    cluster.assert_silent("us-west-1", "wallet");
    cluster.apply(Fault::resume(["us-east-1"]));
    assert_eq!(cluster.insist("eu-1", &["GET", "wallet"]).int(), Some(70));
    cluster.assert_settles();
}

#[test]
fn a_bare_majority_survives_crashes_once_status_says_that_it_may_restart() {
    let cluster = with_wallet();
    let is_restartable = |more: &[&str]| {
        let args = [&["status", "--restartable"], more].concat();
        cluster.onetrip("us-east-1", &args).unwrap().status.success()
    };
    cluster.apply(Fault::kill(["eu-1"]));
    for (token, victims) in [(2, &["us-west-1"][..]), (3, &["us-east-1", "us-west-1"])] {
        assert!(is_restartable(&["--wait", "120"]));
        cluster.apply(Fault::kill(victims));
        assert!(!is_restartable(&[]));
        cluster.apply(Fault::start(victims));
        let pay = ["ONCE", &token.to_string(), "DECRBY", "wallet", "10"];
        assert_eq!(cluster.insist("us-east-1", &pay).int(), Some(110 - 10 * token));
    }
    cluster.apply(Fault::start(["eu-1"]));
    cluster.assert_settles();
}

#[test]
fn a_removed_node_that_is_emptied_does_not_help_an_old_disk_to_serve() {
    assert_removed_node_gives_no_help(Note::Kept);
}

#[test]
fn a_removed_node_that_is_built_anew_does_not_help_an_old_disk_to_serve() {
    assert_removed_node_gives_no_help(Note::Lost);
}

#[test]
fn a_removed_node_whose_config_folder_is_put_back_does_not_help_an_old_disk_to_serve() {
    assert_removed_node_gives_no_help(Note::PutBack);
}

/// Opening a named pipe blocks, as a file on a hung disk does.
#[test]
fn a_node_is_stalled_while_the_disk_of_its_note_hangs() {
    let cluster = with_wallet();
    let draft = members_note(&cluster, "us-west-1").with_added_extension("new");
    eventually("the pipe is made", || {
        std::process::Command::new("mkfifo").arg(&draft).status().unwrap().success().then_some(())
    });
    cluster.apply(Fault::wipe(["eu-1"]));
    cluster.apply(Fault::start(["eu-1"]));
    eventually("it fails /readyz", || {
        get(&cluster, "us-west-1", "/readyz").contains("stalled").then_some(())
    });
    cluster.apply(Fault::kill(["us-west-1"]));
}

/// What becomes of a removed node's note of members.
enum Note {
    Kept,
    Lost,
    /// From a backup that is older than the removal.
    PutBack,
}

pub fn members_note(cluster: &TestCluster, node: &str) -> PathBuf {
    cluster.node(node).config.with_added_extension("members")
}

fn assert_removed_node_gives_no_help(note: Note) {
    let cluster = with_wallet();
    let note_file = members_note(&cluster, "us-west-1");
    let old_note = std::fs::read(&note_file).unwrap();
    let (data, copy) = (cluster.node("us-east-1").data, cluster.dir().join("copy"));
    cluster.apply(Fault::kill(["eu-1"]));
    cluster.apply(Fault::pause(["us-east-1"]));
    disks::copy(&data, &copy).unwrap();
    cluster.apply(Fault::resume(["us-east-1"]));
    cluster.apply(Fault::Add { region: "us-west".into() });
    let peer = cluster.node("us-west-2").peer;
    let replace = ["node", "replace", "us-west-1", "--with", "us-west-2", "--peer", &peer];
    let output = cluster.onetrip("us-east-1", &replace).unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    cluster.apply(Fault::wipe(["us-west-1"]));
    match note {
        Note::Kept => {}
        Note::Lost => std::fs::remove_file(note_file).unwrap(),
        Note::PutBack => std::fs::write(note_file, old_note).unwrap(),
    }
    let paid = cluster.insist("us-east-1", &["ONCE", "2", "DECRBY", "wallet", "30"]);
    assert_eq!(paid.int(), Some(70), "{paid}");

    // Only us-west-2 knows of the payment now, and none of the others knows of us-west-2.
    cluster.apply(Fault::kill(["us-east-1", "us-west-2"]));
    disks::copy(&copy, &data).unwrap();
    start_with_http(&cluster, &["us-east-1", "us-west-1", "eu-1"]);
    eventually("all three run", || {
        let runs = |node| !get(&cluster, node, "/readyz").contains("starting:");
        ["us-east-1", "us-west-1", "eu-1"].into_iter().all(runs).then_some(())
    });
    cluster.assert_silent("us-east-1", "wallet");
    cluster.apply(Fault::start(["us-west-2"]));
    assert_eq!(cluster.insist("eu-1", &["GET", "wallet"]).int(), Some(70));
}

/// No peer can object to this folder, since its log is further on than the node's own ever was.
#[test]
fn another_nodes_log_and_store_are_set_aside() {
    let cluster = with_wallet();
    let [ours, theirs] = ["eu-1", "us-west-1"].map(|node| cluster.node(node).data);
    cluster.apply(Fault::kill(["eu-1"]));
    for token in 2..32 {
        let pay = ["ONCE", &token.to_string(), "DECRBY", "wallet", "1"];
        assert!(cluster.insist("us-east-1", &pay).int().is_some());
    }
    cluster.apply(Fault::kill(["us-west-1"]));
    for part in ["log", "store"] {
        disks::copy(&theirs.join(part), &ours.join(part)).unwrap();
    }
    cluster.apply(Fault::start(["eu-1", "us-west-1"]));
    assert_eq!(cluster.insist("eu-1", &["GET", "wallet"]).int(), Some(70));
    cluster.assert_settles();
    assert!(disks::take_set_aside(&ours));
}

#[test]
fn trust_disks_fails_if_a_node_that_it_names_does_not_answer() {
    let cluster = with_wallet();
    cluster.apply(Fault::pause(["eu-1"]));
    let output = cluster.onetrip("us-east-1", &["trust-disks", "eu-1"]).unwrap();
    assert!(!output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    assert!(String::from_utf8_lossy(&output.stderr).contains("eu-1"));
    cluster.apply(Fault::resume(["eu-1"]));
}
