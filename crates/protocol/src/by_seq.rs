//! A map from a session's sequence numbers.
//!
//! They mostly come in order and go in order, so a sorted queue does in a step or two what a tree
//! does in dozens. But a new leader replays its backlog in the order that new requests need it, and
//! one long queue would then move thousands of values for each write. So the numbers are divided
//! into short blocks, and each block has a queue.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ids::Seq;

const NUMBERS_A_BLOCK: Seq = 256;

/// Invariant: no block is empty.
#[derive(Clone, Debug, PartialEq)]
pub struct BySeq<T>(BTreeMap<Seq, Block<T>>);

impl<T> Default for BySeq<T> {
    fn default() -> BySeq<T> {
        BySeq(BTreeMap::new())
    }
}

impl<T> BySeq<T> {
    pub fn get(&self, seq: Seq) -> Option<&T> {
        let block = self.0.get(&(seq / NUMBERS_A_BLOCK))?;
        block.find(seq).ok().map(|at| &block.0[at].1)
    }

    pub fn last(&self) -> Option<Seq> {
        self.0.last_key_value().and_then(|(_, block)| block.last())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the value that had this number, if any.
    pub fn insert(&mut self, seq: Seq, value: T) -> Option<T> {
        let block = self.0.entry(seq / NUMBERS_A_BLOCK).or_insert(Block(VecDeque::new()));
        match block.find(seq) {
            Ok(at) => Some(std::mem::replace(&mut block.0[at].1, value)),
            Err(at) => {
                block.0.insert(at, (seq, value));
                None
            }
        }
    }

    pub fn remove(&mut self, seq: Seq) -> Option<T> {
        let Entry::Occupied(mut entry) = self.0.entry(seq / NUMBERS_A_BLOCK) else { return None };
        let block = entry.get_mut();
        // It is usually the oldest, and one gap behind that would make `find` search for it.
        let at = if block.0[0].0 == seq { 0 } else { block.find(seq).ok()? };
        let (_, value) = block.0.remove(at)?;
        if block.0.is_empty() {
            entry.remove();
        } else {
            block.give_back_room();
        }
        Some(value)
    }

    /// Gives each value below `limit` to `take`.
    pub fn take_below(&mut self, limit: Seq, mut take: impl FnMut(T)) {
        while let Some(mut entry) = self.0.first_entry() {
            let block = entry.get_mut();
            while let Some((_, value)) = block.0.pop_front_if(|(seq, _)| *seq < limit) {
                take(value);
            }
            if !block.0.is_empty() {
                return;
            }
            entry.remove();
        }
    }

    /// In order, from beyond `after`.
    pub fn iter(&self, after: Option<Seq>) -> impl Iterator<Item = (Seq, &T)> {
        let blocks = self.0.range(after.unwrap_or(0) / NUMBERS_A_BLOCK..);
        let values = blocks.flat_map(|(_, block)| &block.0).map(|(seq, value)| (*seq, value));
        values.skip_while(move |&(seq, _)| Some(seq) <= after)
    }
}

/// It is stored as a plain list of numbers and values.
impl<T: Serialize> Serialize for BySeq<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let count = self.0.values().map(|block| block.0.len()).sum();
        let mut list = serializer.serialize_seq(Some(count))?;
        self.iter(None).try_for_each(|pair| list.serialize_element(&pair))?;
        list.end()
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for BySeq<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<BySeq<T>, D::Error> {
        let mut map = BySeq::default();
        for (seq, value) in Vec::<(Seq, T)>::deserialize(deserializer)? {
            map.insert(seq, value);
        }
        Ok(map)
    }
}

/// Invariant: the numbers rise.
#[derive(Clone, Debug, PartialEq)]
struct Block<T>(VecDeque<(Seq, T)>);

impl<T> Block<T> {
    fn last(&self) -> Option<Seq> {
        self.0.back().map(|&(seq, _)| seq)
    }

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

    /// A witness's memory is counted by its records, so a few that linger must not keep the room
    /// of a full block.
    fn give_back_room(&mut self) {
        if self.0.capacity() > 4 * self.0.len() + 4 {
            self.0.shrink_to(self.0.len());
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
            let seq = turn / 8 + draw % if turn % 5 == 0 { 3 * NUMBERS_A_BLOCK } else { 40 };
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
            assert_eq!(queue.last(), tree.keys().last().copied());
            assert_eq!(codec::encode(&queue), codec::encode(&tree));
            assert_eq!(codec::decode::<BySeq<u64>>(&codec::encode(&tree)).unwrap(), queue);
        }
    }
}
