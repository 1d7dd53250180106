//! What unauthenticated connections can take of the peer port.

use std::io::{ErrorKind, Read, Write};

use onetrip_protocol::message::Lane;
use onetrip_transport::*;
use tokio::io::AsyncReadExt;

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

/// A task on the node's network thread counts the hellos that are answered between its own turns.
#[tokio::test]
async fn strangers_handshakes_are_spread_over_passes() {
    let authority = Authority::generate().unwrap();
    let security = Security { tls: Some(tls(&authority, &authority).0), ..Security::default() };
    let node = TestNode::start(0, security.clone());
    let tap = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = tap.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        Dialer::member(None, None, 1, &security)
            .open(&address, None, Lane::Client as u8)
            .await
            .is_ok()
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
