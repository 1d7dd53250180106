//! The keys that were shown to a read of several shards lately, and have not changed since.
//!
//! Such a read *peeks* at a shard, and later asks whether what it saw still holds. A key is noted
//! here at a peek and forgotten at its next change, so a key that is still here is unchanged.
//! Forgetting one too early only costs the read another round, which lets us bound the memory by
//! dropping a whole generation of keys at a time.

use foldhash::HashMap;
use onetrip_commands::Key;

use crate::ids::Now;
use crate::settings::ReplicaSettings;

/// What a key is charged beyond its bytes.
const KEY_OVERHEAD: usize = 64;

/// Two generations of keys, each key with the number of the first peek that saw its present value.
#[derive(Default)]
pub struct Peeked {
    young: HashMap<Key, u64>,
    old: HashMap<Key, u64>,
    young_bytes: usize,
    age_at_us: u64,
}

impl Peeked {
    /// Notes that peek `number` has seen these keys.
    pub fn note(&mut self, settings: &ReplicaSettings, keys: &[Key], number: u64) {
        if self.young_bytes > settings.tail_bytes / 4 {
            self.age();
        }
        for key in keys {
            if !self.young.contains_key(key) {
                self.young.insert(key.clone(), self.old.remove(key).unwrap_or(number));
                self.young_bytes += KEY_OVERHEAD + key.as_bytes().len();
            }
        }
    }

    /// Notes that the key has changed.
    pub fn forget(&mut self, key: &Key) {
        for keys in [&mut self.young, &mut self.old].into_iter().filter(|keys| !keys.is_empty()) {
            keys.remove(key);
        }
    }

    /// Notes that any key may have changed.
    pub fn forget_all(&mut self) {
        *self = Peeked::default();
    }

    /// Whether the key is known to be as peek `number` saw it.
    pub fn is_unchanged_since(&self, key: &Key, number: u64) -> bool {
        self.young.get(key).or_else(|| self.old.get(key)).is_some_and(|&first| first <= number)
    }

    /// Drops the old generation, once every read that could ask for it has timed out.
    pub fn tick(&mut self, settings: &ReplicaSettings, now: Now) {
        if now.mono_us >= self.age_at_us {
            self.age_at_us = now.mono_us + 2 * settings.election_timeout_us;
            self.age();
        }
    }

    fn age(&mut self) {
        (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_peek_does_not_hide_a_change_from_an_earlier_one() {
        let (mut peeked, settings) = (Peeked::default(), ReplicaSettings::new(5));
        let keys = [Key::user(b"changed"), Key::user(b"kept")];
        peeked.note(&settings, &keys, 1);
        peeked.forget(&keys[0]);
        peeked.age();
        peeked.note(&settings, &keys, 2);
        assert_eq!(keys.each_ref().map(|key| peeked.is_unchanged_since(key, 1)), [false, true]);
        assert_eq!(keys.each_ref().map(|key| peeked.is_unchanged_since(key, 2)), [true, true]);
    }
}
