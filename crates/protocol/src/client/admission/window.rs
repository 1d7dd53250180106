//! How many requests may wait for the leader's answer, judged by how its answers' delay develops.
//!
//! A long delay does not show that a leader is short of capacity. A pause, an election, a burst or
//! a longer route each raise the delay in one step, after which it stays or falls, and refusing
//! would help nobody. Only a shortage makes the delay *keep growing while the leader is answering*.
//!
//! So the window has an *allowance*: how long a queue it lets build up. That starts out generous,
//! shrinks in each period that shows a shortage, and recovers in the others. A request is refused
//! only if the queue ahead of it already takes longer than the allowance. A brief shortage
//! therefore costs waiting alone, and a lasting one ends in a short queue that keeps the leader
//! busy.

use std::collections::VecDeque;

/// About one wide-area round trip: the time that a change of window takes to show.
pub const PERIOD_US: u64 = 200_000;
/// Longer than an election and its backlog take, and short enough for the leader's inbox to hold
/// the queue.
const MOST_ALLOWANCE_US: u64 = 2_000_000;
/// A refusal waits as long as this, behind the replies before it on its connection.
const LEAST_ALLOWANCE_US: u64 = 50_000;
/// The window applies once the allowance is below this, which takes four periods of shortage. A
/// single step in the delay can look like a shortage in two.
const APPLIES_BELOW_US: u64 = MOST_ALLOWANCE_US / 5 * 4;
/// A queue shorter than this is no sign of anything.
const TOLERATED_QUEUE_US: u64 = 80_000;
/// A queue longer than this is a shortage unless it is shrinking. One that an election has left
/// would otherwise stand for good on a leader with nothing to spare.
const STANDING_QUEUE_US: u64 = MOST_ALLOWANCE_US / 2;
/// More than the round trip between any two regions. A new leader's first answers may all have
/// queued for longer.
const LONGEST_DISTANCE_US: u64 = 400_000;
/// How many periods the delay is compared with, and the leader's capacity is taken from.
const REMEMBERED_PERIODS: usize = 5;
/// Every client gets this many places beyond its share of the answers, so that the shares even out.
const SPARE_PLACES: usize = 16;
/// Longer than a change of leader takes, during which requests should wait and not fail.
const SILENT_PERIODS: u32 = 15;

pub struct Window {
    allowance_us: u64,
    /// None while the window does not apply.
    places: Option<usize>,
    /// The quickest answer from this leader, which stands for the distance to it.
    base_us: u64,
    period: Period,
    /// The last periods in which the leader answered, oldest first.
    recent: VecDeque<Past>,
    silent_periods: u32,
}

#[derive(Default)]
struct Period {
    began_us: u64,
    answers: u64,
    refusals: u64,
    /// The quickest answer waited only for the queue that stood throughout, whatever else delayed
    /// the others.
    quickest_us: Option<u64>,
}

struct Past {
    answers_per_s: u64,
    quickest_us: Option<u64>,
}

impl Default for Window {
    fn default() -> Window {
        Window {
            allowance_us: MOST_ALLOWANCE_US,
            places: None,
            base_us: LONGEST_DISTANCE_US,
            period: Period::default(),
            recent: VecDeque::new(),
            silent_periods: 0,
        }
    }
}

impl Window {
    /// How many requests may be unanswered, if there is a limit.
    pub fn limit(&self) -> Option<usize> {
        if self.silent_periods >= SILENT_PERIODS { Some(SPARE_PLACES) } else { self.places }
    }

    /// `took_us` is unknown if the answer says nothing of the leader's queue.
    pub fn note_answer(&mut self, took_us: Option<u64>) {
        self.silent_periods = 0;
        self.period.answers += 1;
        self.period.quickest_us = self.period.quickest_us.into_iter().chain(took_us).min();
        self.base_us = self.base_us.min(took_us.unwrap_or(u64::MAX));
    }

    /// It may be at another distance, and has yet to be silent.
    pub fn note_new_leader(&mut self) {
        self.silent_periods = 0;
        (self.base_us, self.period.quickest_us) = (LONGEST_DISTANCE_US, None);
    }

    /// A request was refused for want of a place.
    pub fn note_refusal(&mut self) {
        self.period.refusals += 1;
    }

    pub fn tick(&mut self, now_us: u64, unanswered: usize) {
        if now_us < self.period.began_us + PERIOD_US {
            return;
        }
        let period =
            std::mem::replace(&mut self.period, Period { began_us: now_us, ..Period::default() });
        if period.answers == 0 && unanswered > 0 {
            // The leader is paused, dead or cut off, which says nothing of its capacity.
            self.silent_periods = self.silent_periods.saturating_add(1);
            return;
        }
        self.silent_periods = 0;
        let queue_us = match period.quickest_us {
            Some(quickest_us) => Some(quickest_us - self.base_us),
            None => (unanswered == 0).then_some(0),
        };
        queue_us.inspect(|&queue_us| self.adjust(&period, queue_us));
        if self.recent.len() == REMEMBERED_PERIODS {
            self.recent.pop_front();
        }
        let answers_per_s = period.answers * 1_000_000 / (now_us - period.began_us);
        self.recent.push_back(Past { answers_per_s, quickest_us: period.quickest_us });
        self.places = (self.allowance_us < APPLIES_BELOW_US).then(|| self.fitting_places());
    }

    fn adjust(&mut self, period: &Period, queue_us: u64) {
        let allowance_us = self.allowance_us;
        let is_dry = queue_us <= LEAST_ALLOWANCE_US / 2;
        let is_growing = queue_us > TOLERATED_QUEUE_US
            && self.recent.iter().all(|past| past.quickest_us < period.quickest_us);
        let is_standing = queue_us > STANDING_QUEUE_US
            && self
                .recent
                .iter()
                .any(|past| past.quickest_us.is_some() && past.quickest_us <= period.quickest_us);
        let adjusted_us = match (is_dry, period.refusals > 0) {
            (true, false) => allowance_us * 2,
            // The leader had nothing to do for a moment, so it could have taken some of what was
            // refused.
            (true, true) => allowance_us + allowance_us / 4,
            (false, false) if !is_growing && !is_standing => allowance_us + allowance_us / 16,
            // The more must be refused, the plainer the shortage, and the less a long queue can
            // save.
            (false, _) => {
                let by_refusals_us =
                    allowance_us / 4 * period.refusals / (period.refusals + period.answers);
                allowance_us - allowance_us / 16 - by_refusals_us
            }
        };
        self.allowance_us = adjusted_us.clamp(LEAST_ALLOWANCE_US, MOST_ALLOWANCE_US);
        if queue_us > TOLERATED_QUEUE_US
            && self.places.is_some_and(|places| places <= 2 * SPARE_PLACES)
        {
            // The delay is not ours to cure: perhaps the route has grown longer. No route is
            // seconds long, though.
            self.base_us = (self.base_us + queue_us / 4).min(STANDING_QUEUE_US);
        }
    }

    /// What the leader answers in a round trip and the allowance. A pause lowers the rate of a
    /// period but not the leader's capacity, so the best recent period counts.
    fn fitting_places(&self) -> usize {
        let answers_per_s = self.recent.iter().map(|past| past.answers_per_s).max().unwrap_or(0);
        (answers_per_s * (self.base_us + self.allowance_us) / 1_000_000) as usize + SPARE_PLACES
    }
}
