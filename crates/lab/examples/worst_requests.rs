//! How long the worst requests that we can think of hold up a shard's thread.
//!
//! `cargo build --release && cargo run --release --example worst_requests -- [PART_OF_A_NAME...]`
//!
//! One node runs two shards on one thread. While each request runs, another connection keeps
//! reading a key of its own. Shown are its slowest answer, which also waits for the gateway and for
//! a busy machine, and the most processor time that the thread took during one answer. Both are
//! upper bounds on any one hold.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use onetrip_commands::limits;
use onetrip_lab::resp::{Client, Value};
use onetrip_lab::{Lab, UpOptions};

/// All but one of those that a request may name.
const KEYS: usize = limits::REQUEST_KEYS - 1;

type Words = Vec<String>;

/// In place of a command: what follows is sent only once all before it has been answered.
const WAIT: Words = Vec::new();

fn words(line: &str) -> Words {
    line.split(' ').map(String::from).collect()
}

/// `line`, and then the words that `each` makes of each number.
fn with(line: &str, numbers: std::ops::Range<usize>, each: impl Fn(usize) -> String) -> Words {
    words(line).into_iter().chain(numbers.flat_map(|number| words(&each(number)))).collect()
}

fn multi(commands: impl Iterator<Item = Words>) -> Vec<Words> {
    [words("MULTI")].into_iter().chain(commands).chain([words("EXEC")]).collect()
}

fn eval(script: &str, key: &str) -> Vec<Words> {
    vec![vec!["EVAL".into(), script.into(), "1".into(), key.into()]]
}

/// The tags `a` and `b` are in different shards.
fn data() -> Vec<Words> {
    let (large, item) = ("x".repeat(limits::VALUE_BYTES), "x".repeat(750));
    let mut data = Vec::new();
    for name in ["many", "many2", "many3", "many4"] {
        let fill = |part: usize| {
            with(&format!("HSET {{a}}{name}"), part * 10_000..(part + 1) * 10_000, |n| {
                format!("{n} v")
            })
        };
        data.extend((0..10).map(fill));
    }
    let fill = |part: usize| {
        with("HSET {a}items", part * 2_000..(part + 1) * 2_000, |n| format!("{n} {item}"))
    };
    data.extend((0..50).map(fill));
    data.extend((0..100).map(|n| words(&format!("HSET {{a}}fat {n} {large}"))));
    data.extend((0..64).map(|n| words(&format!("SET {{a}}large{n} {large}"))));
    data.extend(["a", "b"].map(|tag| with("MSET", 0..KEYS, |n| format!("{{{tag}}}{n} v"))));
    data.extend(
        (0..=2_000).map(|key| with(&format!("HSET {{a}}h{key}"), 0..120, |n| format!("{n} v"))),
    );
    // Scores are scattered, so that neighbours by name are far apart in the tree.
    let scored = |n: usize| format!("{}.5 player:{n}", n * 7919 % 1_000_003);
    let parts = |members: usize| (0..members / 2_000).map(|part| part * 2_000..(part + 1) * 2_000);
    data.extend(parts(300_000).map(|part| with("ZADD {a}board", part, scored)));
    data.extend(parts(100_000).map(|part| with("ZADD {b}board", part, scored)));
    data.extend(parts(100_000).map(|part| with("SADD {a}set", part, |n| format!("player:{n}"))));
    data.extend(parts(10_000).map(|part| with("ZADD {a}small", part, scored)));
    let long = "x".repeat(limits::MEMBER_BYTES - 10);
    data.extend((0..50).map(|part| {
        with("ZADD {a}long", part * 100..(part + 1) * 100, |n| format!("1 {long}{n}"))
    }));
    data.extend(
        [8_000, 64_000]
            .map(|bytes| words(&format!("SET {{a}}text{bytes} {}", "abcde".repeat(bytes / 5)))),
    );
    data.push(with("HSET {a}copied", 0..limits::REQUEST_FIELDS, |n| format!("{n} v")));
    data.push(words(&format!("SET {} v", "a".repeat(limits::KEY_BYTES))));
    data
}

fn requests() -> Vec<(&'static str, Vec<Words>)> {
    let one = |line| vec![words(line)];
    let keys = |verb, prefix: &str, count| vec![with(verb, 0..count, |n| format!("{prefix}{n}"))];
    let pipeline = |command: Vec<Words>, count| vec![command[0].clone(); count];
    let pattern = format!("SCAN 0 COUNT 2000 MATCH *{}b", "a".repeat(limits::KEY_BYTES / 2));
    let more_keys = |part| with("MSET", 0..KEYS, |n| format!("{{a}}{part}.{n} v"));
    let expiring = (0..KEYS).map(|n| words(&format!("PEXPIRE {{a}}{n} 1")));
    let churn = |part: usize| {
        let fields = part * 10_000..(part + 1) * 10_000;
        [
            with("HSET {a}queue", fields.clone(), |n| format!("{n} v")),
            with("HDEL {a}queue", fields, |n| n.to_string()),
        ]
    };
    let churned = [words("HSET {a}queue last v")].into_iter().chain((0..60).flat_map(churn));
    vec![
        ("HGETALL of 100,000 fields", one("HGETALL {a}many")),
        ("HGETALL of 75 MB", one("HGETALL {a}items")),
        ("HKEYS of 75 MB", one("HKEYS {a}items")),
        ("HVALS of 100 values of 1 MiB", one("HVALS {a}fat")),
        ("HKEYS of 100 values of 1 MiB", one("HKEYS {a}fat")),
        ("HMGET of 100,000 fields", keys("HMGET {a}items", "", 100_000)),
        ("HMGET of 18,000 fields", keys("HMGET {a}many", "", 18_000)),
        ("HSET of 100,000 new fields", vec![with("HSET {a}new", 0..100_000, |n| format!("{n} v"))]),
        (
            "HSET of the most new fields",
            vec![with("HSET {a}new", 0..limits::REQUEST_FIELDS, |n| format!("{n} v"))],
        ),
        ("HDEL of 14,000 fields", keys("HDEL {a}new", "", 14_000)),
        ("EXISTS of 64 MiB of strings", keys("EXISTS", "{a}large", 64)),
        ("MGET of 10,000 keys", keys("MGET", "{a}", KEYS)),
        ("MSET of 10,000 keys", vec![with("MSET", 0..KEYS, |n| format!("{{a}}{n} w"))]),
        ("MSET of 10,000 keys and tags", vec![with("MSET", 0..KEYS, |n| format!("tag{n} w"))]),
        ("MGET of 64 MiB across shards", keys("MGET {b}0", "{a}large", 64)),
        (
            "MSET of 10,000 keys across shards",
            vec![with("MSET {a}0 w", 0..KEYS, |n| format!("{{b}}{n} w"))],
        ),
        ("MULTI of 50,000 INCRs", multi((0..50_000).map(|_| words("INCR {a}n")))),
        ("MULTI of 2,000 HKEYS", multi((0..2_000).map(|_| words("HKEYS {a}many")))),
        ("MULTI of 2,000 HSTRLENs of 1 MiB", multi((0..2_000).map(|_| words("HSTRLEN {a}fat 1")))),
        (
            "script of endless HGETs",
            eval("for i = 1, 1e9 do redis.call('HGET', KEYS[1], i % 1e5) end", "{a}items"),
        ),
        (
            "script of endless HKEYS",
            eval("while true do redis.call('HKEYS', KEYS[1]) end", "{a}many"),
        ),
        ("HSCAN of 100,000 fields", one("HSCAN {a}many 0 COUNT 1000")),
        ("HSCAN of values of 1 MiB", one("HSCAN {a}fat 0")),
        ("HRANDFIELD 60,000 of 100,000", one("HRANDFIELD {a}many -60000")),
        ("HRANDFIELD 3,000 with values", one("HRANDFIELD {a}many 3000 WITHVALUES")),
        ("COPY of the most fields", one("COPY {a}copied {a}copy REPLACE")),
        ("RENAME of those across shards", one("RENAME {a}copy {b}copy")),
        ("COPY of 75 MB", one("COPY {a}items {a}copy")),
        ("LCS of 8 kB and 8 kB", one("LCS {a}text8000 {a}text8000 IDX")),
        ("LCS of 64 kB and 64 kB", one("LCS {a}text64000 {a}text64000 LEN")),
        ("pipeline of 100 LCSs", pipeline(one("LCS {a}text8000 {a}text8000 LEN"), 100)),
        ("BITOP of 48 MiB", keys("BITOP XOR {a}bits", "{a}large", 48)),
        (
            "BITFIELD of 40,000 increments",
            vec![with("BITFIELD {a}bits", 0..40_000, |n| format!("INCRBY i64 {n} 1"))],
        ),
        (
            "MULTI of 2,000 BITCOUNTs of 1 MiB",
            multi((0..2_000).map(|_| words("BITCOUNT {a}large1"))),
        ),
        (
            "MULTI of 2,000 SETBITs in 1 MiB",
            multi((0..2_000).map(|n| words(&format!("SETBIT {{a}}large2 {n} 1")))),
        ),
        (
            "MULTI of 40,000 INCRBYFLOATs",
            multi((0..40_000).map(|_| words("INCRBYFLOAT {a}float 0.1"))),
        ),
        (
            "MULTI of the largest INCRBYFLOATs",
            multi((0..2_000).map(|_| words("INCRBYFLOAT {a}huge 1e4900"))),
        ),
        (
            "MULTI of the smallest INCRBYFLOATs",
            multi((0..2_000).map(|_| words("INCRBYFLOAT {a}tiny 1e-4900"))),
        ),
        (
            "script of endless cmsgpack",
            eval("local t = {} for i = 1, 60 do t = {t, t, t} end cmsgpack.pack(t)", "{a}0"),
        ),
        (
            "KEYS with a slow pattern",
            vec![words(&pattern.replace("SCAN 0 COUNT 2000 MATCH", "KEYS"))],
        ),
        ("SCAN with a slow pattern", vec![words(&pattern)]),
        ("DBSIZE", one("DBSIZE")),
        ("DEL of 100,000 fields", one("DEL {a}many2")),
        ("DEL of 100,000 fields across shards", one("DEL {a}many3 {b}0 {b}1")),
        ("expiry of 100,000 fields", vec![words("PEXPIRE {a}many4 1"), words("EXISTS {a}many4")]),
        (
            "MULTI of 2,000 DELs of 100 MiB",
            multi((0..4_000).map(|n| words(["DEL {a}fat", "HSET {a}fat f v"][n % 2]))),
        ),
        ("DEL of 2,000 hashes of 120 fields", keys("DEL", "{a}h", 2_000)),
        ("DBSIZE past 300,000 deleted fields", one("DBSIZE")),
        ("600,000 fields come and go", churned.collect()),
        ("HKEYS past those that have gone", one("HKEYS {a}queue")),
        ("HKEYS past them again", one("HKEYS {a}queue")),
        ("DEL of a hash from which they have gone", one("DEL {a}queue")),
        (
            "MSETs of 400,000 keys, then SCAN",
            [(0..40).map(more_keys).collect(), one("SCAN 0")].concat(),
        ),
        ("MGET of 10,000 overdue keys", [multi(expiring), keys("MGET", "{a}", KEYS)].concat()),
        ("pipeline of 10,000 small HKEYS", pipeline(one("HKEYS {a}h2000"), 10_000)),
        ("pipeline of 2,000 STRLENs of 1 MiB", pipeline(one("STRLEN {a}large1"), 2_000)),
        ("pipeline of 100 EXISTS of 60 MiB", pipeline(keys("EXISTS", "{a}large", 60), 100)),
        ("pipeline of 100 HGETALLs", pipeline(one("HGETALL {a}items"), 100)),
        // These come last, since they take the data away.
        ("MSETs of 1,000,000 keys, for FLUSHDB", (40..140).map(more_keys).collect()),
        ("DBSIZE before FLUSHDB", one("DBSIZE")),
        (
            "FLUSHDB ASYNC, MGET of 10,000",
            [one("FLUSHDB ASYNC"), keys("MGET", "{a}99.", KEYS)].concat(),
        ),
        ("FLUSHDB of the rest", one("FLUSHDB")),
    ]
}

fn collection_requests() -> Vec<(&'static str, Vec<Words>)> {
    let one = |line| vec![words(line)];
    let members = |line, count| vec![with(line, 0..count, |n| format!("player:{}", n * 29))];
    let scores = |line, count| {
        vec![with(line, 0..count, |n| format!("{} player:{}", n * 104_729 % 1_000_003, n * 29))]
    };
    let endless = |call: &str, key| eval(&format!("for i = 1, 1e9 do redis.call({call}) end"), key);
    let increment =
        |n: usize| words(&format!("ZINCRBY {{a}}board 99999 player:{}", n * 31 % 300_000));
    let pattern = format!("ZSCAN {{a}}long 0 COUNT 1000 MATCH *{}b", "x".repeat(2_000));
    let churn = |part: usize| {
        [
            with("ZADD {a}window", part * 4_000..(part + 1) * 4_000, |n| format!("{n} {n}")),
            words("ZPOPMIN {a}window 4000"),
            WAIT,
        ]
    };
    let churned = [with("ZADD {a}window", 0..200, |n| format!("inf last{n}"))]
        .into_iter()
        .chain((0..150).flat_map(churn));
    vec![
        ("ZRANGE of 300,000", one("ZRANGE {a}board 0 -1")),
        ("ZRANGE of 20,000 with scores", one("ZRANGE {a}board 0 19999 WITHSCORES")),
        ("ZRANGE of 20 MB", one("ZRANGE {a}long 0 -1")),
        ("SMEMBERS of 100,000", one("SMEMBERS {a}set")),
        ("ZMSCORE of 10,000", members("ZMSCORE {a}board", 10_000)),
        ("ZADD of 2,000 scattered", scores("ZADD {a}board", 2_000)),
        ("ZADD of 10,000 scattered", scores("ZADD {a}board", 10_000)),
        ("ZADD of 7,000 new", scores("ZADD {a}fresh", 7_000)),
        ("ZREM of 10,000 scattered", members("ZREM {a}board", 10_000)),
        ("ZPOPMIN of 3,000", one("ZPOPMIN {a}board 3000")),
        ("SPOP of 3,000", one("SPOP {a}set 3000")),
        ("SRANDMEMBER of 50,000", one("SRANDMEMBER {a}set -50000")),
        ("ZRANDMEMBER of 200,000", one("ZRANDMEMBER {a}board 200000")),
        ("ZUNION of 400,000", one("ZUNION 2 {a}board {a}set")),
        ("ZINTER of 10,000 and 300,000", one("ZINTER 2 {a}small {a}board")),
        ("ZUNIONSTORE of 10,000", one("ZUNIONSTORE {a}copy 1 {a}small")),
        ("ZINTERCARD of 5,000 long members", one("ZINTERCARD 2 {a}long {a}long")),
        (
            "ZUNION of one key 10,000 times",
            vec![with("ZUNION 10000", 0..10_000, |_| "{a}small".into())],
        ),
        ("ZINTERCARD of boards across shards", one("ZINTERCARD 2 {a}board {b}board")),
        (
            "ZADD of 2,500 across shards",
            multi(
                [scores("ZADD {a}board", 1_250), scores("ZADD {b}board", 1_250)]
                    .concat()
                    .into_iter(),
            ),
        ),
        ("ZSCAN with a slow pattern", vec![words(&pattern)]),
        ("MULTI of 20,000 ZINCRBYs", multi((0..20_000).map(increment))),
        ("script of endless ZRANKs", endless("'ZRANK', KEYS[1], 'player:' .. i * 31", "{a}board")),
        ("script of endless ZINCRBYs", endless("'ZINCRBY', KEYS[1], 7777, 'player:1'", "{a}board")),
        (
            "pipeline of 20,000 short scripts",
            vec![
                eval("for i = 1, 60 do redis.call('INCR', KEYS[1]) end", "{a}n").remove(0);
                20_000
            ],
        ),
        ("pipeline of 20,000 ZINCRBYs", (0..20_000).map(increment).collect()),
        ("pipeline of 100 ZRANGEs of 300,000", vec![words("ZRANGE {a}board 0 -1"); 100]),
        ("ZADD and ZPOPMIN of 600,000", churned.collect()),
        (
            "ZRANGE and ZSCAN past those",
            vec![words("ZRANGE {a}window 0 -1"), words("ZSCAN {a}window 0")],
        ),
        ("DEL of a zset from which they have gone", one("DEL {a}window")),
        ("ZREMRANGEBYRANK of all but 1,000", one("ZREMRANGEBYRANK {a}board 0 -1001")),
        ("DEL of a zset of 100,000", one("DEL {b}board")),
    ]
}

fn list_requests() -> Vec<(&'static str, Vec<Words>)> {
    let one = |line| vec![words(line)];
    let push = |part: usize| {
        let numbers = part * 10_000..(part + 1) * 10_000;
        [with("RPUSH {a}list", numbers, |n| format!("job:{n}")), WAIT]
    };
    let endless =
        |call: &str| eval(&format!("for i = 1, 1e9 do redis.call({call}) end"), "{a}list");
    vec![
        ("list: pushes of 1,000,000", (0..100).flat_map(push).collect()),
        ("list: LRANGE of 100,000", one("LRANGE {a}list 0 99999")),
        ("list: LPOS through 100,000", one("LPOS {a}list none RANK -1")),
        ("list: LINSERT that moves 16,000", one("LINSERT {a}list BEFORE job:16000 new")),
        ("list: script of endless LPUSHes", endless("'LPUSH', KEYS[1], i")),
        ("list: script of endless LREMs", endless("'LREM', KEYS[1], 1, 'job:' .. 2 * i")),
        ("list: RPOP of 100,000", one("RPOP {a}list 100000")),
        ("list: LTRIM to 50,000", one("LTRIM {a}list 400000 449999")),
        ("list: SORT of 50,000", one("SORT {a}list ALPHA")),
        ("list: LTRIM to 16,000", one("LTRIM {a}list 0 15999")),
        ("list: COPY of 16,000 across shards", one("COPY {a}list {b}list")),
        ("list: DEL of 16,000", one("DEL {a}list {b}list")),
    ]
}

fn stream_requests() -> Vec<(&'static str, Vec<Words>)> {
    let one = |line| vec![words(line)];
    let add = |_| {
        [
            eval("for i = 1, 1000 do redis.call('XADD', KEYS[1], '1-*', 'job', i) end", "{a}log"),
            vec![WAIT],
        ]
    };
    let endless = |call: &str| eval(&format!("for i = 1, 1e9 do redis.call({call}) end"), "{a}log");
    vec![
        ("stream: additions of 200,000", (0..200).flat_map(add).flatten().collect()),
        ("stream: XRANGE of 60,000", one("XRANGE {a}log - + COUNT 60000")),
        ("stream: XREVRANGE of all", one("XREVRANGE {a}log + -")),
        ("stream: XGROUP CREATE", one("XGROUP CREATE {a}log g 0")),
        ("stream: XREADGROUP of 5,000", one("XREADGROUP GROUP g c STREAMS {a}log >")),
        ("stream: the same again", one("XREADGROUP GROUP g c STREAMS {a}log 0")),
        ("stream: XAUTOCLAIM of 5,000", one("XAUTOCLAIM {a}log g d 0 0 COUNT 5000")),
        ("stream: XGROUP DELCONSUMER with 5,000", one("XGROUP DELCONSUMER {a}log g d")),
        (
            "stream: XDEL of 4,000",
            vec![with("XDEL {a}log", 0..4_000, |n| format!("1-{}", 7 + 40 * n))],
        ),
        ("stream: script of endless XADDs", endless("'XADD', KEYS[1], '*', i, i")),
        ("stream: RENAME of 196,000", one("RENAME {a}log {a}old")),
        ("stream: XTRIM to 15,000", one("XTRIM {a}old MAXLEN 15000")),
        ("stream: COPY of 15,000 across shards", one("COPY {a}old {b}log")),
        ("stream: DEL", one("DEL {a}old {b}log")),
    ]
}

/// Gives the last reply.
fn send_all(client: &mut Client, commands: &[Words]) -> Value {
    let mut last = Value::Nil;
    for pipeline in commands.split(|command| *command == WAIT) {
        pipeline.iter().for_each(|command| client.send(command));
        client.flush().unwrap();
        pipeline.iter().for_each(|_| last = client.receive().unwrap());
    }
    last
}

/// The processor time that the node's shard threads have had.
fn shards_time(pid: u32) -> Duration {
    let of_thread = |task: std::path::PathBuf| {
        let read = |name| std::fs::read_to_string(task.join(name)).ok();
        read("comm").filter(|name| name.starts_with("shard"))?;
        read("schedstat")?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    };
    std::fs::read_dir(format!("/proc/{pid}/task"))
        .unwrap()
        .filter_map(|task| of_thread(task.ok()?.path()))
        .sum()
}

fn main() {
    let only: Vec<_> = std::env::args().skip(1).collect();
    let dir = tempfile::tempdir().unwrap();
    let options =
        UpOptions::new(dir.path()).set("shards", 2).set("workers", 1).set("io_threads", 4);
    let lab = Lab::start(&UpOptions {
        topology: Some("single-node".into()),
        ..options.set("memory_mb", 2048)
    })
    .unwrap();
    let node = lab.cluster().unwrap().nodes.remove(0);
    let pid = node.pid.unwrap();
    let [mut hog, mut other] = [(); 2].map(|()| lab.connect(&node.name).unwrap());
    hog.set_timeout(Duration::from_secs(120)).unwrap();
    other.set_timeout(Duration::from_secs(120)).unwrap();
    for command in data() {
        while hog.call(&command).unwrap().is_error("TRYAGAIN") {}
    }
    // So that the data is read from the store, and not from the leader's log.
    std::thread::sleep(Duration::from_secs(2));

    println!(
        "{:<40}{:>12}{:>11}{:>10}  last reply",
        "request", "other's wait", "thread's", "its own"
    );
    for (name, commands) in requests()
        .into_iter()
        .chain(collection_requests())
        .chain(list_requests())
        .chain(stream_requests())
        .filter(|(name, _)| only.is_empty() || only.iter().any(|part| name.contains(part)))
    {
        // It waits its turn behind whatever the last one left running.
        while hog.call(&["HKEYS", "{a}many"]).unwrap().is_error("") {
            std::thread::sleep(Duration::from_millis(200));
        }
        let is_done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let watcher = scope.spawn(|| {
                let [mut slowest, mut most_time] = [Duration::ZERO; 2];
                while !is_done.load(Relaxed) {
                    let (began, time_before) = (Instant::now(), shards_time(pid));
                    assert!(!other.call(&["GET", "{a}other"]).unwrap().is_error(""));
                    slowest = slowest.max(began.elapsed());
                    most_time = most_time.max(shards_time(pid).saturating_sub(time_before));
                }
                [slowest, most_time].map(|time| time.as_millis())
            });
            let began = Instant::now();
            let reply = send_all(&mut hog, &commands);
            let own_ms = began.elapsed().as_millis();
            // What the request left for later counts too.
            std::thread::sleep(Duration::from_millis(400));
            is_done.store(true, Relaxed);
            let [wait_ms, thread_ms] = watcher.join().unwrap();
            println!(
                "{name:<40}{wait_ms:>9} ms{thread_ms:>8} ms{own_ms:>7} ms  {:.50}",
                reply.to_string()
            );
        });
    }
}
