//! FLUSHDB on a large store, and on a busy cluster that loses its leaders.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use onetrip_lab::resp::Value;
use onetrip_lab::{Fault, UpOptions};

use crate::harness::{TestCluster, eventually};

/// Enough that deleting them takes a second or two, in which the test does all else.
const KEYS: usize = 100_000;
const KEYS_A_REQUEST: usize = 5_000;

#[test]
fn a_flush_is_whole_at_once_through_a_backup_and_a_crash_and_spares_tokens_and_scripts() {
    let one_shard = |options: UpOptions| UpOptions {
        topology: Some("single-node".into()),
        ..options.set("shards", 1)
    };
    let cluster = TestCluster::with(one_shard);
    let node = &cluster.names()[0];
    let call = |line: &str| cluster.insist(node, &line.split(' ').collect::<Vec<_>>());
    for first in (0..KEYS).step_by(KEYS_A_REQUEST) {
        let pairs = |prefix| {
            (first..first + KEYS_A_REQUEST).map(|n| format!(" {prefix}{n} old")).collect::<String>()
        };
        assert!(call(&format!("MSET{}", pairs("key"))).is_ok());
        assert!(
            first > 0 || call(&format!("HSET the-last-hash{}", pairs("field"))).int().is_some()
        );
    }
    assert_eq!(call("ONCE gift INCRBY key-of-gold 5").int(), Some(5));
    let sha = cluster.insist(node, &["SCRIPT", "LOAD", "return 7"]);
    let mut watcher = cluster.client(node);
    assert!(watcher.call(&["WATCH", "key99998"]).unwrap().is_ok());

    assert!(call("FLUSHDB ASYNC").is_ok());
    assert_eq!(call("GET key99999"), Value::Nil);
    assert_eq!(call("HSET the-last-hash field1 new").int(), Some(1));
    assert_eq!(call("APPEND key99997 new").int(), Some(3));
    assert!(watcher.call(&["MULTI"]).unwrap().is_ok());
    assert_eq!(watcher.call(&["EXEC"]).unwrap(), Value::Nil, "a watched key was flushed");
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("backup");
    let file = file.to_str().unwrap();
    assert!(cluster.onetrip(node, &["backup", "--to", file]).unwrap().status.success());
    cluster.apply(Fault::kill([node]));
    cluster.apply(Fault::start([node]));

    let restored = TestCluster::with(one_shard);
    assert!(restored.onetrip(node, &["restore", "--from", file]).unwrap().status.success());
    for cluster in [&cluster, &restored] {
        let call = |words: &[&str]| cluster.insist(node, words);
        assert_eq!(call(&["ONCE", "gift", "INCRBY", "key-of-gold", "5"]).int(), Some(5));
        assert_eq!(
            call(&["EVALSHA", str::from_utf8(sha.bytes().unwrap()).unwrap(), "0"]).int(),
            Some(7)
        );
        assert_eq!(call(&["DBSIZE"]).int(), Some(2));
        assert_eq!(call(&["HLEN", "the-last-hash"]).int(), Some(1));
        assert_eq!(call(&["GET", "key99997"]).bytes(), Some(&b"new"[..]));
        assert!(call(&["FLUSHALL"]).is_ok());
        assert_eq!(call(&["DBSIZE"]).int(), Some(0));
    }
}

#[test]
fn a_node_that_is_told_to_stop_answers_a_flush_that_is_still_deleting() {
    let mut cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        ..options.set("shards", 1)
    });
    let node = cluster.node(&cluster.names()[0]);
    cluster.expect_to_end(&[&node.name]);
    let call = |line: &str| cluster.insist(&node.name, &line.split(' ').collect::<Vec<_>>());
    for first in (0..KEYS).step_by(KEYS_A_REQUEST) {
        let pairs = (first..first + KEYS_A_REQUEST).map(|n| format!(" key{n} old"));
        assert!(call(&format!("MSET{}", String::from_iter(pairs))).is_ok());
    }
    let mut connection = TcpStream::connect(&node.resp).unwrap();
    connection.write_all(b"PING\r\nFLUSHDB\r\n").unwrap();
    connection.read_exact(&mut [0; 7]).unwrap();
    let told_at = Instant::now();
    // SAFETY: `kill` has no preconditions.
    unsafe { libc::kill(node.pid.unwrap() as i32, libc::SIGTERM) };
    let is_answered = connection.read_exact(&mut [0]).is_ok();
    assert!(is_answered || told_at.elapsed() >= Duration::from_secs(8), "it hung up");
    eventually("it has ended", || cluster.node(&node.name).pid.is_none().then_some(()));
}

/// Each writer sets pairs of new keys, mostly in two shards, so some key is always locked.
#[test]
fn a_flush_removes_just_what_came_before_it_though_trades_go_on_and_the_leaders_die() {
    let cluster = &TestCluster::start();
    let dead = cluster.leaders().remove(0);
    let nodes: Vec<_> = cluster.names().into_iter().filter(|name| *name != dead).collect();
    let acknowledged: Vec<_> = (0..12).map(|_| AtomicUsize::new(0)).collect();
    let counts = || acknowledged.iter().map(|count| count.load(SeqCst)).collect::<Vec<_>>();
    let each_writes_more = |than: &[usize]| {
        eventually("all write on", || {
            counts().iter().zip(than).all(|(now, then)| *now > then + 2).then_some(())
        })
    };
    let pair =
        |writer: usize, number: usize| ["a", "b"].map(|side| format!("{side}{writer}.{number}"));
    let stop = &AtomicBool::new(false);
    let (before, after) = std::thread::scope(|scope| {
        for (writer, count) in acknowledged.iter().enumerate() {
            let node = &nodes[writer % nodes.len()];
            scope.spawn(move || {
                for number in (0..).take_while(|_| !stop.load(SeqCst)) {
                    let [a, b] = pair(writer, number);
                    assert!(cluster.insist(node, &["ONCE", &a, "MSET", &a, "1", &b, "1"]).is_ok());
                    count.store(number + 1, SeqCst);
                }
            });
        }
        let flusher = scope.spawn(|| {
            each_writes_more(&counts());
            let before = counts();
            let reply = cluster.client(&nodes[0]).call(&["FLUSHDB", "ASYNC"]).unwrap();
            assert!(reply.is_ok(), "{reply}");
            let after = counts();
            cluster.apply(Fault::kill([&dead]));
            each_writes_more(&after);
            (before, after)
        });
        let counts = flusher.join();
        stop.store(true, SeqCst);
        counts.unwrap()
    });
    for (writer, total) in counts().into_iter().enumerate() {
        let existing = |numbers: std::ops::Range<usize>| {
            let keys: Vec<_> = numbers.flat_map(|number| pair(writer, number)).collect();
            let words: Vec<_> =
                ["EXISTS"].into_iter().chain(keys.iter().map(String::as_str)).collect();
            cluster.insist(&nodes[0], &words).int().unwrap() as usize
        };
        assert_eq!(existing(0..before[writer]), 0);
        // The write that was under way may have come before the flush.
        assert_eq!(existing(after[writer] + 1..total), 2 * (total - after[writer] - 1));
    }
    cluster.apply(Fault::start([&dead]));
    cluster.assert_settles();
}

#[test]
fn a_flush_changes_nothing_while_some_shard_does_not_serve() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        nodes_per_region: Some(2),
        ..options
    });
    let [first, second] = &cluster.names()[..] else { panic!("there are two nodes") };
    for key in 0..20 {
        assert!(cluster.insist(first, &["SET", &key.to_string(), "1"]).is_ok());
    }
    cluster.apply(Fault::kill([second]));
    let reply = cluster.client(first).call(&["FLUSHDB"]).unwrap();
    assert!(reply.is_error("TRYAGAIN"), "{reply}");
    cluster.apply(Fault::start([second]));
    assert_eq!(cluster.insist(first, &["DBSIZE"]).int(), Some(20));
}

#[test]
fn flushes_leave_no_half_of_a_trade() {
    const WRITERS: usize = 40;
    let cluster = &TestCluster::with(|options| options.set("shards", 8));
    let nodes = &cluster.names();
    for round in 0..10 {
        let (trades, stop) = (&AtomicUsize::new(0), &AtomicBool::new(false));
        let pair = move |number: usize| ["paid", "got"].map(|it| format!("{it}{round}.{number}"));
        std::thread::scope(|scope| {
            for node in nodes.iter().cycle().take(WRITERS) {
                scope.spawn(move || {
                    while !stop.load(SeqCst) {
                        let [a, b] = pair(trades.fetch_add(1, SeqCst));
                        let trade = ["ONCE", &a, "MSET", &a, "1", &b, "1"];
                        assert!(cluster.insist(node, &trade).is_ok());
                    }
                });
            }
            let flusher = scope.spawn(|| {
                eventually("all trade", || (trades.load(SeqCst) > 3 * WRITERS).then_some(()));
                cluster.insist(&nodes[round % nodes.len()], &["FLUSHDB"])
            });
            let reply = flusher.join();
            stop.store(true, SeqCst);
            assert!(reply.unwrap().is_ok());
        });
        let keys = Vec::from_iter((0..trades.load(SeqCst)).flat_map(pair));
        for keys in keys.chunks(1_000) {
            let words = Vec::from_iter(["MGET"].into_iter().chain(keys.iter().map(String::as_str)));
            let Value::Array(values) = cluster.insist(&nodes[0], &words) else {
                panic!("no array")
            };
            for (keys, values) in keys.chunks(2).zip(values.chunks(2)) {
                assert_eq!(values[0], values[1], "{keys:?}");
            }
        }
    }
}
