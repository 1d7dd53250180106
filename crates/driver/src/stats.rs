//! How commands have ended, and how long they took.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use onetrip_commands::restore::Gate;
use serde::{Deserialize, Serialize};

use crate::{Completion, Error, Outcome, Path};

/// A restore's gate refuses with an ordinary reply.
static GATES_REFUSAL: LazyLock<bytes::Bytes> = LazyLock::new(Gate::refusal);

/// Totals since the client was made.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    /// Writes that completed on their witnesses' answers, before their log entries committed.
    pub fast_writes: Histogram,
    /// Writes that completed once their log entries had committed.
    pub ordered_writes: Histogram,
    /// Reads that did not wait for any log entry.
    pub fast_reads: Histogram,
    /// Reads that waited for a log entry to commit.
    pub ordered_reads: Histogram,
    /// Reads that this region's replicas answered under their leases. Other nodes are not told.
    #[serde(skip)]
    pub local_reads: Histogram,
    /// Commands that ended with [`Error::TryAgain`].
    pub try_again: u64,
    /// Commands that ended with [`Error::Unknown`].
    pub unknown: u64,
    /// Commands under way now.
    pub pending: u64,
    /// Shards whose room is scarce now. Other nodes are not told.
    #[serde(skip)]
    pub scarce_shards: u64,
    /// The commands so far whose keys were in several shards.
    pub across_shards: u64,
}

impl Stats {
    /// How many commands have been asked for, however they ended, or have yet to.
    pub fn offered(&self) -> u64 {
        let completed = [
            &self.fast_writes,
            &self.ordered_writes,
            &self.fast_reads,
            &self.ordered_reads,
            &self.local_reads,
        ];
        completed.into_iter().map(Histogram::count).sum::<u64>()
            + self.try_again
            + self.unknown
            + self.pending
    }
}

/// Time from submission to completion.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram {
    /// How many fell at or below each of [`Histogram::BOUNDS_MS`] and above the one before; and
    /// last, how many fell beyond them all.
    pub buckets: Vec<u64>,
    /// The sum of all the times.
    pub sum_us: u64,
}

impl Histogram {
    /// Closest together where round trips between regions lie.
    pub const BOUNDS_MS: [u64; 40] = [
        1, 2, 5, 10, 20, 30, 40, 50, 60, 70, 80, 90, 95, 100, 105, 110, 120, 130, 140, 145, 150,
        155, 160, 170, 180, 190, 200, 210, 225, 250, 275, 300, 350, 400, 500, 750, 1000, 2000,
        5000, 10_000,
    ];

    /// How many times were recorded.
    pub fn count(&self) -> u64 {
        self.buckets.iter().sum()
    }
}

struct LiveHistogram {
    buckets: [AtomicU64; Histogram::BOUNDS_MS.len() + 1],
    sum_us: AtomicU64,
}

impl Default for LiveHistogram {
    fn default() -> LiveHistogram {
        LiveHistogram {
            buckets: std::array::from_fn(|_| AtomicU64::new(0)),
            sum_us: AtomicU64::new(0),
        }
    }
}

impl LiveHistogram {
    fn record(&self, took_us: u64) {
        self.buckets[Histogram::BOUNDS_MS.partition_point(|ms| ms * 1000 < took_us)]
            .fetch_add(1, Relaxed);
        self.sum_us.fetch_add(took_us, Relaxed);
    }

    fn read(&self) -> Histogram {
        let buckets = self.buckets.iter().map(|count| count.load(Relaxed)).collect();
        Histogram { buckets, sum_us: self.sum_us.load(Relaxed) }
    }
}

#[derive(Default)]
pub(crate) struct LiveStats {
    fast_writes: LiveHistogram,
    ordered_writes: LiveHistogram,
    fast_reads: LiveHistogram,
    ordered_reads: LiveHistogram,
    local_reads: LiveHistogram,
    pub try_again: AtomicU64,
    unknown: AtomicU64,
    pub across_shards: AtomicU64,
}

impl LiveStats {
    pub fn record(&self, read_only: bool, took_us: u64, outcome: &Outcome) {
        let is_refusal = |it: &Completion| it.reply == *GATES_REFUSAL;
        match (outcome.as_ref().map(|completion| completion.path), read_only) {
            _ if outcome.as_ref().is_ok_and(is_refusal) => _ = self.try_again.fetch_add(1, Relaxed),
            (Ok(Path::Fast), false) => self.fast_writes.record(took_us),
            (Ok(Path::Ordered), false) => self.ordered_writes.record(took_us),
            (Ok(Path::Fast), true) => self.fast_reads.record(took_us),
            (Ok(Path::Ordered), true) => self.ordered_reads.record(took_us),
            (Ok(Path::Local), _) => self.local_reads.record(took_us),
            (Err(Error::TryAgain(_)), _) => _ = self.try_again.fetch_add(1, Relaxed),
            (Err(Error::Unknown(_)), _) => _ = self.unknown.fetch_add(1, Relaxed),
        }
    }

    pub fn read(&self, pending: usize, scarce_shards: usize) -> Stats {
        Stats {
            fast_writes: self.fast_writes.read(),
            ordered_writes: self.ordered_writes.read(),
            fast_reads: self.fast_reads.read(),
            ordered_reads: self.ordered_reads.read(),
            local_reads: self.local_reads.read(),
            try_again: self.try_again.load(Relaxed),
            unknown: self.unknown.load(Relaxed),
            pending: pending as u64,
            scarce_shards: scarce_shards as u64,
            across_shards: self.across_shards.load(Relaxed),
        }
    }
}
