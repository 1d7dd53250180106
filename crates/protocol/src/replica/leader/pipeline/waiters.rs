//! Keeps writes and expiries from getting ahead of a key's [waiters](onetrip_commands::awaited).

use std::collections::BTreeMap;

use bytes::Bytes;
use onetrip_commands::awaited::{LONGEST_WAIT_MS, Overtaken};
use onetrip_commands::transaction::{Step, StepReply};
use onetrip_commands::{Command, Key, blocking};

use super::{ExecutionMode, Pipeline};
use crate::deadline::TermTime;
use crate::ids::{Now, RequestId, SessionId};
use crate::replica::leader::parked::{Blocker, Write};
use crate::replica::leader::shard::Output;
use crate::sabotage::{Break, broken};

/// A write waits no longer once its deadline is this near.
const DEADLINE_MARGIN_MS: u64 = 500;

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
        let born_ms =
            overtaken.and_then(|_| Step::heading(write.command())).map(|it| it.id.born_ms());
        let may_wait = match born_ms {
            Some(born_ms) => self.cx.now.wall_ms.abs_diff(born_ms) < LONGEST_WAIT_MS,
            // A job has waited before it began.
            None => self.shard.job.as_ref().is_none_or(|job| job.writer != write.request.id),
        };
        // A successor may not know of these waiters, so its replay could take the element.
        let refusal = |reply| Output {
            depends_on_our_clock: !broken(Break::DeferralIsFast),
            ..Output::reply_only(reply)
        };
        match overtaken.filter(|_| !output.effects.is_empty() && may_wait && self.may_wait(write)) {
            None => Ok(output),
            Some(_) if broken(Break::WaiterIsOvertaken) => Ok(output),
            Some(Overtaken::Line) => Ok(refusal(blocking::DEFERRED.encode())),
            // A decision must free its locks, or the waiters could not be served.
            Some(_) if born_ms.is_some() => Ok(refusal(StepReply::GaveWay.encode())),
            Some(_) => {
                self.throttles.holds.held_us.insert(write.request.id, self.cx.now.mono_us);
                Err(Blocker::Waiters)
            }
        }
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
        let waits = self.cx.now.wall_ms.abs_diff(command.clock_ms()) < LONGEST_WAIT_MS
            && self.cx.executor.awaited().is_serving(&command.keys, cells);
        self.shard.warming.check(self.cx)?;
        if waits { Err(Blocker::Waiters) } else { Ok(()) }
    }

    /// Runs the pops that have accepted an offer. Returns whether any has got its element.
    pub(super) fn serve_waiters(&mut self, held: &Command) -> bool {
        let (awaited, now_ms) = (self.cx.executor.awaited().clone(), self.cx.now.wall_ms);
        self.cx.store.allow_disk_reads(true);
        awaited.note_held(&held.keys, &self.shard.tail.over(self.cx.store));
        self.phase.is_serving(self.core)
            && awaited.run_tries(self.core.shard, now_ms, |attempt| self.run_try(attempt))
    }

    fn may_wait(&self, write: &Write) -> bool {
        let now = self.core.deadline_clock(self.cx.now);
        (self.phase.has_logged_barrier() || !broken(Break::NewLeaderOvertakes))
            && (!write.wait.has_lasted(LONGEST_WAIT_MS * 1000, self.cx.now)
                || self.throttles.holds.served_us.contains_key(&write.request.id.session))
            && !write
                .request
                .deadline
                .is_overdue(TermTime { ms: now.ms + DEADLINE_MARGIN_MS, ..now })
    }

    /// Like an expiry, it has no session and no witness, and nobody is told of it. The try's own
    /// request later gets the reply from its token, or else does the work.
    fn run_try(&mut self, attempt: &Command) -> Option<(Bytes, bool)> {
        let is_in_job = |key| self.shard.keys_of_job().contains(key);
        if !self.transactions.passable_locks(attempt).is_empty()
            || attempt.keys.iter().any(is_in_job)
            || self.shard.tail.is_full(self.core)
        {
            return None;
        }
        let mode = ExecutionMode { may_read_disk: true, is_long: false };
        let Output { mut effects, reply, .. } = self.execute(attempt, None, mode).ok()?;
        let has_effects = !effects.is_empty();
        if has_effects {
            self.shard.tail.log_timers_and_tokens(self.core, self.cx.now, &mut effects);
            self.shard.log_removal(self.core, self.cx, &attempt.keys, effects);
        }
        Some((reply, has_effects))
    }
}
