//! One node's end of all its connections.

use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::HashMap;
use onetrip_protocol::geography::Slack;
use onetrip_protocol::ids::{ClientId, NodeId, Region, ShardId};
use onetrip_protocol::message::Lane;
use onetrip_protocol::node::{ClusterMap, Member};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::dial::Route;
use crate::{
    Access, Batch, Dialer, Error, Frame, IoPool, Link, LinkEvents, NODE_CHANNEL, Refusal, Security, Stream,
    TrafficReport, listen, pump,
};

pub type BoxFuture<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// One lost packet slows a connection for seconds, so on a long and lossy path one can't carry a busy
/// log. The shards are spread over several.
const LOG_STRANDS: usize = 4;
const PEER_LANES: [Lane; 2 + LOG_STRANDS] = {
    let mut lanes = [Lane::Log; _];
    (lanes[0], lanes[1]) = (Lane::Control, Lane::Recovery);
    lanes
};

/// Which of a lane's connections carries the shard's messages, and so keeps them in order.
pub fn strand(lane: Lane, shard: ShardId) -> usize {
    if lane == Lane::Log { usize::from(shard) % LOG_STRANDS } else { 0 }
}

/// Who a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// `None` until it has founded or joined one.
    pub cluster: Option<u64>,
    pub node: NodeId,
    pub region: Region,
    /// Differs each time the node starts.
    pub boot: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub node: NodeId,
    pub region: Region,
    pub address: String,
    /// If so, its lanes are connected in advance, so that a new leader need not wait for a handshake.
    /// Otherwise each is connected when first used.
    pub shares_shards: bool,
}

/// Who made an admin call.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub node: Option<NodeId>,
    pub access: Access,
}

/// What a node does with all that arrives. Called on IO threads, so nothing here may block.
pub trait Handler: Send + Sync + 'static {
    fn peer_frame(&self, from: NodeId, lane: Lane, frame: Frame);
    /// An item that another node sent on [`NODE_CHANNEL`]. Frames arrive without these.
    fn node_message(&self, _from: NodeId, _message: Bytes) {}
    /// The control link to `node` is up, for the first time or again.
    fn peer_connected(&self, _node: NodeId) {}
    /// The control link from `node` has ended.
    fn peer_hung_up(&self, _node: NodeId) {}
    fn peer_refused(&self, _node: NodeId, _why: Refusal) {}
    /// The sender has been checked to be `from`, and to be allowed everything in the frame.
    fn client_frame(&self, from: ClientId, frame: Frame);
    /// From now on [`Endpoint::send_to_client`] reaches it.
    fn client_connected(&self, client: ClientId);
    /// The other end of an [`Endpoint::open_stream`].
    fn stream(&self, from: NodeId, stream: Stream) -> BoxFuture<()>;
    /// Answers a call on the admin lane. Only nodes and admin users get this far.
    fn call(&self, from: Caller, request: Bytes) -> BoxFuture<Bytes>;
}

/// Cheap to clone. Sending works from any thread, never blocks, and may lose messages.
#[derive(Clone)]
pub struct Endpoint(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    membership: Membership,
    cluster: OnceLock<u64>,
    /// What a client is sent first.
    map: RwLock<Batch>,
    pub shards: AtomicU16,
    refused: RwLock<Vec<(NodeId, u64)>>,
    pub security: Security,
    pub dialer: Dialer,
    pub pool: IoPool,
    pub handler: OnceLock<Arc<dyn Handler>>,
    peers: RwLock<HashMap<NodeId, (Peer, [Link; PEER_LANES.len()])>>,
    clients: RwLock<HashMap<ClientId, Link>>,
}

struct ControlEvents(Endpoint);

impl LinkEvents for ControlEvents {
    fn connected(&self, node: NodeId) {
        self.0.0.handler.get().inspect(|handler| handler.peer_connected(node));
    }

    fn frame(&self, _node: NodeId, _frame: Frame) {}

    fn refused(&self, node: NodeId, why: &Refusal) {
        self.0.0.handler.get().inspect(|handler| handler.peer_refused(node, why.clone()));
    }
}

impl Endpoint {
    /// `queue_bytes` is the most that waits on one log link. Other lanes get a part of it.
    pub fn new(membership: Membership, security: Security, pool: IoPool, queue_bytes: usize) -> Endpoint {
        let Membership { cluster, node, region, boot } = membership;
        let mut dialer = Dialer::for_node(cluster, Some((node, boot)), region, &security);
        dialer.queue_bytes = queue_bytes;
        Endpoint(Arc::new(Shared {
            membership,
            cluster: cluster.map_or_else(OnceLock::new, OnceLock::from),
            map: RwLock::default(),
            shards: AtomicU16::new(0),
            refused: RwLock::default(),
            dialer,
            security,
            pool,
            handler: OnceLock::new(),
            peers: RwLock::default(),
            clients: RwLock::default(),
        }))
    }

    pub fn membership(&self) -> Membership {
        Membership { cluster: self.0.cluster.get().copied(), ..self.0.membership }
    }

    pub fn pool(&self) -> &IoPool {
        &self.0.pool
    }

    /// Dials as this node, and counts towards its traffic.
    pub fn dialer(&self) -> Dialer {
        match self.0.cluster.get() {
            Some(&cluster) => self.0.dialer.clone().settled(cluster, self.0.membership.region),
            None => self.0.dialer.clone(),
        }
    }

    /// Starts accepting connections. Call it once.
    pub fn serve(&self, listener: std::net::TcpListener, handler: Arc<dyn Handler>) -> io::Result<()> {
        crate::prepare_listener(&listener)?;
        assert!(self.0.handler.set(handler.clone()).is_ok(), "an endpoint serves once");
        let early: Vec<ClientId> = self.0.clients.read().keys().copied().collect();
        early.into_iter().for_each(|client| handler.client_connected(client));
        self.0.pool.spawn(listen::accept_all(self.clone(), listener));
        Ok(())
    }

    /// Takes the cluster's id and its nodes from `map`, and tells every client of it.
    pub fn set_map(&self, map: &ClusterMap) {
        if self.0.cluster.set(map.cluster).is_ok() {
            // Links made without a cluster id may lead to another cluster. Dial again, and find out.
            self.set_peers(&[]);
        }
        let partners: Vec<NodeId> =
            map.shards_of(self.0.membership.node).flat_map(|shard| map.owners(shard)).copied().collect();
        let peer = |member: &Member| Peer {
            node: member.id,
            region: member.region,
            address: member.address.clone(),
            shares_shards: partners.contains(&member.id),
        };
        self.set_peers(&map.present().map(peer).collect::<Vec<_>>());
        self.0.shards.store(map.shards(), Ordering::Relaxed);
        let announcement = Batch::of(NODE_CHANNEL, map);
        *self.0.map.write() = announcement.clone();
        self.broadcast(&announcement);
    }

    /// Under load, client links to these regions are written less often, and more at a time.
    pub fn set_slack(&self, slack: Slack) {
        *self.0.dialer.slack.write() = slack;
    }

    /// Replaces the list of (node, boot) pairs from which only node messages are accepted.
    pub fn set_refused(&self, boots: Vec<(NodeId, u64)>) {
        *self.0.refused.write() = boots;
    }

    pub(crate) fn is_refused(&self, boot: (NodeId, u64)) -> bool {
        self.0.refused.read().contains(&boot)
    }

    /// Replaces the list of nodes. Links to unchanged ones stay up. This node may be in the list.
    pub fn set_peers(&self, wanted: &[Peer]) {
        let mut peers = self.0.peers.write();
        peers.retain(|_, (peer, links)| {
            let stays = wanted.iter().any(|new| {
                (new.node, &new.address) == (peer.node, &peer.address)
                    && (peer.shares_shards || !new.shares_shards)
            });
            if !stays {
                links.iter().for_each(Link::close);
            }
            stays
        });
        for peer in wanted {
            let eager = peer.shares_shards && peer.node != self.0.membership.node;
            let route = |lane| Route { node: peer.node, address: peer.address.clone(), lane, eager };
            let events = |lane| (lane == Lane::Control).then(|| Arc::new(ControlEvents(self.clone())) as _);
            let links = || PEER_LANES.map(|lane| self.dialer().link(route(lane), &self.0.pool, events(lane)));
            peers.entry(peer.node).or_insert_with(|| (peer.clone(), links()));
        }
    }

    /// Queues `batch` on the control, log or recovery lane. Its shards must share a [`strand`]. False if
    /// it was dropped.
    pub fn send(&self, to: NodeId, lane: Lane, batch: &Batch) -> bool {
        let first = PEER_LANES.iter().position(|&known| known == lane).expect("not a lane between nodes");
        let link = first + batch.first_shard().map_or(0, |shard| strand(lane, shard));
        self.0.peers.read().get(&to).is_some_and(|(_, links)| links[link].send(batch))
    }

    /// False if it was dropped.
    pub fn send_to_client(&self, to: ClientId, batch: &Batch) -> bool {
        self.0.clients.read().get(&to).is_some_and(|link| link.send_answers(batch))
    }

    /// Sends to every connected client.
    pub fn broadcast(&self, batch: &Batch) {
        for link in self.0.clients.read().values() {
            link.send(batch);
        }
    }

    pub fn client_count(&self) -> usize {
        self.0.clients.read().len()
    }

    /// A new connection on the snapshot lane.
    pub async fn open_stream(&self, to: NodeId) -> Result<Stream, Error> {
        Ok(self.dialer().open(&self.address(to)?, Some(to), Lane::Snapshot as u8).await?.0)
    }

    /// Sends one request on the admin lane and waits for its answer, for a minute at most.
    pub async fn call(&self, to: NodeId, request: &[u8]) -> Result<Bytes, Error> {
        self.dialer().call_node(&self.address(to)?, Some(to), request).await
    }

    pub fn traffic(&self) -> TrafficReport {
        self.0.dialer.traffic.report(self.0.membership.region)
    }

    /// Connects a client in this process without a socket, and returns its link to this node.
    pub fn local_link(&self, client: ClientId, events: Arc<dyn LinkEvents>) -> Link {
        let thread = self.0.pool.pick();
        let [requests, answers] =
            [(); 2].map(|()| Link::new(thread.clone(), self.0.dialer.queue_bound_bytes(Lane::Client)));
        let node = self.0.membership.node;
        thread.spawn(pump::run_local(answers.clone(), move |frame| events.frame(node, frame)));
        let (endpoint, link, back) = (self.clone(), requests.clone(), answers.clone());
        thread.spawn(async move {
            let handler = &endpoint.0.handler;
            pump::run_local(link, |frame| {
                _ = handler.get().map(|handler| handler.client_frame(client, frame))
            })
            .await;
            endpoint.remove_client(client, &back);
            back.close();
        });
        self.add_client(client, answers);
        requests
    }

    fn address(&self, node: NodeId) -> Result<String, Error> {
        self.0.peers.read().get(&node).map(|(peer, _)| peer.address.clone()).ok_or(Error::UnknownNode(node))
    }

    /// A client that dials again has given up on its old connection, so the new one takes its place.
    pub(crate) fn add_client(&self, client: ClientId, link: Link) {
        let old = self.0.clients.write().insert(client, link.clone());
        link.send(&self.0.map.read());
        old.iter().for_each(Link::close);
        if let Some(handler) = self.0.handler.get() {
            handler.client_connected(client);
        }
    }

    pub(crate) fn remove_client(&self, client: ClientId, link: &Link) {
        let mut clients = self.0.clients.write();
        if clients.get(&client).is_some_and(|current| current.is_same(link)) {
            clients.remove(&client);
        }
    }
}
