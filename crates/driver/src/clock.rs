//! A process's clocks, and the cluster's date by them. See [`onetrip_protocol::calendar`].

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime};

use onetrip_commands::Moment;
use onetrip_pacing::{Uptime, time_awake};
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

/// Waits until another node's lease of that length is over. A timer alone may be slewed.
pub async fn outlast(length: Duration) {
    let end = time_awake() + length;
    while let Some(left) = end.checked_sub(time_awake()) {
        tokio::time::sleep(left).await;
    }
}

/// Any thread may read it without a lock. One thread at a time sets its calendar.
#[derive(Debug)]
pub struct Clock {
    started: Uptime,
    awake_at_start: Duration,
    date_ms: AtomicI64,
    own_ms: AtomicI64,
    slept_ms: AtomicI64,
}

impl Default for Clock {
    fn default() -> Clock {
        let Calendar { date_ms, own_ms, slept_ms } = Calendar::UNSET;
        let (started, awake_at_start) = Uptime::with_time_awake();
        Clock {
            started,
            awake_at_start,
            date_ms: date_ms.into(),
            own_ms: own_ms.into(),
            slept_ms: slept_ms.into(),
        }
    }
}

impl Clock {
    /// Zero on its monotonic clock.
    pub fn started(&self) -> Uptime {
        self.started
    }

    /// The machine's own clocks, uncorrected.
    pub fn read(&self) -> Now {
        loop {
            let (uptime, awake) = Uptime::with_time_awake();
            let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            if time_awake() < awake + READ_WITHIN {
                let awake = awake - self.awake_at_start;
                let slept_us = (uptime - (self.started + awake)).as_micros() as u64;
                let mono_us = awake.as_micros() as u64 + slept_us;
                return Now { mono_us, slept_us, wall_ms: wall.as_millis() as u64 };
            }
        }
    }

    /// The monotonic clock and the cluster's date.
    pub fn time(&self) -> ClusterTime {
        self.calendar().time(self.read())
    }

    /// A time on its monotonic clock, which may lie before zero.
    pub(crate) fn signed_us(&self, time: Uptime) -> i64 {
        (time - self.started).as_micros() as i64 - (self.started - time).as_micros() as i64
    }

    /// What gives the cluster's date for a [reading](Clock::read).
    pub fn calendar(&self) -> Calendar {
        // In this order, no step or sleep looks confirmed beside the date from before it.
        let slept_ms = self.slept_ms.load(Ordering::Acquire);
        let own_ms = self.own_ms.load(Ordering::Acquire);
        Calendar { slept_ms, own_ms, date_ms: self.date_ms.load(Ordering::Relaxed) }
    }

    /// Takes a calendar that counts the time awake from `later_us` on ours.
    pub fn set_calendar(&self, calendar: Calendar, later_us: u64) {
        let later_ms = (later_us / 1000) as i64;
        self.date_ms.store(calendar.date_ms.saturating_sub(later_ms), Ordering::Relaxed);
        self.own_ms.store(calendar.own_ms.saturating_sub(later_ms), Ordering::Release);
        self.slept_ms.store(calendar.slept_ms, Ordering::Release);
    }

    /// How far the wall clock is ahead of the date that this process goes by, which is zero if the
    /// clock is right. None while it knows no date.
    pub fn error_ms(&self) -> Option<i64> {
        let clocks = self.read();
        Some(clocks.wall_ms.wrapping_sub(self.calendar().date_ms(clocks)?) as i64)
    }
}
