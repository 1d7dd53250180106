//! Runs commands in order though they share no tag, without a round trip for each.
//!
//! A *chain* is some of one stream's commands, which are submitted together when nothing that they
//! must follow is under way. Its jobs share an attempt, whose decision runs them one after another.
//! Each is still a request of its own, with its own token, limits and errors.
//!
//! Invariant: a job runs only in the attempt of the job ahead of it, or in one whose decision is
//! conditional on that attempt's, or else after that job has ended. So a long chain's attempts need
//! not wait for each other's answers. A job that cannot share an attempt goes alone, as a plain
//! command if it can, and the rest wait for it.
//!
//! Chains that want each other's keys would cut one another into attempts of a few jobs each. So a
//! chain waits until all its keys are free, and then takes along the others that have waited.
//!
//! Sharing is only a shortcut, and fails no job. [`setbacks`] says what becomes of an attempt that
//! does not run them all.

mod setbacks;

use std::collections::{BTreeMap, BTreeSet};

use onetrip_commands::Key;
use onetrip_commands::limits::REQUEST_KEYS;
use onetrip_commands::transaction::{
    AttemptId, STEP_REQUESTS, STEP_WORK, Wanted, can_run, is_question, is_watch,
};

use super::attempt::Attempt;
use super::queue::{Job, JobId};
use super::schedule::{BATCH_BYTES, Batch};
use super::{Context, Coordinator, Host, Serial};
use crate::client::{Completion, Failure};
use crate::ids::Now;
use crate::line::Line;
use crate::sabotage::{Break, broken};

/// About what a simple command takes of [`STEP_WORK`] for each key, beside its bytes.
const WORK_A_KEY: usize = 350;
/// A chain has at most so many attempts under way, since all fail with the first.
const MOST_ATTEMPTS: usize = 8;
/// An attempt ends up to so many jobs sooner, so as not to share a key with the next.
const MOST_LEFT_OVER: usize = 16;
/// After this long a chain goes as far as its keys are free, since their holder may be stuck.
const LONGEST_HOLD_US: u64 = 3_000_000;
/// Reads without locks are tried again as a whole.
const MOST_READS: usize = STEP_REQUESTS / 2;

/// How a command is tied to the one that was submitted just before it. It needs version 0.7.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    /// It begins a chain.
    First,
    /// It takes effect after that one, unless that one never does.
    After,
    /// The same, but it is refused if that one fails, so that the two can be repeated in order.
    Dependent,
}

/// A job's place in its chain.
#[derive(Clone, Copy)]
pub struct Chained {
    /// The number of the chain's first job. Its jobs are numbered in a row.
    pub chain: JobId,
    is_dependent: bool,
    /// How often a decision has stopped before it for want of data.
    times_lacked: u8,
}

struct Chain {
    stream: u64,
    /// Its job that is under way as a plain command.
    passed_on: Option<JobId>,
    /// How many of its jobs one step is expected to run.
    most_jobs: usize,
    /// Its last step ran only some of its jobs, and did not say why.
    has_stopped_short: bool,
    /// The same for as long as larger attempts come to nothing.
    window: usize,
    /// The jobs that are to fail as soon as they are in no attempt.
    stopped: BTreeMap<JobId, Failure>,
    /// Since when it has tried to share an attempt, with no job ending.
    stalled_since_us: Option<u64>,
    /// Since when it has waited for keys.
    held_since_us: Option<u64>,
    /// What its jobs have turned out to need.
    lacked: Option<Wanted>,
}

#[derive(Default)]
pub struct Chains {
    by_first_job: BTreeMap<JobId, Chain>,
    /// Those that something has happened to.
    pub woken: BTreeSet<JobId>,
}

impl Chains {
    fn get(&mut self, chain: JobId) -> &mut Chain {
        self.by_first_job.get_mut(&chain).expect("a chain lasts until its last job has ended")
    }

    pub fn note_passed_on(&mut self, chain: JobId, id: JobId) {
        self.get(chain).passed_on = Some(id).filter(|_| !broken(Break::ChainPassesPlainCommand));
    }

    pub fn waits_for_plain(&self, job: Option<Chained>) -> bool {
        job.is_some_and(|it| self.by_first_job[&it.chain].passed_on.is_some())
    }
}

/// What is left of the room in one attempt.
#[derive(Clone, Copy)]
struct Room {
    jobs: usize,
    reads: usize,
    keys: usize,
    bytes: usize,
    work: usize,
}

impl Room {
    fn of(jobs: usize) -> Room {
        Room { jobs, reads: jobs, keys: REQUEST_KEYS, bytes: BATCH_BYTES, work: STEP_WORK }
    }

    fn after<T>(self, job: &Job<T>) -> Option<Room> {
        let (keys, bytes) = (job.command.keys.len(), job.command.program.len());
        Some(Room {
            jobs: self.jobs.checked_sub(1)?,
            reads: self.reads.checked_sub(job.command.read_only.into())?,
            keys: self.keys.checked_sub(keys)?,
            bytes: self.bytes.checked_sub(bytes)?,
            work: self.work.checked_sub(keys * WORK_A_KEY + bytes / 2)?,
        })
    }
}

impl<T> Coordinator<T> {
    /// Call after the last command of a chain has been submitted.
    pub fn start_chains(&mut self, now: Now, host: &mut dyn Host<T>) {
        self.schedule(&mut Context { now, host });
    }

    pub(super) fn link(&mut self, id: JobId, link: Link) {
        let ahead = id.checked_sub(1).filter(|_| link != Link::First);
        let chain = ahead.and_then(|it| self.queue.get(it)?.chained).map_or(id, |it| it.chain);
        let is_dependent = link == Link::Dependent;
        self.queue.chain(id, Chained { chain, is_dependent, times_lacked: 0 });
        let new = Chain {
            stream: self.queue[id].stream,
            passed_on: None,
            most_jobs: STEP_REQUESTS,
            has_stopped_short: false,
            window: STEP_REQUESTS,
            stopped: BTreeMap::new(),
            stalled_since_us: None,
            held_since_us: None,
            lacked: None,
        };
        self.chains.by_first_job.entry(chain).or_insert(new);
        self.chains.woken.insert(chain);
    }

    pub(super) fn is_stopped(&self, id: JobId) -> bool {
        let stopped = |it: Chained| &self.chains.by_first_job[&it.chain].stopped;
        self.queue[id].chained.is_some_and(|it| stopped(it).contains_key(&id))
    }

    pub(super) fn has_dependent(&self, id: JobId) -> bool {
        self.queue.get(id + 1).and_then(|job| job.chained).is_some_and(|it| it.is_dependent)
    }

    pub(super) fn is_followed_in_chain(&self, id: JobId) -> bool {
        let next = |it: Chained| self.queue.in_chain(it.chain, id + 1).next();
        self.queue[id].chained.and_then(next).is_some()
    }

    pub(super) fn most_reads_of(&self, chain: JobId) -> usize {
        let chain = &self.chains.by_first_job[&chain];
        chain
            .most_jobs
            .min(chain.window)
            .min(MOST_READS)
            .min(self.read_sizes.most_reads(chain.stream))
    }

    /// Call once a job of the chain has its result, and has left the queue.
    pub(super) fn note_end_in_chain(
        &mut self,
        chain: JobId,
        (id, read_only): (JobId, bool),
        result: &Result<Completion, Failure>,
    ) {
        self.stop_dependents(chain, id, result);
        let Some(state) = self.chains.by_first_job.get_mut(&chain) else { return };
        if let Some(done) = result.as_ref().ok().filter(|_| read_only) {
            self.read_sizes.note(state.stream, done.reply.len());
        }
        state.stopped.remove(&id);
        state.stalled_since_us = None;
        state.passed_on.take_if(|passed_on| *passed_on == id);
        if state.passed_on.is_none() && self.queue.in_chain(chain, chain).next().is_none() {
            self.chains.by_first_job.remove(&chain);
        } else {
            self.chains.woken.insert(chain);
        }
    }

    fn chains_of(&self, jobs: &[JobId]) -> BTreeSet<JobId> {
        jobs.iter().filter_map(|&id| Some(self.queue[id].chained?.chain)).collect()
    }

    /// Starts the chain's next jobs, if it may.
    pub(super) fn advance_chain(&mut self, cx: &mut Context<T>, chain: JobId) {
        self.refuse_for_silence(cx, chain);
        self.fail_stopped(cx, chain);
        let Some(first) = self.next_of(chain).filter(|&it| !self.needs_silent_shard(it)) else {
            return;
        };
        let ahead = self.queue.ahead_in_chain(first).and_then(|id| self.queue[id].attempt);
        let Chain { stream, most_jobs, window, .. } = *self.chains.get(chain);
        let mut room = Room::of(most_jobs.min(window));
        // All its decisions wait in one leader, which has about as much room as one shard's client.
        let under_way = self.queue.in_chain(chain, chain).take_while(|it| it.0 < first);
        let sent_bytes: usize = under_way.map(|(_, job)| job.command.program.len()).sum();
        room.bytes = room.bytes.min(self.settings.max_pending_bytes.saturating_sub(sent_bytes));
        room.reads = self.read_sizes.most_reads(stream);
        let jobs = self.plan(cx, first, &mut room);
        if jobs.len() < 2 || ahead.is_none() && self.stops_waiting_to_share(cx.now, &jobs) {
            if ahead.is_none() {
                self.try_start(cx, first);
            }
        } else if jobs.iter().all(|&id| self.reads_without_locks(id)) {
            self.try_read(cx, first);
        } else {
            self.try_lock(cx, chain, jobs, ahead, room);
        }
    }

    /// Fails the jobs that have waited in vain for a silent shard, all at once. They have not been
    /// sent to it, so the others can go on while they still have time.
    fn refuse_for_silence(&mut self, cx: &mut Context<T>, chain: JobId) {
        if self.silent_shards.is_empty() {
            return;
        }
        let waiting = self
            .queue
            .in_chain(chain, chain)
            .filter(|(_, it)| it.attempt.is_none() && !it.is_refused);
        let in_vain = waiting.map(|it| it.0).filter(|&id| self.has_stood_aside_in_vain(cx.now, id));
        for id in Vec::from_iter(in_vain) {
            self.finish(cx, id, Err(Failure::TryAgain("the shard did not answer")));
        }
    }

    /// The chain's first waiting job, unless too much is under way ahead of it.
    fn next_of(&self, chain: JobId) -> Option<JobId> {
        self.chains.by_first_job.get(&chain).filter(|it| it.passed_on.is_none())?;
        let (mut from, mut attempts) = (chain, 0);
        loop {
            let (id, job) =
                self.queue.in_chain(chain, from).next().filter(|it| !it.1.is_refused)?;
            let Some(serial) = job.attempt else { return Some(id) };
            let jobs = self.attempts[&serial].jobs.iter().copied();
            let is_own = |id: &JobId| self.queue[*id].chained.is_some_and(|it| it.chain == chain);
            (from, attempts) = (jobs.rev().find(is_own)? + 1, attempts + 1);
            if attempts == MOST_ATTEMPTS {
                return None;
            }
        }
    }

    /// The jobs from `first` on that could share an attempt with that much room.
    fn plan(&mut self, cx: &mut Context<T>, first: JobId, room: &mut Room) -> Vec<JobId> {
        let chain = self.queue[first].chained.expect("it is in a chain").chain;
        let mut jobs = Vec::new();
        let mut from = first;
        loop {
            let next = self.queue.in_chain(chain, from).next().filter(|it| it.1.attempt.is_none());
            let Some((id, _)) = next else { break };
            from = id + 1;
            if !self.stamp_job(cx, id) || !self.can_share(cx, id) {
                break;
            }
            let Some(left) = room.after(&self.queue[id]) else {
                let first_key = |id: JobId| self.queue[id].command.keys.first();
                let same = jobs.iter().rev().take_while(|&&it| first_key(it) == first_key(id));
                let left_over =
                    Some(same.count()).filter(|&it| it <= MOST_LEFT_OVER.min(jobs.len() / 2));
                jobs.truncate(jobs.len() - left_over.unwrap_or(0));
                room.jobs = 0;
                break;
            };
            *room = left;
            jobs.push(id);
        }
        jobs
    }

    pub(super) fn can_share(&self, cx: &Context<T>, id: JobId) -> bool {
        let job = &self.queue[id];
        (can_run(&job.command) || is_watch(&job.command) || is_question(&job.command))
            && !(job.is_misfit || job.is_refused || self.is_stopped(id) || self.is_too_late(cx, id))
            && !self.needs_silent_shard(id)
    }

    /// Begins an attempt at these jobs, behind the attempt `ahead`, if their keys are free.
    fn try_lock(
        &mut self,
        cx: &mut Context<T>,
        chain: JobId,
        jobs: Vec<JobId>,
        ahead: Option<Serial>,
        mut room: Room,
    ) {
        let (tag, is_home_certain) = match ahead.map(|it| self.attempts[&it].tag_to_follow()) {
            Some(None) => return,
            Some(Some(tag)) => (tag.to_vec(), true),
            None => {
                let (key, is_certain) = self.home_of(&jobs);
                (key.tag().to_vec(), is_certain)
            }
        };
        let (first, serial) = (jobs[0], self.next_serial);
        let born_ms = self.queue[first].born.wall_ms.max(self.earliest_birth_ms);
        let id = AttemptId::new(&tag, born_ms, self.client, serial).for_pipelines();
        let batch = Batch { serial, home: id.key().shard(self.shards), first };
        let is_long = |since_us| cx.now.mono_us >= since_us + LONGEST_HOLD_US;
        if !self.are_keys_free(&jobs, batch) {
            let since_us = *self.chains.get(chain).held_since_us.get_or_insert(cx.now.mono_us);
            if ahead.is_some() || !is_long(since_us) {
                return;
            }
        }
        if !self.may_join(cx, first, batch) {
            if ahead.is_none() && self.chains.get(chain).held_since_us.is_some_and(is_long) {
                self.try_start(cx, first);
            }
            return;
        }
        self.next_serial += 1;
        let mut attempt = Attempt::new(id, batch.home, Wanted::default(), is_home_certain, cx.now);
        // The chains that have waited with it would only take the next turns at some of its keys.
        let was_held = self.chains.get(chain).held_since_us.is_some();
        self.take_along(cx, batch, &mut attempt, &jobs);
        let held = self.chains.by_first_job.iter().filter(|it| it.1.held_since_us.is_some());
        for other in Vec::from_iter(held.map(|(&other, _)| other)) {
            let is_head = |&id: &JobId| self.queue.ahead_in_chain(id).is_none();
            let Some(first) = self.next_of(other).filter(is_head) else { continue };
            let mut left = room;
            let jobs = self.plan(cx, first, &mut left);
            let is_ours = |key| self.queue.usage(key).lockers.contains(&serial);
            if self.keys_of(&jobs).any(|key| was_held || is_ours(key))
                && self.are_keys_free(&jobs, batch)
            {
                self.take_along(cx, batch, &mut attempt, &jobs);
                room = left;
            }
        }
        self.begin(cx, serial, attempt);
    }

    fn keys_of<'a>(&'a self, jobs: &'a [JobId]) -> impl Iterator<Item = &'a Key> + Clone {
        jobs.iter().flat_map(|&id| &self.queue[id].command.keys)
    }

    /// The key whose shard should decide, and whether that is certain.
    ///
    /// Clients that contend for keys choose the lowest shard, as they do for
    /// [crowds](super::crowds). A busy key elsewhere would not change that choice, so its shard
    /// must not be asked to spare it: every attempt would fail until the key had calmed down.
    fn home_of<'a>(&'a self, jobs: &'a [JobId]) -> (&'a Key, bool) {
        let keys = self.keys_of(jobs);
        let contended = keys.clone().filter(|key| self.hot_keys.is_often_contended(key));
        let lowest = contended.min_by_key(|key| key.shard(self.shards));
        let key = lowest.unwrap_or_else(|| self.hot_keys.hottest_of(keys));
        (key, lowest.is_some() || self.hot_keys.is_hot(key))
    }

    /// Whether no other attempt has a key of these jobs, and nothing else is ahead of them on one.
    fn are_keys_free(&self, jobs: &[JobId], batch: Batch) -> bool {
        let stream = self.queue[jobs[0]].stream;
        self.keys_of(jobs).all(|key| {
            let usage = self.queue.usage(key);
            let has_older = || usage.waiting.range(..jobs[0]).any(|&it| !self.stands_aside(it));
            usage.lockers.contains(&batch.serial)
                || usage.lockers.is_empty()
                    && (key.shard(self.shards) == batch.home || !has_older())
                    && !self.may_be_busy(Line::of(stream, key))
        })
    }

    /// Adds one chain's jobs to the attempt, as far as they may join it.
    fn take_along(&mut self, cx: &Context<T>, batch: Batch, attempt: &mut Attempt, jobs: &[JobId]) {
        for &id in jobs {
            if !self.may_join(cx, id, batch) {
                break;
            }
            self.enlist(batch, attempt, id);
            let job = &self.queue[id];
            let wanted = job.wanted.clone().with_names_in(&job.command);
            let shards =
                BTreeSet::from_iter(job.command.keys.iter().map(|it| it.shard(self.shards)));
            for shard in shards.into_iter().filter(|&shard| shard != batch.home) {
                attempt.want_in(shard, &wanted);
            }
        }
        let chain = self.chains.get(self.queue[jobs[0]].chained.expect("it is in one").chain);
        chain.held_since_us = None;
        chain.lacked.iter().for_each(|lacked| attempt.want_in_each(lacked));
    }
}
