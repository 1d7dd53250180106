//! A leader that is stopping, misplaced or being replaced passes its term to an heir, with no election.
//!
//! An election would leave the shard without a leader for a wide-area round trip, and void every witness's
//! accept that is under way. But votes are needed only to find a replica with the whole log, and to make
//! sure that one replica writes each index of a term. A leader can see to both by itself: its last entry
//! names the heir, who goes on from there, starting with a barrier.
//!
//! Invariant: the two never log at the same index. The old leader logs nothing after its bequest, whatever
//! becomes of it. The heir begins only in the process that saved the bequest, and only once that is synced.
//! After a restart it finds the entry on disk and does not begin again, since it may have sent others
//! entries that its own disk has lost.

use raft::StateRole;
use raft::eraftpb::{Entry, Message, MessageType};

use super::{Context, Core, Replica};
use crate::entry::{self, Op};
use crate::ids::{ClientId, Index, ReplicaId, Term};
use crate::message::{ClientBody, PeerBody, ToReplica};
use crate::sabotage::{Break, broken};

#[derive(Default)]
pub struct Succession {
    /// A bequest to us, until it is synced.
    inheritance: Option<Inheritance>,
    /// The term that we have passed on, and to whom.
    heir: Option<(Term, ReplicaId)>,
}

struct Inheritance {
    term: Term,
    index: Index,
    streaming: Vec<(ReplicaId, Index)>,
}

impl Succession {
    pub fn open(core: &Core) -> Succession {
        let mut succession = Succession::default();
        if broken(Break::InheritAfterRestart) {
            succession.note_saving(core, core.raft.store().tail().last());
        }
        succession
    }

    /// `last` is the last of some entries that were not in our log before.
    pub fn note_saving(&mut self, core: &Core, last: Option<&Entry>) {
        let Some(last) = last else { return };
        // A bequest has an entry to itself.
        self.inheritance = entry::ops(entry::data_of(last)).next().and_then(|op| match op {
            Op::Bequest { heir, streaming } if heir == core.id => {
                Some(Inheritance { term: last.term, index: last.index, streaming })
            }
            _ => None,
        });
    }

    /// Makes us Raft's leader if an inheritance is ready.
    pub fn inherit_if_due(&mut self, core: &mut Core) {
        let raft = &mut core.raft.raft;
        let is_due = |it: &mut Inheritance| {
            let log = &raft.raft_log;
            (raft.term, log.persisted, log.last_index()) == (it.term, it.index, it.index) && raft.promotable()
        };
        let Some(Inheritance { index, streaming, .. }) = self.inheritance.take_if(is_due) else { return };
        self.heir = None;
        raft.state = StateRole::Candidate;
        raft.become_leader();
        // Probing would hold up the log for a round trip.
        for (id, matched) in streaming.into_iter().filter(|&(id, _)| id != core.id) {
            if let Some(progress) = raft.mut_prs().get_mut(id.0) {
                progress.matched = matched;
                progress.become_replicate();
                progress.next_idx = index + 1;
            }
        }
        core.counters.terms_inherited += 1;
    }
}

impl Replica {
    /// Call before Raft sees `message`, which as a leader it could not make sense of if the heir has begun.
    pub(super) fn yield_if_succeeded(&mut self, cx: &mut Context, message: &Message) {
        let shows_heir = match message.msg_type {
            MessageType::MsgAppend | MessageType::MsgHeartbeat => true,
            MessageType::MsgAppendResponse => message.index > self.core.raft.raft.raft_log.last_index(),
            _ => false,
        };
        if shows_heir && message.term == self.core.term() {
            self.yield_to_heir(cx);
        }
    }

    pub(super) fn yield_to_heir(&mut self, cx: &mut Context) {
        let Some(heir) = self.leader.as_ref().and_then(|leader| leader.heir()) else { return };
        let term = self.core.term();
        self.core.raft.raft.become_follower(term, raft::INVALID_ID);
        self.succession.heir = Some((term, heir));
        for (client, message) in self.leader.take().into_iter().flat_map(|leader| leader.into_unserved()) {
            self.forward_to_heir(cx, client, message);
        }
    }

    /// Spares the requests that were on their way to us a round trip to their clients.
    pub(super) fn forward_to_heir(&self, cx: &mut Context, client: ClientId, message: ToReplica) {
        let core = &self.core;
        let Some((term, heir)) = self.succession.heir.filter(|&(term, _)| term == core.term()) else {
            return;
        };
        // The client expects the leader's answer to stand for its probe.
        if let ToReplica::Read { read, .. } = &message {
            core.tell_client(cx, client, ClientBody::Probed { ticket: read.ticket, term });
        }
        core.tell_peer(cx, heir, PeerBody::Forwarded { client, message });
    }
}
