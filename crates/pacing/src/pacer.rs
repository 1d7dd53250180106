//! Times a node's rounds, in each of which every thread on a write's path is woken once.
//!
//! ```text
//! network threads   write, read . . . . . . . . write, read . . . .
//! shard threads                 work                        work
//! log thread                         sync                        sync
//! ```
//!
//! Only the network threads go by the clock. The last of them to finish reading wakes the shard
//! threads that have input, and the last of those to finish wakes the log. So what was read in one
//! round is usually answered at the start of the next. A node with little to do has no rounds, and
//! each thread is woken as soon as it has input.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use crate::crew::Load;
use crate::tempo::{Activity, Tempo};

/// A node is short of cores while its network threads wait for one in this share of their time.
const STARVED_SHARE: f32 = 0.4;

/// An overloaded node's commands queue for longer than this anyway, and larger batches cost less.
const OVERLOADED_INTERVAL: Duration = Duration::from_millis(10);

/// There is one for each node. The default one never has rounds.
#[derive(Default)]
pub struct Pacer {
    batch_interval: Duration,
    is_overloaded: AtomicBool,
    state: Mutex<State>,
    /// The tempo's, for those who need no lock otherwise.
    link_interval_us: AtomicU64,
    link_writes: AtomicU32,
    is_short_of_cores: AtomicBool,
    wake_log: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

#[derive(Default)]
struct State {
    tempo: Tempo,
    activity: Activity,
    /// When the latest round began, or the next begins.
    beat: Option<Instant>,
    /// How many network threads, and how many shard threads, are in the middle of a round.
    reading: usize,
    working: usize,
    /// When the shard threads were last woken.
    released: Option<Instant>,
    /// Shard threads that have input. Invariant: it is empty while there are no rounds.
    held: Vec<Thread>,
}

impl Pacer {
    /// A round lasts a part of `batch_interval`. It is longer if the node is short of cores, has
    /// many busy links, or is overloaded.
    pub fn new(batch_interval: Duration) -> Pacer {
        Pacer { batch_interval, ..Pacer::default() }
    }

    /// Says how to have the log write what the shard threads have queued. Call it once.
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

    /// Takes the network threads' load.
    pub fn review(&self, load: Load) {
        self.is_short_of_cores.store(load.waiting >= STARVED_SHARE, Relaxed);
        let mut state = self.state.lock();
        let link_writes = self.link_writes.swap(0, Relaxed);
        let activity = Activity { link_writes, ..std::mem::take(&mut state.activity) };
        let is_stretched = self.is_overloaded.load(Relaxed) && !self.batch_interval.is_zero();
        let least = if is_stretched { OVERLOADED_INTERVAL } else { Duration::ZERO };
        state.tempo.review(self.batch_interval.max(least), load, activity);
        self.link_interval_us.store(state.tempo.link_interval.as_micros() as u64, Relaxed);
        if state.tempo.round.is_zero() {
            self.release(state);
        }
    }

    /// A network thread sleeps until the round after the one that it `began` then. It must call
    /// [`Pacer::end_reading`] when it has done its part.
    pub fn begin_reading(&self, began: Instant) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let beat = match state.beat {
            Some(beat) if beat > began => beat,
            Some(beat) => now.max(beat + state.tempo.round),
            None => now,
        };
        state.beat = Some(beat);
        MutexGuard::unlocked(&mut state, || thread::sleep(beat.saturating_duration_since(now)));
        state.reading += 1;
    }

    /// The thread last `ended` its reading then. It waits for a slower one only once.
    pub fn end_reading(&self, ended: Instant) {
        let mut state = self.state.lock();
        state.reading -= 1;
        if state.reading == 0 || state.released.is_none_or(|at| at + state.tempo.round / 4 < ended)
        {
            self.release(state);
        }
    }

    /// A network thread has looked at its sockets, in a round or outside one.
    pub fn count_round(&self, has_written: bool) {
        let activity = &mut self.state.lock().activity;
        activity.rounds += 1;
        activity.useful_rounds += u32::from(has_written);
    }

    fn release(&self, mut state: MutexGuard<State>) {
        state.released = Some(Instant::now());
        let held = std::mem::take(&mut state.held);
        drop(state);
        // Saves are left over if a shard thread is still busy with an earlier round.
        self.wake_log.get().inspect(|wake| wake());
        held.iter().for_each(Thread::unpark);
    }

    /// Whether a link that was last written so long ago may have another short write now.
    pub fn allows_link_write(&self, since_last: Duration) -> bool {
        let is_allowed = since_last.as_micros() as u64 >= self.link_interval_us.load(Relaxed);
        self.link_writes.fetch_add(is_allowed.into(), Relaxed);
        is_allowed
    }

    /// Unparks a shard thread that has input, once the rest of the round's has been read.
    pub fn wake_for_work(&self, thread: Thread) {
        let mut state = self.state.lock();
        if state.tempo.round.is_zero() {
            drop(state);
            thread.unpark();
        } else if state.held.iter().all(|held| held.id() != thread.id()) {
            state.held.push(thread);
        }
    }

    /// Parks a shard thread, whose last work `began` then, until it should work again. Its timers
    /// are `due_in` so long, but those wait a little for a round that would wake it anyway.
    pub fn wait_for_work(&self, began: Instant, has_input: bool, due_in: Duration) {
        let state = self.state.lock();
        let (round, has_missed_its_call) = (state.tempo.round, state.released > Some(began));
        drop(state);
        if has_input && has_missed_its_call {
            return;
        }
        if has_input || due_in <= round {
            self.wake_for_work(thread::current());
        }
        thread::park_timeout(due_in + 2 * round);
    }

    /// A shard thread begins its part of a round. Returns when the round's reading ended, if the
    /// node has rounds.
    pub fn begin_work(&self) -> Option<Instant> {
        let mut state = self.state.lock();
        state.working += 1;
        state.released.filter(|_| !state.tempo.round.is_zero())
    }

    /// A shard thread has queued its saves.
    pub fn end_work(&self) {
        let mut state = self.state.lock();
        state.working -= 1;
        if state.working == 0 || state.tempo.round.is_zero() {
            drop(state);
            self.wake_log.get().inspect(|wake| wake());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    fn load(running: f32) -> Load {
        Load { elapsed: Duration::from_secs(1), running, waiting: 0.0 }
    }

    /// With a count of the times that it has woken the log.
    fn busy_pacer() -> (Pacer, Arc<AtomicU32>) {
        let (pacer, syncs) = (Pacer::new(Duration::from_micros(30)), Arc::new(AtomicU32::new(0)));
        let counted = syncs.clone();
        pacer.set_log(move || _ = counted.fetch_add(1, Relaxed));
        pacer.count_round(true);
        pacer.review(load(1.0));
        (pacer, syncs)
    }

    fn holds_a_thread(pacer: &Pacer) -> bool {
        !pacer.state.lock().held.is_empty()
    }

    #[test]
    fn shard_threads_wait_for_the_last_network_thread_but_not_for_one_that_is_stuck() {
        let ((pacer, _), start) = (busy_pacer(), Instant::now());
        pacer.release(pacer.state.lock());
        (0..2).for_each(|_| pacer.begin_reading(start));
        pacer.wake_for_work(thread::current());
        pacer.end_reading(start);
        assert!(holds_a_thread(&pacer));
        pacer.begin_reading(start);
        pacer.end_reading(Instant::now() + pacer.batch_interval);
        assert!(!holds_a_thread(&pacer));
    }

    #[test]
    fn the_log_waits_for_the_last_shard_thread_but_not_beyond_the_next_round() {
        let (pacer, syncs) = busy_pacer();
        (0..2).for_each(|_| _ = pacer.begin_work());
        pacer.end_work();
        assert_eq!(syncs.load(Relaxed), 0);
        pacer.begin_reading(Instant::now());
        pacer.end_reading(Instant::now());
        assert_eq!(syncs.load(Relaxed), 1);
        pacer.end_work();
        assert_eq!(syncs.load(Relaxed), 2);
    }

    #[test]
    fn nobody_is_left_waiting_when_the_rounds_end() {
        let (pacer, syncs) = busy_pacer();
        pacer.wake_for_work(thread::current());
        assert!(holds_a_thread(&pacer));
        pacer.review(load(0.0));
        pacer.wake_for_work(thread::current());
        assert!(!holds_a_thread(&pacer) && !pacer.has_rounds());
        assert_eq!(syncs.load(Relaxed), 1);
    }
}
