//! One holder, the neighbour that lends it a clock, and a succession of leaders.
//!
//! Time passes in ticks, and a machine may sleep through any of them: any leader, and one of the
//! holder and its neighbour. A deposed leader goes on believing that it leads. The check is that
//! the holder has every committed entry whenever it may read.

use stateright::{Model, Property};

use crate::check::{Check, Checkable, Size};

const LEASE_TICKS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    CountedFromGrant,
    HolderDroppedEarly,
    NewLeaderForgetsHolder,
    GrantBeforeNamingCommits,
    GrantWithoutMajority,
    NoSecondClock,
    BothMachinesFreeze,
}

struct Leases {
    leaders: usize,
    /// Which of the two clocks may stop: the holder's, which is the first, or its neighbour's.
    frozen: usize,
    broken: Option<Break>,
}

/// The ticks that a lease has left, by the holder's clock and by its neighbour's.
type Left = [u8; 2];

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    /// Only the last can reach a majority.
    leaders: Vec<Leader>,
    /// The committed log names the holder.
    is_named: bool,
    /// The holder lacks a committed entry.
    is_behind: bool,
    request: Option<(Left, Stage)>,
    lease: Left,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Leader {
    /// For how many more ticks it waits for the holder.
    waits: u8,
    /// Its barrier is committed, and so is the entry in which it has last named the holder.
    may_grant: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Stage {
    Sent,
    AcceptedBy(usize),
    Granted,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    /// These clocks of the two stand still, and perhaps the leaders' do.
    Tick {
        stopped: [bool; 2],
        leaders_stop: bool,
    },
    Ask,
    Accept {
        leader: usize,
    },
    Confirm,
    TakeGrant,
    Commit,
    /// The new leader's log may or may not have the last one's uncommitted entries.
    Elect {
        has_tail: bool,
    },
}

impl Leases {
    fn is(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    fn may_read(&self, state: &State) -> bool {
        state.lease[0] > 0 && (state.lease[1] > 0 || self.is(Break::NoSecondClock))
    }

    fn honoured_ticks(&self) -> u8 {
        LEASE_TICKS - u8::from(self.is(Break::HolderDroppedEarly))
    }
}

impl Checkable for Leases {}

impl Model for Leases {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { leaders: vec![Leader::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let frozen = [0, 1].map(|it| it == self.frozen || self.is(Break::BothMachinesFreeze));
        for stopped in [[false; 2], frozen] {
            steps.extend([false, true].map(|leaders_stop| Step::Tick { stopped, leaders_stop }));
        }
        steps.extend([Step::Ask, Step::Confirm, Step::TakeGrant, Step::Commit]);
        steps.extend((0..state.leaders.len()).map(|leader| Step::Accept { leader }));
        if state.leaders.len() < self.leaders {
            steps.extend([false, true].map(|has_tail| Step::Elect { has_tail }));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, last) = (before.clone(), before.leaders.len() - 1);
        match (step, &mut state.request) {
            (Step::Tick { stopped, leaders_stop }, request) => {
                for left in request.iter_mut().map(|(left, _)| left).chain([&mut state.lease]) {
                    *left = [0, 1].map(|it| left[it].saturating_sub(u8::from(!stopped[it])));
                }
                for leader in state.leaders.iter_mut().filter(|_| !leaders_stop) {
                    leader.waits = leader.waits.saturating_sub(1);
                    leader.may_grant &= leader.waits > 0;
                }
            }
            (Step::Ask, request) => *request = Some(([LEASE_TICKS; 2], Stage::Sent)),
            (Step::Accept { leader }, Some((_, stage @ Stage::Sent))) => {
                state.leaders[leader].waits = self.honoured_ticks();
                if state.leaders[leader].may_grant || self.is(Break::GrantBeforeNamingCommits) {
                    *stage = Stage::AcceptedBy(leader);
                }
            }
            (Step::Confirm, Some((_, stage @ Stage::AcceptedBy(_))))
                if *stage == Stage::AcceptedBy(last) || self.is(Break::GrantWithoutMajority) =>
            {
                *stage = Stage::Granted
            }
            (Step::TakeGrant, Some((left, Stage::Granted))) => {
                state.lease =
                    if self.is(Break::CountedFromGrant) { [LEASE_TICKS; 2] } else { *left }
            }
            (Step::Commit, _) => {
                let waits = state.leaders[last].waits > 0;
                (state.is_named, state.is_behind) = (waits, !waits);
                state.leaders[last].may_grant = waits;
            }
            (Step::Elect { has_tail }, _) => {
                let is_named =
                    if has_tail { state.leaders[last].waits > 0 } else { state.is_named };
                let waits = is_named && !self.is(Break::NewLeaderForgetsHolder);
                let waits = if waits { self.honoured_ticks() } else { 0 };
                state.leaders.push(Leader { waits, may_grant: false });
            }
            _ => {}
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("a holder that may read is not behind", |model, state| {
                !(model.may_read(state) && state.is_behind)
            }),
            Property::<Self>::sometimes("it reads under the last leader", |model, state| {
                model.may_read(state) && state.leaders.len() == model.leaders
            }),
            Property::<Self>::sometimes("one clock alone would be wrong", |_, state| {
                state.is_behind && state.lease != [0, 0]
            }),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    use Break::*;
    let breaks = [
        CountedFromGrant,
        HolderDroppedEarly,
        NewLeaderForgetsHolder,
        GrantBeforeNamingCommits,
        GrantWithoutMajority,
        NoSecondClock,
        BothMachinesFreeze,
    ];
    let family = |(frozen, who, breaks): (usize, &str, &[Break])| {
        let name = format!("leases: 3 leaders, the {who} freezes");
        Check::family(&name, Size::Quick, breaks, |broken| Leases { leaders: 3, frozen, broken })
    };
    [(0, "holder", &breaks[..]), (1, "neighbour", &[])].into_iter().flat_map(family).collect()
}
