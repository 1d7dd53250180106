//! Noticing that a disk is an old copy of itself.
//!
//! A log's *stamp* rises with every fsync. Nothing on an old copy says that it is old, so each node
//! remembers the highest stamp that each peer has reported. A peer that starts with a lower one has
//! forgotten something that it may have promised.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, Regions};
use crate::sabotage::{Break, broken};

/// Drawn at random when an empty data folder is first used.
pub type DiskId = u64;
/// Drawn at random by each process.
pub type BootId = u64;

/// A node's earlier disks stay known, since an operator may put one of them back.
const DISKS_REMEMBERED: usize = 8;

/// One run of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot {
    pub id: BootId,
    pub disk: DiskId,
    /// The log's stamp when the process started.
    pub stamp: u64,
}

/// What a node thinks of a peer's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Opinion {
    /// It knows this disk, and has never seen it further on.
    Vouch,
    /// It has never seen this disk run.
    None,
    /// It has seen this disk at a higher stamp than it started with.
    Stale { seen: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Mark {
    disk: DiskId,
    /// The boot that reported `stamp`. It alone may have started lower.
    boot: Option<BootId>,
    stamp: u64,
}

/// For each peer, its disks from the oldest to the newest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Marks(BTreeMap<NodeId, Vec<Mark>>);

impl Marks {
    pub fn opinion(&self, node: NodeId, boot: Boot) -> Opinion {
        match self.0.get(&node).and_then(|marks| marks.iter().find(|mark| mark.disk == boot.disk)) {
            None => Opinion::None,
            Some(mark) if mark.boot == Some(boot.id) || boot.stamp >= mark.stamp => Opinion::Vouch,
            Some(_) if broken(Break::TrustOldDisk) => Opinion::Vouch,
            Some(mark) => Opinion::Stale { seen: mark.stamp },
        }
    }

    /// For founders, who have known each other's disks since they were empty.
    pub fn note_empty(&mut self, node: NodeId, disk: DiskId) {
        self.0.entry(node).or_insert_with(|| vec![Mark { disk, boot: None, stamp: 0 }]);
    }

    /// Notes the report of a running peer that is not stale. True if that was news.
    pub fn note(&mut self, node: NodeId, boot: Boot, stamp: u64) -> bool {
        let marks = self.0.entry(node).or_default();
        let news = Mark { disk: boot.disk, boot: Some(boot.id), stamp };
        match marks.iter_mut().find(|mark| mark.disk == boot.disk) {
            Some(mark) if stamp <= mark.stamp => return false,
            Some(mark) => *mark = news,
            None => {
                marks.drain(..(marks.len() + 1).saturating_sub(DISKS_REMEMBERED));
                marks.push(news);
            }
        }
        true
    }
}

/// The answers that a starting node has had about its own disk. An objection ends the check at once.
#[derive(Debug, Default)]
pub(super) struct Check {
    /// The other regions from which some node has answered, vouched, or spoken for another cluster.
    pub answered: Regions,
    pub vouched: Regions,
    pub foreign: Regions,
}

impl Check {
    /// With `f` of `2f + 1` regions faulty, this node's among them, one of any `f` others is sound. More
    /// can't be demanded, or the node could not start while `f` others are down.
    pub fn passes(&self, regions: usize) -> bool {
        self.vouched.len() >= regions / 2 || self.answered.len() == regions - 1
    }

    /// One stranger proves nothing: it may be the one with the wrong folder.
    pub fn is_foreign(&self, regions: usize) -> bool {
        self.foreign.len() > regions / 2
    }
}
