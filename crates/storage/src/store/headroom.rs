//! Puts off the compactions that the disk has no room for.
//!
//! A compaction writes all its files before it deletes any, and a write that fails ends the node.

use std::fs::File;
use std::path::Path;

use rust_rocksdb::{Options, SstFileManager};

use crate::space::free_and_total_bytes;

/// RocksDB fails for good once its files reach their limit. So we set the limit this much too high,
/// and have compactions stay as far below it.
const SLACK_BYTES: u64 = 1 << 60;

pub struct Headroom(SstFileManager);

impl Headroom {
    pub fn install(options: &mut Options, dir: &Path) -> Headroom {
        let headroom = Headroom(SstFileManager::new());
        headroom.0.set_compaction_buffer_size(SLACK_BYTES);
        let sizes = File::open(dir).ok().as_ref().and_then(free_and_total_bytes);
        headroom.set(sizes.map(|(free, _)| free));
        options.set_sst_file_manager(&headroom.0);
        headroom
    }

    /// A quarter of the free space is left to the log and to flushes.
    pub fn set(&self, free_bytes: Option<u64>) {
        const NO_LIMIT: u64 = 0;
        let limit = free_bytes.map(|free| SLACK_BYTES + self.0.get_total_size() + free / 4 * 3);
        self.0.set_max_allowed_space_usage(limit.unwrap_or(NO_LIMIT));
    }
}

#[cfg(test)]
mod tests {
    use rust_rocksdb::DB;

    use super::*;

    #[test]
    fn a_compaction_waits_for_room_while_flushes_go_on() {
        let (dir, mut options) = (tempfile::tempdir().unwrap(), Options::default());
        options.create_if_missing(true);
        let headroom = Headroom::install(&mut options, dir.path());
        let db = DB::open(&options, dir.path()).unwrap();
        let uncompacted_files = |free_bytes| {
            headroom.set(free_bytes);
            db.put("gold", "1").unwrap();
            db.compact_range(Some("a"), Some("z"));
            db.live_files().unwrap().iter().filter(|file| file.level == 0).count()
        };
        let free_bytes = [Some(0), Some(0), Some(1 << 20), None];
        assert_eq!(free_bytes.map(uncompacted_files), [1, 2, 0, 0]);
    }
}
