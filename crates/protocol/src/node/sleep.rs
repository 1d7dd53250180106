//! The time for which a machine has been suspended or frozen.
//!
//! A node's state machine, and so its heartbeats, go by its [time awake](Now::awake_us). A sleep
//! that one machine has overstated therefore never spreads to another.

use std::collections::VecDeque;

use crate::ids::Now;

/// Only heartbeats of the last few seconds are asked about.
const SLEEPS_KEPT: usize = 64;

/// The first reading of the clocks after each of the last sleeps, oldest first.
#[derive(Default)]
pub(super) struct Sleeps(VecDeque<Now>);

impl Sleeps {
    /// Returns for how long the machine has slept since the last reading.
    pub fn note(&mut self, clocks: Now) -> u64 {
        let slept_us = clocks.slept_us.saturating_sub(self.0.back().map_or(0, |it| it.slept_us));
        if slept_us > 0 {
            self.0.drain(..(self.0.len() + 1).saturating_sub(SLEEPS_KEPT));
            self.0.push_back(clocks);
        }
        slept_us
    }

    /// A time that the monotonic clock had reached when the time awake was `awake_us`.
    pub fn least_mono_us(&self, awake_us: u64) -> u64 {
        awake_us + self.0.iter().rfind(|it| it.awake_us() < awake_us).map_or(0, |it| it.slept_us)
    }
}
