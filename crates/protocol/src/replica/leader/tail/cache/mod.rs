//! The cells that the leader has used lately.
//!
//! A read of the store costs several microseconds even when nothing is on disk, and a write with
//! its read makes about four. Active players' cells are few, so they are kept here, one hash lookup
//! away.
//!
//! It evicts much as S3-FIFO does. The cells stand in two [queues](records), and each read earns a
//! cell *credit*. A new cell is *on trial*, and when room is needed, the oldest of those either has
//! credit and joins the main queue, or is evicted. So a bulk load or a scan, which uses each cell
//! once, evicts only its own. The main queue makes room only once few cells are on trial: its
//! oldest pays one credit and goes to the back, or has none and is evicted.
//!
//! A large value comes on trial only at its second use, since a login reads dozens that are not
//! wanted again. [`ghosts`] know of the first use. One write does while most room is free.
//!
//! It also knows of cells that do not exist: the headers of absent keys, the fields that a key's
//! [directory] lacks, and the [gaps] in the sweeps' indexes.
//!
//! Invariant: what a leader's holds is as of the end of the log. Before and after that replica
//! leads, its [standby](super::standby) may have the cache.

pub mod directory;
mod gaps;
mod ghosts;
mod hot;
mod records;
#[cfg(test)]
mod tests;

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use onetrip_commands::split_cell;

use self::directory::Directory;
pub use self::gaps::Gaps;
use self::ghosts::{Ghost, Ghosts};
use self::hot::Written;
pub use self::hot::{CellNames, HotCells};
use self::records::{HEADER_BYTES, Location, Queue, Records};
use crate::replica::slots::Slots;

/// A cell's slot in the index, with its part of the spare ones.
const SLOT_BYTES: usize = 24;
/// Larger values would push out many small ones, and their reads are dominated by copying anyway.
const MAX_VALUE_BYTES: usize = 4 << 10;
/// A value beyond this is large.
const SMALL_VALUE_BYTES: usize = 256;
/// The cells on trial may keep one part in this many of the bound from the main queue.
const TRIAL_PARTS: usize = 16;
/// A cell on trial earns nothing for so many ticks, or twice that. One command reads a cell several
/// times, and a transaction does so for some round trips.
const YOUNG_TICKS: u8 = 6;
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
    ghosts: Ghosts,
    /// The cells on trial from the first of these on are too young to earn credit.
    young_from: [Location; 2],
    ticks: u8,
    /// These three are for [`hot`].
    written: Option<Written>,
    has_new_hot_cells: bool,
    is_being_listed: bool,
}

/// A cell's hash.
#[derive(Clone, Copy)]
pub struct Hash {
    whole: u64,
}

impl Hash {
    /// Which table of the index has the cell.
    fn table(self) -> usize {
        (self.whole >> 32) as usize % TABLES
    }

    /// Its hash there.
    fn within(self) -> u32 {
        self.whole as u32
    }
}

impl Cache {
    /// An empty cache. The caller seeds the hash, so that a simulation can be repeated.
    pub fn new(max_bytes: usize, seed: u64) -> Cache {
        let mut ghosts = Ghosts::default();
        ghosts.advance(max_bytes);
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
            ghosts,
            young_from: Default::default(),
            ticks: 0,
            written: None,
            has_new_hot_cells: false,
            is_being_listed: false,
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
        self.ticks = (self.ticks + 1) % YOUNG_TICKS;
        if self.ticks == 0 {
            self.young_from = [self.young_from[1], self.records.end(Queue::Trial)];
            self.ghosts.advance(self.max_bytes);
        }
    }

    /// Starts to fetch the cell's slot in the index.
    pub fn prefetch_slot(&self, cell: &[u8]) -> Hash {
        let hash = self.hash(cell);
        self.index[hash.table()].prefetch(hash.within());
        hash
    }

    /// Waits for that slot, and starts to fetch the record's beginning, or else all of it.
    pub fn prefetch_record(&mut self, hash: Hash, is_whole: bool) {
        if let Some((_, at)) = self.index[hash.table()].find(hash.within(), |_| true) {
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
        let is_young = self.is_young(at);
        let record = self.records.get(at);
        if !is_young {
            self.has_new_hot_cells |= *record.credit == 0;
            let earned = (CREDIT_BYTES / record.bytes()).clamp(1, MAX_CREDIT_PER_READ) as u8;
            *record.credit = (*record.credit + earned).min(REMEMBERED_READS * earned);
        }
        let is_absent = record.value.is_empty() && !record.directory.is_empty();
        Some((!is_absent).then_some(record.value))
    }

    fn is_young(&self, at: Location) -> bool {
        at.queue() == Queue::Trial && !at.is_before(self.young_from[0])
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
        let value = value.unwrap_or_default();
        self.offer([cell, value, directory], value.len() <= SMALL_VALUE_BYTES);
    }

    /// As [`Cache::note_read`], but however small the cell is, it is added only at its second use.
    pub fn note_doubtful_use(&mut self, cell: &[u8], value: &[u8]) {
        self.offer([cell, value, new_directory(cell)], false);
    }

    fn offer(&mut self, parts @ [cell, ..]: [&[u8]; 3], is_added_at_first_use: bool) {
        let hash = self.hash(cell);
        if self.find(hash, cell).is_some() {
            return;
        }
        match self.ghosts.take(hash.whole) {
            Some(Ghost::Evicted) => self.add(hash, Queue::Main, 0, parts),
            None | Some(Ghost::JustRefused) if !is_added_at_first_use => {
                self.ghosts.note_refused(hash.whole)
            }
            _ => self.add(hash, Queue::Trial, 0, parts),
        }
    }

    /// Notes a cell's new value, or that it was deleted.
    ///
    /// Commands read a cell before they change it, so one that is not here is probably a new field.
    /// Many of those, such as the items that players buy, are not read again for hours. They are
    /// therefore added only while most of the room is free, and otherwise when read.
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
        if let Some(written) = &mut self.written {
            written.hashes.insert(hash.whole);
        }
        match (self.find(hash, cell), value) {
            (Some(at), Some(value)) => match (self.is_young(at), self.records.get(at).value) {
                (_, old) if old.len() == value.len() => old.copy_from_slice(value),
                // The command that makes a key has just found it absent, which is no second use.
                (true, old)
                    if !admits
                        && old.len() <= SMALL_VALUE_BYTES
                        && value.len() > SMALL_VALUE_BYTES =>
                {
                    self.remove(hash, at);
                    self.ghosts.note_refused(hash.whole);
                }
                _ => self.replace(hash, at, cell, Some(value), None),
            },
            (Some(at), None) => self.remove(hash, at),
            (None, Some(value)) if admits => {
                self.add(hash, Queue::Trial, 0, [cell, value, new_directory(cell)])
            }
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
        let queue = if credit > 0 { Queue::Main } else { at.queue() };
        self.add(hash, queue, credit, [cell, value.unwrap_or(&kept), directory.unwrap_or(&kept)]);
        self.moving = kept;
    }

    fn remove(&mut self, hash: Hash, at: Location) {
        self.records.kill(at);
        self.unindex(hash, at);
    }

    /// Adds a cell that is not here, unless it is too large or no room is found for it.
    fn add(
        &mut self,
        hash: Hash,
        queue: Queue,
        credit: u8,
        parts @ [cell, value, directory]: [&[u8]; 3],
    ) {
        let bytes = HEADER_BYTES + cell.len() + value.len() + directory.len() + SLOT_BYTES;
        let is_small = value.len() <= MAX_VALUE_BYTES && cell.len() <= usize::from(u16::MAX);
        if is_small && bytes <= self.max_bytes && self.make_room(bytes) {
            let at = self.records.push(queue, credit, parts);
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
            let [trial_bytes, main_bytes] =
                [Queue::Trial, Queue::Main].map(|queue| self.records.bytes_in(queue));
            let queue = match price {
                0 if dead_bytes > 0 => self.records.deadest(),
                _ if trial_bytes > self.max_bytes / TRIAL_PARTS || main_bytes == 0 => Queue::Trial,
                _ => Queue::Main,
            };
            let Some(oldest) = self.records.first_from(self.records.start(queue)) else { break };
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

    /// Takes the oldest record off its queue. A live one goes to a back if it can pay `price`.
    fn sweep(&mut self, oldest: Location, price: u8) {
        let (queue, record) = (oldest.queue(), self.records.get(oldest));
        if record.is_dead() {
            return self.records.pop(queue);
        }
        let has_passed_trial = queue == Queue::Trial && *record.credit >= price.max(1);
        let (next_queue, credit) = match has_passed_trial {
            true => (Queue::Main, Some(*record.credit)),
            false => (queue, record.credit.checked_sub(price)),
        };
        let (cell_len, value_len) = (record.cell.len(), record.value.len());
        self.moving.clear();
        self.moving.extend_from_slice(record.cell);
        if credit.is_some() {
            self.moving.extend_from_slice(record.value);
            self.moving.extend_from_slice(record.directory);
        }
        self.records.pop(queue);
        let (cell, rest) = self.moving.split_at(cell_len);
        let hash = self.hash(cell);
        let moved_to = credit.map(|credit| {
            self.records.push(next_queue, credit, [cell, &rest[..value_len], &rest[value_len..]])
        });
        self.unindex(hash, oldest);
        match moved_to {
            Some(at) => self.insert(hash, at),
            None if queue == Queue::Trial => self.ghosts.note_evicted(hash.whole),
            None => {}
        }
    }

    fn hash(&self, cell: &[u8]) -> Hash {
        Hash { whole: self.hasher.hash_one(cell) }
    }

    fn find(&mut self, hash: Hash, cell: &[u8]) -> Option<Location> {
        let is_same = |at| self.records.get(at).cell == cell;
        self.index[hash.table()].find(hash.within(), is_same).map(|(_, at)| at)
    }

    fn insert(&mut self, hash: Hash, at: Location) {
        self.index[hash.table()].insert(hash.within(), at);
        self.cells += 1;
    }

    fn unindex(&mut self, hash: Hash, at: Location) {
        let table = &mut self.index[hash.table()];
        let slot = table.find(hash.within(), |other| other == at);
        table.remove(slot.expect("a live record is in the index").0);
        self.cells -= 1;
    }
}

/// What a cell that exists has for a directory when it enters the cache.
fn new_directory(cell: &[u8]) -> &'static [u8] {
    if matches!(split_cell(cell), Some((_, []))) { &directory::UNKNOWN } else { &[] }
}
