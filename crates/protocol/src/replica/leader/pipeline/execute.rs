//! Runs a command against the shard as of the end of the log.
//!
//! Commands are pure functions, so running one changes nothing and can be repeated. What this stage
//! may log is the removal of keys that should be gone before the command sees them: those that are
//! past their time to live, and those that a FLUSHDB has not reached yet.

use onetrip_commands::transaction::{AttemptId, Beneath, Step, StepReply};
use onetrip_commands::{
    Cells, Command, Executor, Key, Outcome, Postponed, Scan, is_late_for_all_spans, restore,
};

use super::Pipeline;
use crate::ids::RequestId;
use crate::replica::leader::parked::Blocker;
use crate::replica::leader::shard::{FEW_KEYS, Output};
use crate::replica::leader::tail::tokens;
use crate::sabotage::{Break, broken};

/// How far one run of a command may hold up the thread.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ExecutionMode {
    /// It may wait for the disk. Otherwise a cell that is not in memory fails the run.
    pub may_read_disk: bool,
    /// It may take more than a brief script's steps, and is limited by time instead. Its reply can
    /// then depend on the machine's speed, so it must never need a replay.
    pub is_long: bool,
}

impl ExecutionMode {
    /// How every request is tried first.
    pub const PLAIN: ExecutionMode = ExecutionMode { may_read_disk: false, is_long: false };
}

impl Pipeline<'_, '_> {
    /// Runs the command to its output. `writer` is the write that it belongs to, if any.
    pub(super) fn execute(
        &mut self,
        command: &Command,
        writer: Option<RequestId>,
        mode: ExecutionMode,
    ) -> Result<Output, Blocker> {
        self.cx.store.allow_disk_reads(mode.may_read_disk);
        if self.shard.gate.turns_away(command) {
            return Ok(Output::reply_only(self.shard.gate.refusal(command)));
        }
        if let Some(key) = self.shard.lock.in_the_way_of(command)
            && !broken(Break::ShardLockIgnored)
        {
            return give_way_or_wait(command, Blocker::Lock(key.clone()));
        }
        if self.phase.replay().is_some_and(|replay| replay.turns_away(command))
            || self.flusher.turns_away(self.core, self.cx, self.shard, command)?
        {
            return Ok(Output::reply_only(StepReply::GaveWay.encode()));
        }
        self.flusher.check_may_run(self.core, self.cx, self.shard, command)?;
        if let Some(refusal) = self.yield_to_job(command, writer)? {
            return Ok(refusal);
        }
        let now = self.cx.now;
        // Once a key has been shown to be gone, no replay may find it alive.
        if writer.is_none() && Scan::hides_overdue_keys(command) && !broken(Break::ScanIsUndated) {
            if !self.phase.has_logged_barrier() {
                return Err(Blocker::Barrier);
            }
            self.shard.tail.log_expiring(self.core, now);
        }
        // A write is first tried by the latest date that its replay might go by.
        let replay_ms = writer.map_or(0, |_| self.shard.tail.replay_date_ms(command));
        let mut expiry_ms = self.shard.tail.expiry_date_ms(now);
        let mut now_ms = expiry_ms.max(replay_ms);
        let own_ms = if broken(Break::DatedByRequest) { command.clock_ms() } else { now.wall_ms };
        let mut passable = self.transactions.passable_locks(command);
        let mut depends_on_our_clock = false;
        // Only a fast write gains by counting spans from its own time, and few steps are fast.
        let exact_ms = if broken(Break::SpanCountsFromSend) { 0 } else { own_ms };
        let sent_ms = command.clock_ms();
        let mut spans_from_ms =
            match Step::is_step(command) || is_late_for_all_spans(sent_ms, own_ms) {
                true => exact_ms,
                false => self.shard.late_spans.floor_ms(&command.keys, sent_ms),
            };
        loop {
            let dates_ms = (now_ms, spans_from_ms);
            let overdue = match self.execute_once(command, writer, dates_ms, &passable, mode)? {
                Outcome::Done { .. }
                    if self.cx.executor.gave_late_span() && spans_from_ms < exact_ms =>
                {
                    spans_from_ms = exact_ms;
                    continue;
                }
                // The later date only tells whether a replay would agree, and may be a wrong one.
                Outcome::Done { .. } if self.cx.executor.went_by_date() && now_ms > own_ms => {
                    (depends_on_our_clock, now_ms) = (true, own_ms);
                    continue;
                }
                // It must not find a key alive that ends before one that it has ended itself.
                Outcome::Done { .. } if self.expiry_date_after_run_ms() > expiry_ms => {
                    expiry_ms = self.shard.tail.expiry_date_ms(now);
                    now_ms = now_ms.max(expiry_ms);
                    continue;
                }
                Outcome::Done { reply, effects } => {
                    if let Some(writer) = writer.filter(|_| self.cx.executor.wants_job()) {
                        self.keep_job_behind_waiters(command)?;
                        let job = self.cx.executor.job_for(command);
                        // The holder of a lock would change the key beneath the job.
                        return Err(match passable.pop() {
                            Some((key, _)) => Blocker::Lock(key),
                            None => self.shard.begin_job(self.cx, job, writer, command),
                        });
                    }
                    if self.cx.executor.gave_late_span() {
                        self.shard.late_spans.note(&command.keys, spans_from_ms);
                    }
                    depends_on_our_clock |= self.cx.executor.went_by_date()
                        && !broken(Break::DatedWriteIsFast)
                        || self.cx.executor.gave_unannounced_span()
                            && !broken(Break::UnannouncedSpanIsFast);
                    self.throttles.costly.note_reply(&self.core.settings.bounds, reply.len(), now);
                    let told_time = self.cx.executor.take_told_time();
                    return Ok(Output { reply, effects, depends_on_our_clock, told_time });
                }
                Outcome::Locked(key) => return Err(Blocker::Lock(key)),
                Outcome::Unnamed(key) => return Err(Blocker::Unnamed(key)),
                Outcome::Overdue(key) if passable.iter().any(|(locked, _)| *locked == key) => {
                    // A locked key does not expire, so the request waits for the lock after all.
                    passable.clear();
                    continue;
                }
                Outcome::Overdue(_) | Outcome::Lapsed if now_ms > expiry_ms => {
                    // Only a leader's date expires keys. But a replay may go by the later one, so
                    // this request must not complete by the fast path.
                    depends_on_our_clock = !broken(Break::KeptKeyIsFast);
                    now_ms = expiry_ms;
                    continue;
                }
                Outcome::Lapsed => {
                    let output = Output::reply_only(StepReply::GaveWay.encode());
                    return Ok(Output { depends_on_our_clock: true, ..output });
                }
                Outcome::Overdue(key) => key,
            };
            if !restore::has_pass(command) && self.is_kept_for_waiters(&overdue, now_ms)? {
                return give_way_at(command, &overdue).ok_or(Blocker::Waiters);
            }
            let expiry = self.cx.executor.expire(&overdue, &self.shard.tail.over(self.cx.store));
            self.shard.warming.check(self.cx)?;
            if self.phase.has_logged_barrier() {
                self.shard.tail.log_expiring(self.core, now);
            } else if !broken(Break::EarlyExpiryIsUndated) {
                // Our date cannot be logged yet, so a successor might replay by an earlier one. A
                // lock or a decision cannot wait, since the barrier may need a release behind it.
                return give_way_or_wait(command, Blocker::Barrier);
            }
            if let Err(error) =
                self.shard.expire(self.core, self.cx, (&overdue, expiry), &command.keys, now_ms)
            {
                // A replay might not find the key overdue, and so not come to this error.
                return Ok(Output {
                    depends_on_our_clock: true,
                    ..Output::reply_only(error.encode())
                });
            } else if command.keys.len() > FEW_KEYS {
                return Err(Blocker::Heavy);
            }
            // A new life must not begin before the old one has ended.
            spans_from_ms = exact_ms;
            self.cx.store.allow_disk_reads(mode.may_read_disk);
        }
    }

    /// Counts it as an expiry if the command that has just run gave a deadline that had passed.
    /// Returns the date by which keys expire from now on.
    fn expiry_date_after_run_ms(&mut self) -> u64 {
        let tail = &mut self.shard.tail;
        tail.note_ended(self.cx.now, self.cx.executor.ended_by_ms());
        if self.phase.has_logged_barrier() {
            tail.log_ended(self.core);
        }
        tail.expiry_date_ms(self.cx.now)
    }

    /// Keeps writes off the keys of a job that is under way. A transaction's lock or decision is
    /// refused and not parked, so that it frees its keys in other shards.
    fn yield_to_job(
        &self,
        command: &Command,
        writer: Option<RequestId>,
    ) -> Result<Option<Output>, Blocker> {
        let Some((running, writer)) = self.shard.job.as_ref().zip(writer) else { return Ok(None) };
        if running.writer == writer {
            return if running.job.is_done() { Ok(None) } else { Err(Blocker::OwnJob) };
        }
        match command.keys.iter().find(|key| running.has(key)).filter(|_| !command.read_only) {
            Some(_) if !Step::is_step(command) => Err(Blocker::OtherJob),
            key => Ok(key.and_then(|key| give_way_at(command, key))),
        }
    }

    /// One call of the executor, in which the `passable` locks are not seen.
    fn execute_once(
        &mut self,
        command: &Command,
        writer: Option<RequestId>,
        (now_ms, spans_from_ms): (u64, u64),
        passable: &[(Key, AttemptId)],
        mode: ExecutionMode,
    ) -> Result<Outcome, Blocker> {
        let outcome = {
            let version = writer.map(RequestId::version).unwrap_or_default();
            let shard = tokens::unpacked(self.core, &self.shard.tail, self.cx.store);
            let beneath = Beneath::new(&shard, passable);
            let cells: &dyn Cells = if passable.is_empty() { &shard } else { &beneath };
            let run_once = |executor: &mut Executor| match mode.is_long {
                true => {
                    let outcome = executor.execute(command, version, now_ms, cells);
                    if executor.was_held_up() { Err(Postponed::Long) } else { Ok(outcome) }
                }
                false => executor.execute_briefly(command, version, now_ms, cells),
            };
            let run = |executor: &mut Executor| executor.with_spans_from(spans_from_ms, run_once);
            let expired_by_ms = self.shard.tail.told_expiry_ms();
            let own_job = self.shard.job.as_ref().filter(|it| Some(it.writer) == writer);
            if own_job.is_some() {
                // A header that has left the cache would seem to have lost what the job staged.
                self.cx.store.allow_disk_reads(true);
            }
            let mut outcome =
                self.cx.executor.with_last_expiry(expired_by_ms, |executor| match own_job {
                    Some(running) => executor.finish_job(&running.job, run),
                    None => run(executor),
                });
            if let Ok(Outcome::Done { effects, .. }) = &mut outcome {
                beneath.restore_locks(effects);
            }
            outcome
        };
        self.shard.warming.check(self.cx)?;
        outcome.map_err(|why| match why {
            Postponed::Busy => Blocker::BriefScript,
            Postponed::Heavy => Blocker::Heavy,
            Postponed::Long => Blocker::LongScript,
        })
    }
}

/// Refuses a transaction's lock or decision, and has any other command wait for `blocker`.
fn give_way_or_wait(command: &Command, blocker: Blocker) -> Result<Output, Blocker> {
    Step::heading(command).map(|_| Output::reply_only(StepReply::GaveWay.encode())).ok_or(blocker)
}

/// The refusal of a transaction's lock or decision, at a key that a plain command would wait for. A
/// successor may know nothing of the cause, so its replay might not give way.
fn give_way_at(command: &Command, key: &Key) -> Option<Output> {
    let reply = match Step::heading(command)?.id.is_for_pipelines() {
        true => StepReply::Obstructed(key.clone()),
        false => StepReply::GaveWay,
    };
    Some(Output { depends_on_our_clock: true, ..Output::reply_only(reply.encode()) })
}
