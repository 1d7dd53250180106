//! The door's rules, without its clock and its task.
//!
//! Invariant: a command waits or is refused only if its own shard lacks the room for it, or if its
//! connection has had its share of the thread. How long it may wait goes by that shard's debt
//! alone.

use std::collections::VecDeque;
use std::time::Duration;

use onetrip_driver::{Demand, Need, Uptime};
use onetrip_protocol::credits::Slack;
use onetrip_protocol::ids::ShardId;
use tokio::sync::oneshot;

use super::debt::Debt;
use super::line::Line;
use super::spell::Spell;
use super::{Ask, Patience, Rooms, TURN_COMMANDS, Time, Verdict};

/// All waiters are looked at only this often.
const SWEEP_EVERY: Duration = Duration::from_millis(10);
/// So many late waiters are a crowd. Fewer may be loads that send tokens, which should only wait.
pub const CROWD: usize = 32;
/// In a surge, so many of a user's connections wait for a shard, and further heavy ones are refused
/// at once. They would only hold up their commands for other shards.
pub const WAITERS_IN_SURGE: usize = 4;
/// A connection is light if it has this part of the weight of those with new commands for its
/// shard. It is then not what is too much, so a debt does not hurry it.
const LIGHT_PART: f32 = 0.125;
/// Their weight is a mean over about so many commands.
const WEIGHED_COMMANDS: f32 = 64.0;
/// Each command that passes allows one such refusal, up to this. If most are refused there is
/// little to hold up, and it is far cheaper to refuse a waiting connection's commands together.
const MOST_PROMPT_REFUSALS: u32 = 512;
/// Loads and repeats may take one place for so many of the others' commands, spare or not. They
/// are mostly writes, which cost more, and must still fit beside a load of 85%.
pub const FAVOUR_COST: usize = 32;
const MOST_FAVOURS: usize = 64;
/// While new commands are refused anyway, older ones need not stand behind them. So a repeat has a
/// turn for so many of those refusals and one new command that passed. That is at most half of the
/// room, and too little to keep the refusals going.
pub const REFUSALS_A_TURN: u32 = 4;
const MOST_TURNS: u32 = 16;
/// A refusal costs several times as much in a packet of its own. So a connection that sends one
/// repeat after another, and has them refused, is read only this often.
pub const GATHER_FOR: Duration = Duration::from_millis(100);

pub struct Queue {
    shards: Vec<Shard>,
    /// Those whose lines are not empty, and some that have just become so.
    busy: Vec<ShardId>,
    /// The connections whose repeats gather, and until when. See [`GATHER_FOR`].
    gathering: VecDeque<(Uptime, oneshot::Sender<()>)>,
    /// See [`MOST_PROMPT_REFUSALS`].
    prompt_refusals: u32,
    pub next_sweep: Uptime,
    crowd: Spell,
    /// When the last debt ends.
    debts_end: Uptime,
    /// How many shards have one, and until when that count will do.
    debtors: (u32, Uptime),
}

struct Shard {
    line: Line,
    is_busy: bool,
    /// How many of its waiters are late. It is zero between sweeps.
    late: usize,
    shortage: Spell,
    debt: Debt,
    /// See [`LIGHT_PART`].
    usual_weight: f32,
    /// See [`FAVOUR_COST`].
    favours: usize,
    /// See [`REFUSALS_A_TURN`].
    refusals: u32,
    passes: u32,
    /// Each repeat adds the shard's [`Slack`], and one that makes it full may have a spare place.
    slack: u32,
}

impl Shard {
    fn new(now: Uptime) -> Shard {
        let (debt, usual_weight) = (Debt::new(now), 1.0);
        let (line, is_busy, late, shortage, favours, refusals, passes, slack) = Default::default();
        Shard {
            line,
            is_busy,
            late,
            shortage,
            debt,
            usual_weight,
            favours,
            refusals,
            passes,
            slack,
        }
    }

    /// Returns when its debt ends.
    fn note_surge(&mut self, now: Uptime) -> Uptime {
        self.debt.note_surge(now);
        self.debt.ends()
    }

    /// Whether it is a repeat that gets only spare room.
    fn is_put_last(&mut self, ask: &Ask, now: Uptime) -> bool {
        let is_repeat = matches!(ask.patience, Patience::Repeat(_)) && self.debt.lasts(now);
        if !is_repeat || !self.debt.is_surging(now) {
            return is_repeat;
        }
        // One that has waited is still having its turn.
        !ask.was_called && !self.take_turn()
    }

    fn take_turn(&mut self) -> bool {
        let has_turn = self.refusals >= REFUSALS_A_TURN && self.passes > 0;
        if has_turn {
            (self.refusals, self.passes) = (self.refusals - REFUSALS_A_TURN, self.passes - 1);
        }
        has_turn
    }

    fn has_slack(&mut self, slack: Slack) -> bool {
        let full = Slack::FULL.0.into();
        self.slack = self.slack % full + u32::from(slack.0);
        self.slack >= full
    }

    fn note_pass(&mut self, ask: &Ask, cost: usize) {
        let earned = usize::from(ask.need != Need::Spare);
        self.favours = (self.favours - cost + earned).min(MOST_FAVOURS * FAVOUR_COST);
        if let Patience::Since(_) = ask.patience {
            self.passes = (self.passes + 1).min(MOST_TURNS);
            self.debt.note_new_passed();
        }
    }

    /// Calls as many as there is room for. True if it has called any.
    fn call(&mut self, rooms: &impl Rooms) -> bool {
        let (mut called, mut has_called) = (Demand::default(), false);
        while let Some(turn) = self.line.call_next(|ask| {
            cost_of_place(ask, true, self.favours, rooms).is_some() && fits(ask, called, rooms)
        }) {
            called += turn;
            has_called = true;
        }
        has_called
    }

    /// Calls those that are overdue, and counts those that are late. True if it has called any.
    fn sweep(&mut self, time: Time) -> bool {
        self.line.retain(|ask| {
            self.late += usize::from(waits_since(ask).is_some_and(|it| Debt::is_late(it, time)));
            !is_stale(ask, &self.debt, self.usual_weight, time) && time.now < ask.last_chance
        })
    }
}

impl Queue {
    pub fn new(shards: u16, now: Uptime) -> Queue {
        Queue {
            shards: (0..shards).map(|_| Shard::new(now)).collect(),
            busy: Vec::new(),
            gathering: VecDeque::new(),
            prompt_refusals: 0,
            next_sweep: now,
            crowd: Spell::default(),
            debts_end: now,
            debtors: (0, now),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.busy.is_empty() && self.gathering.is_empty()
    }

    pub fn has_debts(&self, now: Uptime) -> bool {
        now < self.debts_end
    }

    pub fn debt(&self, shard: ShardId) -> &Debt {
        &self.shards[usize::from(shard)].debt
    }

    pub(super) fn ask(&mut self, mut ask: Ask, time: Time, rooms: &impl Rooms) -> Verdict {
        let (shard, now) = (&mut self.shards[usize::from(ask.shard)], time.now);
        if let Patience::Repeat(since) = ask.patience
            && ask.follows_refusal
            && !ask.has_turn
            && shard.debt.lasts(now)
            && let gather_for = GATHER_FOR.min(Debt::late_after(time) / 2)
            && now < since + gather_for
        {
            let (call, called) = oneshot::channel();
            self.gathering.push_back((now + gather_for, call));
            return Verdict::Gather(called);
        }
        if let Patience::Since(_) = ask.patience {
            shard.usual_weight += (ask.weight as f32 - shard.usual_weight) / WEIGHED_COMMANDS;
        }
        let is_put_last = shard.is_put_last(&ask, now);
        if is_put_last {
            ask.need = Need::Spare;
        }
        let is_stale = is_stale(&ask, &shard.debt, shard.usual_weight, time);
        let is_overdue = is_stale || now >= ask.last_chance;
        ask.is_prompt &= !is_overdue && !is_put_last;
        let may_take_spare = !is_put_last || shard.has_slack(rooms.slack(ask.shard));
        let cost = cost_of_place(&ask, may_take_spare, shard.favours, rooms);
        if let Some(cost) = cost
            && !(ask.is_beyond_share && is_overdue)
            && (ask.has_turn || fits(&ask, shard.line.ahead_of(&ask), rooms))
        {
            shard.note_pass(&ask, cost);
            self.prompt_refusals = (self.prompt_refusals + 1).min(MOST_PROMPT_REFUSALS);
            return Verdict::Pass;
        }
        let is_one_too_many = cost.is_none()
            && shard.debt.is_surging(now)
            && matches!(ask.patience, Patience::Since(_))
            && !is_overdue
            && ask.weight > TURN_COMMANDS
            && self.prompt_refusals > 0
            && shard.line.waiters_of(ask.user) >= WAITERS_IN_SURGE;
        self.prompt_refusals -= u32::from(is_one_too_many);
        if is_stale || is_put_last || is_one_too_many {
            return self.refuse(ask.shard, ask.patience, now);
        }
        // It may have used up its time elsewhere, which says nothing of this shard.
        if is_overdue {
            return self.refuse(ask.shard, Patience::Full, now);
        }
        if !std::mem::replace(&mut shard.is_busy, true) {
            self.busy.push(ask.shard);
        }
        Verdict::Wait(shard.line.join(ask))
    }

    fn refuse(&mut self, shard: ShardId, patience: Patience, now: Uptime) -> Verdict {
        if now >= self.debtors.1 {
            let count = self.shards.iter().filter(|it| it.debt.lasts(now)).count();
            self.debtors = (count as u32, now + SWEEP_EVERY);
        }
        let shard = &mut self.shards[usize::from(shard)];
        if let Patience::Since(_) = patience {
            shard.refusals = (shard.refusals + 1).min(MOST_TURNS * REFUSALS_A_TURN);
        }
        let refusal = shard.debt.refuse(now, patience, self.debtors.0);
        self.debts_end = self.debts_end.max(shard.debt.ends());
        Verdict::Refuse(refusal)
    }

    /// Calls those that have room, and those that are overdue. True if it has called any.
    pub(super) fn call(&mut self, time: Time, rooms: &impl Rooms) -> bool {
        while self.gathering.pop_front_if(|(until, _)| *until <= time.now).is_some() {}
        let mut has_called = time.now >= self.next_sweep && self.sweep(time, rooms);
        self.busy.retain(|&shard| {
            let shard = &mut self.shards[usize::from(shard)];
            has_called |= shard.call(rooms);
            shard.is_busy = !shard.line.is_empty();
            shard.is_busy
        });
        has_called
    }

    /// An overload of many shards leaves each only a few waiters, and seldom. So the crowd is
    /// counted over all of them, and a shard's debt begins if it has itself been short for as long.
    fn sweep(&mut self, time: Time, rooms: &impl Rooms) -> bool {
        self.next_sweep = time.now + SWEEP_EVERY;
        let (mut has_called, mut crowd, mut excused) = (false, 0, 0);
        for &id in &self.busy {
            let shard = &mut self.shards[usize::from(id)];
            has_called |= shard.sweep(time);
            // Such a crowd keeps its own shard's surge going, and says nothing of the others.
            if shard.late >= CROWD && shard.debt.is_surging(time.now) {
                self.debts_end = self.debts_end.max(shard.note_surge(time.now));
                shard.late = 0;
            }
            crowd += shard.late;
            excused += if rooms.is_settling(id) { shard.late } else { 0 };
        }
        let is_crowded = crowd >= CROWD && self.crowd.note(time, excused > crowd / 2);
        for (id, shard) in (0..).zip(&mut self.shards) {
            let has_late = std::mem::take(&mut shard.late) > 0;
            let is_short = crowd >= CROWD && (has_late || rooms.is_short(id));
            if is_short
                && shard.shortage.note(time, rooms.is_settling(id))
                && is_crowded
                && has_late
            {
                self.debts_end = self.debts_end.max(shard.note_surge(time.now));
            }
        }
        has_called
    }
}

/// In favours. None if it can have no place now.
fn cost_of_place(
    ask: &Ask,
    may_take_spare: bool,
    favours: usize,
    rooms: &impl Rooms,
) -> Option<usize> {
    let has_room = |need| rooms.has_room(ask.shard, ask.stream, need);
    if may_take_spare && has_room(ask.need) {
        return Some(0);
    }
    match ask.need {
        Need::Spare if has_room(Need::Write) => (favours >= FAVOUR_COST).then_some(FAVOUR_COST),
        _ => (ask.is_prompt && rooms.has_extra_room(ask.shard, ask.stream)).then_some(0),
    }
}

/// Whether the place that it has found is still there once those `ahead` have had theirs.
fn fits(ask: &Ask, ahead: Demand, rooms: &impl Rooms) -> bool {
    ahead.commands == 0 || rooms.has_more_than(ask, ahead)
}

/// Only if its client repeats.
fn waits_since(ask: &Ask) -> Option<Uptime> {
    match ask.patience {
        Patience::Since(since) | Patience::Repeat(since) => Some(since),
        Patience::Full => None,
    }
}

fn is_stale(ask: &Ask, debt: &Debt, usual_weight: f32, time: Time) -> bool {
    let is_spared = !ask.follows_refusal && ask.weight as f32 <= LIGHT_PART * usual_weight;
    waits_since(ask).is_some_and(|since| debt.is_stale(since, is_spared, time))
}
