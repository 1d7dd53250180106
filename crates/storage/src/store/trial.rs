//! Finds out how much room some cells would take, by writing them to a store of their own.

use std::sync::Arc;

use rust_rocksdb::{BottommostLevelCompaction, Cache, CompactOptions, DB};

use super::compression::Compression;
use super::tuning;
use crate::temporary::TemporaryDir;
use crate::{DiskSettings, StorageError};

/// A store under `TMPDIR`, which compresses as a node's does.
pub struct TrialStore {
    rocks: DB,
    compression: Compression,
    _dir: TemporaryDir,
}

impl TrialStore {
    /// An empty one.
    pub fn new() -> Result<TrialStore, StorageError> {
        let (dir, settings) = (TemporaryDir::new()?, DiskSettings::new(256 << 20));
        let cache = Cache::new_lru_cache(1 << 20);
        let mut options = tuning::options(&settings, &cache, Arc::default(), Arc::default())?;
        options.create_if_missing(true);
        options.set_max_open_files(256);
        let rocks = DB::open(&options, dir.path())?;
        Ok(TrialStore { rocks, compression: Compression::default(), _dir: dir })
    }

    /// Takes cells in any order.
    pub fn add(&self, cell: &[u8], value: &[u8]) -> Result<(), StorageError> {
        self.compression.note(value);
        Ok(self.rocks.put_opt(cell, value, &tuning::write_options())?)
    }

    /// The size of the files that hold the cells.
    pub fn finish(self) -> Result<u64, StorageError> {
        self.compression
            .reconsider(|name, value| Ok(self.rocks.set_options(&[(name, value)])?))?;
        // Nearly all of a node's cells lie in the last level.
        let mut options = CompactOptions::default();
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        self.rocks.flush()?;
        self.rocks.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
        let bytes = |name| Ok(self.rocks.property_int_value(name)?.unwrap_or(0));
        ["rocksdb.live-sst-files-size", "rocksdb.live-blob-file-size"].into_iter().map(bytes).sum()
    }
}
