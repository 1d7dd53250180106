//! A new set of cells that is being filled, from a snapshot or for a new replica.

use std::sync::Arc;

use rust_rocksdb::WriteBatch;

use super::Store;
use super::id::CellsId;
use crate::StorageError;

/// A new set of cells that no replica uses yet. Dropping it deletes them.
pub struct Staged {
    store: Arc<Store>,
    cells: CellsId,
    kept: bool,
}

impl Staged {
    pub(crate) fn new(store: Arc<Store>) -> Staged {
        Staged { cells: store.allocate(), store, kept: false }
    }

    /// The name that the cells will keep if a replica installs them.
    pub fn id(&self) -> CellsId {
        self.cells
    }

    /// May wait for compaction.
    pub fn write<'a>(
        &self,
        cells: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
    ) -> Result<(), StorageError> {
        let (mut batch, mut key) = (WriteBatch::default(), Vec::new());
        for (cell, value) in cells {
            batch.put(self.cells.key_in(&mut key, cell), value);
        }
        self.store.db.write(&batch)?;
        self.store.flusher.note(&self.store.db, batch.size_in_bytes(), None);
        Ok(())
    }

    /// Blocks until all that was written would survive a power loss.
    pub fn make_durable(&self) -> Result<(), StorageError> {
        self.store.flush()
    }

    /// Call when the log is about to name these cells.
    pub fn keep(mut self) -> CellsId {
        self.kept = true;
        self.cells
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        if !self.kept {
            self.store.discard(self.cells);
        }
    }
}
