//! What a candidate gathers along with its votes, so that the winner need not ask.
//!
//! A new leader would spend one round trip on the witnesses' lists, and one or two more on finding
//! where each follower's log ends, before it could commit anything. So a question for the list
//! follows each request for a vote, and each vote says where its log ends.

use std::collections::BTreeMap;

use super::Core;
use super::raft::{EntryId, Message, MessageType, Role};
use crate::ids::{ReplicaId, Term};
use crate::message::{ListRecords, PeerBody};
use crate::sabotage::{Break, broken};

/// What the voters have told us in one candidacy: at most one list and one log end each.
#[derive(Default)]
pub struct VotePiggyback {
    /// The term of that candidacy.
    term: Term,
    /// The first page of each witness's list, as it came.
    lists: BTreeMap<ReplicaId, PeerBody>,
    log_ends: BTreeMap<ReplicaId, EntryId>,
}

/// The question for a witness's list that may follow `request`, if that asks for a vote.
///
/// Recovery asks about the term of the last barrier in the log. We know only the last committed
/// one's, so we ask early only if the log ends in that term, and can have no later barrier.
pub fn early_question(core: &Core, request: &Message) -> Option<PeerBody> {
    let of_term = core.committed.barrier_term;
    let is_certain = request.log_term == of_term || broken(Break::AskEarlyForCommittedBarrier);
    let (term, boot) = (request.term, core.standing.boot);
    let question = ListRecords { term, boot, of_term, after: None, wanted: 0 };
    (request.msg_type == MessageType::MsgRequestVote && is_certain && !broken(Break::SkipBarrier))
        .then(|| PeerBody::list_records(question, ReplicaId(request.to), &core.last_fence()))
}

impl VotePiggyback {
    /// Whether we have a use for what `from` says. This also forgets any earlier candidacy.
    fn takes_from(&mut self, core: &Core, from: ReplicaId) -> bool {
        if self.term != core.term() {
            *self = VotePiggyback { term: core.term(), ..VotePiggyback::default() };
        }
        core.raft.role() != Role::Follower && core.committed.members.contains(from)
    }

    /// Keeps a list that has arrived before we have won.
    pub fn note_list(&mut self, core: &Core, from: ReplicaId, list: PeerBody) {
        if self.takes_from(core, from) {
            self.lists.insert(from, list);
        }
    }

    /// Keeps the log end from a vote, granted or not. A replica with an empty log has none.
    pub fn note_vote(&mut self, core: &Core, vote: &Message) {
        let from = ReplicaId(vote.from);
        if vote.term == core.term() && vote.index > 0 && self.takes_from(core, from) {
            self.log_ends.insert(from, EntryId { index: vote.index, term: vote.log_term });
        }
    }

    /// The lists that were kept. The leader ignores any of another term.
    pub fn take_lists(&mut self) -> BTreeMap<ReplicaId, PeerBody> {
        std::mem::take(&mut self.lists)
    }

    /// Tells Raft where the voters' logs end, if we have won the term in which they said so.
    pub fn skip_probes(&mut self, core: &mut Core) {
        if core.raft.role() != Role::Leader || self.term != core.term() {
            return;
        }
        while let Some((voter, log_end)) = self.log_ends.pop_first() {
            core.raft.confirm_log_end(voter, log_end);
        }
    }
}
