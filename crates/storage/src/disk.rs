//! The log and the store as one thing, and the few operations that need both.
//!
//! A replica's life on the disk is: [`Disk::create`], then [`Disk::load`] at each start,
//! [`Disk::save`] for what it must not forget, apply batches for what has committed, and at last
//! [`Disk::remove`]. To install a snapshot, its host fills new cells from [`Disk::stage`], and then
//! saves a record that names them.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use onetrip_commands::Cells;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{Index, ReplicaId, ShardId};
use onetrip_protocol::replica::raft::Entry;
use onetrip_protocol::replica::{ApplyBatch, CellNames, LogReader, Saved, Store as _, StreamBatch};
use onetrip_protocol::spare::Spare;
use onetrip_protocol::state::{STATE_CELL, State};
use onetrip_protocol::tokens::SavedTokens;
use onetrip_protocol::version::{ActiveVersion, Version};

use crate::alarm::Alarm;
use crate::background::BackgroundThread;
use crate::log::{Change, Log};
use crate::originals::Originals;
use crate::space::{Capacity, Fullness, Purpose, Space, Usage};
use crate::store::{Store, Threads, hot_cells};
use crate::watchdog::Probe;
use crate::{
    CellsId, CellsView, DiskSettings, DiskStats, Frozen, Holds, LogPage, OnFailure, ShardSave,
    Staged, StorageError, Watcher, delete_scheduler, folder, vetting,
};

const SWEEP_EVERY_ROUNDS: u64 = 3;

/// An open data folder. Any thread may use it, and a call waits for the disk only if it says that
/// it blocks.
pub struct Disk {
    dir: PathBuf,
    version: ActiveVersion,
    seed: u64,
    erasure_round: Duration,
    log: Log,
    store: Arc<Store>,
    alarm: Arc<Alarm>,
    probe: Probe,
    space: Arc<Space>,
    _space_watcher: BackgroundThread,
    _store_threads: Threads,
    _delete_schedulers: [BackgroundThread; 2],
}

/// A replica for [`Disk::create`] to make.
pub struct NewReplica {
    /// Its shard.
    pub shard: ShardId,
    /// Its Raft id, which no earlier replica may have had.
    pub id: ReplicaId,
    /// The state cell of a bootstrap node. One that will join has none.
    pub state: Option<Bytes>,
    /// The other cells that go with that state.
    pub cells: Vec<(&'static [u8], Bytes)>,
}

impl NewReplica {
    /// One that will join.
    pub fn empty(shard: ShardId, id: ReplicaId) -> NewReplica {
        NewReplica { shard, id, state: None, cells: Vec::new() }
    }
}

/// All that is needed to run a replica.
pub struct SavedReplica {
    /// Its Raft id.
    pub id: ReplicaId,
    /// Names its cells in the store.
    pub cells: CellsId,
    /// Its state, vote, witness records, and the extent of its log.
    pub saved: Saved,
    /// Reads its log entries.
    pub log: Box<dyn LogReader>,
}

impl Disk {
    /// Opens the folder, making it if need be. The LSN stays as it was.
    ///
    /// A folder of an earlier format is taken over: it is marked with the present one, so that
    /// earlier programs refuse it, and nothing in it is rewritten.
    pub fn open(
        dir: &Path,
        settings: DiskSettings,
        on_failure: OnFailure,
    ) -> Result<Arc<Disk>, StorageError> {
        let (format, originals) = (folder::format(dir)?, Originals::read(dir));
        Disk::open_parts(dir, format, &settings, on_failure).inspect_err(|error| {
            folder::remember_if_damaged(dir, error);
            if let StorageError::Corrupt(_) = error {
                originals.put_back();
            }
        })
    }

    fn open_parts(
        dir: &Path,
        format: Option<u32>,
        settings: &DiskSettings,
        on_failure: OnFailure,
    ) -> Result<Arc<Disk>, StorageError> {
        let made = format.is_some();
        let alarm = Arc::new(Alarm::new(dir.to_owned(), on_failure));
        let space = Space::new(dir, settings);
        let log = Log::open(&dir.join("log"), made, settings, alarm.clone(), space.clone())?;
        if !made && log.lsn() > 0 {
            return Err(StorageError::Corrupt("the format file is missing".into()));
        }
        if made {
            vetting::check_store(&dir.join("store"), &log)?;
        }
        let store = Store::open(&dir.join("store"), made, settings, alarm.clone(), space.clone())?;
        let _store_threads = Threads::start(store.clone());
        store.follow(&log)?;
        folder::sync(dir)?;
        // Nothing above stores anything in a new form, so a crash until now leaves a folder that
        // the earlier program can still use.
        folder::require(dir, settings.version.get())?;
        let _delete_schedulers = ["log", "store"].map(|part| {
            delete_scheduler::start(dir.join(part), space.clone(), settings.watched_files())
        });
        let (log_bytes, measured) = (log.gauge(), store.clone());
        let _space_watcher = space.watch(move || {
            measured.update_bounds();
            let mut stats = DiskStats::default();
            measured.report(&mut stats);
            let unflushed_bytes = measured.unflushed_bytes();
            Usage { log_bytes: log_bytes(), store_bytes: stats.store_bytes, unflushed_bytes }
        });
        Ok(Arc::new(Disk {
            dir: dir.into(),
            version: settings.version.clone(),
            seed: settings.seed,
            erasure_round: settings.erasure_round(),
            log,
            store,
            alarm,
            probe: Probe::start(dir),
            space,
            _space_watcher,
            _store_threads,
            _delete_schedulers,
        }))
    }

    /// Which forms may be stored.
    pub fn version(&self) -> &ActiveVersion {
        &self.version
    }

    /// Durably marks the folder, so that programs before `version` refuse it.
    pub fn require_version(&self, version: Version) -> Result<(), StorageError> {
        folder::require(&self.dir, version)
    }

    /// The log sequence number (LSN). It rises with every synced batch, and is saved in it. Zero
    /// for a folder that holds nothing. Whoever has seen a higher LSN from this node knows that its
    /// disk has gone back in time.
    pub fn lsn(&self) -> u64 {
        self.log.lsn()
    }

    /// Syncs what has been submitted, refuses every later change, and gives the last LSN. Blocks.
    pub fn end_log(&self) -> Result<u64, StorageError> {
        self.log.end()
    }

    /// One of the node's own small values.
    pub fn get(&self, key: &str) -> Option<Vec<u8>> {
        self.log.value(key)
    }

    /// Blocks until the value is synced.
    pub fn put(&self, key: &str, value: &[u8]) -> Result<(), StorageError> {
        self.log.commit(vec![Change::Put { key: key.to_owned(), value: value.to_vec() }])
    }

    /// The replicas that the synced log names, in order of shard.
    pub fn replicas(&self) -> Vec<(ShardId, ReplicaId)> {
        self.log.replicas().into_iter().map(|(shard, record)| (shard, record.id)).collect()
    }

    /// Makes all of these durable, or none. Their shards must have no replica here. Blocks.
    pub fn create(&self, replicas: &[NewReplica]) -> Result<(), StorageError> {
        let mut staged = Vec::new();
        for replica in replicas {
            let cells = self.stage();
            if let Some(state) = &replica.state {
                let others = replica.cells.iter().map(|(name, value)| (*name, &value[..]));
                cells.write([(STATE_CELL, &state[..])].into_iter().chain(others))?;
                cells.write_state()?;
            }
            staged.push(cells);
        }
        if replicas.iter().any(|replica| replica.state.is_some()) {
            self.store.flush()?;
        }
        // From here on the log may name them, so only the next start may judge them garbage.
        let create =
            |(NewReplica { shard, id, state, .. }, cells): (&NewReplica, Staged)| Change::Create {
                shard: *shard,
                id: *id,
                cells: cells.keep(),
                has_state: state.is_some(),
            };
        self.log.commit(replicas.iter().zip(staged).map(create).collect())
    }

    /// Makes loading every replica far quicker. Call it before any of them runs, and then load them
    /// all. Blocks.
    pub fn prefetch(&self) {
        self.log.prefetch(|record| {
            let view = self.view(record.cells).expect("no replica runs yet");
            view.allow_disk_reads(true);
            // A state that cannot be decoded is reported when its replica opens.
            let index = |state: Bytes| {
                codec::decode::<State>(&state).map_or(Index::MAX, |state| state.index)
            };
            view.get(STATE_CELL).map_or(0, index)
        });
    }

    /// Reads back the shard's replica, if it has one here. One that was found with witness records
    /// can be loaded only once. Blocks.
    pub fn load(&self, shard: ShardId) -> Result<Option<SavedReplica>, StorageError> {
        let Some(record) = self.log.replica(shard) else { return Ok(None) };
        let Some(view) = self.view(record.cells) else { return Ok(None) };
        view.allow_disk_reads(true);
        let raise = |error| self.alarm.raise(error);
        let saved = Saved {
            state: view.get(STATE_CELL),
            tokens: SavedTokens::read(&view, self.seed ^ u64::from(shard)),
            hot_cells: hot_cells::load(&self.dir.join("store"), shard),
            ..self.log.saved(shard, &record).map_err(raise)?
        };
        Ok(Some(SavedReplica {
            id: record.id,
            cells: record.cells,
            saved,
            log: self.log.reader(shard, &record),
        }))
    }

    /// Keeps the names for the next [`Disk::load`] of the shard, if there is room. Blocks.
    pub fn save_hot_cells(&self, shard: ShardId, names: &CellNames) {
        if self.has_room() {
            _ = hot_cells::save(&self.dir.join("store"), shard, names);
        }
    }

    /// Deletes a replica that has stopped running, after all its earlier saves. Does not block.
    pub fn remove(&self, shard: ShardId) {
        self.log.submit_alone(Change::Remove { shard });
    }

    /// Appends to the log, after all earlier calls, and calls `synced` on the log's thread. If the
    /// disk fails, `synced` is never called. Blocks only while the log is far behind.
    pub fn save(&self, saves: Vec<ShardSave>, synced: impl FnOnce() + Send + 'static) {
        self.queue_save(saves, None, synced);
        self.wake_log();
    }

    /// As [`Disk::save`], but nothing need be written until [`Disk::wake_log`]. So several saves
    /// can share one sync. The `records` join the node's stream after the `saves`.
    pub fn queue_save(
        &self,
        saves: Vec<ShardSave>,
        records: Option<StreamBatch>,
        synced: impl FnOnce() + Send + 'static,
    ) {
        let changes = saves.into_iter().map(Change::Save).chain(records.map(Change::Records));
        self.log.enqueue(changes.collect(), Box::new(synced));
    }

    /// Has the log write the saves that are queued, if there are any.
    pub fn wake_log(&self) {
        self.log.wake();
    }

    /// As [`Disk::wake_log`], but if the log has lately taken less than `time` to sync, the caller
    /// writes them itself. So it may block, for however long the disk takes this time.
    pub fn write_log_within(&self, time: Duration) {
        // On a full disk the writer waits for room.
        self.log.write_within(if self.has_room() { time } else { Duration::ZERO });
    }

    /// Whether so much waits to be saved that callers should take on no more. If they do, `save`
    /// will soon block.
    pub fn is_log_behind(&self) -> bool {
        self.log.is_behind()
    }

    /// Committed entries of the replica that has these cells, from `from` and short of `until`, up
    /// to about `max_bytes`. Blocks.
    pub fn read_log(
        &self,
        replica: (ShardId, CellsId),
        (from, until): (Index, Index),
        max_bytes: u64,
    ) -> Result<LogPage, StorageError> {
        self.log.history(replica, (from, until), max_bytes)
    }

    /// Each replica's shard, and the indexes of the first and last entries in its log.
    pub fn log_spans(&self) -> Vec<(ShardId, (Index, Index))> {
        self.log.spans()
    }

    /// About how much the log has been given since the disk was opened.
    pub fn appended_log_bytes(&self) -> u64 {
        self.log.appended_bytes()
    }

    /// Keeps entries that their replicas have given up, in place of the earlier holds. A restart
    /// forgets them.
    pub fn hold_log(&self, holds: Holds) {
        self.log.submit_alone(Change::Hold(holds));
    }

    /// Adds to the entries that a replica's log will begin with if it installs these staged cells.
    /// They must follow the earlier ones without a gap, and in the end reach exactly the snapshot's
    /// index. Blocks.
    pub fn backfill_log(&self, cells: CellsId, entries: Vec<Entry>) -> Result<(), StorageError> {
        self.log.commit(vec![Change::Backfill { cells, entries }])
    }

    /// Deletes the backfill of these cells, unless a save that installs them came earlier.
    pub fn drop_backfill(&self, cells: CellsId) {
        self.log.submit_alone(Change::DropBackfill { cells });
    }

    /// A reader of these cells, for use on one thread. `None` once they are given up: when the log
    /// has replaced or removed them, or their [`Staged`] is dropped. They are deleted after that,
    /// with their last reader.
    pub fn view(&self, cells: CellsId) -> Option<CellsView> {
        self.store.view(cells)
    }

    /// Applies an apply batch on another thread, after all earlier ones for these cells. It is
    /// dropped if they are given up.
    pub fn apply_batch(&self, cells: CellsId, apply_batch: ApplyBatch, watcher: Watcher) {
        self.store.apply_batch(cells, apply_batch, watcher);
    }

    /// Hands `then` the cells exactly as of the apply batches issued so far, unless they are given
    /// up. It must not block.
    pub fn freeze(&self, cells: CellsId, then: impl FnOnce(Frozen) + Send + 'static) {
        self.store.freeze(cells, Box::new(then));
    }

    /// About how much a set of cells takes. It may block.
    pub fn approximate_bytes(&self, cells: CellsId) -> u64 {
        self.store.approximate_bytes(cells)
    }

    /// An empty set of cells, to be filled and then named by a [`ShardSave`].
    pub fn stage(&self) -> Staged {
        Staged::new(self.store.clone())
    }

    /// The staged cells that an earlier process left, each with its [note](Staged::set_note).
    pub fn take_unfinished(&self) -> Vec<(Staged, Vec<u8>)> {
        self.store.take_unfinished()
    }

    /// Makes every stored apply batch durable. Blocks.
    pub fn flush(&self) -> Result<(), StorageError> {
        self.store.flush()
    }

    /// Blocks for as long as the disk hangs, which [`Disk::stuck_for`] then shows.
    pub fn wait_until_it_answers(&self) {
        self.probe.wait_for_disk();
    }

    /// The longest that any write or sync now under way has taken. It never waits for the disk
    /// itself.
    pub fn stuck_for(&self) -> Duration {
        self.log
            .stopwatch()
            .running_for()
            .max(self.store.stuck_for())
            .max(self.probe.stopwatch.running_for())
    }

    /// How many synced writes have ended, as a count that wraps, and how long they took in all. An
    /// idle disk has one a second.
    pub fn sync_times(&self) -> (u32, Duration) {
        let (log, probe) = (self.log.stopwatch().totals(), self.probe.stopwatch.totals());
        (log.0.wrapping_add(probe.0), log.1 + probe.1)
    }

    /// Whether the disk had room to spare a moment ago. It never waits for the disk itself.
    pub fn has_room(&self) -> bool {
        self.space.has_room()
    }

    /// Takes the room for so many more bytes of a copy of a shard, if the disk can spare it. It may
    /// block.
    pub fn claim_for_copy(&self, bytes: usize) -> bool {
        self.space.claim(bytes as u64, Purpose::Copy)
    }

    /// How near the disk was to full a moment ago. It never waits for the disk itself.
    pub fn fullness(&self) -> Fullness {
        self.space.fullness()
    }

    /// What it could spare then.
    pub fn spare(&self) -> Spare {
        self.space.spare()
    }

    /// How much data it could take then, if that is known.
    pub fn capacity(&self) -> Option<Capacity> {
        self.space.capacity()
    }

    /// How much of the file system was free then, if that is known.
    pub fn free_bytes(&self) -> Option<u64> {
        self.space.free_bytes()
    }

    /// With less than this free, the disk is nearly full.
    pub fn least_free_bytes(&self) -> u64 {
        self.space.least_free_bytes()
    }

    /// Begins to give back the space of deleted cells, if there is room for that work.
    pub fn compact(&self) {
        self.store.compact();
    }

    /// Begins the round of erasure with this `number`, in which files that may hold needless data
    /// are rewritten. Call it once in each [`DiskSettings::erasure_round`]. Blocks for a flush.
    ///
    /// What the log has given up is gone after two rounds. A deleted cell takes one until it is
    /// flushed, and two until it has left the tables. A blob file can then keep it for three more.
    pub fn erase(&self, number: u64) -> Result<(), StorageError> {
        self.log.erase();
        hot_cells::remove_older_than(&self.dir.join("store"), self.erasure_round);
        self.store.erase(number.is_multiple_of(SWEEP_EVERY_ROUNDS))
    }

    /// Call after a start, with the last round and its time. A sweep of the blob files can take
    /// hours, so this goes on with the files that the last one had not replaced.
    pub fn resume_erasure(&self, number: u64, began: SystemTime) {
        if number >= SWEEP_EVERY_ROUNDS {
            let rounds_since = (number % SWEEP_EVERY_ROUNDS) as u32;
            let shortest_round = self.erasure_round.mul_f64(DiskSettings::SHORTEST_ROUND);
            self.store.sweep_older_than(began - shortest_round * rounds_since);
        }
    }

    /// While this is set, the log confirms nothing, just as if the disk hung, but it still gives up
    /// old entries. Only for a [removal](Disk::remove) does it write all that is queued.
    pub fn hold_writes(&self, is_held: bool) {
        self.log.hold_writes(is_held);
    }

    /// The size of the file system, if it is known.
    pub fn total_bytes(&self) -> Option<u64> {
        self.space.total_bytes
    }

    /// The memory of the store's write buffers, cached blocks, indexes and filters.
    pub fn memory_bytes(&self) -> usize {
        self.store.memory_bytes()
    }

    /// The sizes of the log and the store, and their totals so far.
    pub fn stats(&self) -> DiskStats {
        let mut stats = DiskStats::default();
        self.log.report(&mut stats);
        self.store.report(&mut stats);
        stats
    }

    #[cfg(test)]
    pub(crate) fn store(&self) -> &Store {
        &self.store
    }
}
