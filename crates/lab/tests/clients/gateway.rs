//! What the gateway adds to Redis, and how it holds up against clients that behave badly.

use onetrip_commands::{limits, sha1_hex};
use onetrip_lab::Fault;
use onetrip_lab::resp::encode;

use crate::wire::Wire;
use crate::{Cluster, starvation};

#[test]
fn tokens_and_scripts_are_known_in_every_region() {
    let cluster = Cluster::start("three-regions", |options| options);
    let [mut here, mut there] = [0, 2].map(|node| Wire::open(&cluster.node(node).resp));
    let script = "return redis.call('INCR', KEYS[1])";
    let by_hash = format!("ONCE t1 EVALSHA {} 1 n", sha1_hex(script.as_bytes()));
    here.expect(&[
        (&by_hash, "-NOSCRIPT"),
        (&format!("ONCE t1 EVAL \"{script}\" 1 n"), ":1"),
        (&by_hash, ":1"),
    ]);
    there.expect(&[
        ("INCR n", ":2"),
        (&by_hash, ":1"),
        (&by_hash.replace("t1", "t2"), ":3"),
        ("INCR n", ":4"),
    ]);
    for wire in [&mut here, &mut there] {
        wire.expect(&[
            ("MULTI", "+OK"),
            ("INCR n", "+QUEUED"),
            ("ONCE t3 EXEC", "*1"),
            ("GET n", "$5"),
        ]);
    }
    here.expect(&[
        ("ONCE t3 DECR n", "-ERR"),
        ("ONCE t4 MULTI", "-ERR"),
        ("MULTI", "+OK"),
        ("ONCE t4 INCR n", "-ERR"),
        ("EXEC", "-EXECABORT"),
        ("GET n", "$5"),
    ]);
}

#[test]
fn a_pipeline_is_answered_in_full_even_if_it_is_all_written_first() {
    let cluster = Cluster::start("single-node", |options| options);
    let mut wire = Wire::open(&cluster.node(0).resp);
    let (count, padding) = (40_000, "x".repeat(500));
    wire.write(format!("INCR n\r\nECHO {padding}\r\n").repeat(count).as_bytes()).unwrap();
    wire.finish_writing();
    for number in 1..=count {
        assert_eq!(wire.read().unwrap().text, format!(":{number}"));
        assert_eq!(wire.read().unwrap().text[1..], padding);
    }
    assert_eq!(wire.read(), None);
}

#[test]
fn a_bad_client_is_cut_off_and_others_carry_on() {
    let cluster = Cluster::start("single-node", |options| {
        options.set("max_connections", 8).set("memory_mb", 512)
    });
    let open = || Wire::open(&cluster.node(0).resp);
    let mut good = open();
    let too_long = "x".repeat(limits::REQUEST_BYTES + 1);
    assert!(good.call(&["SET", "big", &too_long]).text.contains("over the limit"));
    assert_eq!(good.call(&["SET", "big", &too_long[..limits::VALUE_BYTES]]).text, "+OK");

    let mut browser = open();
    browser.expect(&[("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nDEL big", "-ERR")]);
    assert_eq!(browser.read(), None);

    // It asks for more than the node's memory, and reads none of it.
    let (mut hog, mut requests) = (open(), Vec::new());
    (0..600).for_each(|_| encode(&mut requests, &["GET", "big"]));
    hog.write(&requests).unwrap();
    good.expect(&[("STRLEN big", ":1048576"), ("INCR {big}n", ":1")]);
    encode(&mut requests, &["ECHO", &too_long[..limits::VALUE_BYTES]]);
    assert!((0..1000).any(|_| hog.write(&requests).is_err()), "the hog was never cut off");

    let mut crowd: Vec<Wire> = (0..10).map(|_| open()).collect();
    assert_eq!(
        crowd.last_mut().unwrap().read().unwrap().text,
        "-ERR max number of clients reached"
    );
    good.expect(&[("STRLEN big", ":1048576"), ("INCR {big}n", ":2"), ("QUIT", "+OK")]);
    assert_eq!(good.read(), None);
}

/// No heartbeat leaves a thread that gets no core. So elections, and timeouts beside them, are
/// excused if a thread was [starved](starvation), which a machine that is merely busy does not do.
#[test]
fn runaway_scripts_fail_nobody_else_and_unseat_no_leader() {
    let cluster = Cluster::start("three-regions", |options| options);
    let [mut good, mut hog] = [0, 0].map(|node| Wire::open(&cluster.node(node).resp));
    let elections =
        || cluster.status(&cluster.node(0).name).unwrap()["elections"].as_u64().unwrap();
    let (before, mut requests) = (elections(), Vec::new());
    // The first two would run for many seconds within the limit on steps.
    let colliding =
        "local t, k = {}, 2^52 for i = 1, 9000 do t[k + i * 16383] = 1 end while not t[k] do end";
    let copying = "local function f(...) while true do type(...) end end f(unpack({}, 1, 7000))";
    let runaways = [colliding, copying].into_iter().chain(["while true do end"; 60]);
    for (number, script) in runaways.enumerate() {
        encode(&mut requests, &["EVAL", script, "1", &format!("{{p}}{number}")]);
    }
    let ((failures, after), was_starved) = starvation::watch(&cluster, || {
        hog.write(&requests).unwrap();
        let failure = (1..=20).find_map(|number| {
            let reply = good.call(&["EVAL", "return redis.call('INCR', KEYS[1])", "1", "{p}n"]);
            (reply.text != format!(":{number}"))
                .then(|| format!("{} (the good client)", reply.text))
        });
        // The hog's scripts take turns for about as long as their deadline allows, so its last
        // ones may time out. No such reply is excused for the other client.
        let is_stopped = |it: &String| {
            it.contains("over the limit")
                || it.starts_with("-UNKNOWN")
                || it.ends_with(onetrip_protocol::deadline::REFUSAL)
        };
        let replies = Vec::from_iter((0..62).map(|_| hog.read().unwrap().text));
        assert!(replies.iter().any(|it| it.contains("over the limit")), "none ran: {replies:?}");
        let unexpected = replies.into_iter().filter(|it| !is_stopped(it));
        (Vec::from_iter(unexpected.chain(failure)), elections())
    });
    if after == before {
        return assert!(failures.is_empty(), "{failures:?}");
    }
    assert!(was_starved, "an election that no starved thread explains");
    let is_timeout = |it: &String| it.starts_with("-UNKNOWN") || it.starts_with("-TRYAGAIN");
    assert!(failures.iter().all(is_timeout), "{failures:?}");
}

/// Recovery does not replay a long script, so witnesses alone must not complete one.
#[test]
fn a_long_script_waits_for_the_log() {
    let cluster = Cluster::start("three-regions", |options| options);
    let mut wire = Wire::open(&cluster.node(0).resp);
    let script = "for i = 1, ARGV[1] do end return redis.call('INCR', KEYS[1])";
    let leader_changes = || {
        let logs = [0, 1, 2].map(|at| std::fs::read_to_string(cluster.node(at).log).unwrap());
        ["handing off", "taking over", "fast path open"].map(|it| logs.concat().matches(it).count())
    };
    for key in (0..10).map(|attempt| format!("n{attempt}")) {
        let before = leader_changes();
        assert_eq!(wire.call(&["EVAL", script, "1", &key, "100000"]).text, ":1");
        assert_eq!(wire.call(&["GET", &key]).text, "$1");
        cluster.fault(Fault::StallLog).unwrap();
        let [short, long] = ["10", "100000"].map(|it| wire.call(&["EVAL", script, "1", &key, it]));
        // A change of leader takes the log's entries around the stall, so it spoils the attempt.
        if leader_changes() == before {
            assert_eq!(short.text, ":2");
            return assert!(long.text.starts_with("-UNKNOWN"), "{long:?}");
        }
        cluster.fault(Fault::Heal).unwrap();
    }
    panic!("a leader changed in every attempt");
}

#[test]
fn a_pipeline_of_long_reads_is_answered_in_full() {
    let cluster = Cluster::start("single-node", |options| options.set("memory_mb", 2048));
    let mut wire = Wire::open(&cluster.node(0).resp);
    assert_eq!(wire.call(&["SET", "big", &"x".repeat(limits::VALUE_BYTES)]).text, "+OK");
    wire.expect(&[("GET big", "$x"); 60]);
}

/// A write across shards is answered while its locked keys are still to be written, a round trip
/// later.
#[test]
fn walks_over_the_keys_see_a_write_across_shards_that_was_just_answered() {
    let cluster = Cluster::start("three-regions", |options| options);
    let mut wire = Wire::open(&cluster.node(0).resp);
    for _ in 0..3 {
        wire.expect(&[("MSET a 1 b 1 c 1 d 1", "+OK"), ("DBSIZE", ":4"), ("RANDOMKEY", "$")]);
        wire.expect(&[("DEL a b c d", ":4"), ("KEYS *", "*0"), ("RANDOMKEY", "$-1")]);
    }
}

#[test]
fn a_nul_ends_an_option_of_the_gateways_own_commands() {
    let cluster = Cluster::start("single-node", |options| options);
    let mut wire = Wire::open(&cluster.node(0).resp);
    wire.expect(&[("FLUSHDB SYNC\0x", "+OK"), ("SCAN -0 COUNT\0x 5 MATCH\0 a TYPE\0 set", "*2")]);
}

#[test]
fn an_unknown_subcommand_or_a_malformed_exec_discards_the_block() {
    let cluster = Cluster::start("single-node", |options| options);
    let mut wire = Wire::open(&cluster.node(0).resp);
    let begin = [("MULTI", "+OK"), ("INCR n", "+QUEUED")];
    for command in ["CLIENT NOSUCH", "CLIENT ID 1", "COMMAND NOSUCH", "CLUSTER NOSUCH"] {
        wire.expect(&begin);
        wire.expect(&[(command, "-ERR"), ("EXEC", "-EXECABORT")]);
    }
    wire.expect(&begin);
    wire.expect(&[("EXEC x", "-EXECABORT"), ("INCR n", ":1")]);
}
