//! What the log's threads share: the engine, and the queue of changes that wait for the writer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use onetrip_protocol::ids::{ReplicaId, ShardId};
use onetrip_protocol::replica::raft::Entry;
use onetrip_protocol::replica::{Save, StreamBatch};
use parking_lot::{Condvar, Mutex};

use super::engine::Engine;
use super::history::Holds;
use super::purging;
use super::space::Space;
use crate::CellsId;
use crate::alarm::Alarm;
use crate::space::{Purpose, RECHECK_ROOM};
use crate::stats::SyncCounters;
use crate::watchdog::Stopwatch;

pub type Synced = Box<dyn FnOnce() + Send>;

/// What one replica asks to have made durable. All of it is saved, or none.
pub struct ShardSave {
    /// The replica's shard.
    pub shard: ShardId,
    /// Its entries, vote and witness records, and what it no longer needs.
    pub save: Save,
    /// The flushed cells that `save.install_snapshot` switches to.
    pub snapshot_cells: Option<CellsId>,
}

pub(crate) enum Change {
    Save(ShardSave),
    Records(StreamBatch),
    Create { shard: ShardId, id: ReplicaId, cells: CellsId, has_state: bool },
    Remove { shard: ShardId },
    Put { key: String, value: Vec<u8> },
    Hold(Holds),
    Backfill { cells: CellsId, entries: Vec<Entry> },
    DropBackfill { cells: CellsId },
}

/// What a change gives up, and so gives the space of back.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Release {
    #[default]
    Nothing,
    Entries,
    Replica,
}

impl Change {
    pub fn release(&self) -> Release {
        match self {
            Change::Remove { .. } => Release::Replica,
            Change::Save(it) if it.save.compact_log_below.is_some() => Release::Entries,
            _ => Release::Nothing,
        }
    }

    pub fn bytes(&self) -> usize {
        let save = match self {
            Change::Save(ShardSave { save, .. }) => save,
            Change::Records(batch) => return size_of::<Change>() + batch.records.len(),
            _ => return 0,
        };
        let entries: usize = save.entries.iter().map(|entry| entry.data.len()).sum();
        size_of::<Change>() + entries + save.records.as_ref().map_or(0, |(_, batch)| batch.len())
    }
}

#[derive(Default)]
pub struct Queue {
    pub changes: Vec<Change>,
    pub waiters: Vec<Synced>,
    pub bytes: usize,
    /// The most that any of the changes gives up.
    pub release: Release,
    /// The log has ended, is being dropped or has failed. Nothing more is accepted.
    pub closed: bool,
}

pub struct Shared {
    pub engine: Engine,
    pub space: Arc<Space>,
    pub disk_space: Arc<crate::space::Space>,
    pub queue: Mutex<Queue>,
    pub has_work: Condvar,
    pub has_room: Condvar,
    pub lsn: AtomicU64,
    /// See [`crate::Disk::hold_writes`].
    pub is_held: AtomicBool,
    pub counters: SyncCounters,
    pub totals: purging::Totals,
    /// Times each batch.
    pub stopwatch: Stopwatch,
    pub alarm: Arc<Alarm>,
}

impl Shared {
    /// Drops what is queued, and all that is submitted later.
    pub fn refuse_changes(&self) {
        *self.queue.lock() = Queue { closed: true, ..Queue::default() };
        self.has_room.notify_all();
    }

    /// Blocks until a batch of this size may be written. A removal cannot overtake the saves before
    /// it, so it lifts a hold for them too. Only closing the log ends the wait for room.
    pub fn wait_for_room(&self, bytes: usize, release: Release) {
        let must_wait = || {
            let release = release.max(self.queue.lock().release);
            let purpose = if release == Release::Nothing { Purpose::Log } else { Purpose::Release };
            self.is_held.load(Ordering::Relaxed) && release < Release::Replica
                || !self.disk_space.claim(bytes as u64, purpose)
        };
        while must_wait() && !self.queue.lock().closed {
            std::thread::sleep(RECHECK_ROOM);
        }
    }
}
