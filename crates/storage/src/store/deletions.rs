//! Estimates how much stored data has been deleted, so that it can be compacted away.
//!
//! A deletion writes a small tombstone, which frees nothing until a compaction brings it to the
//! value. RocksDB compacts when levels grow, and tombstones hardly make them grow. Nor does anybody
//! know the size of what they delete, so a few of the deleted cells are looked up first.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rust_rocksdb::{ReadOptions, ReadTier};

use super::database::Database;
use super::id::CellsId;

const SAMPLES_A_BATCH: usize = 4;
/// Looking up takes at most one part in this many of the time.
const LOOKUP_PAUSE_FACTOR: u32 = 32;
/// A range is compacted once one part in this many of it is deleted, which bounds the work for each
/// deleted byte.
const DELETED_PARTS: u64 = 10;
pub const LEAST_DELETED_BYTES: u64 = 1 << 20;
/// Deletions come in runs, which should share a compaction.
const GATHER_FOR: Duration = Duration::from_secs(5);

/// The first and the last key.
pub type Range = (Vec<u8>, Vec<u8>);

#[derive(Default)]
pub struct Deletions {
    by_cells: Mutex<BTreeMap<CellsId, Deleted>>,
    /// The mean size of the latest samples, and when the next may be taken.
    sampled: Mutex<Option<(u64, Instant)>>,
}

struct Deleted {
    range: Range,
    /// Before compression.
    bytes: u64,
    since: Instant,
}

impl Deletions {
    /// Call before these cells are deleted. They are in order.
    pub fn note(&self, db: &Database, cells: CellsId, deleted: &[&[u8]]) {
        let (Some(first), Some(last)) = (deleted.first(), deleted.last()) else { return };
        let bytes = deleted.len() as u64 * self.mean_bytes(db, cells, deleted);
        if bytes == 0 {
            return;
        }
        let (first, last) = (cells.key(first), cells.key(last));
        let mut by_cells = self.by_cells.lock();
        let noted = match by_cells.remove(&cells) {
            Some(Deleted { range: (from, to), bytes: earlier, since }) => {
                Deleted { range: (from.min(first), to.max(last)), bytes: earlier + bytes, since }
            }
            None => Deleted { range: (first, last), bytes, since: Instant::now() },
        };
        by_cells.insert(cells, noted);
    }

    fn mean_bytes(&self, db: &Database, cells: CellsId, deleted: &[&[u8]]) -> u64 {
        let began = Instant::now();
        if let Some((bytes, _)) = self.sampled.lock().filter(|&(_, next_at)| began < next_at) {
            return bytes;
        }
        let mut options = ReadOptions::default();
        // What is still in a write buffer never reaches a file.
        options.set_read_tier(ReadTier::Persisted);
        options.fill_cache(false);
        let size = |cell: &&[u8]| match db.rocks.get_pinned_opt(cells.key(cell), &options) {
            Ok(Some(value)) => (cell.len() + value.len()) as u64,
            // Whoever needs the cell reports a failure.
            Ok(None) | Err(_) => 0,
        };
        let step = deleted.len().div_ceil(SAMPLES_A_BATCH);
        let samples = deleted[rand::random_range(0..step)..].iter().step_by(step);
        let bytes = samples.clone().map(size).sum::<u64>() / samples.len() as u64;
        *self.sampled.lock() = Some((bytes, began + began.elapsed() * LOOKUP_PAUSE_FACTOR));
        bytes
    }

    /// The whole set is being discarded.
    pub fn forget(&self, cells: CellsId) {
        self.by_cells.lock().remove(&cells);
    }

    /// Takes the ranges that are worth a compaction now, and says how much they have lost.
    pub fn take_due(&self, db: &Database) -> (Vec<Range>, u64) {
        let by_cells = self.by_cells.lock();
        let gathered = by_cells.iter().filter(|(_, it)| it.since.elapsed() > GATHER_FOR);
        let gathered =
            Vec::from_iter(gathered.map(|(&cells, it)| (cells, it.range.clone(), it.bytes)));
        // The sizes may have to be read from the disk.
        drop(by_cells);
        let mut due = Vec::from_iter(gathered.into_iter().filter(|(_, (from, to), bytes)| {
            bytes * DELETED_PARTS >= db.approximate_bytes_between(from, to)
        }));
        let bytes = due.iter().map(|(.., bytes)| bytes).sum();
        if bytes < LEAST_DELETED_BYTES {
            due.clear();
        }
        let mut by_cells = self.by_cells.lock();
        (due.iter().filter_map(|(cells, ..)| Some(by_cells.remove(cells)?.range)).collect(), bytes)
    }
}
