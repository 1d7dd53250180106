//! Paces snapshots and backups, so that they take what the log's fsyncs leave of a disk.

use std::sync::Arc;
use std::time::{Duration, Instant};

use onetrip_storage::Disk;
use parking_lot::Mutex;
use tokio::time::sleep_until;

use super::pace::Pace;

/// However late a disk's fsyncs are, it is read at this rate. They may be late for other reasons.
const LEAST_DISK_BYTES_PER_S: u64 = 64 << 20;

/// The rate at which this node reads its disk for others.
pub struct Throttle {
    disk: Arc<Disk>,
    /// With the disk's [`Disk::sync_times`] when it last asked.
    pace: Mutex<(Pace, (u32, Duration))>,
}

impl Throttle {
    pub fn new(disk: Arc<Disk>, most_bytes_per_s: u64) -> Throttle {
        let pace = Pace::new(LEAST_DISK_BYTES_PER_S, most_bytes_per_s, Instant::now());
        Throttle { pace: Mutex::new((pace, disk.sync_times())), disk }
    }

    /// When `bytes` more may be sent.
    pub fn reserve(&self, bytes: usize) -> Instant {
        let (pace, before) = &mut *self.pace.lock();
        pace.reserve(Instant::now(), bytes, || {
            let (count, total) = std::mem::replace(before, self.disk.sync_times());
            (before.1 - total).checked_div(before.0.wrapping_sub(count))
        })
    }

    /// Waits until then.
    pub async fn wait(&self, bytes: usize) {
        let start = self.reserve(bytes);
        if start > Instant::now() {
            sleep_until(start.into()).await;
        }
    }

    /// See [`Pace::piece_bytes`].
    pub fn piece_bytes(&self) -> usize {
        self.pace.lock().0.piece_bytes()
    }
}
