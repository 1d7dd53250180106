//! Where a request's time beyond the round trip goes. The counts are for the whole process.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A stage at which requests, or the messages about them, wait inside a node. Each is timed for
/// whole batches, so that a request pays next to nothing for it.
#[derive(Clone, Copy, Debug)]
pub enum Wait {
    /// From arriving in a socket until it has been read, and the workers are woken.
    Socket,
    /// From then until a worker has handled it.
    Worker,
    /// From a worker's save until that has been synced.
    Log,
    /// In a link's queue.
    Link,
    /// From a command's outcome until its connection's turn to write.
    Reply,
    /// Behind the replies to earlier commands of the same connection.
    Order,
}

/// The first bucket's bound. Each further one is twice the last.
const FIRST_BOUND_US: u64 = 125;
const BOUNDS: usize = 13;

#[repr(align(128))]
struct Histogram {
    buckets: [AtomicU64; BOUNDS + 1],
    sum_us: AtomicU64,
}

static HISTOGRAMS: [Histogram; Wait::ALL.len()] =
    [const { Histogram { buckets: [const { AtomicU64::new(0) }; _], sum_us: AtomicU64::new(0) } };
        _];

/// Totals since the process started.
pub struct WaitCounts {
    /// Each bound in seconds, with how many times fell between it and the one before.
    pub buckets: Vec<(f64, u64)>,
    /// Of all the times.
    pub sum: Duration,
}

impl Wait {
    /// In the order in which a write meets them.
    pub const ALL: [Wait; 6] =
        [Wait::Socket, Wait::Worker, Wait::Log, Wait::Link, Wait::Reply, Wait::Order];

    /// Its label in the metrics.
    pub fn name(self) -> &'static str {
        ["socket", "worker", "log", "link", "reply", "order"][self as usize]
    }

    /// Counts one wait.
    pub fn record(self, time: Duration) {
        self.record_many(time, 1);
    }

    /// Counts several waits of one length.
    pub fn record_many(self, time: Duration, count: u64) {
        let (histogram, us) = (&HISTOGRAMS[self as usize], time.as_micros() as u64);
        let bucket = us.div_ceil(FIRST_BOUND_US).next_power_of_two().ilog2() as usize;
        histogram.buckets[bucket.min(BOUNDS)].fetch_add(count, Relaxed);
        histogram.sum_us.fetch_add(us.saturating_mul(count), Relaxed);
    }

    /// What has been counted so far.
    pub fn counts(self) -> WaitCounts {
        let histogram = &HISTOGRAMS[self as usize];
        let bounds = (0..BOUNDS).map(|bucket| (FIRST_BOUND_US << bucket) as f64 / 1e6);
        let counts = histogram.buckets.iter().map(|count| count.load(Relaxed));
        WaitCounts {
            buckets: bounds.chain([f64::INFINITY]).zip(counts).collect(),
            sum: Duration::from_micros(histogram.sum_us.load(Relaxed)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_falls_in_the_first_bucket_whose_bound_it_does_not_pass() {
        for us in [0, 125, 126, 1000, 512_000, 512_001] {
            Wait::Order.record(Duration::from_micros(us));
        }
        let mut buckets = Wait::Order.counts().buckets;
        buckets.retain(|&(_, count)| count > 0);
        assert_eq!(buckets, [(125e-6, 2), (250e-6, 1), (1e-3, 1), (0.512, 1), (f64::INFINITY, 1)]);
    }
}
