//! Making connections, and keeping a link connected.
//!
//! A link dials again whenever its connection fails, with a short exponential backoff, until it is
//! closed. Its senders notice only that some messages were lost.

use std::future::poll_fn;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{ClientId, NodeId, Region};
use onetrip_protocol::message::Lane;
use onetrip_protocol::version::Version;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::compression::{Compression, Compressor};
use crate::frame::MAX_FRAME_BYTES;
use crate::hello::{ADMIN_LANE, Answer, Credentials, Hello, wire_version};
use crate::link::Writer;
use crate::quic::{Carrier, Port, Quic};
use crate::traffic::{Traffic, TrafficCounter};
use crate::{
    ClientTls, Connector, Error, Frame, IoPool, Link, Preamble, Receipts, Refusal, Security,
    Socket, Stream, WIRE_VERSION, Welcome, connection,
};

/// Short, because a fresh attempt gets through sooner after a cut than the kernel's own retries.
const CONNECTOR: Connector = Connector { timeout: Duration::from_secs(1), expects_burst: true };
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const DEFAULT_QUEUE_BYTES: usize = 64 << 20;
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const LONGEST_BACKOFF: Duration = Duration::from_millis(250);

/// Who we are to the nodes that we dial.
#[derive(Clone)]
pub struct Dialer {
    hello: Hello,
    region: Option<Region>,
    tls: Option<ClientTls>,
    compression: Compression,
    /// The oldest wire version that a peer may have as its newest. All clones share it.
    pub(crate) required_version: Arc<AtomicU8>,
    pub(crate) traffic: Arc<Traffic>,
    pub(crate) quic_port: Arc<OnceLock<Arc<Port>>>,
    pub(crate) receipts: Arc<Receipts>,
    pub(crate) queues: QueueBounds,
}

/// The most that waits to be sent on one link.
#[derive(Clone, Copy, Debug)]
pub struct QueueBounds {
    /// For the lanes that only the replicas of one shard use among themselves.
    pub entries_bytes: usize,
    /// The lanes that lead to every node each get a part of this.
    pub other_bytes: usize,
}

impl Default for QueueBounds {
    fn default() -> QueueBounds {
        QueueBounds { entries_bytes: DEFAULT_QUEUE_BYTES, other_bytes: DEFAULT_QUEUE_BYTES }
    }
}

/// What the dialing end hears from a link. Called on IO threads, so it must not block.
pub trait LinkEvents: Send + Sync + 'static {
    /// The link is up, for the first time or again. What was sent before may have been lost.
    fn connected(&self, node: NodeId);
    /// Only a node's own client is told of this.
    fn disconnected(&self, _node: NodeId) {}
    /// A frame has arrived from `node`.
    fn frame(&self, node: NodeId, frame: Frame);
    /// The link keeps dialing all the same.
    fn refused(&self, _node: NodeId, _why: &Refusal) {}
    /// A dial has found no process at the address of `node`.
    fn absent(&self, _node: NodeId) {}
}

impl Dialer {
    /// One of the cluster's nodes. Until it has joined it lacks an id, and can only make calls.
    pub fn member(
        cluster: Option<u64>,
        node: Option<NodeId>,
        region: Region,
        security: &Security,
    ) -> Dialer {
        Dialer::for_node(cluster, node.map(|node| (node, 0)), region, security)
    }

    pub(crate) fn for_node(
        cluster: Option<u64>,
        node: Option<(NodeId, u64)>,
        region: Region,
        security: &Security,
    ) -> Dialer {
        let credentials = Credentials { node, secret: security.cluster_secret.clone() };
        Dialer {
            hello: Hello::new(cluster, credentials),
            region: Some(region),
            tls: security.tls.as_ref().map(|tls| tls.dialing.clone()),
            compression: security.compression,
            required_version: Arc::new(wire_version(Version::OLDEST).into()),
            traffic: Arc::default(),
            quic_port: Arc::default(),
            receipts: Arc::default(),
            queues: QueueBounds::default(),
        }
    }

    pub(crate) fn queue_bound_bytes(&self, lane: Lane) -> usize {
        match lane {
            Lane::Control => self.queues.other_bytes / 8,
            Lane::Client => self.queues.other_bytes / 2,
            Lane::Log | Lane::Recovery | Lane::Snapshot => self.queues.entries_bytes,
        }
    }

    /// Only bytes between regions cost more than compressing them does.
    pub(crate) fn compressor_to(&self, region: Option<Region>) -> Option<Compressor> {
        Compressor::new(self.compression, &self.required_version).filter(|_| region != self.region)
    }

    /// Within a region a lost packet is soon sent again, so connections there stay on TCP.
    pub(crate) fn carrier_for(&self, stream: &Stream, has_dialed: bool) -> Option<Box<Carrier>> {
        let (node, _) = stream.peer.as_ref().filter(|_| stream.counter.region != self.region)?;
        let (port, required_version) = (self.quic_port.clone(), self.required_version.clone());
        let (quic, path) = (Quic { port, required_version }, self.traffic.path_to(*node));
        Some(Box::new(Carrier::new(quic, path, has_dialed)))
    }

    /// From now on dials only nodes of `cluster`, and from `region`.
    pub fn for_cluster(mut self, cluster: u64, region: Region) -> Dialer {
        (self.hello.cluster, self.region) = (Some(cluster), Some(region));
        self
    }

    /// Needed for the client lane.
    pub(crate) fn with_client(mut self, client: ClientId) -> Dialer {
        self.hello.client = Some(client);
        self
    }

    /// For a further connection of a [pair](crate::pair) that is connected already.
    pub(crate) fn joining_pair(mut self) -> Dialer {
        self.hello.joins_pair = true;
        self
    }

    /// Sends one request on the admin lane and waits for its answer, for a minute at most.
    pub async fn call(&self, address: &str, request: &[u8]) -> Result<Bytes, Error> {
        self.call_node(address, None, request).await
    }

    pub(crate) async fn call_node(
        &self,
        address: &str,
        target: Option<NodeId>,
        request: &[u8],
    ) -> Result<Bytes, Error> {
        let (mut stream, _) = self.open(address, target, ADMIN_LANE).await?;
        stream.send(request).await?;
        stream.recv().await
    }

    /// Connects and says hello.
    pub async fn open(
        &self,
        address: &str,
        target: Option<NodeId>,
        lane: u8,
    ) -> Result<(Stream, Welcome), Error> {
        let handshake = async |mut tcp: TcpStream| {
            let version = self.required_version.load(Ordering::Acquire);
            let preamble =
                Preamble { version, newest_version: WIRE_VERSION, lane, region: self.region };
            tcp.write_all(&preamble.encode()).await?;
            let socket = match &self.tls {
                Some(tls) => tls.connect(tcp).await?,
                None => Socket::Plain(tcp),
            };
            let mut stream = Stream::new(
                socket,
                TrafficCounter { traffic: self.traffic.clone(), lane, region: None },
            );
            stream.send(&codec::encode(&Hello { target, ..self.hello.clone() })).await?;
            let answer = stream.recv().await?;
            let (answer, stamp) = codec::decode_prefix::<Answer>(&answer)?;
            let welcome = answer?;
            welcome.receipt.inspect(|&receipt| self.receipts.check(welcome.from.node, receipt));
            if let Some(clock) = self.receipts.timekeeper().filter(|_| !stamp.is_empty()) {
                clock.hear(welcome.from.node, codec::decode(stamp)?);
            }
            stream.set_peer(welcome.from.node, self.receipts.clone());
            stream.limit = MAX_FRAME_BYTES;
            stream.counter.region = Some(welcome.from.region);
            stream.compressor = self.compressor_to(stream.counter.region);
            stream.carrier = self.carrier_for(&stream, true);
            Ok((stream, welcome))
        };
        CONNECTOR
            .connect(address, async |tcp| timeout(HANDSHAKE_TIMEOUT, handshake(tcp)).await?)
            .await
    }

    pub(crate) fn link(
        &self,
        route: Route,
        pool: &IoPool,
        events: Option<Arc<dyn LinkEvents>>,
    ) -> Link {
        let (link, thread) = (Link::new(self.queue_bound_bytes(route.lane)), pool.pick());
        thread.spawn(self.clone().keep_connected(route, link.add_writer(thread.clone()), events));
        link
    }

    async fn keep_connected(
        self,
        route: Route,
        writer: Writer,
        events: Option<Arc<dyn LinkEvents>>,
    ) {
        let Route { node, address, lane, eager } = route;
        let (link, mut backoff) = (&writer.link, Backoff::new());
        while !link.is_closed() && (eager || poll_fn(|cx| writer.poll_queued(cx)).await) {
            let outcome = async {
                let opened = self.open(&address, Some(node), lane as u8).await;
                if opened.as_ref().is_err_and(Error::is_nobody_there) {
                    events.iter().for_each(|events| events.absent(node));
                }
                let (mut stream, _) = opened?;
                stream.expects_bursts = eager;
                backoff.note_connected();
                link.mark_connected();
                events.iter().for_each(|events| events.connected(node));
                connection::run(stream, lane, &writer, |frame| {
                    if let Some(events) = &events {
                        events.frame(node, frame);
                    }
                    Ok(())
                })
                .await
            };
            let Err(error) = outcome.await else { return };
            link.mark_disconnected();
            if let (Some(events), Error::Refused(why)) = (&events, &error) {
                events.refused(node, why);
            }
            backoff.pause(node, &address, lane, &error).await;
        }
    }
}

/// Spaces out the attempts to make one connection, and reports each new reason for failing once.
pub(crate) struct Backoff {
    delay: Duration,
    reported: String,
}

impl Backoff {
    pub fn new() -> Backoff {
        Backoff { delay: FIRST_BACKOFF, reported: String::new() }
    }

    pub fn note_connected(&mut self) {
        *self = Backoff::new();
    }

    pub async fn pause(&mut self, node: NodeId, address: &str, lane: Lane, error: &Error) {
        if self.reported != error.to_string() {
            self.reported = error.to_string();
            let is_notable = match error {
                Error::Refused(Refusal::Starting) => false,
                Error::Refused(_) | Error::BadChecksum => true,
                _ => lane == Lane::Control,
            };
            if is_notable {
                tracing::warn!(node, address, ?lane, %error, "link is down");
            } else {
                tracing::debug!(node, address, ?lane, %error, "link is down");
            }
        }
        tokio::time::sleep(self.delay).await;
        self.delay = (self.delay * 2).min(LONGEST_BACKOFF);
    }
}

pub(crate) struct Route {
    pub node: NodeId,
    pub address: String,
    pub lane: Lane,
    /// Whether to connect before there is anything to send.
    pub eager: bool,
}
