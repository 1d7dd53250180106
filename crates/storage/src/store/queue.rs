//! The jobs that wait for one of the threads that write to the store.

use std::mem;

use onetrip_protocol::replica::ApplyBatch;
use parking_lot::{Condvar, Mutex};

use super::flush::Watcher;
use super::frozen::Frozen;
use super::id::CellsId;
use super::sets::{Dead, Lease};
use crate::watchdog::Stopwatch;

pub enum Job {
    ApplyBatch(Lease, ApplyBatch, Watcher),
    Freeze(Lease, Box<dyn FnOnce(Frozen) + Send>),
    Delete(Dead),
}

/// One for each applying thread.
pub struct Queues(pub Vec<Queue>);

impl Queues {
    /// Jobs for the same cells go to the same thread, which keeps them in order.
    pub fn push(&self, cells: CellsId, job: Job) {
        self.0[cells.0 as usize % self.0.len()].push(job);
    }
}

/// Bounded by the replicas: each stops taking entries while its tail, which includes these, is
/// full.
#[derive(Default)]
pub struct Queue {
    state: Mutex<QueueState>,
    changed: Condvar,
    /// Times each write, which RocksDB holds up once flushes or compactions are stuck.
    pub stopwatch: Stopwatch,
}

#[derive(Default)]
struct QueueState {
    jobs: Vec<Job>,
    closed: bool,
}

impl Queue {
    fn push(&self, job: Job) {
        let mut state = self.state.lock();
        if !state.closed {
            state.jobs.push(job);
            drop(state);
            self.changed.notify_one();
        }
    }

    /// Refuses further jobs. Those already queued are still done.
    pub fn close(&self) {
        self.state.lock().closed = true;
        self.changed.notify_one();
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().closed
    }

    /// Waits for jobs, and takes them all. Empty once closed and drained.
    pub fn take(&self) -> Vec<Job> {
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |state| state.jobs.is_empty() && !state.closed);
        mem::take(&mut state.jobs)
    }
}
