//! Attempts whose decision is sent together with their locks, for the leaders to complete among
//! themselves.
//!
//! Invariant: such an attempt ends with the answer to that decision. Its home shard releases the
//! locks after a failure as after a commit, so what they carried must never be used again.

use onetrip_commands::transaction::StepReply;

use super::{Answer, Phase};
use crate::client::Failure;
use crate::ids::ShardId;
use crate::transaction::{Context, Coordinator, Serial};

/// A job that has given way this often takes its steps one by one. They leave claims, so they
/// cannot starve.
const MAX_GIVEN_WAY: u8 = 20;
/// So does one that the leaders have failed this often. One change of leader can fail it twice.
const MAX_UNASSISTED: u8 = 3;
/// A step that waits in the leader is run again whenever one of its keys changes, so it must be
/// cheap.
const MAX_KEYS: usize = 64;

impl<T> Coordinator<T> {
    pub(super) fn may_decide_early(&self, serial: Serial) -> bool {
        let attempt = &self.attempts[&serial];
        let suits = |&job: &_| {
            let job = &self.queue[job];
            job.unassisted < MAX_UNASSISTED
                && job.given_way < MAX_GIVEN_WAY
                && job.command.keys.len() <= MAX_KEYS
        };
        self.settings.leaders_assist
            && !attempt.locks_shards
            && attempt.locked_parts().next().is_some()
            && attempt.jobs.iter().all(suits)
    }

    /// Staging locks the home's keys too, and nothing can follow a staged decision, so it is for
    /// keys that few want.
    pub(super) fn may_stage(&self, serial: Serial) -> bool {
        let attempt = &self.attempts[&serial];
        let is_cool = |key| self.hot_keys.is_cool(key) && self.queue.usage(key).waiting.is_empty();
        self.settings.leaders_stage
            && attempt.is_first_try
            && attempt.jobs.last().is_some_and(|&last| !self.is_followed_in_chain(last))
            && attempt.parts.values().flat_map(|part| &part.keys).all(is_cool)
    }

    /// Has the attempt's jobs, and the rest of their chains, ask the leaders to assist again.
    pub(super) fn trust_leaders_again(&mut self, serial: Serial) {
        let jobs = self.attempts[&serial].jobs.clone();
        self.set_unassisted_in_chains(&jobs, 0);
        jobs.into_iter().for_each(|job| self.queue[job].unassisted = 0);
    }

    /// The home shard hears of the locks from their own shards, so we only note why one failed.
    pub(super) fn handle_early_lock(&mut self, serial: Serial, shard: ShardId, answer: Answer) {
        // A refused lock has left nothing. Releases are never refused, so one for each refused lock
        // would add to an overloaded shard's backlog as fast as callers repeat their commands.
        if matches!(answer, Err(Failure::TryAgain(_))) {
            self.attempt(serial).part(shard).is_touched = false;
        }
        match answer {
            Ok((StepReply::TooLarge, _)) => {
                self.attempts[&serial]
                    .jobs
                    .iter()
                    .for_each(|&job| self.queue[job].unassisted = MAX_UNASSISTED);
            }
            Err(Failure::TryAgain(why) | Failure::Unknown(why)) => {
                self.attempt(serial).lock_failure = Some((shard, why))
            }
            Ok(_) => {}
        }
    }

    /// The decision was answered `reply`, which is no commit.
    pub(super) fn handle_early_failure(
        &mut self,
        cx: &mut Context<T>,
        serial: Serial,
        reply: &StepReply,
    ) {
        let attempt = &self.attempts[&serial];
        assert!(matches!(attempt.phase, Phase::Locking));
        if let Some(failure) = attempt.lock_failure {
            return self.fail_for_shard(cx, serial, failure);
        }
        // It has only followed a part of its chain that stopped short.
        if *reply == StepReply::OutOfOrder && attempt.is_shared() {
            return self.withdraw(cx, serial);
        }
        // A home that hears nothing of a lock suspects a failure, but ours may only have been
        // waiting for its turn. Taking the steps one by one would then hold up everybody else for a
        // second.
        let is_unassisted = *reply == StepReply::Unassisted && !attempt.is_behind_own;
        let jobs = attempt.jobs.clone();
        // They do not say whether that was for its size, a cut link or a change of leader. Its
        // steps one by one find out, and a chain's later attempts would wait as long in vain.
        if is_unassisted && attempt.is_shared() {
            self.set_unassisted_in_chains(&jobs, MAX_UNASSISTED);
            return self.withdraw(cx, serial);
        }
        for job in jobs {
            let job = &mut self.queue[job];
            job.command.keys.iter().for_each(|key| self.hot_keys.note_contention(key));
            *(if is_unassisted { &mut job.unassisted } else { &mut job.given_way }) += 1;
        }
        self.withdraw(cx, serial);
    }
}
