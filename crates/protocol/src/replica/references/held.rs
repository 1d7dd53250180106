//! Holds a follower's appends back from Raft until it has the records that they refer to.
//!
//! A record and its entry come over different connections, so the entry may be a moment ahead. If
//! the record takes longer, the follower asks the leader for whole entries, and goes on with
//! whichever comes first. Later appends wait in line. Raft would reject them for the gap, and its
//! probing would cost another round trip.
//!
//! To hold or drop an append is always safe, since the network may do the same.

use super::{is_abridged, restore};
use crate::ids::ReplicaId;
use crate::message::PeerBody;
use crate::replica::raft::{Entry, Message, MessageType};
use crate::replica::{Context, Core, Replica};

/// A record that is this far behind its entry is taken for lost. Asking costs a round trip's worth
/// of entries, so this is longer than the queues of a busy node.
const ASK_AFTER_US: u64 = 30_000;

/// What a follower keeps in order to restore abridged entries.
#[derive(Default)]
pub struct Held {
    /// Each with the time of its arrival, oldest first. The leader's window bounds their size.
    appends: Vec<(u64, Message)>,
    /// The leader that has been asked for whole entries since the line was last empty.
    asked: Option<ReplicaId>,
}

impl Held {
    /// Gives the message back, unless it is an append that must wait for the next flush.
    pub fn pass(&mut self, message: Message, now_us: u64) -> Option<Message> {
        if message.msg_type != MessageType::MsgAppend {
            return Some(message);
        }
        self.appends.retain(|(_, held)| held.term >= message.term);
        if self.appends.is_empty() {
            self.asked = None;
            if !message.entries.iter().any(is_abridged) {
                return Some(message);
            }
        }
        self.appends.push((now_us, message));
        None
    }

    /// Whether an append waits for a record.
    pub fn has_appends(&self) -> bool {
        !self.appends.is_empty()
    }

    /// When the leader is to be asked, if no record comes before.
    pub fn due_us(&self) -> Option<u64> {
        let (first, last) = (self.appends.first()?, self.appends.last()?);
        // After a handoff, only the transferee can answer.
        (self.asked != Some(ReplicaId(last.1.from))).then_some(first.0 + ASK_AFTER_US)
    }

    /// Makes all the append's entries whole, or as many as it can.
    fn restore_all(&self, core: &Core, append: &mut Message) -> bool {
        let term = append.term;
        let request_of =
            |id| core.witness.body_of_term(term, id).or_else(|| core.refused.get(term, id));
        append.entries.iter_mut().filter(|entry| is_abridged(entry)).all(|entry| {
            let Some(whole) = restore(entry, request_of) else { return false };
            (entry.data, entry.context) = (whole.into(), Default::default());
            true
        })
    }
}

impl Replica {
    /// Gives Raft the held appends that are whole by now, and asks for those that are overdue.
    pub(in crate::replica) fn release_appends(&mut self, cx: &mut Context) {
        self.core.refused.drop_decided(&self.core.committed);
        if self.held.appends.is_empty() {
            return;
        }
        for (arrived_us, mut append) in std::mem::take(&mut self.held.appends) {
            let Core { raft, settings, .. } = &self.core;
            // If the question or its answer was lost, Raft's next rejection takes its place.
            if cx.now.mono_us > arrived_us + settings.election_timeout_us {
                continue;
            }
            let is_in_log = |last: &Entry| raft.has_entry(last.term, last.index);
            let is_needless =
                append.term < raft.term() || append.entries.last().is_some_and(is_in_log);
            let is_next = self.held.appends.is_empty() || append.index <= raft.last_index();
            if is_next && self.held.restore_all(&self.core, &mut append) {
                self.step_raft(cx, append);
            } else if !is_needless {
                self.held.appends.push((arrived_us, append));
            }
        }
        if self.held.due_us().is_some_and(|due_us| due_us <= cx.now.mono_us)
            && let (Some((_, first)), Some((_, last))) =
                (self.held.appends.first(), self.held.appends.last())
        {
            let leader = *self.held.asked.insert(ReplicaId(last.from));
            self.core.counters.missed_records += 1;
            self.core.tell_peer(cx, leader, PeerBody::LacksRecord { after: first.index });
        }
    }
}
