//! Lets an election by [everybody](super::ballots) hear a voter whose disk hangs, or whose link to
//! the candidate is down.
//!
//! Such a voter is needed only for what it remembers. So one with a hung disk answers from memory,
//! and a third voter passes messages on across the link. Neither kind of answer counts as sure: the
//! first may be forgotten, and the second has come without a link's receipt, by which a reverted
//! machine would have been stopped.

use bytes::Bytes;

use super::ballots::{is_pre_vote, is_request};
use super::{Context, Core, Replica};
use crate::codec;
use crate::health::Condition;
use crate::ids::ReplicaId;
use crate::message::{Ballot, LostVote, PeerBody, PeerMessage, Recipient, RecordPage};

/// Whether an election by everybody or its recovery needs `body`.
fn may_be_relayed(body: &PeerBody) -> bool {
    use PeerBody::*;
    matches!(
        body,
        Ballot(_)
            | Call { .. }
            | ListRecords { .. }
            | ListReadmitted { .. }
            | RecordIds { .. }
            | FetchRecords { .. }
            | Records { .. }
    )
}

impl Core {
    /// Sends `body`, and a copy by way of another voter if a restart may wait for it.
    pub(super) fn tell(&self, cx: &mut Context, to: Recipient, body: PeerBody) {
        let (message, health) = (PeerMessage { from: self.id, to, body }, &cx.surroundings.health);
        let ends = [self.id.node(), to.node()];
        let is_between = |id: &&ReplicaId| {
            ends.iter().all(|&end| end != id.node() && health.reaches(id.node(), end))
        };
        if may_be_relayed(&message.body)
            && (!self.is_sure() || !self.mute_peers.is_empty())
            && !health.reaches(self.id.node(), to.node())
            && let Some(&via) = self.committed.members.voters.iter().find(is_between)
        {
            let body = PeerBody::Relayed(codec::encode(&message));
            cx.out.to_peers.push(PeerMessage { from: self.id, to: Recipient::Replica(via), body });
        }
        cx.out.to_peers.push(message);
    }

    /// Whether our disk hangs while a restart may wait for us.
    pub(super) fn answers_from_memory(&self, cx: &Context) -> bool {
        !self.mute_peers.is_empty()
            && cx.surroundings.health.condition(self.id.node()) == Condition::Stalled
    }

    /// If our disk hangs, tells `to` what it may know of a `reply` that waits for the disk.
    pub(super) fn answer_from_memory(&self, cx: &mut Context, to: ReplicaId, reply: &PeerBody) {
        if !self.answers_from_memory(cx) {
            return;
        }
        let answer = match *reply {
            PeerBody::Ballot(Ballot { ref raft, receiver: Some(boot), .. })
                if !is_request(raft) && !raft.reject =>
            {
                PeerBody::UnsavedVote(LostVote {
                    boot,
                    term: raft.term,
                    is_pre_vote: is_pre_vote(raft),
                })
            }
            // Our own campaign may have taken us to a term that the candidate must go beyond.
            PeerBody::Ballot(Ballot { ref raft, .. }) if raft.reject => reply.clone(),
            PeerBody::RecordIds { term, boot, ref page } => PeerBody::RecordIds {
                term,
                boot,
                page: RecordPage { is_sure: false, ..page.clone() },
            },
            _ => return,
        };
        self.tell_peer(cx, to, answer);
    }
}

impl Replica {
    pub(super) fn handle_relayed(&mut self, cx: &mut Context, from: ReplicaId, bytes: Bytes) {
        let message = codec::decode::<PeerMessage>(&bytes).ok();
        let Some(mut message) = message.filter(|it| may_be_relayed(&it.body)) else { return };
        if message.to.node() == self.core.id.node() {
            match &mut message.body {
                PeerBody::Ballot(ballot) if !is_request(&ballot.raft) => ballot.is_sure = false,
                PeerBody::RecordIds { page, .. } => page.is_sure = false,
                _ => {}
            }
            self.handle_peer(cx, message);
        } else if message.from == from {
            self.core.tell(cx, message.to, PeerBody::Relayed(bytes));
        }
    }
}
