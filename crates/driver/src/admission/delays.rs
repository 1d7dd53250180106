//! Measures how long one shard's commands queue, from how long they take.
//!
//! The quickest command of a period has waited only for the queue that stood throughout, whatever
//! else delayed the others. The quickest of the last several seconds stands for the distance. Reads
//! and writes travel different distances, so each kind has its own.

use std::collections::VecDeque;

/// About one wide-area round trip: the time that a change of limit takes to show.
pub const PERIOD_US: u64 = 200_000;
/// The distance is that of the last two spans of this length, so it follows a longer route.
pub const SPAN_US: u64 = 5_000_000;
/// It rises by at most this in a span, or the long queue at the start of an overload would pass for
/// one.
const RISE_A_SPAN_US: u64 = 200_000;
/// No route is longer than this.
pub const LONGEST_DISTANCE_US: u64 = 1_000_000;
const REMEMBERED_PERIODS: usize = 6;
/// A new leader's distance is measured in the last of so many periods from the news of it. The
/// old one's last answers arrive in the others.
const MEASURING_PERIODS: u8 = 3;

#[derive(Default)]
pub struct Delays {
    /// Writes, and reads.
    kinds: [Kind; 2],
    period_began_us: u64,
    /// How many of the [`MEASURING_PERIODS`] are left.
    measuring_periods: u8,
    /// The last periods in which commands completed, newest first.
    pub recent: VecDeque<Period>,
}

struct Kind {
    /// These three are of the current period.
    completed: u64,
    sum_us: u64,
    quickest_us: u64,
    /// The quickest of this span, and of the last one in which any completed.
    distances_us: [u64; 2],
}

impl Default for Kind {
    fn default() -> Kind {
        Kind { completed: 0, sum_us: 0, quickest_us: u64::MAX, distances_us: [u64::MAX; 2] }
    }
}

/// What completed in one period.
#[derive(Clone, Copy, Default)]
pub struct Period {
    pub length_us: u64,
    pub completed: u64,
    pub quickest_us: u64,
    pub queue_us: u64,
    /// How long the mean command would have taken without that queue.
    pub unqueued_us: u64,
    /// At its end.
    pub under_way: u64,
}

impl Delays {
    pub fn note(&mut self, is_read: bool, took_us: u64) {
        let kind = &mut self.kinds[usize::from(is_read)];
        kind.completed += 1;
        kind.sum_us += took_us;
        kind.quickest_us = kind.quickest_us.min(took_us);
    }

    /// Soon lets the distances rise by as much as in a span. The quickest command brings them down
    /// again, unless the new route is that much longer.
    pub fn note_new_leader(&mut self) {
        self.measuring_periods = MEASURING_PERIODS;
    }

    /// Meanwhile a queue must drain, or it would pass for a part of the new distance.
    pub fn is_measuring_route(&self) -> bool {
        self.measuring_periods > 0
    }

    fn lengthen_route(&mut self, detour_us: u64) {
        for distance_us in self.kinds.iter_mut().flat_map(|kind| &mut kind.distances_us) {
            *distance_us = distance_us.saturating_add(detour_us);
        }
    }

    /// Ends the period, if it is over.
    pub fn end_period(&mut self, now_us: u64, under_way: u64) -> Option<Period> {
        let length_us = now_us.checked_sub(self.period_began_us).filter(|&us| us >= PERIOD_US)?;
        let is_new_span = now_us / SPAN_US > self.period_began_us / SPAN_US;
        self.period_began_us = now_us;
        let (mut period, mut unqueued_us) =
            (Period { length_us, under_way, ..Period::default() }, 0);
        for kind in &mut self.kinds {
            let [this_us, last_us] = kind.distances_us;
            let this_us = this_us.min(kind.quickest_us);
            // Reads count only if there are no writes, since they pass some of the queues.
            if period.completed == 0 && kind.completed > 0 {
                period.quickest_us = kind.quickest_us;
                period.queue_us = kind.quickest_us - this_us.min(last_us).min(LONGEST_DISTANCE_US);
            }
            period.completed += kind.completed;
            unqueued_us += kind.sum_us.saturating_sub(kind.completed * period.queue_us);
            let is_over = is_new_span && this_us < u64::MAX;
            let risen_us = this_us.min(last_us.saturating_add(RISE_A_SPAN_US));
            let distances_us = if is_over { [u64::MAX, risen_us] } else { [this_us, last_us] };
            *kind = Kind { distances_us, ..Kind::default() };
        }
        if let Some(mean_us) = unqueued_us.checked_div(period.completed) {
            period.unqueued_us = mean_us;
            self.recent.push_front(period);
            self.recent.truncate(REMEMBERED_PERIODS);
        }
        self.measuring_periods = self.measuring_periods.saturating_sub(1);
        if self.measuring_periods == 1 {
            self.lengthen_route(RISE_A_SPAN_US);
        }
        Some(period)
    }

    /// Takes the delay for a longer route, if it has stayed the same while the commands under way
    /// have become fewer. Every node cuts back under a queue of over `cut_from_us`, so a real one
    /// would have shrunk. Without this, a limit would keep shrinking until the spans had passed.
    pub fn notice_longer_route(&mut self, cut_from_us: u64) {
        let Some(&then) = self.recent.get(REMEMBERED_PERIODS - 1) else { return };
        let now = self.recent[0];
        let is_same = |it: &Period| {
            (cut_from_us..RISE_A_SPAN_US).contains(&it.queue_us)
                && it.quickest_us.abs_diff(then.quickest_us) < then.quickest_us / 16
        };
        if now.under_way < then.under_way / 8 * 7 && self.recent.iter().all(is_same) {
            let detour_us = now.queue_us.min(then.queue_us);
            self.lengthen_route(detour_us);
            for period in &mut self.recent {
                let part_us = detour_us.min(period.queue_us);
                period.queue_us -= part_us;
                period.unqueued_us += part_us;
            }
        }
    }

    /// How many commands have lately completed in so much time.
    pub fn completed_in(&self, time_us: u64) -> u64 {
        let sum = |pick: fn(&Period) -> u64| self.recent.iter().map(pick).sum::<u64>();
        sum(|period| period.completed) * time_us / sum(|period| period.length_us).max(1)
    }

    /// The median of [`Period::unqueued_us`], which a few commands that were stuck do not move.
    pub fn unqueued_us(&self) -> u64 {
        let mut times_us = Vec::from_iter(self.recent.iter().map(|period| period.unqueued_us));
        times_us.sort_unstable();
        times_us.get(times_us.len() / 2).copied().unwrap_or(0)
    }
}
