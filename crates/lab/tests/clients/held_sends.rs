//! A send that says when it was made has its deadline counted from then.

use std::time::Duration;

use crate::Cluster;
use crate::wire::Wire;

const OVERDUE: &str = "-TRYAGAIN the write could not be run in time";
const TIMEOUT_MS: u64 = 3000;

fn clock_ms(wire: &mut Wire) -> u64 {
    wire.call(&["SENT"]).items[0].text[1..].parse().unwrap()
}

/// A connection whose clock showed 0 over a timeout ago.
fn old_connection() -> (Cluster, Wire) {
    let cluster = Cluster::start("single-node", |it| it.set("request_timeout_ms", TIMEOUT_MS));
    let mut wire = Wire::open(&cluster.node(0).resp);
    wire.insist(&["SET", "gold", "100"]);
    while clock_ms(&mut wire) <= TIMEOUT_MS {
        std::thread::sleep(Duration::from_millis(100));
    }
    (cluster, wire)
}

#[test]
fn nothing_that_was_sent_a_timeout_ago_takes_effect() {
    let (_cluster, mut wire) = old_connection();
    wire.expect(&[
        ("SENT 0", "*2"),
        ("ONCE order DECRBY gold 30", OVERDUE),
        ("MSET gold 1 other 2", OVERDUE),
        ("PUBLISH news late", OVERDUE),
        ("FLUSHDB", OVERDUE),
        ("SENT never", "-ERR SENT takes"),
        ("DEL gold", OVERDUE),
        ("BATCH t 2 SENT 0", "*2"),
        ("PING", "+PONG"),
        ("DEL gold", OVERDUE),
    ]);
    let fresh = format!("SENT {}", clock_ms(&mut wire));
    wire.expect(&[(&fresh, "*2"), ("ONCE order DECRBY gold 30", ":70")]);
}

#[test]
fn a_connection_that_is_reset_counts_from_the_arrival_again() {
    let (_cluster, mut wire) = old_connection();
    wire.expect(&[("SENT 0", "*2"), ("RESET", "+RESET"), ("DECRBY gold 30", ":70")]);
}

/// A package takes a command that its user may not run out of the later sends.
#[test]
fn only_the_latest_send_of_a_batch_is_kept() {
    let (_cluster, mut wire) = old_connection();
    wire.expect(&[("BATCH t 1 SENT 0 KEEP", "*2"), ("DEL gold", OVERDUE)]);
    wire.expect(&[("BATCH t 1 AGAIN 50 0 SENT 0 KEEP", "*2"), ("INCR gold", OVERDUE)]);
    let repeat = format!("BATCH t 1 AGAIN 90 0 SENT {} KEPT", clock_ms(&mut wire));
    wire.expect(&[(&repeat, "*2")]);
    assert_eq!(wire.read().unwrap().text, ":101");
}

#[test]
fn a_repeat_of_a_kept_batch_brings_no_commands() {
    let (_cluster, mut wire) = old_connection();
    wire.expect(&[("BATCH t 2 SENT 0 KEEP", "*2"), ("INCR gold", OVERDUE), ("GET gold", OVERDUE)]);
    let mut repeat = |sent_ms: Option<u64>, count| {
        let sent_ms = sent_ms.unwrap_or_else(|| clock_ms(&mut wire));
        wire.write(format!("BATCH t 2 AGAIN 50 0 SENT {sent_ms} KEPT\r\n").as_bytes()).unwrap();
        Vec::from_iter((0..count).map_while(|_| Some(wire.read()?.text)))
    };
    assert!(repeat(Some(0), 3)[2].starts_with(OVERDUE));
    assert_eq!(repeat(None, 3), ["*2", ":101", "$101"]);
    assert_eq!(repeat(None, 3), ["-TRYAGAIN this batch is not kept; send all of it again"]);
}

#[test]
fn the_rest_of_a_repeat_is_refused_if_it_arrives_too_late_for_its_tokens() {
    let cluster = Cluster::start("single-node", |options| options.set("once_ttl_s", 4));
    let mut wire = Wire::open(&cluster.node(0).resp);
    wire.expect(&[("BATCH t 1", "+OK"), ("INCR gold", ":1"), ("BATCH t 1 AGAIN 50 0", "+OK")]);
    Wire::open(&cluster.node(0).resp).until(&["ONCEUSED", "t:1", "gold"], |reply| reply == ":0");
    wire.expect(&[("INCR gold", "-TRYAGAIN"), ("GET gold", "$1")]);
}
