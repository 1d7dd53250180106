//! Decides when a waiting job may start, and which others go with it.
//!
//! A lock is held for two round trips, so a key that many want could change hands only a few times a second.
//! Instead, all of this client's jobs that wait for it join one attempt, and run one after another at its
//! decision. A hundred buyers of one item then cost one turn for each gateway.

use std::collections::BTreeSet;

use onetrip_commands::limits::REQUEST_KEYS;
use onetrip_commands::transaction::{AttemptId, can_run};
use onetrip_commands::{Key, Placement};

use super::attempt::Attempt;
use super::queue::JobId;
use super::{Context, Coordinator, Serial, Token};
use crate::ids::ShardId;
use crate::sabotage::{Break, broken};

const BATCH_JOBS: usize = 256;
const BATCH_BYTES: usize = 1 << 20;

/// An attempt as it is being put together.
#[derive(Clone, Copy)]
struct Batch {
    serial: Serial,
    home: ShardId,
    first: JobId,
}

impl<T> Coordinator<T> {
    /// Moves each stirred job on, oldest first.
    pub(super) fn schedule(&mut self, cx: &mut Context<T>) {
        while let Some(id) = self.stirred.pop_first() {
            match self.queue.get(id).map(|job| job.attempt) {
                Some(None) => self.try_start(cx, id),
                Some(Some(serial)) => self.try_decide(cx, serial),
                None => {}
            }
        }
    }

    /// The first few deposits can't know that the bank is the hot key. As soon as another job shows that,
    /// an attempt that is locking it starts again. Its release travels right behind its lock.
    pub(super) fn correct_homes(&mut self, cx: &mut Context<T>, id: JobId) {
        let key = self.heat.hottest(&self.queue[id].command.keys);
        if let Some(serial) = self.queue.usage(key).locker
            && let attempt = &self.attempts[&serial]
            && let first = &self.queue[attempt.jobs[0]].command.keys
            && !attempt.is_deciding()
            && self.heat.hottest(first) == key
        {
            self.withdraw(cx, serial);
        }
    }

    fn try_start(&mut self, cx: &mut Context<T>, id: JobId) {
        let job = &self.queue[id];
        // A command within one shard was here only to stay behind a transaction.
        if let Placement::Shard(shard) = job.command.placement(self.shards)
            && self.queue.predecessors(id).next().is_none()
        {
            self.queue.stir_around(id, &mut self.stirred);
            let job = self.queue.remove(id);
            let token = job.token.expect("a waiting job is unanswered");
            return cx.host.submit(shard, job.stream, job.command, Token::Caller(token));
        }
        if job.command.keys.iter().any(|key| self.queue.usage(key).locker.is_some()) {
            return;
        }
        let hottest = self.heat.hottest(&job.command.keys);
        let batch = Batch { serial: self.next_serial, home: hottest.shard(self.shards), first: id };
        if !self.may_join(cx, id, batch) {
            return;
        }
        self.next_serial += 1;
        let born_ms = job.born.wall_ms.max(self.earliest_birth_ms);
        let attempt_id = AttemptId::new(hottest.tag(), born_ms, self.client, batch.serial);
        let mut attempt = Attempt::new(attempt_id, batch.home, self.heat.level(hottest), cx.now);
        self.gather(cx, batch, &mut attempt);
        self.begin(cx, batch.serial, attempt);
    }

    fn gather(&mut self, cx: &Context<T>, batch: Batch, attempt: &mut Attempt) {
        let is_alone = self.queue[batch.first].misfits > 0;
        let (mut candidates, mut keys, mut bytes) = (BTreeSet::from([batch.first]), 0, 0);
        while let Some(id) = candidates.pop_first() {
            let command = &self.queue[id].command;
            (keys, bytes) = (keys + command.keys.len(), bytes + command.program.len());
            if id != batch.first {
                if is_alone || attempt.jobs.len() == BATCH_JOBS || keys > REQUEST_KEYS || bytes > BATCH_BYTES
                {
                    break;
                }
                if !self.suits(id, batch) || !self.may_join(cx, id, batch) {
                    continue;
                }
            }
            attempt.jobs.push(id);
            attempt.wanted.add(&self.queue[id].wanted);
            self.queue.assign(id, Some(batch.serial));
            self.queue.stir_around(id, &mut self.stirred);
            for key in self.queue[id].command.keys.clone() {
                let shard = key.shard(self.shards);
                if shard != batch.home {
                    let usage = self.queue.usage(&key);
                    if usage.locker.is_some() {
                        continue;
                    }
                    candidates.extend(usage.waiting.range(id..).take(BATCH_JOBS));
                    self.queue.set_locker(&key, Some(batch.serial));
                }
                attempt.add_key(shard, key);
            }
        }
    }

    /// Whether taking the job along would leave its own hottest key no worse off.
    fn suits(&self, id: JobId, batch: Batch) -> bool {
        let job = &self.queue[id];
        let hottest = self.heat.hottest(&job.command.keys);
        job.misfits == 0
            && (hottest.shard(self.shards) == batch.home
                || self.queue.usage(hottest).locker == Some(batch.serial))
    }

    fn may_join(&self, cx: &Context<T>, id: JobId, batch: Batch) -> bool {
        let job = &self.queue[id];
        let is_available = |key: &Key| match self.queue.usage(key) {
            usage if usage.locker.is_some() => usage.locker == Some(batch.serial),
            // An older job that needs several keys must not be starved by younger ones that need one.
            usage => key.shard(self.shards) == batch.home || usage.waiting.first() == Some(&id),
        };
        // Following only jobs older than the batch's first keeps attempts from waiting on each other.
        let can_follow = |(key, earlier): (&Key, JobId)| match self.queue[earlier].attempt {
            Some(serial) if serial == batch.serial => true,
            Some(serial) => {
                earlier < batch.first
                    && self.attempts[&serial].home == batch.home
                    && key.shard(self.shards) == batch.home
            }
            None => false,
        };
        // The home's keys are not touched before the decision, which waits for the plain command. Only a job's
        // first attempt counts on that, so that one that is stuck does not hold up batch after batch.
        let can_lock_meanwhile = |key: &Key| key.shard(self.shards) == batch.home && !job.has_started;
        can_run(&job.command)
            && job.command.keys.iter().all(is_available)
            && self.queue.predecessors(id).all(can_follow)
            && self.keys_behind_plain(cx, id).all(can_lock_meanwhile)
    }

    /// Plain commands are in another session, so the only way to stay behind them is to wait.
    pub(super) fn keys_behind_plain(&self, cx: &Context<T>, id: JobId) -> impl Iterator<Item = &Key> {
        let job = &self.queue[id];
        job.command.keys.iter().filter(|key| {
            cx.host.is_busy(key.shard(self.shards), job.stream, key) && !broken(Break::TransactionOvertakes)
        })
    }
}
