//! The leader's background work, which no request asks for.
//!
//! - [`sweeper`] removes keys and timers that are past their time.
//! - [`sessions`] ends sessions that are stuck or idle, and [`idle_replies`] keeps their replies
//!   from filling the replicated state.
//! - [`orphans`] runs the writes that reached witnesses but never the leader.
//! - Old ONCE tokens and empty tags are dropped by the parts that own them, when told to from here.
//!
//! None of it runs before the barrier is committed, when it could overtake a write that is yet to
//! be replayed, or while the log lags, when it would only add to the queue.

mod idle_replies;
pub mod orphans;
mod sessions;
mod sweeper;
#[cfg(test)]
mod tests;

use onetrip_commands::Deadlines;

use self::idle_replies::IdleReplies;
use self::sessions::SessionCleanup;
use self::sweeper::Sweeper;
use super::phase::Phase;
use super::shard::Shard;
use super::tail::{Tail, replies, tokens};
use crate::ids::Now;
use crate::replica::{Context, Core, WarmId};
use crate::sabotage::{Break, broken};

/// How many replies' cells one tick may write or delete, which is a millisecond or two of work.
const CELLS_PER_TICK: usize = 2_048;

/// The background jobs that have state of their own.
pub struct Maintenance {
    sweepers: [Sweeper; 2],
    sessions: SessionCleanup,
    idle_replies: IdleReplies,
}

impl Maintenance {
    /// The jobs of a leader that takes office now.
    pub fn new(core: &Core, now: Now) -> Maintenance {
        Maintenance {
            sweepers: [Deadlines::Expiries, Deadlines::Timers].map(|it| Sweeper::new(it, now)),
            sessions: SessionCleanup::new(core, now),
            idle_replies: IdleReplies::default(),
        }
    }

    /// When to call [`Maintenance::sweep_if_due`], if the next tick would be too late.
    pub fn due_us(&self) -> Option<u64> {
        self.sweepers.iter().filter_map(Sweeper::due_us).min()
    }

    /// Takes a step of each sweep whose time has come, and keeps up with the tags that are emptied.
    pub fn sweep_if_due(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        phase: &Phase,
        shard: &mut Shard,
    ) {
        if may_run(core, cx.now, phase, &shard.tail) {
            shard.collect_empty_tags(core, cx, false);
        }
        for sweeper in &mut self.sweepers {
            if sweeper.is_due(cx.now) {
                sweeper.step(core, cx, shard, may_run(core, cx.now, phase, &shard.tail), false);
            }
        }
    }

    /// Repeats the step that was waiting for this dry run, if one was.
    pub fn handle_warmed(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        phase: &Phase,
        shard: &mut Shard,
        id: WarmId,
    ) {
        for sweeper in &mut self.sweepers {
            if sweeper.take_warming(id) {
                sweeper.step(core, cx, shard, may_run(core, cx.now, phase, &shard.tail), true);
            }
        }
    }

    /// Does a bounded amount of each job but the sweeps.
    pub fn tick(&mut self, core: &mut Core, cx: &mut Context, phase: &Phase, shard: &mut Shard) {
        let now = cx.now;
        if may_run(core, now, phase, &shard.tail)
            || broken(Break::DropTokensBeforeBarrier) && phase.handoff().is_none()
        {
            tokens::expire(core, now, &mut shard.tail);
        }
        if !may_run(core, now, phase, &shard.tail) {
            return self.sessions.note_overload(now);
        }
        self.sessions.end_stuck_and_idle(core, now, &mut shard.tail, &mut shard.parked);

        let tail = &mut shard.tail;
        let logged_bytes = tail.bytes(core);
        self.idle_replies.move_to_cells(core, now, tail);
        sessions::forget_excess(core, now, tail);
        replies::delete_needless(core, tail, CELLS_PER_TICK);
        if tail.bytes(core) > logged_bytes {
            tail.close_by(core, now, core.settings.batch_delay_us);
        }
        shard.collect_empty_tags(core, cx, true);
    }
}

/// Whether background work may add to the log now.
fn may_run(core: &Core, now: Now, phase: &Phase, tail: &Tail) -> bool {
    phase.is_serving(core) && tail.has_slack(core, now) && now.knows_date()
}
