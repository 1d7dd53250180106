//! Notices a virtual machine whose host is short of cores.
//!
//! A thread that keeps to one core then waits whenever the host has taken that core away, though another
//! may be running. So for as long as that lasts, the kernel places our threads.

use std::time::{Duration, Instant};

/// Cores' worth of time that the host may take.
const TOLERATED: f32 = 0.5;
/// The kernel's own placing makes the host take less, so we are slow to try again.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);
/// The unit of `/proc/stat`.
const TICKS_A_SECOND: f32 = 100.0;

#[derive(Default)]
pub struct Host {
    /// The last look, and the ticks that had been stolen by then.
    seen: Option<(Instant, u64)>,
    short_at: Option<Instant>,
}

impl Host {
    pub fn is_short_of_cores(&mut self) -> bool {
        let counts = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let stolen = counts.split_whitespace().nth(8).and_then(|ticks| ticks.parse().ok());
        self.judge(Instant::now(), stolen.unwrap_or(0))
    }

    fn judge(&mut self, now: Instant, stolen: u64) -> bool {
        if let Some((then, before)) = self.seen.replace((now, stolen))
            && stolen.saturating_sub(before) as f32 > TOLERATED * TICKS_A_SECOND * (now - then).as_secs_f32()
        {
            self.short_at = Some(now);
        }
        self.short_at.is_some_and(|at| now - at < REMEMBERED_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_takes_a_core_is_distrusted_for_a_while() {
        let (mut host, began) = (Host::default(), Instant::now());
        let looks = [(0, 9000), (1, 9020), (2, 9120), (20, 9120), (40, 9130)];
        let verdicts = looks.map(|(second, stolen)| host.judge(began + Duration::from_secs(second), stolen));
        assert_eq!(verdicts, [false, false, true, true, false]);
    }
}
