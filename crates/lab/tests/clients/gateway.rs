//! What the gateway adds to Redis, and how it holds up against clients that behave badly.

use std::time::{Duration, Instant, UNIX_EPOCH};

use onetrip_commands::{limits, sha1_hex};
use onetrip_lab::Fault;
use onetrip_lab::check::health;
use onetrip_lab::resp::encode;

use crate::cluster::patient;
use crate::starvation::Starvation;
use crate::wire::Wire;
use crate::{Cluster, starvation};

#[test]
fn tokens_and_scripts_are_known_in_every_region() {
    let cluster = Cluster::start("three-regions", patient);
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
    let cluster = Cluster::start("single-node", patient);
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

/// The `PING`s lower the mean size of the unanswered commands, and so leave room to gather more
/// `SET`s. Once they are answered that room is gone, and no reply is left to wake the connection.
/// It takes a turn that ends at the right command, so their number varies.
#[test]
fn held_commands_are_sent_when_the_replies_ahead_of_them_take_their_room_away() {
    let cluster = Cluster::start("single-node", |options| options);
    for pings in [200, 300, 400, 500] {
        let sets = (0..900).map(|number| format!("SET {pings}:{number} {}", "x".repeat(100)));
        let lines = Vec::from_iter(std::iter::repeat_n("PING".to_owned(), pings).chain(sets));
        let replies = Wire::open(&cluster.node(0).resp).pipeline(&lines);
        assert!(replies[..pings].iter().all(|reply| reply.text == "+PONG"));
        for reply in &replies[pings..] {
            let code = reply.text.split(' ').next().unwrap();
            assert!(["+OK", "-TRYAGAIN", "-UNKNOWN"].contains(&code), "{}", reply.text);
        }
    }
}

#[test]
fn a_bad_client_is_cut_off_and_others_carry_on() {
    let cluster = Cluster::start("single-node", |options| {
        patient(options).set("max_connections", 8).set("memory_mb", 512)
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

/// A heartbeat's interval and one script can take the rest of an election timeout.
const MISSES_HEARTBEATS: Starvation = Starvation {
    waits: Duration::from_millis(250),
    within: Duration::from_millis(500),
    times_its_run: 10,
};
/// From a missed heartbeat to a new leader, with time for a split vote.
const ELECTION: Duration = Duration::from_secs(3);

/// When each leader was elected, by the times of day in the nodes' logs.
fn elections(cluster: &Cluster) -> Vec<Instant> {
    let logs = health::logs(cluster).unwrap();
    let (now, now_s) = (Instant::now(), UNIX_EPOCH.elapsed().unwrap().as_secs_f64());
    let time_of = |line: &str| {
        let clock = line.split(['T', 'Z']).nth(1).unwrap().split(':');
        let second = clock.fold(0.0, |sum, part| sum * 60.0 + part.parse::<f64>().unwrap());
        now - Duration::from_secs_f64((now_s - second) % 86_400.0)
    };
    logs.lines().filter(|line| line.contains("INFO elected ")).map(time_of).collect()
}

/// No heartbeat leaves a thread that gets no core. So an election is excused if a thread was
/// [starved](starvation) just before it, which a machine that is merely busy does not do. A timeout
/// is excused only if the request met such an election.
#[test]
fn runaway_scripts_fail_nobody_else_and_unseat_no_leader() {
    let cluster = Cluster::start("three-regions", |options| options);
    let [mut good, mut hog] = [0, 0].map(|node| Wire::open(&cluster.node(node).resp));
    let (began, mut requests) = (Instant::now(), Vec::new());
    // The first two would run for many seconds within the limit on steps.
    let colliding =
        "local t, k = {}, 2^52 for i = 1, 9000 do t[k + i * 16383] = 1 end while not t[k] do end";
    let copying = "local function f(...) while true do type(...) end end f(unpack({}, 1, 7000))";
    let runaways = [colliding, copying].into_iter().chain(["while true do end"; 60]);
    for (number, script) in runaways.enumerate() {
        encode(&mut requests, &["EVAL", script, "1", &format!("{{p}}{number}")]);
    }
    let ((failure, replies), scheduling) = starvation::watch(&cluster, || {
        hog.write(&requests).unwrap();
        let failure = (1..=20).find_map(|number| {
            let sent = Instant::now();
            let reply = good.call(&["EVAL", "return redis.call('INCR', KEYS[1])", "1", "{p}n"]);
            (reply.text != format!(":{number}"))
                .then(|| (format!("{} (the good client)", reply.text), sent..Instant::now()))
        });
        (failure, Vec::from_iter((0..62).map(|_| hog.read().unwrap().text)))
    });
    let all_along = began..Instant::now();
    assert!(replies.iter().any(|it| it.contains("over the limit")), "none ran: {replies:?}");
    let mut elections = elections(&cluster);
    assert!(!elections.is_empty(), "the logs do not show even the first elections");
    elections.retain(|at| all_along.contains(at));
    for &at in &elections {
        let is_explained = scheduling.shows(&MISSES_HEARTBEATS, at - ELECTION..at);
        assert!(is_explained, "no starved thread explains an election after {:?}", at - began);
    }
    // The hog's scripts take turns for about as long as their deadline allows, so its last ones
    // may time out. No such reply is excused for the other client.
    let is_stopped = |it: &String| {
        it.contains("over the limit")
            || it.starts_with("-UNKNOWN")
            || it.ends_with(onetrip_protocol::deadline::REFUSAL)
    };
    let unexpected = replies.into_iter().filter(|it| !is_stopped(it));
    for (reply, call) in unexpected.map(|it| (it, all_along.clone())).chain(failure) {
        let is_timeout = reply.starts_with("-UNKNOWN") || reply.starts_with("-TRYAGAIN");
        let met_election =
            elections.iter().any(|at| (call.start..call.end + ELECTION).contains(at));
        assert!(is_timeout && met_election, "{reply}");
    }
}

/// Recovery does not replay a long script, so witnesses alone must not complete one.
#[test]
fn a_long_script_waits_for_the_log() {
    let cluster = Cluster::start("three-regions", |options| options);
    let mut wire = Wire::open(&cluster.node(0).resp);
    let script = "for i = 1, ARGV[1] do end return redis.call('INCR', KEYS[1])";
    let leader_changes = || health::leader_changes(&cluster).unwrap();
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
        // That is just when a script that was wrongly acknowledged would be lost.
        let count = |start| [&short, &long].iter().filter(|it| it.text.starts_with(start)).count();
        let (least, stored) = (1 + count(":"), wire.insist(&["GET", &key]));
        let possible = least..=least + count("-UNKNOWN");
        assert!(possible.contains(&stored[1..].parse().unwrap()), "{short:?} {long:?} {stored}");
    }
    panic!("a leader changed in every attempt");
}

#[test]
fn a_pipeline_of_long_reads_is_answered_in_full() {
    let cluster = Cluster::start("single-node", |options| patient(options).set("memory_mb", 2048));
    let mut wire = Wire::open(&cluster.node(0).resp);
    assert_eq!(wire.call(&["SET", "big", &"x".repeat(limits::VALUE_BYTES)]).text, "+OK");
    wire.expect(&[("GET big", "$x"); 60]);
}

/// A write across shards is answered while its locked keys are still to be written, a round trip
/// later.
#[test]
fn walks_over_the_keys_see_a_write_across_shards_that_was_just_answered() {
    let cluster = Cluster::start("three-regions", patient);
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
