//! What a client has heard of a shard's age, by which it [stamps](onetrip_commands::late) sends.
//!
//! Leaders tell only ages that are committed, so no later leader counts from a lower one. An age
//! that is out of date is safe, but gets sends refused. So the client asks again now and then.

use crate::ids::Now;
use crate::sabotage::{Break, broken};

/// While it makes sends, or has had no answer, a client asks this often.
const ASK_OFTEN_US: u64 = 250_000;
/// Otherwise it asks so many times in a grace.
const ASKS_IN_A_GRACE: u64 = 8;

/// The session keeps it fresh, and the dispatcher stamps by a copy.
#[derive(Clone, Copy, Default)]
pub struct HeardAge {
    age_ms: u64,
    /// The shard had reached `age_ms` by this time.
    heard_us: Option<u64>,
    asked_us: Option<u64>,
    /// A send has wanted a stamp since then.
    is_in_use: bool,
}

impl HeardAge {
    pub(crate) fn hear(&mut self, now: Now, age_ms: u64) {
        (self.age_ms, self.heard_us) = (self.age_ms.max(age_ms), Some(now.mono_us));
    }

    /// A send wants a stamp. True if it is the first since the last question.
    pub(crate) fn note_use(&mut self) -> bool {
        !std::mem::replace(&mut self.is_in_use, true)
    }

    pub(crate) fn is_in_use(&self) -> bool {
        self.is_in_use
    }

    /// The stamp for a send that was made no earlier than `sent_us`, or `None` if it should wait
    /// for newer word. That time is negative if the send is older than this client.
    pub(crate) fn stamp_ms(&self, sent_us: i64, grace_ms: u64) -> Option<u64> {
        let heard_after_us = self.heard_us? as i64 - sent_us;
        if -heard_after_us >= grace_ms as i64 * 1000 / 2 {
            return None;
        }
        // The shard may have aged by this much between the send and the word.
        let waited_ms = match broken(Break::StampIgnoresWait) {
            true => 0,
            false => (heard_after_us.max(0) as u64).div_ceil(1000),
        };
        Some(self.age_ms.saturating_sub(waited_ms))
    }

    /// Whether the last question is unanswered, or none has been asked.
    pub(crate) fn is_unanswered(&self) -> bool {
        self.heard_us.is_none() || self.heard_us < self.asked_us
    }

    /// Whether to ask now. If so, it counts as asked.
    pub(crate) fn take_turn_to_ask(&mut self, now: Now, grace_ms: u64) -> bool {
        let gap_us = match self.is_in_use || self.is_unanswered() {
            true => ASK_OFTEN_US,
            false => grace_ms * 1000 / ASKS_IN_A_GRACE,
        };
        let is_due = self.asked_us.is_none_or(|asked_us| now.mono_us >= asked_us + gap_us);
        if is_due {
            (self.asked_us, self.is_in_use) = (Some(now.mono_us), false);
        }
        is_due
    }
}
