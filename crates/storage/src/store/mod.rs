//! The cells of all replicas in one RocksDB, each set under the prefix of its [`CellsId`].
//!
//! RocksDB's own log is off, since ours can replay whatever it loses. It flushes in the order of
//! writing, so after a crash each replica's cells are exactly as of one of its apply batches.
//!
//! - [`database`]: RocksDB itself.
//! - [`sets`]: which sets of cells are alive, and who may delete one.
//! - [`loss`]: noticing one that is gone all the same.
//! - [`apply`]: the threads that write apply batches, which they take from a [`queue`].
//! - [`flush`]: making those durable.
//! - [`debt`]: keeping compactions from falling behind.
//! - [`sorting`]: the order in which they write them.
//! - [`compression`]: whether new values are compressed.
//! - [`view`]: reads for a replica, which need not wait for the disk.
//! - [`whole_tag`]: many such reads of one player.
//! - [`page_cache`]: when such a read may try the files all the same.
//! - [`hot_cells`]: what to read first after a restart.
//! - [`frozen`]: reading a whole set of cells as of one moment.
//! - [`read_ahead`]: why that is quick on a cold disk.
//! - [`staged`]: filling a new one.
//! - [`tables`]: why that takes no compaction.
//! - [`reclaim`]: getting back the space of a set that was discarded, and of deleted cells.
//! - [`deletions`]: how much space those take.
//! - [`tight`]: getting it back when there is hardly any left.
//! - [`garbage`]: getting back the space of very large values that were overwritten.
//! - [`torn_blobs`]: deleting the files of such values that were never finished.
//! - [`io_priority`]: who goes first on the disk.
//! - [`memory`]: how much of its share RocksDB takes.
//! - [`headroom`]: how much of the disk compactions may take.
//! - [`write_limit`]: how fast flushes and compactions may write.
//! - [`manifest`]: damage that would hang RocksDB, and power cuts that it would take for damage.
//! - [`timed_wait`]: RocksDB's waits, when the wall clock is set back.
//! - [`trial`]: how much room some cells would take.
//! - [`tuning`]: RocksDB's options.

mod apply;
mod compression;
mod database;
mod debt;
mod deletions;
mod flush;
mod frozen;
mod garbage;
mod headroom;
pub(crate) mod hot_cells;
mod id;
mod io_priority;
mod loss;
mod manifest;
mod memory;
mod open_files;
mod page_cache;
mod queue;
mod read_ahead;
mod read_only;
mod reclaim;
mod resumable;
mod sets;
mod sorting;
mod staged;
mod tables;
mod tight;
#[cfg(target_env = "gnu")]
mod timed_wait;
mod torn_blobs;
mod trial;
mod tuning;
mod view;
mod whole_tag;
mod write_limit;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use onetrip_protocol::ids::Index;
use onetrip_protocol::replica::ApplyBatch;
use parking_lot::Mutex;
use rust_rocksdb::{Cache, DB, WriteBatch};

pub(crate) use self::apply::Threads;
use self::compression::Compression;
use self::database::{Database, OpenBuffer};
use self::deletions::Deletions;
use self::flush::Flusher;
pub use self::flush::{Progress, Watcher};
pub use self::frozen::Frozen;
use self::garbage::Collector;
use self::headroom::{Compactions, Headroom};
pub use self::id::CellsId;
use self::io_priority::IoPriority;
use self::memory::Memory;
use self::page_cache::PageCache;
use self::queue::{Job, Queue, Queues};
pub(crate) use self::read_only::ReadOnlyStore;
use self::reclaim::Reclaimer;
pub use self::sets::Kept;
use self::sets::{Sets, Stock, Unnamed};
pub use self::staged::Staged;
use self::tables::Tables;
pub use self::trial::TrialStore;
pub use self::view::CellsView;
use self::write_limit::WriteLimit;
use crate::alarm::Alarm;
use crate::log::Log;
use crate::space::Space;
use crate::{DiskSettings, DiskStats, StorageError};

pub(crate) struct Store {
    db: Arc<Database>,
    page_cache: PageCache,
    queues: Arc<Queues>,
    sets: Sets,
    flusher: Flusher,
    reclaimer: Reclaimer,
    collector: Collector,
    deletions: Deletions,
    memory: Memory,
    tables: Option<Tables>,
    /// The staged cells that an earlier process left, with their notes.
    unfinished: Mutex<Vec<(Unnamed, Vec<u8>)>>,
    bytes_written: Arc<AtomicU64>,
}

impl Store {
    /// One that `must_exist` has been opened as a [`ReadOnlyStore`] first, which mends its
    /// manifest.
    pub fn open(
        dir: &Path,
        must_exist: bool,
        settings: &DiskSettings,
        alarm: Arc<Alarm>,
        space: Arc<Space>,
    ) -> Result<Arc<Store>, StorageError> {
        // It takes no locks, so a compaction thread that is off the processor holds up no shard.
        let cache = Cache::new_hyper_clock_cache(settings.memory_bytes, 0);
        let bytes_written = Arc::new(AtomicU64::new(0));
        let io_priority = Arc::new(IoPriority::default());
        let mut options =
            tuning::options(settings, &cache, bytes_written.clone(), io_priority.clone())?;
        let write_limit = WriteLimit::install(&mut options, settings);
        options.create_if_missing(!must_exist);
        if !must_exist {
            clear(dir).map_err(|error| StorageError::io("making the store", &error))?;
        }
        let headroom = Headroom::install(&mut options, space.unclaimed_bytes());
        options.add_event_listener(Compactions::new(space.clone()));
        let open_buffer = OpenBuffer::default();
        options.add_event_listener(open_buffer.clone());
        let tables = Tables::install(&mut options, dir, settings);
        open_files::prepare(&mut options, dir, settings);
        let (rocks, write_options) = (DB::open(&options, dir)?, tuning::write_options());
        let compression = Compression::default();
        let db = Database {
            rocks,
            write_options,
            io_priority,
            write_limit,
            alarm,
            space,
            compression,
            open_buffer,
            headroom,
            removals: Default::default(),
        };
        torn_blobs::delete(&db)?;
        open_files::limit(&db, settings)?;
        let queues = (0..settings.store_threads).map(|_| Queue::default());
        let queues = Arc::new(Queues(queues.collect()));
        Ok(Arc::new(Store {
            collector: Collector::new(&db, settings),
            db: Arc::new(db),
            page_cache: match settings.tries_page_cache {
                true => PageCache::probe(&dir.join("CURRENT")),
                false => PageCache::Unusable,
            },
            sets: Sets::new(queues.clone()),
            queues,
            flusher: Flusher::new(settings),
            reclaimer: Reclaimer::new(settings),
            deletions: Deletions::default(),
            memory: Memory { cache: cache.into(), most_bytes: settings.memory_bytes },
            tables,
            unfinished: Mutex::default(),
            bytes_written,
        }))
    }

    /// Keeps the sets that `log` names, for as long as it does. Of the others, it keeps the staged
    /// ones that have a note.
    pub fn follow(self: &Arc<Store>, log: &Log) -> Result<(), StorageError> {
        let Stock { unnamed, deleted } = self.sets.take_stock(&self.db, log)?;
        for (set, note) in unnamed {
            match note {
                Some(note) => self.unfinished.lock().push((set, note)),
                None => self.give_up(set),
            }
        }
        deleted.into_iter().for_each(|sets| self.reclaimer.note(&self.db, sets));
        let store = self.clone();
        log.on_forgotten(Box::new(move |set| store.give_up(set.into())));
        Ok(())
    }

    pub fn take_unfinished(self: &Arc<Store>) -> Vec<(Staged, Vec<u8>)> {
        let reopen = |(cells, note)| (Staged::reopen(cells, self.clone()), note);
        self.unfinished.lock().drain(..).map(reopen).collect()
    }

    pub fn view(self: &Arc<Store>, cells: CellsId) -> Option<CellsView> {
        Some(CellsView::new(self.clone(), self.sets.lease(cells)?))
    }

    pub fn apply_batch(&self, cells: CellsId, apply_batch: ApplyBatch, watcher: Watcher) {
        if let Some(set) = self.sets.lease(cells) {
            self.queues.push(cells, Job::ApplyBatch(set, apply_batch, watcher));
        }
    }

    pub fn freeze(&self, cells: CellsId, then: Box<dyn FnOnce(Frozen) + Send>) {
        if let Some(set) = self.sets.lease(cells) {
            self.queues.push(cells, Job::Freeze(set, then));
        }
    }

    pub fn approximate_bytes(&self, cells: CellsId) -> u64 {
        self.db.approximate_bytes(cells, cells.next())
    }

    fn give_up(&self, set: Unnamed) {
        self.db.space.note_applied(set.id(), Index::MAX);
        self.sets.give_up(set);
    }

    /// Has the whole store compacted.
    pub fn compact(&self) {
        self.reclaimer.note_deleted_cells(Vec::new(), self.sets.unused().prefix().into());
    }

    /// The store's part in a [round of erasure](crate::Disk::erase). RocksDB sees to the tables by
    /// itself, since [`tuning`] limits the age of all but their last level.
    pub fn erase(&self, includes_blobs: bool) -> Result<(), StorageError> {
        if includes_blobs {
            self.collector.sweep_all(&self.db);
        }
        // The manifest names the first and last cell of each table that it has ever had. It is
        // replaced at the next flush once it is over its limit, and a flush needs some write.
        let limit_manifest = |bytes, percent| {
            let limit =
                [("max_manifest_file_size", bytes), ("max_manifest_space_amp_pct", percent)];
            self.db.judge_option(self.db.rocks.set_db_options(&limit))
        };
        if self.db.space.is_within_reserve() {
            return Ok(());
        }
        limit_manifest("1", "0")?;
        let mut batch = WriteBatch::default();
        batch.delete([]);
        self.db.write(&batch)?;
        self.flusher.flush(&self.db)?;
        // The last level keeps old values for a frozen copy. RocksDB rewrites those tables only
        // when a snapshot is released, which never happens to one that a restart has ended.
        drop(self.db.rocks.snapshot());
        limit_manifest("1073741824", "500")
    }

    pub fn sweep_older_than(&self, time: SystemTime) {
        self.collector.sweep_older_than(&self.db, time);
    }

    /// For a caller that waits.
    pub fn flush(&self) -> Result<(), StorageError> {
        self.db.io_priority.urgent_during(|| self.flusher.flush(&self.db))
    }

    /// After a bulk load, a write may wait for seconds on flushes that are advancing. That does not
    /// count: no request waits for the store, and every other replica has the same backlog.
    pub fn stuck_for(&self) -> Duration {
        let waits = self.queues.0.iter().map(|queue| queue.stopwatch.running_for());
        waits.max().unwrap_or_default().min(self.db.write_limit.idle_for())
    }

    pub fn unflushed_bytes(&self) -> u64 {
        self.db.unflushed_bytes()
    }

    /// The write buffers are charged to the cache.
    pub fn memory_bytes(&self) -> usize {
        let number = |name| self.db.property(name) as usize;
        number("rocksdb.block-cache-usage") + number("rocksdb.estimate-table-readers-mem")
    }

    /// Follows the room on the disk, and the store's need of memory.
    pub fn update_bounds(&self) {
        // Otherwise RocksDB's cache is all that a read may use without waiting.
        if self.page_cache != PageCache::Unusable {
            self.memory.fit_to(&self.db);
        }
        self.db.headroom.set(self.db.space.unclaimed_bytes());
    }

    pub fn report(&self, stats: &mut DiskStats) {
        let number = |name| self.db.property(name);
        stats.store_bytes =
            number("rocksdb.total-sst-files-size") + number("rocksdb.total-blob-file-size");
        stats.store_bytes_written = self.bytes_written.load(Ordering::Relaxed);
    }
}

/// A crash may have left half of a new store. The log is empty, so nothing in it counts. The folder
/// stays, since it may be another disk.
fn clear(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
