//! The connections that wait for one shard, in the order of fair queueing.
//!
//! The user who has had the fewest commands called goes next. Each user has a clock, which counts
//! the commands that each of its waiters would have had if all were served evenly. A waiter is due
//! once that has moved on by its weight. So a light connection goes ahead of any number of heavy
//! ones, and those still get half of an even share.

use std::collections::BTreeMap;

use onetrip_driver::{Demand, UserId};
use tokio::sync::oneshot;

use super::{Ask, TURN_COMMANDS};

/// A clock moves by one turn while a waiter is in line, so a light newcomer is due before the
/// heaviest whenever those have come.
const MOST_WEIGHT: usize = 2 * TURN_COMMANDS;
/// One command, on a user's clock.
const COMMAND: u64 = 1 << 20;

#[derive(Default)]
pub struct Line {
    /// Each has a waiter.
    users: Vec<User>,
    /// What the user who was last called had had before.
    had: u64,
    /// The sum of the waiters' turns, by their need.
    wanted: [Demand; 3],
    arrivals: u64,
}

struct User {
    id: UserId,
    /// How many of its commands have been called, counting on from the others'.
    had: u64,
    clock: u64,
    /// Those of one kind all have room or all have none. See [`kind_of`].
    by_kind: [Waiters; 6],
}

/// By when they are due, and then by arrival. To drop the sender is to call.
type Waiters = BTreeMap<(u64, u64), (Ask, oneshot::Sender<()>)>;

fn kind_of(ask: &Ask) -> usize {
    2 * ask.need as usize + usize::from(ask.is_prompt)
}

impl User {
    fn len(&self) -> usize {
        self.by_kind.iter().map(Waiters::len).sum()
    }

    /// The kind of its first waiter that `may_go`.
    fn next_kind(&self, may_go: impl Fn(&Ask) -> bool) -> Option<usize> {
        let firsts = self.by_kind.iter().filter_map(Waiters::first_key_value);
        let first = firsts.filter(|(_, (ask, _))| may_go(ask)).min_by_key(|(due, _)| *due);
        first.map(|(_, (ask, _))| kind_of(ask))
    }
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.users.is_empty()
    }

    /// What those will take that need the same as this command.
    pub fn ahead_of(&self, ask: &Ask) -> Demand {
        self.wanted[ask.need as usize]
    }

    pub fn waiters_of(&self, user: UserId) -> usize {
        self.users.iter().find(|it| it.id == user).map_or(0, User::len)
    }

    pub fn join(&mut self, ask: Ask) -> oneshot::Receiver<()> {
        let place = self.users.iter().position(|it| it.id == ask.user).unwrap_or_else(|| {
            let by_kind = Default::default();
            self.users.push(User { id: ask.user, had: self.had, clock: 0, by_kind });
            self.users.len() - 1
        });
        let (user, (call, called)) = (&mut self.users[place], oneshot::channel());
        let due = user.clock + ask.weight.min(MOST_WEIGHT) as u64 * COMMAND;
        self.arrivals += 1;
        let key = (if ask.was_called { 0 } else { due }, self.arrivals);
        user.by_kind[kind_of(&ask)].insert(key, (ask, call));
        self.wanted[ask.need as usize] += ask.turn();
        called
    }

    /// Calls the first that `may_go`, and says what it is likely to take.
    pub fn call_next(&mut self, may_go: impl Fn(&Ask) -> bool) -> Option<Demand> {
        let ready = self.users.iter().enumerate();
        let ready = ready.filter_map(|(place, it)| Some((it.had, place, it.next_kind(&may_go)?)));
        let (had, place, kind) = ready.min()?;
        let user = &mut self.users[place];
        let waiters = user.len() as u64;
        let (_, (ask, call)) = user.by_kind[kind].pop_first().expect("it has a first");
        self.wanted[ask.need as usize] -= ask.turn();
        let turn = if call.is_closed() { Demand::default() } else { ask.turn() };
        // A user saves nothing up while only others have room.
        self.had = self.had.max(had);
        user.had = self.had + turn.commands as u64;
        user.clock += turn.commands as u64 * COMMAND / waiters;
        if waiters == 1 {
            self.users.remove(place);
        }
        Some(turn)
    }

    /// Calls all but those that are to stay. True if any went.
    pub fn retain(&mut self, mut stays: impl FnMut(&Ask) -> bool) -> bool {
        let mut has_called = false;
        for waiters in self.users.iter_mut().flat_map(|user| &mut user.by_kind) {
            waiters.retain(|_, (ask, _)| {
                let goes = !stays(ask);
                if goes {
                    self.wanted[ask.need as usize] -= ask.turn();
                }
                has_called |= goes;
                !goes
            });
        }
        self.users.retain(|user| user.len() > 0);
        has_called
    }
}
