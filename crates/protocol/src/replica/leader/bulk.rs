//! Slows a bulk load to the pace of the slowest follower that is working.
//!
//! The log commits at the pace of the nearest majority, so a client that writes as fast as it can leaves the
//! farther followers ever more behind, until each needs a snapshot, and then another. But players must never
//! wait for a minority. What tells the two apart is that a bulk load makes new tags: only such writes are
//! held, and only while they are a good part of all.

use crate::ids::{Index, Now};
use crate::replica::Core;

/// A shard is being loaded if one write in this many makes a tag. A player has several keys.
const WRITES_PER_NEW_TAG: f64 = 10.0;
/// In election timeouts. Held writes go on after this whatever the followers do, long before clients give up.
const LONGEST_HOLD: u64 = 4;

#[derive(Default)]
pub struct Bulk {
    /// Recent writes, fading over about a second of not holding, and those of them that made a tag.
    writes: f64,
    new_tags: f64,
    /// The least that the follower has lagged since it came to lag too far. It may come from a snapshot with
    /// any backlog, so we only keep that from growing.
    least_lag_bytes: Option<u64>,
    held_since_us: Option<u64>,
}

impl Bulk {
    pub fn note_write(&mut self, makes_tag: bool) {
        if !self.is_holding() {
            self.writes += 1.0;
            self.new_tags += f64::from(makes_tag);
        }
    }

    pub fn is_holding(&self) -> bool {
        self.held_since_us.is_some()
    }

    /// `slowest` is how much of the log the slowest follower has, of those that are confirming entries.
    pub fn tick(&mut self, core: &Core, now: Now, slowest: Option<Index>) {
        // A lagging follower is kept eight times this much, which leaves room for the last burst.
        let allowed_bytes = 2 * core.settings.retained_log_bytes;
        let lag_bytes = slowest.map_or(0, |index| core.raft.store().stored_bytes_after(index));
        let is_losing_ground = self.least_lag_bytes.is_some_and(|least| lag_bytes > least);
        self.least_lag_bytes = (lag_bytes > allowed_bytes)
            .then(|| self.least_lag_bytes.map_or(lag_bytes, |least| least.min(lag_bytes)));

        let is_loading = self.new_tags >= 1.0 && self.new_tags * WRITES_PER_NEW_TAG >= self.writes;
        let since_us = self.held_since_us.unwrap_or(now.mono_us);
        let has_patience = now.mono_us < since_us + LONGEST_HOLD * core.settings.election_timeout_us;
        self.held_since_us = (is_loading && is_losing_ground && has_patience).then_some(since_us);
        if !self.is_holding() {
            (self.writes, self.new_tags) = (self.writes * 0.95, self.new_tags * 0.95);
        }
    }
}
