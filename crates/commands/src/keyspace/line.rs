//! The blocking pops that wait for a key, as its header keeps them. See [`crate::turn`].
//!
//! The line belongs to the key's name and not to its value. So it outlasts a deletion, a flush and
//! an expiry, and a RENAME does not take it along.
//!
//! Each push rewrites the line, so it lists only the oldest waiters. The key's usher *folds* the
//! others into an [`Overflow`], which holds their place until they are listed again.

use std::cmp::Ordering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::timer::Timer;
use super::{Header, Value};
use crate::blocking::lengths_of;
use crate::limits;
use crate::wire::{Put, Reader};

/// An absent key's timer is started again only so often, however busy its line is.
const TIMER_EVERY_MS: u64 = 60_000;

/// A hash of a pop's token, so a repeat has the same.
pub type WaiterId = u64;

/// When a waiter began, its serial number, and its id. All lines have this one order, or two
/// waiters for two keys could hold each other up.
pub type Place = (u64, u16, WaiterId);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiter {
    pub id: WaiterId,
    /// When it began to wait, by the cluster's time.
    pub since_ms: u64,
    /// Orders the waits that one node has begun within a millisecond.
    pub(crate) serial: u16,
    /// Otherwise it waits for a list.
    pub(crate) is_for_sorted_set: bool,
    /// It cannot go on until it has found this key empty, so pushes wait for it too.
    pub is_urgent: bool,
    /// It is urgent only until the key is next empty, since the line can vouch for that instant.
    pub(crate) is_urgent_once: bool,
    pub(crate) seen: Seen,
}

/// What a key has been, for one kind of element, while a waiter was in its line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seen {
    /// Invariant: that was after the waiter last joined any of its lines.
    pub was_empty: bool,
    pub was_filled: bool,
}

impl Waiter {
    /// One that waits for a list, and has yet to join.
    pub fn at((since_ms, serial, id): Place) -> Waiter {
        let (is_for_sorted_set, is_urgent, is_urgent_once, seen) = Default::default();
        Waiter { id, since_ms, serial, is_for_sorted_set, is_urgent, is_urgent_once, seen }
    }

    pub fn place(&self) -> Place {
        (self.since_ms, self.serial, self.id)
    }
}

/// Stands for the waiters that have been folded. It is owed an element for each, and takes none.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overflow {
    /// None of them is older.
    pub from: Place,
    /// There are no more of them.
    pub count: u32,
    /// Rises with each change, so that a fold which comes late or twice does nothing.
    pub revision: u64,
}

/// A write waits for a key's waiters, and younger pushes wait behind it. Otherwise a busy queue
/// would always owe an element, and the write would never run.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hold {
    /// The write's own time.
    pub sent_ms: u64,
    /// The date at which it ends unless it is renewed, since the write may have been given up.
    pub until_ms: u64,
}

/// A hold outlasts the time between two attempts of a transaction.
const HOLD_MS: u64 = 1_500;

impl Hold {
    /// What becomes of `hold` if a write of that time has to wait. The oldest write has it.
    pub fn renewed(hold: Option<Hold>, sent_ms: u64, now_ms: u64) -> Hold {
        let stays = |it: &Hold| match it.sent_ms.cmp(&sent_ms) {
            Ordering::Less => it.is_in_force(now_ms),
            Ordering::Equal => it.is_in_force(now_ms + HOLD_MS * 2 / 3),
            Ordering::Greater => false,
        };
        hold.filter(stays).unwrap_or(Hold { sent_ms, until_ms: now_ms + HOLD_MS })
    }

    /// One that a wrong date has made must not stick.
    pub fn is_in_force(&self, now_ms: u64) -> bool {
        (now_ms + 1..now_ms + 2 * HOLD_MS).contains(&self.until_ms)
    }
}

/// Most keys have none, which takes one word.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Line(Option<Arc<Occupied>>);

#[derive(Clone, Debug, Default, PartialEq)]
struct Occupied {
    /// The time of the last request that changed or renewed it.
    changed_ms: u64,
    /// Invariant: the oldest is first, and each id is there once. There is one at least, unless
    /// there is an overflow.
    waiters: Vec<Waiter>,
    /// For lists, and for sorted sets.
    overflows: [Option<Overflow>; 2],
    hold: Option<Hold>,
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn changed_ms(&self) -> u64 {
        self.0.as_ref().map_or(0, |line| line.changed_ms)
    }

    pub fn hold(&self) -> Option<Hold> {
        self.0.as_ref()?.hold
    }

    /// The line with that hold, unless it is empty.
    pub fn with_hold(&self, hold: Option<Hold>) -> Line {
        Line(self.0.as_deref().map(|line| Arc::new(Occupied { hold, ..line.clone() })))
    }

    /// Whether a write or an urgent waiter waits for the key's elements to go.
    pub fn is_waited_on(&self) -> bool {
        self.hold().is_some() || self.all().iter().any(|it| it.is_urgent)
    }

    fn all(&self) -> &[Waiter] {
        self.0.as_ref().map_or(&[], |line| &line.waiters)
    }

    /// Those that wait for one kind of element, oldest first.
    pub fn waiters(&self, is_for_sorted_set: bool) -> impl Iterator<Item = &Waiter> {
        self.all().iter().filter(move |waiter| waiter.is_for_sorted_set == is_for_sorted_set)
    }

    pub fn find(&self, id: WaiterId) -> Option<&Waiter> {
        self.all().iter().find(|waiter| waiter.id == id)
    }

    pub fn overflow(&self, is_for_sorted_set: bool) -> Option<Overflow> {
        self.0.as_ref()?.overflows[usize::from(is_for_sorted_set)]
    }

    /// How many wait for one kind of element, whether they are listed or folded.
    pub fn count(&self, is_for_sorted_set: bool) -> usize {
        let folded = self.overflow(is_for_sorted_set).map_or(0, |it| it.count as usize);
        self.waiters(is_for_sorted_set).count() + folded
    }

    /// How many may be ahead of the waiter, or would be if it joined.
    pub fn rank_of(&self, waiter: &Waiter) -> usize {
        let folded = self.overflow(waiter.is_for_sorted_set).filter(|it| it.from < waiter.place());
        self.listed_ahead_of(waiter) + folded.map_or(0, |it| it.count as usize)
    }

    /// When the oldest and the youngest of those began to whom `length` elements are owed. A folded
    /// one may be as young as the waiter that asks.
    pub fn owed_ms(&self, asker: &Waiter, length: usize) -> (u64, u64) {
        let owed = || self.waiters(asker.is_for_sorted_set).take(length);
        let [first, last] = [owed().next(), owed().last()];
        let [oldest_ms, youngest_ms] = [first, last].map(|it| it.map(|it| it.since_ms));
        let is_owed = |it: &Overflow| {
            owed().count() < length || last.is_some_and(|last| it.from < last.place())
        };
        match self.overflow(asker.is_for_sorted_set).filter(is_owed) {
            Some(Overflow { from: (from_ms, ..), .. }) => (
                oldest_ms.unwrap_or(from_ms).min(from_ms),
                youngest_ms.unwrap_or(0).max(from_ms).max(asker.since_ms),
            ),
            None => (oldest_ms.unwrap_or(0), youngest_ms.unwrap_or(0)),
        }
    }

    /// Whether the waiter is listed, or may join. A crowd's newcomers write nothing, and the usher
    /// adds them to the overflow as they become its guests.
    fn has_room_for(&self, waiter: &Waiter) -> bool {
        let is_near = waiter.is_urgent || self.listed_ahead_of(waiter) < limits::LINE_WAITERS;
        is_near && self.all().len() < limits::LONGEST_LINE || self.find(waiter.id).is_some()
    }

    fn listed_ahead_of(&self, waiter: &Waiter) -> usize {
        let ahead = &self.all()[..self.position_of(waiter)];
        ahead.iter().filter(|it| it.is_for_sorted_set == waiter.is_for_sorted_set).count()
    }

    fn position_of(&self, waiter: &Waiter) -> usize {
        let position = self.all().iter().position(|it| it.id == waiter.id);
        position.unwrap_or_else(|| self.all().partition_point(|it| it.place() < waiter.place()))
    }

    /// The line with the waiter in it, if there is room. One that is there already keeps its place.
    pub fn with(&self, waiter: Waiter, now_ms: u64) -> Line {
        if !self.has_room_for(&waiter) {
            return self.clone();
        }
        let (mut waiters, position) = (self.all().to_vec(), self.position_of(&waiter));
        match waiters.get_mut(position).filter(|it| it.id == waiter.id) {
            Some(present) => {
                *present = Waiter { since_ms: present.since_ms, serial: present.serial, ..waiter }
            }
            None => waiters.insert(position, waiter),
        }
        if waiters == self.all() { self.clone() } else { self.of(waiters, now_ms) }
    }

    /// The line without these waiters. It counts as changed even if it had none of them.
    pub fn without(&self, ids: &[WaiterId], now_ms: u64) -> Line {
        self.of(self.all().iter().filter(|it| !ids.contains(&it.id)).copied().collect(), now_ms)
    }

    /// The line with another overflow, which stands for these waiters too. An urgent one stays.
    pub fn folded(
        &self,
        (is_for_sorted_set, overflow): (bool, Option<Overflow>),
        ids: &[WaiterId],
        now_ms: u64,
    ) -> Line {
        let mut line = self.0.as_deref().cloned().unwrap_or_default();
        line.waiters.retain(|it| it.is_urgent || !ids.contains(&it.id));
        line.overflows[usize::from(is_for_sorted_set)] = overflow;
        Occupied { changed_ms: now_ms, ..line }.into()
    }

    /// Tells its waiters that the key has so many elements as a list, and as a sorted set.
    fn note_lengths(&mut self, lengths: [usize; 2]) {
        let noted = |mut waiter: Waiter| {
            if lengths[usize::from(waiter.is_for_sorted_set)] > 0 {
                waiter.seen.was_filled = true;
            } else {
                waiter.seen.was_empty = true;
                waiter.is_urgent &= !std::mem::take(&mut waiter.is_urgent_once);
            }
            waiter
        };
        if let Some(line) =
            self.0.as_mut().filter(|it| it.waiters.iter().any(|&it| noted(it) != it))
        {
            Arc::make_mut(line).waiters.iter_mut().for_each(|it| *it = noted(*it));
        }
    }

    fn of(&self, waiters: Vec<Waiter>, changed_ms: u64) -> Line {
        let overflows = [false, true].map(|kind| self.overflow(kind));
        Occupied { changed_ms, waiters, overflows, hold: self.hold() }.into()
    }

    /// Overflows follow a zero, which the number of waiters is not if there is none.
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put_number(self.changed_ms());
        if let Some(line) = self.0.as_ref().filter(|it| it.overflows != [None; 2]) {
            out.put_number(0);
            out.put_bytes(&postcard::to_stdvec(&line.overflows).expect("it is written to memory"));
        }
        out.put_number(self.all().len() as u64);
        let mut last_ms = 0;
        for waiter in self.all() {
            out.extend_from_slice(&waiter.id.to_be_bytes());
            out.put_number(waiter.since_ms - std::mem::replace(&mut last_ms, waiter.since_ms));
            out.put_number(waiter.serial.into());
            let Waiter { is_for_sorted_set, is_urgent, is_urgent_once, seen, .. } = *waiter;
            let flags =
                [is_for_sorted_set, is_urgent, is_urgent_once, seen.was_empty, seen.was_filled];
            out.push(flags.into_iter().rfold(0, |bits, flag| bits << 1 | u8::from(flag)));
        }
        out.put_number(self.hold().map_or(0, |it| it.until_ms));
        self.hold().inspect(|it| out.put_number(it.sent_ms));
    }

    pub(super) fn decode(reader: &mut Reader) -> Option<Line> {
        let (changed_ms, mut waiters, mut since_ms) = (reader.number()?, Vec::new(), 0_u64);
        let (overflows, count) = match reader.number()? {
            0 => (postcard::from_bytes(reader.bytes()?).ok()?, reader.number()?),
            count => ([None; 2], count),
        };
        for _ in 0..count {
            let id = u64::from_be_bytes(reader.take(size_of::<WaiterId>())?.try_into().ok()?);
            since_ms = since_ms.checked_add(reader.number()?)?;
            let (serial, flags) = (reader.number()?.try_into().ok()?, reader.byte()?);
            let [is_for_sorted_set, is_urgent, is_urgent_once, was_empty, was_filled] =
                [0, 1, 2, 3, 4].map(|bit| flags >> bit & 1 != 0);
            let seen = Seen { was_empty, was_filled };
            waiters.push(Waiter {
                id,
                since_ms,
                serial,
                is_for_sorted_set,
                is_urgent,
                is_urgent_once,
                seen,
            });
        }
        let hold = match reader.number()? {
            0 => None,
            until_ms => Some(Hold { sent_ms: reader.number()?, until_ms }),
        };
        Some(Occupied { changed_ms, waiters, overflows, hold }.into())
    }
}

impl From<Occupied> for Line {
    fn from(line: Occupied) -> Line {
        Line((!line.waiters.is_empty() || line.overflows != [None; 2]).then(|| Arc::new(line)))
    }
}

impl Header {
    /// Called before the header is stored in place of one with the line `stored`. An absent key's
    /// line goes unless it is renewed, since its waiters' nodes may have died.
    pub(super) fn settle_line(&mut self, stored: &Line) {
        if self.line.is_empty() {
            return;
        }
        self.line.note_lengths(lengths_of(&self.value));
        if self.value == Value::Absent && (self.timer.is_none() || self.line != *stored) {
            // It takes the place of a mark's or a loan's timer, and so must not end sooner.
            let life_ms = limits::WATCH_ABSENT_MS + TIMER_EVERY_MS;
            self.timer = Some(Timer { life_ms, id: self.line.changed_ms() / TIMER_EVERY_MS });
        }
    }
}
