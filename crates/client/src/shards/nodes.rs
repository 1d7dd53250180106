//! What a native client hears from each node as it connects.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::ClusterMap;
use parking_lot::Mutex;

#[derive(Default)]
pub(super) struct Nodes {
    /// Those at whose address a node of another cluster has answered last.
    strangers: Mutex<BTreeSet<NodeId>>,
    is_replaced: AtomicBool,
}

impl Nodes {
    pub fn note_stranger(&self, map: &ClusterMap, node: NodeId, is_stranger: bool) {
        let mut strangers = self.strangers.lock();
        _ = if is_stranger { strangers.insert(node) } else { strangers.remove(&node) };
        let count = map.present().filter(|node| strangers.contains(&node.id)).count();
        self.is_replaced.store(2 * count > map.present().count(), Relaxed);
    }

    /// Whether another cluster has most of the addresses. One alone may only have been reused.
    pub fn is_replaced(&self) -> bool {
        self.is_replaced.load(Relaxed)
    }
}
