//! Which nodes can do their work, and who can reach whom.
//!
//! Each node judges only itself and its own links, and says so in its heartbeats. Everyone who
//! hears it then holds the same opinion of it, so two leaders never each think the other better
//! placed. This decides where leaders and witnesses go, and what `/readyz` says. It bears on no
//! answer.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::calendar::Freeze;
use crate::ids::{NodeId, Region};

/// A node is [`Condition::Stalled`] once a write, a sync or a worker's round has taken this long.
/// That is far beyond any healthy one, and leaves time to move its work within a few seconds.
pub const STALLED_AFTER_US: u64 = 1_000_000;
/// A node's queues are this long only if they are growing.
const SWAMPED_FROM_US: u64 = 150_000;
/// A write may wait so much longer for a slow node that holds a lease.
const HOLDERS_LAG_US: u64 = 30_000;

/// How able a node is to lead and to witness, best first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Condition {
    /// Nothing is wrong with it.
    #[default]
    Fit,
    /// It was lately worse, or has just started. Under load it takes shards back a few at a time.
    Recovering,
    /// It was down or stalled, and some of its replicas have yet to catch up. It takes no shard
    /// back.
    CatchingUp,
    /// It answers far later than its peers, for want of cores, disk or network, or lately did. It
    /// hands its shards to nodes that have room.
    Slow,
    /// Its disk or one of its workers is stuck, or was a moment ago, or it cannot learn the date.
    /// The process runs on.
    Stalled,
    /// It is shutting down.
    Leaving,
}

/// How much of its capacity a node is using.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Load {
    /// It could lead all its shards.
    #[default]
    Light,
    /// Enough that leaders should spread over several regions, unless it [wants them
    /// together](NodeHealth).
    Busy,
    /// It has no room for shards beyond its share.
    Full,
}

/// What the messages on a lossy link wait for, shortest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LossWait {
    /// The parity that follows them, from which the receiver repairs a loss.
    Parity,
    /// A resend, which takes a round trip.
    Resend,
}

/// What one node says of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeHealth {
    /// How able it is to lead and to witness.
    pub condition: Condition,
    /// How busy it is.
    pub load: Load,
    /// Many of its commands span shards, and it has room to lead all its shards. So leaders need
    /// not spread for its sake.
    pub wants_leaders_together: bool,
    /// It has long queues, whether or not that is its machine's fault, or leads nearly all its
    /// shards, or has lately overflowed or been slow.
    pub is_strained: bool,
    /// While it leads more than it can serve: the share of its shards that are to leave. Only the
    /// node itself knows.
    #[serde(skip)]
    pub overflow_percent: u8,
    /// How much later it answers than its distance explains, while it is slow or its host keeps
    /// stopping it. Short stops leave its condition as it is.
    pub slow_by_us: u64,
    /// It is slow, but only because its disk takes long to sync.
    pub is_slow_only_to_sync: bool,
    /// The peers with which it should exchange heartbeats and does not, in one direction or both.
    pub unreachable: Vec<NodeId>,
    /// Always `None`. It keeps its place in the heartbeat, which 0.5.0 must read.
    pub freeze: Option<Freeze>,
    /// The operator wants it to lead nothing. Each host takes this from the cluster map.
    #[serde(skip)]
    pub is_cordoned: bool,
    /// The peers to which it loses so many packets that writes wait. It tells each host that apart
    /// from its heartbeats.
    #[serde(skip)]
    pub lossy_links: Vec<(NodeId, LossWait)>,
    /// Its region, if that has only gateways. Each node takes this from the cluster map.
    #[serde(skip)]
    pub gateway_in: Option<Region>,
}

impl NodeHealth {
    /// A fit and idle node that reaches everyone.
    pub const WELL: &NodeHealth = &NodeHealth {
        condition: Condition::Fit,
        load: Load::Light,
        wants_leaders_together: false,
        is_strained: false,
        overflow_percent: 0,
        slow_by_us: 0,
        is_slow_only_to_sync: false,
        unreachable: Vec::new(),
        freeze: None,
        is_cordoned: false,
        lossy_links: Vec::new(),
        gateway_in: None,
    };

    /// Whether it is both full and strained.
    pub fn is_overworked(&self) -> bool {
        self.load == Load::Full && self.is_strained
    }

    /// Whether it has lately been slow or has overflowed, and so takes its shards back one by one,
    /// and only into room. A node that returns into long queues is treated alike.
    pub fn is_on_trial(&self) -> bool {
        self.condition == Condition::Recovering && self.is_strained
    }

    /// Whether it is so short of cores or network that it cannot keep up.
    pub fn is_swamped(&self) -> bool {
        self.slow_by_us >= SWAMPED_FROM_US && !self.is_slow_only_to_sync
    }

    /// Whether a request waits longer if this node is its gateway or its owner. Neither needs the
    /// disk.
    pub fn delays_requests(&self) -> bool {
        self.slow_by_us > 0 && !self.is_slow_only_to_sync
    }

    /// How much later than its distance explains its witnesses answer.
    ///
    /// On a slow disk a record waits for the sync that is under way, and then for its own. Replies
    /// come in order, so the records that wait longest set the latency of all.
    pub fn witness_delay_us(&self) -> u64 {
        self.slow_by_us * if self.is_slow_only_to_sync { 2 } else { 1 }
    }
}

/// What every node last said of itself. One that has said nothing is taken to be well.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Health(BTreeMap<NodeId, NodeHealth>);

impl Health {
    /// What the node last said of itself.
    pub fn of(&self, node: NodeId) -> &NodeHealth {
        self.0.get(&node).unwrap_or(NodeHealth::WELL)
    }

    /// How many nodes have said anything.
    pub fn nodes(&self) -> usize {
        self.0.len()
    }

    /// The node's condition.
    pub fn condition(&self, node: NodeId) -> Condition {
        self.of(node).condition
    }

    /// Overrides what the node has said of its condition.
    pub fn set_condition(&mut self, node: NodeId, condition: Condition) {
        self.0.entry(node).or_default().condition = condition;
    }

    /// See [`NodeHealth::is_cordoned`].
    pub fn cordon(&mut self, node: NodeId) {
        self.0.entry(node).or_default().is_cordoned = true;
    }

    /// See [`NodeHealth::gateway_in`].
    pub fn note_gateway(&mut self, node: NodeId, region: Region) {
        self.0.entry(node).or_default().gateway_in = Some(region);
    }

    /// The nodes of the regions that have only gateways.
    pub fn gateways(&self) -> impl Iterator<Item = (NodeId, Region)> {
        self.0.iter().filter_map(|(&node, health)| Some((node, health.gateway_in?)))
    }

    /// See [`NodeHealth::lossy_links`].
    pub fn note_lossy_link(&mut self, from: NodeId, to: NodeId, wait: LossWait) {
        self.0.entry(from).or_default().lossy_links.push((to, wait));
    }

    /// Whether its replicas can be expected to answer. If not, it should neither lead nor witness.
    pub fn can_work(&self, node: NodeId) -> bool {
        self.condition(node) < Condition::Stalled
    }

    /// Whether its region's gateways should [forward](crate::forwarding) to it. An owner's work
    /// needs no disk, and going round an owner costs conflicts and packets.
    pub fn can_own(&self, node: NodeId) -> bool {
        let health = self.of(node);
        health.condition < Condition::Slow || self.can_work(node) && health.is_slow_only_to_sync
    }

    /// Whether it may hold [leases](crate::lease). A node counts as slow for minutes after it last
    /// was, and its region's reads would load the leaders meanwhile, so its present lag decides.
    pub fn can_hold_leases(&self, node: NodeId) -> bool {
        self.can_work(node) && self.of(node).witness_delay_us() < HOLDERS_LAG_US
    }

    /// Whether messages pass both ways, for all that either has said.
    pub fn reaches(&self, a: NodeId, b: NodeId) -> bool {
        !self.of(a).unreachable.contains(&b) && !self.of(b).unreachable.contains(&a)
    }
}

impl FromIterator<(NodeId, NodeHealth)> for Health {
    fn from_iter<I: IntoIterator<Item = (NodeId, NodeHealth)>>(nodes: I) -> Health {
        Health(nodes.into_iter().collect())
    }
}
