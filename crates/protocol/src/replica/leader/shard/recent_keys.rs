//! A map of the keys that were used in the log's uncommitted entries.
//!
//! Nearly every key enters it once and leaves a round trip later. So the values stand in a queue in
//! the order of the log, and leave from its front. Their slots in the index are left to go stale,
//! and are swept out together when the index is full.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use onetrip_commands::Key;

use crate::ids::Index;
use crate::prefetch::prefetch_beyond;
use crate::replica::slots::{Position, Slots};

#[derive(Default)]
pub struct RecentKeys<V> {
    /// Each with the entry that last used it, in that order. A key that is used again goes to the
    /// back, and nothing leads to its old place.
    queue: VecDeque<(Index, Key, V)>,
    /// The number of the first in `queue`. Numbers wrap round.
    first: u32,
    numbers: Slots<u32>,
    hasher: RandomState,
}

impl<V: Default> RecentKeys<V> {
    pub fn prefetch(&self, key: &Key) {
        self.numbers.prefetch(self.hash(key));
    }

    pub fn get(&self, key: &Key) -> Option<&V> {
        self.find(self.hash(key), key).map(|(_, place)| &self.queue[place].2)
    }

    /// The key's value, which is kept until entry `index` is committed.
    pub fn use_in(&mut self, key: &Key, index: Index) -> &mut V {
        let (hash, first, count) = (self.hash(key), self.first, self.queue.len());
        let number = first.wrapping_add(count as u32);
        let value = match self.find(hash, key) {
            Some((_, place)) if self.queue[place].0 >= index => return &mut self.queue[place].2,
            Some((position, place)) => {
                self.numbers.replace(position, number);
                std::mem::take(&mut self.queue[place].2)
            }
            None => {
                if self.numbers.is_full() {
                    self.sweep();
                }
                self.numbers.insert(hash, number);
                V::default()
            }
        };
        let (_, key, value) = self.queue.push_back_mut((index, key.clone(), value));
        prefetch_beyond(key);
        prefetch_beyond(value);
        value
    }

    /// Forgets the keys that no entry after `committed` has used.
    pub fn forget_through(&mut self, committed: Index) {
        let count = self.queue.iter().take_while(|&&(index, ..)| index <= committed).count();
        self.queue.drain(..count);
        self.first = self.first.wrapping_add(count as u32);
        if self.queue.capacity() > 8 * self.queue.len() + 256 {
            self.queue.shrink_to(2 * self.queue.len());
            self.sweep();
        }
    }

    fn sweep(&mut self) {
        let (first, count) = (self.first, self.queue.len());
        self.numbers.rebuild(3 * count + 64, |it| (it.wrapping_sub(first) as usize) < count);
    }

    fn hash(&self, key: &Key) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    fn find(&self, hash: u32, key: &Key) -> Option<(Position, usize)> {
        let place = |number: u32| number.wrapping_sub(self.first) as usize;
        let is_it = |number| self.queue.get(place(number)).is_some_and(|(_, it, _)| it == key);
        self.numbers.find(hash, is_it).map(|(position, number)| (position, place(number)))
    }
}

#[test]
fn it_agrees_with_a_plain_map_as_keys_come_again_and_numbers_wrap() {
    let mut recent = RecentKeys::<u64> { first: u32::MAX - 3_000, ..RecentKeys::default() };
    let mut plain = std::collections::BTreeMap::<Key, (Index, u64)>::new();
    for turn in 0..30_000u64 {
        let key = Key::user(&(turn * turn % [7, 401, 99_991][turn as usize % 3]).to_le_bytes());
        assert_eq!(recent.get(&key), plain.get(&key).map(|(_, uses)| uses));
        let index = turn / 20;
        *recent.use_in(&key, index) += 1;
        let known = plain.entry(key).or_default();
        *known = (index, known.1 + 1);
        // Now and then the log stalls.
        if turn % 50 == 0 && turn % 10_000 < 7_000 {
            recent.forget_through(index.saturating_sub(4));
            plain.retain(|_, (used, _)| *used > index.saturating_sub(4));
        }
    }
}
