//! Disks that fill up.

use std::fs;

use onetrip_lab::UpOptions;

use crate::harness::{TestCluster, eventually, outcome, preload};

#[test]
fn a_full_minority_waits_and_a_full_majority_takes_only_reads_and_deletions() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        env: vec![
            preload("small_disk", dir.path()),
            format!("SMALL_DISK={}", dir.path().display()),
        ],
        ..options
    });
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
