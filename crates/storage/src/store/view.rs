//! A replica's reads of its cells.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::Cells;
use onetrip_protocol::replica;
use rust_rocksdb::{Error, ErrorKind, ReadOptions, ReadTier};

use super::{CellsId, PREFIX_BYTES, Store};

/// The newest stored cells. Disk reads are off until they are allowed.
pub struct CellsView {
    store: Arc<Store>,
    cells: CellsId,
    from_disk: ReadOptions,
    from_memory: ReadOptions,
    disk_allowed: Cell<bool>,
    missed: Cell<bool>,
    key: RefCell<Vec<u8>>,
}

impl CellsView {
    pub(crate) fn new(store: Arc<Store>, cells: CellsId) -> CellsView {
        CellsView {
            store,
            cells,
            from_disk: read_options(true),
            from_memory: read_options(false),
            disk_allowed: Cell::new(false),
            missed: Cell::new(false),
            key: RefCell::default(),
        }
    }

    pub fn id(&self) -> CellsId {
        self.cells
    }

    /// A failed read must never pass for an absent cell: the replica would log the wrong effects.
    fn note_failure(&self, error: Error) {
        if error.kind() == ErrorKind::Incomplete && !self.disk_allowed.get() {
            self.missed.set(true);
        } else {
            self.store.alarm.halt(error);
        }
    }
}

fn read_options(disk_allowed: bool) -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_read_tier(if disk_allowed { ReadTier::All } else { ReadTier::BlockCache });
    options
}

impl Cells for CellsView {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        let options = if self.disk_allowed.get() { &self.from_disk } else { &self.from_memory };
        match self.store.db.get_pinned_opt(self.cells.key_in(&mut self.key.borrow_mut(), cell), options) {
            Ok(value) => value.map(|value| Bytes::copy_from_slice(&value)),
            Err(error) => {
                self.note_failure(error);
                None
            }
        }
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        if from >= until {
            return;
        }
        let mut options = read_options(self.disk_allowed.get());
        options.set_iterate_upper_bound(self.cells.key(until));
        let mut cursor = self.store.db.raw_iterator_opt(options);
        cursor.seek(self.cells.key(from));
        while let Some((key, value)) = cursor.item() {
            if !visit(&key[PREFIX_BYTES..], value) {
                return;
            }
            cursor.next();
        }
        if let Err(error) = cursor.status() {
            self.note_failure(error);
        }
    }
}

impl replica::Store for CellsView {
    fn allow_disk_reads(&self, allow: bool) {
        self.disk_allowed.set(allow);
    }

    fn take_missed(&self) -> bool {
        self.missed.take()
    }
}
