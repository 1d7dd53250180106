//! The groups and tokens that release 0.4.0 forms for a batch.
//!
//! A repeat may reach a later release than its first send did, and a write that it put under
//! another token would run twice. So no expectation here may change, whatever the active version.

use onetrip_commands::sha1_hex;

use crate::Cluster;
use crate::cluster::patient;
use crate::wire::Wire;

const SCRIPT: &str = "return redis.call('INCR', KEYS[1])";
const LIBRARY: &str = "#!lua name=shop\nredis.register_function('pay', function() return 1 end)";

/// Each command is followed by the tag that has the token of its place, or by nothing if that place
/// has no token on any of the tags.
const BATCHES: &[&[(&str, &str)]] = &[
    &[("INCR a", "a"), ("INCR b", "b"), ("INCR {a}x", ""), ("GET c", "")],
    &[("GET a", "a"), ("PING", ""), ("GET a", "")],
    &[("MSET b 1 a 1", "a"), ("INCR b", ""), ("INCR c", "c"), ("MSET c 1 b 1", "b")],
    &[("INCR a", "a"), ("NOSUCH", ""), ("INCR a", "a"), ("GET", ""), ("INCR a", "a")],
    &[("INCR a", "a"), ("ONCE own INCR a", ""), ("INCR a", "a")],
    &[("INCR a", "a"), ("MULTI", ""), ("INCR b", ""), ("EXEC", "b"), ("INCR a", "a")],
    &[("INCR a", "a"), ("PUBLISH news 1", ""), ("INCR a", "a")],
    &[("RPUSH {a}jobs 1", "a"), ("BLPOP {a}jobs 1", "a"), ("INCR a", "a")],
    &[("INCR a", "a"), ("DBSIZE", ""), ("INCR a", "a"), ("ONCEUSED t a", ""), ("INCR a", "a")],
    &[("INCR a", "a"), ("FLUSHDB", ""), ("INCR a", "a"), ("FUNCTION LIST", ""), ("INCR a", "a")],
    &[("EVALSHA $known 1 a", "a"), ("EVALSHA $unknown 1 a", ""), ("INCR a", "")],
    &[("EVALSHA_RO $unknown 1 a", "a"), ("INCR a", "")],
    &[("FCALL pay 1 a", "a"), ("FCALL nosuch 1 a", ""), ("FCALL_RO pay 1 a", ""), ("INCR a", "")],
    &[("INCR a", "a"), ("FCALL pay 2 a", ""), ("INCR a", "a"), ("FCALL pay x", ""), ("INCR a", "")],
    &[("EVAL \"#!lua\\nreturn redis.setresp(3)\" 1 a", "a"), ("EVAL 1 x", ""), ("INCR a", "")],
    &[("INCR a", "a"), ("EVAL_RO \"#!lua\\nreturn 1\" 1 a", ""), ("INCR a", "a")],
];

#[test]
fn batches_have_the_groups_and_tokens_of_0_4_0() {
    let cluster = Cluster::start("single-node", patient);
    let mut wire = Wire::open(&cluster.node(0).resp);
    wire.call(&["SCRIPT", "LOAD", SCRIPT]);
    wire.call(&["FUNCTION", "LOAD", LIBRARY]);
    let large = format!("SET {{a}}large {}", "x".repeat(60_000));
    let every = |count, step, line| {
        Vec::from_iter((0..count).map(|at| (line, if at % step == 0 { "a" } else { "" })))
    };
    let long = [
        every(1030, 1024, "INCR a"),
        every(20, 17, &large[..]),
        every(800, 788, "EVALSHA $known 1 a"),
    ];
    for (number, batch) in BATCHES.iter().copied().chain(long.iter().map(Vec::as_slice)).enumerate()
    {
        let with_hashes = |(line, _): &(&str, &str)| {
            line.replace("$known", &sha1_hex(SCRIPT.as_bytes())).replace("$unknown", &sha1_hex(b""))
        };
        let header = format!("BATCH t{number} {}", batch.len());
        let lines = Vec::from_iter([header].into_iter().chain(batch.iter().map(with_hashes)));
        wire.expect(&Vec::from_iter(lines.iter().map(|line| (&line[..], ""))));
        for (place, (_, expected)) in (1..).zip(batch) {
            let token = format!("t{number}:{place}");
            let has_it = |tag: &&str| wire.call(&["ONCEUSED", &token, tag]).text == ":1";
            let tags = String::from_iter(["a", "b", "c"].into_iter().filter(has_it));
            assert_eq!(tags, *expected, "{token}");
        }
    }
}
