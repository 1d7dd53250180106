//! Carrying the cells of a backup into another cluster.

mod clear;
mod closed_tag;
mod gate;
mod listing;
mod write;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

pub use self::closed_tag::{ClosedTag, has_pass};
pub(crate) use self::gate::run;
pub use self::gate::{Contents, GATE_CELL, Gate, GateState, Inspection, RESTORING};
pub use self::listing::Listing;
use crate::functions::pasted::Pasted;
use crate::functions::{EDITION_CELL, Edition, Libraries};
use crate::keyspace::{Header, Slot, Value, layout};
use crate::missing_code::Refusals;
use crate::token::{self, TokenId};
use crate::transaction::{AttemptId, Receipt, ShardLock, Step, StepReply, is_record};
use crate::{Cell, Cells, Command, Executor, Key, Outcome, Version, slot_of_tag};

/// The cells before this are the protocol's, and mean nothing in another cluster.
pub const FIRST_CELL: &[u8] = &[layout::TAGS];

/// How far a restore has got. While the gate is clearing, it holds the restore's id and then the
/// name of the first cell that has not been passed. While it is loading, it holds the bits of
/// [`Gate::note`].
const PROGRESS_CELL: &[u8] = &[layout::GATE, 0];

pub(crate) fn is_header(cell: &[u8]) -> bool {
    layout::owner_of(cell).is_some_and(|(_, header_bytes)| header_bytes == cell.len())
}

/// The number that follows `prefix` in the command's ONCE token, if that begins so.
fn number_in_token(command: &Command, prefix: &[u8]) -> Option<u64> {
    let number = |token: &Key| token.name().strip_prefix(prefix)?.first_chunk().copied();
    command.keys.iter().filter(|key| key.is_token()).find_map(number).map(u64::from_be_bytes)
}

/// `None` for a cell that belongs to no key, such as a tag's home.
fn key_of(cell: &[u8]) -> Option<Key> {
    match *cell.first()? {
        layout::EXPIRY_INDEX => Some(layout::key_of_expiry_cell(cell)),
        layout::GARBAGE_INDEX => Some(layout::key_of_garbage_cell(cell)),
        _ => Some(layout::owner_of(cell)?.0),
    }
}

pub fn shard_of(cell: &[u8], shards: u16) -> Option<u16> {
    match TokenId::of_restored_cell(cell) {
        Some(token) => Some(token.shard(shards)),
        None => key_of(cell).map(|key| key.shard(shards)),
    }
}

/// What a first reading of a backup finds out: above all, which transactions it caught halfway.
///
/// Their keys are set apart and settled here, by the steps that would settle them after a crash.
/// The new cluster must not do it, since it would meet a lock before the record that decides it.
#[derive(Default)]
pub struct Survey {
    /// How many keys a user would see in each slot, apart from the unsettled.
    settled_keys: BTreeMap<u16, u64>,
    libraries: FoundLibraries,
    told_times: BTreeMap<Cell, u64>,
    /// Keys that are locked or claimed, and the transactions' records.
    unsettled: BTreeSet<Key>,
    /// All the cells of those keys.
    cells: Loose,
    attempts: BTreeMap<AttemptId, Vec<Key>>,
}

/// A change that was caught halfway has taken effect if any shard has its edition, since the
/// decision gives its own shard that.
#[derive(Default)]
struct FoundLibraries {
    latest: Edition,
    contents: BTreeMap<Cell, Bytes>,
    pasted: Option<Libraries>,
}

impl Survey {
    /// Takes each shard's cells in order, which puts a key's header first. `None` if one is not
    /// valid.
    pub fn note(&mut self, cell: &[u8], value: &[u8]) -> Option<()> {
        if token::pack_number(cell).is_some() {
            let pack = Bytes::copy_from_slice(value);
            return token::records(&pack)
                .try_for_each(|record| token::life_ms(&pack.slice_ref(record?.1)).map(drop));
        }
        if cell.first() == Some(&layout::TOLD_TIME) {
            self.note_told_time(cell.into(), u64::from_be_bytes(value.try_into().ok()?));
        }
        if cell == EDITION_CELL {
            self.libraries.latest = self.libraries.latest.max(Edition::decode(value)?);
        } else if cell.first() == Some(&layout::LIBRARIES) {
            self.libraries.contents.insert(cell.to_vec(), Bytes::copy_from_slice(value));
        }
        let Some(key) = key_of(cell) else { return Some(()) };
        if is_header(cell) {
            let header = Header::decode(&Bytes::copy_from_slice(value))?;
            if let (true, Value::String(stored)) = (Pasted::is_key(&key), &header.value) {
                self.libraries.pasted = Some(Pasted::decode(stored.clone())?.libraries);
            }
            for attempt in header.holder.iter().chain(&header.claimant) {
                self.attempts.entry(attempt.clone()).or_default().push(key.clone());
            }
            if header.holder.is_some() || header.claimant.is_some() || is_record(&key) {
                self.unsettled.insert(key.clone());
            } else if is_visible(&key, &header) {
                *self.settled_keys.entry(slot_of_tag(key.tag())).or_default() += 1;
            }
        }
        if self.unsettled.contains(&key) {
            self.cells.0.insert(cell.to_vec(), Bytes::copy_from_slice(value));
        }
        Some(())
    }

    fn note_told_time(&mut self, cell: Cell, time_ms: u64) {
        self.told_times.entry(cell).and_modify(|ms| *ms = time_ms.max(*ms)).or_insert(time_ms);
    }

    /// Adds the survey of other shards.
    pub fn merge(&mut self, other: Survey) {
        for (slot, keys) in other.settled_keys {
            *self.settled_keys.entry(slot).or_default() += keys;
        }
        self.libraries.latest = self.libraries.latest.max(other.libraries.latest);
        self.libraries.contents.extend(other.libraries.contents);
        self.libraries.pasted = self.libraries.pasted.take().or(other.libraries.pasted);
        other.told_times.into_iter().for_each(|(cell, ms)| self.note_told_time(cell, ms));
        self.unsettled.extend(other.unsettled);
        self.cells.0.extend(other.cells.0);
        for (attempt, keys) in other.attempts {
            self.attempts.entry(attempt).or_default().extend(keys);
        }
    }

    /// Finishes the transactions that had committed and undoes the rest. `None` if a record is not
    /// valid.
    pub fn settle(mut self) -> Option<Plan> {
        let mut executor = Executor::default();
        let (mut transactions, mut flushed_slots) = (0, BTreeSet::new());
        for (id, keys) in self.attempts {
            let changes =
                match self.cells.run(&mut executor, Step::Resolve, vec![id.key().clone()])? {
                    StepReply::Committed(commit) => commit.write_back,
                    StepReply::Staged(receipts, commit) => {
                        let is_logged = |receipt: Receipt| {
                            let keys = vec![receipt.key().clone()];
                            self.cells.run(&mut executor, Step::Verify(receipt), keys)
                                == Some(StepReply::Verified(true))
                        };
                        if receipts.into_iter().all(is_logged) {
                            commit.write_back
                        } else {
                            Vec::new()
                        }
                    }
                    _ => Vec::new(),
                };
            flushed_slots.extend(ShardLock::flushed_slots(&keys, &changes));
            let release = |changes| Step::Release { id: id.clone(), changes };
            self.cells.run(&mut executor, release(changes), keys.clone())?;
            // One release may leave some keys to the next.
            for key in keys {
                let Header { holder, claimant, .. } = Slot::load(&key, &self.cells).header;
                if holder.iter().chain(&claimant).any(|attempt| *attempt == id) {
                    self.cells.run(&mut executor, release(Vec::new()), vec![key])?;
                }
            }
            transactions += 1;
        }
        let visible = |key: &&Key| is_visible(key, &Slot::load(key, &self.cells).header);
        self.settled_keys.retain(|slot, _| !flushed_slots.contains(slot));
        let keys = self.settled_keys.values().sum::<u64>()
            + self.unsettled.iter().filter(visible).count() as u64;
        self.cells.0.retain(|cell, _| key_of(cell).is_some_and(|key| !is_record(&key)));
        let FoundLibraries { latest, contents, pasted } = self.libraries;
        Some(Plan {
            keys,
            transactions,
            libraries: latest.libraries(&contents)?.over(pasted.unwrap_or_default()),
            told_times: self
                .told_times
                .into_iter()
                .map(|(cell, ms)| (cell, ms.to_be_bytes()))
                .collect(),
            settled_cells: self.cells.0,
            set_apart: self.unsettled,
            flushed_slots,
            erased: Erased::default(),
        })
    }
}

/// What to write: the backup's cells that are to be copied, and the settled ones.
pub struct Plan {
    pub keys: u64,
    /// How many were caught halfway.
    pub transactions: u64,
    /// Every shard needs them, under version 0.7.
    pub libraries: Libraries,
    /// The cells that keep TIME from going back. Keys share them, so every shard needs them all.
    /// Only version 0.5 takes them.
    pub told_times: Vec<(Cell, [u8; 8])>,
    pub settled_cells: BTreeMap<Cell, Bytes>,
    set_apart: BTreeSet<Key>,
    /// Those of the shards that had yet to hear that a flush was decided.
    flushed_slots: BTreeSet<u16>,
    erased: Erased,
}

/// What a restore leaves out. The key `ada` and the tag `{ada}` share a shard, but neither stands
/// for the other.
#[derive(Default)]
pub struct Erased {
    pub tags: BTreeSet<Vec<u8>>,
    pub untagged_keys: BTreeSet<Vec<u8>>,
}

impl Erased {
    fn has(&self, key: &Key) -> bool {
        let names = if key.is_untagged() { &self.untagged_keys } else { &self.tags };
        key.user_name().is_some() && names.contains(key.tag())
    }
}

impl Plan {
    /// Gives `write` the cells that one cell of the backup becomes.
    ///
    /// Homes name the old cluster's regions, and its own keys hold its map, so both stay behind. A
    /// pack's tokens may belong to different shards now, so they go one by one.
    ///
    /// A token's records are any number of [`Refusals`] and then at most one reply. A shard takes
    /// the last that it was given for the newest, and parts arrive in any order, so only the reply
    /// is copied. No refusal spends a token.
    pub fn copy(&self, cell: &[u8], value: &[u8], mut write: impl FnMut(&[u8], &[u8])) {
        if token::pack_number(cell).is_some() {
            token::records(value)
                .flatten()
                .filter(|(_, header)| !is_refusals(header))
                .for_each(|(id, header)| write(&id.restored_cell(), header));
        } else if key_of(cell).is_some_and(|key| !self.leaves_out(&key)) {
            write(cell, value);
        }
    }

    /// Has the keys of transactions that were caught halfway copied as they were, for a reader who
    /// will get those transactions' changes from the feed.
    pub fn leave_unsettled(&mut self) {
        self.set_apart.clear();
        self.settled_cells.clear();
    }

    /// Leaves out some users' keys. Their transactions have been settled by now, so the other side
    /// of a trade stays as it would have been.
    pub fn erase(&mut self, erased: Erased) {
        self.settled_cells.retain(|cell, _| !key_of(cell).is_some_and(|key| erased.has(&key)));
        self.erased = erased;
    }

    fn leaves_out(&self, key: &Key) -> bool {
        key.is_system()
            || self.erased.has(key)
            || self.set_apart.contains(key)
            || key.user_name().is_some() && self.flushed_slots.contains(&slot_of_tag(key.tag()))
    }
}

fn is_refusals(header: &[u8]) -> bool {
    let header = Header::decode(&Bytes::copy_from_slice(header));
    header.is_some_and(|header| Refusals::kept_in(&header).is_some())
}

fn is_visible(key: &Key, header: &Header) -> bool {
    key.user_name().is_some() && header.value != Value::Absent
}

/// Cells of any shards, in memory.
#[derive(Default)]
struct Loose(BTreeMap<Cell, Bytes>);

impl Loose {
    fn run(&mut self, executor: &mut Executor, step: Step, keys: Vec<Key>) -> Option<StepReply> {
        let outcome = executor.execute(&step.on(keys, 0), Version::default(), 0, self);
        let Outcome::Done { reply, effects } = outcome else { return None };
        for (cell, value) in effects {
            match value {
                Some(value) => self.0.insert(cell, value),
                None => self.0.remove(&cell),
            };
        }
        StepReply::decode(&reply)
    }
}

impl Cells for Loose {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        self.0.get(cell).cloned()
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.range(from.to_vec()..).all(|(cell, value)| &cell[..] < until && visit(cell, value));
    }
}
