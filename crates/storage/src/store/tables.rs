//! Writes a snapshot's cells straight into tables of the store's last level.
//!
//! They come in order, so write buffers and compactions would only copy them three times, and on
//! one thread. RocksDB puts a new table in the last level only if no file there spans its range.
//! So compactions end a file wherever one set of cells ends.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rust_rocksdb::event_listener::{CompactionJobInfo, EventListener};
use rust_rocksdb::{
    Cache, IngestExternalFileOptions, Options, SstFileWriter, SstPartitionerFactory,
};

use super::database::Database;
use super::id::PREFIX_BYTES;
use super::{garbage, tuning};
use crate::{DiskSettings, StorageError};

/// That of a table which is being written.
const EXTENSION: &str = "staged";
/// With more replicas, a file for each would make every compaction write too many small ones.
const MOST_REPLICAS: usize = 128;
/// A crash loses the open table, and the log must still reach back to before it.
const LONGEST_OPEN: Duration = Duration::from_secs(10);
/// A table that is due during a merge stays open for this much longer, or until it is so many times
/// as large. Only then does its copy stand still.
const LONGEST_WAIT_FOR_MERGE: Duration = Duration::from_secs(10);
const GROWTH_DURING_MERGE: u64 = 3;

static FORMAT: LazyLock<Options> = LazyLock::new(|| {
    tuning::table_format(&Cache::new_lru_cache(0)).expect("the store has opened with these")
});

/// What a store's new tables share.
pub struct Tables {
    dir: PathBuf,
    file_bytes: u64,
    bytes_per_s: f64,
    /// When the bytes written so far will have been paid for.
    busy_until: Mutex<Instant>,
    begun: AtomicU64,
    merges: Merges,
}

/// Counts the running compactions of flushed files. Each spans all sets of cells, so a table that
/// is added meanwhile lands in the first level.
#[derive(Clone, Default)]
struct Merges(Arc<AtomicUsize>);

impl EventListener for Merges {
    fn on_compaction_begin(&self, job: &CompactionJobInfo) {
        self.0.fetch_add(usize::from(job.base_input_level() == 0), Relaxed);
    }

    fn on_compaction_completed(&self, job: &CompactionJobInfo) {
        self.0.fetch_sub(usize::from(job.base_input_level() == 0), Relaxed);
    }
}

/// A table that is being written. Dropping it deletes its file, unless the store has taken that.
pub struct Table {
    writer: SstFileWriter<'static>,
    path: PathBuf,
    begun: Instant,
    paid_bytes: u64,
}

impl Tables {
    /// `None` if this store is not to have such tables.
    pub fn install(options: &mut Options, dir: &Path, settings: &DiskSettings) -> Option<Tables> {
        let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
        let left_by_crash = paths.filter(|path| path.extension().is_some_and(|it| it == EXTENSION));
        // A disk that cannot do this fails as the store opens.
        left_by_crash.for_each(|path| _ = fs::remove_file(path));
        if settings.replicas > MOST_REPLICAS {
            return None;
        }
        let merges = Merges::default();
        options.add_event_listener(merges.clone());
        options.set_sst_partitioner_factory(&SstPartitionerFactory::fixed_prefix(PREFIX_BYTES));
        Some(Tables {
            dir: dir.into(),
            file_bytes: garbage::bytes_per_file(settings),
            bytes_per_s: settings.filling_bytes_per_s as f64,
            busy_until: Mutex::new(Instant::now()),
            begun: AtomicU64::new(rand::random::<u32>().into()),
            merges,
        })
    }

    /// Less than this is not worth a file of its own.
    pub fn least_bytes(&self) -> usize {
        self.file_bytes as usize / 8
    }

    pub fn begin(&self) -> Result<Table, StorageError> {
        let name = format!("{}.{EXTENSION}", self.begun.fetch_add(1, Relaxed));
        let (writer, path) = (SstFileWriter::create(&FORMAT), self.dir.join(name));
        let mut table = Table { writer, path, begun: Instant::now(), paid_bytes: 0 };
        table.writer.open(&table.path)?;
        Ok(table)
    }

    /// Call after some cells were put in it. It keeps all tables to the store's limit on writing.
    pub fn pace(&self, table: &mut Table) {
        let (now, bytes) = (Instant::now(), table.writer.file_size());
        let new_bytes = bytes - std::mem::replace(&mut table.paid_bytes, bytes);
        let mut busy_until = self.busy_until.lock();
        let start = now.max(*busy_until);
        *busy_until = start + Duration::from_secs_f64(new_bytes as f64 / self.bytes_per_s);
        drop(busy_until);
        sleep(start - now);
    }

    /// Whether it is time to add a table, for which other writes of so many bytes are waiting.
    pub fn is_due(&self, table: &Table, waiting_bytes: usize) -> bool {
        let (times, longest) = match self.merges.0.load(Relaxed) {
            0 => (1, LONGEST_OPEN),
            _ => (GROWTH_DURING_MERGE, LONGEST_OPEN + LONGEST_WAIT_FOR_MERGE),
        };
        table.writer.file_size() >= times * self.file_bytes
            || waiting_bytes as u64 > times * self.least_bytes() as u64
            || table.begun.elapsed() >= longest
    }

    /// Makes its cells part of the store, durably. It must have one. Returns its size.
    pub fn add(&self, db: &Database, mut table: Table) -> Result<u64, StorageError> {
        table.writer.finish()?;
        let until = Instant::now().min(table.begun + LONGEST_OPEN) + LONGEST_WAIT_FOR_MERGE;
        while self.merges.0.load(Relaxed) > 0 && Instant::now() < until
            || db.property("rocksdb.num-files-at-level0") > tuning::MOST_NEW_FILES_WHILE_FILLING
        {
            db.alarm.check()?;
            sleep(Duration::from_millis(5));
        }
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        // Nobody has frozen these cells. With a sequence number the table would be written again.
        options.set_snapshot_consistency(false);
        db.rocks.ingest_external_file_opts(&options, vec![&table.path])?;
        Ok(table.writer.file_size())
    }
}

impl Table {
    /// Keys must come in order.
    pub fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        Ok(self.writer.put(key, value)?)
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

#[test]
fn a_table_grows_on_while_a_merge_would_keep_it_waiting() {
    let (dir, mut options) = (tempfile::tempdir().unwrap(), Options::default());
    let tables = Tables::install(&mut options, dir.path(), &DiskSettings::new(8 << 20)).unwrap();
    // However slowly this runs, the table is new.
    let mut table = tables.begin().unwrap();
    table.begun += Duration::from_secs(86_400);
    let are_due = || [1, 2, 4].map(|times| tables.is_due(&table, times * tables.least_bytes()));
    assert_eq!(are_due(), [false, true, true]);
    tables.merges.0.store(1, Relaxed);
    assert_eq!(are_due(), [false, false, true]);
}
