//! A read of two shards that takes no lock, amid plain writes, a transaction and changes of leader.
//!
//! The keys `a` and `b` are counters in two shards, and a third shard has the record of a
//! transaction that locks both and adds one to each. A leader can be deposed without knowing, and
//! then goes on showing what it had, and takes writes that will be lost. The read is right if it
//! answers values that were true at one instant while it was under way.
//!
//! An attempt that only reads is left out. Its locks fail no check, and only keep writes waiting,
//! as pins do, so every schedule with them is one without them.

pub mod pipelined;

use stateright::{Model, Property};

use crate::check::{Check, Checkable, Size};

const SHARDS: usize = 3;
/// `b` is the busiest, and is peeked at last.
const B: usize = 1;
const RECORD: usize = 2;
const WRITES: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    NoCheck,
    CheckBeforeLastPeek,
    LastPeekFirst,
    NoConfirmation,
    /// The busiest shard's leader is not confirmed.
    LastUnconfirmed,
    IgnoreLocks,
    RecordUnchecked,
    /// A writer's lock, like a reader's, is taken for no change.
    LockIsNoChange,
}

/// One shard's key. The record's value is one from the commit until it is forgotten.
#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Cell {
    value: u8,
    is_locked: bool,
    /// Stands for the leader's memory of which keys have changed.
    changes: u8,
}

#[derive(Clone, Default, Hash, PartialEq)]
struct State {
    cells: [Cell; SHARDS],
    /// What a deposed leader has. The reader talks to that leader.
    deposed: [Option<Cell>; SHARDS],
    has_committed: bool,
    writes: u8,
    /// The pairs of values that have been true since the read began, as a set of `5 * a + b`.
    true_pairs: u32,
    seen: [Option<Cell>; SHARDS],
    confirmed: [bool; SHARDS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Write(usize),
    LostWrite(usize),
    Depose(usize),
    Lock(usize),
    Commit,
    Release(usize),
    Forget,
    Begin,
    Peek(usize),
    /// The check, and the start of an entry that then commits.
    Confirm(usize),
}

struct Snapshot {
    broken: Option<Break>,
}

fn pair(cells: [Cell; SHARDS]) -> u32 {
    let value = |cell: Cell| cell.value + u8::from(cell.is_locked) * cells[RECORD].value;
    1 << (5 * value(cells[0]) + value(cells[B]))
}

impl State {
    fn shown(&self, shard: usize) -> Cell {
        self.deposed[shard].unwrap_or(self.cells[shard])
    }
}

impl Snapshot {
    fn breaks(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    fn answer(&self, state: &State) -> Option<u32> {
        let [a, b, record] = state.seen;
        let record = if self.breaks(Break::IgnoreLocks) { Cell::default() } else { record? };
        (state.confirmed == [true; SHARDS]).then_some(pair([a?, b?, record]))
    }

    fn may_confirm(&self, state: &State, shard: usize) -> bool {
        let Some(seen) = state.seen[shard] else { return false };
        let is_unchecked = shard == B
            || self.breaks(Break::NoCheck)
            || shard == RECORD && self.breaks(Break::RecordUnchecked);
        let is_trusted =
            self.breaks(Break::NoConfirmation) || shard == B && self.breaks(Break::LastUnconfirmed);
        let is_unchanged = state.shown(shard) == seen
            || self.breaks(Break::LockIsNoChange)
                && shard != RECORD
                && state.shown(shard).value == seen.value;
        (state.seen[B].is_some() || self.breaks(Break::CheckBeforeLastPeek))
            && (is_unchecked || is_unchanged)
            && (is_trusted || state.deposed[shard].is_none())
    }
}

impl Checkable for Snapshot {}

impl Model for Snapshot {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let mut allow = |step, is_allowed: bool| steps.extend(is_allowed.then_some(step));
        let locks = state.cells.iter().filter(|cell| cell.is_locked).count();
        for shard in [0, B] {
            let (is_locked, may_write) = (state.cells[shard].is_locked, state.writes < WRITES);
            allow(Step::Write(shard), may_write && !is_locked);
            allow(
                Step::LostWrite(shard),
                may_write && state.deposed[shard].is_some_and(|cell| !cell.is_locked),
            );
            allow(Step::Lock(shard), !is_locked && !state.has_committed);
            allow(Step::Release(shard), is_locked && state.has_committed);
        }
        allow(Step::Commit, locks == 2 && !state.has_committed);
        allow(Step::Forget, locks == 0 && state.cells[RECORD].value == 1);
        allow(Step::Begin, state.true_pairs == 0);
        for shard in 0..SHARDS {
            let others_are_seen =
                (0..SHARDS).all(|other| other == B || state.seen[other].is_some());
            let is_due = shard != B || others_are_seen || self.breaks(Break::LastPeekFirst);
            allow(Step::Depose(shard), state.deposed[shard].is_none());
            allow(
                Step::Peek(shard),
                state.true_pairs != 0 && state.seen[shard].is_none() && is_due,
            );
            allow(Step::Confirm(shard), !state.confirmed[shard] && self.may_confirm(state, shard));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let change = |cell: &mut Cell, value, is_locked| {
            *cell = Cell { value, is_locked, changes: cell.changes + 1 }
        };
        let value = |shard: usize| before.cells[shard].value;
        match step {
            Step::Write(shard) => change(&mut state.cells[shard], value(shard) + 1, false),
            Step::LostWrite(shard) => {
                change(state.deposed[shard].as_mut()?, before.shown(shard).value + 1, false)
            }
            Step::Depose(shard) => state.deposed[shard] = Some(state.cells[shard]),
            Step::Lock(shard) => change(&mut state.cells[shard], value(shard), true),
            Step::Commit => change(&mut state.cells[RECORD], 1, false),
            Step::Release(shard) => change(&mut state.cells[shard], value(shard) + 1, false),
            Step::Forget => change(&mut state.cells[RECORD], 0, false),
            Step::Begin => {}
            Step::Peek(shard) => state.seen[shard] = Some(state.shown(shard)),
            Step::Confirm(shard) => state.confirmed[shard] = true,
        }
        state.writes += u8::from(matches!(step, Step::Write(_) | Step::LostWrite(_)));
        state.has_committed |= step == Step::Commit;
        if step == Step::Begin || state.true_pairs != 0 && self.answer(before).is_none() {
            state.true_pairs |= pair(state.cells);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("a read without locks sees one instant", |model, state| {
                model.answer(state).is_none_or(|answer| state.true_pairs & answer != 0)
            }),
            Property::<Self>::sometimes("it sees a commit behind a lock", |model, state| {
                let [a, _, record] = state.seen.map(Option::unwrap_or_default);
                model.answer(state).is_some() && a.is_locked && record.value == 1
            }),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    use Break::*;
    let breaks = [
        NoCheck,
        CheckBeforeLastPeek,
        LastPeekFirst,
        NoConfirmation,
        LastUnconfirmed,
        IgnoreLocks,
        RecordUnchecked,
        LockIsNoChange,
    ];
    Check::family("transactions: reads without locks", Size::Quick, &breaks, |broken| Snapshot {
        broken,
    })
}
