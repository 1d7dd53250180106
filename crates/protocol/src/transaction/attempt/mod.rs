//! One attempt at a batch of jobs: lock, then decide.
//!
//! An attempt has an id of its own, which its locks carry and under which its decision is recorded.
//! One that fails is never resumed. Its locks are released, and its jobs go back to the queue for a
//! new attempt. This file takes the steps one by one; [`early`] and [`staged`] are the shortcuts
//! that are tried first.

mod early;
mod life;
mod reading;
mod retrying;
mod silence;
mod staged;

use std::collections::BTreeMap;

use onetrip_commands::limits::TRANSACTION_BYTES;
use onetrip_commands::restore::RESTORING;
use onetrip_commands::transaction::{
    self, AttemptId, Carried, Commit, ShardLock, Step, StepReply, Wanted,
};
use onetrip_commands::{Key, late};

use self::reading::Reading;
use self::staged::{LockEnd, Staged};
use super::queue::{Job, JobId};
use super::{Context, Coordinator, Purpose, Serial};
use crate::client::{Completion, FIRST_READERS_STREAM, Failure, Path, is_readers};
use crate::deadline::NEVER_US;
use crate::ids::{Now, ShardId};
use crate::sabotage::{Break, broken};

/// An attempt that is under way.
pub struct Attempt {
    id: AttemptId,
    /// The shard that decides.
    pub home: ShardId,
    /// Its jobs lock whole shards. It locks its home too, so that all shards wait out their other
    /// locks at the same time, and its decision waits for nothing.
    locks_shards: bool,
    /// A leader refuses other locks while a flush's lock waits, so that has a deadline.
    lock_deadline_us: u64,
    /// In the order in which they run.
    pub jobs: Vec<JobId>,
    /// The [stream](Coordinator::stream_for) of its steps.
    stream: u64,
    /// The parts of the locked values that the jobs are expected to read.
    pub wanted: Wanted,
    /// By shard, the home included.
    parts: BTreeMap<ShardId, Part>,
    phase: Phase,
    /// Whether to ask the other shards if they have a better home.
    doubts_home: bool,
    began_us: u64,
    /// Whether its decision has been refused because one that it followed had not committed.
    was_out_of_order: bool,
    /// Its decision was sent [with its locks](early).
    is_early: bool,
    /// None of its jobs has been tried before.
    pub is_first_try: bool,
    /// One of its locks follows another attempt's of this client, so the leader will not see it
    /// until that one has been granted or refused.
    pub is_behind_own: bool,
    /// Its leaders may [stage](staged) the decision.
    pub may_stage: bool,
    /// What they answered, if they did.
    staged: Option<Staged>,
    /// Where and why an early lock could not be sent, or went unanswered.
    lock_failure: Option<(ShardId, &'static str)>,
    /// The refusal of its early decision, if that is to be acted on at the next tick.
    held_refusal: Option<Failure>,
}

/// An attempt's keys in one shard, and how far locking them has got.
#[derive(Default)]
struct Part {
    keys: Vec<Key>,
    /// What to read of them, if that is known apart from the other shards' keys.
    wanted: Option<Wanted>,
    /// Their values, once they are locked.
    carried: Option<Vec<Carried>>,
    /// The answer to an early lock, once it has come.
    end: Option<LockEnd>,
    /// The earliest stamp of the jobs whose tokens are among the keys.
    stamp_ms: Option<u64>,
    /// Whether a step may have left locks or claims there.
    is_touched: bool,
    sent_us: u64,
    times_blocked: u32,
    /// Who blocked the last step, if that is to be acted on at the next tick.
    paused_by: Option<AttemptId>,
}

enum Phase {
    /// It only [reads](reading), and takes no locks.
    Reading(Box<Reading>),
    /// A lock is outstanding, or a blocked step is paused.
    Locking,
    /// It has its locks, and waits until the decisions that it must follow have been sent.
    Ready { since_us: u64 },
    /// Invariant: in this phase alone it may commit, so nothing is released until the answer comes.
    Deciding {
        /// The attempts whose decisions were made conditional on this one.
        dependents: Vec<Serial>,
        /// One that it follows has failed, so it will too. Nothing more should follow it.
        is_doomed: bool,
    },
}

type Answer = Result<(StepReply, Path), Failure>;

impl Attempt {
    pub fn new(
        id: AttemptId,
        home: ShardId,
        wanted: Wanted,
        is_home_hot: bool,
        now: Now,
    ) -> Attempt {
        Attempt {
            id,
            home,
            locks_shards: false,
            lock_deadline_us: NEVER_US,
            jobs: Vec::new(),
            stream: 0,
            wanted,
            // The job that has the home's key may be left out of a crowd.
            parts: BTreeMap::from([(home, Part::default())]),
            phase: Phase::Locking,
            doubts_home: !is_home_hot,
            began_us: now.mono_us,
            was_out_of_order: false,
            is_early: false,
            is_first_try: true,
            is_behind_own: false,
            may_stage: false,
            staged: None,
            lock_failure: None,
            held_refusal: None,
        }
    }

    pub fn add_key(&mut self, shard: ShardId, key: Key) {
        self.parts.entry(shard).or_default().keys.push(key);
    }

    /// Has that shard's lock read this too, and none of [`Attempt::wanted`]. The fields that
    /// thousands of jobs name would be too many to look up in each hash.
    pub fn want_in(&mut self, shard: ShardId, more: &Wanted) {
        match &mut self.parts.entry(shard).or_default().wanted {
            Some(wanted) => _ = wanted.add(more),
            none => *none = Some(more.clone()),
        }
    }

    /// Has each lock read this too, as far as it concerns that lock's keys.
    pub fn want_in_each(&mut self, more: &Wanted) {
        for Part { keys, wanted, .. } in self.parts.values_mut() {
            wanted.iter_mut().for_each(|wanted| _ = wanted.add(&more.of_keys(keys)));
        }
    }

    /// The tag that names its home, if a decision there may be sent behind its own.
    pub fn tag_to_follow(&self) -> Option<&[u8]> {
        let is_open = matches!(self.phase, Phase::Deciding { is_doomed: false, .. });
        (is_open && !self.may_stage).then(|| self.id.key().tag())
    }

    /// Whether it is the simplest kind of trade, and has met no trouble yet.
    pub fn is_simple(&self) -> bool {
        self.is_first_try && self.is_early && self.parts.len() == 2
    }

    /// Whether its jobs are together only since they are in [chains](super::chain).
    fn is_shared(&self) -> bool {
        self.id.is_for_pipelines()
    }

    pub fn is_deciding(&self) -> bool {
        matches!(self.phase, Phase::Deciding { .. })
    }

    fn part(&mut self, shard: ShardId) -> &mut Part {
        self.parts.get_mut(&shard).expect("steps go only to the attempt's shards")
    }

    fn locks(&self, shard: ShardId) -> bool {
        shard != self.home || self.locks_shards
    }

    /// Whether the step that it has under way in that shard is its decision.
    fn is_decision_in(&self, shard: ShardId) -> bool {
        shard == self.home && (!self.locks(shard) || self.is_deciding())
    }

    fn locked_parts(&self) -> impl Iterator<Item = (ShardId, &Part)> {
        self.parts
            .iter()
            .filter(|(shard, _)| self.locks(**shard))
            .map(|(&shard, part)| (shard, part))
    }

    fn awaits_early_lock(&self) -> bool {
        self.is_early && self.locked_parts().any(|(_, part)| part.end.is_none())
    }

    fn carried(&self) -> impl Iterator<Item = &Carried> {
        self.parts.values().flat_map(|part| part.carried.iter().flatten())
    }

    fn purpose(&self, serial: Serial) -> Purpose {
        if self.is_shared() { Purpose::Chain(serial) } else { Purpose::Attempt(serial) }
    }

    fn send_lock<T>(&mut self, cx: &mut Context<T>, serial: Serial, shard: ShardId) {
        let Part { keys, wanted, .. } = &self.parts[&shard];
        let step = Step::Lock {
            id: self.id.clone(),
            is_early: self.is_early,
            may_offer: self.may_stage,
            wanted: wanted.as_ref().unwrap_or(&self.wanted).of_keys(keys),
            spare_busy: self.doubts_home,
            stamp_ms: self.part(shard).stamp_ms.filter(|_| !broken(Break::LockIgnoresStamps)),
        };
        let part = self.part(shard);
        (part.is_touched, part.sent_us) = (true, cx.now.mono_us);
        let command = step.on(part.keys.clone(), cx.now.wall_ms);
        cx.send_by(self.stream, self.purpose(serial), shard, (command, self.lock_deadline_us));
    }
}

impl<T> Coordinator<T> {
    fn attempt(&mut self, serial: Serial) -> &mut Attempt {
        self.attempts.get_mut(&serial).expect("the attempt is under way")
    }

    /// The steps of jobs that are all reads by users who may not write go in a readers' stream.
    pub(super) fn stream_for(&self, jobs: &[JobId]) -> u64 {
        let mut jobs = jobs.iter().map(|&job| &self.queue[job]);
        let are_readers = jobs.all(|job| is_readers(job.stream) && job.command.read_only);
        if are_readers { FIRST_READERS_STREAM } else { 0 }
    }

    /// The first deadline among those of `jobs` that write.
    fn deadline_us(&self, jobs: &[JobId]) -> u64 {
        let deadlines = jobs.iter().filter_map(|&job| self.queue[job].write_deadline_us());
        deadlines.min().filter(|_| !broken(Break::DecisionHasNoDeadline)).unwrap_or(NEVER_US)
    }

    pub(super) fn begin(&mut self, cx: &mut Context<T>, serial: Serial, mut attempt: Attempt) {
        attempt.stream = self.stream_for(&attempt.jobs);
        // A shared attempt expires keys, though its jobs only read.
        if attempt.jobs.iter().all(|&job| self.queue[job].command.read_only) && !attempt.is_shared()
        {
            attempt.id = attempt.id.for_reading();
        }
        if ShardLock::is_needed_by(&self.queue[attempt.jobs[0]].command) {
            (attempt.locks_shards, attempt.lock_deadline_us) =
                (true, self.deadline_us(&attempt.jobs));
        }
        for job in attempt.jobs.clone() {
            let command = &self.queue[job].command;
            if let (Some(stamp_ms), Some(token)) = (command.stamp_ms(), command.keys.last()) {
                let part = attempt.part(token.shard(self.shards));
                part.stamp_ms = Some(part.stamp_ms.map_or(stamp_ms, |it| it.min(stamp_ms)));
            }
        }
        self.attempts.insert(serial, attempt);
        let early = self.decisions_to_follow(serial).filter(|_| self.may_decide_early(serial));
        let may_stage = early.as_ref().is_some_and(Vec::is_empty) && self.may_stage(serial);
        let life_ms = self.life_ms(&self.attempts[&serial], early.is_some());
        let attempt = self.attempt(serial);
        (attempt.is_early, attempt.may_stage) = (early.is_some(), may_stage);
        attempt.state_life(life_ms);
        for shard in attempt.locked_parts().map(|(shard, _)| shard).collect::<Vec<_>>() {
            attempt.send_lock(cx, serial, shard);
        }
        let attempt = &self.attempts[&serial];
        for &shard in attempt.parts.keys().filter(|&&it| attempt.is_early || attempt.locks(it)) {
            self.unanswered_since_us.entry(shard).or_insert(cx.now.mono_us);
        }
        match early {
            Some(followed) => self.decide(cx, serial, followed),
            None => self.proceed_if_locked(cx, serial),
        }
    }

    fn proceed_if_locked(&mut self, cx: &mut Context<T>, serial: Serial) {
        let attempt = self.attempt(serial);
        if attempt.locked_parts().any(|(_, part)| part.carried.is_none()) {
            return;
        }
        if attempt.carried().map(Carried::size).sum::<usize>() > TRANSACTION_BYTES {
            return self.split_or_refuse(cx, serial);
        }
        // An attempt that is ready may be withdrawn, which would unlock the keys under its
        // decision.
        assert!(!attempt.is_deciding(), "locks are kept until the decision is known");
        attempt.phase = Phase::Ready { since_us: cx.now.mono_us };
        self.try_decide(cx, serial);
    }

    pub(super) fn try_decide(&mut self, cx: &mut Context<T>, serial: Serial) {
        let Attempt { phase: Phase::Ready { .. }, jobs, .. } = &self.attempts[&serial] else {
            return;
        };
        if jobs.iter().any(|&job| self.is_stopped(job)) {
            self.withdraw(cx, serial);
        } else if let Some(followed) = self.decisions_to_follow(serial) {
            self.decide(cx, serial, followed);
        }
    }

    /// Sends the decision, which is to commit only if those of the `followed` attempts have.
    fn decide(&mut self, cx: &mut Context<T>, serial: Serial, followed: Vec<Serial>) {
        let mut after = Vec::new();
        for ahead in followed {
            let ahead = self.attempt(ahead);
            if let Phase::Deciding { dependents, .. } = &mut ahead.phase {
                dependents.push(serial);
            }
            after.extend((!broken(Break::DecideOutOfOrder)).then(|| ahead.id.clone()));
        }
        let deadline_us = self.deadline_us(&self.attempts[&serial].jobs);
        let attempt = self.attempts.get_mut(&serial).expect("the attempt is under way");
        let (id, home) = (attempt.id.clone(), attempt.home);
        let mut keys: Vec<_> = after.iter().chain([&id]).map(|id| id.key().clone()).collect();
        let requests = attempt.jobs.iter().map(|&job| self.queue[job].command.clone()).collect();
        let step = if attempt.is_early {
            Step::DecideEarly { id, after, requests }
        } else {
            if !attempt.locks(home) {
                keys.extend_from_slice(&attempt.part(home).keys);
            }
            Step::Decide { id, after, requests, carried: attempt.carried().cloned().collect() }
        };
        let decision = (step.on(keys, cx.now.wall_ms), deadline_us.min(attempt.end_us()));
        cx.send_by(attempt.stream, attempt.purpose(serial), home, decision);
        attempt.part(home).sent_us = cx.now.mono_us;
        attempt.phase = Phase::Deciding { dependents: Vec::new(), is_doomed: false };
        self.woken.extend(attempt.jobs.iter().flat_map(|&job| self.queue.successors(job)));
    }

    /// The attempts whose decisions this one's must be conditional on, to keep its jobs' streams in
    /// order. `None` if it cannot be sent yet, because something ahead of its jobs is not being
    /// decided on the same home shard.
    fn decisions_to_follow(&self, serial: Serial) -> Option<Vec<Serial>> {
        let attempt = &self.attempts[&serial];
        // A job may start behind a plain command, and one that was ahead of it may since have left
        // as one.
        if attempt.jobs.iter().any(|&job| self.keys_behind_plain(job).next().is_some()) {
            return None;
        }
        let mut followed = Vec::new();
        for earlier in attempt.jobs.iter().flat_map(|&job| self.queue.ahead_of(job)) {
            let ahead = self.queue[earlier].attempt?;
            let Attempt { home, phase, may_stage, .. } = &self.attempts[&ahead];
            match phase {
                _ if ahead == serial || followed.contains(&ahead) => {}
                Phase::Deciding { is_doomed: false, .. } if *home == attempt.home && !may_stage => {
                    followed.push(ahead)
                }
                _ => return None,
            }
        }
        Some(followed)
    }

    pub(super) fn handle_step(
        &mut self,
        cx: &mut Context<T>,
        serial: Serial,
        shard: ShardId,
        answer: Answer,
    ) {
        let answer = answer.and_then(|(reply, path)| Ok((self.heed(serial, shard, reply)?, path)));
        match self.attempts.get(&serial) {
            Some(Attempt { phase: Phase::Reading(_), .. }) => {
                self.handle_reading(cx, serial, answer)
            }
            Some(attempt) if attempt.is_decision_in(shard) => match answer {
                // Other threads may be about to refuse its locks too, which then need no release.
                Err(refusal @ Failure::TryAgain(_)) if attempt.awaits_early_lock() => {
                    self.attempt(serial).held_refusal = Some(refusal)
                }
                answer => self.handle_decision(cx, serial, answer),
            },
            Some(attempt) if attempt.is_early => {
                self.note_lock_end(serial, shard, &answer);
                self.handle_early_lock(serial, shard, answer);
                self.conclude_staged(cx, serial);
            }
            Some(_) => self.handle_lock(cx, serial, shard, answer),
            // It was withdrawn, and a release has followed this lock.
            None => {}
        }
    }

    /// Takes note of what a reply says about keys and jobs, even if its attempt has ended. Gives
    /// what is left for the attempt to act on.
    fn heed(
        &mut self,
        serial: Serial,
        shard: ShardId,
        reply: StepReply,
    ) -> Result<StepReply, Failure> {
        match &reply {
            StepReply::Busy(key) => self.hot_keys.note_busy(key),
            StepReply::Obstructed(key) => self.note_obstacle(key),
            StepReply::Closed(key) => {
                let has_tag =
                    |job: &Job<T>| job.command.keys.iter().any(|it| it.tag() == key.tag());
                self.note_refusal(has_tag, RESTORING);
            }
            // The refusal is committed, so the step has not run and never will.
            StepReply::Late => match self.attempts.get(&serial).filter(|it| it.is_shared()) {
                None => return Err(Failure::TryAgain(late::REFUSAL)),
                Some(attempt) => {
                    let (stamp_ms, shards) = (attempt.parts[&shard].stamp_ms, self.shards);
                    let is_here = |token: &Key| token.shard(shards) == shard;
                    let is_late = |job: &Job<T>| {
                        job.attempt == Some(serial)
                            && job.command.stamp_ms() == stamp_ms
                            && job.command.keys.last().is_some_and(is_here)
                    };
                    self.note_refusal(is_late, late::REFUSAL);
                }
            },
            _ => {}
        }
        let is_about_jobs =
            matches!(reply, StepReply::Obstructed(_) | StepReply::Closed(_) | StepReply::Late);
        Ok(if is_about_jobs { StepReply::GaveWay } else { reply })
    }

    fn handle_lock(&mut self, cx: &mut Context<T>, serial: Serial, shard: ShardId, answer: Answer) {
        let part = self.attempt(serial).part(shard);
        match answer.map(|(reply, _)| reply) {
            Ok(StepReply::Granted(carried)) => {
                part.carried = Some(carried);
                self.proceed_if_locked(cx, serial);
            }
            Ok(StepReply::Blocked(rival)) => self.handle_blocked(cx, serial, shard, rival),
            Ok(StepReply::Busy(_)) | Err(Failure::OVERDUE) => self.withdraw(cx, serial),
            Ok(StepReply::GaveWay) => self.handle_gave_way(cx, serial),
            Ok(_) => self.split_or_refuse(cx, serial),
            Err(failure) => {
                part.is_touched = part.times_blocked > 0 || matches!(failure, Failure::Unknown(_));
                // Whatever became of the lock, no decision was sent.
                let (Failure::TryAgain(why) | Failure::Unknown(why)) = failure;
                self.fail_for_shard(cx, serial, (shard, why));
            }
        }
    }

    /// Ends an attempt whose step in `shard` has failed, so that it has not committed.
    fn fail_for_shard(
        &mut self,
        cx: &mut Context<T>,
        serial: Serial,
        failure: (ShardId, &'static str),
    ) {
        let jobs = self.release(cx, serial);
        self.fail_those_that_need(cx, &jobs, failure);
    }

    /// The others start again, and then do without that shard.
    fn fail_those_that_need(
        &mut self,
        cx: &mut Context<T>,
        jobs: &[JobId],
        (shard, why): (ShardId, &'static str),
    ) {
        for &job in jobs {
            match self.needs(job, shard) {
                true => self.finish(cx, job, Err(Failure::TryAgain(why))),
                false => self.requeue(cx, &[job]),
            }
        }
    }

    /// A decision may have run only the first of its jobs. The others go back to the queue.
    fn handle_commit(&mut self, cx: &mut Context<T>, serial: Serial, commit: Commit, path: Path) {
        let Commit { replies, missing, write_back, traffic } = commit;
        traffic.iter().for_each(|(key, count)| self.hot_keys.note_traffic(key, *count));
        let attempt = self.dissolve(serial);
        let is_shared = attempt.is_shared();
        // The releases are sent before any caller is answered, so that its next command does not
        // meet the locks.
        self.cleanup.complete(cx, attempt.id, write_back);
        let (ran, rest) = attempt.jobs.split_at(replies.len().min(attempt.jobs.len()));
        if rest.is_empty() {
            self.lengthen_chains(ran, replies.iter().map(|reply| reply.len()).sum());
        }
        for (&job, reply) in ran.iter().zip(replies) {
            self.finish(cx, job, Ok(Completion { reply, path }));
        }
        if is_shared {
            self.learn_from_stop(ran.len(), rest, missing.as_ref());
        }
        if let (Some(later), Some(missing)) = (rest.get(1..), &missing) {
            later.iter().for_each(|&job| self.queue[job].wanted.share_times(missing));
        }
        match (rest, missing) {
            (_, Some(missing)) if self.learn_built_keys(rest, &missing) => self.requeue(cx, rest),
            _ if is_shared => self.requeue(cx, rest),
            ([job, later @ ..], Some(missing)) if !self.widen(cx, *job, &missing) => {
                self.refuse(cx, *job, &transaction::too_large());
                self.requeue(cx, later);
            }
            _ => self.requeue(cx, rest),
        }
    }

    fn handle_decision(&mut self, cx: &mut Context<T>, serial: Serial, answer: Answer) {
        let attempt = self.attempt(serial);
        let (home, is_early) = (attempt.home, attempt.is_early);
        if let Ok((StepReply::Staged(receipts, commit), _)) = answer {
            attempt.staged = Some(Staged { receipts, commit });
            return self.conclude_staged(cx, serial);
        }
        let Phase::Deciding { dependents, .. } =
            std::mem::replace(&mut attempt.phase, Phase::Locking)
        else {
            unreachable!("only a decision goes to the home shard")
        };
        let ran_all = |commit: &Commit| commit.replies.len() == attempt.jobs.len();
        if !matches!(&answer, Ok((StepReply::Committed(commit), _)) if ran_all(commit)) {
            self.doom(dependents);
        }
        match answer {
            Ok((StepReply::Committed(commit), path)) => {
                self.handle_commit(cx, serial, commit, path)
            }
            Ok((
                reply @ (StepReply::GaveWay
                | StepReply::Unassisted
                | StepReply::OutOfOrder
                | StepReply::Blocked(_)),
                _,
            )) if is_early => {
                self.handle_early_failure(cx, serial, &reply);
            }
            Ok((StepReply::Blocked(rival), _)) => {
                self.attempt(serial).part(home).is_touched = true;
                self.handle_blocked(cx, serial, home, rival);
            }
            Ok((StepReply::OutOfOrder, _)) => self.handle_out_of_order(cx, serial),
            Ok((StepReply::GaveWay, _)) => self.handle_gave_way(cx, serial),
            Ok((StepReply::TooLarge, _)) => self.split_or_refuse(cx, serial),
            Ok((StepReply::TooOld { horizon_ms }, _)) => {
                self.earliest_birth_ms = self.earliest_birth_ms.max(horizon_ms + 1);
                self.withdraw(cx, serial);
            }
            Ok((reply, _)) => {
                if reply == StepReply::Aborted {
                    // Our one decision has been answered, so the record that forbade it has done
                    // its work.
                    self.cleanup.forget(self.attempts[&serial].id.clone());
                }
                self.withdraw(cx, serial);
            }
            // Its other jobs may have time left.
            Err(Failure::OVERDUE) => self.withdraw(cx, serial),
            Err(Failure::TryAgain(why)) if self.attempts[&serial].is_shared() => {
                self.fail_for_shard(cx, serial, (home, why))
            }
            Err(failure) => {
                let jobs = match failure {
                    Failure::TryAgain(_) => self.release(cx, serial),
                    // It may have committed, so its locks are left to a lock resolver.
                    Failure::Unknown(_) => self.dissolve(serial).jobs,
                };
                jobs.into_iter().for_each(|job| self.finish(cx, job, Err(failure)));
            }
        }
    }
}
