//! Making connections, and keeping a link connected.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onetrip_protocol::codec;
use onetrip_protocol::geography::Slack;
use onetrip_protocol::ids::{NodeId, Region};
use onetrip_protocol::message::Lane;
use parking_lot::RwLock;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::frame::MAX_FRAME_BYTES;
use crate::hello::{ADMIN_LANE, Answer, Credentials, Hello};
use crate::traffic::{Meter, Traffic};
use crate::{
    ClientKey, ClientTls, Error, Frame, IoPool, Link, Preamble, Refusal, Secret, Security, Socket, Stream,
    WIRE_VERSION, Welcome, pump, socket,
};

/// Short, because a fresh attempt gets through sooner after a cut than the kernel's own retries.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const DEFAULT_QUEUE_BYTES: usize = 64 << 20;
const FIRST_REDIAL: Duration = Duration::from_millis(20);
const SLOWEST_REDIAL: Duration = Duration::from_millis(250);

/// Who we are to the nodes that we dial.
#[derive(Clone)]
pub struct Dialer {
    hello: Hello,
    region: Option<Region>,
    tls: Option<ClientTls>,
    pub(crate) traffic: Arc<Traffic>,
    /// A program outside the cluster knows of none.
    pub(crate) slack: Arc<RwLock<Slack>>,
    /// The most that waits on a log link. Other lanes get a part of it.
    pub(crate) queue_bytes: usize,
}

/// What the dialing end hears from a link. Called on IO threads, so it must not block.
pub trait LinkEvents: Send + Sync + 'static {
    /// The link is up, for the first time or again. What was sent before may have been lost.
    fn connected(&self, node: NodeId);
    fn frame(&self, node: NodeId, frame: Frame);
    /// The link keeps dialing all the same.
    fn refused(&self, _node: NodeId, _why: &Refusal) {}
}

impl Dialer {
    /// One of the cluster's nodes. Until it has joined it lacks an id, and can only make calls.
    pub fn member(cluster: Option<u64>, node: Option<NodeId>, region: Region, security: &Security) -> Dialer {
        Dialer::for_node(cluster, node.map(|node| (node, 0)), region, security)
    }

    pub(crate) fn for_node(
        cluster: Option<u64>,
        node: Option<(NodeId, u64)>,
        region: Region,
        security: &Security,
    ) -> Dialer {
        let credentials = Credentials::Member { node, secret: security.cluster_secret.clone() };
        Dialer {
            hello: Hello { cluster, target: None, credentials, client: None },
            region: Some(region),
            tls: security.tls.as_ref().map(|tls| tls.dialing.clone()),
            traffic: Arc::default(),
            slack: Arc::default(),
            queue_bytes: DEFAULT_QUEUE_BYTES,
        }
    }

    pub(crate) fn queue_bound_bytes(&self, lane: Lane) -> usize {
        match lane {
            Lane::Control => self.queue_bytes / 8,
            Lane::Client => self.queue_bytes / 2,
            Lane::Log | Lane::Recovery | Lane::Snapshot => self.queue_bytes,
        }
    }

    /// A program outside the cluster, with a user's name and password if the cluster wants them.
    pub fn user(login: Option<(String, Secret)>, tls: Option<ClientTls>) -> Dialer {
        let credentials =
            login.map_or(Credentials::Anonymous, |(name, password)| Credentials::User { name, password });
        let hello = Hello { cluster: None, target: None, credentials, client: None };
        Dialer {
            hello,
            region: None,
            tls,
            traffic: Arc::default(),
            slack: Arc::default(),
            queue_bytes: DEFAULT_QUEUE_BYTES,
        }
    }

    /// From now on dials only nodes of `cluster`, and from `region`.
    pub fn settled(mut self, cluster: u64, region: Region) -> Dialer {
        (self.hello.cluster, self.region) = (Some(cluster), Some(region));
        self
    }

    /// Needed for the client lane.
    pub fn with_client_key(mut self, key: ClientKey) -> Dialer {
        self.hello.client = Some(key);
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
        let mut tcp = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
        socket::tune(&tcp);
        let handshake = async {
            tcp.write_all(&Preamble { version: WIRE_VERSION, lane, region: self.region }.encode()).await?;
            let socket = match &self.tls {
                Some(tls) => tls.connect(tcp).await?,
                None => Socket::Plain(tcp),
            };
            let mut stream = Stream::new(socket, Meter { traffic: self.traffic.clone(), lane, region: None });
            stream.send(&codec::encode(&Hello { target, ..self.hello.clone() })).await?;
            let welcome = codec::decode::<Answer>(&stream.recv().await?)??;
            stream.limit = MAX_FRAME_BYTES;
            stream.meter.region = Some(welcome.from.region);
            Ok((stream, welcome))
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    /// A link on the client lane that stays connected until it is closed.
    pub fn client_link(
        &self,
        node: NodeId,
        address: &str,
        pool: &IoPool,
        events: Arc<dyn LinkEvents>,
    ) -> Link {
        self.link(
            Route { node, address: address.to_owned(), lane: Lane::Client, eager: true },
            pool,
            Some(events),
        )
    }

    pub(crate) fn link(&self, route: Route, pool: &IoPool, events: Option<Arc<dyn LinkEvents>>) -> Link {
        let link = Link::new(pool.pick().clone(), self.queue_bound_bytes(route.lane));
        link.thread().spawn(self.clone().keep_connected(route, link.clone(), events));
        link
    }

    async fn keep_connected(self, route: Route, link: Link, events: Option<Arc<dyn LinkEvents>>) {
        let Route { node, address, lane, eager } = route;
        let mut delay = FIRST_REDIAL;
        let mut reported = String::new();
        while !link.is_closed() && (eager || poll_fn(|cx| link.poll_queued(cx, 0)).await) {
            let outcome = async {
                let (stream, welcome) = self.open(&address, Some(node), lane as u8).await?;
                delay = FIRST_REDIAL;
                if !std::mem::take(&mut reported).is_empty() {
                    tracing::debug!(node, address, ?lane, "link is up again");
                }
                link.mark_connected();
                events.iter().for_each(|events| events.connected(node));
                let has_slack = || {
                    lane == Lane::Client
                        && self.slack.read().requests_to.iter().any(|slack| slack == welcome.from.region)
                };
                pump::run(stream, lane, &link, has_slack, |frame| {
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
            if reported != error.to_string() {
                reported = error.to_string();
                match (lane, &error) {
                    (Lane::Control, _) | (_, Error::Refused(_) | Error::BadChecksum) => {
                        tracing::warn!(node, address, ?lane, %error, "link is down");
                    }
                    _ => tracing::debug!(node, address, ?lane, %error, "link is down"),
                }
            }
            tokio::time::sleep(delay).await;
            delay = (delay * 2).min(SLOWEST_REDIAL);
        }
    }
}

pub(crate) struct Route {
    pub node: NodeId,
    pub address: String,
    pub lane: Lane,
    /// Whether to connect before there is anything to send.
    pub eager: bool,
}
