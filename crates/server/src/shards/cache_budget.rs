//! Lends the leaders' caches the memory that the rest of the process is not using.
//!
//! Most shares of the budget are for bad times: a witness fills up only while the log stalls, and
//! an inbox only under overload. Meanwhile a cell that a leader lacks costs a read of the disk.
//! What the allocators waste is in no share at all. So the caches go by the size of the process, as
//! the kernel reports it, and not by a sum of what we count.
//!
//! They grow until the process is three quarters of its *ceiling*. The last quarter is for bursts.
//! A cache that gave way to a burst's queues would miss more just when the node has no time to
//! spare, and so keep the overload going. Within that quarter the caches therefore shrink only
//! slowly, which is enough for what comes to stay, such as tokens. However long an overload lasts,
//! that takes them no lower than their *floor*, which is half of what they could ever have, while
//! half of that quarter is left.
//!
//! Bursts do not shrink with the budget, so a small node keeps more than a quarter for them, and
//! the smallest lend nothing.
//!
//! The default ceiling assumes that the machine is ours, but other programs may share it, and so
//! may nodes that no config mentions. So the caches also leave that last quarter available on the
//! machine, whoever has taken the rest.

use std::sync::atomic::{AtomicUsize, Ordering};

use onetrip_protocol::replica::STANDBY_PARTS;

/// How often [`CacheBudget::revise`] should be called.
pub const REVISE_EVERY_US: u64 = 1_000_000;
/// Each revision takes back one part in this many of what the process has of the last quarter.
const SLOW_PARTS: usize = 64;
/// And one in this many of what it has beyond the ceiling. Freed memory stays in the process for a
/// second or two, so if each revision took back the whole excess, it would be paid several times.
const QUICK_PARTS: usize = 4;
/// What one burst of large requests and replies may take, with the allocator's slack.
const LEAST_BURST_BYTES: usize = 384 << 20;

/// How large each leader's cache may be.
pub struct CacheBudget {
    ceiling_bytes: usize,
    /// The caches' own share of the budget, which they keep however large the process is.
    share_bytes: usize,
    per_leader_bytes: AtomicUsize,
}

/// What the node holds at one moment.
#[derive(Default)]
pub struct MemoryUse {
    /// Zero if the system does not say.
    pub process_bytes: usize,
    /// What the machine could still give out without swapping, if the system says.
    pub available_bytes: Option<usize>,
    pub leaders: usize,
    /// The followers that keep a cache, since they may lead next.
    pub standbys: usize,
    /// The caches of both.
    pub cache_bytes: usize,
    /// The leaders' entries that the store lacks.
    pub tail_bytes: usize,
}

impl CacheBudget {
    pub fn new(ceiling_bytes: usize, share_bytes: usize) -> CacheBudget {
        CacheBudget { ceiling_bytes, share_bytes, per_leader_bytes: share_bytes.into() }
    }

    pub fn per_leader_bytes(&self) -> usize {
        self.per_leader_bytes.load(Ordering::Relaxed)
    }

    /// Divides the memory anew. Says whether the process is larger than it should stay.
    pub fn revise(&self, now: &MemoryUse) -> bool {
        let reserve_bytes = self.ceiling_bytes / 4;
        let usual_bytes = self.ceiling_bytes.saturating_sub(reserve_bytes.max(LEAST_BURST_BYTES));
        let available_bytes = now.available_bytes.unwrap_or(usize::MAX);
        let excess = |most_bytes, least_available_bytes: usize| {
            let lacking_bytes = least_available_bytes.saturating_sub(available_bytes);
            now.process_bytes.saturating_sub(most_bytes).max(lacking_bytes)
        };
        // A process can pass its ceiling and live, but a machine must never run out. So the quick
        // part begins while the machine still has half of the reserve.
        let urgent_bytes = excess(self.ceiling_bytes, reserve_bytes / 2) / QUICK_PARTS;
        let above_floor_bytes =
            match excess(self.ceiling_bytes - reserve_bytes / 2, reserve_bytes) > 0 {
                true => usize::MAX,
                false => now.cache_bytes.saturating_sub(usual_bytes / 2),
            };
        let slow_bytes = excess(usual_bytes, reserve_bytes).div_ceil(SLOW_PARTS);
        let owed_bytes = slow_bytes.min(above_floor_bytes) + urgent_bytes;
        let free_bytes = usize::min(
            usual_bytes.saturating_sub(now.process_bytes),
            available_bytes.saturating_sub(reserve_bytes),
        );
        let by_process_bytes = match now.process_bytes {
            0 => 0,
            // What is swapped out is not in the process's size, and so seems free again and again.
            _ => (now.cache_bytes + free_bytes).min(usual_bytes).saturating_sub(owed_bytes),
        };
        // A long tail's values are in the caches too, and its share counts them once.
        let least_bytes = self.share_bytes.saturating_sub(now.tail_bytes).max(self.share_bytes / 4);
        let parts = (now.leaders * STANDBY_PARTS + now.standbys).max(STANDBY_PARTS);
        let per_leader_bytes = by_process_bytes.max(least_bytes) * STANDBY_PARTS / parts;
        self.per_leader_bytes.store(per_leader_bytes, Ordering::Relaxed);
        slow_bytes > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: usize = 1 << 20;

    /// The size of four leaders' caches after each stage, in which the rest of the process takes so
    /// many MB for so many seconds. The ceiling is 2,000 MB, the caches take all that they may, and
    /// freed memory stays in the process for a second.
    fn cache_mb<const N: usize>(stages: [(usize, usize); N]) -> [usize; N] {
        let (budget, mut cache_bytes, mut before) = (CacheBudget::new(2000 * MB, 200 * MB), 0, 0);
        stages.map(|(other_mb, seconds)| {
            for _ in 0..seconds {
                let process_bytes = other_mb * MB + usize::max(cache_bytes, before);
                let now =
                    MemoryUse { process_bytes, leaders: 4, cache_bytes, ..Default::default() };
                budget.revise(&now);
                (before, cache_bytes) = (cache_bytes, 4 * budget.per_leader_bytes());
            }
            (cache_bytes + MB / 2) / MB
        })
    }

    #[test]
    fn caches_take_what_is_unused_and_give_back_what_others_keep() {
        assert_eq!(cache_mb([(500, 5), (700, 900), (500, 5)]), [1000, 800, 1000]);
    }

    #[test]
    fn a_burst_costs_the_caches_little_unless_it_passes_the_ceiling() {
        let [_, after_burst, beyond_ceiling] = cache_mb([(500, 5), (1000, 10), (1500, 10)]);
        assert!(after_burst > 900 && (300..=500).contains(&beyond_ceiling));
    }

    #[test]
    fn a_long_overload_leaves_the_caches_their_floor_unless_it_nears_the_ceiling() {
        let [_, overloaded, near_ceiling] = cache_mb([(500, 5), (990, 3600), (1250, 3600)]);
        assert!(overloaded == 750 && (450..=500).contains(&near_ceiling));
    }

    #[test]
    fn caches_keep_their_own_share_however_large_the_process_is() {
        assert_eq!(cache_mb([(500, 5), (5000, 5)]), [1000, 200]);
    }

    /// Each node takes a machine of 2,400 MB for its own, and has 300 MB beside its cache, which
    /// fills by 50 MB a second at most. Freed memory is available at once.
    #[test]
    fn caches_leave_memory_to_a_machine_that_others_share() {
        let mut nodes = [0; 2].map(|bytes| (CacheBudget::new(2000 * MB, 200 * MB), bytes));
        let mut available_mb_after = |others_mb: usize, seconds| {
            let available = |nodes: &[(CacheBudget, usize)]| {
                let taken_bytes: usize = nodes.iter().map(|(_, bytes)| 300 * MB + bytes).sum();
                ((2400 - others_mb) * MB).checked_sub(taken_bytes).expect("the machine ran out")
            };
            for _ in 0..seconds {
                let available_bytes = Some(available(&nodes));
                for (budget, bytes) in &mut nodes {
                    let (cache_bytes, process_bytes) = (*bytes, 300 * MB + *bytes);
                    let own = MemoryUse { process_bytes, cache_bytes, ..MemoryUse::default() };
                    budget.revise(&MemoryUse { available_bytes, leaders: 1, ..own });
                    *bytes = budget.per_leader_bytes().min(cache_bytes + 50 * MB);
                }
            }
            available(&nodes) / MB
        };
        assert!((450..=500).contains(&available_mb_after(0, 300)));
        assert!(available_mb_after(450, 5) >= 250);
    }

    #[test]
    fn caches_stop_growing_though_swapping_keeps_the_process_small() {
        let (budget, mut cache_bytes) = (CacheBudget::new(2000 * MB, 200 * MB), 0);
        for _ in 0..10 {
            budget.revise(&MemoryUse {
                process_bytes: 1000 * MB,
                cache_bytes,
                ..MemoryUse::default()
            });
            cache_bytes = budget.per_leader_bytes();
        }
        assert_eq!(cache_bytes, 1500 * MB);
    }

    #[test]
    fn a_small_node_keeps_room_for_a_burst() {
        let cache_mb = |ceiling_mb: usize| {
            let budget = CacheBudget::new(ceiling_mb * MB, 20 * MB);
            budget.revise(&MemoryUse { process_bytes: 40 * MB, ..MemoryUse::default() });
            budget.per_leader_bytes() / MB
        };
        assert_eq!([256, 512, 1024].map(cache_mb), [20, 88, 600]);
    }

    #[test]
    fn nothing_is_lent_if_the_size_of_the_process_is_unknown_and_a_long_tail_takes_its_part() {
        let budget = CacheBudget::new(2000, 200);
        let per_leader = |tail_bytes| {
            budget.revise(&MemoryUse { leaders: 2, tail_bytes, ..MemoryUse::default() });
            budget.per_leader_bytes()
        };
        assert_eq!([0, 100, 1000].map(per_leader), [100, 50, 25]);
    }
}
