//! What the node's state machine last knew, published for every other thread to read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use onetrip_driver::Uptime;
use onetrip_protocol::geography::Geography;
use onetrip_protocol::health::Health;
use onetrip_protocol::ids::{MAX_REGIONS, NodeId, Regions};
use onetrip_protocol::node::{BootId, ClusterMap, DiskId, Member, Phase};

/// What the node's state machine last knew.
#[derive(Debug, PartialEq)]
pub struct NodeState {
    pub phase: Phase,
    pub waiting_for: Option<String>,
    pub map: Option<Arc<ClusterMap>>,
    pub geography: Geography,
    pub health: Arc<Health>,
    /// This node among them.
    pub up: Vec<NodeId>,
    /// See [`onetrip_protocol::node::Node::spared_owners`].
    pub spared_owners: Vec<NodeId>,
    /// See [`onetrip_protocol::node::Node::is_too_slow_for_clients`].
    pub is_too_slow_for_clients: bool,
    /// When each other node was last up, by [`onetrip_pacing::time_awake`].
    pub down_since: BTreeMap<NodeId, Duration>,
    /// The latest start of each peer that this node has heard.
    pub starts: BTreeMap<NodeId, Start>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Start {
    pub boot: BootId,
    pub disk: DiskId,
    pub first_heard: Uptime,
}

impl NodeState {
    /// Whether that version is in force, or a later one.
    pub fn has_map(&self, version: u64) -> bool {
        self.map.as_ref().is_some_and(|map| map.version >= version)
    }

    /// The nodes that gateways should not forward to.
    pub fn unfit_nodes(&self) -> Vec<NodeId> {
        let nodes = self.map.iter().flat_map(|map| map.present()).map(|node| node.id);
        let is_fit = |node| self.health.can_own(node) && self.up.contains(&node);
        nodes.filter(|&node| !is_fit(node) || self.spared_owners.contains(&node)).collect()
    }

    /// If the link between two nodes is down: those that reach both, by the length of the way.
    pub fn relays_between(&self, own: NodeId, peer: NodeId) -> Vec<NodeId> {
        let Some(map) = self.map.as_ref().filter(|_| !self.health.reaches(own, peer)) else {
            return Vec::new();
        };
        let ends = Vec::from_iter(map.present().filter(|it| it.id == own || it.id == peer));
        let is_between = |node: &&Member| {
            self.up.contains(&node.id)
                && ends.iter().all(|end| end.id != node.id && self.health.reaches(end.id, node.id))
        };
        let mut relays =
            Vec::from_iter(map.present().filter(|_| ends.len() == 2).filter(is_between));
        relays.sort_by_key(|relay| {
            let legs = ends.iter().map(|end| self.geography.distance_us(end.region, relay.region));
            legs.sum::<u64>()
        });
        relays.into_iter().map(|relay| relay.id).collect()
    }

    pub fn down_for(&self, time: Duration) -> Vec<NodeId> {
        let now = onetrip_pacing::time_awake();
        self.down_since.iter().filter(|&(_, &since)| since + time < now).map(|it| *it.0).collect()
    }

    pub fn longest_round_trip(&self) -> Duration {
        let regions = || Regions::all(MAX_REGIONS).iter();
        let all =
            regions().flat_map(|a| regions().filter_map(move |b| self.geography.rtt_us(a, b)));
        Duration::from_micros(all.max().unwrap_or(0).into())
    }
}
