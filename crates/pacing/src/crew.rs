//! Keeps as many threads at work as the load needs, even if some of them get stuck.
//!
//! Each thread that is woken in a round costs as much as several requests do. So the number of
//! *seats* follows the load, and not the number of cores. A thread owns nothing, but takes its jobs
//! afresh in each round, so any thread can fill any seat. One that is stuck in a job, or that stays
//! with a costly one, loses its seat to a spare. A thread that has long been spare ends, which
//! gives its allocator's memory to the others.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle, Thread};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::affinity::{Affinity, run_on_any_core};
use crate::stuck::{Circumstances, LOOK_EVERY, Sighting};
use crate::tempo::cores;
use crate::thread_times::{ThreadProbe, thread_cpu_time};
use crate::{Effort, Pacer, whole_cores};

const REVIEW_EVERY: Duration = Duration::from_millis(50);
const SPARE_FOR: Duration = Duration::from_secs(10);
/// Scripts recurse on the thread's own stack.
const STACK_BYTES: usize = 8 << 20;

/// The threads that run a node's workers, and a busy node's sockets too.
pub struct Crew {
    pacer: Arc<Pacer>,
    run: Box<dyn Fn(Member) + Send + Sync>,
    is_stopping: AtomicBool,
    state: Mutex<State>,
    has_vacancy: Condvar,
}

#[derive(Default)]
struct State {
    seats: Vec<Option<Holder>>,
    /// It rises whenever a seat changes hands, or their number does.
    seating: u64,
    threads: Vec<JoinHandle<()>>,
    /// How many of them would take a seat.
    spares: usize,
}

struct Holder {
    thread: Thread,
    /// It rises as the thread begins or ends a job, so it is odd during one.
    steps: Arc<AtomicU64>,
    seen: Sighting,
    probe: ThreadProbe,
}

/// A thread's place in its crew, for one round.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Seat {
    /// From zero.
    pub number: usize,
    /// How many seats there are.
    pub of: usize,
    seating: u64,
}

impl Seat {
    /// Its part of so many jobs. A job that stays with one seat finds its memory in the cache.
    pub fn own(self, jobs: usize) -> Range<usize> {
        let start = |seat: usize| (seat * jobs).div_ceil(self.of);
        start(self.number)..start(self.number + 1)
    }

    /// All the jobs: its own, and then the others', beginning with those they would come to last.
    pub fn own_first(self, jobs: usize) -> impl Iterator<Item = usize> + Clone {
        let own = self.own(jobs);
        own.clone().chain((0..own.start).rev()).chain((own.end..jobs).rev())
    }
}

impl Crew {
    /// Starts with one seat, and has at most `most_seats`. Each thread calls `run`, which must work
    /// for as long as [`Member::take_seat`] gives it one. `interrupt` is called every few
    /// milliseconds, for jobs that must look at the clock now and then.
    pub fn start(
        pacer: Arc<Pacer>,
        most_seats: usize,
        interrupt: fn(),
        run: impl Fn(Member) + Send + Sync + 'static,
    ) -> std::io::Result<Arc<Crew>> {
        let (is_stopping, state, has_vacancy) = Default::default();
        let crew = Arc::new(Crew { pacer, run: Box::new(run), is_stopping, state, has_vacancy });
        crew.set_seats(1);
        let watched = crew.clone();
        thread::Builder::new()
            .name("crew".into())
            .spawn(move || watched.watch(most_seats, interrupt))?;
        Ok(crew)
    }

    /// How many threads are at work now, with a seat or without.
    pub fn size(&self) -> usize {
        let state = self.state.lock();
        state.threads.iter().filter(|it| !it.is_finished()).count().saturating_sub(state.spares)
    }

    /// It has so many seats, until the next review.
    pub fn set_seats(self: &Arc<Crew>, count: usize) {
        let state = &mut *self.state.lock();
        if state.seats.len() != count {
            state.reseat();
            state.seats.resize_with(count, || None);
        }
        self.fill(state);
    }

    /// Ends the threads, once they have finished their rounds. Blocks.
    pub fn stop(&self) {
        let mut state = self.state.lock();
        self.is_stopping.store(true, Relaxed);
        self.has_vacancy.notify_all();
        state.threads.iter().for_each(|handle| handle.thread().unpark());
        while state.threads.iter().any(|it| !it.is_finished()) {
            MutexGuard::unlocked(&mut state, || thread::sleep(LOOK_EVERY));
        }
    }

    fn watch(self: &Arc<Crew>, most_seats: usize, interrupt: fn()) {
        let (mut reviewed, mut had_rounds) = (Instant::now(), false);
        while !self.is_stopping.load(Relaxed) || self.size() > 0 {
            thread::sleep(LOOK_EVERY);
            interrupt();
            self.replace_the_stuck();
            let elapsed = reviewed.elapsed();
            if self.is_stopping.load(Relaxed) {
                self.pacer.end_rounds();
            } else if elapsed >= REVIEW_EVERY {
                reviewed += elapsed;
                self.set_seats(self.pacer.review(elapsed, most_seats));
                let has_rounds = self.pacer.has_rounds();
                if std::mem::replace(&mut had_rounds, has_rounds) != has_rounds {
                    self.state.lock().reseat();
                }
            }
        }
        self.pacer.end_rounds();
    }

    fn replace_the_stuck(self: &Arc<Crew>) {
        let (round, mut state) = (self.pacer.round(), self.state.lock());
        let look = |holder: &mut Holder| {
            holder.seen.look(holder.steps.load(Relaxed), || holder.probe.ran());
            holder.seen.time
        };
        let shortest_job = state.seats.iter_mut().flatten().map(look).min().unwrap_or_default();
        drop(state);
        let (has_one_core, idle_cores) = (whole_cores() == 1, cores().1);
        let node = Circumstances { round, shortest_job, has_one_core, idle_cores };
        self.vacate(|&mut Holder { seen, probe, .. }| {
            node.call_for_a_spare(seen, || (probe.ran(), probe.is_runnable()))
        });
    }

    fn vacate(self: &Arc<Crew>, mut is_leaving: impl FnMut(&mut Holder) -> bool) {
        let state = &mut *self.state.lock();
        if state.seats.iter_mut().filter_map(|seat| seat.take_if(&mut is_leaving)).count() > 0 {
            state.reseat();
            self.fill(state);
        }
    }

    /// If the system has no thread to give, the next review tries again.
    fn fill(self: &Arc<Crew>, state: &mut State) {
        let vacancies = state.seats.iter().filter(|seat| seat.is_none()).count();
        while state.spares < vacancies && !self.is_stopping.load(Relaxed) {
            state.threads.retain(|it| !it.is_finished());
            let (crew, name) = (self.clone(), format!("shard-{}", state.threads.len()));
            let builder = thread::Builder::new().name(name).stack_size(STACK_BYTES);
            let Ok(thread) = builder.spawn(move || (crew.run)(Member::new(crew.clone()))) else {
                break;
            };
            state.threads.push(thread);
            state.spares += 1;
        }
        (0..vacancies).for_each(|_| _ = self.has_vacancy.notify_one());
    }
}

impl State {
    /// Has each holder look at its seat again.
    fn reseat(&mut self) {
        self.seating += 1;
        self.seats.iter().flatten().for_each(|holder| holder.thread.unpark());
    }
}

/// One thread's part in its crew.
pub struct Member {
    crew: Arc<Crew>,
    is_spare: bool,
    steps: Arc<AtomicU64>,
    affinity: Affinity,
    /// The thread's processor time at the end of its last round.
    ran: Duration,
    /// When it began its present one.
    began: Instant,
}

impl Member {
    fn new(crew: Arc<Crew>) -> Member {
        run_on_any_core();
        let (affinity, ran) = (Affinity::of_this_thread(), thread_cpu_time());
        Member { crew, is_spare: true, steps: Arc::default(), affinity, ran, began: Instant::now() }
    }

    /// Its seat, for which it may have to wait. If there is none, the thread must end.
    pub fn take_seat(&mut self) -> Option<Seat> {
        let mut state = self.crew.state.lock();
        state.spares -= usize::from(std::mem::take(&mut self.is_spare));
        let mut has_waited_long = false;
        while !self.is_stopping() {
            let is_own = |it: &Option<Holder>| it.as_ref().is_some_and(|it| self.is(it));
            let own = state.seats.iter().position(is_own);
            if let Some(number) = own.or_else(|| state.seats.iter().position(Option::is_none)) {
                state.seats[number].get_or_insert_with(|| Holder {
                    thread: thread::current(),
                    steps: self.steps.clone(),
                    seen: Sighting::default(),
                    probe: ThreadProbe::of_this_thread(),
                });
                return Some(Seat { number, of: state.seats.len(), seating: state.seating });
            }
            if has_waited_long {
                break;
            }
            self.affinity.give_up_core();
            state.spares += 1;
            has_waited_long = self.crew.has_vacancy.wait_for(&mut state, SPARE_FOR).timed_out();
            state.spares -= 1;
        }
        None
    }

    fn is(&self, holder: &Holder) -> bool {
        Arc::ptr_eq(&holder.steps, &self.steps)
    }

    /// Whether the seats are still as they were when it took that one. If not, another thread may
    /// have its jobs by now.
    pub fn has(&self, seat: Seat) -> bool {
        self.crew.state.lock().seating == seat.seating
    }

    /// Gives its seat to another thread, and has all of them look at their jobs again.
    pub fn leave_seat(&self) {
        self.crew.vacate(|holder| self.is(holder));
        self.crew.state.lock().reseat();
    }

    /// Whether the thread must end.
    pub fn is_stopping(&self) -> bool {
        self.crew.is_stopping.load(Relaxed)
    }

    /// Runs a job that may take long or never end, in which case the thread loses its seat.
    pub fn watched<T>(&self, job: impl FnOnce() -> T) -> T {
        let steps = self.steps.load(Relaxed);
        self.steps.store(steps + 1, Relaxed);
        let result = job();
        self.steps.store(steps + 2, Relaxed);
        result
    }

    /// The thread has woken, and sets to work now.
    pub fn begin(&mut self) -> Instant {
        self.began = Instant::now();
        self.began
    }

    /// The least processor time that it can have had since `then`, which is after it began.
    pub fn has_run_since(&self, then: Instant) -> Duration {
        (thread_cpu_time() - self.ran).saturating_sub(then - self.began)
    }

    /// What the thread has done since the last call.
    pub fn measure(&mut self) -> Effort {
        let (began, now) = (self.began, Instant::now());
        let waited = self.affinity.review(now);
        let before = std::mem::replace(&mut self.ran, thread_cpu_time());
        Effort { ran: self.ran - before, held: now - began, waited, useful: Duration::ZERO }
    }

    /// Counts that towards the load which the seats must carry.
    pub fn count(&self, effort: Effort) {
        self.crew.pacer.count(effort);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn each_job_has_one_seat_and_the_others_come_to_it_from_behind() {
        let seats = [0, 1, 2].map(|number| Seat { number, of: 3, seating: 0 });
        assert_eq!(seats.map(|seat| seat.own(8)), [0..3, 3..6, 6..8]);
        assert_eq!(seats.map(|seat| seat.own(1)), [0..1, 1..1, 1..1]);
        assert_eq!(Vec::from_iter(seats[1].own_first(8)), [3, 4, 5, 2, 1, 0, 7, 6]);
    }

    #[test]
    fn a_thread_that_is_stuck_in_a_job_loses_its_seat_to_another() {
        let (job, (tell, seated)) = (Arc::new(Mutex::new(())), mpsc::channel());
        let (blocked, blocker) = (job.clone(), job.lock());
        let crew = Crew::start(
            Arc::default(),
            1,
            || {},
            move |mut member| {
                while let Some(seat) = member.take_seat() {
                    _ = tell.send((seat.number, thread::current().id()));
                    member.watched(|| drop(blocked.lock()));
                    thread::park_timeout(REVIEW_EVERY);
                }
            },
        );
        let [first, second] = [(); 2].map(|()| seated.recv().unwrap());
        assert!(first.0 == second.0 && first.1 != second.1);
        drop(blocker);
        crew.unwrap().stop();
    }
}
