//! What Redis has no counterpart for: cells written, expiry by log entry, ONCE, scans and limits.

mod common;

use bytes::Bytes;
use common::{Shard, assert_error, op, ops};
use onetrip_commands::transaction::{AttemptId, Commit, Step, StepReply};
use onetrip_commands::{
    Command, Once, Op, Outcome, Reply, Scan, ScanPage, Version, Watch, limits, sha1_hex,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[test]
fn common_writes_touch_one_cell() {
    let mut shard = Shard::default();
    shard.run("SET session a EX 10");
    shard.run("HSET bag sword 1");
    for line in ["SET session b EX 20", "INCRBY wallet 5", "HSET bag sword 2"] {
        shard.run(line);
        assert_eq!(shard.written, 1, "{line}");
    }
    let written: usize =
        (0..200).map(|item| (shard.run(&format!("HSET bag {item} x")), shard.written).1).sum();
    assert!(written < 220, "{written} cells for 200 new fields");
}

#[test]
fn a_hash_is_counted_and_bounded_once_it_is_large() {
    let mut shard = Shard::default();
    let fill = |from: usize| {
        (from..from + 10_000)
            .fold("HSET bag".to_string(), |line, item| line + &format!(" {item} x"))
    };
    for from in (0..limits::HASH_FIELDS).step_by(10_000) {
        assert_eq!(shard.run(&fill(from)), Reply::Int(10_000));
    }
    assert_error(shard.run("HSET bag 0 changed extra x"), "number of fields");
    assert_eq!(shard.run("HGET bag 0"), Reply::bulk("x"));
    assert_eq!(shard.run("HDEL bag 0 1 none"), Reply::Int(2));
    assert_eq!(shard.run("HLEN bag"), Reply::Int(limits::HASH_FIELDS as i64 - 2));
    assert_eq!(shard.run("DEL bag"), Reply::Int(1));
    shard.sweep();
    assert!(shard.cells.is_empty());
}

#[test]
fn only_the_leader_decides_that_a_key_is_overdue() {
    let mut shard = Shard::default();
    shard.run("SET k v PX 10");
    shard.now_ms = 11;
    let get = Command::parse(&["GET", "k"], shard.moment()).unwrap();
    let mut run =
        |leader_now| shard.executor.execute(&get, Version::default(), leader_now, &shard.cells);
    assert!(matches!(run(11), Outcome::Overdue(_)));
    assert!(
        matches!(run(10), Outcome::Done { reply, .. } if Reply::decode(&reply) == Reply::bulk("v"))
    );
}

#[test]
fn the_sweep_removes_exactly_the_overdue_keys_and_leaves_nothing_behind() {
    let (mut shard, mut random) = (Shard::default(), SmallRng::seed_from_u64(1));
    for _ in 0..20_000 {
        let (key, ttl) = (random.random_range(0..20), random.random_range(1..100));
        let lines =
            ["SET # v PX @", "HSET # @ v", "PEXPIRE # @", "PERSIST #", "DEL #", "SET # v KEEPTTL"];
        shard.run(
            &lines[random.random_range(0..6)]
                .replace('#', &key.to_string())
                .replace('@', &ttl.to_string()),
        );
        if random.random_ratio(1, 10) {
            let times: Vec<_> =
                (0..20).map(|key| shard.run(&format!("PEXPIRETIME {key}"))).collect();
            shard.now_ms += 20;
            let due = times
                .iter()
                .filter(|at| matches!(at, Reply::Int(at) if (0..shard.now_ms as i64).contains(at)));
            assert_eq!(due.count(), shard.sweep());
        }
    }
    (0..20).for_each(|key| drop(shard.run(&format!("PEXPIRE {key} 5"))));
    shard.now_ms += 100;
    shard.sweep();
    assert!(shard.cells.is_empty());
}

#[test]
fn once_repeats_the_first_reply_until_the_token_expires() {
    let mut shard = Shard::default();
    let once = |shard: &mut Shard, token: &'static str, line| {
        let once = Once { token: token.into(), ttl_ms: 100 };
        shard.submit(&Command::single(&ops(&[line])[0], Some(&once), shard.moment()).unwrap())
    };
    assert_eq!(once(&mut shard, "t", "INCR k"), Reply::Int(1));
    shard.now_ms = 50;
    assert_eq!(once(&mut shard, "t", "incr k"), Reply::Int(1));
    assert_error(once(&mut shard, "t", "DECR k"), "different command");
    assert_error(once(&mut shard, "u", "HSET k f v"), "WRONGTYPE");
    shard.run("DEL k");
    assert_error(once(&mut shard, "u", "HSET k f v"), "WRONGTYPE");
    shard.now_ms = 200;
    assert_eq!(shard.sweep(), 2);
    assert!(shard.cells.is_empty());
}

#[test]
fn a_block_under_once_is_known_by_what_the_application_sent() {
    let mut shard = Shard::default();
    let mut send = |token: &'static str, other: Op| {
        let once = Once { token: token.into(), ttl_ms: 100 };
        let block = [ops(&["INCR k"]).remove(0), other];
        shard.submit(&Command::block(&block, &[], Some(&once), shard.moment()).unwrap())
    };
    let answered =
        |word: &'static str, id| Op::constant(&["CLIENT".into(), word.into()], Reply::Int(id));
    let first = send("t", answered("ID", 1));
    assert_eq!(send("t", answered("ID", 2)), first);
    assert_error(send("t", answered("GETNAME", 1)), "different command");

    let sha = onetrip_commands::sha1_hex(b"return 1").to_uppercase();
    let unknown = ops(&[&format!("EVALSHA {sha} 0")]).remove(0);
    let [known, other] = ["return 1", "return 2"].map(|source| {
        let mut op = unknown.clone();
        op.supply_script(source.into());
        op
    });
    let first = send("u", unknown);
    assert_eq!(send("u", known), first);
    assert_error(send("u", other), "different command");
}

#[test]
fn watch_sees_every_change_even_one_that_was_undone() {
    for (before, between, runs) in [
        (&["SET k 1"][..], &["GET k", "SETNX k 2", "HSET k f v"][..], true),
        (&[], &["DEL k", "EXPIRE k 5"], true),
        (&["SET k 1"], &["SET k 1"], false),
        (&[], &["SET k 1", "DEL k"], false),
        (&["HSET k f 1"], &["HSET k f 2"], false),
        (&["SET k 1 PX 5"], &[], false),
    ] {
        let mut shard = Shard::default();
        before.iter().for_each(|line| drop(shard.run(line)));
        let watch = Command::watch(b"k", shard.moment()).unwrap();
        let Reply::Bulk(mark) = shard.submit(&watch) else { panic!() };
        between.iter().for_each(|line| drop(shard.run(line)));
        shard.now_ms = 10;
        shard.submit(&watch);
        let exec = Command::block(
            &ops(&["INCR k", "PTTL k"]),
            &[Watch { key: "k".into(), mark }],
            None,
            shard.moment(),
        );
        let reply = shard.submit(&exec.unwrap());
        assert!(if runs {
            matches!(&reply, Reply::Array(all) if all[1] == Reply::Int(-1))
        } else {
            reply == Reply::NilArray
        });
    }
}

#[test]
fn a_failed_script_in_a_block_is_undone_alone() {
    let mut shard = Shard::default();
    let script = op(&["EVAL", "redis.call('INCR', KEYS[1]) error('no')", "1", "k"]);
    let block = [op(&["INCR", "k"]), script, op(&["INCR", "k"])];
    let Reply::Array(replies) =
        shard.submit(&Command::block(&block, &[], None, shard.moment()).unwrap())
    else {
        panic!()
    };
    assert!(replies[1].is_error());
    assert_eq!(replies[2], Reply::Int(2));
}

#[test]
fn a_scan_meets_each_users_key_once_and_no_hidden_one() {
    let mut shard = Shard::default();
    let mut names: Vec<_> = (0..60).map(|n| format!("a{{{}}}:{n}", n % 7)).collect();
    for (n, name) in names.iter().enumerate() {
        shard.run(&format!("SET {name} v"));
        (0..n % 20).for_each(|field| drop(shard.run(&format!("HSET b{name} {field} v"))));
    }
    shard.submit(&Command::watch(b"absent", shard.moment()).unwrap());
    shard.submit(&Command::store_script(b"return 1").unwrap());
    let mut walk = |mut scan: Scan| {
        let mut found = Vec::new();
        loop {
            let page = ScanPage::from_reply(shard.submit(&scan.command())).unwrap();
            found.extend(page.keys);
            let Some(next) = page.next else { return found };
            scan.from = next;
        }
    };
    assert_eq!(walk(Scan { limit: 4, ..Scan::default() }).len(), 117);
    assert_eq!(walk(Scan { limit: 4, of_type: Some("hash".into()), ..Scan::default() }).len(), 57);
    let mut found = walk(Scan { limit: 1, pattern: Some("a*".into()), ..Scan::default() });
    found.sort();
    names.sort();
    assert_eq!(found, names);
}

#[test]
fn scripts_and_system_keys_are_stored() {
    let mut shard = Shard::default();
    let sha = sha1_hex(b"return 1");
    assert_eq!(shard.submit(&Command::store_script(b"return 1").unwrap()), Reply::bulk(&sha));
    assert_eq!(
        shard.submit(&Command::fetch_script(sha.to_uppercase().as_bytes())),
        Reply::bulk("return 1")
    );
    assert_error(shard.submit(&Command::store_script(b"return (").unwrap()), "compiling");
    assert_eq!(shard.submit(&Command::system_swap("map", Some(b""), b"1")), Reply::Nil);
    assert_eq!(shard.submit(&Command::system_swap("map", None, b"1")), Reply::OK);
    assert_eq!(shard.submit(&Command::system_swap("map", None, b"2")), Reply::bulk("1"));
    assert_eq!(shard.submit(&Command::system_get("map")), Reply::bulk("1"));
}

#[test]
fn a_script_that_was_only_evaluated_goes_in_time() {
    let mut shard = Shard::default();
    let keep = |shard: &mut Shard, source: &str| {
        shard.submit(&Command::keep_script(source.as_bytes(), shard.now_ms).unwrap())
    };
    let load = |shard: &mut Shard, source: &str| {
        shard.submit(&Command::store_script(source.as_bytes()).unwrap())
    };
    let sources =
        ["return 'loaded first'", "return 'loaded later'", "return 'renewed'", "return 'unused'"];
    load(&mut shard, sources[0]);
    sources.iter().for_each(|source| drop(keep(&mut shard, source)));
    load(&mut shard, sources[1]);
    shard.now_ms += limits::EVAL_SCRIPT_MS / 2;
    keep(&mut shard, sources[2]);
    shard.now_ms += limits::EVAL_SCRIPT_MS / 2 + 1;
    assert_eq!(shard.sweep(), 1);
    let is_known = |source: &str| {
        shard.submit(&Command::fetch_script(sha1_hex(source.as_bytes()).as_bytes())) != Reply::Nil
    };
    assert_eq!(sources.map(is_known), [true, true, true, false]);
}

#[test]
fn expired_aborts_leave_one_cell_that_forbids_their_commits() {
    let mut shard = Shard::default();
    let id = |born_ms| AttemptId::new(b"tag", born_ms, 1, 1);
    for born_ms in 100..200 {
        shard.submit(&Step::Resolve.on(vec![id(born_ms).key().clone()], 0));
    }
    shard.now_ms = 200 + limits::ABORT_RECORD_MS;
    assert_eq!((shard.sweep(), shard.cells.len()), (100, 1));

    let decision = |born_ms| {
        let step =
            Step::Decide { id: id(born_ms), after: vec![], requests: vec![], carried: vec![] };
        step.on(vec![id(born_ms).key().clone()], 0)
    };
    let is_brief =
        shard.executor.execute_briefly(&decision(199), Default::default(), 0, &shard.cells).is_ok();
    assert!(!is_brief, "the refusal must not take the fast path");
    let mut decide =
        |born_ms| StepReply::decode(&shard.submit(&decision(born_ms)).encode()).unwrap();
    assert_eq!(decide(199), StepReply::TooOld { horizon_ms: 199 });
    assert!(matches!(decide(200), StepReply::Committed(Commit { .. })));
}

#[test]
fn a_request_over_a_limit_changes_nothing() {
    let mut shard = Shard::default();
    let (value, key) = ("v".repeat(limits::VALUE_BYTES), "k".repeat(limits::KEY_BYTES + 1));
    shard.call(&["SET", "full", &value]);
    let before = shard.cells.clone();
    assert_error(shard.run("APPEND full x"), "value's size");
    assert_error(shard.call(&["MSET", "a", "1", "b", &(value.clone() + "x")]), "value's size");
    assert_error(shard.call(&["MSET", "a", "1", &key, "2"]), "key's size");
    assert_error(shard.call(&["HSET", "a", "f", "1", &key, "2"]), "field name's size");
    assert_error(shard.run(&format!("MGET{}", " full".repeat(9))), "reply's size");
    assert_error(
        shard.eval(
            "for i = 1, 9 do redis.call('HSET', KEYS[1], i, string.rep('12345678', 2^17)) end",
        ),
        "writes",
    );
    assert_eq!(shard.cells, before);
}

#[test]
fn a_mangled_command_gets_an_answer() {
    let (mut shard, mut random) = (Shard::default(), SmallRng::seed_from_u64(2));
    let once = Once { token: "t".into(), ttl_ms: 5 };
    let block = ops(&[
        "SET a 1 EX 5",
        "HINCRBY b f 2",
        "EVAL return(KEYS[1]) 1 a",
        "MSET a 1 b 2",
        "TTL a",
    ]);
    let samples = [
        Command::block(&block, &[], Some(&once), shard.moment()).unwrap(),
        Command::block(&block, &[], None, shard.moment()).unwrap(),
        Command::watch(b"a", shard.moment()).unwrap(),
        Command::system_swap("map", None, b"1"),
        Scan { pattern: Some("[a*".into()), ..Scan::default() }.command(),
    ];
    for round in 0..100_000 {
        let mut command = samples[round % samples.len()].clone();
        let mut program = command.program.to_vec();
        let at = random.random_range(0..program.len());
        match random.random_range(0..5) {
            0 => program.truncate(at),
            1 => command.keys.reverse(),
            2 => drop(program.splice(at..at, [0xff; 8])),
            _ => program[at] = random.random::<u8>() >> random.random_range(0..8),
        }
        command.program = Bytes::from(program);
        // The executor turns a panic into this reply.
        let reply = format!("{:?}", shard.submit(&command));
        assert!(!reply.contains("ERR internal error"), "{command:?} was answered {reply}");
    }
}

#[test]
fn a_key_that_changes_between_long_strings_and_other_types_leaves_no_cell_behind() {
    let long = format!("SET k {}", "v".repeat(2_000));
    let steps = [&*long, "SET k short", "DEL k", "HSET k f 1", "APPEND k x", "PEXPIRE k 5"];
    for number in 0..steps.len().pow(5) {
        let lines: Vec<_> =
            (0..5).map(|place| steps[number / steps.len().pow(place) % steps.len()]).collect();
        // The first is stored. The others run one by one on one shard, and as one request on the
        // other.
        let (mut apart, mut together) = (Shard::default(), Shard::default());
        lines.iter().for_each(|line| drop(apart.run(line)));
        together.run(lines[0]);
        together.submit(&Command::block(&ops(&lines[1..]), &[], None, together.moment()).unwrap());
        for line in ["GET k", "STRLEN k", "HGETALL k", "DEL k"] {
            assert_eq!(apart.run(line), together.run(line), "{line} after {number}");
        }
        for shard in [&mut apart, &mut together] {
            shard.now_ms += 10;
            shard.sweep();
            assert!(shard.cells.is_empty(), "{number}");
        }
    }
}

#[test]
fn time_does_not_go_back_from_one_script_on_a_key_to_the_next() {
    const TELL: &str = "redis.call('HINCRBY', KEYS[1], 'calls', 1) \
        local time = redis.call('TIME') return time[1] * 1000 + time[2] / 1000";
    let mut shard = Shard::default();
    let tell_at = |shard: &mut Shard, now_ms| {
        shard.now_ms = now_ms;
        shard.eval(TELL)
    };
    assert_eq!(tell_at(&mut shard, 5_000), Reply::Int(5_000));
    shard.run("HSET k other 1");
    assert_eq!(tell_at(&mut shard, 4_900), Reply::Int(5_000), "it was overtaken");
    assert_eq!(tell_at(&mut shard, 5_100), Reply::Int(5_100));

    shard.now_ms = 5_050;
    let across = Command::parse(&["EVAL", TELL, "2", "k", "other"], shard.moment()).unwrap();
    let is_local = |key: &onetrip_commands::Key| key.user_name() != Some(b"k");
    assert_eq!(shard.submit_across(&across, is_local).0, Reply::Int(5_100));

    assert_eq!(tell_at(&mut shard, 1 << 40), Reply::Int(1 << 40));
    assert_eq!(tell_at(&mut shard, 6_000), Reply::Int(6_000), "a wrong date does not stick");
}

#[test]
fn time_does_not_go_back_when_the_key_is_replaced() {
    const TELL: &str = "local time = redis.call('TIME') return time[1] * 1000 + time[2] / 1000";
    for first in ["", "redis.call('DEL', KEYS[1])"] {
        let script = format!("{first} redis.call('SET', KEYS[1], 1) {TELL}");
        let mut shard = Shard { now_ms: 5_000, ..Shard::default() };
        assert_eq!(shard.eval(&script), Reply::Int(5_000));
        shard.now_ms = 4_900;
        assert_eq!(shard.eval(&script), Reply::Int(5_000));
        shard.run("SET k 2");
        assert_eq!(shard.eval(&script), Reply::Int(5_000));
    }
}
