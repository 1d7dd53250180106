//! What TIME answers a script across shards.

mod common;

use common::Shard;
use onetrip_commands::transaction::{Change, Wanted};
use onetrip_commands::{Command, Key, Reply};

const ASK: &str = "local time = redis.call('TIME') time = time[1] * 1000 + time[2] / 1000";
const NOTES: [&str; 2] =
    ["redis.call('HSET', KEYS[1], time, 1)", "redis.call('ZADD', KEYS[1], time, 'at' .. time)"];

fn tell(shard: &mut Shard) -> u64 {
    number(shard.eval(&format!("{ASK} return time")))
}

fn number(reply: Reply) -> u64 {
    let Reply::Int(number) = reply else { panic!("{reply:?}") };
    number as u64
}

fn is_far(key: &Key) -> bool {
    key.user_name() == Some(b"k")
}

/// A shard whose key `k` is too large to travel whole, and a script that adds to it by the time.
fn large_key(note: &str) -> (Shard, Command) {
    let mut shard = Shard { now_ms: 5_003, ..Shard::default() };
    for time in 0..3_000 {
        match note == NOTES[0] {
            true => shard.run(&format!("HSET k {time} {}", "x".repeat(2_000))),
            false => shard.run(&format!("ZADD k {time} at{time}{}", "x".repeat(700))),
        };
    }
    let script = format!("{ASK} {note} return time");
    let request = Command::parse(&["EVAL", &script, "2", "k", "near"], shard.moment()).unwrap();
    (shard, request)
}

#[test]
fn a_script_that_names_a_field_after_the_time_gets_its_own_unless_it_is_overtaken() {
    for note in NOTES {
        let (mut shard, request) = large_key(note);
        shard.now_ms += 50;
        let (reply, attempts, _) = shard.submit_across_while(&request, is_far, |shard| {
            shard.now_ms += 100;
            shard.call(&["EVAL", ASK, "1", "another"]);
        });
        assert!(reply == Reply::Int(5_003) && attempts > 1, "{note}: {reply:?} after {attempts}");
    }
}

#[test]
fn a_script_that_names_a_field_after_the_time_ends_though_every_try_is_overtaken() {
    for (note, try_ms) in NOTES.into_iter().flat_map(|it| [1, 7, 90, 250, 400].map(|ms| (it, ms))) {
        let ((mut shard, request), mut last_ms) = (large_key(note), 0);
        let mut overtake = |shard: &mut Shard| {
            shard.now_ms += try_ms;
            last_ms = tell(shard);
        };
        overtake(&mut shard);
        let time_ms = number(shard.submit_across_while(&request, is_far, overtake).0);
        assert!((last_ms..shard.now_ms + 1_024).contains(&time_ms), "{note} {try_ms}");
        assert!(tell(&mut shard) >= time_ms);
    }
}

/// It is for the gateway's timeout to end such a script, since that says that a repeat may help.
#[test]
fn a_script_whose_slow_tries_are_overtaken_is_not_refused_as_too_large() {
    for note in NOTES {
        let ((mut shard, request), mut slow_tries) = (large_key(note), 0..30);
        let mut overtake = |shard: &mut Shard| {
            shard.now_ms += slow_tries.next().map_or(10, |_| 1_024);
            tell(shard);
        };
        overtake(&mut shard);
        let (reply, attempts, _) = shard.submit_across_while(&request, is_far, overtake);
        assert!(number(reply) >= shard.now_ms && attempts > 30, "{note}: {attempts}");
    }
}

#[test]
fn a_script_that_names_a_field_after_a_time_to_live_ends() {
    let (mut shard, _) = large_key(NOTES[0]);
    shard.run("SET near 1 PX 100000");
    let script = "return redis.call('HSET', KEYS[1], redis.call('PTTL', KEYS[2]), 1)";
    let request = Command::parse(&["EVAL", script, "2", "k", "near"], shard.moment()).unwrap();
    shard.now_ms += 50;
    let (reply, attempts, _) = shard.submit_across_while(&request, is_far, |it| it.now_ms += 50);
    assert_eq!((reply, attempts), (Reply::Int(1), 2));
}

#[test]
fn scripts_that_round_up_one_anothers_times_do_not_run_away() {
    let (mut shard, _) = large_key(NOTES[0]);
    for turn in 0..50 {
        let script = format!("{ASK} redis.call('HSET', KEYS[1], time .. ':{turn}', 1) return time");
        let request = Command::parse(&["EVAL", &script, "2", "k", "near"], shard.moment()).unwrap();
        shard.now_ms += 10;
        tell(&mut shard);
        assert!(number(shard.submit_across(&request, is_far).0) < shard.now_ms + 1_024);
    }
}

#[test]
fn a_script_that_asks_the_time_unforeseen_is_tried_again() {
    let mut shard = Shard { now_ms: 5_000, ..Shard::default() };
    for (name, attempts) in [("'time'", 1), ("'TI' .. 'ME'", 2)] {
        let script = format!("return redis.call({name})");
        let request = Command::parse(&["EVAL", &script, "2", "k", "near"], shard.moment()).unwrap();
        assert_eq!(shard.submit_across(&request, is_far).1, attempts);
    }
    let script = "return redis.call('HGET', KEYS[1], 'time')";
    let request = Command::parse(&["EVAL_RO", script, "1", "k"], shard.moment()).unwrap();
    assert!(!Wanted::guess(&request).has_times());
}

#[test]
fn the_changes_in_an_older_backups_records_are_understood() {
    let key = Command::parse(&["GET", "k"], Shard::default().moment()).unwrap().keys.remove(0);
    let edits = vec![(b"field".to_vec(), Some(b"value".to_vec()))];
    for update in [None, Some((Some(vec![2u8, 0]), edits))] {
        let old = postcard::to_stdvec(&(&key, update)).unwrap();
        let change: Change = postcard::from_bytes(&old).unwrap();
        assert_eq!(postcard::to_stdvec(&change).unwrap(), old);
    }
}

/// It must go back for what the other shard has told, or its answer might be an earlier one.
#[test]
fn a_script_that_asks_the_time_only_when_it_is_run_by_a_steady_one_is_tried_again() {
    let (mut shard, _) = large_key(NOTES[0]);
    shard.run("SET near 1 PX 100000");
    let script = "local left = redis.call('PTTL', KEYS[2]) \
        if left > 99990 then return redis.call('TI' .. 'ME') end \
        return redis.call('HSET', KEYS[1], left, 1)";
    let request = Command::parse(&["EVAL", script, "2", "k", "near"], shard.moment()).unwrap();
    shard.now_ms += 50;
    let (reply, attempts, _) = shard.submit_across(&request, is_far);
    assert!(matches!(reply, Reply::Array(_)) && attempts == 2, "{reply:?} after {attempts}");
}
