//! What the feed makes of each kind of write. `lab/tests/cluster/feed.rs` has the transactions
//! across shards.

mod common;

use common::Shard;
use onetrip_commands::changes::Pending;
use onetrip_commands::flush::Flush;
use onetrip_commands::transaction::{AttemptId, Step, StepReply, Unfinished};
use onetrip_commands::{Key, Reply};

/// Runs each command, and expects these changes of it.
#[track_caller]
fn expect(shard: &mut Shard, steps: &[(&str, &[&str])]) {
    for (command, changes) in steps {
        shard.changes.clear();
        assert!(!matches!(shard.run(command), Reply::Error(_)), "{command}");
        assert_eq!(shard.changes, *changes, "{command}");
    }
}

#[test]
fn each_write_shows_as_what_it_changed() {
    let mut shard = Shard { now_ms: 1000, ..Shard::default() };
    let steps: &[(&str, &[&str])] = &[
        ("SET k 1", &["k set 1"]),
        ("SET k 1", &[]),
        ("INCR k", &["k set 2"]),
        ("PEXPIRE k 50", &["k expire 1050"]),
        ("INCR k", &["k set 3 until 1050"]),
        ("PERSIST k", &["k persist"]),
        ("DEL k other", &["k del"]),
        ("HSET k a 1 b 2", &["k hset a 1", "k hset b 2"]),
        ("PEXPIRE k 50", &["k expire 1050"]),
        ("HDEL k a", &["k hdel a"]),
        ("SET k text", &["k set text"]),
        ("DEL k", &["k del"]),
        ("HSET k a 1", &["k hset a 1"]),
        ("HDEL k a", &["k del"]),
        ("SADD k a b", &["k sadd a", "k sadd b"]),
        ("SMEMBERS k", &[]),
        ("SREM k a c", &["k srem a"]),
        ("ZADD z 1 a 2 b", &["z zadd a 1", "z zadd b 2"]),
        ("ZINCRBY z 0.5 a", &["z zadd a 1.5"]),
        ("ZPOPMAX z", &["z zrem b"]),
        ("ZUNIONSTORE k 1 z", &["k del", "k zadd a 1.5"]),
        ("ZREM z a", &["z del"]),
        ("SET z 1", &["z set 1"]),
        ("RENAME z k", &["k set 1", "z del"]),
    ];
    expect(&mut shard, steps);
}

#[test]
fn a_list_shows_as_elements_with_ids_that_rise_from_its_head() {
    let mut shard = Shard::default();
    let steps: &[(&str, &[&str])] = &[
        ("RPUSH k a b c", &["k lset 0 a", "k lset 1 b", "k lset 2 c"]),
        ("LPUSH k z", &["k lset -1 z"]),
        ("LSET k 0 y", &["k lset -1 y"]),
        ("LREM k 1 b", &["k lrem 1"]),
        ("LINSERT k AFTER a x", &["k lset 1 x"]),
        ("LINSERT k AFTER y w", &["k lset -2 y", "k lset -1 w"]),
        ("LMOVE k k LEFT RIGHT", &["k lset 3 y", "k lrem -2"]),
        ("LTRIM k 0 -1", &[]),
        ("PEXPIRE k 50", &["k expire 50"]),
    ];
    expect(&mut shard, steps);
    shard.run(&format!("RPUSH k{}", " v".repeat(1_000)));
    let steps: &[(&str, &[&str])] =
        &[("LTRIM k 1 2", &["k ltrim 0 1"]), ("RPOP k", &["k lrem 1"]), ("RPOP k", &["k del"])];
    expect(&mut shard, steps);
}

#[test]
fn a_long_string_shows_whole_with_its_time_to_live() {
    let (mut shard, [a, b]) = (Shard::default(), ["a", "b"].map(|letter| letter.repeat(2000)));
    expect(&mut shard, &[("HSET k f v", &["k hset f v"])]);
    expect(&mut shard, &[(&format!("SET k {a} PX 9"), &[&format!("k set {a} until 9")])]);
    expect(&mut shard, &[(&format!("SET k {b} KEEPTTL"), &[&format!("k set {b} until 9")])]);
    expect(&mut shard, &[("PEXPIRE k 20", &["k expire 20"]), ("DEL k", &["k del"])]);
}

#[test]
fn a_request_that_replaces_a_value_deletes_the_old_one_first() {
    let mut shard = Shard::default();
    let script = |shard: &mut Shard, script: &str| {
        shard.changes.clear();
        shard.eval(script);
        shard.changes.clone()
    };
    shard.run("SET k text PX 9");
    let replace =
        "redis.call('DEL', 'k') redis.call('HSET', 'k', 'z', 1) redis.call('PEXPIRE', 'k', 9)";
    assert_eq!(script(&mut shard, replace), ["k del", "k hset z 1", "k expire 9"]);
    let swap = "redis.call('HSET', 'k', 'zz', 2) redis.call('HDEL', 'k', 'z')";
    assert_eq!(script(&mut shard, swap), ["k hset zz 2", "k hdel z"]);
    script(&mut shard, "for i = 1, 1000 do redis.call('HSET', 'k', i, i) end");
    assert_eq!(script(&mut shard, replace), ["k del", "k hset z 1", "k expire 9"]);
    assert!(script(&mut shard, "redis.call('DEL', 'k') error('undone')").is_empty());
}

#[test]
fn expiry_shows_and_garbage_watches_and_tokens_do_not() {
    let mut shard = Shard::default();
    shard.eval("for i = 1, 1000 do redis.call('HSET', 'k', i, i) end");
    expect(
        &mut shard,
        &[("SET k text", &["k set text"]), ("SET brief 1 PX 5", &["brief set 1 until 5"])],
    );
    shard.changes.clear();
    for key in ["k", "absent"] {
        shard.submit(&onetrip_commands::Command::watch(key.as_bytes(), shard.moment()).unwrap());
    }
    let once = onetrip_commands::Once { token: "t".into(), ttl_ms: 10 };
    let op = common::op(&["DEL", "absent"]);
    shard.submit(&onetrip_commands::Command::single(&op, Some(&once), shard.moment()).unwrap());
    shard.now_ms = 10_000_000;
    shard.sweep();
    assert_eq!(shard.changes, ["brief expired"]);
}

#[test]
fn a_lock_behind_a_long_ledger_is_found() {
    let mut shard = Shard::default();
    let locked = Key::user(b"gold");
    // Two megabytes of attempts that have only a record, and the one with a lock in the last cell.
    for number in 0..=255u8 {
        let keys = Vec::from_iter((number == 255).then(|| locked.clone()));
        let id = AttemptId::new(&[b't'; 8_000], 1_000 - u64::from(number), 1, 1);
        let bucket = postcard::to_stdvec(&[Unfinished { id, keys }][..]).unwrap();
        shard.cells.insert(vec![0x21, number], bucket.into());
    }
    assert_eq!(Flush::locked_key(&shard.cells).as_ref(), Some(&locked));

    // It is the oldest, so a lock resolver hears of it too.
    let scan = StepReply::decode(&shard.submit(&Step::scan_ledger(0, 1)).encode());
    let Some(StepReply::Unfinished(listed)) = scan else { panic!("the scan failed") };
    assert!(listed.len() < 200 && listed.iter().any(|attempt| attempt.keys.contains(&locked)));

    let holders_by_page = |shard: &mut Shard| {
        let (mut next, mut holders) = (Some(0), Vec::new());
        while let Some(page) = next {
            let pending = Pending::from_reply(&shard.submit(&Pending::command(page))).unwrap();
            holders.push(pending.holders.len());
            next = pending.next;
        }
        holders
    };
    assert_eq!(holders_by_page(&mut shard), [1], "each page costs a round trip");
    for number in 0..255u8 {
        let attempt =
            |at| Unfinished { id: AttemptId::new(&[b't'; 8_000], at, 1, 1), keys: vec![] };
        let bucket = postcard::to_stdvec(&Vec::from_iter((0..10).map(attempt))).unwrap();
        shard.cells.insert(vec![0x21, number], bucket.into());
    }
    assert_eq!(holders_by_page(&mut shard), [0, 1]);
}
