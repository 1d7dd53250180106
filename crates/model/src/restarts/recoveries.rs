//! Leaders that excuse a witness before they have replayed all that it may hold.
//!
//! A fast write has completed, and its leader has died before the entry left it. A rival on the
//! same key has reached some of the other witnesses. Each new leader inherits any part of its
//! predecessor's log, and a minority of the witnesses may forget their records at any time.

use smallvec::SmallVec;
use stateright::{Model, Property};

use super::{Quorum, subsets};
use crate::check::{Check, Checkable, Size};
use crate::{is_majority, majorities, members};

/// Sets of requests.
const WRITE: u8 = 1;
const RIVAL: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    ExcuseBeforeBarrier,
    AskWitnessesForStalled,
}

#[derive(Clone, Copy)]
struct Recoveries {
    everyone: u8,
    quorum: Quorum,
    broken: Option<Break>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Entry {
    /// These requests are all that is left to replay.
    Stalled(u8),
    /// These witnesses are excused from here on. [`super::log`] has the steps.
    Excuse(u8),
    /// These requests have been replayed.
    Barrier(u8),
}

#[derive(Clone, Default, Hash, PartialEq)]
struct State {
    /// Who has recorded the write, who the rival, and who has forgotten either.
    write: u8,
    rival: u8,
    forgetful: u8,
    log: SmallVec<[Entry; 5]>,
    /// What the present leader has found.
    backlog: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Forget(usize),
    Find(u8),
    Log(Entry),
    Succeed { length: usize },
}

impl State {
    /// The excused witnesses and the stalled requests, as of the end of the log.
    fn end(&self) -> (u8, Option<u8>) {
        self.log.iter().fold((0, None), |(excused, stalled), entry| match *entry {
            Entry::Stalled(requests) => (excused, Some(requests)),
            Entry::Excuse(excused) => (excused, stalled.filter(|_| excused != 0)),
            Entry::Barrier(_) => (excused, None),
        })
    }

    fn replayed(&self) -> Option<u8> {
        if let Some(&Entry::Barrier(requests)) = self.log.last() { Some(requests) } else { None }
    }
}

impl Recoveries {
    fn find(&self, state: &State, heard: u8, silent: u8, forgetful: u32) -> Step {
        let passes = |recorded: u8| {
            let holders = recorded & heard & !state.forgetful;
            u8::from(self.quorum.may_be_met(holders, silent, forgetful))
        };
        Step::Find(WRITE * passes(state.write) + RIVAL * passes(state.rival))
    }
}

impl Checkable for Recoveries {}

impl Model for Recoveries {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let complete = subsets(self.everyone).filter(|&it| self.quorum.shortfall(it) == 0);
        let with_rivals = |write: u8| {
            subsets(self.everyone & !write).map(move |rival| State {
                write,
                rival,
                ..State::default()
            })
        };
        complete.flat_map(with_rivals).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.replayed().is_some() {
            return;
        }
        let (all, (excused, stalled)) = (self.everyone, state.end());
        let may_forget = |at: &usize| !is_majority(state.forgetful | 1 << at, all);
        steps.extend(members(all & !state.forgetful).filter(may_forget).map(Step::Forget));
        steps.extend((0..=state.log.len()).map(|length| Step::Succeed { length }));
        match (state.backlog, stalled) {
            (Some(requests), _) => steps.push(Step::Log(Entry::Barrier(requests))),
            (None, Some(requests)) if self.broken != Some(Break::AskWitnessesForStalled) => {
                steps.push(Step::Find(requests))
            }
            (None, _) => {
                let sure = majorities(all).filter(|it| it & state.forgetful == 0);
                steps.extend(sure.map(|heard| self.find(state, heard, all & !heard, 0)));
                steps.push(self.find(state, all & !excused, 0, all.count_ones() / 2));
            }
        }
        if state.log.len() + 1 < state.log.inline_size() {
            let unlogged = state.backlog.filter(|_| stalled.is_none());
            steps.extend(unlogged.map(|requests| Step::Log(Entry::Stalled(requests))));
            let may_excuse = stalled.is_some() || self.broken == Some(Break::ExcuseBeforeBarrier);
            let next = members(if may_excuse { all } else { excused }).map(|at| excused ^ 1 << at);
            steps.extend(
                next.filter(|&it| !is_majority(it, all)).map(|it| Step::Log(Entry::Excuse(it))),
            );
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Forget(at) => state.forgetful |= 1 << at,
            Step::Find(requests) => state.backlog = Some(requests),
            Step::Log(entry) => state.log.push(entry),
            Step::Succeed { length } => {
                state.log.truncate(length);
                state.backlog = None;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(
                "the completed write is replayed, and no rival",
                |_, state| state.replayed().is_none_or(|requests| requests == WRITE),
            ),
            Property::<Self>::sometimes("a new leader has excused all who hold it", |_, it| {
                it.backlog.is_none() && it.write & !it.forgetful & !it.end().0 == 0
            }),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    let family = |size, regions: u32, quorum: Quorum, breaks: &[Break]| {
        let named = quorum.named.count_ones();
        let name = format!("restarts: {regions} witnesses, {named} named, stalled recoveries");
        let everyone = (1 << regions) - 1;
        Check::family(&name, size, breaks, |broken| Recoveries { everyone, quorum, broken })
    };
    let breaks = [Break::ExcuseBeforeBarrier, Break::AskWitnessesForStalled];
    [
        family(Size::Quick, 3, Quorum { named: 0b11, at_least: 2 }, &breaks),
        family(Size::Large, 5, Quorum { named: 0b111, at_least: 3 }, &[]),
        family(Size::Large, 5, Quorum { named: 0, at_least: 4 }, &[]),
    ]
    .into_iter()
    .flatten()
    .collect()
}
