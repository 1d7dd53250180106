//! Keeps a busy thread on one core, for as long as nothing crowds it there.
//!
//! A thread that sleeps thousands of times a second may be placed anew at each wake-up, on a core whose
//! caches are cold. And one that has fallen behind no longer sleeps, so it stays on the core that slowed it.
//! `journal/cores.md` has what both cost.
//!
//! Only speed depends on this, so whatever fails leaves the thread to the kernel.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use crate::cores::{self, Claim};

const LOOK_EVERY: Duration = Duration::from_millis(10);
/// A thread may wait for its core for this share of the time,
const TOLERATED: f32 = 0.2;
/// and moves once it has waited this much more.
const PATIENCE: Duration = Duration::from_millis(4);
/// When every core is claimed.
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(200);

pub struct Seat {
    /// Where the kernel counts this thread's waits for a core.
    counts: Option<File>,
    taken: Option<(Claim, Stay)>,
    next_look: Instant,
}

struct Stay {
    looked: Instant,
    /// By the thread in all, at that look.
    waited: Duration,
    annoyance: Duration,
}

impl Stay {
    fn begin(now: Instant, waited: Duration) -> Stay {
        Stay { looked: now, waited, annoyance: Duration::ZERO }
    }

    fn is_bearable(&mut self, now: Instant, waited: Duration) -> bool {
        let tolerated = (now - self.looked).mul_f32(TOLERATED);
        self.annoyance = (self.annoyance + waited.saturating_sub(self.waited)).saturating_sub(tolerated);
        (self.looked, self.waited) = (now, waited);
        self.annoyance < PATIENCE
    }
}

impl Seat {
    pub fn of_this_thread() -> Seat {
        let counts = File::open("/proc/thread-self/schedstat").ok();
        Seat { counts, taken: None, next_look: Instant::now() }
    }

    /// To be called often while the thread is busy.
    pub fn keep(&mut self, now: Instant) {
        if now < self.next_look {
            return;
        }
        self.next_look = now + LOOK_EVERY;
        let Some(waited) = cores::are_claims_welcome().then(|| self.waited()).flatten() else {
            return self.leave();
        };
        if self.taken.as_mut().is_some_and(|(_, stay)| stay.is_bearable(now, waited)) {
            return;
        }
        let claim = match self.taken.take() {
            Some((claim, _)) => claim.exchange(),
            None => Claim::take(),
        };
        match claim {
            Some(claim) => self.taken = Some((claim, Stay::begin(now, self.waited().unwrap_or(waited)))),
            None => self.next_look = now + TRY_AGAIN_AFTER,
        }
    }

    pub fn leave(&mut self) {
        self.taken = None;
    }

    fn waited(&self) -> Option<Duration> {
        let mut text = [0; 64];
        let length = self.counts.as_ref()?.read_at(&mut text, 0).ok()?;
        str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_bears_short_waits_for_ever_but_not_a_rival() {
        let (began, ms) = (Instant::now(), Duration::from_millis);
        let mut stay = Stay::begin(began, ms(500));
        assert!((1..=100).all(|look| stay.is_bearable(began + ms(10 * look), ms(500 + look))));
        assert!(!stay.is_bearable(began + ms(1010), ms(607)));
    }
}
