//! Reads the shard as of the end of the log, by laying the log's tail over the store.
//!
//! A single cell is looked for in the [cache](super::cache), then among the
//! [unstored](super::unstored) writes, and then in the store. A scan merges the last two, unless
//! its names are known and the cache has their values.

use std::cell::RefCell;

use bytes::Bytes;
use onetrip_commands::{
    Cells, DELETED_PER_PAUSE, NextName, TagsInRange, VisitOrPause, scratch, split_cell,
    tags_in_range,
};

use super::cache::directory::{self, Directory};
use super::cache::{Cache, Gaps};
use super::unstored::Unstored;
use crate::replica::Store;
use crate::sabotage::{Break, broken};

/// The most that one walk reads to make a directory, or adds to the cache.
const WALK_BYTES: usize = 256 << 10;
/// What a cell counts for in that, beside its name and value.
const CELL_BYTES: usize = 128;

type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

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
        let cached = self.cache.borrow_mut().get(cell).map(|value| value.map(scratch::copy));
        cached.unwrap_or_else(|| self.get_uncached(cell))
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: Visit) {
        if self.is_gap(from, until) {
            return;
        }
        let value = &mut Vec::new();
        if !self.scan_directory(from, until, &mut |cell| self.step(cell, until, value, visit)) {
            self.scan_uncached(from, until, visit);
        }
    }

    fn scan_run(&self, from: &[u8], until: &[u8], next: NextName, visit: Visit) {
        let (mut cell, value) = (from.to_vec(), &mut Vec::new());
        while &cell[..] < until && self.step(&cell, until, value, visit) {
            next(&mut cell);
        }
    }

    fn scan_names(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8]) -> bool) {
        if self.scan_directory(from, until, visit) {
            return;
        }
        let scan_store = |visit: VisitOrPause| {
            self.store.scan_names(from, until, &mut |cell| visit(cell, Some(&[])))
        };
        self.merge(from, until, &mut |cell, value| value.is_none() || visit(cell), scan_store);
    }

    fn scan_resumably(&self, from: &[u8], until: &[u8], visit: VisitOrPause) {
        if self.is_gap(from, until) {
            return;
        }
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
        if let Some(value) = self.cache.borrow_mut().get(cell) {
            return decode(value?);
        }
        decode(&self.get_uncached(cell)?)
    }

    fn get_uncached(&self, cell: &[u8]) -> Option<Bytes> {
        let value = self.cells.get(self.open, cell).unwrap_or_else(|| self.store.get(cell));
        // After a miss, absence may only mean that the cell was not in memory.
        if value.is_some() || !self.store.has_missed() || broken(Break::MissIsCachedAsAbsent) {
            self.cache.borrow_mut().note_read(cell, value.as_deref());
        }
        if let (None, Some((header, [_, ..]))) = (&value, split_cell(cell)) {
            self.want_directory(header, 1);
        }
        value
    }

    fn scan_uncached(&self, from: &[u8], until: &[u8], visit: Visit) {
        let scan_store = |visit: VisitOrPause| {
            self.store.scan(from, until, &mut |cell, value| visit(cell, Some(value)))
        };
        self.merge(from, until, &mut |cell, it| it.is_none_or(|it| visit(cell, it)), scan_store);
    }

    /// Visits the next cell of a scan whose names are known, and says whether to go on. If the
    /// cache lacks that cell, this does all the rest of the scan, and caches what it finds.
    ///
    /// `visit` may read other cells, so it is given a copy of the value, in `buffer`.
    fn step(&self, cell: &[u8], until: &[u8], buffer: &mut Vec<u8>, visit: Visit) -> bool {
        let copied = self.cache.borrow_mut().get(cell).flatten().map(|it| it.clone_into(buffer));
        if copied.is_some() {
            return visit(cell, buffer);
        }
        let (mut found, mut bytes) = (Vec::new(), 0);
        self.scan_uncached(cell, until, &mut |cell, value| {
            bytes += CELL_BYTES + cell.len() + value.len();
            if bytes <= WALK_BYTES {
                found.push((scratch::copy(cell), scratch::copy(value)));
            }
            visit(cell, value)
        });
        // Only now is it known whether the store has read all that it needed.
        if !self.store.has_missed() {
            let cache = &mut self.cache.borrow_mut();
            found.iter().for_each(|(cell, value)| cache.note_read(cell, Some(value)));
        }
        false
    }

    /// Visits the names in a range of one key's fields. False if no directory has them.
    fn scan_directory(
        &self,
        from: &[u8],
        until: &[u8],
        visit: &mut dyn FnMut(&[u8]) -> bool,
    ) -> bool {
        let Some((header, first @ [_, ..])) = split_cell(from) else { return false };
        let Some(end) = until.strip_prefix(header) else { return false };
        self.want_directory(header, directory::READS_PER_WALK);
        let copy = self.cache.borrow_mut().directory(header).map(|it| Directory(it.0.to_vec()));
        let Some(directory) = copy.filter(Directory::is_known) else { return false };
        let mut cell = header.to_vec();
        directory.names_from(first).take_while(|&name| name < end).all(|name| {
            cell.truncate(header.len());
            cell.extend_from_slice(name);
            visit(&cell)
        });
        true
    }

    /// Notes reads that the key's directory would answer, and makes one after a few of those.
    fn want_directory(&self, header: &[u8], reads: usize) {
        if !self.cache.borrow_mut().wants_directory(header, reads) {
            return;
        }
        let (mut names, mut bytes) = (Vec::new(), 0);
        let [from, until] = [0, u8::MAX].map(|byte| [header, &[byte]].concat());
        let is_warm = self.try_scan(&from, &until, &mut |cell, value| {
            bytes += CELL_BYTES + cell.len() + value.map_or(WALK_BYTES, <[u8]>::len);
            names.push(cell[header.len()..].to_vec());
            bytes <= WALK_BYTES
        });
        let directory = match is_warm {
            _ if bytes > WALK_BYTES => &directory::TOO_LARGE[..],
            false => &directory::COLD,
            true => &Directory::of(names.iter().map(|name| &name[..])).0,
        };
        self.cache.borrow_mut().note_walk(header, directory, bytes);
    }

    /// Whether the range is in one of the sweeps' indexes, and has no cell.
    fn is_gap(&self, from: &[u8], until: &[u8]) -> bool {
        let Some(end) = Gaps::end_of_index(from) else { return false };
        if !self.cache.borrow().gaps.covers(from, until) {
            let mut next = end.to_vec();
            if self.try_scan(from, &end, &mut |cell, _| {
                next = cell.to_vec();
                false
            }) {
                self.cache.borrow_mut().gaps.note_empty(from.to_vec()..next);
            }
        }
        self.cache.borrow().gaps.covers(from, until)
    }

    /// A scan that only the cache needs. False if it may have passed over cells that are not in
    /// memory. That is no miss for the request, whose dry run would never fetch those cells.
    fn try_scan(&self, from: &[u8], until: &[u8], visit: VisitOrPause) -> bool {
        if self.store.has_missed() {
            return false;
        }
        self.merge(from, until, visit, |visit| self.store.scan_resumably(from, until, visit));
        !self.store.take_missed()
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
        self.cells.merge(self.open, (from, until), visit, scan_store);
    }
}

impl Unstored {
    /// Lays these cells, with those of the `open` entry, over a scan of the store.
    pub fn merge(
        &self,
        open: &[u8],
        (from, until): (&[u8], &[u8]),
        visit: VisitOrPause,
        scan_store: impl FnOnce(VisitOrPause),
    ) {
        if from >= until {
            return;
        }
        let mut newer = self.range(open, from, until).peekable();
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
