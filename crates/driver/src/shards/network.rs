//! How a client reaches the nodes: over links of its own, or over those of the node that it lives
//! in.

use std::collections::BTreeMap;
use std::sync::Arc;

use onetrip_protocol::client::Outbox;
use onetrip_protocol::forwarding::Forwarding;
use onetrip_protocol::ids::{ClientId, NodeId, Region, ShardId};
use onetrip_protocol::message::ToReplica;
use onetrip_protocol::node::{ClusterMap, Member};
use onetrip_transport::{Access, Addressee, ClientKey, Dialer, Endpoint, IoPool, Link, LinkEvents};
use parking_lot::{Mutex, RwLock};
use tokio::task::AbortHandle;

pub(crate) enum Network {
    Outside { dialer: Box<Dialer>, pool: IoPool, id: ClientId, region: Region, access: Access },
    Hosted(Endpoint),
}

impl Network {
    /// With an identity, and so sessions, of its own. It runs on the caller's runtime.
    pub fn outside(dialer: Dialer, region: Region, access: Access) -> Network {
        let key = ClientKey::random();
        let dialer = Box::new(dialer.with_client_key(key));
        Network::Outside { dialer, pool: IoPool::current(), id: key.id(), region, access }
    }

    pub fn client_id(&self) -> ClientId {
        match self {
            Network::Outside { id, .. } => *id,
            Network::Hosted(host) => host.client_id(),
        }
    }

    pub fn region(&self) -> Region {
        match self {
            Network::Outside { region, .. } => *region,
            Network::Hosted(host) => host.identity().region,
        }
    }

    pub fn access(&self) -> Access {
        match self {
            Network::Outside { access, .. } => *access,
            Network::Hosted(_) => Access::Member,
        }
    }

    pub fn pool(&self) -> &IoPool {
        match self {
            Network::Outside { pool, .. } => pool,
            Network::Hosted(host) => host.pool(),
        }
    }

    pub fn host(&self) -> Option<&Endpoint> {
        if let Network::Hosted(host) = self { Some(host) } else { None }
    }
}

/// What this client dials. Dropping it ends the connection.
enum Connection {
    Own(Link),
    Hosts(AbortHandle),
}

impl Drop for Connection {
    fn drop(&mut self) {
        match self {
            Connection::Own(link) => link.close(),
            Connection::Hosts(task) => task.abort(),
        }
    }
}

pub(super) struct Links {
    pub network: Network,
    events: Arc<dyn LinkEvents>,
    /// By node id, each with the address that it dials.
    dialed: RwLock<Vec<Option<(String, Connection)>>>,
    /// The last map that each node has sent to a native client.
    maps: Mutex<BTreeMap<NodeId, Arc<ClusterMap>>>,
}

impl Links {
    pub fn new(network: Network, events: Arc<dyn LinkEvents>) -> Links {
        Links { network, events, dialed: RwLock::default(), maps: Mutex::default() }
    }

    /// Call once, when the events can be handled.
    pub fn start(&self, map: &ClusterMap) {
        self.network.host().inspect(|host| host.host_client(self.events.clone()));
        self.follow(map);
    }

    /// Dials the map's nodes, and hangs up on those that have left it.
    pub fn follow(&self, map: &ClusterMap) {
        let mut dialed = self.dialed.write();
        let count = dialed.len().max(map.nodes.len());
        dialed.resize_with(count, || None);
        for (node, slot) in dialed.iter_mut().enumerate() {
            let member = map.present().find(|member| usize::from(member.id) == node);
            if slot.as_ref().map(|(address, _)| address) != member.map(|member| &member.address) {
                *slot = None;
                *slot =
                    member.and_then(|member| Some((member.address.clone(), self.dial(member)?)));
            }
        }
    }

    pub fn note_map(&self, from: NodeId, map: Arc<ClusterMap>) {
        self.maps.lock().insert(from, map);
    }

    /// Dials each node that cannot be reached at the next address that the others give for it.
    ///
    /// An address is changed in the nodes' configs, so the map's version does not say which is
    /// newer, and the nodes disagree until all have restarted.
    pub fn try_other_addresses(&self) {
        let (maps, mut dialed) = (self.maps.lock().clone(), self.dialed.write());
        let is_up = |slot: &Option<_>| match slot {
            Some((_, Connection::Own(link))) => link.is_connected(),
            _ => false,
        };
        let is_current =
            |(from, _): &(NodeId, _)| dialed.get(usize::from(*from)).is_some_and(is_up);
        let maps: Vec<_> = maps.into_iter().filter(is_current).map(|(_, map)| map).collect();
        for (node, slot) in (0..).zip(dialed.iter_mut()).filter(|(_, slot)| !is_up(slot)) {
            let Some((tried, _)) = slot else { continue };
            let members = maps.iter().filter_map(|map| map.node(node));
            let others = members.filter(|member| member.address != *tried);
            if let Some(next) = others.min_by_key(|it| (it.address < *tried, &it.address)) {
                *slot = self.dial(next).map(|connection| (next.address.clone(), connection));
            }
        }
    }

    fn dial(&self, Member { id, address, .. }: &Member) -> Option<Connection> {
        match &self.network {
            Network::Outside { dialer, pool, .. } => {
                Some(Connection::Own(dialer.client_link(*id, address, pool, self.events.clone())))
            }
            Network::Hosted(host) => host.pair_with(*id, address).map(Connection::Hosts),
        }
    }

    /// Queues all of a shard's messages. Any may be lost.
    pub fn send<T>(&self, shard: ShardId, out: &mut Outbox<T>) {
        if out.to_nodes.is_empty() && out.to_owners.is_empty() && out.to_gateways.is_empty() {
            return;
        }
        let Some(host) = self.network.host() else {
            let dialed = self.dialed.read();
            for (node, message) in out.to_nodes.drain(..) {
                if let Some(Some((_, Connection::Own(link)))) = dialed.get(usize::from(node)) {
                    send_to_replica(link, shard, &message);
                }
            }
            return;
        };
        let pairs = host.pairs();
        for (node, message) in out.to_nodes.drain(..) {
            pairs.to_node(node).inspect(|link| send_to_replica(link, shard, &message));
        }
        let forward = |link: Option<&Link>, message| {
            link.inspect(|link| _ = link.send_one(Addressee::Forwarding, shard, &message));
        };
        for (node, message) in out.to_owners.drain(..) {
            forward(pairs.to_node(node), Forwarding::ToOwner(message));
        }
        for (gateway, message) in out.to_gateways.drain(..) {
            forward(pairs.to_gateway(gateway), Forwarding::ToGateway(message));
        }
    }
}

/// A congested link is spared the copies for witnesses. They are most of its bytes, and a write
/// completes by the ordered path without them, whereas the answers and leaders' requests behind
/// them have no other way.
fn send_to_replica(link: &Link, shard: ShardId, message: &ToReplica) {
    if !(message.is_only_for_witness() && link.is_congested()) {
        link.send_latest(Addressee::Node, shard, message.series(), message);
    }
}
