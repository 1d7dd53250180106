//! What the log's threads share: the engine, and the queue of changes that wait for the writer.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use onetrip_protocol::ids::{ReplicaId, ShardId};
use onetrip_protocol::replica::raft::Entry;
use onetrip_protocol::replica::{Save, StreamBatch};
use parking_lot::{Condvar, Mutex};

use super::engine::Engine;
use super::history::Holds;
use super::purging;
use super::space::Space;
use super::writer::Forgotten;
use crate::alarm::Alarm;
use crate::space::Purpose;
use crate::stats::SyncCounters;
use crate::watchdog::Stopwatch;
use crate::{CellsId, Kept};

pub type Synced = Box<dyn FnOnce() + Send>;
/// Called by the writer. It must not block.
pub type OnForgotten = Box<dyn Fn(Forgotten) + Send + Sync>;

/// What one replica asks to have made durable. All of it is saved, or none.
pub struct ShardSave {
    /// The replica's shard.
    pub shard: ShardId,
    /// Its entries, vote and witness records, and what it no longer needs.
    pub save: Save,
    /// The flushed cells that `save.install_snapshot` switches to.
    pub snapshot_cells: Option<Kept>,
}

pub(crate) enum Change {
    Save(ShardSave),
    Records(StreamBatch),
    Create { shard: ShardId, id: ReplicaId, cells: Kept, has_state: bool },
    Remove { shard: ShardId },
    Put { key: String, value: Vec<u8> },
    Hold(Holds),
    Backfill { cells: CellsId, entries: Vec<Entry> },
    DropBackfill { cells: CellsId },
    Nothing,
}

impl Change {
    pub fn bytes(&self) -> usize {
        let save = match self {
            Change::Save(ShardSave { save, .. }) => save,
            Change::Records(batch) => return size_of::<Change>() + batch.records.len(),
            Change::Backfill { entries, .. } => return data_bytes(entries),
            Change::Put { key, value } => return key.len() + value.len(),
            _ => return 0,
        };
        let records = save.records.as_ref().map_or(0, |(_, batch)| batch.len());
        size_of::<Change>() + data_bytes(&save.entries) + records
    }
}

pub fn data_bytes(entries: &[Entry]) -> usize {
    entries.iter().map(|entry| entry.data.len()).sum()
}

/// Takes out of `changes` what only gives up old entries, so that it can be written ahead of them.
///
/// Those entries are in the store, and so were in the log before any of these saves was made. That
/// holds for a shard until its replica or its cells are replaced, and then it joins `replaced`.
pub fn take_releases(changes: &mut VecDeque<Change>, replaced: &mut Vec<ShardId>) -> Vec<Change> {
    let mut releases = Vec::new();
    for change in changes {
        match change {
            // A hold must stay ahead of the compactions behind it.
            Change::Hold(_) => releases.push(std::mem::replace(change, Change::Nothing)),
            Change::Create { shard, .. } | Change::Remove { shard } => replaced.push(*shard),
            Change::Save(it) if it.save.install_snapshot.is_some() => replaced.push(it.shard),
            Change::Save(it) if !replaced.contains(&it.shard) => {
                releases.extend(it.save.compact_log_below.take().map(|below| {
                    let save = Save { compact_log_below: Some(below), ..Save::default() };
                    Change::Save(ShardSave { shard: it.shard, save, snapshot_cells: None })
                }))
            }
            _ => {}
        }
    }
    releases
}

#[derive(Default)]
pub struct Queue {
    pub changes: VecDeque<Change>,
    pub waiters: Vec<Synced>,
    pub bytes: usize,
    /// One of the changes removes a replica.
    pub has_removal: bool,
    /// The log has ended, is being dropped or has failed. Nothing more is accepted.
    pub closed: bool,
}

pub struct Shared {
    pub engine: Engine,
    /// Held for each write to the engine, and while [erasure](super::erasing) deletes files.
    pub writing: Mutex<()>,
    pub space: Arc<Space>,
    pub disk_space: Arc<crate::space::Space>,
    pub queue: Mutex<Queue>,
    pub has_work: Condvar,
    pub has_room: Condvar,
    pub lsn: AtomicU64,
    /// See [`crate::Disk::hold_writes`].
    pub is_held: AtomicBool,
    /// See [`crate::Disk::erase`].
    pub is_erasure_due: AtomicBool,
    pub counters: SyncCounters,
    pub totals: purging::Totals,
    /// Times each batch.
    pub stopwatch: Stopwatch,
    pub alarm: Arc<Alarm>,
    pub on_forgotten: OnceLock<OnForgotten>,
}

impl Shared {
    /// Drops what is queued, and all that is submitted later.
    pub fn refuse_changes(&self) {
        *self.queue.lock() = Queue { closed: true, ..Queue::default() };
        self.has_room.notify_all();
    }

    /// Whether a batch of this size may be written now. A removal cannot overtake the saves before
    /// it, so it lifts a hold for them too. A log that is being closed waits for nothing.
    pub fn may_write(&self, bytes: u64, has_removal: bool) -> bool {
        let is_held =
            self.is_held.load(Ordering::Relaxed) && !has_removal && !self.queue.lock().has_removal;
        !is_held && (self.disk_space.claim(bytes, Purpose::Log) || self.space.has_blocks_for(bytes))
            || self.queue.lock().closed
    }
}
