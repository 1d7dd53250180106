//! Keeps writes and expiries from getting ahead of a key's [waiters](onetrip_commands::awaited).

use std::collections::BTreeMap;

use bytes::Bytes;
use onetrip_commands::awaited::{self, LONGEST_WAIT_MS, Overtaken};
use onetrip_commands::transaction::{Step, StepReply};
use onetrip_commands::{Command, Effects, Key, Reply, blocking, restore};

use super::{ExecutionMode, Pipeline};
use crate::deadline::{self, TermTime};
use crate::ids::{Now, RequestId, SessionId};
use crate::replica::leader::parked::{Blocker, Write};
use crate::replica::leader::shard::Output;
use crate::sabotage::{Break, broken};
use crate::version::Version;

/// A wait that is [limited](Pipeline::is_limited) ends once the write's deadline is this near.
const DEADLINE_MARGIN_MS: u64 = 500;

/// Times the waits that are limited.
///
/// A pipeline's writes wait behind one another. Those behind a write whose waiters were served get
/// their time anew. Those behind one that waited in vain do not, so that the session moves on.
#[derive(Default)]
pub struct Holds {
    /// When each write was last held.
    held_us: BTreeMap<RequestId, u64>,
    /// When a held write of each session last found its waiters served.
    served_us: BTreeMap<SessionId, u64>,
}

impl Holds {
    pub fn tick(&mut self, now: Now) {
        let is_recent = |at_us: u64| now.mono_us < at_us + LONGEST_WAIT_MS * 1000;
        self.held_us.retain(|_, at_us| is_recent(*at_us));
        self.served_us.retain(|_, at_us| is_recent(*at_us));
    }

    fn note_unhindered(&mut self, id: RequestId, now: Now) {
        if self.held_us.remove(&id).is_some() {
            self.served_us.insert(id.session, now.mono_us);
        }
    }
}

impl Pipeline<'_, '_> {
    /// Runs the write's command to its output, unless waiters must be served first.
    pub(super) fn execute_behind_waiters(
        &mut self,
        write: &Write,
        mode: ExecutionMode,
    ) -> Result<Output, Blocker> {
        let output = self.execute(write.command(), Some(write.request.id), mode)?;
        let overtaken = self.cx.executor.take_overtaken();
        if overtaken.is_none() {
            self.throttles.holds.note_unhindered(write.request.id, self.cx.now);
        }
        let Some(whom) = overtaken.filter(|_| !output.effects.is_empty()) else {
            return Ok(output);
        };
        let born_ms = Step::heading(write.command()).map(|it| it.id.born_ms());
        // A job has waited before it began.
        if self.shard.job.as_ref().is_some_and(|job| job.writer == write.request.id)
            || self.is_limited() && !self.has_time_left(write, born_ms)
            || !self.phase.has_logged_barrier() && broken(Break::NewLeaderOvertakes)
            || broken(Break::WaiterIsOvertaken)
            || whom == Overtaken::PutBack && broken(Break::TypeChangeIgnoresBorrowers)
            || whom == Overtaken::GiveUp && broken(Break::TypeChangeIgnoresGiveUp)
            || whom == Overtaken::LatePutBack && broken(Break::LateBorrowerIsIgnored)
        {
            return Ok(output);
        }
        // A successor may not know of these waiters, so its replay could take the element.
        let refusal = |reply| Output {
            depends_on_our_clock: !broken(Break::DeferralIsFast),
            ..Output::reply_only(reply)
        };
        match whom {
            Overtaken::Line => Ok(refusal(blocking::DEFERRED.encode())),
            // A decision must free its locks, or the waiters could not be served.
            _ if born_ms.is_some() => Ok(refusal(StepReply::GaveWay.encode())),
            // The put-back may be stuck behind this very write, as are others of its session.
            Overtaken::LatePutBack => {
                Ok(refusal(Reply::error(format!("TRYAGAIN {}", deadline::REFUSAL)).encode()))
            }
            _ => {
                if self.is_limited() {
                    self.throttles.holds.held_us.insert(write.request.id, self.cx.now.mono_us);
                }
                if whom == Overtaken::Waiters {
                    self.hold_pushes(write.command());
                }
                Err(Blocker::Waiters)
            }
        }
    }

    /// Whether a write that has waited for long goes ahead. Otherwise it waits until its deadline,
    /// and is then refused like any other.
    fn is_limited(&self) -> bool {
        !self.core.settings.version.has(Version::V0_7) || broken(Break::HeldWriteGoesAhead)
    }

    /// Has younger pushes to the write's keys wait behind it.
    fn hold_pushes(&mut self, write: &Command) {
        if !self.phase.is_serving(self.core) || !self.may_log_on(write) {
            return;
        }
        self.cx.store.allow_disk_reads(true);
        let cells = &self.shard.tail.over(self.cx.store);
        let effects = awaited::hold_pushes(write, self.cx.now.wall_ms, cells);
        self.log_unasked(write, effects);
    }

    /// Whether a key that is past its time must not be removed yet.
    pub(super) fn is_kept_for_waiters(&mut self, key: &Key, now_ms: u64) -> Result<bool, Blocker> {
        let cells = &self.shard.tail.over(self.cx.store);
        let is_kept = self.cx.executor.awaited().delays_expiry(key, cells, now_ms);
        self.shard.warming.check(self.cx)?;
        Ok(is_kept && !broken(Break::WaiterIsOvertaken))
    }

    /// A job keeps the waiters' pops off its keys, so it must not begin before they have run.
    pub(super) fn keep_job_behind_waiters(&mut self, command: &Command) -> Result<(), Blocker> {
        let cells = &self.shard.tail.over(self.cx.store);
        let is_late = self.cx.now.wall_ms.abs_diff(command.clock_ms()) >= LONGEST_WAIT_MS;
        let is_serving = self.cx.executor.awaited().is_serving(&command.keys, cells);
        self.shard.warming.check(self.cx)?;
        if !is_serving || restore::has_pass(command) || is_late && self.is_limited() {
            return Ok(());
        }
        self.hold_pushes(command);
        Err(Blocker::Waiters)
    }

    /// Runs the pops that have accepted an offer. Returns whether any has got its element.
    pub(super) fn serve_waiters(&mut self, held: &Command) -> bool {
        let (awaited, now_ms) = (self.cx.executor.awaited().clone(), self.cx.now.wall_ms);
        self.cx.store.allow_disk_reads(true);
        awaited.note_held(&held.keys, &self.shard.tail.over(self.cx.store));
        self.phase.is_serving(self.core)
            && awaited.run_tries(self.core.shard, now_ms, |attempt| self.run_try(attempt))
    }

    /// For a limited wait. `born_ms` is that of a transaction's step.
    fn has_time_left(&self, write: &Write, born_ms: Option<u64>) -> bool {
        let now = self.core.deadline_clock(self.cx.now);
        born_ms.is_none_or(|born_ms| self.cx.now.wall_ms.abs_diff(born_ms) < LONGEST_WAIT_MS)
            && (!write.wait.has_lasted(LONGEST_WAIT_MS * 1000, self.cx.now)
                || self.throttles.holds.served_us.contains_key(&write.request.id.session))
            && !write
                .request
                .deadline
                .is_overdue(TermTime { ms: now.ms + DEADLINE_MARGIN_MS, ..now })
    }

    /// The try's own request later gets the reply from its token, or else does the work.
    fn run_try(&mut self, attempt: &Command) -> Option<(Bytes, bool)> {
        if !self.may_log_on(attempt) {
            return None;
        }
        let mode = ExecutionMode { may_read_disk: true, is_long: false };
        let Output { effects, reply, .. } = self.execute(attempt, None, mode).ok()?;
        if self.cx.executor.take_overtaken().is_some() {
            return None;
        }
        let has_effects = !effects.is_empty();
        self.log_unasked(attempt, effects);
        Some((reply, has_effects))
    }

    fn may_log_on(&mut self, command: &Command) -> bool {
        self.transactions.passable_locks(command).is_empty()
            && !command.keys.iter().any(|key| self.shard.keys_of_job().contains(key))
            && !self.shard.tail.is_full(self.core)
    }

    /// Like an expiry, such a change has no session and no witness, and nobody is told of it.
    fn log_unasked(&mut self, command: &Command, mut effects: Effects) {
        if !effects.is_empty() {
            self.shard.tail.log_timers_and_tokens(self.core, self.cx.now, &mut effects);
            self.shard.log_timed(self.core, self.cx, &command.keys, effects, None);
        }
    }
}
