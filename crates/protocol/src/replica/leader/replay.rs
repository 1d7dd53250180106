//! Replays the [`Backlog`], and lets the requests that waited for a leader go in between.
//!
//! Invariant: before the barrier, a new request runs only once the backlog has nothing left on its keys. So
//! every prefix of the log has each key's completed writes before anything newer, and a successor can take
//! up the same recovery from wherever this one got to. For the same reason, nothing logged before the barrier
//! moves a home or declares complete a write that is yet to be replayed. No verdict is fast until then.

use onetrip_commands::Outcome;

use super::backlog::Backlog;
use super::homes::Tags;
use super::parked::Blocker;
use super::turns::Licence;
use super::{Leader, Phase};
use crate::ids::{Index, Regions, RequestId, Seq};
use crate::message::Request;
use crate::replica::{Context, Core, Milestone};
use crate::sabotage::{Break, broken};

/// A queue of seconds is taken in slices, so that the thread's shards keep up their heartbeats and the
/// first answers leave before the last request has run.
const QUEUED_PER_FLUSH: usize = 128;
/// Replays that nobody waits for only fill a slice up to this.
const REPLAYS_PER_FLUSH: usize = 32;
/// But there are always this many, so that replay ends even under overload. Clients shed no load until then.
const MIN_REPLAYS_PER_FLUSH: usize = 8;

pub struct Replay {
    backlog: Backlog,
    writes: usize,
    /// Replays that nobody waits for take half the followers' window at most, and leave the rest to those
    /// that somebody does: the bytes of this round, and the entry that must commit before the next.
    round_bytes: usize,
    last_round_at: Index,
}

impl Replay {
    pub fn new(backlog: Backlog) -> Replay {
        Replay { backlog, writes: 0, round_bytes: 0, last_round_at: 0 }
    }

    fn may_go_on(&self, core: &Core) -> bool {
        core.committed.index >= self.last_round_at || self.backlog.first().is_none()
    }
}

impl Leader {
    /// Whether a flush would get anywhere.
    pub(super) fn has_queued_work(&self, core: &Core) -> bool {
        match &self.phase {
            Phase::Recovering(recovery) => recovery.is_done(),
            Phase::Replaying(replay) if replay.may_go_on(core) => true,
            _ => self.may_run_requests() && self.parked.waits_for(&Blocker::Leader),
        }
    }

    pub(super) fn may_run_requests(&self) -> bool {
        match &self.phase {
            Phase::Replaying(replay) => replay.backlog.is_indexed(),
            Phase::Serving => true,
            Phase::Bequeathed { .. } => broken(Break::ServeAfterBequest),
            Phase::Recovering(_) => false,
        }
    }

    pub(super) fn work_off_queues(&mut self, core: &mut Core, cx: &mut Context) {
        if let Phase::Replaying(replay) = &mut self.phase {
            replay.backlog.index_some(core);
        }
        if self.may_run_requests() {
            let steps = (0..QUEUED_PER_FLUSH).take_while(|_| self.step_queue(core, cx)).count();
            self.replay_in_order(
                core,
                cx,
                REPLAYS_PER_FLUSH.saturating_sub(steps).max(MIN_REPLAYS_PER_FLUSH),
            );
        }
    }

    fn replay_in_order(&mut self, core: &mut Core, cx: &mut Context, count: usize) {
        for _ in 0..count {
            let Phase::Replaying(replay) = &self.phase else { return };
            let Some(id) = replay.backlog.first() else {
                core.report(cx, Milestone::Replayed { writes: replay.writes });
                return self.log_barrier(core, cx);
            };
            if !replay.may_go_on(core) || !cx.executor.has_time_for_brief() {
                return;
            }
            let (index, bytes) = (self.tail.open_index(core), self.tail.bytes(core));
            self.replay(core, cx, id);
            let Phase::Replaying(replay) = &mut self.phase else { return };
            replay.round_bytes += self.tail.bytes(core).saturating_sub(bytes);
            if replay.round_bytes > core.settings.in_flight_bytes / 2 {
                (replay.round_bytes, replay.last_round_at) = (0, index);
            }
        }
    }

    /// Runs the request that has waited longest for a leader, or a replay that it needs. False if it can't.
    fn step_queue(&mut self, core: &mut Core, cx: &mut Context) -> bool {
        let Some(work) = self.parked.oldest(&Blocker::Leader) else { return false };
        let needed = match &self.phase {
            Phase::Replaying(replay) if !broken(Break::ServeBeforeReplay) => {
                replay.backlog.next_before(&work.command().keys)
            }
            _ => None,
        };
        match needed {
            Some(_) if !cx.executor.has_time_for_brief() => return false,
            Some(id) => self.replay(core, cx, id),
            None => {
                let work = self.parked.take_oldest(&Blocker::Leader).expect("it is waiting");
                self.attempt(core, cx, work, Licence::Plain);
                self.run_woken(core, cx, Licence::Plain);
            }
        }
        true
    }

    /// What the log may say of the request's session: that all its writes below this are logged.
    pub(super) fn logged_below(&self, request: &Request) -> Seq {
        let unreplayed = match &self.phase {
            Phase::Replaying(replay) if !broken(Break::CompletedPassesBacklog) => {
                replay.backlog.first_seq_of(request.id.session)
            }
            _ => None,
        };
        request.completed_below.min(unreplayed.unwrap_or(Seq::MAX))
    }

    fn replay(&mut self, core: &mut Core, cx: &mut Context, id: RequestId) {
        let Phase::Replaying(replay) = &mut self.phase else { return };
        let (Some(request), may_hold) = replay.backlog.take(core, id) else { return };
        cx.store.allow_disk_reads(true);
        if self.could_have_completed(cx, &request, may_hold)
            && self.run_again(core, cx, &request)
            && let Phase::Replaying(replay) = &mut self.phase
        {
            replay.writes += 1;
            core.counters.recovered_writes += 1;
        }
    }

    fn could_have_completed(&self, cx: &Context, request: &Request, may_hold: Regions) -> bool {
        let state = self.tail.state();
        // No home has moved in this term, so these are the rules at the end of the inherited log.
        let rule = Tags::read(&request.command.keys, &self.tail.over(cx.store)).rule(state);
        let has_gap = request.follows.iter().any(|&seq| state.is_new(RequestId { seq, ..request.id }))
            && !broken(Break::ReplayIgnoresFollows);
        state.is_new(request.id) && (rule.is_met_by(may_hold) && !has_gap || broken(Break::ReplayAnyRecord))
    }

    /// True if it was logged.
    fn run_again(&mut self, core: &mut Core, cx: &mut Context, request: &Request) -> bool {
        // A request that completed met no key that was overdue by its own clock, so it meets none now.
        // One that was sent while there was no leader must not see what had expired by then.
        let command = &request.command;
        let now_ms = command.clock_ms().min(cx.now.wall_ms);
        loop {
            let outcome =
                cx.executor.replay(command, request.id.version(), now_ms, &self.tail.over(cx.store));
            match outcome {
                Some(Outcome::Done { reply, effects }) => {
                    self.log_write(core, request, reply, effects);
                    self.tail.close_by(core, cx.now, 0);
                    return true;
                }
                Some(Outcome::Overdue(key)) => self.expire(core, cx, key),
                // It met the lock the first time too, and was never answered. A long script was given no
                // fast verdict.
                Some(Outcome::Locked(_)) | None => return false,
            }
        }
    }
}
