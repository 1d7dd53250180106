//! Blocking pops whose lines are in their keys, among pushes, deletions and callers that die.
//!
//! An element leaves its key only by a pop, so a line decides only who may go when. A try is one
//! step on all its keys, which the models of shards and transactions justify. Waiters are numbered
//! by age, and an element is *owed* to a waiter whose rank in the line is below the key's length.
//!
//! A deletion of what is owed is held, and holds pushes to its key up. It may be given up at any
//! time, but never goes ahead. A waiter for which it waits holds up pushes to its earlier keys.

use stateright::{Model, Property};

use crate::check::{Check, Checkable, Size};
use crate::{has, members};

const KEYS: usize = 2;
const WAITERS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    PopIgnoresRank,
    DeletionIgnoresLine,
    /// A try goes on to its next key if this one's elements are owed to others.
    PassesOverOwedKey,
    /// A pop leaves only the line of the key that has served it.
    LeavesOneLine,
    /// A pop whose time is up ends whenever it can take nothing.
    EndsAtOnce,
    EndsWithoutSeeingEmpty,
    EndsWhileOwed,
    HeldDeletionGoesAhead,
    PushPassesHeldDeletion,
    /// A waiter lets its earlier key stay busy while a deletion waits for it.
    WaiterIsNeverUrgent,
    /// One key's line vouches for a nil whatever the pop's other key has had.
    OneEmptyKeyIsEnough,
    /// A pop that joins a line again still goes by what its other line has seen.
    SightingOutlastsAbsence,
}

struct Waiters {
    /// Each waiter's keys, in the order in which it prefers them.
    pops: [&'static [usize]; WAITERS],
    pushes: u8,
    /// Lines note what their keys have been, and pass waiters over one by one. That takes many
    /// more states.
    lines_vouch: bool,
    broken: Option<Break>,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Stage {
    #[default]
    Waiting,
    /// Its time is up. It may end once no waiter up to this one is owed anything.
    Ending(usize),
    Done,
    Dead,
}

#[derive(Clone, Default, Hash, PartialEq)]
struct State {
    lengths: [usize; KEYS],
    lines: [u8; KEYS],
    stages: [Stage; WAITERS],
    /// The waiters that have found all their keys empty at one instant.
    have_seen_empty: u8,
    /// By key, the waiters in whose time in its line it has been empty, and has had elements.
    was_empty: [u8; KEYS],
    was_filled: [u8; KEYS],
    /// For the judge: the waiters whose keys have all been empty at once since their first try.
    had_empty_keys: u8,
    have_begun: u8,
    pushes: u8,
    /// The keys whose deletion is held.
    held: u8,
    /// By key, the waiters that hold its pushes up.
    urgent: [u8; KEYS],
    /// For the judge: how many of each key's elements were there when a waiter's time was up.
    in_time: [[usize; KEYS]; WAITERS],
    was_overtaken: bool,
    has_put_off_deletion: bool,
    has_skipped_a_key: bool,
    has_wrong_nil: bool,
    has_nil_beside_others: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Push(usize),
    Delete(usize),
    /// The held deletion's deadline has come.
    Refuse(usize),
    Try(usize),
    TimeIsUp(usize),
    Die(usize),
    /// It may be alive but slow, and then joins again with its next try.
    PassOver(usize, usize),
}

impl State {
    fn owed(&self, key: usize) -> impl Iterator<Item = usize> + Clone + use<> {
        members(self.lines[key]).take(self.lengths[key])
    }

    /// The waiters that are owed an element of any of these keys.
    fn owed_in(&self, keys: &[usize]) -> u8 {
        crate::set_of(keys.iter().flat_map(|&key| self.owed(key)))
    }

    fn take(&mut self, key: usize, count: usize) {
        self.lengths[key] -= count;
        self.in_time.iter_mut().for_each(|it| it[key] = it[key].saturating_sub(count));
    }

    fn leave(&mut self, waiter: usize) {
        let all = [&mut self.lines, &mut self.urgent, &mut self.was_empty, &mut self.was_filled];
        all.into_iter().flatten().for_each(|set| *set &= !(1 << waiter));
    }
}

impl Waiters {
    fn breaks(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    fn run_try(&self, state: &mut State, waiter: usize) {
        let keys = self.pops[waiter];
        let is_in_all_lines = keys.iter().all(|&key| has(state.lines[key], waiter));
        for &key in keys {
            state.lines[key] |= 1 << waiter;
            if !is_in_all_lines && !self.breaks(Break::SightingOutlastsAbsence) {
                state.was_empty[key] &= !(1 << waiter);
            }
        }
        state.have_begun |= u8::from(self.lines_vouch) << waiter;
        let is_due = |&key: &usize| {
            state.owed(key).any(|it| it == waiter) || self.breaks(Break::PopIgnoresRank)
        };
        let mut filled = keys.iter().copied().filter(|&key| state.lengths[key] > 0).peekable();
        let first = filled.peek().copied();
        let source = match self.breaks(Break::PassesOverOwedKey) {
            true => filled.find(is_due),
            false => first.filter(is_due),
        };
        if let Some(key) = source {
            let others = Vec::from_iter(state.owed(key).filter(|&it| it != waiter));
            match self.breaks(Break::LeavesOneLine) {
                true => state.lines[key] &= !(1 << waiter),
                false => state.leave(waiter),
            }
            state.take(key, 1);
            state.was_overtaken |= !others.iter().all(|&it| has(state.owed_in(&[key]), it));
            state.has_skipped_a_key |= source != first;
            state.stages[waiter] = Stage::Done;
            return;
        }
        let is_waited_on = |key| has(state.held, key) || state.urgent[key] != 0;
        let awaited =
            keys.iter().rposition(|&key| is_waited_on(key) && has(state.owed_in(&[key]), waiter));
        for (position, &key) in keys.iter().enumerate() {
            if position >= awaited.unwrap_or(0) || self.breaks(Break::WaiterIsNeverUrgent) {
                state.urgent[key] &= !(1 << waiter);
            } else if state.lengths[key] > 0 && !has(state.owed_in(&[key]), waiter) {
                state.urgent[key] |= 1 << waiter;
            }
        }
        // Pushes to the key that is in its way would put the deletion off for ever.
        state.has_put_off_deletion |= first.is_some_and(|first| {
            let holds_up =
                |&key: &usize| has(state.held, key) && has(state.owed_in(&[key]), waiter);
            keys.iter().any(holds_up) && state.urgent[first] == 0
        });
        state.have_seen_empty |= u8::from(first.is_none()) << waiter;
        if let Stage::Ending(up_to) = state.stages[waiter] {
            self.try_to_end(state, waiter, up_to);
        }
    }

    fn try_to_end(&self, state: &mut State, waiter: usize, up_to: usize) {
        let keys = self.pops[waiter];
        let is_busy = |&&key: &&usize| state.lengths[key] > 0 || has(state.was_filled[key], waiter);
        let busy = Vec::from_iter(keys.iter().filter(is_busy));
        let is_vouched = (busy.len() == 1 || self.breaks(Break::OneEmptyKeyIsEnough))
            && busy.iter().any(|&&key| has(state.was_empty[key], waiter));
        let (owed, has_seen_empty) = (state.owed_in(keys), has(state.have_seen_empty, waiter));
        let may_end = members(owed).all(|it| it > up_to)
            && (has_seen_empty || is_vouched || self.breaks(Break::EndsWithoutSeeingEmpty))
            && (!has(owed, waiter) || self.breaks(Break::EndsWhileOwed));
        if !may_end && !self.breaks(Break::EndsAtOnce) {
            state.stages[waiter] = Stage::Ending(members(owed).last().unwrap_or(0).min(up_to));
            return;
        }
        let misses =
            |&key: &usize| state.owed(key).take(state.in_time[waiter][key]).any(|it| it == waiter);
        state.has_wrong_nil |=
            !(has_seen_empty || has(state.had_empty_keys, waiter)) || keys.iter().any(misses);
        state.has_nil_beside_others |= owed != 0;
        state.leave(waiter);
        state.stages[waiter] = Stage::Done;
    }

    fn can_pop(&self, state: &State, waiter: usize) -> bool {
        let first = self.pops[waiter].iter().find(|&&key| state.lengths[key] > 0);
        // It need not be in that line, which its try would join.
        let older = |key: usize| members(state.lines[key]).filter(|&it| it < waiter).count();
        first.is_some_and(|&key| older(key) < state.lengths[key])
    }
}

impl Checkable for Waiters {}

impl Model for Waiters {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for key in 0..KEYS {
            let is_held = has(state.held, key) && !self.breaks(Break::PushPassesHeldDeletion);
            let may_push = state.pushes < self.pushes && !is_held && state.urgent[key] == 0;
            steps.extend(may_push.then_some(Step::Push(key)));
            steps.push(Step::Delete(key));
            steps.extend(has(state.held, key).then_some(Step::Refuse(key)));
        }
        for (waiter, &stage) in state.stages.iter().enumerate() {
            if matches!(stage, Stage::Waiting | Stage::Ending(_)) {
                steps.extend([Step::Try(waiter), Step::Die(waiter)]);
            }
            steps.extend((stage == Stage::Waiting).then_some(Step::TimeIsUp(waiter)));
            let lines = (0..KEYS).filter(|&key| has(state.lines[key], waiter));
            steps.extend(lines.map(|key| Step::PassOver(waiter, key)));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Push(key) => {
                state.lengths[key] += 1;
                state.pushes += 1;
                state.has_put_off_deletion |= has(state.held, key);
            }
            Step::Delete(key)
                if state.owed_in(&[key]) != 0 && !self.breaks(Break::DeletionIgnoresLine) =>
            {
                state.held |= 1 << key;
            }
            Step::Refuse(key) if !self.breaks(Break::HeldDeletionGoesAhead) => {
                state.held &= !(1 << key)
            }
            Step::Delete(key) | Step::Refuse(key) => {
                state.held &= !(1 << key);
                state.was_overtaken |= state.owed_in(&[key]) != 0;
                state.take(key, state.lengths[key]);
            }
            Step::Try(waiter) => self.run_try(&mut state, waiter),
            Step::TimeIsUp(waiter) => {
                state.stages[waiter] = Stage::Ending(WAITERS);
                state.in_time[waiter] = state.lengths;
            }
            Step::Die(waiter) => state.stages[waiter] = Stage::Dead,
            Step::PassOver(waiter, _) if !self.lines_vouch => state.leave(waiter),
            Step::PassOver(waiter, key) => {
                let all = [
                    &mut state.lines,
                    &mut state.urgent,
                    &mut state.was_empty,
                    &mut state.was_filled,
                ];
                all.into_iter().for_each(|sets| sets[key] &= !(1 << waiter));
            }
        }
        for key in (0..KEYS).filter(|_| self.lines_vouch) {
            let seen =
                if state.lengths[key] == 0 { &mut state.was_empty } else { &mut state.was_filled };
            seen[key] |= state.lines[key];
        }
        let is_empty =
            |&waiter: &usize| self.pops[waiter].iter().all(|&key| state.lengths[key] == 0);
        state.had_empty_keys |= crate::set_of(members(state.have_begun).filter(is_empty));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no waiter is overtaken", |_, state| !state.was_overtaken),
            Property::<Self>::always("no push puts a held deletion off", |_, state| {
                !state.has_put_off_deletion
            }),
            Property::<Self>::always("a pop takes from its first key that has any", |_, state| {
                !state.has_skipped_a_key
            }),
            Property::<Self>::always("no pop gets nil beside an element of its own", |_, state| {
                !state.has_wrong_nil
            }),
            Property::<Self>::always("a pop that has ended is in no line", |_, state| {
                let mut in_line = members(state.lines[0] | state.lines[1]);
                in_line.all(|waiter| state.stages[waiter] != Stage::Done)
            }),
            Property::<Self>::always("the waiters that are owed never all wait", |model, state| {
                let owed = state.owed_in(&[0, 1]);
                owed == 0 || members(owed).any(|waiter| model.can_pop(state, waiter))
            }),
            Property::<Self>::sometimes("a waiter that is owed must wait", |model, state| {
                members(state.owed_in(&[0, 1])).any(|waiter| !model.can_pop(state, waiter))
            }),
            Property::<Self>::sometimes("a pop ends while a key is never empty", |_, state| {
                state.has_nil_beside_others
            }),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    let breaks = [
        Break::PopIgnoresRank,
        Break::DeletionIgnoresLine,
        Break::PassesOverOwedKey,
        Break::LeavesOneLine,
        Break::EndsAtOnce,
        Break::EndsWithoutSeeingEmpty,
        Break::EndsWhileOwed,
        Break::HeldDeletionGoesAhead,
        Break::PushPassesHeldDeletion,
        Break::WaiterIsNeverUrgent,
        Break::OneEmptyKeyIsEnough,
        Break::SightingOutlastsAbsence,
    ];
    let model =
        |pops, pushes, lines_vouch| move |broken| Waiters { pops, pushes, lines_vouch, broken };
    let (apart, crossed) =
        (model([&[1], &[0], &[0, 1]], 2, true), model([&[1, 0], &[0, 1], &[1, 0]], 4, false));
    let mut checks = Check::family("waiters: one for two keys", Size::Quick, &breaks, apart);
    checks.extend(Check::family("waiters: all for both keys", Size::Large, &[], crossed));
    checks
}
