//! What one worker of a leading node can run, and how that is shared among the lanes to it.
//!
//! The pool is a rate. A lane's window is what its share of that rate comes to in its round trip
//! and [`TARGET_QUEUE_US`]. If the rate is what the worker really runs, then that is how long the
//! queue is, whatever the distances and however many lanes there are.
//!
//! Each worker has its own pool because each has its own queue. It hears of its own node's sessions
//! as it does of any others.

use std::collections::BTreeMap;

use super::slack::Steering;
use super::{Ask, Grant, TARGET_QUEUE_US};
use crate::ids::{ClientId, ShardId};

/// The least wait in a period is the queue that stood throughout.
const PERIOD_US: u64 = 100_000;
/// What is run is a mean over about this many periods.
const MEAN_PERIODS: f64 = 3.0;
/// Credits a second at the start, which a fraction of a core can run.
const FIRST_RATE: f64 = 20_000.0;
const LEAST_RATE: f64 = 100.0;
/// With no queue the rate grows by this part in a period,
const GROWTH: f64 = 0.15;
/// up to so many times what is run. Windows then bind nobody, even after a hiccup, and a surge
/// finds room for a quarter of a second's work.
const HEADROOM: f64 = 2.0;
/// A rate beyond that falls by this part in a period.
const FADES_BY: f64 = 0.03;
/// A queue beyond the target is to be gone in about this time. Less than a few round trips would
/// overshoot, and leave the worker idle.
const DRAINS_IN_US: f64 = 1_000_000.0;
/// A worker with no queue shares out so many more credits, for lanes that send in bursts.
const MOST_SPARE: f64 = 4096.0;
/// After a queue they come back in so many steps.
const SPARE_STEPS: f64 = 16.0;
/// This part of the rate is shared equally, so that a flood leaves the other lanes something.
const EQUAL_PART: f64 = 0.125;
/// Enough for a lane to show its demand.
const LEAST_WINDOW: u64 = 4;
/// It is short once the demand is so many times what is run. Sessions hold only 200 ms of work and
/// leave the rest in the sockets, so even an endless backlog shows as little more than 1.4.
const SHORT_BEYOND: f64 = 1.2;
/// A lane that has not asked for this long has no share.
const FORGOTTEN_AFTER_US: u64 = 500_000;

#[doc(hidden)]
pub struct Pool {
    /// What it grants, and what it has lately run, in credits a second.
    rate: f64,
    run_rate: f64,
    spare: f64,
    /// Each lane's demand, and when it said so.
    lanes: BTreeMap<(ClientId, ShardId), (u64, u64)>,
    /// The sum of those demands.
    demand: u64,
    period: Period,
    /// The last period's queue was beyond the target.
    had_queue: bool,
    steering: Steering,
    /// See [`Grant::workers`].
    pub workers: u16,
}

struct Period {
    began_us: u64,
    run: u64,
    /// In the host's queue, and in that of the node's own requests.
    least_waits_us: [Option<u64>; 2],
}

impl Period {
    fn new(began_us: u64) -> Period {
        Period { began_us, run: 0, least_waits_us: [None; 2] }
    }

    fn note_wait(&mut self, queue: usize, waited_us: u64) {
        let least_us = &mut self.least_waits_us[queue];
        *least_us = Some(least_us.map_or(waited_us, |us| us.min(waited_us)));
    }
}

impl Default for Pool {
    fn default() -> Pool {
        Pool {
            rate: FIRST_RATE,
            run_rate: 0.0,
            spare: MOST_SPARE,
            lanes: BTreeMap::new(),
            demand: 0,
            period: Period::new(0),
            had_queue: false,
            steering: Steering::default(),
            workers: 1,
        }
    }
}

impl Pool {
    /// An ask has waited so long among the node's own requests.
    pub fn note_own_wait(&mut self, waited_us: u64) {
        self.period.note_wait(1, waited_us);
    }

    /// Whether the lanes want far more than is run, because their requests wait for credit.
    pub fn is_short(&self, now_us: u64) -> bool {
        now_us < self.period.began_us + FORGOTTEN_AFTER_US
            && self.demand as f64 > SHORT_BEYOND * self.run_rate.max(LEAST_RATE)
    }

    /// Answers an ask that has waited so long behind requests.
    pub fn grant(&mut self, now_us: u64, from: ClientId, ask: Ask, waited_us: u64) -> Grant {
        let [fresh, demand] = [ask.fresh, ask.demand].map(|it| it.min(u32::MAX.into()));
        self.period.run += fresh;
        self.period.note_wait(0, waited_us);
        if now_us >= self.period.began_us + PERIOD_US {
            self.end_period(now_us);
        }
        let earlier = self.lanes.insert((from, ask.lane), (demand, now_us));
        self.demand = self.demand + demand - earlier.map_or(0, |it| it.0);

        let lanes = self.lanes.len() as f64;
        let by_demand = (demand + 1) as f64 / (self.demand as f64 + lanes);
        let share = EQUAL_PART / lanes + (1.0 - EQUAL_PART) * by_demand;
        let seconds = ask.round_trip_us.saturating_add(TARGET_QUEUE_US) as f64 / 1e6;
        let window = share * self.rate * seconds + self.spare * share.max(1.0 / lanes);
        let (window, slack) = ((window as u64).max(LEAST_WINDOW), self.steering.slack());
        Grant { mark: ask.mark, window, waited_us, slack, workers: self.workers }
    }

    fn end_period(&mut self, now_us: u64) {
        let Period { began_us, run, least_waits_us } =
            std::mem::replace(&mut self.period, Period::new(now_us));
        let length_us = now_us - began_us;
        let least_wait_us = least_waits_us.into_iter().flatten().max().unwrap_or(0);
        self.steering.note_period(length_us, least_wait_us);
        self.run_rate += (run as f64 * 1e6 / length_us as f64 - self.run_rate) / MEAN_PERIODS;
        let excess_us = least_wait_us as f64 - TARGET_QUEUE_US as f64;
        // A hiccup leaves a queue for one period, and windows that bound would prolong its effect.
        if std::mem::replace(&mut self.had_queue, excess_us > 0.0) && excess_us > 0.0 {
            // A long stall looks like this too, so the rate at most halves.
            let fitting = self.run_rate * DRAINS_IN_US / (DRAINS_IN_US + excess_us);
            self.rate = fitting.clamp(self.rate / 2.0, self.rate).max(LEAST_RATE);
            self.spare = 0.0;
        } else if excess_us <= 0.0 {
            let lack = -excess_us / TARGET_QUEUE_US as f64;
            let grown = self.rate.max(self.run_rate) * (1.0 + GROWTH * lack);
            let most = FIRST_RATE.max(HEADROOM * self.run_rate.max(self.demand as f64));
            self.rate = grown.min(most.max(self.rate * (1.0 - FADES_BY)));
            if least_wait_us < TARGET_QUEUE_US / 5 && (self.demand as f64) < self.rate {
                let steps = length_us as f64 / PERIOD_US as f64;
                self.spare = (self.spare + MOST_SPARE * steps / SPARE_STEPS).min(MOST_SPARE);
            }
        }
        self.lanes.retain(|_, &mut (_, at_us)| now_us < at_us + FORGOTTEN_AFTER_US);
        self.demand = self.lanes.values().map(|it| it.0).sum();
    }
}

#[test]
fn a_pool_is_short_only_while_its_lanes_want_far_more_than_it_runs() {
    let (mut pool, mut now_us) = (Pool::default(), 0);
    let mut is_short_after = |demand| {
        for _ in 0..100 {
            now_us += 20_000;
            let ask =
                Ask { lane: 0, mark: Default::default(), fresh: 100, demand, round_trip_us: 0 };
            pool.grant(now_us, 1, ask, 0);
        }
        [now_us, now_us + 2 * FORGOTTEN_AFTER_US].map(|now_us| pool.is_short(now_us))
    };
    assert_eq!(is_short_after(5_500), [false, false]);
    assert_eq!(is_short_after(7_000), [true, false]);
    assert_eq!(is_short_after(5_000), [false, false]);
}
