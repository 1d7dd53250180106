//! The open RocksDB, as all of the store's threads use it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rust_rocksdb::event_listener::{EventListener, MemTableInfo};
use rust_rocksdb::{DB, WriteBatch, WriteOptions};

use super::compression::Compression;
use super::headroom::Headroom;
use super::id::CellsId;
use super::io_priority::IoPriority;
use super::loss::Removals;
use super::sets::Dead;
use super::write_limit::WriteLimit;
use crate::StorageError;
use crate::alarm::Alarm;
use crate::space::Space;

/// However little is in the buffers, a flush makes files and adds to the manifest.
const LEAST_FLUSH_BYTES: u64 = 256 << 10;
/// What a cell takes in a table, beyond what it takes in a batch.
const CELL_OVERHEAD_BYTES: usize = 16;

/// The data in the open write buffer. RocksDB tells only its memory, which is megabytes more.
#[derive(Clone, Default)]
pub struct OpenBuffer {
    bytes: Arc<AtomicU64>,
}

impl EventListener for OpenBuffer {
    fn on_memtable_sealed(&self, _: &MemTableInfo) {
        self.bytes.store(0, Relaxed);
    }
}

pub struct Database {
    pub rocks: DB,
    pub write_options: WriteOptions,
    pub io_priority: Arc<IoPriority>,
    pub write_limit: WriteLimit,
    pub alarm: Arc<Alarm>,
    pub space: Arc<Space>,
    pub compression: Compression,
    pub open_buffer: OpenBuffer,
    pub headroom: Headroom,
    pub removals: Removals,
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
        let open_bytes = self.property("rocksdb.cur-size-active-mem-table");
        let sealed_bytes =
            self.property("rocksdb.cur-size-all-mem-tables").saturating_sub(open_bytes);
        sealed_bytes + open_bytes.min(self.open_buffer.bytes.load(Relaxed))
    }

    /// That room was claimed with the data, but another program may have taken it since.
    pub fn has_room_to_flush(&self, more_bytes: u64) -> bool {
        let needed_bytes = self.unflushed_bytes() + more_bytes + LEAST_FLUSH_BYTES;
        self.space.free_bytes_now().is_none_or(|free| free >= needed_bytes)
    }

    pub fn set_option(&self, name: &str, value: &str) -> Result<(), StorageError> {
        self.judge_option(self.rocks.set_options(&[(name, value)]))
    }

    /// Takes the outcome of setting an option.
    pub fn judge_option(&self, set: Result<(), rust_rocksdb::Error>) -> Result<(), StorageError> {
        match set.map_err(StorageError::from) {
            Err(error) if !error.is_for_lack_of_room() => Err(self.alarm.raise(error)),
            // A full disk only keeps RocksDB from noting the option in a file that nothing reads.
            _ => Ok(()),
        }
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

    /// One for all its cells.
    pub fn write_tombstone(&self, dead: &Dead) -> Result<(), StorageError> {
        let mut batch = WriteBatch::default();
        batch.delete_range(dead.id().prefix(), dead.id().next().prefix());
        self.removals.count(|| self.write(&batch))
    }

    pub fn write(&self, batch: &WriteBatch) -> Result<(), StorageError> {
        self.alarm.check()?;
        self.rocks
            .write_opt(batch, &self.write_options)
            .map_err(|error| self.alarm.raise(error))?;
        let bytes = batch.size_in_bytes() + batch.len() * CELL_OVERHEAD_BYTES;
        self.open_buffer.bytes.fetch_add(bytes as u64, Relaxed);
        Ok(())
    }
}
