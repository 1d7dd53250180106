//! How the threads on a write's path trade latency for processor time.
//!
//! Waking a thread, writing to a socket and syncing a file each cost as much as several requests
//! do. So a busy node works in rounds, which one [`Pacer`] times, and on no more threads than its
//! load needs, which is up to a [`Crew`]. `journal/one-kind-of-thread.md` has the measurements.

#![warn(missing_docs)]

mod affinity;
mod crew;
mod pacer;
mod shares;
mod stuck;
mod tempo;
mod thread_times;
mod uptime;
mod waits;

pub use self::affinity::{Affinity, allowed_cores, keep_threads_to_cores, run_on_any_core};
pub use self::crew::{Crew, Member, Seat};
pub use self::pacer::{Pacer, Round};
pub use self::shares::map_shares;
pub use self::tempo::{Effort, set_cores, whole_cores};
pub use self::thread_times::{cpu_time, note_yielding_thread, thread_cpu_time, yielding_cpu_time};
pub use self::uptime::{Uptime, time_awake};
pub use self::waits::{Wait, WaitCounts};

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
