//! Links whose packets the kernel really drops.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use onetrip_protocol::message::Lane;
use onetrip_transport::*;
use parking_lot::Mutex;
use socket2::{SockFilter, SockRef};
use tokio::net::{TcpSocket, TcpStream};

use crate::harness::{Heard, TestNode, raw};

/// Node 0 dials node 1 through a relay, with packets of an ordinary size.
struct Relayed {
    nodes: [TestNode; 2],
    /// The relay's ends of the connections that node 0 has dialed.
    flows: Arc<Mutex<Vec<OwnedFd>>>,
}

impl Relayed {
    fn start(shares_shards: bool) -> Relayed {
        let nodes = [0, 1].map(|node| TestNode::start(node, Security::default()));
        let socket = TcpSocket::new_v4().unwrap();
        SockRef::from(&socket).set_tcp_mss(1_400).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (relay, target) = (socket.listen(64).unwrap(), nodes[1].address.clone());
        let address = relay.local_addr().unwrap().to_string();
        nodes[0].endpoint.set_peers(&[Peer { node: 1, region: 1, address, shares_shards }]);
        let flows = Arc::<Mutex<Vec<_>>>::default();
        let noted = flows.clone();
        tokio::spawn(async move {
            loop {
                let mut near = relay.accept().await.unwrap().0;
                let mut far = TcpStream::connect(&target).await.unwrap();
                noted.lock().push(near.as_fd().try_clone_to_owned().unwrap());
                tokio::spawn(
                    async move { tokio::io::copy_bidirectional(&mut near, &mut far).await },
                );
            }
        });
        Relayed { nodes, flows }
    }

    /// On the present connections, and not on later ones.
    fn drop_packets_over(&self, bytes: u32) {
        const LOAD_LENGTH: u16 = 0x80;
        const IF_GREATER: u16 = 0x25;
        const KEEP_BYTES: u16 = 0x06;
        let program = [
            SockFilter::new(LOAD_LENGTH, 0, 0, 0),
            SockFilter::new(IF_GREATER, 0, 1, bytes),
            SockFilter::new(KEEP_BYTES, 0, 0, 0),
            SockFilter::new(KEEP_BYTES, 0, 0, u32::MAX),
        ];
        self.flows.lock().iter().for_each(|it| SockRef::from(it).attach_filter(&program).unwrap());
    }

    /// Sends it again and again, until `is_done` says so of what has arrived.
    async fn send_until(
        &mut self,
        lane: Lane,
        text: &str,
        is_done: impl Fn(&Relayed, bool) -> bool,
    ) {
        let (began, mut has_arrived) = (Instant::now(), false);
        while !is_done(self, has_arrived) {
            assert!(began.elapsed() < Duration::from_secs(60), "it was never done");
            self.nodes[0].endpoint.send(1, lane, &raw(0, text.as_bytes()));
            tokio::time::sleep(Duration::from_millis(20)).await;
            while let Ok(heard) = self.nodes[1].heard.try_recv() {
                has_arrived |= heard == Heard::Peer(0, lane, 0, text.to_owned().into());
            }
        }
    }

    async fn deliver(&mut self, lane: Lane, text: &str) {
        self.send_until(lane, text, |_, has_arrived| has_arrived).await;
    }
}

#[tokio::test]
async fn idle_lanes_are_dialed_again_once_the_network_has_cut_the_control_lane() {
    let mut relayed = Relayed::start(false);
    for lane in [Lane::Control, Lane::Log] {
        relayed.deliver(lane, "before").await;
    }
    relayed.drop_packets_over(0);
    relayed.deliver(Lane::Control, "after").await;

    // On its old connection, this would be lost.
    relayed.nodes[0].endpoint.send(1, Lane::Log, &raw(0, b"once"));
    while relayed.nodes[1].next().await != Heard::Peer(0, Lane::Log, 0, "once".into()) {}
}

#[tokio::test]
async fn short_heartbeats_do_not_keep_a_link_up_that_drops_large_packets() {
    const LANES: usize = 6;
    let mut relayed = Relayed::start(true);
    let are_all_up = |it: &Relayed, has_arrived| has_arrived && it.flows.lock().len() >= LANES;
    relayed.send_until(Lane::Control, "beat", are_all_up).await;
    relayed.drop_packets_over(1_000);
    let flows = relayed.flows.lock().len();
    relayed.send_until(Lane::Control, "beat", |it, _| it.flows.lock().len() > flows).await;
}
