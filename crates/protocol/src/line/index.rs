//! The numbers of incomplete requests, by line.
//!
//! A connection seldom has two requests on one tag under way, so the newest number of each line is
//! in a hash table. Only a pipeline's earlier numbers pay for the tree that keeps them in order.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;

use foldhash::HashMap;

use super::Line;
use crate::ids::Seq;

/// A set of pairs of a line and a number.
#[derive(Default)]
pub struct LineIndex {
    newest: HashMap<Line, Seq>,
    /// Invariant: each is below the number that `newest` has for its line.
    earlier: BTreeSet<(Line, Seq)>,
}

impl LineIndex {
    /// No higher number may have been inserted.
    pub fn insert(&mut self, line: Line, number: Seq) {
        // A request may name one line twice.
        if let Some(earlier) = self.newest.insert(line, number).filter(|&old| old != number) {
            assert!(earlier < number);
            self.earlier.insert((line, earlier));
        }
    }

    pub fn remove(&mut self, line: Line, number: Seq) {
        match self.newest.entry(line) {
            Entry::Occupied(mut newest) if *newest.get() == number => {
                match self.earlier.range((line, 0)..(line, number)).next_back().copied() {
                    Some(pair @ (_, earlier)) => {
                        self.earlier.remove(&pair);
                        newest.insert(earlier);
                    }
                    None => _ = newest.remove(),
                }
            }
            _ => _ = self.earlier.remove(&(line, number)),
        }
        if self.newest.capacity() > 4096.max(16 * self.newest.len()) {
            self.newest.shrink_to(2 * self.newest.len());
        }
    }

    /// The line's highest number below `number`.
    pub fn before(&self, line: Line, number: Seq) -> Option<Seq> {
        match *self.newest.get(&line)? {
            newest if newest < number => Some(newest),
            _ => self.earlier.range((line, 0)..(line, number)).next_back().map(|&(_, it)| it),
        }
    }

    /// The line's lowest number above `number`.
    pub fn after(&self, line: Line, number: Seq) -> Option<Seq> {
        let newest = *self.newest.get(&line).filter(|&&newest| newest > number)?;
        let next = self.earlier.range((line, number + 1)..(line, newest)).next();
        Some(next.map_or(newest, |&(_, it)| it))
    }
}

#[cfg(test)]
mod tests {
    use std::hash::BuildHasher;

    use super::*;

    #[test]
    fn it_behaves_as_one_tree_does() {
        let (mut index, mut tree) = (LineIndex::default(), BTreeSet::new());
        for turn in 0..20_000u64 {
            let draw = foldhash::quality::FixedState::default().hash_one(turn);
            let (line, newest) = (Line(draw % 3), turn / 2);
            let recent = newest.saturating_sub((draw >> 8) % 4);
            if (draw >> 32).is_multiple_of(4) {
                index.insert(line, newest);
                tree.insert((line, newest));
            } else {
                // The oldest, or one of the newest if there is such a pair.
                let oldest = tree.range((line, 0)..).next().filter(|_| (draw >> 40) % 4 == 1);
                let pair = oldest.copied().unwrap_or((line, recent));
                index.remove(pair.0, pair.1);
                tree.remove(&pair);
            }
            let before = tree.range((line, 0)..(line, recent)).next_back();
            assert_eq!(index.before(line, recent), before.map(|&(_, it)| it));
            let after = tree.range((line, recent + 1)..(line, Seq::MAX)).next();
            assert_eq!(index.after(line, recent), after.map(|&(_, it)| it));
        }
    }
}
