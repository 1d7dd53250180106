//! Reads keys in several shards as they all were at one instant, and locks none.
//!
//! A *round* peeks at every shard but the busiest, then at that one, and then checks that the
//! others' keys have not changed. They were then the same at the instant of the last peek, however
//! fast the busiest changes. Between leaders that takes about a millisecond, so a key seldom does
//! change, and a further round costs little. Each shard then confirms with a commit what it has
//! shown, and the requests run here.
//!
//! A locked key has its old value until its transaction commits, and from then on the one in the
//! commit's record. So that record is read too, as one more key of the same round, and for a staged
//! decision so are its locks' receipts.
//!
//! A reading ends in [`Work`]: the client's read, with a command that needs nothing of this shard.

mod reading;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use onetrip_commands::transaction::{Step, StepReply};

use self::reading::{Next, Reading};
use super::mailbox::Mailbox;
use super::shard_count;
use crate::ids::{Now, SessionId, ShardId};
use crate::message::{Class, Read};
use crate::replica::leader::parked::{Address, Work};
use crate::replica::{Context, Core};
use crate::shard_message::Serial;

/// The reads of several shards that this leader is seeing through.
#[derive(Default)]
pub struct Readings {
    by_round: BTreeMap<Serial, Reading>,
    /// Each read's session and ticket, so that a retry is known.
    under_way: BTreeSet<(SessionId, u64)>,
    bytes: usize,
    /// The part of that in [`Class::Readers`], which takes no room from others.
    readers_bytes: usize,
}

impl Readings {
    /// Takes over a read whose command is `step`. Returns false if it cannot. The read should then
    /// run as it is, which tells its client so.
    pub fn begin(
        &mut self,
        core: &Core,
        cx: &mut Context,
        mailbox: &mut Mailbox,
        read: &Read,
        class: Class,
        step: Step,
    ) -> bool {
        if self.under_way.contains(&(read.session, read.ticket)) {
            return true;
        }
        let bytes = self.bytes - if class == Class::Plain { self.readers_bytes } else { 0 };
        let shards = shard_count(cx).filter(|_| bytes <= core.settings.tail_bytes / 2);
        let reading = shards
            .and_then(|shards| Reading::new(&core.settings, cx.now, shards, read, class, step));
        reading.is_some_and(|reading| self.begin_round(core, cx, mailbox, reading).is_none())
    }

    /// Notes what shard `from` has shown at that peek.
    pub fn handle_peeked(
        &mut self,
        core: &Core,
        cx: &mut Context,
        mailbox: &mut Mailbox,
        from: ShardId,
        round: Serial,
        (peek, reply): (Serial, &Bytes),
    ) -> Option<Work> {
        let shards = shard_count(cx)?;
        self.by_round.get(&round).filter(|reading| reading.awaits_peek_at(from))?;
        let mut reading = self.take(round).expect("it is under way");
        let seen = match StepReply::decode(reply) {
            Some(StepReply::Seen(seen)) => seen,
            Some(StepReply::GaveWay) => return Some(reading.give_way()),
            Some(StepReply::TooLarge) => return Some(reading.give_up_as_too_large()),
            _ => return Some(reading.give_up()),
        };
        match reading.note_seen(round, shards, from, peek, seen) {
            Next::GiveUp => Some(reading.give_up()),
            Next::NewRound => self.begin_round(core, cx, mailbox, reading),
            Next::Ask(messages) => {
                for (shard, body) in messages {
                    mailbox.send(core, cx, Address::of(shard), body);
                }
                self.end_if_confirmed(round, reading)
            }
        }
    }

    /// Notes that shard `from` has `confirmed` a peek, or else that its keys have changed.
    pub fn handle_checked(
        &mut self,
        core: &Core,
        cx: &mut Context,
        mailbox: &mut Mailbox,
        from: ShardId,
        round: Serial,
        confirmed: Option<Serial>,
    ) -> Option<Work> {
        let mut reading = self.take(round)?;
        let Some(peek) = confirmed else {
            reading.note_changed(from);
            return self.begin_round(core, cx, mailbox, reading);
        };
        reading.note_confirmed(from, peek);
        self.end_if_confirmed(round, reading)
    }

    /// Ends the readings whose time is up.
    pub fn give_up_late(&mut self, now: Now) -> Vec<Work> {
        let late = self.by_round.iter().filter(|(_, reading)| reading.is_late(now));
        let rounds: Vec<_> = late.map(|(&round, _)| round).collect();
        rounds.into_iter().filter_map(|round| self.take(round)).map(Reading::give_up).collect()
    }

    /// The reads that are under way, as their clients sent them.
    pub fn into_reads(self) -> impl Iterator<Item = Work> {
        self.by_round.into_values().map(Reading::into_read)
    }

    fn begin_round(
        &mut self,
        core: &Core,
        cx: &mut Context,
        mailbox: &mut Mailbox,
        mut reading: Reading,
    ) -> Option<Work> {
        let Some(shards) = shard_count(cx).filter(|_| reading.may_begin_round(cx.now)) else {
            return Some(reading.give_up());
        };
        let round = mailbox.next_serial();
        for (shard, body) in reading.begin_round(&core.settings, cx.now, round, shards) {
            mailbox.send(core, cx, Address::of(shard), body);
        }
        self.put(round, reading);
        None
    }

    fn end_if_confirmed(&mut self, round: Serial, reading: Reading) -> Option<Work> {
        if reading.is_confirmed() {
            return Some(reading.evaluate());
        }
        self.put(round, reading);
        None
    }

    fn put(&mut self, round: Serial, reading: Reading) {
        self.under_way.insert(reading.id());
        self.bytes += reading.bytes();
        self.readers_bytes += reading.readers_bytes();
        assert!(
            self.by_round.insert(round, reading).is_none(),
            "each round has a serial of its own"
        );
    }

    fn take(&mut self, round: Serial) -> Option<Reading> {
        let reading = self.by_round.remove(&round)?;
        self.under_way.remove(&reading.id());
        self.bytes -= reading.bytes();
        self.readers_bytes -= reading.readers_bytes();
        Some(reading)
    }
}
