//! Keeps compactions from falling far behind the writes.
//!
//! The files that wait for them are twice as large as what they become, and each read must ask all
//! the newest ones. So compactions that are behind get more threads, and in the end writes are
//! slowed. A bulk load on busy cores would otherwise take twice the room of its data.

use super::database::Database;
use crate::StorageError;

/// In a small store the limit is this many write buffers: four times what the merging of the
/// flushed files usually has to rewrite.
const LEAST_LIMIT_BUFFERS: u64 = 64;
/// Only one compaction at a time can merge the flushed files, but it can be divided by key.
const THREADS_WHEN_BEHIND: u32 = 4;

/// What RocksDB was last told. Each change of an option writes a file, so they are made seldom.
#[derive(Default)]
pub struct Debt {
    limit_bytes: u64,
    is_behind: bool,
}

impl Debt {
    /// Call before each flush.
    pub fn review(
        &mut self,
        db: &Database,
        buffer_bytes: u64,
        is_behind: bool,
    ) -> Result<(), StorageError> {
        // RocksDB's estimate reaches this when the upper levels are about as large as the last.
        let limit_bytes =
            db.property("rocksdb.live-sst-files-size").max(LEAST_LIMIT_BUFFERS * buffer_bytes);
        if limit_bytes.abs_diff(self.limit_bytes) > self.limit_bytes / 8 {
            self.limit_bytes = limit_bytes;
            db.set_option("soft_pending_compaction_bytes_limit", &limit_bytes.to_string())?;
        }
        if std::mem::replace(&mut self.is_behind, is_behind) != is_behind {
            let threads = if is_behind { THREADS_WHEN_BEHIND } else { 1 }.to_string();
            db.judge_option(db.rocks.set_db_options(&[("max_subcompactions", &threads)]))?;
        }
        Ok(())
    }
}
