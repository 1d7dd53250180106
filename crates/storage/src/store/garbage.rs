//! Decides when compactions copy live values out of old blob files.
//!
//! That frees the space of overwritten values, but was a fifth of all that a busy node wrote, and the longer
//! it waits the less is left to copy. So a store lets some garbage lie, and only then collects.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use super::Store;
use crate::{DiskSettings, StorageError};

pub struct Collector {
    tolerated_bytes: u64,
    is_collecting: AtomicBool,
}

impl Collector {
    /// The store opens with collection off.
    pub fn new(settings: &DiskSettings) -> Collector {
        Collector { tolerated_bytes: 8 * settings.write_buffer_bytes() as u64, is_collecting: false.into() }
    }

    /// Call now and then. Garbage comes to light only in compactions.
    pub fn reconsider(&self, store: &Store) -> Result<(), StorageError> {
        let should = store.property("rocksdb.live-blob-file-garbage-size") > self.tolerated_bytes;
        if self.is_collecting.swap(should, Relaxed) != should {
            let option = [("enable_blob_garbage_collection", if should { "true" } else { "false" })];
            store.db.set_options(&option).map_err(|error| store.alarm.raise(error))?;
        }
        Ok(())
    }
}
