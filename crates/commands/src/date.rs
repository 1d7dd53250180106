//! The leader's date, as a request goes by it.
//!
//! Keys expire by that date, and not by the time in the request. A replay has another date, which
//! is never later than the one by which a fast write ran. So whatever the date changes in an
//! outcome is noted here, and such a request completes by the ordered path only.

use std::cell::Cell;

/// The date of one run of a command.
pub struct Date {
    pub now_ms: u64,
    has_mattered: Cell<bool>,
}

impl Date {
    pub fn new(now_ms: u64) -> Date {
        Date { now_ms, has_mattered: Cell::new(false) }
    }

    /// Whether the outcome might have been another by an earlier date.
    pub fn has_mattered(&self) -> bool {
        self.has_mattered.get()
    }

    /// Whether `at_ms` has come, for a command that was sent at `sent_ms`.
    pub fn has_reached(&self, at_ms: u64, sent_ms: u64) -> bool {
        let has_come_since = sent_ms < at_ms && at_ms <= self.now_ms;
        self.has_mattered.update(|before| before || has_come_since);
        at_ms <= sent_ms || has_come_since
    }
}
