//! Whom a node can reach, and how one whose addresses have all gone dead finds its cluster again.
//!
//! A link carries messages one way, so a node can answer only those whose address it has. An empty
//! disk knows the bootstrap nodes and an old map the members of its day, and all of those may have
//! been replaced. But the members of today still dial the node, and they send their map unasked
//! while it is silent.

use super::Node;
use crate::ids::NodeId;
use crate::node::map::{ClusterMap, Member};

const NODES_A_TURN: usize = 8;

impl Node {
    /// The nodes that the host must be able to send to. This one may be among them.
    pub fn contacts(&self) -> Vec<&Member> {
        let bootstrap_nodes = &self.settings.bootstrap_config.bootstrap_nodes;
        if let Some(map) = self.map() {
            return map.present().collect();
        }
        let heard_of = self.hearsay.iter().flat_map(ClusterMap::present);
        bootstrap_nodes
            .iter()
            .chain(heard_of.filter(|node| usize::from(node.id) >= bootstrap_nodes.len()))
            .collect()
    }

    /// The peers that get heartbeats unasked, and should answer.
    pub(super) fn targets(&self) -> Vec<NodeId> {
        self.contacts()
            .into_iter()
            .map(|node| node.id)
            .filter(|&id| id != self.settings.id)
            .collect()
    }

    /// Such a map may be old, or of a cluster that is gone. It only says whom to ask.
    pub(super) fn note_hearsay(&mut self, map: ClusterMap) {
        let is_news =
            |known: &ClusterMap| known.cluster != map.cluster || known.version < map.version;
        if self.hearsay.as_ref().is_none_or(is_news) {
            self.hearsay = Some(map);
        }
    }

    /// It has said that its map is older, or it is silent, perhaps for want of an address. Many may
    /// be silent at once, so they take turns. So do those that the map's maker has just told.
    pub(super) fn may_need(&self, now_us: u64, node: NodeId, map: &ClusterMap) -> bool {
        let peer = self.peers.get(&node);
        let silent_since_us = peer.map_or(self.started_us, |peer| peer.heard_us);
        let has_turn = || self.in_turn(0).any(|id| id == node);
        if now_us >= silent_since_us + self.settings.down_after_us {
            return has_turn();
        }
        peer.is_some_and(|peer| peer.map_version.is_none_or(|version| version < map.version))
            && (silent_since_us >= self.map_is_common_us || has_turn())
    }

    /// Call when a peer's heartbeat has brought a map. Its maker sends it to every node. If each
    /// of those passed it on to all that it had last heard with the old one, a change would cost
    /// the cube of their number in bytes.
    pub(super) fn note_map_from_peer(&mut self, now_us: u64) {
        self.map_is_common_us = now_us + self.settings.heartbeat_us;
    }

    /// A few of the nodes, and others for each sender, round and `offset`.
    ///
    /// If each heartbeat told of all nodes, a node's traffic would grow with the square of their
    /// number. It hears from every peer, so it still hears of each node several times in a round.
    pub(super) fn in_turn(&self, offset: NodeId) -> impl Iterator<Item = NodeId> {
        let bootstrap_nodes = &self.settings.bootstrap_config.bootstrap_nodes;
        let nodes = self.map().map_or(bootstrap_nodes, |map| &map.nodes).len();
        let turn = usize::from(self.settings.id) + usize::from(offset) + self.rounds;
        (turn * NODES_A_TURN..).take(NODES_A_TURN.min(nodes)).map(move |it| (it % nodes) as NodeId)
    }
}
