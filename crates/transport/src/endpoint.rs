//! One node's end of all its connections.
//!
//! For each peer, a node dials one link on the control lane, one on the recovery lane, and several
//! on the log lane. These carry messages one way only, and the peer dials its own for the other
//! way. The client lane is different: see [`crate::pair`]. Whatever arrives goes to the node's
//! [`Handler`].

use std::pin::Pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::HashMap;
use onetrip_pacing::Uptime;
use onetrip_protocol::ids::{ClientId, NodeId, Region, ShardId};
use onetrip_protocol::message::Lane;
use onetrip_protocol::node::{ClusterMap, Member, MemberState};
use onetrip_protocol::version::Version;
use parking_lot::RwLock;
use tokio::sync::watch;

use crate::dial::Route;
use crate::hello::wire_version;
use crate::{
    Batch, Dialer, Error, Frame, IoPool, Link, LinkEvents, Losses, NodeIdentity, Receipts, Refusal,
    Security, Stream, TrafficReport,
};

/// A future that a trait's method can return, and that can move to another thread.
pub type BoxFuture<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// One lost packet slows a connection for seconds, so on a long and lossy path one can't carry a
/// busy log. The shards are spread over several.
const LOG_STRIPES: usize = 4;
const PEER_LANES: [Lane; 2 + LOG_STRIPES] = {
    let mut lanes = [Lane::Log; _];
    (lanes[0], lanes[1]) = (Lane::Control, Lane::Recovery);
    lanes
};

/// Which of a lane's connections carries the shard's messages, and so keeps them in order.
pub fn stripe(lane: Lane, shard: ShardId) -> usize {
    if lane == Lane::Log { usize::from(shard) % LOG_STRIPES } else { 0 }
}

/// Another node that this one keeps links to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    /// Its id.
    pub node: NodeId,
    /// Its region.
    pub region: Region,
    /// The `host:port` of its peer port.
    pub address: String,
    /// If so, its lanes are connected in advance, so that a new leader need not wait for a
    /// handshake. Otherwise each is connected when first used.
    pub shares_shards: bool,
}

/// What a node does with all that arrives. Called on IO threads, so nothing here may block.
pub trait Handler: Send + Sync + 'static {
    /// Messages from another node's replicas have arrived. The sender has been checked to be
    /// `from`.
    fn peer_frame(&self, from: NodeId, lane: Lane, frame: Frame);
    /// An item that another node sent on [`NODE_CHANNEL`](crate::NODE_CHANNEL). Frames arrive
    /// without these.
    fn node_message(&self, _from: NodeId, _message: Bytes) {}
    /// The control link to `node` is up, for the first time or again.
    fn peer_connected(&self, _node: NodeId) {}
    /// The control link from `node` has ended.
    fn peer_hung_up(&self, _node: NodeId) {}
    /// Our control link has found no process at the address of `node`. The link keeps dialing.
    fn peer_absent(&self, _node: NodeId) {}
    /// `node` has turned our control link away. The link keeps dialing.
    fn peer_refused(&self, _node: NodeId, _why: Refusal) {}
    /// Messages from a node's client. Only the items for
    /// [`Addressee::Node`](crate::Addressee::Node) are for the handler.
    fn client_frame(&self, from: ClientId, frame: Frame);
    /// From now on [`Endpoint::send_to_client`] reaches it.
    fn client_connected(&self, client: ClientId);
    /// The other end of an [`Endpoint::open_stream`].
    fn stream(&self, from: NodeId, stream: Stream) -> BoxFuture<()>;
    /// The other end of an [`Endpoint::open_services`].
    fn services(&self, _from: NodeId, _stream: Stream) -> BoxFuture<()> {
        Box::pin(async {})
    }
    /// Answers a call on the admin lane, which cannot have been sent before `asked_after`.
    fn call(&self, request: Bytes, asked_after: Uptime) -> BoxFuture<Bytes>;
}

/// Cheap to clone. Sending works from any thread, never blocks, and may lose messages.
#[derive(Clone)]
pub struct Endpoint(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    identity: NodeIdentity,
    cluster: OnceLock<u64>,
    refused: RwLock<Vec<(NodeId, u64)>>,
    removed: watch::Sender<Vec<NodeId>>,
    pub security: Security,
    pub dialer: Dialer,
    pub pool: IoPool,
    pub handler: OnceLock<Arc<dyn Handler>>,
    peers: RwLock<HashMap<NodeId, (Peer, [Link; PEER_LANES.len()])>>,
    pub clients: RwLock<ClientLinks>,
    pub client_id: ClientId,
    pub own_client: OnceLock<Arc<dyn LinkEvents>>,
}

struct ControlEvents(Endpoint);

impl LinkEvents for ControlEvents {
    fn connected(&self, node: NodeId) {
        self.0.0.handler.get().inspect(|handler| handler.peer_connected(node));
    }

    fn frame(&self, _node: NodeId, _frame: Frame) {}

    fn absent(&self, node: NodeId) {
        self.0.0.handler.get().inspect(|handler| handler.peer_absent(node));
    }

    fn refused(&self, node: NodeId, why: &Refusal) {
        self.0.0.handler.get().inspect(|handler| handler.peer_refused(node, why.clone()));
    }
}

impl Endpoint {
    /// The node's certificates, if it has any.
    pub fn tls(&self) -> Option<&crate::NodeTls> {
        self.0.security.tls.as_ref()
    }

    /// An endpoint with no links yet.
    pub fn new(
        identity: NodeIdentity,
        security: Security,
        pool: IoPool,
        queues: crate::QueueBounds,
    ) -> Endpoint {
        let NodeIdentity { cluster, node, region, boot } = identity;
        let mut dialer = Dialer::for_node(cluster, Some((node, boot)), region, &security);
        dialer.queues = queues;
        Endpoint(Arc::new(Shared {
            identity,
            cluster: cluster.map_or_else(OnceLock::new, OnceLock::from),
            refused: RwLock::default(),
            removed: watch::Sender::default(),
            dialer,
            security,
            pool,
            handler: OnceLock::new(),
            peers: RwLock::default(),
            clients: RwLock::default(),
            client_id: rand::random(),
            own_client: OnceLock::new(),
        }))
    }

    /// Who this node is. Its cluster is known from the first map on.
    pub fn identity(&self) -> NodeIdentity {
        NodeIdentity { cluster: self.0.cluster.get().copied(), ..self.0.identity }
    }

    /// What its links show the peers, and what is done with theirs.
    pub fn receipts(&self) -> &Arc<Receipts> {
        &self.0.dialer.receipts
    }

    /// The threads that run its connections.
    pub fn pool(&self) -> &IoPool {
        &self.0.pool
    }

    /// Dials as this node, and counts towards its traffic.
    pub fn dialer(&self) -> Dialer {
        match self.0.cluster.get() {
            Some(&cluster) => self.0.dialer.clone().for_cluster(cluster, self.0.identity.region),
            None => self.0.dialer.clone(),
        }
    }

    /// Takes the cluster's id and its nodes from `map`.
    pub fn set_map(&self, map: &ClusterMap) {
        if self.0.cluster.set(map.cluster).is_ok() {
            // Links made without a cluster id may lead to another cluster. Dial again, and find
            // out.
            self.set_peers(&[]);
        }
        let partners: Vec<NodeId> = map
            .shards_of(self.0.identity.node)
            .flat_map(|shard| map.owners(shard))
            .copied()
            .collect();
        let peer = |member: &Member| Peer {
            node: member.id,
            region: member.region,
            address: member.address.clone(),
            shares_shards: partners.contains(&member.id),
        };
        self.set_peers(&map.present().map(peer).collect::<Vec<_>>());
        let removed = map.nodes.iter().filter(|node| node.state == MemberState::Removed);
        self.0.removed.send_replace(removed.map(|node| node.id).collect());
    }

    /// Whether `node` has been removed from the cluster.
    pub fn is_removed(&self, node: NodeId) -> bool {
        self.0.removed.borrow().contains(&node)
    }

    /// Ends once `node` has been removed from the cluster. It then hears of no more changes of
    /// users, so it must be given no more data.
    pub async fn removal_of(&self, node: NodeId) {
        _ = self.0.removed.subscribe().wait_for(|removed| removed.contains(&node)).await;
    }

    /// From now on no connection is made, in either direction, with a program before `version`.
    pub fn require_version(&self, version: Version) {
        self.0.dialer.required_version.fetch_max(wire_version(version), Ordering::AcqRel);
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
            let eager = peer.shares_shards && peer.node != self.0.identity.node;
            let route =
                |lane| Route { node: peer.node, address: peer.address.clone(), lane, eager };
            let events =
                |lane| (lane == Lane::Control).then(|| Arc::new(ControlEvents(self.clone())) as _);
            let links = || {
                PEER_LANES.map(|lane| self.dialer().link(route(lane), &self.0.pool, events(lane)))
            };
            peers.entry(peer.node).or_insert_with(|| (peer.clone(), links()));
        }
    }

    /// Queues `batch` on the control, log or recovery lane. Its shards must share a [`stripe`].
    /// False if it was dropped.
    pub fn send(&self, to: NodeId, lane: Lane, batch: &Batch) -> bool {
        let first =
            PEER_LANES.iter().position(|&known| known == lane).expect("not a lane between nodes");
        let link = first + batch.first_shard().map_or(0, |shard| stripe(lane, shard));
        self.0.peers.read().get(&to).is_some_and(|(_, links)| links[link].send(batch))
    }

    /// False if it was dropped.
    pub fn send_to_client(&self, to: ClientId, batch: &Batch) -> bool {
        self.0.clients.read().by_client.get(&to).is_some_and(|link| link.send_answers(batch))
    }

    /// Sends to every connected client.
    pub fn broadcast(&self, batch: &Batch) {
        for link in self.0.clients.read().by_client.values() {
            link.send(batch);
        }
    }

    /// A new connection on the snapshot lane.
    pub async fn open_stream(&self, to: NodeId) -> Result<Stream, Error> {
        Ok(self.dialer().open(&self.address(to)?, Some(to), Lane::Snapshot as u8).await?.0)
    }

    /// A new connection for pub/sub, blocking pops and stale reads. A node that is no longer a peer
    /// is reached only if its `last_address` is given.
    pub async fn open_services(
        &self,
        to: NodeId,
        last_address: Option<&str>,
    ) -> Result<Stream, Error> {
        let address =
            self.address(to).or_else(|error| last_address.map(Into::into).ok_or(error))?;
        Ok(self.dialer().open(&address, Some(to), crate::hello::SERVICES_LANE).await?.0)
    }

    /// Sends one request on the admin lane and waits for its answer, for a minute at most.
    pub async fn call(&self, to: NodeId, request: &[u8]) -> Result<Bytes, Error> {
        self.dialer().call_node(&self.address(to)?, Some(to), request).await
    }

    /// A connection on the admin lane for many calls, one at a time. It ends after a minute without
    /// any.
    pub async fn open_calls(&self, to: NodeId) -> Result<Stream, Error> {
        Ok(self.dialer().open(&self.address(to)?, Some(to), crate::hello::ADMIN_LANE).await?.0)
    }

    /// What this node has sent since it started.
    pub fn traffic(&self) -> TrafficReport {
        self.0.dialer.traffic.report(self.0.identity.region)
    }

    /// The bytes that it has sent to `region`, in the order of [`TrafficReport::LANE_NAMES`].
    pub fn sent_to(&self, region: Region) -> [u64; TrafficReport::LANE_NAMES.len()] {
        self.0.dialer.traffic.sent_to(region)
    }

    /// How its packets have fared on the way to each peer that it has had a connection with.
    pub fn losses(&self) -> Vec<(NodeId, Losses)> {
        self.0.dialer.traffic.losses()
    }

    pub(crate) fn shares_shards_with(&self, node: NodeId) -> bool {
        self.0.peers.read().get(&node).is_some_and(|(peer, _)| peer.shares_shards)
    }

    fn address(&self, node: NodeId) -> Result<String, Error> {
        self.0
            .peers
            .read()
            .get(&node)
            .map(|(peer, _)| peer.address.clone())
            .ok_or(Error::UnknownNode(node))
    }

    /// A client that dials again has given up on its old connection, so the new one takes its
    /// place.
    pub(crate) fn add_client(&self, client: ClientId, link: Link) {
        let old = self.0.clients.write().by_client.insert(client, link);
        old.iter().for_each(Link::close);
        if let Some(handler) = self.0.handler.get() {
            handler.client_connected(client);
        }
    }

    pub(crate) fn remove_client(&self, client: ClientId, link: &Link) {
        let clients = &mut self.0.clients.write().by_client;
        if clients.get(&client).is_some_and(|current| current.is_same(link)) {
            clients.remove(&client);
        }
    }
}

/// The links that are up on the client lane.
#[derive(Default)]
pub(crate) struct ClientLinks {
    pub by_client: HashMap<ClientId, Link>,
    /// The same by their nodes, this one included.
    pub by_node: HashMap<NodeId, (ClientId, Link)>,
}
