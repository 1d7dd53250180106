//! Keeps scripts from taking over the thread that runs them.
//!
//! Steps only approximate time: one instruction can copy thousands of arguments, or miss every
//! cache. But a limit in time would differ on replay. So scripts come in two sizes. A *brief* one is
//! replayed with a limit on steps alone. One that goes over that, or is slow when first tried, is *long*. It
//! is limited by time too, so the leader gives it no fast verdict, and no successor needs to run it again.
//!
//! This is the one place in the crate that reads a clock, and only in an [`crate::Executor::paced`].

use std::time::{Duration, Instant};

use crate::{Reply, limits};

/// Brief scripts may hold the thread for this long at a stretch.
const BRIEF_BURST: Duration = Duration::from_millis(20);
/// A script that is found to take more processor time than this is long, however few its steps.
pub const BRIEF_MS: usize = 10;
/// Reading the thread's processor time is a system call, so it waits until a run is this old.
const TIMED_FROM: Duration = Duration::from_millis(1);

pub struct Pace {
    /// When the time that each size of script has taken will have been made up to the thread's other work.
    brief_repaid_at: Instant,
    long_repaid_at: Instant,
}

impl Pace {
    pub fn new() -> Pace {
        Pace { brief_repaid_at: Instant::now(), long_repaid_at: Instant::now() }
    }

    pub fn allows_brief(&self) -> bool {
        self.brief_repaid_at < Instant::now() + BRIEF_BURST / 4
    }

    pub fn allows_long(&self) -> bool {
        self.long_repaid_at <= Instant::now()
    }

    /// Brief scripts get four fifths of the thread at most.
    pub fn note_brief(&mut self, began: Instant) {
        self.brief_repaid_at = self.brief_repaid_at.max(began) + began.elapsed() * 5 / 4;
    }

    /// Long ones get a third.
    pub fn note_long(&mut self, began: Instant) {
        self.long_repaid_at = began + began.elapsed() * 3;
    }
}

/// Counts processor time, so that a script is not failed because its machine was busy or paused.
pub struct Stopwatch {
    limit_ms: usize,
    began: Instant,
    first_reading: Option<Duration>,
    next_check: Duration,
}

impl Stopwatch {
    pub fn start(limit_ms: usize) -> Stopwatch {
        Stopwatch { limit_ms, began: Instant::now(), first_reading: None, next_check: TIMED_FROM }
    }

    pub fn check(&mut self) -> Result<(), Reply> {
        let elapsed = self.began.elapsed();
        if elapsed < self.next_check {
            return Ok(());
        }
        self.next_check = elapsed + TIMED_FROM;
        let reading = thread_time();
        let used_ms = (reading - *self.first_reading.get_or_insert(reading)).as_millis() as usize;
        limits::check("the script's processor time in milliseconds", used_ms, self.limit_ms)
    }
}

fn thread_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only to `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
