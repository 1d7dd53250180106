//! Keeps each busy thread on a core of its own.
//!
//! The kernel places a thread anew at each wake-up. In a virtual machine it prefers cores that are
//! already running, so busy threads take turns on a few cores while others are idle, and each wakes
//! to cold caches. `journal/pacing.md` has what that costs. Only speed depends on this, so any
//! failure leaves the thread to the kernel.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use nix::sched::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::unistd::{Pid, gettid};

use crate::thread_times::{ThreadClock, ThreadTimes};

/// Long enough that one slice of another thread's is no reason to move.
const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// A thread claims a core from this share of one, and gives it back below half of that.
const BUSY_SHARE: f32 = 0.125;

static CLAIMS_CORES: AtomicBool = AtomicBool::new(false);

/// Lets this process's busy threads claim cores, which halved the median latency on machines with a
/// node each. Call it only on such a machine. Where a whole lab shares one, a thread that cannot
/// move waits behind the proxies and the generator: see `journal/pacing-once.md`.
pub fn keep_threads_to_cores() {
    CLAIMS_CORES.store(true, Relaxed);
}

/// The placement of the thread that made it.
pub struct Affinity {
    /// A socket name that only one thread on the machine can hold. So nodes that share a machine
    /// keep off each other's cores, and one that dies frees its own.
    claim: Option<UnixDatagram>,
    clock: ThreadClock,
    reviewed: (Instant, ThreadTimes),
}

impl Affinity {
    /// It must be used only on the calling thread.
    pub fn of_this_thread() -> Affinity {
        let clock = ThreadClock::of_this_thread();
        Affinity { claim: None, reviewed: (Instant::now(), clock.read()), clock }
    }

    /// Call often. Now and then it says how much longer the thread has waited for a core.
    pub fn review(&mut self, now: Instant) -> Duration {
        if now < self.reviewed.0 + REVIEW_EVERY {
            return Duration::ZERO;
        }
        let times = self.clock.read();
        let (then, before) = std::mem::replace(&mut self.reviewed, (now, times));
        self.follow(times.since(before), now - then);
        times.since(before).waited
    }

    /// Call before a long sleep.
    pub fn give_up_core(&mut self) {
        self.claim.take().inspect(|_| run_on_any_core());
    }

    fn follow(&mut self, recent: ThreadTimes, over: Duration) {
        let share = recent.ran.div_duration_f32(over);
        // Another program may be bound to the same core, or the host may be withholding it.
        let is_crowded = recent.waited > recent.ran;
        if self.claim.is_none() && share >= BUSY_SHARE && CLAIMS_CORES.load(Relaxed) {
            self.claim = claim_a_core();
        } else if is_crowded || share < BUSY_SHARE / 2.0 {
            self.give_up_core();
        }
    }
}

/// A new thread is confined as the one that started it was. So one that a paced thread starts must
/// call this.
pub fn run_on_any_core() {
    run_on(&allowed_cores());
}

/// Takes the present core if it is free, and otherwise the next that is.
fn claim_a_core() -> Option<UnixDatagram> {
    let mut cores = allowed_cores();
    // A quarter is left to the kernel's network, the store, and whatever else the machine runs.
    cores.truncate(cores.len() * 3 / 4);
    let present = sched_getcpu().unwrap_or(0);
    cores.sort_by_key(|&core| core < present);
    let claim = |core| {
        UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!("onetrip-core-{core}"))?)
    };
    cores.into_iter().find_map(|core| claim(core).ok().filter(|_| run_on(&[core])))
}

/// The cores that the process may use. They are its first thread's, which claims none.
pub fn allowed_cores() -> Vec<usize> {
    let set = sched_getaffinity(Pid::this()).unwrap_or_default();
    (0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true)).collect()
}

/// Confines the calling thread, and moves it at once if need be.
fn run_on(cores: &[usize]) -> bool {
    let mut set = CpuSet::new();
    cores.iter().all(|&core| set.set(core).is_ok()) && sched_setaffinity(gettid(), &set).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn own_cores() -> String {
        let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
        status.lines().find(|line| line.starts_with("Cpus_allowed_list")).unwrap().to_owned()
    }

    #[test]
    fn a_thread_that_goes_idle_gives_its_core_back() {
        keep_threads_to_cores();
        let check = || {
            let (everywhere, idle) = (own_cores(), ThreadTimes::default());
            let mut affinity = Affinity::of_this_thread();
            affinity.follow(ThreadTimes { ran: REVIEW_EVERY, ..idle }, REVIEW_EVERY);
            // On a small or busy machine there may be no core to claim.
            assert_eq!(affinity.claim.is_some(), own_cores() != everywhere);
            affinity.follow(idle, REVIEW_EVERY);
            assert!(affinity.claim.is_none());
            assert_eq!(own_cores(), everywhere);
        };
        std::thread::spawn(check).join().unwrap();
    }
}
