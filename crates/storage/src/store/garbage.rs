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

use parking_lot::Mutex;

use super::database::Database;
use crate::{DiskSettings, StorageError};

/// RocksDB's default cutoff is a quarter of the files.
const USUAL_QUARTERS: u8 = 1;
const ALL_QUARTERS: u8 = 4;

pub struct Collector {
    tolerated_bytes: u64,
    state: Mutex<State>,
}

struct State {
    is_collecting: bool,
    /// Cells were discarded, and no cutoff has yet taken in all the files.
    seeks_discarded: bool,
    /// The age cutoff, in quarters of the files.
    quarters: u8,
}

impl Collector {
    /// The store opens with collection off.
    pub fn new(settings: &DiskSettings) -> Collector {
        let state =
            State { is_collecting: false, seeks_discarded: false, quarters: USUAL_QUARTERS };
        Collector { tolerated_bytes: 8 * settings.write_buffer_bytes() as u64, state: state.into() }
    }

    /// Call now and then. Garbage comes to light only in compactions.
    pub fn reconsider(&self, db: &Database) -> Result<(), StorageError> {
        let mut state = self.state.lock();
        let should = db.property("rocksdb.live-blob-file-garbage-size") > self.tolerated_bytes;
        if std::mem::replace(&mut state.is_collecting, should) != should {
            db.set_option("enable_blob_garbage_collection", &should.to_string())?;
        }
        Ok(())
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
