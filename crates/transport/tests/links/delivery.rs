use onetrip_transport::Compression;
use std::time::Duration;

use onetrip_protocol::message::Lane;
use onetrip_transport::*;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::harness::*;

async fn carries_everything(security: Security) {
    let (mut a, b) = (TestNode::start(0, security.clone()), TestNode::start(1, security));
    b.link_to(0, &a.address);
    let message = |number: u16| {
        vec![number as u8; if number.is_multiple_of(1000) { 3 << 20 } else { number.into() }]
    };
    let sender = b.endpoint.clone();
    std::thread::spawn(move || {
        (0..3000).for_each(|n| assert!(sender.send(0, Lane::Log, &raw(n, &message(n)))))
    });
    // Each stripe keeps its own order.
    let mut expected: Vec<u16> = (0..3000).collect();
    while !expected.is_empty() {
        let heard = a.next().await;
        let Heard::Peer(_, _, shard, _) = heard else { panic!("not from a peer") };
        let next = expected
            .iter()
            .position(|&number| stripe(Lane::Log, number) == stripe(Lane::Log, shard));
        let number = expected.remove(next.expect("nothing comes twice"));
        assert!(
            heard == Heard::Peer(1, Lane::Log, number, message(number).into()),
            "item {number}"
        );
    }
    assert_eq!(b.endpoint.call(0, b"status").await.unwrap(), "status");
    let mut stream = b.endpoint.open_stream(0).await.unwrap();
    stream.send(&message(1000)).await.unwrap();
    assert!(stream.recv().await.unwrap() == message(1000));
    assert!(b.endpoint.traffic().wan_sent_bytes > 12 << 20);
}

#[tokio::test]
async fn messages_arrive_whole_and_in_order() {
    carries_everything(Security::default()).await;
}

#[tokio::test]
async fn messages_arrive_whole_and_in_order_over_tls() {
    let authority = Authority::generate().unwrap();
    carries_everything(Security {
        tls: Some(tls(&authority, &authority).0),
        ..Security::default()
    })
    .await;
}

#[tokio::test]
async fn a_link_between_regions_compresses_unless_that_is_forbidden() {
    for compression in [Compression::ByContent, Compression::ByShape, Compression::Off] {
        let mut a = TestNode::start(0, Security::default());
        let b = TestNode::start(1, Security { compression, ..Security::default() });
        b.link_to(0, &a.address);
        for number in 0..100 {
            let message = format!("{number:04} is a number;").repeat(60);
            assert!(b.endpoint.send(0, Lane::Log, &raw(0, message.as_bytes())));
            assert!(a.next().await == Heard::Peer(1, Lane::Log, 0, message.into()));
        }
        let is_compressed = b.endpoint.traffic().wan_sent_bytes <= 50_000;
        assert_eq!(is_compressed, compression == Compression::ByContent);
    }
}

#[tokio::test]
async fn unread_input_under_tls_is_counted_exactly_once_the_kernel_has_none() {
    const SENT: usize = 10_000;
    let authority = Authority::generate().unwrap();
    let (node, client) = tls(&authority, &authority);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let tcp = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let sender = std::thread::spawn(move || {
        let mut stream = MaybeTls::new(tcp, Some(&client)).unwrap();
        std::io::Write::write_all(&mut stream, &[7; SENT]).unwrap();
        std::io::Write::flush(&mut stream).unwrap();
        stream
    });
    let mut socket = node.accept_redis_client(listener.accept().await.unwrap().0).await.unwrap();
    socket.read_exact(&mut vec![0; SENT - 100]).await.unwrap();
    // It was all one record, which TLS has taken whole.
    assert_eq!(socket.most_unread_bytes(), 100);
    sender.join().unwrap();
}

#[tokio::test]
async fn a_refused_boot_is_heard_only_on_the_node_channel() {
    let (mut a, b) =
        (TestNode::start(0, Security::default()), TestNode::start(1, Security::default()));
    b.link_to(0, &a.address);
    a.endpoint.set_refused(vec![(1, 1)]);
    let mut batch = raw(3, b"vote");
    batch.push_encoded(NODE_CHANNEL, b"beat");
    for _ in 0..2 {
        b.endpoint.send(0, Lane::Control, &batch);
        assert_eq!(a.next().await, Heard::Node(1, "beat".into()));
    }
    a.endpoint.set_refused(Vec::new());
    b.endpoint.send(0, Lane::Control, &raw(2, b"vote"));
    assert!(matches!(a.next().await, Heard::Peer(1, Lane::Control, ..)));
}

#[tokio::test]
async fn a_batch_too_long_for_one_frame_delivers_its_start() {
    let (mut a, b) =
        (TestNode::start(0, Security::default()), TestNode::start(1, Security::default()));
    b.link_to(0, &a.address);
    let (mut batch, message) = (Batch::default(), vec![7; 50_000]);
    (0..3000).for_each(|shard| batch.push_encoded(shard, &message));
    b.endpoint.send(0, Lane::Log, &batch);
    for shard in 0..1000 {
        assert!(
            a.next().await == Heard::Peer(1, Lane::Log, shard, message.clone().into()),
            "item {shard}"
        );
    }
}

#[tokio::test]
async fn a_link_to_a_stuck_node_drops_rather_than_grows() {
    let stuck = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = TestNode::start(1, Security::default());
    node.link_to(0, &stuck.local_addr().unwrap().to_string());
    let megabyte = raw(0, &vec![0; 1 << 20]);
    assert!((0..100).any(|_| !node.endpoint.send(0, Lane::Control, &megabyte)));
}

#[tokio::test]
async fn a_link_that_goes_silent_is_dialed_again() {
    let (mut a, b) =
        (TestNode::start(0, Security::default()), TestNode::start(1, Security::default()));
    let (proxy, target) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), a.address.clone());
    b.link_to(0, &proxy.local_addr().unwrap().to_string());
    let (freeze, frozen) = watch::channel(());
    tokio::spawn(async move {
        loop {
            let (mut near, mut far) =
                (proxy.accept().await.unwrap().0, TcpStream::connect(&target).await.unwrap());
            let mut frozen = frozen.clone();
            frozen.mark_unchanged();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = frozen.changed() => std::future::pending().await,
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
                }
            });
        }
    });
    b.endpoint.send(0, Lane::Control, &raw(0, b"before"));
    a.next().await;
    freeze.send(()).unwrap();
    tokio::spawn(async move {
        loop {
            b.endpoint.send(0, Lane::Control, &raw(0, b"after"));
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    });
    assert_eq!(a.next().await, Heard::Peer(1, Lane::Control, 0, "after".into()));
}

#[tokio::test]
async fn a_call_is_dated_by_the_answer_before_it() {
    let [a, b] = [0, 1].map(|node| TestNode::start(node, Security::default()));
    b.link_to(0, &a.address);
    let mut calls = b.endpoint.open_calls(0).await.unwrap();
    for _ in 0..2 {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        calls.send(b"age").await.unwrap();
        let age_ms: u64 = str::from_utf8(&calls.recv().await.unwrap()).unwrap().parse().unwrap();
        assert!(age_ms >= 100, "{age_ms}");
    }
}

#[tokio::test]
async fn only_a_node_that_had_a_cluster_is_said_to_hang_up() {
    let mut a = TestNode::start(0, Security::default());
    for (node, cluster) in [(1, None), (2, Some(CLUSTER))] {
        let identity = NodeIdentity { cluster, node, region: 1, boot: 1 };
        let pool = a.endpoint.pool().clone();
        let dialer = Endpoint::new(identity, Security::default(), pool, Default::default());
        dialer.set_peers(&[Peer {
            node: 0,
            region: 0,
            address: a.address.clone(),
            shares_shards: false,
        }]);
        assert!(dialer.send(0, Lane::Control, &raw(NODE_CHANNEL, b"hello")));
        assert_eq!(a.next().await, Heard::Node(node, "hello".into()));
        dialer.set_peers(&[]);
    }
    assert_eq!(a.hang_ups.recv().await, Some(2));
}
