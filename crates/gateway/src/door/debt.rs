//! The commands that have been refused, and will come back.
//!
//! Only spare capacity pays such a debt, which can take far longer than the surge that left it. If
//! all waited in one queue meanwhile, all would be late. So a debt makes the queue short, and the
//! refused commands wait at their clients. Those are told to return soon, since room that finds
//! no repeat goes unused, and to refuse them again costs little if that is done for many at once.

use std::time::Duration;

use onetrip_driver::{Error, Uptime};

use super::{Patience, Time};

/// A leader's death leaves a shorter wait than this, even while its successor has too many shards.
const PATIENCE: Duration = Duration::from_millis(3500);
/// It is no more than this part of a [long wait](crate::arrival::long_wait), since a refusal does
/// less harm than a connection that is closed.
const PATIENCE_PART: u32 = 2;
/// During a debt it is shorter, but outlasts a hiccup, since repeats then leave all the room.
const PATIENCE_IN_DEBT: Duration = Duration::from_secs(1);
/// It is this short while the new commands alone are too many, which holds for so long after the
/// last sign of it.
const PATIENCE_IN_SURGE: Duration = Duration::from_millis(200);
const SURGE_OUTLASTS: Duration = Duration::from_millis(500);
/// A shorter wait begins a debt too if a crowd has had it for this long. Each of them holds up its
/// connection's commands for all the other shards.
const LONGEST_CROWD: Duration = Duration::from_millis(1500);
/// The same if a new or silent leader has caused it. Spare capacity usually ends that by itself.
const LONGEST_EXCUSED_CROWD: Duration = Duration::from_secs(9);
/// A crowd is the same one if it is seen again within this time.
const CROWD_OUTLASTS: Duration = Duration::from_millis(500);
/// A debt lasts for this long after the last of its commands was due back.
const OUTLASTS: Duration = Duration::from_secs(1);
/// A client stays away for up to twice as long, at random. The texts are few, since the Rust client
/// of 0.5.0 keeps each for good.
const REFUSALS: [(Duration, &str); 6] = [
    (Duration::from_millis(125), "the shard is overloaded; retry after 125 ms"),
    (Duration::from_millis(250), "the shard is overloaded; retry after 250 ms"),
    (Duration::from_millis(500), "the shard is overloaded; retry after 500 ms"),
    (Duration::from_millis(1000), "the shard is overloaded; retry after 1000 ms"),
    (Duration::from_millis(2000), "the shard is overloaded; retry after 2000 ms"),
    (Duration::from_millis(4000), "the shard is overloaded; retry after 4000 ms"),
];
/// Refused commands are told to return this far apart, as far as those times allow. Refusing all of
/// them again then takes a few percent of the thread.
const RETURNS_APART: Duration = Duration::from_micros(100);
/// A refusal outweighs so many new commands that pass. A surge lasts only while refusals prevail,
/// since its short patience would turn the odd refusal into more, and so keep itself going.
pub const PASSES_A_REFUSAL: u32 = 16;
const MOST_PASSES: u32 = 64 * PASSES_A_REFUSAL;

pub struct Debt {
    ends: Uptime,
    surge_ends: Uptime,
    /// When the last crowd was first seen, and last.
    crowd: (Uptime, Uptime),
    is_crowd_excused: bool,
    /// When the last of the refused commands is due back.
    booked_until: Uptime,
    /// See [`PASSES_A_REFUSAL`].
    passes: u32,
}

impl Debt {
    pub fn new(now: Uptime) -> Debt {
        Debt {
            ends: now,
            surge_ends: now,
            crowd: (now, now),
            is_crowd_excused: false,
            booked_until: now,
            passes: 0,
        }
    }

    pub fn lasts(&self, now: Uptime) -> bool {
        now < self.ends
    }

    /// Whether the new commands alone are too many.
    pub fn is_surging(&self, now: Uptime) -> bool {
        now < self.surge_ends
    }

    /// Whether a command that has waited since then would be refused during a surge.
    pub fn is_late(since: Uptime, now: Uptime) -> bool {
        now >= since + PATIENCE_IN_SURGE
    }

    /// Many connections are waiting with commands that are late.
    pub fn note_crowd(&mut self, now: Uptime, is_excused: bool) {
        let (first, last) = self.crowd;
        let is_same = now < last + CROWD_OUTLASTS;
        self.crowd = (if is_same { first } else { now }, now);
        self.is_crowd_excused = is_excused || is_same && self.is_crowd_excused;
        let longest = if self.is_crowd_excused { LONGEST_EXCUSED_CROWD } else { LONGEST_CROWD };
        if now >= self.crowd.0 + longest {
            self.note_surge(now);
        }
    }

    /// New commands have waited for too long.
    fn note_surge(&mut self, now: Uptime) {
        (self.surge_ends, self.ends) = (now + SURGE_OUTLASTS, self.ends.max(now + OUTLASTS));
    }

    pub(super) fn is_stale(&self, since: Uptime, Time { now, long_wait }: Time) -> bool {
        let patience = match self.lasts(now) {
            true if self.is_surging(now) => PATIENCE_IN_SURGE,
            true => PATIENCE_IN_DEBT,
            false => PATIENCE,
        };
        now >= since + patience.min(long_wait / PATIENCE_PART)
    }

    pub fn note_new_passed(&mut self) {
        self.passes = (self.passes + 1).min(MOST_PASSES);
    }

    /// Only a command that is expected back adds to the debt.
    pub(super) fn refuse(&mut self, now: Uptime, patience: Patience) -> Error {
        let is_surge = match patience {
            Patience::Since(_) => {
                self.passes = self.passes.saturating_sub(PASSES_A_REFUSAL);
                self.passes == 0
            }
            Patience::Repeat(_) => !self.lasts(now),
            Patience::Full => false,
        };
        if is_surge {
            self.note_surge(now);
        }
        let longest = REFUSALS[REFUSALS.len() - 1].0;
        let turn = (self.booked_until.max(now) + RETURNS_APART).min(now + longest);
        let fitting = REFUSALS.iter().rfind(|(least, _)| now + *least <= turn);
        let &(least, text) = fitting.unwrap_or(&REFUSALS[0]);
        if !matches!(patience, Patience::Full) {
            self.booked_until = turn;
            self.ends = self.ends.max(now + 2 * least + OUTLASTS);
        }
        Error::TryAgain(text)
    }
}
