//! The term of each entry that the log keeps only on disk.
//!
//! To find where two logs part, Raft asks for one term after another. A leader that read the disk
//! for each would go silent, and be deposed.

use std::collections::VecDeque;

use crate::ids::{Index, Term};

/// An index and a term, which together name one entry in every replica's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryId {
    pub index: Index,
    pub term: Term,
}

/// The first known entry of each term, in order. It is never empty.
pub struct Terms(VecDeque<EntryId>);

impl Terms {
    pub fn from_entry(first: EntryId) -> Terms {
        Terms(VecDeque::from([first]))
    }

    /// Finds where each term begins between two entries. Terms never fall along a log, so bisection
    /// can, and it reads no entry twice.
    pub fn search<E>(
        first: EntryId,
        last: EntryId,
        mut read_term: impl FnMut(Index) -> Result<Term, E>,
    ) -> Result<Terms, E> {
        // The terms of all entries up to `low` are known. `ahead` has the later entries that have
        // been read, the nearest last.
        let (mut terms, mut low, mut ahead) = (Terms::from_entry(first), first, vec![last]);
        while let Some(&high) = ahead.last() {
            if low.term == high.term || low.index + 1 == high.index {
                terms.note(high);
                low = high;
                ahead.pop();
            } else {
                let index = low.index.midpoint(high.index);
                ahead.push(EntryId { index, term: read_term(index)? });
            }
        }
        Ok(terms)
    }

    /// Entries must be noted in order, and the first of a term must not be left out.
    pub fn note(&mut self, entry: EntryId) {
        let newest = self.0.back().expect("it is never empty");
        assert!(newest.index <= entry.index);
        if newest.term != entry.term {
            self.0.push_back(entry);
        }
    }

    /// Forgets the terms that ended before `index`.
    pub fn forget_before(&mut self, index: Index) {
        self.0.drain(..self.position(index));
    }

    /// The term of the entry at `index`, which must be neither forgotten nor beyond those noted.
    pub fn at(&self, index: Index) -> Term {
        self.0[self.position(index)].term
    }

    fn position(&self, index: Index) -> usize {
        let begun = self.0.partition_point(|first| first.index <= index);
        begun.checked_sub(1).expect("the entry is not compacted")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use raft_rs::Storage;
    use raft_rs::eraftpb::{Entry, HardState};

    use super::*;
    use crate::replica::LogReader;
    use crate::replica::raft::Log;
    use crate::settings::ReplicaSettings;
    use crate::state::State;

    const TERM_STARTS: [Index; 6] = [1, 11, 12, 5_000, 5_001, 100_000];

    fn term_of(index: Index) -> Term {
        3 * TERM_STARTS.partition_point(|&start| start <= index) as Term
    }

    struct CountingDisk(Arc<AtomicUsize>);

    impl LogReader for CountingDisk {
        fn entries(&self, index: Index, _: Index, _: u64) -> Vec<Entry> {
            self.0.fetch_add(1, Ordering::Relaxed);
            vec![Entry { index, term: term_of(index), ..Entry::default() }]
        }

        fn entries_if_ready(&self, _: Index, _: Index, _: u64) -> Vec<Entry> {
            unreachable!("no entries are asked for")
        }
    }

    #[test]
    fn a_reopened_log_knows_every_term_without_reading_the_disk() {
        for (first, last) in [(10, 100_000), (1, 99_999), (11, 12), (12, 4_999), (5_000, 5_000)] {
            let mut state = State::default();
            (state.index, state.term) = (last, term_of(last));
            let reads = Arc::new(AtomicUsize::new(0));
            let (disk, settings) = (Box::new(CountingDisk(reads.clone())), ReplicaSettings::new(3));
            let log = Log::open(&state, HardState::default(), Some((first, last)), disk, &settings)
                .unwrap();
            assert!(reads.swap(0, Ordering::Relaxed) <= TERM_STARTS.len() * last.ilog2() as usize);
            assert!((first..=last).all(|index| log.term(index) == Ok(term_of(index))));
            assert_eq!(reads.load(Ordering::Relaxed), 0);
        }
    }
}
