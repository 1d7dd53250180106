//! Puts each write's [deadline](crate::deadline) in terms of its leader's clock.
//!
//! The leader and the witnesses must agree on a write's deadline for it to take the fast path. So
//! it is set once in each term. It changes within a term only if it has passed while the write is
//! unanswered, and the write then completes by the ordered path alone.

use bytes::Bytes;

use super::{Outbox, ShardClient};
use crate::deadline::{Deadline, NEVER_US, TermTime};
use crate::ids::Now;
use crate::message::{Request, ToReplica};
use crate::remote_clock::RemoteClock;
use crate::sabotage::{Break, broken};

/// Longer than a one-way trip between two regions.
pub const LONGEST_MARGIN_US: u64 = 250_000;

/// By how much a write's deadline is brought forward. A leader's [freeze](crate::node::Timestamp)
/// is made up for only to within a one-way trip, and a shorter one looks just like a slow message.
/// A timeout lasts for eight such trips at least.
pub(super) fn margin_of_us(timeout_us: u64) -> u64 {
    LONGEST_MARGIN_US.min(timeout_us / 8)
}

/// One write's deadline, by our clock and by the leader's.
#[derive(Clone, Copy)]
pub struct WriteDeadline {
    /// From when it counts on our clock.
    since_us: u64,
    pub at_us: u64,
    /// As the encoded request has it.
    pub sent: Deadline,
}

impl WriteDeadline {
    /// That of a new write, which must not take effect after `at_us`.
    pub fn new(
        now: Now,
        (since_us, at_us): (u64, u64),
        leader_clock: &RemoteClock,
    ) -> WriteDeadline {
        let mut deadline = WriteDeadline { since_us, at_us, sent: Deadline::None };
        deadline.update(now, leader_clock);
        deadline
    }

    /// Call this before the encoded `request` is sent again.
    pub fn renew(&mut self, now: Now, leader_clock: &RemoteClock, request: &mut Bytes) {
        let old = self.sent;
        self.update(now, leader_clock);
        if self.sent != old {
            *request = Request::with_deadline(request, old, self.sent);
        }
    }

    /// The encoded `request` with its deadline by a candidate's clock. Another candidate may win
    /// that term, so no witness may record the write with this one.
    pub fn for_candidate(&self, now: Now, clock: &RemoteClock, request: &[u8]) -> Bytes {
        let mut copy = *self;
        copy.update(now, clock);
        let deadline = match copy.sent {
            Deadline::First(at) => Deadline::Extended(at),
            other => other,
        };
        Request::with_deadline(request, self.sent, deadline)
    }

    fn margin_us(&self) -> u64 {
        let margin_us = margin_of_us(self.at_us.saturating_sub(self.since_us));
        if broken(Break::DeadlineHasNoMargin) { 0 } else { margin_us }
    }

    fn update(&mut self, now: Now, leader_clock: &RemoteClock) {
        let at_us = leader_clock.corrected_us(self.since_us, self.at_us);
        let early_us = at_us.saturating_sub(self.margin_us());
        let by_leader =
            |at_us| leader_clock.reached_by(at_us).map(|(term, ms)| TermTime { term, ms });
        let (Some(leaders_now), Some(latest)) = (by_leader(now.mono_us), by_leader(early_us))
        else {
            return;
        };
        self.sent = match self.sent {
            _ if self.at_us == NEVER_US => Deadline::None,
            _ if early_us <= now.mono_us => Deadline::Passed,
            Deadline::First(at) | Deadline::Extended(at) if at.term == latest.term => {
                if at.is_reached_by(leaders_now) { Deadline::Extended(latest) } else { self.sent }
            }
            _ => Deadline::First(latest),
        };
    }
}

impl<T> ShardClient<T> {
    /// Keeps the reading of the leader's clock fresh, so that no write need wait for one.
    pub fn ask_for_leaders_clock(&mut self, now: Now, out: &mut Outbox<T>) {
        if let Some(leader) = self.leader().filter(|_| self.leader_clock.take_turn_to_ask(now)) {
            out.to_nodes.push((leader, ToReplica::AskView));
        }
    }
}
