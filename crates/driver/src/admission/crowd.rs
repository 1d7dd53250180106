//! What a gateway needs to know of a shard, to slow its bulk loads down before anything is refused.

use super::delays::Period;

/// Bulk loads may keep as much under way as completes in this time. It is about two of the longest
/// round trips, so that they can speed up, and less than other nodes would take for a shortage.
const BULK_TIME_US: u64 = 600_000;
/// What they begin with.
pub(super) const LEAST_BULK_PLACES: u64 = 2048;

/// What a node has under way in one shard. A user who may write is not shown the read-only users'.
#[derive(Clone, Copy)]
pub struct Crowd {
    /// How many commands.
    pub commands: usize,
    /// The sum of their charged bytes.
    pub bytes: usize,
    /// How many commands the shard's present rate allows its bulk loads.
    pub bulk_places: usize,
}

/// The bulk loads' places after this period. They shrink by degrees, since replies come in bursts.
pub(super) fn bulk_places_after(before: u64, period: &Period, slack_us: u64) -> u64 {
    let fitting = period.completed * (BULK_TIME_US + slack_us) / period.length_us;
    fitting.max(before - before / 4).max(LEAST_BULK_PLACES)
}
