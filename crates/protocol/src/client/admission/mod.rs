//! Decides which requests to refuse before they are sent. That is the only place where load can be
//! shed: a write that has reached any witness may be replayed, so it can never be reported as not
//! applied.
//!
//! The [`window`] counts only requests that the leader has yet to answer, so a stalled log holds up
//! only those who need it.

#[cfg(test)]
mod tests;
mod window;

use self::window::{PERIOD_US, Window};
use super::Refusal;
use super::readers::is_readers;
use crate::ids::Now;
use crate::settings::ClientSettings;

const MIN_RETRIES_PER_TICK: usize = 16;
const STREAM_GROUPS: usize = 31;

fn group(stream: u64) -> usize {
    (stream % STREAM_GROUPS as u64) as usize
}

#[derive(Default)]
pub struct Admission {
    /// Pending requests with no answer from the leader.
    unanswered: usize,
    /// The same, by [`group`] of streams.
    unanswered_by: [u32; STREAM_GROUPS],
    /// The same, in [readers' streams](super::readers).
    unanswered_readers: usize,
    window: Window,
    full_until_us: u64,
    answers_this_tick: usize,
    /// How many repeated requests have been answered since the last was sent. Those answers make
    /// the rest of a lost burst look queued, so its next round comes many ticks later, and would
    /// otherwise be no larger than the first.
    retries_answered: usize,
}

impl Admission {
    /// Why a new request must be refused, if it must. `pending` and `bytes` are of the incomplete
    /// requests that count against it.
    pub fn refusal(
        &mut self,
        settings: &ClientSettings,
        now: Now,
        stream: u64,
        pending: usize,
        bytes: usize,
    ) -> Option<Refusal> {
        // A full leader is a reason to refuse only while we have requests pending. With none,
        // whatever it turned away has since completed, or was an old record that a witness offered.
        if self.found_full(now) && pending > 0 {
            Some(Refusal::LogFull)
        } else if self.window.limit().is_some_and(|window| {
            self.unanswered >= window && self.counted_against(stream) >= window
        }) {
            self.window.note_refusal();
            Some(Refusal::Overloaded)
        } else if pending >= settings.max_pending || bytes >= settings.max_pending_bytes {
            Some(Refusal::TooManyWaiting)
        } else {
            None
        }
    }

    /// A stream that has nearly all of the queue to itself is refused alone, and so are readers.
    fn counted_against(&self, stream: u64) -> usize {
        let most = self.unanswered_by.into_iter().max().unwrap_or(0);
        let is_anothers =
            self.unanswered_by[group(stream)] < most && most as usize > self.unanswered / 4 * 3;
        let hogs = if is_anothers { most as usize } else { 0 };
        let readers = if is_readers(stream) { 0 } else { self.unanswered_readers };
        self.unanswered - hogs.max(readers)
    }

    pub fn note_begun(&mut self, stream: u64) {
        self.unanswered += 1;
        self.unanswered_readers += usize::from(is_readers(stream));
        self.unanswered_by[group(stream)] += 1;
    }

    pub fn note_ended_unanswered(&mut self, stream: u64) {
        assert!(self.unanswered_by[group(stream)] > 0, "a request ends once");
        self.unanswered -= 1;
        self.unanswered_readers -= usize::from(is_readers(stream));
        self.unanswered_by[group(stream)] -= 1;
    }

    /// `took_us` is unknown for a request that was sent twice, since either copy may have been
    /// answered.
    pub fn note_answer(&mut self, stream: u64, took_us: Option<u64>) {
        self.note_ended_unanswered(stream);
        self.answers_this_tick += 1;
        self.window.note_answer(took_us);
    }

    /// The pending requests, one for each of `streams`, are about to go to a new leader.
    pub fn restart(&mut self, streams: impl Iterator<Item = u64>) {
        *self = Admission { window: std::mem::take(&mut self.window), ..Admission::default() };
        self.note_new_leader();
        streams.for_each(|stream| self.note_begun(stream));
    }

    /// An overload usually goes with the shard to its next leader, and may have caused the change,
    /// so what is known of it is kept. If it is over, the window opens within a second.
    pub fn note_new_leader(&mut self) {
        self.window.note_new_leader();
    }

    pub fn note_full(&mut self, now: Now) {
        self.full_until_us = now.mono_us + 5 * PERIOD_US;
    }

    pub fn found_full(&self, now: Now) -> bool {
        now.mono_us < self.full_until_us
    }

    /// The leader has logged something of ours, so it has room again.
    pub fn note_room(&mut self) {
        self.full_until_us = 0;
    }

    /// How many requests may be sent again in this tick. Timeouts often mean overload, which a
    /// flood of retries would keep up for ever, so retries grow only as fast as the leader answers.
    pub fn take_retry_budget(&mut self) -> usize {
        MIN_RETRIES_PER_TICK
            + 2 * std::mem::take(&mut self.answers_this_tick).max(self.retries_answered)
    }

    pub fn note_retry_sent(&mut self) {
        self.retries_answered = 0;
    }

    pub fn note_retry_answered(&mut self) {
        self.retries_answered += 1;
    }

    pub fn tick(&mut self, now: Now) {
        self.window.tick(now.mono_us, self.unanswered);
    }
}
