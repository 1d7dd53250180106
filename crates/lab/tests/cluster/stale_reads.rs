//! Reads after `READONLY ms`.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use onetrip_lab::resp::{Client, Value};
use onetrip_lab::{Fault, UpOptions};

use crate::harness::{TestCluster, eventually, info_number, is_unsettled};
use crate::transactions::say;

fn reader(cluster: &TestCluster, node: &str, age_ms: u64) -> Client {
    let mut client = cluster.client(node);
    assert!(client.call(&["READONLY", &age_ms.to_string()]).unwrap().is_ok());
    client
}

fn local_reads(client: &mut Client) -> u64 {
    info_number(client, "onetrip", "stale_reads_in_region")
}

/// No other client may be reading at that node.
fn wait_for_local_answer(client: &mut Client, command: &str, expected: &str) {
    eventually(&format!("the region answers {command} with {expected}"), || {
        let before = local_reads(client);
        (say(client, &[command]) == [expected] && local_reads(client) > before).then_some(())
    });
}

fn two_nodes_a_region() -> TestCluster {
    TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        nodes_per_region: Some(2),
        ..options.set("leader_regions", "us-east")
    })
}

// With the harness's four shards, a, b, c and d are each in another.
#[test]
fn the_region_answers_reads_of_one_shard_or_several() {
    let cluster = two_nodes_a_region();
    for write in ["MSET a 1 b 2", "HSET c name ana", "ZADD d 5 ana 7 bo", "SET brief x PX 300"] {
        cluster.insist("us-east-1", &Vec::from_iter(write.split(' ')));
    }
    let client = &mut reader(&cluster, "eu-1", 60_000);
    for (read, expected) in [
        ("GET a", r#""1""#),
        ("GET brief", "(nil)"),
        ("MGET a b none", r#"["1", "2", (nil)]"#),
        ("HGETALL c", r#"["name", "ana"]"#),
        ("ZREVRANGE d 0 0", r#"["bo"]"#),
        (
            "EVAL_RO return(redis.call('ZSCORE',KEYS[2],redis.call('HGET',KEYS[1],'name'))) 2 c d",
            r#""5""#,
        ),
    ] {
        wait_for_local_answer(client, read, expected);
    }

    let before = local_reads(client);
    say(client, &["WATCH b"]);
    say(client, &["GET a", "UNWATCH", "READWRITE", "GET c", "READONLY", "GET d"]);
    assert_eq!(local_reads(client), before);
    for mistake in ["READONLY -1", "READONLY soon", "READONLY 1 2"] {
        assert!(say(client, &[mistake])[0].starts_with("ERR"), "{mistake}");
    }
}

#[test]
fn stale_reads_keep_their_place_in_a_pipeline() {
    let cluster = TestCluster::on("single-node");
    // With the shorter age, every read goes to the leader after all.
    for age_ms in [1, 60_000] {
        let client = &mut reader(&cluster, &cluster.names()[0], age_ms);
        for _ in 0..200 {
            let replies = say(client, &["GET n", "INCR n", "GET n"]);
            let [before, count, after] =
                [0, 1, 2].map(|at| replies[at].trim_matches('"').parse().ok());
            assert!(
                count.is_none() || before < count && after.is_none_or(|it: u32| Some(it) == count),
                "{replies:?}"
            );
        }
    }
}

#[test]
fn a_stale_read_sees_what_its_connection_has_written() {
    let cluster = two_nodes_a_region();
    let client = &mut reader(&cluster, "eu-1", 60_000);
    wait_for_local_answer(client, "EXISTS {a}gold", "0");
    for between in ["INFO server", "SCRIPT EXISTS 0", "FUNCTION LIST", "BLPOP {b}none 0.01"] {
        let replies = say(client, &["INCR {a}gold", between, "GET {a}gold"]);
        if let (Ok(count), Some(seen)) = (replies[0].parse(), replies[2].strip_prefix('"')) {
            assert!(seen.trim_end_matches('"').parse::<u32>().unwrap() >= count, "{between}");
        }
    }
    // These write outside the connection's stream.
    for emptying in ["BLPOP {a}jobs 5", "FLUSHDB"] {
        cluster.insist("eu-1", &["ONCE", emptying, "RPUSH", "{a}jobs", "job"]);
        wait_for_local_answer(client, "LLEN {a}jobs", "1");
        let replies = say(client, &[emptying, "LLEN {a}jobs"]);
        if ["TRYAGAIN", "UNKNOWN"].iter().any(|error| replies[0].starts_with(error)) {
            return;
        }
        assert_ne!(replies[1], "1", "{emptying}");
    }
}

#[test]
fn a_region_whose_log_is_stalled_shows_nothing_too_old() {
    const AGE_MS: u64 = 2000;
    let cluster = TestCluster::with(|options| options.set("leader_regions", "us-east"));
    let client = &mut reader(&cluster, "asia-1", AGE_MS);
    cluster.insist("us-east-1", &["SET", "price", "old"]);
    wait_for_local_answer(client, "GET price", r#""old""#);
    cluster.apply(Fault::StallLog);
    // Only the fast path can complete it, which a change of leaders may just have closed.
    if !cluster.client("us-east-1").call(&["SET", "price", "new"]).unwrap().is_ok() {
        cluster.apply(Fault::Heal);
        cluster.insist("us-east-1", &["SET", "price", "new"]);
    }
    thread::sleep(Duration::from_millis(AGE_MS));
    client.send(&["GET", "price"]);
    client.flush().unwrap();
    thread::sleep(Duration::from_millis(300));
    cluster.apply(Fault::Heal);
    let reply = client.receive().unwrap();
    assert!(reply.bytes() == Some(b"new") || is_unsettled(&reply), "{reply}");
    wait_for_local_answer(client, "GET price", r#""new""#);
}

#[test]
fn no_stale_read_shows_half_a_trade() {
    const TRADE: &str = "redis.call('DECR',KEYS[1]) return redis.call('INCR',KEYS[2])";
    let (cluster, is_done) = (two_nodes_a_region(), AtomicBool::new(false));
    cluster.insist("us-east-1", &["MSET", "a", "0", "b", "0", "c", "0", "d", "0"]);
    let client = &mut reader(&cluster, "eu-1", 60_000);
    wait_for_local_answer(client, "MGET a b c d", r#"["0", "0", "0", "0"]"#);
    let audit = |node| {
        let (client, began) = (&mut reader(&cluster, node, 60_000), Instant::now());
        while !is_done.load(Relaxed) && began.elapsed() < Duration::from_secs(120) {
            match client.call(&["MGET", "a", "b", "c", "d"]).unwrap() {
                Value::Array(coins) => {
                    assert_eq!(coins.iter().filter_map(Value::int).sum::<i64>(), 0, "{coins:?}")
                }
                reply => assert!(is_unsettled(&reply), "{reply}"),
            }
            thread::sleep(Duration::from_millis(2));
        }
    };
    thread::scope(|scope| {
        for node in ["eu-1", "eu-2", "us-east-2"] {
            scope.spawn(move || audit(node));
        }
        let pairs = [["a", "b"], ["b", "a"], ["c", "d"], ["d", "a"], ["a", "c"]];
        for (turn, [from, to]) in pairs.into_iter().cycle().take(15).enumerate() {
            cluster.insist("us-east-1", &["ONCE", &turn.to_string(), "EVAL", TRADE, "2", from, to]);
            thread::sleep(Duration::from_millis(turn as u64 % 3 * 500));
        }
        is_done.store(true, Relaxed);
    });
    wait_for_local_answer(client, "MGET a b c d", r#"["0", "0", "0", "0"]"#);
}

/// The replies are too much for one step, in the region and at the leaders.
#[test]
fn large_reads_that_arrive_together_show_one_instant() {
    const TRADE: &str = "for _,key in ipairs(KEYS) do redis.call('SETRANGE',key,0,ARGV[1]) end";
    const READS: [&str; 6] = ["GET a", "GET b", "MULTI", "GET c", "EXEC", "GET a"];
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    for key in ["a", "b", "c"] {
        cluster.insist(node, &["SET", key, &"0".repeat(600_000)]);
    }
    let audit = || {
        let (client, mut instants) = (&mut reader(&cluster, node, 1), BTreeSet::new());
        while instants.len() < 10 {
            eventually("the reads are answered, and show a new trade", || {
                READS.iter().for_each(|line| client.send(&Vec::from_iter(line.split(' '))));
                let replies = READS.map(|_| client.receive().unwrap());
                let number = |at: usize| {
                    let value = if let Value::Array(items) = &replies[at] {
                        &items[0]
                    } else {
                        &replies[at]
                    };
                    Some(String::from_utf8_lossy(value.bytes()?.get(..8)?).into_owned())
                };
                let numbers = [number(0)?, number(1)?, number(4)?, number(5)?];
                assert!(numbers.iter().all(|it| *it == numbers[0]), "{numbers:?}");
                instants.insert(numbers).then_some(())
            });
        }
    };
    thread::scope(|scope| {
        let audit = scope.spawn(audit);
        let trader = &mut cluster.client(node);
        for number in (1..).take_while(|_| !audit.is_finished()) {
            trader.call(&["EVAL", TRADE, "3", "a", "b", "c", &format!("{number:08}")]).unwrap();
        }
    });
}
