//! What an attempt does when it is blocked, or is too large: wait, start again, or give up.

use std::collections::BTreeSet;

use onetrip_commands::transaction::{self, AttemptId, Wanted};
use onetrip_commands::{Reply, limits};

use super::{Attempt, Phase};
use crate::client::{Completion, Failure, Path};
use crate::ids::ShardId;
use crate::transaction::queue::JobId;
use crate::transaction::{Context, Coordinator, Purpose, Serial};

/// A step that was blocked again sooner than this is repeated at the next tick instead of at once.
const QUICK_REPLY_US: u64 = 20_000;
/// A blocked attempt starts again at this age, before a lock resolver takes it for abandoned.
const RENEW_AFTER_US: u64 = 1_500_000;
/// How long an attempt may sit on its locks for the sake of an earlier job in its stream. That job
/// may itself be waiting, by way of other clients, for those very locks. It is three times what
/// they took to get, and at most this.
const READY_TIMEOUT_US: u64 = 500_000;
/// A flush that has given way rests for as long as it has been trying, but for this at most, which
/// its hold on pushes outlasts. The waiters' tries may need several shards at once.
const LONGEST_REST_US: u64 = 800_000;
/// Wrong guesses must not bring a script near its limit on built keys.
const KEYS_WITH_GUESSES: usize = limits::KEYS_WITH_BUILT / 4;

impl Attempt {
    fn ready_timeout_us(&self, ready_us: u64) -> u64 {
        let has_locks = self.locked_parts().next().is_some();
        if has_locks {
            READY_TIMEOUT_US.min(3 * (ready_us - self.began_us))
        } else {
            READY_TIMEOUT_US
        }
    }
}

impl<T> Coordinator<T> {
    /// Marks the attempts, and all that are conditional on them, as certain to fail.
    pub(super) fn doom(&mut self, mut serials: Vec<Serial>) {
        while let Some(serial) = serials.pop() {
            if let Some(Attempt { phase: Phase::Deciding { dependents, is_doomed }, .. }) =
                self.attempts.get_mut(&serial)
            {
                *is_doomed = true;
                serials.append(dependents);
            }
        }
    }

    pub(super) fn handle_blocked(
        &mut self,
        cx: &mut Context<T>,
        serial: Serial,
        shard: ShardId,
        rival: AttemptId,
    ) {
        let part = self.attempt(serial).part(shard);
        part.times_blocked += 1;
        if part.times_blocked > 1 && cx.now.mono_us < part.sent_us + QUICK_REPLY_US {
            part.paused_by = Some(rival);
        } else {
            self.retry(cx, serial, shard, &rival);
        }
    }

    /// Most locks are gone within a round trip, so even a younger attempt asks once more before
    /// giving way.
    fn retry(&mut self, cx: &mut Context<T>, serial: Serial, shard: ShardId, rival: &AttemptId) {
        let is_abandoned = self.has_abandoned_job(serial);
        let attempt = self.attempt(serial);
        let gives_way = attempt.part(shard).times_blocked > 1 && rival.is_older_than(&attempt.id);
        if gives_way || is_abandoned || cx.now.mono_us >= attempt.began_us + RENEW_AFTER_US {
            // The leaders may have failed it only because one of them was replaced. These steps
            // queue nowhere, and every job that shared an attempt with it would take them too.
            self.trust_leaders_again(serial);
            self.withdraw(cx, serial);
        } else if !attempt.locks(shard) {
            self.proceed_if_locked(cx, serial);
        } else {
            attempt.send_lock(cx, serial, shard);
        }
    }

    /// A step has met a flush, a recovery, or a value that only its own leader's date keeps alive.
    /// Any of those may last, so jobs that came back quickly start again only at the next tick.
    pub(super) fn handle_gave_way(&mut self, cx: &mut Context<T>, serial: Serial) {
        let attempt = self.attempt(serial);
        let pauses = !attempt.is_first_try && cx.now.mono_us < attempt.began_us + QUICK_REPLY_US;
        let (locks_shards, jobs) = (attempt.locks_shards, self.release(cx, serial));
        for &id in jobs.iter().filter(|_| locks_shards) {
            let (job, now_us) = (&mut self.queue[id], cx.now.mono_us);
            job.rests_until_us = now_us + LONGEST_REST_US.min(now_us - job.arrived_us);
        }
        self.requeue(cx, &jobs);
        if pauses {
            jobs.iter().for_each(|job| _ = self.woken.remove(job));
        }
    }

    /// The decision was refused because one that it follows had not committed. That one may be
    /// blocked by an older attempt, which in turn wants this one's locks. This one never meets that
    /// rival, and never waits long enough to time out, so to avoid a deadlock it too asks only once
    /// more.
    pub(super) fn handle_out_of_order(&mut self, cx: &mut Context<T>, serial: Serial) {
        let attempt = self.attempt(serial);
        let is_repeat = std::mem::replace(&mut attempt.was_out_of_order, true);
        let gives_way = is_repeat && attempt.locked_parts().next().is_some();
        if gives_way || self.has_abandoned_job(serial) {
            self.withdraw(cx, serial);
        } else {
            self.proceed_if_locked(cx, serial);
        }
    }

    pub(in crate::transaction) fn tick_attempts(&mut self, cx: &mut Context<T>) {
        self.leave_silent_shards(cx);
        let (mut paused, mut timed_out, mut refused) = (Vec::new(), Vec::new(), Vec::new());
        for (&serial, attempt) in &mut self.attempts {
            refused.extend(attempt.held_refusal.take().map(|refusal| (serial, refusal)));
            match attempt.phase {
                Phase::Ready { since_us }
                    if cx.now.mono_us >= since_us + attempt.ready_timeout_us(since_us) =>
                {
                    timed_out.push(serial)
                }
                Phase::Ready { .. } => self.woken.extend(attempt.jobs.first()),
                _ => {}
            }
            let parts = attempt.parts.iter_mut();
            paused.extend(
                parts.filter_map(|(&shard, part)| Some((serial, shard, part.paused_by.take()?))),
            );
        }
        for (serial, refusal) in refused {
            self.handle_decision(cx, serial, Err(refusal));
        }
        timed_out.into_iter().for_each(|serial| self.withdraw(cx, serial));
        for (serial, shard, rival) in paused {
            if self.attempts.contains_key(&serial) {
                self.retry(cx, serial, shard, &rival);
            }
        }
    }

    pub(super) fn has_abandoned_job(&self, serial: Serial) -> bool {
        self.attempts[&serial].jobs.iter().any(|&job| self.queue[job].token.is_none())
    }

    /// Adds what a job turned out to need to what its locks will carry. True if another try could
    /// get further.
    pub(super) fn widen(&mut self, cx: &mut Context<T>, id: JobId, missing: &Wanted) -> bool {
        let job = &mut self.queue[id];
        job.is_misfit = true;
        // What it lacked away from its usual home is no reason to refuse it.
        if job.stubborn_key().is_some() {
            job.tries_away_left = if job.wanted.add(missing) { job.tries_away_left - 1 } else { 0 };
            return true;
        }
        if !job.tries.widen(&mut job.wanted, missing) {
            return job.survey.give_up() || job.start_afresh();
        }
        self.survey(cx, id, |job| &job.wanted);
        true
    }

    /// Gives these jobs the keys that their scripts were seen to build. False if there are none.
    pub(super) fn learn_built_keys(&mut self, jobs: &[JobId], missing: &Wanted) -> bool {
        let mut has_learned = false;
        for (position, &id) in jobs.iter().enumerate() {
            let job = &self.queue[id];
            let mut keys = missing.keys_built_by(position);
            has_learned |= !keys.is_empty();
            if job.command.keys.len() + keys.len() <= KEYS_WITH_GUESSES {
                keys.extend(job.built_keys.iter().cloned());
                self.queue.set_built_keys(id, keys);
            }
        }
        has_learned
    }

    pub(super) fn split_or_refuse(&mut self, cx: &mut Context<T>, serial: Serial) {
        let (is_shared, jobs) = (self.attempts[&serial].is_shared(), self.release(cx, serial));
        if is_shared {
            self.set_back(&jobs);
            return self.requeue(cx, &jobs);
        }
        if let [job] = jobs[..] {
            if self.queue[job].stubborn_key().is_some() {
                // It was only the size that kept the leaders from assisting.
                (self.queue[job].tries_away_left, self.queue[job].unassisted) = (0, 0);
            } else if !self.queue[job].survey.give_up()
                && !self.queue[job].wanted.narrow()
                && !self.queue[job].start_afresh()
            {
                return self.refuse(cx, job, &transaction::too_large());
            }
        }
        jobs.iter().for_each(|&job| self.queue[job].is_misfit = true);
        self.requeue(cx, &jobs);
    }

    /// Ends a waiting job that cannot be brought to run.
    ///
    /// One with a ONCE token may have run under another send, so its token decides the answer. The
    /// job keeps its place meanwhile, so that what its stream sends next sees whatever that answer
    /// tells of.
    pub(in crate::transaction) fn refuse(&mut self, cx: &mut Context<T>, id: JobId, error: &Reply) {
        // The guesses may be what made it too large.
        if !self.queue[id].built_keys.is_empty() {
            self.queue.set_built_keys(id, BTreeSet::new());
            return self.requeue(cx, &[id]);
        }
        let job = &mut self.queue[id];
        match job.command.refused_with(error).filter(|_| job.token.is_some()) {
            Some(command) => {
                job.is_refused = true;
                cx.send(Purpose::Refusal(id), command.keys[0].shard(self.shards), command);
            }
            None => {
                self.finish(cx, id, Ok(Completion { reply: error.encode(), path: Path::Ordered }))
            }
        }
    }

    /// Gives up the attempt, which must not be deciding. Its jobs will start again.
    pub(in crate::transaction) fn withdraw(&mut self, cx: &mut Context<T>, serial: Serial) {
        let jobs = self.release(cx, serial);
        self.requeue(cx, &jobs);
    }

    /// A job whose caller has stopped waiting is dropped, now that it is known not to have run.
    pub(super) fn requeue(&mut self, cx: &mut Context<T>, jobs: &[JobId]) {
        for &id in jobs {
            if self.queue[id].token.is_none() {
                self.finish(cx, id, Err(Failure::TryAgain("nobody is waiting for it")));
            } else {
                self.queue.wake_neighbours(id, &mut self.woken);
                self.woken.insert(id);
            }
        }
    }

    /// Ends an attempt that has not committed and never will.
    pub(super) fn release(&mut self, cx: &mut Context<T>, serial: Serial) -> Vec<JobId> {
        let attempt = self.dissolve(serial);
        assert!(!attempt.is_deciding(), "locks are kept until the decision is known");
        let touched = attempt.parts.into_iter().filter(|(_, part)| part.is_touched);
        self.cleanup.cancel(cx, attempt.id, touched.map(|(shard, part)| (shard, part.keys)));
        attempt.jobs
    }

    /// Removes the attempt without releasing its locks, and leaves its jobs waiting.
    pub(super) fn dissolve(&mut self, serial: Serial) -> Attempt {
        let attempt = self.attempts.remove(&serial).expect("the attempt is under way");
        attempt
            .locked_parts()
            .flat_map(|(_, part)| &part.keys)
            .for_each(|key| self.queue.lockers(key).retain(|locker| *locker != serial));
        attempt.jobs.iter().for_each(|&job| self.queue.assign(job, None));
        self.drop_reads_behind(&attempt);
        attempt
    }
}
