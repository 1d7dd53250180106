//! The term of each entry that the log keeps only on disk.
//!
//! To find where two logs part, Raft asks for one term after another. A leader that read the disk for each
//! would go silent, and be deposed.

use std::collections::VecDeque;

use crate::ids::{Index, Term};

/// The first entry that is known of each term, in order. Never empty.
pub struct Terms(VecDeque<(Index, Term)>);

impl Terms {
    pub fn from_entry(first: (Index, Term)) -> Terms {
        Terms(VecDeque::from([first]))
    }

    /// Terms never fall, so bisection finds where each begins. No entry is read twice.
    pub fn search<E>(
        first: (Index, Term),
        last: (Index, Term),
        mut read_term: impl FnMut(Index) -> Result<Term, E>,
    ) -> Result<Terms, E> {
        // All is known up to `low`. Of the entries after it, those in `ahead` are, the nearest last.
        let (mut terms, mut low, mut ahead) = (Terms::from_entry(first), first, vec![last]);
        while let Some(&high) = ahead.last() {
            if low.1 == high.1 || low.0 + 1 == high.0 {
                terms.note(high);
                low = high;
                ahead.pop();
            } else {
                let middle = low.0.midpoint(high.0);
                ahead.push((middle, read_term(middle)?));
            }
        }
        Ok(terms)
    }

    /// Entries are noted in order, and the first of a term must not be left out.
    pub fn note(&mut self, (index, term): (Index, Term)) {
        if self.0.back().is_none_or(|&(_, newest)| newest != term) {
            self.0.push_back((index, term));
        }
    }

    pub fn forget_before(&mut self, index: Index) {
        self.0.drain(..self.position(index));
    }

    pub fn at(&self, index: Index) -> Term {
        self.0[self.position(index)].1
    }

    fn position(&self, index: Index) -> usize {
        self.0
            .partition_point(|&(start, _)| start <= index)
            .checked_sub(1)
            .expect("the entry is not compacted")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use raft::Storage;
    use raft::eraftpb::{Entry, HardState};

    use super::*;
    use crate::replica::LogReader;
    use crate::replica::log::Log;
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
            let log = Log::open(&state, HardState::default(), Some((first, last)), disk, &settings).unwrap();
            assert!(reads.swap(0, Ordering::Relaxed) <= TERM_STARTS.len() * last.ilog2() as usize);
            assert!((first..=last).all(|index| log.term(index) == Ok(term_of(index))));
            assert_eq!(reads.load(Ordering::Relaxed), 0);
        }
    }
}
