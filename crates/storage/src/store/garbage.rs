//! Bounds the space that overwritten and discarded values take in blob files.
//!
//! RocksDB frees that *garbage* only by copying the live values out of its oldest files. In a large
//! store those belong to players who are away, so it must copy nearly everything to reach what the
//! active ones have overwritten. We therefore collect it in rare *sweeps*.
//!
//! A sweep also merges small files. Each flush may make one, and each wants to be kept open.
//!
//! Releases up to 0.5.0 put values from 512 bytes on in blob files. A sweep moves those into the
//! tables, where they take half the room, so a store that has such files is swept at once.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use rust_rocksdb::metadata::{FileType, LiveFilesStorageInfoOptions};

use super::database::Database;
use super::deletions::LEAST_DELETED_BYTES;
use super::tuning::{LEVELS, MIN_BLOB_BYTES};
use crate::space::Reservation;
use crate::{DiskSettings, Fullness, StorageError};

/// Each of these is a part of the live data. With this much garbage, a sweep begins.
const TOLERATED_PARTS: u64 = 5;
const TOLERATED_PARTS_AFTER_DELETIONS: u64 = 20;
/// On a nearly full disk it begins with this much, since deletions must give room back.
const TOLERATED_PARTS_IF_FULL: u64 = 50;
/// A sweep copies this much at a time. The old files stay until all of it has been copied.
const STEP_PARTS: u64 = 10;

/// A sweep goes table by table, so each of its steps leaves a file for each.
const FILES_PER_TABLE: u64 = 2 * STEP_PARTS;
/// A file whose values are smaller than this on average, compressed, is taken for an old release's.
const SMALL_BLOB_BYTES: u64 = MIN_BLOB_BYTES as u64 / 8;

/// The size of a table. One blob file for this much is never too many. A sweep needs the room for a
/// whole one.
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
    /// The files up to this number are to be swept, whatever their garbage. Zero if none is left.
    due_through: AtomicU64,
    /// Deletions have made garbage, which is not to wait for more.
    has_deletions: AtomicBool,
}

pub struct BlobFile {
    number: u64,
    pub path: PathBuf,
    bytes: u64,
}

impl Collector {
    pub fn new(db: &Database, settings: &DiskSettings) -> Collector {
        let old = blob_files(db)
            .into_iter()
            .rfind(|it| it.mean_value_bytes().is_some_and(|it| it < SMALL_BLOB_BYTES));
        Collector {
            buffer_bytes: settings.write_buffer_bytes() as u64,
            file_bytes: bytes_per_file(settings),
            spare_files: settings.spare_blob_files,
            cutoff: Mutex::new(0.0),
            room: Mutex::default(),
            due_through: old.map_or(0, |file| file.number).into(),
            has_deletions: false.into(),
        }
    }

    /// Has every file swept that there is now.
    pub fn sweep_all(&self, db: &Database) {
        self.due_through.fetch_max(blob_files(db).last().map_or(0, |file| file.number), Relaxed);
    }

    /// Call when deleted cells have been compacted away.
    pub fn sweep_after_deletions(&self) {
        self.has_deletions.store(true, Relaxed);
    }

    /// Begins, steers or ends a sweep. Call it about once a second, since none ends by itself.
    pub fn steer_sweep(&self, db: &Database) -> Result<(), StorageError> {
        let mut cutoff = self.cutoff.lock();
        let (garbage_bytes, live_bytes) = garbage_and_live_bytes(db);
        // A sweep that has begun goes on to well below the bounds.
        let bound = |most: u64| if *cutoff > 0.0 { most * 3 / 4 } else { most };
        let has_deletions = self.has_deletions.load(Relaxed);
        let parts = match db.space.fullness() {
            Fullness::HasRoom if has_deletions => TOLERATED_PARTS_AFTER_DELETIONS,
            Fullness::HasRoom => TOLERATED_PARTS,
            _ => TOLERATED_PARTS_IF_FULL,
        };
        let least_bytes = if has_deletions { LEAST_DELETED_BYTES } else { 2 * self.buffer_bytes };
        let tolerated_bytes = least_bytes.max(live_bytes / parts);
        // No sweep lowers the number of files that the data itself needs.
        let full_files = db.property("rocksdb.live-blob-file-size") / self.file_bytes;
        let is_due = garbage_bytes > bound(tolerated_bytes)
            || db.property("rocksdb.num-blob-files")
                > full_files + bound(self.most_small_files(db));
        if has_deletions && !is_due {
            self.has_deletions.store(false, Relaxed);
        }
        let mut room = self.room.lock();
        let own_bytes = room.as_ref().map_or(0, |it| it.bytes);
        // The copies count twice until the step ends: as written, and as reserved.
        let most_bytes = db.space.unclaimed_bytes().map_or(u64::MAX, |it| (it + own_bytes) / 3);
        let due_through = self.due_through.load(Relaxed);
        let files = match (is_due || due_through > 0) && db.property("rocksdb.num-blob-files") > 0 {
            true => blob_files(db),
            false => Vec::new(),
        };
        if files.first().is_some_and(|oldest| oldest.number > due_through) {
            _ = self.due_through.compare_exchange(due_through, 0, Relaxed, Relaxed);
        }
        // Each step rewrites every table, so these go in as few steps as there is room for.
        let old = files.iter().filter(|file| file.number <= due_through);
        let old_bytes: u64 = old.map(|file| file.bytes).sum();
        let step_bytes = old_bytes.max(if is_due { 1 + live_bytes / STEP_PARTS } else { 0 });
        let (count, bytes) = oldest_files(&files, step_bytes, most_bytes);
        // RocksDB goes by their number, and rounds down.
        let share = (count as f64 + 0.5) / files.len() as f64;
        let wanted = if count == 0 { 0.0 } else { share.min(1.0) };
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

/// Those in use, oldest first.
fn blob_files(db: &Database) -> Vec<BlobFile> {
    live_blob_files(&db.rocks).unwrap_or_default()
}

pub fn live_blob_files(rocks: &rust_rocksdb::DB) -> Result<Vec<BlobFile>, StorageError> {
    let mut options = LiveFilesStorageInfoOptions::new();
    // Or it would flush first.
    options.set_wal_size_for_flush(u64::MAX);
    let all = rocks.get_livefiles_storage_info(&options)?;
    let blobs = all.iter().filter(|file| file.file_type() == FileType::BlobFile);
    let mut files = Vec::from_iter(blobs.map(|file| BlobFile {
        number: file.file_number(),
        path: rocks.path().join(&*file.relative_filename_lossy()),
        bytes: file.size(),
    }));
    files.sort_unstable_by_key(|file| file.number);
    Ok(files)
}

impl BlobFile {
    /// The count of values follows the magic number, in a footer of 32 bytes.
    fn mean_value_bytes(&self) -> Option<u64> {
        let mut count = [0; 8];
        File::open(&self.path).ok()?.read_exact_at(&mut count, self.bytes.checked_sub(28)?).ok()?;
        self.bytes.checked_div(u64::from_le_bytes(count))
    }
}

/// The number and the size of the first files that hold `bytes`, or of as many as fit in
/// `most_bytes`.
fn oldest_files(files: &[BlobFile], bytes: u64, most_bytes: u64) -> (usize, u64) {
    let mut held_bytes = 0;
    let within = files.iter().take_while(|file| {
        let is_within = held_bytes < bytes && held_bytes + file.bytes <= most_bytes;
        held_bytes += if is_within { file.bytes } else { 0 };
        is_within
    });
    (within.count(), held_bytes)
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::Arc;
    use std::time::{Duration, Instant};

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::alarm::Alarm;
    use crate::space::Space;
    use crate::store::Store;

    /// It has no threads, so only the test steers it.
    fn open(dir: &Path, must_exist: bool) -> Arc<Store> {
        let settings = DiskSettings::new(8 << 20);
        let alarm = Arc::new(Alarm::new(dir.into(), Arc::new(|error| panic!("{error}"))));
        Store::open(dir, must_exist, &settings, alarm, Space::new(dir, &settings)).unwrap()
    }

    /// Three quarters of its values are garbage.
    fn wasteful_store(dir: &Path) -> Arc<Store> {
        let store = open(dir, false);
        let (rocks, keys) = (&store.db.rocks, (0..512u32).map(u32::to_be_bytes));
        let mut rng = SmallRng::seed_from_u64(1);
        let mut value = || Vec::from_iter((&mut rng).random_iter::<u8>().take(MIN_BLOB_BYTES));
        keys.clone().for_each(|key| rocks.put(key, value()).unwrap());
        rocks.flush().unwrap();
        keys.filter(|key| key[3] % 4 > 0).for_each(|key| rocks.delete(key).unwrap());
        rocks.compact_range(None::<&[u8]>, None::<&[u8]>);
        store
    }

    #[test]
    fn a_half_written_blob_file_goes_at_the_next_start_and_those_in_use_stay() {
        let dir = tempfile::tempdir().unwrap();
        let used = blob_files(&wasteful_store(dir.path()).db);
        let (whole, torn) = (std::fs::read(&used[0].path).unwrap(), dir.path().join("000099.blob"));
        std::fs::write(&torn, &whole[..whole.len() / 2]).unwrap();
        std::fs::write(&used[0].path, [&whole[..whole.len() - 32], &[0; 32]].concat()).unwrap();
        let _store = open(dir.path(), true);
        assert!(!torn.exists() && used.iter().all(|file| file.path.exists()));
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
    fn the_small_values_of_an_old_release_move_into_the_tables_and_large_ones_stay() {
        let dir = tempfile::tempdir().unwrap();
        let mut rng = SmallRng::seed_from_u64(1);
        let mut value = |bytes| Vec::from_iter((&mut rng).random_iter::<u8>().take(bytes));
        let values = Vec::from_iter((0..2000).map(|at| value(if at == 7 { 50_000 } else { 750 })));
        let (old, keys) = (open(dir.path(), false), (0..2000u32).map(u32::to_be_bytes));
        old.db.set_option("min_blob_size", "512").unwrap();
        keys.clone().zip(&values).for_each(|(key, value)| old.db.rocks.put(key, value).unwrap());
        old.db.rocks.compact_range(None::<&[u8]>, None::<&[u8]>);
        drop(old);

        let (store, began) = (open(dir.path(), true), Instant::now());
        while store.db.property("rocksdb.total-blob-file-size") > 60_000 {
            assert!(began.elapsed().as_secs() < 120, "the old file is still there");
            store.collector.steer_sweep(&store.db).unwrap();
            std::thread::sleep(Duration::from_millis(10));
        }
        assert!(store.db.property("rocksdb.total-blob-file-size") > 50_000);
        assert!(keys.map(|key| store.db.rocks.get(key).unwrap().unwrap()).eq(values));
        drop(store);
        assert_eq!(open(dir.path(), true).collector.due_through.load(Relaxed), 0);
    }
}
