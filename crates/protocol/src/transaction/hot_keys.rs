//! Which keys this client's transactions use most. A wrong answer costs time, never safety.
//!
//! Uses are counted over two spans. The short one finds a guild's bank within a moment. The long
//! one tells an active player from a quiet one, though one gateway may see a trade of theirs only
//! every few seconds. That matters because the active player's own writes are the ones that a lock
//! would hold up.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use onetrip_commands::Key;

use crate::ids::Now;

const SLOTS: usize = 1 << 15;
const SHORT_HALF_LIFE_US: u64 = 2_000_000;
/// In short ones.
const LONG_HALF_LIFE: u64 = 16;
/// What a key gets when its shard says that other clients keep it busy.
const BUSY_USES: u16 = 64;
/// Fewer uses than this in the short span may well be chance.
const TELLING_USES: u16 = 8;
/// With this many, a key is a good home whatever other clients are doing.
const HOT_USES: u16 = 32;
/// What a key gets when an attempt on it gives way. It takes three short half-lives to fade.
const CONTENTION: u8 = 4;

/// A table of recent uses, with one slot for each hash of a key.
#[derive(Default)]
pub struct HotKeys {
    /// Empty until the first transaction.
    slots: Vec<Slot>,
    halve_at_us: u64,
    halvings: u64,
}

/// One key's counts. Another key takes the slot only once its uses have worn the long count down,
/// so a hot key keeps it.
#[derive(Clone, Copy, Default)]
struct Slot {
    /// More bits of the key's hash, to tell it from others with this slot.
    check: u32,
    short_uses: u16,
    long_uses: u16,
    /// What its shard last said of all clients' uses, fading over the long span.
    traffic: u8,
    /// Above zero if an attempt on it has lately given way. Fades over the short span.
    contention: u8,
}

impl Slot {
    /// The uses by all clients over the short span, as far as we know. A shard's count covers half
    /// as long.
    fn recent_uses(self) -> u16 {
        self.short_uses.max(2 * u16::from(self.traffic))
    }
}

fn locate(key: &Key) -> (usize, u32) {
    let hash = FixedState::default().hash_one(key);
    (hash as usize % SLOTS, (hash >> 32) as u32)
}

impl HotKeys {
    fn uses(&self, key: &Key) -> Slot {
        let (index, check) = locate(key);
        self.slots.get(index).copied().filter(|slot| slot.check == check).unwrap_or_default()
    }

    /// Whether an attempt on the key has lately had to give way.
    pub fn is_contended(&self, key: &Key) -> bool {
        self.uses(key).contention > 0
    }

    /// Whether the key is contended, and not just by being in one attempt with such keys.
    pub fn is_often_contended(&self, key: &Key) -> bool {
        self.is_contended(key) && self.uses(key).long_uses > 1 && !key.is_token()
    }

    /// Whether attempts take turns at the key. A hot key is everybody's home, so nobody locks it or
    /// waits for it.
    pub fn is_fought_over(&self, key: &Key) -> bool {
        self.is_contended(key) && !self.is_hot(key)
    }

    /// Whether the key is traded seldom enough that locking it for one commit will hardly hold up
    /// another trade.
    pub fn is_cool(&self, key: &Key) -> bool {
        let slot = self.uses(key);
        slot.recent_uses() < TELLING_USES && slot.contention == 0
    }

    pub fn is_hot(&self, key: &Key) -> bool {
        self.uses(key).recent_uses() >= HOT_USES
    }

    /// Of equals, the first. Counts are compared by their logarithms, so that clients tend to
    /// agree. `keys` must not be empty.
    pub fn hottest<'a>(&self, keys: &'a [Key]) -> &'a Key {
        self.hottest_of(keys.iter())
    }

    pub fn hottest_of<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> &'a Key {
        let level = |key: &&Key| {
            let slot = self.uses(key);
            (
                (slot.recent_uses() / TELLING_USES).checked_ilog2(),
                slot.traffic,
                slot.long_uses.max(1).ilog2(),
            )
        };
        keys.min_by_key(|key| Reverse(level(key))).expect("a request has keys")
    }

    pub fn note(&mut self, key: &Key) {
        let (slot, check) = self.slot(key);
        if slot.check == check {
            (slot.short_uses, slot.long_uses) =
                (slot.short_uses.saturating_add(1), slot.long_uses.saturating_add(1));
        } else if slot.long_uses <= 1 {
            *slot = Slot { check, short_uses: 1, long_uses: 1, ..Slot::default() };
        } else {
            // A key that was hot a while ago must not keep out one that is hot now.
            slot.long_uses -= if slot.short_uses == 0 { slot.long_uses / 4 } else { 0 }.max(1);
        }
    }

    pub fn note_busy(&mut self, key: &Key) {
        let (slot, check) = self.slot(key);
        *slot = Slot {
            check,
            short_uses: slot.short_uses.max(BUSY_USES),
            long_uses: slot.long_uses.max(BUSY_USES),
            ..*slot
        };
    }

    pub fn note_contention(&mut self, key: &Key) {
        let (slot, check) = self.slot(key);
        if slot.check == check {
            slot.contention = CONTENTION;
        }
    }

    /// `count` is how many transactions have lately changed the key, by its header.
    pub fn note_traffic(&mut self, key: &Key, count: u8) {
        let (slot, check) = self.slot(key);
        if slot.check == check {
            slot.traffic = count;
        }
    }

    fn slot(&mut self, key: &Key) -> (&mut Slot, u32) {
        let (index, check) = locate(key);
        self.slots.resize(SLOTS, Slot::default());
        (&mut self.slots[index], check)
    }

    pub fn tick(&mut self, now: Now) {
        if now.mono_us >= self.halve_at_us {
            (self.halve_at_us, self.halvings) =
                (now.mono_us + SHORT_HALF_LIFE_US, self.halvings + 1);
            let long_shift = u8::from(self.halvings.is_multiple_of(LONG_HALF_LIFE));
            for slot in &mut self.slots {
                (slot.short_uses, slot.long_uses) =
                    (slot.short_uses / 2, slot.long_uses >> long_shift);
                (slot.traffic, slot.contention) = (slot.traffic >> long_shift, slot.contention / 2);
            }
        }
    }
}
