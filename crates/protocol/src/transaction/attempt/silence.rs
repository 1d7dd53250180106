//! Keeps the jobs that need a silent shard from holding up those that do not.
//!
//! An attempt that waits for a lock from such a shard would keep its other jobs, and this client's
//! turn at its other keys, until it timed out. So it ends if that costs anybody else. The jobs that
//! need the shard then *stand aside* until it answers anything, as it will that attempt's release.

use super::{Attempt, Phase};
use crate::ids::{Now, ShardId};
use crate::transaction::queue::JobId;
use crate::transaction::{Context, Coordinator, Serial};

/// A lock waits in a queue for a second at most, so a working shard seldom takes this long.
const SILENT_AFTER_US: u64 = 1_500_000;
/// A job waits for a silent shard for as long as a change of leader may take.
const ASIDE_FOR_US: u64 = 5_000_000;

impl<T> Coordinator<T> {
    /// Ends the attempts that hold others up by waiting for a silent shard.
    pub(super) fn leave_silent_shards(&mut self, cx: &mut Context<T>) {
        let is_long = |since_us: u64| cx.now.mono_us >= since_us + SILENT_AFTER_US;
        let silent = self.unanswered_since_us.iter().filter(|(_, since_us)| is_long(**since_us));
        self.silent_shards = silent.map(|(&shard, _)| shard).collect();
        let locking = self.attempts.iter().filter(|(_, it)| matches!(it.phase, Phase::Locking));
        // A chain's reads would all time out, though few need the leader that was to run them.
        let is_stuck = |it: &Attempt| {
            matches!(it.phase, Phase::Reading(_))
                && self.silent_shards.contains(&it.home)
                && self.queue[it.jobs[0]].chained.is_some()
        };
        let stuck = self.attempts.iter().filter(|it| is_stuck(it.1)).map(|it| *it.0);
        let waits = locking.filter_map(|(&serial, attempt)| {
            let mut awaited = attempt.locked_parts().filter(|(_, part)| part.carried.is_none());
            let (shard, _) = awaited.find(|(shard, _)| self.silent_shards.contains(shard))?;
            self.holds_up_others(serial, shard).then_some(serial)
        });
        for serial in Vec::from_iter(waits.chain(stuck)) {
            // Reads end with those that they follow.
            if !self.attempts.contains_key(&serial) {
                continue;
            }
            // It was that shard's leader which could not assist.
            self.trust_leaders_again(serial);
            self.withdraw(cx, serial);
        }
    }

    fn holds_up_others(&self, serial: Serial, shard: ShardId) -> bool {
        let attempt = &self.attempts[&serial];
        let keys = attempt.parts.values().flat_map(|part| &part.keys);
        let waiting = keys.flat_map(|key| &self.queue.usage(key).waiting);
        attempt.jobs.iter().chain(waiting).any(|&job| !self.needs(job, shard))
    }

    /// Whether a shard that the job needs has been silent for too long since the job came.
    pub(in crate::transaction) fn has_stood_aside_in_vain(&self, now: Now, id: JobId) -> bool {
        let needed = self.silent_shards.iter().filter(|&&shard| self.needs(id, shard));
        let since_us = needed.map(|shard| self.unanswered_since_us[shard]).min();
        since_us.is_some_and(|us| now.mono_us >= us.max(self.queue[id].arrived_us) + ASIDE_FOR_US)
    }

    pub(in crate::transaction) fn needs_silent_shard(&self, id: JobId) -> bool {
        self.silent_shards.iter().any(|&shard| self.needs(id, shard))
    }

    /// Whether the job has a key in that shard.
    pub(super) fn needs(&self, id: JobId, shard: ShardId) -> bool {
        self.queue[id].command.keys.iter().any(|key| key.shard(self.shards) == shard)
    }

    /// Whether the job shares a key with another, and needs a silent shard or is behind a job that
    /// goes alone. It then joins no attempt, and keeps no other job waiting.
    pub(in crate::transaction) fn stands_aside(&self, id: JobId) -> bool {
        (self.needs_silent_shard(id) || self.is_behind_lone_job(id))
            && self.queue[id].command.keys.iter().any(|key| self.queue.usage(key).jobs > 1)
    }
}
