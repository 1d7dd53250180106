//! A map from a session's sequence numbers.
//!
//! They mostly come in order and go in order, so a sorted queue does in a step or two what a tree
//! does in dozens. But a new leader replays its backlog in the order that new requests need it, and
//! one long queue would then move thousands of values for each write. So the values that would
//! have to move go into a tree instead.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ids::Seq;
use crate::prefetch::prefetch_beyond;

/// The most values that one insertion or removal moves within the queue.
const MOST_MOVED: usize = 128;

#[derive(Clone, Debug)]
pub struct BySeq<T> {
    /// The highest number. It is kept here so that looking for a new one waits for no memory.
    last: Option<Seq>,
    /// Invariant: the numbers rise, and are above all those in `older`.
    queue: VecDeque<(Seq, T)>,
    older: BTreeMap<Seq, T>,
}

impl<T> Default for BySeq<T> {
    fn default() -> BySeq<T> {
        BySeq { last: None, queue: VecDeque::new(), older: BTreeMap::new() }
    }
}

impl<T> BySeq<T> {
    #[inline]
    pub fn get(&self, seq: Seq) -> Option<&T> {
        match self.find(seq) {
            Ok(at) => Some(&self.queue[at].1),
            Err(0) => self.older.get(&seq),
            Err(_) => None,
        }
    }

    /// One that has about so many before it, if that is quick to find.
    pub fn near_front(&self, before: usize) -> Option<&T> {
        self.queue.get(before).map(|(_, value)| value)
    }

    pub fn last(&self) -> Option<Seq> {
        self.last
    }

    pub fn is_empty(&self) -> bool {
        self.last.is_none()
    }

    /// Returns the value that had this number, if any.
    #[inline]
    pub fn insert(&mut self, seq: Seq, value: T) -> Option<T> {
        if Some(seq) <= self.last {
            return self.insert_out_of_order(seq, value);
        }
        prefetch_beyond(self.queue.push_back_mut((seq, value)));
        self.last = Some(seq);
        None
    }

    fn insert_out_of_order(&mut self, seq: Seq, value: T) -> Option<T> {
        let at = match self.find(seq) {
            Ok(at) => return Some(std::mem::replace(&mut self.queue[at].1, value)),
            Err(0) if self.older.last_key_value().is_some_and(|(&last, _)| seq <= last) => {
                return self.older.insert(seq, value);
            }
            Err(at) => self.bring_near_an_end(at),
        };
        self.queue.insert(at, (seq, value));
        None
    }

    pub fn remove(&mut self, seq: Seq) -> Option<T> {
        let value = match self.find(seq) {
            Ok(0) => {
                self.queue.front().inspect(|&it| prefetch_beyond(it));
                self.queue.pop_front()?.1
            }
            Ok(at) => {
                let at = self.bring_near_an_end(at);
                self.queue.remove(at)?.1
            }
            Err(_) => self.older.remove(&seq)?,
        };
        if self.last == Some(seq) {
            let last = self.queue.back().map(|(seq, _)| seq);
            self.last = last.or_else(|| self.older.keys().next_back()).copied();
        }
        self.give_back_room();
        Some(value)
    }

    /// Gives each value below `limit` to `take`.
    pub fn take_below(&mut self, limit: Seq, mut take: impl FnMut(T)) {
        while !self.older.is_empty()
            && let Some(first) = self.older.first_entry().filter(|first| *first.key() < limit)
        {
            take(first.remove());
        }
        while let Some((_, value)) = self.queue.pop_front_if(|(seq, _)| *seq < limit) {
            self.queue.front().inspect(|&it| prefetch_beyond(it));
            take(value);
        }
        self.last = self.last.filter(|&last| last >= limit);
        self.give_back_room();
    }

    /// In order, from beyond `after`.
    pub fn iter(&self, after: Option<Seq>) -> impl Iterator<Item = (Seq, &T)> {
        let older = self.older.range((after.map_or(Unbounded, Excluded), Unbounded));
        let queue = self.queue.range(self.queue.partition_point(|&(seq, _)| Some(seq) <= after)..);
        older.map(|(&seq, value)| (seq, value)).chain(queue.map(|(seq, value)| (*seq, value)))
    }

    /// Where it is in the queue, or else where it belongs.
    #[inline]
    fn find(&self, seq: Seq) -> Result<usize, usize> {
        let Some(back_by) = self.last.and_then(|last| last.checked_sub(seq)) else {
            return Err(self.queue.len());
        };
        let Some(ahead_by) = self.queue.front().and_then(|&(first, _)| seq.checked_sub(first))
        else {
            return Err(0);
        };
        // With no gaps before it or none behind, its number tells its place.
        let guesses = [ahead_by as usize, (self.queue.len() - 1).wrapping_sub(back_by as usize)];
        let is_right = |&at: &usize| self.queue.get(at).is_some_and(|&(found, _)| found == seq);
        let search = || self.queue.binary_search_by_key(&seq, |&(seq, _)| seq);
        guesses.into_iter().find(is_right).map_or_else(search, Ok)
    }

    /// Returns where that place in the queue is afterwards.
    fn bring_near_an_end(&mut self, at: usize) -> usize {
        if at.min(self.queue.len() - at) <= MOST_MOVED {
            return at;
        }
        self.older.extend(self.queue.drain(..at));
        self.give_back_room();
        0
    }

    /// A witness's memory is counted by its records, so a few that linger must not keep the room
    /// of many.
    fn give_back_room(&mut self) {
        if self.queue.capacity() > 4 * self.queue.len() + 16 {
            self.queue.shrink_to(2 * self.queue.len());
        }
    }
}

impl<T: PartialEq> PartialEq for BySeq<T> {
    fn eq(&self, other: &BySeq<T>) -> bool {
        self.iter(None).eq(other.iter(None))
    }
}

/// It is stored as a plain list of numbers and values.
impl<T: Serialize> Serialize for BySeq<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let count = self.older.len() + self.queue.len();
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
            let seq = turn / 8 + draw % if turn % 5 == 0 { 768 } else { 40 };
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

    #[test]
    fn a_long_one_may_be_filled_and_emptied_in_any_order() {
        let (mut queue, mut tree, mut most_older) = (BySeq::default(), BTreeMap::new(), 0);
        for turn in 0..40_000u64 {
            let seq = foldhash::quality::FixedState::default().hash_one(turn) % 1000;
            match turn % 10_000 {
                0..2000 => assert_eq!(queue.insert(seq, turn), tree.insert(seq, turn)),
                2000 => {
                    let (mut taken, kept) = (Vec::new(), tree.split_off(&seq));
                    queue.take_below(seq, |value| taken.push(value));
                    assert!(std::mem::replace(&mut tree, kept).into_values().eq(taken));
                }
                _ => assert_eq!(queue.remove(seq), tree.remove(&seq)),
            }
            assert_eq!(queue.get(seq + 1), tree.get(&(seq + 1)));
            assert_eq!(queue.last(), tree.keys().last().copied());
            let later = tree.range(seq + 1..).map(|(&seq, value)| (seq, value));
            assert!(queue.iter(Some(seq)).eq(later));
            most_older = most_older.max(queue.older.len());
        }
        assert!(most_older > MOST_MOVED);
    }
}
