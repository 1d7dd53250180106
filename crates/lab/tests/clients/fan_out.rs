//! Pub/sub that is much work for one node.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::mpsc::{self, TryRecvError};
use std::thread;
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

/// Many connections that each get every message of the channel `n` four times. They read until what
/// this returns is dropped.
fn crowd_at(address: &str) -> mpsc::Sender<()> {
    let mut sockets = Vec::from_iter((0..SUBSCRIBERS).map(|_| {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.write_all(b"PSUBSCRIBE n n* *n\r\nSUBSCRIBE n\r\n").unwrap();
        socket.set_nonblocking(true).unwrap();
        socket
    }));
    let ((stay, staying), mut buffer) = (mpsc::channel(), vec![0; 1 << 20]);
    thread::spawn(move || {
        while staying.try_recv() == Err(TryRecvError::Empty) {
            sockets.iter_mut().for_each(|socket| _ = socket.read(&mut buffer));
            thread::sleep(Duration::from_millis(5));
        }
    });
    stay
}

#[test]
fn a_burst_from_another_node_holds_up_no_pop() {
    let (cluster, _crowd, [mut here, mut there]) = behind_a_burst();
    let mut flood = Wire::open(&cluster.node(1).resp);
    thread::spawn(move || while flood.write(&b"PUBLISH n x\r\n".repeat(MESSAGES)).is_ok() {});
    here.write(b"BLPOP jobs 0\r\n").unwrap();
    thread::sleep(Duration::from_secs(1));
    there.insist(&["RPUSH", "jobs", "one"]);
    assert_eq!(here.read().expect("the pop is served").items[1].text, "$one");
}

#[test]
fn a_subscriber_that_leaves_gets_its_messages_from_behind_a_burst() {
    let (_cluster, crowd, [mut here, mut there]) = behind_a_burst();
    there.expect(&[("PUBLISH quiet hello", ":1")]);
    here.write(b"UNSUBSCRIBE\r\n").unwrap();
    // This is longer than a node waits for a peer that does not answer.
    thread::sleep(Duration::from_secs(4));
    drop(crowd);
    for kind in ["$message", "$unsubscribe"] {
        assert_eq!(here.read().unwrap().items[0].text, kind);
    }
}

/// The first node's subscribers are far behind with messages from the second, which leads. There is
/// a connection to each, and the first has subscribed to `quiet`.
fn behind_a_burst() -> (Cluster, mpsc::Sender<()>, [Wire; 2]) {
    let cluster = Cluster::start("three-regions", |options| {
        options.set("shards", 1).set("leader_regions", "us-west").set("request_timeout_ms", 50_000)
    });
    let [mut here, mut there] = [0, 1].map(|node| Wire::open(&cluster.node(node).resp));
    here.insist(&["GET", "anything"]);
    there.until(&["ONETRIP", "STATUS"], |status| status.contains(r#""leader":"us-west-1""#));
    here.pipeline(&["HELLO 3", "SUBSCRIBE quiet"]);
    let crowd = crowd_at(&cluster.node(0).resp);
    there.until(&["PUBLISH", "n", "x"], |count| count == format!(":{}", 4 * SUBSCRIBERS));
    there.pipeline(&vec!["PUBLISH n x"; 4 * MESSAGES]);
    (cluster, crowd, [here, there])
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
