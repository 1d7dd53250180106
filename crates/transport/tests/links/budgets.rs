//! What unauthenticated and greedy clients can take of the peer port.

use std::io::{ErrorKind, Read, Write};

use onetrip_commands::{Command, Key};
use onetrip_protocol::codec;
use onetrip_protocol::message::{Lane, ToReplica};
use onetrip_transport::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::*;

#[tokio::test]
async fn a_node_gets_in_while_unauthenticated_connections_hold_every_permit() {
    let (security, places) = (Security::default(), SocketLimits::of_this_process().handshakes);
    let node = TestNode::start(0, security.clone());
    let unauthenticated: Vec<_> =
        (0..places + 8).map(|_| std::net::TcpStream::connect(&node.address).unwrap()).collect();
    let member = Dialer::member(Some(CLUSTER), Some(1), 1, &security);
    member.open(&node.address, Some(0), Lane::Control as u8).await.unwrap();

    // It did not get in by waiting until they had timed out.
    let mut early = &unauthenticated[16];
    early.set_nonblocking(true).unwrap();
    assert_eq!(early.read(&mut [0]).map_err(|error| error.kind()), Err(ErrorKind::WouldBlock));
}

fn frame(payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_le_bytes(), &crc32fast::hash(payload).to_le_bytes(), payload]
        .concat()
}

/// An anonymous native client that has been welcomed.
async fn client(node: &TestNode) -> tokio::net::TcpStream {
    client_with(node, &[2]).await
}

/// The same for a user whose password is its name.
async fn user(node: &TestNode, name: &str) -> tokio::net::TcpStream {
    client_with(node, &codec::encode(&(1u8, name, name))).await
}

async fn client_with(node: &TestNode, credentials: &[u8]) -> tokio::net::TcpStream {
    let mut tcp = tokio::net::TcpStream::connect(&node.address).await.unwrap();
    let preamble =
        Preamble { version: WIRE_VERSION, lane: Lane::Client as u8, region: None }.encode();
    // No cluster, no target, the credentials, a client's key, and joining no pair.
    let hello = [&[0, 0], credentials, &[1], &rand::random::<[u8; 16]>()[..], &[0]].concat();
    tcp.write_all(&[&preamble[..], &frame(&hello)].concat()).await.unwrap();
    let mut answer = [0; 9];
    tcp.read_exact(&mut answer).await.unwrap();
    assert_eq!(answer[8], 0, "it was refused");
    tcp
}

#[tokio::test]
async fn native_clients_share_one_budget_for_their_buffers() {
    let node = TestNode::start(0, Security::default());
    let unfinished = &frame(&vec![0; 16 << 20])[..15 << 20];
    let mut hogs = tokio::task::JoinSet::new();
    for _ in 0..24 {
        let mut hog = client(&node).await;
        _ = hog.write_all(unfinished).await;
        hogs.spawn(
            async move { while hog.read(&mut [0; 1024]).await.is_ok_and(|read| read > 0) {} },
        );
    }
    let cut_off = tokio::time::timeout(std::time::Duration::from_secs(30), hogs.join_next());
    cut_off.await.expect("the node holds 360 MiB of unfinished frames");
}

#[tokio::test]
async fn readers_who_fill_their_buffers_have_no_writer_disconnected() {
    let node = TestNode::start(0, crate::refusals::with_users());
    let unfinished = &frame(&vec![0; 16 << 20])[..15 << 20];
    let mut hogs = tokio::task::JoinSet::new();
    for _ in 0..160 {
        let mut hog = user(&node, "reader").await;
        _ = hog.write_all(&unfinished[..2 << 20]).await;
        hogs.spawn(
            async move { while hog.read(&mut [0; 1024]).await.is_ok_and(|read| read > 0) {} },
        );
    }
    let cut_off = tokio::time::timeout(std::time::Duration::from_secs(30), hogs.join_next());
    cut_off.await.expect("the readers' budget was not used up");
    // This is more than the kernel takes from a connection that the node has stopped reading.
    user(&node, "writer").await.write_all(unfinished).await.expect("the writer was cut off");
}

#[tokio::test]
async fn a_frame_of_countless_messages_reaches_no_shard() {
    let mut node = TestNode::start(0, Security::default());
    let (mut hog, mut batch) = (client(&node).await, Batch::default());
    (0..200_000).for_each(|_| batch.push(0, &ToReplica::<&[u8]>::AskView));
    hog.write_all(&frame(batch.as_bytes())).await.unwrap();
    tokio::select! {
        _ = node.next() => panic!("it was passed on"),
        () = async { while hog.read(&mut [0; 1024]).await.is_ok_and(|read| read > 0) {} } => {}
    }
}

#[test]
fn a_list_of_countless_keys_is_not_built() {
    let command = Command {
        keys: vec![Key::user(b""); 100_000],
        read_only: true,
        program: Default::default(),
    };
    assert!(codec::decode::<Command>(&codec::encode(&command)).is_err());
}

/// The endpoint runs on the test's own thread, which hears nothing until the link gives way.
#[tokio::test]
async fn a_readers_endless_input_is_spread_over_passes() {
    const FRAMES: usize = 200;
    let frame_time = std::time::Duration::from_millis(2);
    let mut node =
        TestNode::start_on(IoPool::current(), frame_time, 0, crate::refusals::with_users());
    let mut hog = user(&node, "reader").await;
    let question = frame(Batch::of(0, &ToReplica::<&[u8]>::AskView).as_bytes());
    hog.write_all(&question.repeat(FRAMES)).await.unwrap();
    node.next().await;
    assert!(node.heard.len() < FRAMES / 4, "one pass took {} frames", node.heard.len());
    for _ in 1..FRAMES {
        node.next().await;
    }
}

/// A task on the node's network thread counts the hellos that are answered between its own turns.
#[tokio::test]
async fn strangers_handshakes_are_spread_over_passes() {
    let authority = Authority::generate().unwrap();
    let (node_tls, client_tls) = tls(&authority, &authority);
    let node = TestNode::start(0, Security { tls: Some(node_tls), ..Security::default() });
    let tap = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = tap.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        Dialer::user(None, Some(client_tls)).open(&address, None, Lane::Client as u8).await.is_ok()
    });
    // A preamble, and a record of TLS whose header ends with its length.
    let (mut tapped, mut hello) = (tap.accept().await.unwrap().0, vec![0; Preamble::BYTES + 3]);
    tapped.read_exact(&mut hello).await.unwrap();
    let mut record = vec![0; tapped.read_u16().await.unwrap().into()];
    tapped.read_exact(&mut record).await.unwrap();
    hello.extend((record.len() as u16).to_be_bytes().into_iter().chain(record));

    let count = SocketLimits::of_this_process().handshakes.min(900);
    let connect = |_| std::net::TcpStream::connect(&node.address).unwrap();
    let mut waiting = Vec::from_iter((0..count).map(connect));
    let most_in_a_pass = node.endpoint.pool().spawn(async move {
        for mut stranger in &waiting {
            _ = stranger.write_all(&hello);
            stranger.set_nonblocking(true).unwrap();
        }
        let mut most = 0;
        while !waiting.is_empty() {
            tokio::task::yield_now().await;
            // On a crowded machine some time out, and are closed unanswered.
            let mut answered = 0;
            waiting.retain(|stranger| {
                let peeked = stranger.peek(&mut [0]);
                answered += *peeked.as_ref().unwrap_or(&0);
                peeked.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
            });
            most = most.max(answered);
        }
        most
    });
    let most = most_in_a_pass.await.unwrap();
    assert!(most < 450, "one pass shook hands with {most}");
}
