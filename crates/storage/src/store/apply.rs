//! The threads that write checkpoints into the store, and the one that makes them durable.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use onetrip_pacing::Claim;
use onetrip_protocol::ids::Index;
use onetrip_protocol::replica::Checkpoint;
use parking_lot::{Condvar, Mutex};
use rust_rocksdb::{FlushOptions, WriteBatch};

use super::tuning::MANY_NEW_FILES;
use super::{CellsId, Frozen, Store};
use crate::{DiskSettings, StorageError};

/// Storing this much log takes about a millisecond.
const LONG_JOB_BYTES: usize = 256 << 10;

/// A third of a share: applying is about a sixth of a follower's work.
const NICER_BY: i32 = 5;

/// What became of the checkpoint with this index, and so of all before it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Progress {
    Stored(Index),
    Durable(Index),
}

/// Called on the store's threads. It must not block.
pub type Watcher = Arc<dyn Fn(Progress) + Send + Sync>;

pub enum Job {
    Checkpoint(Checkpoint, Watcher),
    Freeze(Box<dyn FnOnce(Frozen) + Send>),
    Discard,
}

/// Bounded by the replicas: each stops taking entries while its tail, which includes these, is full.
#[derive(Default)]
pub struct Queue {
    state: Mutex<QueueState>,
    changed: Condvar,
}

#[derive(Default)]
struct QueueState {
    jobs: Vec<(CellsId, Job)>,
    closed: bool,
}

impl Queue {
    pub fn push(&self, cells: CellsId, job: Job) {
        let mut state = self.state.lock();
        if !state.closed {
            state.jobs.push((cells, job));
            drop(state);
            self.changed.notify_one();
        }
    }

    /// Empty once closed and drained.
    fn take(&self) -> Vec<(CellsId, Job)> {
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |state| state.jobs.is_empty() && !state.closed);
        mem::take(&mut state.jobs)
    }
}

fn apply_jobs(store: &Arc<Store>, queue: &Queue) -> Result<(), StorageError> {
    onetrip_pacing::give_way(NICER_BY);
    let mut batch = WriteBatch::default();
    loop {
        let jobs = queue.take();
        if jobs.is_empty() {
            return Ok(());
        }
        for (cells, job) in jobs {
            batch.clear();
            match job {
                Job::Checkpoint(checkpoint, watcher) => {
                    // Overwritten values count too: what matters is how much log waits for the flush.
                    let logged: usize = checkpoint.entries.iter().map(|entry| entry.len()).sum();
                    let _core = (logged >= LONG_JOB_BYTES).then(Claim::take);
                    fill(&mut batch, cells, checkpoint.writes());
                    store.write(&batch)?;
                    watcher(Progress::Stored(checkpoint.index));
                    let bytes = logged.max(batch.size_in_bytes());
                    store.flusher.note(store, bytes, Some((cells, checkpoint.index, watcher)));
                }
                Job::Freeze(then) => then(Frozen::new(store.clone(), cells)),
                Job::Discard => {
                    batch.delete_range(cells.prefix(), cells.next().prefix());
                    store.write(&batch)?;
                    store.flusher.note(store, batch.size_in_bytes(), None);
                    store.reclaimer.note(store, cells, cells.next());
                }
            }
        }
    }
}

/// Adds the last write to each cell, in key order, so that each insert starts where the last one ended.
fn fill<'a>(
    batch: &mut WriteBatch,
    cells: CellsId,
    writes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
) {
    let mut writes: Vec<_> = writes.collect();
    onetrip_pacing::count_stored(writes.len());
    // Stable, so writes to one cell stay in order.
    writes.sort_by_key(|&(cell, _)| cell);
    let mut key = Vec::new();
    for same_cell in writes.chunk_by(|a, b| a.0 == b.0) {
        match same_cell[same_cell.len() - 1] {
            (cell, Some(value)) => batch.put(cells.key_in(&mut key, cell), value),
            (cell, None) => batch.delete(cells.key_in(&mut key, cell)),
        }
    }
}

/// Starts every flush itself. Then what was stored before a flush began is durable when it ends, and
/// there is no need to follow RocksDB's sequence numbers.
pub struct Flusher {
    unflushed: Mutex<Unflushed>,
    due: Condvar,
    most_bytes: usize,
    flush_after: Duration,
}

#[derive(Default)]
struct Unflushed {
    newest: BTreeMap<CellsId, (Index, Watcher)>,
    bytes: usize,
    /// The next flush is due at this many bytes.
    limit_bytes: usize,
    closed: bool,
}

/// All replicas store the same bytes, so with one limit they would all flush, and slow down, at once.
fn draw_limit(most_bytes: usize) -> usize {
    rand::random_range(most_bytes / 2..=most_bytes)
}

impl Flusher {
    pub fn new(settings: &DiskSettings) -> Flusher {
        let most_bytes = settings.write_buffer_bytes();
        Flusher {
            unflushed: Mutex::new(Unflushed { limit_bytes: draw_limit(most_bytes), ..Unflushed::default() }),
            due: Condvar::new(),
            most_bytes,
            flush_after: settings.flush_after,
        }
    }

    /// Call after the write.
    pub fn note(&self, store: &Store, bytes: usize, checkpoint: Option<(CellsId, Index, Watcher)>) {
        let mut unflushed = self.unflushed.lock();
        unflushed.bytes += bytes;
        unflushed.newest.extend(checkpoint.map(|(cells, index, watcher)| (cells, (index, watcher))));
        if unflushed.bytes >= unflushed.limit_bytes {
            self.due.notify_one();
        }
        if self.is_behind(unflushed.bytes) {
            store.courtesy.set_behind(true);
        }
    }

    /// A flush has taken longer than it takes to fill the next buffer.
    fn is_behind(&self, unflushed_bytes: usize) -> bool {
        unflushed_bytes > self.most_bytes * 5 / 4
    }

    pub fn flush(&self, store: &Store) -> Result<(), StorageError> {
        let newest = {
            let mut unflushed = self.unflushed.lock();
            (unflushed.bytes, unflushed.limit_bytes) = (0, draw_limit(self.most_bytes));
            mem::take(&mut unflushed.newest)
        };
        let mut options = FlushOptions::default();
        options.set_wait(true);
        options.set_allow_write_stall(true);
        store.db.flush_opt(&options).map_err(|error| store.alarm.raise(error))?;
        newest.into_values().for_each(|(index, watcher)| watcher(Progress::Durable(index)));
        Ok(())
    }

    fn run(&self, store: &Store) -> Result<(), StorageError> {
        loop {
            let mut unflushed = self.unflushed.lock();
            let is_early =
                |unflushed: &mut Unflushed| unflushed.bytes < unflushed.limit_bytes && !unflushed.closed;
            self.due.wait_while_for(&mut unflushed, is_early, self.flush_after);
            if unflushed.closed {
                return Ok(());
            }
            let bytes = unflushed.bytes;
            drop(unflushed);
            let new_files = store.property("rocksdb.num-files-at-level0");
            store.courtesy.set_behind(self.is_behind(bytes) || new_files >= MANY_NEW_FILES);
            if bytes > 0 {
                self.flush(store)?;
            }
            store.collector.reconsider(store)?;
        }
    }
}

/// Stops the threads when dropped, once they have done what was queued.
pub struct Threads {
    store: Arc<Store>,
    /// An error has been raised as an alarm before it ends a thread.
    handles: Vec<JoinHandle<Result<(), StorageError>>>,
}

impl Threads {
    pub fn start(store: Arc<Store>) -> Threads {
        type Run = Box<dyn FnOnce(&Arc<Store>) -> Result<(), StorageError> + Send>;
        let spawn = |name: &str, run: Run| {
            let (store, thread) = (store.clone(), thread::Builder::new().name(name.into()));
            thread.spawn(move || run(&store)).expect("the system can start a thread")
        };
        let applier =
            |at: usize| spawn("store-apply", Box::new(move |store| apply_jobs(store, &store.queues[at])));
        let flusher = spawn("store-flush", Box::new(|store| store.flusher.run(store)));
        let reclaimer = spawn("store-reclaim", Box::new(|store| store.reclaimer.run(store)));
        let handles = (0..store.queues.len()).map(applier).chain([flusher, reclaimer]).collect();
        Threads { store, handles }
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        for queue in &self.store.queues {
            queue.state.lock().closed = true;
            queue.changed.notify_one();
        }
        self.store.flusher.unflushed.lock().closed = true;
        self.store.flusher.due.notify_one();
        self.store.reclaimer.close(&self.store);
        for handle in self.handles.drain(..) {
            let _ = handle.join();
        }
    }
}
