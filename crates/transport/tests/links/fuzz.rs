//! Damaged bytes must be turned away, and never panic.

use std::sync::Arc;

use onetrip_commands::{Command, Moment};
use onetrip_protocol::codec;
use onetrip_protocol::ids::ReplicaId;
use onetrip_protocol::message::*;
use onetrip_protocol::node::{ClusterMap, Heartbeat};
use onetrip_protocol::replica::raft;
use onetrip_protocol::state::IncomingVoter;
use onetrip_transport::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::*;
use crate::refusals::{read, write};

fn mutate(bytes: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..random.random_range(1..4) {
        let at = random.random_range(0..=bytes.len());
        let end = bytes.len().min(at + random.random_range(0..3));
        match random.random_range(0..8) {
            0 => bytes.truncate(at),
            1 => _ = bytes.splice(at..end, [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f]),
            _ => _ = bytes.splice(at..end, [random.random()]),
        }
    }
    bytes
}

fn every_kind_of_message() -> Batch {
    let from = ReplicaId::new(1, 1, 1);
    let peer = |body| PeerMessage { from, to: Recipient::Replica(from), body };
    let entry = raft::Entry { index: 4, data: vec![7; 9].into(), ..Default::default() };
    let append = raft::Message { term: 2, entries: vec![entry].into(), ..Default::default() };
    let view = View {
        version: Default::default(),
        leader: from,
        voters: vec![from],
        incoming: Some(IncomingVoter { id: from, counts: true }),
        witnesses: Vec::new(),
        clock_ms: 0,
        date_ms: 0,
    };
    let command = Command::parse(&["SET", "k", "v"], Moment::default()).unwrap();
    let mut batch = Batch::of(0, &peer(PeerBody::Raft(append.clone())));
    batch.push(1, &peer(PeerBody::Records { term: 1, requests: vec!["record".into()] }));
    batch.push(2, &write(1, command.clone()));
    batch.push(3, &read(1, command.clone()));
    batch.push(4, &ToClient { from, body: ClientBody::View(Arc::new(view)) });
    batch.push(5, &peer(PeerBody::PreVoteCatchUp(append)));
    batch
        .push(6, &peer(PeerBody::Forwarded { client: 1, message: ToReplica::Probe { ticket: 1 } }));
    let execute = Execute { view: Default::default(), witnesses: Default::default() };
    let ToReplica::Write { request, record, .. } = write(1, command.clone()) else {
        unreachable!()
    };
    batch.push(7, &ToReplica::ReadersWrite { request, record, execute });
    batch.push(8, &read(1, command).in_class(Class::Readers));
    batch.push(NODE_CHANNEL, &map("here"));
    batch
}

#[test]
fn fuzzed_frames_and_messages_never_panic() {
    let (batch, mut decoded) = (every_kind_of_message(), 0);
    for seed in 0..200_000 {
        let Ok(frame) =
            Frame::parse(mutate(batch.as_bytes(), &mut StdRng::seed_from_u64(seed)).into())
        else {
            continue;
        };
        frame.slices().for_each(drop);
    }
    for (_, message) in Frame::from(batch).slices() {
        for seed in 0..50_000 {
            let bytes = mutate(message, &mut StdRng::seed_from_u64(seed));
            let message = codec::decode(&bytes).map(ToReplica::<&[u8]>::split_class);
            if let Ok((ToReplica::Write { request, .. }, _)) = message {
                decoded += usize::from(codec::decode::<Request>(request).is_ok());
            }
            decoded += usize::from(codec::decode::<PeerMessage>(&bytes).is_ok());
            decoded += usize::from(codec::decode::<ToClient>(&bytes).is_ok());
            decoded += usize::from(codec::decode::<ClusterMap>(&bytes).is_ok());
            decoded += usize::from(codec::decode::<Heartbeat>(&bytes).is_ok());
        }
    }
    assert!(decoded > 1000, "the mutations are too harsh to reach the decoders' depths");
}

/// All that a node sends to deliver `batch` on the log lane.
async fn recorded_connection(batch: &Batch, target: &str) -> Vec<u8> {
    let tap = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let dialer = TestNode::start(1, Security::default());
    dialer.link_to(0, &tap.local_addr().unwrap().to_string());
    dialer.endpoint.send(0, Lane::Log, batch);
    let (mut from_dialer, mut to_dialer) = tap.accept().await.unwrap().0.into_split();
    let (mut from_node, mut to_node) = TcpStream::connect(target).await.unwrap().into_split();
    tokio::spawn(async move { tokio::io::copy(&mut from_node, &mut to_dialer).await });
    let mut sent = Vec::new();
    while !sent.ends_with(batch.as_bytes()) {
        let start = sent.len();
        assert!(from_dialer.read_buf(&mut sent).await.unwrap() > 0);
        to_node.write_all(&sent[start..]).await.unwrap();
    }
    sent
}

#[tokio::test]
async fn a_damaged_connection_delivers_the_right_message_or_none() {
    let mut node = TestNode::start(0, Security::default());
    let sent = recorded_connection(&raw(3, b"an entry of the log"), &node.address).await;
    node.next().await;
    for seed in 0..2000 {
        let bytes =
            if seed == 0 { sent.clone() } else { mutate(&sent, &mut StdRng::seed_from_u64(seed)) };
        let mut tcp = TcpStream::connect(&node.address).await.unwrap();
        tcp.write_all(&bytes).await.unwrap();
        let _ = tcp.shutdown().await;
        let _ = tcp.read_to_end(&mut Vec::new()).await;
        match node.heard.try_recv() {
            Ok(heard) => assert!(
                matches!(&heard, Heard::Peer(1, _, 3, text) if text == "an entry of the log"),
                "seed {seed}"
            ),
            Err(_) => assert_ne!(seed, 0, "the undamaged bytes must get through"),
        }
    }
    let other = TestNode::start(1, Security::default());
    other.link_to(0, &node.address);
    assert_eq!(other.endpoint.call(0, b"alive").await.unwrap(), "alive");
}
