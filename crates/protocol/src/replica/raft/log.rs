//! The log as Raft sees it: the tail in memory, and older entries read back from disk.
//!
//! ```text
//!       compacted                    stored                  last
//! gone ---------|------ retained ---------|------- tail --------|
//!                          |--- recent ---|
//! ```
//!
//! The *tail* has the entries whose effects are not in the store yet, and is all in memory. The
//! *retained* ones are kept on disk only for other members that lack them, and the *recent* ones
//! among those are in memory too.

use std::collections::VecDeque;

use raft_rs::eraftpb::{Entry, HardState, Snapshot};
use raft_rs::{Error, GetEntriesContext, RaftState, Storage, StorageError};

use super::members::conf_state;
use super::terms::{EntryId, Terms};
use crate::ids::{Index, Term};
use crate::replica::{Damaged, LogReader};
use crate::settings::ReplicaSettings;
use crate::state::State;

/// What an entry costs in memory beyond its data.
const ENTRY_OVERHEAD: usize = 128;
/// The most entries that may be read from disk by a caller that waits. Each may take a read of its
/// own, and the shard's thread sends no heartbeats meanwhile.
pub const MOST_READ_WHILE_WAITING: Index = 32;

/// Invariant: `compacted <= stored <= last`, and the entries between them have no gaps.
pub struct Log {
    /// What Raft starts from. It is not kept up to date.
    initial: RaftState,
    disk: Box<dyn LogReader>,
    /// The entry before the first that we can still send.
    compacted: EntryId,
    /// The last entry whose effects are in the store.
    stored: EntryId,
    /// The terms of the entries from `compacted` to `stored`.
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
    /// The size of replaced entries. The disk keeps them until the log is compacted to the entry
    /// at `replaced_at`, so they count as part of it once that is retained.
    replaced_bytes: usize,
    replaced_at: Index,
    /// The entry with the last change of members since the log was opened. A snapshot from before
    /// it might not name its receiver, who would refuse it.
    members_changed_at: Option<Index>,
    /// Stretches are merged until they are this large, so that a trickle of writes keeps few of
    /// them.
    least_stretch_bytes: u64,
    /// The size of all the entries that were appended since the log was opened.
    appended_bytes: u64,
}

/// Consecutive retained entries, of which we remember only the last and their total size.
struct Stretch {
    last: EntryId,
    bytes: u64,
}

fn size(entry: &Entry) -> usize {
    entry.data.len() + ENTRY_OVERHEAD
}

impl Log {
    /// Reads the tail back from `disk`. `state` is the store's, and `range` has the first and last
    /// index on disk, if there are any entries.
    pub fn open(
        state: &State,
        mut hard_state: HardState,
        range: Option<(Index, Index)>,
        disk: Box<dyn LogReader>,
        settings: &ReplicaSettings,
    ) -> Result<Log, Damaged> {
        let stored = EntryId { index: state.index, term: state.term };
        let (first, last) = range.unwrap_or((state.index + 1, state.index));
        if first > state.index + 1 || last < state.index || hard_state.commit > last {
            return Err(Damaged(format!(
                "the store is at entry {}, but the log has {first} to {last} and {} was committed",
                state.index, hard_state.commit
            )));
        }
        // The commit index is saved lazily, and a bootstrap node has saved no term yet.
        hard_state.commit = hard_state.commit.max(state.index);
        hard_state.term = hard_state.term.max(state.term);
        let mut log = Log {
            initial: RaftState::new(hard_state, conf_state(&state.members)),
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
            replaced_bytes: 0,
            replaced_at: 0,
            members_changed_at: None,
            least_stretch_bytes: (settings.batch_bytes as u64 / 4).max(512),
            appended_bytes: 0,
        };
        let unreadable = |index| Damaged(format!("log entry {index} cannot be read"));
        let read_term = |index| {
            let entry = log.disk.entries(index, index + 1, 1).pop();
            entry.map(|entry| entry.term).ok_or_else(|| unreadable(index))
        };
        // A log that has lost its latest writes may be long enough, and yet hold entries that were
        // replaced. We would hand those out as committed.
        if first <= state.index && read_term(state.index)? != state.term {
            let why = format!("the log and the store have different entries {}", state.index);
            return Err(Damaged(why));
        }
        if first < state.index {
            log.compacted = EntryId { index: first, term: read_term(first)? };
            log.terms = Terms::search(log.compacted, stored, read_term)?;
            // We would have to read the old entries to know their size. This guess lets them go
            // once new ones have filled half of what may be retained.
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

    pub(super) fn last(&self) -> Index {
        self.stored.index + self.tail.len() as Index
    }

    /// The index of the last entry whose effects are in the store.
    pub fn stored(&self) -> Index {
        self.stored.index
    }

    /// The same with its term.
    pub fn stored_end(&self) -> (Term, Index) {
        (self.stored.term, self.stored.index)
    }

    /// The memory that the tail takes.
    pub fn tail_bytes(&self) -> usize {
        self.tail_bytes
    }

    /// The size of all entries since the log was opened. Its growth is the rate of writing.
    pub fn appended_bytes(&self) -> u64 {
        self.appended_bytes
    }

    /// The entry before the first that can still be sent.
    pub fn compacted(&self) -> Index {
        self.compacted.index
    }

    /// Whether the entries through `index` that are not yet in the store exceed `bytes`.
    pub fn has_more_unstored_than(&self, bytes: usize, index: Index) -> bool {
        let later = self.tail.iter().rev().take_while(|entry| entry.index > index);
        self.tail_bytes > bytes
            && index > self.stored.index
            && self.tail_bytes - later.map(size).sum::<usize>() > bytes
    }

    /// Roughly how much of the log lies between `index` and the store.
    pub fn stored_bytes_after(&self, index: Index) -> u64 {
        self.retained
            .iter()
            .rev()
            .take_while(|stretch| stretch.last.index > index)
            .map(|stretch| stretch.bytes)
            .sum()
    }

    /// The entries that the store does not have yet, oldest first.
    pub fn tail(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.tail.iter()
    }

    /// Adds `entries`, in place of any that the log has from the first one's index on.
    pub(super) fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        assert!(self.stored.index < first.index, "a committed entry is being replaced");
        assert!(first.index <= self.last() + 1, "the log would have a gap");
        let kept = (first.index - self.stored.index - 1) as usize;
        let replaced: usize = self.tail.drain(kept..).map(|entry| size(&entry)).sum();
        self.tail_bytes -= replaced;
        if replaced > 0 {
            (self.replaced_bytes, self.replaced_at) = (self.replaced_bytes + replaced, first.index);
        }
        let bytes: usize = entries.iter().map(size).sum();
        self.tail_bytes += bytes;
        self.appended_bytes += bytes as u64;
        self.tail.extend(entries.iter().cloned());
    }

    /// The store now has the entries through `index`.
    pub fn release_through(&mut self, index: Index) {
        assert!(index <= self.last(), "the store is ahead of the log");
        while let Some(entry) = self.tail.pop_front_if(|entry| entry.index <= index) {
            self.stored = EntryId { index: entry.index, term: entry.term };
            self.terms.note(self.stored);
            self.tail_bytes -= size(&entry);
            self.recent_bytes += size(&entry);
            let replaced = match entry.index == self.replaced_at {
                true => std::mem::take(&mut self.replaced_bytes),
                false => 0,
            };
            self.retain((size(&entry) + replaced) as u64);
            self.recent.push_back(entry);
        }
    }

    /// Drops recent entries from memory, but keeps up to `max_bytes` of those from `needed_from`
    /// on.
    pub fn forget_recent(&mut self, needed_from: Option<Index>, max_bytes: usize) {
        let is_needed = |entry: &Entry| needed_from.is_some_and(|from| entry.index >= from);
        while let Some(entry) =
            self.recent.pop_front_if(|entry| !is_needed(entry) || self.recent_bytes > max_bytes)
        {
            self.recent_bytes -= size(&entry);
        }
    }

    /// The entry at `index`, if it is in the tail or recent.
    pub fn in_memory(&self, index: Index) -> Option<&Entry> {
        match index.checked_sub(self.stored.index + 1) {
            Some(offset) => self.tail.get(offset as usize),
            None => self.recent.get(index.checked_sub(self.recent.front()?.index)? as usize),
        }
    }

    fn retain(&mut self, bytes: u64) {
        self.retained_bytes += bytes;
        match self.retained.back_mut() {
            Some(newest) if newest.bytes < self.least_stretch_bytes => {
                *newest = Stretch { last: self.stored, bytes: newest.bytes + bytes };
            }
            _ => self.retained.push_back(Stretch { last: self.stored, bytes }),
        }
    }

    /// Gives up the oldest entries through `limit` while more than `keep_bytes` are retained.
    /// Returns the first index that must stay on disk, if that moved.
    pub fn compact(&mut self, limit: Index, keep_bytes: u64) -> Option<Index> {
        let before = self.compacted;
        while self.retained_bytes > keep_bytes
            && let Some(oldest) = self.retained.pop_front_if(|oldest| oldest.last.index <= limit)
        {
            self.retained_bytes -= oldest.bytes;
            self.compacted = oldest.last;
        }
        self.terms.forget_before(self.compacted.index);
        // The last compacted entry stays, so that its term is known after a restart.
        (self.compacted != before).then_some(self.compacted.index)
    }

    /// Gives up the stored entries through `index`, however small they are. Returns as
    /// [`Log::compact`] does.
    pub fn compact_exactly(&mut self, index: Index) -> Option<Index> {
        if index <= self.compacted.index {
            return None;
        }
        assert!(index <= self.stored.index, "the store lacks those entries");
        let term = self.term(index).expect("the log has the entry");
        self.compact(index, 0);
        self.compacted = EntryId { index, term };
        self.terms.forget_before(index);
        Some(index)
    }

    /// Empties the log, which continues after a snapshot that ends at this entry.
    pub(super) fn restart_after_snapshot(&mut self, index: Index, term: Term) {
        assert!(index >= self.stored.index, "a snapshot would undo committed entries");
        self.stored = EntryId { index, term };
        self.compacted = self.stored;
        self.terms = Terms::from_entry(self.stored);
        (self.tail, self.tail_bytes) = (VecDeque::new(), 0);
        (self.recent, self.recent_bytes) = (VecDeque::new(), 0);
        (self.retained, self.retained_bytes) = (VecDeque::new(), 0);
        self.replaced_bytes = 0;
    }

    pub(super) fn note_members_changed(&mut self, index: Index) {
        self.members_changed_at = Some(index);
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft_rs::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: Index,
        high: Index,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft_rs::Result<Vec<Entry>> {
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        if low <= self.compacted.index {
            return Err(Error::Store(StorageError::Compacted));
        }
        // Only a lagging follower needs entries from disk. If they are not fetched yet, its next
        // response makes Raft ask again.
        if self.in_memory(low).is_none() {
            let in_memory_from =
                self.recent.front().map_or(self.stored.index + 1, |entry| entry.index);
            let until = high.min(in_memory_from);
            let entries = if context.can_async() {
                self.disk.entries_if_ready(low, until, max_bytes)
            } else {
                // Raft's own callers that cannot wait ask only for unapplied entries, which are in
                // the tail.
                assert!(
                    until - low <= MOST_READ_WHILE_WAITING,
                    "a wait for entries {low} to {until}"
                );
                self.disk.entries(low, until, max_bytes)
            };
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

    fn term(&self, index: Index) -> raft_rs::Result<Term> {
        if index < self.compacted.index {
            Err(Error::Store(StorageError::Compacted))
        } else if index <= self.stored.index {
            Ok(self.terms.at(index))
        } else {
            self.in_memory(index)
                .map(|entry| entry.term)
                .ok_or(Error::Store(StorageError::Unavailable))
        }
    }

    fn first_index(&self) -> raft_rs::Result<Index> {
        Ok(self.compacted.index + 1)
    }

    fn last_index(&self) -> raft_rs::Result<Index> {
        Ok(self.last())
    }

    /// This has no data, since the host streams the cells. They may be newer by then, so it tells
    /// Raft only the least that the follower will have.
    fn snapshot(&self, _: Index, _: u64) -> raft_rs::Result<Snapshot> {
        if self.members_changed_at.is_some_and(|index| self.stored.index < index) {
            return Err(Error::Store(StorageError::SnapshotTemporarilyUnavailable));
        }
        let mut snapshot = Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (self.stored.index, self.stored.term);
        Ok(snapshot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Unread;

    impl LogReader for Unread {
        fn entries(&self, _: Index, _: Index, _: u64) -> Vec<Entry> {
            unreachable!("the log begins empty")
        }

        fn entries_if_ready(&self, _: Index, _: Index, _: u64) -> Vec<Entry> {
            unreachable!("the log begins empty")
        }
    }

    /// The log of a deposed leader, from before its last entries were replaced.
    struct AllOfTermOne;

    impl LogReader for AllOfTermOne {
        fn entries(&self, from: Index, until: Index, _: u64) -> Vec<Entry> {
            (from..until).map(|index| Entry { index, term: 1, ..Entry::default() }).collect()
        }

        fn entries_if_ready(&self, from: Index, until: Index, max_bytes: u64) -> Vec<Entry> {
            self.entries(from, until, max_bytes)
        }
    }

    #[test]
    fn a_log_that_has_another_entry_than_the_store_has_applied_is_damaged() {
        for range in [(2, 6), (2, 9), (6, 9)] {
            let opens = |term| {
                let (mut state, settings) = (State::default(), ReplicaSettings::new(3));
                (state.index, state.term) = (6, term);
                let disk = Box::new(AllOfTermOne);
                Log::open(&state, HardState::default(), Some(range), disk, &settings).is_ok()
            };
            assert!(opens(1) && !opens(2), "{range:?}");
        }
    }

    #[test]
    fn replaced_entries_count_as_retained_until_the_log_is_compacted_past_them() {
        const KEEP_BYTES: u64 = 10_000;
        let entry = |index, term, bytes| Entry {
            index,
            term,
            data: vec![0; bytes].into(),
            ..Entry::default()
        };
        let (state, settings) = (State::default(), ReplicaSettings::new(3));
        let mut log =
            Log::open(&state, HardState::default(), None, Box::new(Unread), &settings).unwrap();
        log.append(&[entry(1, 1, 0), entry(2, 1, 0), entry(3, 1, 1 << 20)]);
        log.append(&[entry(2, 2, 0), entry(3, 2, 0)]);
        log.release_through(1);
        assert_eq!(log.compact(1, KEEP_BYTES), None);
        log.release_through(3);
        assert_eq!(log.compact(3, KEEP_BYTES), Some(2));
    }
}
