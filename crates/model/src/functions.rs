//! Changes of the functions under the lock on every shard, among calls and changes of leader.
//!
//! Two changes run side by side, each with locks of its own. A shard is one log, of which a new
//! leader keeps at least the committed part. The calls are on different keys, so only a change can
//! keep them off the fast path, and a new leader replays each one that has completed.

use stateright::{Model, Property};

use crate::check::{Check, Checkable, Size};

const SHARDS: usize = 2;
const CHANGES: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    CallRunsInLockedShard,
    FastBehindRelease,
    LockBeforeReplay,
    /// Each change is decided in another shard.
    DecidedAnywhere,
    /// The deciding shard, like the others, switches only when it is released.
    DecisionDoesNotSwitch,
    /// A release switches to its edition even if the shard has a later one.
    ReleaseSwitchesBack,
}

struct Functions {
    calls: usize,
    elections: u8,
    broken: Option<Break>,
}

/// An edition's number, and the change that has made it.
type Edition = (u8, usize);

#[derive(Clone, Copy, Hash, PartialEq)]
enum Entry {
    Lock(usize),
    /// With the edition, if the change has won.
    Decision(usize, Option<Edition>),
    Release(usize, Option<Edition>),
    Call(usize, Edition),
}

#[derive(Clone, Default, Hash, PartialEq)]
struct Shard {
    log: Vec<Entry>,
    committed: usize,
}

#[derive(Clone, Hash, PartialEq)]
struct Call {
    shard: usize,
    /// The latest number that any caller had been shown when it began.
    floor: u8,
    reply: Option<Edition>,
}

#[derive(Clone, Default, Hash, PartialEq)]
struct State {
    shards: [Shard; SHARDS],
    /// The number that each change has read.
    read: [Option<u8>; CHANGES],
    calls: Vec<Call>,
    elections: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Read {
        change: usize,
        shard: usize,
    },
    Lock {
        change: usize,
        shard: usize,
    },
    Decide(usize),
    Release {
        change: usize,
        shard: usize,
    },
    Call {
        shard: usize,
    },
    /// It is a replay if the call has its reply.
    Run(usize),
    Commit(usize),
    Elect {
        shard: usize,
        kept: usize,
    },
}

impl Shard {
    fn has_released(&self, change: usize) -> bool {
        self.log.iter().any(|it| matches!(*it, Entry::Release(of, _) if of == change))
    }

    fn is_locked(&self) -> bool {
        (0..CHANGES).any(|it| self.log.contains(&Entry::Lock(it)) && !self.has_released(it))
    }

    fn run_of(&self, call: usize) -> Option<Edition> {
        self.log.iter().find_map(|it| match *it {
            Entry::Call(of, edition) if of == call => Some(edition),
            _ => None,
        })
    }
}

fn decision_in(log: &[Entry], change: usize) -> Option<Option<Edition>> {
    log.iter().find_map(|it| match *it {
        Entry::Decision(of, edition) if of == change => Some(edition),
        _ => None,
    })
}

impl Functions {
    fn breaks(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    fn home(&self, change: usize) -> usize {
        if self.breaks(Break::DecidedAnywhere) { change } else { 0 }
    }

    fn edition(&self, shard: &Shard) -> Edition {
        shard.log.iter().fold((0, 0), |edition, entry| match *entry {
            Entry::Decision(_, Some(next)) if !self.breaks(Break::DecisionDoesNotSwitch) => next,
            Entry::Release(_, Some(next))
                if next.0 > edition.0 || self.breaks(Break::ReleaseSwitchesBack) =>
            {
                next
            }
            _ => edition,
        })
    }

    /// The change's decision, once that is committed.
    fn outcome(&self, state: &State, change: usize) -> Option<Option<Edition>> {
        let home = &state.shards[self.home(change)];
        decision_in(&home.log[..home.committed], change)
    }

    fn has_backlog(state: &State, shard: usize) -> bool {
        let is_lost = |(at, call): (usize, &Call)| {
            call.shard == shard && call.reply.is_some() && state.shards[shard].run_of(at).is_none()
        };
        state.calls.iter().enumerate().any(is_lost)
    }

    fn steps_of_change(&self, state: &State, change: usize, steps: &mut Vec<Step>) {
        let is_granted = |it: &Shard| it.log[..it.committed].contains(&Entry::Lock(change));
        if state.shards.iter().all(is_granted)
            && decision_in(&state.shards[self.home(change)].log, change).is_none()
        {
            steps.push(Step::Decide(change));
        }
        for (shard, own) in state.shards.iter().enumerate() {
            if state.read[change].is_none() {
                steps.extend((!own.is_locked()).then_some(Step::Read { change, shard }));
            } else if !own.log.contains(&Entry::Lock(change)) {
                let may_lock =
                    !Functions::has_backlog(state, shard) || self.breaks(Break::LockBeforeReplay);
                steps.extend(may_lock.then_some(Step::Lock { change, shard }));
            } else if self.outcome(state, change).is_some() && !own.has_released(change) {
                steps.push(Step::Release { change, shard });
            }
        }
    }

    fn run(&self, state: &mut State, at: usize) {
        let shard = &mut state.shards[state.calls[at].shard];
        let edition = self.edition(shard);
        let is_release = |it: &Entry| matches!(it, Entry::Release(..));
        let is_fast = !shard.is_locked()
            && (!shard.log[shard.committed..].iter().any(is_release)
                || self.breaks(Break::FastBehindRelease));
        shard.log.push(Entry::Call(at, edition));
        state.calls[at].reply = state.calls[at].reply.or(is_fast.then_some(edition));
    }
}

impl Checkable for Functions {}

impl Model for Functions {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        (0..CHANGES).for_each(|change| self.steps_of_change(state, change, steps));
        for (shard, own) in state.shards.iter().enumerate() {
            steps.extend((state.calls.len() < self.calls).then_some(Step::Call { shard }));
            steps.extend((own.committed < own.log.len()).then_some(Step::Commit(shard)));
            if state.elections < self.elections {
                steps
                    .extend((own.committed..own.log.len()).map(|kept| Step::Elect { shard, kept }));
            }
        }
        for (at, call) in state.calls.iter().enumerate() {
            let shard = &state.shards[call.shard];
            let may_run = !shard.is_locked() || self.breaks(Break::CallRunsInLockedShard);
            steps.extend((may_run && shard.run_of(at).is_none()).then_some(Step::Run(at)));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Read { change, shard } => {
                state.read[change] = Some(self.edition(&state.shards[shard]).0)
            }
            Step::Lock { change, shard } => state.shards[shard].log.push(Entry::Lock(change)),
            Step::Decide(change) => {
                let (home, read) = (&mut state.shards[self.home(change)], state.read[change]?);
                let won = (self.edition(home).0 == read).then_some((read + 1, change));
                home.log.push(Entry::Decision(change, won));
            }
            Step::Release { change, shard } => {
                let outcome = self.outcome(&state, change)?;
                state.shards[shard].log.push(Entry::Release(change, outcome));
            }
            Step::Call { shard } => {
                let changed = (0..CHANGES).filter_map(|it| self.outcome(&state, it).flatten());
                let shown = state.calls.iter().filter_map(|call| call.reply).chain(changed);
                let floor = shown.map(|(number, _)| number).max().unwrap_or(0);
                state.calls.push(Call { shard, floor, reply: None });
            }
            Step::Run(at) => self.run(&mut state, at),
            Step::Commit(shard) => {
                let shard = &mut state.shards[shard];
                if let Entry::Call(at, edition) = shard.log[shard.committed] {
                    state.calls[at].reply.get_or_insert(edition);
                }
                shard.committed += 1;
            }
            Step::Elect { shard, kept } => {
                state.shards[shard].log.truncate(kept);
                state.elections += 1;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no call runs old code after the new", |_, state| {
                state.calls.iter().all(|call| call.reply.is_none_or(|it| it.0 >= call.floor))
            }),
            // A leader replays nothing in a locked shard.
            Property::<Self>::always("a completed call keeps its code", |_, state| {
                state.calls.iter().enumerate().all(|(at, call)| {
                    let shard = &state.shards[call.shard];
                    call.reply.is_none()
                        || shard.run_of(at).map_or(!shard.is_locked(), |it| Some(it) == call.reply)
                })
            }),
            Property::<Self>::always(
                "no change undoes one that it has not read",
                |model, state| {
                    let numbers =
                        [0, 1].map(|it| model.outcome(state, it).flatten().map(|it| it.0));
                    numbers[0].is_none() || numbers[0] != numbers[1]
                },
            ),
            Property::<Self>::sometimes("a call runs the second edition", |_, state| {
                state.calls.iter().any(|call| call.reply.is_some_and(|it| it.0 == 2))
            }),
            Property::<Self>::sometimes("a change loses to the other", |model, state| {
                model.outcome(state, 0) == Some(None)
            }),
            Property::<Self>::sometimes("a call awaits its replay", |_, state| {
                Functions::has_backlog(state, 0)
            }),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    let breaks = [
        Break::CallRunsInLockedShard,
        Break::FastBehindRelease,
        Break::LockBeforeReplay,
        Break::DecidedAnywhere,
        Break::DecisionDoesNotSwitch,
        Break::ReleaseSwitchesBack,
    ];
    let model = |calls, elections| move |broken| Functions { calls, elections, broken };
    let mut checks =
        Check::family("functions: 1 call, 1 election", Size::Quick, &breaks, model(1, 1));
    checks.extend(Check::family("functions: 2 calls, 2 elections", Size::Large, &[], model(2, 2)));
    checks
}
