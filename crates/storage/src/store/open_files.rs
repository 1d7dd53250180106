//! Bounds how many tables and blob files RocksDB keeps open.

use std::fs;
use std::path::Path;

use rust_rocksdb::Options;

use super::database::Database;
use crate::{DiskSettings, StorageError};

/// Given a bound, RocksDB opens only 16 tables at its start. Requests would then wait for the
/// others to be opened, and would find them through a lock ever after. So a store that fits with
/// room to spare is opened whole, and gets its bound from [`limit`].
pub fn prepare(options: &mut Options, dir: &Path, settings: &DiskSettings) {
    let most = settings.open_store_files();
    // The cache rounds each of its parts up, and they fill unevenly.
    options.set_table_cache_num_shard_bits((most / 256).clamp(1, 64).ilog2() as i32);
    if fs::read_dir(dir).map_or(0, Iterator::count) > most / 2 {
        options.set_max_open_files(most as i32);
    }
}

pub fn limit(db: &Database, settings: &DiskSettings) -> Result<(), StorageError> {
    let most = settings.open_store_files().to_string();
    db.judge_option(db.rocks.set_db_options(&[("max_open_files", &most)]))
}
