//! What a node remembers of its replicas when their disk is gone.
//!
//! A [lost](super::lost) voter's region counts as faulty only until the voter has been replaced.
//! After that, old copies of other disks could still ask for it, and must not be answered. So a
//! node notes each change of members that it saves, away from its data folder, before it
//! acknowledges the entry. Once it is emptied, it judges a candidate as a voter would whose log
//! ended there. A committed change is thus known to a majority of the voters' nodes, emptied or
//! not, and one of those is no old copy.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Replica;
use crate::ids::{Index, ReplicaId, ShardId, Term};

/// A node stays silent for the replicas of a shard that it had before its last so many.
const REPLICAS_NOTED: usize = 8;

/// The last changes of members that a node's replicas have saved. Forgetting the note is safe,
/// since the node then answers for no lost replica. An old copy of it counts as an old disk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MembersNote(BTreeMap<ShardId, Noted>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Noted {
    /// Oldest first.
    replicas: Vec<ReplicaId>,
    /// It never goes back, since a replica may be new, or an old copy.
    log_end: (Term, Index),
}

/// Where a replica's changes of members end.
#[derive(Clone, Copy, Debug)]
pub struct LastChange {
    replica: ReplicaId,
    /// Invariant: a log that is as up to date as this has every change that the replica has helped
    /// to commit.
    log_end: (Term, Index),
}

impl MembersNote {
    /// Takes in what a replica of `shard` has saved. True if that was news.
    pub fn add(&mut self, shard: ShardId, change: LastChange) -> bool {
        let noted = self.0.entry(shard).or_default();
        let is_new_replica = !noted.replicas.contains(&change.replica);
        if is_new_replica {
            noted.replicas.drain(..(noted.replicas.len() + 1).saturating_sub(REPLICAS_NOTED));
            noted.replicas.push(change.replica);
        }
        let is_later = change.log_end > noted.log_end;
        noted.log_end = noted.log_end.max(change.log_end);
        is_new_replica || is_later
    }

    /// How far a candidate's log must reach, to count that replica as lost. `None` if the replica
    /// is not noted.
    pub fn log_end_of(&self, shard: ShardId, replica: ReplicaId) -> Option<(Term, Index)> {
        self.0.get(&shard).filter(|it| it.replicas.contains(&replica)).map(|it| it.log_end)
    }
}

impl Replica {
    /// The host adds this to its [`MembersNote`] after [`Replica::open`], and makes that durable
    /// before the first step. A crash may have come between a save and its note.
    pub fn last_change(&self) -> LastChange {
        let raft = &self.core.raft;
        let log_end = raft.unstored_change_end().unwrap_or(raft.log().stored_end());
        LastChange { replica: self.core.id, log_end }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is noted for the first replica, after each of these has saved a change.
    fn noted_after(changes: &[(u64, (Term, Index))]) -> Option<(Term, Index)> {
        let mut note = MembersNote::default();
        for &(replica, log_end) in changes {
            note.add(0, LastChange { replica: ReplicaId(replica), log_end });
        }
        note.log_end_of(0, ReplicaId(1))
    }

    #[test]
    fn a_note_never_goes_back() {
        assert_eq!(noted_after(&[(1, (3, 50)), (1, (2, 20))]), Some((3, 50)), "an old copy");
        assert_eq!(noted_after(&[(1, (3, 50)), (2, (0, 0))]), Some((3, 50)), "a newcomer");
        assert_eq!(noted_after(&[(1, (3, 50)), (2, (4, 40))]), Some((4, 40)), "its successor");
    }

    #[test]
    fn only_the_last_replicas_are_noted() {
        let with = |count| noted_after(&Vec::from_iter((1..=count as u64).map(|id| (id, (1, 1)))));
        assert!(with(0).is_none());
        assert!(with(REPLICAS_NOTED).is_some() && with(REPLICAS_NOTED + 1).is_none());
    }
}
