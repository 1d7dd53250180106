//! The same commands, run here and on a real redis-server 7.0, must give the same replies.

mod common;

use std::time::{Duration, SystemTime};

use common::Shard;
use common::redis::Redis;
use onetrip_commands::{COMMANDS, Reply};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// Leaves out what may rightly differ: the order of fields, and the time that passed between the
/// two.
fn comparable(name: &str, mut reply: Reply) -> Reply {
    match (name, &mut reply) {
        ("hgetall", Reply::Map(pairs)) => pairs.sort_by_key(|pair| format!("{pair:?}")),
        ("hkeys" | "hvals", Reply::Array(items)) => items.sort_by_key(|item| format!("{item:?}")),
        ("ttl" | "pttl" | "expiretime" | "pexpiretime", Reply::Int(time)) => *time = (*time).min(0),
        (_, Reply::Set(items)) => items.sort_by_key(|item| format!("{item:?}")),
        // These two are as RESP3 shows them.
        (_, Reply::NilArray) => return Reply::Nil,
        (_, Reply::Pairs(pairs)) => {
            return Reply::Array(
                pairs.drain(..).map(|(left, right)| Reply::Array(vec![left, right])).collect(),
            );
        }
        _ => {}
    }
    reply
}

#[test]
fn random_commands_agree() {
    let (mut redis, mut shard, mut random) =
        (Redis::start(), Shard::default(), SmallRng::seed_from_u64(3));
    // `collections_against_redis.rs` and `strings_against_redis.rs` have rules for those whose
    // replies cannot be foreseen.
    let unforeseeable =
        ["time", "spop", "srandmember", "zrandmember", "sscan", "zscan", "hrandfield", "hscan"];
    let runs_lua = |name: &str| name.starts_with("eval") || name.starts_with("fcall");
    let is_compared = |name: &str| !unforeseeable.contains(&name) && !runs_lua(name);
    let specs: Vec<_> = COMMANDS
        .iter()
        .filter(|spec| is_compared(spec.name) && !spec.flags().contains(&"blocking"))
        .collect();
    // No time is near enough to come during the test.
    let words = "a b c a b c 0 -1 -7 50000000 7000000000000 9223372036854775807 \
        -9223372036854775808 007 1.5 +1  NX XX GT LT GET EX px EXAT PXAT KEEPTTL PERSIST";
    let words: Vec<_> = words.split(' ').collect();
    for _ in 0..50_000 {
        let spec = specs.choose(&mut random).unwrap();
        let spare = if spec.arity < 0 {
            random.random_range(0..4)
        } else {
            random.random_ratio(1, 50).into()
        };
        let mut call = vec![spec.name, words[random.random_range(0..3)]];
        call.extend((2..spec.arity.abs() + spare).map(|_| words.choose(&mut random).unwrap()));
        // Whether one relative time is later than an equal one before it depends on the
        // millisecond.
        std::thread::sleep(Duration::from_millis(
            if call.contains(&"GT") || call.contains(&"LT") { 2 } else { 0 },
        ));
        shard.now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let ours = shard.call(&call);
        // An offset of 50,000,000 makes a string that Redis would take.
        if call.contains(&"50000000")
            && matches!(&ours, Reply::Error(text) if text.contains("value's size"))
        {
            continue;
        }
        assert_eq!(
            comparable(spec.name, ours),
            comparable(spec.name, redis.call(&call)),
            "{call:?}"
        );
    }
}

#[test]
fn scripts_agree() {
    let (mut redis, mut shard) = (Redis::start(), Shard::default());
    let mut differences = Vec::new();
    for script in include_str!("scripts.lua")
        .lines()
        .filter(|line| !line.is_empty() && !line.starts_with("--"))
    {
        let call = ["EVAL", script, "2", "k", "h", "12", "text"];
        let (ours, theirs) = (shard.call(&call), redis.call(&call));
        if ours != theirs {
            differences.push(format!("{script}\n  ours:   {ours:?}\n  theirs: {theirs:?}"));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    for call in [
        &["EVAL", "", "x"][..],
        &["EVAL", "", "-1"],
        &["EVAL", "", "1"],
        &["EVALSHA", "a", "0"],
        &["NO", "a", "b"],
    ] {
        assert_eq!(shard.call(call), redis.call(call));
    }
}

/// These are what Redis answers over RESP2.
#[test]
fn a_scripts_rare_replies_keep_their_text() {
    for (script, reply) in [
        ("return {big_number = '12345678901234567890'}", Reply::bulk("12345678901234567890")),
        ("return {verbatim_string = {format = 'txt', string = 'hi'}}", Reply::bulk("hi")),
        ("return {big_number = '1\\r\\n2'}", Reply::bulk("1  2")),
        ("return {double = 0/0}", Reply::Double("-nan".into())),
        ("return {ok = '\\255'}", Reply::Status(b"\xff"[..].into())),
    ] {
        assert_eq!(Shard::default().eval(script), reply);
    }
}

#[test]
fn errors_for_missing_commands_start_as_in_redis_and_name_the_command() {
    let (mut redis, mut shard) = (Redis::start(), Shard::default());
    let call = ["EVAL", "return redis.call('nothing')", "0"];
    let Reply::Error(theirs) = redis.call(&call) else { panic!("Redis has such a command") };
    assert_eq!(
        shard.call(&call),
        Reply::error(theirs.replace("from script", "from script: 'nothing'"))
    );
    for (script, part) in [
        ("redis.call('XLEN', 'a')", "'XLEN' (Onetrip does not support streams)"),
        ("redis.call('flushdb')", "not allowed from script: 'flushdb'"),
        ("redis.call('KEYS', '*')", "not allowed from script: 'KEYS'"),
    ] {
        common::assert_error(shard.eval(script), part);
    }
    common::assert_error(
        shard.run("pfadd k a"),
        "unknown command 'pfadd': Onetrip does not support HyperLogLogs",
    );
}
