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
/// The log is cut back only after a flush, and log and store together grow by about three write
/// buffers between two flushes. That much must be left when the disk is running out.
const RESERVED_WRITE_BUFFERS: u64 = 8;
/// On a large disk, one part in this many is reserved, for a large store's compactions.
const RESERVED_SHARE: u64 = 16;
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
    /// The free bytes or [`UNKNOWN`], and those of the node's own files.
    found: Arc<[AtomicU64; 2]>,
    least_reserved_bytes: u64,
    _thread: BackgroundThread,
}

impl Space {
    pub fn watch(
        dir: &Path,
        settings: &DiskSettings,
        used_bytes: impl Fn() -> u64 + Send + 'static,
    ) -> Space {
        let dir = File::open(dir);
        let sizes = dir.as_ref().ok().and_then(free_and_total_bytes);
        let found =
            Arc::new([sizes.map_or(UNKNOWN, |(free, _)| free), used_bytes()].map(AtomicU64::new));
        let shared = found.clone();
        let _thread = BackgroundThread::start("disk-space", move |sleeper| {
            let dir = dir.ok()?;
            loop {
                sleeper.sleep(LOOK_EVERY)?;
                shared[0]
                    .store(free_and_total_bytes(&dir).map_or(UNKNOWN, |(free, _)| free), Relaxed);
                shared[1].store(used_bytes(), Relaxed);
            }
        });
        let least_reserved_bytes = RESERVED_WRITE_BUFFERS * settings.write_buffer_bytes() as u64;
        Space { total_bytes: sizes.map(|(_, total)| total), found, least_reserved_bytes, _thread }
    }

    pub fn free_bytes(&self) -> Option<u64> {
        Some(self.found[0].load(Relaxed)).filter(|&bytes| bytes != UNKNOWN)
    }

    fn reserve_beside(&self, store_bytes: u64) -> u64 {
        let for_compactions = store_bytes.min(self.total_bytes.unwrap_or(0) / RESERVED_SHARE);
        self.least_reserved_bytes.max(for_compactions)
    }

    /// Whether there is room to spare beside a store of at most this size. False also if it is not
    /// known.
    pub fn has_room(&self, store_bytes: u64) -> bool {
        self.free_bytes() > Some(self.reserve_beside(store_bytes))
    }

    /// The disk is nearly full while less than this is free.
    pub fn least_free_bytes(&self) -> u64 {
        let used_bytes = self.found[1].load(Relaxed);
        self.reserve_beside(used_bytes).min(used_bytes + SMALL_RESERVE_BYTES) / 4 * 3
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
