//! The cells of all replicas in one RocksDB, each set under the prefix of its [`CellsId`].
//!
//! RocksDB's own log is off, since ours can replay whatever it loses. It flushes in the order of
//! writing, so after a crash each replica's cells are exactly as of one of its checkpoints.
//!
//! - [`apply`]: the threads that write checkpoints and flush them.
//! - [`view`]: reads for a replica, which need not wait for the disk.
//! - [`page_cache`]: when such a read may try the files all the same.
//! - [`copy`]: reading a whole set of cells as of one moment, and filling a new one.
//! - [`reclaim`]: getting back the space of a set that was discarded.
//! - [`garbage`]: and of values that were overwritten.
//! - [`courtesy`]: who goes first on the disk.
//! - [`tuning`]: RocksDB's options.

mod apply;
mod copy;
mod courtesy;
mod garbage;
mod page_cache;
mod reclaim;
mod tuning;
mod view;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use onetrip_protocol::replica::Checkpoint;
use rust_rocksdb::{Cache, DB, ReadOptions, WriteBatch, WriteOptions};
use serde::{Deserialize, Serialize};

pub(crate) use self::apply::Threads;
use self::apply::{Flusher, Job, Queue};
pub use self::apply::{Progress, Watcher};
pub use self::copy::{Frozen, Staged};
use self::courtesy::Courtesy;
use self::garbage::Collector;
use self::reclaim::Reclaimer;
pub use self::view::CellsView;
use crate::error::Alarm;
use crate::{DiskSettings, DiskStats, StorageError};

const PREFIX_BYTES: usize = 4;

/// Names one set of cells on this node. A replica gets a new one with each snapshot that it installs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CellsId(pub(crate) u64);

impl CellsId {
    pub(crate) fn next(self) -> CellsId {
        CellsId(self.0 + 1)
    }

    fn prefix(self) -> [u8; PREFIX_BYTES] {
        u32::try_from(self.0).expect("a node stages fewer than four billion snapshots").to_be_bytes()
    }

    fn key(self, cell: &[u8]) -> Vec<u8> {
        [&self.prefix(), cell].concat()
    }

    /// Makes `buffer` the key of `cell`, without allocating.
    fn key_in<'a>(self, buffer: &'a mut Vec<u8>, cell: &[u8]) -> &'a [u8] {
        buffer.clear();
        buffer.extend_from_slice(&self.prefix());
        buffer.extend_from_slice(cell);
        buffer
    }
}

pub(crate) struct Store {
    db: DB,
    cache: Cache,
    tries_page_cache: bool,
    write_options: WriteOptions,
    /// One for each applying thread.
    queues: Vec<Queue>,
    flusher: Flusher,
    reclaimer: Reclaimer,
    collector: Collector,
    courtesy: Arc<Courtesy>,
    unused: AtomicU64,
    bytes_written: Arc<AtomicU64>,
    alarm: Arc<Alarm>,
}

impl Store {
    pub fn open(
        dir: &Path,
        must_exist: bool,
        settings: &DiskSettings,
        alarm: Arc<Alarm>,
    ) -> Result<(Arc<Store>, Threads), StorageError> {
        // It takes no locks, so a compaction thread that is off the processor holds up no shard.
        let cache = Cache::new_hyper_clock_cache(settings.memory_bytes, 0);
        let bytes_written = Arc::new(AtomicU64::new(0));
        let courtesy = Arc::new(Courtesy::default());
        let mut options = tuning::options(settings, &cache, bytes_written.clone(), courtesy.clone())?;
        options.create_if_missing(!must_exist);
        let store = Arc::new(Store {
            db: DB::open(&options, dir)?,
            cache,
            tries_page_cache: settings.tries_page_cache,
            write_options: tuning::write_options(),
            queues: (0..settings.store_threads).map(|_| Queue::default()).collect(),
            flusher: Flusher::new(settings),
            reclaimer: Reclaimer::new(settings),
            courtesy,
            collector: Collector::new(settings),
            unused: AtomicU64::new(0),
            bytes_written,
            alarm,
        });
        Ok((store.clone(), Threads::start(store)))
    }

    /// Deletes what a crash left of unfinished snapshots and removed replicas.
    pub fn keep_only(&self, in_use: &[CellsId], mut unused: CellsId) -> Result<(), StorageError> {
        let mut cursor = self.db.raw_iterator_opt(ReadOptions::default());
        cursor.seek_to_first();
        while let Some(prefix) = cursor.key().and_then(|key| key.first_chunk()) {
            let cells = CellsId(u32::from_be_bytes(*prefix).into());
            if !in_use.contains(&cells) {
                self.discard(cells);
            }
            unused = unused.max(cells.next());
            cursor.seek(cells.next().prefix());
        }
        self.unused.store(unused.0, Ordering::Relaxed);
        // The last process may have stopped between discarding some cells and reclaiming them.
        let mut from = CellsId::default();
        for until in in_use.iter().copied().chain([unused]).collect::<BTreeSet<_>>() {
            if from < until {
                self.reclaimer.note(self, from, until);
            }
            from = until.next();
        }
        Ok(cursor.status()?)
    }

    pub fn checkpoint(&self, cells: CellsId, checkpoint: Checkpoint, watcher: Watcher) {
        self.enqueue(cells, Job::Checkpoint(checkpoint, watcher));
    }

    pub fn freeze(&self, cells: CellsId, then: Box<dyn FnOnce(Frozen) + Send>) {
        self.enqueue(cells, Job::Freeze(then));
    }

    pub fn discard(&self, cells: CellsId) {
        self.enqueue(cells, Job::Discard);
    }

    /// For a caller that waits.
    pub fn flush(&self) -> Result<(), StorageError> {
        self.courtesy.suspended_during(|| self.flusher.flush(self))
    }

    pub fn report(&self, stats: &mut DiskStats) {
        let number = |name| self.property(name);
        stats.store_bytes = number("rocksdb.total-sst-files-size") + number("rocksdb.total-blob-file-size");
        stats.memtable_bytes = number("rocksdb.size-all-mem-tables");
        stats.cache_bytes = self.cache.get_usage() as u64;
        stats.store_bytes_written = self.bytes_written.load(Ordering::Relaxed);
    }

    fn property(&self, name: &str) -> u64 {
        self.db.property_int_value(name).ok().flatten().unwrap_or(0)
    }

    /// Counts what is deleted but still there.
    fn approximate_bytes(&self, from: CellsId, until: CellsId) -> u64 {
        let (from, until) = (from.prefix(), until.prefix());
        let mut options = rust_rocksdb::SizeApproximationOptions::default();
        options.set_include_memtables(true);
        options.set_include_files(true);
        options.set_include_blob_files(true);
        let range = [rust_rocksdb::Range::new(&from, &until)];
        self.db.get_approximate_sizes_with_options(&options, &range).map_or(0, |sizes| sizes[0])
    }

    /// Jobs for the same cells go to the same thread, which keeps them in order.
    fn enqueue(&self, cells: CellsId, job: Job) {
        self.queues[cells.0 as usize % self.queues.len()].push(cells, job);
    }

    fn allocate(&self) -> CellsId {
        CellsId(self.unused.fetch_add(1, Ordering::Relaxed))
    }

    fn write(&self, batch: &WriteBatch) -> Result<(), StorageError> {
        self.alarm.check()?;
        self.db.write_opt(batch, &self.write_options).map_err(|error| self.alarm.raise(error))
    }
}
