//! Puts a [deadline](crate::deadline) in terms of another process's monotonic clock.
//!
//! A machine that is frozen counts no time until a peer tells it, so its writes wake up with as
//! much time left as they had. They are harmless while it goes by its old reading of the other
//! clock, by which they are overdue. So a new reading must show what was lost, and comes with the
//! date for that. The date can only bring deadlines forward, so a wrong one costs a `TRYAGAIN`.

use crate::calendar::{OffsetMs, SHORTEST_FREEZE_MS, offset_ms};
use crate::ids::Now;
use crate::sabotage::{Break, broken};

/// A client asks for a new reading of another's clock this often.
const READ_EVERY_US: u64 = 2_000_000;
/// Two monotonic clocks are taken to differ in speed by at most one part in this many.
const DRIFT_DIVISOR: u64 = 1_000;

/// The least that a monotonic clock counts while another counts `passed_us`.
pub(crate) fn less_drift_us(passed_us: u64) -> u64 {
    passed_us - passed_us / DRIFT_DIVISOR
}

/// What is known of another process's monotonic clock: a time that it has surely reached. A reading
/// that was long on its way is still safe, and only brings deadlines forward.
#[derive(Clone, Default)]
pub(crate) struct RemoteClock {
    best: Option<Reading>,
    ask_at_us: u64,
    /// The offset of the date, as of the last reading.
    date_ms: Option<OffsetMs>,
    leap: Leap,
}

#[derive(Clone, Copy)]
struct Reading {
    /// Names the clock.
    of: u64,
    ms: u64,
    heard_us: u64,
}

/// The date's recent gain on our own monotonic clock.
#[derive(Clone, Default)]
struct Leap {
    gained_ms: u64,
    noticed_us: u64,
    /// The other clock has leapt too, or cannot tell. Otherwise only the date was changed.
    is_freeze: bool,
}

impl Reading {
    fn reached_ms(self, by_us: u64) -> u64 {
        by_us
            .checked_sub(self.heard_us)
            .map_or(0, |passed_us| self.ms + less_drift_us(passed_us) / 1000)
    }
}

impl RemoteClock {
    /// Takes a reading of the clock named `of`, made at `date_ms`, unless a recent one was quicker
    /// on its way. `timeout_us` is how long a write is given.
    pub fn hear(&mut self, now: Now, (of, ms): (u64, u64), date_ms: u64, timeout_us: u64) {
        // A leader that knows no date cannot show what we have lost. It runs nothing yet anyway.
        if date_ms == 0 && self.is_known() {
            return;
        }
        let same = self.best.filter(|best| best.of == of);
        let expected_ms = same.map(|best| best.reached_ms(now.mono_us));
        self.hear_date(now, date_ms, timeout_us);
        let has_leapt = expected_ms.is_none_or(|it| ms > it + SHORTEST_FREEZE_MS);
        self.leap.is_freeze |= has_leapt && self.leap.gained_ms > 0;
        let is_recent = same.is_some_and(|best| now.mono_us < best.heard_us + 2 * READ_EVERY_US);
        if !(is_recent && expected_ms > Some(ms)) {
            self.best = Some(Reading { of, ms, heard_us: now.mono_us });
        }
    }

    fn hear_date(&mut self, now: Now, date_ms: u64, timeout_us: u64) {
        let [theirs_ms, own_ms] = [date_ms, now.wall_ms].map(|it| offset_ms(it, now.mono_us));
        let last_ms = self.date_ms.unwrap_or(theirs_ms.max(own_ms));
        // Our own date shows when a reading was only slow. But it must not hide a leap, as it would
        // if it was corrected before the first fresh reading came.
        self.date_ms = Some(theirs_ms.max(own_ms.min(last_ms)));
        if now.mono_us >= self.leap.noticed_us.saturating_add(timeout_us) {
            self.leap = Leap::default();
        }
        if theirs_ms > last_ms + SHORTEST_FREEZE_MS as i64 {
            self.leap.gained_ms = self.leap.gained_ms.saturating_add(theirs_ms.abs_diff(last_ms));
            self.leap.noticed_us = now.mono_us;
        }
    }

    /// Forgets the reading, since another process has taken that one's place.
    pub fn forget(&mut self) {
        (self.best, self.ask_at_us) = (None, 0);
    }

    /// A deadline on our own clock, less any time for which that has stood still since `since_us`.
    pub fn corrected_us(&self, since_us: u64, deadline_us: u64) -> u64 {
        let Leap { gained_ms, noticed_us, is_freeze } = self.leap;
        match is_freeze && since_us < noticed_us && !broken(Break::FreezeRenewsDeadline) {
            true => deadline_us.saturating_sub(gained_ms.saturating_mul(1000)),
            false => deadline_us,
        }
    }

    /// The clock's name, and a time that it will have reached by `mono_us` on our own. `None` until
    /// it has been heard.
    pub fn reached_by(&self, mono_us: u64) -> Option<(u64, u64)> {
        self.best.map(|best| (best.of, best.reached_ms(mono_us)))
    }

    /// Whether it has been heard.
    pub fn is_known(&self) -> bool {
        self.best.is_some()
    }

    /// Whether to ask for a new reading now. If so, it counts as asked.
    pub fn take_turn_to_ask(&mut self, now: Now) -> bool {
        let is_due = now.mono_us >= self.ask_at_us;
        if is_due {
            let gap_us = if self.is_known() { READ_EVERY_US } else { READ_EVERY_US / 8 };
            self.ask_at_us = now.mono_us + gap_us;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT_US: u64 = 10_000_000;
    const DATE_MS: u64 = 1_000_000;

    /// Hears `reading` at `ms`. Our date and the reading's are so far ahead of the usual.
    fn hear(clock: &mut RemoteClock, ms: u64, reading: (u64, u64), ahead_ms: [i64; 2]) {
        let [wall_ms, date_ms] = ahead_ms.map(|it| (DATE_MS + ms).saturating_add_signed(it));
        clock.hear(Now { mono_us: ms * 1000, wall_ms, slept_us: 0 }, reading, date_ms, TIMEOUT_US);
    }

    #[test]
    fn a_remote_clock_goes_by_the_quickest_recent_reading_and_allows_for_drift() {
        let mut clock = RemoteClock::default();
        assert_eq!(clock.reached_by(0), None);
        hear(&mut clock, 100, (7, 5_000), [0, 0]);
        hear(&mut clock, 1_100, (7, 5_200), [0, 0]);
        assert_eq!(clock.reached_by(10_100_000), Some((7, 14_990)));
        // That clock has turned out to be slow.
        hear(&mut clock, 5_100, (7, 9_000), [0, 0]);
        assert_eq!(clock.reached_by(5_100_000), Some((7, 9_000)));
        hear(&mut clock, 5_200, (8, 3), [0, 0]);
        assert_eq!(clock.reached_by(5_200_000), Some((8, 3)));
    }

    #[test]
    fn only_a_freeze_brings_deadlines_forward() {
        // Three readings, 2 s apart, each with how far our date and its own are ahead.
        let lost_ms = |readings: [((u64, u64), [i64; 2]); 3]| {
            let mut clock = RemoteClock::default();
            for (ms, (reading, ahead_ms)) in (0..).step_by(2_000).zip(readings) {
                hear(&mut clock, ms, reading, ahead_ms);
            }
            assert_eq!(clock.corrected_us(4_000_000, TIMEOUT_US), TIMEOUT_US, "a later write");
            (TIMEOUT_US - clock.corrected_us(0, TIMEOUT_US)) / 1000
        };
        let (first, second) = (((7, 50_000), [0, 0]), ((7, 52_000), [0, 0]));
        assert_eq!(lost_ms([first, second, ((7, 59_000), [0, 5_000])]), 5_000, "frozen");
        assert_eq!(lost_ms([first, second, ((8, 1), [0, 5_000])]), 5_000, "and an election");
        let old = ((7, 52_000), [5_000, 0]);
        assert_eq!(lost_ms([first, old, ((8, 1), [5_000; 2])]), 5_000, "our date was right first");
        let stepped = ((7, 52_000), [5_000; 2]);
        assert_eq!(
            lost_ms([first, stepped, ((8, 1), [5_000; 2])]),
            5_000,
            "frozen with the leader"
        );

        assert_eq!(lost_ms([first, stepped, ((7, 54_000), [5_000; 2])]), 0, "the date was set");
        assert_eq!(lost_ms([first, second, ((7, 59_000), [0, 0])]), 0, "a handoff");
        assert_eq!(lost_ms([((7, 45_000), [0, -5_000]), second, ((8, 1), [0, 0])]), 0, "slow");
    }
}
