//! Puts one shard together from its surviving replicas.
//!
//! As a new leader would, it takes the whole of the most recent log, and then runs the writes that
//! only witnesses hold. Unlike a leader, it may lack the majority that makes that complete.

use std::cell::RefCell;
use std::collections::BTreeSet;

use anyhow::{Context, Result};
use bytes::Bytes;
use onetrip_commands::flush::FLUSH_CELLS;
use onetrip_commands::restore::{ClosedTag, FIRST_CELL, GateState};
use onetrip_commands::{Cells, key_of_cell};
use onetrip_protocol::ids::{Index, ShardId, Term};
use onetrip_protocol::replica::Saved;
use onetrip_protocol::state::State;
use onetrip_protocol::{codec, entry};
use onetrip_storage::{CellsId, StoppedDisk};

use super::rivals::Rivals;
use super::{Survivor, replaying};
use crate::backup::changes::EntryChanges;
use crate::backup::contents::{AFTER_CELLS, PERIODS_CELL, Write};
use crate::backup::overlay::Overlay;
use crate::shards::chunks::Chunk;

const CHUNK_BYTES: usize = 2 << 20;

#[derive(Default)]
pub struct Findings {
    /// How many regions had a replica.
    pub regions: usize,
    pub uncommitted_entries: u64,
    /// A restore had put back only a part of it.
    pub closed_tag: Option<ClosedTag>,
    /// How many writes were run from witnesses' records.
    pub replayed: u64,
    /// The users' keys of the records that could not be.
    pub unreplayed_keys: BTreeSet<Vec<u8>>,
    /// Those of the writes whose order the folders do not tell.
    pub contested_keys: BTreeSet<Vec<u8>>,
}

struct Replica<'a> {
    survivor: &'a Survivor,
    cells: CellsId,
    saved: Saved,
    /// The store's.
    state: State,
    /// Its last entry.
    end: (Term, Index),
}

impl Replica<'_> {
    /// `None` if the node has no replica of the shard, or one that has yet to be filled.
    fn load(survivor: &Survivor, shard: ShardId) -> Result<Option<Replica<'_>>> {
        let Some((cells, saved)) = survivor.disk.load(shard)? else { return Ok(None) };
        let Some(state) = &saved.state else { return Ok(None) };
        let state: State = codec::decode(state)?;
        let end = match saved.log.filter(|&(_, last)| last > state.index) {
            Some((_, last)) => (survivor.disk.entries((shard, cells), last, last)?[0].term, last),
            None => (state.term, state.index),
        };
        Ok(Some(Replica { survivor, cells, saved, state, end }))
    }
}

/// Gives `store` the shard's cells, in chunks. `None` if no survivor has the shard.
pub(super) fn salvage(
    survivors: &[Survivor],
    shard: ShardId,
    store: &dyn Fn(&[u8]) -> Result<()>,
) -> Result<Option<Findings>> {
    let mut replicas = Vec::new();
    for survivor in survivors {
        let loaded = Replica::load(survivor, shard);
        replicas.extend(loaded.with_context(|| format!("cannot read {}", survivor.node.name))?);
    }
    let Some(best) = replicas.iter().max_by_key(|replica| replica.end) else { return Ok(None) };
    let (disk, mut state, last) = (&best.survivor.disk, best.state.clone(), best.end.1);
    let (overlay, failure) = (Overlay::new()?, RefCell::default());
    let cells = Layers { disk, cells: best.cells, shard, overlay, failure };
    cells.overlay.begin((shard, 0), |write| {
        write(PERIODS_CELL, &codec::encode(&state.tokens))?;
        cells.scan_store(FLUSH_CELLS, write)
    })?;
    let committed = replicas.iter().map(|it| it.saved.hard_state.commit.max(it.state.index)).max();
    let (committed, mut rivals) = (committed.unwrap_or(0), Rivals::default());
    let whose = || format!("while reading {}", best.survivor.node.name);
    while state.index < last {
        let mut changes = Vec::new();
        for entry in disk.entries((shard, best.cells), state.index + 1, last).with_context(whose)? {
            let data = entry.data.slice_ref(entry::data_of(&entry));
            entry::ops(&data).for_each(|op| state.apply(entry.term, entry.index, op));
            (state.term, state.index) = (entry.term, entry.index);
            if entry.index > committed {
                let keys = entry::effects(&data).filter_map(|(cell, _)| key_of_cell(cell));
                rivals.note_uncommitted(entry.term, keys);
            }
            changes.push(EntryChanges::of(&data));
        }
        cells.apply(changes)?;
    }
    anyhow::ensure!(!GateState::of(&cells).is_incomplete(), "a restore had broken off");

    let mut findings = Findings {
        regions: BTreeSet::from_iter(replicas.iter().map(|it| it.survivor.node.region)).len(),
        uncommitted_entries: last.saturating_sub(committed),
        closed_tag: GateState::of(&cells).closed_tag(),
        ..Findings::default()
    };
    replaying::replay(replicas.iter().map(|it| &it.saved), state, &cells, rivals, &mut findings)?;
    cells.write(store).with_context(whose)?;
    Ok(Some(findings))
}

/// A replica's store, with what follows it laid over it.
pub struct Layers<'a> {
    disk: &'a StoppedDisk,
    cells: CellsId,
    shard: ShardId,
    overlay: Overlay,
    /// A read for a command cannot fail, so its error waits here for [`Layers::write`].
    failure: RefCell<Option<anyhow::Error>>,
}

impl Layers<'_> {
    pub fn apply(&self, entries: Vec<EntryChanges>) -> Result<()> {
        self.overlay.apply((self.shard, 0), entries)
    }

    fn note<T>(&self, outcome: Result<T>) -> Option<T> {
        outcome.map_err(|error| _ = self.failure.borrow_mut().get_or_insert(error)).ok()
    }

    fn scan_store(&self, range: (&[u8], &[u8]), write: Write) -> Result<()> {
        let mut written = Ok(());
        self.disk.scan(self.cells, range, &mut |name, value| {
            written = write(name, value);
            written.is_ok()
        })?;
        written
    }

    fn write(&self, store: &dyn Fn(&[u8]) -> Result<()>) -> Result<()> {
        let (all, mut chunk) = ((FIRST_CELL, AFTER_CELLS), Chunk::default());
        let stored = |write: Write| self.scan_store(all, write);
        self.overlay.merge((self.shard, all), stored, &mut |name, value| {
            chunk.push(name, value);
            match chunk.bytes.len() < CHUNK_BYTES {
                true => Ok(()),
                false => store(&std::mem::take(&mut chunk).bytes),
            }
        })?;
        self.failure.take().map_or_else(|| store(&chunk.bytes), Err)
    }
}

impl Cells for Layers<'_> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        let stored = || self.note(self.disk.get(self.cells, cell).map_err(Into::into))?;
        self.note(self.overlay.get(self.shard, cell))?.unwrap_or_else(|| stored().map(Bytes::from))
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        if from >= until {
            return;
        }
        let (mut merger, mut has_stopped) = (self.overlay.merger(self.shard, (from, until)), false);
        let mut write = |name: &[u8], value: &[u8]| {
            has_stopped = !visit(name, value);
            anyhow::ensure!(!has_stopped);
            Ok(())
        };
        let merged =
            self.scan_store((from, until), &mut |name, value| merger.add(name, value, &mut write));
        let outcome = merged.and_then(|()| merger.finish(&mut write));
        if !has_stopped {
            self.note(outcome);
        }
    }
}
