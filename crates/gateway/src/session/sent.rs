//! SENT, by which a client says when it sent its next commands.
//!
//! A node cannot see for how long a send lay in a proxy or in its sender's kernel. But a client can
//! read the connection's clock, and count on from that reading by its own, less the drift. The
//! reading was on its way for a while, so the result errs early. Deadlines then count from there.

use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::{Reply, parse_integer};
use onetrip_driver::Uptime;

use super::state::Session;
use super::verbs::wrong_arity;

/// What is known of when a connection's commands were sent.
pub(super) struct SendTimes {
    /// When the connection's clock showed zero.
    zero: Uptime,
    /// The latest command arrived after this. See [`crate::arrival`].
    arrived_after: Option<Uptime>,
    /// What the latest SENT has said. Invariant: all the commands up to the next have this one
    /// time, so if one of them is overdue, so are those behind it.
    sent_after: Option<Uptime>,
}

impl SendTimes {
    pub fn new() -> SendTimes {
        SendTimes { zero: Uptime::now(), arrived_after: None, sent_after: None }
    }

    pub fn is_claimed(&self) -> bool {
        self.sent_after.is_some()
    }

    /// Later commands count from their arrival again. The clock runs on.
    pub fn forget_sent(&mut self) {
        self.sent_after = None;
    }
}

impl Session {
    /// Says what is known of when the next command arrived.
    pub fn set_arrival(&mut self, after: Option<Uptime>) {
        self.send_times.arrived_after = after;
        self.arrived_after = self.send_times.sent_after.or(after);
        self.batch.iter_mut().for_each(|batch| batch.note_arrival(self.arrived_after));
    }

    /// `SENT [ms]`.
    pub(super) fn sent(&mut self, args: &[Bytes]) -> Result<Reply, Reply> {
        let sent_ms = match args {
            [] => None,
            [ms] => {
                Some(parse_integer(ms).and_then(|ms| u64::try_from(ms).ok()).ok_or_else(|| {
                    Reply::error("ERR SENT takes a whole number of milliseconds on its own clock")
                })?)
            }
            _ => return Err(wrong_arity("sent")),
        };
        sent_ms.into_iter().for_each(|ms| self.note_sent(ms));
        Ok(self.read_clock())
    }

    /// No claim gives a write more time than its arrival would.
    pub(super) fn note_sent(&mut self, sent_ms: u64) {
        let times = &mut self.send_times;
        let claimed = times.zero + Duration::from_millis(sent_ms);
        times.sent_after = Some(claimed.min(times.arrived_after.unwrap_or(self.now)));
        self.arrived_after = times.sent_after;
    }

    /// The connection's clock, and the cluster's date or else 0. By the date, a client that was
    /// frozen with all its clocks learns how old its batch is.
    pub(super) fn read_clock(&self) -> Reply {
        let clock_ms = (self.now - self.send_times.zero).as_millis() as u64;
        let date_ms = self.shared.client.known_date_ms().unwrap_or(0);
        Reply::Array([clock_ms, date_ms].map(|ms| Reply::Int(ms as i64)).into())
    }
}
