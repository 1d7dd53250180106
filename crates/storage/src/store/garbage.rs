//! Decides when compactions copy live values out of old blob files.
//!
//! That frees the space of overwritten values, but was a fifth of all that a busy node wrote, and
//! the longer it waits the less is left to copy. So a store lets some garbage lie, and only then
//! collects.

use parking_lot::Mutex;

use super::database::Database;
use crate::{DiskSettings, StorageError};

pub struct Collector {
    tolerated_bytes: u64,
    is_collecting: Mutex<bool>,
}

impl Collector {
    /// The store opens with collection off.
    pub fn new(settings: &DiskSettings) -> Collector {
        Collector {
            tolerated_bytes: 8 * settings.write_buffer_bytes() as u64,
            is_collecting: false.into(),
        }
    }

    /// Call now and then. Garbage comes to light only in compactions.
    pub fn reconsider(&self, db: &Database) -> Result<(), StorageError> {
        let mut is_collecting = self.is_collecting.lock();
        let should = db.property("rocksdb.live-blob-file-garbage-size") > self.tolerated_bytes;
        if std::mem::replace(&mut *is_collecting, should) != should {
            let option =
                [("enable_blob_garbage_collection", if should { "true" } else { "false" })];
            db.rocks.set_options(&option).map_err(|error| db.alarm.raise(error))?;
        }
        Ok(())
    }
}
