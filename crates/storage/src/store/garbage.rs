//! Decides when compactions copy live values out of old blob files.
//!
//! That frees the space of overwritten values, but was a fifth of all that a busy node wrote, and
//! the longer it waits the less is left to copy. So a store lets some garbage lie, and only then
//! collects.
//!
//! RocksDB collects from the oldest files only, as far as an *age cutoff*, and starts a compaction
//! for that only if those files have enough garbage. Overwritten values do lie in the oldest files.
//! Discarded cells may lie in any, and on a quiet store clean files before them would keep them for
//! ever. So after a discard the cutoff is raised step by step, whenever RocksDB has nothing to do.
//!
//! Each flush makes a blob file, however small, and each file is kept open. So once there are too
//! many, values are copied out of the oldest though they have no garbage, which merges them.

use parking_lot::Mutex;

use super::database::Database;
use super::tuning::GARBAGE_WORTH_A_COMPACTION;
use crate::{DiskSettings, StorageError};

/// RocksDB's default cutoff is a quarter of the files.
const USUAL_QUARTERS: u8 = 1;
const ALL_QUARTERS: u8 = 4;

/// One blob file for this much is never too many. Merged ones are up to four times as large.
const BYTES_PER_FILE: u64 = 64 << 20;
/// Merging goes table by table and a quarter at a time, so it leaves about four for each table.
const FILES_PER_TABLE: u64 = 8;
const LEVELS: u32 = 7;

pub struct Collector {
    tolerated_bytes: u64,
    spare_files: u64,
    state: Mutex<State>,
}

struct State {
    is_collecting: bool,
    is_merging: bool,
    /// Cells were discarded, and no cutoff has yet taken in all the files.
    seeks_discarded: bool,
    /// The age cutoff, in quarters of the files.
    quarters: u8,
}

impl Collector {
    /// The store opens with collection off.
    pub fn new(settings: &DiskSettings) -> Collector {
        let state = State {
            is_collecting: false,
            is_merging: false,
            seeks_discarded: false,
            quarters: USUAL_QUARTERS,
        };
        Collector {
            tolerated_bytes: 8 * settings.write_buffer_bytes() as u64,
            spare_files: settings.spare_blob_files,
            state: state.into(),
        }
    }

    /// Call now and then. Garbage comes to light only in compactions.
    pub fn reconsider(&self, db: &Database) -> Result<(), StorageError> {
        let should = db.property("rocksdb.live-blob-file-garbage-size") > self.tolerated_bytes;
        self.switch(db, Some(should))
    }

    /// Call about once a second, since merging does not end by itself. Collecting does, and goes on
    /// until then.
    pub fn reconsider_merging(&self, db: &Database) -> Result<(), StorageError> {
        self.switch(db, None)
    }

    fn switch(&self, db: &Database, should_collect: Option<bool>) -> Result<(), StorageError> {
        let mut state = self.state.lock();
        let was_on = state.is_collecting || state.is_merging;
        state.is_collecting = should_collect.unwrap_or(state.is_collecting);
        let most_files = self.most_files(db) * if state.is_merging { 3 } else { 4 } / 4;
        let should_merge = db.property("rocksdb.num-blob-files") > most_files;
        if std::mem::replace(&mut state.is_merging, should_merge) != should_merge {
            let share = if should_merge { 0.0 } else { GARBAGE_WORTH_A_COMPACTION };
            db.set_option("blob_garbage_collection_force_threshold", &share.to_string())?;
        }
        let is_on = state.is_collecting || state.is_merging;
        if is_on != was_on {
            db.set_option("enable_blob_garbage_collection", &is_on.to_string())?;
        }
        Ok(())
    }

    fn most_files(&self, db: &Database) -> u64 {
        let at_level = |level| db.property(&format!("rocksdb.num-files-at-level{level}"));
        self.spare_files
            + db.property("rocksdb.live-blob-file-size") / BYTES_PER_FILE
            + (0..LEVELS).map(at_level).sum::<u64>() * FILES_PER_TABLE
    }

    /// Call once discarded cells have been compacted, which makes garbage of their values.
    pub fn note_discarded(&self, db: &Database) -> Result<(), StorageError> {
        self.state.lock().seeks_discarded = true;
        self.reconsider(db)
    }

    /// Call about once a second.
    pub fn raise_cutoff_if_stuck(&self, db: &Database) -> Result<(), StorageError> {
        let mut state = self.state.lock();
        let is_compacting = || {
            db.property("rocksdb.compaction-pending") > 0
                || db.property("rocksdb.num-running-compactions") > 0
        };
        if !state.seeks_discarded || state.is_collecting && is_compacting() {
            return Ok(());
        }
        state.seeks_discarded = state.is_collecting && state.quarters < ALL_QUARTERS;
        let quarters = if state.seeks_discarded { state.quarters + 1 } else { USUAL_QUARTERS };
        state.set_cutoff(db, quarters)
    }

    /// Call before a flush. The compactions that it brings on would copy every value within the
    /// cutoff, however little garbage lies beside it.
    pub fn restore_cutoff(&self, db: &Database) -> Result<(), StorageError> {
        self.state.lock().set_cutoff(db, USUAL_QUARTERS)
    }
}

impl State {
    fn set_cutoff(&mut self, db: &Database, quarters: u8) -> Result<(), StorageError> {
        if std::mem::replace(&mut self.quarters, quarters) == quarters {
            return Ok(());
        }
        let cutoff = f64::from(quarters) / f64::from(ALL_QUARTERS);
        db.set_option("blob_garbage_collection_age_cutoff", &cutoff.to_string())
    }
}
