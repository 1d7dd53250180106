//! Changes of members, in raft-rs's encoding.

use protobuf::Message as _;
use raft_rs::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
};

use super::{Entry, EntryType, Raft};
use crate::ids::{Index, ReplicaId, Term};
use crate::state::Members;

/// What one entry can do to a shard's members.
#[derive(Clone, Copy, Debug)]
pub enum MemberChange {
    AddLearner(ReplicaId),
    RemoveLearner(ReplicaId),
    /// Begins to replace a voter by a learner. Until [`MemberChange::LeaveJoint`], every decision
    /// needs a majority of both the old voters and the new (thesis, 4.3).
    EnterJoint {
        incoming: ReplicaId,
        outgoing: ReplicaId,
    },
    LeaveJoint,
}

impl Raft {
    /// False while our log may have a change that we have not applied.
    pub fn may_change_members(&self) -> bool {
        !self.node.raft.has_pending_conf()
    }

    /// The entry by which the last change of members would be committed, unless the store has that
    /// change. That is the change itself, or the first entry of the log's last term if that is
    /// later, since a leader commits the entries of earlier terms only behind one of its own
    /// (thesis, 3.6.2).
    pub fn unstored_change_end(&self) -> Option<(Term, Index)> {
        self.log().tail().fold(None, |end: Option<(Term, Index)>, entry| {
            let begins_term = end.is_some_and(|(term, _)| entry.term > term);
            if changes_members(entry) || begins_term {
                Some((entry.term, entry.index))
            } else {
                end
            }
        })
    }

    /// Appends an entry with `change` to the log.
    pub fn propose_member_change(&mut self, change: MemberChange) {
        self.assert_leads();
        // Otherwise raft-rs would log an empty entry instead, and say nothing.
        assert!(self.may_change_members());
        let single = |change_type, id: ReplicaId| ConfChangeSingle {
            change_type,
            node_id: id.0,
            ..ConfChangeSingle::default()
        };
        let mut encoded = ConfChangeV2::default();
        encoded.changes = match change {
            MemberChange::AddLearner(id) => vec![single(ConfChangeType::AddLearnerNode, id)],
            MemberChange::RemoveLearner(id) => vec![single(ConfChangeType::RemoveNode, id)],
            MemberChange::EnterJoint { incoming, outgoing } => {
                encoded.transition = ConfChangeTransition::Explicit;
                let add = single(ConfChangeType::AddNode, incoming);
                vec![add, single(ConfChangeType::RemoveNode, outgoing)]
            }
            MemberChange::LeaveJoint => Vec::new(),
        }
        .into();
        self.node.propose_conf_change(Vec::new(), encoded).expect("a serving leader can propose");
    }

    /// If the committed `entry` changes the members, applies it and returns the new ones.
    ///
    /// In the thesis (4.1), a change takes effect as soon as it is in the log. In raft-rs, as in
    /// etcd, it waits until here. To make that safe, a leader proposes no change, and a follower
    /// does not campaign, while it has a committed one that it has not applied.
    pub fn apply_member_change(&mut self, entry: &Entry) -> Option<Members> {
        if !changes_members(entry) {
            return None;
        }
        let change = ConfChangeV2::parse_from_bytes(&entry.data).expect("a leader encoded it");
        let conf = self.within_holders(|raft| raft.node.apply_conf_change(&change));
        let conf = conf.expect("the change fits the members");
        self.log_mut().note_members_changed(entry.index);
        let sorted = |ids: &[u64]| {
            let mut ids: Vec<_> = ids.iter().copied().map(ReplicaId).collect();
            ids.sort_by_key(|&id| (id.region(), id));
            ids
        };
        Some(Members {
            voters: sorted(&conf.voters),
            outgoing: sorted(&conf.voters_outgoing),
            learners: sorted(&conf.learners),
        })
    }
}

pub fn changes_members(entry: &Entry) -> bool {
    entry.entry_type == EntryType::EntryConfChangeV2
}

pub fn conf_state(members: &Members) -> ConfState {
    let raw = |ids: &[ReplicaId]| ids.iter().map(|id| id.0).collect();
    ConfState {
        voters: raw(&members.voters),
        voters_outgoing: raw(&members.outgoing),
        learners: raw(&members.learners),
        ..ConfState::default()
    }
}
