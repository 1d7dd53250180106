//! Makes what has been stored durable, and tells each replica how far that has got.
//!
//! RocksDB's own log is off, so a write survives a crash only once its write buffer has been
//! flushed. Until then the replica must keep the log entries that it came from.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use onetrip_protocol::ids::Index;
use parking_lot::{Condvar, Mutex};
use rust_rocksdb::FlushOptions;

use super::database::Database;
use super::garbage::Collector;
use super::id::CellsId;
use super::tuning::MANY_NEW_FILES;
use crate::{DiskSettings, StorageError};

/// What became of the apply batch with this index, and so of all before it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Progress {
    /// Reads of the store now see it, but a crash could lose it.
    Stored(Index),
    /// It would survive a crash, so its log entries are no longer needed for recovery.
    Durable(Index),
}

/// Called on the store's threads. It must not block.
pub type Watcher = Arc<dyn Fn(Progress) + Send + Sync>;

/// Starts every flush itself. Then what was stored before a flush began is durable when it ends,
/// and there is no need to follow RocksDB's sequence numbers.
pub struct Flusher {
    unflushed: Mutex<Unflushed>,
    due: Condvar,
    most_bytes: usize,
    flush_after: Duration,
}

#[derive(Default)]
struct Unflushed {
    newest: BTreeMap<CellsId, (Index, Watcher)>,
    bytes: usize,
    /// The next flush is due at this many bytes.
    limit_bytes: usize,
    closed: bool,
}

/// All replicas store the same bytes, so with one limit they would all flush, and slow down, at
/// once.
fn draw_limit(most_bytes: usize) -> usize {
    rand::random_range(most_bytes / 2..=most_bytes)
}

impl Flusher {
    pub fn new(settings: &DiskSettings) -> Flusher {
        let most_bytes = settings.write_buffer_bytes();
        Flusher {
            unflushed: Mutex::new(Unflushed {
                limit_bytes: draw_limit(most_bytes),
                ..Unflushed::default()
            }),
            due: Condvar::new(),
            most_bytes,
            flush_after: settings.flush_after,
        }
    }

    /// Call after the write.
    pub fn note(
        &self,
        db: &Database,
        bytes: usize,
        apply_batch: Option<(CellsId, Index, Watcher)>,
    ) {
        let mut unflushed = self.unflushed.lock();
        unflushed.bytes += bytes;
        if let Some((cells, index, watcher)) = apply_batch {
            let earlier = unflushed.newest.insert(cells, (index, watcher));
            // Only the last index is reported as durable, and it must cover the others.
            assert!(
                earlier.is_none_or(|(earlier, _)| earlier <= index),
                "batches are applied in order"
            );
        }
        if unflushed.bytes >= unflushed.limit_bytes {
            self.due.notify_one();
        }
        if self.is_behind(unflushed.bytes) {
            db.io_priority.set_behind(true);
        }
    }

    /// A flush has taken longer than it takes to fill the next buffer.
    fn is_behind(&self, unflushed_bytes: usize) -> bool {
        unflushed_bytes > self.most_bytes * 5 / 4
    }

    pub fn flush(&self, db: &Database) -> Result<(), StorageError> {
        let newest = {
            let mut unflushed = self.unflushed.lock();
            (unflushed.bytes, unflushed.limit_bytes) = (0, draw_limit(self.most_bytes));
            mem::take(&mut unflushed.newest)
        };
        db.compression.reconsider(|name, value| db.set_option(name, value))?;
        let mut options = FlushOptions::default();
        options.set_wait(true);
        options.set_allow_write_stall(true);
        db.rocks.flush_opt(&options).map_err(|error| db.alarm.raise(error))?;
        newest.into_values().for_each(|(index, watcher)| watcher(Progress::Durable(index)));
        Ok(())
    }

    /// Makes [`Flusher::run`] return.
    pub fn close(&self) {
        self.unflushed.lock().closed = true;
        self.due.notify_one();
    }

    /// Flushes whenever enough has been written or enough time has passed, until it is closed.
    pub fn run(&self, db: &Database, collector: &Collector) -> Result<(), StorageError> {
        loop {
            let mut unflushed = self.unflushed.lock();
            let is_early = |unflushed: &mut Unflushed| {
                unflushed.bytes < unflushed.limit_bytes && !unflushed.closed
            };
            self.due.wait_while_for(&mut unflushed, is_early, self.flush_after);
            if unflushed.closed {
                return Ok(());
            }
            let bytes = unflushed.bytes;
            drop(unflushed);
            let new_files = db.property("rocksdb.num-files-at-level0");
            db.io_priority.set_behind(self.is_behind(bytes) || new_files >= MANY_NEW_FILES);
            if bytes > 0 {
                collector.restore_cutoff(db)?;
                self.flush(db)?;
            }
            collector.reconsider(db)?;
        }
    }
}
