//! What the node's state machine last knew, published for every other thread to read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use onetrip_driver::Uptime;
use onetrip_protocol::geography::Geography;
use onetrip_protocol::health::Health;
use onetrip_protocol::ids::{MAX_REGIONS, NodeId, Regions};
use onetrip_protocol::node::{BootId, ClusterMap, DiskId, Phase};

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
        nodes.filter(|&node| !self.health.can_own(node) || !self.up.contains(&node)).collect()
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
