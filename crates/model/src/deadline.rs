//! A write's deadline, through stalled logs and two changes of leader.
//!
//! One write races one read of its key, which begins only after the write's deadline. If the read
//! does not see the write, nobody ever may. And if the write is acknowledged, every leader must
//! keep it. A later write in the read's place would be logged and recorded like a logged read.
//!
//! The clock is the true time, which is the worst case: a real deadline only errs early. Raft is
//! taken for granted, so a new leader inherits any prefix of the log with all that is committed.

use smallvec::SmallVec;
use stateright::{Model, Property};

use crate::check::{Check, Checkable, Size};
use crate::{has, majorities, members};

const DEADLINE: u8 = 2;
const END_OF_TIME: u8 = 3;
const LAST_TERM: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    OverdueWriteRuns,
    ReplayIgnoresCutoff,
    /// A new leader leaves out whatever is overdue by its own clock.
    ReplayGoesByTheTime,
    FastBehindCutoff,
    ReadWithoutCutoff,
    EntryWithoutCutoff,
    BacklogGrows,
}

struct Deadlines {
    regions: usize,
    broken: Option<Break>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Entry {
    Write,
    Refusal,
    Read,
    Cutoff(u8),
    /// Whether the write is among what is left to replay.
    Backlog(bool),
    Barrier,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Read {
    #[default]
    Unsent,
    /// It has missed the write, and is in the log as this entry.
    Logged(usize),
    /// Its caller has been told that the write is not there.
    Missed,
}

#[derive(Clone, Default, Hash, PartialEq)]
struct State {
    time: u8,
    term: u8,
    log: SmallVec<[Entry; 12]>,
    committed: usize,
    /// The witnesses that have a record of the write, and those that have one of the read.
    hold_write: u8,
    hold_read: u8,
    may_be_fast: bool,
    is_acknowledged: bool,
    read: Read,
    /// The present leader has yet to replay the write.
    must_replay: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    RecordWrite(usize),
    RecordRead(usize),
    RunWrite,
    AcknowledgeWrite,
    LogCutoff { until: u8 },
    Commit,
    FastRead,
    LogRead,
    CompleteLoggedRead,
    Elect { inherits: usize, hears: u8 },
    Replay,
    LogBarrier,
}

fn cutoff(log: &[Entry]) -> u8 {
    let until = |entry: &Entry| if let Entry::Cutoff(until) = *entry { Some(until) } else { None };
    log.iter().filter_map(until).max().unwrap_or(0)
}

impl State {
    fn has(&self, entry: Entry) -> bool {
        self.log.contains(&entry)
    }

    fn is_write_new(&self) -> bool {
        !self.has(Entry::Write) && !self.has(Entry::Refusal)
    }
}

impl Deadlines {
    fn is(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    fn everyone(&self) -> u8 {
        (1 << self.regions) - 1
    }

    fn named(&self) -> u8 {
        (1 << (self.regions / 2 + 1)) - 1
    }

    fn append(&self, state: &mut State, entry: Entry) {
        if state.term == 0 && cutoff(&state.log) < state.time && !self.is(Break::EntryWithoutCutoff)
        {
            state.log.push(Entry::Cutoff(state.time));
        }
        state.log.push(entry);
    }

    /// Whether a new leader that has this log, and hears these witnesses, replays the write.
    fn replays(&self, state: &State, hears: u8) -> bool {
        let is_cut_off = cutoff(&state.log) >= DEADLINE && !self.is(Break::ReplayIgnoresCutoff)
            || state.time >= DEADLINE && self.is(Break::ReplayGoesByTheTime);
        let was_left_out = state.has(Entry::Backlog(false)) && !self.is(Break::BacklogGrows);
        self.named() & hears & !state.hold_write == 0
            && state.is_write_new()
            && !(state.has(Entry::Barrier) || is_cut_off || was_left_out)
    }
}

impl Checkable for Deadlines {}

impl Model for Deadlines {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let (is_first_term, is_overdue) = (state.term == 0, state.time >= DEADLINE);
        let all_hold = |holders: u8| self.named() & !holders == 0;
        let mut allow = |step, is_allowed: bool| steps.extend(is_allowed.then_some(step));
        allow(Step::Tick, state.time < END_OF_TIME);
        allow(Step::Commit, state.committed < state.log.len());
        allow(Step::RunWrite, state.is_write_new() && !state.must_replay);
        let is_complete = is_first_term && state.may_be_fast && all_hold(state.hold_write)
            || state.log[..state.committed].contains(&Entry::Write);
        allow(Step::AcknowledgeWrite, is_complete);
        for at in members(self.named()).filter(|_| is_first_term) {
            let read_is_committed = state.log[..state.committed].contains(&Entry::Read);
            allow(Step::RecordWrite(at), !has(state.hold_read, at) || read_is_committed);
            allow(Step::RecordRead(at), is_overdue && !has(state.hold_write, at));
        }
        for until in (state.time..=END_OF_TIME).filter(|_| is_first_term) {
            allow(Step::LogCutoff { until }, until > cutoff(&state.log));
        }

        // A read that sees the write is of no interest.
        let may_miss = is_overdue && !state.has(Entry::Write) && !state.must_replay;
        if may_miss && state.read == Read::Unsent {
            let is_ahead = cutoff(&state.log[..state.committed]) >= state.time;
            allow(Step::FastRead, is_first_term && (is_ahead || self.is(Break::ReadWithoutCutoff)));
            allow(Step::LogRead, true);
        }
        if let Read::Logged(index) = state.read {
            let is_recorded = is_first_term && all_hold(state.hold_read);
            allow(Step::CompleteLoggedRead, index < state.committed || is_recorded);
        }

        allow(Step::Replay, state.must_replay);
        allow(Step::LogBarrier, !is_first_term && !state.must_replay && !state.has(Entry::Barrier));
        for hears in majorities(self.everyone()).filter(|_| state.term < LAST_TERM) {
            for inherits in state.committed..=state.log.len() {
                allow(Step::Elect { inherits, hears }, true);
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Tick => state.time += 1,
            Step::RecordWrite(at) => state.hold_write |= 1 << at,
            Step::RecordRead(at) => state.hold_read |= 1 << at,
            Step::RunWrite if state.time >= DEADLINE && !self.is(Break::OverdueWriteRuns) => {
                self.append(&mut state, Entry::Refusal)
            }
            Step::RunWrite => {
                self.append(&mut state, Entry::Write);
                state.may_be_fast =
                    cutoff(&state.log) < DEADLINE || self.is(Break::FastBehindCutoff);
            }
            Step::AcknowledgeWrite => state.is_acknowledged = true,
            Step::LogCutoff { until } => state.log.push(Entry::Cutoff(until)),
            Step::Commit => state.committed += 1,
            Step::FastRead | Step::CompleteLoggedRead => state.read = Read::Missed,
            Step::LogRead => {
                self.append(&mut state, Entry::Read);
                state.read = Read::Logged(state.log.len() - 1);
            }
            Step::Elect { inherits, hears } => {
                state.log.truncate(inherits);
                if matches!(state.read, Read::Logged(_)) {
                    state.read = Read::Unsent;
                }
                (state.term, state.must_replay) = (state.term + 1, self.replays(&state, hears));
                state.log.push(Entry::Backlog(state.must_replay));
            }
            Step::Replay => {
                state.must_replay = false;
                state.log.push(Entry::Write);
            }
            Step::LogBarrier => state.log.push(Entry::Barrier),
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(
                "a write takes effect by its deadline or never",
                |_, state| !(state.read == Read::Missed && state.has(Entry::Write)),
            ),
            Property::<Self>::always("an acknowledged write is kept, however late", |_, state| {
                !state.is_acknowledged || state.has(Entry::Write) || state.must_replay
            }),
            Property::<Self>::sometimes("a write is replayed after its deadline", |_, state| {
                state.is_acknowledged && state.must_replay && state.time == END_OF_TIME
            }),
            Property::<Self>::sometimes("a read completes with nothing committed", |_, state| {
                state.read == Read::Missed && state.committed == 0
            }),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    let breaks = [
        Break::OverdueWriteRuns,
        Break::ReplayIgnoresCutoff,
        Break::ReplayGoesByTheTime,
        Break::FastBehindCutoff,
        Break::ReadWithoutCutoff,
        Break::EntryWithoutCutoff,
        Break::BacklogGrows,
    ];
    let family = |regions, breaks: &[Break]| {
        let name = format!("deadlines: {regions} regions");
        Check::family(&name, Size::Quick, breaks, |broken| Deadlines { regions, broken })
    };
    [family(3, &breaks), family(5, &[])].into_iter().flatten().collect()
}
