//! Decides when a waiting job may start, and which others go with it.
//!
//! A lock is held for one or two commits, so a key that many want could change hands only a few
//! times a second. Instead, all of this client's jobs that wait for it join one attempt, and run
//! one after another at its decision. A hundred buyers of one item then cost one attempt for each
//! gateway.
//!
//! One attempt may go ahead while another has the lock, to queue in the leader. The lock then
//! changes hands there, where a job that waited here would first have the answer cross an ocean and
//! its own steps cross back.

use std::collections::{BTreeMap, BTreeSet};

use onetrip_commands::limits::REQUEST_KEYS;
use onetrip_commands::transaction::{AttemptId, ShardLock, Wanted, can_run, is_question, is_watch};
use onetrip_commands::{Key, Placement};

use super::attempt::Attempt;
use super::queue::{Job, JobId};
use super::{Context, Coordinator, NO_KEYS_IN_TIME, Serial, TRIES_STREAM, stamp};
use crate::client::{Failure, is_readers};
use crate::ids::{Now, ShardId};
use crate::line::Line;
use crate::sabotage::{Break, broken};

pub const BATCH_JOBS: usize = onetrip_commands::transaction::STEP_BATCH;
pub const BATCH_BYTES: usize = 1 << 20;
pub const CROWD_KEYS: usize = REQUEST_KEYS / 4;
/// A job waits a good part of a second for a key that is fought over, and a second attempt would
/// wait as long again. So a new job on such a key is left for the next tick unless it is this old,
/// by which time whatever was pipelined with it can join the same attempt.
const GATHER_US: u64 = 2_000;
/// About how long [readers](Coordinator::is_reader_in_the_way) can keep a trade from its turn.
const READERS_COMPETE_US: u64 = 3_000_000;
/// A job that has given way this often [tries its other shards](Coordinator::home_in_turn).
const TRIES_AT_ONE_HOME: u8 = 8;

/// An attempt as it is being put together.
#[derive(Clone, Copy)]
pub(super) struct Batch {
    pub serial: Serial,
    pub home: ShardId,
    pub first: JobId,
}

impl<T> Coordinator<T> {
    /// Moves each woken job on, oldest first.
    pub(super) fn schedule(&mut self, cx: &mut Context<T>) {
        loop {
            while let Some(id) = self.woken.pop_first() {
                let job = self.queue.get(id).filter(|job| !job.is_refused);
                match job.map(|job| (job.attempt, job.chained)) {
                    Some((Some(serial), _)) => self.try_decide(cx, serial),
                    Some((None, Some(chained))) => _ = self.chains.woken.insert(chained.chain),
                    Some((None, None)) => self.try_start(cx, id),
                    None => {}
                }
            }
            let Some(chain) = self.chains.woken.pop_first() else { return };
            self.advance_chain(cx, chain);
        }
    }

    /// The first few deposits into a guild's bank cannot know that it is the hot key, and may lock
    /// it. As soon as another job shows that it is, such an attempt starts again with the bank's
    /// shard as its home. Its release travels right behind its lock.
    pub(super) fn correct_homes(&mut self, cx: &mut Context<T>, id: JobId) {
        let key = self.hot_keys.hottest(&self.queue[id].command.keys);
        if let Some(&serial) = self.queue.usage(key).lockers.last()
            && let attempt = &self.attempts[&serial]
            && let first = &self.queue[attempt.jobs[0]]
            && !attempt.is_deciding()
            && first.stubborn_key().is_none()
            && self.hot_keys.hottest(&first.command.keys) == key
        {
            self.withdraw(cx, serial);
        }
    }

    /// False if the job still waits for its stamp.
    pub(super) fn stamp_job(&mut self, cx: &mut Context<T>, id: JobId) -> bool {
        let job = &mut self.queue[id];
        if let Some(sent_us) = job.unstamped_since_us {
            if !stamp(&mut job.command, sent_us, self.shards, cx.host) {
                return false;
            }
            // A guess names its request by a hash of the program, which has changed.
            (job.unstamped_since_us, job.wanted) = (None, Wanted::guess(&job.command));
            self.progress.resume(job);
        }
        true
    }

    pub(super) fn try_start(&mut self, cx: &mut Context<T>, id: JobId) {
        if self.queue[id].is_overdue(cx.now) {
            return self.finish(cx, id, Err(Failure::OVERDUE));
        }
        if !self.stamp_job(cx, id) {
            return;
        }
        let job = &self.queue[id];
        // A command within one shard was here only to stay behind a transaction.
        if let Placement::Shard(shard) = job.command.placement(self.shards)
            && job.stream != TRIES_STREAM
            && self.queue.predecessors(id).next().is_none()
        {
            self.lock_reads_between_writes(id);
            return self.pass_on(cx, id, shard);
        }
        // The answers take a moment, and bear on the choice of its home.
        if job.open_checks > 0 || cx.now.mono_us < job.rests_until_us {
            return;
        }
        if self.reads_without_locks(id) {
            return self.try_read(cx, id);
        }
        if self.stands_aside(id) {
            if self.has_stood_aside_in_vain(cx.now, id) {
                self.finish(cx, id, Err(Failure::TryAgain("the shard did not answer")));
            }
            return;
        }
        if self.is_too_late(cx, id) {
            return self.finish(cx, id, Err(Failure::OVERDUE));
        }
        if self.would_spoil_its_attempt(cx, id) {
            return self.finish(cx, id, Err(Failure::TryAgain(NO_KEYS_IN_TIME)));
        }
        if self.is_reader_in_the_way(cx, id) {
            let failure = Failure::TryAgain("too many reads that ask the time want these keys");
            return self.finish(cx, id, Err(failure));
        }
        if job.command.keys.iter().any(|key| self.is_taken(key, id)) {
            return;
        }
        let is_new = !job.has_started && cx.now.mono_us < job.born.mono_us + GATHER_US;
        if is_new && job.command.keys.iter().any(|key| self.hot_keys.is_fought_over(key)) {
            return;
        }
        // A script may name another field in each try, after a busy key that is not locked.
        let stubborn = ShardLock::deciding_key(&job.command)
            .or_else(|| job.stubborn_key())
            .or_else(|| self.home_in_turn(job));
        let is_home_certain = stubborn.is_some();
        let hottest = &stubborn.unwrap_or_else(|| self.home_key(&job.command.keys)).clone();
        let batch = Batch { serial: self.next_serial, home: hottest.shard(self.shards), first: id };
        if !self.may_join(cx, id, batch) {
            return;
        }
        let Some(crowd) = self.crowd_to_take(cx.now, id) else { return };
        let common = self.home_of_crowd(id, &crowd).filter(|_| !is_home_certain);
        let (hottest, batch) = common
            .as_ref()
            .map(|key| (key, Batch { home: key.shard(self.shards), ..batch }))
            .filter(|&(_, batch)| self.may_join(cx, id, batch))
            .unwrap_or((hottest, batch));
        let job = &self.queue[id];
        self.next_serial += 1;
        let born_ms = job.born.wall_ms.max(self.earliest_birth_ms);
        let attempt_id = AttemptId::new(hottest.tag(), born_ms, self.client, batch.serial);
        let mut attempt = Attempt::new(
            attempt_id,
            batch.home,
            job.survey.with_guess(&job.wanted),
            is_home_certain || self.hot_keys.is_hot(hottest),
            cx.now,
        );
        self.gather(cx, batch, &mut attempt, crowd);
        self.begin(cx, batch.serial, attempt);
    }

    /// The end of its timeout in which the job cannot run. A read has no deadline of its own.
    fn lead_for_leases_us(&self, id: JobId) -> u64 {
        if self.queue[id].command.read_only { 0 } else { self.settings.lead_for_leases_us() }
    }

    /// The part of its timeout in which the job can run.
    pub(super) fn usable_us(&self, id: JobId) -> u64 {
        self.settings.give_up_after_us - self.lead_for_leases_us(id)
    }

    /// Whether its decision would be refused, so that an attempt would only keep others waiting.
    pub(super) fn is_too_late(&self, cx: &Context<T>, id: JobId) -> bool {
        let mono_us = cx.now.mono_us + self.lead_for_leases_us(id);
        self.queue[id].is_overdue(Now { mono_us, ..cx.now })
    }

    /// An attempt ends when any of its jobs times out. In a queue that is longer than the timeout,
    /// the oldest jobs are always about to. So they fail early, and their repeats
    /// [take their places](super::places) with time to spare.
    fn would_spoil_its_attempt(&self, cx: &Context<T>, id: JobId) -> bool {
        let job = &self.queue[id];
        cx.now.mono_us < self.too_long_until_us
            && cx.now.mono_us >= job.arrived_us + self.usable_us(id) / 5 * 3
            && job.command.keys.iter().any(|key| self.hot_keys.is_contended(key))
    }

    /// Whether it is a read-only user's read that asks the time, and has long been competing for
    /// its keys. Locks go to the oldest, so a backlog of costly ones would outlast every trade.
    fn is_reader_in_the_way(&self, cx: &Context<T>, id: JobId) -> bool {
        let job = &self.queue[id];
        let has_others = |key| self.queue.usage(key).waiting.len() > 1;
        is_readers(job.stream)
            && job.command.read_only
            && job.wanted.has_times()
            && cx.now.mono_us >= job.born.mono_us + READERS_COMPETE_US
            && (job.given_way > 0 || job.command.keys.iter().any(has_others))
    }

    /// Whether the job must wait here for this client's other attempts on the key.
    ///
    /// A session's steps on a key run in order, so a lock that queues in the leader holds up the
    /// releases behind it. Where attempts give way to each other that ends in long waits, so only a
    /// first try goes ahead, and only behind another. It must also have no second shard to lock: no
    /// leader knows that it is waiting, so none would see a deadlock.
    fn is_taken(&self, key: &Key, id: JobId) -> bool {
        match self.queue.usage(key).lockers[..] {
            [] => false,
            [only] => {
                let job = &self.queue[id];
                let shards = job.command.keys.iter().map(|key| key.shard(self.shards));
                job.has_started
                    || !self.attempts[&only].is_simple()
                    || self.hot_keys.is_contended(key)
                    || BTreeSet::from_iter(shards).len() > 2
            }
            _ => true,
        }
    }

    /// A key of each of the job's shards in turn, once it has given way often. A key that others
    /// keep rewriting with a life shorter than a commit lapses on its way to any other shard's
    /// decision.
    fn home_in_turn<'a>(&self, job: &'a Job<T>) -> Option<&'a Key> {
        let (turn, keys) = (job.given_way.checked_sub(TRIES_AT_ONE_HOME)?, &job.command.keys);
        let by_shard = BTreeMap::from_iter(keys.iter().map(|key| (key.shard(self.shards), key)));
        let key = by_shard.values().copied().cycle().nth(turn.into());
        // One that has yet to answer may be silent, and would then keep the whole attempt's keys.
        let key = key.filter(|key| !self.unanswered_since_us.contains_key(&key.shard(self.shards)));
        key.filter(|_| {
            !self.hot_keys.is_hot(self.hot_keys.hottest(keys)) && keys.len() <= CROWD_KEYS
        })
    }

    /// The key whose shard decides, and so is not locked: the hottest, unless one shard has
    /// thousands of the keys, which may be more than one step can lock.
    fn home_key<'a>(&self, keys: &'a [Key]) -> &'a Key {
        if keys.len() > CROWD_KEYS {
            let mut counts = vec![0; self.shards.into()];
            for key in keys {
                counts[usize::from(key.shard(self.shards))] += 1;
            }
            let count = |key: &&Key| counts[usize::from(key.shard(self.shards))];
            if let Some(key) = keys.iter().max_by_key(count).filter(|key| count(key) > CROWD_KEYS) {
                return key;
            }
        }
        self.hot_keys.hottest(keys)
    }

    /// Fills the attempt with the batch's first job, its [crowd](super::crowds), the waiting jobs
    /// that want the same locks, and those that are [next in line](Self::next_in_line).
    fn gather(
        &mut self,
        cx: &Context<T>,
        batch: Batch,
        attempt: &mut Attempt,
        crowd: BTreeSet<JobId>,
    ) {
        let is_alone = self.queue[batch.first].is_misfit;
        let (mut candidates, mut keys, mut bytes) = (BTreeSet::from([batch.first]), 0, 0);
        let is_crowd = !crowd.is_empty();
        candidates.extend(crowd);
        let mut next_in_line = BTreeSet::new();
        while let Some(id) = candidates.pop_first() {
            let command = &self.queue[id].command;
            (keys, bytes) = (keys + command.keys.len(), bytes + command.program.len());
            if id != batch.first {
                if is_alone
                    || attempt.jobs.len() == BATCH_JOBS
                    || keys > REQUEST_KEYS
                    || bytes > BATCH_BYTES
                {
                    break;
                }
                let must_wait_anyway = is_crowd || next_in_line.contains(&id);
                if !self.suits(id, batch, must_wait_anyway) || !self.may_join(cx, id, batch) {
                    continue;
                }
            }
            attempt.wanted.add(&self.queue[id].wanted);
            let is_new = |key: &&Key| match key.shard(self.shards) == batch.home {
                true => self.hot_keys.is_fought_over(key),
                false => !self.queue.usage(key).lockers.contains(&batch.serial),
            };
            for key in self.queue[id].command.keys.iter().filter(is_new) {
                candidates.extend(self.queue.usage(key).waiting.range(id + 1..).take(BATCH_JOBS));
            }
            self.enlist(batch, attempt, id);
            for next in self.next_in_line(id, batch.home) {
                candidates.insert(next);
                next_in_line.insert(next);
            }
        }
    }

    /// Puts a job that [may join](Self::may_join) the attempt in it, with its keys.
    pub(super) fn enlist(&mut self, batch: Batch, attempt: &mut Attempt, id: JobId) {
        attempt.jobs.push(id);
        attempt.is_first_try &= !self.queue[id].has_started;
        self.queue.assign(id, Some(batch.serial));
        self.queue.wake_neighbours(id, &mut self.woken);
        for key in self.queue[id].command.keys.clone() {
            let shard = key.shard(self.shards);
            if shard != batch.home {
                let lockers = self.queue.lockers(&key);
                if lockers.contains(&batch.serial) {
                    continue;
                }
                attempt.is_behind_own |= !lockers.is_empty();
                lockers.push(batch.serial);
            }
            attempt.add_key(shard, key);
        }
    }

    /// The waiting jobs that are right behind this one in its lines. Each might choose a home of
    /// its own, and cost a round trip. A transaction that shares a key with it and has a busy one
    /// is left out, since that key gives it its home, unless it would only follow a plain command
    /// here.
    fn next_in_line(&self, id: JobId, home: ShardId) -> impl Iterator<Item = JobId> {
        let is_ours = move |key| self.queue[id].command.keys.binary_search(key).is_ok();
        let is_plain = |id| self.queue[id].command.placement(self.shards) != Placement::Several;
        BTreeSet::from_iter(self.queue.successors(id)).into_iter().filter(move |&next| {
            let Job { attempt, command, .. } = &self.queue[next];
            attempt.is_none()
                && (is_plain(next)
                    || !command.keys.iter().any(is_ours)
                    || command.keys.iter().all(|key| self.hot_keys.is_cool(key))
                    || is_plain(id)
                        && self.hot_keys.hottest(&command.keys).shard(self.shards) == home)
        })
    }

    /// Whether taking the job along would leave its own hottest key no worse off. If that key is
    /// fought over, saving an attempt on it is worth locking it. So it is if the job would
    /// otherwise wait for this attempt.
    fn suits(&self, id: JobId, batch: Batch, must_wait_anyway: bool) -> bool {
        let job = &self.queue[id];
        let hottest = self.hot_keys.hottest(&job.command.keys);
        !job.is_misfit
            && !job.is_refused
            && job.chained.is_none()
            && (must_wait_anyway
                || hottest.shard(self.shards) == batch.home
                || self.hot_keys.is_fought_over(hottest)
                || self.queue.usage(hottest).lockers.contains(&batch.serial))
    }

    pub(super) fn may_join(&self, cx: &Context<T>, id: JobId, batch: Batch) -> bool {
        let job = &self.queue[id];
        let is_available = |key: &Key| match self.queue.usage(key) {
            usage if usage.lockers.contains(&batch.serial) => true,
            _ if self.is_taken(key, id) => false,
            // An older job that needs several keys must not be starved by younger ones that need
            // one.
            usage => {
                key.shard(self.shards) == batch.home
                    || usage.waiting.iter().find(|&&it| !self.stands_aside(it)) == Some(&id)
            }
        };
        // Following only jobs older than the batch's first keeps attempts from waiting on each
        // other.
        let can_follow = |(key, earlier): (&Key, JobId)| match self.queue[earlier].attempt {
            Some(serial) if serial == batch.serial => true,
            Some(serial) => {
                earlier < batch.first
                    && !self.queue.builds_keys(Line::of(job.stream, key))
                    && self.attempts[&serial].home == batch.home
                    && !self.attempts[&serial].may_stage
                    && key.shard(self.shards) == batch.home
            }
            None => false,
        };
        // The home's keys are not touched before the decision, which waits for the plain command.
        // Only a job's first attempt counts on that, so that one that is stuck does not hold up
        // batch after batch.
        let can_lock_meanwhile =
            |key: &Key| key.shard(self.shards) == batch.home && !job.has_started;
        let shard_locks = |id: JobId| {
            let command = &self.queue[id].command;
            ShardLock::is_needed_by(command).then_some(&command.keys)
        };
        (can_run(&job.command)
            || is_watch(&job.command)
            || is_question(&job.command) && job.chained.is_some())
            && shard_locks(id) == shard_locks(batch.first)
            && !self.is_too_late(cx, id)
            && !self.stands_aside(id)
            && job.unstamped_since_us.is_none()
            && job.command.keys.iter().all(is_available)
            && self.queue.predecessors(id).all(can_follow)
            && self.keys_behind_plain(id).all(can_lock_meanwhile)
    }

    /// Plain commands are in another session, so the only way to stay behind them is to wait.
    pub(super) fn keys_behind_plain(&self, id: JobId) -> impl Iterator<Item = &Key> {
        let job = &self.queue[id];
        job.command.keys.iter().filter(|key| {
            (self.may_be_busy(Line::of(job.stream, key))
                || self.chains.waits_for_plain(job.chained))
                && !broken(Break::TransactionOvertakes)
        })
    }
}
