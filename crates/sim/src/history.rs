//! What clients asked for and what they were told. The promises are checked against this alone.
//!
//! Every write stores its own number, so a value says who wrote it. Most keys are *ledgers*, which
//! are only appended to: a ledger's last value is then the order of all its writes, and no search
//! is needed. *Leases* are overwritten, deleted and expired.

use std::fmt;
use std::ops::RangeInclusive;

use onetrip_protocol::transaction::Link;

/// A position in [`History::operations`], and the value that the operation writes.
pub type OpId = usize;
/// A position in [`History::keys`].
pub type KeyId = usize;
/// Orders all sends and answers as they really happened, whatever any machine's clock said.
pub type Moment = u64;

#[derive(Clone, Debug)]
pub struct KeySpec {
    pub name: String,
    pub kind: KeyKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyKind {
    /// A ledger kept in a string.
    Text,
    /// A ledger kept in a hash, with a field for each position.
    Hash,
    Lease,
    /// The ledger of the changes of functions, which is no key. A function returns it, as of the
    /// change that loaded its code.
    Functions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Read,
    Length,
    Append,
    /// Appends only to an empty ledger.
    Create,
    /// Replaces a lease, which then lasts until that time, or for ever.
    Swap {
        until_ms: Option<u64>,
    },
    /// Deletes a lease.
    Take,
    /// Deletes a lease without learning who held it, as a flush does.
    Clear,
}

impl Action {
    pub fn writes(self) -> bool {
        !matches!(self, Action::Read | Action::Length)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    pub key: KeyId,
    pub action: Action,
}

/// What one step found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Seen {
    Ledger(Vec<OpId>),
    /// A ledger's length. The step wrote nothing.
    Length(usize),
    /// That a ledger has entries. The step wrote nothing.
    NotEmpty,
    AppendedAt(usize),
    /// Who had written a lease, before the step.
    Holder(Option<OpId>),
    Cleared,
}

/// The condition of an EXEC, whose first step is on the watched key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Watched {
    /// When WATCH was sent.
    pub since: Moment,
    /// What a read found after WATCH was answered.
    pub length: usize,
}

/// Steps on distinct keys that must happen all at once, or not at all.
#[derive(Clone, Debug)]
pub struct Operation {
    pub steps: Vec<Step>,
    pub watched: Option<Watched>,
    /// Positions in [`History::sends`]. Only an operation with a ONCE token has several.
    pub sends: Vec<usize>,
}

#[derive(Clone, Debug)]
pub struct Send {
    pub operation: OpId,
    /// Names a connection. Its sends on one tag must take effect in order.
    pub stream: u64,
    /// How it is tied to the send before it, if it is part of a chain.
    pub link: Option<Link>,
    pub at: Moment,
    /// From the true time of the send until its deadline, in microseconds. That is never, unless
    /// monotonic clocks run at the right speed.
    pub valid_us: RangeInclusive<u64>,
    pub answer: Option<Answer>,
}

#[derive(Clone, Debug)]
pub struct Answer {
    pub at: Moment,
    /// No clock showed a time outside this while the operation was under way.
    pub clocks_ms: RangeInclusive<u64>,
    /// No two clocks were further apart than this.
    pub clock_spread_ms: u64,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// By step. Empty if a watched key had changed.
    Done(Vec<Seen>),
    TryAgain,
    Unknown,
}

#[derive(Debug, Default)]
pub struct History {
    pub keys: Vec<KeySpec>,
    pub operations: Vec<Operation>,
    /// In the order sent.
    pub sends: Vec<Send>,
    now: Moment,
}

impl History {
    pub fn add_operation(&mut self, steps: Vec<Step>, watched: Option<Watched>) -> OpId {
        self.operations.push(Operation { steps, watched, sends: Vec::new() });
        self.operations.len() - 1
    }

    pub fn next_moment(&mut self) -> Moment {
        self.now += 1;
        self.now
    }

    pub fn record_send(
        &mut self,
        operation: OpId,
        stream: u64,
        valid_us: RangeInclusive<u64>,
    ) -> usize {
        let at = self.next_moment();
        self.operations[operation].sends.push(self.sends.len());
        self.sends.push(Send { operation, stream, link: None, at, valid_us, answer: None });
        self.sends.len() - 1
    }

    pub fn record_answer(
        &mut self,
        send: usize,
        outcome: Outcome,
        clocks_ms: RangeInclusive<u64>,
        clock_spread_ms: u64,
    ) {
        let answer = Answer { at: self.next_moment(), clocks_ms, clock_spread_ms, outcome };
        assert!(self.sends[send].answer.replace(answer).is_none(), "one send was answered twice");
    }

    pub fn sends_of(&self, operation: OpId) -> impl Iterator<Item = &Send> {
        self.operations[operation].sends.iter().map(|&send| &self.sends[send])
    }

    /// When it could first have taken effect: never, if every send was told to try again.
    pub fn began(&self, operation: OpId) -> Option<Moment> {
        self.sends_of(operation).find(|send| !send.was_refused()).map(|send| send.at)
    }

    /// If it writes: the last moment before the first send that came after all its deadlines.
    pub fn deadline(&self, operation: OpId) -> Option<Moment> {
        let writes = self.operations[operation].steps.iter().any(|step| step.action.writes());
        let sends = self.sends_of(operation).filter(|send| writes && !send.was_refused());
        let deadline_us = sends.map(|send| *send.valid_us.end()).max()?;
        let next = self.sends.partition_point(|send| *send.valid_us.start() <= deadline_us);
        Some(self.sends.get(next)?.at - 1)
    }

    /// Its first acknowledgement, and what that said.
    pub fn acknowledged(&self, operation: OpId) -> Option<(&Answer, &[Seen])> {
        self.sends_of(operation)
            .filter_map(Send::acknowledgement)
            .min_by_key(|(answer, _)| answer.at)
    }

    /// Whether some flush has no known outcome, and so may yet take effect.
    pub fn has_open_flush(&self) -> bool {
        (0..self.operations.len()).any(|operation| {
            self.operations[operation].steps.iter().any(|step| step.action == Action::Clear)
                && self.began(operation).is_some()
                && self.acknowledged(operation).is_none()
        })
    }

    pub fn describe(&self, operation: OpId) -> impl fmt::Display {
        fmt::from_fn(move |f| {
            write!(f, "#{operation}")?;
            let mut steps = self.operations[operation].steps.iter();
            steps.try_for_each(|step| write!(f, " {:?}({})", step.action, self.keys[step.key].name))
        })
    }
}

impl Send {
    pub fn was_refused(&self) -> bool {
        matches!(self.answer, Some(Answer { outcome: Outcome::TryAgain, .. }))
    }

    pub fn acknowledgement(&self) -> Option<(&Answer, &[Seen])> {
        match &self.answer {
            Some(answer @ Answer { outcome: Outcome::Done(seen), .. }) => Some((answer, seen)),
            _ => None,
        }
    }
}
