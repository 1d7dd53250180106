//! The steps of a transaction across shards. Each is an ordinary command on one shard.
//!
//! 1. [`Step::Lock`] locks and reads the keys on every shard but one.
//! 2. [`Step::Decide`] runs the user's request on that last shard, carrying what was read. Its log
//!    entry is the commit: it writes that shard's keys, and a *record* of what the other shards
//!    must write.
//! 3. [`Step::Release`] writes that back and unlocks, and [`Step::Forget`] deletes the record.
//!
//! Anyone may finish an abandoned transaction: [`Step::ScanLedger`] lists a shard's unfinished
//! ones, and [`Step::Resolve`] reads the record, or writes one that forbids the commit.
//!
//! Among idle keys, [`Step::Stage`] takes the place of the decision, and does not wait for the
//! locks to commit.
//!
//! No step ever waits for a lock here. It answers who is in the way, and its leader or its
//! coordinator decides what to do.
//!
//! [`Step::DecideEarly`] and [`Step::Read`] ask a leader to work with the other shards' leaders,
//! which puts another step in their place. Run as they are, on replay for instance, they only
//! answer that this did not happen.

mod beneath;
mod built_keys;
mod carried;
mod decide;
mod encoding;
mod heading;
pub(crate) mod horizon;
pub(crate) mod ledger;
mod lock;
mod missed;
mod rehearsal;
mod shard_lock;
mod snapshot;
mod staging;
mod stand_in;
mod survey;
mod trial;
mod waiters;
mod wanted;

use std::cell::Cell;
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::beneath::{Beneath, without_locks};
pub use self::carried::{Carried, Change};
pub use self::heading::{Heading, keys_by_shard, keys_to_peek};
pub use self::horizon::HORIZON_CELL;
pub use self::ledger::{Unfinished, is_ledger, longest_life_ms};
pub use self::missed::Tries;
pub(crate) use self::rehearsal::{Calls, LISTED_UNASKED, hash};
pub use self::shard_lock::{SHARD_LOCK_CELL, ShardLock};
pub use self::snapshot::{LastPeek, Seen};
pub use self::staging::Receipt;
pub use self::survey::Survey;
pub use self::wanted::Wanted;
use crate::awaited::{Awaited, Overtaken};
use crate::date::Date;
use crate::key::Space;
use crate::lua::Interpreter;
use crate::program::kind;
use crate::wire::{Put, Reader};
use crate::{Cells, Command, Effects, Key, Outcome, Reply, late, limits, shard_of_tag};

/// The most records that one step forgets, and the most requests that one of release 0.5.0 runs.
pub const STEP_BATCH: usize = 256;
/// The most requests that one step runs.
pub const STEP_REQUESTS: usize = 2048;
/// No further request of a step is begun once those before it have done this much work.
pub const STEP_WORK: usize = limits::STEPS / 8;

/// An attempt's birth, client and serial.
const ATTEMPT_NAME_BYTES: usize = 6 + 8 + 6;
/// The highest bit of that serial, which says that the attempt only reads. Stored ids have no room
/// for a field, and none has ever counted so far.
const ONLY_READS: (usize, u8) = (6 + 8, 0x80);
/// The rest of that byte, which is the square root of the attempt's [life](AttemptId::life_ms).
const LIFE: (usize, u8) = (6 + 8, 0x7f);
/// The longest life that an id can state.
const LONGEST_LIFE_MS: u64 = (LIFE.1 as u64).pow(2);
/// The highest bit of the next byte says that it is [for pipelines](AttemptId::for_pipelines).
const FOR_PIPELINES: (usize, u8) = (6 + 8 + 1, 0x80);

/// One attempt at a transaction, and the hidden key of its record. It is never used for another
/// attempt.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId(pub(crate) Key);

/// What tells an attempt from all others.
pub type AttemptName = [u8; ATTEMPT_NAME_BYTES];

/// Orders attempts from the oldest to the youngest.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Age(Box<[u8]>);

impl AttemptId {
    /// The record lives under `tag`. A retry keeps `born_ms`, and so its place in every queue.
    pub fn new(tag: &[u8], born_ms: u64, client: u64, serial: u64) -> AttemptId {
        let name = [&born_ms.to_be_bytes()[2..], &client.to_be_bytes(), &serial.to_be_bytes()[2..]]
            .concat();
        AttemptId(Key::hidden(Space::Decision, tag, &name))
    }

    /// The id to use instead if all the attempt's requests only read. No step under it changes a
    /// value, so to a read without locks it is as if the attempt did not exist.
    pub fn for_reading(&self) -> AttemptId {
        self.with(ONLY_READS)
    }

    /// Whether it is such an id.
    pub fn only_reads(&self) -> bool {
        self.has(ONLY_READS)
    }

    /// The id to use instead if the requests are together only to keep a connection's order. Their
    /// decision then stops before one that could do more as a plain command. If one lacks data, it
    /// also finds out what the later ones lack. It expires the keys that have reached their time
    /// since they were locked. It needs version 0.7.
    pub fn for_pipelines(&self) -> AttemptId {
        self.with(FOR_PIPELINES)
    }

    /// Whether it is such an id.
    pub fn is_for_pipelines(&self) -> bool {
        self.has(FOR_PIPELINES)
    }

    fn with(&self, (at, bit): (usize, u8)) -> AttemptId {
        let mut name = self.name().to_vec();
        name[at] |= bit;
        AttemptId(Key::hidden(Space::Decision, self.0.tag(), &name))
    }

    fn has(&self, (at, bit): (usize, u8)) -> bool {
        self.is_well_formed() && self.name()[at] & bit != 0
    }

    /// The id to use instead, to promise that the attempt is decided within about `life_ms` of its
    /// first step or never. [`AttemptId::life_ms`] says how that was rounded.
    pub fn with_life(&self, life_ms: u64) -> AttemptId {
        let (mut name, (at, bits)) = (self.name().to_vec(), LIFE);
        name[at] = name[at] & !bits | life_ms.clamp(1, LONGEST_LIFE_MS).isqrt() as u8;
        AttemptId(Key::hidden(Space::Decision, self.0.tag(), &name))
    }

    /// For how long its locks' values may be used. It is zero if the id makes no such promise.
    pub fn life_ms(&self) -> u64 {
        let (at, bits) = LIFE;
        self.name().get(at).map_or(0, |byte| u64::from(byte & bits).pow(2))
    }

    pub fn key(&self) -> &Key {
        &self.0
    }

    pub fn is_older_than(&self, other: &AttemptId) -> bool {
        self.name() < other.name()
    }

    pub fn age(&self) -> Age {
        Age(self.name().into())
    }

    fn is_well_formed(&self) -> bool {
        AttemptId::is_valid_key(&self.0)
    }

    /// The records of [receipts](Receipt) are in the same space, under shorter names.
    fn is_valid_key(key: &Key) -> bool {
        key.space() == Some(Space::Decision)
            && key.as_bytes().len() == key.tag_range().end + ATTEMPT_NAME_BYTES
    }

    /// The date at which its client began its first attempt.
    pub fn born_ms(&self) -> u64 {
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
        /// The decision has been sent already. The leader may then queue this, and tells the home
        /// shard of it.
        is_early: bool,
        /// It is early, and the home shard may be told before it is committed, to
        /// [stage](Step::Stage) the decision.
        may_offer: bool,
        wanted: Wanted,
        /// Lock nothing if many transactions are being decided on one of the keys.
        spare_busy: bool,
        /// The earliest [stamp](crate::late) of the requests whose tokens are among its keys.
        stamp_ms: Option<u64>,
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
    /// Gives up the attempt's locks and claims on the keys. A change is made only if its key is
    /// still locked.
    Release {
        id: AttemptId,
        changes: Vec<Change>,
    },
    /// Deletes the records that are its keys. Of a commit, only once every lock is released. Of an
    /// abort, only once no `Decide` can arrive, which the attempt's own coordinator alone knows.
    Forget,
    ScanLedger,
    /// A [`Step::Decide`] that is sent before its locks are granted. Its keys are only the records,
    /// so that its session's other steps on a busy key need not wait behind it.
    DecideEarly {
        id: AttemptId,
        after: Vec<AttemptId>,
        requests: Vec<Command>,
    },
    /// Runs requests that only read, with no locks. Its one key is any that nobody writes.
    Read {
        requests: Vec<Command>,
        wanted: Wanted,
        /// The shard whose keys are the likeliest to change.
        busiest: u16,
    },
    /// Shows its keys, locked or not. Those that are records show what they have committed.
    Peek {
        wanted: Wanted,
    },
    /// Runs requests that only read, on what was seen in all their shards at one instant.
    Evaluate {
        requests: Vec<Command>,
        seen: Vec<Seen>,
        at: LastPeek,
    },
    /// Answers [`StepReply::Unassisted`].
    Unassisted,
    /// A [`Step::Decide`] that holds only if the locks with these receipts are committed. It
    /// follows no other.
    Stage {
        id: AttemptId,
        receipts: Vec<Receipt>,
        requests: Vec<Command>,
        carried: Vec<Carried>,
    },
    /// Says whether that lock is in the log. Its one key is the receipt's. It is no read, so that
    /// it is logged.
    Verify(Receipt),
    /// Answers [`StepReply::GaveWay`].
    GiveWay,
    /// Answers [`StepReply::TooLarge`]. It needs version 0.7.
    TooLarge,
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
    OutOfOrder,
    Committed(Commit),
    Aborted,
    /// The shard decides only attempts that were born later than this.
    TooOld {
        horizon_ms: u64,
    },
    Done,
    Unfinished(Vec<Unfinished>),
    /// The leaders could not do it among themselves. Nothing was changed.
    Unassisted,
    /// An early decision did not get its locks, or gave them up to end a deadlock. Or else a lock
    /// or a decision met a write that a new leader has yet to replay, or a lock met a flush, or
    /// a locked value expired before the decision, or the ledger is full. Or a read without
    /// locks found that its keys are taken in turns. Nothing was changed.
    GaveWay,
    Seen(Seen),
    /// As in a [`Commit`], but `missing` is what any of the remaining requests lacked.
    Evaluated {
        replies: Vec<Bytes>,
        missing: Option<Wanted>,
        at: LastPeek,
    },
    /// An early lock has all its keys, and its values went to the home shard before it was
    /// committed.
    Offered(Receipt),
    /// It is a commit if all these locks are committed, and an abort if any was lost.
    Staged(Vec<Receipt>, Commit),
    Verified(bool),
    /// A request whose token is in this shard is [late](crate::late). Nothing was changed.
    Late,
    /// A step [for pipelines](AttemptId::for_pipelines) has a key at which a plain command would
    /// wait, for a job or for the key's waiters. Nothing was changed.
    Obstructed(Key),
    /// Such a step has a key whose tag a restore has closed. Nothing was changed.
    Closed(Key),
}

/// What a decision has done.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    /// Encoded. They may be of only the first few requests; the others have not run.
    pub replies: Vec<Bytes>,
    /// What the next request lacked, if that is why it did not run.
    pub missing: Option<Wanted>,
    /// One for each locked key.
    pub write_back: Vec<Change>,
    /// The keys that other transactions have changed too in the last few seconds, each with about
    /// how many.
    pub traffic: Vec<(Key, u8)>,
}

impl Step {
    pub fn on(&self, mut keys: Vec<Key>, now_ms: u64) -> Command {
        keys.sort_unstable();
        keys.dedup();
        let mut program = vec![kind::STEP];
        program.put_number(now_ms);
        let program = postcard::to_extend(self, program).expect("writing to memory cannot fail");
        let command = Command { keys, read_only: false, program: program.into() };
        Command { read_only: Step::only_reads(&command), ..command }
    }

    /// It names a key that nobody writes, which spares it the log entry that a read with no keys
    /// costs.
    pub fn scan_ledger(shard: u16, shards: u16) -> Command {
        let mut tags = (0..=u16::MAX).map(u16::to_be_bytes);
        let tag = tags
            .find(|tag| shard_of_tag(tag, shards) == shard)
            .expect("two bytes reach every slot");
        Step::ScanLedger.on(vec![Key::hidden(Space::Decision, &tag, b"")], 0)
    }
}

impl StepReply {
    pub fn encode(&self) -> Bytes {
        Reply::Bulk(encode(self)).encode()
    }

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

/// A hash that all sends of one request share, with its ONCE token if it has one.
pub fn hash_for_repeats(request: &Command) -> u64 {
    let text = crate::program::Program::decode(&request.program).map_or(0, |it| hash(it.text));
    let token = request.keys.last().filter(|key| key.is_token());
    text ^ token.map_or(0, |token| hash(token.as_bytes()))
}

/// Whether [`Step::Decide`] can run it.
pub fn can_run(request: &Command) -> bool {
    matches!(request.program.first(), Some(&(kind::SINGLE | kind::BLOCK)))
        || ShardLock::is_needed_by(request)
}

/// A decision can run a WATCH too, but not one of release 0.4.0.
pub fn is_watch(request: &Command) -> bool {
    request.program.first() == Some(&kind::WATCH)
}

/// A decision [for pipelines](AttemptId::for_pipelines) can answer ONCEUSED and MEMORY USAGE too.
pub fn is_question(request: &Command) -> bool {
    matches!(request.program.first(), Some(&(kind::TOKEN_USED | kind::USAGE)))
}

/// The earliest [stamp](crate::late) of those requests whose tokens are `here`.
pub fn earliest_stamp_ms<'a>(
    requests: impl IntoIterator<Item = &'a Command>,
    here: impl Fn(&Key) -> bool,
) -> Option<u64> {
    let is_here = |request: &&Command| request.keys.last().is_some_and(&here);
    requests.into_iter().filter(is_here).filter_map(Command::stamp_ms).min()
}

/// Whether putting `id` in the header of each of `keys` would write too much.
fn is_too_long(id: &AttemptId, keys: &[Key]) -> bool {
    id.0.as_bytes().len() * keys.len() > limits::TRANSACTION_BYTES
}

/// A step as it runs.
struct Run<'a> {
    keys: &'a [Key],
    cells: &'a dyn Cells,
    date: &'a Date<'a>,
    /// The step's own clock.
    now_ms: u64,
    effects: Effects,
    /// `None` in a replay.
    awaited: Option<&'a Awaited>,
    /// How many pops wait for those of a decision's carried keys that have any.
    carried_waiters: BTreeMap<Key, usize>,
    /// Whom a flush, or a decision's first request, gets ahead of.
    overtaken: Cell<Option<Overtaken>>,
    /// The date by which it expires keys itself, if it is a decision for pipelines.
    expires_by_ms: Option<u64>,
}

/// Why a step has no reply.
enum Stop {
    Malformed,
    Overdue(Key),
    Lapsed,
    /// The ledger has no room for the attempt's keys.
    LedgerIsFull,
}

/// `None` if the step is malformed.
pub(crate) fn execute<'a>(
    step: &[u8],
    keys: &'a [Key],
    cells: &'a dyn Cells,
    date: &'a Date<'a>,
    awaited: Option<&'a Awaited>,
    lua: &mut Interpreter,
) -> Option<(Outcome, Option<Overtaken>)> {
    let mut step = Reader(step);
    let mut run = Run {
        keys,
        cells,
        date,
        now_ms: step.number()?,
        effects: Effects::new(),
        awaited,
        carried_waiters: BTreeMap::new(),
        overtaken: Cell::new(None),
        expires_by_ms: None,
    };
    let reply = match Step::decode(step.0)? {
        Step::Lock { stamp_ms, .. } if late::refuses(stamp_ms, cells, &mut lua.allowance) => {
            Ok(StepReply::Late)
        }
        Step::Lock { id, wanted, spare_busy, .. } => run.lock(&id, &wanted, spare_busy, lua),
        Step::Decide { id, after, requests, carried } => {
            run.decide(&id, &after, Vec::new(), (&requests, &carried), lua)
        }
        Step::Stage { id, receipts, requests, carried } => {
            run.decide(&id, &[], receipts, (&requests, &carried), lua)
        }
        Step::Verify(receipt) => run.verify(&receipt),
        Step::Resolve => run.resolve(),
        Step::Release { id, changes } => run.release(&id, changes),
        Step::Forget => run.forget(),
        // The date has each scan of a long ledger begin somewhere else.
        Step::ScanLedger => {
            let first = hash(&run.date.now_ms.to_le_bytes()) as u8;
            Ok(StepReply::Unfinished(ledger::list(first, cells)))
        }
        Step::GiveWay => Ok(StepReply::GaveWay),
        Step::TooLarge => Ok(StepReply::TooLarge),
        Step::DecideEarly { .. } | Step::Read { .. } | Step::Unassisted => {
            Ok(StepReply::Unassisted)
        }
        Step::Peek { wanted } => run.peek(&wanted, lua),
        Step::Evaluate { requests, seen, at } => run.evaluate(&requests, &seen, at, lua),
    };
    let outcome = match reply {
        Ok(reply) => Some(Outcome::Done { reply: reply.encode(), effects: run.effects }),
        Err(Stop::Overdue(key)) => Some(Outcome::Overdue(key)),
        Err(Stop::Lapsed) => Some(Outcome::Lapsed),
        Err(Stop::LedgerIsFull) => {
            // Other attempts have filled it, so a replay might find room.
            lua.allowance.insist_on_the_log();
            Some(Outcome::Done { reply: StepReply::GaveWay.encode(), effects: Effects::new() })
        }
        Err(Stop::Malformed) => None,
    };
    Some((outcome?, run.overtaken.get()))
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
