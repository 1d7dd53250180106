//! Links that move between TCP and QUIC.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::time::{Duration, Instant};

use onetrip_protocol::message::Lane;
use onetrip_protocol::version::Version;
use onetrip_transport::*;
use rand::prelude::*;
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::Notify;

use crate::harness::{Heard, TestNode, raw};

/// What lies between node 0, which dials, and node 1.
#[derive(Default)]
struct Network {
    /// Of each thousand datagrams.
    lost: AtomicU32,
    /// A policer passes one datagram in so many microseconds, and a few more in a burst.
    policed_us: AtomicU32,
    arrived_udp_bytes: AtomicUsize,
    tcp_connections: AtomicUsize,
    cut_tcp: Notify,
}

impl Network {
    async fn carry_tcp(self: Arc<Network>, listener: TcpListener, target: String) {
        loop {
            let (mut near, network) = (listener.accept().await.unwrap().0, self.clone());
            let mut far = TcpStream::connect(&target).await.unwrap();
            self.tcp_connections.fetch_add(1, Relaxed);
            tokio::spawn(async move {
                tokio::select! {
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
                    () = network.cut_tcp.notified() => {}
                }
            });
        }
    }

    async fn carry_udp(self: Arc<Network>, socket: UdpSocket, [a, b]: [SocketAddr; 2]) {
        let (mut buffer, mut rng) = ([0; 2048], StdRng::seed_from_u64(1));
        let mut free_at = Instant::now();
        while let Ok((bytes, from)) = socket.recv_from(&mut buffer).await {
            let (now, gap) =
                (Instant::now(), Duration::from_micros(self.policed_us.load(Relaxed).into()));
            if from == a {
                if free_at > now + 20 * gap {
                    continue;
                }
                free_at = free_at.max(now) + gap;
            }
            if [a, b].contains(&from) && !rng.random_ratio(self.lost.load(Relaxed), 1000) {
                self.arrived_udp_bytes.fetch_add(bytes, Relaxed);
                _ = socket.send_to(&buffer[..bytes], if from == a { b } else { a }).await;
            }
        }
    }
}

struct Linked {
    nodes: [TestNode; 2],
    network: Arc<Network>,
    lane: Lane,
    sent: u64,
}

/// A port's number may be free for TCP and taken for UDP.
async fn until_free<T>(mut attempt: impl AsyncFnMut() -> std::io::Result<T>) -> T {
    loop {
        match attempt().await {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {}
            outcome => return outcome.unwrap(),
        }
    }
}

impl Linked {
    async fn start(settings: [UseQuic; 2], lost: u32) -> Linked {
        let nodes = until_free(async || {
            let nodes = [0, 1].map(|node| TestNode::start(node, Security::default()));
            for (node, when) in nodes.iter().zip(settings) {
                node.endpoint.serve_quic(node.address.parse().unwrap(), when)?;
            }
            Ok(nodes)
        });
        let sockets = until_free(async || {
            let tcp = TcpListener::bind("127.0.0.1:0").await?;
            Ok((UdpSocket::bind(tcp.local_addr()?).await?, tcp))
        });
        let (nodes, (udp, tcp)) = (nodes.await, sockets.await);
        let network = Arc::new(Network { lost: lost.into(), ..Network::default() });
        nodes[0].link_to(1, &tcp.local_addr().unwrap().to_string());
        let addresses = nodes.each_ref().map(|node| node.address.parse().unwrap());
        tokio::spawn(network.clone().carry_udp(udp, addresses));
        tokio::spawn(network.clone().carry_tcp(tcp, nodes[1].address.clone()));
        Linked { nodes, network, lane: Lane::Log, sent: 0 }
    }

    fn finalized(self) -> Linked {
        self.nodes.iter().for_each(|node| node.endpoint.require_version(Version::NEWEST));
        self
    }

    /// Text and noise take turns, so that some frames are compressed.
    fn send(&mut self) -> Vec<u8> {
        self.sent += 1;
        let rng = &mut StdRng::seed_from_u64(self.sent);
        let (bytes, most) = (rng.random_range(1..6_000), [3, 255][self.sent as usize / 500 % 2]);
        let message = Vec::from_iter((0..bytes).map(|_| rng.random_range(0..=most)));
        assert!(self.nodes[0].endpoint.send(1, self.lane, &raw(0, &message)));
        message
    }

    /// Sends bursts, each of which must arrive whole and in order, until `is_enough`.
    async fn exchange_until(&mut self, is_enough: impl Fn(&Linked) -> bool) {
        let began = Instant::now();
        while !is_enough(self) {
            assert!(began.elapsed() < Duration::from_secs(120), "it was never enough");
            for message in [(); 10].map(|()| self.send()) {
                assert!(self.nodes[1].next().await == Heard::Peer(0, self.lane, 0, message.into()));
            }
        }
    }

    async fn exchange_by_udp(&mut self, bytes: usize) {
        let enough = self.network.arrived_udp_bytes.load(Relaxed) + bytes;
        self.exchange_until(|it| it.network.arrived_udp_bytes.load(Relaxed) > enough).await;
    }

    async fn exchange_for(&mut self, time: Duration) {
        let began = Instant::now();
        self.exchange_until(|_| began.elapsed() > time).await;
    }
}

#[tokio::test]
async fn no_message_is_lost_or_passed_as_a_link_moves_to_quic_and_loses_packets() {
    let mut linked = Linked::start([UseQuic::Always, UseQuic::OnLoss], 10).await.finalized();
    linked.exchange_by_udp(5 << 20).await;
    assert_eq!(linked.network.tcp_connections.load(Relaxed), 1);
    // The share counts only whole periods, and a quick machine is done within the first.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let [(1, losses)] = linked.nodes[0].endpoint.losses()[..] else { panic!() };
    assert!(losses.resent_packets > 0 && losses.recent_share > 0.0, "{losses:?}");
}

#[tokio::test]
async fn a_link_goes_back_to_tcp_without_a_loss_when_udp_is_throttled() {
    let mut linked = Linked::start([UseQuic::Always; 2], 0).await.finalized();
    linked.exchange_by_udp(1 << 20).await;
    linked.network.lost.store(150, Relaxed);
    let last_seen = std::cell::Cell::new((0, 0));
    // Only TCP can have carried a hundred messages with no datagram.
    let has_left_udp = |it: &Linked| {
        let udp_bytes = it.network.arrived_udp_bytes.load(Relaxed);
        if udp_bytes != last_seen.get().0 {
            last_seen.set((udp_bytes, it.sent));
        }
        it.sent > last_seen.get().1 + 100
    };
    linked.exchange_until(has_left_udp).await;
    linked.network.lost.store(0, Relaxed);
    linked.exchange_by_udp(1 << 20).await;
    assert_eq!(linked.network.tcp_connections.load(Relaxed), 1);
}

#[tokio::test]
async fn a_link_is_dialed_again_rather_than_let_a_burst_trickle_through_a_policer() {
    let mut linked = Linked::start([UseQuic::Always; 2], 0).await.finalized();
    for lane in [Lane::Recovery, Lane::Log] {
        linked.lane = lane;
        linked.exchange_by_udp(1 << 20).await;
    }
    let connections = linked.network.tcp_connections.load(Relaxed);
    linked.network.policed_us.store(10_000, Relaxed);
    let burst = raw(0, &Vec::from_iter(StdRng::seed_from_u64(1).random_iter().take(4 << 20)));
    assert!(linked.nodes[0].endpoint.send(1, Lane::Log, &burst));
    while linked.network.tcp_connections.load(Relaxed) == connections {
        assert!(linked.nodes[1].heard.is_empty(), "it waited for all of it");
        linked.send();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let last = Heard::Peer(0, Lane::Log, 0, linked.send().into());
    while linked.nodes[1].next().await != last {}

    // The path's other link need not find the jam for itself.
    linked.lane = Lane::Recovery;
    let first = Heard::Peer(0, Lane::Recovery, 0, linked.send().into());
    assert!(linked.nodes[1].next().await == first);
    assert!(linked.network.tcp_connections.load(Relaxed) >= connections + 2);
}

#[tokio::test]
async fn a_link_stays_on_tcp_behind_a_firewall_or_a_peer_without_quic_or_before_finalizing() {
    let walled = Linked::start([UseQuic::Always; 2], 1000).await.finalized();
    let refused = Linked::start([UseQuic::Always, UseQuic::Never], 0).await.finalized();
    let unfinalized = Linked::start([UseQuic::Always; 2], 0).await;
    let clean = Linked::start([UseQuic::OnLoss; 2], 0).await.finalized();
    let stays = async |mut linked: Linked| {
        // That is longer than a handshake may take.
        linked.exchange_for(Duration::from_secs(6)).await;
        assert_eq!(linked.network.arrived_udp_bytes.load(Relaxed), 0);
        assert_eq!(linked.network.tcp_connections.load(Relaxed), 1);
    };
    tokio::join!(stays(walled), stays(refused), stays(unfinalized), stays(clean));
}

#[tokio::test]
async fn a_link_on_quic_connects_again_when_udp_stops_or_tcp_is_cut() {
    for cuts_tcp in [true, false] {
        let mut linked = Linked::start([UseQuic::Always; 2], 0).await.finalized();
        linked.exchange_by_udp(1 << 20).await;
        match cuts_tcp {
            true => linked.network.cut_tcp.notify_waiters(),
            false => linked.network.lost.store(1000, Relaxed),
        }
        let began = Instant::now();
        while linked.network.tcp_connections.load(Relaxed) == 1 {
            assert!(began.elapsed() < Duration::from_secs(60), "it never dialed again");
            linked.send();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let last = Heard::Peer(0, Lane::Log, 0, linked.send().into());
        while linked.nodes[1].next().await != last {}
        linked.exchange_for(Duration::from_secs(1)).await;
    }
}

#[tokio::test]
async fn silence_on_one_link_takes_the_idle_links_of_its_path_off_quic_too() {
    let mut linked = Linked::start([UseQuic::Always; 2], 0).await.finalized();
    for lane in [Lane::Recovery, Lane::Log] {
        linked.lane = lane;
        linked.exchange_by_udp(1 << 20).await;
    }
    linked.network.lost.store(1000, Relaxed);
    let (began, connections) = (Instant::now(), linked.network.tcp_connections.load(Relaxed));
    while linked.network.tcp_connections.load(Relaxed) == connections {
        assert!(began.elapsed() < Duration::from_secs(60), "it never dialed again");
        linked.send();
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let last = Heard::Peer(0, Lane::Log, 0, linked.send().into());
    while linked.nodes[1].next().await != last {}

    // A link that was still on QUIC would lose this.
    linked.lane = Lane::Recovery;
    let first = Heard::Peer(0, Lane::Recovery, 0, linked.send().into());
    assert!(linked.nodes[1].next().await == first);
}
