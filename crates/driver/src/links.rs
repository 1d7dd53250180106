//! How a client reaches the nodes, which is over the links of the node that it lives in.

use std::sync::Arc;

use onetrip_protocol::node::{ClusterMap, Member};
use onetrip_transport::{Endpoint, LinkEvents};
use parking_lot::Mutex;
use tokio::task::AbortHandle;

/// The task that keeps a node dialed. Dropping it ends the connection.
struct Connection(AbortHandle);

impl Drop for Connection {
    fn drop(&mut self) {
        self.0.abort();
    }
}

pub(crate) struct Links {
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
}
