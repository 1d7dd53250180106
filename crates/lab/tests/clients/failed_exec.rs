//! A cluster client sends a block again by itself after TRYAGAIN, without its WATCH.

use std::time::Duration;

use onetrip_lab::Fault;

use crate::Cluster;
use crate::wire::Wire;

/// The reply to EXEC, once that is final.
fn block(wire: &mut Wire, line: &str) -> String {
    last_reply_but(wire, &["MULTI", line, "EXEC"], &["-TRYAGAIN"])
}

fn last_reply_but(wire: &mut Wire, lines: &[&str], passing_errors: &[&str]) -> String {
    for _ in 0..100 {
        let reply = wire.pipeline(lines).pop().unwrap().text;
        if !passing_errors.iter().any(|error| reply.starts_with(error)) {
            return reply;
        }
        std::thread::sleep(Duration::from_millis(300));
    }
    panic!("the block is always refused");
}

#[test]
fn a_block_that_is_sent_again_keeps_its_watch() {
    let cluster = Cluster::start("single-node", |it| it.set("request_timeout_ms", 5000));
    let mut wires = ["changed", "unchanged", "changed", "changed"].map(|key| {
        let mut wire = Wire::open(&cluster.node(0).resp);
        wire.expect(&[(&format!("WATCH {key}"), "+OK")]);
        wire
    });
    wires[0].expect(&[("SET changed 1", "+OK")]);
    let nodes = vec![cluster.node(0).name];
    cluster.fault(Fault::Pause { nodes: nodes.clone() }).unwrap();
    for wire in &mut wires {
        wire.write(b"MULTI\r\nINCR gold\r\nEXEC\r\n").unwrap();
    }
    std::thread::sleep(Duration::from_millis(5500));
    cluster.fault(Fault::Resume { nodes }).unwrap();
    for wire in &mut wires {
        let [_, _, reply] = [(); 3].map(|()| wire.read().unwrap().text);
        assert!(reply.starts_with("-TRYAGAIN"), "{reply}");
    }

    let [changed, unchanged, with_another_block, unwatching] = &mut wires;
    assert_eq!(block(changed, "INCR gold"), "*-1");
    assert_eq!(block(changed, "INCR gold"), "*1");
    assert_eq!(block(unchanged, "INCR gold"), "*1");
    assert_eq!(block(with_another_block, "INCR gems"), "*1");
    unwatching.expect(&[("UNWATCH", "+OK")]);
    assert_eq!(block(unwatching, "INCR gold"), "*1");
}

#[test]
fn a_block_that_is_sent_again_after_a_failed_watch_is_aborted() {
    let cluster = Cluster::start("single-node", |options| options);
    let mut wire = Wire::open(&cluster.node(0).resp);
    wire.expect(&[(&format!("WATCH gold {}", "k".repeat(5000)), "-ERR")]);
    assert_eq!(block(&mut wire, "INCR gold"), "*-1");
    assert_eq!(block(&mut wire, "INCR gold"), "*1");
}

#[test]
fn a_block_keeps_its_watch_though_its_script_could_not_be_looked_up() {
    let cluster = Cluster::start("three-regions", |it| it.set("request_timeout_ms", 5000));
    let mut wire = Wire::open(&cluster.node(0).resp);
    wire.expect(&[("WATCH gold", "+OK"), ("SET gold 1", "+OK")]);
    let call = format!("EVALSHA {} 1 gold", onetrip_commands::sha1_hex(b""));
    let lines = ["MULTI", "INCR gold", &call, "ONCE t EXEC"];
    let others = Vec::from([1, 2].map(|at| cluster.node(at).name));
    cluster.fault(Fault::Pause { nodes: others.clone() }).unwrap();
    assert!(wire.pipeline(&lines)[3].text.starts_with("-TRYAGAIN"));
    cluster.fault(Fault::Resume { nodes: others }).unwrap();
    assert_eq!(last_reply_but(&mut wire, &lines, &["-TRYAGAIN", "-UNKNOWN"]), "*-1");
}

#[test]
fn a_script_that_could_not_be_looked_up_invites_a_repeat_and_says_why() {
    let cluster = Cluster::start("three-regions", |it| it.set("request_timeout_ms", 3000));
    let mut wire = Wire::open(&cluster.node(0).resp);
    let call = format!("ONCE t EVALSHA {} 1 gold", onetrip_commands::sha1_hex(b""));
    let others = Vec::from([1, 2].map(|at| cluster.node(at).name));
    // A node that has noticed the silence already refuses the call before it looks anything up.
    let reply = (0..20).find_map(|_| {
        assert_eq!(last_reply_but(&mut wire, &["EXISTS gold"], &["-TRYAGAIN"]), ":0");
        cluster.fault(Fault::Pause { nodes: others.clone() }).unwrap();
        let reply = wire.pipeline(&[call.as_str()]).remove(0).text;
        cluster.fault(Fault::Resume { nodes: others.clone() }).unwrap();
        assert!(reply.starts_with("-TRYAGAIN"), "{reply}");
        reply.contains("could not be read").then_some(reply)
    });
    let reply = reply.expect("no look-up was begun");
    assert!(
        reply.starts_with("-TRYAGAIN the script could not be read from the cluster: "),
        "{reply}"
    );
}

#[test]
fn an_exec_that_is_left_to_its_batchs_repeat_ends_the_watch() {
    let cluster = Cluster::start("three-regions", |it| it.set("request_timeout_ms", 3000));
    let mut wire = Wire::open(&cluster.node(0).resp);
    wire.expect(&[("WATCH {a}gold", "+OK"), ("SET {a}gold 1", "+OK")]);
    let others = Vec::from([1, 2].map(|at| cluster.node(at).name));
    cluster.fault(Fault::Pause { nodes: others.clone() }).unwrap();
    let replies = wire.pipeline(&["BATCH t 4", "SET {a}seen 1", "MULTI", "INCR {a}gold", "EXEC"]);
    assert!(replies[4].text.starts_with("-TRYAGAIN"), "{replies:?}");
    cluster.fault(Fault::Resume { nodes: others }).unwrap();
    let lines = ["MULTI", "INCR {b}logins", "EXEC"];
    assert_eq!(last_reply_but(&mut wire, &lines, &["-TRYAGAIN", "-UNKNOWN"]), "*1");
}
