//! Lets each send say when it was made, so that no proxy or kernel can have it take effect late.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use onetrip_resp::Frame;
use tokio::time::Instant;

/// Two monotonic clocks are taken to differ in speed by at most one part in this many.
const DRIFT_DIVISOR: u32 = 1_000;
/// Two nodes' dates may differ by so much.
const DATES_DIFFER_MS: i64 = 4_000;

/// Tokens expire while this machine is frozen with its clocks. Only the cluster's date shows that.
pub struct Freezes {
    zero: Instant,
    /// The furthest that this date has been ahead of our monotonic clock, or 0 if none was heard.
    offset_ms: AtomicI64,
}

/// What [`Freezes`] knew at some moment.
#[derive(Clone, Copy, Default)]
pub struct Mark(i64);

impl Default for Freezes {
    fn default() -> Freezes {
        Freezes { zero: Instant::now(), offset_ms: AtomicI64::new(0) }
    }
}

impl Freezes {
    pub fn hear(&self, date_ms: i64) {
        self.offset_ms.fetch_max(date_ms - self.zero.elapsed().as_millis() as i64, Relaxed);
    }

    pub fn mark(&self) -> Mark {
        Mark(self.offset_ms.load(Relaxed))
    }

    pub fn lost_since(&self, Mark(earlier_ms): Mark) -> Duration {
        let lost_ms = self.mark().0 - earlier_ms - DATES_DIFFER_MS;
        Duration::from_millis(if earlier_ms > 0 { lost_ms.max(0) as u64 } else { 0 })
    }
}

/// A time that a connection's clock has surely reached. It errs early, also after a suspend, which
/// costs one repeat.
#[derive(Clone, Copy)]
pub struct Clock {
    shown: Duration,
    heard_at: Instant,
}

impl Clock {
    /// That of a reply to SENT which has just come. A node of 0.5.0 gives none.
    pub fn read(reply: &Frame<impl AsRef<[u8]>>, freezes: &Freezes) -> Option<Clock> {
        let Frame::Array(numbers) = reply else { return None };
        let [clock_ms, date_ms] = &numbers[..] else { return None };
        freezes.hear(date_ms.int()?);
        let shown = Duration::from_millis(clock_ms.int()?.try_into().ok()?);
        Some(Clock { shown, heard_at: Instant::now() })
    }

    pub fn reached_by(self, at: Instant) -> Duration {
        let passed = at - self.heard_at;
        self.shown + passed - passed / DRIFT_DIVISOR
    }

    /// Goes by the reading that was quickest on its way, unless this one shows that to be ahead.
    /// Returns how old the node found the send that it answers.
    pub fn hear(&mut self, reading: Clock, stamp_ms: u64) -> Duration {
        let lag = reading.shown.checked_sub(Duration::from_millis(stamp_ms));
        if lag.is_none() || reading.shown > self.reached_by(reading.heard_at) {
            *self = reading;
        }
        lag.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_allows_for_drift_and_follows_only_a_better_reading_or_a_correction() {
        let (start, s) = (Instant::now(), Duration::from_secs);
        let reading = |shown, at| Clock { shown: s(shown), heard_at: start + s(at) };
        let mut clock = reading(5, 0);
        assert_eq!(clock.reached_by(start + s(1000)), s(1004));
        assert_eq!(clock.hear(reading(6, 1000), 5_000), s(1), "it was slow on its way");
        assert_eq!(clock.reached_by(start + s(1000)), s(1004));
        assert_eq!(clock.hear(reading(9000, 1000), 1_004_000), s(7996), "we were suspended");
        assert_eq!(clock.reached_by(start + s(1000)), s(9000));
        clock.hear(reading(8990, 1000), 9_000_000);
        assert_eq!(clock.reached_by(start + s(1000)), s(8990), "our clock has run fast");
    }
}
