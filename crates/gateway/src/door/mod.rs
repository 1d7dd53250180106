//! Where commands wait while their shard has no room, and the one place that refuses them for load.
//!
//! A connection whose next command finds no room is not read, so the rest waits in its socket, and
//! costs nothing. Connections are called in the order in which they began to wait, each for a short
//! turn, and users take turns too. So one that sends little is not held up by one that sends much.
//!
//! A pause or a burst costs only that waiting. But once a command has waited for seconds, the node
//! is in [debt]: it refuses what it cannot serve promptly, and says when to return. Repeats then
//! get the room that new commands leave, as bulk loads always do.
//!
//! - `backlog` knows for how long a connection's input has waited.
//! - `debt` says how long is too long, and when a refused command should return.
//! - `refused` tells repeats from new commands.

mod backlog;
mod debt;
mod refused;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use onetrip_driver::{Client, Error, Intake, Need, StreamId, Uptime, UserId};
use onetrip_protocol::ids::ShardId;
use onetrip_transport::IoThread;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::sleep;

pub use self::backlog::Backlog;
use self::debt::Debt;
pub use self::refused::RefusedTokens;

/// How often the shards are looked at while anybody waits and nobody can be called.
const LOOK_EVERY: Duration = Duration::from_millis(2);
/// So many are called before the room that they have taken is looked at.
const CALLED_AT_ONCE: usize = 16;
/// A shard's room is not spare while new commands wait for the same leader or the same thread. So
/// repeats get none for this long after one has waited for longer than places take to come.
const YIELD_FOR: Duration = Duration::from_millis(300);
const SLIGHT_WAIT: Duration = Duration::from_millis(50);
/// So many late waiters are a crowd. Fewer may be loads that send tokens, which should only wait.
const CROWD: usize = 32;
/// Loads and repeats may take one place for so many of the others' commands, spare or not. They
/// are mostly writes, which cost more, and must still fit beside a load of 85%.
const FAVOUR_COST: usize = 32;
const MOST_FAVOURS: usize = 64;

/// What the door asks about the shards.
pub trait Rooms {
    fn has_room(&self, shard: ShardId, stream: StreamId, need: Need) -> bool;
}

impl Rooms for Intake {
    fn has_room(&self, shard: ShardId, stream: StreamId, need: Need) -> bool {
        Intake::has_room(self, shard, stream, need)
    }
}

/// For how long a command may wait.
#[derive(Clone, Copy)]
pub enum Patience {
    /// Its client repeats what is refused, and it has waited since then.
    Since(Uptime),
    /// It is such a repeat. During a debt it does not wait at all, since it would hold up the new
    /// commands behind it.
    Repeat(Uptime),
    /// Its client may not repeat it, so it waits for as long as it could still be run.
    Until(Uptime),
    Endless,
}

/// A command at the door.
#[derive(Clone, Copy)]
pub struct Ask {
    pub shard: ShardId,
    pub stream: StreamId,
    pub need: Need,
    pub patience: Patience,
    pub user: UserId,
    /// Its place in the queue, if it has waited there already.
    pub rank: Option<Rank>,
    /// Its connection has been called, and so need not queue again yet.
    pub has_turn: bool,
    /// Its connection has had its share, so if it is overdue it is refused in spite of room.
    pub is_beyond_share: bool,
}

/// Lower ones are called first. A user's waiters have one each, counting on from the last that was
/// called, so a user with few soon has its turn. That is start-time fair queueing.
pub type Rank = u64;

pub enum Verdict {
    Pass,
    /// It should ask again once this has ended.
    Wait(Rank, oneshot::Receiver<()>),
    Refuse(Error),
}

/// One for each network thread.
pub struct Door {
    queue: Mutex<Queue>,
    client: Client,
    intake: Arc<Intake>,
    /// Somebody waits. These two change under the lock.
    is_in_use: AtomicBool,
    /// As of the last command that has asked.
    is_in_debt: AtomicBool,
    /// Only this thread counts here.
    passed: AtomicU64,
    first_waiter: Notify,
}

impl Door {
    pub fn start(thread: &IoThread, client: Client, intake: Arc<Intake>) -> Arc<Door> {
        let queue = Mutex::new(Queue::new(client.shards(), Uptime::now()));
        let (is_in_use, is_in_debt, passed, first_waiter) = Default::default();
        let door =
            Arc::new(Door { queue, client, intake, is_in_use, is_in_debt, passed, first_waiter });
        thread.spawn(door.clone().call_waiters());
        door
    }

    /// If so, any command may pass unasked, and is only counted.
    pub fn is_open(&self) -> bool {
        !(self.is_in_use.load(Relaxed) || self.is_in_debt.load(Relaxed) || self.intake.is_short())
    }

    pub fn note_passed(&self) {
        self.passed.store(self.passed.load(Relaxed) + 1, Relaxed);
    }

    /// Whether input that has waited since then is to be refused, if its client repeats.
    pub fn is_stale(&self, since: Uptime, now: Uptime) -> bool {
        self.queue.lock().debt.is_stale(since, self.time(now))
    }

    pub fn ask(&self, ask: Ask, now: Uptime) -> Verdict {
        let mut queue = self.queue.lock();
        let verdict = queue.ask(ask, self.time(now), &*self.intake);
        self.is_in_debt.store(queue.debt.lasts(now), Relaxed);
        match verdict {
            Verdict::Pass => self.note_passed(),
            Verdict::Refuse(_) => self.client.note_refused(1),
            Verdict::Wait(..) if self.is_in_use.swap(true, Relaxed) => {}
            Verdict::Wait(..) => self.first_waiter.notify_one(),
        }
        verdict
    }

    fn time(&self, now: Uptime) -> Time {
        Time { now, timeout: self.client.request_timeout(), passed: self.passed.load(Relaxed) }
    }

    async fn call_waiters(self: Arc<Self>) {
        loop {
            let (has_called, is_empty) = {
                let mut queue = self.queue.lock();
                let has_called = queue.call(self.time(Uptime::now()), &*self.intake);
                self.is_in_use.store(!queue.waiters.is_empty(), Relaxed);
                (has_called, queue.waiters.is_empty())
            };
            if has_called {
                yield_now().await;
            } else if is_empty {
                self.first_waiter.notified().await;
            } else {
                sleep(LOOK_EVERY).await;
            }
        }
    }
}

#[derive(Clone, Copy)]
struct Time {
    now: Uptime,
    /// The cluster's `request_timeout_ms`.
    timeout: Duration,
    /// How many commands have passed so far.
    passed: u64,
}

/// The door's rules, without its clock and its task.
struct Queue {
    /// By rank. To drop the sender is to call.
    waiters: VecDeque<(Rank, Ask, oneshot::Sender<()>)>,
    /// The highest that has been called for a place, and the last that each user was given.
    called_rank: Rank,
    last_ranks: HashMap<UserId, Rank>,
    /// How many of them there are for each shard and [`Need`].
    counts: Vec<[u32; 3]>,
    /// See [`FAVOUR_COST`].
    favours: usize,
    /// See [`YIELD_FOR`].
    repeats_yield_until: Uptime,
    debt: Debt,
}

impl Queue {
    fn new(shards: u16, now: Uptime) -> Queue {
        let counts = vec![[0; 3]; shards.into()];
        let (waiters, called_rank, last_ranks) = Default::default();
        Queue {
            waiters,
            called_rank,
            last_ranks,
            counts,
            favours: 0,
            repeats_yield_until: now,
            debt: Debt::new(now),
        }
    }

    fn ask(&mut self, mut ask: Ask, time: Time, rooms: &impl Rooms) -> Verdict {
        let is_put_last = matches!(ask.patience, Patience::Repeat(_)) && self.debt.lasts(time.now);
        if is_put_last {
            ask.need = Need::Spare;
        }
        let is_overdue = is_overdue(&ask, &self.debt, time);
        let may_take_spare = !is_put_last || time.now >= self.repeats_yield_until;
        if matches!(ask.patience, Patience::Since(since) if time.now >= since + SLIGHT_WAIT) {
            self.repeats_yield_until = time.now + YIELD_FOR;
        }
        let ahead = &mut self.counts[usize::from(ask.shard)][ask.need as usize];
        if (ask.has_turn || *ahead == 0)
            && !(ask.is_beyond_share && is_overdue)
            && let Some(cost) = cost_of_place(&ask, may_take_spare, self.favours, rooms)
        {
            let earned = usize::from(ask.need != Need::Spare);
            self.favours = (self.favours - cost + earned).min(MOST_FAVOURS * FAVOUR_COST);
            return Verdict::Pass;
        }
        if is_overdue || is_put_last {
            let will_return = !matches!(ask.patience, Patience::Until(_));
            let refusal = self.debt.refuse(time, will_return);
            if will_return && !is_put_last {
                self.debt.note_surge(time.now);
            }
            return Verdict::Refuse(refusal);
        }
        *ahead += 1;
        let (call, called) = oneshot::channel();
        let rank = ask.rank.unwrap_or_else(|| {
            let last = self.last_ranks.entry(ask.user).or_default();
            *last = self.called_rank.max(*last) + 1;
            *last
        });
        self.waiters.insert(self.waiters.partition_point(|it| it.0 <= rank), (rank, ask, call));
        Verdict::Wait(rank, called)
    }

    /// Calls the first that have room, and all that are overdue. True if it has called any.
    fn call(&mut self, time: Time, rooms: &impl Rooms) -> bool {
        if self.waiters.is_empty() {
            self.last_ranks.clear();
        }
        let is_late = |ask: &Ask| match ask.patience {
            Patience::Since(since) | Patience::Repeat(since) => Debt::is_late(since, time.now),
            Patience::Until(_) | Patience::Endless => false,
        };
        if self.waiters.iter().filter(|it| is_late(&it.1)).nth(CROWD - 1).is_some() {
            self.debt.note_crowd(time.now);
        }
        let (before, mut left) = (self.waiters.len(), CALLED_AT_ONCE);
        self.waiters.retain(|(rank, ask, _)| {
            let has_place = left > 0 && cost_of_place(ask, true, self.favours, rooms).is_some();
            if has_place {
                (left, self.called_rank) = (left - 1, self.called_rank.max(*rank));
            }
            let is_called = has_place || is_overdue(ask, &self.debt, time);
            self.counts[usize::from(ask.shard)][ask.need as usize] -= u32::from(is_called);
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
    (ask.need == Need::Spare && favours >= FAVOUR_COST && has_room(Need::Write))
        .then_some(FAVOUR_COST)
}

fn is_overdue(ask: &Ask, debt: &Debt, time: Time) -> bool {
    match ask.patience {
        Patience::Since(since) | Patience::Repeat(since) => debt.is_stale(since, time),
        Patience::Until(end) => time.now >= end,
        Patience::Endless => false,
    }
}
