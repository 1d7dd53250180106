//! Sets, sorted sets and lists through a failover and through a backup.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use onetrip_lab::Fault;
use onetrip_lab::check::health::Status;
use onetrip_lab::feed::{Consumer, Copy, read_store};
use onetrip_lab::resp::Value;

use crate::harness::{TestCluster, eventually, is_unsettled};

const MEMBERS: usize = 500;

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

/// Makes a set, and a sorted set in which all have ten points.
fn fill(cluster: &TestCluster, node: &str, set: &str, board: &str) {
    for (start, score) in [(format!("SADD {set}"), ""), (format!("ZADD {board}"), " 10")] {
        let members = String::from_iter((0..MEMBERS).map(|member| format!("{score} m{member}")));
        let reply =
            cluster.insist(node, &words(&format!("ONCE fill{} {start}{members}", score.len())));
        assert_eq!(reply.int(), Some(MEMBERS as i64));
    }
}

fn items(reply: Value) -> Vec<Value> {
    let Value::Array(items) = reply else { panic!("{reply}") };
    items
}

#[test]
fn random_pops_that_no_log_holds_are_replayed_with_the_same_members() {
    // An election would stop the fast path until the stall ends, so a slow machine must not cause
    // one.
    let cluster = TestCluster::with(|options| {
        options.set("leader_regions", "us-east").set("election_timeout_ms", 2000)
    });
    cluster.wait_until("us-east leads", |status| {
        status.leaders().iter().map(|it| &it.name).eq(["us-east-1"])
    });
    fill(&cluster, "eu-1", "{ana}:loot", "{ana}:board");
    cluster.wait_until("the player has a home", Status::is_idle);

    // With the log stalled, only the fast path answers.
    cluster.apply(Fault::StallLog);
    let mut client = cluster.client("eu-1");
    let mut popped = Vec::new();
    for round in 1..=5 {
        popped.push(client.call(&words(&format!("ONCE pop{round} SPOP {{ana}}:loot 3"))).unwrap());
        assert_eq!(
            client.call(&words("ZINCRBY {ana}:board 1 m7")).unwrap().int(),
            Some(10 + round)
        );
    }
    cluster.apply(Fault::kill(["us-east-1"]));
    cluster.apply(Fault::Heal);

    assert_eq!(cluster.insist("sa-1", &words("ONCE pop1 SPOP {ana}:loot 3")), popped[0]);
    let left = items(cluster.insist("sa-1", &words("SMEMBERS {ana}:loot")));
    let all: Vec<_> =
        popped.into_iter().flat_map(items).chain(left).map(|member| member.to_string()).collect();
    assert_eq!((all.len(), BTreeSet::from_iter(all).len()), (MEMBERS, MEMBERS));
    assert_eq!(
        cluster.insist("sa-1", &words("ZREVRANGE {ana}:board 0 0 WITHSCORES")).to_string(),
        r#"["m7", "15"]"#
    );
    cluster.apply(Fault::start(["us-east-1"]));
    cluster.assert_settles();
}

/// Moves a member from the first set to the second, and a point from the first board to the second.
const TRANSFER: &str = "
    local member = redis.call('SPOP', KEYS[1])
    redis.call('SADD', KEYS[2], member .. KEYS[1])
    redis.call('ZINCRBY', KEYS[3], -1, ARGV[1])
    return redis.call('ZINCRBY', KEYS[4], 1, ARGV[1])";

#[test]
fn a_backup_taken_during_transfers_across_shards_has_every_member_and_point() {
    let cluster = TestCluster::on("three-regions");
    let nodes = cluster.names();
    fill(&cluster, &nodes[0], "{a}set", "{a}board");
    fill(&cluster, &nodes[0], "{b}set", "{b}board");
    cluster.insist(&nodes[0], &words("EXPIRE {b}board 9000"));
    let file = cluster.dir().join("backup");
    let (stop, transfers) = (&AtomicBool::new(false), &AtomicU64::new(0));
    std::thread::scope(|scope| {
        let mut client = cluster.client(&nodes[1]);
        scope.spawn(move || {
            for round in (0..MEMBERS).take_while(|_| !stop.load(SeqCst)) {
                let keys = words("4 {a}set {b}set {a}board {b}board");
                let reply = client
                    .call(&[&["EVAL", TRANSFER], &keys[..], &[&format!("m{round}")]].concat());
                assert_eq!(reply.unwrap().int(), Some(11));
                transfers.fetch_add(1, SeqCst);
            }
        });
        eventually("transfers have begun", || (transfers.load(SeqCst) >= 3).then_some(()));
        let taken =
            cluster.onetrip(&nodes[0], &["backup", "--to", file.to_str().unwrap()]).unwrap();
        stop.store(true, SeqCst);
        assert!(taken.status.success());
    });

    let restored = TestCluster::on("single-node");
    let node = &restored.names()[0];
    assert!(
        restored
            .onetrip(node, &["restore", "--from", file.to_str().unwrap()])
            .unwrap()
            .status
            .success()
    );
    let ask = |line| restored.insist(node, &words(line));
    let moved = ask("ZCOUNT {b}board 11 11").int().unwrap() as usize;
    assert!(moved >= 3);
    assert_eq!(items(ask("SMEMBERS {a}set")).len(), MEMBERS - moved);
    assert_eq!(items(ask("SMEMBERS {b}set")).len(), MEMBERS + moved);
    assert_eq!(ask("ZUNIONSTORE sum 2 {a}board {b}board").int(), Some(MEMBERS as i64));
    assert_eq!(ask("ZCOUNT sum 20 20").int(), Some(MEMBERS as i64));
    assert!(ask("TTL {b}board").int().unwrap() > 0);
    assert_eq!(items(items(ask("SCAN 0 TYPE zset")).remove(1)).len(), 3);
}

#[test]
fn lists_are_whole_in_a_backup_taken_during_moves_and_in_a_copy_from_the_feed() {
    let cluster = TestCluster::on("three-regions");
    let nodes = cluster.names();
    let mut sends = 0..;
    let mut run = |line: &str| {
        let line = format!("ONCE {} {line}", sends.next().unwrap());
        let reply = cluster.insist(&nodes[0], &words(&line));
        assert!(!reply.is_error(""), "{reply}");
    };
    let jobs = |from, until| String::from_iter((from..until).map(|job| format!(" {job}")));
    run(&format!("RPUSH {{a}}jobs{}", jobs(0, 15_000)));
    run(&format!("LPUSH {{b}}jobs{}", jobs(15_000, 17_000)));
    run("EXPIRE {b}jobs 9000");
    run("LREM {a}jobs 1 14000");
    // The backup may well find the cells of these still waiting for the sweep.
    run("LTRIM {a}jobs 13000 -1");
    let file = cluster.dir().join("backup");
    let (stop, moves) = (&AtomicBool::new(false), &AtomicU64::new(0));
    std::thread::scope(|scope| {
        let (cluster, node) = (&cluster, &nodes[1]);
        scope.spawn(move || {
            for round in (0..1_000).take_while(|_| !stop.load(SeqCst)) {
                let line = format!("ONCE move{round} LMOVE {{a}}jobs {{b}}jobs LEFT RIGHT");
                assert_eq!(cluster.insist(node, &words(&line)).int(), Some(13_000 + round));
                moves.fetch_add(1, SeqCst);
            }
        });
        eventually("moves have begun", || (moves.load(SeqCst) >= 3).then_some(()));
        let taken = cluster.onetrip(node, &["backup", "--to", file.to_str().unwrap()]).unwrap();
        stop.store(true, SeqCst);
        assert!(taken.status.success());
    });

    for line in [
        "LTRIM {b}jobs 500 -200",
        "LINSERT {b}jobs BEFORE 16480 new",
        "LSET {b}jobs 7 changed",
        "COPY {b}jobs {c}jobs",
        "RPOP {c}jobs 300",
        "LREM {a}jobs 0 14500",
    ] {
        run(line);
    }
    let consumer = Consumer { cursor: cluster.dir().join("cursor"), backup: Some(file.clone()) };
    let at = [cluster.node(&nodes[2])];
    let copy = consumer.catch_up(&cluster.cluster().unwrap(), &at, Copy::default()).unwrap();
    let store = read_store(&mut cluster.client(&nodes[0])).unwrap();
    assert!(store.len() == 3 && copy.keys == store, "the copy differs from the store");

    let restored = TestCluster::on("single-node");
    let node = &restored.names()[0];
    let outcome = restored.onetrip(node, &["restore", "--from", file.to_str().unwrap()]).unwrap();
    assert!(outcome.status.success());
    let ask = |line| restored.insist(node, &words(line));
    let [waiting, moved] = ["LRANGE {a}jobs 0 -1", "LRANGE {b}jobs 0 -1"].map(|it| items(ask(it)));
    assert!(moved.len() >= 2_003);
    let expected = (15_000..17_000).rev().chain(13_000..14_000).chain(14_001..15_000);
    assert!(moved.iter().chain(&waiting).map(Value::int).eq(expected.map(Some)));
    assert!(ask("TTL {b}jobs").int().unwrap() > 0);
    assert_eq!(items(items(ask("SCAN 0 TYPE list")).remove(1)).len(), 2);
}

#[test]
fn a_script_that_builds_keys_keeps_its_place_among_pipelined_trades() {
    let cluster = TestCluster::on("three-regions");
    let mut client = cluster.client(&cluster.names()[1]);
    let push = "return(redis.call('RPUSH',KEYS[1]..':jobs',ARGV[1]))";
    let length = "return(redis.call('LLEN',KEYS[1]..':jobs'))";
    for job in 0..6 {
        client.send(&words(&format!("ONCE job{job} EVAL {push} 1 {{a}} {job}")));
        client.send(&words(&format!("EVAL_RO {length} 1 {{a}}")));
        client.send(&words("LMOVE {a}:jobs {b}:jobs LEFT RIGHT"));
    }
    for job in 0..6 {
        let replies = [(); 3].map(|()| client.receive().unwrap().int());
        assert_eq!(replies, [Some(1), Some(1), Some(job)]);
    }
}

#[test]
fn a_large_union_outlives_its_leader_and_reaches_a_copy_that_the_feed_makes() {
    let cluster = TestCluster::with(|options| options.set("leader_regions", "us-east"));
    cluster.wait_until("us-east leads", |status| {
        status.leaders().iter().map(|it| &it.name).eq(["us-east-1"])
    });
    let call = |line: &str| cluster.insist("eu-1", &words(line));
    let consumer = Consumer { cursor: cluster.dir().join("cursor"), backup: None };
    let catch_up = |copy| {
        consumer.catch_up(&cluster.cluster().unwrap(), &[cluster.node("eu-1")], copy).unwrap()
    };
    let copy = catch_up(Copy::default());
    for start in (0..18_000).step_by(3_000) {
        let members = String::from_iter((start..start + 3_000).map(|at| format!(" {at} m{at}")));
        assert_eq!(call(&format!("ONCE f{start} ZADD {{b}}week{members}")).int(), Some(3_000));
    }
    assert_eq!(call("ONCE copy COPY {b}week {b}all").int(), Some(1));

    // With the log stalled, the leader can begin the job, but nothing of it is committed.
    cluster.apply(Fault::StallLog);
    let union = "ONCE sum ZUNIONSTORE {b}all 2 {b}all {b}week";
    let mut client = cluster.client("eu-1");
    client.set_timeout(Duration::from_secs(1)).unwrap();
    let early = client.call(&words(union)).ok().filter(|reply| !is_unsettled(reply));
    assert_eq!(early, None, "a job's write takes no fast path");
    cluster.apply(Fault::kill(["us-east-1"]));
    cluster.apply(Fault::Heal);
    assert_eq!([call(union).int(), call(union).int()], [Some(18_000); 2]);
    assert_eq!(call("ZSCORE {b}all m700").bytes(), Some(&b"1400"[..]));
    assert!(call("ONCE turn RENAME {b}week {b}last").is_ok());
    let store = read_store(&mut cluster.client("eu-1")).unwrap();
    assert!(
        store.contains_key(&b"{b}last"[..]) && catch_up(copy).differences(&store, 0).is_empty()
    );
}
