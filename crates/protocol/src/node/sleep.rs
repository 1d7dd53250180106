//! The time for which a machine has been suspended or frozen.
//!
//! No clock of a frozen machine counts its sleep, but its peers' do. So links carry the sender's
//! [`Timestamp`] ahead of its messages, and the receiver first sets its monotonic clock forward to
//! what [`PeerClock`] makes of that. Invariant: no message is handled by a clock that is over a
//! one-way trip behind the time at which the message was sent.
//!
//! Timestamps and heartbeats go by the [time awake](Now::awake_us), which is never set forward. A
//! sleep that one machine has overstated therefore never spreads to another.
//!
//! A machine that is reverted with its memory seems to have been frozen since its snapshot. So a
//! node takes a [`LongFreeze`] for a crash.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::disks::BootId;
use crate::ids::Now;
use crate::remote_clock::less_drift_us;
use crate::sabotage::{Break, broken};

/// Only heartbeats of the last few seconds are asked about.
const SLEEPS_KEPT: usize = 64;
/// A link carries at most one timestamp in this time, and a clock is set forward by no less.
const RESOLUTION_US: u64 = 10_000;
/// One freeze is learnt of in many steps, as the messages that have waited are read within this.
const WAKING_US: u64 = 250_000;
/// No machine is taken to go back to a snapshot that is younger than this. Shorter freezes, such as
/// a live migration's, are common and cost no restart.
const LONG_FREEZE_US: u64 = 1_000_000;

/// A time that a process has reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timestamp {
    boot: BootId,
    awake_us: u64,
}

impl Timestamp {
    /// That of the process `boot`, whose node's state machine is at `now_us`.
    pub fn new(boot: BootId, now_us: u64) -> Timestamp {
        Timestamp { boot, awake_us: now_us - now_us % RESOLUTION_US }
    }
}

/// How one peer's timestamps bound our own monotonic clock.
#[derive(Clone, Copy, Debug)]
pub struct PeerClock {
    boot: BootId,
    /// The least by which our clock is ahead of the peer's, less the drift of that.
    offset_us: i64,
}

impl PeerClock {
    /// The peer was at `peers_us` when a heartbeat reached it that we sent at `own_us` or later.
    /// The bound from an `earlier` heartbeat still holds, and is kept if it is the tighter one.
    pub(super) fn new(
        boot: BootId,
        (own_us, peers_us): (u64, u64),
        earlier: Option<PeerClock>,
    ) -> PeerClock {
        let offset_us = own_us as i64 - less_drift_us(peers_us) as i64;
        let tighter = earlier.filter(|it| it.boot == boot && it.offset_us > offset_us);
        tighter.unwrap_or(PeerClock { boot, offset_us })
    }

    /// The time to which our monotonic clock must be set forward, if `stamp` shows it to be behind.
    pub fn catch_up_us(self, stamp: Timestamp, now: Now) -> Option<u64> {
        let least_us = less_drift_us(stamp.awake_us).saturating_add_signed(self.offset_us);
        let is_behind = stamp.boot == self.boot && least_us >= now.mono_us + RESOLUTION_US;
        (is_behind && !broken(Break::FreezeGoesUnnoticed)).then_some(least_us)
    }
}

/// Notices that the machine was frozen for so long that it may have forgotten its promises.
///
/// Only time that its own clocks have missed counts. They count a suspend, and the time in which a
/// process is paused or starved, and a majority with such a node must go on serving.
#[derive(Default)]
pub struct LongFreeze {
    /// A freeze may be learnt of in many steps, from messages that have waited, so they add up.
    /// Half of the time awake is taken off, which is more than any peer's clock can gain on ours.
    lately_us: u64,
    /// The time awake at the last step.
    awake_us: u64,
}

impl LongFreeze {
    /// Notes that the clock must be set forward to `mono_us`. If this is true, the host must
    /// restart the process before it takes another message, unless the cluster has one region.
    pub fn is_shown_by(&mut self, now: Now, mono_us: u64) -> bool {
        let passed_us = now.awake_us().saturating_sub(self.awake_us);
        self.awake_us = now.awake_us();
        let earlier_us = self.lately_us.saturating_sub(passed_us / 2);
        self.lately_us =
            mono_us - now.mono_us + if broken(Break::FreezesDoNotAddUp) { 0 } else { earlier_us };
        self.lately_us >= LONG_FREEZE_US && !broken(Break::LongFrozenNodeGoesOn)
    }
}

/// The first reading of the clocks after each of the last sleeps, oldest first.
#[derive(Default)]
pub(super) struct Sleeps(VecDeque<Now>);

impl Sleeps {
    /// Returns for how long the machine has slept since the last reading.
    pub fn note(&mut self, clocks: Now) -> u64 {
        let slept_us = clocks.slept_us.saturating_sub(self.total_us());
        if slept_us > 0 {
            // Or the steps of one freeze would push all else out.
            self.0.pop_back_if(|last| {
                last.awake_us() / RESOLUTION_US == clocks.awake_us() / RESOLUTION_US
            });
            self.0.drain(..(self.0.len() + 1).saturating_sub(SLEEPS_KEPT));
            self.0.push_back(clocks);
        }
        slept_us
    }

    pub fn total_us(&self) -> u64 {
        self.0.back().map_or(0, |it| it.slept_us)
    }

    /// The most that it has slept since the time awake was `awake_us`.
    pub fn since_us(&self, awake_us: u64) -> u64 {
        self.total_us() + awake_us - self.least_mono_us(awake_us)
    }

    /// The length of the sleep that it is just learning of.
    pub fn lately_us(&self, now_us: u64) -> u64 {
        self.since_us(now_us.saturating_sub(WAKING_US))
    }

    /// A time that the monotonic clock had reached when the time awake was `awake_us`.
    pub fn least_mono_us(&self, awake_us: u64) -> u64 {
        awake_us + self.0.iter().rfind(|it| it.awake_us() < awake_us).map_or(0, |it| it.slept_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a freeze shows, if the node is awake and then frozen for so long, again and again.
    fn restarts(times: u64, awake_ms: u64, frozen_ms: u64) -> bool {
        let (mut freeze, mut now) = (LongFreeze::default(), Now::default());
        (0..times).any(|_| {
            now.mono_us += awake_ms * 1000;
            let is_long = freeze.is_shown_by(now, now.mono_us + frozen_ms * 1000);
            now.mono_us += frozen_ms * 1000;
            now.slept_us += frozen_ms * 1000;
            is_long
        })
    }

    #[test]
    fn only_a_long_freeze_restarts_a_node() {
        assert!(restarts(1, 60_000, 1_000), "after a long silence");
        assert!(restarts(20, 10, 100), "learnt of from heartbeats that have waited");
        assert!(!restarts(1_000, 10_000, 900), "short freezes");
        assert!(!restarts(100_000, 100, 20), "a peer whose clock is a fifth too fast");
    }
}
