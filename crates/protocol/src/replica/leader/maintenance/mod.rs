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
use self::sweeper::{BUSY_GAP_US, Sweeper};
use super::phase::Phase;
use super::shard::Shard;
use super::tail::{Tail, replies, tokens};
use crate::ids::Now;
use crate::replica::{Context, Core, WarmId};
use crate::sabotage::{Break, broken};

/// How many replies' cells one tick may write or delete, which is a millisecond or two of work.
const CELLS_PER_TICK: usize = 2_048;
/// A shard that finds its thread's share for background work used up for this long takes a step all
/// the same, so that a shard with much to do starves no other.
const LONGEST_WAIT_US: u64 = 500_000;

/// The background jobs that have state of their own.
pub struct Maintenance {
    sweepers: [Sweeper; 3],
    sessions: SessionCleanup,
    idle_replies: IdleReplies,
    /// When to go on, if tags are left to check or the thread had no time.
    retry_at_us: Option<u64>,
    /// If the thread had no time: when we go on all the same.
    overdue_at_us: Option<u64>,
}

impl Maintenance {
    /// The jobs of a leader that takes office now.
    pub fn new(core: &Core, now: Now) -> Maintenance {
        Maintenance {
            sweepers: [Deadlines::Expiries, Deadlines::Timers, Deadlines::Strays]
                .map(|it| Sweeper::new(it, now)),
            sessions: SessionCleanup::new(core, now),
            idle_replies: IdleReplies::default(),
            retry_at_us: None,
            overdue_at_us: None,
        }
    }

    /// When to call [`Maintenance::sweep_if_due`], if the next tick would be too late.
    pub fn due_us(&self) -> Option<u64> {
        self.retry_at_us.or_else(|| self.sweepers.iter().filter_map(Sweeper::due_us).min())
    }

    /// Takes a step of each sweep whose time has come, and keeps up with the tags that are emptied.
    pub fn sweep_if_due(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        phase: &Phase,
        shard: &mut Shard,
    ) {
        let now = cx.now;
        self.retry_at_us.take_if(|at_us| *at_us <= now.mono_us);
        let has_tags = |shard: &Shard, core: &Core| {
            shard.has_tags_to_check(now) && may_run(core, now, phase, &shard.tail)
        };
        if self.retry_at_us.is_some()
            || !(self.sweepers.iter().any(|sweeper| sweeper.is_due(core, now))
                || has_tags(shard, core))
        {
            return;
        }
        let is_overdue = self.overdue_at_us.is_some_and(|at_us| at_us <= now.mono_us);
        let Some(step) = cx.executor.begin_background(is_overdue) else {
            // Shards that began to wait together must not all be overdue together.
            let wait_us = LONGEST_WAIT_US + u64::from(core.shard % 64) * LONGEST_WAIT_US / 64;
            self.overdue_at_us.get_or_insert(now.mono_us + wait_us);
            self.retry_at_us = Some((now.mono_us + 1).next_multiple_of(BUSY_GAP_US));
            return;
        };
        if has_tags(shard, core) {
            shard.collect_empty_tags(core, cx, false);
        }
        for sweeper in &mut self.sweepers {
            if sweeper.is_due(core, now) {
                sweeper.step(core, cx, shard, may_run(core, now, phase, &shard.tail), false);
            }
        }
        cx.executor.end_background(step);
        self.overdue_at_us = None;
        self.retry_at_us = has_tags(shard, core).then_some(now.mono_us + BUSY_GAP_US);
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
        shard.handle_tag_warmed(id);
        for sweeper in &mut self.sweepers {
            if sweeper.take_warming(id)
                && let Some(step) = cx.executor.begin_background(true)
            {
                sweeper.step(core, cx, shard, may_run(core, cx.now, phase, &shard.tail), true);
                cx.executor.end_background(step);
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
