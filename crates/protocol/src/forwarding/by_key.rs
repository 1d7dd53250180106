//! The numbers of a gateway's incomplete requests, under hashes of their streams and keys.
//!
//! A connection seldom has two requests on one key under way, so the newest number of each hash is
//! in a hash table. Only a pipeline's earlier numbers pay for the tree that keeps them in order.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;

use foldhash::HashMap;

use crate::ids::Seq;

/// A set of pairs of a hash and a number.
#[derive(Default)]
pub struct ByKey {
    newest: HashMap<u64, Seq>,
    /// Invariant: each is below the number that `newest` has for its hash.
    earlier: BTreeSet<(u64, Seq)>,
}

impl ByKey {
    /// No higher number may have been inserted.
    pub fn insert(&mut self, hash: u64, number: Seq) {
        // Two keys of one request may have one hash.
        if let Some(earlier) = self.newest.insert(hash, number).filter(|&old| old != number) {
            assert!(earlier < number);
            self.earlier.insert((hash, earlier));
        }
    }

    pub fn remove(&mut self, hash: u64, number: Seq) {
        match self.newest.entry(hash) {
            Entry::Occupied(mut newest) if *newest.get() == number => {
                match self.earlier.range((hash, 0)..(hash, number)).next_back().copied() {
                    Some(pair @ (_, earlier)) => {
                        self.earlier.remove(&pair);
                        newest.insert(earlier);
                    }
                    None => _ = newest.remove(),
                }
            }
            _ => _ = self.earlier.remove(&(hash, number)),
        }
        if self.newest.capacity() > 4096.max(16 * self.newest.len()) {
            self.newest.shrink_to(2 * self.newest.len());
        }
    }

    /// The hash's numbers below `number`, highest first.
    pub fn below(&self, hash: u64, number: Seq) -> impl Iterator<Item = Seq> {
        self.newest.get(&hash).into_iter().flat_map(move |&newest| {
            let earlier = self.earlier.range((hash, 0)..(hash, number)).rev();
            (newest < number).then_some(newest).into_iter().chain(earlier.map(|&(_, it)| it))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::hash::BuildHasher;

    use super::*;

    #[test]
    fn it_behaves_as_one_tree_does() {
        let (mut by_key, mut tree) = (ByKey::default(), BTreeSet::new());
        for turn in 0..20_000u64 {
            let draw = foldhash::quality::FixedState::default().hash_one(turn);
            let (hash, newest) = (draw % 3, turn / 2);
            let recent = newest.saturating_sub((draw >> 8) % 4);
            if (draw >> 32).is_multiple_of(4) {
                by_key.insert(hash, newest);
                tree.insert((hash, newest));
            } else {
                // The oldest, or one of the newest if there is such a pair.
                let oldest = tree.range((hash, 0)..).next().filter(|_| (draw >> 40) % 4 == 1);
                let pair = oldest.copied().unwrap_or((hash, recent));
                by_key.remove(pair.0, pair.1);
                tree.remove(&pair);
            }
            let expected = tree.range((hash, 0)..(hash, recent + 1)).rev().map(|&(_, it)| it);
            assert!(by_key.below(hash, recent + 1).eq(expected));
        }
    }
}
