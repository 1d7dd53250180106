//! Ends a job that spends its whole time on learning what it needs.
//!
//! A large value travels in part, so a script in which each field names the next takes a try for
//! each. A repeat would begin again from nothing, and lock the same keys for as long. So such a job
//! gets a final error just before it would time out.

use onetrip_commands::Reply;

use crate::ids::Now;

/// No try counts for more than this, so that a fault does not make a short chain look long.
const LONGEST_TRY_US: u64 = 1_000_000;
/// Any job may take so many tries, since it takes that many until guesses have had all their room.
const FREE_TRIES: u32 = 8;

/// The tries of one job that have lacked something.
#[derive(Default)]
pub struct Chase {
    tries: u32,
    spent_us: u64,
    last_ended_us: Option<u64>,
}

impl Chase {
    /// Notes that one more has ended, of a job that came at `arrived_us`.
    pub fn note_try(&mut self, arrived_us: u64, now: Now) {
        let began_us = self.last_ended_us.replace(now.mono_us).unwrap_or(arrived_us);
        self.spent_us += now.mono_us.saturating_sub(began_us).min(LONGEST_TRY_US);
        self.tries += 1;
    }

    /// The job's answer, if those tries have left under a quarter of its time, or none for three
    /// more. One may be slow, and the refusal must still reach the job's ONCE token.
    pub fn refusal(&self, timeout_us: u64) -> Option<Reply> {
        let is_in_vain = self.tries > FREE_TRIES
            && self.spent_us + (timeout_us / 4).max(3 * self.spent_us / u64::from(self.tries))
                >= timeout_us;
        is_in_vain.then(|| {
            Reply::error(
                "ERR this script follows a longer chain of fields in other shards than fits in \
                 request_timeout_ms, and has changed nothing; give its keys one {tag}",
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quick_tries_leave_time_for_a_last_one_that_is_slow() {
        let mut chase = Chase::default();
        let refused_us = (100_000..).step_by(100_000).find(|&mono_us| {
            chase.note_try(0, Now { mono_us, ..Now::default() });
            chase.refusal(10_000_000).is_some()
        });
        assert_eq!(refused_us, Some(7_500_000));
    }
}
