//! Things that will happen, in the order that they will.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Ties go to whatever was planned first, so the order depends on nothing but the calls made.
pub struct Agenda<T> {
    due: BinaryHeap<Reverse<(u64, u32, u32)>>,
    items: Vec<Option<T>>,
    free: Vec<u32>,
    planned: u32,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Agenda { due: BinaryHeap::new(), items: Vec::new(), free: Vec::new(), planned: 0 }
    }
}

impl<T> Agenda<T> {
    pub fn plan(&mut self, at_us: u64, item: T) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.items.push(None);
            self.items.len() as u32 - 1
        });
        self.items[slot as usize] = Some(item);
        self.planned += 1;
        self.due.push(Reverse((at_us, self.planned, slot)));
    }

    pub fn next_us(&self) -> Option<u64> {
        self.due.peek().map(|Reverse((at_us, ..))| *at_us)
    }

    pub fn take_due(&mut self, until_us: u64) -> Option<(u64, T)> {
        self.next_us().filter(|&at_us| at_us <= until_us)?;
        let Reverse((at_us, _, slot)) = self.due.pop()?;
        self.free.push(slot);
        Some((at_us, self.items[slot as usize].take()?))
    }
}
