//! What users stored with a released program must open whole with this one.
//!
//! `make.py` had each release write the archives in the folder of its number. They are never made
//! again: if a test here fails, the program has stopped reading something that users have.

#[path = "../common/mod.rs"]
mod common;
mod expected;
mod finalizing;
mod functions;
mod nodes;

use std::fs;
use std::path::Path;

use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::process::wait_for;
use onetrip_lab::{Fault, UpOptions};

use self::common::TestLab;
use self::expected::{Exchange, Expected, Session, unpack};
use self::nodes::Nodes;

/// The node that led every shard of the cluster that crashed.
const LEADER: &str = "us-east-1";

macro_rules! test_folders_of {
    ($module:ident, $release:literal) => {
        mod $module {
            #[test]
            fn a_stopped_cluster_is_taken_over() {
                super::a_stopped_cluster_is_taken_over($release);
            }

            #[test]
            fn a_crashed_cluster_is_taken_over() {
                super::a_crashed_cluster_is_taken_over($release);
            }

            #[test]
            fn writes_that_only_witnesses_hold_are_replayed() {
                super::writes_that_only_witnesses_hold_are_replayed($release);
            }
        }
    };
}

test_folders_of!(release_0_1_0, "0.1.0");
test_folders_of!(release_0_2_0, "0.2.0");
test_folders_of!(release_0_3_0, "0.3.0");
test_folders_of!(release_0_4_0, "0.4.0");
test_folders_of!(release_0_5_0, "0.5.0");
test_folders_of!(release_0_6_0, "0.6.0");

fn a_stopped_cluster_is_taken_over(release: &str) {
    let (dir, expected) = unpack(&format!("{release}/stopped"));
    let mut nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    assert_opens_whole(&nodes, &expected);

    // The feed also goes on from a backup, and ends where it ends from the cursor.
    let after_backup = nodes.feed(&["--backup", "game.backup", "--cursor", "copy.cursor"]);
    assert!(
        expected
            .keys
            .iter()
            .filter(|key| key.is_ascii())
            .all(|key| { after_backup.iter().any(|change| change["key"] == **key) })
    );

    // The folders now hold what both programs wrote.
    nodes.kill_and_start();
    nodes.wait_until_whole();
    nodes.session(1).assert_holds(&expected);
    assert_eq!(nodes.session(1).call(&["GET", "{a0}:new"]), "1");
}

#[test]
fn a_cluster_that_was_taken_over_mends_a_folder_that_a_power_cut_empties() {
    let (dir, expected) = unpack("0.1.0/stopped");
    let mut nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    nodes.kill();
    fs::remove_dir_all(nodes.dir().join(&expected.members[0])).unwrap();
    nodes.kill_and_start();
    nodes.wait_until_whole();
    nodes.session(1).assert_holds(&expected);
}

fn a_crashed_cluster_is_taken_over(release: &str) {
    let (dir, expected) = unpack(&format!("{release}/crashed"));
    let nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    assert_opens_whole(&nodes, &expected);
}

#[test]
fn configs_that_disagree_give_the_cluster_one_set_of_users_and_settings() {
    let (dir, expected) = unpack("0.1.0/stopped");
    let file = dir.path().join(format!("{}.toml", expected.members[2]));
    let mut config: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
    config["once_ttl_s"] = 90_000.into();
    let users = config["users"].as_array_mut().unwrap();
    let mut leaked = users[0].clone();
    leaked["name"] = "leaked".into();
    users.push(leaked);
    fs::write(file, config.to_string()).unwrap();

    let nodes = Nodes::start(dir, &expected.members);
    let status = || String::from_utf8(nodes.onetrip(&["status"]).stdout).unwrap();
    let is_reported = || {
        let status = status();
        let reports = ["`users` or their passwords are not", "is 86400 there and 90000 in"];
        Ok(reports.iter().all(|report| status.contains(report)).then_some(()))
    };
    assert!(wait_for(PATIENCE, is_reported).unwrap().is_some(), "{}", status());
    let refusal = Session::open(&nodes.address(2)).call(&["AUTH", "leaked", "admin-password"]);
    assert!(refusal.get("error").is_some(), "{refusal}");
    assert_users_keep_their_access(&nodes, &expected);
}

#[test]
fn a_node_that_starts_late_has_its_say_in_the_first_settings() {
    let (dir, expected) = unpack("0.1.0/stopped");
    let late = &expected.members[2];
    let file = dir.path().join(format!("{late}.toml"));
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("86400", "90000")).unwrap();
    let mut nodes = Nodes::start_first(dir, &expected.members, 2);
    let await_words = |nodes: &Nodes, args: &[&str], words: &str| {
        let says = || {
            nodes.onetrip(&["trust-disks"]);
            Ok(format!("{:?}", nodes.onetrip(args)).contains(words).then_some(()))
        };
        assert!(wait_for(PATIENCE, says).unwrap().is_some(), "{:?}", nodes.onetrip(args));
    };
    await_words(&nodes, &["config", "get", "once_ttl_s"], "86400");
    await_words(&nodes, &["config", "set", "write_path", "raft"], &format!("waits for {late}"));

    nodes.kill_and_start();
    await_words(&nodes, &["config", "get", "once_ttl_s"], "90000");
}

/// No log but the leader's had the last writes.
fn writes_that_only_witnesses_hold_are_replayed(release: &str) {
    let (dir, expected) = unpack(&format!("{release}/crashed"));
    fs::remove_dir_all(dir.path().join(LEADER)).unwrap();
    let nodes = Nodes::start(dir, &expected.members);
    nodes.trust_disks();
    nodes.wait_until_whole();
    assert!(nodes.recovered_writes() >= 50, "five players made ten writes each during the stall");
    assert_opens_whole(&nodes, &expected);
}

#[test]
fn a_backup_of_format_8_is_restored() {
    assert_restores("0.6.0/backup");
}

#[test]
fn a_backup_of_format_7_is_restored() {
    assert_restores("0.5.0/backup");
}

#[test]
fn a_backup_of_0_4_0_is_restored() {
    assert_restores("0.4.0/backup");
}

#[test]
fn a_backup_of_format_6_is_restored() {
    assert_restores("0.3.0/backup");
}

#[test]
fn a_backup_of_format_5_is_restored() {
    assert_restores("0.2.0/backup");
}

#[test]
fn a_backup_of_format_4_is_restored() {
    assert_restores("0.1.0/backup");
}

#[test]
fn a_backup_without_settings_brings_back_no_revoked_password() {
    let (dir, _) = unpack("0.1.0/backup");
    let lab = TestLab::start(&std::env::temp_dir(), |options| UpOptions {
        topology: Some("single-node".into()),
        password: Some("revoked".into()),
        ..options
    });
    let node = lab.cluster().unwrap().nodes.remove(0);
    // This is the note of an earlier cluster, which had revoked the config's password.
    let config = fs::read_to_string(&node.config).unwrap();
    let hash = config.split('"').find(|text| text.starts_with("pbkdf2")).unwrap();
    lab.fault(Fault::kill([&node.name])).unwrap();
    let note = format!(r#"{{"1": [2, ["{hash}"]]}}"#);
    fs::write(node.config.with_added_extension("cluster"), note).unwrap();
    lab.fault(Fault::start([&node.name])).unwrap();
    assert!(lab.onetrip(&node.name, &["status", "--wait", "120"]).unwrap().status.success());

    let file = dir.path().join("game.backup");
    let output = lab.onetrip(&node.name, &["restore", "--from", file.to_str().unwrap()]).unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("has been revoked"), "{output:?}");
}

/// Commit b542b10 came before releases had numbers.
#[test]
fn a_backup_of_format_3_is_restored() {
    assert_restores("b542b10/backup");
}

fn assert_restores(archive: &str) {
    let (dir, expected) = unpack(archive);
    let (_lab, mut session) = restored_from(&dir.path().join("game.backup"));
    session.assert_holds(&expected);
    session.assert_takes_writes();
}

/// A new cluster that has what the backup has.
fn restored_from(file: &Path) -> (TestLab, Session) {
    let lab = TestLab::start(&std::env::temp_dir(), |options| UpOptions {
        topology: Some("single-node".into()),
        ..options.set("shards", 3)
    });
    let node = lab.cluster().unwrap().nodes.remove(0);
    let output = lab.onetrip(&node.name, &["restore", "--from", file.to_str().unwrap()]).unwrap();
    assert!(output.status.success(), "{output:?}");
    (lab, Session::open(&node.resp))
}

fn assert_opens_whole(nodes: &Nodes, expected: &Expected) {
    let mut session = nodes.session(1);
    expected.open_trades.iter().for_each(|trade| assert_ends_once(&mut session, trade));
    session.assert_holds(expected);
    assert_users_keep_their_access(nodes, expected);
    nodes.session(0).assert_takes_writes();
    assert_feed_goes_on(nodes, expected);
    nodes.assert_replicas_are_alike();

    for node in &expected.members {
        let format = fs::read_to_string(nodes.dir().join(node).join("FORMAT")).unwrap();
        let is_old = (10..=13).any(|old| format.contains(&format!("format {old}")));
        assert!(!is_old, "an old release would go on using the folder of {node}");
    }
}

/// The trade moves one coin. It may have committed or not, but not by half, and a repeat ends it.
fn assert_ends_once(session: &mut Session, trade: &Exchange) {
    let [.., gives, takes] = &trade.sends[0][..] else { panic!("a trade has two keys") };
    let count = trade.reply.as_i64().unwrap();
    let coins = |session: &mut Session| {
        [gives, takes]
            .map(|key| session.call(&["GET", key]).as_str().map_or(0, |it| it.parse().unwrap()))
    };
    let found = coins(session);
    assert!(
        [[1 - count, count - 1], [-count, count]].contains(&found),
        "{found:?} after {trade:?}"
    );
    session.assert_answers(trade);
    assert_eq!(coins(session), [-count, count]);
}

fn assert_users_keep_their_access(nodes: &Nodes, expected: &Expected) {
    let is_refused = |reply: serde_json::Value| reply.get("error").is_some();
    for (user, password) in &expected.passwords {
        let mut session = Session::open(&nodes.address(2));
        assert!(is_refused(session.call(&["AUTH", user, "another password"])));
        assert!(is_refused(session.call(&["GET", "a:persisted"])));
        assert_eq!(session.call(&["AUTH", user, password]), "OK");
        assert_eq!(session.call(&["GET", "a:persisted"]), "stays");
        assert_eq!(is_refused(session.call(&["DEL", "absent"])), user == "audit", "{user}");
    }
}

fn assert_feed_goes_on(nodes: &Nodes, expected: &Expected) {
    // A position begins with its shard, so this leaves each shard's changes in their order.
    let by_shard = |changes: &[serde_json::Value], shard: &str| -> Vec<serde_json::Value> {
        let is_in =
            |change: &&serde_json::Value| change["position"].as_str().unwrap().starts_with(shard);
        changes.iter().filter(is_in).cloned().collect()
    };
    let changes = nodes.feed(&["--cursor", "feed.cursor"]);
    for shard in ["0000-", "0001-", "0002-", "0003-"] {
        let (given, earlier) = (by_shard(&changes, shard), by_shard(&expected.changes, shard));
        assert!(!earlier.is_empty() && given.len() >= earlier.len(), "shard {shard}");
        given.iter().zip(&earlier).for_each(|(given, earlier)| assert_eq!(given, earlier));
    }
    let last_value =
        |key: &str| &changes.iter().rfind(|change| change["key"] == key).expect(key)["value"];
    assert_eq!(last_value("{a0}:new"), "1");
    for key in
        expected.keys.iter().filter(|key| key.starts_with("{unordered") && key.ends_with("gold"))
    {
        assert_eq!(last_value(key), "200");
    }
}
