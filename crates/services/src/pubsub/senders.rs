//! Keeps the order of a publisher that moves from node to node, as a proxy's client does.
//!
//! The node that it has left may deliver its messages at any later time, and nobody can take them
//! back. So it raises its epoch as it moves, and each subscriber's node drops a message that one of
//! a later epoch has overtaken. That needs no clock, and nobody waits.

use std::collections::HashMap;

use crate::message::Sender;

/// A publisher is forgotten once at least so many others that have moved were heard after it.
const REMEMBERED: usize = 100_000;

/// The latest epoch of each publisher that has moved.
#[derive(Default)]
pub struct Senders {
    recent: HashMap<u64, u64>,
    older: HashMap<u64, u64>,
}

impl Senders {
    /// Whether this sender's message may be delivered, behind all that have been admitted.
    pub fn admit(&mut self, Sender { id, epoch }: Sender) -> bool {
        let latest = self.recent.get(&id).or_else(|| self.older.get(&id)).copied().unwrap_or(0);
        if epoch >= latest.max(1) {
            if self.recent.len() >= REMEMBERED && !self.recent.contains_key(&id) {
                self.older = std::mem::take(&mut self.recent);
            }
            self.recent.insert(id, epoch);
        }
        epoch >= latest
    }
}

#[test]
fn an_overtaken_sender_stays_out_while_many_others_move_and_memory_stays_bounded() {
    let (mut senders, count) = (Senders::default(), REMEMBERED as u64);
    let mut admit = |id, epoch| senders.admit(Sender { id, epoch });
    for id in 0..3 * count {
        assert_eq!([0, 2, 1, 0, 2].map(|epoch| admit(id, epoch)), [true, true, false, false, true]);
        assert!(!admit(id.saturating_sub(count), 1));
    }
    assert!(senders.recent.len() + senders.older.len() <= 2 * REMEMBERED);
}
