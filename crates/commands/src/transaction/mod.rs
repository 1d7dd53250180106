//! The steps of a transaction across shards. Each is an ordinary command on one shard.
//!
//! 1. [`Step::Lock`] locks and reads the keys on every shard but one.
//! 2. [`Step::Decide`] runs the user's request on that last shard, carrying what was read. Its log entry
//!    is the commit: it writes that shard's keys, and a *record* of what the other shards must write.
//! 3. [`Step::Release`] writes that back and unlocks, and [`Step::Forget`] deletes the record.
//!
//! Anyone may finish an abandoned transaction: [`Step::Survey`] lists a shard's unfinished ones, and
//! [`Step::Resolve`] reads the record, or writes one that forbids the commit.
//!
//! No step ever waits for a lock. It answers who is in the way, and the coordinator decides what to do.

mod carried;
mod decide;
pub(crate) mod horizon;
mod ledger;
mod lock;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::carried::{Carried, Change, Wanted};
pub use self::horizon::HORIZON_CELL;
pub use self::ledger::{Unfinished, is_ledger};
use crate::key::Space;
use crate::lua::Interpreter;
use crate::program::kind;
use crate::wire::{Put, Reader};
use crate::{Cells, Command, Effects, Key, Outcome, Reply, limits, shard_of_tag};

/// One attempt at a transaction, and the hidden key of its record. It is never used for another attempt.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId(pub(crate) Key);

impl AttemptId {
    /// The record lives under `tag`. A retry keeps `born_ms`, and so its place in every queue.
    pub fn new(tag: &[u8], born_ms: u64, client: u64, serial: u64) -> AttemptId {
        let name = [&born_ms.to_be_bytes()[2..], &client.to_be_bytes(), &serial.to_be_bytes()[2..]].concat();
        AttemptId(Key::hidden(Space::Decision, tag, &name))
    }

    pub fn key(&self) -> &Key {
        &self.0
    }

    pub fn is_older_than(&self, other: &AttemptId) -> bool {
        self.name() < other.name()
    }

    fn born_ms(&self) -> u64 {
        self.name().iter().take(6).fold(0, |ms, &byte| ms << 8 | u64::from(byte))
    }

    fn name(&self) -> &[u8] {
        &self.0.as_bytes()[self.0.tag_range().end..]
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Takes those of the keys that it can, and claims the rest. It may be repeated.
    Lock {
        id: AttemptId,
        wanted: Wanted,
        /// Lock nothing if many transactions are being decided on one of the keys.
        spare_busy: bool,
    },
    /// Its keys are those of `requests` on this shard, and the records of `id` and `after`.
    Decide {
        id: AttemptId,
        /// Attempts that must have committed in full, because they came earlier in a pipeline.
        after: Vec<AttemptId>,
        /// Run in this order, each atomically.
        requests: Vec<Command>,
        carried: Vec<Carried>,
    },
    /// Aborts the attempt whose record is the one key, unless it has committed.
    Resolve,
    /// Gives up the attempt's locks and claims on the keys. A change is made only if its key is still locked.
    Release {
        id: AttemptId,
        changes: Vec<Change>,
    },
    /// Deletes the records that are its keys. Of a commit, only once every lock is released. Of an abort,
    /// only once no `Decide` can arrive, which the attempt's own coordinator alone knows.
    Forget,
    Survey,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StepReply {
    /// All the keys are locked.
    Granted(Vec<Carried>),
    /// The oldest attempt in the way.
    Blocked(AttemptId),
    Busy(Key),
    TooLarge,
    /// One that it must come after has not committed.
    OutOfTurn,
    Committed {
        /// Encoded. They may be of only the first few requests; the others have not run.
        replies: Vec<Bytes>,
        /// What the next request lacked, if that is why it did not run.
        missing: Option<Wanted>,
        /// One for each locked key.
        write_back: Vec<Change>,
    },
    Aborted,
    /// The shard decides only attempts that were born later than this.
    TooOld {
        horizon_ms: u64,
    },
    Done,
    Unfinished(Vec<Unfinished>),
}

impl Step {
    pub fn on(&self, mut keys: Vec<Key>, now_ms: u64) -> Command {
        keys.sort_unstable();
        keys.dedup();
        let mut program = vec![kind::STEP];
        program.put_number(now_ms);
        let program = postcard::to_extend(self, program).expect("writing to memory cannot fail");
        Command { keys, read_only: matches!(self, Step::Survey), program: program.into() }
    }

    /// It names a key that nobody writes, which spares it the log entry that a read with no keys costs.
    pub fn survey(shard: u16, shards: u16) -> Command {
        let mut tags = (0..=u16::MAX).map(u16::to_be_bytes);
        let tag = tags.find(|tag| shard_of_tag(tag, shards) == shard).expect("two bytes reach every slot");
        Step::Survey.on(vec![Key::hidden(Space::Decision, &tag, b"")], 0)
    }
}

impl StepReply {
    /// `None` if the shard did not understand the step.
    pub fn decode(reply: &Bytes) -> Option<StepReply> {
        let Reply::Bulk(bytes) = Reply::decode(reply) else { return None };
        postcard::from_bytes(&bytes).ok()
    }
}

/// The answer to a request that must move too much between shards.
pub fn too_large() -> Reply {
    limits::exceeded(
        "the data that this transaction needs from other shards, in bytes,",
        limits::TRANSACTION_BYTES,
    )
}

/// Whether [`Step::Decide`] can run it.
pub fn can_run(request: &Command) -> bool {
    matches!(request.program.first(), Some(&(kind::SINGLE | kind::BLOCK)))
}

/// A step as it runs.
struct Run<'a> {
    keys: &'a [Key],
    cells: &'a dyn Cells,
    leader_now_ms: u64,
    /// The step's own clock.
    now_ms: u64,
    effects: Effects,
}

/// Why a step has no reply.
enum Stop {
    Malformed,
    Overdue(Key),
}

/// `None` if the step is malformed.
pub(crate) fn execute(
    step: &[u8],
    keys: &[Key],
    cells: &dyn Cells,
    leader_now_ms: u64,
    lua: &mut Interpreter,
) -> Option<Outcome> {
    let mut step = Reader(step);
    let mut run = Run { keys, cells, leader_now_ms, now_ms: step.number()?, effects: Effects::new() };
    let reply = match postcard::from_bytes(step.0).ok()? {
        Step::Lock { id, wanted, spare_busy } => run.lock(&id, &wanted, spare_busy),
        Step::Decide { id, after, requests, carried } => run.decide(&id, &after, &requests, &carried, lua),
        Step::Resolve => run.resolve(),
        Step::Release { id, changes } => run.release(&id, changes),
        Step::Forget => run.forget(),
        Step::Survey => Ok(StepReply::Unfinished(ledger::list(cells))),
    };
    match reply {
        Ok(reply) => {
            Some(Outcome::Done { reply: Reply::Bulk(encode(&reply)).encode(), effects: run.effects })
        }
        Err(Stop::Overdue(key)) => Some(Outcome::Overdue(key)),
        Err(Stop::Malformed) => None,
    }
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("writing to memory cannot fail").into()
}

pub(crate) fn is_record(key: &Key) -> bool {
    key.as_bytes().first() == Some(&(Space::Decision as u8))
}

fn require(holds: bool) -> Result<(), Stop> {
    if holds { Ok(()) } else { Err(Stop::Malformed) }
}
