//! Lends the leaders' caches whatever the process leaves unused of its memory budget.
//!
//! Most shares of the budget are for bad times: a witness fills up only while the log stalls, and
//! an inbox only under overload. Meanwhile a cell that a leader lacks costs a read of the disk.
//! What the allocators waste is in no share at all. So the caches go by the size of the process, as
//! the kernel reports it, and not by a sum of what we count.

use std::sync::atomic::{AtomicUsize, Ordering};

/// How often [`CacheBudget::revise`] should be called.
pub const REVISE_EVERY_US: u64 = 1_000_000;
/// One part in this many is left free, for what the process may gain between two revisions.
const MARGIN_PARTS: usize = 16;
/// Freed memory stays in the process for a second or two. If each revision took back the whole
/// excess, the caches would pay for it several times, so it takes one part in this many.
const EXCESS_PARTS: usize = 4;

/// How large each leader's cache may be.
pub struct CacheBudget {
    ceiling_bytes: usize,
    /// What the caches may have together, however large the process is.
    guaranteed_bytes: usize,
    per_leader_bytes: AtomicUsize,
}

/// What the node holds at one moment.
pub struct MemoryUse {
    /// Zero if the system does not say.
    pub process_bytes: usize,
    /// The part of that which is in the leaders' caches.
    pub cache_bytes: usize,
    pub leaders: usize,
}

impl CacheBudget {
    pub fn new(ceiling_bytes: usize, guaranteed_bytes: usize) -> CacheBudget {
        CacheBudget { ceiling_bytes, guaranteed_bytes, per_leader_bytes: AtomicUsize::new(0) }
    }

    /// Zero until the first revision.
    pub fn per_leader_bytes(&self) -> usize {
        self.per_leader_bytes.load(Ordering::Relaxed)
    }

    /// Divides the memory anew. Says whether the process has more than it should.
    pub fn revise(&self, now: &MemoryUse) -> bool {
        let target_bytes = self.ceiling_bytes - self.ceiling_bytes / MARGIN_PARTS;
        let excess_bytes = now.process_bytes.saturating_sub(target_bytes);
        let bytes = match now.process_bytes {
            0 => 0,
            _ if excess_bytes > 0 => now.cache_bytes.saturating_sub(excess_bytes / EXCESS_PARTS),
            _ => now.cache_bytes + (target_bytes - now.process_bytes),
        };
        let per_leader_bytes = bytes.max(self.guaranteed_bytes) / now.leaders.max(1);
        self.per_leader_bytes.store(per_leader_bytes, Ordering::Relaxed);
        excess_bytes > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size of four leaders' caches each second, if they take all that they may, the rest of
    /// the process takes `other_bytes`, and freed memory stays in the process for a second.
    fn cache_sizes(other_bytes: impl IntoIterator<Item = usize>) -> Vec<usize> {
        let (budget, mut cache_bytes, mut before) = (CacheBudget::new(1600, 200), 0, 0);
        let second = |other_bytes| {
            let process_bytes = other_bytes + usize::max(cache_bytes, before);
            budget.revise(&MemoryUse { process_bytes, cache_bytes, leaders: 4 });
            (before, cache_bytes) = (cache_bytes, 4 * budget.per_leader_bytes());
            cache_bytes
        };
        other_bytes.into_iter().map(second).collect()
    }

    #[test]
    fn caches_take_what_is_unused_and_give_back_no_more_than_is_needed() {
        let sizes = cache_sizes([500; 5].into_iter().chain([900; 20]).chain([500; 5]));
        assert_eq!((sizes[4], sizes[24], sizes[29]), (1000, 600, 1000));
        assert!(sizes.iter().all(|&bytes| bytes >= 590), "{sizes:?}");
    }

    #[test]
    fn caches_keep_their_own_share_however_large_the_process_is() {
        assert_eq!(cache_sizes([500, 5000, 5000, 5000]).last(), Some(&200));
    }

    #[test]
    fn nothing_is_lent_if_the_size_of_the_process_is_unknown() {
        let budget = CacheBudget::new(1600, 200);
        budget.revise(&MemoryUse { process_bytes: 0, cache_bytes: 100, leaders: 2 });
        assert_eq!(budget.per_leader_bytes(), 100);
    }
}
