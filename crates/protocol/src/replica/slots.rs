//! A hash table of places, for the indexes whose names and values lie elsewhere.
//!
//! These tables are far larger than the processor's caches, so a search is mostly a wait for
//! memory. With linear probing that is one wait, where a library's table has two in a row, and it
//! can be begun ahead of time.

use crate::prefetch::prefetch;

const MIN_SLOTS: usize = 8;
/// A table this small would soon grow again if it shrank.
const KEPT_SLOTS: usize = 256;

/// Maps hashes to places. Several places may have one hash, so the caller tells them apart.
#[derive(Clone, Default)]
pub struct Slots<P> {
    /// A hash of zero marks an empty slot. Invariant: there are none or a power of two, and at
    /// least a quarter are empty.
    slots: Vec<(u32, P)>,
    len: usize,
}

/// Which slot has a place. It is good until the table is changed.
#[derive(Clone, Copy)]
pub struct Position(usize);

impl<P: Copy + Default> Slots<P> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether the next insertion would make it grow.
    pub fn is_full(&self) -> bool {
        self.len >= self.slots.len() / 4 * 3
    }

    /// Starts to fetch the slots that a search for `hash` will probably read.
    pub fn prefetch(&self, hash: u32) {
        let rest = &self.slots[self.wrap(hash as usize)..];
        prefetch(&rest[..rest.len().min(4)]);
    }

    /// The first place with this hash that `is_wanted`.
    pub fn find(&self, hash: u32, mut is_wanted: impl FnMut(P) -> bool) -> Option<(Position, P)> {
        let hash = hash.max(1);
        let mut at = self.wrap(hash as usize);
        loop {
            match *self.slots.get(at)? {
                (0, _) => return None,
                (other, place) if other == hash && is_wanted(place) => {
                    return Some((Position(at), place));
                }
                _ => at = self.wrap(at + 1),
            }
        }
    }

    pub fn insert(&mut self, hash: u32, place: P) {
        if self.is_full() {
            self.rebuild(self.len + 1, |_| true);
        }
        let hash = hash.max(1);
        let mut at = self.wrap(hash as usize);
        while self.slots[at].0 != 0 {
            at = self.wrap(at + 1);
        }
        (self.slots[at], self.len) = ((hash, place), self.len + 1);
    }

    pub fn replace(&mut self, Position(at): Position, place: P) {
        self.slots[at].1 = place;
    }

    /// Later slots of the same run move up, so that no search ends early at the hole.
    pub fn remove(&mut self, Position(mut hole): Position) {
        let mut at = self.wrap(hole + 1);
        while let slot @ (hash @ 1.., _) = self.slots[at] {
            if self.wrap(at.wrapping_sub(hash as usize)) >= self.wrap(at.wrapping_sub(hole)) {
                (self.slots[hole], hole) = (slot, at);
            }
            at = self.wrap(at + 1);
        }
        (self.slots[hole].0, self.len) = (0, self.len - 1);
        if self.len < self.slots.len() / 5 && self.slots.len() > KEPT_SLOTS {
            self.rebuild(self.len, |_| true);
        }
    }

    /// Drops the places that are not `kept`, and leaves room for `count` in all.
    pub fn rebuild(&mut self, count: usize, is_kept: impl Fn(P) -> bool) {
        let size = (count * 4).div_ceil(3).next_power_of_two().max(MIN_SLOTS);
        let old = std::mem::replace(&mut self.slots, vec![Default::default(); size]);
        self.len = 0;
        for (hash, place) in old {
            if hash != 0 && is_kept(place) {
                self.insert(hash, place);
            }
        }
    }

    fn wrap(&self, position: usize) -> usize {
        position & self.slots.len().saturating_sub(1)
    }
}

#[test]
fn it_finds_what_it_holds_however_the_hashes_crowd() {
    use std::hash::BuildHasher;
    let (mut slots, mut held) = (Slots::default(), std::collections::BTreeSet::new());
    // These crowd around the table's end, and some are zero.
    let hash = |place: u64| (place as u32 % 23).wrapping_sub(11);
    for turn in 0..50_000u64 {
        let place = foldhash::quality::FixedState::default().hash_one(turn) % 200;
        let found = slots.find(hash(place), |other| other == place);
        assert_eq!((found.is_some(), slots.len()), (held.contains(&place), held.len()));
        if let Some((position, _)) = found {
            slots.remove(position);
            held.remove(&place);
        } else if turn % 3_000 < 2_000 {
            slots.insert(hash(place), place);
            held.insert(place);
        }
    }
}
