//! One rate that takes what others leave of a link or a disk, judged by the delay there.
//!
//! On busy machines a delay varies by tens of milliseconds whatever we send, but it keeps coming
//! back to its least. A queue of our own does not. So the rate rises whenever the least delay is
//! seen, and is cut only once that has not happened for far longer than such jitter lasts. It then
//! stays for long just below the rate at which that happened, as CUBIC's window does (RFC 9438).
//!
//! So slow a judgement is safe because the rate also falls at once in proportion to the delay, as
//! it would under a window of bytes in flight. A rate that is a tenth too high then makes a queue
//! of a tenth of a round trip, and not one that grows. `journal/pace-of-copies.md` has the figures.

use std::time::{Duration, Instant};

/// Where a rate begins, unless its least is higher.
const FIRST_BYTES_PER_S: f64 = (16 << 20) as f64;
/// The delay is looked at this often.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A period is a round trip, or this long at least.
const LEAST_PERIOD: Duration = Duration::from_millis(100);
/// A delay that is less than this above the least shows that there is no queue.
const LATE: Duration = Duration::from_millis(4);
/// The delays that we see are smoothed, so with jitter they seldom come as close. It excuses up to
/// this much more.
const MOST_EXCUSED: Duration = Duration::from_millis(7);
/// A queue that has stood for so long is taken for ours, whatever the jitter.
const MOST_PATIENCE: Duration = Duration::from_secs(4);
/// What is remembered of jitter after each period. It halves in about half a minute.
const JITTER_FADES_TO: f64 = 0.998;
/// A queue that outlasts this many cuts is not of our making.
const MOST_CUTS: u32 = 5;
/// Each period's rise of the rate would add a queue of this length to a full link.
const STEP: Duration = Duration::from_millis(7);
/// The same, near the rate at which the link was last full.
const CAUTIOUS_STEP: Duration = Duration::from_micros(500);
/// After a pause of this length, what was learnt no longer holds.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// All rates are in bytes a second.
pub struct Pace {
    least: u64,
    most: u64,
    /// The rate while there is no queue.
    full_rate: f64,
    /// The delay without a queue.
    least_delay: Option<Duration>,
    /// By how much the delay exceeded that at the last look.
    queue: Duration,
    looked_at: Instant,
    /// When the bytes allowed so far will have been paid for.
    busy_until: Instant,
    period: Period,
    standing: Option<Standing>,
    /// About the rate that filled the link when the rate was last cut. Zero if none is known.
    cut_at: f64,
    /// By how much the delay falls in the mean period. A queue of ours hardly ever does.
    jitter: Duration,
    /// The longest time for which a queue has lately stood, and then gone without a cut.
    jitter_lasts: Duration,
}

/// A queue that has not been seen empty for a period or more.
#[derive(Default)]
struct Standing {
    cuts: u32,
    /// Since the last of those. The time in which it drained does not count.
    lasted: Duration,
    /// Its least length in the last period.
    queue: Duration,
}

struct Period {
    began: Instant,
    /// For how much of it the bytes were paid for.
    busy: Duration,
    shortest_queue: Option<Duration>,
    /// The sum of the delay's falls.
    falls: Duration,
}

impl Period {
    fn new(began: Instant) -> Period {
        Period { began, busy: Duration::ZERO, shortest_queue: None, falls: Duration::ZERO }
    }
}

impl Pace {
    pub fn new(least: u64, most: u64, now: Instant) -> Pace {
        let least = least.min(most);
        Pace {
            least,
            most,
            full_rate: FIRST_BYTES_PER_S.clamp(least as f64, most as f64),
            least_delay: None,
            queue: Duration::ZERO,
            looked_at: now,
            busy_until: now,
            period: Period::new(now),
            standing: None,
            cut_at: 0.0,
            jitter: Duration::ZERO,
            jitter_lasts: Duration::ZERO,
        }
    }

    /// How much to send at once, so that nothing waits long behind it.
    pub fn piece_bytes(&self) -> usize {
        ((self.full_rate * LATE.as_secs_f64() / 2.0) as usize).clamp(32 << 10, 1 << 20)
    }

    /// When `bytes` more may be sent. Now and then it asks for the `delay` since it last did.
    pub fn reserve(
        &mut self,
        now: Instant,
        bytes: usize,
        delay: impl FnOnce() -> Option<Duration>,
    ) -> Instant {
        if now > self.busy_until + FORGET_AFTER {
            *self = Pace::new(self.least, self.most, now);
        }
        if now >= self.looked_at + LOOK_EVERY {
            self.looked_at = now;
            self.note(delay());
        }
        if now >= self.period.began + self.round_trip() {
            self.end_period(now);
        }
        let rate = (self.full_rate * self.share_beside(self.queue)).max(self.least as f64);
        let cost = Duration::from_secs_f64(bytes as f64 / rate);
        // A sender that was woken late may make up for some of the lost time.
        let start = self.busy_until.max(now - LATE / 2);
        self.busy_until = start + cost;
        self.period.busy += cost;
        start
    }

    fn round_trip(&self) -> Duration {
        LEAST_PERIOD.max(self.least_delay.unwrap_or_default())
    }

    /// What is left of a window's rate if a queue of this length adds to the round trip.
    fn share_beside(&self, queue: Duration) -> f64 {
        self.round_trip().div_duration_f64(self.round_trip() + queue)
    }

    fn note(&mut self, delay: Option<Duration>) {
        let Some(delay) = delay else { return self.queue = Duration::ZERO };
        let least_delay = self.least_delay.get_or_insert(delay);
        *least_delay = delay.min(*least_delay);
        let before = std::mem::replace(&mut self.queue, delay - *least_delay);
        self.period.falls += before.saturating_sub(self.queue);
        let shortest = self.period.shortest_queue.get_or_insert(self.queue);
        *shortest = self.queue.min(*shortest);
    }

    fn end_period(&mut self, now: Instant) {
        let period = std::mem::replace(&mut self.period, Period::new(now));
        let length = now - period.began;
        self.jitter_lasts = self.jitter_lasts.mul_f64(JITTER_FADES_TO);
        // A disk that nobody else uses has no delay to tell.
        let queue = period.shortest_queue.unwrap_or_default();
        self.jitter = self.jitter.mul_f64(0.95) + period.falls.mul_f64(0.05);
        if queue < LATE + self.jitter.mul_f64(1.5).min(MOST_EXCUSED) {
            self.note_empty(period.busy > length.mul_f64(0.7));
        } else {
            let before = self.standing.take().unwrap_or_default();
            let is_draining = before.cuts > 0 && queue < before.queue / 4 * 3;
            let lasted = before.lasted + if is_draining { Duration::ZERO } else { length };
            let patience = MOST_PATIENCE.min(4 * self.round_trip() + 3 * self.jitter_lasts);
            self.standing = match lasted < patience {
                true => Some(Standing { lasted, queue, ..before }),
                false => self.cut(Standing { lasted, queue: queue.min(before.queue), ..before }),
            };
        }
        self.full_rate = self.full_rate.clamp(self.least as f64, self.most as f64);
    }

    fn note_empty(&mut self, is_rate_used: bool) {
        // Near the rate that last filled the link, a queue that has gone may have been ours.
        let is_near = (0.7 * self.cut_at..1.2 * self.cut_at).contains(&self.full_rate);
        if let Some(standing) = self.standing.take().filter(|it| it.cuts == 0 && !is_near) {
            self.jitter_lasts = self.jitter_lasts.max(standing.lasted);
        }
        if is_rate_used {
            self.full_rate /= self.share_beside(if is_near { CAUTIOUS_STEP } else { STEP });
        }
    }

    fn cut(&mut self, Standing { cuts, lasted, queue }: Standing) -> Option<Standing> {
        if cuts == MOST_CUTS {
            self.least_delay = self.least_delay.map(|it| it + queue);
            self.queue = Duration::ZERO;
            return None;
        }
        self.full_rate *= self.share_beside(queue);
        if cuts == 0 {
            // A link is full at about the same rate each time.
            let is_lower = self.full_rate < 0.8 * self.cut_at;
            self.cut_at = if is_lower { 0.0 } else { self.full_rate };
        } else {
            // The first cut would have ended a queue of ours.
            (self.cut_at, self.jitter_lasts) = (0.0, self.jitter_lasts.max(lasted));
        }
        self.full_rate *= 0.75;
        Some(Standing { cuts: cuts + 1, lasted: Duration::ZERO, queue })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const SECONDS: u64 = 120;

    /// What became of a link.
    #[derive(Debug)]
    struct Shares {
        /// Of its capacity.
        used: f64,
        /// Of the time, with a queue of 10 ms or more.
        queueing: f64,
        longest_queue_ms: u128,
    }

    /// Sends through a queue that drains at `capacity`, and whose length is seen a round trip
    /// later. As on a real link, eight streams each smooth their delays, and the pace is told the
    /// least of those since it last asked.
    fn send(capacity: f64, most: u64, round_trip_ms: impl Fn(u64) -> u64) -> Shares {
        let began = Instant::now();
        let mut pace = Pace::new(4 << 20, most, began);
        let (mut queued, mut sent, mut next) = (0.0_f64, 0, (began, 0));
        let (mut waits, mut smoothed, mut quickest) = (Vec::new(), [None; 8], None);
        for ms in 0..SECONDS * 1000 {
            let now = began + Duration::from_millis(ms);
            queued = (queued - capacity / 1000.0).max(0.0);
            waits.push(Duration::from_secs_f64(queued / capacity));
            let seen = waits[ms.saturating_sub(round_trip_ms(ms)) as usize];
            let delay = Duration::from_millis(round_trip_ms(ms)) + seen;
            while next.0 <= now {
                (queued, sent) = (queued + next.1 as f64, sent + next.1);
                smoothed.rotate_left(1);
                let delay = (7 * smoothed[0].unwrap_or(delay) + delay) / 8;
                smoothed[0] = Some(delay);
                quickest = Some(delay.min(quickest.unwrap_or(delay)));
                let bytes = pace.piece_bytes();
                next = (pace.reserve(now, bytes, || quickest.take()), bytes);
            }
        }
        let long = waits.iter().filter(|wait| wait.as_millis() >= 10).count();
        Shares {
            used: sent as f64 / SECONDS as f64 / capacity,
            queueing: long as f64 / waits.len() as f64,
            longest_queue_ms: waits.iter().max().unwrap().as_millis(),
        }
    }

    #[test]
    fn it_uses_over_half_of_any_link_and_rarely_makes_a_queue() {
        for capacity in [25e6, 125e6, 600e6] {
            for round_trip_ms in [1, 75, 150, 200] {
                let it = send(capacity, 1 << 30, |_| round_trip_ms);
                assert!(
                    it.used > 0.7 && it.queueing < 0.01 && it.longest_queue_ms < 75,
                    "{capacity} {round_trip_ms}: {it:?}"
                );
            }
        }
    }

    #[test]
    fn a_longer_route_is_not_taken_for_a_queue() {
        let it = send(125e6, 1 << 30, |ms| if ms < 10_000 { 75 } else { 110 });
        assert!(it.used > 0.6, "{it:?}");
    }

    #[test]
    fn the_jitter_of_busy_machines_is_not_taken_for_a_queue() {
        // As between full virtual machines: 7 ms at the median, and 95 at the 99th percentile.
        let jitter_ms = |draw: u64| {
            let mut random = StdRng::seed_from_u64(draw);
            let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
            (7.0 * (1.12 * normal).exp()) as u64
        };
        for (capacity, lasts_ms) in [(125e6, 50), (125e6, 150), (125e6, 400), (300e6, 100)] {
            let jitters_ms = Vec::from_iter((0..=SECONDS * 1000 / lasts_ms).map(jitter_ms));
            for least_ms in [75, 200] {
                let round_trip_ms = |ms| least_ms + jitters_ms[(ms / lasts_ms) as usize];
                let it = send(capacity, 1 << 30, round_trip_ms);
                assert!(
                    it.used > 0.5 && it.longest_queue_ms < 150,
                    "{capacity} {lasts_ms} {least_ms}: {it:?}"
                );
            }
        }
    }

    #[test]
    fn it_keeps_to_the_operators_limit() {
        let it = send(100e6, 10_000_000, |_| 75);
        assert!((0.099..0.101).contains(&it.used), "{it:?}");
    }
}
