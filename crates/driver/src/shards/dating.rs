//! Gives every command the cluster's date, and holds commands back while that is unknown.
//!
//! The date is the one that the client's node has worked out.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use onetrip_commands::Command;
use onetrip_protocol::client::Failure;
use onetrip_protocol::ids::{Now, ShardId};
use onetrip_protocol::settings::ClientSettings;
use onetrip_protocol::transaction::Token;
use parking_lot::Mutex;

use super::Shards;
use super::waiter::Waiter;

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
    most_held: usize,
}

impl Dating {
    pub fn new(settings: &ClientSettings) -> Dating {
        Dating {
            held: Mutex::default(),
            is_holding: AtomicBool::new(false),
            most_held: settings.max_pending,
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
    pub(super) fn tick_dating(&self) {
        while self.dating.is_holding.load(Ordering::Acquire) {
            let (mut held, clocks) = (self.dating.held.lock(), self.clock.read());
            let date_ms = self.clock.calendar().date_ms(clocks);
            let is_due = |next: &mut Submission| {
                let waited_us = clocks.mono_us.saturating_sub(next.waiter.began_us);
                date_ms.is_some()
                    || waited_us >= self.live.request_timeout_us.load(Ordering::Relaxed)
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

    fn refuse_undated(&self, Submission { waiter, .. }: Submission) {
        self.deliver(self.now(), vec![(Token::Caller(waiter), Err(Failure::DATE_UNKNOWN))]);
    }
}
