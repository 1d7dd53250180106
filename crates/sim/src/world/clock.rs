//! One machine's idea of the time.

use onetrip_protocol::calendar::{Calendar, ClusterTime};
use onetrip_protocol::ids::Now;

/// The true date at which every schedule starts.
pub const EPOCH_MS: u64 = 1_800_000_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// Monotonic microseconds for each true millisecond.
    pub speed: u64,
    /// The true time at which the process started. Its monotonic clock counts from then.
    pub started_us: u64,
    /// The sleep that it knows of. All sleep, known or not, moves `started_us` on.
    pub slept_us: u64,
    /// The error of its wall clock, which the others' clocks should correct.
    pub wall_error_ms: i64,
    /// An error of the date that it goes by, which nothing corrects. Wrong clocks on a majority
    /// could bring that about, and it must never cost more than keys' times to live.
    pub date_error_ms: i64,
}

impl Clock {
    pub fn read(&self, true_us: u64) -> Now {
        Now {
            mono_us: (true_us - self.started_us) * self.speed / 1000 + self.slept_us,
            slept_us: self.slept_us,
            wall_ms: (EPOCH_MS + true_us / 1000).saturating_add_signed(self.wall_error_ms),
        }
    }

    /// Puts this host's error into a time that a calendar has given.
    pub fn mislead(&self, now: Now) -> Now {
        let error_ms = if now.knows_date() { self.date_error_ms } else { 0 };
        Now { wall_ms: now.wall_ms.saturating_add_signed(error_ms), ..now }
    }

    /// What a host with that calendar goes by.
    pub fn time(&self, calendar: Calendar, true_us: u64) -> ClusterTime {
        let time = calendar.time(self.read(true_us));
        ClusterTime { now: self.mislead(time.now), ..time }
    }

    /// The true time by which the monotonic clock has reached `mono_us`.
    pub fn true_us(&self, mono_us: u64) -> u64 {
        self.started_us + (mono_us.saturating_sub(self.slept_us) * 1000).div_ceil(self.speed)
    }
}
