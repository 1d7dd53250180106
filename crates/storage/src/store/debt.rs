//! Keeps compactions from falling far behind the writes.
//!
//! The files that wait for them are twice as large as what they become, and each read must ask all
//! the newest ones. So writes are slowed while compactions are far behind. A bulk load on busy
//! cores would otherwise take twice the room of its data.
//!
//! A compaction is never divided among threads. RocksDB would start those as it needs them, and end
//! the process if the system had none to give.

use super::database::Database;
use super::tuning::LEVELS;
use crate::StorageError;

/// Writes are slowed once the upper levels take this many write buffers, which is twice the usual,
/// and also half as much as the last level.
const LEAST_UPPER_BUFFERS: u64 = 26;
/// RocksDB's default, for its estimate of what compactions have to rewrite.
const USUAL_LIMIT_BYTES: u64 = 64 << 30;

/// What RocksDB was last told. Each change of an option writes a file, so they are made seldom.
#[derive(Default)]
pub struct Debt {
    is_slowed: bool,
}

impl Debt {
    /// Call before each flush, and now and then while there is none.
    pub fn review(&mut self, db: &Database, buffer_bytes: u64) -> Result<(), StorageError> {
        let (mut upper_bytes, mut last_bytes) = (0, 0);
        for file in db.rocks.live_files()? {
            let is_last = file.level as u32 == LEVELS - 1;
            *if is_last { &mut last_bytes } else { &mut upper_bytes } += file.size as u64;
        }
        // RocksDB's estimate counts each new byte ten times for each level, so by that alone a
        // short lag would slow players' writes.
        let is_slowed = upper_bytes > (LEAST_UPPER_BUFFERS * buffer_bytes).max(last_bytes / 2);
        if std::mem::replace(&mut self.is_slowed, is_slowed) != is_slowed {
            let limit_bytes = if is_slowed { buffer_bytes } else { USUAL_LIMIT_BYTES };
            db.set_option("soft_pending_compaction_bytes_limit", &limit_bytes.to_string())?;
        }
        Ok(())
    }
}
