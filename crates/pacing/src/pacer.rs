//! Times a busy node's rounds, and lets the threads of its [crew](crate::Crew) meet in them.
//!
//! ```text
//! first thread    read | work, replies                  read | work, replies . links
//! second thread   read | work, replies . links          read | work, replies
//! log thread                  sync                                  sync
//! ```
//!
//! The threads wake by the clock, and share the sockets between them. None begins to work until all
//! have read, so it makes no difference which of them read a request. The last to end its work
//! wakes the log, and writes the links once the log has synced. So what is read in a round is
//! answered in the same round. No thread waits for another, or for the log, beyond half a round.
//!
//! A node with little to do has no rounds. Listeners then wait for its sockets, and a worker's
//! thread is woken as soon as it has input.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::tempo::{Effort, Load, Tempo, idle_cores};

/// A node is short of cores while its threads wait for one in this share of their time.
const STARVED_SHARE: f32 = 0.4;
/// An overloaded node's commands queue for longer than this anyway, and larger batches cost less.
const OVERLOADED_INTERVAL: Duration = Duration::from_millis(10);

/// There is one for each node. The default one never has rounds.
#[derive(Default)]
pub struct Pacer {
    batch_interval: Duration,
    is_overloaded: AtomicBool,
    is_short_of_cores: AtomicBool,
    listening_ns: AtomicU64,
    state: Mutex<State>,
    has_been_read: Condvar,
    has_synced: Condvar,
    has_no_rounds: Condvar,
    wake_log: OnceLock<Box<dyn Fn() + Send + Sync>>,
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
    /// It has left input behind, so the next begins at once.
    is_behind: bool,
    /// How many threads have yet to end their reading in it, and their work.
    reading: usize,
    working: usize,
    /// The latest round whose reading has ended, and when.
    read: Round,
    read_at: Option<Instant>,
    /// Threads outside the rounds that have input. Invariant: it is empty while there are none.
    held: Vec<Thread>,
    /// How many batches of saves the log has been given, and how many it has synced.
    saves: u64,
    synced: u64,
    /// How long one has lately taken.
    sync_time: Duration,
}

impl Pacer {
    /// A round lasts a part of `batch_interval`. It is longer if the node is short of cores, or is
    /// overloaded.
    pub fn new(batch_interval: Duration) -> Pacer {
        Pacer { batch_interval, ..Pacer::default() }
    }

    /// Says how to have the log write what the workers have queued. Call it once.
    pub fn set_log(&self, wake: impl Fn() + Send + Sync + 'static) {
        assert!(self.wake_log.set(Box::new(wake)).is_ok(), "a node has one log");
    }

    /// Whether the node is busy enough to work in rounds.
    pub fn has_rounds(&self) -> bool {
        !self.state.lock().tempo.round.is_zero()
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
        let load = Load { elapsed, crew, listening, idle_cores: idle_cores() };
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
            let due = state.beat.filter(|_| !state.is_behind).map_or(now, |beat| beat + length);
            let is_open = state.round > last && state.working > 0;
            if now >= due && (has_sockets || state.is_behind) || now >= due + length / 2 {
                state.round = state.round.next();
                state.beat = Some(if now < due + length / 2 { due } else { now });
                (state.reading, state.working, state.is_behind) = (0, 0, false);
            } else if !is_open && has_sockets {
                MutexGuard::unlocked(&mut state, || thread::sleep(due - now));
                continue;
            } else if !is_open || !has_sockets && state.read < state.round {
                self.has_been_read.wait_until(&mut state, due + length / 2);
                continue;
            }
            state.reading += 1;
            state.working += 1;
            return Some(state.round);
        }
    }

    /// Waits for the other threads to have read too.
    pub fn end_reading(&self, round: Round) {
        let mut state = self.state.lock();
        state.reading -= usize::from(state.round == round);
        if state.round == round && state.reading > 0 {
            let patience = state.tempo.round / 2;
            self.has_been_read.wait_while_for(&mut state, |it| it.read < round, patience);
        }
        if state.read < round {
            (state.read, state.read_at) = (round, Some(Instant::now()));
            self.release(state);
        }
    }

    fn release(&self, mut state: MutexGuard<State>) {
        let held = std::mem::take(&mut state.held);
        drop(state);
        self.has_been_read.notify_all();
        held.iter().for_each(Thread::unpark);
    }

    /// The thread has queued its saves and messages, and may have left input `behind`. True if it
    /// is the last of its round, or the next has begun. It must then write the links.
    pub fn end_work(&self, round: Round, is_behind: bool) -> bool {
        let mut state = self.state.lock();
        state.is_behind |= is_behind;
        state.working -= usize::from(state.round == round);
        let is_last = state.round > round || state.working == 0;
        drop(state);
        if is_last {
            self.wake_log();
        }
        is_last
    }

    /// Has the log write the saves that are queued.
    pub fn wake_log(&self) {
        self.wake_log.get().inspect(|wake| wake());
    }

    /// A batch of saves is about to be queued.
    pub fn count_save(&self) {
        self.state.lock().saves += 1;
    }

    /// One has been synced after so long, and the answers that waited for it are queued.
    pub fn count_sync(&self, took: Duration) {
        let mut state = self.state.lock();
        state.synced += 1;
        // One slow sync says little of the next.
        state.sync_time = (7 * state.sync_time + took.min(state.tempo.round)) / 8;
        if state.synced >= state.saves {
            drop(state);
            self.has_synced.notify_all();
        }
    }

    /// Until when the links should wait for the log. They do not if it has nothing to sync, or is
    /// so slow that all messages would lose more than the witnesses' answers gain.
    pub fn sync_deadline(&self) -> Option<Instant> {
        let state = self.state.lock();
        let patience = state.tempo.round / 2;
        (state.synced < state.saves && state.sync_time < patience && !state.is_behind)
            .then(|| Instant::now() + patience)
    }

    /// Returns once the log has synced all that it was given, or at the `deadline`.
    pub fn wait_for_sync(&self, deadline: Instant) {
        self.has_synced.wait_while_until(
            &mut self.state.lock(),
            |it| it.synced < it.saves,
            deadline,
        );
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
    use std::sync::Arc;
    use std::sync::atomic::AtomicU32;

    use super::*;

    const NEVER: Duration = Duration::from_secs(100_000);

    /// With a count of the times that it has woken the log.
    fn busy_pacer(round: Duration) -> (Pacer, Arc<AtomicU32>) {
        let (pacer, syncs) = (Pacer::default(), Arc::new(AtomicU32::new(0)));
        let counted = syncs.clone();
        pacer.set_log(move || _ = counted.fetch_add(1, Relaxed));
        pacer.state.lock().tempo.round = round;
        (pacer, syncs)
    }

    fn join(pacer: &Pacer) -> Round {
        pacer.begin_round(Round::default(), true).unwrap()
    }

    #[test]
    fn nobody_works_until_all_have_read_and_the_last_to_work_wakes_the_log() {
        let (pacer, syncs) = busy_pacer(NEVER);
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
        let ends = [(); 3].map(|()| (pacer.end_work(round, false), syncs.load(Relaxed)));
        assert_eq!(ends, [(false, 0), (false, 0), (true, 1)]);
    }

    #[test]
    fn rounds_go_on_without_a_thread_that_is_stuck_and_it_writes_when_it_is_back() {
        let (pacer, _) = busy_pacer(NEVER);
        let (stuck, first) = (join(&pacer), join(&pacer));
        pacer.state.lock().tempo.round = Duration::from_millis(1);
        pacer.end_reading(first);
        assert!(!pacer.end_work(first, false));
        let second = pacer.begin_round(first, false).unwrap();
        pacer.end_reading(second);
        pacer.end_reading(stuck);
        assert!(second > first && pacer.end_work(stuck, false) && pacer.end_work(second, false));
    }

    #[test]
    fn links_wait_for_a_quick_log_but_not_for_a_slow_one() {
        let (pacer, _) = busy_pacer(NEVER);
        let waits_after = |sync_time| {
            for _ in 0..20 {
                pacer.count_save();
                pacer.count_sync(sync_time);
            }
            assert!(pacer.sync_deadline().is_none());
            pacer.count_save();
            let deadline = pacer.sync_deadline();
            thread::scope(|scope| {
                scope.spawn(|| pacer.count_sync(sync_time));
                deadline.inspect(|&deadline| pacer.wait_for_sync(deadline)).is_some()
            })
        };
        assert_eq!([NEVER / 4, NEVER, NEVER / 4].map(waits_after), [true, false, true]);
    }

    #[test]
    fn nobody_is_left_waiting_when_the_rounds_end() {
        let (pacer, _) = busy_pacer(NEVER);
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
