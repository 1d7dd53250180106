//! Where commands wait while their shard has no room, and the one place that refuses them for load.
//!
//! A connection whose next command finds no room is not read, so the rest waits in its socket, and
//! costs nothing. Each shard has a fair line of its own, from which connections are called for a
//! short turn. So one that sends little is not held up by those that send much.
//!
//! A pause or a burst costs only that waiting. But once a shard's commands have been late for
//! seconds, the node is in [debt] for that shard: it refuses what it cannot serve promptly, and
//! says when to return. Repeats then get the room that new commands leave, as bulk loads always do.
//!
//! - `backlog` knows for how long a connection's input has waited.
//! - `visitor` is what a connection remembers of its visits.
//! - `queue` says who passes, who waits and who is refused.
//! - `line` says who is called next.
//! - `spell` says when a crowd or a shortage has lasted for too long.
//! - `debt` says how long is too long, and when a refused command should return.
//! - `refused` tells repeats from new commands.

mod backlog;
mod debt;
mod line;
#[cfg(test)]
mod model;
mod queue;
mod refused;
mod spell;
#[cfg(test)]
mod tests;
mod visitor;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use onetrip_driver::{Client, Demand, Error, Intake, Need, StreamId, Uptime, UserId};
use onetrip_protocol::credits::Slack;
use onetrip_protocol::ids::ShardId;
use onetrip_transport::IoThread;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::sleep;

pub use self::backlog::Backlog;
use self::queue::Queue;
pub use self::refused::RefusedTokens;
pub use self::visitor::Visitor;
use crate::arrival::long_wait;

/// How often the shards are looked at while anybody waits and nobody can be called.
const LOOK_EVERY: Duration = Duration::from_millis(2);
/// A connection that is called may send so many commands before it queues again.
const TURN_COMMANDS: usize = 16;

/// The door's waits grow with the timeout only up to this. Longer ones would let a backlog seem so
/// old that it [costs its connection](long_wait), whatever the timeout, before any of it is
/// refused.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Every wait that can end in a refusal for load is a part of this.
pub fn timeout_of(client: &Client) -> Duration {
    client.request_timeout().min(LONGEST_TIMEOUT)
}

/// What the door asks about the shards. See [`onetrip_driver::Rooms`].
trait Rooms {
    fn has_room(&self, shard: ShardId, stream: StreamId, need: Need) -> bool;
    fn has_extra_room(&self, shard: ShardId, stream: StreamId) -> bool;
    fn has_more_than(&self, ask: &Ask, ahead: Demand) -> bool;
    fn is_short(&self, shard: ShardId) -> bool;
    fn slack(&self, shard: ShardId) -> Slack;
    fn is_settling(&self, shard: ShardId) -> bool;
}

impl Rooms for onetrip_driver::Rooms {
    fn has_room(&self, shard: ShardId, stream: StreamId, need: Need) -> bool {
        self.has_room(shard, stream, need)
    }

    fn has_extra_room(&self, shard: ShardId, stream: StreamId) -> bool {
        self.has_extra_room(shard, stream)
    }

    fn has_more_than(&self, ask: &Ask, ahead: Demand) -> bool {
        self.has_more_than(ask.shard, ask.need, ask.is_prompt, ahead)
    }

    fn is_short(&self, shard: ShardId) -> bool {
        self.is_short(shard)
    }

    fn slack(&self, shard: ShardId) -> Slack {
        self.slack(shard)
    }

    fn is_settling(&self, shard: ShardId) -> bool {
        self.is_settling(shard)
    }
}

/// For how long a command may wait.
#[derive(Clone, Copy)]
pub enum Patience {
    /// Its client repeats what is refused, and it has waited since then.
    Since(Uptime),
    /// It is such a repeat. During a debt it does not wait for room, since it would hold up the new
    /// commands behind it.
    Repeat(Uptime),
    /// Its client may not repeat it, so it waits for as long as it could still be run.
    Full,
}

/// A command at the door.
#[derive(Clone, Copy)]
pub struct Ask {
    pub shard: ShardId,
    pub stream: StreamId,
    pub need: Need,
    pub patience: Patience,
    /// It waits no longer than this, whatever its patience. See [`crate::deadlines`].
    pub last_chance: Uptime,
    pub user: UserId,
    /// About how much memory it takes.
    pub bytes: usize,
    /// About how many commands its connection has at hand or under way, with this one.
    pub weight: usize,
    /// It has been called from the line, and so goes to its front if it finds the room taken.
    pub was_called: bool,
    /// Its connection has been called, and so need not queue again yet.
    pub has_turn: bool,
    /// Its connection has had its share, so if it is overdue it is refused in spite of room.
    pub is_beyond_share: bool,
    /// Its connection is answered promptly, or is no load and has nothing under way. So it is not
    /// one of those whose costly commands the leader is behind with.
    pub is_prompt: bool,
    /// Its connection's last command was refused.
    pub follows_refusal: bool,
}

impl Ask {
    /// What its connection is likely to take once it is called. One that has much under way will
    /// have sent more by then.
    fn turn(&self) -> Demand {
        let commands = self.weight.min(TURN_COMMANDS);
        Demand { commands, bytes: commands * self.bytes }
    }
}

/// A command that waits should ask again once its receiver has ended.
pub enum Verdict {
    Pass,
    Wait(oneshot::Receiver<()>),
    /// It is in no line, and only lets more input gather.
    Gather(oneshot::Receiver<()>),
    Refuse(Error),
}

/// One for each network thread.
pub struct Door {
    queue: Mutex<Queue>,
    client: Client,
    intake: Arc<Intake>,
    /// Somebody waits. These two change under the lock.
    is_in_use: AtomicBool,
    /// For any shard, as of the last command that has asked.
    has_debts: AtomicBool,
    first_waiter: Notify,
}

impl Door {
    pub fn start(thread: &IoThread, client: Client, intake: Arc<Intake>) -> Arc<Door> {
        let queue = Mutex::new(Queue::new(client.shards(), Uptime::now()));
        let (is_in_use, has_debts, first_waiter) = Default::default();
        let door = Arc::new(Door { queue, client, intake, is_in_use, has_debts, first_waiter });
        thread.spawn(door.clone().call_waiters());
        door
    }

    /// If so, any command may pass unasked.
    pub fn is_open(&self) -> bool {
        let is_short = self.intake.rooms().is_any_short();
        !(self.is_in_use.load(Relaxed) || self.has_debts.load(Relaxed) || is_short)
    }

    pub fn is_in_debt(&self, shard: ShardId, now: Uptime) -> bool {
        self.has_debts.load(Relaxed) && self.queue.lock().debt(shard).lasts(now)
    }

    /// Whether that shard's input which has waited since then is to be refused, if its client
    /// repeats.
    pub fn is_stale(&self, shard: ShardId, since: Uptime, now: Uptime) -> bool {
        self.queue.lock().debt(shard).is_stale(since, false, self.time(now))
    }

    pub fn ask(&self, ask: Ask, now: Uptime) -> Verdict {
        let mut queue = self.queue.lock();
        let verdict = queue.ask(ask, self.time(now), self.intake.rooms());
        self.has_debts.store(queue.has_debts(now), Relaxed);
        match verdict {
            Verdict::Pass => {}
            Verdict::Refuse(_) => self.client.note_refused(1),
            _ if self.is_in_use.swap(true, Relaxed) => {}
            _ => self.first_waiter.notify_one(),
        }
        verdict
    }

    fn time(&self, now: Uptime) -> Time {
        Time { now, timeout: timeout_of(&self.client), long_wait: long_wait(&self.client) }
    }

    async fn call_waiters(self: Arc<Self>) {
        loop {
            let (has_called, is_empty) = {
                let mut queue = self.queue.lock();
                let has_called = queue.call(self.time(Uptime::now()), self.intake.rooms());
                self.is_in_use.store(!queue.is_empty(), Relaxed);
                (has_called, queue.is_empty())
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
    /// See [`timeout_of`].
    timeout: Duration,
    /// See [`long_wait`].
    long_wait: Duration,
}

impl Time {
    fn percent(self, percent: u32) -> Duration {
        Duration::from_micros(self.timeout.as_micros() as u64 / 100 * u64::from(percent))
    }
}
