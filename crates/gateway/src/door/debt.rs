//! The commands that have been refused, and will come back.
//!
//! Only spare capacity pays such a debt, which can take far longer than the surge that left it. If
//! all waited in one queue meanwhile, all would be late. So a debt makes the queue short, and the
//! refused commands wait at their clients. Those are told to return about as fast as the node
//! serves commands: that leaves no room unused, and refusing the rest again costs little.

use std::time::Duration;

use onetrip_driver::{Error, Uptime};

use super::Time;

/// A leader's death leaves a shorter wait than this, even while its successor has too many shards.
const PATIENCE: Duration = Duration::from_millis(3500);
/// It is no more than this part of the timeout.
const PATIENCE_PART: u32 = 2;
/// During a debt it is shorter, but outlasts a hiccup, since repeats then leave all the room.
const PATIENCE_IN_DEBT: Duration = Duration::from_secs(1);
/// It is this short while the new commands alone are too many, which holds for so long after one of
/// them was refused.
const PATIENCE_IN_SURGE: Duration = Duration::from_millis(200);
const SURGE_OUTLASTS: Duration = Duration::from_millis(500);
/// A shorter wait begins a debt too if a crowd has had it for this long. With little room to spare,
/// a queue of three seconds would otherwise keep everybody late for half a minute.
const LONGEST_CROWD: Duration = Duration::from_secs(9);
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
const LONGEST_ABSENCE: Duration = Duration::from_secs(8);
/// The rate at which commands pass is measured over so long, while there are refusals.
const MEASURED_OVER: Duration = Duration::from_millis(250);
/// The time between two commands until then, and the longest that counts.
const USUAL_GAP: Duration = Duration::from_micros(50);
const LONGEST_GAP: Duration = Duration::from_millis(10);

pub struct Debt {
    ends: Uptime,
    surge_ends: Uptime,
    /// When the last crowd was first seen, and last.
    crowd: (Uptime, Uptime),
    /// When all that were refused could have passed, one after another.
    booked_until: Uptime,
    /// The time between two commands that pass.
    gap: Duration,
    /// Since when that is being measured, and how many had passed by then.
    measured_from: (Uptime, u64),
}

impl Debt {
    pub fn new(now: Uptime) -> Debt {
        Debt {
            ends: now,
            surge_ends: now,
            crowd: (now, now),
            booked_until: now,
            gap: USUAL_GAP,
            measured_from: (now, 0),
        }
    }

    pub fn lasts(&self, now: Uptime) -> bool {
        now < self.ends
    }

    /// Whether a command that has waited since then would be refused during a surge.
    pub fn is_late(since: Uptime, now: Uptime) -> bool {
        now >= since + PATIENCE_IN_SURGE
    }

    /// Many connections are waiting with commands that are late.
    pub fn note_crowd(&mut self, now: Uptime) {
        let (first, last) = self.crowd;
        self.crowd = (if now < last + OUTLASTS { first } else { now }, now);
        if now >= self.crowd.0 + LONGEST_CROWD {
            self.note_surge(now);
        }
    }

    /// New commands have waited for too long.
    pub fn note_surge(&mut self, now: Uptime) {
        (self.surge_ends, self.ends) = (now + SURGE_OUTLASTS, self.ends.max(now + OUTLASTS));
    }

    pub(super) fn is_stale(&self, since: Uptime, Time { now, timeout, .. }: Time) -> bool {
        let patience = match self.lasts(now) {
            true if now < self.surge_ends => PATIENCE_IN_SURGE,
            true => PATIENCE_IN_DEBT,
            false => PATIENCE,
        };
        now >= since + patience.min(timeout / PATIENCE_PART)
    }

    /// Only a command that is expected back adds to the debt.
    pub(super) fn refuse(&mut self, time: Time, will_return: bool) -> Error {
        self.measure(time);
        let now = time.now;
        let turn = (self.booked_until.max(now) + self.gap).min(now + LONGEST_ABSENCE);
        let fitting = REFUSALS.iter().rfind(|(least, _)| now + *least <= turn);
        let &(least, text) = fitting.unwrap_or(&REFUSALS[0]);
        if will_return {
            self.booked_until = turn;
            self.ends = self.ends.max(now + 2 * least + OUTLASTS);
        }
        Error::TryAgain(text)
    }

    fn measure(&mut self, Time { now, passed, .. }: Time) {
        let (from, passed_before) = self.measured_from;
        if now < from + MEASURED_OVER {
            return;
        }
        let gap = (now - from).div_f64((passed - passed_before).max(1) as f64).min(LONGEST_GAP);
        self.gap = if self.lasts(now) { gap } else { USUAL_GAP };
        self.measured_from = (now, passed);
    }
}
