//! A process's clocks, and the cluster's date by them. See [`onetrip_protocol::calendar`].

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use onetrip_commands::Moment;
use onetrip_protocol::calendar::{Calendar, ClusterTime};
use onetrip_protocol::ids::Now;

/// A thread that is held up for longer between the two clocks reads them again.
const READ_WITHIN: Duration = Duration::from_millis(10);

/// The present by this machine's clock. A [`Client`](crate::Client) puts the cluster's date in its
/// place.
pub fn moment() -> Moment {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Moment { now_ms: now.as_millis() as u64, seed: rand::random() }
}

/// Any thread may read it without a lock. One thread at a time sets its calendar.
#[derive(Debug)]
pub struct Clock {
    started: Instant,
    date_ms: AtomicI64,
    own_ms: AtomicI64,
}

impl Default for Clock {
    fn default() -> Clock {
        let Calendar { date_ms, own_ms } = Calendar::UNSET;
        Clock { started: Instant::now(), date_ms: date_ms.into(), own_ms: own_ms.into() }
    }
}

impl Clock {
    /// Zero on its monotonic clock.
    pub fn started(&self) -> Instant {
        self.started
    }

    /// The machine's own clocks, uncorrected.
    pub fn read(&self) -> Now {
        loop {
            let mono = self.started.elapsed();
            let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            if self.started.elapsed() < mono + READ_WITHIN {
                return Now { mono_us: mono.as_micros() as u64, wall_ms: wall.as_millis() as u64 };
            }
        }
    }

    /// The monotonic clock and the cluster's date.
    pub fn time(&self) -> ClusterTime {
        self.calendar().time(self.read())
    }

    /// An instant on its monotonic clock, which may lie before zero.
    pub(crate) fn signed_us(&self, instant: Instant) -> i64 {
        match instant.checked_duration_since(self.started) {
            Some(after) => after.as_micros() as i64,
            None => -((self.started - instant).as_micros() as i64),
        }
    }

    /// What gives the cluster's date for a [reading](Clock::read).
    pub fn calendar(&self) -> Calendar {
        // In this order, a step never looks confirmed beside the date from before it.
        let own_ms = self.own_ms.load(Ordering::Acquire);
        Calendar { own_ms, date_ms: self.date_ms.load(Ordering::Relaxed) }
    }

    /// Takes a calendar whose monotonic clock was at zero at `started`, which is not before ours.
    pub fn set_calendar(&self, calendar: Calendar, started: Instant) {
        let later_ms = (started - self.started).as_millis() as i64;
        self.date_ms.store(calendar.date_ms.saturating_sub(later_ms), Ordering::Relaxed);
        self.own_ms.store(calendar.own_ms.saturating_sub(later_ms), Ordering::Release);
    }

    /// How far the wall clock is ahead of the date that this process goes by, which is zero if the
    /// clock is right. None while it knows no date.
    pub fn error_ms(&self) -> Option<i64> {
        let clocks = self.read();
        Some(clocks.wall_ms.wrapping_sub(self.calendar().date_ms(clocks)?) as i64)
    }
}
