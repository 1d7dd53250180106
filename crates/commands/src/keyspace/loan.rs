//! What lets a blocking pop's elements be put back into their key, however much later.
//!
//! Had the pop not run, whatever removed the key since would have removed those elements too. So
//! the pop leaves a *loan* in the key's header, and they go back only while that loan is there. It
//! outlasts pushes and pops, even that of the last element. It ends when the key is deleted,
//! flushed, replaced or restored, or expires.

use super::collection::{Kind, Summary};
use super::timer::Timer;
use super::{Header, Value};
use crate::limits;

/// Without a fault, an element is back within a few round trips.
const FRESH_MS: u64 = 2_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Loan {
    /// A hash of the token of the pop that began it. Later pops share it.
    pub id: u64,
    /// The latest pop's time. It names the timer, so that an earlier pop's does not end the loan.
    pub latest_ms: u64,
}

impl Header {
    /// Returns the loan's id.
    pub fn lend(&mut self, pop: u64, now_ms: u64) -> u64 {
        let id = self.loan.map_or(pop, |loan| loan.id);
        self.loan = Some(Loan { id, latest_ms: now_ms });
        id
    }

    /// Whether an element was lent so lately that it may be on its way back.
    pub fn has_fresh_loan(&self, now_ms: u64) -> bool {
        self.loan.is_some_and(|loan| now_ms < loan.latest_ms + FRESH_MS)
    }

    /// Called before the header is stored. An empty key keeps its loan only for a while.
    pub(super) fn settle_loan(&mut self) {
        let Some(Loan { latest_ms, .. }) = self.loan else { return };
        match self.value {
            Value::List(_) | Value::Collection(Summary { kind: Kind::Sorted, .. }) => {}
            Value::Absent => {
                self.timer.get_or_insert(Timer { life_ms: limits::LOAN_MS, id: latest_ms });
            }
            _ => self.loan = None,
        }
    }
}
