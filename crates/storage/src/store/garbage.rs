//! Bounds the space that overwritten and discarded values take in blob files.
//!
//! RocksDB frees that *garbage* only by copying the live values out of its oldest files. In a large
//! store those belong to players who are away, so it must copy nearly everything to reach what the
//! active ones have overwritten. We therefore make little garbage, and collect it in rare sweeps.
//!
//! A store that is only being loaded puts large values in blob files at once, and so writes each a
//! single time. Once it is seen to be overwritten, new values stay in the tables, where compactions
//! drop the dead ones at no cost. Only very large ones then go to blob files, at the last level.
//!
//! A sweep also merges small files. Each flush may make one, and each wants to be kept open.

use std::fs;

use parking_lot::Mutex;

use super::database::Database;
use super::tuning::MIN_BLOB_BYTES;
use crate::space::Reservation;
use crate::{DiskSettings, Fullness, StorageError};

/// Each of these is a part of the live data. With this much garbage, a store counts as overwritten.
const OVERWRITTEN_PARTS: u64 = 100;
/// With this much a sweep begins.
const TOLERATED_PARTS: u64 = 5;
/// On a nearly full disk it begins with this much, since deletions must give room back.
const TOLERATED_PARTS_IF_FULL: u64 = 50;
/// A sweep copies this much at a time. The old files stay until all of it has been copied.
const STEP_PARTS: u64 = 10;

/// A sweep goes table by table, so each of its steps leaves a file for each.
const FILES_PER_TABLE: u64 = 2 * STEP_PARTS;
const LEVELS: u32 = 7;
/// More than a pack of tokens. Those live just long enough to reach the last level, and all die.
const VERY_LARGE_BYTES: usize = 32 << 10;

/// One blob file for this much is never too many. A sweep needs the room for a whole one.
pub fn bytes_per_file(settings: &DiskSettings) -> u64 {
    settings.most_file_bytes().min(64 << 20)
}

pub struct Collector {
    /// In a small store, amounts go by this instead.
    buffer_bytes: u64,
    file_bytes: u64,
    spare_files: u64,
    /// The share of the blob files, from the oldest on, that is being swept.
    cutoff: Mutex<f64>,
    /// For the copies of their values, which RocksDB does not count against its headroom.
    room: Mutex<Option<Reservation>>,
    /// The first level whose large values go to blob files.
    blob_level: Mutex<u32>,
}

impl Collector {
    pub fn new(settings: &DiskSettings) -> Collector {
        Collector {
            buffer_bytes: settings.write_buffer_bytes() as u64,
            file_bytes: bytes_per_file(settings),
            spare_files: settings.spare_blob_files,
            cutoff: Mutex::new(0.0),
            room: Mutex::default(),
            blob_level: Mutex::new(0),
        }
    }

    /// Decides where the next flushes put large values. Garbage comes to light only in compactions,
    /// so call this after each flush.
    pub fn place_values(&self, db: &Database, is_being_filled: bool) -> Result<(), StorageError> {
        let (garbage_bytes, live_bytes) = garbage_and_live_bytes(db);
        let is_overwritten = garbage_bytes > self.buffer_bytes.max(live_bytes / OVERWRITTEN_PARTS);
        // This also places the values that a sweep copies, and tables compress them less well.
        let prefers_tables = is_overwritten && !is_being_filled && !db.space.is_within_reserve();
        let level = if prefers_tables { LEVELS - 1 } else { 0 };
        let mut blob_level = self.blob_level.lock();
        if std::mem::replace(&mut *blob_level, level) == level {
            return Ok(());
        }
        let least_bytes = if level == 0 { MIN_BLOB_BYTES } else { VERY_LARGE_BYTES };
        db.set_option("min_blob_size", &least_bytes.to_string())?;
        db.set_option("blob_file_starting_level", &level.to_string())
    }

    /// Begins, steers or ends a sweep. Call it about once a second, since none ends by itself.
    pub fn steer_sweep(&self, db: &Database) -> Result<(), StorageError> {
        if db.space.is_within_reserve() {
            self.place_values(db, false)?;
        }
        let mut cutoff = self.cutoff.lock();
        let (garbage_bytes, live_bytes) = garbage_and_live_bytes(db);
        // A sweep that has begun goes on to well below the bounds.
        let bound = |most: u64| if *cutoff > 0.0 { most * 3 / 4 } else { most };
        let parts = match db.space.fullness() {
            Fullness::HasRoom => TOLERATED_PARTS,
            _ => TOLERATED_PARTS_IF_FULL,
        };
        let tolerated_bytes = u64::max(2 * self.buffer_bytes, live_bytes / parts);
        // No sweep lowers the number of files that the data itself needs.
        let full_files = db.property("rocksdb.live-blob-file-size") / self.file_bytes;
        let is_due = garbage_bytes > bound(tolerated_bytes)
            || db.property("rocksdb.num-blob-files")
                > full_files + bound(self.most_small_files(db));
        let mut room = self.room.lock();
        let own_bytes = room.as_ref().map_or(0, |it| it.bytes);
        // The copies count twice until the step ends: as written, and as reserved.
        let most_bytes = db.space.unclaimed_bytes().map_or(u64::MAX, |it| (it + own_bytes) / 3);
        let (wanted, bytes) = match is_due {
            true => oldest_files(db, live_bytes / STEP_PARTS, most_bytes),
            false => (0.0, 0),
        };
        *room = Some(db.space.reserve(bytes));
        if std::mem::replace(&mut *cutoff, wanted) == wanted {
            return Ok(());
        }
        db.set_option("blob_garbage_collection_age_cutoff", &wanted.to_string())
    }

    fn most_small_files(&self, db: &Database) -> u64 {
        let at_level = |level| db.property(&format!("rocksdb.num-files-at-level{level}"));
        self.spare_files + (0..LEVELS).map(at_level).sum::<u64>() * FILES_PER_TABLE
    }
}

fn garbage_and_live_bytes(db: &Database) -> (u64, u64) {
    let garbage_bytes = db.property("rocksdb.live-blob-file-garbage-size");
    let all_bytes =
        db.property("rocksdb.live-sst-files-size") + db.property("rocksdb.live-blob-file-size");
    (garbage_bytes, all_bytes.saturating_sub(garbage_bytes))
}

/// The share and the size of the oldest blob files that hold more than `bytes`, or of as many as
/// fit in `most_bytes`. RocksDB goes by their number, and their sizes differ a hundredfold.
fn oldest_files(db: &Database, bytes: u64, most_bytes: u64) -> (f64, u64) {
    let size_by_number = |file: fs::DirEntry| {
        let number: u64 = file.file_name().to_str()?.strip_suffix(".blob")?.parse().ok()?;
        Some((number, file.metadata().ok()?.len()))
    };
    let listed = fs::read_dir(db.rocks.path()).into_iter().flatten().flatten();
    let mut files: Vec<_> = listed.filter_map(size_by_number).collect();
    files.sort_unstable();
    let mut held_bytes = 0;
    let within = files.iter().take_while(|(_, size)| {
        let is_within = held_bytes <= bytes && held_bytes + size <= most_bytes;
        held_bytes += if is_within { *size } else { 0 };
        is_within
    });
    let share = match within.count() {
        0 => 0.0,
        // RocksDB rounds down.
        count => (count as f64 + 0.5) / db.property("rocksdb.num-blob-files") as f64,
    };
    (share.min(1.0), held_bytes)
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::Arc;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::alarm::Alarm;
    use crate::space::Space;
    use crate::store::Store;

    /// Three quarters of its values are garbage. It has no threads, so only the test steers it.
    fn wasteful_store(dir: &Path) -> Arc<Store> {
        let settings = DiskSettings::new(8 << 20);
        let alarm = Arc::new(Alarm::new(dir.into(), Arc::new(|error| panic!("{error}"))));
        let store = Store::open(dir, false, &settings, alarm, Space::new(dir, &settings)).unwrap();
        let (rocks, keys) = (&store.db.rocks, (0..1024u32).map(u32::to_be_bytes));
        let mut rng = SmallRng::seed_from_u64(1);
        let mut value = || Vec::from_iter((&mut rng).random_iter::<u8>().take(16 << 10));
        keys.clone().for_each(|key| rocks.put(key, value()).unwrap());
        rocks.flush().unwrap();
        keys.filter(|key| key[3] % 4 > 0).for_each(|key| rocks.delete(key).unwrap());
        rocks.compact_range(None::<&[u8]>, None::<&[u8]>);
        store
    }

    #[test]
    fn a_sweep_waits_for_room_and_reserves_it() {
        let dir = tempfile::tempdir().unwrap();
        let Store { db, collector, .. } = &*wasteful_store(dir.path());
        let step = || {
            collector.steer_sweep(db).unwrap();
            (*collector.cutoff.lock() > 0.0, collector.room.lock().as_ref().unwrap().bytes > 0)
        };
        let all_room = db.space.reserve(db.space.total_bytes.unwrap());
        assert_eq!(step(), (false, false));
        drop(all_room);
        assert_eq!(step(), (true, true));
    }

    #[test]
    fn within_the_reserve_a_sweep_leaves_values_in_blob_files() {
        let dir = tempfile::tempdir().unwrap();
        let Store { db, collector, .. } = &*wasteful_store(dir.path());
        db.space.pretend_free(1 << 40);
        collector.place_values(db, false).unwrap();
        assert_eq!(*collector.blob_level.lock(), LEVELS - 1);
        db.space.pretend_free(db.space.reserve_bytes());
        collector.steer_sweep(db).unwrap();
        assert_eq!(*collector.blob_level.lock(), 0);
    }
}
