//! Which keys this client's transactions use most. A wrong answer costs time, never safety.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use onetrip_commands::Key;

use crate::ids::Now;

const SLOTS: usize = 4096;
const HALF_LIFE_US: u64 = 2_000_000;
/// What a key gets when its shard says that other clients keep it busy.
const BUSY_USES: u16 = 64;

/// From this level on, a key is a good home whatever other clients are doing.
pub const HOT: u32 = 5;

#[derive(Default)]
pub struct Heat {
    /// A key's hash and its uses. Another key must wear those down to take the slot, so a hot key keeps
    /// it. Empty until the first transaction.
    slots: Vec<(u32, u16)>,
    halve_at_us: u64,
}

fn place(key: &Key) -> (usize, u32) {
    let hash = FixedState::default().hash_one(key);
    (hash as usize % SLOTS, (hash >> 32) as u32)
}

impl Heat {
    /// The logarithm of its recent uses. It is coarse so that clients tend to agree on a home.
    pub fn level(&self, key: &Key) -> u32 {
        let (index, mark) = place(key);
        match self.slots.get(index) {
            Some(&(owner, uses)) if owner == mark => uses.max(1).ilog2(),
            _ => 0,
        }
    }

    /// Of equals, the first. `keys` must not be empty.
    pub fn hottest<'a>(&self, keys: &'a [Key]) -> &'a Key {
        keys.iter().rev().max_by_key(|key| self.level(key)).expect("a request has keys")
    }

    pub fn note(&mut self, key: &Key) {
        let (slot, mark) = self.slot(key);
        *slot = match *slot {
            (owner, uses) if owner == mark => (mark, uses.saturating_add(1)),
            (_, ..=1) => (mark, 1),
            (owner, uses) => (owner, uses - 1),
        };
    }

    pub fn note_busy(&mut self, key: &Key) {
        let (slot, mark) = self.slot(key);
        *slot = (mark, slot.1.max(BUSY_USES));
    }

    fn slot(&mut self, key: &Key) -> (&mut (u32, u16), u32) {
        let (index, mark) = place(key);
        self.slots.resize(SLOTS, (0, 0));
        (&mut self.slots[index], mark)
    }

    pub fn tick(&mut self, now: Now) {
        if now.mono_us >= self.halve_at_us {
            self.halve_at_us = now.mono_us + HALF_LIFE_US;
            self.slots.iter_mut().for_each(|(_, uses)| *uses /= 2);
        }
    }
}
