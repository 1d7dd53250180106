//! Takes up the work that had to wait. Each function does a bounded amount, so that the thread's
//! other shards and its heartbeats get their turn.

use super::{ExecutionMode, Pipeline};
use crate::replica::WarmId;
use crate::replica::leader::parked::Blocker;
use crate::replica::leader::phase::Phase;
use crate::shard_message::ShardMessage;

impl Pipeline<'_, '_> {
    /// Runs what has been woken, what transactions have made due, and a slice of the replay.
    pub fn resume(&mut self) {
        self.run_woken(ExecutionMode::PLAIN);
        while let Some(work) = self.transactions.grant_committed_locks(self.core, self.cx) {
            self.admit(work);
        }
        for _ in 0..self.core.settings.bounds.resumed_per_flush {
            let Some(message) = self.transactions.take_message_to_self(self.core) else { break };
            self.handle_shard_message(message);
        }
        self.work_off_queues();
        self.give_out_log_room();
    }

    /// Runs the writes that found the log full, oldest first. If they had to be sent again, the
    /// nearest clients would always take the room.
    pub(super) fn give_out_log_room(&mut self) {
        for _ in 0..self.core.settings.bounds.resumed_per_flush {
            let parked = &mut self.shard.parked;
            if !parked.waits_for(&Blocker::FullLog) || self.shard.tail.is_full(self.core) {
                return;
            }
            let work = parked.take_oldest(&Blocker::FullLog).expect("it is waiting");
            self.attempt(work, ExecutionMode::PLAIN);
        }
    }

    /// Runs the costly requests that the [rate limiter](super::throttles) now allows.
    pub fn resume_rate_limited(&mut self) {
        for _ in 0..self.core.settings.bounds.resumed_per_flush {
            let parked = &mut self.shard.parked;
            parked.drop_overdue_reads(&self.core.settings, &Blocker::Reads, self.cx.now);
            let Some((work, mode)) = self.throttles.costly.take_allowed(self.cx, parked) else {
                break;
            };
            self.attempt(work, mode);
        }
        self.throttles.costly.schedule_poll(self.cx.now, &self.shard.parked);
    }

    /// Runs the request whose cells have just been warmed. A long one has only that one dry run.
    pub fn handle_warmed(&mut self, id: WarmId) {
        let Some(work) = self.shard.parked.take_oldest(&Blocker::Disk(id)) else { return };
        let is_long = self.throttles.costly.warming_long() == Some(id);
        let may_read_disk = self.shard.warming.begin_repeat(id) || is_long;
        self.attempt(work, ExecutionMode { may_read_disk, is_long });
        self.shard.warming.end_repeat();
        self.run_woken(ExecutionMode::PLAIN);
    }

    /// Handles a message from another shard's leader, and runs whatever that sets going.
    pub fn handle_shard_message(&mut self, message: ShardMessage) {
        let may_log = self.phase.may_run_requests() && !self.shard.tail.is_full(self.core);
        let work =
            self.transactions.handle_message(self.core, self.cx, self.shard, may_log, message);
        if let Some(work) = work {
            self.admit(work);
        }
        self.run_woken(ExecutionMode::PLAIN);
    }

    /// Runs the transactions' timers, and answers the reads of several shards that took too long.
    pub fn tick_transactions(&mut self) {
        for work in self.transactions.tick(self.cx.now, &mut self.shard.parked) {
            self.admit(work);
        }
    }

    /// Runs the work that has been woken, and any that this wakes in turn.
    pub(super) fn run_woken(&mut self, mode: ExecutionMode) {
        for _ in 0..self.core.settings.bounds.resumed_per_flush {
            let Some(work) = self.shard.parked.take_woken() else { break };
            self.attempt(work, mode);
        }
    }

    /// Runs the requests that waited for a leader, and then replays that nobody is waiting for. The
    /// replays always get some share, or a steady load would put the barrier off for ever.
    fn work_off_queues(&mut self) {
        if let Phase::Replaying(replay) = self.phase {
            replay.index_some(self.core, self.cx, &self.shard.tail);
        }
        if !self.may_run_requests() {
            return;
        }
        let bounds = self.core.settings.bounds;
        let steps = (0..bounds.queued_per_flush).take_while(|_| self.step_queue()).count();
        if let Phase::Replaying(replay) = self.phase {
            let count =
                bounds.replays_per_flush.saturating_sub(steps).max(bounds.min_replays_per_flush);
            replay.replay_in_order(self.core, self.cx, self.shard, self.flusher, count);
        }
    }

    /// Runs the request that has waited longest for a leader, or else one replay that has to come
    /// before it. Returns false if it can do neither.
    fn step_queue(&mut self) -> bool {
        let oldest = self.shard.parked.oldest(&Blocker::Leader);
        let Some(work) = oldest.filter(|_| self.phase.may_work_off_queue(self.core)) else {
            return false;
        };
        if let Phase::Replaying(replay) = self.phase
            && let Some(id) = replay.needed_before(work.command())
        {
            if !self.cx.executor.has_time_for_brief() {
                return false;
            }
            replay.replay(self.core, self.cx, self.shard, self.flusher, id);
            if replay.waits_for_room(self.core) {
                self.shard.parked.let_others_pass_oldest(&Blocker::Leader);
            }
            return true;
        }
        let work = self.shard.parked.take_oldest(&Blocker::Leader).expect("it is waiting");
        self.attempt(work, ExecutionMode::PLAIN);
        self.run_woken(ExecutionMode::PLAIN);
        true
    }
}
