//! Decides which requests to refuse before they are sent. That is the only place where load can be shed:
//! a write that has reached any witness may be replayed, so it can never be reported as not applied.
//!
//! Overload shows as a standing queue: even the quickest of the leader's answers takes much longer than
//! the distance explains. We then let in only as many requests as the leader answers in a round trip plus a
//! short queue, which keeps it busy and the wait bounded. Requests that it has answered do not count, so a
//! stalled log holds up only those who need it.

use crate::ids::Now;
use crate::settings::ClientSettings;

/// About one wide-area round trip: the time that a change of window takes to show.
const PERIOD_US: u64 = 200_000;
const TOLERATED_QUEUE_US: u64 = 80_000;
const ALLOWED_QUEUE_US: u64 = 120_000;
const DRAINING_US: u64 = PERIOD_US / 20;
const MIN_WINDOW: usize = 16;
/// A hiccup must not turn requests away, so the window closes only after this many slow periods in a row.
const SLOW_PERIODS: u32 = 3;
/// Longer than a change of leader takes, during which requests should wait and not fail.
const SILENT_PERIODS: u32 = 15;
const MIN_RETRIES_PER_TICK: usize = 16;
const CALM_PERIODS_TO_OPEN: u32 = 10;
const STREAM_GROUPS: usize = 31;

fn group(stream: u64) -> usize {
    (stream % STREAM_GROUPS as u64) as usize
}

#[derive(Default)]
pub struct Admission {
    /// Pending requests with no answer from the leader.
    unanswered: usize,
    /// The same, by [`group`] of streams.
    unanswered_by: [u32; STREAM_GROUPS],
    /// The most of those that there may be, while the leader is short of capacity.
    window: Option<usize>,
    full_until_us: u64,
    /// The quickest answer from this leader.
    base_us: Option<u64>,
    period: Period,
    /// The quickest answer of the last period that had any.
    last_quickest_us: u64,
    slow_periods: u32,
    calm_periods: u32,
    silent_periods: u32,
    answers_this_tick: usize,
}

#[derive(Default)]
struct Period {
    began_us: u64,
    answers: u64,
    quickest_us: Option<u64>,
}

impl Admission {
    pub fn refusal(
        &self,
        settings: &ClientSettings,
        now: Now,
        stream: u64,
        pending: usize,
        bytes: usize,
    ) -> Option<&'static str> {
        // With nothing under way, what the leader had no room for was an orphan of ours, or is through.
        if self.found_full(now) && pending > 0 {
            Some("the shard's log is full")
        } else if self
            .window
            .is_some_and(|window| self.unanswered >= window && self.counted_against(stream) >= window)
        {
            Some("the shard is overloaded")
        } else if pending >= settings.max_pending || bytes >= settings.max_pending_bytes {
            Some("too many requests are waiting for this shard")
        } else {
            None
        }
    }

    /// A stream that has nearly all of the queue to itself is refused alone.
    fn counted_against(&self, stream: u64) -> usize {
        let most = self.unanswered_by.into_iter().max().unwrap_or(0);
        let is_anothers = self.unanswered_by[group(stream)] < most && most as usize > self.unanswered / 4 * 3;
        self.unanswered - if is_anothers { most as usize } else { 0 }
    }

    pub fn note_begun(&mut self, stream: u64) {
        self.unanswered += 1;
        self.unanswered_by[group(stream)] += 1;
    }

    pub fn note_ended_unanswered(&mut self, stream: u64) {
        self.unanswered -= 1;
        self.unanswered_by[group(stream)] -= 1;
    }

    /// `took_us` is unknown for a request that was sent twice, since either copy may have been answered.
    pub fn note_answer(&mut self, stream: u64, took_us: Option<u64>) {
        self.note_ended_unanswered(stream);
        self.period.answers += 1;
        self.answers_this_tick += 1;
        for quickest_us in [&mut self.period.quickest_us, &mut self.base_us] {
            *quickest_us = quickest_us.iter().copied().chain(took_us).min();
        }
    }

    /// The pending requests, one for each of `streams`, are about to go to a new leader.
    pub fn restart(&mut self, streams: impl Iterator<Item = u64>) {
        *self = Admission::default();
        streams.for_each(|stream| self.note_begun(stream));
    }

    pub fn note_full(&mut self, now: Now) {
        self.full_until_us = now.mono_us + 5 * PERIOD_US;
    }

    pub fn found_full(&self, now: Now) -> bool {
        now.mono_us < self.full_until_us
    }

    /// The leader has logged something of ours, so it has room again.
    pub fn note_room(&mut self) {
        self.full_until_us = 0;
    }

    /// How many requests may be sent again in this tick. Timeouts often mean overload, which a flood of
    /// retries would keep up for ever, so retries grow only as fast as the leader answers.
    pub fn take_retry_budget(&mut self) -> usize {
        MIN_RETRIES_PER_TICK + 2 * std::mem::take(&mut self.answers_this_tick)
    }

    fn note_silence(&mut self, answers: u64) {
        self.silent_periods = if answers == 0 { self.silent_periods.saturating_add(1) } else { 0 };
        if self.silent_periods >= SILENT_PERIODS {
            (self.window, self.calm_periods) = (Some(MIN_WINDOW), CALM_PERIODS_TO_OPEN);
        }
    }

    pub fn tick(&mut self, now: Now) {
        let length_us = now.mono_us.saturating_sub(self.period.began_us);
        if length_us < PERIOD_US {
            return;
        }
        let period =
            std::mem::replace(&mut self.period, Period { began_us: now.mono_us, ..Period::default() });
        let (quickest_us, base_us) = match (period.quickest_us, self.base_us) {
            (Some(quickest_us), Some(base_us)) => (quickest_us, base_us),
            _ if self.unanswered == 0 => (0, 0),
            _ => return self.note_silence(period.answers),
        };
        self.silent_periods = 0;
        let last_quickest_us = std::mem::replace(&mut self.last_quickest_us, quickest_us);
        if quickest_us <= base_us + TOLERATED_QUEUE_US {
            (self.slow_periods, self.calm_periods) = (0, self.calm_periods.saturating_add(1));
            let wider = self.window.map(|window| window + window / 4);
            self.window = wider.filter(|_| self.calm_periods < CALM_PERIODS_TO_OPEN);
            return;
        }
        // A queue that is shrinking, as after a change of leader, needs no help.
        if self.window.is_none() && quickest_us + DRAINING_US < last_quickest_us {
            self.slow_periods = 0;
            return;
        }
        (self.slow_periods, self.calm_periods) = (self.slow_periods.saturating_add(1), 0);
        if self.window == Some(MIN_WINDOW) {
            // The delay is not ours to cure: perhaps the route has grown longer.
            self.base_us = Some(base_us + (quickest_us - base_us) / 4);
        }
        if self.window.is_some() || self.slow_periods >= SLOW_PERIODS {
            let fitting = (period.answers * (base_us + ALLOWED_QUEUE_US) / length_us) as usize;
            // One bad period says little, so an existing window shrinks by degrees.
            self.window = Some(fitting.max(self.window.unwrap_or(0) * 3 / 4).max(MIN_WINDOW));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refuses(admission: &Admission, pending: usize) -> bool {
        admission.refusal(&ClientSettings::default(), Now::default(), 0, pending, 0).is_some()
    }

    /// One period in which 100 requests are answered, each after `took_us`, and 100 more are left waiting.
    fn fall_behind(admission: &mut Admission, took_us: u64) {
        (0..200).for_each(|_| admission.note_begun(0));
        (0..100).for_each(|_| admission.note_answer(0, Some(took_us)));
        admission.tick(Now { mono_us: admission.period.began_us + PERIOD_US, wall_ms: 0 });
    }

    #[test]
    fn a_full_log_holds_back_only_a_client_that_is_waiting_for_it() {
        let mut admission = Admission::default();
        admission.note_full(Now::default());
        assert!(refuses(&admission, 1));
        assert!(!refuses(&admission, 0));
    }

    #[test]
    fn a_queue_that_is_draining_turns_nobody_away() {
        let mut admission = Admission::default();
        for took_us in [100_000, 900_000, 800_000, 700_000, 600_000, 500_000] {
            fall_behind(&mut admission, took_us);
            assert!(!refuses(&admission, 600));
        }
    }

    #[test]
    fn a_standing_queue_closes_the_window_and_answers_open_it() {
        let mut admission = Admission::default();
        for took_us in [100_000, 400_000, 400_000] {
            fall_behind(&mut admission, took_us);
            assert!(!refuses(&admission, 300));
        }
        fall_behind(&mut admission, 400_000);
        assert!(refuses(&admission, 400));
        let to_another_stream = admission.refusal(&ClientSettings::default(), Now::default(), 1, 400, 0);
        assert_eq!(to_another_stream, None);
        // They may all still be waiting for a stalled log.
        (0..400).for_each(|_| admission.note_answer(0, None));
        assert!(!refuses(&admission, 400));
    }
}
