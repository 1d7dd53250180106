//! The cells that the leader has used lately.
//!
//! A read of the store costs several microseconds even when nothing is on disk, and a write with
//! its read makes about four. Active players' cells are few, so they are kept here, one hash lookup
//! away.
//!
//! It evicts by the clock algorithm, with a count in place of the bit. The cells stand in a
//! [queue](records), and each read earns a cell *credit*. When room is needed, the oldest cell
//! either pays one credit and goes to the back, or has none and is evicted.
//!
//! It also knows of cells that do not exist: the headers of absent keys, the fields that a key's
//! [directory] lacks, and the [gaps] in the sweeps' indexes.
//!
//! Invariant: what a leader's holds is as of the end of the log. Before and after that replica
//! leads, its [standby](super::standby) may have the cache.

pub mod directory;
mod gaps;
mod records;
#[cfg(test)]
mod tests;

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use onetrip_commands::split_cell;

use self::directory::Directory;
pub use self::gaps::Gaps;
use self::records::{HEADER_BYTES, Location, Records};
use crate::replica::slots::Slots;

/// A cell's slot in the index, with its part of the spare ones.
const SLOT_BYTES: usize = 24;
/// Larger values would push out many small ones, and their reads are dominated by copying anyway.
const MAX_VALUE_BYTES: usize = 4 << 10;
/// A hash table stops its thread while it grows, so the index is made of this many small ones.
const TABLES: usize = 64;
/// A miss costs about the same whatever the cell's size, so a read earns a record one credit for
/// each time that it fits in this many bytes, within `1..=MAX_CREDIT_PER_READ`.
const CREDIT_BYTES: usize = 512;
const MAX_CREDIT_PER_READ: usize = 4;
/// A cell keeps the credit of this many reads, so that one which is no longer used soon leaves.
const REMEMBERED_READS: u8 = 4;
/// The most records that one call looks at to make room: some tens of microseconds' work.
const MAX_SWEPT: usize = 128;
/// A cache that is above its bound looks at this many records from one tick to the next, at least.
const MIN_SWEPT_A_TICK: usize = 16 * MAX_SWEPT;
/// A read of the store takes about as long as a walk over this many bytes. Each read that lacks a
/// directory earns half of that for making them, so a new leader is not swamped by the walks.
const READ_AS_BYTES: usize = 8 << 10;

/// A table of cells that is bounded in bytes.
pub struct Cache {
    pub gaps: Gaps,
    /// No header is empty, so a header's record with an empty value says that there is none.
    records: Records,
    /// Invariant: it has one slot for each record that is not dead, with the hash of its name.
    index: Vec<Slots<Location>>,
    cells: usize,
    hasher: FixedState,
    max_bytes: usize,
    /// Holds a record on its way to the back of the queue.
    moving: Vec<u8>,
    swept_since_tick: usize,
    /// What walks have read to make directories, less what has been earned since.
    walked_bytes: usize,
}

/// Which table of the index has a cell, and its hash there.
#[derive(Clone, Copy)]
pub struct Hash {
    table: usize,
    within: u32,
}

impl Cache {
    /// An empty cache. The caller seeds the hash, so that a simulation can be repeated.
    pub fn new(max_bytes: usize, seed: u64) -> Cache {
        Cache {
            gaps: Gaps::default(),
            records: Records::default(),
            index: vec![Slots::default(); TABLES],
            cells: 0,
            hasher: FixedState::with_seed(seed),
            max_bytes,
            moving: Vec::new(),
            swept_since_tick: 0,
            walked_bytes: 0,
        }
    }

    /// Forgets everything.
    pub fn clear(&mut self) {
        *self = Cache { hasher: self.hasher.clone(), ..Cache::new(self.max_bytes, 0) };
    }

    /// Forgets all that depends on the values of these cells, or on whether they exist.
    pub fn forget<'a>(&mut self, cells: impl Iterator<Item = &'a [u8]>) {
        self.gaps = Gaps::default();
        for cell in cells {
            for cell in [cell, split_cell(cell).map_or(cell, |(header, _)| header)] {
                let hash = self.hash(cell);
                if let Some(at) = self.find(hash, cell) {
                    self.remove(hash, at);
                }
            }
        }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.records.bytes() + self.cells * SLOT_BYTES
    }

    /// Changes the bound. A lower one takes effect by degrees, a little with each call.
    pub fn set_bound(&mut self, max_bytes: usize) {
        self.max_bytes = max_bytes;
        self.make_room(0);
    }

    /// Writes and misses make a cache shrink to its bound as they go. A leader that has few of
    /// either would keep the memory for hours, so this makes up for the calls that did not come.
    pub fn tick(&mut self) {
        while self.swept_since_tick < MIN_SWEPT_A_TICK && !self.make_room(0) {}
        self.swept_since_tick = 0;
    }

    /// Starts to fetch the cell's slot in the index.
    pub fn prefetch_slot(&self, cell: &[u8]) -> Hash {
        let hash = self.hash(cell);
        self.index[hash.table].prefetch(hash.within);
        hash
    }

    /// Waits for that slot, and starts to fetch the record's beginning, or else all of it.
    pub fn prefetch_record(&mut self, hash: Hash, is_whole: bool) {
        if let Some((_, at)) = self.index[hash.table].find(hash.within, |_| true) {
            let bytes = if is_whole { self.records.get(at).bytes() } else { 64 };
            self.records.prefetch(at, bytes);
        }
    }

    /// The cell's value, if that is known. `Some(None)` if the cell is known not to exist.
    pub fn get(&mut self, cell: &[u8]) -> Option<Option<&[u8]>> {
        let Some(at) = self.find(self.hash(cell), cell) else {
            let (header, field) = split_cell(cell).filter(|(_, field)| !field.is_empty())?;
            return self.directory(header)?.lacks(field).then_some(None);
        };
        let record = self.records.get(at);
        let earned = (CREDIT_BYTES / record.bytes()).clamp(1, MAX_CREDIT_PER_READ) as u8;
        *record.credit = (*record.credit + earned).min(REMEMBERED_READS * earned);
        let is_absent = record.value.is_empty() && !record.directory.is_empty();
        Some((!is_absent).then_some(record.value))
    }

    /// The directory of the key with this header, if the header is here.
    pub fn directory(&mut self, header: &[u8]) -> Option<Directory<&mut [u8]>> {
        let at = self.find(self.hash(header), header)?;
        Some(Directory(self.records.get(at).directory))
    }

    /// Notes reads that the key's directory would answer, and says whether to make one now.
    pub fn wants_directory(&mut self, header: &[u8], reads: usize) -> bool {
        let Some(mut unknown) = self.directory(header).filter(|it| !it.is_known()) else {
            return false;
        };
        let is_due = unknown.note_wanted(reads);
        self.walked_bytes = self.walked_bytes.saturating_sub(reads * READ_AS_BYTES / 2);
        is_due && self.walked_bytes < 32 * READ_AS_BYTES
    }

    /// Takes the directory that was made by a walk over so many bytes.
    pub fn note_walk(&mut self, header: &[u8], directory: &[u8], bytes: usize) {
        self.walked_bytes += directory::READS_PER_WALK * READ_AS_BYTES + bytes;
        self.set_directory(header, directory);
    }

    fn set_directory(&mut self, header: &[u8], directory: &[u8]) {
        let hash = self.hash(header);
        if let Some(at) = self.find(hash, header) {
            self.replace(hash, at, header, None, Some(directory));
        }
    }

    /// Offers the newest value of a cell, or the news that it does not exist.
    pub fn note_read(&mut self, cell: &[u8], value: Option<&[u8]>) {
        let directory = match (value, new_directory(cell)) {
            (Some(_), directory) => directory,
            (None, []) => return,
            // A key keeps its header for as long as it has any other cell.
            (None, _) => &directory::EMPTY,
        };
        let hash = self.hash(cell);
        if self.find(hash, cell).is_none() {
            self.add(hash, 0, [cell, value.unwrap_or_default(), directory]);
        }
    }

    /// Notes a cell's new value, or that it was deleted.
    ///
    /// Commands read a cell before they change it, so one that is not here is probably a new field.
    /// Many of those, such as the items that players buy, are not read again for hours. They are
    /// therefore added only while most of the room is free, and otherwise at their first read.
    pub fn note_write(&mut self, cell: &[u8], value: Option<&[u8]>) {
        self.update(cell, value, self.bytes() < self.max_bytes / 4);
    }

    /// The same, but a cell that is not here is added only if the caller `admits` it.
    pub fn update(&mut self, cell: &[u8], value: Option<&[u8]>, admits: bool) {
        match split_cell(cell) {
            Some((_, [])) => {}
            Some((header, field)) => {
                let directory = self.directory(header);
                if let Some(larger) =
                    directory.and_then(|mut it| it.note_write(field, value.is_some()))
                {
                    self.set_directory(header, &larger.0);
                }
            }
            None if value.is_some() => self.gaps.note_write(cell),
            None => {}
        }
        let hash = self.hash(cell);
        match (self.find(hash, cell), value) {
            (Some(at), Some(value)) => match self.records.get(at).value {
                old if old.len() == value.len() => old.copy_from_slice(value),
                _ => self.replace(hash, at, cell, Some(value), None),
            },
            (Some(at), None) => self.remove(hash, at),
            (None, Some(value)) if admits => self.add(hash, 0, [cell, value, new_directory(cell)]),
            (None, _) => {}
        }
    }

    /// Gives a record either another value or another directory.
    fn replace(
        &mut self,
        hash: Hash,
        at: Location,
        cell: &[u8],
        value: Option<&[u8]>,
        directory: Option<&[u8]>,
    ) {
        let (old, mut kept) = (self.records.get(at), std::mem::take(&mut self.moving));
        let credit = *old.credit;
        kept.clear();
        kept.extend_from_slice(if value.is_some() { old.directory } else { old.value });
        self.remove(hash, at);
        self.add(hash, credit, [cell, value.unwrap_or(&kept), directory.unwrap_or(&kept)]);
        self.moving = kept;
    }

    fn remove(&mut self, hash: Hash, at: Location) {
        self.records.kill(at);
        self.unindex(hash, at);
    }

    /// Adds a cell that is not here, unless it is too large or no room is found for it.
    fn add(&mut self, hash: Hash, credit: u8, parts @ [cell, value, directory]: [&[u8]; 3]) {
        let bytes = HEADER_BYTES + cell.len() + value.len() + directory.len() + SLOT_BYTES;
        let is_small = value.len() <= MAX_VALUE_BYTES && cell.len() <= usize::from(u16::MAX);
        if is_small && bytes <= self.max_bytes && self.make_room(bytes) {
            let at = self.records.push(credit, parts);
            self.insert(hash, at);
        }
    }

    /// Says whether `bytes` more now fit. Even a cache with room to spare sweeps once half of it is
    /// dead records, which values that change their length leave behind.
    fn make_room(&mut self, bytes: usize) -> bool {
        for _ in 0..MAX_SWEPT {
            let (wanted_bytes, dead_bytes) = (self.bytes() + bytes, self.records.dead_bytes());
            let price = self.price(wanted_bytes - dead_bytes);
            // It may take many calls to get past the live records to the dead ones. So that begins
            // a little early, or the cells that came meanwhile would find no room.
            let early_bytes = if price == 0 { self.max_bytes / 64 } else { 0 };
            let has_room = wanted_bytes + early_bytes <= self.max_bytes;
            if has_room && dead_bytes <= self.records.bytes() / 2 {
                return true;
            }
            let Some(oldest) = self.records.front() else { break };
            self.sweep(oldest, price);
            self.swept_since_tick += 1;
        }
        self.bytes() + bytes <= self.max_bytes
    }

    /// The credit that a cell must pay to stay, when the live ones would take `live_bytes`.
    fn price(&self, live_bytes: usize) -> u8 {
        let eighth = self.max_bytes / 8;
        if live_bytes <= self.max_bytes - eighth {
            // Enough records are dead that moving the others past them makes room quickly.
            0
        } else if live_bytes.saturating_sub(eighth) <= self.max_bytes {
            1
        } else {
            // The bound has dropped, and the memory is wanted now. No large cell has this much.
            REMEMBERED_READS + 1
        }
    }

    /// Takes the oldest record off the queue. A live one goes to the back if it can pay `price`.
    fn sweep(&mut self, oldest: Location, price: u8) {
        let record = self.records.get(oldest);
        if record.is_dead() {
            return self.records.pop();
        }
        let credit = record.credit.checked_sub(price);
        let (cell_len, value_len) = (record.cell.len(), record.value.len());
        self.moving.clear();
        self.moving.extend_from_slice(record.cell);
        if credit.is_some() {
            self.moving.extend_from_slice(record.value);
            self.moving.extend_from_slice(record.directory);
        }
        self.records.pop();
        let (cell, rest) = self.moving.split_at(cell_len);
        let hash = self.hash(cell);
        let moved_to = credit.map(|credit| {
            self.records.push(credit, [cell, &rest[..value_len], &rest[value_len..]])
        });
        self.unindex(hash, oldest);
        if let Some(at) = moved_to {
            self.insert(hash, at);
        }
    }

    fn hash(&self, cell: &[u8]) -> Hash {
        let hash = self.hasher.hash_one(cell);
        Hash { table: (hash >> 32) as usize % TABLES, within: hash as u32 }
    }

    fn find(&mut self, hash: Hash, cell: &[u8]) -> Option<Location> {
        let is_same = |at| self.records.get(at).cell == cell;
        self.index[hash.table].find(hash.within, is_same).map(|(_, at)| at)
    }

    fn insert(&mut self, hash: Hash, at: Location) {
        self.index[hash.table].insert(hash.within, at);
        self.cells += 1;
    }

    fn unindex(&mut self, hash: Hash, at: Location) {
        let table = &mut self.index[hash.table];
        let slot = table.find(hash.within, |other| other == at);
        table.remove(slot.expect("a live record is in the index").0);
        self.cells -= 1;
    }
}

/// What a cell that exists has for a directory when it enters the cache.
fn new_directory(cell: &[u8]) -> &'static [u8] {
    if matches!(split_cell(cell), Some((_, []))) { &directory::UNKNOWN } else { &[] }
}
