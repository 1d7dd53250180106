//! What becomes of a chain's jobs when an attempt that they share does not run them all.
//!
//! Invariant: such an attempt runs its first jobs and gives the rest back. A job fails only for
//! what it would have met alone: its own keys, its own shard, or the failure of one that it needs.
//!
//! No job is given back for ever. If the attempt shows which job is the cause, that one *goes
//! alone*, as if it were in no chain. If not, the chain sends a quarter as many, and a few all go
//! alone.

use onetrip_commands::Key;
use onetrip_commands::restore::Gate;
use onetrip_commands::transaction::Wanted;

use crate::client::{Completion, Failure};
use crate::ids::Now;
use crate::sabotage::{Break, broken};
use crate::transaction::queue::{Job, JobId};
use crate::transaction::{Context, Coordinator};

/// A job that has lacked data more often goes alone.
const MOST_LACKS: u8 = 3;
/// So few jobs go alone sooner than try yet smaller attempts.
const FEW_JOBS: usize = 8;
/// About what it takes a job to go alone between regions.
const ALONE_US: u64 = 150_000;
const SHORT_REPLIES_BYTES: usize = 64 << 10;
const STOPPED: Failure = Failure::TryAgain("a command that it must follow has failed");

impl<T> Coordinator<T> {
    /// Takes note of a shared attempt that has run so many jobs, and not the `rest`, of which the
    /// first may have been `missing` something.
    pub(in crate::transaction) fn learn_from_stop(
        &mut self,
        ran: usize,
        rest: &[JobId],
        missing: Option<&Wanted>,
    ) {
        let Some(job) = rest.first().and_then(|&id| self.queue.get_mut(id)) else { return };
        let Some(chained) = &mut job.chained else { return };
        let Some(missing) = missing.filter(|it| it.keys_built_by(0).is_empty()) else {
            // It needs what only a plain command can do, or else the step had done enough. The next
            // attempt shows which, since it begins with that job.
            job.is_misfit |= ran == 0;
            let (chain, is_short) = (self.chains.get(chained.chain), ran > 0 && missing.is_none());
            if std::mem::replace(&mut chain.has_stopped_short, is_short) && is_short {
                chain.most_jobs = (ran - ran / 8).max(FEW_JOBS).min(chain.most_jobs);
            }
            return;
        };
        chained.times_lacked = chained.times_lacked.saturating_add(1);
        let (mut is_news, times_lacked) = (false, chained.times_lacked);
        for chain in self.chains_of(rest) {
            let lacked = self.chains.get(chain).lacked.get_or_insert_default();
            is_news |= lacked.add(missing);
            // Hundreds of values would be too large to travel whole.
            lacked.narrow();
        }
        // What was asked for and has not come is too large, by itself or beside the others' values.
        let is_in_vain = ran == 0 && !is_news;
        if is_in_vain || times_lacked > MOST_LACKS {
            self.queue[rest[0]].is_misfit = true;
        }
        if is_in_vain {
            self.set_back(rest);
        }
    }

    /// Takes note of a shared attempt that has come to nothing, and would again with these jobs.
    pub(in crate::transaction) fn set_back(&mut self, jobs: &[JobId]) {
        for chain in self.chains_of(jobs) {
            let is_own = |id: &&JobId| self.queue[**id].chained.is_some_and(|it| it.chain == chain);
            let own = Vec::from_iter(jobs.iter().filter(is_own).copied());
            let window = &mut self.chains.get(chain).window;
            *window = own.len().div_ceil(4).max(FEW_JOBS).min(*window);
            if own.len() <= FEW_JOBS {
                own.into_iter().for_each(|id| self.queue[id].is_misfit = true);
            }
        }
    }

    /// Takes note that these jobs have all run, with so many bytes of replies. If those are few,
    /// whatever set their chains back may be over.
    pub(in crate::transaction) fn lengthen_chains(&mut self, jobs: &[JobId], reply_bytes: usize) {
        for chain in self.chains_of(jobs).into_iter().filter(|_| reply_bytes < SHORT_REPLIES_BYTES)
        {
            let chain = self.chains.get(chain);
            chain.window = chain.window.max(2 * jobs.len());
        }
    }

    /// Has a chain whose reads were too large together find out how many fit.
    pub(in crate::transaction) fn resize_reads(&mut self, jobs: &[JobId]) {
        self.read_sizes.start_again(self.queue[jobs[0]].stream);
    }

    /// Has a chain's next jobs go alone if they are few, and have waited to share an attempt for as
    /// long as that would have taken. Says whether it has.
    pub(super) fn stops_waiting_to_share(&mut self, now: Now, jobs: &[JobId]) -> bool {
        let chain = self.queue[jobs[0]].chained.expect("it is in a chain").chain;
        let since_us = *self.chains.get(chain).stalled_since_us.get_or_insert(now.mono_us);
        let stops =
            jobs.len() <= FEW_JOBS && now.mono_us >= since_us + jobs.len() as u64 * ALONE_US;
        if stops {
            self.set_back(jobs);
        }
        stops
    }

    /// A shared attempt has met something that a plain command on the key would wait for. In each
    /// chain the first job on the key does so, and the others then find the way free.
    pub(in crate::transaction) fn note_obstacle(&mut self, key: &Key) {
        let mut jobs = self.started_in_chains(|job| job.command.keys.binary_search(key).is_ok());
        jobs.dedup_by_key(|(chain, _)| *chain);
        jobs.into_iter().for_each(|(_, id)| self.queue[id].is_misfit = true);
    }

    /// A shard has refused a shared attempt for the sake of some jobs, which it would refuse alone.
    /// It may have told us so only after the attempt had ended.
    pub(in crate::transaction) fn note_refusal(
        &mut self,
        is_cause: impl Fn(&Job<T>) -> bool,
        why: &'static str,
    ) {
        for (chain, id) in self.started_in_chains(is_cause) {
            self.chains.get(chain).stopped.insert(id, Failure::TryAgain(why));
            self.chains.woken.insert(chain);
        }
    }

    /// The chains and jobs, in order.
    fn started_in_chains(&self, is_meant: impl Fn(&Job<T>) -> bool) -> Vec<(JobId, JobId)> {
        let jobs = self.chains.by_first_job.keys().flat_map(|&chain| {
            let jobs = self.queue.in_chain(chain, chain);
            jobs.filter(|(_, job)| job.has_started && is_meant(job)).map(move |it| (chain, it.0))
        });
        jobs.collect()
    }

    /// Has all the jobs that are in chains with these take their steps one by one, or again not.
    pub(in crate::transaction) fn set_unassisted_in_chains(&mut self, jobs: &[JobId], times: u8) {
        for chain in self.chains_of(jobs) {
            let ids = Vec::from_iter(self.queue.in_chain(chain, chain).map(|it| it.0));
            ids.into_iter().for_each(|id| self.queue[id].unassisted = times);
        }
    }

    /// Stops the jobs that depend on one that has ended, if that has failed.
    pub(super) fn stop_dependents(
        &mut self,
        chain: JobId,
        id: JobId,
        result: &Result<Completion, Failure>,
    ) {
        let has_run = |done: &Completion| done.reply != Gate::refusal();
        if !self.has_dependent(id)
            || result.as_ref().is_ok_and(has_run)
            || broken(Break::ChainGoesOnAfterFailure)
        {
            return;
        }
        for next in id + 1.. {
            let chained = self.queue.get(next).and_then(|job| job.chained);
            if !chained.is_some_and(|it| it.chain == chain && it.is_dependent)
                || self.is_stopped(next)
            {
                return;
            }
            self.chains.get(chain).stopped.insert(next, STOPPED);
        }
    }

    /// Fails the chain's stopped jobs that are known not to have run.
    pub(super) fn fail_stopped(&mut self, cx: &mut Context<T>, chain: JobId) {
        let mut from = chain;
        while let Some(state) = self.chains.by_first_job.get(&chain)
            && let Some((&id, &failure)) = state.stopped.range(from..).next()
        {
            if self.queue[id].attempt.is_none() && !self.queue[id].is_refused {
                self.finish(cx, id, Err(failure));
            }
            from = id + 1;
        }
    }

    /// Whether the job waits for one of its chain that goes alone, which may take long.
    pub(in crate::transaction) fn is_behind_lone_job(&self, id: JobId) -> bool {
        let Some(chained) = self.queue[id].chained else { return false };
        let first = self.queue.in_chain(chained.chain, chained.chain).next();
        self.chains.waits_for_plain(Some(chained))
            || first.is_some_and(|(first, job)| first != id && job.is_misfit)
    }
}
