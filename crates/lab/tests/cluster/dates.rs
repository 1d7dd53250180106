//! Nodes whose wall clocks are wrong.

use std::fs;
use std::process::Command;

use onetrip_lab::process::binary;
use onetrip_lab::{Node, UpOptions};
use tempfile::TempDir;

use crate::harness::{TestCluster, eventually, preload};
use crate::membership::get;

const DAY_S: i64 = 86_400;

/// Three regions, and the folder in which [`set_error`] says how wrong each node's date is.
fn cluster_with_settable_dates() -> (TestCluster, TempDir) {
    let errors = tempfile::tempdir().unwrap();
    let env = vec![
        preload("wrong_clock", errors.path()),
        format!("WRONG_CLOCK={}", errors.path().display()),
    ];
    let cluster = TestCluster::with(|options| UpOptions {
        env,
        topology: Some("three-regions".into()),
        ..options
    });
    (cluster, errors)
}

fn set_error(errors: &TempDir, node: &Node, seconds: i64) {
    let draft = errors.path().join("draft");
    fs::write(&draft, seconds.to_string()).unwrap();
    fs::rename(draft, errors.path().join(node.pid.unwrap().to_string())).unwrap();
}

#[test]
fn a_node_with_a_slow_date_has_the_others_keep_their_logs() {
    let (cluster, errors) = cluster_with_settable_dates();
    set_error(&errors, &cluster.node("eu-1"), -DAY_S);
    assert!(cluster.insist("eu-1", &["FEED", "NOW"]).bytes().is_some());
    eventually("another node keeps its log", || {
        let metrics = get(&cluster, "us-east-1", "/metrics");
        let mut lines = metrics.lines();
        let line = lines.find(|line| line.starts_with("onetrip_feed_retained_seconds"))?;
        (line.rsplit(' ').next()?.parse::<f64>().unwrap() > 0.0).then_some(())
    });
}

#[test]
fn a_leader_with_a_wrong_date_deletes_nothing_and_is_named() {
    let (cluster, errors) = cluster_with_settable_dates();
    let wrong = eventually("a node leads", || cluster.leaders().into_iter().next());
    let right = cluster.names().into_iter().find(|name| *name != wrong).unwrap();
    let month = (30 * DAY_S).to_string();
    let keys: Vec<_> = (0..8).map(|number| format!("pass{number}")).collect();
    for key in &keys {
        assert!(cluster.insist(&right, &["SET", key, "1", "EX", &month]).is_ok());
    }

    for (days, side) in [(40, "ahead of"), (-40, "behind")] {
        set_error(&errors, &cluster.node(&wrong), days * DAY_S);
        assert_eq!(cluster.insist(&wrong, &["EXPIRE", &keys[0], &month]).int(), Some(1));
        for (key, node) in keys.iter().flat_map(|key| [(key, &right), (key, &wrong)]) {
            let left_s = cluster.insist(node, &["TTL", key]).int().unwrap();
            assert!(left_s.abs_diff(30 * DAY_S) < 3_600, "{key} has {left_s} s left at {node}");
        }
        eventually("the status names the node", || {
            let mut status = Command::new(binary("onetrip").unwrap());
            let output = status.args(["status", "--at", &cluster.node(&right).resp]).output();
            let text = String::from_utf8(output.unwrap().stdout).unwrap();
            let start = format!("{wrong} has a wrong clock");
            text.lines().any(|line| line.starts_with(&start) && line.contains(side)).then_some(())
        });
    }
}
