//! Nodes whose wall clocks are wrong.

use std::fs;
use std::process::Command;

use onetrip_lab::UpOptions;
use onetrip_lab::process::binary;

use crate::harness::{TestCluster, eventually};

const DAY_S: i64 = 86_400;

#[test]
fn a_leader_with_a_wrong_date_deletes_nothing_and_is_named() {
    let errors = tempfile::tempdir().unwrap();
    let library = errors.path().join("wrong_clock.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/wrong_clock.c");
    let built = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(built.unwrap().success());
    let env = vec![
        format!("LD_PRELOAD={}", library.display()),
        format!("WRONG_CLOCK={}", errors.path().display()),
    ];
    let cluster = TestCluster::with(|options| UpOptions {
        env,
        topology: Some("three-regions".into()),
        ..options
    });
    let wrong = eventually("a node leads", || cluster.leaders().into_iter().next());
    let right = cluster.names().into_iter().find(|name| *name != wrong).unwrap();
    let month = (30 * DAY_S).to_string();
    let keys: Vec<_> = (0..8).map(|number| format!("pass{number}")).collect();
    for key in &keys {
        assert!(cluster.insist(&right, &["SET", key, "1", "EX", &month]).is_ok());
    }

    for (days, side) in [(40, "ahead of"), (-40, "behind")] {
        let (draft, pid) = (errors.path().join("draft"), cluster.node(&wrong).pid.unwrap());
        fs::write(&draft, (days * DAY_S).to_string()).unwrap();
        fs::rename(draft, errors.path().join(pid.to_string())).unwrap();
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
