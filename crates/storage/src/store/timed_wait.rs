//! Keeps a wall clock that is set back from stopping the store.
//!
//! RocksDB's rate limiter waits for a few milliseconds by naming a time on the wall clock, and so
//! would wait for as long as the step. It has no option for that. RocksDB is linked into this
//! program, so the function below takes the C library's place. Nothing else here calls it: Rust's
//! own waits go by the monotonic clock.

use std::time::Duration;

use libc::{c_int, clockid_t, pthread_cond_t, pthread_mutex_t, timespec};
use nix::sys::time::TimeSpec;
use nix::time::ClockId;

const LONGEST_WAIT: Duration = Duration::from_secs(1);

unsafe extern "C" {
    fn pthread_cond_clockwait(
        condition: *mut pthread_cond_t,
        mutex: *mut pthread_mutex_t,
        clock: clockid_t,
        until: *const timespec,
    ) -> c_int;
}

/// Wakes when the time that was left has passed, or after a second. If the wall clock has not got
/// there, that is a spurious wake-up, which POSIX allows: the caller then looks at the time again.
///
/// SAFETY: as for the C library's, with a condition that goes by the wall clock.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_cond_timedwait(
    condition: *mut pthread_cond_t,
    mutex: *mut pthread_mutex_t,
    until: *const timespec,
) -> c_int {
    let now = |clock: ClockId| clock.now().expect("every kernel has these clocks");
    let until = Duration::from(TimeSpec::from(unsafe { *until }));
    let left = || until.saturating_sub(now(ClockId::CLOCK_REALTIME).into());
    let wake = now(ClockId::CLOCK_MONOTONIC) + TimeSpec::from(left().min(LONGEST_WAIT));
    match unsafe { pthread_cond_clockwait(condition, mutex, libc::CLOCK_MONOTONIC, wake.as_ref()) }
    {
        libc::ETIMEDOUT if !left().is_zero() => 0,
        outcome => outcome,
    }
}
