//! More load than a node can serve.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use onetrip_lab::Fault;
use onetrip_lab::resp::encode;
use onetrip_resp::split_retry_after;

use crate::Cluster;
use crate::wire::Wire;

/// One socket holds many seconds of these. Only what has waited at the node is refused, and TCP
/// would keep a backlog of quicker ones at their sender.
const SLOW_INCR: &str = "for _ = 1, 800000 do end return redis.call('INCR', KEYS[1])";

fn is_refusal_for_load(reply: &str) -> bool {
    matches!(split_retry_after(reply), ("-TRYAGAIN the shard is overloaded", Some(_)))
}

/// The load rises until it is too much, however fast the machine is.
#[test]
fn the_excess_is_refused_in_its_place_among_the_replies_and_changes_nothing() {
    let cluster = Cluster::start("single-node", |options| {
        options.set("shards", 1).set("request_timeout_ms", 200_000)
    });
    let (address, refused) = (cluster.node(0).resp, AtomicUsize::new(0));
    let (tcp, mut served) = (TcpStream::connect(&address).unwrap(), 0);
    let writes_in = |round: usize| 2 + round / 20;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for round in (0..3000).take_while(|_| refused.load(Relaxed) < 200) {
                let mut requests = Vec::new();
                for token in (0..writes_in(round)).map(|write| format!("{round}:{write}")) {
                    encode(&mut requests, &["ONCE", &token, "EVAL", SLOW_INCR, "1", "n"]);
                }
                encode(&mut requests, &["PING"]);
                (&tcp).write_all(&requests).unwrap();
                std::thread::sleep(Duration::from_millis(10));
            }
            (&tcp).write_all(b"QUIT\r\n").unwrap();
        });
        let (mut lines, mut round, mut answered) = (BufReader::new(&tcp).lines(), 0, 0);
        loop {
            match &*lines.next().expect("the connection stays open").unwrap() {
                "+OK" => break,
                "+PONG" => {
                    assert_eq!(std::mem::take(&mut answered), writes_in(round));
                    round += 1;
                    continue;
                }
                reply if is_refusal_for_load(reply) => _ = refused.fetch_add(1, Relaxed),
                reply => {
                    served += 1;
                    assert_eq!(reply, format!(":{served}"));
                }
            }
            answered += 1;
        }
    });
    assert!(refused.into_inner() >= 200);
    Wire::open(&address).expect(&[("INCR n", &format!(":{}", served + 1))]);
}

/// The same through batches, each of which ends with a block.
#[test]
fn a_batch_is_refused_whole_and_each_of_its_refusals_says_when_to_return() {
    let cluster = Cluster::start("single-node", |options| {
        options.set("shards", 1).set("request_timeout_ms", 200_000)
    });
    let (address, refused) = (cluster.node(0).resp, AtomicUsize::new(0));
    let (tcp, mut served) = (TcpStream::connect(&address).unwrap(), 0);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            // It rises gently, since a batch that has begun waits for all that the shard has taken.
            for round in (0..3000).take_while(|_| refused.load(Relaxed) < 20) {
                let mut requests = Vec::new();
                for token in (0..1 + round / 50).map(|batch| format!("{round}:{batch}")) {
                    encode(&mut requests, &["BATCH", &token, "5"]);
                    let [a, b, c] =
                        ["{a}n", "{b}n", "{c}n"].map(|key| ["EVAL", SLOW_INCR, "1", key]);
                    for words in [&a[..], &b, &["MULTI"], &c, &["EXEC"]] {
                        encode(&mut requests, words);
                    }
                }
                (&tcp).write_all(&requests).unwrap();
                std::thread::sleep(Duration::from_millis(50));
            }
            (&tcp).write_all(b"ECHO\r\n").unwrap();
        });
        scope.spawn(|| {
            let mut lines = BufReader::new(&tcp).lines().map(Result::unwrap);
            let mut next = || lines.next().expect("the connection stays open");
            while next() == "+OK" {
                let replies = [(); 5].map(|()| next());
                assert_eq!(replies[2], "+OK");
                if is_refusal_for_load(&replies[0]) {
                    assert!([1, 4].iter().all(|&at| replies[at] == replies[0]), "{replies:?}");
                    refused.fetch_add(1, Relaxed);
                } else {
                    served += 1;
                    let counts = [&replies[0], &replies[1], &next()];
                    assert!(counts.iter().all(|it| **it == format!(":{served}")), "{counts:?}");
                }
            }
        });
    });
    assert!(refused.into_inner() >= 20);
    for key in ["{a}n", "{b}n", "{c}n"] {
        assert_eq!(Wire::open(&address).call(&["GET", key]).text, format!("${served}"));
    }
}

/// Connections that each repeat one write, and never repeat it because it was refused.
struct Loads<'a> {
    loaders: usize,
    /// Each sends so many writes at once, and then 50 more in each round of 10 ms.
    burst: usize,
    rounds: usize,
    /// How many turns of a loop each write takes.
    turns: usize,
    /// What it stores, beside counting itself.
    value: &'a str,
}

const ONE_LOAD: Loads = Loads { loaders: 1, burst: 0, rounds: 0, turns: 999, value: "" };

impl Loads<'_> {
    fn assert_served(self) {
        let cluster = Cluster::start("single-node", |options| {
            options.set("shards", 1).set("request_timeout_ms", 300_000)
        });
        self.assert_served_at(&cluster.node(0).resp);
    }

    /// So must be a client that writes to the same shard meanwhile.
    fn assert_served_at(self, address: &str) {
        let Loads { loaders, burst, rounds, turns, value } = self;
        let script = format!(
            "for _ = 1, {turns} do end redis.call('SET', KEYS[2], ARGV[1]) \
             return redis.call('INCR', KEYS[1])"
        );
        let (mut write, count) = (Vec::new(), burst + 50 * rounds);
        encode(&mut write, &["EVAL", &script, "2", "n", "{n}value", value]);
        let sockets = Vec::from_iter((0..loaders).map(|_| TcpStream::connect(address).unwrap()));
        let mut bystander = Wire::open(address);
        std::thread::scope(|scope| {
            let mut readers = Vec::new();
            for (mut tcp, write) in sockets.iter().zip(std::iter::repeat(&write)) {
                scope.spawn(move || {
                    tcp.write_all(&write.repeat(burst)).unwrap();
                    for _ in 0..rounds {
                        std::thread::sleep(Duration::from_millis(10));
                        tcp.write_all(&write.repeat(50)).unwrap();
                    }
                });
                readers.push(scope.spawn(move || {
                    let replies = BufReader::new(tcp).lines().take(count).map(Result::unwrap);
                    let errors = Vec::from_iter(replies.filter(|reply| !reply.starts_with(':')));
                    assert!(errors.is_empty(), "{} errors, such as {}", errors.len(), errors[0]);
                }));
            }
            while !readers.iter().all(|reader| reader.is_finished()) {
                bystander.expect(&[("SET {n}other 1", "+OK")]);
                std::thread::sleep(Duration::from_millis(10));
            }
        });
        bystander.expect(&[("GET n", &format!("${}", loaders * count))]);
    }
}

#[test]
fn several_bulk_loads_into_one_shard_are_slowed_down_and_not_refused() {
    Loads { loaders: 4, burst: 20_000, ..ONE_LOAD }.assert_served();
}

#[test]
fn dozens_of_loads_that_begin_together_are_not_refused() {
    Loads { loaders: 40, burst: 1_500, ..ONE_LOAD }.assert_served();
}

#[test]
fn hundreds_of_loads_are_not_refused() {
    Loads { loaders: 300, burst: 300, turns: 5_000, ..ONE_LOAD }.assert_served();
}

/// Their sockets hold seconds of work, for which players' commands would not be kept waiting.
#[test]
fn loads_that_send_tokens_are_not_refused() {
    const SCRIPT: &str = "for _ = 1, 40000 do end return redis.call('INCR', KEYS[1])";
    let cluster = Cluster::start("single-node", |options| {
        options.set("shards", 1).set("request_timeout_ms", 300_000)
    });
    let (address, count) = (&cluster.node(0).resp, 1_500);
    std::thread::scope(|scope| {
        for loader in 0..4 {
            let mut writes = Vec::new();
            for token in (0..count).map(|number| format!("{loader}:{number}")) {
                encode(&mut writes, &["ONCE", &token, "EVAL", SCRIPT, "1", "{n}"]);
            }
            let tcp = TcpStream::connect(address).unwrap();
            let replies = BufReader::new(tcp.try_clone().unwrap()).lines().map(Result::unwrap);
            scope.spawn(move || (&tcp).write_all(&writes).unwrap());
            scope.spawn(move || {
                assert_eq!(replies.take(count).find(|reply| !reply.starts_with(':')), None);
            });
        }
    });
    Wire::open(address).expect(&[("GET {n}", &format!("${}", 4 * count))]);
}

#[test]
fn a_burst_and_then_a_fixed_rate_is_not_refused() {
    Loads { burst: 5_000, rounds: 400, ..ONE_LOAD }.assert_served();
}

/// A shard gives such scripts half of its thread, so no machine runs 5,000 of them a second.
#[test]
fn a_fixed_rate_beyond_the_shards_is_not_refused_with_or_without_a_burst() {
    for burst in [1_000, 0] {
        Loads { burst, rounds: 70, turns: 60_000, ..ONE_LOAD }.assert_served();
    }
}

/// They are many times what the shard's room, or its log in memory, holds.
#[test]
fn loads_of_large_values_through_a_small_log_are_not_refused() {
    let cluster = Cluster::start("three-regions", |options| {
        options.set("shards", 8).set("memory_mb", 512).set("request_timeout_ms", 300_000)
    });
    let loads = Loads { loaders: 6, burst: 400, value: &"x".repeat(10_000), ..ONE_LOAD };
    loads.assert_served_at(&cluster.node(2).resp);
}

/// The replies to one inline command that is sent so many times, without waiting for any.
fn replies_to_repeats(address: &str, command: &str, count: usize) -> Vec<String> {
    let tcp = TcpStream::connect(address).unwrap();
    std::thread::scope(|scope| {
        scope
            .spawn(|| (&tcp).write_all(format!("{command}\r\n").repeat(count).as_bytes()).unwrap());
        let replies = BufReader::new(&tcp).lines().take(count).map(Result::unwrap);
        Vec::from_iter(replies)
    })
}

#[test]
fn pipelines_of_reads_that_begin_together_are_not_refused() {
    let cluster = Cluster::start("three-regions", |options| {
        options.set("shards", 8).set("memory_mb", 512).set("request_timeout_ms", 300_000)
    });
    let address = &cluster.node(1).resp;
    Wire::open(address).insist(&["SET", "a", "1"]);
    std::thread::scope(|scope| {
        for _ in 0..20 {
            scope.spawn(|| {
                let replies = replies_to_repeats(address, "STRLEN a", 500);
                assert_eq!(replies.iter().find(|reply| *reply != ":1"), None);
                assert_eq!(replies.len(), 500);
            });
        }
    });
}

#[test]
fn dozens_of_pipelines_of_reads_on_one_tag_are_not_refused_far_from_the_leader() {
    let cluster = Cluster::start("five-regions", |options| {
        let options = options.set("shards", 8).set("memory_mb", 1024);
        options.set("leader_regions", "us-east").set("request_timeout_ms", 300_000)
    });
    let address = &cluster.node(3).resp;
    Wire::open(address).insist(&["SET", "{a}", "1"]);
    std::thread::scope(|scope| {
        for _ in 0..60 {
            scope.spawn(|| {
                assert_eq!(replies_to_repeats(address, "STRLEN {a}", 300), [":1"; 300]);
            });
        }
    });
}

/// The replies are many times what the shard's log has room for.
#[test]
fn a_pipeline_of_long_reads_on_one_tag_is_not_refused() {
    let cluster = Cluster::start("three-regions", |options| {
        options.set("shards", 8).set("memory_mb", 1024).set("request_timeout_ms", 300_000)
    });
    let (mut wire, value) = (Wire::open(&cluster.node(2).resp), "x".repeat(50_000));
    for key in ["{big}", "big"] {
        wire.insist(&["SET", key, &value]);
        wire.write(format!("GET {key}\r\n").repeat(1500).as_bytes()).unwrap();
        for number in 0..1500 {
            let reply = wire.read().expect("the connection stays open").text;
            assert!(reply[1..] == value, "read {number} of {key} got {reply:.80}");
        }
    }
}

/// Together they would take minutes, so most are refused. That must not wait for their turns.
#[test]
fn pipelines_of_slow_scripts_are_answered_by_their_deadline() {
    const TIMEOUT: Duration = Duration::from_secs(10);
    let cluster = Cluster::start("three-regions", |options| {
        options.set("shards", 1).set("request_timeout_ms", TIMEOUT.as_millis())
    });
    let address = &cluster.node(1).resp;
    Wire::open(address).insist(&["SET", "a", "1"]);
    let began = Instant::now();
    std::thread::scope(|scope| {
        for number in 0..40 {
            scope.spawn(move || {
                let command = format!("EVAL \"{SLOW_INCR}\" 1 {{{number}}}");
                let replies = replies_to_repeats(address, &command, 200);
                let is_answer = |it: &&String| {
                    [":", "-TRYAGAIN ", "-UNKNOWN "].iter().any(|start| it.starts_with(start))
                };
                assert_eq!(replies.iter().filter(is_answer).count(), 200, "{replies:?}");
            });
        }
    });
    assert!(began.elapsed() < TIMEOUT * 3 / 2, "it took {:?}", began.elapsed());
}

/// The pipeline is eight times what a connection may have under way.
#[test]
fn reads_that_are_held_back_in_an_outage_do_not_each_wait_a_timeout_of_their_own() {
    const TIMEOUT: Duration = Duration::from_secs(6);
    let cluster = Cluster::start("three-regions", |options| {
        options.set("shards", 1).set("request_timeout_ms", TIMEOUT.as_millis())
    });
    let (address, count) = (&cluster.node(0).resp, 8 * 2_048);
    let mut writer = Wire::open(address);
    writer.insist(&["SET", "a", "1"]);
    cluster.fault(Fault::hang_disk([cluster.node(1).name, cluster.node(2).name])).unwrap();
    writer.until(&["SET", "a", "2"], |reply| reply.starts_with("-UNKNOWN"));

    let began = Instant::now();
    let replies = replies_to_repeats(address, "STRLEN a", count);
    assert_eq!(replies.iter().filter(|reply| reply.starts_with("-TRYAGAIN")).count(), count);
    assert!(began.elapsed() < 3 * TIMEOUT, "it took {:?}", began.elapsed());
    cluster.fault(Fault::Heal).unwrap();
    writer.until(&["STRLEN", "a"], |reply| reply == ":1");
}
