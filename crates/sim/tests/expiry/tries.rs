//! Scripts across shards that need so many tries that another shard comes to decide them.

use onetrip_commands::Reply;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::World;

use crate::{answer, call, in_cluster, send};

/// Follows eight links in the hash that is its last key. If that travels, each link needs a try.
const WALK: &str = "local\tat=1\tfor\t_=1,8\tdo\tat=redis.call('HGET',KEYS[#KEYS],at)or(0)\tend";

/// Writes more than can travel, with five commands that begin so.
fn fill(world: &mut World, beginning: &str) {
    let pad = "x".repeat(900_000);
    (0..5).for_each(|it| _ = call(world, 0, &format!("{beginning}{it} {pad}")));
}

/// The script walks, and `then` goes on. Its first `keys` have been [filled](fill) with `filling`.
fn assert_gets_through(filling: &str, keys: &[String], then: &str) {
    in_cluster(Setup { shards: 2, ..Setup::calm(5) }, |world| {
        fill(world, filling);
        fill(world, "HSET {b}links pad");
        (1..9).for_each(|at| _ = call(world, 0, &format!("HSET {{b}}links {at} {}", at + 1)));
        let (count, keys) = (keys.len() + 1, keys.join(" "));
        let script = format!("EVAL {WALK}\t{then}\treturn(at+0) {count} {keys} {{b}}links");
        assert_eq!(call(world, 3, &script), Reply::Int(9));
    });
}

#[test]
fn a_script_goes_back_to_its_first_shard_if_the_strings_there_cannot_travel() {
    let keys = Vec::from_iter((0..5).map(|it| format!("{{a}}long{it}")));
    assert_gets_through("SET {a}long", &keys, "");
}

#[test]
fn a_script_goes_back_to_its_first_shard_if_it_lists_a_large_hash_there() {
    assert_gets_through("HSET {a}hash pad", &["{a}hash".into()], "redis.call('HVALS',KEYS[1])");
}

/// Runs a script that is 5 s old on a string and two hashes that cannot travel. It `begins` by
/// working out `at`, after which it names a field in each hash. Gives `at` and the string's end.
fn run_old_script(begins: &str) -> (Reply, Reply) {
    in_cluster(Setup { shards: 2, ..Setup::calm(5) }, |world| {
        fill(world, "HSET {a}hash pad");
        fill(world, "HSET {b}hash pad");
        call(world, 0, "SET {a}pass 1 EX 1000");
        world.gateways[3].clock.date_error_ms = -5_000;
        let ends = "redis.call('HSET',KEYS[2],at,1) redis.call('HSET',KEYS[3],at,1) return at";
        let script = format!("{begins} {ends}").replace(' ', "\t");
        send(world, 3, 0, &format!("EVAL {script} 3 {{a}}pass {{a}}hash {{b}}hash"));
        (answer(world, 0).0, call(world, 0, "PEXPIRETIME {a}pass"))
    })
}

#[test]
fn an_old_script_that_names_a_field_after_the_deadline_that_it_gives_gets_through() {
    let (named, deadline) = run_old_script(
        "redis.call('EXPIRE',KEYS[1],100) local at = redis.call('PEXPIRETIME',KEYS[1])",
    );
    assert_eq!(named, deadline);
}

#[test]
fn an_old_script_that_names_a_field_after_the_time_counts_spans_from_that() {
    let (named, deadline) = run_old_script(
        "local now = redis.call('TIME') local at = now[1] * 1000 + now[2] / 1000 + 100000 \
         redis.call('EXPIRE',KEYS[1],100)",
    );
    assert_eq!(named, deadline);
}

#[test]
fn an_old_script_that_gives_a_key_the_time_that_it_has_left_keeps_its_deadline() {
    let (before, after) = run_old_script(
        "local at, left = redis.call('PEXPIRETIME',KEYS[1]), redis.call('PTTL',KEYS[1]) \
         redis.call('HSET',KEYS[2],left,1) redis.call('HSET',KEYS[3],left,1) \
         redis.call('PEXPIRE',KEYS[1],left)",
    );
    assert_eq!(before, after);
}

/// Gives `{a}pass` 100 s by `setting`, and then runs a script that was sent a second before that.
/// It works out `left` and `more`, and names a field after each in two hashes that cannot travel.
fn run_slow_script(setting: &str, begins: &str) -> [i64; 2] {
    in_cluster(Setup { shards: 2, ..Setup::calm(5) }, |world| {
        fill(world, "HSET {a}hash pad");
        fill(world, "HSET {b}hash pad");
        let at_ms = world.gateway_date_ms(0) + 100_000;
        call(world, 0, &setting.replace("THEN", &at_ms.to_string()));
        world.gateways[3].clock.date_error_ms = -1_000;
        let ends = "redis.call('HSET',KEYS[2],left,1) redis.call('HSET',KEYS[3],left,1)";
        let script = format!("{begins} {ends} return {{left,more}}").replace(' ', "\t");
        let reply = call(world, 3, &format!("EVAL {script} 3 {{a}}pass {{a}}hash {{b}}hash"));
        let Reply::Array(items) = &reply else { panic!("it was answered {reply:?}") };
        let [Reply::Int(left), Reply::Int(more)] = items[..] else { panic!("it got {items:?}") };
        [left, more]
    })
}

#[test]
fn a_slow_script_that_names_a_field_after_a_time_to_live_is_told_no_more_than_was_set() {
    for setting in [
        "SET {a}pass 1 PX 100000",
        "SET {a}pass 1 PXAT THEN",
        "SET {a}pass 1 PX 100000; SET {a}pass 2 KEEPTTL",
        "SADD {a}pass 1; EXPIRE {a}pass 100; SADD {a}pass 2; SREM {a}pass 1",
        "SET {a}old 1 PX 100000; RENAME {a}old {a}pass",
        "SET {b}old 1 PX 100000; COPY {b}old {a}pass",
    ] {
        let [left_ms, _] =
            run_slow_script(setting, "local left,more = redis.call('PTTL',KEYS[1]),0");
        assert!((95_000..=100_000).contains(&left_ms), "it was told {left_ms} ms after {setting}");
    }
}

#[test]
fn the_time_that_such_a_script_is_told_and_the_time_left_add_up_to_the_deadline() {
    let [left_ms, lacking_ms] = run_slow_script(
        "SET {a}pass 1 PX 100000",
        "local now = redis.call('TIME') local left = redis.call('PTTL',KEYS[1]) \
         local more = redis.call('PEXPIRETIME',KEYS[1]) - now[1] * 1000 - now[2] / 1000 - left",
    );
    assert!(left_ms <= 100_000 && lacking_ms == 0, "it was told {left_ms} ms, {lacking_ms} short");
}

/// A steady time that is ahead of the date would tell no script too much either, but break this.
#[test]
fn a_time_to_live_does_not_rise_after_a_script_that_names_a_field_after_it() {
    in_cluster(Setup { shards: 2, ..Setup::calm(5) }, |world| {
        fill(world, "HSET {a}hash pad");
        fill(world, "HSET {b}hash pad");
        call(world, 0, "SET {a}pass 1 PX 1000000");
        let script = "local left = redis.call('PTTL',KEYS[1]) redis.call('HSET',KEYS[2],left,1) \
                      redis.call('HSET',KEYS[3],left,1) return left";
        let line = format!("EVAL {} 3 {{a}}pass {{a}}hash {{b}}hash", script.replace(' ', "\t"));
        for _ in 0..10 {
            let Reply::Int(left_ms) = call(world, 3, &line) else { panic!("it failed") };
            let Reply::Int(later_ms) = call(world, 0, "PTTL {a}pass") else { panic!("it failed") };
            assert!(later_ms <= left_ms, "it rose from {left_ms} to {later_ms} ms");
        }
    });
}
