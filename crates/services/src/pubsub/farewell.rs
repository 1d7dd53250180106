//! Keeps a removed node's messages coming for as long as it may accept any.
//!
//! It serves until its lease ends, and may not know of its removal. So its peers go on telling it
//! their interests, on the lines that bring its messages. It is given nothing else.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use onetrip_protocol::ids::NodeId;

/// Twice a gateway's lease, since the majority may hear of a removal later than we do.
const LEASES: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Farewells {
    /// The members that were up when we last looked.
    up: Vec<NodeId>,
    /// Those that were removed then, each with the end of its farewell.
    ends: BTreeMap<NodeId, Instant>,
}

impl Farewells {
    /// A message that has been accepted goes out within `request_timeout`.
    pub fn look(&mut self, members: &[NodeId], up: &[NodeId], request_timeout: Duration) {
        let now = Instant::now();
        let removed = self.up.iter().filter(|node| !members.contains(node));
        self.ends.extend(removed.map(|&node| (node, now + LEASES + request_timeout)));
        self.ends.retain(|_, end| now < *end);
        self.up = members.iter().copied().filter(|node| up.contains(node)).collect();
    }

    /// Call when a line to the node has closed. If it has been removed, it has probably stopped.
    pub fn end(&mut self, node: NodeId) {
        self.ends.remove(&node);
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.ends.keys().copied()
    }
}
