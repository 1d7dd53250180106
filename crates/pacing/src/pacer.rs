//! Times a busy node's rounds, and lets the threads of its [crew](crate::Crew) meet in them.
//!
//! ```text
//! first thread    read | work, replies . . . . . . . . . read | work, sync, links, replies
//! second thread   read | work . , sync, links . . . . . . read | work, replies
//! ```
//!
//! The threads wake by the clock, and share the sockets between them. None begins to work until all
//! have read, so it makes no difference which of them read a request. The last to end its work has
//! the log synced, and writes the links. So what is read in a round is answered in the same round.
//! No thread waits for the others to read for more than half a round, and none waits at all for one
//! that has been slow to wake from that wait.
//!
//! A node with little to do has no rounds. Listeners then wait for its sockets, and a worker's
//! thread is woken as soon as it has input.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::tempo::{Effort, Load, Tempo, cores};

/// A node is short of cores while its threads wait for one in this share of their time.
const STARVED_SHARE: f32 = 0.4;
/// An overloaded node's commands queue for longer than this anyway, and larger batches cost less.
const OVERLOADED_INTERVAL: Duration = Duration::from_millis(10);
/// A thread without sockets begins a round only when that is so many rounds late. Until then the
/// sockets' thread is probably still writing. It would miss the round, and what it read next would
/// lie there until the one after.
const LATE_AFTER_ROUNDS: u32 = 3;
/// To sleep and be woken costs about this much processor time in a virtual machine.
const SPIN_FOR: Duration = Duration::from_micros(25);
/// It takes about this long to have another thread do something, and to hear that it has.
const HANDOVER: Duration = Duration::from_micros(100);

/// There is one for each node. The default one never has rounds.
#[derive(Default)]
pub struct Pacer {
    batch_interval: Duration,
    is_overloaded: AtomicBool,
    is_short_of_cores: AtomicBool,
    listening_ns: AtomicU64,
    link_writes: AtomicU32,
    state: Mutex<State>,
    /// A copy of the state's, for threads that spin.
    read: AtomicU64,
    has_been_read: Condvar,
    has_no_rounds: Condvar,
}

/// Names a round. Later ones are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Round(u64);

impl Round {
    /// The one after it.
    pub fn next(self) -> Round {
        Round(self.0 + 1)
    }
}

#[derive(Default)]
struct State {
    tempo: Tempo,
    /// The crew's, since the last review.
    effort: Effort,
    /// The latest to have begun, and when it was due.
    round: Round,
    beat: Option<Instant>,
    /// How many threads are reading in it, and how many have gone on to work. One that sleeps in
    /// between is neither, since a virtual core that has gone idle may be milliseconds in waking.
    reading: usize,
    working: usize,
    /// The latest round whose reading has ended, and when.
    read: Round,
    read_at: Option<Instant>,
    /// Threads outside the rounds that have input. Invariant: it is empty while there are none.
    held: Vec<Thread>,
}

impl Pacer {
    /// A round lasts a part of `batch_interval`. It is longer if the machine is busy, or if the
    /// node has many busy links or is overloaded.
    pub fn new(batch_interval: Duration) -> Pacer {
        Pacer { batch_interval, ..Pacer::default() }
    }

    /// Whether the node is busy enough to work in rounds.
    pub fn has_rounds(&self) -> bool {
        !self.round().is_zero()
    }

    /// How long one is, or zero.
    pub(crate) fn round(&self) -> Duration {
        self.state.lock().tempo.round
    }

    /// Whether its threads have time for work that only saves a wait.
    pub fn is_light(&self) -> bool {
        self.state.lock().tempo.is_light()
    }

    /// Whether the node should do without work that only saves traffic.
    pub fn is_short_of_cores(&self) -> bool {
        self.is_short_of_cores.load(Relaxed)
    }

    /// Says whether the node is refusing commands for want of capacity.
    pub fn set_overloaded(&self, is_overloaded: bool) {
        self.is_overloaded.store(is_overloaded, Relaxed);
    }

    /// Parks a listener for as long as the node has rounds.
    pub fn wait_until_quiet(&self) {
        self.has_no_rounds.wait_while(&mut self.state.lock(), |it| !it.tempo.round.is_zero());
    }

    /// A listener has used so much more processor time.
    pub fn count_listening(&self, ran: Duration) {
        self.listening_ns.fetch_add(ran.as_nanos() as u64, Relaxed);
    }

    /// A link has been given a write that more gathering could have saved.
    pub fn count_link_write(&self) {
        self.link_writes.fetch_add(1, Relaxed);
    }

    pub(crate) fn count(&self, effort: Effort) {
        self.state.lock().effort += effort;
    }

    /// Follows the load of the time that has `elapsed`, and says how many threads it needs.
    pub(crate) fn review(&self, elapsed: Duration, most_threads: usize) -> usize {
        let listening = Duration::from_nanos(self.listening_ns.swap(0, Relaxed));
        let is_stretched = self.is_overloaded.load(Relaxed) && !self.batch_interval.is_zero();
        let least = if is_stretched { OVERLOADED_INTERVAL } else { Duration::ZERO };
        let mut state = self.state.lock();
        let crew = std::mem::take(&mut state.effort);
        let link_writes = self.link_writes.swap(0, Relaxed);
        let (all_cores, idle_cores) = cores();
        let load = Load { elapsed, crew, listening, link_writes, all_cores, idle_cores };
        state.tempo.review(self.batch_interval.max(least), load, most_threads);
        self.is_short_of_cores.store(state.tempo.waiting >= STARVED_SHARE, Relaxed);
        let threads = 1 + state.tempo.extra_threads;
        if state.tempo.round.is_zero() {
            self.end_rounds_of(state);
        }
        threads
    }

    /// Gives the sockets back to the listeners, until the next review.
    pub(crate) fn end_rounds(&self) {
        self.end_rounds_of(self.state.lock());
    }

    fn end_rounds_of(&self, mut state: MutexGuard<State>) {
        state.tempo.round = Duration::ZERO;
        self.release(state);
        self.has_no_rounds.notify_all();
    }

    /// Sleeps until a round after the thread's `last`, unless the node has none. The thread must
    /// then call [`Pacer::end_reading`] and [`Pacer::end_work`].
    ///
    /// A thread that would find no sockets left to read sleeps on until the others have read them,
    /// unless they are late.
    pub fn begin_round(&self, last: Round, has_sockets: bool) -> Option<Round> {
        let mut state = self.state.lock();
        loop {
            let (length, now) = (state.tempo.round, Instant::now());
            if length.is_zero() {
                return None;
            }
            let due = state.beat.map_or(now, |beat| beat + length);
            let is_open = state.round > last && state.reading + state.working > 0;
            let late = due + LATE_AFTER_ROUNDS * length;
            if now >= due && has_sockets || now >= late {
                state.round = state.round.next();
                state.beat = Some(if now < due + length / 2 { due } else { now });
                (state.reading, state.working) = (0, 0);
            } else if !is_open && has_sockets {
                MutexGuard::unlocked(&mut state, || thread::sleep(due - now));
                continue;
            } else if !is_open || !has_sockets && state.read < state.round {
                self.has_been_read.wait_until(&mut state, late);
                continue;
            }
            state.reading += 1;
            return Some(state.round);
        }
    }

    /// Waits for the other threads to have read too.
    pub fn end_reading(&self, round: Round) {
        let mut state = self.state.lock();
        state.reading -= usize::from(state.round == round);
        if state.round == round && state.reading > 0 && state.read < round {
            let (patience, end) = (state.tempo.round / 2, Instant::now() + SPIN_FOR);
            MutexGuard::unlocked(&mut state, || {
                while self.read.load(Relaxed) < round.0 && Instant::now() < end {
                    std::hint::spin_loop();
                }
            });
            self.has_been_read.wait_while_for(&mut state, |it| it.read < round, patience);
        }
        state.working += usize::from(state.round == round);
        if state.read < round {
            (state.read, state.read_at) = (round, Some(Instant::now()));
            self.read.store(round.0, Relaxed);
            self.release(state);
        }
    }

    fn release(&self, mut state: MutexGuard<State>) {
        let held = std::mem::take(&mut state.held);
        drop(state);
        self.has_been_read.notify_all();
        held.iter().for_each(Thread::unpark);
    }

    /// The thread has queued its saves and messages.
    ///
    /// If no other is at work in its round, or the next has begun, it must see to the log and then
    /// write the links, and is told how long it may take over the log. A witness's answer gains a
    /// round by that, but each of a write's three to five hops loses the time.
    pub fn end_work(&self, round: Round) -> Option<Duration> {
        let mut state = self.state.lock();
        state.working -= usize::from(state.round == round);
        let time_for_log = (state.tempo.round / 4).max(HANDOVER);
        (state.round > round || state.working == 0).then_some(time_for_log)
    }

    /// Whether the next round is not yet due.
    pub fn is_in_time(&self, round: Round) -> bool {
        let state = self.state.lock();
        state.round == round && state.beat.is_some_and(|beat| beat.elapsed() < state.tempo.round)
    }

    /// Unparks a thread outside the rounds that has input, once the rest has been read.
    pub fn wake_for_work(&self, thread: Thread) {
        let mut state = self.state.lock();
        if state.tempo.round.is_zero() {
            drop(state);
            thread.unpark();
        } else if state.held.iter().all(|held| held.id() != thread.id()) {
            state.held.push(thread);
        }
    }

    /// Parks such a thread, whose last work `began` then, until it should work again. Its timers
    /// are `due_in` so long, but those wait a little for a round that would wake it anyway.
    pub fn wait_for_work(&self, began: Instant, has_input: bool, due_in: Duration) {
        let state = self.state.lock();
        let (round, has_missed_its_call) = (state.tempo.round, state.read_at > Some(began));
        drop(state);
        if has_input && has_missed_its_call {
            return;
        }
        if has_input || due_in <= round {
            self.wake_for_work(thread::current());
        }
        thread::park_timeout(due_in + 2 * round);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEVER: Duration = Duration::from_secs(100_000);

    fn busy_pacer(round: Duration) -> Pacer {
        let pacer = Pacer::default();
        pacer.state.lock().tempo.round = round;
        pacer
    }

    fn join(pacer: &Pacer) -> Round {
        pacer.begin_round(Round::default(), true).unwrap()
    }

    #[test]
    fn nobody_works_until_all_have_read_and_the_last_to_work_sees_to_the_log() {
        let pacer = busy_pacer(NEVER);
        let (round, has_read) = (join(&pacer), AtomicBool::new(false));
        assert_eq!(join(&pacer), round);
        thread::scope(|scope| {
            let reader = scope.spawn(|| (pacer.end_reading(round), has_read.load(Relaxed)).1);
            let helper = scope.spawn(|| {
                let joined = pacer.begin_round(Round::default(), false);
                pacer.end_reading(round);
                (joined, has_read.load(Relaxed))
            });
            while pacer.state.lock().reading > 1 {}
            has_read.store(true, Relaxed);
            pacer.end_reading(round);
            assert!(reader.join().unwrap());
            assert_eq!(helper.join().unwrap(), (Some(round), true));
        });
        let ends = [(); 3].map(|()| pacer.end_work(round));
        assert_eq!(ends, [None, None, Some(NEVER / 4)]);
    }

    #[test]
    fn rounds_go_on_without_a_thread_that_is_stuck_and_it_writes_when_it_is_back() {
        let pacer = busy_pacer(NEVER);
        let (stuck, first) = (join(&pacer), join(&pacer));
        pacer.state.lock().tempo.round = Duration::from_millis(1);
        pacer.end_reading(first);
        assert_eq!(pacer.end_work(first), Some(Duration::from_micros(250)));
        let second = pacer.begin_round(first, false).unwrap();
        pacer.end_reading(second);
        pacer.end_reading(stuck);
        assert_eq!(pacer.end_work(stuck), Some(Duration::from_micros(250)));
        assert!(second > first && pacer.end_work(second).is_some());
    }

    #[test]
    fn the_links_do_not_wait_for_a_thread_that_has_yet_to_begin_its_work() {
        let pacer = busy_pacer(NEVER);
        let (round, late) = (join(&pacer), join(&pacer));
        pacer.state.lock().read = round;
        pacer.end_reading(round);
        assert!(pacer.end_work(round).is_some());
        pacer.end_reading(late);
        assert!(pacer.end_work(late).is_some());
    }

    #[test]
    fn a_round_that_is_a_little_late_is_left_to_a_thread_with_sockets() {
        let (pacer, length) = (busy_pacer(NEVER), Duration::from_millis(20));
        let first = join(&pacer);
        pacer.end_reading(first);
        pacer.end_work(first);
        let beat = pacer.state.lock().beat.unwrap();
        pacer.state.lock().tempo.round = length;
        assert_eq!(pacer.begin_round(first, false), Some(first.next()));
        assert!(beat.elapsed() >= 4 * length);
    }

    #[test]
    fn nobody_is_left_waiting_when_the_rounds_end() {
        let pacer = busy_pacer(NEVER);
        let round = join(&pacer);
        pacer.wake_for_work(thread::current());
        assert_eq!(pacer.state.lock().held.len(), 1);
        thread::scope(|scope| {
            scope.spawn(|| pacer.wait_until_quiet());
            scope.spawn(|| assert_eq!(pacer.begin_round(round, false), None));
            pacer.end_rounds();
        });
        pacer.wake_for_work(thread::current());
        assert!(pacer.state.lock().held.is_empty());
    }
}
