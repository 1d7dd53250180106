//! Drops the replies of reads for which there is no room, and has those read again in their turn.
//!
//! Nobody knows how long a reply will be, and holding reads back for that would cost every pipeline
//! round trips. So all are started, and may bring more than the connection can hold.
//!
//! A leader too may lack the room, if it has to log the replies, and refuses such reads. They are
//! then read again likewise, but fewer at a time. One that is sent alone is never logged.
//!
//! A read under a token gets its first reply again. Any other gets a later state, so it is dropped
//! only if nothing but reads follows it, and then together with those.

use std::sync::Arc;

use onetrip_commands::{Command, Reply};
use onetrip_driver::{Error, Recipient};
use onetrip_protocol::client::TOO_MANY_LONG_READS;
use onetrip_protocol::codec;

use super::{Purpose, Replies, Slot, State};

/// It is not worth reading again for a shorter reply.
const LONG_REPLY_BYTES: usize = 1 << 10;

#[derive(Default)]
pub(super) struct Dropping {
    /// How many replies are dropped, or will be as they come.
    pub count: usize,
    /// A long reply has come since the last look, and may be dropped.
    pub has_candidate: bool,
    /// So has a leader's refusal of a long reply.
    pub has_refusal: bool,
    /// For how many of those the room has been halved, since the last time that none was dropped.
    halvings: u32,
}

/// A read that may have to be sent again. Few are, and a clone would take three allocations.
pub(super) struct KeptRead {
    encoded: Vec<u8>,
}

impl KeptRead {
    /// What a usual read's encoding has beside its program.
    const OTHER_BYTES: usize = 8;

    fn of(command: &Command) -> KeptRead {
        let mut encoded = Vec::with_capacity(command.program.len() + KeptRead::OTHER_BYTES);
        codec::encode_into(command, &mut encoded);
        KeptRead { encoded }
    }

    fn command(&self) -> Command {
        codec::decode(&self.encoded).expect("it was encoded here")
    }

    pub(super) fn bytes(&self) -> usize {
        self.encoded.capacity()
    }
}

/// Nothing is known of the reply of a read that has failed, but that the others' had `usual_bytes`.
pub(super) fn dropped(bytes: usize, usual_bytes: usize) -> State {
    let expected_bytes = if bytes > 0 { bytes } else { usual_bytes.max(LONG_REPLY_BYTES) };
    State::Dropped { expected_bytes }
}

impl Slot {
    /// The size of its reply, if that has come and may be worth dropping.
    pub(super) fn long_reply_bytes(&self) -> Option<usize> {
        let State::Arrived(Ok(completion)) = &self.state else { return None };
        Some(completion.reply.len()).filter(|&it| it > LONG_REPLY_BYTES && self.read.is_some())
    }

    /// Whether it is a read whose reply the leader has had no room for.
    pub(super) fn is_refused_as_long(&self) -> bool {
        matches!(self.state, State::Arrived(Err(Error::TryAgain(TOO_MANY_LONG_READS))))
            && self.read.is_some()
    }

    fn has_token(&self) -> bool {
        self.read.is_some() && self.may_write
    }

    /// Whether the reads ahead of it may see a later state, if it is dropped with them.
    fn lets_reads_be_repeated(&self, placeholder: &Reply) -> bool {
        match (&self.state, &self.purpose) {
            (State::Made(reply), Purpose::Answer | Purpose::From(..)) => reply != placeholder,
            _ => self.read.is_some() && !self.has_token(),
        }
    }

    fn likely_bytes(&self) -> usize {
        match self.state {
            State::UnderWay { expected_bytes } | State::Dropped { expected_bytes } => {
                expected_bytes
            }
            _ => self.bytes,
        }
    }
}

impl Replies {
    /// Says that the command of this ticket changes nothing, so that it may be sent again.
    pub fn note_read(&mut self, ticket: u64, command: &Command) {
        let index = (ticket - self.first_ticket) as usize;
        self.bytes += self.slots[index].read.insert(KeptRead::of(command)).bytes();
    }

    /// Whether any read waits to be sent again. No later command may begin meanwhile.
    pub fn has_dropped(&self) -> bool {
        self.dropping.count > 0
    }

    /// Whether [`Replies::drop_beyond`] must be called before the next reply is popped.
    pub fn has_refused_read(&self) -> bool {
        self.dropping.has_refusal
    }

    /// Whether the next reply is that of a read which can wait for room.
    pub fn may_drop_next(&self) -> bool {
        self.slots.front().is_some_and(|slot| slot.read.is_some())
    }

    /// Drops what it may of the replies that lie beyond the first `room_bytes`. `placeholder` holds
    /// the place of a command that is yet to be sent, and `may_write` says that one has no place.
    pub fn drop_beyond(&mut self, room_bytes: usize, placeholder: &Reply, may_write: bool) {
        let Dropping { has_candidate, has_refusal, count, halvings } = &mut self.dropping;
        if !(std::mem::take(has_candidate) | *has_refusal) {
            return;
        }
        let earlier_halvings = if *count > 0 { *halvings } else { 0 };
        *halvings = earlier_halvings + u32::from(std::mem::take(has_refusal));
        let last_other = self.slots.iter().rposition(|it| !it.lets_reads_be_repeated(placeholder));
        let (mut ahead_bytes, mut is_behind_dropped) = (0, false);
        for (index, slot) in self.slots.iter_mut().enumerate() {
            let is_among_last = !may_write && last_other.is_none_or(|last| last < index);
            let is_too_much = slot.is_refused_as_long()
                || ahead_bytes > room_bytes && slot.long_reply_bytes().is_some();
            let is_dropped = match slot.has_token() {
                true => is_too_much,
                false => slot.read.is_some() && is_among_last && (is_too_much || is_behind_dropped),
            };
            is_behind_dropped |= is_dropped && !slot.has_token();
            if !is_dropped || slot.is_unwanted {
                ahead_bytes += slot.bytes;
                continue;
            }
            (slot.is_unwanted, self.dropping.count) = (true, self.dropping.count + 1);
            if let State::Arrived(_) = slot.state {
                self.bytes -= slot.bytes;
                slot.state = dropped(std::mem::take(&mut slot.bytes), self.usual_bytes);
            }
        }
    }

    /// The dropped reads whose replies are now likely to lie within the first `room_bytes`, in
    /// order. Each must be sent again.
    pub fn take_dropped(&mut self, room_bytes: usize) -> Vec<(Command, Arc<dyn Recipient>, u64)> {
        let room_bytes = room_bytes.unbounded_shr(self.dropping.halvings);
        let (mut due, mut ahead_bytes) = (Vec::new(), 0);
        for (slot, ticket) in self.slots.iter_mut().zip(self.first_ticket..) {
            if ahead_bytes > room_bytes || self.dropping.count == 0 {
                break;
            }
            ahead_bytes += slot.likely_bytes();
            match (&slot.state, &slot.read) {
                (&State::Dropped { expected_bytes }, Some(read)) => {
                    due.push((read.command(), self.inbox.clone() as _, ticket));
                    (slot.state, slot.is_unwanted) = (State::UnderWay { expected_bytes }, false);
                    self.expected_bytes += expected_bytes;
                    self.dropping.count -= 1;
                }
                // Its first reply has yet to come, and no later read may pass it.
                _ if slot.is_unwanted => break,
                _ => {}
            }
        }
        due
    }
}
