//! Keeps the queue of requests inside a leading node far shorter than any of the protocol's timers.
//!
//! A request that waits in a leader's inbox is soon taken for lost. It is sent again, offered as an
//! orphan and taken off the fast path, and all that is more work. One that waits unsent costs
//! nothing. So a session sends the leader nothing without credit, not even a repeat.
//!
//! - A `lane` is what one worker's sessions send to one leading worker. It counts what it has sent,
//!   and now and then sends an [`Ask`] with that count, which queues behind the requests.
//! - The `pool` of the worker that takes the ask answers with a [`Grant`]: how far beyond that
//!   count the lane may go. It shares out what the worker can run, by demand, and gives less when
//!   the asks have had to wait.
//! - [`Room`] tells the gateways how many more commands a shard's session can take, so that the
//!   rest stay unread in their sockets. Its `buffer` keeps one slow leader from stopping those.
//! - [`Slack`] tells them which share of the refused commands to let in when those come back.
//!
//! Counts are absolute, as in QUIC's flow control, and no credit is ever given back. So none can
//! leak. A lost request, ask or grant is made up for by the next ask, the pool forgets a lane that
//! has stopped asking, and a request that waits in the leader for a lock holds no credit.
//!
//! Credits only delay messages, as any network may, so nothing that is safe rests on them.

mod buffer;
mod lane;
mod pool;
mod room;
mod slack;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use self::room::Room;
pub use self::slack::Slack;
/// The gateway's model of its door runs these too.
#[doc(hidden)]
pub use self::{lane::Lanes, pool::Pool, room::Backlog, room::Intake};
use crate::ids::ShardId;

/// The queue that a pool aims at while more is offered than it can run. It keeps the worker busy
/// between two grants, and is longer than any round of a busy thread, which is no queue.
pub const TARGET_QUEUE_US: u64 = 100_000;

/// Copying and logging so many bytes takes about as long as running a small request.
const BYTES_A_CREDIT: usize = 1 << 10;

/// How many credits an encoded request of that length takes.
pub(crate) fn cost(request_bytes: usize) -> u64 {
    1 + (request_bytes / BYTES_A_CREDIT) as u64
}

/// From a lane to the pool. All amounts are in credits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ask {
    /// Tells apart the lanes of one client.
    pub lane: ShardId,
    /// Comes back in the grant.
    pub mark: Mark,
    /// What it has sent since its last ask.
    pub fresh: u64,
    /// What it would like to send in the next second.
    pub demand: u64,
    /// How long a grant takes to come when nothing queues.
    pub round_trip_us: u64,
}

/// A point in a lane's life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    /// By the lane's clock.
    pub at_us: u64,
    /// How many credits it had used by then.
    pub used: u64,
}

/// From the pool to a lane. It takes the place of every grant with an earlier mark.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// That of the ask.
    pub mark: Mark,
    /// How many credits the lane may use beyond the mark.
    pub window: u64,
    /// How long the ask waited for the worker.
    pub waited_us: u64,
    /// The share of the repeats that the worker has time for.
    pub slack: Slack,
    /// Two of the node's shards have the same worker if they differ by a multiple of this.
    pub workers: u16,
}
