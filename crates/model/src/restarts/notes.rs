//! The notes of clean stops, when custodians stop too and pass their counts on.
//!
//! A count matters only by the notes that it confirms, so that is how it is kept here. Runs that
//! are let in by an election or a readmission are left to [`super::log`].

use smallvec::{SmallVec, smallvec};
use stateright::{Model, Property};

use super::subsets;
use crate::check::{Check, Checkable, Size};
use crate::{has, members, set_of};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    CountsServeTwice,
    CountsOutliveRecovery,
    TrustBehindCustodians,
}

#[derive(Clone, Copy)]
struct Notes {
    nodes: usize,
    stops: usize,
    starts: u8,
    broken: Option<Break>,
}

/// Sets of notes that a process confirms.
#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Counts {
    /// To the next run of their owners that it hears.
    next: u8,
    /// To their owners' present runs.
    present: u8,
}

#[derive(Clone, Copy, Hash, PartialEq)]
struct Note {
    owner: usize,
    custodians: u8,
    counts: Counts,
    /// The earlier notes through which those counts came.
    sources: u8,
    /// A start has taken the counts off the disk, so only an old copy has them.
    is_taken: bool,
    /// A later run has resumed, or has been trusted.
    is_outdated: bool,
    /// A later run has been let in, which the log shows.
    is_void: bool,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Node {
    is_down: bool,
    is_doubted: bool,
    is_faulty: bool,
    note: Option<usize>,
    counts: Counts,
    sources: u8,
    heard_by: u8,
    /// The notes that it confirms without any count from its disk.
    named_in: u8,
}

#[derive(Clone, Hash, PartialEq)]
struct State {
    nodes: SmallVec<[Node; 5]>,
    notes: SmallVec<[Note; 4]>,
    starts: u8,
    has_resumed_wrongly: bool,
    has_resumed_by_passed_counts: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Stop { node: usize, custodians: u8 },
    Start { note: usize },
    Hear { node: usize, by: usize },
    Resume { node: usize },
    Trust { node: usize },
    LetIn { node: usize },
}

impl Notes {
    fn is(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    fn minority(&self) -> u32 {
        self.nodes as u32 / 2
    }

    fn recover(&self, node: &mut Node) {
        let own = Counts {
            next: node.counts.next & node.named_in,
            present: node.counts.present & node.named_in,
        };
        let kept = if self.is(Break::CountsOutliveRecovery) {
            *node
        } else {
            Node { counts: own, ..Node::default() }
        };
        *node = Node { counts: kept.counts, sources: kept.sources, ..Node::default() };
    }
}

impl State {
    fn end_run(&mut self, at: usize) {
        let own = set_of((0..self.notes.len()).filter(|&it| self.notes[it].owner == at));
        self.nodes.iter_mut().for_each(|it| it.counts.present &= !own);
        self.notes.iter_mut().for_each(|it| it.counts.present &= !own);
    }

    fn stop(&mut self, at: usize, custodians: u8) {
        let (Node { counts, sources, is_faulty, note: carried, .. }, new) =
            (self.nodes[at], self.notes.len());
        let is_anew = carried.is_none_or(|old| {
            members(custodians).all(|by| has(self.nodes[by].counts.present, old))
        });
        for custodian in members(custodians) {
            let Node { counts, sources, named_in, .. } = &mut self.nodes[custodian];
            *named_in |= u8::from(is_anew) << new;
            if carried.is_none_or(|old| has(counts.next | counts.present, old)) {
                counts.next |= 1 << new;
                members(*sources).for_each(|source| self.notes[source].counts.next |= 1 << new);
            }
        }
        let is_outdated = carried.is_some_and(|old| self.notes[old].is_outdated);
        let is_void = carried.is_some_and(|old| self.notes[old].is_void);
        let note =
            Note { owner: at, custodians, counts, sources, is_taken: false, is_outdated, is_void };
        self.notes.push(note);
        let (note, sources) = (Some(new), sources | 1 << new);
        self.nodes[at] = Node { is_down: true, is_faulty, note, sources, ..Node::default() };
        self.end_run(at);
    }
}

impl Checkable for Notes {}

impl Model for Notes {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            nodes: smallvec![Node::default(); self.nodes],
            notes: SmallVec::new(),
            starts: self.starts,
            has_resumed_wrongly: false,
            has_resumed_by_passed_counts: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let faulty = set_of((0..self.nodes).filter(|&at| state.nodes[at].is_faulty));
        for (number, note) in state.notes.iter().enumerate().filter(|_| state.starts > 0) {
            let is_current = !note.is_taken && state.nodes[note.owner].note == Some(number);
            if is_current || (faulty | 1 << note.owner).count_ones() <= self.minority() {
                steps.push(Step::Start { note: number });
            }
        }
        // Nodes are alike, so they first stop in the order of their numbers.
        let next_to_stop = state.notes.iter().map(|it| it.owner + 1).max().unwrap_or(0);
        for (node, it) in state.nodes.iter().enumerate().filter(|(_, it)| !it.is_down) {
            let may_stop = state.notes.len() < self.stops && node <= next_to_stop;
            let Some(number) = it.note else {
                let others = subsets(((1 << self.nodes) - 1) & !(1 << node));
                let enough = others.filter(|it| may_stop && it.count_ones() >= self.minority());
                steps.extend(enough.map(|custodians| Step::Stop { node, custodians }));
                continue;
            };
            let custodians = state.notes[number].custodians;
            steps.push(Step::LetIn { node });
            steps.extend(may_stop.then_some(Step::Stop { node, custodians }));
            let unaware = members(custodians & !it.heard_by).filter(|&by| !state.nodes[by].is_down);
            steps.extend(unaware.map(|by| Step::Hear { node, by }));
            if !state.notes[number].is_void
                && members(custodians).all(|by| has(state.nodes[by].counts.present, number))
            {
                steps.push(Step::Resume { node });
            }
            let needed = self.minority() - u32::from(self.is(Break::TrustBehindCustodians));
            if !it.is_faulty && it.heard_by.count_ones() >= needed {
                steps.push(Step::Trust { node });
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Stop { node, custodians } => state.stop(node, custodians),
            Step::Start { note: number } => {
                let Note { owner, is_taken, counts, sources, .. } = state.notes[number];
                let last = state.nodes[owner];
                state.nodes[owner] = Node {
                    is_doubted: true,
                    is_faulty: last.is_faulty || is_taken || last.note != Some(number),
                    note: Some(number),
                    counts,
                    sources: sources | 1 << number,
                    ..Node::default()
                };
                state.end_run(owner);
                state.notes[number].is_taken = !self.is(Break::CountsServeTwice);
                state.starts -= 1;
            }
            Step::Hear { node, by } => {
                let notes = (0..state.notes.len()).filter(|&it| state.notes[it].owner == node);
                let (own, counts) = (set_of(notes), &mut state.nodes[by].counts);
                counts.present |= counts.next & own;
                counts.next &= !own;
                state.nodes[node].heard_by |= 1 << by;
            }
            Step::Resume { node } | Step::Trust { node } => {
                let note = state.notes[state.nodes[node].note?];
                if matches!(step, Step::Resume { .. }) {
                    state.has_resumed_wrongly |= note.is_outdated;
                    state.has_resumed_by_passed_counts |= state.starts == 0
                        && members(note.custodians).any(|it| before.nodes[it].is_doubted);
                }
                state.notes.iter_mut().for_each(|it| it.is_outdated |= it.owner == node);
                self.recover(&mut state.nodes[node]);
            }
            Step::LetIn { node } => {
                state.notes.iter_mut().for_each(|it| it.is_void |= it.owner == node);
                self.recover(&mut state.nodes[node]);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no outdated note is confirmed", |_, state| {
                !state.has_resumed_wrongly
            }),
            Property::<Self>::sometimes("restarted custodians confirm a note", |_, state| {
                state.has_resumed_by_passed_counts
            }),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    let family = |size, nodes, stops, starts, breaks: &[Break]| {
        let name = format!("restarts: notes of {nodes} nodes, {stops} stops, {starts} starts");
        Check::family(&name, size, breaks, |broken| Notes { nodes, stops, starts, broken })
    };
    [
        family(Size::Quick, 3, 2, 4, &[Break::CountsServeTwice, Break::TrustBehindCustodians]),
        family(Size::Large, 3, 3, 5, &[Break::CountsOutliveRecovery]),
        family(Size::Large, 5, 2, 4, &[Break::TrustBehindCustodians]),
    ]
    .into_iter()
    .flatten()
    .collect()
}
