//! Gives every command the cluster's date, and holds commands back while that is unknown.
//!
//! A node's client reads the date that its node has worked out. A native client asks the nodes.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use onetrip_commands::Command;
use onetrip_protocol::client::{Failure, Outbox};
use onetrip_protocol::ids::{Now, ShardId};
use onetrip_protocol::message::ToReplica;
use onetrip_protocol::settings::ClientSettings;
use onetrip_protocol::transaction::Token;
use parking_lot::Mutex;

use super::Shards;
use super::waiter::Waiter;

/// A native client that knows the date asks for it again this often.
const TICKS_PER_QUESTION: u64 = 20;

/// A command that has yet to be dated.
pub(super) struct Submission {
    pub shard: Option<ShardId>,
    pub stream: u64,
    pub command: Command,
    /// The earliest time at which the application may have sent it.
    pub sent: Instant,
    pub waiter: Waiter,
}

pub(super) struct Dating {
    held: Mutex<VecDeque<Submission>>,
    /// Set from when a command is held until the last one has been sent, so that none overtakes.
    is_holding: AtomicBool,
    /// When the last question that got an answer was asked.
    answered_us: Mutex<u64>,
    most_held: usize,
    give_up_after_us: u64,
}

impl Dating {
    pub fn new(settings: &ClientSettings) -> Dating {
        Dating {
            held: Mutex::default(),
            is_holding: AtomicBool::new(false),
            answered_us: Mutex::default(),
            most_held: settings.max_pending,
            give_up_after_us: settings.give_up_after_us,
        }
    }
}

impl Shards {
    pub(super) fn send_or_hold(&self, clocks: Now, submission: Submission) {
        let date_ms = self.clock.calendar().date_ms(clocks);
        if let Some(wall_ms) = date_ms.filter(|_| !self.dating.is_holding.load(Ordering::Acquire)) {
            return self.send(Now { wall_ms, ..clocks }, submission);
        }
        let mut held = self.dating.held.lock();
        if held.len() < self.dating.most_held {
            self.dating.is_holding.store(true, Ordering::Release);
            return held.push_back(submission);
        }
        drop(held);
        self.refuse_undated(submission);
    }

    /// Only the timer calls this, so the held commands leave in their order.
    pub(super) fn tick_dating(&self, ticks: u64) {
        let is_unknown = self.clock.error_ms().is_none();
        if self.links.network.host().is_none()
            && (is_unknown || ticks.is_multiple_of(TICKS_PER_QUESTION))
        {
            self.ask_for_date();
        }
        while self.dating.is_holding.load(Ordering::Acquire) {
            let (mut held, clocks) = (self.dating.held.lock(), self.clock.read());
            let date_ms = self.clock.calendar().date_ms(clocks);
            let is_due = |next: &mut Submission| {
                let waited_us = clocks.mono_us.saturating_sub(next.waiter.began_us);
                date_ms.is_some() || waited_us >= self.dating.give_up_after_us
            };
            let Some(next) = held.pop_front_if(is_due) else {
                return self.dating.is_holding.store(!held.is_empty(), Ordering::Release);
            };
            drop(held);
            match date_ms {
                Some(wall_ms) => self.send(Now { wall_ms, ..clocks }, next),
                None => self.refuse_undated(next),
            }
        }
    }

    /// Asks the replicas of one shard. It is picked anew each time, since it may be down.
    fn ask_for_date(&self) {
        let (map, asked, mut out) = (self.map(), self.clock.read(), Outbox::<()>::default());
        let shard = (asked.mono_us % u64::from(self.count())) as ShardId;
        out.to_nodes.extend(map.owners(shard).iter().map(|&it| (it, ToReplica::AskDate { asked })));
        self.links.send(shard, &mut out);
    }

    /// Only the first answer to a question counts, since it is the most exact.
    pub(super) fn hear_date(&self, asked: Now, date_ms: u64) {
        let mut answered_us = self.dating.answered_us.lock();
        if asked.mono_us > *answered_us {
            *answered_us = asked.mono_us;
            let mut calendar = self.clock.calendar();
            calendar.hear(asked, date_ms, self.clock.read());
            self.clock.set_calendar(calendar, self.clock.started());
        }
    }

    fn refuse_undated(&self, Submission { waiter, .. }: Submission) {
        self.deliver(self.now(), vec![(Token::Caller(waiter), Err(Failure::DATE_UNKNOWN))]);
    }
}
