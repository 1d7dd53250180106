//! Notices a set of cells that is gone though it is in use, which only a bug or damage can cause.
//!
//! Such a set would read as empty, and its next apply batch would give it a new state cell, after
//! which it looks whole. So that cell is looked for before each batch and each frozen copy, and
//! after any read that may have met a deletion of a whole set. Without it the folder counts as
//! damaged, and the node is rebuilt. For an unfinished copy, its note is that *landmark*.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

use super::database::Database;
use super::sets::Set;
use crate::StorageError;

/// Counts the deletions of whole sets and of their tables.
#[derive(Default)]
pub struct Removals {
    begun: AtomicU64,
    ended: AtomicU64,
}

#[derive(Default)]
pub struct LossGuard {
    landmark: Mutex<Option<&'static [u8]>>,
    /// That cell was seen after so many removals had ended.
    outlived: AtomicU64,
}

impl Removals {
    pub fn count<T>(&self, remove: impl FnOnce() -> T) -> T {
        self.begun.fetch_add(1, SeqCst);
        let outcome = remove();
        self.ended.fetch_add(1, SeqCst);
        outcome
    }
}

impl LossGuard {
    /// Call after that cell is written, and with `None` before it is deleted.
    pub fn expect(&self, landmark: Option<&'static [u8]>) {
        *self.landmark.lock() = landmark;
    }

    /// Call after a read. False if that may have met a removal, and the landmark is not found.
    pub fn vouches(&self, removals: &Removals, finds: impl FnOnce(&[u8]) -> bool) -> bool {
        removals.begun.load(SeqCst) == self.outlived.load(SeqCst) || self.look(removals, finds)
    }

    fn look(&self, removals: &Removals, finds: impl FnOnce(&[u8]) -> bool) -> bool {
        let ended = removals.ended.load(SeqCst);
        let landmark = *self.landmark.lock();
        let is_there = landmark.is_none_or(finds);
        self.outlived.fetch_max(if is_there { ended } else { 0 }, SeqCst);
        is_there
    }
}

impl Set {
    /// Raises the alarm if the set is lost. It may wait for the disk.
    pub fn check(&self, db: &Database) -> Result<(), StorageError> {
        let mut why = None;
        let finds = |cell: &[u8]| {
            let found = db.rocks.get_pinned(self.id.key(cell));
            found.map_err(|error| why = Some(error.into())).is_ok_and(|value| value.is_some())
        };
        if self.guard.look(&db.removals, finds) {
            return Ok(());
        }
        Err(db.alarm.raise(why.unwrap_or_else(lost)))
    }
}

pub fn lost() -> StorageError {
    StorageError::Corrupt("the store has lost a shard that is in use".into())
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
    use std::sync::{Arc, mpsc};

    use onetrip_commands::Cells;
    use onetrip_protocol::ids::ReplicaId;
    use onetrip_protocol::replica::{ApplyBatch, Store};

    use crate::store::sets::Dead;
    use crate::{CellsId, Disk, DiskSettings, NewReplica, StorageError};

    /// Loses one of two sets, and then has `meet` come upon that.
    fn assert_is_noticed(meet: impl FnOnce(&Disk, CellsId)) {
        let (dir, (tell, heard)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let on_failure = Arc::new(move |error| {
            tell.send(error).unwrap();
            resume_unwind(Box::new(()))
        });
        let open = || Disk::open(dir.path(), DiskSettings::new(8 << 20), on_failure.clone());
        let new = |shard| NewReplica {
            state: Some("state".into()),
            cells: vec![(b"gold", "1000".into())],
            ..NewReplica::empty(shard, ReplicaId::new(1, 0, 0))
        };
        let disk = open().unwrap();
        disk.create(&[new(0), new(1)]).unwrap();
        let [lost, sound] = [0, 1].map(|shard| disk.load(shard).unwrap().unwrap().cells);
        Dead::forge(lost).delete(&disk.store().db).unwrap();
        let view = disk.view(sound).unwrap();
        view.allow_disk_reads(true);
        assert_eq!(view.get(b"gold").unwrap(), "1000");

        _ = catch_unwind(AssertUnwindSafe(|| meet(&disk, lost)));
        drop((view, disk));
        assert!(matches!(heard.try_recv(), Ok(StorageError::Corrupt(_))));
        assert!(matches!(open(), Err(StorageError::Corrupt(_))));
    }

    #[test]
    fn a_lost_set_is_never_read_as_empty() {
        assert_is_noticed(|disk, cells| {
            let view = disk.view(cells).unwrap();
            view.get(b"gold");
            assert!(view.take_missed());
            view.allow_disk_reads(true);
            view.get(b"gold");
        });
    }

    #[test]
    fn a_lost_set_gets_no_new_state() {
        assert_is_noticed(|disk, cells| {
            disk.apply_batch(cells, ApplyBatch::default(), Arc::new(drop))
        });
    }

    #[test]
    fn a_lost_copy_gets_no_new_note() {
        assert_is_noticed(|disk, _| {
            let copy = disk.stage();
            copy.set_note(b"half").unwrap();
            Dead::forge(copy.id()).delete(&disk.store().db).unwrap();
            _ = copy.set_note(b"all");
        });
    }

    #[test]
    fn a_lost_set_is_not_backed_up_or_copied() {
        assert_is_noticed(|disk, cells| disk.freeze(cells, drop));
    }
}
