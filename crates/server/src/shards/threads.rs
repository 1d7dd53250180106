//! The threads that run the workers.
//!
//! A thread normally runs two workers in turn, because each wake-up costs as much as several
//! requests do. At peak it leads the shards of one and follows those of the other, which takes
//! under half of a core. But when another node fails, it comes to lead both, one of them with a
//! cold cache and a backlog. That is more than a core, on a machine that has cores to spare. So a
//! thread that two busy workers fill lends one of them to an extra thread, until the need is over.
//!
//! A worker moves whole, with its inbox, so no message is lost or overtaken.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use onetrip_commands::Executor;
use onetrip_pacing::{Pacer, run_on_any_core};

use super::host::Host;
use super::lending::Lending;
use super::worker::Worker;

pub const WORKERS_A_THREAD: usize = 2;

/// Starts the thread with this number. It ends once the host is stopping.
pub fn start(host: &Arc<Host>, number: usize) -> JoinHandle<()> {
    let host = host.clone();
    spawn(format!("shard-{number}"), move || {
        let running = || workers_of(number).map(|it| host.reports[it].lock().time_spent.running);
        let mut lending = Lending::default();
        run(&host, number, || lending.review(host.clock.started().elapsed(), running));
    })
}

fn workers_of(thread: usize) -> [usize; WORKERS_A_THREAD] {
    [0, 1].map(|side| thread * WORKERS_A_THREAD + side)
}

fn spawn<T: Send + 'static>(
    name: String,
    run: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    // Scripts recurse on the thread's own stack.
    let builder = thread::Builder::new().name(name).stack_size(8 << 20);
    builder.spawn(run).expect("the system can start threads")
}

/// After each round, `should_lend` says where the second worker belongs.
pub(super) fn run(host: &Arc<Host>, number: usize, mut should_lend: impl FnMut() -> bool) {
    let mut workers = Vec::from(workers_of(number).map(|it| Worker::new(host.clone(), it)));
    let (mut rounds, mut extra) = (Rounds::new(host), None);
    while !host.is_stopping.load(Relaxed) {
        rounds.run_one(&mut workers);
        match (should_lend(), &extra) {
            (true, None) => {
                extra = workers.pop().map(|worker| ExtraThread::start(host, number, worker))
            }
            (false, Some(_)) => workers.extend(extra.take().map(ExtraThread::end)),
            _ => {}
        }
    }
    extra.map(ExtraThread::end);
}

/// Runs one worker until that is taken back.
struct ExtraThread {
    thread: JoinHandle<Worker>,
    is_ending: Arc<AtomicBool>,
}

impl ExtraThread {
    fn start(host: &Arc<Host>, number: usize, mut worker: Worker) -> ExtraThread {
        let is_ending = Arc::new(AtomicBool::new(false));
        let (host, must_end) = (host.clone(), is_ending.clone());
        let thread = spawn(format!("shard-extra-{number}"), move || {
            run_on_any_core();
            let mut rounds = Rounds::new(&host);
            while !must_end.load(Relaxed) {
                rounds.run_one(std::slice::from_mut(&mut worker));
            }
            worker
        });
        ExtraThread { thread, is_ending }
    }

    /// Waits for the round that is under way, as the caller would if it had run that itself.
    fn end(self) -> Worker {
        self.is_ending.store(true, Relaxed);
        self.thread.thread().unpark();
        self.thread.join().expect("a panic ends the process")
    }
}

/// What a thread keeps from one round to the next.
struct Rounds<'a> {
    host: &'a Host,
    executor: Executor,
    pacer: Pacer,
}

impl Rounds<'_> {
    fn new(host: &Host) -> Rounds<'_> {
        Rounds {
            host,
            executor: Executor::paced(),
            pacer: Pacer::new(host.settings.batch_interval),
        }
    }

    /// Waits until any of the workers has something to do, and gives each a round.
    fn run_one(&mut self, workers: &mut [Worker]) {
        if workers.iter_mut().all(Worker::awaits_input) {
            let due_us = workers.iter().map(Worker::due_us).min().expect("a thread has a worker");
            thread::park_timeout(Duration::from_micros(
                due_us.saturating_sub(self.host.now().mono_us),
            ));
        }
        let mut has_more = false;
        for worker in workers {
            has_more |= worker.work(&mut self.executor);
        }
        self.executor.end_round();
        if !has_more {
            self.pacer.end_round();
        }
    }
}
