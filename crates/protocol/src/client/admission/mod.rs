//! Decides which requests to refuse before they are sent. That is the only place where load can be shed:
//! a write that has reached any witness may be replayed, so it can never be reported as not applied.
//!
//! The [`window`] counts only requests that the leader has yet to answer, so a stalled log holds up only
//! those who need it.

#[cfg(test)]
mod tests;
mod window;

use self::window::{PERIOD_US, Window};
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
    window: Window,
    full_until_us: u64,
    answers_this_tick: usize,
}

impl Admission {
    pub fn refusal(
        &self,
        settings: &ClientSettings,
        now: Now,
        stream: u64,
        pending: usize,
        bytes: usize,
    ) -> Option<&'static str> {
        // With nothing under way, what the leader had no room for was an orphan of ours, or is through.
        if self.found_full(now) && pending > 0 {
            Some("the shard's log is full")
        } else if self
            .window
            .limit()
            .is_some_and(|window| self.unanswered >= window && self.counted_against(stream) >= window)
        {
            Some("the shard is overloaded")
        } else if pending >= settings.max_pending || bytes >= settings.max_pending_bytes {
            Some("too many requests are waiting for this shard")
        } else {
            None
        }
    }

    /// A stream that has nearly all of the queue to itself is refused alone.
    fn counted_against(&self, stream: u64) -> usize {
        let most = self.unanswered_by.into_iter().max().unwrap_or(0);
        let is_anothers = self.unanswered_by[group(stream)] < most && most as usize > self.unanswered / 4 * 3;
        self.unanswered - if is_anothers { most as usize } else { 0 }
    }

    pub fn note_begun(&mut self, stream: u64) {
        self.unanswered += 1;
        self.unanswered_by[group(stream)] += 1;
    }

    pub fn note_ended_unanswered(&mut self, stream: u64) {
        self.unanswered -= 1;
        self.unanswered_by[group(stream)] -= 1;
    }

    /// `took_us` is unknown for a request that was sent twice, since either copy may have been answered.
    pub fn note_answer(&mut self, stream: u64, took_us: Option<u64>) {
        self.note_ended_unanswered(stream);
        self.answers_this_tick += 1;
        self.window.note_answer(took_us);
    }

    /// The pending requests, one for each of `streams`, are about to go to a new leader.
    pub fn restart(&mut self, streams: impl Iterator<Item = u64>) {
        *self = Admission::default();
        streams.for_each(|stream| self.note_begun(stream));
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

    /// How many requests may be sent again in this tick. Timeouts often mean overload, which a flood of
    /// retries would keep up for ever, so retries grow only as fast as the leader answers.
    pub fn take_retry_budget(&mut self) -> usize {
        MIN_RETRIES_PER_TICK + 2 * std::mem::take(&mut self.answers_this_tick)
    }

    pub fn tick(&mut self, now: Now) {
        self.window.tick(now.mono_us, self.unanswered);
    }
}
