//! Puts off the compactions that the disk has no room for.
//!
//! A compaction writes all its files before it deletes any, and so could take the last of the room.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use rust_rocksdb::event_listener::{
    CompactionJobInfo, DBBackgroundErrorReason, EventListener, MutableStatus,
};
use rust_rocksdb::{Options, SstFileManager};

use crate::StorageError;
use crate::space::{Reservation, Space};

/// RocksDB fails for good once its files reach their limit. So we set the limit this much too high,
/// and have compactions stay as far below it.
const SLACK_BYTES: u64 = 1 << 60;

pub struct Headroom {
    files: SstFileManager,
    most_input_bytes: AtomicU64,
}

impl Headroom {
    pub fn install(options: &mut Options, free_bytes: Option<u64>) -> Headroom {
        let headroom = Headroom { files: SstFileManager::new(), most_input_bytes: 0.into() };
        headroom.files.set_compaction_buffer_size(SLACK_BYTES);
        headroom.set(free_bytes);
        options.set_sst_file_manager(&headroom.files);
        headroom
    }

    /// A quarter of the free space is left to the log and to flushes.
    pub fn set(&self, free_bytes: Option<u64>) {
        const NO_LIMIT: u64 = 0;
        let usable = free_bytes.map(|free| free / 4 * 3);
        let limit = usable.map(|bytes| SLACK_BYTES + self.files.get_total_size() + bytes);
        self.files.set_max_allowed_space_usage(limit.unwrap_or(NO_LIMIT));
        self.most_input_bytes.store(usable.unwrap_or(u64::MAX), Relaxed);
    }

    /// The size of the largest compaction that could begin now.
    pub fn most_input_bytes(&self) -> u64 {
        self.most_input_bytes.load(Relaxed)
    }
}

/// Keeps new data out of the room that a compaction found when it began.
pub struct Compactions {
    space: Arc<Space>,
    running: Mutex<BTreeMap<i32, Reservation>>,
}

impl Compactions {
    pub fn new(space: Arc<Space>) -> Compactions {
        Compactions { space, running: Mutex::default() }
    }
}

impl EventListener for Compactions {
    fn on_compaction_begin(&self, job: &CompactionJobInfo) {
        let inputs = job.input_files().flat_map(|path| fs::metadata(OsStr::from_bytes(path)));
        let room = self.space.reserve(inputs.map(|file| file.len()).sum());
        self.running.lock().insert(job.job_id(), room);
    }

    fn on_compaction_completed(&self, job: &CompactionJobInfo) {
        self.running.lock().remove(&job.job_id());
    }

    /// Others who share the disk may take that room all the same. The compaction has changed
    /// nothing then, so RocksDB can delete its files and try again later.
    fn on_background_error(&self, reason: DBBackgroundErrorReason, status: MutableStatus) {
        if matches!(reason, DBBackgroundErrorReason::KCompaction)
            && let Err(error) = status.result()
            && StorageError::of_store(error.as_ref()).is_for_lack_of_room()
        {
            status.reset();
        }
    }
}

#[cfg(test)]
mod tests {
    use rust_rocksdb::DB;

    use super::*;

    #[test]
    fn a_compaction_that_meets_a_full_disk_stops_nothing() {
        let (dir, mut options) = (tempfile::tempdir().unwrap(), Options::default());
        options.create_if_missing(true);
        let space = Space::new(dir.path(), &crate::DiskSettings::new(8 << 20));
        options.add_event_listener(Compactions::new(space));
        let db = DB::open(&options, dir.path()).unwrap();
        let write = || db.put("gold", "1").and_then(|()| db.flush()).unwrap();
        (0..2).for_each(|_| write());
        let names = (0..40).map(|number| dir.path().join(format!("{number:06}.sst")));
        let is_linked = |name: &_| std::os::unix::fs::symlink("/dev/full", name).is_ok();
        let links = Vec::from_iter(names.filter(is_linked));
        db.compact_range(Some("a"), Some("z"));
        assert_eq!(db.live_files().unwrap().len(), 2);

        links.iter().for_each(|link| _ = fs::remove_file(link));
        write();
        db.compact_range(Some("a"), Some("z"));
        assert_eq!(db.live_files().unwrap().len(), 1);
    }

    #[test]
    fn a_compaction_waits_for_room_while_flushes_go_on() {
        let (dir, mut options) = (tempfile::tempdir().unwrap(), Options::default());
        options.create_if_missing(true);
        let headroom = Headroom::install(&mut options, None);
        let db = DB::open(&options, dir.path()).unwrap();
        let uncompacted_files = |free_bytes| {
            headroom.set(free_bytes);
            db.put("gold", "1").unwrap();
            db.compact_range(Some("a"), Some("z"));
            db.live_files().unwrap().iter().filter(|file| file.level == 0).count()
        };
        let free_bytes = [Some(0), Some(0), Some(1 << 20), None];
        assert_eq!(free_bytes.map(uncompacted_files), [1, 2, 0, 0]);
    }

    /// Notes what is reserved as each compaction begins.
    struct Watcher(Arc<Space>, Arc<Mutex<Vec<u64>>>);

    impl EventListener for Watcher {
        fn on_compaction_begin(&self, _: &CompactionJobInfo) {
            self.1.lock().push(self.0.working_bytes());
        }
    }

    #[test]
    fn a_compaction_reserves_the_size_of_its_files_until_it_ends() {
        let (dir, mut options) = (tempfile::tempdir().unwrap(), Options::default());
        options.create_if_missing(true);
        let (space, reserved) =
            (Space::new(dir.path(), &crate::DiskSettings::new(8 << 20)), Arc::default());
        options.add_event_listener(Compactions::new(space.clone()));
        options.add_event_listener(Watcher(space.clone(), Arc::clone(&reserved)));
        let db = DB::open(&options, dir.path()).unwrap();
        (0..2).for_each(|_| db.put("gold", "1").and_then(|()| db.flush()).unwrap());
        let bytes: usize = db.live_files().unwrap().iter().map(|file| file.size).sum();
        db.compact_range(Some("a"), Some("z"));
        drop(db);
        assert_eq!((reserved.lock()[0], space.working_bytes()), (bytes as u64, 0));
    }
}
