//! Which sets of cells are alive, and the proofs without which none can be deleted.
//!
//! Each proof is a value that only the step before it can make, and none can be copied:
//!
//! ```text
//! a new set, or one that a start   ─▶ Unnamed ─▶ Kept ─▶ the log names it
//! finds and the log does not name       │  ▲                     │
//!                                       │  └─ the log has synced a record without it
//!                                       ▼
//!                      given up, until its last Lease goes ─▶ Dead ─▶ Deleted
//! ```
//!
//! A tombstone takes a [`Dead`], and deleting tables takes a [`Deleted`]. Ids are never used twice,
//! so neither goes out of date. A bare [`CellsId`] lets nobody delete anything.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use onetrip_protocol::state::STATE_CELL;
use parking_lot::Mutex;

use super::database::Database;
use super::id::CellsId;
use super::loss::LossGuard;
use super::queue::{Job, Queues};
use super::staged::NOTE_CELL;
use crate::StorageError;
use crate::log::{Forgotten, Log};

/// The log does not name this set, and only the holder of this can have it do so.
pub struct Unnamed(CellsId);

/// Cells that are ready for a [`ShardSave`](crate::ShardSave). From now on only the log can give
/// them up.
pub struct Kept(CellsId);

/// Nobody can read or write this set any more, also after a restart.
pub struct Dead(CellsId);

/// These sets are dead, and show no cell.
pub struct Deleted(Range<CellsId>);

/// Keeps a set from being deleted. Whatever reads or writes cells has one.
#[derive(Clone)]
pub struct Lease(Arc<Set>);

pub struct Set {
    pub id: CellsId,
    pub guard: LossGuard,
    /// A set that merely loses its last lease, as when the disk is closed, is not deleted.
    is_given_up: AtomicBool,
    queues: Arc<Queues>,
}

/// All that are not given up.
pub struct Sets {
    alive: Mutex<BTreeMap<CellsId, Lease>>,
    unused: AtomicU64,
    queues: Arc<Queues>,
}

/// What a start finds beside the sets that the log names.
pub struct Stock {
    pub unnamed: Vec<(Unnamed, Option<Vec<u8>>)>,
    /// The last process may have stopped between deleting some cells and reclaiming their space.
    pub deleted: Vec<Deleted>,
}

impl Sets {
    pub fn new(queues: Arc<Queues>) -> Sets {
        Sets { alive: Mutex::default(), unused: AtomicU64::new(0), queues }
    }

    /// Call before any other use. Each unnamed set comes with its note, if it has one.
    pub fn take_stock(&self, db: &Database, log: &Log) -> Result<Stock, StorageError> {
        let mut shown = BTreeSet::new();
        let mut cursor = db.rocks.raw_iterator();
        cursor.seek_to_first();
        while let Some(cells) = cursor.key().and_then(CellsId::of_key) {
            shown.insert(cells);
            cursor.seek(cells.next().prefix());
        }
        cursor.status()?;
        for (_, record) in log.replicas() {
            self.add(record.cells).guard.expect(record.has_state.then_some(STATE_CELL));
            shown.remove(&record.cells);
        }
        let note_of = |cells: CellsId| {
            let note = db.rocks.get(cells.key(NOTE_CELL))?;
            self.add(cells).guard.expect(note.as_ref().map(|_| NOTE_CELL));
            Ok((Unnamed(cells), note))
        };
        let unnamed = shown.into_iter().map(note_of).collect::<Result<_, StorageError>>()?;

        let alive = Vec::from_iter(self.alive.lock().keys().copied());
        let ends = db.rocks.live_files()?.into_iter().filter_map(|file| file.end_key);
        let used = ends.filter_map(|key| CellsId::of_key(&key)).chain(alive.iter().copied());
        let unused = used.map(CellsId::next).fold(log.unused_cells(), Ord::max);
        self.unused.store(unused.0, Relaxed);
        // Every set that shows a cell is alive so far, and new ones come after all these.
        let starts = [CellsId::default()].into_iter().chain(alive.iter().map(|it| it.next()));
        let gaps = starts.zip(alive.iter().copied().chain([unused]));
        let deleted = gaps.filter(|(from, until)| from < until);
        Ok(Stock { unnamed, deleted: deleted.map(|(from, until)| Deleted(from..until)).collect() })
    }

    /// A new one, with no cells.
    pub fn allocate(&self) -> Unnamed {
        Unnamed(self.add(CellsId(self.unused.fetch_add(1, Relaxed))).id)
    }

    /// The id of the next new one.
    pub fn unused(&self) -> CellsId {
        CellsId(self.unused.load(Relaxed))
    }

    /// `None` once the set is given up.
    pub fn lease(&self, cells: CellsId) -> Option<Lease> {
        self.alive.lock().get(&cells).cloned()
    }

    /// The set dies with its last lease.
    pub fn give_up(&self, Unnamed(cells): Unnamed) {
        let lease = self.alive.lock().remove(&cells).expect("a set has one owner");
        lease.is_given_up.store(true, Relaxed);
    }

    fn add(&self, id: CellsId) -> Lease {
        let (guard, is_given_up) = Default::default();
        let lease = Lease(Arc::new(Set { id, guard, is_given_up, queues: self.queues.clone() }));
        assert!(self.alive.lock().insert(id, lease.clone()).is_none(), "an id is used only once");
        lease
    }
}

impl Deref for Lease {
    type Target = Set;

    fn deref(&self) -> &Set {
        &self.0
    }
}

impl Drop for Set {
    fn drop(&mut self) {
        if *self.is_given_up.get_mut() {
            self.queues.push(self.id, Job::Delete(Dead(self.id)));
        }
    }
}

impl From<Forgotten> for Unnamed {
    fn from(forgotten: Forgotten) -> Unnamed {
        Unnamed(forgotten.id())
    }
}

impl Unnamed {
    pub fn id(&self) -> CellsId {
        self.0
    }

    pub fn keep(self) -> Kept {
        Kept(self.0)
    }
}

impl Kept {
    /// Their name.
    pub fn id(&self) -> CellsId {
        self.0
    }

    /// For a log that has no store.
    #[cfg(test)]
    pub(crate) fn forge(cells: CellsId) -> Kept {
        Kept(cells)
    }
}

impl Dead {
    pub fn id(&self) -> CellsId {
        self.0
    }

    pub fn delete(self, db: &Database) -> Result<Deleted, StorageError> {
        db.write_tombstone(&self).map(|()| Deleted(self.0..self.0.next()))
    }

    /// Stands for a bug.
    #[cfg(test)]
    pub fn forge(cells: CellsId) -> Dead {
        Dead(cells)
    }
}

impl Deleted {
    pub fn ids(&self) -> Range<CellsId> {
        self.0.clone()
    }

    pub fn proof_for(&self, cells: CellsId) -> Option<Dead> {
        self.0.contains(&cells).then_some(Dead(cells))
    }

    /// Takes `other` in, unless some set lies between them. Says whether it did.
    pub fn absorb(&mut self, Deleted(other): &Deleted) -> bool {
        let touches = other.start <= self.0.end && self.0.start <= other.end;
        if touches {
            self.0 = self.0.start.min(other.start)..self.0.end.max(other.end);
        }
        touches
    }
}
