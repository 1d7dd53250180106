//! A new set of cells that is being filled, from a snapshot or for a new replica.

use std::sync::Arc;

use onetrip_protocol::state::STATE_CELL;
use parking_lot::Mutex;
use rust_rocksdb::WriteBatch;

use super::Store;
use super::id::CellsId;
use crate::StorageError;

/// A new set of cells that no replica uses yet. Dropping it deletes them.
pub struct Staged {
    store: Arc<Store>,
    cells: CellsId,
    /// The state cell, until all others are written. RocksDB flushes in the order of writing, so a
    /// store that has lost any of them has lost this one, which every start looks for.
    state: Mutex<Option<Vec<u8>>>,
    kept: bool,
}

impl Staged {
    pub(crate) fn new(store: Arc<Store>) -> Staged {
        Staged { cells: store.allocate(), store, state: Mutex::default(), kept: false }
    }

    /// The name that the cells will keep if a replica installs them.
    pub fn id(&self) -> CellsId {
        self.cells
    }

    /// May wait for compaction. The state cell is held back until [`Staged::make_durable`].
    pub fn write<'a>(
        &self,
        cells: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
    ) -> Result<(), StorageError> {
        let (mut batch, mut key) = (WriteBatch::default(), Vec::new());
        for (cell, value) in cells {
            if cell == STATE_CELL {
                *self.state.lock() = Some(value.to_vec());
            } else {
                self.store.db.compression.note(value);
                batch.put(self.cells.key_in(&mut key, cell), value);
            }
        }
        self.write_batch(&batch)
    }

    /// Call once all cells are written. Blocks until they would survive a power loss.
    pub fn make_durable(&self) -> Result<(), StorageError> {
        self.write_state()?;
        self.store.flush()
    }

    /// For a caller that flushes the store itself.
    pub(crate) fn write_state(&self) -> Result<(), StorageError> {
        let Some(state) = self.state.lock().take() else { return Ok(()) };
        let mut batch = WriteBatch::default();
        batch.put(self.cells.key(STATE_CELL), state);
        self.write_batch(&batch)
    }

    fn write_batch(&self, batch: &WriteBatch) -> Result<(), StorageError> {
        self.store.db.write(batch)?;
        self.store.flusher.note(&self.store.db, batch.size_in_bytes(), None);
        Ok(())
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
