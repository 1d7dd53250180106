//! Reads a whole set of cells as of one moment, for snapshots, digests and backups.

use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::Cells;
use parking_lot::Mutex;
use rust_rocksdb::{ReadOptions, Snapshot};

use super::database::Database;
use super::id::{CellsId, PREFIX_BYTES};
use super::read_ahead::ReadAhead;
use super::sets::Lease;
use crate::StorageError;

/// One set of cells as of one moment. It holds on to disk space, but not to memory.
pub struct Frozen {
    /// Borrows from `db`, so it comes first and is dropped first.
    snapshot: Snapshot<'static>,
    db: Arc<Database>,
    cells: CellsId,
    read_ahead: Mutex<ReadAhead>,
    /// A snapshot of RocksDB does not keep tables from being deleted.
    _lease: Lease,
}

impl Frozen {
    pub(super) fn new(db: Arc<Database>, lease: Lease) -> Frozen {
        // SAFETY: the database lives behind the `Arc` kept beside the snapshot, so it neither moves
        // nor closes first, and the snapshot is never handed out.
        let snapshot =
            unsafe { mem::transmute::<Snapshot<'_>, Snapshot<'static>>(db.rocks.snapshot()) };
        Frozen { snapshot, db, cells: lease.id, read_ahead: Mutex::default(), _lease: lease }
    }

    /// Takes the place of an `earlier` moment of the same cells in the middle of a walk.
    pub fn replace(self, earlier: &mut Frozen) {
        mem::swap(&mut *self.read_ahead.lock(), earlier.read_ahead.get_mut());
        *earlier = self;
    }

    /// The value of one cell. It may wait for the disk.
    pub fn get(&self, cell: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        self.snapshot.get(self.cells.key(cell)).map_err(|error| self.db.alarm.raise(error))
    }

    /// Visits about `max_bytes` of cells in order from `from` on, and says where to go on from, if
    /// anywhere. Reading in pieces lets go of write buffers that were flushed meanwhile. Each
    /// piece costs a seek, so a long walk should take about a megabyte at a time.
    pub fn read(
        &self,
        from: &[u8],
        max_bytes: usize,
        visit: impl FnMut(&[u8], &[u8]),
    ) -> Result<Option<Vec<u8>>, StorageError> {
        self.read_ahead.lock().during(|| self.read_piece(from, max_bytes, visit))
    }

    fn read_piece(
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
        cursor.status().map_err(|error| self.db.alarm.raise(error))?;
        Ok(None)
    }

    /// Good enough for a progress bar.
    pub fn approximate_bytes(&self) -> u64 {
        self.db.approximate_bytes(self.cells, self.cells.next())
    }

    /// The same, for the cells from `cell` on.
    pub fn approximate_bytes_from(&self, cell: &[u8]) -> u64 {
        self.db.approximate_bytes_between(&self.cells.key(cell), &self.cells.next().prefix())
    }
}

/// For commands, which may then wait for the disk. A failed read stops the node, since it must
/// never pass for an absent cell.
impl Cells for Frozen {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        let found = self.snapshot.get(self.cells.key(cell));
        found.unwrap_or_else(|error| self.db.alarm.halt(error)).map(Bytes::from)
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        if from >= until {
            return;
        }
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound(self.cells.key(until));
        let mut cursor = self.snapshot.raw_iterator_opt(options);
        cursor.seek(self.cells.key(from));
        while cursor.item().is_some_and(|(key, value)| visit(&key[PREFIX_BYTES..], value)) {
            cursor.next();
        }
        cursor.status().unwrap_or_else(|error| self.db.alarm.halt(error))
    }
}
