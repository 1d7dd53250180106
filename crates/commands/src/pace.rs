//! Keeps scripts and [costly commands](crate::effort) from taking over the thread that runs them.
//!
//! Steps only approximate time: an instruction that misses every cache takes a hundred times as
//! long. But a limit in time would differ on replay. So scripts come in two sizes. A *brief* one is
//! replayed with a limit on steps alone. One that goes over that, or is slow when first tried, is
//! *long*. It is limited by time too, so the leader denies it the fast path, and no successor
//! needs to run it again.
//!
//! Only an [`crate::Executor::paced`] reads a clock.

use std::time::{Duration, Instant};

use crate::effort::Ration;
use crate::{Reply, limits};

/// Brief scripts may hold the thread for this long at a stretch.
const BRIEF_BURST: Duration = Duration::from_millis(20);
/// A script that is found to take more processor time than this is long, however few its steps.
pub const BRIEF_MS: usize = 10;
/// A step of a scan ends once it has taken more whole milliseconds of processor time than this.
pub const WALK_MS: usize = 1;
/// A thread that gets a tenth of a core would spend an election timeout on one long script, and
/// send no heartbeat meanwhile. So a run is also stopped after this long by the clock, once it has
/// had a fifth of its processor time. That is no fault of the script, which is run again later.
const HELD_MS: usize = 200;
/// A run that holds the thread for this long has made heartbeats overdue.
const OVERDUE: Duration = Duration::from_millis(100);
/// Reading the thread's processor time is a system call, so it waits until a run is this old.
const TIMED_FROM: Duration = Duration::from_millis(1);

pub struct Pace {
    /// When the time that each size of script has taken will have been made up to the thread's
    /// other work.
    brief_repaid_at: Instant,
    heavy_repaid_at: Instant,
    /// The same for runs on a tiny ration that were given up.
    wasted_repaid_at: Instant,
    long_repaid_at: Instant,
    /// The same for work that no request waits for.
    background_repaid_at: Instant,
    /// Nothing costly runs until so many rounds have ended.
    rounds_of_rest: u8,
}

/// The start of one rationed run.
#[derive(Clone, Copy)]
pub struct Lap {
    /// What the thread can spare for it.
    pub ration: Ration,
    pub began: Instant,
    brief_repaid_at: Instant,
}

impl Pace {
    pub fn new() -> Pace {
        Pace {
            brief_repaid_at: Instant::now(),
            heavy_repaid_at: Instant::now(),
            wasted_repaid_at: Instant::now(),
            long_repaid_at: Instant::now(),
            background_repaid_at: Instant::now(),
            rounds_of_rest: 0,
        }
    }

    pub fn end_round(&mut self) {
        self.rounds_of_rest = self.rounds_of_rest.saturating_sub(1);
    }

    /// The overdue heartbeats go out only at the end of the next round. On a starved thread, one
    /// more run before that could make them later than an election timeout.
    fn rest_if_overdue(&mut self, began: Instant) {
        if began.elapsed() >= OVERDUE {
            self.rounds_of_rest = 2;
        }
    }

    pub fn allows_brief(&self) -> bool {
        self.begin().ration.steps >= Ration::LIGHT.steps
    }

    pub fn allows_heavy(&self) -> bool {
        self.begin().ration.steps >= Ration::HEAVY.steps
    }

    pub fn begin(&self) -> Lap {
        let began = Instant::now();
        let ration = match [self.brief_repaid_at, self.heavy_repaid_at]
            .map(|at| self.rounds_of_rest == 0 && at < began + BRIEF_BURST / 4)
        {
            [true, true] => Ration::HEAVY,
            [true, false] => Ration::LIGHT,
            [false, _] if self.wasted_repaid_at < began + BRIEF_BURST => Ration::TINY,
            [false, _] => Ration::NONE,
        };
        Lap { ration, began, brief_repaid_at: self.brief_repaid_at }
    }

    /// A run that was more than tiny counts like a brief script. Heavy ones also get half the
    /// thread at most.
    pub fn end(&mut self, lap: Lap, steps: usize) {
        if steps > Ration::TINY.steps && lap.ration.steps == Ration::TINY.steps {
            self.wasted_repaid_at = self.wasted_repaid_at.max(lap.began) + lap.began.elapsed() * 2;
        }
        if steps > Ration::TINY.steps && lap.ration.steps > Ration::TINY.steps {
            // Its scripts have been noted already, and are part of this time.
            self.brief_repaid_at = lap.brief_repaid_at;
            self.note_brief(lap.began);
        }
        if steps > Ration::LIGHT.steps && lap.ration.steps > Ration::LIGHT.steps {
            self.heavy_repaid_at = self.heavy_repaid_at.max(lap.began) + lap.began.elapsed() * 2;
        }
    }

    pub fn allows_long(&self) -> bool {
        self.rounds_of_rest == 0 && self.long_repaid_at <= Instant::now()
    }

    /// Brief scripts get four fifths of the thread at most.
    pub fn note_brief(&mut self, began: Instant) {
        self.brief_repaid_at = self.brief_repaid_at.max(began) + began.elapsed() * 5 / 4;
        self.rest_if_overdue(began);
    }

    pub fn allows_background(&self) -> bool {
        self.background_repaid_at <= Instant::now()
    }

    /// Background work gets a third.
    pub fn note_background(&mut self, began: Instant) {
        self.background_repaid_at = self.background_repaid_at.max(began) + began.elapsed() * 3;
    }

    /// Long scripts get a third.
    pub fn note_long(&mut self, began: Instant) {
        self.long_repaid_at = self.long_repaid_at.max(began) + began.elapsed() * 3;
        self.rest_if_overdue(began);
    }
}

/// Counts processor time, so that an ordinary script is not failed because its machine was busy or
/// paused.
pub struct Stopwatch {
    limit_ms: usize,
    began: Instant,
    first_reading: Option<Duration>,
    next_check: Duration,
    /// The processor time at the last check.
    used_ms: usize,
    /// It has stopped a run by [`HELD_MS`], or for a stall that was counted as processor time.
    pub was_held_up: bool,
}

impl Stopwatch {
    pub fn start(limit_ms: usize) -> Stopwatch {
        Stopwatch {
            limit_ms,
            began: Instant::now(),
            first_reading: None,
            next_check: TIMED_FROM,
            used_ms: 0,
            was_held_up: false,
        }
    }

    /// Counts from now, and not from its first check, since much may be read before a script
    /// starts.
    pub fn start_at_once(limit_ms: usize) -> Stopwatch {
        Stopwatch { first_reading: Some(thread_time()), ..Stopwatch::start(limit_ms) }
    }

    pub fn check(&mut self) -> Result<(), Reply> {
        let elapsed = self.began.elapsed();
        if elapsed < self.next_check {
            return Ok(());
        }
        self.next_check = elapsed + TIMED_FROM;
        let reading = thread_time();
        let used_ms = (reading - *self.first_reading.get_or_insert(reading)).as_millis() as usize;
        // No work between two checks takes the whole limit, but a guest whose host has other work
        // counts that time as its own.
        let has_stalled = used_ms - std::mem::replace(&mut self.used_ms, used_ms) >= self.limit_ms;
        limits::check("the script's processor time in milliseconds", used_ms, self.limit_ms)
            .inspect_err(|_| self.was_held_up |= has_stalled)?;
        let held_ms = if used_ms >= self.limit_ms / 5 { elapsed.as_millis() as usize } else { 0 };
        limits::check("the script's time on a busy machine in milliseconds", held_ms, HELD_MS)
            .inspect_err(|_| self.was_held_up = true)
    }
}

fn thread_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only to `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn on_a_starved_thread_a_costly_run_is_stopped_early_and_a_cheap_one_is_not() {
        let (mut stopwatch, began) = (Stopwatch::start_at_once(limits::SCRIPT_MS), thread_time());
        std::thread::sleep(Duration::from_millis(HELD_MS as u64 + 1));
        assert!(stopwatch.check().is_ok());
        while thread_time() < began + Duration::from_millis(limits::SCRIPT_MS as u64 / 4) {}
        assert!(stopwatch.check().is_err());
    }

    #[test]
    fn a_run_is_not_blamed_for_a_stall_that_counts_as_processor_time() {
        let mut stopwatch = Stopwatch::start_at_once(limits::SCRIPT_MS);
        let end = thread_time() + Duration::from_millis(limits::SCRIPT_MS as u64 + 2);
        while thread_time() < end {}
        assert!(stopwatch.check().is_err() && stopwatch.was_held_up);
    }

    #[test]
    fn background_work_leaves_the_thread_twice_the_time_that_it_took() {
        let (mut pace, began) = (Pace::new(), Instant::now());
        assert!(pace.allows_background());
        std::thread::sleep(BRIEF_BURST);
        pace.note_background(began);
        assert!(!pace.allows_background() || began.elapsed() >= 3 * BRIEF_BURST);
        assert!(pace.allows_long() && pace.allows_heavy());
    }

    #[test]
    fn after_a_run_that_held_the_thread_no_other_comes_before_the_heartbeats() {
        let (mut after_long, mut after_brief) = (Pace::new(), Pace::new());
        let began = Instant::now();
        std::thread::sleep(OVERDUE);
        after_long.note_long(began);
        after_brief.note_brief(began);
        for _ in 0..2 {
            assert!(!after_long.allows_brief() && !after_brief.allows_long());
            after_long.end_round();
            after_brief.end_round();
        }
        assert!(after_long.allows_brief() && after_brief.allows_long());
    }
}
