//! Commands that are too large for one turn. `collections_against_redis.rs` compares the results of
//! jobs with Redis's.

mod common;

use common::{Shard, assert_error, op, ops};
use onetrip_commands::changes::{Change, StoredKeys};
use onetrip_commands::job::{Job, ROOM};
use onetrip_commands::{Command, Deadlines, Executor, Key, Once, Reply};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// A sorted set `z`, a set `s`, a hash `h` and a list `l`, each of so many thousands.
fn shard_with(thousands: usize) -> Shard {
    let mut shard = Shard { job_step: Some(2_048), ..Shard::default() };
    for start in (0..thousands).map(|thousand| thousand * 1_000) {
        for (command, words) in [("ZADD z", 2), ("SADD s", 1), ("HSET h", 2), ("RPUSH l", 1)] {
            let rest = (start..start + 1_000).map(|number| format!(" {number}").repeat(words));
            shard.run(&format!("{command}{}", String::from_iter(rest)));
        }
    }
    shard
}

/// A job that has staged all of its result.
fn stage(shard: &mut Shard, line: &str) -> Job {
    let command = Command::single(&ops(&[line])[0], None, shard.moment()).unwrap();
    let mut job = shard.executor.job_for(&command);
    while !job.is_done() {
        shard.step_job(&mut job);
    }
    job
}

#[track_caller]
fn expect(shard: &mut Shard, steps: &[(&str, i64)]) {
    for &(line, answer) in steps {
        assert_eq!(shard.run(line), Reply::Int(answer), "{line}");
    }
}

fn assert_no_cell_is_left(mut shard: Shard) {
    shard.run("DEL z s h l to");
    shard.sweep();
    assert_eq!(shard.cells.keys().find(|cell| [0x10, 0x28].contains(&cell[0])), None);
}

#[test]
fn large_values_of_each_type_are_combined_trimmed_and_renamed() {
    let mut shard = shard_with(24);
    let steps = [
        ("PEXPIRE z 500", 1),
        ("ZUNIONSTORE to 2 z s", 24_000),
        ("ZCOUNT to 1 24000", 24_000),
        ("ZREMRANGEBYSCORE z 1000 12999", 12_000),
        ("ZRANK z 13000", 1_000),
        ("PTTL z", 500),
        ("ZRANGESTORE z to 100 20099", 20_000),
        ("ZRANK z 20099", 19_999),
        ("PTTL z", -1),
        ("COPY h to REPLACE", 1),
        ("HLEN to", 24_000),
        ("HINCRBY to 9999 1", 10_000),
        ("COPY s to REPLACE", 1),
        ("SREM to 7 x", 1),
        ("DEL to", 1),
        ("PEXPIRE l 70", 1),
        ("RENAMENX l to", 1),
        ("LPOS to 23999", 23_999),
        ("PTTL to", 70),
        ("EXISTS l", 0),
    ];
    expect(&mut shard, &steps);
    assert_eq!(shard.jobs, 6);
    assert_no_cell_is_left(shard);
}

#[test]
fn only_what_would_be_refused_gets_a_job_and_only_if_it_is_alone() {
    let mut shard = shard_with(17);
    expect(&mut shard, &[("ZRANGESTORE to z 0 4999", 5_000)]);
    let sizes = "about 1600 short members can be removed, or 9000 stored";
    let block = Command::block(&ops(&["DEL to", "RENAME z to"]), &[], None, shard.moment());
    assert_error(shard.submit(&block.unwrap()), sizes);
    assert_error(shard.call(&["EVAL", "redis.pcall('RENAME', 'z', 'to')", "2", "z", "to"]), sizes);
    let rename = Command::parse(&["RENAME", "z", "to"], shard.moment()).unwrap();
    let mut allowed = rename.clone();
    allowed.allow_jobs();
    assert_error(shard.submit_across(&allowed, |key| *key == Key::user(b"z")).0, sizes);

    shard.job_step = None;
    let old = "ERR the number of fields written is over the limit of 16384; nothing was changed";
    assert_eq!(shard.submit(&rename), Reply::error(old), "as release 0.3.0 answers");
    assert_eq!((shard.jobs, shard.run("ZCARD to")), (0, Reply::Int(5_000)));
}

#[test]
fn a_repeat_under_once_gets_the_first_reply_and_no_job() {
    let mut shard = shard_with(17);
    let once = Once { token: "t".into(), ttl_ms: 10_000 };
    let rename = Command::single(&op(&["RENAME", "z", "to"]), Some(&once), shard.moment()).unwrap();
    assert_eq!([shard.submit(&rename), shard.submit(&rename)], [Reply::OK, Reply::OK]);
    assert_eq!(shard.jobs, 1);
}

#[test]
fn what_dropped_jobs_have_staged_is_never_seen_and_is_swept() {
    for then in ["DEL to", "PEXPIRE to 1", "SET to text", "COPY l to REPLACE", "HSET to 5 x"] {
        let mut shard = shard_with(1);
        shard.executor.prefer_jobs(true);
        shard.run("HSET to own 1");
        stage(&mut shard, "COPY h to REPLACE");
        stage(&mut shard, "COPY z to REPLACE");
        expect(&mut shard, &[("HLEN to", 1), ("HEXISTS to 7", 0)]);
        assert!(!shard.run(then).is_error());
        shard.now_ms += 10;
        shard.run("DEL to");
        expect(&mut shard, &[("HSET to 7 x", 1), ("HLEN to", 1)]);
        assert_no_cell_is_left(shard);
    }
}

#[test]
fn the_feed_and_a_backup_show_what_is_staged_apart_from_the_value() {
    let mut shard = shard_with(0);
    shard.executor.prefer_jobs(true);
    expect(&mut shard, &[("ZADD z 2 b 1 a", 2), ("PEXPIRE z 50", 1)]);
    shard.changes.clear();
    stage(&mut shard, "RENAME z to");
    let (mut backup, mut staged) = (StoredKeys::default(), 0);
    for (cell, value) in &shard.cells {
        backup.read(cell, value, &mut |key, change| {
            assert_eq!(key == b"to", matches!(change, Change::Staged(Change::SetScore { .. })));
            staged += usize::from(key == b"to");
        });
    }
    assert_eq!(staged, 2);
    shard.sweep();
    shard.run("RENAME z to");
    let job = ["to unstage", "to staged zadd a 1", "to staged zadd b 2"];
    let switch = ["to switch until 50", "z del"];
    assert_eq!(shard.changes, [&job[..], &["to unstage"], &job, &switch].concat());
}

/// One shard does by jobs all that it can, drops others half way, and sweeps by fits. It also runs
/// some commands as transactions. The other shard does none of that.
#[test]
fn dropped_jobs_sweeps_and_transactions_change_no_answer() {
    const BY_JOB: [&str; 6] = [
        "COPY K K REPLACE",
        "RENAME K K",
        "ZUNIONSTORE K 2 K K",
        "SDIFFSTORE K K K",
        "ZRANGESTORE K K 1 -2",
        "ZREMRANGEBYRANK K 2 9",
    ];
    const OTHERS: &str = "ZADD K NN,SADD K N,HSET K NN,RPUSH K N,LPUSH K N,LTRIM K 150 -150,DEL K,\
        PEXPIRE K 9,SETRANGE K 9000 x,ZRANGE K 0 -1 WITHSCORES,SORT K,HGETALL K,LRANGE K 0 -1,PTTL K";
    let others = Vec::from_iter(OTHERS.split(','));
    for seed in 0..std::env::var("SEEDS").map_or(4, |seeds| seeds.parse().unwrap()) {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (mut shard, mut plain) = (shard_with(0), Shard::default());
        shard.executor.prefer_jobs(true);
        for _ in 0..1_500 {
            (shard.now_ms, plain.now_ms) = (shard.now_ms + 1, plain.now_ms + 1);
            shard.job_step = Some(random.random_range(50..500));
            let choice = random.random_range(0..10);
            let line = draw(if choice < 4 { &BY_JOB } else { &others }, random);
            let command = Command::single(&ops(&[&line])[0], None, shard.moment()).unwrap();
            if choice < 2 {
                let mut job = shard.executor.job_for(&command);
                (0..random.random_range(0..20)).for_each(|_| shard.step_job(&mut job));
            } else if choice == 4 {
                let (kind, now_ms) = (Deadlines::Expiries, shard.now_ms);
                shard.apply(shard.executor.sweep(kind, now_ms, &[], 2, &shard.cells).effects);
            } else {
                let reply = match random.random_range(0..4) {
                    0 => shard.submit_across(&command, |key| *key == Key::user(b"z")).0,
                    _ => shard.submit(&command),
                };
                assert!(reply == plain.submit(&command), "seed {seed}: {line:.40}: {reply:.9?}");
            }
        }
        assert!(shard.jobs > 50);
        assert_no_cell_is_left(shard);
    }
}

/// One of `templates`, with a key for each K, and numbers or pairs of them for N and NN.
fn draw(templates: &[&str], random: &mut SmallRng) -> String {
    let words = templates[random.random_range(0..templates.len())].split(' ');
    let words = words.map(|word| match word {
        "K" => ["z", "s", "to"][random.random_range(0..3)].to_owned(),
        "N" | "NN" => {
            let count = word.len() * [3, 400][random.random_range(0..2)];
            Vec::from_iter((0..count).map(|_| random.random_range(0..900).to_string())).join(" ")
        }
        word => word.to_owned(),
    });
    Vec::from_iter(words).join(" ")
}

/// No other test here has a paced executor, so none shares the room.
#[test]
fn only_the_oldest_job_outgrows_the_room_and_all_of_them_end() {
    const ROOM_BYTES: usize = 200_000;
    ROOM.resize(ROOM_BYTES);
    let shard = shard_with(30);
    let command = Command::single(&ops(&["COPY z to"])[0], None, shard.moment()).unwrap();
    let most_held_by = |count| {
        let executor = Executor::paced_by_caller();
        let mut jobs = Vec::from_iter((0..count).map(|_| executor.job_for(&command)));
        let mut most_bytes = 0;
        while !jobs.iter().all(Job::is_done) {
            for job in &mut jobs {
                job.step(256, &shard.cells);
                most_bytes = ROOM.held_bytes().max(most_bytes);
            }
        }
        assert_eq!(ROOM.held_bytes(), 0);
        most_bytes
    };
    let one_bytes = most_held_by(1);
    assert!(one_bytes > 5 * ROOM_BYTES);
    assert!(most_held_by(6) < one_bytes + 2 * ROOM_BYTES);
}
