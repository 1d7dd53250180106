//! The open RocksDB, as all of the store's threads use it.

use std::sync::Arc;

use rust_rocksdb::{DB, WriteBatch, WriteOptions};

use super::compression::Compression;
use super::id::CellsId;
use super::io_priority::IoPriority;
use super::write_limit::WriteLimit;
use crate::StorageError;
use crate::alarm::Alarm;
use crate::space::Space;

pub const BUFFER_BYTES: &str = "rocksdb.cur-size-all-mem-tables";

pub struct Database {
    pub rocks: DB,
    pub write_options: WriteOptions,
    pub io_priority: Arc<IoPriority>,
    pub write_limit: WriteLimit,
    pub alarm: Arc<Alarm>,
    pub space: Arc<Space>,
    pub compression: Compression,
    /// The memory of a write buffer with nothing in it, which is megabytes for its filter.
    pub empty_buffer_bytes: u64,
}

impl Database {
    /// Says whether flushes or compactions have fallen behind, and so may not be held back.
    pub fn set_behind(&self, is_behind: bool) {
        self.io_priority.set_behind(is_behind);
        self.write_limit.set_behind(is_behind);
    }

    pub fn property(&self, name: &str) -> u64 {
        self.rocks.property_int_value(name).ok().flatten().unwrap_or(0)
    }

    pub fn unflushed_bytes(&self) -> u64 {
        self.property(BUFFER_BYTES).saturating_sub(self.empty_buffer_bytes)
    }

    /// That room was claimed with the data, but another program may have taken it since.
    pub fn has_room_to_flush(&self, more_bytes: u64) -> bool {
        self.space.free_bytes_now().is_none_or(|free| free >= self.unflushed_bytes() + more_bytes)
    }

    pub fn set_option(&self, name: &str, value: &str) -> Result<(), StorageError> {
        self.rocks.set_options(&[(name, value)]).map_err(|error| self.alarm.raise(error))
    }

    /// Counts what is deleted but still there.
    pub fn approximate_bytes(&self, from: CellsId, until: CellsId) -> u64 {
        self.approximate_bytes_between(&from.prefix(), &until.prefix())
    }

    pub fn approximate_bytes_between(&self, from: &[u8], until: &[u8]) -> u64 {
        let mut options = rust_rocksdb::SizeApproximationOptions::default();
        options.set_include_memtables(true);
        options.set_include_files(true);
        options.set_include_blob_files(true);
        let range = [rust_rocksdb::Range::new(from, until)];
        self.rocks.get_approximate_sizes_with_options(&options, &range).map_or(0, |sizes| sizes[0])
    }

    pub fn write(&self, batch: &WriteBatch) -> Result<(), StorageError> {
        self.alarm.check()?;
        self.rocks.write_opt(batch, &self.write_options).map_err(|error| self.alarm.raise(error))
    }
}
