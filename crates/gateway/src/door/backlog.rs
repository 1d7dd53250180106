//! For how long a connection's input has waited, at least.
//!
//! [`crate::arrival`] errs the other way, as a deadline must, and by too much to refuse anything
//! by.

use std::collections::VecDeque;
use std::time::Duration;

use onetrip_driver::Uptime;

/// Input that arrives within this part of the [timeout](super::timeout_of) goes stale together, and
/// its refusals share a packet.
const MARK_PART: u32 = 100;
const MOST_MARKS: usize = 32;

#[derive(Default)]
pub struct Backlog {
    /// So many of the connection's bytes had arrived by that time. Both rise from mark to mark.
    marks: VecDeque<(u64, Uptime)>,
    looked_at: Option<Uptime>,
}

impl Backlog {
    /// Since when the input up to that byte has waited. Earlier input is forgotten.
    pub fn since(&mut self, end_bytes: u64) -> Option<Uptime> {
        while self.marks.pop_front_if(|(end, _)| *end < end_bytes).is_some() {}
        self.marks.front().map(|&(_, at)| at)
    }

    /// Call when input may be left waiting for the node. Only the kernel knows `arrived_bytes`.
    pub fn note(&mut self, now: Uptime, timeout: Duration, arrived_bytes: impl FnOnce() -> u64) {
        if self.looked_at.is_some_and(|at| now < at + timeout / MARK_PART) {
            return;
        }
        self.looked_at = Some(now);
        let end = arrived_bytes();
        if self.marks.len() < MOST_MARKS && self.marks.back().is_none_or(|&(last, _)| last < end) {
            self.marks.push_back((end, now));
        }
    }

    /// Call when none is, or when it waits for the connection's own replies.
    pub fn clear(&mut self) {
        self.marks.clear();
    }
}
