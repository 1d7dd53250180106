//! A replica's reads of its cells.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::{Cells, VisitOrPause};
use onetrip_protocol::replica;
use rust_rocksdb::{Error, ErrorKind, ReadOptions, ReadTier};

use super::Store;
use super::id::{CellsId, PREFIX_BYTES, is_within_a_tag};
use super::loss;
use super::page_cache::{self, PageCache};
use super::resumable::{self, Stopped};
use super::sets::Lease;
use super::whole_tag::WholeTag;
use crate::StorageError;

/// A walk that passes this many in a row, which takes a few milliseconds, has its range compacted.
const MANY_DELETED_CELLS: u64 = 16_384;

/// The newest stored cells, which stay for as long as this does. Disk reads are off until they are
/// allowed.
pub struct CellsView {
    store: Arc<Store>,
    cells: CellsId,
    lease: Lease,
    from_disk: ReadOptions,
    from_memory: ReadOptions,
    disk_allowed: Cell<bool>,
    missed: Cell<bool>,
    /// The thread's count of refused reads when the present read began.
    refusals: Cell<u64>,
    key: RefCell<Vec<u8>>,
    whole_tag: RefCell<WholeTag>,
}

impl CellsView {
    pub(super) fn new(store: Arc<Store>, lease: Lease) -> CellsView {
        CellsView {
            refusals: Cell::new(0),
            store,
            cells: lease.id,
            lease,
            from_disk: read_options(true),
            from_memory: read_options(false),
            disk_allowed: Cell::new(false),
            missed: Cell::new(false),
            key: RefCell::default(),
            whole_tag: RefCell::default(),
        }
    }

    /// The cells that it reads.
    pub fn id(&self) -> CellsId {
        self.cells
    }

    /// A new view of the same cells, for another thread.
    pub fn another(&self) -> CellsView {
        CellsView::new(self.store.clone(), self.lease.clone())
    }

    /// Runs `read`, in which a block that must come from the disk brings its neighbours along. A
    /// player's cells lie in a few blocks, and the others will probably be wanted next.
    pub fn with_neighbours<T>(&self, read: impl FnOnce() -> T) -> T {
        page_cache::with_neighbours(read)
    }

    /// Calls `read` with whether RocksDB may read its files. Unless disk reads are allowed, that is
    /// a miss as soon as it would wait, whatever RocksDB then makes of the failure.
    fn read<T>(&self, read: impl FnOnce(bool) -> T) -> T {
        let read = |from_files| {
            let result = read(from_files);
            self.check_for_loss(from_files);
            result
        };
        if self.disk_allowed.get() {
            return read(true);
        }
        let (cache, before) = (self.store.page_cache, page_cache::refusals());
        let outer = self.refusals.replace(before);
        let result = cache.without_waiting(|| read(cache != PageCache::Unusable));
        self.missed.set(self.missed.get() || page_cache::refusals() != before);
        self.refusals.set(outer);
        result
    }

    /// Only a read that may wait is sure enough of a [loss] to halt. Any other counts as a miss.
    fn check_for_loss(&self, from_files: bool) {
        let db = &self.store.db;
        let finds = |cell: &[u8]| {
            let found = db.rocks.get_pinned_opt(self.cells.key(cell), self.options(from_files));
            found.map_err(|error| self.note_failure(error)).is_ok_and(|value| value.is_some())
        };
        match self.lease.guard.vouches(&db.removals, finds) {
            true => {}
            false if self.disk_allowed.get() => db.alarm.halt(loss::lost()),
            false => self.missed.set(true),
        }
    }

    fn options(&self, from_files: bool) -> &ReadOptions {
        if from_files { &self.from_disk } else { &self.from_memory }
    }

    fn was_refused(&self) -> bool {
        !self.disk_allowed.get() && page_cache::refusals() != self.refusals.get()
    }

    fn scan_with(
        &self,
        from: &[u8],
        until: &[u8],
        wants_values: bool,
        visit: VisitOrPause,
        from_files: bool,
    ) {
        if from >= until {
            return;
        }
        let (mut start, until) = (self.cells.key(from), self.cells.key(until));
        // RocksDB can only say that it has passed many deleted cells by giving up, so we then go on
        // without a limit.
        for limit in [MANY_DELETED_CELLS, 0] {
            let mut options = read_options(from_files);
            options.set_iterate_upper_bound(&until[..]);
            options.set_prefix_same_as_start(is_within_a_tag(&start, &until));
            options.set_allow_unprepared_value(!wants_values);
            options.set_max_skippable_internal_keys(limit);
            let mut cursor = self.store.db.rocks.raw_iterator_opt(options);
            cursor.seek(&start);
            while let Some(key) = cursor.key() {
                let value = wants_values.then(|| cursor.value()).flatten().unwrap_or_default();
                if !visit(&key[PREFIX_BYTES..], Some(value)) {
                    return;
                }
                // The least name after this one.
                start.clear();
                start.extend_from_slice(key);
                start.push(0);
                cursor.next();
            }
            match cursor.status() {
                Ok(()) => return,
                Err(error) if error.as_ref().contains(resumable::TOO_MANY_SKIPPED) => {
                    self.store.reclaimer.note_deleted_cells(self.cells.key(from), until.clone());
                }
                Err(error) => return self.note_failure(error),
            }
        }
        unreachable!("a walk without a limit does not give up");
    }

    /// A failed read must never pass for an absent cell: the replica would log the wrong effects.
    fn note_failure(&self, error: Error) {
        if error.kind() == ErrorKind::Incomplete && !self.disk_allowed.get() || self.was_refused() {
            self.missed.set(true);
        } else {
            self.store.db.alarm.halt(error);
        }
    }
}

fn read_options(from_files: bool) -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_read_tier(if from_files { ReadTier::All } else { ReadTier::BlockCache });
    options
}

impl Cells for CellsView {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        // After a miss the caller throws its outcome away, so further reads would be wasted.
        if self.missed.get() && !self.disk_allowed.get() {
            return None;
        }
        let mut key = self.key.borrow_mut();
        let key = self.cells.key_in(&mut key, cell);
        self.read(|from_files| {
            let (rocks, whole_tag) = (&self.store.db.rocks, &mut self.whole_tag.borrow_mut());
            if let Some(known) = whole_tag.get(rocks, key, || read_options(from_files)) {
                return known;
            }
            let found = rocks
                .get_pinned_opt(key, self.options(from_files))
                .map_err(|it| self.note_failure(it));
            found.ok()?.map(|value| Bytes::copy_from_slice(&value))
        })
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        let visit = &mut |cell: &[u8], value: Option<&[u8]>| visit(cell, value.unwrap_or_default());
        self.read(|from_files| self.scan_with(from, until, true, visit, from_files));
    }

    fn scan_resumably(&self, from: &[u8], until: &[u8], visit: VisitOrPause) {
        self.read(|from_files| {
            let (from, until) = (self.cells.key(from), self.cells.key(until));
            let visit = &mut |key: &[u8], value: Option<&[u8]>| visit(&key[PREFIX_BYTES..], value);
            match resumable::scan(&self.store.db.rocks, &from, &until, from_files, visit) {
                Ok(()) => {}
                Err(Stopped::NotCached) => self.missed.set(true),
                Err(Stopped::Failed(_)) if self.was_refused() => {}
                Err(Stopped::Failed(error)) => {
                    self.store.db.alarm.halt(StorageError::of_store(&error))
                }
            }
        });
    }

    fn scan_names(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8]) -> bool) {
        self.read(|from_files| {
            self.scan_with(from, until, false, &mut |cell, _| visit(cell), from_files)
        });
    }
}

impl replica::Store for CellsView {
    fn allow_disk_reads(&self, allow: bool) {
        self.disk_allowed.set(allow);
    }

    fn take_missed(&self) -> bool {
        self.missed.take()
    }

    fn has_missed(&self) -> bool {
        self.missed.get()
    }
}
