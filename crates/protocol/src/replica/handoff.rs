//! A leader that is stopping, misplaced or being replaced passes its term to a transferee, with no
//! election.
//!
//! An election would leave the shard without a leader for a wide-area round trip, and void every
//! witness's accept that is under way. But votes are needed only to find a replica with the whole
//! log, and to make sure that one replica writes each index of a term. A leader can see to both by
//! itself: its last entry names the transferee, who goes on from there, starting with a barrier.
//!
//! Invariant: the two never log at the same index. The old leader logs nothing after its handoff
//! entry, whatever becomes of it. The transferee begins only in the process that saved the handoff
//! entry, and only once that is synced. After a restart it finds the entry on disk and does not
//! begin again, since it may have sent others entries that its own disk has lost.

use super::raft::{Entry, Message, MessageType};
use super::{Context, Core, Replica};
use crate::entry::{self, Op};
use crate::ids::{ClientId, Index, ReplicaId, Term};
use crate::message::{Class, ClientBody, PeerBody, ToReplica};
use crate::sabotage::{Break, broken};

/// What a replica remembers of handoffs to and from it. None of it survives a restart.
#[derive(Default)]
pub struct Handoff {
    /// The handoff entry that ends our log and names us, until we accept it.
    incoming: Option<IncomingHandoff>,
    /// Our last handoff to another, until we next accept one.
    outgoing: Option<OutgoingHandoff>,
}

#[derive(Clone, Copy)]
struct OutgoingHandoff {
    term: Term,
    transferee: ReplicaId,
}

struct IncomingHandoff {
    term: Term,
    index: Index,
    streaming: Vec<(ReplicaId, Index)>,
}

impl Handoff {
    /// Takes no notice of a handoff entry that is on disk already.
    pub fn open(core: &Core) -> Handoff {
        let mut handoff = Handoff::default();
        if broken(Break::AcceptHandoffAfterRestart) {
            handoff.note_saving(core, core.raft.log().tail().last());
        }
        handoff
    }

    /// Call with the last of any new entries, on their way to the disk.
    pub fn note_saving(&mut self, core: &Core, last: Option<&Entry>) {
        let Some(last) = last else { return };
        // A handoff is the only operation in its entry.
        self.incoming = entry::ops(entry::data_of(last)).next().and_then(|op| match op {
            Op::Handoff { transferee, streaming } if transferee == core.id => {
                Some(IncomingHandoff { term: last.term, index: last.index, streaming })
            }
            _ => None,
        });
    }

    /// Makes us Raft's leader if a handoff entry that names us has been synced.
    pub fn accept_if_due(&mut self, core: &mut Core) {
        // A voter may catch us up with an entry that our earlier run has accepted and forgotten.
        if core.standing.is_mute() && !broken(Break::AcceptHandoffAfterRestart) {
            return;
        }
        let is_due = |it: &mut IncomingHandoff| core.raft.can_accept_handoff(it.term, it.index);
        let Some(IncomingHandoff { term, index, streaming }) = self.incoming.take_if(is_due) else {
            return;
        };
        self.outgoing = None;
        core.raft.accept_handoff(term, index, &streaming);
        core.counters.handoffs_accepted += 1;
    }
}

impl Replica {
    /// Steps down if `message` shows that our transferee has begun to lead. This must come before
    /// Raft sees the message, since Raft knows of only one leader in a term.
    pub(super) fn yield_if_transferee_began(&mut self, cx: &mut Context, message: &Message) {
        let shows_transferee = match message.msg_type {
            MessageType::MsgAppend | MessageType::MsgHeartbeat => true,
            // Only the transferee can have sent a follower entries beyond our last.
            MessageType::MsgAppendResponse => message.index > self.core.raft.last_index(),
            _ => false,
        };
        if shows_transferee && message.term == self.core.term() {
            self.yield_to_transferee(cx);
        }
    }

    /// Steps down if we have handed off, and passes on the requests that we have not run.
    pub(super) fn yield_to_transferee(&mut self, cx: &mut Context) {
        let Some(transferee) =
            self.leader.as_ref().and_then(|leader| Some(leader.handoff()?.transferee()))
        else {
            return;
        };
        let term = self.core.term();
        self.core.raft.step_down();
        self.handoff.outgoing = Some(OutgoingHandoff { term, transferee });
        for (class, (client, message)) in
            self.leader.take().into_iter().flat_map(|leader| leader.into_unserved())
        {
            self.forward_to_transferee(cx, client, message, class);
        }
    }

    /// Passes on a request that was sent before its client heard of our handoff. The term is the
    /// same, so the client would not send it again until its timer ran out.
    pub(super) fn forward_to_transferee(
        &self,
        cx: &mut Context,
        client: ClientId,
        message: ToReplica,
        class: Class,
    ) {
        let core = &self.core;
        let Some(OutgoingHandoff { term, transferee }) =
            self.handoff.outgoing.filter(|handoff| handoff.term == core.term())
        else {
            return;
        };
        // A read asks the followers to confirm the term, and takes the leader's answer for the
        // leader's confirmation. The client took us for the leader, so we owe it ours.
        if let ToReplica::Read { read, .. } = &message {
            core.tell_client(cx, client, ClientBody::Probed { ticket: read.ticket, term });
        }
        core.tell_peer(
            cx,
            transferee,
            PeerBody::Forwarded { client, message: message.in_class(class) },
        );
    }
}
