//! Counters for operators.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const SYNC_BOUNDS_US: [u64; 12] =
    [100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 1_000_000];

/// Totals are since the disk was opened.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct DiskStats {
    /// The batches that the log has written and synced.
    pub syncs: u64,
    /// The time that those took.
    pub sync_us_total: u64,
    /// For each bound in microseconds, how many syncs took no longer.
    pub sync_buckets: Vec<(u64, u64)>,
    /// The whole blocks that those batches took, and those of the copies that purges made.
    pub log_bytes_written: u64,
    /// By flushes and compactions.
    pub store_bytes_written: u64,
    /// The size of the log's files now.
    pub log_bytes: u64,
    /// The size of the store's files now.
    pub store_bytes: u64,
}

#[derive(Default)]
pub(crate) struct SyncCounters {
    /// The last one counts what exceeds every bound.
    buckets: [AtomicU64; SYNC_BOUNDS_US.len() + 1],
    us_total: AtomicU64,
}

impl SyncCounters {
    pub fn record(&self, took: Duration) {
        let us = took.as_micros() as u64;
        self.buckets[SYNC_BOUNDS_US.partition_point(|&bound| bound < us)].fetch_add(1, Relaxed);
        self.us_total.fetch_add(us, Relaxed);
    }

    pub fn report(&self, stats: &mut DiskStats) {
        for (at, bucket) in self.buckets.iter().enumerate() {
            stats.syncs += bucket.load(Relaxed);
            stats.sync_buckets.extend(SYNC_BOUNDS_US.get(at).map(|&bound| (bound, stats.syncs)));
        }
        stats.sync_us_total = self.us_total.load(Relaxed);
    }
}
