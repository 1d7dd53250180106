//! The leader's background work: overdue keys, idle sessions, orphans, and requests that wait in vain.
//!
//! None of it runs before the barrier, when it could overtake a write that is yet to be replayed, or while
//! the log lags, when it would only add to the queue.

use bytes::Bytes;
use onetrip_commands::Cell;
use onetrip_commands::transaction::HORIZON_CELL;

use super::Leader;
use super::parked::{Blocker, Work};
use crate::codec;
use crate::entry::Op;
use crate::ids::{Index, Now, Regions, ReplicaId, RequestId};
use crate::message::{PeerBody, Request};
use crate::replica::{Context, Core, Task, Warm, WarmWork};
use crate::sabotage::{Break, broken};

const SWEEP_LIMIT: usize = 64;
const SWEEP_IDLE_US: u64 = 250_000;
const SWEEP_BUSY_US: u64 = 2_000;
/// A client with a slow clock can file an expiry behind the sweep's place, so it starts over this often.
const SWEEP_RESTART_US: u64 = 60_000_000;

pub struct Upkeep {
    sweep_from: Cell,
    sweep_at_us: u64,
    sweep_restart_at_us: u64,
    /// The sweep is behind, and should not wait for ticks.
    sweep_is_busy: bool,
    /// The token of the dry run that the sweep waits for.
    sweep_warming: Option<u64>,
    /// Sessions unused since this entry are forgotten at this time.
    idle_mark: (Index, u64),
    /// When the log last lagged or was full.
    strained_at_us: u64,
}

impl Upkeep {
    pub fn new(core: &Core, now: Now) -> Upkeep {
        Upkeep {
            sweep_from: Cell::new(),
            sweep_at_us: now.mono_us,
            sweep_restart_at_us: 0,
            sweep_is_busy: false,
            sweep_warming: None,
            idle_mark: idle_mark(core, now),
            strained_at_us: 0,
        }
    }

    pub fn due_us(&self) -> Option<u64> {
        self.sweep_is_busy.then_some(self.sweep_at_us)
    }
}

fn idle_mark(core: &Core, now: Now) -> (Index, u64) {
    (core.committed.index, now.mono_us.saturating_add(core.settings.session_ttl_ms.saturating_mul(1000)))
}

impl Leader {
    fn has_slack(&self, core: &Core, now: Now) -> bool {
        self.is_serving(core) && !self.tail.is_lagging(core, now) && !self.tail.is_full(core)
    }

    pub(super) fn sweep_if_due(&mut self, core: &mut Core, cx: &mut Context) {
        if cx.now.mono_us >= self.upkeep.sweep_at_us {
            self.sweep(core, cx, false);
        }
    }

    pub(super) fn sweep_if_warmed(&mut self, core: &mut Core, cx: &mut Context, token: u64) {
        if self.upkeep.sweep_warming.take_if(|awaited| *awaited == token).is_some() {
            self.sweep(core, cx, true);
        }
    }

    fn sweep(&mut self, core: &mut Core, cx: &mut Context, may_read_disk: bool) {
        let now = cx.now;
        (self.upkeep.sweep_at_us, self.upkeep.sweep_is_busy) = (now.mono_us + SWEEP_IDLE_US, false);
        if !self.has_slack(core, now) {
            return;
        }
        if now.mono_us >= self.upkeep.sweep_restart_at_us && !may_read_disk {
            (self.upkeep.sweep_from, self.upkeep.sweep_restart_at_us) =
                (Cell::new(), now.mono_us + SWEEP_RESTART_US);
        }
        cx.store.allow_disk_reads(may_read_disk);
        let mut sweep =
            cx.executor.sweep(now.wall_ms, &self.upkeep.sweep_from, SWEEP_LIMIT, &self.tail.over(cx.store));
        if let Err(Blocker::Disk(token)) = self.check_warm(cx) {
            let work = WarmWork::Sweep {
                now_ms: now.wall_ms,
                from: self.upkeep.sweep_from.clone(),
                limit: SWEEP_LIMIT,
            };
            cx.out.tasks.push(Task::Warm(Warm { token, work }));
            self.upkeep.sweep_warming = Some(token);
            self.upkeep.sweep_at_us = now.mono_us + core.settings.hold_timeout_us;
            return;
        }
        if broken(Break::NoAbortHorizon) {
            sweep.effects.retain(|(cell, _)| cell != HORIZON_CELL);
        }
        self.upkeep.sweep_from = sweep.resume_from;
        if sweep.more {
            (self.upkeep.sweep_at_us, self.upkeep.sweep_is_busy) = (now.mono_us + SWEEP_BUSY_US, true);
        }
        if !sweep.effects.is_empty() {
            self.log_expiry(core, cx, &sweep.expired, sweep.effects);
        }
    }

    pub(super) fn tidy(&mut self, core: &mut Core, cx: &mut Context) {
        if self.has_slack(core, cx.now) {
            self.tidy_sessions(core, cx);
            self.clear_vacant_homes(core, cx);
        } else {
            self.upkeep.strained_at_us = cx.now.mono_us;
        }
    }

    fn tidy_sessions(&mut self, core: &mut Core, cx: &mut Context) {
        let now = cx.now;
        let mut ops = Vec::new();
        // While we were refusing writes, a missing one was no sign of a dead client.
        let before_us = now.mono_us.saturating_sub(core.settings.hold_timeout_us);
        let stuck =
            if self.upkeep.strained_at_us < before_us { self.parked.stuck(before_us) } else { Vec::new() };
        for blocker in stuck {
            // A live client would have sent the missing write again by now. Refusing only those that wait
            // for it would let it overtake them later, so the whole session ends.
            if let Blocker::Write(missing) = blocker
                && self.tail.state().is_new(missing)
            {
                ops.push(Op::CloseSession(missing.session));
            }
            self.parked.wake(&blocker);
        }
        let (unused_since, due_us) = self.upkeep.idle_mark;
        if now.mono_us >= due_us {
            self.upkeep.idle_mark = idle_mark(core, now);
            // Forgetting a young session would move the horizon past others that are about to be used.
            let born_before_ms = now.wall_ms.saturating_sub(core.settings.session_ttl_ms);
            let idle = self.tail.state().sessions_unused_since(unused_since);
            ops.extend(idle.filter(|session| session.born_ms < born_before_ms).map(Op::ForgetSession));
        }
        ops.dedup();
        for op in ops {
            self.tail.log(core, op);
            self.tail.close_by(core, now, 0);
        }
    }

    pub(super) fn handle_orphans(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        from: ReplicaId,
        mut ids: Vec<RequestId>,
    ) {
        ids.retain(|&id| self.tail.state().is_new(id));
        if ids.is_empty() || !self.has_slack(core, cx.now) {
            return;
        }
        if from == core.id {
            let bodies = core.witness.bodies(&ids, core.settings.page_bytes());
            self.adopt_orphans(core, cx, bodies);
        } else {
            core.tell_peer(cx, from, PeerBody::FetchRecords { term: core.term(), ids });
        }
    }

    pub(super) fn adopt_orphans(&mut self, core: &mut Core, cx: &mut Context, bodies: Vec<Bytes>) {
        for request in bodies.iter().filter_map(|body| codec::decode::<Request>(body).ok()) {
            // A refusal would make the client hold back, though it has sent nothing.
            if self.tail.state().is_new(request.id) && !self.tail.is_full(core) {
                self.admit(core, cx, Work::Write { request, witnesses: Regions::NONE }, self.view.version);
            }
        }
    }
}
