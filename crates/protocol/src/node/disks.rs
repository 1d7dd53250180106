//! Noticing that a disk is an old copy of itself.
//!
//! A log's *sequence number* (LSN) rises with every fsync. Nothing on an old copy says that it is
//! old, so each node remembers the highest LSN that each peer has reported. A peer that starts with
//! a lower one has forgotten something that it may have promised. Nodes pass these marks on, so one
//! that has a cut link or a new disk knows what its peers know. This is only an alarm: an old
//! copy that nobody notices is harmless too (`replica/standing.rs`).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::{NodeId, ReplicaId};

/// Drawn at random when an empty data folder is first used.
pub type DiskId = u64;
/// Drawn at random by each process, and by each run of a replica.
pub type BootId = u64;

/// A node's earlier disks stay known, since an operator may put one of them back.
const DISKS_REMEMBERED: usize = 8;

/// One run of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot {
    /// Tells this process from others that ran on the same disk.
    pub id: BootId,
    /// The disk that it runs on.
    pub disk: DiskId,
    /// The log's LSN when the process started, or when it had made up for an old disk.
    pub lsn: u64,
}

/// What a node thinks of a peer's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Opinion {
    /// It has never heard of this disk being further on.
    Vouch,
    /// It has seen this disk at a higher LSN than it started with.
    Stale { seen: u64 },
    /// As `Vouch`, but it may have been removed, so its answer does not show that the peer's map is
    /// current. From version 0.7 on.
    Unseated,
}

/// The high-water mark of one disk's log.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Mark {
    disk: DiskId,
    /// The boot that reported `lsn`. It alone may have started lower.
    boot: Option<BootId>,
    lsn: u64,
}

/// For each peer, its disks from the oldest to the newest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Marks(BTreeMap<NodeId, Vec<Mark>>);

/// Data that the operator has given up for good.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LostData {
    /// The node that had it.
    pub node: NodeId,
    /// The disk that the node runs on now, if it is up. That one is not given up.
    pub new_disk: Option<DiskId>,
}

impl LostData {
    /// Whether that replica was part of it.
    pub fn had(self, id: ReplicaId) -> bool {
        id.node() == self.node && !self.new_disk.is_some_and(|disk| id.is_of_disk(disk))
    }
}

impl Marks {
    pub fn opinion(&self, node: NodeId, boot: Boot) -> Opinion {
        match self.0.get(&node).and_then(|marks| marks.iter().find(|mark| mark.disk == boot.disk)) {
            None => Opinion::Vouch,
            Some(mark) if mark.boot == Some(boot.id) || boot.lsn >= mark.lsn => Opinion::Vouch,
            Some(mark) => Opinion::Stale { seen: mark.lsn },
        }
    }

    /// The highest LSN that this very process has reported, or zero if it has left no mark.
    pub fn reported_by(&self, node: NodeId, boot: BootId) -> u64 {
        let mut marks = self.0.get(&node).into_iter().flatten();
        marks.find(|mark| mark.boot == Some(boot)).map_or(0, |mark| mark.lsn)
    }

    /// Each node, and the process that has last reported on its newest disk.
    pub fn last_boots(&self) -> impl Iterator<Item = (NodeId, BootId)> + '_ {
        self.0.iter().filter_map(|(&node, marks)| Some((node, marks.last()?.boot?)))
    }

    /// Some node has heard that one run, on whatever disk.
    pub fn has_run(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|marks| !marks.is_empty())
    }

    /// Notes the report of a running peer that is not stale. True if that was news.
    pub fn note(&mut self, node: NodeId, boot: Boot, lsn: u64) -> bool {
        let marks = self.0.entry(node).or_default();
        let news = Mark { disk: boot.disk, boot: Some(boot.id), lsn };
        match marks.iter_mut().find(|mark| mark.disk == boot.disk) {
            Some(mark) if lsn <= mark.lsn => return false,
            Some(mark) => *mark = news,
            None => {
                marks.drain(..(marks.len() + 1).saturating_sub(DISKS_REMEMBERED));
                marks.push(news);
            }
        }
        true
    }

    /// Its marks of those nodes alone.
    pub fn of(&self, nodes: impl Iterator<Item = NodeId>) -> Marks {
        Marks(nodes.filter_map(|node| Some((node, self.0.get(&node)?.clone()))).collect())
    }

    /// Takes what a peer knows of the nodes other than `own`. True if any of it was news.
    pub fn merge(&mut self, theirs: &Marks, own: NodeId) -> bool {
        let mut is_news = false;
        for (&node, their_marks) in theirs.0.iter().filter(|&(&node, _)| node != own) {
            let marks = self.0.entry(node).or_default();
            for news in their_marks {
                match marks.iter().position(|mark| mark.disk == news.disk) {
                    Some(known) if marks[known].lsn < news.lsn => marks[known] = *news,
                    // It may be an old disk, so it must not push out one that we have seen run.
                    None if marks.len() < DISKS_REMEMBERED => marks.insert(0, *news),
                    _ => continue,
                }
                is_news = true;
            }
        }
        is_news
    }
}
