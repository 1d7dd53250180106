//! Tells a thread that is stuck in a job from one that only lacks a core.
//!
//! A spare helps if the thread is blocked, if its job is long, or if another core is idle.
//! Otherwise it would wait for the same cores, and start with cold caches.

use std::time::Duration;

/// Time is counted in these looks, and not by the clock. So a pause of the whole process, or of the
/// thread that looks, is held against nobody.
pub const LOOK_EVERY: Duration = Duration::from_millis(4);
/// A thread is stuck once one job has taken it this long.
const STUCK_AFTER: Duration = Duration::from_millis(50);
/// So many rounds are enough if no other thread is left to read the sockets.
const STUCK_AFTER_ROUNDS: u32 = 6;
/// On one core a busy thread's jobs take tens of milliseconds, and a spare would only slow them.
/// It must still come well before the followers miss this node's pulses.
const STUCK_ON_ONE_CORE_AFTER: Duration = Duration::from_millis(100);
/// A job that has had this much processor time is long, and has not just lost its core.
const LONG_JOB: Duration = Duration::from_millis(5);
/// A spare has a core to run on if so many are idle.
const ROOM_FOR_A_SPARE: f32 = 0.5;

/// What the looks have shown of a thread's present job.
#[derive(Clone, Copy, Default)]
pub struct Sighting {
    /// The thread's count of steps, which is odd during a job.
    steps: u64,
    /// For how long it has been seen in that job.
    pub time: Duration,
    /// Its processor time at the second look, since few jobs last until then.
    ran_before: Duration,
}

impl Sighting {
    pub fn look(&mut self, steps: u64, ran: impl FnOnce() -> Duration) {
        if steps != self.steps || steps.is_multiple_of(2) {
            return *self = Sighting { steps, ..Sighting::default() };
        }
        if self.time.is_zero() {
            self.ran_before = ran();
        }
        self.time += LOOK_EVERY;
    }
}

/// The state of the node at one look.
pub struct Circumstances {
    /// Zero if there are none.
    pub round: Duration,
    /// The least that any seated thread has been seen in its job.
    pub shortest_job: Duration,
    pub has_one_core: bool,
    pub idle_cores: f32,
}

impl Circumstances {
    /// `ask_kernel` gives the thread's processor time, and whether it is runnable.
    pub fn call_for_a_spare(
        &self,
        job: Sighting,
        ask_kernel: impl FnOnce() -> (Duration, bool),
    ) -> bool {
        let is_blocked_or_long = || {
            let (ran, is_runnable) = ask_kernel();
            !is_runnable || ran >= job.ran_before + LONG_JOB
        };
        job.time >= self.patience() && (self.idle_cores >= ROOM_FOR_A_SPARE || is_blocked_or_long())
    }

    fn patience(&self) -> Duration {
        let few_rounds = STUCK_AFTER_ROUNDS * self.round;
        match self.round.is_zero() {
            true => STUCK_AFTER,
            false if self.has_one_core => STUCK_ON_ONE_CORE_AFTER,
            false if self.shortest_job >= few_rounds => few_rounds,
            false => few_rounds.max(STUCK_AFTER),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// At which look a node's only thread is replaced, if it gets this share of a core in its job.
    fn replaced_at(idle_cores: f32, share: f32, is_runnable: bool) -> Option<u32> {
        let (mut job, round) = (Sighting::default(), Duration::from_millis(1));
        (1..100).find(|&look| {
            let ran = (look * LOOK_EVERY).mul_f32(share);
            job.look(1, || ran);
            let node =
                Circumstances { round, shortest_job: job.time, has_one_core: false, idle_cores };
            node.call_for_a_spare(job, || (ran, is_runnable))
        })
    }

    #[test]
    fn a_thread_that_only_waits_for_a_core_is_replaced_only_if_another_is_idle() {
        assert_eq!(replaced_at(0.1, 0.01, true), None);
        assert_eq!(replaced_at(1.0, 0.01, true), Some(3));
    }

    #[test]
    fn a_thread_that_is_blocked_or_has_a_long_job_is_replaced_on_a_full_machine_too() {
        assert_eq!(replaced_at(0.0, 0.0, false), Some(3));
        assert_eq!(replaced_at(0.0, 1.0, true), Some(4));
        assert_eq!(replaced_at(0.0, 0.1, true), Some(15));
    }
}
