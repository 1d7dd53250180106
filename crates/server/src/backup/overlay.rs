//! Lays later log entries over cells that cannot be changed, such as those of a stored backup.

use std::collections::BTreeSet;
use std::iter::Peekable;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result};
use bytes::Bytes;
use onetrip_commands::flush::{FLUSH_CELL, Flush};
use onetrip_commands::token;
use onetrip_protocol::ids::ShardId;
use onetrip_storage::{Pair, Scratch, StorageError};
use parking_lot::Mutex;

use super::changes::EntryChanges;

/// It sorts after the name of every cell.
pub const AFTER_CELLS: &[u8] = &[u8::MAX];
/// No shard's own packs get this far.
const FIRST_PACK: u64 = 1 << 63;

/// The latest effect on each cell. A key is the shard and the cell's name. A value is empty if the
/// cell is deleted, and otherwise has one byte before the cell's.
pub struct Overlay {
    scratch: Scratch,
    next_pack: AtomicU64,
    /// The shards in which a FLUSHDB has begun.
    flushed: Mutex<BTreeSet<ShardId>>,
}

/// Is given the name and the value of each cell.
pub type Write<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> Result<()>;

fn key(shard: ShardId, cell: &[u8]) -> Vec<u8> {
    [&shard.to_be_bytes(), cell].concat()
}

impl Overlay {
    pub fn new() -> Result<Overlay> {
        let (next_pack, flushed) = (FIRST_PACK.into(), Mutex::default());
        Ok(Overlay { scratch: Scratch::new()?, next_pack, flushed })
    }

    /// Each shard's entries must come in order.
    pub fn apply(&self, shard: ShardId, entries: Vec<EntryChanges>) -> Result<()> {
        let pack = Vec::from_iter(entries.iter().map(|entry| &entry.tokens[..])).concat();
        let pack_cell = token::pack_cell(self.next_pack.fetch_add(1, Relaxed));
        let pack = (!pack.is_empty()).then(|| (pack_cell.into(), Some(pack.into())));
        let effects = entries.into_iter().flat_map(|entry| entry.effects).chain(pack);
        let pairs = effects.map(|(cell, value)| {
            if cell == FLUSH_CELL && value.as_ref().is_some_and(|it| Flush::decode(it).is_new()) {
                self.flushed.lock().insert(shard);
            }
            (key(shard, &cell), value.map_or(Vec::new(), |value| [&[0], &value[..]].concat()))
        });
        self.scratch.put_all(pairs).context("cannot sort the changes under TMPDIR")
    }

    /// `None` if no entry has touched the cell.
    pub fn get(&self, shard: ShardId, cell: &[u8]) -> Result<Option<Option<Bytes>>> {
        let stored = self.scratch.get(&key(shard, cell))?;
        Ok(stored.map(|stored| stored.get(1..).map(Bytes::copy_from_slice)))
    }

    /// The flush that is under way in the shard, if it began in these entries. All its marks are
    /// then here too.
    pub fn own_flush(&self, shard: ShardId) -> Result<Option<Flush>> {
        let cell = self.get(shard, FLUSH_CELL)?.flatten();
        Ok(cell.filter(|_| self.flushed.lock().contains(&shard)).as_deref().map(Flush::decode))
    }

    /// Begins a walk over the shard's cells in `from..until`.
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_are_added_replaced_and_deleted_within_their_shard_and_range() {
        let overlay = Overlay::new().unwrap();
        let apply = |shard, effects: &[(&'static str, Option<&'static str>)]| {
            let effects =
                effects.iter().map(|&(cell, value)| (cell.into(), value.map(Bytes::from)));
            let entry = EntryChanges { effects: effects.collect(), tokens: Bytes::new() };
            overlay.apply(shard, vec![entry]).unwrap();
        };
        apply(1, &[("a", Some("early")), ("b", Some("")), ("c", Some("1")), ("d", None)]);
        apply(1, &[("c", None), ("d", Some("2")), ("f", Some("3")), ("g", Some("late"))]);
        apply(2, &[("e", None)]);

        let mut seen = Vec::new();
        let mut write = |name: &[u8], value: &[u8]| {
            seen.push(String::from_utf8([name, b"=", value].concat())?);
            Ok(())
        };
        let mut merger = overlay.merger(1, (b"b", b"g"));
        [b"c", b"d", b"e"].iter().for_each(|name| merger.add(*name, b"old", &mut write).unwrap());
        merger.finish(&mut write).unwrap();
        assert_eq!(seen, ["b=", "d=2", "e=old", "f=3"]);
    }
}
