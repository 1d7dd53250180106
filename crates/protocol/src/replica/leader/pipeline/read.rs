//! A read's way through the leader: execute, choose the commit rule, reply.
//!
//! A read runs against the end of the log like a write, but is not logged. If it may have seen an
//! uncommitted write of another session, its reply is final only once the log so far is committed.
//! So it is if it has asked the time, which the log notes for the next leader, or if a write that
//! it did not see might yet be replayed after its [deadline](crate::deadline).

use bytes::Bytes;
use onetrip_commands::transaction::{Step, StepReply};
use onetrip_commands::{Command, Effects, log_end};

use super::{ExecutionMode, Pipeline, commit_rule};
use crate::message::{Class, ClientBody, Origin, Position, Read, WriteResult};
use crate::replica::leader::parked::Blocker;
use crate::replica::leader::tail::cutoff;
use crate::sabotage::{Break, broken};

impl Pipeline<'_, '_> {
    /// Runs a read and answers it, unless something is in its way.
    pub(super) fn read(
        &mut self,
        read: &Read,
        class: Class,
        mode: ExecutionMode,
    ) -> Result<(), Blocker> {
        let tail = &self.shard.tail;
        // If it waits in vain for a write, its session is closed, and so enters the state.
        if !read.follows.is_empty() && super::refuses_session(self.core, tail, read.session, class)
        {
            self.refuse_in(class, read.session.client);
            return Ok(());
        }
        self.check_follows(read.session, &read.follows)?;
        let mut told_time = Vec::new();
        // Once a forwarded read's logged copy has run, so may what was pipelined behind it.
        let is_in_turn = |origin: &Origin| {
            self.shard.is_in_order(origin)
                && (self.shard.tail.state().is_new(origin.id()) || broken(Break::PlainReadRunsLate))
        };
        let result = if log_end::is_command(&read.command) {
            WriteResult::Reply(self.tell_log_end()?)
        } else if read.origin.as_ref().is_none_or(is_in_turn) {
            let output = self.execute(&read.command, None, mode)?;
            told_time = output.told_time;
            if Step::is_ledger_scan(&read.command)
                && self.phase.is_serving(self.core)
                && let Some(StepReply::Unfinished(found)) = StepReply::decode(&output.reply)
            {
                self.shard.lasting_locks.update(
                    self.core,
                    self.cx.now,
                    &mut self.shard.tail,
                    found,
                );
            }
            WriteResult::Reply(output.reply)
        } else {
            WriteResult::NotRun
        };

        let (bounds, bytes) = (&self.core.settings.bounds, result.reply_bytes());
        self.throttles.costly.note_class_of_reply(bounds, class, bytes, self.cx.now);
        let client = read.session.client;
        let is_open =
            self.phase.is_fast_path_open(self.core) && self.shard.allows_fast_path(self.core);
        let commit_rule = commit_rule::for_read(self.core, self.shard, is_open, read);
        let commit_rule = commit_rule.filter(|_| told_time.is_empty());
        let awaits_cutoff = commit_rule.is_some()
            && !cutoff::is_committed_ahead(self.core, self.cx.now)
            && read.command.keys.iter().any(|key| key.user_name().is_some() || key.is_token())
            && !broken(Break::ReadWithoutCutoff);
        let position = match commit_rule.filter(|_| !awaits_cutoff) {
            Some(commit_rule) => {
                Position { view: self.shard.views.version(), index: None, commit_rule }
            }
            None if self.shard.tail.is_full(self.core) => {
                self.refuse(client);
                return Ok(());
            }
            None => {
                self.log_told_time(&read.command, told_time);
                self.after_all_logged(client)
            }
        };

        self.core.counters.reads += 1;
        self.shard.note_read(self.core, read);
        let logged_up_to = self.shard.tail.state().logged_up_to(read.session);
        let should_be_logged = awaits_cutoff && self.shard.tail.is_lagging(self.core, self.cx.now);
        let ticket = read.ticket;
        let body =
            ClientBody::ReadValue { ticket, result, position, logged_up_to, should_be_logged };
        self.core.tell_client(self.cx, client, body);
        Ok(())
    }

    /// Names an entry that is behind every complete write, for reads of bounded age. Until the
    /// barrier, some complete writes may be in no entry.
    fn tell_log_end(&self) -> Result<Bytes, Blocker> {
        if !self.phase.has_logged_barrier() && !broken(Break::LogEndBeforeBarrier) {
            return Err(Blocker::Barrier);
        }
        Ok(log_end::reply((self.core.term(), self.shard.tail.end_index(self.core))))
    }

    fn log_told_time(&mut self, command: &Command, told_time: Effects) {
        if told_time.is_empty() {
            return;
        }
        // A lock that it ran beneath has read an earlier time.
        let passed_locks = self.transactions.passable_locks(command);
        self.transactions.note_write_beneath(&passed_locks, self.shard.tail.open_index(self.core));
        self.shard.tail.log_effects(told_time);
    }
}
