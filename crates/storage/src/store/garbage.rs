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
use std::time::{Instant, SystemTime};

use onetrip_protocol::codec;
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
/// Blob files mix all shards, so a sweep for one shard's deletions copies far more than it frees.
/// Each is followed by a pause of this many times its length.
const PAUSE_FACTOR: u32 = 9;
/// A sweep copies this much at a time. The old files stay until all of it has been copied.
const STEP_PARTS: u64 = 10;

/// A sweep goes table by table, so each of its steps leaves a file for each.
const FILES_PER_TABLE: u64 = 2 * STEP_PARTS;
/// A file whose values are larger than this on average, compressed, is as good as one of ours.
const SMALL_BLOB_BYTES: u64 = MIN_BLOB_BYTES as u64 / 8;
/// So is one that has no small value among its first so many.
const SAMPLED_VALUES: u64 = 16;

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
    replicas: u64,
    shard_sweep: Mutex<ShardSweep>,
}

/// The sweep for deletions that are much for one shard, and little for the whole store.
#[derive(Default)]
struct ShardSweep {
    /// Since the last one.
    deleted_bytes: u64,
    began: Option<Instant>,
    pause_ends: Option<Instant>,
}

impl ShardSweep {
    fn is_due(&mut self, garbage_bytes: u64, tolerated_bytes: u64) -> bool {
        let now = Instant::now();
        if garbage_bytes <= tolerated_bytes {
            self.deleted_bytes = 0;
            let pause = self.began.take().map(|began| (now - began) * PAUSE_FACTOR);
            self.pause_ends = pause.map(|pause| now + pause).or(self.pause_ends);
        } else if self.deleted_bytes > tolerated_bytes && self.pause_ends < Some(now) {
            self.began.get_or_insert(now);
        }
        self.began.is_some()
    }
}

pub struct BlobFile {
    pub number: u64,
    path: PathBuf,
    bytes: u64,
}

impl Collector {
    pub fn new(db: &Database, settings: &DiskSettings) -> Collector {
        let old = blob_files(db).into_iter().rfind(|it| it.has_small_values() == Some(true));
        Collector {
            buffer_bytes: settings.write_buffer_bytes() as u64,
            file_bytes: bytes_per_file(settings),
            spare_files: settings.spare_blob_files,
            cutoff: Mutex::new(0.0),
            room: Mutex::default(),
            due_through: old.map_or(0, |file| file.number).into(),
            has_deletions: false.into(),
            replicas: settings.replicas.max(1) as u64,
            shard_sweep: Mutex::default(),
        }
    }

    /// Has every file swept that there is now.
    pub fn sweep_all(&self, db: &Database) {
        self.due_through.fetch_max(blob_files(db).last().map_or(0, |file| file.number), Relaxed);
    }

    /// The same for those that were written before that time.
    pub fn sweep_older_than(&self, db: &Database, time: SystemTime) {
        let is_old = |file: &BlobFile| Some(file.path.metadata().ok()?.modified().ok()? < time);
        let newest = blob_files(db).into_iter().rfind(|file| is_old(file) == Some(true));
        self.due_through.fetch_max(newest.map_or(0, |file| file.number), Relaxed);
    }

    /// Call when about so many bytes of deleted cells have been compacted away.
    pub fn sweep_after_deletions(&self, bytes: u64) {
        self.shard_sweep.lock().deleted_bytes += bytes;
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
        let of_a_shard = live_bytes / self.replicas / TOLERATED_PARTS_AFTER_DELETIONS;
        let tolerated_bytes = LEAST_DELETED_BYTES.max(of_a_shard);
        let is_due = is_due | self.shard_sweep.lock().is_due(garbage_bytes, tolerated_bytes);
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
    /// Its size alone does not tell, since a sparse bitmap of any length compresses to nothing.
    fn has_small_values(&self) -> Option<bool> {
        const HEADER_BYTES: u64 = 30;
        const COMPRESSION_AT: u64 = 13;
        /// Each value has a header that begins with its key's length and its own.
        const VALUE_HEADER_BYTES: u64 = 32;
        /// The count of values follows the footer's magic number.
        const COUNT_BEFORE_END: u64 = 28;
        let file = File::open(&self.path).ok()?;
        let word = |at| {
            let mut bytes = [0; 8];
            file.read_exact_at(&mut bytes, at).ok().map(|()| bytes)
        };
        let number = |at| word(at).map(u64::from_le_bytes);
        let count = number(self.bytes.checked_sub(COUNT_BEFORE_END)?)?;
        if self.bytes.checked_div(count)? >= SMALL_BLOB_BYTES {
            return Some(false);
        }
        let (is_compressed, mut at) = (word(COMPRESSION_AT)?[0] != 0, HEADER_BYTES);
        for _ in 0..count.min(SAMPLED_VALUES) {
            let value_at = (at + VALUE_HEADER_BYTES).checked_add(number(at)?)?;
            let stored_bytes = number(at + 8)?;
            // A compressed value begins with its whole length.
            let length = || Some(codec::decode_prefix::<u32>(&word(value_at)?).ok()?.0.into());
            let bytes = if is_compressed { length()? } else { stored_bytes };
            if bytes < MIN_BLOB_BYTES as u64 {
                return Some(true);
            }
            at = value_at.checked_add(stored_bytes).filter(|&next| next < self.bytes)?;
        }
        Some(false)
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
    use crate::store::{Store, Threads, torn_blobs};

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
    fn a_file_that_a_failed_compaction_left_goes_while_the_store_runs() {
        let dir = tempfile::tempdir().unwrap();
        let store = wasteful_store(dir.path());
        let (torn, began) = (dir.path().join("000002.blob"), Instant::now());
        std::fs::write(&torn, &std::fs::read(&blob_files(&store.db)[0].path).unwrap()[..999])
            .unwrap();
        let _threads = Threads::start(store);
        while torn.exists() {
            assert!(began.elapsed().as_secs() < 120, "it is still there");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    #[test]
    fn files_that_are_being_written_do_not_pass_for_torn() {
        let dir = tempfile::tempdir().unwrap();
        let Store { db, .. } = &*open(dir.path(), false);
        let (mut rng, keys) = (SmallRng::seed_from_u64(1), (0..400u32).map(u32::to_be_bytes));
        let value = Vec::from_iter((&mut rng).random_iter::<u8>().take(MIN_BLOB_BYTES));
        std::thread::scope(|scope| {
            let write = || keys.clone().try_for_each(|key| db.rocks.put(key, &value));
            let writer = scope.spawn(move || write().and_then(|()| db.rocks.flush()).unwrap());
            while !writer.is_finished() {
                torn_blobs::delete(db).unwrap();
            }
        });
        assert!(blob_files(db).iter().all(|file| file.path.exists()));
    }

    #[test]
    fn a_large_value_that_compresses_well_is_not_taken_for_an_old_releases() {
        let dir = tempfile::tempdir().unwrap();
        let store = open(dir.path(), false);
        (1..4).for_each(|day| {
            store.db.rocks.put([day], vec![0; MIN_BLOB_BYTES * day as usize]).unwrap()
        });
        store.db.rocks.flush().unwrap();
        assert!(blob_files(&store.db)[0].bytes < SMALL_BLOB_BYTES);
        drop(store);
        assert_eq!(open(dir.path(), true).collector.due_through.load(Relaxed), 0);
    }

    #[test]
    fn a_start_goes_on_with_the_files_that_a_sweep_had_not_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let Store { db, collector, .. } = &*wasteful_store(dir.path());
        let (old, day) = (&blob_files(db)[1], Duration::from_secs(86_400));
        File::open(&old.path).unwrap().set_modified(SystemTime::now() - 2 * day).unwrap();
        collector.sweep_older_than(db, SystemTime::now() - day);
        assert_eq!(collector.due_through.load(Relaxed), old.number);
    }

    #[test]
    fn deletions_that_are_much_for_one_of_many_shards_begin_a_sweep() {
        let dir = tempfile::tempdir().unwrap();
        let Store { db, .. } = &*open(dir.path(), false);
        let (mut rng, mut value) = (SmallRng::seed_from_u64(1), vec![0; MIN_BLOB_BYTES]);
        rng.fill(&mut value[..]);
        let keys = (0..1600u32).map(u32::to_be_bytes);
        keys.clone().for_each(|key| db.rocks.put(key, &value).unwrap());
        db.rocks.flush().unwrap();
        keys.step_by(32).for_each(|key| db.rocks.delete(key).unwrap());
        db.rocks.compact_range(None::<&[u8]>, None::<&[u8]>);
        let sweeps = |replicas, deleted_bytes| {
            let collector =
                Collector::new(db, &DiskSettings { replicas, ..DiskSettings::new(8 << 20) });
            collector.sweep_after_deletions(deleted_bytes);
            collector.steer_sweep(db).unwrap();
            *collector.cutoff.lock() > 0.0
        };
        let bytes = 50 * MIN_BLOB_BYTES as u64;
        assert_eq!(
            [sweeps(1, bytes), sweeps(8, bytes / 2), sweeps(8, bytes)],
            [false, false, true]
        );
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
