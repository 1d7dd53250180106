//! What a native client hears from each node as it connects.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::ClusterMap;
use parking_lot::Mutex;

pub(super) struct Nodes {
    /// Those at whose address a node of another cluster has answered last.
    strangers: Mutex<BTreeSet<NodeId>>,
    is_replaced: AtomicBool,
    once_ttls_ms: Mutex<BTreeMap<NodeId, u64>>,
    once_ttl_ms: AtomicU64,
}

impl Nodes {
    /// `once_ttl_ms` holds until a node says otherwise.
    pub fn new(once_ttl_ms: u64) -> Nodes {
        Nodes {
            strangers: Mutex::default(),
            is_replaced: AtomicBool::new(false),
            once_ttls_ms: Mutex::default(),
            once_ttl_ms: once_ttl_ms.into(),
        }
    }

    pub fn note_once_ttl(&self, map: &ClusterMap, node: NodeId, once_ttl_ms: u64) {
        let mut by_node = self.once_ttls_ms.lock();
        by_node.insert(node, once_ttl_ms);
        let longest_ms = map.present().filter_map(|node| by_node.get(&node.id)).max();
        self.once_ttl_ms.store(longest_ms.copied().unwrap_or(once_ttl_ms), Relaxed);
    }

    /// The longest life of a token that any node is set to. They differ while it is being changed.
    pub fn once_ttl_ms(&self) -> u64 {
        self.once_ttl_ms.load(Relaxed)
    }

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
