//! The shard's age: the clock of everything that must be kept for at least a while.
//!
//! Wall clocks leap and disagree, so the age goes by the leaders' time awake alone. A new
//! leader counts on from the last age in its log. That loses a little time, which only keeps things
//! for longer.

use std::collections::VecDeque;

use crate::ids::Now;
use crate::sabotage::{Break, broken};

/// About one age is logged in a second, and nobody asks about more than the last 15 s.
const COMMITS_KEPT: usize = 32;

/// Where one leader began to count.
pub struct Age {
    logged_ms: u64,
    since_us: u64,
    /// The last few ages that were committed, each with when we saw that, oldest first.
    commits: VecDeque<(u64, u64)>,
}

impl Age {
    /// Counts on from the last age in the log.
    pub fn resume(logged_ms: u64, now: Now) -> Age {
        Age { logged_ms, since_us: now.awake_us(), commits: VecDeque::new() }
    }

    /// Notes the last age that is committed.
    pub fn note_committed(&mut self, age_ms: u64, now: Now) {
        if self.commits.back().is_none_or(|&(last_ms, _)| last_ms < age_ms) {
            self.commits.push_back((age_ms, now.mono_us));
        }
        if self.commits.len() > COMMITS_KEPT {
            self.commits.pop_front();
        }
    }

    /// An age that was committed by this time.
    pub fn committed_by(&self, mono_us: u64) -> u64 {
        self.commits.iter().rfind(|&&(_, at_us)| at_us <= mono_us).map_or(0, |&(age_ms, _)| age_ms)
    }

    /// The age in milliseconds.
    pub fn at(&self, now: Now) -> u64 {
        if broken(Break::AgeByWallClock) {
            return now.wall_ms;
        }
        self.logged_ms + now.awake_us().saturating_sub(self.since_us) / 1000
    }
}
