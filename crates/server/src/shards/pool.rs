//! Threads for work that may wait for the disk.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

const IDLE_LIFE: Duration = Duration::from_secs(30);
const BACKGROUND_NICER_BY: i32 = 5;

type Job<S> = Box<dyn FnOnce(&mut S) + Send>;

/// Grows only while jobs are waiting, and shrinks when idle. Each thread has an `S` of its own.
///
/// Invariant: it has a thread for as long as it lives. So a job gets its turn even if the system
/// has no more threads to give.
pub struct Pool<S> {
    name: &'static str,
    max_threads: usize,
    shared: Arc<(Mutex<State<S>>, Condvar)>,
}

/// Has a pool's threads yield to those that clients wait for.
pub struct Background;

impl Default for Background {
    fn default() -> Background {
        onetrip_pacing::lower_priority(BACKGROUND_NICER_BY);
        Background
    }
}

struct State<S> {
    jobs: VecDeque<Job<S>>,
    threads: usize,
    is_dropped: bool,
}

impl<S: Default + 'static> Pool<S> {
    /// Call it while the node starts.
    pub fn new(name: &'static str, max_threads: usize) -> Pool<S> {
        let state = State { jobs: VecDeque::new(), threads: 0, is_dropped: false };
        let pool =
            Pool { name, max_threads, shared: Arc::new((Mutex::new(state), Condvar::new())) };
        pool.grow(pool.shared.0.lock()).expect("a node that starts can start threads");
        pool
    }

    pub fn waiting(&self) -> usize {
        self.shared.0.lock().jobs.len()
    }

    pub fn run(&self, job: impl FnOnce(&mut S) + Send + 'static) {
        let (state, filled) = &*self.shared;
        let mut state = state.lock();
        state.jobs.push_back(Box::new(job));
        if !filled.notify_one() && state.threads < self.max_threads {
            _ = self.grow(state);
        }
    }

    fn grow(&self, mut state: MutexGuard<State<S>>) -> io::Result<()> {
        let is_first = state.threads == 0;
        state.threads += 1;
        drop(state);
        let shared = self.shared.clone();
        // Scripts recurse on the thread's own stack.
        let builder = thread::Builder::new().name(self.name.into()).stack_size(8 << 20);
        let started = builder.spawn(move || serve(&shared.0, &shared.1, is_first));
        started.map(drop).inspect_err(|_| self.shared.0.lock().threads -= 1)
    }
}

impl<S> Drop for Pool<S> {
    fn drop(&mut self) {
        self.shared.0.lock().is_dropped = true;
    }
}

fn serve<S: Default>(state: &Mutex<State<S>>, filled: &Condvar, is_first: bool) {
    onetrip_pacing::run_on_any_core();
    let mut own = S::default();
    loop {
        let mut state = state.lock();
        filled.wait_while_for(&mut state, |state| state.jobs.is_empty(), IDLE_LIFE);
        match state.jobs.pop_front() {
            Some(job) => {
                drop(state);
                job(&mut own);
            }
            None if is_first && !state.is_dropped => {}
            None => return state.threads -= 1,
        }
    }
}
