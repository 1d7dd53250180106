//! Making a backup from what is left when a majority of regions is lost.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use onetrip_lab::check::health;
use onetrip_lab::process::binary;
use onetrip_lab::{Fault, UpOptions};

use crate::backup::{pipeline, words};
use crate::harness::{TestCluster, eventually, outcome};

pub fn salvage(cluster: &TestCluster, to: &str, nodes: &[&str]) -> Result<String, String> {
    let mut command = Command::new(binary("onetrip").unwrap());
    outcome(command.args(["salvage", "--to", to]).args(nodes).current_dir(cluster.dir()))
}

pub fn restore_what_is_left(cluster: &TestCluster) -> TestCluster {
    let (restored, file) = (TestCluster::on("single-node"), cluster.dir().join("left"));
    let node = &restored.names()[0];
    outcome(&mut restored.tool(&[node], &["restore", "--from", file.to_str().unwrap()])).unwrap();
    restored
}

fn contents(path: &Path) -> BTreeMap<PathBuf, (SystemTime, Vec<u8>)> {
    let inside = path.read_dir().into_iter().flatten().flat_map(|it| contents(&it.unwrap().path()));
    let own = (path.metadata().unwrap().modified().unwrap(), fs::read(path).unwrap_or_default());
    inside.chain([(path.into(), own)]).collect()
}

#[test]
fn a_minority_gives_its_log_and_the_writes_that_only_its_witnesses_hold() {
    let cluster = TestCluster::with(|it| it.set("shards", 4).set("leader_regions", "us-east"));
    let pay = |at: usize| words(&format!("ONCE t{at} INCRBY {{p{}}}:gold 10", at % 8));
    pipeline(&cluster, "us-west-1", (0..16).map(pay));
    cluster.assert_settles();
    cluster.apply(Fault::StallLog);
    // Half of these are repeats, which witnesses record like any other write.
    let replies = pipeline(&cluster, "us-west-1", (0..32).map(pay));
    assert_eq!(replies[31].int(), Some(40));
    let refusal = salvage(&cluster, "left", &["us-west-1"]).unwrap_err();
    assert!(refusal.contains("its node is running"), "{refusal}");
    cluster.apply(Fault::kill(cluster.names()));

    let folder = cluster.node("us-west-1").data;
    let before = contents(&folder);
    let report = salvage(&cluster, "left", &["us-west-1", "asia-1"]).unwrap();
    assert!(report.contains("UNCERTAIN: 4 of 4 shards") && !report.contains("MISSING"), "{report}");
    assert!(contents(&folder) == before, "the folder has changed");
    assert!(salvage(&cluster, "left", &["asia-1"]).unwrap_err().contains("exists already"));
    assert!(salvage(&cluster, "other", &["asia-1/log"]).unwrap_err().contains("no node file"));
    assert!(!cluster.dir().join("other.partial").exists());

    let restored = restore_what_is_left(&cluster);
    let node = &restored.names()[0];
    assert_eq!(pipeline(&restored, node, (0..32).map(pay)), replies);
    let wallets = pipeline(&restored, node, (0..8).map(|at| words(&format!("GET {{p{at}}}:gold"))));
    assert!(wallets.iter().all(|wallet| wallet.int() == Some(40)), "{wallets:?}");
}

#[test]
fn a_write_that_more_witnesses_hold_stays_behind_an_earlier_one_of_its_client() {
    let cluster = TestCluster::with(|it| it.set("shards", 1).set("leader_regions", "us-east"));
    let write =
        |line| assert!(pipeline(&cluster, "us-east-1", [words(line)].into_iter())[0].is_ok());
    for _ in 0..3 {
        cluster.assert_settles();
        write("SET wallet 0");
    }
    cluster.apply(Fault::StallLog);
    write("SET wallet 1");
    // A tag with no home takes this one to all five witnesses.
    write("MSET wallet 2 receipt 1");
    cluster.apply(Fault::kill(cluster.names()));
    salvage(&cluster, "left", &["us-west-1", "asia-1", "sa-1"]).unwrap();

    let restored = restore_what_is_left(&cluster);
    let node = &restored.names()[0];
    assert_eq!(restored.insist(node, &["GET", "wallet"]).int(), Some(2));
}

#[test]
fn shards_that_no_folder_holds_are_named() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        nodes_per_region: Some(2),
        ..options.set("shards", 4)
    });
    pipeline(&cluster, "eu-1", (0..100).map(|at| words(&format!("SET k{at} 1"))));
    cluster.assert_settles();
    cluster.apply(Fault::kill(cluster.names()));
    let half = salvage(&cluster, "half", &["eu-1"]).unwrap();
    assert!(half.contains("MISSING: no folder holds the shards"), "{half}");
    let all = salvage(&cluster, "all", &["eu-1", "eu-2"]).unwrap();
    assert!(all.contains("wrote 100 keys") && !all.contains("MISSING"), "{all}");
}

#[test]
fn keys_on_which_two_witnesses_hold_rival_writes_are_named() {
    assert!((0..10).any(|_| names_rival_writes()), "a leader changed in every attempt");
}

/// False if the attempt was spoilt, since a log that is left tells which write came first.
fn names_rival_writes() -> bool {
    let cluster = TestCluster::with(|it| it.set("shards", 1).set("leader_regions", "us-east"));
    for node in ["us-west-1", "asia-1"] {
        assert!(cluster.insist(node, &["SET", node, "1"]).is_ok());
    }
    cluster.assert_settles();
    let before = health::leader_changes(&cluster).unwrap();
    let is_led_from_the_west = cluster.leaders() == ["us-west-1"];
    cluster.apply(Fault::StallLog);
    cluster.apply(Fault::cut(["asia"], false));
    assert!(cluster.insist("us-west-1", &["SET", "sword", "ana", "NX"]).is_ok());
    let mut bob = cluster.client("asia-1");
    bob.send(&["SET", "sword", "bob", "NX"]);
    bob.flush().unwrap();
    cluster.assert_silent("asia-1", "other");
    cluster.apply(Fault::kill(cluster.names()));
    let report = salvage(&cluster, "left", &["us-west-1", "asia-1"]).unwrap();
    if report.lines().any(|line| line.trim() == "sword") {
        return true;
    }
    let has_changed = health::leader_changes(&cluster).unwrap() > before;
    assert!(is_led_from_the_west || has_changed, "{report}");
    let restored = restore_what_is_left(&cluster);
    assert_eq!(restored.insist(&restored.names()[0], &["GET", "sword"]).bytes().unwrap(), b"ana");
    false
}

#[test]
fn a_folder_is_dated_by_what_its_node_noted_and_not_by_its_files() {
    let cluster = TestCluster::on("single-node");
    let names = cluster.names();
    let log = cluster.node(&names[0]).data.join("log");
    eventually("the node has noted a time", || {
        let is_noted = |(_, bytes): &(_, Vec<u8>)| bytes.windows(11).any(|it| it == b"last-commit");
        contents(&log).values().any(is_noted).then_some(())
    });
    cluster.apply(Fault::kill(&names));
    for file in log.read_dir().unwrap() {
        fs::File::open(file.unwrap().path()).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }
    let report = salvage(&cluster, "left", &[&names[0]]).unwrap();
    assert!(report.contains("last wrote to its log at 20"), "{report}");
}
