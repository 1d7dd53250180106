//! One shard's commands that have been refused, and will come back.
//!
//! Only spare capacity pays such a debt, which can take far longer than the surge that left it. If
//! all waited in one queue meanwhile, all would be late. So a debt makes the queue short, and the
//! refused commands wait at their clients. Those are told to return soon, since room that finds
//! no repeat goes unused, and to refuse them again costs little if that is done for many at once.

use std::time::Duration;

use onetrip_driver::{Error, Uptime};

use super::{Patience, Time};

/// How long a command waits, in percent of the timeout. A leader's death leaves a shorter wait,
/// even while its successor has too many shards.
const PATIENCE_PERCENT: u32 = 35;
/// It is no more than this part of a [long wait](crate::arrival::long_wait), since a refusal does
/// less harm than a connection that is closed.
const PATIENCE_PART: u32 = 2;
/// During a debt it is shorter, but outlasts a hiccup, since repeats then leave all the room.
const PATIENCE_IN_DEBT_PERCENT: u32 = 10;
/// It is this short while the new commands alone are too many, which holds for so long after the
/// last sign of it.
const PATIENCE_IN_SURGE_PERCENT: u32 = 2;
const SURGE_OUTLASTS: Duration = Duration::from_millis(500);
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
/// A thread's refused commands are told to return this far apart, as far as those times allow.
/// Refusing all of them again then takes a few percent of it.
const RETURNS_APART: Duration = Duration::from_micros(100);
/// A refusal outweighs so many new commands that pass. A surge lasts only while refusals prevail,
/// since its short patience would turn the odd refusal into more, and so keep itself going.
pub const PASSES_A_REFUSAL: u32 = 16;
const MOST_PASSES: u32 = 64 * PASSES_A_REFUSAL;

pub struct Debt {
    ends: Uptime,
    surge_ends: Uptime,
    /// When the last of the refused commands is due back.
    booked_until: Uptime,
    /// See [`PASSES_A_REFUSAL`].
    passes: u32,
}

impl Debt {
    pub fn new(now: Uptime) -> Debt {
        Debt { ends: now, surge_ends: now, booked_until: now, passes: 0 }
    }

    pub fn ends(&self) -> Uptime {
        self.ends
    }

    pub fn lasts(&self, now: Uptime) -> bool {
        now < self.ends
    }

    /// Whether the new commands alone are too many.
    pub fn is_surging(&self, now: Uptime) -> bool {
        now < self.surge_ends
    }

    /// A command that has waited for this long would be refused during a surge.
    pub(super) fn late_after(time: Time) -> Duration {
        time.percent(PATIENCE_IN_SURGE_PERCENT)
    }

    pub(super) fn is_late(since: Uptime, time: Time) -> bool {
        time.now >= since + Debt::late_after(time)
    }

    /// New commands have waited for too long.
    pub fn note_surge(&mut self, now: Uptime) {
        if !self.is_surging(now) {
            self.passes = 0;
        }
        (self.surge_ends, self.ends) = (now + SURGE_OUTLASTS, self.ends.max(now + OUTLASTS));
    }

    /// A debt does not hurry a command that `is_spared`.
    pub(super) fn is_stale(&self, since: Uptime, is_spared: bool, time: Time) -> bool {
        let percent = match self.lasts(time.now) && !is_spared {
            true if self.is_surging(time.now) => PATIENCE_IN_SURGE_PERCENT,
            true => PATIENCE_IN_DEBT_PERCENT,
            false => PATIENCE_PERCENT,
        };
        time.now >= since + time.percent(percent).min(time.long_wait / PATIENCE_PART)
    }

    pub fn note_new_passed(&mut self) {
        self.passes = (self.passes + 1).min(MOST_PASSES);
    }

    /// Only a command that is expected back adds to the debt. So many shards have one.
    pub(super) fn refuse(&mut self, now: Uptime, patience: Patience, debtors: u32) -> Error {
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
        let turn = (self.booked_until.max(now) + RETURNS_APART * debtors.max(1)).min(now + longest);
        let fitting = REFUSALS.iter().rfind(|(least, _)| now + *least <= turn);
        let &(least, text) = fitting.unwrap_or(&REFUSALS[0]);
        if !matches!(patience, Patience::Full) {
            self.booked_until = turn;
            self.ends = self.ends.max(now + 2 * least + OUTLASTS);
        }
        Error::TryAgain(text)
    }
}
