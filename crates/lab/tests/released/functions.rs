//! The libraries that an earlier release stored serve on, and move into the shards when the upgrade
//! is finalized.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use serde_json::json;

use crate::expected::{Session, unpack};
use crate::nodes::Nodes;

/// It has the function `pay`, which adds its argument to its key.
fn cluster_of_0_5() -> Nodes {
    let (dir, expected) = unpack("0.5.0/stopped");
    let nodes = Nodes::start(dir, &expected.members);
    nodes.wait_until_whole();
    nodes
}

fn load(session: &mut Session, version: &str) {
    let library = format!(
        "#!lua name=notes\nredis.register_function('note', function() return '{version}' end)"
    );
    assert_eq!(session.call(&["FUNCTION", "LOAD", "REPLACE", &library]), "notes");
}

#[test]
fn calls_and_changes_go_on_while_the_libraries_move() {
    let (mut nodes, is_over) = (cluster_of_0_5(), &AtomicBool::new(false));
    let missing = ["ONCE", "early", "FCALL", "note", "1", "n"];
    assert_eq!(nodes.session(0).call(&missing), json!({ "error": "ERR Function not found" }));
    std::thread::scope(|scope| {
        for node in 0..3 {
            let mut session = nodes.session(node);
            scope.spawn(move || {
                for count in (1..).take_while(|_| !is_over.load(Relaxed)) {
                    let (token, key) = (count.to_string(), format!("paid{node}"));
                    let call = ["ONCE", &token, "FCALL", "pay", "1", &key, "1"];
                    assert_eq!(session.call(&call), count);
                }
            });
        }
        let changes = scope.spawn(|| {
            for version in ["before", "after", "last"] {
                load(&mut nodes.session(0), version);
                for node in 0..3 {
                    assert_eq!(nodes.session(node).call(&["FCALL", "note", "1", version]), version);
                }
                assert!(nodes.onetrip(&["upgrade", "--finalize"]).status.success());
            }
        });
        let outcome = changes.join();
        is_over.store(true, Relaxed);
        outcome.unwrap();
    });
    nodes.kill_and_start();
    nodes.wait_until_whole();
    let mut session = nodes.session(2);
    assert_eq!(session.call(&["ONCE", "1", "FCALL", "pay", "1", "paid2", "1"]), 1);
    assert_eq!(session.call(&missing), "last");
    assert_eq!(session.call(&["FUNCTION", "LIST"]).as_array().unwrap().len(), 2);
    nodes.assert_replicas_are_alike();
}

#[test]
fn the_libraries_of_an_earlier_releases_backup_are_restored() {
    let (dir, _) = unpack("0.5.0/backup");
    let (_lab, mut session) = crate::restored_from(&dir.path().join("game.backup"));
    for key in ["a", "b", "c", "d"].map(|tag| format!("{{{tag}}}paid")) {
        assert_eq!(session.call(&["ONCE", "t", "FCALL", "pay", "1", &key, "5"]), 5);
    }
}

#[test]
fn a_restore_right_after_the_finalizing_brings_its_code_with_its_keys() {
    let nodes = cluster_of_0_5();
    let backup = format!("{}/saved/", nodes.dir().display());
    let succeeds = |args: &[&str]| assert!(nodes.onetrip(args).status.success(), "{args:?}");
    succeeds(&["config", "set", "request_timeout_ms", "3000"]);
    load(&mut nodes.session(0), "saved");
    succeeds(&["backup", "--to", &backup]);
    load(&mut nodes.session(0), "later");
    succeeds(&["upgrade", "--finalize"]);
    succeeds(&["restore", "--replace", "--from", &backup]);
    for node in 0..3 {
        assert_eq!(nodes.session(node).call(&["FCALL", "note", "1", "n"]), "saved");
    }
}

/// The rollback keeps both sets of libraries, which together are over the limit.
#[test]
fn more_libraries_than_a_load_allows_move_into_the_shards() {
    let nodes = cluster_of_0_5();
    let backup = format!("{}/saved/", nodes.dir().display());
    let succeeds = |args: &[&str]| assert!(nodes.onetrip(args).status.success(), "{args:?}");
    let change_to = |names: [&str; 2]| {
        let mut session = nodes.session(0);
        assert_eq!(session.call(&["FUNCTION", "FLUSH"]), "OK");
        for name in names {
            let (head, padding) = (format!("#!lua name={name}"), "-".repeat(150_000));
            let library = format!("{head}\nredis.register_function('{name}', type) {padding}");
            assert_eq!(session.call(&["FUNCTION", "LOAD", &library]), name);
        }
    };
    change_to(["a", "b"]);
    succeeds(&["backup", "--to", &backup]);
    change_to(["c", "d"]);
    succeeds(&["restore", "--replace", "--from", &backup]);
    succeeds(&["upgrade", "--finalize"]);
    let mut session = nodes.session(0);
    assert_eq!(session.call(&["FUNCTION", "DELETE", "c"]), "OK");
    assert_eq!(session.call(&["FUNCTION", "LIST"]).as_array().unwrap().len(), 3);
}

/// Nothing can hold back a dead node's data alone, so this goes by the time of the answer.
#[test]
fn before_finalizing_a_change_outlasts_the_calls_of_a_nodes_last_run() {
    let mut nodes = cluster_of_0_5();
    let crash = Instant::now();
    nodes.kill_and_start();
    nodes.wait_until_whole();
    load(&mut nodes.session(0), "new");
    assert!(crash.elapsed().as_millis() >= 8_700, "a call may be within its deadline");
}

/// After the restart, a wait of its own would take a whole timeout, which no package allows a send.
#[test]
fn before_finalizing_a_repeat_of_a_change_does_not_wait_again() {
    let mut nodes = cluster_of_0_5();
    let mut session = nodes.session(0);
    assert_eq!(session.call(&["BATCH", "t", "1"]), "OK");
    assert!(session.0.call(&["FUNCTION", "FLUSH"]).unwrap().is_ok());
    while session.call(&["ONCEUSED", "t:1:waited", "t"]) != 1 {}
    assert!(nodes.onetrip(&["config", "set", "request_timeout_ms", "240000"]).status.success());
    nodes.kill_and_start();
    nodes.wait_until_whole();
    let mut session = nodes.session(0);
    assert_eq!(session.call(&["BATCH", "t", "1", "AGAIN", "15000", "0"]), "OK");
    assert!(session.0.call(&["FUNCTION", "FLUSH"]).unwrap().is_ok());
}
