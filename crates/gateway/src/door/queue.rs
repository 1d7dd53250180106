//! The door's rules, without its clock and its task.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use onetrip_driver::{Need, Uptime, UserId};
use onetrip_protocol::credits::Slack;
use tokio::sync::oneshot;

use super::debt::Debt;
use super::{Ask, Patience, Rank, Rooms, Time, Verdict};

/// So many are called before the room that they have taken is looked at.
pub const CALLED_AT_ONCE: usize = 16;
/// So many late waiters are a crowd. Fewer may be loads that send tokens, which should only wait.
pub const CROWD: usize = 32;
/// In a surge, so many of a user's connections wait for a shard, and the others are refused at
/// once. They would only hold up their commands for other shards. That a few may wait gives a light
/// connection its turn beside one that floods.
pub const WAITERS_IN_SURGE: u32 = 4;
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
    /// By rank. To drop the sender is to call.
    waiters: VecDeque<(Rank, Ask, oneshot::Sender<()>)>,
    /// The connections whose repeats gather, and until when. See [`GATHER_FOR`].
    gathering: VecDeque<(Uptime, oneshot::Sender<()>)>,
    /// The highest that has been called for a place.
    called_rank: Rank,
    users: HashMap<UserId, User>,
    shards: Vec<Shard>,
    /// See [`FAVOUR_COST`].
    favours: usize,
    /// See [`MOST_PROMPT_REFUSALS`].
    prompt_refusals: u32,
    pub debt: Debt,
}

#[derive(Default)]
struct User {
    last_rank: Rank,
    waiters: u32,
}

#[derive(Clone, Default)]
struct Shard {
    /// By their [`Need`].
    waiters: [u32; 3],
    /// See [`REFUSALS_A_TURN`].
    refusals: u32,
    passes: u32,
    /// Each repeat adds the shard's [`Slack`], and one that makes it full may have a spare place.
    slack: u32,
}

impl Shard {
    fn take_turn(&mut self) -> bool {
        let has_turn = self.refusals >= REFUSALS_A_TURN && self.passes > 0;
        if has_turn {
            (self.refusals, self.passes) = (self.refusals - REFUSALS_A_TURN, self.passes - 1);
        }
        has_turn
    }
}

impl Queue {
    pub fn new(shards: u16, now: Uptime) -> Queue {
        Queue {
            waiters: VecDeque::new(),
            gathering: VecDeque::new(),
            called_rank: 0,
            users: HashMap::default(),
            shards: vec![Shard::default(); shards.into()],
            favours: 0,
            prompt_refusals: 0,
            debt: Debt::new(now),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty() && self.gathering.is_empty()
    }

    pub(super) fn ask(&mut self, mut ask: Ask, time: Time, rooms: &impl Rooms) -> Verdict {
        if self.should_gather(&ask, time.now) {
            let (call, called) = oneshot::channel();
            self.gathering.push_back((time.now + GATHER_FOR, call));
            return Verdict::Wait(None, called);
        }
        let is_put_last = self.is_put_last(&ask, time.now);
        if is_put_last {
            ask.need = Need::Spare;
        }
        let is_overdue = is_overdue(&ask, &self.debt, time);
        ask.is_prompt &= !is_overdue;
        let may_take_spare = !is_put_last || self.has_slack(&ask, rooms);
        let cost = cost_of_place(&ask, may_take_spare, self.favours, rooms);
        let shard = &mut self.shards[usize::from(ask.shard)];
        let (ahead, is_new) =
            (shard.waiters[ask.need as usize], matches!(ask.patience, Patience::Since(_)));
        if (ask.has_turn || ahead == 0)
            && !(ask.is_beyond_share && is_overdue)
            && let Some(cost) = cost
        {
            let earned = usize::from(ask.need != Need::Spare);
            self.favours = (self.favours - cost + earned).min(MOST_FAVOURS * FAVOUR_COST);
            shard.passes = (shard.passes + u32::from(is_new)).min(MOST_TURNS);
            self.prompt_refusals = (self.prompt_refusals + 1).min(MOST_PROMPT_REFUSALS);
            if is_new {
                self.debt.note_new_passed();
            }
            return Verdict::Pass;
        }
        let is_one_too_many = cost.is_none()
            && ahead >= WAITERS_IN_SURGE
            && self.debt.is_surging(time.now)
            && is_new
            && !is_overdue
            && self.prompt_refusals > 0
            && self.users.get(&ask.user).is_some_and(|it| it.waiters >= WAITERS_IN_SURGE);
        self.prompt_refusals -= u32::from(is_one_too_many);
        match is_overdue || is_put_last || is_one_too_many {
            true => self.refuse(&ask, time),
            false => self.queue_up(ask),
        }
    }

    fn should_gather(&self, ask: &Ask, now: Uptime) -> bool {
        matches!(ask.patience, Patience::Repeat(since) if now < since + GATHER_FOR)
            && ask.follows_refusal
            && !ask.has_turn
            && self.debt.lasts(now)
    }

    /// Whether it is a repeat that gets only spare room.
    fn is_put_last(&mut self, ask: &Ask, now: Uptime) -> bool {
        let is_repeat = matches!(ask.patience, Patience::Repeat(_)) && self.debt.lasts(now);
        if !is_repeat || !self.debt.is_surging(now) {
            return is_repeat;
        }
        // One that has waited is still having its turn.
        ask.rank.is_none() && !self.shards[usize::from(ask.shard)].take_turn()
    }

    fn has_slack(&mut self, ask: &Ask, rooms: &impl Rooms) -> bool {
        let (sum, full) = (&mut self.shards[usize::from(ask.shard)].slack, Slack::FULL.0.into());
        *sum = *sum % full + u32::from(rooms.slack(ask.shard).0);
        *sum >= full
    }

    fn refuse(&mut self, ask: &Ask, time: Time) -> Verdict {
        if matches!(ask.patience, Patience::Since(_)) {
            let refusals = &mut self.shards[usize::from(ask.shard)].refusals;
            *refusals = (*refusals + 1).min(MOST_TURNS * REFUSALS_A_TURN);
        }
        Verdict::Refuse(self.debt.refuse(time.now, ask.patience))
    }

    fn queue_up(&mut self, ask: Ask) -> Verdict {
        self.shards[usize::from(ask.shard)].waiters[ask.need as usize] += 1;
        let (user, (call, called)) = (self.users.entry(ask.user).or_default(), oneshot::channel());
        user.waiters += 1;
        let rank = ask.rank.unwrap_or_else(|| {
            user.last_rank = self.called_rank.max(user.last_rank) + 1;
            user.last_rank
        });
        self.waiters.insert(self.waiters.partition_point(|it| it.0 <= rank), (rank, ask, call));
        Verdict::Wait(Some(rank), called)
    }

    /// Calls the first that have room, and all that are overdue. True if it has called any.
    pub(super) fn call(&mut self, time: Time, rooms: &impl Rooms) -> bool {
        while self.gathering.pop_front_if(|(until, _)| *until <= time.now).is_some() {}
        if self.waiters.is_empty() {
            self.users.clear();
        }
        let is_late = |ask: &Ask| match ask.patience {
            Patience::Since(since) | Patience::Repeat(since) => Debt::is_late(since, time.now),
            Patience::Full => false,
        };
        let late = self.waiters.iter().filter(|it| is_late(&it.1)).take(CROWD);
        if late.clone().count() == CROWD {
            let excused = late.filter(|it| rooms.is_settling(it.1.shard)).count();
            self.debt.note_crowd(time.now, excused > CROWD / 2);
        }
        let (before, mut left) = (self.waiters.len(), CALLED_AT_ONCE);
        self.waiters.retain(|(rank, ask, _)| {
            let has_place = left > 0 && cost_of_place(ask, true, self.favours, rooms).is_some();
            if has_place {
                (left, self.called_rank) = (left - 1, self.called_rank.max(*rank));
            }
            let is_called = has_place || is_overdue(ask, &self.debt, time);
            if is_called {
                self.shards[usize::from(ask.shard)].waiters[ask.need as usize] -= 1;
                self.users.get_mut(&ask.user).expect("it has a waiter").waiters -= 1;
            }
            !is_called
        });
        self.waiters.len() < before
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
        Need::Spare => (favours >= FAVOUR_COST && has_room(Need::Write)).then_some(FAVOUR_COST),
        _ => (ask.is_prompt && rooms.has_extra_room(ask.shard, ask.stream)).then_some(0),
    }
}

fn is_overdue(ask: &Ask, debt: &Debt, time: Time) -> bool {
    let is_stale = match ask.patience {
        Patience::Since(since) | Patience::Repeat(since) => debt.is_stale(since, time),
        Patience::Full => false,
    };
    is_stale || time.now >= ask.last_chance
}
