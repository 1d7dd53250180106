//! A transaction whose lock and decision are replicated at the same time, with logs whose tails can
//! be lost.
//!
//! Shard A offers its key's value as soon as the lock is logged, and shard B stages the decision on
//! it, locking its own key. The client takes the lock again if it was lost. Logs and messages
//! behave as in [`super::early`].

use stateright::{Model, Property};

use crate::check::{Check, Checkable, Size};

const A: usize = 0;
const B: usize = 1;
const FAILURES: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    /// A committed decision is taken for a commit, whatever became of the lock.
    LockUnverified,
    /// A lock that is logged counts as committed.
    LockUncommitted,
    DecisionUncommitted,
    /// A lock of a later term is taken for the one that was offered.
    AnyLockWillDo,
    /// The lock counts as lost if its key is not locked, though it may have been released.
    JudgeByHolder,
}

/// A lock's value, and its receipt. A term has at most one lock here, so the term is enough for
/// that.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Offer {
    value: u8,
    term: u8,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Entry {
    /// Adds one to the shard's key, which must not be locked.
    Plain,
    Lock {
        term: u8,
    },
    /// Locks B's key. The transaction adds one to both keys.
    Staged(Offer),
    /// A lock resolver's record, which forbids the staging.
    Abort,
    /// Unlocks, and writes this value if it has one.
    Release(Option<u8>),
}

#[derive(Clone, Default, Hash, PartialEq)]
struct State {
    logs: [Vec<Entry>; 2],
    committed: [usize; 2],
    terms: [u8; 2],
    /// The messages that have been sent.
    offers: Vec<Offer>,
    /// What anyone has concluded: the values to write, or none for an abort. A client may have
    /// acted on it.
    conclusions: Vec<Option<[u8; 2]>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Log(usize, Entry),
    Commit(usize),
    Fail { shard: usize, kept: usize },
    Conclude(Option<[u8; 2]>),
}

struct Staging {
    broken: Option<Break>,
}

/// A shard's value after `log`, and whether it is locked.
fn key_after(log: &[Entry]) -> (u8, bool) {
    log.iter().fold((0, false), |(value, is_locked), entry| match entry {
        Entry::Plain => (value + 1, is_locked),
        Entry::Lock { .. } | Entry::Staged(_) => (value, true),
        Entry::Release(update) => (update.unwrap_or(value), false),
        Entry::Abort => (value, is_locked),
    })
}

fn plain_writes(log: &[Entry]) -> u8 {
    log.iter().filter(|&&entry| entry == Entry::Plain).count() as u8
}

/// The offer that the decision in `log` rests on, and the values that it would write.
fn decision(log: &[Entry]) -> Option<(Offer, [u8; 2])> {
    log.iter().enumerate().find_map(|(at, entry)| match entry {
        Entry::Staged(offer) => Some((*offer, [offer.value + 1, key_after(&log[..at]).0 + 1])),
        _ => None,
    })
}

impl State {
    fn durable(&self, shard: usize) -> &[Entry] {
        &self.logs[shard][..self.committed[shard]]
    }

    /// What the committed logs say that the transaction has written.
    fn outcome(&self) -> Option<[u8; 2]> {
        let (offer, values) = decision(self.durable(B))?;
        self.durable(A).contains(&Entry::Lock { term: offer.term }).then_some(values)
    }

    /// Whether each value, once any lock is resolved, is the sum of all the committed writes.
    fn is_whole(&self) -> bool {
        [A, B].into_iter().all(|shard| {
            let (value, is_locked) = key_after(self.durable(shard));
            let resolved =
                self.outcome().filter(|_| is_locked).map_or(value, |values| values[shard]);
            resolved == plain_writes(self.durable(shard)) + u8::from(self.outcome().is_some())
        })
    }
}

impl Staging {
    fn breaks(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    /// What the client, the home's leader or a lock resolver may conclude now.
    fn conclusion(&self, state: &State) -> Option<Option<[u8; 2]>> {
        let known = |shard, too_soon| {
            if self.breaks(too_soon) { &state.logs[shard] } else { state.durable(shard) }
        };
        if state.durable(B).contains(&Entry::Abort) {
            return Some(None);
        }
        let (offer, values) = decision(known(B, Break::DecisionUncommitted))?;
        let is_offered = |entry: &Entry| match entry {
            Entry::Lock { term } => *term == offer.term || self.breaks(Break::AnyLockWillDo),
            _ => false,
        };
        let is_released = self.breaks(Break::JudgeByHolder) && !key_after(&state.logs[A]).1;
        if known(A, Break::LockUncommitted).iter().any(is_offered) && !is_released
            || self.breaks(Break::LockUnverified)
        {
            return Some(Some(values));
        }
        // The question is logged, so it is answered only once all that its leader has is committed.
        (state.committed[A] == state.logs[A].len()).then_some(None)
    }
}

impl Checkable for Staging {}

impl Model for Staging {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let [a, b] = &state.logs;
        // Sessions run a request once for as long as its entry is in the log.
        if !a.iter().any(|entry| matches!(entry, Entry::Lock { .. })) {
            steps.push(Step::Log(A, Entry::Lock { term: state.terms[A] }));
        }
        if b.iter().all(|&entry| entry == Entry::Plain) {
            steps.extend(state.offers.iter().map(|&offer| Step::Log(B, Entry::Staged(offer))));
            steps.push(Step::Log(B, Entry::Abort));
        }
        steps.extend(
            self.conclusion(state).filter(|it| !state.conclusions.contains(it)).map(Step::Conclude),
        );
        for (shard, log) in state.logs.iter().enumerate() {
            if key_after(log).1 {
                let release = |it: &Option<[u8; 2]>| Entry::Release(it.map(|values| values[shard]));
                steps.extend(state.conclusions.iter().map(|it| Step::Log(shard, release(it))));
            } else if plain_writes(log) < 2 {
                steps.push(Step::Log(shard, Entry::Plain));
            }
            steps.extend((state.committed[shard] < log.len()).then_some(Step::Commit(shard)));
            let may_fail = state.terms[A] + state.terms[B] < FAILURES;
            steps.extend(
                (state.committed[shard]..=log.len())
                    .filter(|_| may_fail)
                    .map(|kept| Step::Fail { shard, kept }),
            );
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Log(shard, entry) => {
                if let Entry::Lock { term } = entry {
                    state.offers.push(Offer { value: key_after(&state.logs[A]).0, term });
                }
                state.logs[shard].push(entry);
            }
            Step::Commit(shard) => state.committed[shard] += 1,
            Step::Fail { shard, kept } => {
                state.logs[shard].truncate(kept);
                state.terms[shard] += 1;
            }
            Step::Conclude(conclusion) => state.conclusions.push(conclusion),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(
                "a staged transaction is all or nothing, and loses no write",
                |_, state| {
                    let is_settled = state.committed == state.logs.each_ref().map(Vec::len);
                    !is_settled
                        || state.is_whole()
                            && state.conclusions.iter().all(|it| *it == state.outcome())
                },
            ),
            Property::<Self>::sometimes("it commits after two leaders have failed", |_, state| {
                state.terms == [1, 1] && state.durable(A).contains(&Entry::Release(Some(2)))
            }),
            Property::<Self>::sometimes(
                "it is undone though its lock was taken again",
                |_, state| {
                    decision(state.durable(B)).is_some()
                        && state.durable(A).contains(&Entry::Release(None))
                },
            ),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    use Break::*;
    let breaks =
        [LockUnverified, LockUncommitted, DecisionUncommitted, AnyLockWillDo, JudgeByHolder];
    Check::family("transactions: staged", Size::Quick, &breaks, |broken| Staging { broken })
}
