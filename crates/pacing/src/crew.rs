//! Runs a fixed set of jobs on as few threads as their load allows.
//!
//! Each thread that is woken in a round costs as much as several requests do. So the number of
//! threads follows the load, and not the number of cores. A job moves whole, with its queues, so
//! nothing in it is lost or overtaken. A thread that has no job ends, which gives its allocator's
//! memory to the others.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::affinity::{Affinity, run_on_any_core};
use crate::packing::{Packing, by_thread};
use crate::thread_times::thread_cpu_time;

const REVIEW_EVERY: Duration = Duration::from_millis(50);
/// Each review moves a job's share by this part of the way to what was just measured.
const SHARE_MOVES_BY: f32 = 0.15;
/// A job's share is of processor time, since more threads only waste a machine that is full. But at
/// least this part of its time by the clock counts, so that a thread which is starved gets help.
const LEAST_COUNTED: f32 = 0.5;
/// A thread that runs for this share of its time cannot show how much more its jobs would take.
const SATURATED_SHARE: f32 = 0.95;
/// Nor can one that has had no rest for so many reviews. In fewer, it may only have lost its core.
const RESTLESS_REVIEWS: u8 = 3;
/// Its jobs are taken to need this many times as much, so that a surge is met in one step.
const SURGE_FACTOR: f32 = 2.5;
/// See [`Member::set_apart`].
const APART_FOR: Duration = Duration::from_secs(3);
/// Scripts recurse on the thread's own stack.
const STACK_BYTES: usize = 8 << 20;

/// The bits of an `f32`.
static IDLE_CORES: AtomicU32 = AtomicU32::new(f32::INFINITY.to_bits());

/// Says how many more cores the process could lately have used. Crews add no threads that would
/// only take turns on the same cores, since each of those has its own cost of waking.
pub fn set_idle_cores(cores: f32) {
    IDLE_CORES.store(cores.to_bits(), Relaxed);
}

/// A crew that is `running` on so many cores may have a thread for each, for half of the `idle`
/// ones, since a node has two crews, and one more.
fn most_threads(running: f32, idle: f32) -> usize {
    (running + idle / 2.0 + 1.0).round().max(2.0) as usize
}

/// The threads of one kind. Jobs and threads are numbered from zero, and thread 0 always runs.
pub struct Crew {
    name: &'static str,
    run: Box<dyn Fn(Member) + Send + Sync>,
    /// By job. It changes only under the lock on `state`.
    thread_of: Box<[AtomicUsize]>,
    is_stopping: AtomicBool,
    state: Mutex<State>,
}

struct State {
    /// Invariant: a thread that has a job is here, until the crew stops.
    threads: Vec<Option<JoinHandle<()>>>,
    /// By thread: the share of its time in which it has lately waited for a core.
    waiting: Vec<f32>,
    jobs: Vec<Job>,
    reviewed: Instant,
    /// `None` while each job keeps a thread of its own.
    packing: Option<Packing>,
}

#[derive(Clone, Default)]
struct Job {
    /// Since the last review.
    took: Duration,
    /// The same by the clock.
    held: Duration,
    share: f32,
    /// In how many reviews in a row its thread has had no rest.
    restless_reviews: u8,
    apart_until: Option<Instant>,
}

impl Job {
    /// It has `held` its thread for so long, and `scale` times that counts as its processor time.
    fn count(&mut self, held: Duration, scale: f32) {
        self.held += held;
        self.took += held.mul_f32(scale);
    }
}

/// Moves the jobs' shares towards what they have taken on these threads since the last call.
fn update_shares(jobs: &mut [Job], threads: &[usize], elapsed: Duration) {
    let take = |time: &mut Duration| std::mem::take(time).div_duration_f32(elapsed);
    let (took, held): (Vec<_>, Vec<_>) =
        jobs.iter_mut().map(|job| (take(&mut job.took), take(&mut job.held))).unzip();
    let (running, busy) = (by_thread(&took, threads), by_thread(&held, threads));
    let is_saturated = |load| matches!(load, (2.., SATURATED_SHARE..));
    for ((job, took), &thread) in jobs.iter_mut().zip(took).zip(threads) {
        job.share += (took - job.share) * SHARE_MOVES_BY;
        job.restless_reviews =
            if is_saturated(busy[thread]) { job.restless_reviews.saturating_add(1) } else { 0 };
        if is_saturated(running[thread]) || job.restless_reviews >= RESTLESS_REVIEWS {
            job.share = took * SURGE_FACTOR;
        }
    }
}

/// How busy a crew has lately been.
#[derive(Clone, Copy)]
pub struct Load {
    /// The time since the last such figures.
    pub(crate) elapsed: Duration,
    /// In cores, for all its threads together.
    pub(crate) running: f32,
    /// The mean share of their time in which its threads waited for a core.
    pub(crate) waiting: f32,
}

impl Crew {
    /// Starts one thread, which has all the jobs. Each thread calls `run`, which must work for as
    /// long as [`Member::take_jobs`] gives it any.
    pub fn start(
        name: &'static str,
        jobs: usize,
        run: impl Fn(Member) + Send + Sync + 'static,
    ) -> std::io::Result<Arc<Crew>> {
        let crew = Arc::new(Crew {
            name,
            run: Box::new(run),
            thread_of: (0..jobs).map(|_| AtomicUsize::new(0)).collect(),
            is_stopping: AtomicBool::new(false),
            state: Mutex::new(State {
                threads: (0..jobs).map(|_| None).collect(),
                waiting: vec![0.0; jobs],
                jobs: vec![Job::default(); jobs],
                reviewed: Instant::now(),
                packing: Some(Packing::default()),
            }),
        });
        crew.spawn(&mut crew.state.lock(), 0)?;
        Ok(crew)
    }

    /// How many threads have jobs now.
    pub fn size(&self) -> usize {
        self.thread_of.iter().map(|thread| thread.load(Relaxed) + 1).max().unwrap_or(0)
    }

    /// Gives each job to the thread of that number, until the load calls for another plan.
    pub fn assign(self: &Arc<Crew>, plan: &[usize]) {
        self.follow(&mut self.state.lock(), plan);
    }

    /// Ends the threads, once they have finished their rounds. Blocks.
    pub fn stop(&self) {
        self.is_stopping.store(true, Relaxed);
        let threads = Vec::from_iter(self.state.lock().threads.iter_mut().filter_map(Option::take));
        threads.iter().for_each(|handle| handle.thread().unpark());
        threads.into_iter().for_each(|handle| handle.join().expect("a panic ends the process"));
    }

    /// If the system has no thread to give, the jobs stay where they are.
    fn follow(self: &Arc<Crew>, state: &mut State, plan: &[usize]) {
        assert!(plan.contains(&0), "the first thread always has a job");
        if self.is_stopping.load(Relaxed) || plan.iter().any(|&it| self.spawn(state, it).is_err()) {
            return;
        }
        self.thread_of.iter().zip(plan).for_each(|(thread, &new)| thread.store(new, Relaxed));
        state.threads.iter().flatten().for_each(|handle| handle.thread().unpark());
    }

    fn spawn(self: &Arc<Crew>, state: &mut State, number: usize) -> std::io::Result<()> {
        if state.threads[number].is_none() {
            let crew = self.clone();
            let builder = thread::Builder::new().name(format!("{}-{number}", self.name));
            state.threads[number] = Some(builder.stack_size(STACK_BYTES).spawn(move || {
                run_on_any_core();
                let (affinity, ran) = (Affinity::of_this_thread(), thread_cpu_time());
                (crew.run)(Member { crew: crew.clone(), number, affinity, ran });
            })?);
        }
        Ok(())
    }

    fn review(self: &Arc<Crew>, state: &mut State, now: Instant) -> Load {
        let elapsed = now - std::mem::replace(&mut state.reviewed, now);
        let present = Vec::from_iter(self.thread_of.iter().map(|thread| thread.load(Relaxed)));
        let took = state.jobs.iter().map(|job| job.took).sum::<Duration>();
        update_shares(&mut state.jobs, &present, elapsed);
        let size = self.size();
        let load = Load {
            elapsed,
            running: state.jobs.iter().map(|job| job.share).sum(),
            waiting: state.waiting[..size].iter().sum::<f32>() / size as f32,
        };
        let weight = |job: &Job| if job.apart_until > Some(now) { 1.0 } else { job.share };
        let shares = Vec::from_iter(state.jobs.iter().map(weight));
        let apart = state.jobs.iter().filter(|job| job.apart_until > Some(now)).count();
        let idle = f32::from_bits(IDLE_CORES.load(Relaxed));
        let most = most_threads(took.div_duration_f32(elapsed), idle).saturating_add(apart);
        let packing = state.packing.as_mut();
        if let Some(plan) = packing.and_then(|it| it.review(elapsed, &shares, &present, most)) {
            self.follow(state, &plan);
        }
        load
    }
}

/// One thread's part in its crew.
pub struct Member {
    crew: Arc<Crew>,
    number: usize,
    affinity: Affinity,
    /// The thread's processor time at the end of its last round.
    ran: Duration,
}

impl Member {
    /// Whether the job is this thread's. Its last thread may still be finishing a round of it.
    pub fn has(&self, job: usize) -> bool {
        self.crew.thread_of[job].load(Relaxed) == self.number
    }

    /// Lists this thread's jobs, each with no time spent. If this is false, the thread must end.
    pub fn take_jobs(&self, jobs: &mut Vec<(usize, Duration)>) -> bool {
        let mut list = || {
            let own = (0..self.crew.thread_of.len()).filter(|&job| self.has(job));
            jobs.clear();
            jobs.extend(own.map(|job| (job, Duration::ZERO)));
            !jobs.is_empty()
        };
        if !list() {
            let mut state = self.crew.state.lock();
            if !list() {
                state.threads[self.number] = None;
                return false;
            }
        }
        !self.crew.is_stopping.load(Relaxed)
    }

    /// Gives the job a thread of its own for a few seconds, because it holds the others up.
    pub fn set_apart(&self, job: usize) {
        self.crew.state.lock().jobs[job].apart_until = Some(Instant::now() + APART_FOR);
    }

    /// While a crew is not packed, each job has a thread of its own.
    pub fn set_packed(&self, is_packed: bool) {
        let state = &mut *self.crew.state.lock();
        if is_packed {
            state.packing.get_or_insert_default();
        } else if state.packing.take().is_some() || self.crew.size() < state.jobs.len() {
            self.crew.follow(state, &Vec::from_iter(0..state.jobs.len()));
        }
    }

    /// Takes how long each job took by the clock. Returns the processor time that the thread has
    /// used since its last round, and now and then the whole crew's load.
    pub fn end_round(
        &mut self,
        now: Instant,
        jobs: &[(usize, Duration)],
    ) -> (Duration, Option<Load>) {
        self.affinity.review(now);
        let before = std::mem::replace(&mut self.ran, thread_cpu_time());
        let ran = self.ran - before;
        let took = jobs.iter().map(|&(_, took)| took).sum::<Duration>();
        // Waking the thread counts too.
        let scale = ran.div_duration_f32(took.max(Duration::from_nanos(1))).max(LEAST_COUNTED);
        let state = &mut *self.crew.state.lock();
        state.waiting[self.number] = self.affinity.waiting;
        jobs.iter().for_each(|&(job, took)| state.jobs[job].count(took, scale));
        (ran, (now >= state.reviewed + REVIEW_EVERY).then(|| self.crew.review(state, now)))
    }
}

#[test]
fn a_full_thread_gets_help_at_once_but_one_that_loses_its_core_only_if_that_lasts() {
    // Two jobs each run and hold their thread for so many milliseconds in each review.
    let are_spread_after = |reviews: &[[u64; 2]]| {
        let mut jobs = vec![Job { share: 0.3, ..Job::default() }; 2];
        for review in reviews {
            let [took, held] = review.map(Duration::from_millis);
            jobs.iter_mut().for_each(|job| job.count(held, took.div_duration_f32(held)));
            update_shares(&mut jobs, &[0, 0], REVIEW_EVERY);
        }
        let shares = [jobs[0].share, jobs[1].share];
        Packing::default().review(REVIEW_EVERY, &shares, &[0, 0], 2) == Some(vec![0, 1])
    };
    let (full, starved, usual) = ([25, 25], [15, 25], [15, 16]);
    assert!(are_spread_after(&[full]) && are_spread_after(&[starved; 3]));
    assert!(!are_spread_after(&[starved, starved, usual, starved, starved]));
}
