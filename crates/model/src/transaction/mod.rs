//! Transactions across shards, each shard taken as linearizable and at-most-once.
//!
//! A coordinator locks and reads its keys on all shards but one, and runs the transaction on that
//! last shard, where an outcome record decides it. Whoever meets a lock may resolve it.
//!
//! - A key stands for a shard, and holds a counter that each writing transaction raises.
//! - A dead coordinator is one that takes no more steps, so every prefix of a run covers a death.
//! - Resolvers are not processes. Once an attempt has held a lock, its abort may be asked for at
//!   any time; once an outcome has been read, its release may arrive at any time, any number of
//!   times. That covers any number of resolvers, however slow, and older transactions that wound.
//! - `truth` is the store as if each transaction ran whole at its decision. That moment lies
//!   between request and reply, so agreeing with `truth` is strict serializability.

mod checks;
mod early;
mod snapshot;
mod staged;
mod stalled;
mod steps;

use stateright::{Model, Property};

pub use checks::checks;

use crate::check::Checkable;
use crate::{members, set_of};

const KEYS: usize = 4;
/// The key of the ONCE token. It lives on shard 0, and is locked together with key 0.
const TOKEN: usize = 3;
const COORDINATORS: usize = 3;
const TRIES: usize = 2;

type Values = [u8; KEYS];
/// `coordinator * TRIES + try`. A lower coordinator has the older transaction.
type AttemptId = usize;

#[derive(Clone, Copy)]
struct Transaction {
    shards: u8,
    deciding_shard: usize,
    writes: bool,
    /// All transactions with a token have the same one: they are one request, retried elsewhere.
    once: bool,
    tries: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    DecideIgnoresAbort,
    DecideIgnoresLocks,
    ReadOnlyIgnoresAbort,
    AbortRecordExpires,
    CommitRecordExpires,
    WriteBackWithoutLock,
    UnlockAfterUnknown,
    /// A coordinator that missed the decision's answer takes a resolver's "aborted" for the truth.
    RetryAfterUnknown,
    RetryKeepsItsId,
    LockSentTwice,
    TokenOnDecidingShard,
    AlwaysWait,
}

#[derive(Clone)]
struct Transactions {
    transactions: Vec<Transaction>,
    /// It multiplies the states by five, which the large check cannot afford.
    aborts_expire: bool,
    broken: Option<Break>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Phase {
    #[default]
    Unborn,
    Locking,
    /// The decision is on its way, and may stay so for any time.
    Deciding,
    /// The decision has been answered, or will never be sent.
    Over,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Outcome {
    Committed,
    Aborted,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Attempt {
    phase: Phase,
    /// Shards whose lock request has taken effect.
    locked: u8,
    /// What the locks returned; after a commit, what is to be written back.
    values: Values,
    /// The hidden key on the deciding shard.
    record: Option<Outcome>,
    /// Outcomes that someone has learned, and may act on at any later time.
    known_committed: bool,
    known_aborted: bool,
    /// Shards that have acknowledged the write-back.
    written_back: u8,
}

#[derive(Clone, Default, Hash, PartialEq)]
struct State {
    values: Values,
    /// By shard.
    locks: [Option<u8>; 3],
    attempts: [Attempt; COORDINATORS * TRIES],
    /// By shard: the attempts below this are refused.
    horizons: [u8; 3],
    truth: Values,
    /// Coordinators whose transaction has taken effect.
    applied: u8,
    /// With the token misplaced: the shards that hold a copy.
    stray_tokens: u8,
    decided_on_stale_values: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Begin(AttemptId),
    Lock {
        attempt: AttemptId,
        shard: usize,
    },
    SendDecision(AttemptId),
    Decide(AttemptId),
    /// The coordinator yields or times out before deciding. Its lock requests may still arrive.
    GiveUp(AttemptId),
    AbortUnlessDecided(AttemptId),
    Release {
        attempt: AttemptId,
        shard: usize,
        outcome: Outcome,
    },
    Forget(AttemptId),
    /// At any time, an abort's record may give way to a horizon that forbids all attempts as old or
    /// older.
    Expire(AttemptId),
}

impl Transactions {
    fn breaks(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    fn of(&self, attempt: AttemptId) -> Transaction {
        self.transactions[attempt / TRIES]
    }

    fn shards_to_lock(&self, attempt: AttemptId) -> u8 {
        self.of(attempt).shards & !(1 << self.of(attempt).deciding_shard)
    }

    fn keys_on(&self, attempt: AttemptId, shard: usize) -> impl Iterator<Item = usize> + use<> {
        let has_token =
            shard == 0 && self.of(attempt).once && !self.breaks(Break::TokenOnDecidingShard);
        std::iter::once(shard).chain(has_token.then_some(TOKEN))
    }

    /// With every coordinator dead, one resolver frees every key and leaves nothing half done.
    fn resolves_to_truth(&self, state: &State) -> bool {
        let mut state = state.clone();
        for shard in 0..state.locks.len() {
            if let Some(attempt) = state.locks[shard].map(usize::from) {
                let outcome = state.abort_unless_decided(attempt);
                self.release(&mut state, attempt, shard, outcome);
            }
        }
        state.locks == [None; 3] && state.values == state.truth
    }

    /// The attempts that this one would wait for rather than yield to, as a set.
    fn waits_for(&self, state: &State, attempt: AttemptId) -> u8 {
        let wanted = match state.attempts[attempt].phase {
            Phase::Locking => self.shards_to_lock(attempt) & !state.attempts[attempt].locked,
            Phase::Deciding => 1 << self.of(attempt).deciding_shard,
            Phase::Unborn | Phase::Over => 0,
        };
        let holders = members(wanted).filter_map(|shard| state.locks[shard]).map(usize::from);
        set_of(holders.filter(|holder| *holder > attempt || self.breaks(Break::AlwaysWait)))
    }

    fn has_deadlock(&self, state: &State) -> bool {
        let mut stuck = (1u8 << state.attempts.len()) - 1;
        while let Some(free) =
            members(stuck).find(|attempt| self.waits_for(state, *attempt) & stuck == 0)
        {
            stuck &= !(1 << free);
        }
        stuck != 0
    }
}

impl Checkable for Transactions {}

impl Model for Transactions {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (coordinator, transaction) in self.transactions.iter().enumerate() {
            (0..transaction.tries)
                .for_each(|try_| self.steps_of(state, coordinator * TRIES + try_, steps));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        self.take(&mut state, step);
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("transactions are strictly serializable", |_, state| {
                !state.decided_on_stale_values
            }),
            Property::<Self>::always("an unlocked key is up to date", |_, state| {
                (0..3)
                    .all(|key| state.locks[key].is_some() || state.values[key] == state.truth[key])
            }),
            Property::<Self>::always(
                "every lock resolves, all or nothing",
                Self::resolves_to_truth,
            ),
            Property::<Self>::always("a token applies once", |model, state| {
                members(state.applied).filter(|applied| model.transactions[*applied].once).count()
                    <= 1
            }),
            Property::<Self>::always("only a failed attempt is retried", |_, state| {
                state
                    .attempts
                    .chunks(TRIES)
                    .all(|tries| tries.iter().filter(|it| it.known_committed).count() <= 1)
            }),
            Property::<Self>::always("no deadlock", |model, state| !model.has_deadlock(state)),
            Property::<Self>::sometimes("all finish and leave nothing behind", |model, state| {
                let finished = |at: usize| state.attempts[at * TRIES].known_committed;
                (0..model.transactions.len()).all(finished)
                    && state.locks == [None; 3]
                    && state.attempts.iter().all(|attempt| attempt.record.is_none())
            }),
            Property::<Self>::sometimes("an abort overtakes a decision", |_, state| {
                state.attempts.iter().any(|it| it.phase == Phase::Deciding && it.known_aborted)
            }),
            Property::<Self>::sometimes(
                "a late resolver takes a commit for an abort",
                |_, state| state.attempts.iter().any(|it| it.known_committed && it.known_aborted),
            ),
        ]
    }
}
