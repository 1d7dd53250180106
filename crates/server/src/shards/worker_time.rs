//! Measures how busy a worker is, and how much of that time it really had a core.

use std::ops::Add;
use std::time::Duration;

/// Totals over a worker's rounds.
#[derive(Clone, Copy, Debug, Default)]
pub struct WorkerTime {
    /// From the start of each round to its end.
    pub busy: Duration,
    /// The part of that which it spent on a core. The rest went to other threads, or to the
    /// machine's host.
    pub running: Duration,
}

impl Add for WorkerTime {
    type Output = WorkerTime;

    fn add(self, other: WorkerTime) -> WorkerTime {
        WorkerTime { busy: self.busy + other.busy, running: self.running + other.running }
    }
}
