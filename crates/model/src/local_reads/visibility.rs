//! One leader, two holders and two keys, with a few requests in every order.
//!
//! Each request is of a session of its own, and each write or move has an entry of its own. A
//! request begins as late as it can, which is when it runs. The check is that one order of the
//! requests explains all that was seen, and agrees with real time.

use smallvec::SmallVec;
use stateright::{Model, Property};

use crate::check::{Check, Checkable, Size};
use crate::{has, members, set_of};

/// Sets of keys. Each key begins at home with the holder of its number.
const X: u8 = 0b01;
const Y: u8 = 0b10;
const HOLDERS: usize = 2;
const MAX_REQUESTS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    CommitIgnoresHolders,
    FastWithoutReaders,
    FastWithoutFormerHome,
    WriteOvertakesLateRead,
    ReadAwayFromHome,
    ReadIgnoresRecords,
    ReadLacksCompleteWrite,
    ReadShowsUncommitted,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Write,
    /// Gives the keys to the other holder.
    Move,
    /// It runs at the leader or at either holder.
    Read,
}

struct Visibility {
    requests: Vec<(Kind, u8)>,
    /// The keys that both holders read.
    global: u8,
    broken: Option<Break>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    log: SmallVec<[u8; MAX_REQUESTS]>,
    /// How many entries are committed, and how many each holder has.
    committed: u8,
    held: [u8; HOLDERS],
    /// These are sets of requests.
    records: [u8; HOLDERS],
    have_run: u8,
    complete: u8,
    runs: [Run; MAX_REQUESTS],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Run {
    /// The requests that were complete when it began, and the writes on its keys that it saw.
    after: u8,
    saw: u8,
    /// Until it is complete: the holders whose records the fast path needs.
    readers: u8,
    /// How many entries must be committed before it completes. Zero once they are.
    awaits: u8,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    RunAtLeader(usize),
    ReadAt { request: usize, holder: usize },
    Record { request: usize, holder: usize },
    Append { holder: usize },
    Commit,
    Complete(usize),
}

impl State {
    /// The requests in the first so many entries.
    fn prefix(&self, entries: u8) -> u8 {
        set_of(self.log.iter().take(entries.into()).map(|&it| it.into()))
    }

    /// How many entries it takes to include all of `requests` that are logged.
    fn end_of(&self, requests: u8) -> u8 {
        self.log.iter().rposition(|&it| has(requests, it.into())).map_or(0, |at| at as u8 + 1)
    }
}

impl Visibility {
    fn is(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    /// The requests of that kind on any of `keys`.
    fn all(&self, kind: Kind, keys: u8) -> u8 {
        let is_one = |&it: &usize| self.requests[it].0 == kind && self.requests[it].1 & keys != 0;
        set_of((0..self.requests.len()).filter(is_one))
    }

    /// The holders that read `key` after so many entries.
    fn readers(&self, state: &State, key: usize, entries: u8) -> u8 {
        let moves = (self.all(Kind::Move, 1 << key) & state.prefix(entries)).count_ones() as usize;
        if has(self.global, key) { 0b11 } else { 1 << ((key + moves) % HOLDERS) }
    }

    fn run_at_leader(&self, state: &mut State, request: usize) {
        let ((kind, keys), end) = (self.requests[request], state.log.len() as u8);
        let saw = self.all(Kind::Write, keys) & state.prefix(end);
        let mut run = Run { after: state.complete, saw, readers: 0, awaits: state.end_of(saw) };
        if kind == Kind::Write {
            let from = if self.is(Break::FastWithoutFormerHome) { end } else { state.committed };
            for key in members(keys).filter(|_| !self.is(Break::FastWithoutReaders)) {
                (from..=end).for_each(|entries| run.readers |= self.readers(state, key, entries));
            }
            let reads = members(self.all(Kind::Read, keys));
            for read in reads.filter(|_| !self.is(Break::WriteOvertakesLateRead)) {
                run.awaits = run.awaits.max(state.runs[read].awaits);
            }
        }
        state.log.extend((kind != Kind::Read).then_some(request as u8));
        state.have_run |= 1 << request;
        if kind != Kind::Move {
            state.runs[request] = run;
        }
    }

    fn read_at(&self, state: &mut State, request: usize, holder: usize) -> Option<()> {
        let (keys, held) = (self.requests[request].1, state.held[holder]);
        let (in_log, is_final) =
            (state.prefix(held), state.prefix(state.committed) | state.complete);
        let may_show = |key: usize| {
            let writes = self.all(Kind::Write, 1 << key);
            let arrived = if self.is(Break::ReadLacksCompleteWrite) { u8::MAX } else { in_log };
            let unexplained = state.records[holder] & writes & !(is_final & arrived);
            let last = state.end_of(writes & in_log).checked_sub(1);
            (has(self.readers(state, key, held), holder) || self.is(Break::ReadAwayFromHome))
                && (unexplained == 0 || self.is(Break::ReadIgnoresRecords))
                && (last.is_none_or(|at| has(is_final, state.log[usize::from(at)].into()))
                    || self.is(Break::ReadShowsUncommitted))
        };
        members(keys).all(may_show).then(|| {
            let saw = self.all(Kind::Write, keys) & in_log;
            state.runs[request] = Run { after: state.complete, saw, ..Run::default() };
            state.have_run |= 1 << request;
            state.complete |= 1 << request;
        })
    }

    /// The requests that must come before this one. A write follows the reads that missed it.
    fn predecessors(&self, state: &State, request: usize) -> u8 {
        let ((kind, keys), run) = (self.requests[request], state.runs[request]);
        let reads = members(self.all(Kind::Read, keys)).filter(|_| kind == Kind::Write);
        run.after | run.saw | set_of(reads.filter(|&read| !has(state.runs[read].saw, request)))
    }

    fn is_linearizable(&self, state: &State) -> bool {
        let mut left = state.complete | state.have_run & self.all(Kind::Write, X | Y);
        while let Some(next) = members(left).find(|&it| self.predecessors(state, it) & left == 0) {
            left &= !(1 << next);
        }
        left == 0
    }
}

impl Checkable for Visibility {}

impl Model for Visibility {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.push(Step::Commit);
        steps.extend((0..HOLDERS).map(|holder| Step::Append { holder }));
        for (request, &(kind, _)) in self.requests.iter().enumerate() {
            let holders = |wanted| (0..HOLDERS).filter(move |_| kind == wanted);
            if !has(state.have_run, request) {
                steps.push(Step::RunAtLeader(request));
                steps.extend(holders(Kind::Read).map(|holder| Step::ReadAt { request, holder }));
            } else if kind != Kind::Move && !has(state.complete, request) {
                steps.push(Step::Complete(request));
                steps.extend(holders(Kind::Write).map(|holder| Step::Record { request, holder }));
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, end) = (before.clone(), before.log.len() as u8);
        match step {
            Step::RunAtLeader(request) => self.run_at_leader(&mut state, request),
            Step::ReadAt { request, holder } => self.read_at(&mut state, request, holder)?,
            Step::Record { request, holder } => state.records[holder] |= 1 << request,
            Step::Append { holder } => state.held[holder] = end.min(state.held[holder] + 1),
            Step::Commit => {
                let holders =
                    state.held.into_iter().filter(|_| !self.is(Break::CommitIgnoresHolders));
                state.committed = holders.fold(end.min(state.committed + 1), u8::min);
            }
            Step::Complete(request) => {
                let Run { readers, awaits, .. } = state.runs[request];
                let is_recorded = members(readers).all(|it| has(state.records[it], request));
                if awaits == 0 && is_recorded || has(state.prefix(state.committed), request) {
                    state.complete |= 1 << request;
                    state.runs[request].readers = 0;
                }
            }
        }
        let committed = state.prefix(state.committed);
        state.records.iter_mut().for_each(|records| *records &= !committed);
        state
            .runs
            .iter_mut()
            .filter(|it| it.awaits <= state.committed)
            .for_each(|it| it.awaits = 0);
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("one order explains every reply", Self::is_linearizable),
            Property::<Self>::always("no reply shows a write that may be lost", |_, state| {
                let is_final = state.prefix(state.committed) | state.complete;
                members(state.complete).all(|it| state.runs[it].saw & !is_final == 0)
            }),
            Property::<Self>::sometimes("a holder shows an uncommitted write", |_, state| {
                let committed = state.prefix(state.committed);
                members(state.complete).any(|it| state.runs[it].saw & !committed != 0)
            }),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    use Break::*;
    use Kind::{Move, Read, Write};
    let family = |name, size, requests: &[(Kind, u8)], global, breaks: &[Break]| {
        let model = |broken| Visibility { requests: requests.to_vec(), global, broken };
        Check::family(&format!("local reads: {name}"), size, breaks, model)
    };
    let of_homes = [
        CommitIgnoresHolders,
        FastWithoutReaders,
        WriteOvertakesLateRead,
        ReadAwayFromHome,
        ReadIgnoresRecords,
        ReadLacksCompleteWrite,
        ReadShowsUncommitted,
    ];
    let two_homes = [(Write, X), (Write, Y), (Read, X | Y), (Read, X), (Read, Y)];
    let moving = [(Write, X), (Write, X), (Read, X), (Read, X), (Move, X), (Move, X)];
    let mixed = [(Write, X), (Write, Y), (Write, X | Y), (Read, X | Y), (Read, X)];
    [
        family("two homes", Size::Quick, &two_homes, 0, &of_homes),
        family("global keys", Size::Quick, &two_homes, X | Y, &[FastWithoutReaders]),
        family("a home moves", Size::Quick, &moving[..5], 0, &[FastWithoutFormerHome]),
        family("a home moves and returns", Size::Large, &moving, 0, &[]),
        family("3 writes, one key global", Size::Large, &mixed, Y, &[]),
    ]
    .into_iter()
    .flatten()
    .collect()
}
