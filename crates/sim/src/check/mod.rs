//! The promises, checked against the clients' record with no knowledge of the protocol.

pub mod flushes;
pub mod leases;
mod ledgers;
mod order;
#[cfg(test)]
mod tests;

use std::fmt;

use crate::history::{History, KeyKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// An acknowledged write stays, with the effect that its reply told of.
    Durable,
    /// One order of all operations explains every reply, and agrees with real time and with
    /// pipelines.
    Serializable,
    Atomic,
    AtMostOnce,
    /// TRYAGAIN means not applied, now or later.
    RefusalIsFinal,
    /// A write takes effect before whatever is sent after its deadline, or never.
    Deadline,
    /// The log, up to the end that a leader tells, has every write that was acknowledged before it
    /// was asked.
    BoundedAge,
    /// No waiter is overtaken, and none gets nil beside an element.
    InTurn,
    ReplicasAgree,
    /// Once a change of users has succeeded, no node that lacks it has a lease.
    Revocation,
    /// A write that could have been acknowledged is replayed with the same reply and effects.
    ReplayAgrees,
    /// Only a disk that has forgotten something is set aside.
    SoundDisksStay,
    /// Once faults stop, all is answered, witnesses and locks are empty, and every region votes.
    Settles,
    /// While a minority stays dead, hung or partly cut off, the other regions are served.
    Progress,
    /// Until the active version is raised, the previous release can read all that is written.
    OldFormsOnly,
    /// No assertion fails, in the protocol or in its dealings with the host.
    NoPanic,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

impl Promise {
    pub fn broken(self, detail: impl Into<String>) -> Violation {
        Violation { promise: self, detail: detail.into() }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.detail)
    }
}

/// The history must end with a read of every key, made when nothing else was under way.
pub fn check(history: &History) -> Result<(), Violation> {
    check_repeats(history)?;
    ledgers::check(history)?;
    flushes::check(history)?;
    let mut leases =
        (0..history.keys.len()).filter(|&key| history.keys[key].kind == KeyKind::Lease);
    leases.try_for_each(|key| leases::check(history, key))
}

fn check_repeats(history: &History) -> Result<(), Violation> {
    for send in &history.sends {
        if let (Some((_, seen)), Some((_, first))) =
            (send.acknowledgement(), history.acknowledged(send.operation))
            && seen != first
        {
            let operation = history.describe(send.operation);
            return Err(Promise::AtMostOnce
                .broken(format!("{operation} was answered {first:?}, and its repeat {seen:?}")));
        }
    }
    Ok(())
}
