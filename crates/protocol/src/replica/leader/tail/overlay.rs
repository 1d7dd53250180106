//! Reads the shard as of the end of the log, by laying the log's tail over the store.
//!
//! A single cell is looked for in the [cache](super::cache), then among the
//! [unstored](super::unstored) writes, and then in the store. A scan merges the last two.

use std::cell::RefCell;

use bytes::Bytes;
use onetrip_commands::{Cells, DELETED_PER_PAUSE, TagsInRange, VisitOrPause, tags_in_range};

use super::cache::Cache;
use super::unstored::Unstored;
use crate::replica::Store;

/// The three places that are searched for a cell.
pub struct Overlay<'a> {
    pub(super) cells: &'a Unstored,
    /// The open entry's effects.
    pub(super) open: &'a [u8],
    pub(super) cache: &'a RefCell<Cache>,
    pub(super) store: &'a dyn Store,
}

impl Cells for Overlay<'_> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        let cache = &mut self.cache.borrow_mut();
        cache.get(cell).map(Bytes::copy_from_slice).or_else(|| self.get_uncached(cache, cell))
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        let scan_store = |visit: VisitOrPause| {
            self.store.scan(from, until, &mut |cell, value| visit(cell, Some(value)))
        };
        self.merge(
            from,
            until,
            &mut |cell, value| value.is_none_or(|value| visit(cell, value)),
            scan_store,
        );
    }

    fn scan_names(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8]) -> bool) {
        let scan_store = |visit: VisitOrPause| {
            self.store.scan_names(from, until, &mut |cell| visit(cell, Some(&[])))
        };
        self.merge(from, until, &mut |cell, value| value.is_none() || visit(cell), scan_store);
    }

    fn scan_resumably(&self, from: &[u8], until: &[u8], visit: VisitOrPause) {
        while matches!(tags_in_range(from, until), TagsInRange::Many)
            && self.cells.sort_some(self.open)
        {
            if !visit(from, None) {
                return;
            }
        }
        self.merge(from, until, visit, |visit| self.store.scan_resumably(from, until, visit));
    }
}

impl Overlay<'_> {
    /// Decodes a cell's value where it lies. [`Cells::get`] has to copy one out of the cache.
    pub fn decode<T>(&self, cell: &[u8], decode: impl FnOnce(&[u8]) -> Option<T>) -> Option<T> {
        let cache = &mut self.cache.borrow_mut();
        match cache.get(cell) {
            Some(value) => decode(value),
            None => decode(&self.get_uncached(cache, cell)?),
        }
    }

    fn get_uncached(&self, cache: &mut Cache, cell: &[u8]) -> Option<Bytes> {
        let value = self.cells.get(self.open, cell).unwrap_or_else(|| self.store.get(cell));
        // Absence is not remembered: it may only mean that the cell was not in memory.
        value.inspect(|value| cache.note_read(cell, value))
    }

    /// Visits the newer cells of the range in order with those that `scan_store` finds. Like the
    /// store, it gives a name with no value now and then among deleted cells.
    fn merge(
        &self,
        from: &[u8],
        until: &[u8],
        visit: VisitOrPause,
        scan_store: impl FnOnce(VisitOrPause),
    ) {
        if from >= until {
            return;
        }
        let mut newer = self.cells.range(self.open, from, until).peekable();
        let (mut wants_more, mut deletions) = (true, 0);
        let mut is_passed_over = |value: Option<&[u8]>| {
            deletions += u64::from(value.is_none());
            value.is_none() && !deletions.is_multiple_of(DELETED_PER_PAUSE)
        };
        scan_store(&mut |stored, stored_value| {
            // After a name with no value, the store may yet visit a cell of that name.
            let is_due =
                |cell: &[u8]| if stored_value.is_some() { cell <= stored } else { cell < stored };
            let mut replaced = false;
            while wants_more && let Some((cell, value)) = newer.next_if(|(cell, _)| is_due(cell)) {
                replaced = cell == stored;
                wants_more = is_passed_over(value) || visit(cell, value);
            }
            wants_more = wants_more && (replaced || visit(stored, stored_value));
            wants_more
        });
        while wants_more && let Some((cell, value)) = newer.next() {
            wants_more = is_passed_over(value) || visit(cell, value);
        }
    }
}
