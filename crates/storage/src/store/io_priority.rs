//! Flushes and compactions use the disk only while the log does not, unless they are falling
//! behind.
//!
//! Clients wait for the log, and nobody for these. A disk that slows down for a second would
//! otherwise go on taking their large writes, and leave the log a third of what it needs. It takes
//! an IO scheduler that knows priorities (`mq-deadline` or `bfq`); with any other, this changes
//! nothing.

use parking_lot::Mutex;

const WHO_IS_A_THREAD: libc::c_int = 1;
/// Whatever follows from the thread's niceness.
const USUAL: libc::c_int = 0;
const ONLY_WHEN_IDLE: libc::c_int = 3 << 13;

#[derive(Default)]
pub struct IoPriority(Mutex<State>);

#[derive(Default)]
struct State {
    /// RocksDB's, which last as long as the process.
    threads: Vec<libc::pid_t>,
    is_behind: bool,
    /// Callers that are blocked until a flush ends.
    waiting: usize,
}

impl State {
    fn is_urgent(&self) -> bool {
        self.is_behind || self.waiting > 0
    }
}

impl IoPriority {
    /// Call on a thread that is about to flush or compact.
    pub fn register_thread(&self) {
        let (thread, mut state) = (nix::unistd::gettid().as_raw(), self.0.lock());
        if !state.threads.contains(&thread) {
            state.threads.push(thread);
            set_priority(thread, state.is_urgent());
        }
    }

    pub fn set_behind(&self, is_behind: bool) {
        self.change(|state| state.is_behind = is_behind);
    }

    pub fn urgent_during<T>(&self, wait: impl FnOnce() -> T) -> T {
        self.change(|state| state.waiting += 1);
        let outcome = wait();
        self.change(|state| state.waiting -= 1);
        outcome
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.0.lock();
        let was_urgent = state.is_urgent();
        change(&mut state);
        if state.is_urgent() != was_urgent {
            state.threads.iter().for_each(|&thread| set_priority(thread, !was_urgent));
        }
    }
}

fn set_priority(thread: libc::pid_t, is_urgent: bool) {
    let priority = if is_urgent { USUAL } else { ONLY_WHEN_IDLE };
    // SAFETY: it takes only integers. Neither priority needs a privilege, and only speed depends on
    // them.
    unsafe { libc::syscall(libc::SYS_ioprio_set, WHO_IS_A_THREAD, thread, priority) };
}
