//! Attempts that only read. One shard's leader does the work, and nothing is locked or left to
//! clean up.
//!
//! A stream's reads of one tag go in batches, which do not wait for each other's answers. They are
//! concluded in order, and one is believed only if it saw a later instant than those before it.
//! Otherwise it is taken again, with all that are behind it.

use std::collections::BTreeSet;

use onetrip_commands::Key;
use onetrip_commands::limits::REQUEST_KEYS;
use onetrip_commands::restore::RESTORING;
use onetrip_commands::transaction::{AttemptId, LastPeek, Step, StepReply, can_run};

use super::{Answer, Attempt, Phase};
use crate::client::{Completion, Failure};
use crate::ids::ShardId;
use crate::sabotage::{Break, broken};
use crate::transaction::queue::JobId;
use crate::transaction::schedule::{BATCH_BYTES, BATCH_JOBS};
use crate::transaction::{Context, Coordinator, Purpose, Serial};

/// How often a job is read without locks before it locks, which cannot starve.
const TRIES: u8 = 2;
/// A try that has taken this long was among distant leaders, where locks would hold trades up for
/// seconds. So it does not count while there is time for more, which get firm pins.
const DISTANT_TRY_US: u64 = 1_500_000;
/// A batch follows another only after this long, which is several rounds among leaders in one
/// region. So it seldom overtakes one that needed more rounds.
const SPACING_US: u64 = 45_000;

#[derive(Default)]
pub struct Reading {
    /// The shard that is to be peeked at last. Only instants of one shard can be compared.
    busiest: ShardId,
    /// The batches that were sent behind it.
    followers: Vec<Serial>,
    /// Of the batches that it follows: how many are under way, and what the others saw.
    unanswered_ahead: usize,
    instants_ahead: Vec<LastPeek>,
    /// Kept until none ahead is under way.
    answer: Option<Answer>,
}

impl<T> Coordinator<T> {
    pub(in crate::transaction) fn reads_without_locks(&self, id: JobId) -> bool {
        let job = &self.queue[id];
        self.settings.leaders_assist
            && job.command.read_only
            && can_run(&job.command)
            && job.failed_reads < TRIES
            && !job.must_lock
            && !job.to_peek.has_times()
    }

    /// Starts the job unless its stream has something on its tags that it cannot follow. Reads
    /// that are pipelined right behind it go along.
    pub(in crate::transaction) fn try_read(&mut self, cx: &mut Context<T>, first: JobId) {
        let serial = self.next_serial;
        // The busiest shard is asked just once, so the others' leaders are the ones to be near.
        let job = &self.queue[first];
        let hottest = || self.hot_keys.hottest(&job.command.keys).shard(self.shards);
        let busiest = self.busiest_ahead_in_chain(first).unwrap_or_else(hottest);
        if self.reads_to_follow(cx, first, serial, busiest).is_none() {
            return;
        }
        self.next_serial += 1;
        let is_elsewhere = |key: &&Key| key.shard(self.shards) != busiest;
        let near = job.command.keys.iter().find(is_elsewhere).unwrap_or(&job.command.keys[0]);
        let id = AttemptId::new(near.tag(), job.born.wall_ms, self.client, serial);
        let wanted = job.survey.with_guess(&job.to_peek);
        let mut attempt = Attempt::new(id, near.shard(self.shards), wanted, false, cx.now);
        let mut ahead = BTreeSet::new();

        let most_jobs = job.chained.map_or(BATCH_JOBS, |it| self.most_reads_of(it.chain));
        let (mut candidates, mut keys, mut bytes) = (BTreeSet::from([first]), 0, 0);
        while let Some(id) = candidates.pop_first() {
            let job = &self.queue[id];
            (keys, bytes) = (keys + job.command.keys.len(), bytes + job.command.program.len());
            let fits =
                attempt.jobs.len() < most_jobs && keys <= REQUEST_KEYS && bytes <= BATCH_BYTES;
            let may_join = || {
                job.attempt.is_none()
                    && self.reads_without_locks(id)
                    && !job.is_refused
                    && (job.chained.is_none() || self.can_share(cx, id))
            };
            if (id == first || fits && may_join())
                && let Some(serials) = self.reads_to_follow(cx, id, serial, busiest)
            {
                ahead.extend(serials);
                attempt.jobs.push(id);
                attempt.wanted.add(&job.to_peek);
                candidates.extend(
                    self.queue.successors(id).filter(|_| !job.is_misfit && job.failed_reads == 0),
                );
                self.queue.assign(id, Some(serial));
                self.queue.wake_neighbours(id, &mut self.woken);
            }
        }
        for &ahead in &ahead {
            self.reading(ahead).expect("reads follow only reads").followers.push(serial);
        }
        let reading = Reading { busiest, unanswered_ahead: ahead.len(), ..Reading::default() };
        attempt.phase = Phase::Reading(Box::new(reading));
        let requests = attempt.jobs.iter().map(|&job| self.queue[job].command.clone()).collect();
        let step = Step::Read { requests, wanted: attempt.wanted.clone(), busiest };
        cx.send_in(
            self.stream_for(&attempt.jobs),
            if self.queue[first].chained.is_some() {
                Purpose::Chain(serial)
            } else {
                Purpose::Attempt(serial)
            },
            attempt.home,
            // Leaders favour the reads that have waited long.
            step.on(vec![attempt.id.key().clone()], self.queue[first].born.wall_ms),
        );
        if self.queue[first].chained.is_some() {
            self.unanswered_since_us.entry(attempt.home).or_insert(cx.now.mono_us);
        }
        self.attempts.insert(serial, attempt);
    }

    /// The shard by whose instants a chain's reads can follow those ahead of them.
    fn busiest_ahead_in_chain(&self, id: JobId) -> Option<ShardId> {
        let ahead = self.queue[self.queue.ahead_in_chain(id)?].attempt?;
        let Phase::Reading(reading) = &self.attempts[&ahead].phase else { return None };
        Some(reading.busiest)
    }

    /// The other batches of reads that are just ahead of the job in its stream. `None` if it must
    /// wait instead of joining attempt `serial`.
    fn reads_to_follow(
        &self,
        cx: &Context<T>,
        id: JobId,
        serial: Serial,
        busiest: ShardId,
    ) -> Option<Vec<Serial>> {
        if self.keys_behind_plain(id).next().is_some() {
            return None;
        }
        let may_follow = |ahead: &Serial| {
            let Attempt { phase, began_us, .. } = &self.attempts[ahead];
            matches!(phase, Phase::Reading(it) if it.busiest == busiest)
                && cx.now.mono_us >= began_us + SPACING_US
        };
        let ahead = self.queue.ahead_of(id).map(|earlier| self.queue[earlier].attempt);
        let ahead = ahead.filter(|&it| it != Some(serial) && !broken(Break::SnapshotOvertakes));
        ahead.map(|attempt| attempt.filter(may_follow)).collect()
    }

    /// Has a failed batch of reads take locks, and those too that have piled up behind it.
    ///
    /// Several reads have too many keys to stand still. Trying each alone would fall ever further
    /// behind, while attempts that lock can follow one another.
    fn lock_pipeline(&mut self, mut jobs: Vec<JobId>) {
        while let Some(job) = jobs.pop() {
            if self.reads_without_locks(job) {
                self.queue[job].must_lock = true;
                jobs.extend(self.queue.successors(job));
            }
        }
    }

    /// Has the reads right behind a job take locks, if it writes and so does one behind them.
    ///
    /// Reads without locks share no attempt with writes, so a line in which the two take turns
    /// would move by one command a round trip. An attempt that locks takes both kinds along.
    pub(in crate::transaction) fn lock_reads_between_writes(&mut self, job: JobId) {
        let is_read = |&job: &JobId| self.queue[job].command.read_only;
        if is_read(&job) {
            return;
        }
        let reads = Vec::from_iter(self.queue.successors(job).filter(is_read));
        let mut behind = BTreeSet::from_iter(reads.iter().copied());
        while let Some(next) = behind.pop_first() {
            if !is_read(&next) {
                return self.lock_pipeline(reads);
            }
            behind.extend(self.queue.successors(next));
        }
    }

    pub(super) fn handle_reading(&mut self, cx: &mut Context<T>, serial: Serial, answer: Answer) {
        self.reading(serial).expect("it only reads").answer = Some(answer);
        let mut ready = vec![serial];
        while let Some(serial) = ready.pop() {
            let Some(reading) = self.reading(serial).filter(|it| it.unanswered_ahead == 0) else {
                continue;
            };
            if let Some(answer) = reading.answer.take() {
                ready.extend(self.conclude_reading(cx, serial, answer));
            }
        }
    }

    fn reading(&mut self, serial: Serial) -> Option<&mut Reading> {
        let Phase::Reading(reading) = &mut self.attempts.get_mut(&serial)?.phase else {
            return None;
        };
        Some(reading)
    }

    /// All the batches ahead of it have been answered. Gives those that waited for it.
    fn conclude_reading(
        &mut self,
        cx: &mut Context<T>,
        serial: Serial,
        answer: Answer,
    ) -> Vec<Serial> {
        let (count, mut followers) = (self.attempts[&serial].jobs.len(), Vec::new());
        let reading = self.reading(serial).expect("it only reads");
        let evaluated = match &answer {
            Ok((StepReply::Evaluated { replies, at, .. }, _)) => Some((replies.len(), *at)),
            _ => None,
        };
        if let Some((_, at)) = evaluated
            && !reading.instants_ahead.iter().all(|ahead| at.is_after(ahead))
            && !broken(Break::SnapshotGoesBack)
        {
            self.withdraw(cx, serial);
            return followers;
        }
        let whole_at = evaluated.filter(|(answered, _)| *answered == count).map(|(_, at)| at);
        if whole_at.is_some() || broken(Break::SnapshotOutlivesFailure) {
            followers = std::mem::take(&mut reading.followers);
        }
        for &follower in &followers {
            if let Some(follower) = self.reading(follower) {
                follower.unanswered_ahead -= 1;
                follower.instants_ahead.extend(whole_at);
            }
        }

        let Attempt { jobs, began_us, home, .. } = self.dissolve(serial);
        let is_chain = self.queue[jobs[0]].chained.is_some();
        match answer {
            Ok((StepReply::Evaluated { replies, missing, .. }, path)) => {
                let (ran, rest) = jobs.split_at(replies.len().min(jobs.len()));
                if missing.is_none() {
                    self.learn_from_stop(ran.len(), rest, None);
                }
                for (&job, reply) in ran.iter().zip(replies) {
                    self.finish(cx, job, Ok(Completion { reply, path }));
                }
                if let (&[id, ..], Some(missing)) = (rest, missing) {
                    let job = &mut self.queue[id];
                    if !job.short_peeks.widen(&mut job.to_peek, &missing) {
                        job.must_lock = true;
                    }
                    self.survey(cx, id, |job| &job.to_peek);
                    for &job in rest {
                        self.queue[job].to_peek.share_times(&missing);
                        self.queue[job].wanted.share_times(&missing);
                    }
                }
                self.requeue(cx, rest);
            }
            Ok((reply, _)) => {
                match jobs[..] {
                    [job] if reply == StepReply::GaveWay => self.queue[job].failed_reads = TRIES,
                    [job] => {
                        let job = &mut self.queue[job];
                        let is_patient = cx.now.mono_us >= began_us + DISTANT_TRY_US
                            && cx.now.mono_us
                                < job.arrived_us + self.settings.give_up_after_us / 5 * 3;
                        job.failed_reads = if is_patient { 1 } else { job.failed_reads + 1 };
                    }
                    _ if reply == StepReply::TooLarge && is_chain => self.resize_reads(&jobs),
                    _ => self.lock_pipeline(jobs.clone()),
                }
                self.requeue(cx, &jobs);
            }
            // Only one of their tags may be closed, and a lock finds out which.
            Err(Failure::TryAgain(RESTORING)) if is_chain => {
                self.lock_pipeline(jobs.clone());
                self.requeue(cx, &jobs);
            }
            Err(Failure::TryAgain(why) | Failure::Unknown(why)) if is_chain => {
                self.fail_those_that_need(cx, &jobs, (home, why))
            }
            Err(Failure::TryAgain(why) | Failure::Unknown(why)) => {
                jobs.into_iter().for_each(|job| self.finish(cx, job, Err(Failure::TryAgain(why))));
            }
        }
        followers
    }

    /// The batches behind one that has failed may have seen an earlier instant than its jobs will.
    pub(super) fn drop_reads_behind(&mut self, failed: &Attempt) {
        let Phase::Reading(reading) = &failed.phase else { return };
        for &follower in &reading.followers {
            if self.attempts.contains_key(&follower) {
                let jobs = self.dissolve(follower).jobs;
                self.woken.extend(jobs);
            }
        }
    }
}
