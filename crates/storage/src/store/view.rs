//! A replica's reads of its cells.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::Cells;
use onetrip_protocol::replica;
use rust_rocksdb::{Error, ErrorKind, ReadOptions, ReadTier};

use super::page_cache::PageCache;
use super::{CellsId, PREFIX_BYTES, Store};

/// The newest stored cells. Disk reads are off until they are allowed.
pub struct CellsView {
    store: Arc<Store>,
    cells: CellsId,
    from_disk: ReadOptions,
    from_memory: ReadOptions,
    disk_allowed: Cell<bool>,
    missed: Cell<bool>,
    page_cache: PageCache,
    key: RefCell<Vec<u8>>,
}

impl CellsView {
    pub(crate) fn new(store: Arc<Store>, cells: CellsId) -> CellsView {
        CellsView {
            page_cache: PageCache::new(store.tries_page_cache),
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

    fn scan_with(
        &self,
        from: &[u8],
        until: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
        disk_allowed: bool,
    ) {
        let mut options = read_options(disk_allowed);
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
        let mut key = self.key.borrow_mut();
        let key = self.cells.key_in(&mut key, cell);
        let found = self.store.db.get_pinned_opt(key, options).or_else(|error| {
            let read = || self.store.db.get_pinned_opt(key, &self.from_disk);
            let is_miss = error.kind() == ErrorKind::Incomplete;
            is_miss.then(|| self.page_cache.try_read(read)).flatten().unwrap_or(Err(error))
        });
        match found {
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
        if self.page_cache.try_read(|| self.scan_with(from, until, visit, true)).is_none() {
            self.scan_with(from, until, visit, self.disk_allowed.get());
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
