//! A map from a session's sequence numbers.
//!
//! They mostly come in order and go in order, so a sorted queue does in a step or two what a tree
//! does in dozens. Out of order it is as right, and moves whichever end is nearer, which a client's
//! bound on its incomplete writes keeps short.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::ids::Seq;

/// Invariant: the numbers rise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BySeq<T>(VecDeque<(Seq, T)>);

impl<T> Default for BySeq<T> {
    fn default() -> BySeq<T> {
        BySeq(VecDeque::new())
    }
}

impl<T> BySeq<T> {
    /// Where it is, or else where it belongs.
    fn find(&self, seq: Seq) -> Result<usize, usize> {
        let Some(back_by) = self.last().and_then(|last| last.checked_sub(seq)) else {
            return Err(self.0.len());
        };
        // With no gaps since, it is as far from the end as its number is.
        let guess = (self.0.len() - 1).saturating_sub(back_by as usize);
        if self.0[guess].0 == seq {
            Ok(guess)
        } else {
            self.0.binary_search_by_key(&seq, |&(seq, _)| seq)
        }
    }

    pub fn get(&self, seq: Seq) -> Option<&T> {
        self.find(seq).ok().map(|at| &self.0[at].1)
    }

    pub fn last(&self) -> Option<Seq> {
        self.0.back().map(|&(seq, _)| seq)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the value that had this number, if any.
    pub fn insert(&mut self, seq: Seq, value: T) -> Option<T> {
        // Doubling would waste too much of a witness that holds millions.
        if self.0.len() == self.0.capacity() {
            self.0.reserve_exact(self.0.len() / 4 + 4);
        }
        match self.find(seq) {
            Ok(at) => Some(std::mem::replace(&mut self.0[at].1, value)),
            Err(at) => {
                self.0.insert(at, (seq, value));
                None
            }
        }
    }

    pub fn remove(&mut self, seq: Seq) -> Option<T> {
        // It is usually the oldest, and one gap behind that would make `find` search for it.
        let at = if self.0.front()?.0 == seq { 0 } else { self.find(seq).ok()? };
        let (_, value) = self.0.remove(at)?;
        self.give_back_room();
        Some(value)
    }

    /// Gives each value below `limit` to `take`.
    pub fn take_below(&mut self, limit: Seq, mut take: impl FnMut(T)) {
        while let Some((_, value)) = self.0.pop_front_if(|(seq, _)| *seq < limit) {
            take(value);
        }
        self.give_back_room();
    }

    /// In order, from beyond `after`.
    pub fn iter(&self, after: Option<Seq>) -> impl Iterator<Item = (Seq, &T)> {
        let first = after.map_or(0, |after| self.find(after).map_or_else(|at| at, |at| at + 1));
        self.0.range(first..).map(|(seq, value)| (*seq, value))
    }

    fn give_back_room(&mut self) {
        if self.0.capacity() > 4 * self.0.len() + 16 {
            self.0.shrink_to(2 * self.0.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::hash::BuildHasher;

    use super::*;
    use crate::codec;

    #[test]
    fn it_behaves_and_is_stored_as_a_tree_is() {
        let (mut queue, mut tree) = (BySeq::default(), BTreeMap::new());
        for turn in 0..20_000u64 {
            let draw = foldhash::quality::FixedState::default().hash_one(turn);
            let seq = turn / 8 + draw % 40;
            match (draw >> 32) % 50 {
                0 => {
                    queue.take_below(seq, drop);
                    tree = tree.split_off(&seq);
                }
                1..15 => assert_eq!(queue.remove(seq), tree.remove(&seq)),
                _ => {
                    queue.insert(seq, turn);
                    tree.insert(seq, turn);
                }
            }
            assert_eq!(queue.get(seq + 1), tree.get(&(seq + 1)));
            assert!(
                queue.iter(Some(seq)).eq(tree.range(seq + 1..).map(|(&seq, value)| (seq, value)))
            );
            assert_eq!(codec::encode(&queue), codec::encode(&tree));
        }
    }
}
