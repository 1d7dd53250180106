//! Paces snapshots and backups, so that they take what clients' requests leave of a disk or a link.
//!
//! No fixed rate suits every machine. So the rate rises until a queue forms, which shows as a
//! delay, and then stays somewhat below the rate at which that happened, as CUBIC's window does
//! (RFC 9438).
//!
//! On busy machines a delay varies by tens of milliseconds whatever we send. A queue of our own
//! comes back only at about the rate at which it last formed. So a delay that comes at a lower rate
//! is such jitter, and more of it is tolerated from then on.

use std::sync::Arc;
use std::time::Duration;

use onetrip_storage::Disk;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// However late a disk's fsyncs are, it is read at this rate. They may be late for other reasons.
const LEAST_DISK_BYTES_PER_S: u64 = 64 << 20;
/// Where a rate begins, unless its least is higher.
const FIRST_BYTES_PER_S: f64 = (16 << 20) as f64;
/// The rate is adjusted this often, or once a round trip if that is longer.
const PERIOD: Duration = Duration::from_millis(100);
/// A delay that is this much above the usual one means that a queue has formed.
const LATE: Duration = Duration::from_millis(4);
/// Jitter widens that tolerance, but a queue of this length is too long on any machine.
const MOST_TOLERATED: Duration = Duration::from_millis(50);
/// What is left of the tolerance after each period. It halves in about a minute.
const TOLERANCE_FADES_TO: f64 = 0.999;
/// A delay that outlasts this many periods of slowing down is not of our making.
const MOST_LATE_PERIODS: u32 = 7;
/// After a pause of this length, what was learnt no longer holds.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// The rate at which this node reads its disk for others.
pub struct Throttle {
    disk: Arc<Disk>,
    /// With the disk's [`Disk::sync_times`] at the last adjustment.
    pace: Mutex<(Pace, (u32, Duration))>,
}

impl Throttle {
    pub fn new(disk: Arc<Disk>, most_bytes_per_s: u64) -> Throttle {
        let pace = Pace::new(LEAST_DISK_BYTES_PER_S, most_bytes_per_s, Instant::now());
        Throttle { pace: Mutex::new((pace, disk.sync_times())), disk }
    }

    /// When `bytes` more may be sent.
    pub fn reserve(&self, bytes: usize) -> Instant {
        let (pace, before) = &mut *self.pace.lock();
        pace.reserve(Instant::now(), bytes, || {
            let (count, total) = std::mem::replace(before, self.disk.sync_times());
            (before.1 - total).checked_div(before.0.wrapping_sub(count))
        })
    }

    /// Waits until then.
    pub async fn wait(&self, bytes: usize) {
        let start = self.reserve(bytes);
        if start > Instant::now() {
            sleep_until(start).await;
        }
    }

    /// See [`Pace::piece_bytes`].
    pub fn piece_bytes(&self) -> usize {
        self.pace.lock().0.piece_bytes()
    }
}

/// One rate that adapts. All rates are in bytes a second.
pub struct Pace {
    least: u64,
    most: u64,
    rate: f64,
    /// About the rate at which a queue last formed. Zero until one has.
    full_rate: f64,
    /// The rate at which the delay last became long, whatever the cause.
    late_rate: f64,
    /// When the bytes allowed so far will have been paid for.
    busy_until: Instant,
    period_began: Instant,
    period_bytes: usize,
    /// The delay without a queue.
    usual_delay: Option<Duration>,
    /// How far a delay may exceed that before it counts as our queue.
    tolerance: Duration,
    /// How many periods in a row have been late.
    late_periods: u32,
}

impl Pace {
    pub fn new(least: u64, most: u64, now: Instant) -> Pace {
        let least = least.min(most);
        Pace {
            least,
            most,
            rate: FIRST_BYTES_PER_S.clamp(least as f64, most as f64),
            full_rate: 0.0,
            late_rate: 0.0,
            busy_until: now,
            period_began: now,
            period_bytes: 0,
            usual_delay: None,
            tolerance: LATE,
            late_periods: 0,
        }
    }

    /// How much to send at once, so that nothing waits long behind it.
    pub fn piece_bytes(&self) -> usize {
        ((self.rate * LATE.as_secs_f64()) as usize).clamp(32 << 10, 1 << 20)
    }

    /// When `bytes` more may be sent. At the end of a period it asks for that period's `delay`.
    pub fn reserve(
        &mut self,
        now: Instant,
        bytes: usize,
        delay: impl FnOnce() -> Option<Duration>,
    ) -> Instant {
        let period = now - self.period_began;
        if period >= PERIOD.max(self.usual_delay.unwrap_or_default()) {
            self.adjust(self.period_bytes as f64 / period.as_secs_f64(), delay());
            (self.period_began, self.period_bytes) = (now, 0);
        }
        if now > self.busy_until + FORGET_AFTER {
            *self = Pace::new(self.least, self.most, now);
        }
        // A sender that was woken late may make up for some of the lost time.
        let start = self.busy_until.max(now - self.tolerance / 2);
        self.busy_until = start + Duration::from_secs_f64(bytes as f64 / self.rate);
        self.period_bytes += bytes;
        start
    }

    fn adjust(&mut self, achieved: f64, delay: Option<Duration>) {
        let tolerance = self.tolerance;
        let is_late =
            delay.zip(self.usual_delay).is_some_and(|(now, usual)| now > usual + tolerance);
        self.tolerance = tolerance.mul_f64(TOLERANCE_FADES_TO).max(LATE);
        // An overshoot makes a queue in proportion, so the step may grow with the tolerance.
        let cautious_step = 0.003 * tolerance.div_duration_f64(LATE);
        self.usual_delay = self.usual_delay.into_iter().chain(delay).min();
        self.late_periods = if is_late { self.late_periods + 1 } else { 0 };
        let is_nearly_full = (0.55 * self.full_rate..1.1 * self.full_rate).contains(&self.rate);
        match self.late_periods {
            0 if achieved < 0.6 * self.rate => {}
            0 => self.rate *= if is_nearly_full { 1.0 + cautious_step } else { 1.3 },
            // One late period may be chance.
            1 => {}
            2..=MOST_LATE_PERIODS => {
                if self.late_periods == 2 {
                    self.judge_cause();
                    self.full_rate = achieved.max(0.9 * self.full_rate);
                }
                self.rate = 0.7 * self.rate.min(achieved);
            }
            _ => (self.usual_delay, self.full_rate) = (delay, 0.0),
        }
        self.rate = self.rate.clamp(self.least as f64, self.most as f64);
    }

    /// Call when the delay has become long. Near the least rate, no lower one can be tried.
    fn judge_cause(&mut self) {
        let last_rate = std::mem::replace(&mut self.late_rate, self.rate);
        let is_jitter = self.rate < (0.88 * last_rate).max(1.4 * self.least as f64);
        let factor = if is_jitter { 1.5 } else { 0.9 };
        self.tolerance = self.tolerance.mul_f64(factor).clamp(LATE, MOST_TOLERATED);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const SECONDS: u64 = 120;

    /// Sends through a queue that drains at `capacity`, and whose length is seen a round trip
    /// later. Returns the share of the capacity that was used, and of the time with a queue above
    /// 10 ms.
    fn send(capacity: f64, most: u64, round_trip_ms: impl Fn(u64) -> u64) -> (f64, f64) {
        let began = Instant::now();
        let mut pace = Pace::new(1 << 20, most, began);
        let (mut queued, mut sent, mut next) = (0.0_f64, 0, (began, 0));
        let mut waits = Vec::new();
        for ms in 0..SECONDS * 1000 {
            let now = began + Duration::from_millis(ms);
            queued = (queued - capacity / 1000.0).max(0.0);
            waits.push(Duration::from_secs_f64(queued / capacity));
            let seen = waits[ms.saturating_sub(round_trip_ms(ms)) as usize];
            let delay = Duration::from_millis(round_trip_ms(ms)) + seen;
            while next.0 <= now {
                (queued, sent) = (queued + next.1 as f64, sent + next.1);
                let bytes = pace.piece_bytes();
                next = (pace.reserve(now, bytes, || Some(delay)), bytes);
            }
        }
        let long = waits.iter().filter(|wait| wait.as_millis() >= 10).count();
        (sent as f64 / SECONDS as f64 / capacity, long as f64 / waits.len() as f64)
    }

    #[test]
    fn it_uses_over_half_of_any_link_and_rarely_makes_a_queue() {
        for capacity in [25e6, 125e6, 600e6] {
            for round_trip_ms in [1, 75, 150] {
                let (used, queueing) = send(capacity, 1 << 30, |_| round_trip_ms);
                assert!(
                    used > 0.6 && queueing < 0.01,
                    "{capacity} {round_trip_ms}: {used} {queueing}"
                );
            }
        }
    }

    #[test]
    fn a_longer_route_is_not_taken_for_a_queue() {
        let (used, _) = send(125e6, 1 << 30, |ms| if ms < 10_000 { 75 } else { 110 });
        assert!(used > 0.6, "{used}");
    }

    #[test]
    fn the_jitter_of_busy_machines_is_not_taken_for_a_queue() {
        // As between full virtual machines: 7 ms at the median, and 95 at the 99th percentile.
        let jitter_ms = |draw: u64| {
            let mut random = StdRng::seed_from_u64(draw);
            let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
            (7.0 * (1.12 * normal).exp()) as u64
        };
        for (capacity, lasts_ms) in [(125e6, 50), (125e6, 150), (300e6, 100)] {
            let jitters_ms = Vec::from_iter((0..=SECONDS * 1000 / lasts_ms).map(jitter_ms));
            let (used, _) = send(capacity, 1 << 30, |ms| 75 + jitters_ms[(ms / lasts_ms) as usize]);
            assert!(used > 0.4, "{capacity} {lasts_ms}: {used}");
        }
    }

    #[test]
    fn it_keeps_to_the_operators_limit() {
        let (used, _) = send(100e6, 10_000_000, |_| 75);
        assert!((0.099..0.101).contains(&used), "{used}");
    }
}
