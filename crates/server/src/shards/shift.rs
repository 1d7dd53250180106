//! Takes workers through one round, on the calling thread.
//!
//! A worker often has only a request or two in a round. So a thread runs the sessions of all its
//! own workers, and then their replicas, and hands the dispatcher, each link and the log one batch
//! after each part. Only then does it help with the others, one at a time. If it took those at
//! once, the first thread to wake would hold every worker, and the rest would find nothing to do.
//!
//! Invariant: a worker stays locked until its output has been handed over. Otherwise its next
//! thread could answer a repeated write before the first copy's record was on its way to the disk.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use onetrip_commands::Executor;
use onetrip_pacing::{Effort, Member, Round, Seat, whole_cores};
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;

use super::host::Host;
use super::round::ThreadState;
use super::worker::Worker;
use super::worker_time::WorkerTime;

/// A worker's replicas take at least this much processor time if they run a costly request.
const COSTLY_FROM: Duration = Duration::from_millis(1);
/// In a longer round than this, the first workers' output does not wait for the last.
const DISPATCH_EVERY: Duration = Duration::from_millis(1);
/// After this long, the remaining workers wait while the thread sees to the sockets, which carry
/// heartbeats. They come first in its next round.
const LONGEST_WORK: Duration = Duration::from_millis(10);
/// A worker that takes this share of a core would leave a thread too little time for the sockets.
const HOT_SHARE: f32 = 0.6;
/// With more seats than this, there are always others for the sockets.
const HOT_AMONG_SEATS: usize = 2;
const SHARE_OVER: Duration = Duration::from_millis(100);
/// How often a thread looks at a worker that is its own, but that another still holds.
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// A worker, for any thread to take.
#[repr(align(128))]
pub struct Job {
    /// Only the thread that set this may take the worker. It changes only under the lock.
    is_apart: AtomicBool,
    progress: Mutex<Progress>,
}

struct Progress {
    /// The latest round in which its sessions ran.
    round: Round,
    /// Its replicas have yet to follow them.
    is_half_done: bool,
    /// When its share of a core was last worked out, and its processor time until then.
    reviewed: (Instant, Duration),
    worker: Worker,
}

impl Job {
    pub fn new(host: &Arc<Host>, number: usize) -> Job {
        let progress = Progress {
            round: Round::default(),
            is_half_done: false,
            reviewed: (Instant::now(), Duration::ZERO),
            worker: Worker::new(host.clone(), number),
        };
        Job { is_apart: AtomicBool::new(false), progress: Mutex::new(progress) }
    }
}

impl Progress {
    /// Adds to the worker's time. Now and then it finds that the worker fills most of a core.
    fn is_hot_after(&mut self, busy: Duration, on_core: f32, now: Instant) -> bool {
        let spent = &mut self.worker.time_spent;
        *spent = *spent + WorkerTime { busy, running: busy.mul_f32(on_core) };
        if now < self.reviewed.0 + SHARE_OVER {
            return false;
        }
        let (then, ran) = std::mem::replace(&mut self.reviewed, (now, spent.running));
        (spent.running - ran).div_duration_f32(now - then) >= HOT_SHARE
    }
}

/// One thread's work on the workers.
pub struct Shift<'a> {
    host: &'a Host,
    jobs: &'a [Job],
    thread: ThreadState,
    /// The workers whose output has yet to be handed over.
    held: Vec<MutexGuard<'a, Progress>>,
    /// How many of the workers had their turn before its last round was cut short.
    cut_after: usize,
    /// The last reading of the clock.
    now: Instant,
    /// The share of its last round that the thread spent on a core.
    on_core: f32,
    /// How many seats the crew had in its last round.
    seats: usize,
    /// The worker that it has set apart, and when that last gave a reason.
    apart: Option<(usize, Instant)>,
}

impl<'a> Shift<'a> {
    pub fn new(host: &'a Arc<Host>, jobs: &'a [Job]) -> Shift<'a> {
        let executor = Executor::paced_by_caller()
            .sampled_into(host.activity.clone())
            .heeding(host.awaited.clone());
        let thread = ThreadState::new(host.clone(), executor);
        Shift {
            host,
            jobs,
            thread,
            held: Vec::new(),
            cut_after: 0,
            now: Instant::now(),
            on_core: 1.0,
            seats: 1,
            apart: None,
        }
    }

    pub fn workers(&self) -> usize {
        self.jobs.len()
    }

    /// Runs the workers that no other thread has, or has had in this `round`. Says whether any has
    /// left work behind.
    pub fn work_in_round(&mut self, member: &Member, round: Option<Round>, seat: Seat) -> bool {
        self.work(member, round, seat.own(self.workers()), seat.own_first(self.workers()))
    }

    /// The same for only these workers, and whenever they have input.
    pub fn work_on(&mut self, member: &Member, own: Range<usize>) -> bool {
        self.work(member, None, own.clone(), own)
    }

    fn work(
        &mut self,
        member: &Member,
        round: Option<Round>,
        own: Range<usize>,
        workers: impl Iterator<Item = usize> + Clone,
    ) -> bool {
        self.now = Instant::now();
        let mut has_more = member.watched(|| self.run_sessions(round, own.clone()));
        let (mut is_due, began, mut dispatched) = (false, self.now, self.now);
        let (turns, first) = (workers.enumerate(), std::mem::take(&mut self.cut_after));
        for (turn, number) in turns.clone().skip(first).chain(turns.take(first)) {
            if self.now > began + LONGEST_WORK {
                (self.cut_after, is_due) = (turn, true);
                break;
            }
            if !own.contains(&number) {
                member.watched(|| self.dispatch());
                has_more |= member.watched(|| self.run_sessions(round, number..number + 1));
            }
            if let Some(progress) = self.take(number).filter(|it| it.is_half_done) {
                is_due |= member.watched(|| self.run_replicas(member, progress));
                if self.now > dispatched + DISPATCH_EVERY {
                    member.watched(|| self.dispatch());
                    dispatched = self.now;
                }
            }
        }
        member.watched(|| self.dispatch());
        self.thread.executor.end_round();
        has_more || is_due
    }

    fn take(&self, number: usize) -> Option<MutexGuard<'a, Progress>> {
        let job = &self.jobs[number];
        let is_own = self.apart() == Some(number);
        let is_free = || is_own || !job.is_apart.load(Relaxed);
        is_free().then(|| job.progress.try_lock())?.filter(|_| is_free())
    }

    /// A replica may wait for the disk, so the sessions' output is handed over before any runs.
    fn run_sessions(&mut self, round: Option<Round>, workers: Range<usize>) -> bool {
        let (is_log_behind, mut has_more) = (self.host.disk.is_log_behind(), false);
        let (mut locked, mut latest) = (SmallVec::<[_; 16]>::new(), None);
        for number in workers {
            let is_new = |it: &MutexGuard<Progress>| round.is_none_or(|round| it.round < round);
            let Some(mut progress) = self.take(number).filter(is_new) else { continue };
            let (mut sessions, is_behind) = progress.worker.take_input(self.host, is_log_behind);
            let time = *latest.insert(self.host.clock.time());
            sessions.last_round_us = time.now.mono_us;
            progress.worker.run_sessions(&mut self.thread, &mut sessions, time);
            progress.round = round.unwrap_or(progress.round);
            progress.is_half_done = progress.worker.has_work_for_replicas(time.now.mono_us);
            has_more |= is_behind;
            locked.push(sessions);
            self.hold(progress, false);
        }
        if let Some(time) = latest {
            self.thread.hand_over_outcomes(time);
            drop(locked);
            self.dispatch();
        }
        has_more
    }

    /// True if they have more to do at once.
    fn run_replicas(&mut self, member: &Member, mut progress: MutexGuard<'a, Progress>) -> bool {
        progress.is_half_done = false;
        let is_due = progress.worker.run_replicas(&mut self.thread);
        // Costly requests get only a share of a thread, so they would never fill this one.
        // That share goes by the clock, so a cheap script that loses its core uses it up too.
        let executor = &self.thread.executor;
        let is_costly = self.now.elapsed() > COSTLY_FROM
            && !(executor.has_time_for_heavy() && executor.has_time_for_long())
            && member.has_run_since(self.now) > COSTLY_FROM;
        self.hold(progress, is_costly);
        is_due
    }

    /// Charges the worker for the time since the last one.
    fn hold(&mut self, mut progress: MutexGuard<'a, Progress>, is_costly: bool) {
        let before = std::mem::replace(&mut self.now, Instant::now());
        // On one core, a thread of its own would leave a busy worker less time, not more.
        let is_hot = progress.is_hot_after(self.now - before, self.on_core, self.now)
            && self.seats <= HOT_AMONG_SEATS
            && whole_cores() > 1;
        let number = progress.worker.number;
        if (is_hot || is_costly)
            && self.apart().map_or_else(|| self.has_room_apart(), |it| it == number)
        {
            self.jobs[number].is_apart.store(true, Relaxed);
            self.apart = Some((number, self.now));
        }
        self.held.push(progress);
    }

    /// Even on one core, one worker's scripts need not hold up the sockets.
    fn has_room_apart(&self) -> bool {
        let apart = self.jobs.iter().filter(|job| job.is_apart.load(Relaxed)).count();
        apart < (whole_cores() - 1).max(1)
    }

    fn dispatch(&mut self) {
        if !self.held.is_empty() {
            self.thread.dispatch();
            self.held.clear();
        }
    }

    pub fn note_seat(&mut self, seat: Seat) {
        self.seats = seat.of;
    }

    /// Takes what the thread has done in its last round.
    pub fn note_effort(&mut self, effort: Effort) {
        self.on_core = effort.ran.div_duration_f32(effort.held).min(1.0);
    }

    /// The worker that this thread must stay with.
    pub fn apart(&self) -> Option<usize> {
        self.apart.map(|(number, _)| number)
    }

    /// For how long that one has been neither hot nor costly.
    pub fn calm_for(&self) -> Duration {
        self.apart.map_or(Duration::MAX, |(_, since)| since.elapsed())
    }

    /// Lets any thread take it again.
    pub fn give_back(&mut self) {
        if let Some((number, _)) = self.apart.take() {
            let _locked = self.jobs[number].progress.lock();
            self.jobs[number].is_apart.store(false, Relaxed);
        }
    }

    /// Says whether any of the workers has input, and how soon one is due. If none has, their next
    /// input unparks the calling thread, provided that they `are_own` still.
    pub fn await_input(
        &self,
        workers: impl Iterator<Item = usize>,
        are_own: impl Fn() -> bool,
    ) -> (bool, Duration) {
        let (is_log_behind, mut has_input) = (self.host.disk.is_log_behind(), false);
        let (now, mut due) = (self.host.clock.started().elapsed(), Duration::from_secs(1));
        for number in workers {
            match self.take(number) {
                // Under the lock, or a thread that has lost the worker could take its next wake-up.
                Some(mut it) if !has_input && are_own() => {
                    has_input = it.is_half_done || !it.worker.awaits_input(is_log_behind);
                    due = due.min(Duration::from_micros(it.worker.due_us()).saturating_sub(now));
                }
                None if self.jobs[number].is_apart.load(Relaxed) => {}
                _ => due = due.min(LOOK_EVERY),
            }
        }
        (has_input, due)
    }
}
