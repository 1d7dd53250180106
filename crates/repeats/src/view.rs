//! What is known of the cluster at one moment, and which node to use.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use crate::link::Address;
use crate::request::SLOTS;
use crate::table::Table;

/// What the last probes have shown.
#[derive(Clone, Default)]
pub struct View {
    /// The nodes' commands.
    pub table: Arc<Table>,
    /// Zero until a node has told of its cluster.
    pub shards: u16,
    /// The names of the cluster's regions.
    pub regions: Vec<String>,
    /// The cluster's `once_ttl_s`.
    pub once_ttl: Duration,
    /// How the last probe that failed has ended.
    pub problem: Option<Problem>,
    /// The table is there, or no seed would give it to the login that was last tried.
    pub is_settled: bool,
    pub(crate) cluster: Option<u64>,
    /// The longest that the cluster has had, since a send keeps the one that it began with.
    pub(crate) request_timeout: Duration,
    /// Those of our region first, and then the others by their distance.
    pub(crate) nodes: Vec<Node>,
    /// By shard, the place in `nodes` of the one that holds it in our region.
    pub(crate) holders: Vec<Option<usize>>,
}

/// Why a node could not be used.
#[derive(Clone, Debug, PartialEq)]
pub struct Problem {
    /// The node's.
    pub address: Arc<str>,
    /// `PermissionDenied` if the node has refused our login.
    pub kind: ErrorKind,
    /// In words.
    pub text: String,
}

#[derive(Clone, PartialEq)]
pub(crate) struct Node {
    pub address: Address,
    pub health: Health,
    pub is_near: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Well,
    /// It is slow to answer, cut off or stopping, or it refuses us. It is used if none is well.
    Impaired,
    #[default]
    Down,
}

impl View {
    /// The shard that has this hash slot.
    pub fn shard_of(&self, slot: u16) -> usize {
        usize::from(slot) * usize::from(self.shards) / SLOTS
    }

    /// A number that is the same for the slots that one node holds.
    pub fn holder_of(&self, slot: u16) -> Option<usize> {
        *self.holders.get(self.shard_of(slot))?
    }

    /// How many nodes are well, in our region and in the others.
    pub fn count_well(&self) -> [usize; 2] {
        let well = || self.nodes.iter().filter(|node| node.health == Health::Well);
        [true, false].map(|is_near| well().filter(|node| node.is_near == is_near).count())
    }

    /// Whether any node answers.
    pub fn is_usable(&self) -> bool {
        self.nodes.iter().any(|node| node.health < Health::Down)
    }

    pub(crate) fn node(&self, address: &str) -> Option<&Node> {
        self.nodes.iter().find(|node| *node.address == *address)
    }

    /// Whether to stop waiting for this node.
    pub(crate) fn should_leave(&self, address: &str) -> bool {
        let health = self.node(address).map_or(Health::Down, |node| node.health);
        self.nodes.iter().any(|other| other.health < health)
    }

    /// The best node that has not been `tried`, and of equal ones the `preferred`. `turn` spreads
    /// the others' load.
    pub(crate) fn pick(
        &self,
        preferred: Option<&Node>,
        turn: usize,
        tried: &[Address],
    ) -> Option<Address> {
        if let Some(node) = preferred.filter(|it| it.health == Health::Well && it.is_near)
            && tried.is_empty()
        {
            return Some(node.address.clone());
        }
        let best =
            self.nodes.iter().map(|node| node.health).min().filter(|it| *it < Health::Down)?;
        let fit = |node: &&Node| node.health == best && !tried.contains(&node.address);
        let near = Vec::from_iter(self.nodes.iter().filter(fit).filter(|node| node.is_near));
        let preferred = preferred.filter(fit).filter(|node| node.is_near || near.is_empty());
        let by_turn = turn.checked_rem(near.len()).map(|place| near[place]);
        Some(preferred.or(by_turn).or_else(|| self.nodes.iter().find(fit))?.address.clone())
    }
}
