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
