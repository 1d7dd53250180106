//! The store's threads. Most of them write apply batches into it, each taking jobs from a queue of
//! its own.

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use onetrip_commands::TAGS;
use onetrip_protocol::state::STATE_CELL;
use rust_rocksdb::WriteBatch;

use super::Store;
use super::flush::Progress;
use super::frozen::Frozen;
use super::id::CellsId;
use super::queue::{Job, Queue};
use super::sorting::{Sorter, Write};
use crate::StorageError;
use crate::space::RECHECK_ROOM;

/// A third of a share: applying is about a sixth of a follower's work.
const NICER_BY: i32 = 5;

fn apply_jobs(store: &Arc<Store>, queue: &Queue) -> Result<(), StorageError> {
    onetrip_pacing::lower_priority(NICER_BY);
    let (mut batch, mut sorter) = (WriteBatch::default(), Sorter::default());
    loop {
        let jobs = queue.take();
        if jobs.is_empty() {
            return Ok(());
        }
        for job in jobs {
            batch.clear();
            match job {
                Job::ApplyBatch(set, apply_batch, watcher) => {
                    let cells = set.id;
                    // Overwritten values count too: what matters is how much log waits for the
                    // flush.
                    let logged: usize = apply_batch.entries.iter().map(|it| it.len()).sum();
                    fill(&mut batch, store, cells, sorter.newest_in_order(apply_batch.writes()));
                    queue.stopwatch.time(|| {
                        wait_for_room(store, queue, batch.size_in_bytes());
                        set.check(&store.db)?;
                        store.db.write(&batch)
                    })?;
                    set.guard.expect(Some(STATE_CELL));
                    store.db.space.note_applied(cells, apply_batch.index);
                    watcher(Progress::Stored(apply_batch.index));
                    let bytes = logged.max(batch.size_in_bytes());
                    store.flusher.note(&store.db, bytes, Some((cells, apply_batch.index, watcher)));
                }
                Job::Freeze(set, then) => {
                    let frozen = Frozen::new(store.db.clone(), set.clone());
                    set.check(&store.db)?;
                    then(frozen);
                }
                Job::Delete(dead) => {
                    store.deletions.forget(dead.id());
                    let deleted = queue.stopwatch.time(|| dead.delete(&store.db))?;
                    store.flusher.note(&store.db, 1, None);
                    store.reclaimer.note(&store.db, deleted);
                }
            }
        }
    }
}

/// RocksDB flushes a full write buffer by itself, whether or not there is room.
fn wait_for_room(Store { db, flusher, .. }: &Store, queue: &Queue, bytes: usize) {
    while db.space.is_within_reserve()
        && !db.has_room_to_flush(bytes as u64)
        && flusher.would_fill_a_buffer(db, bytes)
        && !queue.is_closed()
    {
        thread::sleep(RECHECK_ROOM);
    }
}

/// The writes are in key order, so that each insert starts where the last one ended.
fn fill<'a>(
    batch: &mut WriteBatch,
    store: &Store,
    cells: CellsId,
    writes: impl Iterator<Item = Write<'a>>,
) {
    let (mut key, mut deleted) = (Vec::new(), Vec::new());
    for (cell, value) in writes {
        match value.inspect(|value| store.db.compression.note(value)) {
            Some(value) => batch.put(cells.key_in(&mut key, cell), value),
            None => batch.delete(cells.key_in(&mut key, cell)),
        }
        // Tokens and the cells of indexes are deleted all the time, and before they are old.
        if value.is_none() && cell.first() == Some(&TAGS) {
            deleted.push(cell);
        }
    }
    store.deletions.note(&store.db, cells, &deleted);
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
        let applier = |at: usize| {
            spawn("store-apply", Box::new(move |store| apply_jobs(store, &store.queues.0[at])))
        };
        let flusher =
            spawn("store-flush", Box::new(|store| store.flusher.run(&store.db, &store.collector)));
        let reclaimer = spawn("store-reclaim", Box::new(|store| store.reclaimer.run(store)));
        let handles = (0..store.queues.0.len()).map(applier).chain([flusher, reclaimer]).collect();
        Threads { store, handles }
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.store.queues.0.iter().for_each(Queue::close);
        self.store.flusher.close();
        self.store.reclaimer.close(&self.store.db);
        for handle in self.handles.drain(..) {
            let _ = handle.join();
        }
    }
}
