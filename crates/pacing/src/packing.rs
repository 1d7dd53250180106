//! Decides which thread of a [crew](crate::Crew) runs which jobs.

use std::time::Duration;

/// A thread's queue grows quickly once it runs for more than this share of its time.
const FULL_SHARE: f32 = 0.84;
/// About this much of a thread goes on waking to cold caches, whichever jobs it has. A plan leaves
/// that out, or jobs that had once been spread would look too large ever to share a thread again.
const WAKING_SHARE: f32 = 0.15;
/// Jobs are spread so that no thread has more than this besides, which leaves room for their ups
/// and downs.
const PLANNED_SHARE: f32 = 0.58;
/// A job that moves leaves its caches behind, so a plan must cut the fullest thread to this part.
const WORTHWHILE_PART: f32 = 0.87;
/// A thread is given up once it has been needless for this long.
const NEEDLESS_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Packing {
    needless_for: Duration,
}

impl Packing {
    /// A thread for each job, if `present` will no longer do. The jobs have taken these `shares` of
    /// a core in the time since the last call, and may have `most_threads`.
    pub fn review(
        &mut self,
        elapsed: Duration,
        shares: &[f32],
        present: &[usize],
        most_threads: usize,
    ) -> Option<Vec<usize>> {
        let loads = by_thread(shares, present);
        let own_part = |(share, &thread): (&f32, &usize)| {
            share * (1.0 - (WAKING_SHARE / loads[thread].1).min(1.0 / 3.0))
        };
        let own = Vec::from_iter(shares.iter().zip(present).map(own_part));
        let most_threads = most_threads.min(shares.len());
        let plan = (1..most_threads)
            .map(|threads| spread(&own, threads))
            .find(|plan| fullest(&own, plan) <= PLANNED_SHARE)
            .unwrap_or_else(|| spread(&own, most_threads));
        let is_relief = fullest(shares, present) > FULL_SHARE
            && fullest(&own, &plan) < fullest(&own, present) * WORTHWHILE_PART;
        let is_smaller = plan.iter().max() < present.iter().max();
        self.needless_for = if is_smaller { self.needless_for + elapsed } else { Duration::ZERO };
        (self.needless_for >= NEEDLESS_FOR || is_relief).then(|| {
            self.needless_for = Duration::ZERO;
            plan
        })
    }
}

/// Gives each job, largest first, to the thread that has least so far.
fn spread(shares: &[f32], threads: usize) -> Vec<usize> {
    let mut jobs = Vec::from_iter(0..shares.len());
    jobs.sort_by(|&one, &other| shares[other].total_cmp(&shares[one]));
    let (mut loads, mut plan) = (vec![0.0_f32; threads], vec![0; shares.len()]);
    for job in jobs {
        let lightest = (0..threads).min_by(|&one, &other| loads[one].total_cmp(&loads[other]));
        plan[job] = lightest.expect("there is a thread");
        loads[plan[job]] += shares[job];
    }
    plan
}

/// The largest load among the threads that have a job to give away.
fn fullest(shares: &[f32], plan: &[usize]) -> f32 {
    let shared = by_thread(shares, plan).into_iter().filter(|&(jobs, _)| jobs > 1);
    shared.map(|(_, load)| load).fold(0.0, f32::max)
}

/// How many jobs each thread has, and their shares together.
pub fn by_thread(shares: &[f32], plan: &[usize]) -> Vec<(usize, f32)> {
    let mut threads = vec![(0, 0.0); shares.len()];
    for (&thread, share) in plan.iter().zip(shares) {
        threads[thread] = (threads[thread].0 + 1, threads[thread].1 + share);
    }
    threads
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The plan at the end of each phase, which is so many tenths of a second with the jobs at
    /// these percentages of a core.
    fn plans_after(phases: &[(u32, [u8; 4])]) -> Vec<Vec<usize>> {
        let (mut packing, mut plan) = (Packing::default(), vec![0; 4]);
        let after = |&(tenths, percent): &(u32, [u8; 4])| {
            let shares = percent.map(|it| f32::from(it) / 100.0);
            for _ in 0..tenths {
                let new = packing.review(Duration::from_millis(100), &shares, &plan, 4);
                new.into_iter().for_each(|new| plan = new);
            }
            plan.clone()
        };
        phases.iter().map(after).collect()
    }

    #[test]
    fn threads_are_added_at_once_and_given_up_slowly() {
        let (light, heavy) = ([10, 10, 10, 10], [40, 30, 20, 10]);
        let plans = plans_after(&[(50, light), (1, heavy), (50, [24; 4]), (5, light), (9, light)]);
        let (one, two) = ([0, 0, 0, 0], [0, 1, 1, 0]);
        assert_eq!(plans, [one, two, two, two, one]);
    }

    #[test]
    fn jobs_that_a_burst_has_spread_share_threads_again() {
        assert_eq!(plans_after(&[(1, [90; 4]), (11, [36; 4])]), [[0, 1, 2, 3], [0, 1, 0, 1]]);
    }

    #[test]
    fn full_threads_keep_their_jobs_while_there_are_no_cores_for_more() {
        let review = |present: [usize; 4], most_threads| {
            Packing::default().review(NEEDLESS_FOR, &[0.5; 4], &present, most_threads)
        };
        assert_eq!(review([0, 0, 0, 0], 2), Some(vec![0, 1, 0, 1]));
        assert_eq!(review([0, 0, 1, 1], 2), None);
        assert_eq!(review([0, 0, 1, 1], 4), Some(vec![0, 1, 2, 3]));
        assert_eq!(review([0, 1, 2, 3], 2), Some(vec![0, 1, 0, 1]));
    }

    #[test]
    fn a_job_that_fills_a_thread_has_it_to_itself() {
        assert_eq!(plans_after(&[(1, [0, 95, 1, 0])]), [[1, 0, 1, 1]]);
    }
}
