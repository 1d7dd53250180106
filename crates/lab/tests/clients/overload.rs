//! More load than a node can serve.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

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

/// Each loader sends `burst` slow writes at once, and then 50 more in each round of 10 ms.
fn assert_loads_are_served(loaders: usize, burst: usize, rounds: usize) {
    let cluster = Cluster::start("single-node", |options| {
        options.set("shards", 1).set("request_timeout_ms", 300_000)
    });
    let (address, count) = (cluster.node(0).resp, burst + 50 * rounds);
    let mut write = Vec::new();
    encode(
        &mut write,
        &["EVAL", "for _ = 1, 999 do end return redis.call('INCR', KEYS[1])", "1", "n"],
    );
    let sockets = Vec::from_iter((0..loaders).map(|_| TcpStream::connect(&address).unwrap()));
    std::thread::scope(|scope| {
        for (mut tcp, write) in sockets.iter().zip(std::iter::repeat(&write)) {
            scope.spawn(move || {
                tcp.write_all(&write.repeat(burst)).unwrap();
                for _ in 0..rounds {
                    std::thread::sleep(Duration::from_millis(10));
                    tcp.write_all(&write.repeat(50)).unwrap();
                }
            });
            scope.spawn(move || {
                let replies = BufReader::new(tcp).lines().take(count).map(Result::unwrap);
                let errors = Vec::from_iter(replies.filter(|reply| !reply.starts_with(':')));
                assert!(errors.is_empty(), "{} errors, such as {}", errors.len(), errors[0]);
            });
        }
    });
    Wire::open(&address).expect(&[("GET n", &format!("${}", loaders * count))]);
}

#[test]
fn several_bulk_loads_into_one_shard_are_slowed_down_and_not_refused() {
    assert_loads_are_served(4, 20_000, 0);
}

#[test]
fn a_burst_and_then_a_fixed_rate_is_not_refused() {
    assert_loads_are_served(1, 5_000, 400);
}
