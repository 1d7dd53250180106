//! The shard's age: the clock of everything that must be kept for at least a while.
//!
//! Wall clocks leap and disagree, so the age goes by the leaders' monotonic clocks alone. A new
//! leader counts on from the last age in its log. That loses a little time, which only keeps things
//! for longer.

use crate::ids::Now;
use crate::sabotage::{Break, broken};

/// Where one leader began to count.
pub struct Age {
    logged_ms: u64,
    since_us: u64,
}

impl Age {
    /// Counts on from the last age in the log.
    pub fn resume(logged_ms: u64, now: Now) -> Age {
        Age { logged_ms, since_us: now.mono_us }
    }

    /// The age in milliseconds.
    pub fn at(&self, now: Now) -> u64 {
        if broken(Break::AgeByWallClock) {
            return now.wall_ms;
        }
        self.logged_ms + now.mono_us.saturating_sub(self.since_us) / 1000
    }
}
