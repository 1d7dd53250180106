//! How a client reaches the nodes, which is over the links of the node that it lives in.

use std::sync::Arc;

use onetrip_protocol::client::Outbox;
use onetrip_protocol::forwarding::Forwarding;
use onetrip_protocol::ids::ShardId;
use onetrip_protocol::message::ToReplica;
use onetrip_protocol::node::{ClusterMap, Member};
use onetrip_transport::{Addressee, Endpoint, Link, LinkEvents};
use parking_lot::Mutex;
use tokio::task::AbortHandle;

/// The task that keeps a node dialed. Dropping it ends the connection.
struct Connection(AbortHandle);

impl Drop for Connection {
    fn drop(&mut self) {
        self.0.abort();
    }
}

pub(super) struct Links {
    pub host: Endpoint,
    /// By node id, each with the address that it dials.
    dialed: Mutex<Vec<Option<(String, Connection)>>>,
}

impl Links {
    pub fn new(host: Endpoint) -> Links {
        Links { host, dialed: Mutex::default() }
    }

    /// Call once, when the events can be handled.
    pub fn start(&self, map: &ClusterMap, events: Arc<dyn LinkEvents>) {
        self.host.host_client(events);
        self.follow(map);
    }

    /// Dials the map's nodes, and hangs up on those that have left it.
    pub fn follow(&self, map: &ClusterMap) {
        let mut dialed = self.dialed.lock();
        let count = dialed.len().max(map.nodes.len());
        dialed.resize_with(count, || None);
        for (node, slot) in dialed.iter_mut().enumerate() {
            let member = map.present().find(|member| usize::from(member.id) == node);
            if slot.as_ref().map(|(address, _)| address) != member.map(|member| &member.address) {
                *slot = None;
                *slot = member.and_then(|Member { id, address, .. }| {
                    Some((address.clone(), Connection(self.host.pair_with(*id, address)?)))
                });
            }
        }
    }

    /// Queues all of a shard's messages. Any may be lost.
    pub fn send<T>(&self, shard: ShardId, out: &mut Outbox<T>) {
        if out.to_nodes.is_empty() && out.to_owners.is_empty() && out.to_gateways.is_empty() {
            return;
        }
        let pairs = self.host.pairs();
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
