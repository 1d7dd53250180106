//! A write that gives a time to live, from a gateway whose machine may be frozen with its clocks.
//!
//! The write needs two witnesses: the one on that machine, and one whose clock is right. Its leader
//! may die at any moment, and the next one hears from only one of the two. A request may announce
//! its time to live or not, as a script does that builds the name of its command.

use stateright::{Model, Property};

use crate::check::{Check, Checkable, Size};

const LAST_MOMENT: u8 = 4;
/// A time to live may count from so long before its request was sent.
const TOLERANCE: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    OwnWitnessRecordsAtOnce,
    OldRequestIsRecorded,
    UnannouncedSpanIsFast,
    UnannouncedSpanIsReplayed,
}

struct FrozenWitness {
    broken: Option<Break>,
}

#[derive(Clone, Copy, Hash, PartialEq)]
struct Request {
    /// By the true time.
    sent: u8,
    /// By its machine's clock.
    date: u8,
    announces: bool,
    /// Another machine has answered since it began.
    is_released: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Witness {
    Own,
    Other,
}

#[derive(Clone, Default, Hash, PartialEq)]
struct State {
    now: u8,
    own_clock: u8,
    request: Option<Request>,
    /// By [`Witness`].
    is_recorded: [bool; 2],
    /// From when the time to live counts, as the first leader has it.
    run_from: Option<u8>,
    is_complete: bool,
    /// The same for the next leader, once it has recovered. It may have dropped the write.
    recovered: Option<Option<u8>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick { is_frozen: bool },
    Send { announces: bool },
    HearAnswer,
    Record(Witness),
    Run,
    CompleteFast,
    RecoverFrom(Witness),
}

impl FrozenWitness {
    fn is(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    fn may_record(&self, state: &State, request: Request, witness: Witness) -> bool {
        let (clock, is_held) = match witness {
            Witness::Own => (state.own_clock, !request.is_released),
            Witness::Other => (state.now, false),
        };
        let is_old = clock > request.date + TOLERANCE;
        !request.announces
            || (!is_held || self.is(Break::OwnWitnessRecordsAtOnce))
                && (!is_old || self.is(Break::OldRequestIsRecorded))
    }
}

impl Checkable for FrozenWitness {}

impl Model for FrozenWitness {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.recovered.is_some() {
            return;
        }
        if state.now < LAST_MOMENT {
            steps.extend([false, true].map(|is_frozen| Step::Tick { is_frozen }));
        }
        let Some(request) = state.request else {
            return steps.extend([false, true].map(|announces| Step::Send { announces }));
        };
        steps.push(Step::HearAnswer);
        for witness in [Witness::Own, Witness::Other] {
            steps.extend(self.may_record(state, request, witness).then_some(Step::Record(witness)));
            steps.push(Step::RecoverFrom(witness));
        }
        steps.extend(state.run_from.is_none().then_some(Step::Run));
        let is_fast = state.run_from == Some(request.date)
            && (request.announces || self.is(Break::UnannouncedSpanIsFast));
        steps.extend((is_fast && state.is_recorded == [true; 2]).then_some(Step::CompleteFast));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Tick { is_frozen } => {
                state.now += 1;
                state.own_clock += u8::from(!is_frozen);
            }
            Step::Send { announces } => {
                let (sent, date) = (state.now, state.own_clock);
                state.request = Some(Request { sent, date, announces, is_released: false });
            }
            Step::HearAnswer => {
                state.own_clock = state.now;
                state.request.as_mut()?.is_released = true;
            }
            Step::Record(witness) => state.is_recorded[witness as usize] = true,
            Step::Run => {
                state.run_from = Some(state.request?.date.max(state.now.saturating_sub(TOLERANCE)))
            }
            Step::CompleteFast => state.is_complete = true,
            Step::RecoverFrom(witness) => {
                let request = state.request?;
                let is_replayed = state.is_recorded[witness as usize]
                    && (request.announces || self.is(Break::UnannouncedSpanIsReplayed));
                state.recovered = Some(is_replayed.then_some(request.date));
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no time to live ends early", |_, state| {
                let mut starts = state.run_from.into_iter().chain(state.recovered.flatten());
                starts.all(|from| state.request.is_some_and(|it| from + TOLERANCE >= it.sent))
            }),
            Property::<Self>::always("a complete write is replayed as it ran", |_, state| {
                !state.is_complete || state.recovered.is_none_or(|from| from == state.run_from)
            }),
            Property::<Self>::sometimes("a complete write is replayed", |_, state| {
                state.is_complete && state.recovered.is_some()
            }),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    let breaks = [
        Break::OwnWitnessRecordsAtOnce,
        Break::OldRequestIsRecorded,
        Break::UnannouncedSpanIsFast,
        Break::UnannouncedSpanIsReplayed,
    ];
    Check::family("frozen witness", Size::Quick, &breaks, |broken| FrozenWitness { broken })
}
