//! Lets each send say when it was made, so that no proxy or kernel can have it take effect late.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use onetrip_resp::parse;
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

/// A time by all the clocks that may count what follows it. Only the date counts a suspend.
#[derive(Clone, Copy)]
pub struct Moment {
    pub at: Instant,
    date: SystemTime,
    offset_ms: i64,
}

impl Default for Freezes {
    fn default() -> Freezes {
        Freezes { zero: Instant::now(), offset_ms: AtomicI64::new(0) }
    }
}

impl Freezes {
    pub fn hear(&self, date_ms: i64) {
        self.offset_ms.fetch_max(date_ms - self.zero.elapsed().as_millis() as i64, Relaxed);
    }

    pub fn now(&self) -> Moment {
        let offset_ms = self.offset_ms.load(Relaxed);
        Moment { at: Instant::now(), date: SystemTime::now(), offset_ms }
    }

    /// The most that any clock has counted.
    pub fn since(&self, earlier: Moment) -> Duration {
        let now = self.now();
        let lost_ms = now.offset_ms - earlier.offset_ms - DATES_DIFFER_MS;
        let lost_ms = if earlier.offset_ms > 0 { lost_ms.max(0) as u64 } else { 0 };
        let by_date = now.date.duration_since(earlier.date).unwrap_or_default();
        by_date.max(now.at - earlier.at + Duration::from_millis(lost_ms))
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
    pub fn read(reply: &[u8], freezes: &Freezes) -> Option<Clock> {
        let (reply, _) = parse::<&[u8]>(reply).ok()??;
        let [clock_ms, date_ms] = reply.items()? else { return None };
        freezes.hear(date_ms.int()?);
        let shown = Duration::from_millis(clock_ms.int()?.try_into().ok()?);
        Some(Clock { shown, heard_at: Instant::now() })
    }

    pub fn reached_by(self, at: Instant) -> Duration {
        let passed = at - self.heard_at;
        self.shown + passed - passed / DRIFT_DIVISOR
    }

    /// Goes by the reading that was quickest on its way, unless this one shows that to be ahead.
    pub fn hear(&mut self, reading: Clock, stamp_ms: u64) {
        let is_ahead = reading.shown < Duration::from_millis(stamp_ms);
        if is_ahead || reading.shown > self.reached_by(reading.heard_at) {
            *self = reading;
        }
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
        clock.hear(reading(6, 1000), 5_000);
        assert_eq!(clock.reached_by(start + s(1000)), s(1004), "it was slow on its way");
        clock.hear(reading(9000, 1000), 1_004_000);
        assert_eq!(clock.reached_by(start + s(1000)), s(9000), "we were suspended");
        clock.hear(reading(8990, 1000), 9_000_000);
        assert_eq!(clock.reached_by(start + s(1000)), s(8990), "our clock has run fast");
    }

    #[test]
    fn an_age_counts_a_suspend_and_a_freeze() {
        let (freezes, hour) = (Freezes::default(), Duration::from_secs(3600));
        freezes.hear(3_600_000);
        let before_a_freeze = freezes.now();
        freezes.hear(3 * 3_600_000);
        let before_a_suspend = Moment { date: SystemTime::now() - hour, ..freezes.now() };
        assert!(freezes.since(before_a_freeze) > hour);
        assert!(freezes.since(before_a_suspend) >= hour);
        assert!(freezes.since(freezes.now()) < hour);
    }
}
