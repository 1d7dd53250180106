//! The link between two nodes in different regions, and its spare connections.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use onetrip_protocol::ids::NodeId;
use onetrip_transport::*;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;

use crate::harness::TestNode;

const CONNECTIONS: usize = 4;

/// One connection through the proxy.
#[derive(Default)]
struct Wire {
    /// From the node that dialed.
    carried_bytes: AtomicUsize,
    is_welcomed: AtomicBool,
    is_narrow: AtomicBool,
    has_ended: AtomicBool,
    cut: Notify,
}

impl Wire {
    async fn run(self: Arc<Wire>, mut near: TcpStream, mut far: TcpStream) {
        let ((mut from_near, mut to_near), (mut from_far, mut to_far)) =
            (near.split(), far.split());
        let onward = async {
            let mut buffer = vec![0; 16 << 10];
            while let Ok(length @ 1..) = from_near.read(&mut buffer).await {
                self.carried_bytes.fetch_add(length, Relaxed);
                _ = to_far.write_all(&buffer[..length]).await;
                if self.is_narrow.load(Relaxed) {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            }
        };
        let back = async {
            _ = from_far.peek(&mut [0]).await;
            self.is_welcomed.store(true, Relaxed);
            tokio::io::copy(&mut from_far, &mut to_near).await
        };
        tokio::select! { _ = onward => {}, _ = back => {}, _ = self.cut.notified() => {} }
        self.has_ended.store(true, Relaxed);
    }
}

/// Counts how often the nodes' clients are told that the link has ended.
#[derive(Default)]
struct HangUps(AtomicUsize);

impl LinkEvents for HangUps {
    fn connected(&self, _: NodeId) {}

    fn disconnected(&self, _: NodeId) {
        self.0.fetch_add(1, Relaxed);
    }

    fn frame(&self, _: NodeId, _: Frame) {}
}

/// Node 0, which dials node 1 through a proxy.
struct Paired {
    nodes: [TestNode; 2],
    hang_ups: [Arc<HangUps>; 2],
    /// In the order in which they were dialed.
    wires: Arc<Mutex<Vec<Arc<Wire>>>>,
}

impl Paired {
    async fn start() -> Paired {
        let nodes = [0, 1].map(|node| TestNode::start(node, Security::default()));
        let hang_ups = <[Arc<HangUps>; 2]>::default();
        nodes.iter().zip(&hang_ups).for_each(|(node, it)| node.endpoint.host_client(it.clone()));
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        nodes[0].endpoint.pair_with(1, &proxy.local_addr().unwrap().to_string());
        let paired = Paired { nodes, hang_ups, wires: Arc::default() };
        let (wires, target) = (paired.wires.clone(), paired.nodes[1].address.clone());
        tokio::spawn(async move {
            loop {
                let (near, wire) = (proxy.accept().await.unwrap().0, Arc::<Wire>::default());
                wires.lock().push(wire.clone());
                tokio::spawn(wire.run(near, TcpStream::connect(&target).await.unwrap()));
            }
        });
        paired
    }

    /// Waits for the next link to have all its connections, and returns them.
    async fn next_link(&self) -> Vec<Arc<Wire>> {
        let is_up = |wire: &&Arc<Wire>| wire.is_welcomed.load(Relaxed);
        eventually(|| self.wires.lock().iter().filter(is_up).count() >= CONNECTIONS).await;
        self.wires.lock().drain(..CONNECTIONS).collect()
    }

    fn send(&self, message: impl AsRef<[u8]>) {
        assert!(self.nodes[0].endpoint.is_paired_with(1));
        self.nodes[0].endpoint.send_to_node(1, &Batch::of(0, message.as_ref()));
    }
}

async fn eventually(mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(60), "it never came true");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Other bytes would be compressed, and so never fill a wire.
fn incompressible(length: usize) -> Vec<u8> {
    thread_local!(static RNG: RefCell<SmallRng> = RefCell::new(SmallRng::seed_from_u64(1)));
    let mut bytes = vec![0; length];
    RNG.with_borrow_mut(|rng| rng.fill_bytes(&mut bytes));
    bytes
}

fn carried_bytes(wires: &[Arc<Wire>]) -> usize {
    wires.iter().map(|wire| wire.carried_bytes.load(Relaxed)).sum()
}

#[tokio::test]
async fn a_healthy_link_stays_on_its_first_connection() {
    let mut paired = Paired::start().await;
    let spares = &paired.next_link().await[1..];
    let hello_bytes = carried_bytes(spares);
    for _ in 0..200 {
        paired.send("short");
        paired.nodes[1].next().await;
    }
    assert_eq!(carried_bytes(spares), hello_bytes);
}

#[tokio::test]
async fn a_spare_takes_over_while_the_first_connection_is_backlogged() {
    let paired = Paired::start().await;
    let wires = paired.next_link().await;
    let spares = &wires[1..];
    wires[0].is_narrow.store(true, Relaxed);
    let is_carried_by_a_spare = || {
        let message = incompressible(32 << 10);
        paired.send(&message);
        carried_bytes(spares) > message.len()
    };
    eventually(is_carried_by_a_spare).await;
    assert_eq!(paired.hang_ups[0].0.load(Relaxed), 0);
}

#[tokio::test]
async fn the_link_ends_at_both_nodes_when_any_of_its_connections_does() {
    let paired = Paired::start().await;
    for cut in 0..CONNECTIONS {
        let wires = paired.next_link().await;
        wires[cut].cut.notify_one();
        eventually(|| wires.iter().all(|wire| wire.has_ended.load(Relaxed))).await;
        eventually(|| paired.hang_ups.iter().all(|count| count.0.load(Relaxed) > cut)).await;
    }
}

#[tokio::test]
async fn a_link_is_congested_while_its_bytes_wait_and_only_then() {
    let paired = Paired::start().await;
    let wires = paired.next_link().await;
    let is_congested_after = |message: &[u8]| {
        paired.send(message);
        paired.nodes[0].endpoint.is_congested(1)
    };
    assert!(!is_congested_after(b"short"));
    wires.iter().for_each(|wire| wire.is_narrow.store(true, Relaxed));
    eventually(|| is_congested_after(&incompressible(128 << 10))).await;
    wires.iter().for_each(|wire| wire.is_narrow.store(false, Relaxed));
    eventually(|| !is_congested_after(b"short")).await;
}
