//! Keeps what a failed job has learned of its needs, so that its repeat goes on from there.
//!
//! A large value travels in part, so a script in which each field names the next takes a try for
//! each. How many tries fit in a timeout depends on the network, so running out of time is never a
//! final error. But a repeat that began again from nothing would never get further.

use foldhash::HashMap;
use onetrip_commands::transaction::{Tries, Wanted, hash_for_repeats};

use super::queue::Job;
use crate::ids::Now;

/// Applications repeat sooner than this.
const KEPT_FOR_US: u64 = 60_000_000;
/// Each may hold megabytes. Beyond this many, the one that took the fewest tries is forgotten.
const MOST_KEPT: usize = 32;

struct Progress {
    wanted: Wanted,
    tries: Tries,
    tries_away_left: u8,
    to_peek: Wanted,
    short_peeks: Tries,
    until_us: u64,
}

impl Progress {
    fn count(&self) -> u16 {
        self.tries.for_names() + self.short_peeks.for_names()
    }
}

#[derive(Default)]
pub struct KeptProgress {
    by_request: HashMap<u64, Progress>,
}

impl KeptProgress {
    /// Notes how far a job has got, whose caller is told to repeat it.
    pub fn keep<T>(&mut self, now: Now, job: &Job<T>) {
        if job.tries.for_names() == 0 && job.short_peeks.for_names() == 0 {
            return;
        }
        let progress = Progress {
            wanted: job.wanted.clone(),
            tries: job.tries.for_repeat(&job.wanted),
            tries_away_left: job.tries_away_left,
            to_peek: job.to_peek.clone(),
            short_peeks: job.short_peeks.for_repeat(&job.to_peek),
            until_us: now.mono_us + KEPT_FOR_US,
        };
        self.by_request.insert(hash_for_repeats(&job.command), progress);
        if self.by_request.len() > MOST_KEPT
            && let Some((_, least)) = self.by_request.iter().map(|(&id, it)| (it.count(), id)).min()
        {
            self.by_request.remove(&least);
        }
    }

    /// Gives a job that has just been stamped what an earlier send of it has learned.
    pub fn resume<T>(&mut self, job: &mut Job<T>) {
        if !self.by_request.is_empty()
            && let Some(kept) = self.by_request.remove(&hash_for_repeats(&job.command))
        {
            (job.wanted, job.tries) = (kept.wanted.for_repeat(&job.command), kept.tries);
            (job.to_peek, job.short_peeks) =
                (kept.to_peek.for_repeat(&job.command), kept.short_peeks);
            (job.tries_away_left, job.is_misfit) = (kept.tries_away_left, true);
            job.is_resumed = true;
        }
    }

    pub fn tick(&mut self, now: Now) {
        self.by_request.retain(|_, kept| now.mono_us < kept.until_us);
    }
}
