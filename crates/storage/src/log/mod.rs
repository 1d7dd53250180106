//! The write-ahead log: one raft-engine for all shards, and one thread that commits them in groups.
//!
//! - [`catalog`]: what is kept under which raft-engine group, and the check that none of it is
//!   gone.
//! - [`segments`]: the groups of one replica's entries.
//! - [`shared`]: the queue of changes, and whatever else the threads share.
//! - [`writer`]: turns changes into synced batches.
//! - [`reader`]: reads entries back for followers that are behind.
//! - [`history`]: entries that no replica needs, kept for the change feed.
//! - [`prefetch`]: reads them back for all replicas at once, at a start.
//! - [`stream`]: divides the witness records among the replicas, at a start.
//! - [`purging`]: frees old files.
//! - [`erasing`]: frees them by their age.
//! - [`inherited`]: how much both have to copy after a restart.
//! - [`space`]: counts the bytes of the files, and keeps spare ones.
//! - [`engine`]: reading from raft-engine.
//! - [`files`]: raft-engine's way to the disk, through [`direct`].
//! - [`format`]: the names and headers of its files.
//! - [`watermarks`]: how far the log is known to have got.

mod catalog;
mod descriptors;
mod direct;
mod engine;
mod erasing;
mod files;
mod format;
mod history;
mod inherited;
mod prefetch;
mod purging;
mod reader;
mod segments;
mod shared;
mod space;
mod stream;
mod watermarks;
mod writer;

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bytes::Bytes;
use onetrip_protocol::ids::{Index, ShardId, Term};
use onetrip_protocol::replica::raft::Entry;
use onetrip_protocol::replica::{LogReader, Saved};
use parking_lot::{Condvar, Mutex};
use raft_engine::{Config, ReadableSize};

use self::catalog::{Catalog, ReplicaRecord, STREAM_GROUP};
use self::engine::{Engine, read};
use self::files::Files;
pub use self::history::{Holds, LogPage};
use self::inherited::Inherited;
use self::prefetch::Prefetched;
use self::reader::{Fetchers, Reader};
use self::segments::Span;
pub(crate) use self::shared::Change;
pub use self::shared::ShardSave;
use self::shared::{OnForgotten, Shared, Synced};
use self::space::Space;
use self::stream::FoundStream;
use self::watermarks::LsnWatermark;
pub(crate) use self::writer::Forgotten;
use self::writer::Writer;
use crate::alarm::Alarm;
use crate::background::BackgroundThread;
use crate::stats::SyncCounters;
use crate::watchdog::Stopwatch;
use crate::{CellsId, DiskSettings, DiskStats, StorageError};

/// The log is behind once this much is queued. The shards then take on no more, but still answer
/// heartbeats.
const BEHIND_BYTES: usize = 16 << 20;
/// Submitters wait while this much is queued, so that a stalled disk never fills the memory.
const MAX_QUEUED_BYTES: usize = 2 * BEHIND_BYTES;

pub(crate) struct Log {
    shared: Arc<Shared>,
    files: Arc<Files>,
    unused_cells: CellsId,
    writer: Arc<Mutex<Writer>>,
    thread: Option<JoinHandle<()>>,
    fetchers: Fetchers,
    /// Each replica takes its own as it is loaded.
    prefetched: Mutex<Prefetched>,
    found_stream: Mutex<FoundStream>,
    _purging: BackgroundThread,
}

impl Log {
    /// The log's part of what a replica starts from.
    pub fn saved(&self, shard: ShardId, record: &ReplicaRecord) -> Result<Saved, StorageError> {
        Ok(Saved {
            hard_state: record.hard_state(),
            log: record.entries.span().first_and_last(),
            records: self.witness_batches(record)?,
            streamed: self.take_streamed(shard, record)?,
            ..Saved::default()
        })
    }

    pub fn open(
        dir: &Path,
        must_exist: bool,
        settings: &DiskSettings,
        alarm: Arc<Alarm>,
        disk_space: Arc<crate::space::Space>,
    ) -> Result<Log, StorageError> {
        let file_bytes = settings.log_bytes / purging::FILES;
        let space = Arc::new(Space::new(file_bytes));
        let files = Files::scan(dir, settings.open_log_files(), space.clone(), alarm.clone())
            .map_err(raft_engine::Error::Io)?;
        if must_exist && files.found_none() {
            return Err(StorageError::Corrupt("the write-ahead log is missing".into()));
        }
        let watermark = LsnWatermark::open(dir, files.newest_appended_to())
            .map_err(|error| StorageError::io("opening the log's stamp file", &error))?;
        let ignored = files.ignored();
        let config = Config {
            dir: dir.to_string_lossy().into_owned(),
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(file_bytes),
            // We decide when to purge, and which files to reuse.
            purge_threshold: ReadableSize(file_bytes),
            enable_log_recycle: false,
            purge_rewrite_threshold: Some(ReadableSize(2 * file_bytes)),
            recovery_threads: 2,
            ..Config::default()
        };
        let files = Arc::new(files);
        let engine = Engine::open_with_file_system(config, files.clone())?;
        files.end_recovery();
        let catalog = Catalog::recover(&engine)?;
        watermark.check(catalog.lsn())?;
        catalog.drop_unnamed(&engine)?;
        // Only now is it certain that the gap is no damage.
        ignored.iter().try_for_each(|path| space.retire(path)).map_err(raft_engine::Error::Io)?;

        let inherited = Inherited::new(&engine);
        let unused_cells = catalog.unused_cells();
        let found_stream = FoundStream::new(catalog.stream, catalog.replica_ids()).into();
        let shared = Arc::new(Shared {
            engine,
            space,
            queue: Mutex::default(),
            has_work: Condvar::new(),
            has_room: Condvar::new(),
            lsn: AtomicU64::new(catalog.lsn()),
            disk_space,
            is_held: false.into(),
            is_erasure_due: false.into(),
            writing: Default::default(),
            counters: SyncCounters::default(),
            totals: purging::Totals::default(),
            stopwatch: Stopwatch::default(),
            alarm,
            on_forgotten: Default::default(),
        });
        let writer = Arc::new(Mutex::new(Writer::new(shared.clone(), catalog, watermark)));
        let (purged, written) = (shared.clone(), (shared.clone(), writer.clone()));
        let run = move || writer::run(&written.0, &written.1);
        let thread = thread::Builder::new().name("log-write".into()).spawn(run);
        let thread = Some(thread.expect("the system can start a thread"));
        let settings = settings.clone();
        let _purging = BackgroundThread::start("log-purge", move |sleeper| {
            purging::run(&purged, &settings, inherited, sleeper)
        });
        let (fetchers, prefetched) = (Fetchers::start(&shared), Mutex::default());
        Ok(Log {
            fetchers,
            prefetched,
            found_stream,
            shared,
            files,
            unused_cells,
            writer,
            thread,
            _purging,
        })
    }

    pub fn on_forgotten(&self, tell: OnForgotten) {
        assert!(self.shared.on_forgotten.set(tell).is_ok(), "a log has one store");
    }

    pub fn hold_writes(&self, is_held: bool) {
        self.shared.is_held.store(is_held, Ordering::Relaxed);
    }

    pub fn erase(&self) {
        self.shared.is_erasure_due.store(true, Ordering::Relaxed);
    }

    /// Tells the size of the log's files, on any thread.
    pub fn gauge(&self) -> impl Fn() -> u64 + Send + 'static {
        let space = self.shared.space.clone();
        move || space.used_bytes()
    }

    pub fn lsn(&self) -> u64 {
        self.shared.lsn.load(Ordering::Acquire)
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

    /// Reads each replica's witness records, and its entries after the index that `stored` gives
    /// for it.
    pub fn prefetch(&self, stored: impl Fn(&ReplicaRecord) -> Index) {
        let wanted = self.replicas().into_iter().flat_map(|(_, record)| {
            let span = record.entries.span();
            let unstored = span.first.max(stored(&record).saturating_add(1))..span.next;
            let batches = (record.witness_group, record.witness.first..record.witness.next);
            record.entries.locate(unstored).chain([batches]).collect::<Vec<_>>()
        });
        let stream = self.found_stream.lock().span;
        let wanted = wanted.chain([(STREAM_GROUP, stream.first..stream.next)]);
        *self.prefetched.lock() = prefetch::prefetch(&self.shared.engine, wanted.collect());
    }

    pub fn witness_batches(
        &self,
        record: &ReplicaRecord,
    ) -> Result<Vec<(u64, Bytes)>, StorageError> {
        let entries = self.read_group(record.witness_group, record.witness)?;
        let numbers = record.first_witness_number..;
        Ok(numbers.zip(entries.into_iter().map(|entry| entry.data)).collect())
    }

    /// The records that the replica had in the stream when the log was opened. Ask only once.
    pub fn take_streamed(
        &self,
        shard: ShardId,
        record: &ReplicaRecord,
    ) -> Result<Vec<(Term, Bytes)>, StorageError> {
        self.found_stream
            .lock()
            .take((shard, record.id), |span| self.read_group(STREAM_GROUP, span))
    }

    fn read_group(&self, group: u64, span: Span) -> Result<Vec<Entry>, StorageError> {
        let prefetched = self.prefetched.lock().remove(&group);
        match prefetched {
            Some(entries) => Ok(entries.into()),
            None => read(&self.shared.engine, group, span.first, span.next, u64::MAX),
        }
    }

    pub fn reader(&self, shard: ShardId, record: &ReplicaRecord) -> Box<dyn LogReader> {
        let take = |(group, _)| self.prefetched.lock().remove(&group);
        let prefetched = record.entries.iter().filter_map(take).flatten().collect();
        Box::new(Reader::new(self.shared.clone(), shard, self.fetchers.clone(), prefetched))
    }

    /// Each shard's save is atomic, and so is a list of other changes. If saving fails, `synced` is
    /// dropped uncalled.
    pub fn submit(&self, changes: Vec<Change>, synced: Synced) {
        self.enqueue(changes, synced);
        self.wake();
    }

    /// Has the writer take what is queued.
    pub fn wake(&self) {
        if !self.shared.queue.lock().waiters.is_empty() {
            self.shared.has_work.notify_one();
        }
    }

    /// Writes it on the calling thread, unless the writer is busy or needs more `time`.
    pub fn write_within(&self, time: Duration) {
        if !writer::write_within(&self.writer, time) {
            self.wake();
        }
    }

    /// As [`Log::submit`], but an idle writer sleeps on until [`Log::wake`].
    pub fn enqueue(&self, changes: Vec<Change>, synced: Synced) {
        let bytes: usize = changes.iter().map(Change::bytes).sum();
        let mut queue = self.shared.queue.lock();
        while queue.bytes >= MAX_QUEUED_BYTES && !queue.closed {
            self.shared.has_work.notify_one();
            self.shared.has_room.wait(&mut queue);
        }
        if !queue.closed {
            queue.has_removal |= changes.iter().any(|it| matches!(it, Change::Remove { .. }));
            queue.changes.extend(changes);
            queue.waiters.push(synced);
            queue.bytes += bytes;
        }
    }

    pub fn is_behind(&self) -> bool {
        self.shared.queue.lock().bytes >= BEHIND_BYTES
    }

    pub fn commit(&self, changes: Vec<Change>) -> Result<(), StorageError> {
        let (done, wait) = mpsc::sync_channel(1);
        self.submit(changes, Box::new(move || done.send(()).expect("the caller is waiting")));
        wait.recv().map_err(|_| self.why_refused())
    }

    pub fn end(&self) -> Result<u64, StorageError> {
        let ((done, wait), shared) = (mpsc::sync_channel(1), self.shared.clone());
        // The writer itself calls this, so no batch is under way.
        let end = move || {
            shared.refuse_changes();
            done.send(()).expect("the caller is waiting");
        };
        self.submit(Vec::new(), Box::new(end));
        wait.recv().map(|()| self.lsn()).map_err(|_| self.why_refused())
    }

    fn why_refused(&self) -> StorageError {
        self.shared.alarm.check().err().unwrap_or(StorageError::Ended)
    }

    pub fn stopwatch(&self) -> &Stopwatch {
        &self.shared.stopwatch
    }

    pub fn report(&self, stats: &mut DiskStats) {
        self.shared.counters.report(stats);
        stats.log_bytes_written = self.files.bytes_written();
        stats.log_bytes = self.shared.space.used_bytes();
    }

    /// Committed entries of the replica that has these cells, from `from` and short of `until`.
    /// Blocks.
    ///
    /// The replica carries on meanwhile, so a failure is damage only if the log still claims the
    /// entries afterwards.
    pub fn history(
        &self,
        (shard, cells): (ShardId, CellsId),
        (from, until): (Index, Index),
        max_bytes: u64,
    ) -> Result<LogPage, StorageError> {
        assert!(from < until);
        let engine = &self.shared.engine;
        let find = || {
            let record = catalog::read_replica(engine, shard).filter(|it| it.cells == cells);
            let segments = record.ok_or(LogPage::Absent)?.entries;
            match segments.span() {
                span if span.is_empty() => Err(LogPage::Compacted { first: until }),
                span if span.next < until => Err(LogPage::Absent),
                span if from < span.first => Err(LogPage::Compacted { first: span.first }),
                _ => Ok(segments),
            }
        };
        match find().map(|segments| segments.read(engine, from..until, max_bytes)) {
            Err(lack) => Ok(lack),
            Ok(Ok(entries)) if entries.is_empty() => Ok(LogPage::Absent),
            Ok(Ok(entries)) => Ok(LogPage::Entries(entries)),
            Ok(Err(error)) => find().err().ok_or_else(|| self.shared.alarm.raise(error)),
        }
    }

    /// Each replica's shard, and the indexes of the first and last entries that its log has.
    pub fn spans(&self) -> Vec<(ShardId, (Index, Index))> {
        let replicas = self.replicas().into_iter();
        replicas
            .filter_map(|(shard, record)| Some((shard, record.entries.span().first_and_last()?)))
            .collect()
    }

    /// The bytes of entries and witness records that were appended since the log was opened.
    pub fn appended_bytes(&self) -> u64 {
        self.shared.totals.appended_bytes()
    }

    /// Submits a change that nobody waits for.
    pub fn submit_alone(&self, change: Change) {
        self.submit(vec![change], Box::new(|| {}));
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        self.shared.queue.lock().closed = true;
        self.shared.has_work.notify_one();
        // A thread that panicked has said so already.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
