//! Judges a history against the promises in `PROMISES.md`. Nothing here touches a cluster.

mod coverage;
mod effects;
mod order;
mod service;
mod store;
#[cfg(test)]
mod tests;

use std::fmt;
use std::time::Duration;

pub use coverage::Coverage;

use super::history::{Group, History};

/// How long the search for one group's order may take. It usually takes a millisecond.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(20);
const FAILED_SEARCHES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    Durable,
    Linearizable,
    ReplicasAgree,
    AtMostOnce,
    NeedsMajority,
    PipelineOrder,
    Deadline,
    HonestErrors,
    Atomic,
    Watch,
    Progress,
    StaysUp,
    Feed,
    Functions,
    Caches,
    /// A cache is told of its own connection's write before the reply.
    OwnWrites,
    Messages,
    Streams,
    /// Not the store's promise but the check's: what it could not judge, it does not pass.
    Conclusive,
}

#[derive(Debug)]
pub struct Violation {
    pub promise: Promise,
    pub group: Option<String>,
    pub what: String,
}

impl Violation {
    pub fn new(promise: Promise, what: impl Into<String>) -> Violation {
        Violation { promise, group: None, what: what.into() }
    }

    fn in_group(promise: Promise, group: &Group, what: impl Into<String>) -> Violation {
        Violation { group: Some(group.keys.group.clone()), ..Violation::new(promise, what) }
    }
}

impl std::error::Error for Violation {}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.group {
            Some(group) => write!(f, "{:?}, in group {group}: {}", self.promise, self.what),
            None => write!(f, "{:?}: {}", self.promise, self.what),
        }
    }
}

/// Empty if every promise held, and otherwise not necessarily complete.
pub fn judge(history: &History) -> Vec<Violation> {
    let direct =
        |group| effects::check(group).into_iter().chain(service::check(group, &history.timeline));
    let violations: Vec<Violation> =
        history.groups.iter().flat_map(direct).chain(service::check_outages(history)).collect();
    // Showing that there is no order can take far longer than finding one.
    if !violations.is_empty() {
        return violations;
    }
    history
        .groups
        .iter()
        .filter_map(|group| order::check(group, SEARCH_TIMEOUT))
        .take(FAILED_SEARCHES)
        .collect()
}
