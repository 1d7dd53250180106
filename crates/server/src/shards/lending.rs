//! Decides when a thread's second worker should have a [thread of its own](super::threads).
//!
//! It goes by the time that the workers run on a core. A thread that only waits for one would gain
//! nothing from a second thread beside it.

use std::time::Duration;

/// Workers report at every tick, so this is long enough for a few reports.
const REVIEW_EVERY: Duration = Duration::from_millis(200);
/// A thread's queue grows quickly once it runs for more than this share of its time.
const FULL_SHARE: f32 = 0.625;
/// Lending is worth it only if each of the two workers takes at least this share.
const WORTHWHILE_SHARE: f32 = 0.2;
/// A worker is taken back once the shares have stayed below this part of those two limits,
const RELIEVED_BELOW: f32 = 0.75;
/// for this long.
const RELIEVED_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Lending {
    /// The time of the last review, and each worker's total running time by then.
    reviewed: (Duration, [Duration; 2]),
    lent_until: Duration,
}

impl Lending {
    /// Whether the second worker should be lent out. `running` gives each worker's total so far.
    pub fn review(&mut self, now: Duration, running: impl FnOnce() -> [Duration; 2]) -> bool {
        let (then, before) = self.reviewed;
        if now >= then + REVIEW_EVERY {
            self.reviewed = (now, running());
            let [first, second] =
                [0, 1].map(|it| (self.reviewed.1[it] - before[it]).div_duration_f32(now - then));
            let scale = if then < self.lent_until { RELIEVED_BELOW } else { 1.0 };
            if first + second > FULL_SHARE * scale && first.min(second) > WORTHWHILE_SHARE * scale {
                self.lent_until = now + RELIEVED_FOR;
            }
        }
        self.reviewed.0 < self.lent_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the worker is lent at the end of each phase, which is some seconds with the two
    /// workers at these percentages of a core.
    fn lent_after(phases: &[(u32, [u32; 2])]) -> Vec<bool> {
        let step = Duration::from_millis(50);
        let (mut lending, mut now, mut running) = <(Lending, Duration, [Duration; 2])>::default();
        let is_lent_after = |&(seconds, percent): &(u32, [u32; 2])| {
            let reviews = (0..20 * seconds).map(|_| {
                now += step;
                running = [0, 1].map(|it| running[it] + step * percent[it] / 100);
                lending.review(now, || running)
            });
            reviews.reduce(|_, is_lent| is_lent).unwrap()
        };
        phases.iter().map(is_lent_after).collect()
    }

    #[test]
    fn a_second_leader_gets_a_thread_until_it_has_been_handed_back() {
        let phases = [(5, [40, 7]), (1, [40, 55]), (30, [28, 28]), (2, [40, 7]), (2, [40, 7])];
        assert_eq!(lent_after(&phases), [false, true, true, true, false]);
    }

    #[test]
    fn one_busy_worker_or_two_light_ones_stay_together() {
        assert_eq!(lent_after(&[(5, [90, 7]), (5, [28, 28])]), [false, false]);
    }
}
