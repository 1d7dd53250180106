//! The log and the store as one thing, and the few operations that need both.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::Cells;
use onetrip_protocol::ids::{ReplicaId, ShardId};
use onetrip_protocol::replica::{Checkpoint, LogReader, Saved, Store as _};
use onetrip_protocol::state::STATE_CELL;

use crate::chore::Chore;
use crate::error::Alarm;
use crate::log::{Change, Log};
use crate::store::Store;
use crate::{
    CellsId, CellsView, DiskSettings, DiskStats, Frozen, OnFailure, ShardSave, Staged, StorageError, Watcher,
    folder, shredder,
};

pub struct Disk {
    log: Log,
    store: Arc<Store>,
    alarm: Arc<Alarm>,
    _store_threads: crate::store::Threads,
    _shredders: [Chore; 2],
}

pub struct NewReplica {
    pub shard: ShardId,
    pub id: ReplicaId,
    /// The state cell of a founder. One that will join has none.
    pub state: Option<Bytes>,
}

/// All that is needed to run a replica.
pub struct SavedReplica {
    pub id: ReplicaId,
    pub cells: CellsId,
    pub saved: Saved,
    pub log: Box<dyn LogReader>,
}

impl Disk {
    /// Opens the folder, making it if need be. The stamp stays as it was.
    pub fn open(
        dir: &Path,
        settings: DiskSettings,
        on_failure: OnFailure,
    ) -> Result<Arc<Disk>, StorageError> {
        let made = folder::is_made(dir)?;
        Disk::open_parts(dir, made, &settings, on_failure)
            .inspect_err(|error| folder::remember_if_damaged(dir, error))
    }

    fn open_parts(
        dir: &Path,
        made: bool,
        settings: &DiskSettings,
        on_failure: OnFailure,
    ) -> Result<Arc<Disk>, StorageError> {
        let alarm = Arc::new(Alarm::new(dir.to_owned(), on_failure));
        let log = Log::open(&dir.join("log"), made, settings, alarm.clone())?;
        if !made && log.stamp() > 0 {
            return Err(StorageError::Corrupt("the format file is missing".into()));
        }
        let (store, _store_threads) = Store::open(&dir.join("store"), made, settings, alarm.clone())?;
        let in_use: Vec<CellsId> = log.replicas().iter().map(|(_, record)| record.cells).collect();
        store.keep_only(&in_use, log.unused_cells())?;
        if !made {
            folder::mark_made(dir)?;
        }
        let _shredders = ["log", "store"].map(|part| shredder::start(dir.join(part)));
        Ok(Arc::new(Disk { log, store, alarm, _store_threads, _shredders }))
    }

    /// Rises with every synced batch, and is saved in it. Zero for a folder that holds nothing.
    /// Whoever has seen a higher stamp from this node knows that its disk has gone back in time.
    pub fn stamp(&self) -> u64 {
        self.log.stamp()
    }

    /// One of the node's own small values.
    pub fn get(&self, key: &str) -> Option<Vec<u8>> {
        self.log.value(key)
    }

    /// Blocks until the value is synced.
    pub fn put(&self, key: &str, value: &[u8]) -> Result<(), StorageError> {
        self.log.commit(vec![Change::Put { key: key.to_owned(), value: value.to_vec() }])
    }

    pub fn replicas(&self) -> Vec<(ShardId, ReplicaId)> {
        self.log.replicas().into_iter().map(|(shard, record)| (shard, record.id)).collect()
    }

    /// Makes all of these durable, or none. Their shards must have no replica here. Blocks.
    pub fn create(&self, replicas: &[NewReplica]) -> Result<(), StorageError> {
        let mut staged = Vec::new();
        let mut changes = Vec::new();
        for replica in replicas {
            let cells = self.stage();
            if let Some(state) = &replica.state {
                cells.write([(STATE_CELL, &state[..])])?;
            }
            changes.push(Change::Create { shard: replica.shard, id: replica.id, cells: cells.id() });
            staged.push(cells);
        }
        if replicas.iter().any(|replica| replica.state.is_some()) {
            self.store.flush()?;
        }
        // From here on the log may name them, so only the next start may judge them garbage.
        for cells in staged {
            cells.keep();
        }
        self.log.commit(changes)
    }

    pub fn load(&self, shard: ShardId) -> Result<Option<SavedReplica>, StorageError> {
        let Some(record) = self.log.replica(shard) else { return Ok(None) };
        let view = self.view(record.cells);
        view.allow_disk_reads(true);
        let saved = Saved {
            state: view.get(STATE_CELL),
            hard_state: record.hard_state(),
            log: record.entries.first_and_last(),
            records: self.log.witness_batches(&record).map_err(|error| self.alarm.raise(error))?,
        };
        Ok(Some(SavedReplica { id: record.id, cells: record.cells, saved, log: self.log.reader(shard) }))
    }

    /// Deletes a replica that has stopped running, after all its earlier saves. Does not block.
    pub fn remove(&self, shard: ShardId, cells: CellsId) {
        let store = self.store.clone();
        self.log.submit(vec![Change::Remove { shard }], Box::new(move || store.discard(cells)));
    }

    /// Appends to the log, after all earlier calls, and calls `synced` on the log's thread. If the disk
    /// fails, `synced` is never called. Blocks only while the log is far behind.
    pub fn save(&self, saves: Vec<ShardSave>, synced: impl FnOnce() + Send + 'static) {
        self.log.submit(saves.into_iter().map(Change::Save).collect(), Box::new(synced));
    }

    pub fn view(&self, cells: CellsId) -> CellsView {
        CellsView::new(self.store.clone(), cells)
    }

    /// Applies a checkpoint on another thread, after all earlier ones for these cells.
    pub fn checkpoint(&self, cells: CellsId, checkpoint: Checkpoint, watcher: Watcher) {
        self.store.checkpoint(cells, checkpoint, watcher);
    }

    /// Hands `then` the cells exactly as of the checkpoints issued so far. It must not block.
    pub fn freeze(&self, cells: CellsId, then: impl FnOnce(Frozen) + Send + 'static) {
        self.store.freeze(cells, Box::new(then));
    }

    /// An empty set of cells, to be filled and then named by a [`ShardSave`].
    pub fn stage(&self) -> Staged {
        Staged::new(self.store.clone())
    }

    /// Deletes cells that the synced log no longer names, after their last checkpoint.
    pub fn discard(&self, cells: CellsId) {
        self.store.discard(cells);
    }

    /// Makes every stored checkpoint durable. Blocks.
    pub fn flush(&self) -> Result<(), StorageError> {
        self.store.flush()
    }

    pub fn stats(&self) -> DiskStats {
        let mut stats = DiskStats::default();
        self.log.report(&mut stats);
        self.store.report(&mut stats);
        stats
    }
}
