//! The ordered path: Raft with a log on every replica, and clients that count acknowledgements.
//!
//! An answer (term, index) is final once a majority reports that term and at least that index. The
//! check is that every leader of a later term then has that entry. This is also the one fact about
//! Raft that [`crate::shard`] takes for granted.
//!
//! An entry is just its term. An append of any stretch of any leader's log may arrive at any time.

use smallvec::SmallVec;
use stateright::{Model, Property};

use crate::check::{Check, Checkable, Size};
use crate::{is_majority, majorities, members, set_of};

const MAX_TERMS: usize = 4;

type Log = SmallVec<[u8; 8]>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    AckNamesLastIndex,
    AcksOfAnyTerm,
    /// A repeat is answered with the index of its old entry, not of a fresh one.
    RepeatNamesOldEntry,
}

struct DirectAcks {
    replicas: usize,
    terms: usize,
    entries_per_term: usize,
    broken: Option<Break>,
}

#[derive(Clone, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Replica {
    term: u8,
    log: Log,
    /// By term: the highest index that it has told clients.
    matched: [u8; MAX_TERMS],
}

#[derive(Clone, Hash, PartialEq)]
struct State {
    replicas: SmallVec<[Replica; 5]>,
    /// By term: its leader's log, with all that it will ever append. Its own disk is one more
    /// follower.
    leaders: SmallVec<[Log; MAX_TERMS]>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Elect { candidate: usize, votes: u8 },
    Append { term: u8, to: usize, up_to: usize },
}

impl DirectAcks {
    fn everyone(&self) -> u8 {
        (1 << self.replicas) - 1
    }

    /// The highest index that a client would take as final in `term`.
    fn final_index(&self, state: &State, term: usize) -> usize {
        let log = &state.leaders[term];
        let matched = |replica: &Replica| match self.broken {
            Some(Break::AcksOfAnyTerm) => replica.matched.into_iter().max().unwrap_or(0),
            _ => replica.matched[term],
        };
        let is_named = |index: &usize| {
            usize::from(log[index - 1]) == term || self.broken == Some(Break::RepeatNamesOldEntry)
        };
        let is_acked = |index: &usize| {
            let acks = (0..self.replicas)
                .filter(|at| usize::from(matched(&state.replicas[*at])) >= *index);
            is_majority(set_of(acks), self.everyone())
        };
        (1..=log.len()).rev().filter(is_named).find(is_acked).unwrap_or(0)
    }
}

impl Checkable for DirectAcks {
    const SYMMETRY: fn(&State) -> State = |state| {
        let mut sorted = state.clone();
        sorted.replicas.sort_unstable();
        sorted
    };
}

impl Model for DirectAcks {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            replicas: vec![Replica::default(); self.replicas].into(),
            leaders: SmallVec::new(),
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let recency = |at: usize| (state.replicas[at].log.last(), state.replicas[at].log.len());
        if state.leaders.len() < self.terms {
            for votes in majorities(self.everyone()) {
                let best = members(votes).max_by_key(|voter| recency(*voter));
                steps.extend(best.map(|candidate| Step::Elect { candidate, votes }));
            }
        }
        // The last leader only shows what it inherited.
        for (term, log) in (0..).zip(&state.leaders).take(self.terms - 1) {
            for to in (0..self.replicas).filter(|to| state.replicas[*to].term <= term) {
                steps.extend((1..=log.len()).map(|up_to| Step::Append { term, to, up_to }));
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Elect { candidate, votes } => {
                let term = state.leaders.len() as u8;
                members(votes).for_each(|voter| state.replicas[voter].term = term);
                let mut log = state.replicas[candidate].log.clone();
                log.extend(std::iter::repeat_n(term, self.entries_per_term));
                state.leaders.push(log);
            }
            Step::Append { term, to, up_to } => {
                let sent = &state.leaders[usize::from(term)][..up_to];
                let replica = &mut state.replicas[to];
                replica.term = term;
                if !replica.log.starts_with(sent) {
                    replica.log = sent.into();
                }
                let index = if self.broken == Some(Break::AckNamesLastIndex) {
                    replica.log.len()
                } else {
                    up_to
                };
                let matched = &mut replica.matched[usize::from(term)];
                *matched = (index as u8).max(*matched);
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("later leaders have every final entry", |model, state| {
                state.leaders.iter().enumerate().all(|(term, log)| {
                    let settled = &log[..model.final_index(state, term)];
                    state.leaders[term..].iter().all(|later| later.starts_with(settled))
                })
            }),
            Property::<Self>::sometimes(
                "an answer is final although logs diverged",
                |model, state| {
                    let [first, second, third, ..] = &state.leaders[..] else { return false };
                    second[0] != first[0] && third[0] == first[0] && model.final_index(state, 2) > 0
                },
            ),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    let family = |size, replicas, entries_per_term, breaks: &[Break]| {
        let name = format!("direct acks: {replicas} replicas, {entries_per_term} entries a term");
        Check::family(&name, size, breaks, |broken| DirectAcks {
            replicas,
            terms: MAX_TERMS,
            entries_per_term,
            broken,
        })
    };
    let breaks = [Break::AckNamesLastIndex, Break::AcksOfAnyTerm, Break::RepeatNamesOldEntry];
    [family(Size::Quick, 3, 2, &breaks), family(Size::Large, 5, 1, &[])]
        .into_iter()
        .flatten()
        .collect()
}
