//! A new set of cells that is being filled, from a snapshot or for a new replica.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onetrip_protocol::state::STATE_CELL;
use parking_lot::Mutex;
use rust_rocksdb::WriteBatch;

use super::Store;
use super::id::CellsId;
use super::sets::{Kept, Lease, Unnamed};
use super::tables::Table;
use super::tuning::MIN_BLOB_BYTES;
use super::view::CellsView;
use crate::StorageError;

/// The filler's note, which sorts before every real cell. Only unfinished cells have one.
pub(super) const NOTE_CELL: &[u8] = b"";

/// A new set of cells that no replica uses yet. Dropping it deletes them.
pub struct Staged {
    store: Arc<Store>,
    cells: CellsId,
    lease: Lease,
    /// `None` once they are kept.
    unnamed: Option<Unnamed>,
    /// The state cell, until all others are written. RocksDB flushes in the order of writing, so a
    /// store that has lost any of them has lost this one, which every start looks for.
    state: Mutex<Option<Vec<u8>>>,
    writing: Mutex<Writing>,
}

/// What has yet to reach the store.
#[derive(Default)]
struct Writing {
    table: Option<Table>,
    /// Other writes wait here while a table is open, since they may change its cells or vouch for
    /// them.
    batch: WriteBatch,
    /// What the cells are [known by](super::loss) once `batch` is written, if that sets it.
    landmark: Option<&'static [u8]>,
    appended_bytes: usize,
    /// A table was lost, so the cells will never be whole.
    is_broken: bool,
}

impl Staged {
    pub(crate) fn new(store: Arc<Store>) -> Staged {
        Staged::reopen(store.sets.allocate(), store)
    }

    pub(super) fn reopen(unnamed: Unnamed, store: Arc<Store>) -> Staged {
        store.db.write_limit.note_filling(1);
        let lease = store.sets.lease(unnamed.id()).expect("only its owner gives a set up");
        let (state, writing) = Default::default();
        Staged { cells: lease.id, lease, unnamed: Some(unnamed), store, state, writing }
    }

    /// It sees what is [settled](Staged::settle).
    pub fn view(&self) -> CellsView {
        CellsView::new(self.store.clone(), self.lease.clone())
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
        self.change(|Writing { batch, .. }| {
            let mut key = Vec::new();
            for (cell, value) in cells {
                if cell == STATE_CELL {
                    *self.state.lock() = Some(value.to_vec());
                } else {
                    self.store.db.compression.note(value);
                    batch.put(self.cells.key_in(&mut key, cell), value);
                }
            }
            Ok(())
        })
    }

    /// As [`Staged::write`], but far cheaper. The cells must come in order, and after all that were
    /// written or deleted since the last [`Staged::retain`].
    pub fn append(&self, cells: &[(&[u8], &[u8])]) -> Result<(), StorageError> {
        self.change(|Writing { table, batch, appended_bytes, .. }| {
            let tables = self.store.tables.as_ref();
            let tables = tables.filter(|tables| *appended_bytes >= tables.least_bytes());
            let mut key = Vec::new();
            for &(cell, value) in cells {
                *appended_bytes += cell.len() + value.len();
                let key = self.cells.key_in(&mut key, cell);
                match tables.filter(|_| value.len() < MIN_BLOB_BYTES) {
                    Some(tables) => match table {
                        Some(table) => table.put(key, value)?,
                        None => table.insert(tables.begin()?).put(key, value)?,
                    },
                    None => {
                        self.store.db.compression.note(value);
                        batch.put(key, value);
                    }
                }
            }
            tables.zip(table.as_mut()).into_iter().for_each(|(tables, table)| tables.pace(table));
            Ok(())
        })
    }

    /// Lets views see all that has been written.
    pub fn settle(&self) -> Result<(), StorageError> {
        self.change(|writing| self.close_table(writing))
    }

    /// If so, all writes fail, and the cells are of no use.
    pub fn is_broken(&self) -> bool {
        self.writing.lock().is_broken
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
        self.change(|Writing { batch, .. }| {
            let mut key = Vec::new();
            cells.into_iter().for_each(|cell| batch.delete(self.cells.key_in(&mut key, cell)));
            Ok(())
        })
    }

    /// Deletes every cell outside `names`.
    pub fn retain(&self, names: Range<&[u8]>) -> Result<(), StorageError> {
        *self.state.lock() = None;
        self.settle()?;
        let (end, next_set) = (self.cells.key(names.end), self.cells.next().key(&[]));
        let mut beyond = self.store.db.rocks.raw_iterator();
        beyond.seek(&end);
        beyond.status().map_err(|error| self.store.db.alarm.raise(error))?;
        self.change(|Writing { batch, .. }| {
            batch.delete_range(self.cells.key(&[0]), self.cells.key(names.start));
            // A needless tombstone would keep the next tables out of the last level.
            if beyond.key().is_some_and(|key| *key < *next_set) {
                batch.delete_range(end, next_set);
            }
            Ok(())
        })
    }

    /// With a note, the cells outlive a crash, and [`Disk::take_unfinished`](crate::Disk) returns
    /// them. They then have all that was written before the note which it returns, and perhaps
    /// more.
    pub fn set_note(&self, note: &[u8]) -> Result<(), StorageError> {
        self.change(|Writing { batch, landmark, .. }| {
            batch.put(self.cells.key(NOTE_CELL), note);
            *landmark = Some(NOTE_CELL);
            Ok(())
        })
    }

    /// Call once all cells are written. Blocks until they would survive a power loss. The note is
    /// deleted.
    pub fn make_durable(&self) -> Result<(), StorageError> {
        self.write_state()?;
        self.store.flush()
    }

    /// For a caller that flushes the store itself.
    pub(crate) fn write_state(&self) -> Result<(), StorageError> {
        self.settle()?;
        let Some(state) = self.state.lock().take() else { return Ok(()) };
        self.change(|Writing { batch, landmark, .. }| {
            batch.delete(self.cells.key(NOTE_CELL));
            batch.put(self.cells.key(STATE_CELL), state);
            *landmark = Some(STATE_CELL);
            Ok(())
        })
    }

    /// Makes a change to what is being written, and hands the store whatever is due.
    fn change(
        &self,
        change: impl FnOnce(&mut Writing) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let writing = &mut *self.writing.lock();
        if std::mem::replace(&mut writing.is_broken, true) {
            let lost = io::Error::other("an earlier write has failed");
            return Err(StorageError::io("filling a replica", &lost));
        }
        change(writing)?;
        if let Some((tables, table)) = self.store.tables.as_ref().zip(writing.table.as_ref())
            && tables.is_due(table, writing.batch.size_in_bytes())
        {
            self.close_table(writing)?;
        }
        if writing.table.is_none() && !writing.batch.is_empty() {
            let landmark = writing.landmark.take();
            if landmark.is_some() {
                self.lease.check(&self.store.db)?;
                self.lease.guard.expect(None);
            }
            self.store.db.write(&std::mem::take(&mut writing.batch))?;
            landmark.inspect(|cell| self.lease.guard.expect(Some(cell)));
            // No log waits for these cells, so their size must not make a flush urgent.
            self.store.flusher.note(&self.store.db, 1, None);
        }
        writing.is_broken = false;
        Ok(())
    }

    fn close_table(&self, writing: &mut Writing) -> Result<(), StorageError> {
        if let Some((tables, table)) = self.store.tables.as_ref().zip(writing.table.take()) {
            self.store.bytes_written.fetch_add(tables.add(&self.store.db, table)?, Relaxed);
        }
        Ok(())
    }

    /// Call when the log is about to name these cells.
    pub fn keep(mut self) -> Kept {
        self.unnamed.take().expect("this is the only taker").keep()
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        self.store.db.write_limit.note_filling(-1);
        self.unnamed.take().into_iter().for_each(|it| self.store.give_up(it));
    }
}
