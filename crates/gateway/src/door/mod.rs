//! Where commands wait while their shard has no room, and the one place that refuses them for load.
//!
//! A connection whose next command finds no room is not read, so the rest waits in its socket, and
//! costs nothing. Connections are called in the order in which they began to wait, each for a short
//! turn, and users take turns too. So one that sends little is not held up by one that sends much.
//!
//! A pause or a burst costs only that waiting. But once commands have been late for seconds, the
//! node is in [debt]: it refuses what it cannot serve promptly, and says when to return. Repeats
//! then get the room that new commands leave, as bulk loads always do.
//!
//! - `backlog` knows for how long a connection's input has waited.
//! - `queue` says who passes, who waits and who is refused.
//! - `debt` says how long is too long, and when a refused command should return.
//! - `refused` tells repeats from new commands.

mod backlog;
mod debt;
mod queue;
mod refused;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use onetrip_driver::{Client, Error, Intake, Need, StreamId, Uptime, UserId};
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
use crate::arrival::long_wait;

/// How often the shards are looked at while anybody waits and nobody can be called.
const LOOK_EVERY: Duration = Duration::from_millis(2);

/// What the door asks about the shards. See [`Intake`].
trait Rooms {
    fn has_room(&self, shard: ShardId, stream: StreamId, need: Need) -> bool;
    fn has_extra_room(&self, shard: ShardId, stream: StreamId) -> bool;
    fn slack(&self, shard: ShardId) -> Slack;
    fn is_settling(&self, shard: ShardId) -> bool;
}

impl Rooms for Intake {
    fn has_room(&self, shard: ShardId, stream: StreamId, need: Need) -> bool {
        Intake::has_room(self, shard, stream, need)
    }

    fn has_extra_room(&self, shard: ShardId, stream: StreamId) -> bool {
        Intake::has_extra_room(self, shard, stream)
    }

    fn slack(&self, shard: ShardId) -> Slack {
        Intake::slack(self, shard)
    }

    fn is_settling(&self, shard: ShardId) -> bool {
        Intake::is_settling(self, shard)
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
    /// Its place in the queue, if it has waited there already.
    pub rank: Option<Rank>,
    /// Its connection has been called, and so need not queue again yet.
    pub has_turn: bool,
    /// Its connection has had its share, so if it is overdue it is refused in spite of room.
    pub is_beyond_share: bool,
    /// Its connection has nothing under way, or is answered promptly. So it is not one of those
    /// whose costly commands the leader is behind with.
    pub is_prompt: bool,
    /// Its connection's last command was refused.
    pub follows_refusal: bool,
}

/// Lower ones are called first. A user's waiters have one each, counting on from the last that was
/// called, so a user with few soon has its turn. That is start-time fair queueing.
pub type Rank = u64;

pub enum Verdict {
    Pass,
    /// It should ask again once this has ended. It has no rank if it only lets more input gather.
    Wait(Option<Rank>, oneshot::Receiver<()>),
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
    first_waiter: Notify,
}

impl Door {
    pub fn start(thread: &IoThread, client: Client, intake: Arc<Intake>) -> Arc<Door> {
        let queue = Mutex::new(Queue::new(client.shards(), Uptime::now()));
        let (is_in_use, is_in_debt, first_waiter) = Default::default();
        let door = Arc::new(Door { queue, client, intake, is_in_use, is_in_debt, first_waiter });
        thread.spawn(door.clone().call_waiters());
        door
    }

    /// If so, any command may pass unasked.
    pub fn is_open(&self) -> bool {
        !(self.is_in_use.load(Relaxed) || self.is_in_debt() || self.intake.is_short())
    }

    pub fn is_in_debt(&self) -> bool {
        self.is_in_debt.load(Relaxed)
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
            Verdict::Pass => {}
            Verdict::Refuse(_) => self.client.note_refused(1),
            Verdict::Wait(..) if self.is_in_use.swap(true, Relaxed) => {}
            Verdict::Wait(..) => self.first_waiter.notify_one(),
        }
        verdict
    }

    fn time(&self, now: Uptime) -> Time {
        Time { now, long_wait: long_wait(&self.client) }
    }

    async fn call_waiters(self: Arc<Self>) {
        loop {
            let (has_called, is_empty) = {
                let mut queue = self.queue.lock();
                let has_called = queue.call(self.time(Uptime::now()), &*self.intake);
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
    /// See [`long_wait`].
    long_wait: Duration,
}
