//! The cells that the leader has used lately.
//!
//! A read of the store costs several microseconds even when nothing is on disk, and a write with
//! its read makes about four. Active players' cells are few, so they are kept here, one hash lookup
//! away.
//!
//! Invariant: what it holds is as of the end of the log. Only the leader writes, so only it
//! can keep that up, and the cache goes with the term.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use hashbrown::HashTable;

use crate::replica::spread;

/// The table's slot, its spare room, and the allocator's rounding.
const OVERHEAD: usize = 72;
/// Larger values would push out many small ones, and their reads are dominated by copying anyway.
const MAX_VALUE_BYTES: usize = 4 << 10;
/// The bound halves when the thread takes over a second shard, which is when it can least afford to
/// free a hundred thousand cells at once. So each cell that is added evicts only this many times
/// its own size.
const SHRINK_FACTOR: usize = 4;

/// A table of cells, bounded in bytes, that evicts by the clock algorithm.
pub struct Cache {
    slots: HashTable<Slot>,
    hasher: FixedState,
    bytes: usize,
    max_bytes: usize,
    /// Goes round the table, evicting what has not been read since it last came by.
    hand: usize,
}

struct Slot {
    cell_then_value: Box<[u8]>,
    hash: u32,
    cell_len: u16,
    was_read: bool,
}

impl Slot {
    fn is(&self, hash: u32, cell: &[u8]) -> bool {
        self.hash == hash && &self.cell_then_value[..usize::from(self.cell_len)] == cell
    }

    fn bytes(&self) -> usize {
        self.cell_then_value.len() + OVERHEAD
    }
}

impl Cache {
    /// An empty cache. The caller seeds the hash, since what is evicted decides which reads wait
    /// for the disk, and a simulation must be able to repeat that.
    pub fn new(max_bytes: usize, seed: u64) -> Cache {
        Cache {
            slots: HashTable::new(),
            hasher: FixedState::with_seed(seed),
            bytes: 0,
            max_bytes,
            hand: 0,
        }
    }

    /// Changes the bound. A lower one takes effect by degrees, as cells are added.
    pub fn set_bound(&mut self, max_bytes: usize) {
        self.max_bytes = max_bytes;
    }

    /// The cell's value, if it is here. A deleted cell never is.
    pub fn get(&mut self, cell: &[u8]) -> Option<&[u8]> {
        let hash = self.hasher.hash_one(cell) as u32;
        let slot = self.slots.find_mut(spread(hash), |slot| slot.is(hash, cell))?;
        slot.was_read = true;
        Some(&slot.cell_then_value[cell.len()..])
    }

    /// Notes the cell's newest value.
    pub fn set(&mut self, cell: &[u8], value: Option<&[u8]>) {
        let hash = self.hasher.hash_one(cell) as u32;
        let mut was_read = false;
        if let Ok(mut old) = self.slots.find_entry(spread(hash), |slot| slot.is(hash, cell)) {
            let old_value = &mut old.get_mut().cell_then_value[cell.len()..];
            if let Some(value) = value.filter(|value| value.len() == old_value.len()) {
                return old_value.copy_from_slice(value);
            }
            let (old, _) = old.remove();
            (self.bytes, was_read) = (self.bytes - old.bytes(), old.was_read);
        }
        if let (Some(value), Ok(cell_len)) = (value, u16::try_from(cell.len()))
            && value.len() <= MAX_VALUE_BYTES
        {
            let slot =
                Slot { cell_then_value: [cell, value].concat().into(), hash, cell_len, was_read };
            let added_bytes = slot.bytes();
            self.bytes += added_bytes;
            self.slots.insert_unique(spread(hash), slot, |slot| spread(slot.hash));
            self.evict_down_to(
                self.max_bytes.max(self.bytes.saturating_sub(SHRINK_FACTOR * added_bytes)),
            );
        }
    }

    fn evict_down_to(&mut self, bytes: usize) {
        while self.bytes > bytes {
            // An odd stride visits every slot, and spreads the gaps so that no part of the table
            // fills up.
            self.hand = (self.hand + 0x9E37_79B1) % self.slots.num_buckets();
            if let Ok(mut slot) = self.slots.get_bucket_entry(self.hand)
                && !std::mem::take(&mut slot.get_mut().was_read)
            {
                self.bytes -= slot.remove().0.bytes();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_shrinks_to_a_lower_bound_by_degrees() {
        let mut cache = Cache::new(100_000, 1);
        let add = |cache: &mut Cache, items: std::ops::Range<u32>| {
            items.for_each(|item| cache.set(&item.to_le_bytes(), Some(&[0; 100])));
        };
        add(&mut cache, 0..1000);
        cache.set_bound(10_000);
        add(&mut cache, 1000..1001);
        assert!(cache.bytes > 90_000);
        add(&mut cache, 1001..1200);
        assert!(cache.bytes <= 10_000);
    }

    #[test]
    fn it_keeps_its_bound_and_what_is_read() {
        let mut cache = Cache::new(10_000, 1);
        cache.set(b"wallet", Some(b"1"));
        for item in 0..10_000u32 {
            cache.set(&item.to_le_bytes(), Some(&[0; 100]));
            assert!(cache.get(b"wallet").is_some() && cache.bytes <= 10_000);
        }
        cache.set(b"wallet", Some(&[0; MAX_VALUE_BYTES + 1]));
        assert_eq!(cache.get(b"wallet"), None);
    }
}
