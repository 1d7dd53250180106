//! Lays later log entries over cells that cannot be changed: those of a stored backup, for a
//! restore point, or those of a stopped node, for a salvage.
//!
//! Invariant: [`Overlay::merge`] gives the keys and tokens that a backup at the last entry has.

#[cfg(test)]
mod histories;
mod packs;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::iter::Peekable;

use anyhow::{Context, Result};
use bytes::Bytes;
use onetrip_commands::flush::FLUSH_CELLS;
use onetrip_commands::token;
use onetrip_protocol::codec;
use onetrip_protocol::ids::ShardId;
use onetrip_storage::{Pair, Scratch, StorageError};
use parking_lot::Mutex;

use self::packs::Packs;
use super::changes::EntryChanges;
use super::contents::{AFTER_CELLS, PERIODS_CELL, Write, without_flushed};

/// The latest effect on each cell. A key is the shard and the cell's name. A value is empty if the
/// cell is deleted, and otherwise has one byte before the cell's.
pub struct Overlay {
    scratch: Scratch,
    packs: Mutex<BTreeMap<ShardId, Packs>>,
}

/// A cell's name, and its value unless it is deleted.
type Effect = (Bytes, Option<Bytes>);

const NOT_BEGUN: &str = "there are changes of a shard that the backup lacks";

fn key(shard: ShardId, cell: &[u8]) -> Vec<u8> {
    [&shard.to_be_bytes(), cell].concat()
}

impl Overlay {
    pub fn new() -> Result<Overlay> {
        Ok(Overlay { scratch: Scratch::new()?, packs: Mutex::default() })
    }

    /// Must come before the shard's entries. Of its earlier cells, `earlier` must give at least
    /// [`PERIODS_CELL`] and [`FLUSH_CELLS`], which bear on all the others. They are `age_ms` older
    /// than the last entry.
    pub fn begin(
        &self,
        (shard, age_ms): (ShardId, u64),
        earlier: impl FnOnce(Write) -> Result<()>,
    ) -> Result<()> {
        let mut periods = None;
        earlier(&mut |name, value| {
            if name == PERIODS_CELL {
                periods = Some(codec::decode(value)?);
            } else if (FLUSH_CELLS.0..FLUSH_CELLS.1).contains(&name) {
                self.put(shard, vec![(name.to_vec().into(), Some(value.to_vec().into()))])?;
            }
            Ok(())
        })?;
        self.packs.lock().insert(shard, Packs::new(periods, age_ms));
        Ok(())
    }

    /// Each shard's entries must come in order. These are at least `age_ms` older than the last.
    pub fn apply(&self, (shard, age_ms): (ShardId, u64), entries: Vec<EntryChanges>) -> Result<()> {
        let mut packs = self.packs.lock().remove(&shard).context(NOT_BEGUN)?;
        let mut effects = Vec::new();
        for mut entry in entries {
            packs.apply(entry.take_pack_ops()?, (&entry.tokens, age_ms), &mut effects)?;
            effects.append(&mut entry.effects);
        }
        packs.end_piece(&mut effects);
        self.packs.lock().insert(shard, packs);
        self.put(shard, effects)
    }

    fn put(&self, shard: ShardId, effects: Vec<Effect>) -> Result<()> {
        let pairs = effects.into_iter().map(|(cell, value)| {
            (key(shard, &cell), value.map_or(Vec::new(), |value| [&[0], &value[..]].concat()))
        });
        self.scratch.put_all(pairs).context("cannot sort the changes under TMPDIR")
    }

    /// `None` if no entry has touched the cell.
    pub fn get(&self, shard: ShardId, cell: &[u8]) -> Result<Option<Option<Bytes>>> {
        let stored = self.scratch.get(&key(shard, cell))?;
        Ok(stored.map(|stored| stored.get(1..).map(Bytes::copy_from_slice)))
    }

    /// Gives `write` a range of the shard's cells, as a backup at the last entry has them.
    /// `earlier` must give all the earlier cells in that range, in order.
    pub fn merge(
        &self,
        (shard, range): (ShardId, (&[u8], &[u8])),
        earlier: impl FnOnce(Write) -> Result<()>,
        write: Write,
    ) -> Result<()> {
        let guess = self.packs.lock().get(&shard).context(NOT_BEGUN)?.guess();
        let write = |name: &[u8], value: &[u8]| match guess.zip(token::pack_number(name)) {
            Some((guess, number)) if number < guess.before_pack => {
                write(name, &token::outliving(value, guess.age_ms))
            }
            _ => write(name, value),
        };
        let mut write = without_flushed(|cell| Ok(self.get(shard, cell)?.flatten()), write)?;
        let mut merger = self.merger(shard, range);
        earlier(&mut |name, value| merger.add(name, value, &mut write))?;
        merger.finish(&mut write)
    }

    /// Begins a walk over the shard's cells in `from..until`, flushed ones included.
    pub fn merger(&self, shard: ShardId, (from, until): (&[u8], &[u8])) -> Merger<'_> {
        let changed: Changed = Box::new(self.scratch.range(key(shard, from), key(shard, until)));
        Merger(changed.peekable())
    }
}

type Changed<'a> = Box<dyn Iterator<Item = Result<Pair, StorageError>> + 'a>;

/// Takes the earlier cells of a range in order, and gives the present ones in order.
pub struct Merger<'a>(Peekable<Changed<'a>>);

impl Merger<'_> {
    pub fn add(&mut self, name: &[u8], value: &[u8], write: Write) -> Result<()> {
        if self.write_through(name, write)? { Ok(()) } else { write(name, value) }
    }

    pub fn finish(mut self, write: Write) -> Result<()> {
        self.write_through(AFTER_CELLS, write).map(drop)
    }

    /// True if the cell `last` itself has changed.
    fn write_through(&mut self, last: &[u8], write: Write) -> Result<bool> {
        const SHARD_BYTES: usize = size_of::<ShardId>();
        let mut has_changed = false;
        while let Some(pair) =
            self.0.next_if(|pair| !pair.as_ref().is_ok_and(|(key, _)| key[SHARD_BYTES..] > *last))
        {
            let (key, stored) = pair?;
            has_changed = key[SHARD_BYTES..] == *last;
            stored.get(1..).map_or(Ok(()), |value| write(&key[SHARD_BYTES..], value))?;
        }
        Ok(has_changed)
    }
}
