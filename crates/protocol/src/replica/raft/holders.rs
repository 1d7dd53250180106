//! What read [leases](crate::lease) need of Raft.

use super::{MessageType, Raft, Role};
use crate::ids::{Index, ReplicaId};
use crate::sabotage::{Break, broken};

impl Raft {
    /// From now on, commits no entry until each of `holders` has it.
    ///
    /// In Raft, an entry is committed once a majority has it (thesis, 3.5). This only puts off the
    /// moment at which the leader says so, as late answers would. All that waits for a commit then
    /// waits for the holders too: replies, other shards, backups and the change feed.
    pub fn set_holders(&mut self, holders: Vec<ReplicaId>) {
        self.assert_leads();
        if !std::mem::replace(&mut self.holders, holders).is_empty() {
            self.within_holders(|raft| raft.node.raft.maybe_commit());
        }
    }

    /// Commits nothing beyond `limit`, since holders, stale reads and the feed would show it.
    pub fn limit_commits(&mut self, limit: Option<Index>) {
        self.commit_limit = limit;
        if self.role() == Role::Leader {
            self.within_holders(|raft| raft.node.raft.maybe_commit());
        }
    }

    /// While this replica leads: the replicas that may be reading under a lease.
    pub fn holders(&self) -> &[ReplicaId] {
        &self.holders
    }

    /// Whether there are any of those.
    pub fn has_holders(&self) -> bool {
        !self.holders.is_empty()
    }

    /// Whether a majority has an entry that waits for this holder.
    pub fn is_held_back_by(&mut self, holder: ReplicaId) -> bool {
        let (by_majority, _) = self.node.raft.mut_prs().maximal_committed_index();
        (self.matched(holder)..by_majority).contains(&self.commit_index())
    }

    fn matched(&self, id: ReplicaId) -> Index {
        self.progress(id).map_or(0, |progress| progress.matched)
    }

    /// Makes a call in which raft-rs may advance the commit index. It has no way to wait for
    /// particular members, so we take the excess back before anybody has seen it.
    pub(super) fn within_holders<T>(&mut self, call: impl FnOnce(&mut Raft) -> T) -> T {
        let before = self.commit_index();
        let result = call(self);
        if self.role() == Role::Leader
            && let Some(least) =
                self.holders.iter().map(|&id| self.matched(id)).chain(self.commit_limit).min()
            && !broken(Break::CommitIgnoresHolders)
        {
            let (raft, limit) = (&mut self.node.raft, least.max(before));
            raft.raft_log.committed = raft.raft_log.committed.min(limit);
            for message in &mut raft.msgs {
                if let MessageType::MsgAppend | MessageType::MsgHeartbeat = message.msg_type {
                    message.commit = message.commit.min(limit);
                }
            }
        }
        result
    }

    /// Asks a majority whether we still lead (thesis, 6.4). `name` must be new to this term.
    pub fn confirm_lead(&mut self, name: u128) {
        self.assert_leads();
        self.node.read_index(name.to_le_bytes().to_vec());
    }

    /// The name of the last [`Raft::confirm_lead`] that a majority has answered since the last
    /// call. That confirms the earlier ones too. Call this before [`Raft::take_ready`].
    pub fn take_confirmed(&mut self) -> Option<u128> {
        let last = self.node.raft.read_states.drain(..).next_back()?;
        Some(u128::from_le_bytes(last.request_ctx.try_into().ok()?))
    }
}
