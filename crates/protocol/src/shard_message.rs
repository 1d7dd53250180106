//! What the leaders of two shards say to each other about transactions.
//!
//! A transaction is decided in one shard, its *home*, and holds locks in the others. The leaders
//! pass the locked values and the outcome directly, so that no lock is held for a round trip to the
//! client. Any message may be lost, repeated or late, in which case the client takes the steps
//! itself (see [`crate::transaction`]).

use bytes::Bytes;
use onetrip_commands::transaction::{AttemptId, Carried, Receipt};
use onetrip_commands::{Command, Key};
use serde::{Deserialize, Serialize};

use crate::ids::{LeaderEpoch, NodeId, ShardId};
use crate::message::Class;

/// It may be sent to any replica of the other shard, which passes it on to its leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardMessage {
    /// The sender's shard.
    pub shard: ShardId,
    /// The node that leads it, which is where answers go.
    pub node: NodeId,
    /// What it says.
    pub body: ShardBody,
}

/// What one shard's leader tells another's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ShardBody {
    /// To an attempt's home shard, about its lock in the sender's.
    Lock {
        /// Which attempt.
        id: AttemptId,
        /// What has become of the lock.
        news: LockNews,
    },
    /// To an attempt's home shard: an older attempt is waiting for one of its locks.
    Wanted(AttemptId),
    /// From an attempt's home shard: it has failed, so its lock need not wait.
    StopWaiting(AttemptId),
    /// From an attempt's home shard, where its outcome is committed: a `Step::Release` to run.
    Release(Command),
    /// Asks to be shown some keys, for a read across shards.
    Peek {
        /// The reader's round of peeks.
        round: Serial,
        /// A `Step::Peek` to run.
        command: Command,
        /// The last peek of a round is confirmed unasked, since its keys are free to change.
        is_last: bool,
        /// Plain writes on the keys should wait for the check, unless this is the last peek.
        pins: bool,
        /// Whose read it is.
        class: Class,
    },
    /// The answer to a peek.
    Peeked {
        /// The reader's round of peeks.
        round: Serial,
        /// Names this run of the step.
        peek: Serial,
        /// The step's reply.
        reply: Bytes,
    },
    /// Asks whether the keys are still as a peek saw them.
    Check {
        /// The reader's round of peeks.
        round: Serial,
        /// The keys that were peeked at.
        keys: Vec<Key>,
        /// Which peek.
        peek: Serial,
    },
    /// The answer to a check.
    Checked {
        /// The reader's round of peeks.
        round: Serial,
        /// Which peek.
        peek: Serial,
        /// If set, what was seen is committed, and the sender still led when it checked.
        holds: bool,
    },
}

/// What has become of an attempt's lock. A grant or an offer carries the locked values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LockNews {
    /// Another attempt has the lock, and this one is waiting for it.
    Queued {
        /// Whether it waits for an attempt that is older than itself. No receiver goes by that.
        behind_older: bool,
    },
    /// The lock is committed.
    Granted(Vec<Carried>),
    /// The lock was not taken, and the attempt is not waiting for it.
    Refused,
    /// The lock is logged, but not committed.
    Offered(Vec<Carried>, Receipt),
    /// The lock that was offered with this receipt is committed.
    Confirmed(Receipt),
    /// An offer from a shard with [lease holders](crate::lease), which may not have the lock yet.
    OfferedWithHolders(Vec<Carried>, Receipt),
}

/// A number that no other leader of the same shard uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial {
    /// The leader that chose it.
    pub epoch: LeaderEpoch,
    /// Counts up within that epoch.
    pub number: u64,
}
