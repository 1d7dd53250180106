//! Accepting connections, and letting in only the cluster's nodes.
//!
//! All checks of identity happen here, once for each connection: the wire version, the cluster, the
//! node that was meant, and the credentials. A node that has passed is believed.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_pacing::Uptime;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{ClientId, NodeId};
use onetrip_protocol::message::Lane;
use onetrip_protocol::version::Version;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::frame::MAX_FRAME_BYTES;
use crate::hello::{ADMIN_LANE, Answer, Hello, MAX_HELLO_BYTES, SERVICES_LANE, wire_version};
use crate::quic::Port;
use crate::traffic::{Traffic, TrafficCounter};
use crate::{
    Endpoint, Error, FairnessLimiter, Handler, IoThread, Link, LogLimiter, NODE_CHANNEL, Preamble,
    Refusal, Security, Socket, SocketLimits, Stream, Unauthenticated, UseQuic, Welcome,
    accept_next, connection, prepare_listener,
};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// For a Redis client that was given the wrong port.
const NOT_FOR_CLIENTS: &[u8] = b"-ERR this is a node's peer port, which is only for other nodes; \
                                 connect to its Redis port (`resp_listen`)\r\n";

/// What an accepted dialer came for.
enum Purpose {
    Peer {
        node: NodeId,
        boot: u64,
        cluster: Option<u64>,
        lane: Lane,
    },
    Snapshot {
        node: NodeId,
        boot: u64,
    },
    Pair {
        node: NodeId,
        client: ClientId,
        joins: bool,
    },
    Services {
        node: NodeId,
    },
    /// A caller waits for each of our answers, the welcome included, before it asks.
    Call {
        node: Option<NodeId>,
        asked_after: Uptime,
    },
}

impl Purpose {
    fn node(&self) -> Option<NodeId> {
        match *self {
            Purpose::Peer { node, .. }
            | Purpose::Snapshot { node, .. }
            | Purpose::Services { node }
            | Purpose::Pair { node, .. } => Some(node),
            Purpose::Call { .. } => None,
        }
    }
}

impl Endpoint {
    /// Starts accepting connections. Call it once.
    pub fn serve(
        &self,
        listener: std::net::TcpListener,
        handler: Arc<dyn Handler>,
    ) -> io::Result<()> {
        prepare_listener(&listener)?;
        assert!(self.0.handler.set(handler.clone()).is_ok(), "an endpoint serves once");
        let early: Vec<ClientId> = self.0.clients.read().by_client.keys().copied().collect();
        early.into_iter().for_each(|client| handler.client_connected(client));
        self.0.pool.spawn(accept_all(self.clone(), listener));
        Ok(())
    }

    /// Lets links use QUIC, through a UDP socket at `address`. Peers send to the address that they
    /// dial, so it should be the listener's. Call it once.
    pub fn serve_quic(&self, address: SocketAddr, when: UseQuic) -> io::Result<()> {
        if when != UseQuic::Never {
            let _inside = self.0.pool.pick().runtime().enter();
            let port = Port::open(&UdpSocket::bind(address)?, when)?;
            let is_first = self.0.dialer.quic_port.set(port).is_ok();
            assert!(is_first, "an endpoint has one port");
        }
        Ok(())
    }
}

async fn accept_all(endpoint: Endpoint, listener: std::net::TcpListener) {
    let listener = TcpListener::from_std(listener).expect("the listener is non-blocking");
    let handshakes = Unauthenticated::new("peer", SocketLimits::of_this_process().handshakes);
    let pool = &endpoint.0.pool;
    let limiters: Vec<_> = pool.threads().iter().map(FairnessLimiter::start).collect();
    let warnings = Arc::new(LogLimiter::default());
    loop {
        let (tcp, address) = accept_next(&listener).await;
        let mut permit = handshakes.admit(address.ip()).await;
        let (endpoint, number) = (endpoint.clone(), pool.pick_number());
        let (thread, limiter) = (pool.threads()[number].clone(), limiters[number].clone());
        let warnings = warnings.clone();
        thread.clone().spawn(async move {
            let outcome = async {
                let handshake = limiter.in_turns(handshake(&endpoint, tcp));
                let handshake = permit.unless_evicted(timeout(HANDSHAKE_TIMEOUT, handshake));
                let (stream, purpose) = handshake.await.ok_or(Error::TimedOut)???;
                drop(permit);
                serve(&endpoint, thread, stream, purpose).await
            };
            match outcome.await {
                Ok(()) | Err(Error::Closed | Error::Refused(Refusal::Starting)) => {}
                Err(error @ (Error::Io(_) | Error::TimedOut)) => {
                    tracing::debug!(%address, %error, "lost a dialer")
                }
                Err(error) => {
                    if let Some(left_out) = warnings.admit(Instant::now()) {
                        tracing::warn!(%address, %error, left_out, "turned a dialer away")
                    }
                }
            }
        });
    }
}

/// What a dialer says before it is answered.
pub(crate) struct Greeting {
    pub preamble: Preamble,
    /// Not decoded, since it may be of another version.
    pub hello: Bytes,
}

pub(crate) async fn greet(
    tcp: std::net::TcpStream,
    security: &Security,
    traffic: Arc<Traffic>,
) -> Result<(Stream, Greeting), Error> {
    let mut tcp = TcpStream::from_std(tcp)?;
    let mut preamble = [0; Preamble::BYTES];
    tcp.read_exact(&mut preamble).await?;
    let Ok(preamble) = Preamble::decode(preamble) else {
        tcp.write_all(NOT_FOR_CLIENTS).await?;
        tcp.shutdown().await?;
        // Closing with input unread would reset the connection, and might take the answer with it.
        _ = tcp.read(&mut vec![0; MAX_HELLO_BYTES]).await;
        return Err(Error::NotOnetrip);
    };
    let socket = match &security.tls {
        Some(tls) => tls.accept_peer(tcp).await?,
        None => Socket::Plain(tcp),
    };
    let mut stream = Stream::new(
        socket,
        TrafficCounter { traffic, lane: preamble.lane, region: preamble.region },
    );
    let hello = stream.recv().await?;
    Ok((stream, Greeting { preamble, hello }))
}

async fn handshake(
    endpoint: &Endpoint,
    tcp: std::net::TcpStream,
) -> Result<(Stream, Purpose), Error> {
    let (mut stream, Greeting { preamble, hello }) =
        greet(tcp, &endpoint.0.security, endpoint.dialer().traffic).await?;
    let required = endpoint.0.dialer.required_version.load(Ordering::Acquire);
    let purpose = match preamble.check_version(required) {
        Ok(()) => admit(endpoint, preamble, codec::decode(&hello)?),
        Err(refusal) => Err(refusal),
    };
    let node = purpose.as_ref().ok().and_then(Purpose::node);
    let receipt = node.and_then(|node| endpoint.receipts().for_peer(node));
    node.inspect(|&node| stream.set_peer(node, endpoint.receipts().clone()));
    stream.compressor = endpoint.0.dialer.compressor_to(preamble.region);
    stream.carrier = endpoint.0.dialer.carrier_for(&stream, false);
    let answer: Answer = match &purpose {
        Ok(_) => Ok(Welcome { from: endpoint.identity(), client: endpoint.client_id(), receipt }),
        Err(refusal) => Err(refusal.clone()),
    };
    let mut answer = codec::encode(&answer).to_vec();
    // Or a reverted leader would send its entries before anything had shown it its freeze.
    if let Some(clock) = endpoint.receipts().timekeeper().filter(|_| node.is_some())
        && preamble.newest_version >= wire_version(Version::V0_7)
    {
        codec::encode_into(&clock.show(), &mut answer);
    }
    stream.send(&answer).await?;
    Ok((stream, purpose?))
}

fn admit(endpoint: &Endpoint, preamble: Preamble, hello: Hello) -> Result<Purpose, Refusal> {
    let own = endpoint.identity();
    check_cluster(endpoint, hello.cluster)?;
    if let Some(expected) = hello.target.filter(|&node| node != own.node) {
        return Err(Refusal::OtherNode { expected, found: own.node });
    }
    if !endpoint.0.security.is_member(hello.credentials.secret.as_ref()) {
        return Err(Refusal::NotMember);
    }
    let node = hello.credentials.node.map(|(node, _)| node);
    // The services let a removed node return its pops' elements, and do nothing else for it.
    check_not_removed(endpoint, node.filter(|_| preamble.lane != SERVICES_LANE))?;
    match (preamble.message_lane(), hello.credentials.node, hello.client) {
        // The client may be of an earlier cluster at this address. It would judge our answers by
        // that cluster's terms and commit indexes.
        (Some(Lane::Client), ..) if own.cluster.is_none() => Err(Refusal::Starting),
        (Some(Lane::Client), ..) if endpoint.0.own_client.get().is_none() => Err(Refusal::Starting),
        (Some(Lane::Client), Some((node, _)), Some(client)) => {
            Ok(Purpose::Pair { node, client, joins: hello.joins_pair })
        }
        (Some(Lane::Client), ..) => Err(Refusal::WrongLane),
        (Some(Lane::Snapshot), Some((node, boot)), _) => Ok(Purpose::Snapshot { node, boot }),
        (Some(lane), Some((node, boot)), _) => {
            Ok(Purpose::Peer { node, boot, cluster: hello.cluster, lane })
        }
        (None, Some((node, _)), _) if preamble.lane == SERVICES_LANE => {
            Ok(Purpose::Services { node })
        }
        _ if preamble.lane == ADMIN_LANE => Ok(Purpose::Call { node, asked_after: Uptime::now() }),
        _ => Err(Refusal::WrongLane),
    }
}

/// Passes if either side has yet to learn its cluster.
fn check_cluster(endpoint: &Endpoint, dialers: Option<u64>) -> Result<(), Refusal> {
    match (dialers, endpoint.identity().cluster) {
        (Some(expected), Some(found)) if expected != found => {
            Err(Refusal::OtherCluster { expected, found })
        }
        _ => Ok(()),
    }
}

fn check_not_removed(endpoint: &Endpoint, dialer: Option<NodeId>) -> Result<(), Refusal> {
    match dialer {
        Some(node) if endpoint.is_removed(node) => Err(Refusal::Removed),
        _ => Ok(()),
    }
}

async fn serve(
    endpoint: &Endpoint,
    thread: IoThread,
    mut stream: Stream,
    purpose: Purpose,
) -> Result<(), Error> {
    let handler = endpoint.0.handler.get().expect("set before accepting");
    stream.limit = MAX_FRAME_BYTES;
    match purpose {
        Purpose::Peer { node, boot, cluster, lane } => {
            let nothing_to_say = Link::new(0).add_writer(thread);
            let outcome = connection::run(stream, lane, &nothing_to_say, |frame| {
                // We may have learned our cluster since the hello.
                check_cluster(endpoint, cluster)?;
                check_not_removed(endpoint, Some(node))?;
                let frame = frame.filtered(|shard, message| {
                    if shard == NODE_CHANNEL {
                        handler.node_message(node, Bytes::copy_from_slice(message));
                    }
                    shard != NODE_CHANNEL
                });
                if frame.size_bytes() > 0 && !endpoint.is_refused((node, boot)) {
                    handler.peer_frame(node, lane, frame);
                }
                Ok(())
            })
            .await;
            // A node that had no cluster hangs up as soon as it has one, and that is no end of it.
            if lane == Lane::Control && cluster.is_some() {
                handler.peer_hung_up(node);
            }
            outcome
        }
        Purpose::Snapshot { node, boot } => {
            if !endpoint.is_refused((node, boot)) {
                handler.stream(node, stream).await;
            }
            Ok(())
        }
        Purpose::Pair { node, client, joins } => {
            let pair = if joins {
                endpoint.find_pair(node, client).ok_or(Error::Closed)?
            } else {
                endpoint.begin_pair(node, client)
            };
            pair.run(thread, stream).await
        }
        Purpose::Services { node } => {
            handler.services(node, stream).await;
            Ok(())
        }
        Purpose::Call { node, mut asked_after } => loop {
            let request = stream.recv().await?;
            check_not_removed(endpoint, node)?;
            let answer = handler.call(request, asked_after).await;
            asked_after = Uptime::now();
            stream.send(&answer).await?;
        },
    }
}
