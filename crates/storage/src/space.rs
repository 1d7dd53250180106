//! Watches how much of the disk is free.
//!
//! A disk has a *reserve*, which is what its log and its store may need for their own work. As that
//! is used up, the node first stops keeping its log for others, and then becomes [nearly
//! full](Fullness).

use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::DiskSettings;
use crate::background::BackgroundThread;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// One compaction merges eight or more flushed files with as much again.
const COMPACTED_WRITE_BUFFERS: u64 = 32;
/// A sweep of the store copies a tenth of it at a time, which must fit in a disk that is nearly
/// full. So one part in this many of the store is reserved.
const SWEPT_SHARE: u64 = 7;
/// A node that holds little needs no more than this beyond its own size, whatever its settings.
const SMALL_RESERVE_BYTES: u64 = 256 << 20;
const UNKNOWN: u64 = u64::MAX;

/// How much of a disk's reserve is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fullness {
    /// Over three quarters, or it is not known.
    HasRoom,
    /// The data should grow no more.
    NearlyFull,
    /// Under three eighths, which is what the store needs to write out its buffers.
    RunningOut,
}

pub struct Space {
    pub total_bytes: Option<u64>,
    /// The free bytes or [`UNKNOWN`], those of the log, and those of the store.
    found: Arc<[AtomicU64; 3]>,
    least_reserved_bytes: u64,
    compaction_bytes: u64,
    _thread: BackgroundThread,
}

impl Space {
    /// `used_bytes` is told the free bytes at each look, and tells the sizes of log and store.
    pub fn watch(
        dir: &Path,
        settings: &DiskSettings,
        used_bytes: impl Fn(Option<u64>) -> (u64, u64) + Send + 'static,
    ) -> Space {
        let dir = File::open(dir).ok();
        let total_bytes = dir.as_ref().and_then(free_and_total_bytes).map(|(_, total)| total);
        let look = move || {
            let free = dir.as_ref().and_then(free_and_total_bytes).map(|(free, _)| free);
            let (log, store) = used_bytes(free);
            [free.unwrap_or(UNKNOWN), log, store]
        };
        let found = Arc::new(look().map(AtomicU64::new));
        let shared = found.clone();
        let _thread = BackgroundThread::start("disk-space", move |sleeper| {
            loop {
                sleeper.sleep(LOOK_EVERY)?;
                shared.iter().zip(look()).for_each(|(found, bytes)| found.store(bytes, Relaxed));
            }
        });
        let compaction_bytes = COMPACTED_WRITE_BUFFERS * settings.write_buffer_bytes() as u64;
        let least_reserved_bytes = settings.least_reserved_bytes();
        Space { total_bytes, found, least_reserved_bytes, compaction_bytes, _thread }
    }

    pub fn free_bytes(&self) -> Option<u64> {
        Some(self.found[0].load(Relaxed)).filter(|&bytes| bytes != UNKNOWN)
    }

    /// No compaction needs more than the store's own size, so a small store has a small reserve.
    fn reserve_bytes(&self) -> u64 {
        let store_bytes = self.found[2].load(Relaxed);
        let for_compactions = store_bytes.min(self.compaction_bytes).max(store_bytes / SWEPT_SHARE);
        self.least_reserved_bytes.max(for_compactions)
    }

    /// Whether more than the reserve is free. False also if it is not known.
    pub fn has_room(&self) -> bool {
        self.free_bytes() > Some(self.reserve_bytes())
    }

    /// Whether a copy of a shard may grow. A disk that replaces a nearly full one must be able to
    /// take the same data, but no copy may bring the node's other shards to a stop.
    pub fn has_room_for_copy(&self) -> bool {
        self.free_bytes().is_none_or(|free| free >= self.least_free_bytes() / 4 * 3)
    }

    /// The disk is nearly full while less than this is free.
    pub fn least_free_bytes(&self) -> u64 {
        let used_bytes = self.found[1].load(Relaxed) + self.found[2].load(Relaxed);
        self.reserve_bytes().min(used_bytes + SMALL_RESERVE_BYTES) / 4 * 3
    }

    pub fn fullness(&self) -> Fullness {
        match (self.free_bytes(), self.least_free_bytes()) {
            (Some(free), least) if free < least / 2 => Fullness::RunningOut,
            (Some(free), least) if free < least => Fullness::NearlyFull,
            _ => Fullness::HasRoom,
        }
    }
}

pub fn free_and_total_bytes(dir: &File) -> Option<(u64, u64)> {
    let facts = nix::sys::statvfs::fstatvfs(dir).ok()?;
    let bytes = |blocks| blocks * facts.fragment_size();
    // Some file systems have no size.
    Some((bytes(facts.blocks_available()), bytes(facts.blocks()))).filter(|&(_, total)| total > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sizes are the free space's, the log's and the store's.
    fn fullness(sizes_gib: [u64; 3]) -> Fullness {
        space(sizes_gib).fullness()
    }

    fn space(sizes_gib: [u64; 3]) -> Space {
        let found = Arc::new(sizes_gib.map(|gib| AtomicU64::new(gib << 30)));
        let watched = Space::watch(Path::new("."), &DiskSettings::new(512 << 20), |_| (0, 0));
        Space { found, ..watched }
    }

    #[test]
    fn a_copy_may_make_a_disk_nearly_full_but_not_make_it_run_out() {
        let spaces = [90, 60].map(|free_gib| space([free_gib, 2, 918]));
        assert_eq!(spaces.each_ref().map(Space::fullness), [Fullness::NearlyFull; 2]);
        assert_eq!(spaces.each_ref().map(Space::has_room_for_copy), [true, false]);
    }

    #[test]
    fn a_long_log_needs_no_reserve_and_a_large_store_needs_a_tenth_of_its_size() {
        assert_eq!(fullness([3, 8, 1]), Fullness::HasRoom);
        assert_eq!(fullness([80, 2, 918]), Fullness::NearlyFull);
    }

    #[test]
    fn the_reserve_goes_by_the_store_and_not_by_what_else_fills_the_file_system() {
        assert_eq!(fullness([4, 1, 13]), Fullness::HasRoom);
        assert_eq!(fullness([2, 1, 13]), Fullness::NearlyFull);
    }
}
