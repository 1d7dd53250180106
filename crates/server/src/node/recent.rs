//! How this node's requests have ended in the last few minutes. Totals since the start would hide
//! what is happening now, and a page that has just been opened has seen nothing itself.

use std::collections::VecDeque;
use std::iter::Sum;
use std::time::{Duration, SystemTime};

use onetrip_driver::{Client, Stats};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

/// The span of `recent` in the status.
pub const WINDOW_S: u64 = 60;
/// The span of one step of `history` there, and of all its steps.
pub const STEP_S: u64 = 5;
const HISTORY_S: u64 = 300;

/// Requests, by how they ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requests {
    pub fast_writes: u64,
    pub ordered_writes: u64,
    pub reads: u64,
    pub try_again: u64,
    pub unknown: u64,
}

impl Requests {
    pub fn of(stats: &Stats) -> Requests {
        Requests {
            fast_writes: stats.fast_writes.count(),
            ordered_writes: stats.ordered_writes.count(),
            reads: stats.fast_reads.count()
                + stats.ordered_reads.count()
                + stats.local_reads.count(),
            try_again: stats.try_again,
            unknown: stats.unknown,
        }
    }

    fn combine(self, other: Requests, with: fn(u64, u64) -> u64) -> Requests {
        Requests {
            fast_writes: with(self.fast_writes, other.fast_writes),
            ordered_writes: with(self.ordered_writes, other.ordered_writes),
            reads: with(self.reads, other.reads),
            try_again: with(self.try_again, other.try_again),
            unknown: with(self.unknown, other.unknown),
        }
    }

    fn since(self, earlier: Requests) -> Requests {
        self.combine(earlier, u64::saturating_sub)
    }
}

impl Sum for Requests {
    fn sum<I: Iterator<Item = Requests>>(all: I) -> Requests {
        all.fold(Requests::default(), |sum, next| sum.combine(next, u64::saturating_add))
    }
}

/// For each step, the time at which it ended, and the counts of its histogram.
pub type Latencies = Vec<(u64, Vec<u64>)>;

struct Sample {
    at: Instant,
    /// Seconds since 1970, by which different nodes' steps are matched.
    wall_s: u64,
    totals: Requests,
    /// The counts of the histogram of all writes' times.
    write_latency: Vec<u64>,
}

/// The gateway's totals, once a second, oldest first.
#[derive(Default)]
pub struct Recent(Mutex<VecDeque<Sample>>);

impl Recent {
    /// Samples the client's totals for as long as the node runs.
    pub async fn keep_sampling(&self, client: &Client) {
        loop {
            let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let stats = client.stats();
            let paths = stats.fast_writes.buckets.iter().zip(&stats.ordered_writes.buckets);
            let write_latency = paths.map(|(fast, ordered)| fast + ordered).collect();
            let totals = Requests::of(&stats);
            self.add(Sample { at: Instant::now(), wall_s: wall.as_secs(), totals, write_latency });
            sleep(Duration::from_secs(1) - Duration::from_nanos(wall.subsec_nanos().into())).await;
        }
    }

    fn add(&self, sample: Sample) {
        let mut samples = self.0.lock();
        while samples
            .pop_front_if(|old| (sample.at - old.at).as_secs() >= HISTORY_S + STEP_S)
            .is_some()
        {}
        samples.push_back(sample);
    }

    /// Those of the last [`WINDOW_S`], given the totals at `now`.
    pub fn window(&self, totals: Requests, now: Instant) -> Requests {
        let samples = self.0.lock();
        let before = samples.iter().rfind(|sample| (now - sample.at).as_secs() >= WINDOW_S);
        totals.since(before.map(|sample| sample.totals).unwrap_or_default())
    }

    /// Those of each whole step of [`STEP_S`], with the time at which it ended.
    pub fn steps(&self) -> Vec<(u64, Requests)> {
        self.in_steps(|first, last| last.totals.since(first.totals))
    }

    /// The same for the writes' times.
    pub fn latencies(&self) -> Latencies {
        self.in_steps(|first, last| {
            let counts = last.write_latency.iter().zip(&first.write_latency);
            counts.map(|(last, first)| last.saturating_sub(*first)).collect()
        })
    }

    fn in_steps<T>(&self, between: impl Fn(&Sample, &Sample) -> T) -> Vec<(u64, T)> {
        let samples = self.0.lock();
        let mut edges = Vec::from_iter(samples.iter());
        edges.dedup_by_key(|sample| sample.wall_s / STEP_S);
        // Once samples have been dropped, the oldest step lacks its beginning.
        let is_partial = edges.first().is_some_and(|first| first.totals != Requests::default());
        let steps = edges.windows(2).skip(is_partial.into());
        steps.map(|pair| (pair[1].wall_s / STEP_S * STEP_S, between(pair[0], pair[1]))).collect()
    }
}

#[test]
fn old_requests_leave_the_window_and_then_the_history() {
    let (recent, began) = (Recent::default(), Instant::now());
    let at = |second| began + Duration::from_secs(second);
    // Ten ordered writes a second for 100 s, and from then on one fast write a second.
    let totals = |second: u64| Requests {
        ordered_writes: 10 * second.min(100),
        fast_writes: second.saturating_sub(100),
        ..Requests::default()
    };
    for second in 0..=420 {
        recent.add(Sample {
            at: at(second),
            wall_s: 1_000 + second,
            totals: totals(second),
            write_latency: Vec::new(),
        });
        let window = recent.window(totals(second), at(second));
        assert_eq!(window, totals(second).since(totals(second.saturating_sub(WINDOW_S))));
    }
    let steps = recent.steps();
    assert_eq!((steps.len() as u64, steps.last().unwrap().0), (HISTORY_S / STEP_S, 1_420));
    assert!(steps.iter().all(|(_, step)| (step.fast_writes, step.ordered_writes) == (STEP_S, 0)));
}
