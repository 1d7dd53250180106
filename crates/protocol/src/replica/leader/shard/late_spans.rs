//! The tags on which a late write's times to live have just counted from the leader's date.
//!
//! The write behind it in a pipeline may be in time, and yet have been sent before that date. Its
//! key would then end before the earlier one's, unless it counted from that date too.

use std::hash::BuildHasher;

use foldhash::HashMap;
use onetrip_commands::Key;

/// By then, any write that was sent before such a date is late itself.
const KEPT_FOR_MS: u64 = 1_000;

#[derive(Default)]
pub struct LateSpans {
    /// By the hash of a tag.
    dates_ms: HashMap<u64, u64>,
    newest_ms: u64,
}

impl LateSpans {
    pub fn note(&mut self, keys: &[Key], date_ms: u64) {
        if self.dates_ms.len() + keys.len() > self.dates_ms.capacity() {
            self.dates_ms.retain(|_, noted_ms| noted_ms.abs_diff(date_ms) < KEPT_FOR_MS);
            self.dates_ms.shrink_to(2 * self.dates_ms.len());
            self.dates_ms.reserve(self.dates_ms.len());
        }
        for key in keys {
            self.dates_ms.insert(self.dates_ms.hasher().hash_one(key.tag()), date_ms);
        }
        self.newest_ms = date_ms;
    }

    /// The date from which the spans of a write that was sent at `sent_ms` count at the earliest.
    pub fn floor_ms(&self, keys: &[Key], sent_ms: u64) -> u64 {
        let noted_ms = |key: &Key| self.dates_ms.get(&self.dates_ms.hasher().hash_one(key.tag()));
        let keys = if sent_ms < self.newest_ms { keys } else { &[] };
        keys.iter().filter_map(noted_ms).copied().max().unwrap_or(0)
    }
}
