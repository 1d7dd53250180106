//! A transaction that the leaders of two shards decide among themselves, with logs whose tails can
//! be lost.
//!
//! Shard A has the locked key, and shard B decides. A leader acts on its whole log, committed or
//! not. When it fails, its successor has the committed part and any prefix of the rest. A message,
//! once sent, may arrive at any later time and any number of times.
//!
//! Plain writes on A's key are acknowledged at once, as by the fast path, so a successor must
//! replay those that were lost. They may run beneath the lock until its leader makes it firm.
//!
//! The two breaks named `...BeforeCommit` are together the simplest way to decide among the leaders
//! and replicate once. Each alone already leaves half a transaction. [`super::staged`] is the way
//! that works.

use stateright::{Model, Property};

use crate::check::{Check, Checkable, Size};

const A: usize = 0;
const B: usize = 1;
const FAILURES: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    GrantBeforeCommit,
    ReleaseBeforeCommit,
    /// The home unlocks after giving way, before that answer is committed.
    GiveWayBeforeCommit,
    /// The client goes on to send an ordinary decision after its early one has given way.
    DecideAfterGivingWay,
    /// The grant has the value from before the writes beneath the lock.
    GrantStaleValue,
    GrantUncommittedValue,
    GrantWhileProvisional,
    /// A successor replays a write beneath the lock, instead of waiting for the release.
    ReplayBeneathLock,
    /// A successor lets the key be locked before it has replayed a write on it.
    LockBeforeReplay,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Entry {
    /// Adds one to A's key, and answers the sum.
    Plain,
    Lock,
    /// Unlocks, and writes this value if it has one.
    Release(Option<u8>),
    /// The transaction adds one to the value that was carried.
    Commit {
        carried: u8,
    },
    GaveWay,
    /// A lock resolver's record, which forbids the commit.
    Abort,
}

#[derive(Clone, Default, Hash, PartialEq)]
struct State {
    logs: [Vec<Entry>; 2],
    committed: [usize; 2],
    /// The messages that have been sent.
    grants: Vec<u8>,
    releases: Vec<Option<u8>>,
    failures: u8,
    /// What A's leader alone knows of the lock, if it logged that itself.
    own_lock: Option<Firmness>,
    /// The replies that the plain writes were acknowledged with.
    promised: Vec<u8>,
}

#[derive(Clone, Copy, Hash, PartialEq)]
enum Firmness {
    Provisional,
    Firm,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Log(usize, Entry),
    Commit(usize),
    Fail { shard: usize, kept: usize },
    MakeFirm,
    Grant(u8),
    SendRelease(Option<u8>),
}

struct Early {
    broken: Option<Break>,
}

/// A's value after `log`, and whether it is locked.
fn key_after(log: &[Entry]) -> (u8, bool) {
    log.iter().fold((0, false), |(value, is_locked), entry| match entry {
        Entry::Plain => (value + 1, is_locked),
        Entry::Lock => (value, true),
        Entry::Release(update) => (update.unwrap_or(value), false),
        _ => (value, is_locked),
    })
}

/// The replies to the plain writes in `log`.
fn replies(log: &[Entry]) -> Vec<u8> {
    (0..log.len())
        .filter(|&at| log[at] == Entry::Plain)
        .map(|at| key_after(&log[..=at]).0)
        .collect()
}

fn carried_by_commit(log: &[Entry]) -> Option<u8> {
    log.iter()
        .find_map(|entry| if let Entry::Commit { carried } = entry { Some(*carried) } else { None })
}

impl State {
    fn durable(&self, shard: usize) -> &[Entry] {
        &self.logs[shard][..self.committed[shard]]
    }

    /// Whether A's committed value, once any lock is resolved, is the sum of all the committed
    /// writes.
    fn is_whole(&self) -> bool {
        let (value, is_locked) = key_after(self.durable(A));
        let carried = carried_by_commit(self.durable(B));
        let plain = self.durable(A).iter().filter(|&&entry| entry == Entry::Plain).count() as u8;
        let resolved = carried.filter(|_| is_locked).map_or(value, |carried| carried + 1);
        resolved == plain + u8::from(carried.is_some())
    }
}

impl Early {
    fn breaks(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    /// The value that A's leader may send to B.
    fn grant(&self, state: &State) -> Option<u8> {
        let log = &state.logs[A];
        let lock = self
            .told(state, A, Break::GrantBeforeCommit)
            .iter()
            .position(|&it| it == Entry::Lock)?;
        let is_firm =
            state.own_lock? == Firmness::Firm || self.breaks(Break::GrantWhileProvisional);
        let is_committed = !log[state.committed[A].max(lock)..].contains(&Entry::Plain)
            || self.breaks(Break::GrantUncommittedValue);
        let (value, _) =
            key_after(if self.breaks(Break::GrantStaleValue) { &log[..lock] } else { log });
        (is_firm && is_committed).then_some(value)
    }

    /// The part of a shard's log that its leader may tell others of.
    fn told<'a>(&self, state: &'a State, shard: usize, too_soon: Break) -> &'a [Entry] {
        if self.broken == Some(too_soon) { &state.logs[shard] } else { state.durable(shard) }
    }
}

impl Checkable for Early {}

impl Model for Early {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let [a, b] = &state.logs;
        let is_locked = key_after(a).1;
        let must_replay = replies(a).len() < state.promised.len();
        let is_provisional = state.own_lock == Some(Firmness::Provisional);
        let may_pass =
            is_provisional || state.own_lock.is_none() && self.breaks(Break::ReplayBeneathLock);
        if (!is_locked || may_pass) && replies(a).len() < 2 {
            steps.push(Step::Log(A, Entry::Plain));
        }
        // Sessions run a request once for as long as its entry is in the log.
        if !a.contains(&Entry::Lock) && (!must_replay || self.breaks(Break::LockBeforeReplay)) {
            steps.push(Step::Log(A, Entry::Lock));
        }
        steps.extend(is_provisional.then_some(Step::MakeFirm));
        let releases = state.releases.iter().filter(|_| is_locked);
        steps.extend(releases.map(|&update| Step::Log(A, Entry::Release(update))));
        if b.is_empty()
            || self.broken == Some(Break::DecideAfterGivingWay) && b == &[Entry::GaveWay]
        {
            steps.extend(
                state.grants.iter().map(|&carried| Step::Log(B, Entry::Commit { carried })),
            );
        }
        if b.is_empty() {
            steps.extend([Entry::GaveWay, Entry::Abort].map(|entry| Step::Log(B, entry)));
        }

        steps.extend(self.grant(state).map(Step::Grant));
        let carried = carried_by_commit(self.told(state, B, Break::ReleaseBeforeCommit));
        steps.extend(carried.map(|carried| Step::SendRelease(Some(carried + 1))));
        if self.told(state, B, Break::GiveWayBeforeCommit).contains(&Entry::GaveWay)
            || state.durable(B).contains(&Entry::Abort)
        {
            steps.push(Step::SendRelease(None));
        }

        for shard in [A, B] {
            let (committed, logged) = (state.committed[shard], state.logs[shard].len());
            steps.extend((committed < logged).then_some(Step::Commit(shard)));
            steps.extend(
                (committed..=logged)
                    .filter(|_| state.failures < FAILURES)
                    .map(|kept| Step::Fail { shard, kept }),
            );
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Log(shard, entry) => {
                state.logs[shard].push(entry);
                state.own_lock =
                    if entry == Entry::Lock { Some(Firmness::Provisional) } else { state.own_lock };
                state.promised.extend(replies(&state.logs[A]).get(before.promised.len()));
            }
            Step::MakeFirm => state.own_lock = Some(Firmness::Firm),
            Step::Commit(shard) => state.committed[shard] += 1,
            Step::Fail { shard, kept } => {
                state.logs[shard].truncate(kept);
                state.own_lock.take_if(|_| shard == A);
                state.failures += 1;
            }
            Step::Grant(value) if !state.grants.contains(&value) => state.grants.push(value),
            Step::SendRelease(update) if !state.releases.contains(&update) => {
                state.releases.push(update)
            }
            Step::Grant(_) | Step::SendRelease(_) => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // A lead of one log over the other is no fault by itself, so only states with no tail
            // are judged.
            Property::<Self>::always(
                "a transaction is all or nothing, and loses no write",
                |_, state| {
                    state.committed != state.logs.each_ref().map(Vec::len) || state.is_whole()
                },
            ),
            Property::<Self>::always(
                "a write around a lock is replayed to the same reply",
                |_, state| state.promised.starts_with(&replies(&state.logs[A])),
            ),
            Property::<Self>::sometimes(
                "it commits with a write that ran beneath its lock",
                |_, state| {
                    matches!(state.durable(A), [Entry::Lock, Entry::Plain, Entry::Release(Some(2))])
                },
            ),
            Property::<Self>::sometimes("it commits after two leaders have failed", |_, state| {
                state.failures == FAILURES && state.durable(A).contains(&Entry::Release(Some(2)))
            }),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    use Break::*;
    let breaks = [
        GrantBeforeCommit,
        ReleaseBeforeCommit,
        GiveWayBeforeCommit,
        DecideAfterGivingWay,
        GrantStaleValue,
        GrantUncommittedValue,
        GrantWhileProvisional,
        ReplayBeneathLock,
        LockBeforeReplay,
    ];
    Check::family("transactions: decided among leaders", Size::Quick, &breaks, |broken| Early {
        broken,
    })
}
