//! A leader whose machine is frozen with all its clocks, any number of times, and is not replaced.
//!
//! Requests come through its own gateway, which shares its clock, or through another machine's.
//! All are on one key. The leader's clock stands for both its term's clock and its date. Messages
//! may take any time, but the bound that a timestamp gives is exact here.
//! The own gateway's reads may run at once, and are believed if a prompt answer shows no freeze.

use stateright::{Model, Property};

use crate::check::{Check, Checkable, Size};

const TIMEOUT: u8 = 3;
/// By how much a deadline is brought forward.
const MARGIN: u8 = 1;
const LAST_MOMENT: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    /// Only heartbeats set the leader's clock forward.
    RequestHasNoTimestamp,
    AnswerHasNoTimestamp,
    OwnLeaderRunsAtOnce,
    /// The answer to any probe releases a request, though it may be from before the freeze.
    EarlierProbeReleases,
    /// A read's early value is believed although the clock has been set forward since.
    ReadOutlivesFreeze,
    /// It is believed although the answer to its probe took longer than the margin.
    LateAnswerProvesRead,
}

struct Freezes {
    requests: usize,
    broken: Option<Break>,
}

#[derive(Clone, Copy, Hash, PartialEq)]
enum Stage {
    /// From another machine.
    OnItsWay,
    /// From the leader's own, and its probe has not been answered.
    Held,
    /// The answer is on its way, with this timestamp.
    Probed(u8),
    Released,
    /// By the leader's clock.
    RanAt(u8),
    Refused,
    /// Its early run, at this time on the leader's clock, is believed.
    ReadAt(u8),
}

#[derive(Clone, Hash, PartialEq)]
struct Request {
    /// By the true time.
    sent: u8,
    /// By the leader's clock.
    deadline: u8,
    stage: Stage,
    early: Option<EarlyRun>,
}

/// A read that the leader has run before its probe was answered.
#[derive(Clone, Copy, Hash, PartialEq)]
struct EarlyRun {
    /// By the leader's clock.
    at: u8,
    /// That clock has been set forward since.
    is_spoilt: bool,
    /// A write has run since whose caller had given it up before the read was sent.
    is_overwritten: bool,
}

#[derive(Clone, Default, Hash, PartialEq)]
struct State {
    now: u8,
    leaders_clock: u8,
    has_frozen: bool,
    requests: Vec<Request>,
    /// A request has run after one that was sent beyond its deadline.
    has_overwritten: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick { is_frozen: bool },
    Heartbeat,
    Send { is_own: bool },
    Read,
    AnswerProbe(usize),
    Deliver(usize),
    Run(usize),
}

impl State {
    fn catch_up(&mut self, timestamp: u8) {
        if self.leaders_clock < timestamp {
            self.leaders_clock = timestamp;
            self.requests
                .iter_mut()
                .flat_map(|it| &mut it.early)
                .for_each(|it| it.is_spoilt = true);
        }
    }
}

impl Freezes {
    /// `clock` is the leader's, once it has taken the answer's timestamp.
    fn believes(&self, run: EarlyRun, clock: u8) -> bool {
        match run.is_spoilt {
            true => self.broken == Some(Break::ReadOutlivesFreeze),
            false => clock <= run.at + MARGIN || self.broken == Some(Break::LateAnswerProvesRead),
        }
    }

    fn deliver(&self, state: &mut State, at: usize) {
        let (timestamp, missing) = match state.requests[at].stage {
            Stage::Probed(timestamp) => (timestamp, Break::AnswerHasNoTimestamp),
            _ => (state.requests[at].sent, Break::RequestHasNoTimestamp),
        };
        if self.broken != Some(missing) {
            state.catch_up(timestamp);
        }
        state.requests[at].stage = match state.requests[at].early.take() {
            Some(run) if self.believes(run, state.leaders_clock) => {
                state.has_overwritten |= run.is_overwritten;
                Stage::ReadAt(run.at)
            }
            _ => Stage::Released,
        };
        if self.broken == Some(Break::EarlierProbeReleases) {
            let held = state.requests.iter_mut().filter(|it| it.stage == Stage::Held);
            held.for_each(|it| it.stage = Stage::Released);
        }
    }
}

impl Checkable for Freezes {}

impl Model for Freezes {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.now < LAST_MOMENT {
            steps.extend([false, true].map(|is_frozen| Step::Tick { is_frozen }));
        }
        if state.requests.len() < self.requests {
            steps.extend([false, true].map(|is_own| Step::Send { is_own }));
            steps.push(Step::Read);
        }
        steps.extend((state.leaders_clock < state.now).then_some(Step::Heartbeat));
        for (at, request) in state.requests.iter().enumerate() {
            match request.stage {
                Stage::Held => steps.push(Step::AnswerProbe(at)),
                Stage::OnItsWay | Stage::Probed(_) => steps.push(Step::Deliver(at)),
                Stage::Released => steps.push(Step::Run(at)),
                Stage::RanAt(_) | Stage::Refused | Stage::ReadAt(_) => {}
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Tick { is_frozen } => {
                state.now += 1;
                state.leaders_clock += u8::from(!is_frozen);
                state.has_frozen |= is_frozen;
            }
            Step::Heartbeat => state.catch_up(state.now),
            Step::Send { is_own } => {
                // Another machine may have counted on from a reading of before the freeze.
                let (since, stage) = match is_own {
                    false => (state.now, Stage::OnItsWay),
                    true if self.broken == Some(Break::OwnLeaderRunsAtOnce) => {
                        (state.leaders_clock, Stage::Released)
                    }
                    true => (state.leaders_clock, Stage::Held),
                };
                let (sent, deadline) = (state.now, since + TIMEOUT - MARGIN);
                state.requests.push(Request { sent, deadline, stage, early: None });
            }
            Step::Read => {
                let (sent, at) = (state.now, state.leaders_clock);
                let early = Some(EarlyRun { at, is_spoilt: false, is_overwritten: false });
                let deadline = at + TIMEOUT - MARGIN;
                state.requests.push(Request { sent, deadline, stage: Stage::Held, early });
            }
            Step::AnswerProbe(at) => state.requests[at].stage = Stage::Probed(state.now),
            Step::Deliver(at) => self.deliver(&mut state, at),
            Step::Run(at) if state.requests[at].deadline <= state.leaders_clock => {
                state.requests[at].stage = Stage::Refused
            }
            Step::Run(at) => {
                let given_up = state.requests[at].sent + TIMEOUT;
                // Only an early read may use up the margin.
                let is_later = |it: &Request| match it.stage {
                    Stage::RanAt(_) => it.sent >= given_up - MARGIN,
                    Stage::ReadAt(_) => it.sent >= given_up,
                    _ => false,
                };
                state.has_overwritten |= state.requests.iter().any(is_later);
                let later = state.requests.iter_mut().filter(|it| it.sent >= given_up);
                later.flat_map(|it| &mut it.early).for_each(|it| it.is_overwritten = true);
                state.requests[at].stage = Stage::RanAt(state.leaders_clock);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no overdue write overwrites a later one", |_, state| {
                !state.has_overwritten
            }),
            // So it finds no key that had expired by then, and no time to live of its ends early.
            Property::<Self>::always("no request runs by a time before it was sent", |_, state| {
                let is_early = |it: &Request| matches!(it.stage, Stage::RanAt(at) if at < it.sent);
                !state.requests.iter().any(is_early)
            }),
            Property::<Self>::always("no early read is out by more than the margin", |_, state| {
                let is_early =
                    |it: &Request| matches!(it.stage, Stage::ReadAt(at) if at + MARGIN < it.sent);
                !state.requests.iter().any(is_early)
            }),
            Property::<Self>::sometimes("a request runs after a freeze", |_, state| {
                let ran_last = |it: &Request| it.stage == Stage::RanAt(LAST_MOMENT);
                state.has_frozen && state.requests.iter().any(ran_last)
            }),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    let breaks = [
        Break::RequestHasNoTimestamp,
        Break::AnswerHasNoTimestamp,
        Break::OwnLeaderRunsAtOnce,
        Break::EarlierProbeReleases,
        Break::ReadOutlivesFreeze,
        Break::LateAnswerProvesRead,
    ];
    Check::family("freezes: 3 requests", Size::Quick, &breaks, |broken| Freezes {
        requests: 3,
        broken,
    })
}
