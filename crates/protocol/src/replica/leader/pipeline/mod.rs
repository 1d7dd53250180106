//! A request's way from its arrival to its reply.
//!
//! ```text
//! admit ──► attempt ──► write, read or remote step ──► reply
//!              ▲                 │ Err(Blocker)
//!              └─── woken ◄── park
//! ```
//!
//! A request runs as soon as it arrives, on the replica's own thread, and nothing here ever waits.
//! A stage that cannot go on returns the [`Blocker`] that is in its way. The request is then
//! [parked](super::parked), and starts again from the beginning when it is woken.
//!
//! [`mod@write`] and [`read`] are the two main ways. This file has what comes before them, and
//! [`resume`] takes parked requests up again.

mod commit_rule;
mod deduplicate;
mod execute;
mod read;
mod resume;
mod room;
#[cfg(test)]
mod tests;
mod throttles;
mod waiters;
pub mod write;

use onetrip_commands::transaction::Step;
use onetrip_commands::{Command, Key};

use self::execute::ExecutionMode;
pub use self::throttles::{RateLimiter, Throttles, refuses_session};
use super::parked::{Blocker, RemoteStep, Work, Write};
use super::phase::Phase;
use super::shard::{Flusher, Shard};
use super::transactions::{Prepared, Transactions};
use crate::ids::{ClientId, RequestId};
use crate::message::{Class, ClientBody};
use crate::replica::{Context, Core, Task, Warm};
use crate::sabotage::{Break, broken};

/// The parts of a leader that a request passes through, borrowed for the handling of one event. It
/// has no state of its own.
pub struct Pipeline<'a, 'c> {
    pub core: &'a mut Core,
    pub cx: &'a mut Context<'c>,
    pub phase: &'a mut Phase,
    pub shard: &'a mut Shard,
    pub flusher: &'a mut Flusher,
    pub throttles: &'a mut Throttles,
    pub transactions: &'a mut Transactions,
}

impl Pipeline<'_, '_> {
    /// Runs work that has just arrived, or parks it.
    pub fn admit(&mut self, work: Work) {
        self.give_out_log_room();
        // It is a retry, and the copy that is parked will be answered.
        if self.shard.parked.holds(&work) {
            if let Some(session) = work.session().filter(|_| self.shard.tail.is_full(self.core)) {
                self.refuse_in(work.class(), session.client);
            } else if self.shard.parked.holds_for_keys(&work) {
                self.tell_of_wait_for_keys(&work);
            }
            return;
        }
        if !self.may_run_requests() || self.shard.parked.waits_for(&Blocker::Leader) {
            return self.park(work, Blocker::Leader);
        }
        // Only here, so that no write is passed back and forth between pins and locks.
        if let Some(key) = self.pinned_key(&work) {
            return self.park(work, Blocker::Pin(key));
        }
        self.attempt(work, ExecutionMode::PLAIN);
        // This request may have released a lock. What waited for the lock goes before the next
        // request, which might take it again.
        self.run_woken(ExecutionMode::PLAIN);
    }

    /// A key whose pins the work should wait for. A transaction's steps do not, since other shards
    /// wait for them, and give up soon.
    fn pinned_key(&self, work: &Work) -> Option<Key> {
        let Work::Write(Write { request, class, .. }) = work else { return None };
        let key = self.shard.pins.first_among(&request.command.keys)?;
        let waits = !request.command.read_only
            && !Step::is_step(&request.command)
            && self.may_wait_for_pins(request.id, *class);
        waits.then(|| key.clone())
    }

    /// A key whose firm pins the work should wait for, if it is the early lock of a writer.
    fn firmly_pinned_key(&self, work: &Work) -> Option<Key> {
        let Work::Write(Write { request, class, .. }) = work else { return None };
        let key = self.shard.pins.first_firm_among(&request.command.keys)?;
        let step = Step::heading(&request.command)?;
        let waits = step.is_early && step.takes_locks && !step.id.only_reads();
        (waits && self.may_wait_for_pins(request.id, *class)).then(|| key.clone())
    }

    fn may_wait_for_pins(&self, id: RequestId, class: Class) -> bool {
        self.shard.tail.state().is_new(id)
            && self.shard.parked.has_room_to_spare(&self.core.settings, class)
    }

    /// Without the date, no request and no replay can tell which keys have expired.
    fn may_run_requests(&self) -> bool {
        self.phase.may_run_requests()
            && (self.cx.now.knows_date() || broken(Break::ServeWithoutDate))
    }

    /// Runs the work to its reply, or as far as its first blocker.
    fn attempt(&mut self, mut work: Work, mode: ExecutionMode) {
        // Even a write that is refused unrun reads its tags. With no room to park it, a miss brings
        // it straight back here, so it must not miss again.
        self.cx.store.allow_disk_reads(mode.may_read_disk);
        if let Work::Write(write) = &mut work {
            // While a staged decision waited, its locks may have been confirmed.
            write.completed.take_if(|decision| Step::is_stage(decision));
        }
        if !self.may_run_requests() {
            return self.park(work, Blocker::Leader);
        }
        match self.transactions.prepare(self.core, self.cx, self.shard, self.flusher, &mut work) {
            Prepared::Ready => {}
            Prepared::TakenOver => return,
            // The transactions have checked for room, by a stricter bound than `park` has.
            Prepared::Waits(blocker) => return self.shard.parked.park(work, blocker, self.cx.now),
        }
        if let Some(key) = self.firmly_pinned_key(&work) {
            self.transactions.tell_of_wait(self.core, self.cx, work.command());
            return self.park(work, Blocker::Pin(key));
        }
        self.cx.executor.set_steady_time(work.steady_time_ms());
        let mut outcome = self.run(&work, mode);
        while let Err(Blocker::Unnamed(key)) = outcome {
            work.add_built_key(key, self.cx.executor.take_detour());
            self.cx.executor.set_steady_time(work.steady_time_ms());
            // A long turn is for one run. Brief ones are paced, so this loop cannot hold the
            // thread.
            outcome = self.run(&work, ExecutionMode { is_long: false, ..mode });
        }
        self.cx.executor.set_steady_time(None);
        if outcome == Err(Blocker::Waiters) && self.serve_waiters(work.command()) {
            return self.attempt(work, ExecutionMode::PLAIN);
        }
        if let Err(blocker) = outcome {
            if let (Blocker::Disk(id), true) = (&blocker, mode.is_long) {
                self.throttles.costly.note_warming_long(*id);
            }
            self.park(work, blocker);
        }
    }

    fn run(&mut self, work: &Work, mode: ExecutionMode) -> Result<(), Blocker> {
        let command = work.command();
        if let Some(replay) = self.phase.replay() {
            replay.check_may_run(command)?;
        }
        let is_cut_short = matches!(work, Work::Write(write) if self.is_cut_short(write));
        if command.read_only && !mode.is_long && !is_cut_short {
            self.throttles.costly.check_may_read(self.cx.now)?;
        }
        match work {
            Work::Write(write) => self.write(write, mode)?,
            Work::Read(read, ..) => self.read(read, work.class(), mode)?,
            Work::Remote { step, .. } => self.run_remote_step(command, step, mode)?,
        }
        if let Phase::Replaying(replay) = self.phase {
            replay.note_ran(command, &mut self.shard.parked);
        }
        Ok(())
    }

    fn run_remote_step(
        &mut self,
        command: &Command,
        step: &RemoteStep,
        mode: ExecutionMode,
    ) -> Result<(), Blocker> {
        // A step that we drop costs only time. The leader that asked gives up after a while, and
        // the transaction's client then sends the same step.
        if !self.shard.tail.is_full(self.core) {
            let output = self.execute(command, None, mode)?;
            self.transactions
                .finish_remote_step(self.core, self.cx, self.shard, step, command, output);
        }
        Ok(())
    }

    /// Parks the work if there is room for it, and has its cells warmed if it waits for the disk.
    fn park(&mut self, mut work: Work, blocker: Blocker) {
        let is_long =
            self.throttles.costly.warming_long().is_some_and(|id| blocker == Blocker::Disk(id));
        if !self.shard.parked.has_room_for(&self.core.settings, &work, &blocker) {
            // Everything that is parked may be waiting for this request, so it must not be dropped
            // merely because its cells are cold. It waits for the disk on this thread instead.
            if let Blocker::Disk(_) = blocker {
                return self.attempt(work, ExecutionMode { may_read_disk: true, is_long });
            }
            if let Work::Write(write) = &mut work
                && write.is_readers_decision()
                && !std::mem::replace(&mut write.is_given_up, true)
            {
                return self.attempt(work, ExecutionMode::PLAIN);
            }
            if blocker.is_on_keys() {
                self.tell_of_wait_for_keys(&work);
            }
            // Either this request or a later one of its session is dropped.
            if let Some(session) = work.session() {
                self.refuse_in(work.class(), session.client);
            }
            if !self.shard.parked.make_room_for(&self.core.settings, &work) {
                return;
            }
        }
        if let Blocker::Disk(id) = blocker {
            self.core.counters.cold_requests += 1;
            let (command, is_logged) = (work.command(), !matches!(work, Work::Read(..)));
            let work =
                self.shard.tail.dry_run_of(self.core, self.cx.now, command, is_logged, is_long);
            self.cx.out.tasks.push(Task::Warm(Warm { id, work }));
        }
        self.shard.parked.park(work, blocker, self.cx.now);
    }

    /// Keeps the work's client from taking us for silent or full, and refusing other keys'
    /// requests.
    fn tell_of_wait_for_keys(&mut self, work: &Work) {
        if let Some(session) = work.session() {
            self.core.tell_client(self.cx, session.client, ClientBody::WaitingForKeys);
        }
    }

    /// Of readers' requests the client is not told, since a gateway would refuse all its users.
    fn refuse_in(&mut self, class: Class, client: ClientId) {
        match class {
            Class::Plain => self.refuse(client),
            Class::Readers => self.core.counters.refused_full += 1,
        }
    }

    /// Tells a client that a request of its has found no room, so that it slows down.
    fn refuse(&mut self, client: ClientId) {
        self.core.counters.refused_full += 1;
        self.core.tell_client(self.cx, client, ClientBody::Full);
    }
}
