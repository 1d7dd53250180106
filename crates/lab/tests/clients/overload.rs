//! More load than a node can serve.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use onetrip_lab::Fault;
use onetrip_lab::resp::encode;

use crate::Cluster;
use crate::wire::Wire;

/// The load rises until it is too much, however fast the machine is.
#[test]
fn the_excess_is_refused_in_its_place_among_the_replies_and_changes_nothing() {
    const SLOW_INCR: &str = "for _ = 1, 20000 do end return redis.call('INCR', KEYS[1])";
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
                "-TRYAGAIN the shard is overloaded" => _ = refused.fetch_add(1, Relaxed),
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
