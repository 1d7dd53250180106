//! Sizes RocksDB's cache by what only it can keep, which is write buffers, indexes and filters.
//!
//! Left at its bound, it fills with blocks of values, each of which was read for one cell. The
//! leaders' caches keep eight players in the room of one such block, and the kernel keeps the
//! blocks compressed. So they get the memory that a small store does not need.

use rust_rocksdb::Cache;

use super::database::Database;

/// Blocks of values get one part in this many of the bound.
const VALUES_PARTS: usize = 4;
/// For a key and its tag.
const FILTER_BYTES_A_KEY: u64 = 3;
/// The indexes take less than one part in this many of the tables.
const INDEX_PARTS: u64 = 64;

pub struct Memory {
    pub cache: parking_lot::Mutex<Cache>,
    pub most_bytes: usize,
}

impl Memory {
    /// Call several times a second, since the write buffers grow and shrink.
    pub fn fit_to(&self, db: &Database) {
        let needed_bytes = db.property("rocksdb.size-all-mem-tables")
            + db.property("rocksdb.estimate-num-keys") * FILTER_BYTES_A_KEY
            + db.property("rocksdb.live-sst-files-size") / INDEX_PARTS;
        let bytes = needed_bytes as usize + self.most_bytes / VALUES_PARTS;
        self.cache.lock().set_capacity(bytes.min(self.most_bytes));
    }
}
