//! The callers that wait for one key, and how many of them it is worth running a pop for.

use std::collections::{BTreeMap, BTreeSet};

/// `P` is a waiter's place in line.
pub struct Queue<P> {
    idle: BTreeSet<P>,
    /// The waiters whose pops are under way, each with the round in which that began.
    popping: BTreeMap<P, u64>,
    /// How many pops have been in vain since the key last gave an element.
    wasted: usize,
    /// The key's elements, as last seen in the log or read.
    length: usize,
    /// How many of those no pop has been begun for.
    new_elements: usize,
    /// Counts the changes of the key that were seen in the log.
    changes: u64,
}

impl<P: Copy + Ord> Queue<P> {
    pub fn new() -> Queue<P> {
        Queue {
            idle: BTreeSet::new(),
            popping: BTreeMap::new(),
            wasted: 0,
            length: 0,
            new_elements: 0,
            changes: 0,
        }
    }

    pub fn join(&mut self, place: P) {
        self.idle.insert(place);
    }

    /// False if its pop is under way.
    pub fn leave(&mut self, place: &P) -> bool {
        self.idle.remove(place)
    }

    pub fn waiters(&self) -> usize {
        self.idle.len() + self.popping.len()
    }

    pub fn changes(&self) -> u64 {
        self.changes
    }

    pub fn note_change(&mut self, length: usize) {
        if length < self.length || self.length == 0 {
            self.wasted = 0;
        }
        self.new_elements = length.min(self.new_elements + length.saturating_sub(self.length));
        (self.length, self.changes) = (length, self.changes + 1);
    }

    /// A command that was begun after so many `changes` has found this length. Later changes know
    /// better.
    pub fn note_found(&mut self, length: usize, changes: u64) {
        if changes == self.changes {
            (self.length, self.new_elements) = (length, 0);
        }
    }

    /// The key seems to have an element, which the log would have shown if it were new.
    pub fn note_held(&mut self) {
        self.note_found(self.length.max(1), 0);
    }

    /// A pop that is under way may have taken its element already, so a new element needs another.
    /// And one that has ended may have taken none of this key's, so the rest need theirs still.
    ///
    /// Another leader may be serving the head of the line faster than we hear of it. So each wasted
    /// pop adds one more, until they reach a waiter that is really idle.
    fn wanted_pops(&self) -> usize {
        let wanted = if self.length > 0 { self.length + self.wasted } else { 0 };
        self.new_elements.max(wanted.saturating_sub(self.popping.len()))
    }

    /// Whether a pop from `round` or earlier is under way for a waiter that is ahead of `place`.
    pub fn is_serving_before(&self, place: P, round: u64) -> bool {
        self.popping.range(..place).any(|(_, &began)| began <= round)
    }

    pub fn wants_pop(&self) -> bool {
        !self.idle.is_empty() && self.wanted_pops() > 0
    }

    /// Takes the first waiters that are fit, one for each pop that is wanted.
    pub fn begin_pops(&mut self, round: u64, is_fit: impl FnMut(&P) -> bool) -> Vec<P> {
        let fit = self.idle.iter().copied().filter(is_fit);
        let places = Vec::from_iter(fit.take(self.wanted_pops()));
        places.iter().for_each(|place| _ = self.idle.remove(place));
        self.popping.extend(places.iter().map(|&place| (place, round)));
        self.new_elements = self.new_elements.saturating_sub(places.len());
        places
    }

    pub fn end_pop(&mut self, place: &P, is_wasted: bool) {
        self.popping.remove(place);
        self.wasted += usize::from(is_wasted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn queue_of(places: &[u8]) -> Queue<u8> {
        let mut queue = Queue::new();
        places.iter().for_each(|&place| queue.join(place));
        queue
    }

    fn pops(queue: &mut Queue<u8>) -> Vec<u8> {
        queue.begin_pops(0, |_| true)
    }

    #[test]
    fn each_new_element_begins_one_pop_in_turn() {
        let mut queue = queue_of(&[3, 1, 4, 2]);
        assert!(pops(&mut queue).is_empty());
        queue.note_change(2);
        assert_eq!(pops(&mut queue), [1, 2]);
        // A transaction's lock rewrites the header too.
        queue.note_change(2);
        queue.note_change(0);
        assert!(pops(&mut queue).is_empty());
        queue.note_change(1);
        assert_eq!(pops(&mut queue), [3]);
    }

    #[test]
    fn an_element_that_a_pop_has_left_goes_to_the_next() {
        let mut queue = queue_of(&[1, 2, 3]);
        queue.note_change(1);
        assert_eq!(pops(&mut queue), [1]);
        queue.end_pop(&1, false);
        assert_eq!(pops(&mut queue), [2]);
        queue.end_pop(&2, false);
        queue.note_found(0, queue.changes());
        assert!(pops(&mut queue).is_empty());
    }

    #[test]
    fn offers_outrun_another_leader_that_serves_the_same_waiters() {
        let mut queue = queue_of(&Vec::from_iter(1..10));
        queue.note_change(1);
        for expected in [&[1][..], &[2, 3], &[4, 5, 6, 7]] {
            assert_eq!(pops(&mut queue), expected);
            expected.iter().for_each(|place| queue.end_pop(place, true));
        }
        queue.note_change(0);
        queue.note_change(1);
        assert_eq!(pops(&mut queue), [8]);
    }

    #[test]
    fn the_waiters_of_a_silent_node_are_passed_over_only_once() {
        let (mut queue, mut looks) = (queue_of(&[1, 2, 3, 4, 5, 6]), 0);
        queue.note_change(3);
        let begun = queue.begin_pops(0, |&place| {
            looks += 1;
            place > 2
        });
        assert_eq!((begun, looks), (vec![3, 4, 5], 5));
    }

    #[test]
    fn an_empty_pop_does_not_hide_a_later_push() {
        let mut queue = queue_of(&[1]);
        queue.note_found(1, 0);
        assert_eq!(pops(&mut queue), [1]);
        queue.note_change(1);
        queue.end_pop(&1, false);
        queue.note_found(0, 0);
        queue.join(1);
        assert_eq!(pops(&mut queue), [1]);
    }
}
