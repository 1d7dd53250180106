//! A new set of cells that is being filled, from a snapshot or for a new replica.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use onetrip_protocol::state::STATE_CELL;
use parking_lot::Mutex;
use rust_rocksdb::WriteBatch;

use super::Store;
use super::id::CellsId;
use crate::StorageError;

/// The filler's note, which sorts before every real cell. Only unfinished cells have one.
pub(super) const NOTE_CELL: &[u8] = b"";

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
        Staged::reopen(store.allocate(), store)
    }

    pub(super) fn reopen(cells: CellsId, store: Arc<Store>) -> Staged {
        store.db.write_limit.note_filling(1);
        Staged { cells, store, state: Mutex::default(), kept: false }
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

    /// Call between writes. It blocks while flushes or compactions are behind, since RocksDB would
    /// soon stall every write, also those of the replicas that serve clients.
    pub fn wait_for_room(&self) -> Result<(), StorageError> {
        let Store { db, flusher, .. } = &*self.store;
        while !flusher.make_room_for_staging(db)? {
            db.alarm.check()?;
            std::thread::sleep(Duration::from_millis(5));
        }
        Ok(())
    }

    /// Deletes these cells.
    pub fn delete<'a>(
        &self,
        cells: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<(), StorageError> {
        let (mut batch, mut key) = (WriteBatch::default(), Vec::new());
        cells.into_iter().for_each(|cell| batch.delete(self.cells.key_in(&mut key, cell)));
        self.write_batch(&batch)
    }

    /// Deletes every cell outside `names`.
    pub fn retain(&self, names: Range<&[u8]>) -> Result<(), StorageError> {
        *self.state.lock() = None;
        let mut batch = WriteBatch::default();
        batch.delete_range(self.cells.key(&[0]), self.cells.key(names.start));
        batch.delete_range(self.cells.key(names.end), self.cells.next().key(&[]));
        self.write_batch(&batch)
    }

    /// With a note, the cells outlive a crash, and [`Disk::take_unfinished`](crate::Disk) returns
    /// them. They then have all that was written before the note which it returns, and perhaps
    /// more.
    pub fn set_note(&self, note: &[u8]) -> Result<(), StorageError> {
        self.write([(NOTE_CELL, note)])
    }

    /// Call once all cells are written. Blocks until they would survive a power loss. The note is
    /// deleted.
    pub fn make_durable(&self) -> Result<(), StorageError> {
        self.write_state()?;
        self.store.flush()
    }

    /// For a caller that flushes the store itself.
    pub(crate) fn write_state(&self) -> Result<(), StorageError> {
        let Some(state) = self.state.lock().take() else { return Ok(()) };
        let mut batch = WriteBatch::default();
        batch.delete(self.cells.key(NOTE_CELL));
        batch.put(self.cells.key(STATE_CELL), state);
        self.write_batch(&batch)
    }

    fn write_batch(&self, batch: &WriteBatch) -> Result<(), StorageError> {
        self.store.db.write(batch)?;
        // No log waits for these cells, so their size must not make a flush urgent.
        self.store.flusher.note(&self.store.db, 1, None);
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
        self.store.db.write_limit.note_filling(-1);
        if !self.kept {
            self.store.discard(self.cells);
        }
    }
}
