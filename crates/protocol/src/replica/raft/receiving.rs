//! What happens to a peer's message before and after raft-rs sees it. Nothing here asserts anything
//! about a message, since a peer's fault must not stop this process.

use super::{Message, MessageType, Raft, Role};
use crate::ids::{Index, ReplicaId, Term};
use crate::message::DETOUR;

/// Why raft-rs must not see a message.
pub enum Unfit {
    /// It does no harm to drop it.
    Ignored,
    /// The leader knows of entries that we confirmed and no longer have.
    DiskIsStale,
    /// The leader has committed another entry at this index than we have.
    Diverged(Index),
}

impl Raft {
    /// Checks a peer's message before [`Raft::step`].
    ///
    /// Raft assumes that a disk forgets nothing (thesis, 3.8), but an operator can restore an old
    /// one. raft-rs would then panic, or stall in silence. This only keeps messages from it, which
    /// is as safe as losing them.
    pub fn screen(&self, message: &Message) -> Result<(), Unfit> {
        let is_current = message.term >= self.term();
        match message.msg_type {
            // A leader never tells us to commit beyond what we have confirmed to it.
            MessageType::MsgHeartbeat if is_current && message.commit > self.last_index() => {
                Err(Unfit::DiskIsStale)
            }
            // A deposed leader may differ from a commit that we learnt of in a pre-vote, so only a
            // leader that calls its own entry committed proves anything.
            MessageType::MsgAppend
                if is_current && let Some(index) = self.first_contradiction(message) =>
            {
                Err(if index <= message.commit { Unfit::Diverged(index) } else { Unfit::Ignored })
            }
            // No sound peer sends these: snapshots are streamed, proposals are not forwarded, and a
            // handoff needs no election.
            MessageType::MsgSnapshot
            | MessageType::MsgPropose
            | MessageType::MsgTransferLeader
            | MessageType::MsgTimeoutNow => Err(Unfit::Ignored),
            _ => Ok(()),
        }
    }

    /// Takes the commit index out of a heartbeat, unless our log is known to match up to there.
    /// The leader goes by what we have confirmed, which an earlier run may have done.
    pub fn doubt_commit(&self, message: &mut Message) {
        if message.msg_type == MessageType::MsgHeartbeat
            && !self.has_entry(message.term, message.commit)
        {
            message.commit = 0;
        }
    }

    /// The first index at which `append` differs from what we know to be committed.
    fn first_contradiction(&self, append: &Message) -> Option<Index> {
        let entries = append.entries.iter().map(|entry| (entry.index, entry.term));
        let claims = [(append.index, append.log_term)].into_iter().chain(entries);
        let differs = |&(index, term): &(Index, Term)| match self.term_at(index) {
            // raft-rs sends zero for a term that it does not know.
            Some(own) => term != 0 && term != own,
            // The term of a compacted entry is gone, but terms never fall.
            None => self.term_at(self.commit_index()).is_some_and(|newest| term > newest),
        };
        let mut committed = claims.take_while(|&(index, _)| index <= self.commit_index());
        committed.find(differs).map(|(index, _)| index)
    }

    /// The term of the entry at `index`, if the log still knows it.
    pub(super) fn term_at(&self, index: Index) -> Option<Term> {
        self.node.raft.raft_log.term(index).ok().filter(|&term| term != 0)
    }

    /// Whether the log has this entry, or has committed one in its place.
    pub fn has_entry(&self, term: Term, index: Index) -> bool {
        index <= self.commit_index() || self.term_at(index) == Some(term)
    }

    /// Acts on a peer's message that has passed [`Raft::screen`]. True if it asked for a pre-vote,
    /// and we granted it.
    pub fn step(&mut self, mut message: Message) -> bool {
        let (from, kind) = (ReplicaId(message.from), message.msg_type);
        self.revive_stale_refusal(&mut message);
        if message.context == DETOUR {
            self.skip_committed(&mut message);
        }
        // The only errors are for messages from non-members and of local kinds, which are to be
        // ignored.
        _ = self.within_holders(|raft| raft.node.step(message));
        self.ignore_stale_rejection(from);
        let is_grant = |answer: &Message| {
            answer.msg_type == MessageType::MsgRequestPreVoteResponse
                && answer.to == from.0
                && !answer.reject
        };
        kind == MessageType::MsgRequestPreVote && self.node.raft.msgs.last().is_some_and(is_grant)
    }

    /// Has an append begin after our commit index, if it reaches that far.
    ///
    /// Raft skips the entries that it has (thesis, figure 3.1), but raft-rs ignores the whole
    /// append. A detour begins at what its sender knows us to have, which may be less.
    fn skip_committed(&self, append: &mut Message) {
        let committed = append.entries.partition_point(|entry| entry.index <= self.commit_index());
        if let Some(last) = append.entries.as_slice()[..committed].last() {
            (append.index, append.log_term) = (last.index, last.term);
            append.entries = append.entries.as_slice()[committed..].into();
        }
    }

    /// Moves a refused pre-vote from an older term into ours, if it knows of a later commit.
    ///
    /// Raft ignores messages of older terms (thesis, 3.3). But raft-rs's refusals say how far the
    /// log is committed, which holds in any term, and a refusal can elect nobody. A replaced voter
    /// never campaigns, so its term stays old. It may be the only one to know that its replacement
    /// has ended, and that we no longer need its vote.
    fn revive_stale_refusal(&self, message: &mut Message) {
        if message.msg_type == MessageType::MsgRequestPreVoteResponse
            && message.reject
            && message.term < self.term()
            && message.commit > self.commit_index()
            && self.role() == Role::PreCandidate
        {
            message.term = self.term();
        }
    }

    /// Restores Raft's invariant that `nextIndex` exceeds `matchIndex` (thesis, figure 3.1). In
    /// raft-rs 0.7, a rejection that arrives late can move it back onto confirmed entries.
    fn ignore_stale_rejection(&mut self, from: ReplicaId) {
        if let Some(progress) = self.node.raft.mut_prs().get_mut(from.0) {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
    }
}
