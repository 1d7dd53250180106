//! Pub/sub that is much work for one node.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use onetrip_lab::resp::encode;

use crate::Cluster;
use crate::budgets::process_counter;
use crate::wire::Wire;

const SUBSCRIBERS: usize = 400;
const MESSAGES: usize = 10_000;

fn assert_receives(socket: &mut TcpStream, expected: &[u8]) {
    let mut received = vec![0; expected.len()];
    socket.read_exact(&mut received).expect("the subscriber stays connected");
    assert!(received == expected, "{}", String::from_utf8_lossy(&received));
}

#[test]
fn a_block_of_messages_reaches_many_subscribers_within_the_memory_budget() {
    let cluster = Cluster::start("single-node", |options| {
        options.set("memory_mb", 256).set("shards", 1).set("request_timeout_ms", 50_000)
    });
    let (address, mut publisher) = (cluster.node(0).resp, Wire::open(&cluster.node(0).resp));
    publisher.insist(&["GET", "anything"]);
    let mut subscribers = Vec::from_iter((0..SUBSCRIBERS).map(|_| {
        let mut socket = TcpStream::connect(&address).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        socket.write_all(b"SUBSCRIBE n\r\n").unwrap();
        assert_receives(&mut socket, b"*3\r\n$9\r\nsubscribe\r\n$1\r\nn\r\n:1\r\n");
        socket
    }));
    let messages = (0..MESSAGES).map(|number| format!("PUBLISH n {number}"));
    let block = ["MULTI".into()].into_iter().chain(messages).chain(["EXEC".into()]);
    publisher.pipeline(&Vec::from_iter(block));

    // Those that come and go meanwhile get just the messages that have counted them.
    subscribers[0].write_all(b"UNSUBSCRIBE\r\n").unwrap();
    let mut latecomer = Wire::open(&address);
    latecomer.call(&["SUBSCRIBE", "n"]);
    publisher.call(&["PUBLISH", "n", "late"]);
    for first in (0..MESSAGES).step_by(100) {
        let mut expected = Vec::new();
        (first..first + 100)
            .for_each(|it| encode(&mut expected, &["message", "n", &it.to_string()]));
        subscribers.iter_mut().for_each(|socket| assert_receives(socket, &expected));
    }
    assert_receives(&mut subscribers[0], b"*3\r\n$11\r\nunsubscribe\r\n");
    assert!(latecomer.read().unwrap().items[2].text.contains("late"));
    let peak_mb = process_counter(&cluster, "status", "VmHWM") >> 10;
    assert!(peak_mb < 256, "the node took {peak_mb} MB");
}

#[test]
fn a_costly_search_of_the_channels_holds_up_nobody_else_and_ends() {
    let cluster = Cluster::start("single-node", |options| {
        options.set("io_threads", 1).set("request_timeout_ms", 10_000)
    });
    let [mut asker, mut other] = [(); 2].map(|()| Wire::open(&cluster.node(0).resp));
    other.insist(&["GET", "anything"]);
    // Matching them all takes 25 billion steps.
    let _subscribers = [0, 1, 2, 3].map(|part| {
        let mut subscriber = Wire::open(&cluster.node(0).resp);
        (0..3_500)
            .for_each(|it| _ = subscriber.call(&["SUBSCRIBE", &format!("{it:a>4000}{part}")]));
        subscriber
    });
    let pattern = format!("*{}b", "a".repeat(510));
    let refusal = asker.call(&["PUBSUB", "CHANNELS", &pattern]).text;
    assert!(refusal.contains("over the limit"), "{refusal}");

    let raise = ["config", "set", "request_timeout_ms", "300000"];
    assert!(cluster.onetrip(&cluster.node(0).name, &raise).unwrap().status.success());
    let mut asker = Wire::open(&cluster.node(0).resp);
    asker
        .write(format!("CLIENT SETNAME asker\r\nPUBSUB CHANNELS {pattern}\r\nPING\r\n").as_bytes())
        .unwrap();
    let list = other.until(&["CLIENT", "LIST"], |list| list.contains("name=asker"));
    assert!(!list.contains("cmd=ping"), "nobody else was served during the search");
}
