//! Answers in place of a voter whose disk is gone, so that [everybody](super::ballots) can answer.
//!
//! Everybody's votes are safe because at most a minority of regions have forgotten anything. A
//! region that has replaced its lost voter is no longer one of those, and its new voter may be the
//! only one that remembers. So the answer goes only to a candidate that knows of every
//! replacement, by the node's [note](super::members_note). A machine that was built anew has no
//! note, and gives no answer.
//!
//! A list of records needs no such care. It goes to a replica that has won its election, and so
//! knows of every replacement before its term.

use super::Replica;
use super::ballots::{is_pre_vote, is_request};
use crate::ids::{Index, ReplicaId, Term};
use crate::message::{Ballot, ListRecords, LostVote, PeerBody, PeerMessage, Recipient, RecordPage};
use crate::sabotage::{Break, broken};

/// What a node has, of all that bears on one shard's lost voters.
pub struct Site<'a> {
    /// Calls [`MembersNote::log_end_of`](super::MembersNote::log_end_of) for this shard.
    pub noted: &'a dyn Fn(ReplicaId) -> Option<(Term, Index)>,
    /// Its replica of the shard. A host that has yet to open it must not answer.
    pub replica: Option<&'a Replica>,
}

impl Site<'_> {
    /// What the node sends if `message` asks a lost replica.
    pub fn answer_for_lost(&self, message: &PeerMessage) -> Option<PeerMessage> {
        let Recipient::Replica(lost) = message.to else { return None };
        let body = match message.body {
            PeerBody::Ballot(Ballot { ref raft, sender, .. })
                if is_request(raft)
                    && self.has_lost(lost)
                    && self.has_all_changes(lost, (raft.log_term, raft.index)) =>
            {
                let (term, is_pre_vote) = (raft.term, is_pre_vote(raft));
                PeerBody::Lost(LostVote { boot: sender, term, is_pre_vote })
            }
            ref body
                if let Some((question, _)) = body.as_list_records()
                    && self.has_lost(lost) =>
            {
                let ListRecords { term, after, boot, .. } = question;
                let page = RecordPage { after, records: Vec::new(), more: false, is_sure: false };
                PeerBody::RecordIds { term, boot, page }
            }
            _ => return None,
        };
        Some(PeerMessage { from: lost, to: Recipient::Replica(message.from), body })
    }

    fn has_all_changes(&self, lost: ReplicaId, candidates_end: (Term, Index)) -> bool {
        match (self.noted)(lost) {
            Some(noted) => candidates_end >= noted || broken(Break::ReplacedCountsAsLost),
            None => broken(Break::UnnotedCountsAsLost),
        }
    }

    /// A replica that has retired is as lost as if its node had been emptied after the replacement.
    fn has_lost(&self, id: ReplicaId) -> bool {
        self.replica.is_none_or(|replica| replica.id() != id)
    }
}
