//! Threads for work that may wait for the disk.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

const IDLE_LIFE: Duration = Duration::from_secs(30);
const BACKGROUND_NICER_BY: i32 = 5;

type Job<S> = Box<dyn FnOnce(&mut S) + Send>;

/// Grows only while jobs are waiting, and shrinks when idle. Each thread has an `S` of its own.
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
}

impl<S: Default + 'static> Pool<S> {
    pub fn new(name: &'static str, max_threads: usize) -> Pool<S> {
        let state = State { jobs: VecDeque::new(), threads: 0 };
        Pool { name, max_threads, shared: Arc::new((Mutex::new(state), Condvar::new())) }
    }

    pub fn waiting(&self) -> usize {
        self.shared.0.lock().jobs.len()
    }

    pub fn run(&self, job: impl FnOnce(&mut S) + Send + 'static) {
        let (state, filled) = &*self.shared;
        let mut state = state.lock();
        state.jobs.push_back(Box::new(job));
        if !filled.notify_one() && state.threads < self.max_threads {
            state.threads += 1;
            drop(state);
            let shared = self.shared.clone();
            // Scripts recurse on the thread's own stack.
            let builder = thread::Builder::new().name(self.name.into()).stack_size(8 << 20);
            builder
                .spawn(move || serve(&shared.0, &shared.1))
                .expect("the system can start a thread");
        }
    }
}

fn serve<S: Default>(state: &Mutex<State<S>>, filled: &Condvar) {
    onetrip_pacing::run_on_any_core();
    let mut own = S::default();
    loop {
        let mut state = state.lock();
        filled.wait_while_for(&mut state, |state| state.jobs.is_empty(), IDLE_LIFE);
        let Some(job) = state.jobs.pop_front() else {
            state.threads -= 1;
            return;
        };
        drop(state);
        job(&mut own);
    }
}
