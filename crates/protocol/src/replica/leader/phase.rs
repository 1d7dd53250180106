//! How far a leader has got, and what it may do there.
//!
//! ```text
//! election ──► Recovering ──► Replaying ──► Serving ──► HandedOff
//! handoff ─────────────────────────────────────┘
//! ```

use super::handoff::OutgoingHandoff;
use super::parked::Blocker;
use super::recovery::{Recovery, Replay};
use super::shard::{Shard, Watermarks};
use crate::ids::Index;
use crate::message::Request;
use crate::replica::{Context, Core};
use crate::sabotage::{Break, broken};

/// The stages of a leader's life, in their order.
pub enum Phase {
    /// It asks the witnesses for their records. Requests wait.
    Recovering(Box<Recovery>),
    /// It replays those records. Requests run in between, by the ordered path only.
    Replaying(Box<Replay>),
    /// It has logged its barrier in this entry. The fast path opens when that is committed.
    Serving { barrier: Index },
    /// It has logged its last entry. Requests wait, and are passed on to the transferee.
    HandedOff(OutgoingHandoff),
}

impl Phase {
    /// Whether requests may run at all. During a replay, one may still have to wait for its keys.
    pub fn may_run_requests(&self) -> bool {
        match self {
            Phase::Recovering(_) => false,
            Phase::Replaying(replay) => replay.is_indexed(),
            Phase::Serving { .. } => true,
            Phase::HandedOff(_) => broken(Break::ServeAfterHandoff),
        }
    }

    /// Whether whatever is logged now comes after this leader's barrier.
    pub fn has_logged_barrier(&self) -> bool {
        matches!(self, Phase::Serving { .. })
    }

    /// Whether the barrier is committed, and this leader has not handed off.
    pub fn is_serving(&self, core: &Core) -> bool {
        matches!(*self, Phase::Serving { barrier } if barrier <= core.committed.index)
    }

    /// Whether any successor would ask for this term's witness records. A successor asks for those
    /// of the last barrier in its log, so that is certain only once our barrier is committed.
    pub fn is_fast_path_open(&self, core: &Core) -> bool {
        self.is_serving(core) || self.handoff().is_some() || broken(Break::FastBeforeBarrier)
    }

    /// The replay that is under way.
    pub fn replay(&self) -> Option<&Replay> {
        if let Phase::Replaying(replay) = self { Some(replay) } else { None }
    }

    /// The handoff that is under way.
    pub fn handoff(&self) -> Option<&OutgoingHandoff> {
        if let Phase::HandedOff(handoff) = self { Some(handoff) } else { None }
    }

    /// What the log may declare complete along with `request`.
    pub fn watermarks(&self, request: &Request) -> Watermarks {
        match self.replay() {
            Some(replay) => replay.watermarks(request),
            None => Watermarks::claimed_by(request),
        }
    }

    /// Whether the requests that wait for a leader may run, with the replays that they need.
    pub fn may_work_off_queue(&self, core: &Core) -> bool {
        self.may_run_requests()
            && !matches!(self, Phase::Replaying(replay) if replay.waits_for_room(core))
    }

    /// Whether recovery can go on without waiting for anything.
    pub fn has_work(&self, core: &Core) -> bool {
        match self {
            Phase::Recovering(recovery) => recovery.has_work(),
            Phase::Replaying(replay) => replay.has_work(core),
            Phase::Serving { .. } | Phase::HandedOff(_) => false,
        }
    }

    /// Runs the present phase's timers.
    pub fn tick(&mut self, core: &Core, cx: &mut Context, shard: &mut Shard) {
        // A replay that fills the log has put the queue in an order of its own.
        if self.replay().is_none_or(|replay| !replay.has_filled_log()) {
            shard
                .parked
                .interleave_sessions(&Blocker::Leader, core.settings.bounds.queued_per_flush);
        }
        match self {
            Phase::Recovering(recovery) => recovery.tick(core, cx, shard.tail.state()),
            Phase::Replaying(replay) => replay.tick(core, cx.now, &mut shard.views),
            Phase::Serving { .. } => {}
            Phase::HandedOff(handoff) => handoff.tick(core, cx.now),
        }
    }
}
