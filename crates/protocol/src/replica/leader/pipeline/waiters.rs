//! Keeps a write from getting ahead of the [waiters](onetrip_commands::awaited) for its keys.

use onetrip_commands::awaited::Overtaken;
use onetrip_commands::{Command, blocking};

use super::{ExecutionMode, Pipeline};
use crate::deadline::TermTime;
use crate::replica::leader::parked::{Blocker, Write};
use crate::replica::leader::shard::Output;

/// A write goes ahead once it has waited this long, since a waiter's node may be silent,
const LONGEST_WAIT_US: u64 = 3_000_000;
/// or once its deadline is this near.
const DEADLINE_MARGIN_MS: u64 = 500;

impl Pipeline<'_, '_> {
    /// Runs the write's command to its output, unless waiters must be served first.
    pub(super) fn execute_behind_waiters(
        &mut self,
        write: &Write,
        mode: ExecutionMode,
    ) -> Result<Output, Blocker> {
        let output = self.execute(write.command(), Some(write.request.id), mode)?;
        let overtaken = self.cx.executor.take_overtaken();
        // A long script is too costly to run again at each tick.
        match overtaken
            .filter(|_| !output.effects.is_empty() && !mode.is_long && self.may_wait(write))
        {
            None => Ok(output),
            Some(Overtaken::PutBack) => Err(Blocker::Waiters),
            Some(Overtaken::Line) => {
                // A successor knows of no waiters, so its replay would take the element.
                let deferral = Output::reply_only(blocking::DEFERRED.encode());
                Ok(Output { depends_on_our_clock: true, ..deferral })
            }
            Some(Overtaken::Waiters(source)) => {
                let tries = self.cx.executor.awaited().take_tries(&source, self.cx.now.wall_ms);
                tries.iter().for_each(|attempt| self.run_try(attempt));
                Err(Blocker::Waiters)
            }
        }
    }

    fn may_wait(&self, write: &Write) -> bool {
        let now = self.core.deadline_clock(self.cx.now);
        self.phase.is_serving(self.core)
            && !write.wait.has_lasted(LONGEST_WAIT_US, self.cx.now)
            && !write
                .request
                .deadline
                .is_overdue(TermTime { ms: now.ms + DEADLINE_MARGIN_MS, ..now })
    }

    /// Like an expiry, it has no session and no witness, and nobody is told of it. The try's own
    /// request later gets the reply from its token, or else does the work.
    fn run_try(&mut self, attempt: &Command) {
        let mode = ExecutionMode { may_read_disk: true, is_long: false };
        if self.transactions.passable_locks(attempt).is_empty()
            && !self.shard.tail.is_full(self.core)
            && let Ok(Output { mut effects, .. }) = self.execute(attempt, None, mode)
            && !effects.is_empty()
        {
            self.shard.tail.log_timers_and_tokens(self.core, self.cx.now, &mut effects);
            self.shard.log_removal(self.core, self.cx, &attempt.keys, effects);
        }
    }
}
