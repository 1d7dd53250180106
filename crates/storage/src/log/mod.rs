//! The write-ahead log: one raft-engine for all shards, and one thread that commits them in groups.
//!
//! - [`catalog`]: what is kept under which raft-engine group, and the check that none of it is gone.
//! - [`writer`]: turns changes into synced batches.
//! - [`reader`]: reads entries back for followers that are behind.
//! - [`files`]: raft-engine's way to the disk, through [`direct`].
//! - [`stamp`]: how far the log is known to have got.

mod catalog;
mod direct;
mod files;
mod reader;
mod stamp;
mod writer;

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bytes::Bytes;
use onetrip_protocol::ids::{ReplicaId, ShardId};
use onetrip_protocol::replica::{LogReader, Save};
use parking_lot::{Condvar, Mutex};
use raft::eraftpb::Entry;
use raft_engine::{Config, MessageExt, ReadableSize};

use self::catalog::{Catalog, ReplicaRecord};
use self::files::Files;
use self::reader::{Fetchers, Reader};
use self::stamp::StampFloor;
use self::writer::Writer;
use crate::chore::{Chore, Rest};
use crate::error::Alarm;
use crate::stats::SyncCounters;
use crate::{CellsId, DiskSettings, DiskStats, StorageError};

/// Submitters wait while this much is queued, so a stalled disk slows the shards instead of filling memory.
const MAX_QUEUED_BYTES: usize = 16 << 20;
const PURGE_EVERY: Duration = Duration::from_millis(500);

type Engine = raft_engine::Engine<Files>;
type Synced = Box<dyn FnOnce() + Send>;

pub struct ShardSave {
    pub shard: ShardId,
    pub save: Save,
    /// The flushed cells that `save.install_snapshot` switches to.
    pub snapshot_cells: Option<CellsId>,
}

pub(crate) enum Change {
    Save(ShardSave),
    Create { shard: ShardId, id: ReplicaId, cells: CellsId },
    Remove { shard: ShardId },
    Put { key: String, value: Vec<u8> },
}

impl Change {
    fn bytes(&self) -> usize {
        let Change::Save(ShardSave { save, .. }) = self else { return 0 };
        let entries: usize = save.entries.iter().map(|entry| entry.data.len()).sum();
        size_of::<Change>() + entries + save.records.as_ref().map_or(0, |(_, batch)| batch.len())
    }
}

struct RaftEntry;

impl MessageExt for RaftEntry {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

#[derive(Default)]
struct Queue {
    changes: Vec<Change>,
    waiters: Vec<Synced>,
    bytes: usize,
    /// The log is being dropped or has failed. Nothing more is accepted.
    closed: bool,
}

struct Shared {
    engine: Engine,
    queue: Mutex<Queue>,
    has_work: Condvar,
    has_room: Condvar,
    stamp: AtomicU64,
    counters: SyncCounters,
    alarm: Arc<Alarm>,
}

pub(crate) struct Log {
    shared: Arc<Shared>,
    unused_cells: CellsId,
    writer: Option<JoinHandle<()>>,
    fetchers: Fetchers,
    _purging: Chore,
}

impl Log {
    pub fn open(
        dir: &Path,
        must_exist: bool,
        settings: &DiskSettings,
        alarm: Arc<Alarm>,
    ) -> Result<Log, StorageError> {
        let files =
            Files::scan(dir, alarm.clone()).map_err(|error| StorageError::io("opening the log", &error))?;
        if must_exist && files.found_none() {
            return Err(StorageError::Corrupt("the write-ahead log is missing".into()));
        }
        let config = Config {
            dir: dir.to_string_lossy().into_owned(),
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(settings.log_bytes / 32),
            purge_threshold: ReadableSize(settings.log_bytes),
            recovery_threads: 2,
            ..Config::default()
        };
        let engine = Engine::open_with_file_system(config, Arc::new(files))?;
        let catalog = Catalog::recover(&engine)?;
        let floor = StampFloor::open(dir, catalog.stamp())?;
        catalog.drop_unnamed(&engine)?;

        let unused_cells = catalog.unused_cells();
        let shared = Arc::new(Shared {
            engine,
            queue: Mutex::default(),
            has_work: Condvar::new(),
            has_room: Condvar::new(),
            stamp: AtomicU64::new(catalog.stamp()),
            counters: SyncCounters::default(),
            alarm,
        });
        let writer = Writer::new(shared.clone(), catalog, floor);
        let (purged, sync_gap) = (shared.clone(), settings.sync_gap);
        let writer = thread::Builder::new().name("log-write".into()).spawn(move || writer.run(sync_gap));
        let writer = Some(writer.expect("the system can start a thread"));
        let _purging = Chore::start("log-purge", move |rest| purge(&purged, rest));
        Ok(Log { fetchers: Fetchers::start(&shared), shared, unused_cells, writer, _purging })
    }

    pub fn stamp(&self) -> u64 {
        self.shared.stamp.load(Ordering::Acquire)
    }

    /// The log has never named these cells or any later ones, as of its opening.
    pub fn unused_cells(&self) -> CellsId {
        self.unused_cells
    }

    pub fn value(&self, key: &str) -> Option<Vec<u8>> {
        catalog::read_value(&self.shared.engine, key)
    }

    pub fn replica(&self, shard: ShardId) -> Option<ReplicaRecord> {
        catalog::read_replica(&self.shared.engine, shard)
    }

    pub fn replicas(&self) -> Vec<(ShardId, ReplicaRecord)> {
        catalog::read_replicas(&self.shared.engine)
    }

    pub fn witness_batches(&self, record: &ReplicaRecord) -> Result<Vec<(u64, Bytes)>, StorageError> {
        let entries = read(
            &self.shared.engine,
            record.witness_group,
            record.witness.first,
            record.witness.next,
            u64::MAX,
        )?;
        let numbers = record.first_witness_number..;
        Ok(numbers.zip(entries.into_iter().map(|entry| entry.data)).collect())
    }

    pub fn reader(&self, shard: ShardId) -> Box<dyn LogReader> {
        Box::new(Reader::new(self.shared.clone(), shard, self.fetchers.clone()))
    }

    /// Each shard's save is atomic, and so is a list of other changes. If saving fails, `synced` is
    /// dropped uncalled.
    pub fn submit(&self, changes: Vec<Change>, synced: Synced) {
        let bytes: usize = changes.iter().map(Change::bytes).sum();
        let mut queue = self.shared.queue.lock();
        while queue.bytes >= MAX_QUEUED_BYTES && !queue.closed {
            self.shared.has_room.wait(&mut queue);
        }
        if !queue.closed {
            queue.changes.extend(changes);
            queue.waiters.push(synced);
            queue.bytes += bytes;
            drop(queue);
            self.shared.has_work.notify_one();
        }
    }

    pub fn commit(&self, changes: Vec<Change>) -> Result<(), StorageError> {
        let (done, wait) = mpsc::sync_channel(1);
        self.submit(changes, Box::new(move || done.send(()).expect("the caller is waiting")));
        wait.recv().map_err(|_| self.shared.alarm.check().expect_err("only a failure drops a waiter"))
    }

    pub fn report(&self, stats: &mut DiskStats) {
        self.shared.counters.report(stats);
        stats.log_bytes = self.shared.engine.get_used_size() as u64;
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        self.shared.queue.lock().closed = true;
        self.shared.has_work.notify_one();
        // A thread that panicked has said so already.
        let _ = self.writer.take().map(JoinHandle::join);
    }
}

/// Frees old files, first copying out the little that is still live in them. That can take long, so
/// it has a thread of its own.
fn purge(shared: &Shared, rest: &Rest) -> Option<()> {
    loop {
        rest.take(PURGE_EVERY)?;
        shared.engine.purge_expired_files().map_err(|error| shared.alarm.raise(error)).ok()?;
    }
}

/// raft-engine looks an entry up and reads it in two steps, and a purge may move it in between
/// (its issue 370). A lock against purges would stall the shard, so a failed read looks again.
fn read(
    engine: &Engine,
    group: u64,
    from: u64,
    until: u64,
    max_bytes: u64,
) -> Result<Vec<Entry>, StorageError> {
    let limit = usize::try_from(max_bytes).ok();
    let attempt = || {
        let mut entries = Vec::new();
        if from < until {
            engine.fetch_entries_to::<RaftEntry>(group, from, until, limit, &mut entries)?;
        }
        Ok::<_, raft_engine::Error>(entries)
    };
    Ok(attempt().or_else(|_| attempt()).or_else(|_| attempt())?)
}
