//! What a candidate gathers along with its votes, so that the winner need not ask.
//!
//! A new leader would spend one round trip on the witnesses' lists, and one or two more on finding where
//! each follower's log ends, before it could commit anything.

use std::collections::BTreeMap;

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use super::Core;
use crate::ids::{Index, ReplicaId, Term};
use crate::message::PeerBody;
use crate::sabotage::{Break, broken};

/// One of each from a voter, at most.
#[derive(Default)]
pub struct HeadStart {
    /// Of the candidacy that the rest belongs to.
    term: Term,
    lists: BTreeMap<ReplicaId, PeerBody>,
    log_ends: BTreeMap<ReplicaId, (Index, Term)>,
}

/// What to send behind a request for a vote. Only if the log ends in the term of its last committed barrier,
/// which is then the term that recovery asks about.
pub fn early_question(core: &Core, request: &Message) -> Option<PeerBody> {
    let of_term = core.committed.barrier_term;
    let is_certain = request.log_term == of_term || broken(Break::AskEarlyForCommittedBarrier);
    (request.msg_type == MessageType::MsgRequestVote && is_certain && !broken(Break::SkipBarrier))
        .then_some(PeerBody::ListRecords { term: request.term, of_term, after: None })
}

/// Has a vote say where our log ends. It leaves only once all that is on disk.
pub fn add_log_end(core: &Core, vote: &mut Message) {
    if vote.msg_type == MessageType::MsgRequestVoteResponse && vote.term == core.term() {
        let log = &core.raft.raft.raft_log;
        (vote.index, vote.log_term) = (log.last_index(), log.last_term());
    }
}

impl HeadStart {
    fn takes_from(&mut self, core: &Core, from: ReplicaId) -> bool {
        if self.term != core.term() {
            *self = HeadStart { term: core.term(), ..HeadStart::default() };
        }
        core.raft.raft.state != StateRole::Follower && core.committed.members.contains(from)
    }

    pub fn note_list(&mut self, core: &Core, from: ReplicaId, list: PeerBody) {
        if self.takes_from(core, from) {
            self.lists.insert(from, list);
        }
    }

    pub fn note_vote(&mut self, core: &Core, vote: &Message) {
        let from = ReplicaId(vote.from);
        if vote.term == core.term() && vote.index > 0 && self.takes_from(core, from) {
            self.log_ends.insert(from, (vote.index, vote.log_term));
        }
    }

    pub fn take_lists(&mut self) -> BTreeMap<ReplicaId, PeerBody> {
        std::mem::take(&mut self.lists)
    }

    /// Once we lead, a voter whose last entry is in our log has as good as confirmed our log up to there.
    pub fn skip_probes(&mut self, core: &mut Core) {
        if core.raft.raft.state != StateRole::Leader || self.term != core.term() {
            return;
        }
        while let Some((ReplicaId(from), (index, log_term))) = self.log_ends.pop_first() {
            let raft = &mut core.raft.raft;
            if raft.raft_log.match_term(index, log_term)
                || broken(Break::TrustAnyLogEnd) && index <= raft.raft_log.last_index()
            {
                raft.msgs.retain(|probe| (probe.to, probe.msg_type) != (from, MessageType::MsgAppend));
                let (msg_type, to, term) = (MessageType::MsgAppendResponse, raft.id, raft.term);
                let _ = core.raft.step(Message { msg_type, from, to, term, index, ..Message::default() });
            }
        }
    }
}
