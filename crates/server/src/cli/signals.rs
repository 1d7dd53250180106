//! Lets a command that runs until it is stopped finish the step that is under way.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static IS_TOLD_TO_STOP: AtomicBool = AtomicBool::new(false);

pub fn is_told_to_stop() -> bool {
    IS_TOLD_TO_STOP.load(Relaxed)
}

/// From now on the first SIGINT or SIGTERM is only noted. A second ends the program at once.
pub fn stop_on_signals() {
    extern "C" fn note(signal: libc::c_int) {
        IS_TOLD_TO_STOP.store(true, Relaxed);
        // SAFETY: `signal` may be called in a handler.
        unsafe { libc::signal(signal, libc::SIG_DFL) };
    }
    for signal in [libc::SIGINT, libc::SIGTERM] {
        // SAFETY: the handler only stores to an atomic and restores the default.
        unsafe { libc::signal(signal, note as extern "C" fn(libc::c_int) as libc::sighandler_t) };
    }
}
