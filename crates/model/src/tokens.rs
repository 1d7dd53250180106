//! One ONCE token, its expiry by periods, and the fast path.
//!
//! [`crate::shard`] shows that a successor replays every completed write, in an order that respects
//! conflicts. This takes that for granted, and adds the one thing that conflicts with nothing: the
//! drop of a period. Every request is another command under the same token, so it either takes the
//! token or is refused.

use stateright::{Model, Property};

use crate::check::{Check, Checkable, Size};

/// A token's life, in ticks.
const LIFE: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    FastBehindDrop,
    DropBeforeBarrier,
    /// A period is kept for a life from when it began, not from when it ended.
    TimedFromItsStart,
    /// A new leader's clock may be ahead of its predecessor's, as a wall clock may.
    AgeLeaps,
}

struct Tokens {
    requests: u8,
    ticks: u8,
    failovers: u8,
    broken: Option<Break>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Entry {
    /// The request took the token, at this true time and this age.
    Took {
        request: u8,
        at: u8,
        age: u8,
    },
    Refused {
        request: u8,
    },
    EndPeriod {
        age: u8,
        until: u8,
    },
    DropPeriod,
    Barrier,
}

#[derive(Clone, Default, Hash, PartialEq)]
struct State {
    log: Vec<Entry>,
    committed: usize,
    /// The index of the leader's barrier. `None` while it recovers.
    barrier_at: Option<usize>,
    /// The true time, and the age that the leader has counted to.
    now: u8,
    age: u8,
    sent: u8,
    failovers: u8,
    /// The requests that completed by the fast path, and whether each took the token.
    acknowledged: Vec<(u8, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    Request,
    Commit,
    EndPeriod,
    DropPeriod,
    /// The successor has this much of the log.
    Failover {
        entries: usize,
    },
    /// It replays the next completed request that its log lacks, or else logs its barrier.
    Recover,
}

impl Entry {
    fn outcome(self) -> Option<(u8, bool)> {
        match self {
            Entry::Took { request, .. } => Some((request, true)),
            Entry::Refused { request } => Some((request, false)),
            _ => None,
        }
    }
}

impl State {
    /// The entries since the last drop. They hold the token, if anything does.
    fn kept(&self) -> &[Entry] {
        self.log.rsplit(|entry| *entry == Entry::DropPeriod).next().unwrap_or_default()
    }

    fn taken_at_age(&self) -> Option<u8> {
        self.kept()
            .iter()
            .find_map(|entry| if let Entry::Took { age, .. } = *entry { Some(age) } else { None })
    }

    fn kept_until(&self) -> Option<u8> {
        self.kept().iter().find_map(|entry| {
            if let Entry::EndPeriod { until, .. } = *entry { Some(until) } else { None }
        })
    }

    fn outcome_of(&self, request: u8) -> Option<bool> {
        self.log
            .iter()
            .filter_map(|entry| entry.outcome())
            .find(|&(logged, _)| logged == request)
            .map(|(_, took)| took)
    }

    /// Says whether the request took the token.
    fn run(&mut self, request: u8) -> bool {
        let takes = self.taken_at_age().is_none();
        self.log.push(if takes {
            Entry::Took { request, at: self.now, age: self.age }
        } else {
            Entry::Refused { request }
        });
        takes
    }

    fn is_serving(&self) -> bool {
        self.barrier_at.is_some_and(|index| index <= self.committed)
    }
}

impl Checkable for Tokens {}

impl Model for Tokens {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { barrier_at: Some(0), ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let may_expire = state.is_serving() || self.broken == Some(Break::DropBeforeBarrier);
        let possible = [
            (Step::Tick, state.now < self.ticks),
            (Step::Request, state.barrier_at.is_some() && state.sent < self.requests),
            (Step::Commit, state.committed < state.log.len()),
            (
                Step::EndPeriod,
                may_expire && state.taken_at_age().is_some() && state.kept_until().is_none(),
            ),
            (
                Step::DropPeriod,
                may_expire && state.kept_until().is_some_and(|until| until <= state.age),
            ),
            (Step::Recover, state.barrier_at.is_none()),
        ];
        steps.extend(
            possible.into_iter().filter_map(|(step, is_possible)| is_possible.then_some(step)),
        );
        if state.failovers < self.failovers {
            steps.extend(
                (state.committed..=state.log.len()).map(|entries| Step::Failover { entries }),
            );
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Tick => (state.now, state.age) = (state.now + 1, state.age + 1),
            Step::Request => {
                let stands_in_the_way = |entry: &Entry| {
                    entry.outcome().is_some()
                        || *entry == Entry::DropPeriod && self.broken != Some(Break::FastBehindDrop)
                };
                let is_fast = state.is_serving()
                    && !state.log[state.committed..].iter().any(stands_in_the_way);
                let took = state.run(state.sent);
                state.acknowledged.extend(is_fast.then_some((state.sent, took)));
                state.sent += 1;
            }
            Step::Commit => state.committed += 1,
            Step::EndPeriod => {
                // The period may have begun a while before this token joined it.
                let began = state.taken_at_age()?.saturating_sub(1);
                let from =
                    if self.broken == Some(Break::TimedFromItsStart) { began } else { state.age };
                state.log.push(Entry::EndPeriod { age: state.age, until: from + LIFE });
            }
            Step::DropPeriod => state.log.push(Entry::DropPeriod),
            Step::Failover { entries } => {
                state.log.truncate(entries);
                let age_in = |entry: &Entry| {
                    if let Entry::EndPeriod { age, .. } = *entry { Some(age) } else { None }
                };
                state.age = state.log.iter().rev().find_map(age_in).unwrap_or(0)
                    + u8::from(self.broken == Some(Break::AgeLeaps));
                (state.barrier_at, state.failovers) = (None, state.failovers + 1);
            }
            Step::Recover => {
                match before
                    .acknowledged
                    .iter()
                    .find(|(request, _)| before.outcome_of(*request).is_none())
                {
                    Some(&(request, _)) => _ = state.run(request),
                    None => {
                        state.log.push(Entry::Barrier);
                        state.barrier_at = Some(state.log.len());
                    }
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn times_taken(state: &State) -> Vec<u8> {
            let time =
                |entry: &Entry| if let Entry::Took { at, .. } = *entry { Some(at) } else { None };
            state.log.iter().filter_map(time).collect()
        }
        vec![
            Property::<Self>::always(
                "a replay finds the token as the first run did",
                |_, state| {
                    state.acknowledged.iter().all(|&(request, took)| {
                        state.outcome_of(request).is_none_or(|logged| logged == took)
                    })
                },
            ),
            Property::<Self>::always("a token lasts its life", |_, state| {
                times_taken(state).windows(2).all(|pair| pair[1] >= pair[0] + LIFE)
            }),
            Property::<Self>::sometimes(
                "a token is taken again by the fast path, after a failover",
                |_, state| {
                    state.failovers > 0
                        && state.acknowledged.iter().filter(|(_, took)| *took).count() > 1
                },
            ),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    let family = |size, requests, ticks, failovers, breaks: &[Break]| {
        let name = format!("tokens: {requests} requests, {ticks} ticks, {failovers} failovers");
        Check::family(&name, size, breaks, |broken| Tokens { requests, ticks, failovers, broken })
    };
    let breaks = [
        Break::FastBehindDrop,
        Break::DropBeforeBarrier,
        Break::TimedFromItsStart,
        Break::AgeLeaps,
    ];
    [family(Size::Quick, 3, 4, 2, &breaks), family(Size::Large, 4, 5, 2, &[])]
        .into_iter()
        .flatten()
        .collect()
}
