//! One replica's cells: written late, made durable later still, and not always in the cache.

use std::cell::{Cell as Flag, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::ops::Bound::{Excluded, Included};

use bytes::Bytes;
use foldhash::quality::FixedState;
use onetrip_commands::Cells;
use onetrip_protocol::ids::Index;
use onetrip_protocol::replica::{self, ApplyBatch};

use crate::dice::Dice;

/// The cells' earlier values, in the order that they were overwritten.
type Undo = Vec<(Bytes, Option<Bytes>)>;

#[derive(Clone, Debug, Default)]
pub struct Contents {
    cells: BTreeMap<Bytes, Bytes>,
    /// The sum of a hash of each cell.
    digest: u64,
}

impl Contents {
    pub fn get(&self, cell: &[u8]) -> Option<Bytes> {
        self.cells.get(cell).cloned()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        self.cells.iter()
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn write(&mut self, cell: Bytes, value: Option<Bytes>) -> Option<Bytes> {
        let hash = |value: &Option<Bytes>| {
            value
                .as_ref()
                .map_or(0, |value| FixedState::default().hash_one((&cell[..], &value[..])))
        };
        let added = hash(&value);
        let old = match value {
            Some(value) => self.cells.insert(cell.clone(), value),
            None => self.cells.remove(&cell),
        };
        self.digest = self.digest.wrapping_add(added).wrapping_sub(hash(&old));
        old
    }
}

impl Cells for Contents {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        Contents::get(self, cell)
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.cells
            .range::<[u8], _>((Included(from), Excluded(until)))
            .all(|(cell, value)| visit(cell, value));
    }
}

#[derive(Debug, Default)]
pub struct Store {
    pub contents: Contents,
    queued: VecDeque<ApplyBatch>,
    /// For each apply batch that is applied and would not survive a power loss.
    volatile: VecDeque<(Index, Undo)>,
}

impl Store {
    pub fn new(contents: Contents) -> Store {
        Store { contents, ..Store::default() }
    }

    pub fn queue(&mut self, apply_batch: ApplyBatch) {
        self.queued.push_back(apply_batch);
    }

    pub fn apply_next(&mut self) -> Option<Index> {
        let apply_batch = self.queued.pop_front()?;
        let undo = apply_batch.writes().map(|(cell, value)| {
            let cell = Bytes::copy_from_slice(cell);
            (cell.clone(), self.contents.write(cell, value.map(Bytes::copy_from_slice)))
        });
        self.volatile.push_back((apply_batch.index, undo.collect()));
        Some(apply_batch.index)
    }

    pub fn make_durable(&mut self, up_to: Index) {
        self.volatile.retain(|(index, _)| *index > up_to);
    }

    /// What a crash leaves: all that is durable, and with luck some apply batches after that.
    pub fn after_crash(&self, luck: Option<&mut Dice>) -> Store {
        let kept = luck.map_or(0, |dice| dice.prefix(self.volatile.len()));
        let mut contents = self.contents.clone();
        for (cell, old) in self.volatile.iter().skip(kept).flat_map(|(_, undo)| undo).rev() {
            contents.write(cell.clone(), old.clone());
        }
        Store::new(contents)
    }
}

/// Decides which reads would have to wait for the disk.
pub struct Cache {
    dice: RefCell<Dice>,
    disk_allowed: Flag<bool>,
    missed: Flag<bool>,
    /// Single cells miss until a dry run is asked for, and that one takes seconds.
    pub stalls_a_read: Flag<bool>,
    /// How many reads of single cells have missed.
    pub missed_cells: Flag<u64>,
}

impl Cache {
    pub fn new(dice: Dice) -> Cache {
        let (missed, stalls_a_read, missed_cells) = Default::default();
        Cache {
            dice: RefCell::new(dice),
            disk_allowed: Flag::new(true),
            missed,
            stalls_a_read,
            missed_cells,
        }
    }

    /// How long a read on another thread takes.
    pub fn read_us(&self, most_us: u64) -> u64 {
        if self.stalls_a_read.take() {
            3_000_000
        } else {
            self.dice.borrow_mut().spread(50..=most_us)
        }
    }
}

pub struct Reader<'a> {
    pub contents: &'a Contents,
    pub cache: &'a Cache,
    pub miss_chance: f64,
}

impl Reader<'_> {
    fn misses(&self) -> bool {
        let misses =
            !self.cache.disk_allowed.get() && self.cache.dice.borrow_mut().chance(self.miss_chance);
        self.cache.missed.set(self.cache.missed.get() || misses);
        misses
    }
}

impl Cells for Reader<'_> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        if self.cache.stalls_a_read.get() && !self.cache.disk_allowed.get() {
            self.cache.missed.set(true);
        }
        if self.misses() {
            self.cache.missed_cells.update(|count| count + 1);
            return None;
        }
        self.contents.get(cell)
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        if from >= until || self.misses() {
            return;
        }
        for (cell, value) in self.contents.cells.range::<[u8], _>((Included(from), Excluded(until)))
        {
            if !visit(cell, value) || self.misses() {
                return;
            }
        }
    }
}

impl replica::Store for Reader<'_> {
    fn allow_disk_reads(&self, allow: bool) {
        self.cache.disk_allowed.set(allow);
    }

    fn take_missed(&self) -> bool {
        self.cache.missed.take()
    }

    fn has_missed(&self) -> bool {
        self.cache.missed.get()
    }
}
