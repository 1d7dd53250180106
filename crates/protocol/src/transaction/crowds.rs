//! Gathers jobs that have waited long for keys that are fought over into one attempt.
//!
//! When hundreds of jobs want a few dozen keys, an attempt that ends frees only two or three, and
//! the few jobs that want just those start the next one. So attempts stay small, each takes a turn
//! in the leaders, and the queue grows until its jobs time out. Their repeats join its back. So a
//! job that has waited long lets the attempts around it end, and then the oldest takes all along.

use std::collections::BTreeSet;

use onetrip_commands::Key;

use super::Coordinator;
use super::queue::JobId;
use super::schedule::{BATCH_JOBS, CROWD_KEYS};
use crate::ids::Now;

/// A job that has waited this long has missed a turn.
const OLD_AFTER_US: u64 = 500_000;
/// While fewer have, the turns keep up. Waiting for one another then only costs time, and most
/// while leaders change, since a large attempt needs every shard.
const FEWEST_OLD: usize = 12;
/// It waits no longer than this for its crowd, some of which may be stuck for another reason.
const LONGEST_HOLD_US: u64 = 3_000_000;

impl<T> Coordinator<T> {
    /// The jobs that should go with this one, which could start now. `None` if it should wait.
    pub(super) fn crowd_to_take(&mut self, now: Now, id: JobId) -> Option<BTreeSet<JobId>> {
        let are_many = self.queue.nth_oldest(FEWEST_OLD - 1).is_some_and(|id| self.is_old(now, id));
        // Each lock makes more reads without locks fail, so those that have failed take few turns.
        if !are_many && self.queue[id].failed_reads == 0 {
            return Some(BTreeSet::new());
        }
        let (crowd, is_ready) = self.crowd_of(now, id);
        let since_us = *self.queue[id].held_since_us.get_or_insert(now.mono_us);
        (is_ready || now.mono_us >= since_us + LONGEST_HOLD_US).then_some(crowd)
    }

    /// The contended key whose shard should decide for job `first` and its crowd, unless that job
    /// has a better reason for a home. All clients choose the lowest shard, so that none locks the
    /// keys on which another is about to decide.
    pub(super) fn home_of_crowd(&self, first: JobId, crowd: &BTreeSet<JobId>) -> Option<Key> {
        let job = &self.queue[first];
        if crowd.is_empty()
            || job.is_misfit
            || job.command.keys.len() > CROWD_KEYS
            || self.hot_keys.is_hot(self.hot_keys.hottest(&job.command.keys))
        {
            return None;
        }
        let keys = crowd.iter().chain([&first]).flat_map(|&id| &self.queue[id].command.keys);
        // A shard that has yet to answer may be silent, and would then keep all of them waiting.
        let answers = |key: &Key| !self.unanswered_since_us.contains_key(&key.shard(self.shards));
        let shared = keys.filter(|key| self.hot_keys.is_often_contended(key) && answers(key));
        shared.min_by_key(|key| key.shard(self.shards)).cloned()
    }

    fn is_old(&self, now: Now, id: JobId) -> bool {
        now.mono_us >= self.queue[id].born.mono_us + OLD_AFTER_US
    }

    /// The old jobs that are tied to this one by contended keys, and whether it is the oldest of
    /// them and all their keys are free.
    fn crowd_of(&self, now: Now, first: JobId) -> (BTreeSet<JobId>, bool) {
        let is_old = |&id: &JobId| self.is_old(now, id);
        let (mut crowd, mut seen) = (BTreeSet::new(), BTreeSet::new());
        let mut next = BTreeSet::from_iter(Some(first).filter(is_old));
        while crowd.len() < BATCH_JOBS
            && let Some(id) = next.pop_first()
        {
            for key in self.queue[id].command.keys.iter().filter(|&key| seen.insert(key)) {
                let usage = self.queue.usage(key);
                if id < first || id > first && !usage.lockers.is_empty() {
                    return (crowd, false);
                }
                if self.hot_keys.is_contended(key) {
                    let waiting = usage
                        .waiting
                        .iter()
                        .copied()
                        .filter(|&it| !self.stands_aside(it))
                        .take(BATCH_JOBS)
                        .take_while(is_old);
                    next.extend(
                        waiting
                            .filter(|other| ![id, first].contains(other) && !crowd.contains(other)),
                    );
                }
            }
            crowd.extend(Some(id).filter(|&id| id > first));
        }
        (crowd, true)
    }
}

#[cfg(test)]
mod tests {
    use onetrip_commands::{Command, Moment};

    use super::*;

    #[test]
    fn old_jobs_wait_for_one_another_only_if_they_are_many() {
        let mut coordinator = Coordinator::new(Default::default(), 8, Default::default());
        coordinator.hot_keys.note(&Key::user(b"a"));
        coordinator.hot_keys.note_contention(&Key::user(b"a"));
        let later = Now { mono_us: OLD_AFTER_US, ..Now::default() };
        for count in 1..=2 * FEWEST_OLD {
            let command =
                Command::parse(&["DEL", "a", &count.to_string()], Moment::default()).unwrap();
            let id = coordinator.queue.push(Now::default(), None, count as u64, command, ());
            assert_eq!(coordinator.crowd_to_take(later, id).is_none(), count >= FEWEST_OLD);
        }
    }
}
