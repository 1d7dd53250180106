//! Watches how much of the disk is free, so that the log is kept for others only in room that
//! nothing needs.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::DiskSettings;
use crate::background::BackgroundThread;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// The log is cut back only after a flush, and log and store together grow by about three write
/// buffers between two flushes. The rest is for the files that are being written or deleted.
const RESERVED_WRITE_BUFFERS: u64 = 5;
/// On a large disk, one part in this many is reserved, for a large store's compactions.
const RESERVED_SHARE: u64 = 16;

pub struct Space {
    pub total_bytes: Option<u64>,
    /// Zero if it is not known.
    free_bytes: Arc<AtomicU64>,
    least_reserved_bytes: u64,
    _thread: BackgroundThread,
}

impl Space {
    pub fn watch(dir: &Path, settings: &DiskSettings) -> Space {
        let dir = File::open(dir);
        let sizes = dir.as_ref().ok().and_then(free_and_total_bytes);
        let free_bytes = Arc::new(AtomicU64::new(sizes.map_or(0, |(free, _)| free)));
        let found = free_bytes.clone();
        let _thread = BackgroundThread::start("disk-space", move |sleeper| {
            let dir = dir.ok()?;
            loop {
                sleeper.sleep(LOOK_EVERY)?;
                found.store(free_and_total_bytes(&dir).map_or(0, |(free, _)| free), Relaxed);
            }
        });
        let least_reserved_bytes = RESERVED_WRITE_BUFFERS * settings.write_buffer_bytes() as u64;
        Space {
            total_bytes: sizes.map(|(_, total)| total),
            free_bytes,
            least_reserved_bytes,
            _thread,
        }
    }

    /// Whether there is room to spare beside a store of at most this size. False also if it is not
    /// known.
    pub fn has_room(&self, store_bytes: u64) -> bool {
        let for_compactions = store_bytes.min(self.total_bytes.unwrap_or(0) / RESERVED_SHARE);
        self.free_bytes.load(Relaxed) > self.least_reserved_bytes.max(for_compactions)
    }
}

fn free_and_total_bytes(dir: &File) -> Option<(u64, u64)> {
    let facts = nix::sys::statvfs::fstatvfs(dir).ok()?;
    let bytes = |blocks| blocks * facts.fragment_size();
    Some((bytes(facts.blocks_available()), bytes(facts.blocks())))
}
