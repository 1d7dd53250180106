//! Removes what is past its deadline, though no request has met it.
//!
//! Deadlines are filed in the store in order of time. A sweeper walks one such index from its
//! start, a few entries at each step, and remembers how far it has got.
//!
//! The one for [strays](Deadlines::Strays) walks only once in each round of erasure. It has to read
//! every key with a time to live, so it goes slowly unless the next round finds it unfinished.

use onetrip_commands::transaction::HORIZON_CELL;
use onetrip_commands::{Cell, Deadlines, Spared};

use crate::ids::Now;
use crate::replica::leader::shard::{Cold, Shard};
use crate::replica::leader::tail::tokens;
use crate::replica::{Context, Core, Task, Warm, WarmId, WarmWork};
use crate::sabotage::{Break, broken};

/// The time between steps, unless the last one left overdue entries behind, and if it did.
const IDLE_GAP_US: u64 = 250_000;
pub const BUSY_GAP_US: u64 = 2_000;
/// It starts over this often, in case it has missed an entry that was filed behind the cursor.
const RESTART_US: u64 = 60_000_000;

/// The walk over one index of deadlines.
pub struct Sweeper {
    deadlines: Deadlines,
    cursor: Cell,
    step_at_us: u64,
    restart_at_us: u64,
    /// It is behind, and should not wait for ticks.
    is_busy: bool,
    /// The dry run that the next step waits for.
    warming: Option<WarmId>,
    /// For strays: [`Core::unswept_rounds`] as the walk began.
    rounds: u32,
}

impl Sweeper {
    /// A walk whose first step is due now.
    pub fn new(deadlines: Deadlines, now: Now) -> Sweeper {
        Sweeper {
            deadlines,
            cursor: Cell::new(),
            step_at_us: now.mono_us,
            restart_at_us: now.mono_us,
            is_busy: false,
            warming: None,
            rounds: 0,
        }
    }

    /// The time of the next step, if it should not wait for a tick.
    pub fn due_us(&self) -> Option<u64> {
        self.is_busy.then_some(self.step_at_us)
    }

    /// Whether it is time for the next step.
    pub fn is_due(&self, core: &Core, now: Now) -> bool {
        now.mono_us >= self.step_at_us
            && (self.deadlines != Deadlines::Strays || core.unswept_rounds > 0)
    }

    /// Whether it was waiting for this dry run. If so, it waits no longer.
    pub fn take_warming(&mut self, id: WarmId) -> bool {
        self.warming.take_if(|awaited| *awaited == id).is_some()
    }

    /// Takes one step if it `may_run`, and sets the time of the next. A step that `is_warmed` is
    /// the repeat of one that missed the cache, and may wait for the disk.
    pub fn step(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        shard: &mut Shard,
        may_run: bool,
        is_warmed: bool,
    ) {
        let (now, was_busy) = (cx.now, self.is_busy);
        (self.step_at_us, self.is_busy) = (now.mono_us + IDLE_GAP_US, false);
        if !may_run || shard.gate.is_incomplete() || !shard.has_room_for_empty_tags() {
            return;
        }
        let is_for_strays = self.deadlines == Deadlines::Strays;
        if now.mono_us >= self.restart_at_us && !is_warmed && !is_for_strays {
            (self.cursor, self.restart_at_us) = (Cell::new(), now.mono_us + RESTART_US);
        }
        // A short life may be over by the time its write gets here. A walk that is behind catches
        // up first, so that such writes cannot keep it from later deadlines.
        if self.deadlines == Deadlines::Expiries
            && !(was_busy || is_warmed)
            && let Some(cell) = shard.tail.take_earliest_new_expiry()
            && cell < self.cursor
        {
            self.cursor = cell;
        }
        let (deadlines, limit) = (self.deadlines, core.settings.bounds.swept_per_step);
        let now_ms = match deadlines {
            Deadlines::Expiries | Deadlines::Strays => now.wall_ms,
            Deadlines::Timers => shard.tail.age_ms(now),
        };
        cx.store.allow_disk_reads(is_warmed);
        let spared = Spared {
            job_keys: shard.keys_of_job(),
            absent_nodes: &cx.surroundings.health.of(core.id.node()).unreachable,
            has_closed_tag: !shard.gate.allows_fast_path(core),
        };
        let cells = &shard.tail.over(cx.store);
        let mut sweep =
            cx.executor.sweep_sparing(spared, deadlines, now_ms, &self.cursor, limit, cells);
        if let Err(Cold(id)) = shard.warming.check(cx) {
            let work = WarmWork::Sweep { deadlines, now_ms, from: self.cursor.clone(), limit };
            cx.out.tasks.push(Task::Warm(Warm { id, work }));
            (self.warming, self.step_at_us) =
                (Some(id), now.mono_us + core.settings.hold_timeout_us);
            return;
        }
        if !tokens::try_drop_loose(core, now, &mut shard.tail, sweep.life_end_ms) {
            return;
        }
        if broken(Break::NoAbortHorizon) {
            sweep.effects.retain(|(cell, _)| cell != HORIZON_CELL);
        }
        if is_for_strays && self.cursor.is_empty() {
            self.rounds = core.unswept_rounds;
        }
        if is_for_strays && !sweep.more {
            core.unswept_rounds -= self.rounds;
        }
        self.cursor = sweep.resume_from;
        if sweep.more && (!is_for_strays || core.unswept_rounds > self.rounds) {
            (self.step_at_us, self.is_busy) = (now.mono_us + BUSY_GAP_US, true);
        }
        if deadlines == Deadlines::Expiries && !sweep.expired.is_empty() {
            shard.tail.log_expiring(core, now);
        }
        match deadlines {
            _ if sweep.effects.is_empty() => {}
            Deadlines::Timers => shard.log_timed(core, cx, &sweep.expired, sweep.effects, None),
            _ => shard.log_removal(core, cx, &sweep.expired, sweep.effects),
        }
    }
}
