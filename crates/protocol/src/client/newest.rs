//! Finds a session's newest request on a key, or in a line.
//!
//! A request completes a round trip after it began, when its keys have long left the processor's
//! cache. So nothing is removed then. A number that is found here may be that of a complete
//! request, and such entries are swept out together once they might be most of the table.

use crate::prefetch::prefetch;

const LEAST_SLOTS: usize = 32;

/// The number of the newest request under each hash. It is a table of its own, with linear probing,
/// so that a search needs one cache line and that line can be fetched ahead.
pub struct Newest {
    /// Each has a hash and a number, which is zero if it is empty. Invariant: their count is a
    /// power of two, and some are empty.
    slots: Vec<(u64, u64)>,
    used: usize,
}

impl Default for Newest {
    fn default() -> Newest {
        Newest { slots: vec![(0, 0); LEAST_SLOTS], used: 0 }
    }
}

impl Newest {
    fn start(&self, hash: u64) -> usize {
        hash as usize & (self.slots.len() - 1)
    }

    /// The slot that has `hash`, or else the empty one where it belongs.
    fn find(&self, hash: u64) -> usize {
        let mut at = self.start(hash);
        while self.slots[at].1 != 0 && self.slots[at].0 != hash {
            at = (at + 1) & (self.slots.len() - 1);
        }
        at
    }

    pub fn prefetch(&self, hash: u64) {
        let at = self.start(hash);
        prefetch(&self.slots[at..self.slots.len().min(at + 2)]);
    }

    pub fn get(&self, hash: u64) -> Option<u64> {
        Some(self.slots[self.find(hash)].1).filter(|&number| number != 0)
    }

    /// Makes `number` the newest under `hash`. It may forget any earlier number that
    /// `is_incomplete` denies.
    pub fn set(&mut self, hash: u64, number: u64, is_incomplete: impl Fn(u64) -> bool) {
        assert!(number > 0);
        if self.used >= self.slots.len() / 8 * 5 {
            let mut kept = std::mem::take(&mut self.slots);
            kept.retain(|&(_, it)| it != 0 && (it == number || is_incomplete(it)));
            let slots = (3 * kept.len()).next_power_of_two().max(LEAST_SLOTS);
            *self = Newest { slots: vec![(0, 0); slots], used: 0 };
            kept.into_iter().for_each(|(hash, number)| self.put(hash, number));
        }
        self.put(hash, number);
    }

    fn put(&mut self, hash: u64, number: u64) {
        let at = self.find(hash);
        self.used += usize::from(self.slots[at].1 == 0);
        self.slots[at] = (hash, number);
    }

    pub fn clear(&mut self) {
        if self.used > 0 {
            *self = Newest::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_every_incomplete_request_and_few_others() {
        // Many of these begin their search at one slot.
        let hash = |number: u64| number * 24;
        let mut newest = Newest::default();
        for number in 1..10_000u64 {
            newest.set(hash(number), number, |it| it == 7 || it + 100 >= number);
            let recent = number.saturating_sub(100).max(1);
            assert_eq!(newest.get(hash(recent)), Some(recent));
            assert!(newest.get(hash(number) + 1).is_none() && newest.slots.len() <= 512);
        }
        assert_eq!(newest.get(hash(7)), Some(7));
    }

    #[test]
    fn a_request_that_is_being_entered_keeps_all_its_keys() {
        let mut newest = Newest::default();
        (0..1_000).for_each(|hash| newest.set(hash, 5, |_| false));
        assert!((0..1_000).all(|hash| newest.get(hash) == Some(5)));
    }
}
