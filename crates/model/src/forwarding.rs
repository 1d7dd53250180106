//! A gateway forwards writes to its region's owner, and may take any of them back into its own
//! session.
//!
//! So one write can have several *copies* under way, each an ordinary request of some session. The
//! owner may be paused for any time, and then send its copies. The leader tells copies apart from
//! new writes by their origin, and runs a write only after the one that its connection pipelined
//! before it.
//!
//! The shard is reduced to what [`crate::shard`] proves of it. A copy completes fast only if no
//! other session has an uncommitted entry on its key. A new leader keeps a prefix of the log, and
//! then replays every copy that completed, perhaps with others, in any order that keeps each
//! session's order on each key.

use smallvec::SmallVec;
use stateright::{Model, Property};

use crate::check::{Check, Checkable, Size};

/// The key of each write, in the order in which the gateway numbers them. All are of one
/// connection.
const KEYS: [u8; 3] = [0, 0, 1];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Break {
    OriginNotRemembered,
    OriginOrderIgnored,
    /// A write counts as run because a watermark has passed it, though it may have been refused.
    WatermarkSatisfiesFollows,
    WatermarkBeforeBarrier,
    /// The owner's refusal is passed on although the write has been taken back.
    LateRefusalIsFinal,
}

struct Forwarding {
    most_copies: usize,
    most_failovers: u8,
    broken: Option<Break>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Session {
    Owner,
    Own,
}

/// What the gateway knows of a write.
#[derive(Clone, Copy, Hash, PartialEq)]
enum Status {
    Pending,
    Acknowledged,
    Refused,
}

#[derive(Clone, Copy, Hash, PartialEq)]
struct Copy {
    write: u8,
    session: Session,
    follows: Option<u8>,
    /// The gateway was finished with every write below this when it made the copy.
    watermark: u8,
    /// Its session has completed it, or never took it.
    has_ended: bool,
    /// A new leader has found it in the witnesses, and has yet to replay it.
    in_backlog: bool,
    completed_fast: bool,
}

#[derive(Clone, Copy, Hash, PartialEq)]
struct Entry {
    copy: u8,
    ran: bool,
    watermark: u8,
}

#[derive(Clone, Default, Hash, PartialEq)]
struct State {
    writes: SmallVec<[Status; 3]>,
    copies: SmallVec<[Copy; 6]>,
    log: SmallVec<[Entry; 6]>,
    committed: usize,
    is_replaying: bool,
    failovers: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Submit(Session),
    TakeBack { write: u8 },
    Refuse { copy: u8 },
    Log { copy: u8 },
    Commit,
    Complete { copy: u8 },
    FailOver { kept: usize },
    Barrier,
}

impl State {
    fn key(&self, copy: u8) -> u8 {
        KEYS[usize::from(self.copies[usize::from(copy)].write)]
    }

    fn numbered(&self) -> impl Iterator<Item = (u8, &Copy)> {
        (0..).zip(&self.copies)
    }

    fn position(&self, copy: u8) -> Option<usize> {
        self.log.iter().position(|entry| entry.copy == copy)
    }

    /// The writes that have taken effect, in order.
    fn run(&self) -> impl Iterator<Item = u8> {
        self.log
            .iter()
            .filter(|entry| entry.ran)
            .map(|entry| self.copies[usize::from(entry.copy)].write)
    }

    fn watermark(&self) -> u8 {
        self.log.iter().map(|entry| entry.watermark).max().unwrap_or(0)
    }

    /// The copies before `copy` in its session and on its key, that the session has yet to
    /// complete.
    fn followed_by(&self, copy: u8) -> impl Iterator<Item = u8> {
        let session = self.copies[usize::from(copy)].session;
        self.numbered().take(copy.into()).filter_map(move |(earlier, it)| {
            let is_open = !it.has_ended || it.in_backlog;
            (is_open && it.session == session && self.key(earlier) == self.key(copy))
                .then_some(earlier)
        })
    }

    fn may_complete_fast(&self, copy: u8, position: usize) -> bool {
        let session = self.copies[usize::from(copy)].session;
        let conflicts = |entry: &Entry| {
            self.key(entry.copy) == self.key(copy)
                && self.copies[usize::from(entry.copy)].session != session
        };
        self.log[position].ran
            && !self.is_replaying
            && !self.log[self.committed..position].iter().any(conflicts)
            && self.followed_by(copy).next().is_none()
    }

    fn send(&mut self, write: u8, session: Session) {
        let pending =
            || (0..write).filter(|&earlier| self.writes[usize::from(earlier)] == Status::Pending);
        let follows =
            pending().rfind(|&earlier| KEYS[usize::from(earlier)] == KEYS[usize::from(write)]);
        let watermark = pending().next().unwrap_or(write);
        self.copies.push(Copy {
            write,
            session,
            follows,
            watermark,
            has_ended: false,
            in_backlog: false,
            completed_fast: false,
        });
    }
}

impl Forwarding {
    fn is(&self, rule: Break) -> bool {
        self.broken == Some(rule)
    }

    fn entry_for(&self, state: &State, number: u8) -> Entry {
        let copy = state.copies[usize::from(number)];
        // Replies below the watermark are dropped, so the log no longer shows whether those writes
        // ran.
        let has_reply = |write| write >= state.watermark() && state.run().any(|ran| ran == write);
        let is_new = copy.write >= state.watermark() && !has_reply(copy.write);
        let is_in_order = copy.follows.is_none_or(|earlier| {
            has_reply(earlier)
                || earlier < state.watermark() && self.is(Break::WatermarkSatisfiesFollows)
        });
        let ran = (is_new || self.is(Break::OriginNotRemembered))
            && (is_in_order || self.is(Break::OriginOrderIgnored));
        let may_advance = ran && (!state.is_replaying || self.is(Break::WatermarkBeforeBarrier));
        Entry { copy: number, ran, watermark: if may_advance { copy.watermark } else { 0 } }
    }
}

impl Checkable for Forwarding {}

impl Model for Forwarding {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.copies.len() < self.most_copies {
            if state.writes.len() < KEYS.len() {
                steps.extend([Session::Owner, Session::Own].map(Step::Submit));
            }
            let pending =
                (0..).zip(&state.writes).filter(|(_, status)| **status == Status::Pending);
            steps.extend(pending.map(|(write, _)| Step::TakeBack { write }));
        }
        for (copy, it) in state.numbered().filter(|(_, it)| !it.has_ended || it.in_backlog) {
            let is_behind_backlog = !it.in_backlog
                && state
                    .numbered()
                    .any(|(other, it)| it.in_backlog && state.key(other) == state.key(copy));
            match state.position(copy) {
                Some(at) if at < state.committed || state.may_complete_fast(copy, at) => {
                    steps.push(Step::Complete { copy });
                }
                Some(_) => {}
                None if is_behind_backlog => {}
                None => {
                    if state.followed_by(copy).all(|earlier| state.position(earlier).is_some()) {
                        steps.push(Step::Log { copy });
                    }
                    if it.session == Session::Owner && !it.in_backlog {
                        steps.push(Step::Refuse { copy });
                    }
                }
            }
        }
        if state.is_replaying && !state.copies.iter().any(|copy| copy.in_backlog) {
            steps.push(Step::Barrier);
        }
        if !state.is_replaying && state.committed < state.log.len() {
            steps.push(Step::Commit);
        }
        if state.failovers < self.most_failovers {
            steps.extend((state.committed..=state.log.len()).map(|kept| Step::FailOver { kept }));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Submit(session) => {
                state.writes.push(Status::Pending);
                state.send(state.writes.len() as u8 - 1, session);
            }
            Step::TakeBack { write } => state.send(write, Session::Own),
            Step::Refuse { copy } => {
                let it = &mut state.copies[usize::from(copy)];
                it.has_ended = true;
                let write = it.write;
                let is_only_copy = state.copies.iter().filter(|it| it.write == write).count() == 1;
                let status = &mut state.writes[usize::from(write)];
                if *status == Status::Pending
                    && (is_only_copy || self.is(Break::LateRefusalIsFinal))
                {
                    *status = Status::Refused;
                }
            }
            Step::Log { copy } => {
                state.log.push(self.entry_for(before, copy));
                state.copies[usize::from(copy)].in_backlog = false;
            }
            Step::Commit => state.committed += 1,
            Step::Complete { copy } => {
                let (position, it) = (before.position(copy)?, &mut state.copies[usize::from(copy)]);
                (it.has_ended, it.completed_fast) = (true, position >= before.committed);
                // A copy that did not run is answered with the reply of the one that did, if any.
                let ran_first = before.log[..=position].iter().any(|entry| {
                    entry.ran && before.copies[usize::from(entry.copy)].write == it.write
                });
                let status = &mut state.writes[usize::from(it.write)];
                if ran_first && *status == Status::Pending {
                    *status = Status::Acknowledged;
                }
            }
            Step::FailOver { kept } => {
                for entry in state.log.drain(kept..) {
                    let copy = &mut state.copies[usize::from(entry.copy)];
                    copy.in_backlog = copy.completed_fast;
                }
                (state.is_replaying, state.failovers) = (true, state.failovers + 1);
            }
            Step::Barrier => (state.is_replaying, state.committed) = (false, state.log.len()),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn with(state: &State, status: Status) -> impl Iterator<Item = u8> {
            (0..).zip(&state.writes).filter_map(move |(write, it)| (*it == status).then_some(write))
        }
        vec![
            Property::<Self>::always("a key's writes run once, and in order", |_, state| {
                let on = |key| state.run().filter(move |&write| KEYS[usize::from(write)] == key);
                KEYS.into_iter().all(|key| on(key).is_sorted_by(|earlier, later| earlier < later))
            }),
            Property::<Self>::always("an acknowledged write is kept", |_, state| {
                state.is_replaying
                    || with(state, Status::Acknowledged)
                        .all(|write| state.run().any(|ran| ran == write))
            }),
            Property::<Self>::always("a refused write never runs", |_, state| {
                with(state, Status::Refused).all(|write| state.run().all(|ran| ran != write))
            }),
            Property::<Self>::sometimes(
                "all are acknowledged, and one had two copies",
                |_, state| {
                    with(state, Status::Acknowledged).count() == KEYS.len()
                        && state.failovers > 0
                        && state.log.iter().any(|entry| !entry.ran)
                },
            ),
        ]
    }
}

pub fn checks() -> Vec<Check> {
    let family = |size, most_copies, most_failovers, breaks: &[Break]| {
        let name =
            format!("forwarding: 3 writes in {most_copies} copies, {most_failovers} failovers");
        Check::family(&name, size, breaks, |broken| Forwarding {
            most_copies,
            most_failovers,
            broken,
        })
    };
    let breaks = [
        Break::OriginNotRemembered,
        Break::OriginOrderIgnored,
        Break::WatermarkSatisfiesFollows,
        Break::WatermarkBeforeBarrier,
        Break::LateRefusalIsFinal,
    ];
    [family(Size::Quick, 4, 1, &breaks), family(Size::Large, 5, 1, &[])]
        .into_iter()
        .flatten()
        .collect()
}
