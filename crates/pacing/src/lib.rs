//! How the threads on a write's path (network, shards, log) trade latency for processor time.
//!
//! Waking a thread, writing to a socket and syncing a file each cost as much as several requests
//! do. So each of those threads works in rounds, and lets requests gather between them. One rule
//! sets the length of a round, and `journal/pacing.md` has the measurements behind it.

#![warn(missing_docs)]

mod affinity;
mod thread_times;

use std::time::{Duration, Instant};

use self::affinity::Affinity;
pub use self::affinity::{allowed_cores, run_on_any_core};
use self::thread_times::{ThreadClock, ThreadTimes};
pub use self::thread_times::{cpu_time, thread_cpu_time};

/// A thread's use of the processor is measured over this long, and then averaged with what it was
/// before.
const MEASURED_OVER: Duration = Duration::from_millis(20);

/// Spaces out one thread's rounds of work.
///
/// A round lasts the batch interval times the share of its time that the thread runs or waits for a
/// core. So a thread with little to do answers at once, and one that is busy, or whose wake-ups are
/// dear, gathers larger batches. Gathering lowers that share, so the two settle by themselves on
/// any machine.
pub struct Pacer {
    batch_interval: Duration,
    /// The shares of its time in which the thread has lately run, and waited for a core.
    running: f32,
    waiting: f32,
    clock: ThreadClock,
    measured: (Instant, ThreadTimes),
    round_began: Instant,
    affinity: Affinity,
}

impl Pacer {
    /// It must be made and used on the thread that it paces.
    pub fn new(batch_interval: Duration) -> Pacer {
        let (now, clock) = (Instant::now(), ThreadClock::of_this_thread());
        let times = clock.read();
        let (measured, affinity) = ((now, times), Affinity::new(now, times));
        Pacer {
            batch_interval,
            running: 0.0,
            waiting: 0.0,
            clock,
            measured,
            round_began: now,
            affinity,
        }
    }

    fn round(&self) -> Duration {
        self.batch_interval.mul_f32((self.running + self.waiting).min(1.0))
    }

    /// The least time between two writes to one link. Up to a third of a core that is less than a
    /// round, and so delays nothing. Beyond that, a link is written every second round.
    pub fn link_interval(&self) -> Duration {
        self.round().mul_f32((3.0 * self.running).min(1.5))
    }

    /// Sleeps out what is left of the round.
    pub fn end_round(&mut self) {
        let now = Instant::now();
        if now - self.measured.0 >= MEASURED_OVER {
            let times = self.clock.read();
            let (since, times_then) = std::mem::replace(&mut self.measured, (now, times));
            let recent = times.since(times_then);
            let share = |part: Duration| part.div_duration_f32(now - since).min(1.0);
            self.running = (self.running + share(recent.ran)) / 2.0;
            self.waiting = (self.waiting + share(recent.waited)) / 2.0;
            self.affinity.review(now, times, self.running);
        }
        let next_round = self.round_began + self.round();
        std::thread::sleep(next_round.saturating_duration_since(now));
        self.round_began = now.max(next_round);
    }
}

/// Tells the kernel that no client waits for the calling thread. On a full core it then gets a
/// fifth less for each step than a thread on a write's path does. That must be enough to keep up,
/// for it cannot be undone.
pub fn lower_priority(steps: libc::c_int) {
    // SAFETY: they take only integers.
    unsafe {
        let usual = libc::getpriority(libc::PRIO_PROCESS, libc::getpid() as libc::id_t);
        libc::setpriority(libc::PRIO_PROCESS, libc::gettid() as libc::id_t, usual + steps);
    }
}
