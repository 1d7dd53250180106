//! Long requests that are within the limits succeed, even if their leader has to run them again.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use onetrip_lab::Fault;

use crate::Cluster;
use crate::cluster::patient;
use crate::wire::Wire;

#[test]
fn a_script_survives_pauses_of_its_node() {
    let cluster = Cluster::start("single-node", |options| options);
    let (node, is_done) = (cluster.node(0), AtomicBool::new(false));
    let script = "for i = 1, 15000 do tostring(i + .5) end return redis.call('INCR', KEYS[1])";
    let order = || {
        let mut wire = Wire::open(&node.resp);
        while !is_done.load(SeqCst) {
            let reply = wire.call(&["EVAL", script, "1", "paid"]).text;
            // A slow processor may need more than a script is allowed.
            assert!(!reply.starts_with("-ERR") || reply.contains("processor time"), "{reply}");
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(order);
        scope.spawn(order);
        for _ in 0..30 {
            std::thread::sleep(Duration::from_millis(50));
            cluster.fault(Fault::Pause { nodes: vec![node.name.clone()] }).unwrap();
            std::thread::sleep(Duration::from_millis(220));
            cluster.fault(Fault::Resume { nodes: vec![node.name.clone()] }).unwrap();
        }
        is_done.store(true, SeqCst);
    });
}

#[test]
fn a_long_script_may_name_a_key_after_the_time() {
    let cluster = Cluster::start("single-node", |options| options);
    let script = "for _ = 1, 1000000 do end \
        return redis.call('SET', KEYS[1] .. table.concat(redis.call('TIME'), '.'), 1)";
    assert_eq!(Wire::open(&cluster.node(0).resp).insist(&["EVAL", script, "1", "{ana}"]), "+OK");
}

#[test]
fn keys_that_a_rival_has_taken_do_not_count_against_a_script() {
    let cluster = Cluster::start("three-regions", |options| options);
    let script = "for _ = 1, 100000 do end local match = redis.call('INCR', KEYS[1]) \
        for n = 1, 200 do redis.call('SET', KEYS[1] .. match .. ':' .. n, 1) end return 1";
    std::thread::scope(|scope| {
        for mut wire in [0, 1, 2].map(|at| Wire::open(&cluster.node(at).resp)) {
            scope.spawn(move || assert_eq!(wire.insist(&["EVAL", script, "1", "{q}"]), ":1"));
        }
    });
}

#[test]
fn as_many_members_are_listed_with_fractional_scores_as_the_limits_say() {
    let cluster = Cluster::start("single-node", patient);
    let mut wire = Wire::open(&cluster.node(0).resp);
    for first in (0..85_000).step_by(1000) {
        let members =
            String::from_iter((first..first + 1000).map(|n| format!(" {n}.3 player:{n:07}")));
        wire.expect(&[(&format!("ZADD board{members}"), ":1000")]);
    }
    assert_eq!(wire.insist(&["ZRANGE", "board", "0", "-1", "WITHSCORES"]), "*170000");
}
