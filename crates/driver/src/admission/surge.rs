//! Recognises a surge of players sooner than [patience](super::patience) would run out.
//!
//! Patience is long because a cluster that has become slower usually recovers within seconds. But
//! if it is as quick as ever, and far more keeps arriving, then waiting only lengthens the queue.

use super::delays::{Delays, Period};
use super::holders::Holders;
use super::patience::TOLERATED_QUEUE_US;

/// With fewer commands in a period, a leap may be chance, or the start of a bulk load.
const LEAST_USUAL: u64 = 40;

/// Whether a shard that was busy and calm a second ago has for two periods been offered half as
/// much again as it completes. A queue of up to `excused_us` is no sign of that.
pub fn has_begun(delays: &Delays, holders: &Holders, excused_us: u64) -> bool {
    let recent = &delays.recent;
    let Some(before) = recent.get(5) else { return false };
    let rate = |count: u64, period: &Period| count * 1_000_000 / period.length_us;
    let completed = |period: &Period| rate(period.completed, period);
    let offered = |age: usize| {
        let (period, last) = (&recent[age], &recent[age + 1]);
        rate((period.completed + period.under_way).saturating_sub(last.under_way), period)
    };
    let best = recent.iter().map(completed).fold(0, u64::max);
    let was_steady = before.completed >= LEAST_USUAL
        && before.queue_us <= TOLERATED_QUEUE_US
        && offered(4) < completed(&recent[4]) / 4 * 5;
    was_steady
        && recent[0].queue_us > TOLERATED_QUEUE_US + excused_us
        && completed(&recent[0]) >= best / 4 * 3
        && offered(0).min(offered(1)) >= best / 2 * 3
        && holders.are_many()
}
