//! Decides which requests to refuse before they are sent. That is the only place where load can be shed:
//! a write that has reached any witness may be replayed, so it can never be reported as not applied.

use crate::ids::Now;
use crate::settings::ClientSettings;

/// About one wide-area round trip: the time that a change of window takes to show.
const PERIOD_US: u64 = 200_000;
const MIN_WINDOW: usize = 16;
/// A hiccup must not turn requests away, so only this many slow periods in a row narrow the window.
const SLOW_PERIODS: u32 = 3;
const CALM_PERIODS_TO_OPEN: u32 = 25;

#[derive(Default)]
pub struct Admission {
    /// The most requests that may be incomplete, while the leader is short of capacity.
    window: Option<usize>,
    full_until_us: u64,
    period_ends_us: u64,
    answers: u32,
    slow_answers: u32,
    slow_periods: u32,
    calm_periods: u32,
}

impl Admission {
    pub fn refusal(
        &self,
        settings: &ClientSettings,
        now: Now,
        pending: usize,
        bytes: usize,
    ) -> Option<&'static str> {
        // With nothing under way, what the leader had no room for was an orphan of ours, or is through.
        if now.mono_us < self.full_until_us && pending > 0 {
            Some("the shard's log is full")
        } else if self.window.is_some_and(|window| pending >= window) {
            Some("the shard is overloaded")
        } else if pending >= settings.max_pending || bytes >= settings.max_pending_bytes {
            Some("too many requests are waiting for this shard")
        } else {
            None
        }
    }

    pub fn note_answer(&mut self, slow: bool) {
        self.answers += 1;
        self.slow_answers += u32::from(slow);
    }

    pub fn note_full(&mut self, now: Now) {
        self.full_until_us = now.mono_us + 5 * PERIOD_US;
    }

    /// The leader has logged something of ours, so it has room again.
    pub fn note_room(&mut self) {
        self.full_until_us = 0;
    }

    pub fn tick(&mut self, now: Now, pending: usize) {
        if now.mono_us < self.period_ends_us {
            return;
        }
        self.period_ends_us = now.mono_us + PERIOD_US;
        if 2 * std::mem::take(&mut self.slow_answers) > std::mem::take(&mut self.answers) {
            (self.slow_periods, self.calm_periods) = (self.slow_periods.saturating_add(1), 0);
            if self.window.is_some() || self.slow_periods >= SLOW_PERIODS {
                self.window = Some((pending.min(self.window.unwrap_or(pending)) * 7 / 8).max(MIN_WINDOW));
            }
        } else {
            (self.slow_periods, self.calm_periods) = (0, self.calm_periods.saturating_add(1));
            let wider = self.window.map(|window| window + window / 16 + 1);
            self.window = wider.filter(|_| self.calm_periods < CALM_PERIODS_TO_OPEN);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_log_holds_back_only_a_client_that_is_waiting_for_it() {
        let (mut admission, settings, now) =
            (Admission::default(), ClientSettings::default(), Now::default());
        admission.note_full(now);
        assert!(admission.refusal(&settings, now, 1, 0).is_some());
        assert!(admission.refusal(&settings, now, 0, 0).is_none());
    }
}
