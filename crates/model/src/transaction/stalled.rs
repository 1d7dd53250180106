//! A write that is replayed behind a lock, and the deadline that it must keep all the same.
//!
//! One attempt locks one key, and another shard may decide it at any moment of its life. One write
//! on that key reaches the witnesses in any term. A new leader that may not drop the write replays
//! it after the release, so it takes effect no earlier than the decision.
//!
//! The clock is the true time. A new leader inherits any prefix of the log with all that is
//! committed, and a term's records count only once its barrier is in the log.

use smallvec::SmallVec;
use stateright::{Model, Property};

use crate::check::{Check, Checkable, Size};

const LIFE: u8 = 2;
const END_OF_TIME: u8 = 3;
const LAST_TERM: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    DecisionOutlivesLocks,
    LockOutlivesCutoff,
    InheritedLockOutlivesCutoff,
    /// A new leader drops a write that meets a lock, though such writes take the fast path.
    ReplaySkipsLockedKey,
    FastBehindCutoff,
}

struct Stalled {
    broken: Option<Break>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Entry {
    Barrier { term: u8 },
    Lock,
    Release,
    Write,
}

#[derive(Clone, Default, Hash, PartialEq)]
struct State {
    time: u8,
    term: u8,
    deadline: u8,
    /// Each entry with the cutoff as of it.
    log: SmallVec<[(Entry, u8); 8]>,
    committed: usize,
    attempt_began: Option<u8>,
    /// Only this leader knows that the lock's values have not left, so writes run beneath it.
    is_provisional: bool,
    /// The lock's values have left, with the write or without it.
    granted_with_write: Option<bool>,
    decided_at: Option<u8>,
    is_aborted: bool,
    /// The terms in which the witnesses have recorded the write.
    recorded_in: u8,
    may_be_fast: bool,
    is_acknowledged: bool,
    must_replay: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    Commit,
    BeginAttempt,
    Lock,
    Grant,
    Decide,
    Abort,
    Release,
    Record,
    RunWrite,
    Acknowledge,
    Elect { inherits: usize },
    Replay,
    LogBarrier,
}

impl State {
    fn position(&self, entry: Entry) -> Option<usize> {
        self.log.iter().position(|&(it, _)| it == entry)
    }

    fn has(&self, entry: Entry) -> bool {
        self.position(entry).is_some()
    }

    fn has_committed(&self, entry: Entry) -> bool {
        self.position(entry).is_some_and(|at| at < self.committed)
    }

    fn is_locked(&self) -> bool {
        self.has(Entry::Lock) && !self.has(Entry::Release)
    }

    fn barrier(&self) -> Entry {
        Entry::Barrier { term: self.term }
    }

    fn cutoff(&self) -> u8 {
        self.log.last().map_or(0, |&(_, cutoff)| cutoff)
    }

    /// A cutoff holds for one term's records, so none is logged before the barrier, which starts
    /// afresh. It is the least that the rules allow.
    fn append(&mut self, entry: Entry, ahead: u8) {
        let cutoff = match entry {
            Entry::Barrier { .. } => self.time + ahead,
            _ if self.has(self.barrier()) => self.cutoff().max(self.time + ahead),
            _ => self.cutoff(),
        };
        self.log.push((entry, cutoff));
    }
}

impl Stalled {
    fn is(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    fn life_unless(&self, rule: Break) -> u8 {
        if self.is(rule) { 0 } else { LIFE }
    }

    fn replays(&self, state: &State) -> bool {
        let is_recorded = state.log.iter().rev().find_map(|&(entry, _)| match entry {
            Entry::Barrier { term } => Some(crate::has(state.recorded_in, term.into())),
            _ => None,
        });
        is_recorded == Some(true)
            && !state.has(Entry::Write)
            && state.cutoff() < state.deadline
            && !(state.is_locked() && self.is(Break::ReplaySkipsLockedKey))
    }
}

impl Checkable for Stalled {}

impl Model for Stalled {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let log = SmallVec::from_elem((Entry::Barrier { term: 0 }, 0), 1);
        let first = State { log, committed: 1, ..State::default() };
        (1..=END_OF_TIME).map(|deadline| State { deadline, ..first.clone() }).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let mut allow = |step, is_allowed: bool| steps.extend(is_allowed.then_some(step));
        allow(Step::Tick, state.time < END_OF_TIME);
        allow(Step::Commit, state.committed < state.log.len());

        let is_undecided = state.decided_at.is_none() && !state.is_aborted;
        let is_alive = state.attempt_began.is_some_and(|began| state.time < began + LIFE)
            || self.is(Break::DecisionOutlivesLocks);
        let is_write_settled = !state.has(Entry::Write) || state.has_committed(Entry::Write);
        allow(Step::BeginAttempt, state.attempt_began.is_none());
        let may_lock = state.attempt_began.is_some() && !state.has(Entry::Lock);
        allow(Step::Lock, may_lock && !state.must_replay);
        allow(
            Step::Grant,
            state.is_provisional && state.has_committed(Entry::Lock) && is_write_settled,
        );
        allow(Step::Decide, is_undecided && is_alive && state.granted_with_write.is_some());
        allow(Step::Abort, is_undecided && state.has(Entry::Lock));
        allow(Step::Release, !is_undecided && state.is_locked());

        let may_run = !state.is_locked() || state.is_provisional;
        let is_new = !state.has(Entry::Write) && !state.must_replay;
        allow(Step::Record, true);
        allow(Step::RunWrite, is_new && may_run && state.time < state.deadline);
        let is_fast = state.may_be_fast && crate::has(state.recorded_in, state.term.into());
        allow(Step::Acknowledge, is_fast || state.has_committed(Entry::Write));

        allow(Step::Replay, state.must_replay && !state.is_locked());
        allow(Step::LogBarrier, !state.must_replay && !state.has(state.barrier()));
        for inherits in state.committed..=state.log.len() {
            allow(Step::Elect { inherits }, state.term < LAST_TERM);
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Tick => state.time += 1,
            Step::Commit => state.committed += 1,
            Step::BeginAttempt => state.attempt_began = Some(state.time),
            Step::Lock => {
                state.append(Entry::Lock, self.life_unless(Break::LockOutlivesCutoff));
                state.is_provisional = true;
            }
            Step::Grant => {
                state.granted_with_write = Some(state.has(Entry::Write));
                state.is_provisional = false;
            }
            Step::Decide => state.decided_at = Some(state.time),
            Step::Abort => state.is_aborted = true,
            Step::Release => state.append(Entry::Release, 0),
            Step::Record => state.recorded_in |= 1 << state.term,
            Step::RunWrite => {
                state.append(Entry::Write, 0);
                state.may_be_fast = state.has_committed(state.barrier())
                    && (state.cutoff() < state.deadline || self.is(Break::FastBehindCutoff));
            }
            Step::Acknowledge => state.is_acknowledged = true,
            Step::Elect { inherits } => {
                state.log.truncate(inherits);
                (state.is_provisional, state.may_be_fast) = (false, false);
                (state.term, state.must_replay) = (state.term + 1, self.replays(&state));
            }
            Step::Replay => {
                state.must_replay = false;
                state.append(Entry::Write, 0);
            }
            Step::LogBarrier => {
                let life = self.life_unless(Break::InheritedLockOutlivesCutoff);
                state.append(state.barrier(), if state.is_locked() { life } else { 0 });
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(
                "no write comes after a decision past its deadline",
                |_, it| {
                    let is_missed = it.granted_with_write == Some(false) && it.has(Entry::Write);
                    !(is_missed && it.decided_at >= Some(it.deadline))
                },
            ),
            Property::<Self>::always("an acknowledged write is kept", |_, state| {
                !state.is_acknowledged || state.has(Entry::Write) || state.must_replay
            }),
            Property::<Self>::sometimes("a write from after a lost release stalls", |_, it| {
                it.is_acknowledged && it.must_replay && it.is_locked() && it.decided_at.is_some()
            }),
            Property::<Self>::sometimes("a write completes beneath the lock", |_, it| {
                it.is_acknowledged && it.is_provisional && it.is_locked() && it.committed == 1
            }),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    let breaks = [
        Break::DecisionOutlivesLocks,
        Break::LockOutlivesCutoff,
        Break::InheritedLockOutlivesCutoff,
        Break::ReplaySkipsLockedKey,
        Break::FastBehindCutoff,
    ];
    Check::family("a write behind a lock: 3 terms", Size::Quick, &breaks, |broken| Stalled {
        broken,
    })
}
