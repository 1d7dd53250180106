//! When the open entry is closed.
//!
//! An entry costs five replicas about as much as a whole write does, however little it holds. So
//! one that nobody waits for follows the last by a *gap*, and a busy shard makes some twenty of
//! them a second. An idle shard's last entry is long past, so the gap does not delay its next.
//!
//! The leader cannot see every wait. A write whose witness is lost needs the log after all, and
//! the change feed reads nothing else. While there are signs of either, there is no gap.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use crate::ids::Now;
use crate::replica::Core;
use crate::settings::HURRY_US;

/// The times that concern the open entry.
#[derive(Default)]
pub struct Closing {
    /// When it is due, if it has anything in it.
    at_us: Option<u64>,
    gap_ends_us: u64,
    hurries_until_us: u64,
}

impl Closing {
    pub fn at_us(&self) -> Option<u64> {
        self.at_us
    }

    /// Has the entry closed now, or else within `delay_us` of the gap's end.
    pub fn set(&mut self, now: Now, delay_us: u64) {
        // All shards round to the same times, so that their entries share packets and fsyncs.
        let at_us = now.mono_us.max(self.gap_ends_us).checked_next_multiple_of(delay_us);
        let at_us = at_us.unwrap_or(now.mono_us);
        self.at_us = Some(self.at_us.map_or(at_us, |earlier| earlier.min(at_us)));
    }

    /// Does without the gap, from the open entry on and for a while.
    pub fn hurry(&mut self, core: &Core, now: Now) {
        (self.gap_ends_us, self.hurries_until_us) = (0, now.mono_us + HURRY_US);
        if self.at_us.is_some() {
            self.set(now, core.settings.batch_delay_us);
        }
    }

    /// Begins the next gap. Gaps differ in length, or else busy shards would stay in step, and
    /// requests would wait behind all their entries at once.
    pub fn note_closed(&mut self, core: &Core, now: Now) {
        self.at_us = None;
        if now.mono_us >= self.hurries_until_us {
            let draw = FixedState::default().hash_one((core.shard, core.raft.last_index()));
            let most_us = core.settings.entry_gap_us;
            self.gap_ends_us = now.mono_us + most_us - most_us * (draw % 64) / 256;
        }
    }
}
