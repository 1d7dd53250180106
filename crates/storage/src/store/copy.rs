//! The two ends of copying a whole set of cells: for snapshots, digests and backups.

use std::mem;
use std::sync::Arc;

use rust_rocksdb::{ReadOptions, Snapshot, WriteBatch};

use super::{CellsId, PREFIX_BYTES, Store};
use crate::StorageError;

/// One set of cells as of one moment. It holds on to disk space, but not to memory.
pub struct Frozen {
    /// Borrows from `store`, so it comes first and is dropped first.
    snapshot: Snapshot<'static>,
    store: Arc<Store>,
    cells: CellsId,
}

impl Frozen {
    pub(super) fn new(store: Arc<Store>, cells: CellsId) -> Frozen {
        // SAFETY: the database lives behind the `Arc` kept beside the snapshot, so it neither moves nor
        // closes first, and the snapshot is never handed out.
        let snapshot = unsafe { mem::transmute::<Snapshot<'_>, Snapshot<'static>>(store.db.snapshot()) };
        Frozen { snapshot, store, cells }
    }

    pub fn get(&self, cell: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        self.snapshot.get(self.cells.key(cell)).map_err(|error| self.store.alarm.raise(error))
    }

    /// Visits about `max_bytes` of cells in order from `from` on, and says where to go on from, if
    /// anywhere. Reading in pieces lets go of write buffers that were flushed meanwhile.
    pub fn read(
        &self,
        from: &[u8],
        max_bytes: usize,
        mut visit: impl FnMut(&[u8], &[u8]),
    ) -> Result<Option<Vec<u8>>, StorageError> {
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        options.set_iterate_upper_bound(self.cells.next().prefix());
        let mut cursor = self.snapshot.raw_iterator_opt(options);
        cursor.seek(self.cells.key(from));
        let mut bytes = 0;
        while let Some((key, value)) = cursor.item() {
            if bytes >= max_bytes {
                return Ok(Some(key[PREFIX_BYTES..].to_vec()));
            }
            bytes += key.len() + value.len();
            visit(&key[PREFIX_BYTES..], value);
            cursor.next();
        }
        cursor.status().map_err(|error| self.store.alarm.raise(error))?;
        Ok(None)
    }

    /// Good enough for a progress bar.
    pub fn approximate_bytes(&self) -> u64 {
        self.store.approximate_bytes(self.cells, self.cells.next())
    }
}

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
        self.store.write(&batch)?;
        self.store.flusher.note(&self.store, batch.size_in_bytes(), None);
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
