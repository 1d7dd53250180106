//! A voter that is reverted with its memory, on a hypervisor that does not tell it.
//!
//! A write may complete with this voter and one that then fails. The third has heard nothing from
//! either, so it has no receipt to object with, and asks for a vote. Its heartbeats and its request
//! arrive in order, each behind its timestamp.
//!
//! The promises assume that the snapshot is a long freeze older than the request's time on its way.
//! So here the request takes no time, while heartbeats may take any. Without that, it fails: a
//! request that has waited for as long as the voter has slept shows no sleep.

use smallvec::SmallVec;
use stateright::{Model, Property};

use crate::check::{Check, Checkable, Size};

const LONG_FREEZE: u8 = 2;
const LAST_MOMENT: u8 = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    LongFrozenNodeGoesOn,
    FreezesDoNotAddUp,
    /// The hypervisor advances the clock, against what the promises assume.
    ClockCountsOn,
    VoteBeforeTimestamp,
}

struct Reverts {
    broken: Option<Break>,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Voter {
    clock: u8,
    /// The sleep that it knows of.
    slept: u8,
    has_write: bool,
    has_restarted: bool,
}

#[derive(Clone, Default, Hash, PartialEq)]
struct State {
    now: u8,
    voter: Voter,
    /// With the true time at which it was taken.
    snapshot: Option<(Voter, u8)>,
    is_acknowledged: bool,
    has_slept: bool,
    /// Each message's timestamp, and whether it asks for a vote.
    on_their_way: SmallVec<[(u8, bool); 8]>,
    /// A trusted vote has elected the third, and whether its voter had the write.
    elected_with_write: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The voter's clock runs, even if its process is paused.
    Tick,
    Snapshot,
    Write,
    Revert,
    Send {
        asks_for_vote: bool,
    },
    Deliver,
}

impl Reverts {
    fn is(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    fn hear(&self, voter: &mut Voter, stamp: u8) {
        let slept = stamp.saturating_sub(voter.clock);
        (voter.clock, voter.slept) = (voter.clock + slept, voter.slept + slept);
        let is_long = voter.slept >= LONG_FREEZE && !self.is(Break::LongFrozenNodeGoesOn);
        voter.has_restarted |= is_long;
        if self.is(Break::FreezesDoNotAddUp) {
            voter.slept = 0;
        }
    }
}

impl Checkable for Reverts {}

impl Model for Reverts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let mut allow = |step, is_allowed: bool| steps.extend(is_allowed.then_some(step));
        let is_before_election = state.elected_with_write.is_none();
        let is_asked = state.on_their_way.iter().any(|&(_, asks_for_vote)| asks_for_vote);
        allow(Step::Tick, state.now < LAST_MOMENT && !is_asked);
        allow(Step::Snapshot, state.snapshot.is_none());
        allow(Step::Write, is_before_election && !state.is_acknowledged);
        let is_old = state.snapshot.is_some_and(|(_, at)| state.now >= at + LONG_FREEZE);
        allow(Step::Revert, is_before_election && !state.has_slept && is_old);
        let has_sent = state.on_their_way.last().is_some_and(|&(stamp, _)| stamp == state.now);
        allow(Step::Send { asks_for_vote: false }, !has_sent);
        allow(Step::Send { asks_for_vote: true }, !is_asked);
        allow(Step::Deliver, is_before_election && !state.on_their_way.is_empty());
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Tick => (state.now, state.voter.clock) = (state.now + 1, state.voter.clock + 1),
            Step::Snapshot => state.snapshot = Some((state.voter, state.now)),
            Step::Write => (state.voter.has_write, state.is_acknowledged) = (true, true),
            Step::Revert => {
                (state.voter, state.has_slept) = (state.snapshot?.0, true);
                if self.is(Break::ClockCountsOn) {
                    state.voter.clock = state.now;
                }
            }
            Step::Send { asks_for_vote } => state.on_their_way.push((state.now, asks_for_vote)),
            Step::Deliver => {
                let (stamp, asks_for_vote) = state.on_their_way.remove(0);
                if !(asks_for_vote && self.is(Break::VoteBeforeTimestamp)) {
                    self.hear(&mut state.voter, stamp);
                }
                if asks_for_vote && !state.voter.has_restarted {
                    state.elected_with_write = Some(state.voter.has_write);
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no majority lacks an acknowledged write", |_, state| {
                !(state.is_acknowledged && state.elected_with_write == Some(false))
            }),
            Property::<Self>::always("a machine that has not slept goes on", |_, state| {
                state.has_slept || !state.voter.has_restarted
            }),
            Property::<Self>::sometimes("a voter that remembers elects", |_, state| {
                state.elected_with_write == Some(true)
            }),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    let breaks = [
        Break::LongFrozenNodeGoesOn,
        Break::FreezesDoNotAddUp,
        Break::ClockCountsOn,
        Break::VoteBeforeTimestamp,
    ];
    Check::family("reverts: 3 regions", Size::Quick, &breaks, |broken| Reverts { broken })
}
