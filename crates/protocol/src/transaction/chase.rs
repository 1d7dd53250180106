//! Ends a job that spends its whole time on learning what it needs.
//!
//! A large value travels in part, so a script in which each field names the next takes a try for
//! each. A repeat would begin again from nothing, and lock the same keys for as long. So such a job
//! gets a final error just before it would time out.

use onetrip_commands::Reply;

use crate::ids::Now;

/// No try counts for more than this or the median, so that a fault does not make a short chain look
/// long.
const LONGEST_TRY_US: u64 = 1_000_000;
/// Any job may take so many tries, since it takes that many until guesses have had all their room.
const FREE_TRIES: usize = 8;
/// But if so many show that each is slow, the job ends when there is no time for two more.
const FEWEST_TRIES: usize = 5;

/// The tries of one job that have lacked something.
#[derive(Default)]
pub struct Chase {
    /// How long each took, shortest first.
    tries_us: Vec<u64>,
    last_ended_us: Option<u64>,
}

impl Chase {
    /// Notes that one more has ended, of a job that came at `arrived_us`.
    pub fn note_try(&mut self, arrived_us: u64, now: Now) {
        let began_us = self.last_ended_us.replace(now.mono_us).unwrap_or(arrived_us);
        let took_us = now.mono_us.saturating_sub(began_us);
        self.tries_us.insert(self.tries_us.partition_point(|&us| us < took_us), took_us);
    }

    /// The job's answer, if those tries have left under a quarter of its time, or none for three
    /// more. One may be slow, and the refusal must still reach the job's ONCE token.
    pub fn refusal(&self, timeout_us: u64) -> Option<Reply> {
        let tries = self.tries_us.len();
        let median_us = *self.tries_us.get(tries / 2).filter(|_| tries >= FEWEST_TRIES)?;
        let longest_us = median_us.max(LONGEST_TRY_US);
        let spent_us: u64 = self.tries_us.iter().map(|&us| us.min(longest_us)).sum();
        let needed_us = match tries > FREE_TRIES {
            true => (timeout_us / 4).max(3 * spent_us / tries as u64),
            false if median_us > LONGEST_TRY_US * 3 / 4 => 2 * median_us,
            false => return None,
        };
        let is_in_vain = spent_us + needed_us >= timeout_us;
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
    fn slow_tries_count_in_full_unless_they_are_the_exception() {
        for (tries_ms, is_refused) in [([1_500; 5], true), ([200, 4_000, 200, 4_000, 200], false)] {
            let (mut chase, mut now) = (Chase::default(), Now::default());
            for ms in tries_ms {
                now.mono_us += ms * 1000;
                chase.note_try(0, now);
            }
            assert_eq!(chase.refusal(10_000_000).is_some(), is_refused);
        }
    }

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
