//! Slows a bulk load to the pace of the slowest follower that is working.
//!
//! The log commits at the pace of the nearest majority, so a client that writes as fast as it can
//! leaves the farther followers ever more behind, until each needs a snapshot, and then another.
//! But players must never wait for a minority. What tells the two apart is that a bulk load makes
//! new tags: only such writes are held, and only while they are a good part of all.

use crate::ids::Now;
use crate::replica::leader::parked::Blocker;
use crate::settings::ReplicaSettings;

/// A shard is being loaded if one write in this many makes a tag. A player has several keys.
const WRITES_PER_NEW_TAG: f64 = 10.0;
/// After this many election timeouts, held writes go on whatever the followers do. That is long
/// before clients give up.
const LONGEST_HOLD: u64 = 4;

/// Detects a bulk load, and holds it while a follower is losing ground.
#[derive(Default)]
pub struct BulkThrottle {
    /// Recent writes. The count fades over about a second of not holding.
    writes: f64,
    /// Those of them that made a tag.
    new_tags: f64,
    /// The least that the follower has lagged since it came to lag too far. It may come from a
    /// snapshot with any backlog, so we only keep that from growing.
    least_lag_bytes: Option<u64>,
    held_since_us: Option<u64>,
}

impl BulkThrottle {
    /// Counts a write that is about to be logged, or fails if it must wait for a follower.
    pub fn admit(&mut self, makes_tag: bool) -> Result<(), Blocker> {
        if self.is_holding() {
            return if makes_tag { Err(Blocker::Follower) } else { Ok(()) };
        }
        self.writes += 1.0;
        self.new_tags += f64::from(makes_tag);
        Ok(())
    }

    /// Whether writes that make a tag are being held.
    pub fn is_holding(&self) -> bool {
        self.held_since_us.is_some()
    }

    /// Decides whether to hold until the next tick. `lag_bytes` is how much of the log the slowest
    /// follower lacks, of those that are confirming entries.
    pub fn tick(&mut self, settings: &ReplicaSettings, now: Now, lag_bytes: u64) {
        // The log is kept for a follower until it lags eight times this much, which leaves room for
        // the last burst.
        let allowed_bytes = 2 * settings.retained_log_bytes;
        let is_losing_ground = self.least_lag_bytes.is_some_and(|least| lag_bytes > least);
        self.least_lag_bytes = (lag_bytes > allowed_bytes)
            .then(|| self.least_lag_bytes.map_or(lag_bytes, |least| least.min(lag_bytes)));

        let is_loading = self.new_tags >= 1.0 && self.new_tags * WRITES_PER_NEW_TAG >= self.writes;
        let since_us = self.held_since_us.unwrap_or(now.mono_us);
        let may_hold = now.mono_us < since_us + LONGEST_HOLD * settings.election_timeout_us;
        self.held_since_us = (is_loading && is_losing_ground && may_hold).then_some(since_us);
        if !self.is_holding() {
            (self.writes, self.new_tags) = (self.writes * 0.95, self.new_tags * 0.95);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::leader::testing::at;

    const FAR_BEHIND: u64 = 1 << 30;

    /// A throttle that has seen a follower lose ground, while one write in `period` made a tag.
    fn losing_ground(settings: &ReplicaSettings, period: u32) -> BulkThrottle {
        let mut bulk = BulkThrottle::default();
        (0..1_000).for_each(|write| bulk.admit(write % period == 0).unwrap());
        bulk.tick(settings, at(0), FAR_BEHIND);
        assert!(!bulk.is_holding(), "a backlog that does not grow holds nothing");
        bulk.tick(settings, at(0), FAR_BEHIND + 1);
        bulk
    }

    #[test]
    fn only_the_new_tags_of_a_bulk_load_wait_for_a_follower() {
        let settings = ReplicaSettings::new(5);
        assert_eq!(losing_ground(&settings, 2).admit(true), Err(Blocker::Follower));
        assert_eq!(losing_ground(&settings, 2).admit(false), Ok(()));
        assert_eq!(losing_ground(&settings, 50).admit(true), Ok(()));
    }

    #[test]
    fn a_hold_ends_even_if_the_follower_never_catches_up() {
        let settings = ReplicaSettings::new(5);
        let mut bulk = losing_ground(&settings, 1);
        bulk.tick(&settings, at(LONGEST_HOLD * settings.election_timeout_us), FAR_BEHIND + 2);
        assert!(!bulk.is_holding());
    }
}
