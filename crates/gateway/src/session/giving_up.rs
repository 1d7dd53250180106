//! Holds the commands that have waited in the gateway to their [deadlines](crate::deadlines).
//!
//! Replies leave in order, so only the first that is awaited needs a timer.

use std::task::Context;

use onetrip_commands::Op;
use onetrip_driver::{Error, Uptime};
use onetrip_protocol::deadline;
use tokio::time::{Instant, sleep};

use super::ordering::Outgoing;
use super::state::Session;
use crate::deadlines::{Standing, Timed};

const OUT_OF_TIME: &str = "the shard did not answer in time; see request_timeout_ms";

impl Session {
    /// The command that is being handled. `None` for a write of whose arrival nothing is known.
    pub(super) fn timed(&self, writes: bool) -> Option<Timed> {
        let arrived_after = self.arrived_after.or((!writes).then_some(self.now))?;
        Some(Timed { arrived_after, writes })
    }

    /// Call when the connection has had to wait for its own client.
    pub fn note_served(&mut self) {
        self.deadlines.note_served(self.now);
    }

    /// A pop's time counts from the end of the wait ahead of it, when its client was found to be
    /// there. One with a token, or a time of sending, has a client that goes by those and repeats.
    pub(super) fn count_from_last_pop(&mut self, op: &Op) {
        if let Some(popping) = &self.popping
            && (op.blocks() || op.waits_for_entries())
            && self.batch.is_none()
            && !self.send_times.is_claimed()
        {
            self.arrived_after = self.arrived_after.max(popping.answered_at);
        }
    }

    /// Call just before it is sent.
    pub(super) fn hold_to_deadline(&mut self, it: &mut Outgoing) {
        let (Ok(sent), Some(timed)) = (&mut it.sent, it.timed) else { return };
        let timeout = self.shared.client.request_timeout();
        match self.deadlines.standing(timed, self.now, timeout) {
            Standing::Prompt => {}
            Standing::Late(due) => {
                // A write must have had its deadline by then, even if the timeout is being changed.
                *sent = sent.until(timed.writes.then(|| timed.arrived_after + timeout));
                self.replies.set_due(it.ticket, due);
            }
            Standing::Overdue => {
                self.shared.client.note_refused(1);
                let why = if timed.writes { deadline::REFUSAL } else { OUT_OF_TIME };
                it.sent = Err(Error::TryAgain(why));
            }
        }
    }

    /// Call before each reply is popped.
    pub(super) fn give_up_if_due(&mut self, cx: &mut Context) {
        let Some((due, writes)) = self.replies.next_due() else { return };
        let end = self.deadlines.give_up_at(due, writes, self.shared.client.request_timeout());
        let now = Uptime::now();
        if now >= end {
            return self.replies.give_up_next(OUT_OF_TIME);
        }
        let timer = self.give_up_timer.get_or_insert_with(|| Box::pin(sleep(end - now)));
        timer.as_mut().reset(Instant::now() + (end - now));
        if timer.as_mut().poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
    }
}
