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
//!
//! Requests go on reaching the old leader until their clients hear of the new one. It passes them
//! on at once, so that they travel right behind the handoff entry, and the transferee keeps those
//! that come before it has begun.
//!
//! The transferee also takes over the clock by which [deadlines](crate::deadline) go. That clock
//! may leap ahead but must lose no time, however long the handoff entry was on its way. So the
//! transferee counts from a moment at which the entry cannot have been made yet.

use std::collections::VecDeque;

use super::raft::{Entry, Message, MessageType};
use super::references::is_abridged;
use super::{Carried, Context, Core, Replica};
use crate::entry::{self, Op};
use crate::ids::{ClientId, Index, Now, ReplicaId, Term};
use crate::message::{Class, ClientBody, PeerBody, Read, ToReplica};
use crate::sabotage::{Break, broken};
use crate::version::Version;

/// How many ticks' worth of the log's growth a replica remembers.
const LOG_ENDS_KEPT: usize = 64;
/// If it cannot tell how old a handoff entry is, the clock leaps by this: 35 years. Clients then
/// send their writes again with new deadlines.
const LONGER_THAN_ANY_DELAY_MS: i64 = 1 << 40;

/// What a replica remembers of handoffs to and from it. None of it survives a restart.
#[derive(Default)]
pub struct Handoff {
    /// The handoff entry that ends our log and names us, until we accept it.
    incoming: Option<IncomingHandoff>,
    /// Our last handoff to another, until we next accept one.
    outgoing: Option<OutgoingHandoff>,
    /// Where our log has ended lately, each with the last time that we saw it end there.
    log_ends: VecDeque<(Index, u64)>,
    early: EarlyRequests,
}

/// Forwarded requests that have come while we do not lead. Their clients repeat any that we drop.
#[derive(Default)]
struct EarlyRequests {
    requests: Vec<(ClientId, ToReplica)>,
    bytes: usize,
    /// They are dropped then, or when the term ends.
    until_us: u64,
    term: Term,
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
    /// The old leader's clock when it made the entry.
    clock_ms: u64,
}

/// Whether `entry`, as it came from the leader, hands the term to anybody.
pub fn is_handoff(entry: &Entry) -> bool {
    !is_abridged(entry)
        && matches!(entry::ops(entry::data_of(entry)).nth(1), Some(Op::Handoff { .. }))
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
        // A handoff entry has these two operations and no others.
        let (mut ops, Entry { term, index, .. }) = (entry::ops(entry::data_of(last)), last);
        self.incoming = match (ops.next(), ops.next()) {
            (Some(Op::Cutoff { now_ms, .. }), Some(Op::Handoff { transferee, streaming }))
                if transferee == core.id =>
            {
                Some(IncomingHandoff { term: *term, index: *index, streaming, clock_ms: now_ms })
            }
            _ => None,
        };
    }

    /// Notes where the log ends now.
    pub fn tick(&mut self, core: &Core, now: Now) {
        if now.mono_us >= self.early.until_us || core.term() != self.early.term {
            self.early = EarlyRequests::default();
        }
        let last = core.raft.last_index();
        self.log_ends.pop_back_if(|(index, _)| *index == last);
        self.log_ends.push_back((last, now.mono_us));
        if self.log_ends.len() > LOG_ENDS_KEPT {
            self.log_ends.pop_front();
        }
    }

    /// The offset of a clock that is nowhere behind the old leader's. That leader had our word on
    /// some entry when it handed off, so it did so after our log last ended before that entry.
    fn clock_offset_ms(&self, core: &Core, handoff: &IncomingHandoff) -> i64 {
        let own = handoff.streaming.iter().find(|(id, _)| *id == core.id);
        let confirmed = own.map_or(0, |&(_, index)| index);
        let is_before =
            |(index, _): &&(Index, u64)| *index < confirmed || broken(Break::HandoffSetsClockBack);
        // The old leader's clock was read in whole milliseconds.
        let clock_ms = handoff.clock_ms as i64 + 1;
        match self.log_ends.iter().rfind(is_before) {
            Some((_, at_us)) => clock_ms - (at_us / 1000) as i64,
            None => clock_ms + LONGER_THAN_ANY_DELAY_MS,
        }
    }

    /// Makes us Raft's leader if a handoff entry that names us has been synced.
    pub fn accept_if_due(&mut self, core: &mut Core) {
        // We may be caught up with an entry that our earlier run has accepted and forgotten.
        if !core.is_sure() && !broken(Break::AcceptHandoffAfterRestart) {
            return;
        }
        let is_due = |it: &mut IncomingHandoff| core.raft.can_accept_handoff(it.term, it.index);
        let Some(handoff) = self.incoming.take_if(is_due) else { return };
        self.outgoing = None;
        core.clock_offset_ms = self.clock_offset_ms(core, &handoff);
        core.raft.accept_handoff(handoff.term, handoff.index, &handoff.streaming);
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
        if !self.note_outgoing_handoff() {
            return;
        }
        self.core.raft.step_down();
        for (class, (client, message)) in
            self.stop_leading(cx).into_iter().flat_map(|leader| leader.into_unserved())
        {
            self.forward_to_transferee(cx, client, message, class);
        }
    }

    /// Passes on the requests that wait, if we have handed off. Release 0.5.0 would drop them.
    pub(super) fn forward_waiting_requests(&mut self, cx: &mut Context) {
        if self.note_outgoing_handoff()
            && self.core.settings.version.has(Version::V0_7)
            && let Some(leader) = &mut self.leader
        {
            for (class, (client, message)) in leader.take_unserved() {
                self.forward_to_transferee(cx, client, message, class);
            }
        }
    }

    /// False unless we lead, and have logged a handoff entry.
    fn note_outgoing_handoff(&mut self) -> bool {
        let Some(handoff) = self.leader.as_ref().and_then(|it| it.handoff()) else { return false };
        let (term, transferee) = (self.core.term(), handoff.transferee());
        self.handoff.outgoing = Some(OutgoingHandoff { term, transferee });
        true
    }

    /// Takes a request from a leader that has handed off to us.
    ///
    /// One that does not lead passes it on no further. Two replicas that each took the other for
    /// the transferee would otherwise pass it back and forth for ever.
    pub(super) fn handle_forwarded(
        &mut self,
        cx: &mut Context,
        client: ClientId,
        message: ToReplica,
    ) {
        if self.leader.is_some() {
            let message = message.map(|bytes| &bytes[..]);
            let carried = &mut Carried::by(&message);
            return self.handle_client(cx, client, message, carried);
        }
        let (core, early) = (&self.core, &mut self.handoff.early);
        if early.bytes < core.settings.tail_bytes / 8 {
            early.bytes += size_of::<ToReplica>();
            message.map(|bytes| early.bytes += bytes.len());
            early.until_us = cx.now.mono_us + 2 * core.settings.election_timeout_us;
            early.term = core.term();
            early.requests.push((client, message));
        }
    }

    /// Runs the forwarded requests that have waited for us to lead.
    pub(super) fn run_early_requests(&mut self, cx: &mut Context) {
        for (client, message) in std::mem::take(&mut self.handoff.early).requests {
            self.handle_forwarded(cx, client, message);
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
        if let ToReplica::Read { read, .. } = &message
            && let Ok(Read { ticket, .. }) = crate::codec::decode(read)
        {
            core.tell_client(cx, client, ClientBody::Probed { ticket, term });
        }
        core.tell_peer(
            cx,
            transferee,
            PeerBody::Forwarded { client, message: message.in_class(class) },
        );
    }
}
