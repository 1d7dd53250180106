//! The leader's view of the shard: the store, plus everything that it has logged since.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use bytes::Bytes;
use onetrip_commands::{Cell, Cells, Effects};
use raft::eraftpb::Entry;

use super::cache::Cache;
use crate::entry::{self, Builder, Op};
use crate::ids::{ClientId, Index, Now, Term};
use crate::replica::{Core, Store};
use crate::state::State;

/// What a write in a lagging log is charged beyond its entry, for its places in the maps of cells, conflicts
/// and replies. For a small write that is most of its cost.
const WRITE_OVERHEAD: usize = 160;

/// Each with the entry that wrote it.
type NewCells = BTreeMap<Cell, (Index, Option<Bytes>)>;

pub struct Tail {
    /// As of the end of the log, the open entry included.
    state: State,
    /// The newest value of each cell that was written after the store's last checkpoint.
    cells: NewCells,
    cache: RefCell<Cache>,
    term: Term,
    /// The entry that is being filled.
    ///
    /// Invariant: it becomes Raft's next entry in this term, or no entry at all. Clients are told its
    /// index at once, so it must be closed before anything else is proposed.
    open: Builder,
    open_writes: usize,
    close_at_us: Option<u64>,
    uncommitted: VecDeque<Proposed>,
    overhead_bytes: usize,
}

struct Proposed {
    index: Index,
    at_us: u64,
    writes: usize,
    overhead_bytes: usize,
}

impl Tail {
    pub fn inherit(core: &Core) -> Tail {
        let mut tail = Tail {
            state: core.committed.clone(),
            cells: BTreeMap::new(),
            cache: RefCell::new(Cache::new(core.settings.cache_bytes, core.id.0)),
            term: core.term(),
            open: Builder::default(),
            open_writes: 0,
            close_at_us: None,
            uncommitted: VecDeque::new(),
            overhead_bytes: 0,
        };
        // Raft elects only a replica whose whole log is saved, so this is all but its own empty entry.
        for entry in core.raft.store().tail() {
            point_into(&mut tail.cells, entry);
            if entry.index > core.committed.index {
                entry::ops(entry::data_of(entry))
                    .for_each(|op| tail.state.apply(entry.term, entry.index, op));
            }
        }
        tail
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn over<'a>(&'a self, store: &'a dyn Store) -> impl Cells + 'a {
        Overlay { cells: &self.cells, cache: &self.cache, store }
    }

    /// The index that whatever is logged next will have.
    pub fn open_index(&self, core: &Core) -> Index {
        core.raft.raft.raft_log.last_index() + 1
    }

    pub fn log(&mut self, core: &Core, op: Op) {
        self.open_writes += usize::from(matches!(op, Op::Write { .. }));
        self.open.push_op(&op);
        self.state.apply(self.term, self.open_index(core), op);
    }

    pub fn log_effects(&mut self, core: &Core, effects: Effects) {
        let index = self.open_index(core);
        self.open.push_effects(&effects);
        effects.iter().for_each(|(cell, value)| self.cache.get_mut().set(cell, value.as_deref()));
        self.cells.extend(effects.into_iter().map(|(cell, value)| (cell, (index, value))));
    }

    pub fn notify(&mut self, client: ClientId) {
        self.open.notify(client);
    }

    /// Sets a time by which the open entry must be closed, and closes it now if it is full.
    pub fn close_by(&mut self, core: &mut Core, now: Now, delay_us: u64) {
        // On a common grid, so that all shards' entries share packets and fsyncs.
        let at_us = now.mono_us.checked_next_multiple_of(delay_us).unwrap_or(now.mono_us);
        self.close_at_us = Some(self.close_at_us.map_or(at_us, |earlier| earlier.min(at_us)));
        if self.open.bytes() >= core.settings.batch_bytes {
            self.close(core, now);
        }
    }

    pub fn close_at_us(&self) -> Option<u64> {
        self.close_at_us
    }

    pub fn close(&mut self, core: &mut Core, now: Now) {
        self.close_at_us = None;
        if self.open.bytes() > 0 {
            let (index, writes) = (self.open_index(core), std::mem::take(&mut self.open_writes));
            core.raft.propose(Vec::new(), self.open.finish()).expect("a leader can propose");
            let overhead_bytes = if self.is_lagging(core, now) { writes * WRITE_OVERHEAD } else { 0 };
            self.overhead_bytes += overhead_bytes;
            self.uncommitted.push_back(Proposed { index, at_us: now.mono_us, writes, overhead_bytes });
            self.save_memory(core, now);
        }
    }

    /// Closes the open entry, and adds one with nothing in it. Returns that one's index.
    pub fn log_empty_entry(&mut self, core: &mut Core, now: Now) -> Index {
        self.close(core, now);
        let index = self.open_index(core);
        core.raft.propose(Vec::new(), Vec::new()).expect("a leader can propose");
        index
    }

    /// A long tail is held in the entries, in `cells` and in the cache, and its bound counts the values once.
    /// So the cache gives way to it, and while the log lags `cells` points into each entry as it is closed.
    fn save_memory(&mut self, core: &Core, now: Now) {
        let cache_bytes = core.settings.cache_bytes;
        let room_bytes = cache_bytes.saturating_sub(self.bytes(core)).max(cache_bytes / 4);
        self.cache.get_mut().set_bound(room_bytes);
        if self.is_lagging(core, now) {
            let entry = core.raft.raft.raft_log.unstable.entries.last().expect("it was just proposed");
            point_into(&mut self.cells, entry);
        }
    }

    /// Whether our own `entry` is among those that a commit up to `index` is about to release.
    pub fn commits(&self, entry: Index, index: Index) -> bool {
        self.uncommitted.front().is_some_and(|oldest| (oldest.index..=index).contains(&entry))
    }

    pub fn handle_committed(&mut self, index: Index) {
        while let Some(entry) = self.uncommitted.pop_front_if(|entry| entry.index <= index) {
            self.overhead_bytes -= entry.overhead_bytes;
        }
    }

    pub fn handle_stored(&mut self, stored: Index) {
        self.cells.retain(|_, &mut (index, _)| index > stored);
    }

    pub fn is_all_committed(&self) -> bool {
        self.uncommitted.is_empty() && self.open.bytes() == 0
    }

    /// Whether an entry has waited unusually long to be committed. Background work then waits.
    pub fn is_lagging(&self, core: &Core, now: Now) -> bool {
        self.uncommitted
            .front()
            .is_some_and(|oldest| now.mono_us > oldest.at_us + core.settings.election_timeout_us)
    }

    pub fn bytes(&self, core: &Core) -> usize {
        core.raft.store().tail_bytes() + core.raft.raft.raft_log.unstable.entries_size + self.open.bytes()
    }

    pub fn is_full(&self, core: &Core) -> bool {
        self.bytes(core) + self.overhead_bytes >= core.settings.tail_bytes
    }

    pub fn unordered_writes(&self) -> usize {
        self.open_writes + self.uncommitted.iter().map(|entry| entry.writes).sum::<usize>()
    }
}

fn point_into(cells: &mut NewCells, entry: &Entry) {
    for (cell, value) in entry::effects(entry::data_of(entry)) {
        cells.insert(cell.to_vec(), (entry.index, value.map(|value| entry.data.slice_ref(value))));
    }
}

struct Overlay<'a> {
    cells: &'a NewCells,
    cache: &'a RefCell<Cache>,
    store: &'a dyn Store,
}

impl Cells for Overlay<'_> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        let mut cache = self.cache.borrow_mut();
        cache.get(cell).or_else(|| match self.cells.get(cell) {
            Some((_, value)) => value.clone(),
            // Absence is not remembered: it may only mean that the cell was not in memory.
            None => self.store.get(cell).inspect(|value| cache.set(cell, Some(value))),
        })
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        if from >= until {
            return;
        }
        let mut newer =
            self.cells.range::<[u8], _>((Bound::Included(from), Bound::Excluded(until))).peekable();
        let mut wants_more = true;
        self.store.scan(from, until, &mut |stored, stored_value| {
            let mut replaced = false;
            while wants_more && let Some((cell, (_, value))) = newer.next_if(|(cell, _)| &cell[..] <= stored)
            {
                replaced = cell == stored;
                wants_more = value.as_ref().is_none_or(|value| visit(cell, value));
            }
            wants_more = wants_more && (replaced || visit(stored, stored_value));
            wants_more
        });
        while wants_more && let Some((cell, (_, value))) = newer.next() {
            wants_more = value.as_ref().is_none_or(|value| visit(cell, value));
        }
    }
}
