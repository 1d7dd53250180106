//! How much memory and disk the log and the store may use.

use std::path::Path;
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit};
use onetrip_protocol::version::{ActiveVersion, Version};

const MIB: usize = 1 << 20;

/// The settings of a [`crate::Disk`].
#[derive(Clone, Debug)]
pub struct DiskSettings {
    /// Which forms may be stored.
    pub version: ActiveVersion,
    /// Everything that the store keeps in memory: write buffers, cached blocks, indexes and
    /// filters.
    pub memory_bytes: usize,
    /// Old log files are reused once the log, with the copies that purges have made, is larger than
    /// this. A restart scans all of it.
    pub log_bytes: u64,
    /// How often the log is looked at, to see whether it has outgrown that.
    pub purge_every: Duration,
    /// The store is flushed at least this often while it has unflushed writes.
    pub flush_after: Duration,
    /// What no replica needs any more has left every file within this time, if
    /// [`Disk::erase`](crate::Disk::erase) is called as it should be.
    pub erase_within: Duration,
    /// About how many replicas the node holds.
    pub replicas: usize,
    /// Threads that apply apply batches, and threads that compact.
    pub store_threads: usize,
    /// The most that flushes and compactions write together.
    pub store_bytes_per_s: usize,
    /// The same while a snapshot is being received, or the store has fallen behind.
    pub filling_bytes_per_s: usize,
    /// How many files the store and the log keep open between them. Any others are opened when they
    /// are needed.
    pub open_files: usize,
    /// Small blob files are merged beyond about this many.
    pub spare_blob_files: u64,
    /// Whether a read that may not wait tries the files, for as long as the kernel has them in
    /// memory.
    pub tries_page_cache: bool,
    /// Decides when flushes come, and how tokens are hashed. A node draws it at random, since users
    /// must not know it, and its peers must not share it.
    pub seed: u64,
    /// The size of the file system, if that is known.
    pub disk_bytes: u64,
}

impl DiskSettings {
    /// The defaults for a store that may use this much memory.
    pub fn new(memory_bytes: usize) -> DiskSettings {
        let most_open_files = getrlimit(Resource::RLIMIT_NOFILE).map_or(1024, |(soft, _)| soft);
        DiskSettings {
            version: ActiveVersion::new(Version::NEWEST),
            memory_bytes,
            // Room for two write buffers' entries, their witness records, and the retained log.
            log_bytes: 8 * write_buffer_bytes(memory_bytes).max(32 * MIB) as u64,
            purge_every: Duration::from_millis(500),
            flush_after: Duration::from_secs(60),
            erase_within: Duration::from_secs(7 * 86_400),
            replicas: 1,
            store_threads: 1,
            store_bytes_per_s: 600 * MIB,
            filling_bytes_per_s: 600 * MIB,
            open_files: (most_open_files / 2).min(1 << 30) as usize,
            spare_blob_files: (most_open_files / 16).min(1024),
            tries_page_cache: true,
            seed: 0,
            disk_bytes: u64::MAX,
        }
    }

    /// A round of erasure takes at least this part of [`DiskSettings::erasure_round`].
    pub const SHORTEST_ROUND: f64 = 0.9;

    /// The longest time between two [rounds of erasure](crate::Disk::erase). A value needs six at
    /// most, and the rest is for the work.
    pub fn erasure_round(&self) -> Duration {
        self.erase_within / 8
    }

    pub(crate) fn open_store_files(&self) -> usize {
        (self.open_files * 5 / 8).max(20)
    }

    pub(crate) fn open_log_files(&self) -> usize {
        self.open_files / 8
    }

    /// The handles that each of the two folders' [schedulers](crate::delete_scheduler) may hold.
    pub(crate) fn watched_files(&self) -> usize {
        self.open_files / 8
    }

    /// The store is flushed after this much log, which is therefore about what a restart replays.
    pub(crate) fn write_buffer_bytes(&self) -> usize {
        write_buffer_bytes(self.memory_bytes).min(self.most_file_bytes() as usize)
    }

    /// A compaction writes dozens of files before it deletes any, so a small disk needs small ones.
    pub(crate) fn most_file_bytes(&self) -> u64 {
        (self.disk_bytes / 128).max(MIB as u64)
    }

    /// The log is cut back only after a flush, and log and store together grow by about three write
    /// buffers between two flushes. That much must be left when the disk is running out.
    pub(crate) fn least_reserved_bytes(&self) -> u64 {
        (8 * write_buffer_bytes(self.memory_bytes) as u64).min(self.disk_bytes / 4)
    }

    /// On a small disk, the log and the write buffers must leave most of the room to the data.
    /// `dir` need not exist yet.
    pub fn fitted_to(self, dir: &Path) -> DiskSettings {
        let existing = crate::space::nearest_existing(dir);
        let sizes = existing.as_ref().and_then(crate::space::free_and_total_bytes);
        let disk_bytes = sizes.map_or(u64::MAX, |(_, total)| total);
        let log_bytes = self.log_bytes.min((disk_bytes / 8).max(16 * MIB as u64));
        DiskSettings { disk_bytes, log_bytes, ..self }
    }
}

fn write_buffer_bytes(memory_bytes: usize) -> usize {
    (memory_bytes / 5).clamp(MIB, 256 * MIB)
}
