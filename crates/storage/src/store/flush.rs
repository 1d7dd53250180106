//! Makes what has been stored durable, and tells each replica how far that has got.
//!
//! RocksDB's own log is off, so a write survives a crash only once its write buffer has been
//! flushed. Until then the replica must keep the log entries that it came from.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use onetrip_protocol::ids::Index;
use parking_lot::{Condvar, Mutex};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rust_rocksdb::FlushOptions;

use super::database::Database;
use super::debt::Debt;
use super::garbage::Collector;
use super::id::CellsId;
use super::tuning::{FLUSHES_AT_ONCE, MANY_NEW_FILES, MOST_NEW_FILES_WHILE_FILLING, WRITE_BUFFERS};
use crate::space::RECHECK_ROOM;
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
    seed: u64,
    due: Condvar,
    /// Held during a flush. Several at once would use up the write buffers, and stall all writes.
    /// It has the number of the last one that succeeded.
    flushed: Mutex<u64>,
    /// When cells were last staged, for as long as RocksDB is allowed more write buffers for that.
    filled_at: Mutex<Option<Instant>>,
    most_bytes: usize,
    flush_after: Duration,
}

#[derive(Default)]
struct Unflushed {
    newest: BTreeMap<CellsId, (Index, Watcher)>,
    bytes: usize,
    /// The next flush is due at this many bytes.
    limit_bytes: usize,
    /// How many flushes have begun.
    flushes: u64,
    closed: bool,
}

/// All replicas store the same bytes, so with one limit they would all flush, and slow down, at
/// once.
fn draw_limit(most_bytes: usize, seed: u64, flushes: u64) -> usize {
    SmallRng::seed_from_u64(seed.wrapping_add(flushes)).random_range(most_bytes / 2..=most_bytes)
}

fn start_flush(db: &Database, waits: bool) -> Result<(), StorageError> {
    db.compression.reconsider(|name, value| db.set_option(name, value))?;
    let mut options = FlushOptions::default();
    options.set_wait(waits);
    options.set_allow_write_stall(true);
    db.rocks.flush_opt(&options).map_err(|error| db.alarm.raise(error))
}

fn set_write_buffers(db: &Database, count: i32) -> Result<(), StorageError> {
    db.set_option("max_write_buffer_number", &count.to_string())
}

impl Flusher {
    pub fn new(settings: &DiskSettings) -> Flusher {
        let most_bytes = settings.write_buffer_bytes();
        Flusher {
            unflushed: Mutex::new(Unflushed {
                limit_bytes: draw_limit(most_bytes, settings.seed, 0),
                ..Unflushed::default()
            }),
            seed: settings.seed,
            due: Condvar::new(),
            flushed: Mutex::new(0),
            filled_at: Mutex::default(),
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
            db.set_behind(true);
        }
    }

    pub fn would_fill_a_buffer(&self, db: &Database, bytes: usize) -> bool {
        db.unflushed_bytes() as usize + bytes >= self.most_bytes
    }

    /// A flush has taken longer than it takes to fill the next buffer.
    fn is_behind(&self, unflushed_bytes: usize) -> bool {
        unflushed_bytes > self.most_bytes * 5 / 4
    }

    /// Whether more cells may be staged now, without the risk that RocksDB stalls every write.
    ///
    /// A flush has one thread, which writes far less than a disk takes, the more so if it
    /// compresses. So this starts several side by side, each of half a write buffer.
    pub fn make_room_for_staging(&self, db: &Database) -> Result<bool, StorageError> {
        let mut filled_at = self.filled_at.lock();
        if filled_at.replace(Instant::now()).is_none() {
            set_write_buffers(db, WRITE_BUFFERS + FLUSHES_AT_ONCE + 1)?;
        }
        if db.property("rocksdb.cur-size-active-mem-table") < self.most_bytes as u64 / 2 {
            return Ok(true);
        }
        let has_room = db.property("rocksdb.num-immutable-mem-table") < FLUSHES_AT_ONCE as u64
            && db.property("rocksdb.num-files-at-level0") <= MOST_NEW_FILES_WHILE_FILLING;
        if has_room {
            start_flush(db, false)?;
        }
        Ok(has_room)
    }

    pub fn flush(&self, db: &Database) -> Result<(), StorageError> {
        let earlier = self.unflushed.lock().flushes;
        let mut flushed = self.flushed.lock();
        if *flushed > earlier {
            return Ok(());
        }
        while !db.has_room_to_flush(0) && !self.unflushed.lock().closed {
            std::thread::sleep(RECHECK_ROOM);
        }
        let (newest, number) = {
            let mut unflushed = self.unflushed.lock();
            let limit_bytes = draw_limit(self.most_bytes, self.seed, unflushed.flushes + 1);
            (unflushed.bytes, unflushed.limit_bytes) = (0, limit_bytes);
            unflushed.flushes += 1;
            (mem::take(&mut unflushed.newest), unflushed.flushes)
        };
        start_flush(db, true)?;
        newest.into_values().for_each(|(index, watcher)| watcher(Progress::Durable(index)));
        *flushed = number;
        Ok(())
    }

    /// Makes [`Flusher::run`] return.
    pub fn close(&self) {
        self.unflushed.lock().closed = true;
        self.due.notify_one();
    }

    /// Flushes whenever enough has been written or enough time has passed, until it is closed.
    pub fn run(&self, db: &Database, collector: &Collector) -> Result<(), StorageError> {
        let mut debt = Debt::default();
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
            db.set_behind(self.is_behind(bytes) || new_files >= MANY_NEW_FILES);
            debt.review(db, self.most_bytes as u64)?;
            if bytes > 0 {
                self.flush(db)?;
            }
            collector.steer_sweep(db)?;
            let mut filled_at = self.filled_at.lock();
            if filled_at.take_if(|at| at.elapsed() > self.flush_after).is_some() {
                set_write_buffers(db, WRITE_BUFFERS)?;
            }
        }
    }
}
