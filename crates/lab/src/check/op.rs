//! What the check's clients ask for, and the Redis commands that ask it.

use serde::{Deserialize, Serialize};

use super::history::Time;

/// How far a wallet may go below zero. Wallets start empty, so those of one group always sum to
/// zero.
pub const OVERDRAFT: i64 = 100;

/// How long a blocking pop waits.
pub const WAIT_SECONDS: u64 = 1;

/// Moves gold unless the payer is short. Answers whether it did, and both balances.
const PAY: &str = "local amount = tonumber(ARGV[1]) local from = tonumber(redis.call('GET', \
    KEYS[1]) or '0') if from - amount < -tonumber(ARGV[2]) then return {0, from, \
    tonumber(redis.call('GET', KEYS[2]) or '0')} end return {1, redis.call('DECRBY', KEYS[1], \
    amount), redis.call('INCRBY', KEYS[2], amount)}";

/// Buys the item if nobody has. Answers its owner.
const CLAIM: &str = "if redis.call('SETNX', KEYS[1], ARGV[1]) == 1 then \
    redis.call('DECRBY', KEYS[2], 1) redis.call('INCRBY', KEYS[3], 1) end \
    return redis.call('GET', KEYS[1])";

/// Appends as APPEND does, but is a long script, which a leader puts off until it has time.
const PONDER: &str = "for _ = 1, 30000 do end return redis.call('APPEND', KEYS[1], ARGV[1])";

/// One of a group's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Slot {
    Wallet(u8),
    Note(u8),
    Counter,
    /// Only ever appended to, so its last value lists the appends that took effect.
    Diary,
    /// A hash.
    Bag,
    /// The only key with a time to live.
    Lease,
    Item,
    /// A list.
    Queue(u8),
    /// Stands for a lock that is freed after a trade. It has the first wallet's tag, if any.
    WalletLock,
    /// The same for the diary.
    DiaryLock,
}

/// Nearly every write answers with what it found. That pins it to one place in the order, which
/// makes a wrong order visible and keeps the search for a right one short.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    Get(Slot),
    GetMany(Vec<Slot>),
    Inventory,
    Add(Slot, i64),
    Swap(Slot, String),
    Take(Slot),
    SetMany(Vec<Slot>, String),
    Delete(Vec<Slot>),
    Append(String),
    /// The same by a long script.
    Ponder(String),
    Stow {
        field: String,
        count: i64,
    },
    Stack {
        field: String,
        count: i64,
    },
    Discard {
        field: String,
    },
    Lease {
        holder: String,
        ttl_ms: u64,
    },
    Pay {
        from: u8,
        to: u8,
        amount: i64,
    },
    Claim {
        owner: String,
        buyer: u8,
        seller: u8,
    },
    /// All of a queue.
    Jobs(u8),
    Enqueue(u8, String),
    Dequeue(u8),
    /// Moves the first job of one queue to the end of another, or of the same.
    Forward {
        from: u8,
        to: u8,
    },
    /// Removes a job wherever it is in the queue.
    Cancel(u8, String),
    /// Waits for the first job of the first of these queues that has one.
    AwaitJob(Vec<u8>),
    /// A `Forward` that waits.
    AwaitForward {
        from: u8,
        to: u8,
    },
    /// A read that may be this old. Its connection can be used for no other kind afterwards.
    Stale {
        age_ms: u64,
        read: Box<Op>,
    },
    Multi(Vec<Op>),
    /// A transaction after a WATCH of `slot` and a read of it that gave `seen`.
    Watched {
        slot: Slot,
        /// When the WATCH was sent.
        since: Time,
        seen: Option<String>,
        body: Vec<Op>,
    },
}

impl Op {
    pub fn is_read(&self) -> bool {
        match self {
            Op::Get(_) | Op::GetMany(_) | Op::Inventory | Op::Jobs(_) | Op::Stale { .. } => true,
            Op::Multi(body) => body.iter().all(Op::is_read),
            _ => false,
        }
    }

    pub fn blocks(&self) -> bool {
        matches!(self, Op::AwaitJob(_) | Op::AwaitForward { .. })
    }

    /// The keys that it names, in the order in which its command lists them.
    pub fn slots(&self) -> Vec<Slot> {
        match self {
            Op::Get(slot) | Op::Add(slot, _) | Op::Swap(slot, _) | Op::Take(slot) => vec![*slot],
            Op::GetMany(slots) | Op::SetMany(slots, _) | Op::Delete(slots) => slots.clone(),
            Op::Inventory | Op::Stow { .. } | Op::Stack { .. } | Op::Discard { .. } => {
                vec![Slot::Bag]
            }
            Op::Append(_) | Op::Ponder(_) => vec![Slot::Diary],
            Op::Lease { .. } => vec![Slot::Lease],
            Op::Pay { from, to, .. } => vec![Slot::Wallet(*from), Slot::Wallet(*to)],
            Op::Claim { buyer, seller, .. } => {
                vec![Slot::Item, Slot::Wallet(*buyer), Slot::Wallet(*seller)]
            }
            Op::Jobs(queue) | Op::Enqueue(queue, _) | Op::Dequeue(queue) | Op::Cancel(queue, _) => {
                vec![Slot::Queue(*queue)]
            }
            Op::Forward { from, to } | Op::AwaitForward { from, to } => {
                vec![Slot::Queue(*from), Slot::Queue(*to)]
            }
            Op::AwaitJob(queues) => queues.iter().copied().map(Slot::Queue).collect(),
            Op::Stale { read, .. } => read.slots(),
            Op::Multi(body) => body.iter().flat_map(Op::slots).collect(),
            Op::Watched { slot, body, .. } => {
                body.iter().flat_map(Op::slots).chain([*slot]).collect()
            }
        }
    }

    /// The commands to send. The last one's reply is the answer, and that one carries the ONCE
    /// token.
    pub fn commands(&self, keys: &Keys, token: Option<&str>) -> Vec<Vec<String>> {
        let mut commands = match self {
            Op::Multi(body) | Op::Watched { body, .. } => {
                let queued = body.iter().map(|op| op.command(keys));
                [words(["MULTI"])].into_iter().chain(queued).chain([words(["EXEC"])]).collect()
            }
            Op::Stale { age_ms, read } => {
                vec![words(["READONLY", &age_ms.to_string()]), read.command(keys)]
            }
            _ => vec![self.command(keys)],
        };
        if let (Some(token), Some(last)) = (token, commands.last_mut()) {
            last.splice(0..0, words(["ONCE", token]));
        }
        commands
    }

    fn command(&self, keys: &Keys) -> Vec<String> {
        let names: Vec<String> = self.slots().into_iter().map(|slot| keys.name(slot)).collect();
        let (before, after) = match self {
            Op::Get(_) => (words(["GET"]), vec![]),
            Op::GetMany(_) => (words(["MGET"]), vec![]),
            Op::Inventory => (words(["HGETALL"]), vec![]),
            Op::Add(_, amount) => (words(["INCRBY"]), vec![amount.to_string()]),
            Op::Swap(_, value) => (words(["SET"]), words([value, "GET"])),
            Op::Take(_) => (words(["GETDEL"]), vec![]),
            Op::SetMany(_, value) => {
                let pairs = names.into_iter().flat_map(|name| [name, value.clone()]);
                return words(["MSET"]).into_iter().chain(pairs).collect();
            }
            Op::Delete(_) => (words(["DEL"]), vec![]),
            Op::Append(line) => (words(["APPEND"]), words([line])),
            Op::Ponder(line) => (words(["EVAL", PONDER, "1"]), words([line])),
            Op::Stow { field, count } => (words(["HSET"]), words([field, &count.to_string()])),
            Op::Stack { field, count } => (words(["HINCRBY"]), words([field, &count.to_string()])),
            Op::Discard { field } => (words(["HDEL"]), words([field])),
            Op::Lease { holder, ttl_ms } => {
                (words(["SET"]), words([holder, "GET", "PX", &ttl_ms.to_string()]))
            }
            Op::Pay { amount, .. } => {
                (words(["EVAL", PAY, "2"]), vec![amount.to_string(), OVERDRAFT.to_string()])
            }
            Op::Claim { owner, .. } => (words(["EVAL", CLAIM, "3"]), words([owner])),
            Op::Jobs(_) => (words(["LRANGE"]), words(["0", "-1"])),
            Op::Enqueue(_, job) => (words(["RPUSH"]), words([job])),
            Op::Dequeue(_) => (words(["LPOP"]), vec![]),
            Op::Forward { .. } => (words(["LMOVE"]), words(["LEFT", "RIGHT"])),
            Op::Cancel(_, job) => (words(["LREM"]), words(["0", job])),
            Op::AwaitJob(_) => (words(["BLPOP"]), vec![WAIT_SECONDS.to_string()]),
            Op::AwaitForward { .. } => {
                (words(["BLMOVE"]), words(["LEFT", "RIGHT", &WAIT_SECONDS.to_string()]))
            }
            Op::Multi(_) | Op::Watched { .. } | Op::Stale { .. } => {
                unreachable!("these do not nest")
            }
        };
        [before, names, after].concat()
    }
}

fn words<const N: usize>(words: [&str; N]) -> Vec<String> {
    words.map(String::from).into()
}

/// The names of one group's keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keys {
    pub group: String,
    /// Whether each key but the locks has a hash tag of its own, so that the group spans shards.
    pub spread: bool,
    /// Whether the keys have no tags instead, but for the diary and its lock.
    #[serde(default)]
    pub plain: bool,
}

impl Keys {
    pub fn name(&self, slot: Slot) -> String {
        match self.is_untagged(slot) {
            true => format!("{}:{slot:?}", self.group),
            false => format!("{{{}}}:{slot:?}", self.tag(slot)),
        }
    }

    fn is_untagged(&self, slot: Slot) -> bool {
        self.plain && !matches!(slot, Slot::Diary | Slot::DiaryLock)
    }

    /// Whether a pipeline must keep the two in order.
    pub fn are_ordered(&self, first: &Op, second: &Op) -> bool {
        let has_untagged = |op: &Op| op.slots().into_iter().any(|slot| self.is_untagged(slot));
        has_untagged(first) || has_untagged(second) || self.share_a_tag(first, second)
    }

    fn share_a_tag(&self, first: &Op, second: &Op) -> bool {
        let tags = Vec::from_iter(first.slots().into_iter().map(|slot| self.tag(slot)));
        second.slots().into_iter().any(|slot| tags.contains(&self.tag(slot)))
    }

    pub fn has_one_tag(&self, op: &Op) -> bool {
        op.slots().windows(2).all(|pair| self.tag(pair[0]) == self.tag(pair[1]))
    }

    fn tag(&self, slot: Slot) -> String {
        match slot {
            _ if !self.spread => self.group.clone(),
            Slot::WalletLock if !self.plain => self.tag(Slot::Wallet(0)),
            Slot::DiaryLock => self.tag(Slot::Diary),
            _ => format!("{}:{slot:?}", self.group),
        }
    }
}
