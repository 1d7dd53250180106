//! The log as Raft sees it: the tail in memory, and older entries read back from disk.

use std::cell::Cell;
use std::collections::VecDeque;

use raft::eraftpb::{Entry, HardState, Snapshot};
use raft::{Error, GetEntriesContext, RaftState, Storage, StorageError};

use super::terms::Terms;
use super::{Damaged, LogReader};
use crate::ids::{Index, Term};
use crate::settings::ReplicaSettings;
use crate::state::State;

/// What an entry costs in memory beyond its data.
const ENTRY_OVERHEAD: usize = 128;
/// However small the batches, a follower must catch up faster than the log grows.
const MIN_READ_BUDGET: usize = 8 << 10;
/// How many entries may be asked for with a wait. Each may be a read of its own, on the shard's thread.
pub const MOST_READ_WHILE_WAITING: Index = 32;

pub struct Log {
    initial: RaftState,
    disk: Box<dyn LogReader>,
    /// The entry before the first that we can still send.
    compacted: (Index, Term),
    /// The last entry whose effects are in the store.
    stored: (Index, Term),
    /// Of the entries from `compacted` to `stored`.
    terms: Terms,
    /// Every entry after `stored`.
    tail: VecDeque<Entry>,
    tail_bytes: usize,
    /// The newest entries up to `stored`, while a follower has yet to confirm them.
    recent: VecDeque<Entry>,
    recent_bytes: usize,
    /// Stretches of the log up to `stored`, oldest first, which are compacted whole.
    retained: VecDeque<Stretch>,
    retained_bytes: u64,
    /// A snapshot from before the latest change of members might not name its receiver, who would refuse it.
    members_changed_at: Index,
    /// Bytes that may still be read from disk this tick, so that catching a follower up does not flood the link.
    read_budget: Cell<i64>,
    read_budget_per_tick: i64,
}

struct Stretch {
    last: (Index, Term),
    bytes: u64,
}

fn size(entry: &Entry) -> usize {
    entry.data.len() + ENTRY_OVERHEAD
}

impl Log {
    pub fn open(
        state: &State,
        mut hard_state: HardState,
        range: Option<(Index, Index)>,
        disk: Box<dyn LogReader>,
        settings: &ReplicaSettings,
    ) -> Result<Log, Damaged> {
        let stored = (state.index, state.term);
        let (first, last) = range.unwrap_or((state.index + 1, state.index));
        if first > state.index + 1 || last < state.index || hard_state.commit > last {
            return Err(Damaged(format!(
                "the store is at entry {}, but the log has {first} to {last} and {} was committed",
                state.index, hard_state.commit
            )));
        }
        // The commit index is saved lazily, and a founder has saved no term yet.
        hard_state.commit = hard_state.commit.max(state.index);
        hard_state.term = hard_state.term.max(state.term);
        let mut log = Log {
            initial: RaftState::new(hard_state, state.members.to_raft()),
            disk,
            compacted: stored,
            stored,
            terms: Terms::from_entry(stored),
            tail: VecDeque::new(),
            tail_bytes: 0,
            recent: VecDeque::new(),
            recent_bytes: 0,
            retained: VecDeque::new(),
            retained_bytes: 0,
            members_changed_at: 0,
            read_budget: Cell::new(0),
            read_budget_per_tick: (4 * settings.batch_bytes).max(MIN_READ_BUDGET) as i64,
        };
        let unreadable = |index| Damaged(format!("log entry {index} cannot be read"));
        if first < state.index {
            let read_term = |index| {
                log.disk
                    .entries(index, index + 1, 1)
                    .pop()
                    .map(|entry| entry.term)
                    .ok_or_else(|| unreadable(index))
            };
            log.compacted = (first, read_term(first)?);
            log.terms = Terms::search(log.compacted, stored, read_term)?;
            // Its true size is unknown. It goes once new entries have filled half the allowance.
            log.retain(settings.retained_log_bytes / 2);
        }
        while log.last() < last {
            let next = log.last() + 1;
            let entries = log.disk.entries(next, last + 1, 1 << 20);
            entries.first().filter(|entry| entry.index == next).ok_or_else(|| unreadable(next))?;
            log.append(&entries);
        }
        Ok(log)
    }

    fn last(&self) -> Index {
        self.stored.0 + self.tail.len() as Index
    }

    pub fn stored(&self) -> Index {
        self.stored.0
    }

    pub fn tail_bytes(&self) -> usize {
        self.tail_bytes
    }

    /// Roughly how much of the log lies between `index` and the store.
    pub fn stored_bytes_after(&self, index: Index) -> u64 {
        self.retained
            .iter()
            .rev()
            .take_while(|stretch| stretch.last.0 > index)
            .map(|stretch| stretch.bytes)
            .sum()
    }

    pub fn tail(&self) -> impl Iterator<Item = &Entry> {
        self.tail.iter()
    }

    pub fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        assert!(self.stored.0 < first.index && first.index <= self.last() + 1);
        let kept = (first.index - self.stored.0 - 1) as usize;
        self.tail_bytes -= self.tail.drain(kept..).map(|entry| size(&entry)).sum::<usize>();
        self.tail_bytes += entries.iter().map(size).sum::<usize>();
        self.tail.extend(entries.iter().cloned());
    }

    /// The store now has the entries through `index`.
    pub fn release_through(&mut self, index: Index) {
        let mut bytes = 0;
        while let Some(entry) = self.tail.pop_front_if(|entry| entry.index <= index) {
            bytes += size(&entry);
            self.stored = (entry.index, entry.term);
            self.terms.note(self.stored);
            self.recent.push_back(entry);
        }
        self.recent_bytes += bytes;
        self.tail_bytes -= bytes;
        if bytes > 0 {
            self.retain(bytes as u64);
        }
    }

    /// Drops stored entries from memory: those before `confirmed`, and any beyond `max_bytes`.
    pub fn forget_recent(&mut self, confirmed: Index, max_bytes: usize) {
        while let Some(entry) =
            self.recent.pop_front_if(|entry| entry.index < confirmed || self.recent_bytes > max_bytes)
        {
            self.recent_bytes -= size(&entry);
        }
    }

    fn in_memory(&self, index: Index) -> Option<&Entry> {
        match index.checked_sub(self.stored.0 + 1) {
            Some(offset) => self.tail.get(offset as usize),
            None => self.recent.get(index.checked_sub(self.recent.front()?.index)? as usize),
        }
    }

    fn retain(&mut self, bytes: u64) {
        self.retained_bytes += bytes;
        match self.retained.back_mut() {
            // Small stretches are merged, so that a trickle of writes keeps few of them.
            Some(newest) if newest.bytes < self.read_budget_per_tick as u64 / 16 => {
                *newest = Stretch { last: self.stored, bytes: newest.bytes + bytes };
            }
            _ => self.retained.push_back(Stretch { last: self.stored, bytes }),
        }
    }

    /// Gives up the oldest entries through `limit` while more than `keep_bytes` are retained. Returns
    /// the first index that must stay on disk, if that moved.
    pub fn compact(&mut self, limit: Index, keep_bytes: u64) -> Option<Index> {
        let before = self.compacted;
        while self.retained_bytes > keep_bytes
            && let Some(oldest) = self.retained.pop_front_if(|oldest| oldest.last.0 <= limit)
        {
            self.retained_bytes -= oldest.bytes;
            self.compacted = oldest.last;
        }
        self.terms.forget_before(self.compacted.0);
        // The last compacted entry stays, so that its term is known after a restart.
        (self.compacted != before).then_some(self.compacted.0)
    }

    pub fn restart_after_snapshot(&mut self, index: Index, term: Term) {
        (self.compacted, self.stored) = ((index, term), (index, term));
        self.terms = Terms::from_entry(self.stored);
        (self.tail, self.tail_bytes) = (VecDeque::new(), 0);
        (self.recent, self.recent_bytes) = (VecDeque::new(), 0);
        (self.retained, self.retained_bytes) = (VecDeque::new(), 0);
    }

    pub fn note_members_changed(&mut self, index: Index) {
        self.members_changed_at = index;
    }

    pub fn refill_read_budget(&mut self) {
        self.read_budget.set(self.read_budget.get().min(0) + self.read_budget_per_tick);
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: Index,
        high: Index,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        if low <= self.compacted.0 {
            return Err(Error::Store(StorageError::Compacted));
        }
        // Only a lagging follower needs these. Its next response makes Raft ask again.
        if self.in_memory(low).is_none() {
            let in_memory_from = self.recent.front().map_or(self.stored.0 + 1, |entry| entry.index);
            let until = high.min(in_memory_from);
            let entries = match self.read_budget.get() {
                1.. if context.can_async() => self.disk.entries_if_ready(low, until, max_bytes),
                // Raft's own callers that cannot wait ask only for unapplied entries, which are in the tail.
                1.. => {
                    assert!(until - low <= MOST_READ_WHILE_WAITING, "a wait for entries {low} to {until}");
                    self.disk.entries(low, until, max_bytes)
                }
                _ => Vec::new(),
            };
            self.read_budget.update(|left| left - entries.iter().map(size).sum::<usize>() as i64);
            return if entries.is_empty() {
                Err(Error::Store(StorageError::LogTemporarilyUnavailable))
            } else {
                Ok(entries)
            };
        }
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let had_room = bytes < max_bytes;
            bytes += entry.data.len() as u64;
            had_room
        };
        Ok((low..high).map_while(|index| self.in_memory(index)).take_while(fits).cloned().collect())
    }

    fn term(&self, index: Index) -> raft::Result<Term> {
        if index < self.compacted.0 {
            Err(Error::Store(StorageError::Compacted))
        } else if index <= self.stored.0 {
            Ok(self.terms.at(index))
        } else {
            self.in_memory(index).map(|entry| entry.term).ok_or(Error::Store(StorageError::Unavailable))
        }
    }

    fn first_index(&self) -> raft::Result<Index> {
        Ok(self.compacted.0 + 1)
    }

    fn last_index(&self) -> raft::Result<Index> {
        Ok(self.last())
    }

    /// Only tells Raft where the follower will at least be. The host streams the cells themselves.
    fn snapshot(&self, _: Index, _: u64) -> raft::Result<Snapshot> {
        if self.stored.0 < self.members_changed_at {
            return Err(Error::Store(StorageError::SnapshotTemporarilyUnavailable));
        }
        let mut snapshot = Snapshot::default();
        (snapshot.mut_metadata().index, snapshot.mut_metadata().term) = self.stored;
        Ok(snapshot)
    }
}
