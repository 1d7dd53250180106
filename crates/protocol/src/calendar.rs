//! The cluster's date, as one host reads it from its own clocks.
//!
//! No one wall clock is trusted. Nodes work out what a majority's clocks say from their heartbeats
//! (`node::dates`). A host whose own wall clock agrees goes by that. One whose clock is wrong
//! counts on from the cluster's date by its monotonic clock.
//!
//! When a wall clock steps, the host cannot tell whether that clock is wrong or the monotonic one
//! has stood still, as it does in a machine that is frozen. So it knows no date until it has heard
//! from the others again. Nor does it after a sleep, whose length may be wrong.

use onetrip_commands::CommandRef;
use serde::{Deserialize, Serialize};

use crate::ids::Now;
use crate::sabotage::{Break, broken};

/// A wall clock that is no further than this from what was heard counts as right.
pub const TOLERANCE_MS: i64 = 500;
/// A date that may have been longer than this on its way tells nothing.
pub const MAX_ROUND_TRIP_MS: i64 = 1_000;
/// A peer that is further ahead than this shows that our clocks have stood still.
pub const SHORTEST_FREEZE_MS: u64 = 1_000;

/// What to add to this host's [time awake](Now::awake_us) to get some date.
pub type OffsetMs = i64;

/// The offset of a clock that shows `date_ms` at `mono_us`.
pub fn offset_ms(date_ms: u64, mono_us: u64) -> OffsetMs {
    date_ms.min(i64::MAX as u64 / 2) as i64 - (mono_us / 1000) as i64
}

/// The bounds between which another clock's offset lies.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Span {
    /// If the date was heard at once.
    pub low_ms: OffsetMs,
    /// If it took the whole round trip to arrive.
    pub high_ms: OffsetMs,
}

impl Span {
    /// That of a clock whose offset is known exactly.
    pub fn exact(offset_ms: OffsetMs) -> Span {
        Span { low_ms: offset_ms, high_ms: offset_ms }
    }

    /// That of a clock which showed `date_ms` within the round trip that ended at `arrived_us`.
    pub fn heard(date_ms: u64, arrived_us: u64, round_trip_us: u64) -> Option<Span> {
        let low_ms = offset_ms(date_ms, arrived_us);
        Some(Span { low_ms, high_ms: low_ms + (round_trip_us / 1000) as i64 })
            .filter(|span| span.is_narrow())
    }

    /// The same clock's, after this host has slept for so long.
    pub fn later_by(self, slept_ms: i64) -> Span {
        Span { low_ms: self.low_ms + slept_ms, high_ms: self.high_ms + slept_ms }
    }

    /// Whether it is tight enough to go by.
    pub fn is_narrow(self) -> bool {
        self.high_ms - self.low_ms <= MAX_ROUND_TRIP_MS
    }

    /// Whether a clock with that offset agrees with it.
    pub fn admits(self, offset_ms: OffsetMs) -> bool {
        (self.low_ms - TOLERANCE_MS..=self.high_ms + TOLERANCE_MS).contains(&offset_ms)
    }

    /// The offset within it that is nearest to that one, unless drift cannot explain the gap.
    pub fn nearest_to(self, offset_ms: OffsetMs) -> Option<OffsetMs> {
        let nearest_ms = offset_ms.max(self.low_ms).min(self.high_ms);
        (nearest_ms.abs_diff(offset_ms) <= 2 * TOLERANCE_MS as u64).then_some(nearest_ms)
    }
}

/// A spell in which both of a machine's clocks stood still, as in a paused virtual machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Freeze {
    /// The machine's date at a moment before the freeze.
    pub before_ms: u64,
    /// Its date when it noticed.
    pub noticed_ms: u64,
    /// How far that was behind.
    pub lost_ms: u64,
}

/// Whether a command is or may be too old for a witness.
///
/// A replay counts times to live from the request's date, since it may have completed by that. So a
/// request from a machine that was frozen must not be found in the witnesses. The limit allows for
/// two nodes whose dates are each 2 s out.
///
/// Any other such request is overdue, and the log's cutoff keeps it from a replay. But that has
/// stood still too if the request is from the leader's own machine.
pub fn is_too_old_to_record(
    command: &CommandRef,
    is_beside_leader: impl FnOnce() -> bool,
    now: Now,
) -> bool {
    const OLDEST_MS: u64 = 4_000;
    let is_old = now.wall_ms.saturating_sub(command.clock_ms()) > OLDEST_MS;
    // A node's own upkeep has no date.
    is_old && command.clock_ms() > 0 && is_beside_leader()
        || (is_old || !now.knows_date()) && command.announces_span()
}

/// One reading of a host's clocks, with the cluster's date in place of its own.
#[derive(Clone, Copy, Debug)]
pub struct ClusterTime {
    /// The time as a client's state machines are to see it. They only name sessions and attempts by
    /// its date, so a guess will do.
    pub now: Now,
    /// False if that date is a guess, by which no command may be
    /// [dated](onetrip_commands::Command::dated).
    pub is_date_known: bool,
}

impl ClusterTime {
    /// The time as a replica is to see it.
    pub fn for_replica(self) -> Now {
        Now { wall_ms: if self.is_date_known { self.now.wall_ms } else { 0 }, ..self.now }
    }
}

/// How a host's clocks related to the cluster's date when that was last confirmed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Calendar {
    /// The offset of the cluster's date.
    pub date_ms: OffsetMs,
    /// The offset of the host's own wall clock. It is the same if that clock is right.
    pub own_ms: OffsetMs,
    /// For how long the host had slept by then.
    pub slept_ms: i64,
}

impl Calendar {
    /// That of a host which has heard nothing. No clock has these offsets.
    pub const UNSET: Calendar = Calendar { date_ms: i64::MIN, own_ms: i64::MIN, slept_ms: 0 };

    /// The cluster's date, if it is known. `clocks` are the host's own, uncorrected.
    pub fn date_ms(self, clocks: Now) -> Option<u64> {
        let own_ms = offset_ms(clocks.wall_ms, clocks.awake_us());
        if !is_near(self.slept_since_ms(clocks), 0) {
            None
        } else if is_near(own_ms, self.date_ms) || broken(Break::OwnDateIsTrusted) {
            Some(clocks.wall_ms)
        } else {
            is_near(own_ms, self.own_ms).then(|| self.guess_ms(clocks))
        }
    }

    /// The cluster's date as a peer is to be told it. The own wall clock may have crept ahead of
    /// that or behind it, which must not be passed on.
    pub fn for_peer_ms(self, clocks: Now) -> Option<u64> {
        let date_ms = self.date_ms(clocks)?;
        Some(if broken(Break::PeersDateBearsOutClock) { date_ms } else { self.guess_ms(clocks) })
    }

    /// What the host's own, uncorrected `clocks` come to.
    pub fn time(self, clocks: Now) -> ClusterTime {
        let date_ms = self.date_ms(clocks);
        let wall_ms = date_ms.unwrap_or_else(|| self.guess_ms(clocks));
        ClusterTime { now: Now { wall_ms, ..clocks }, is_date_known: date_ms.is_some() }
    }

    fn guess_ms(self, clocks: Now) -> u64 {
        match self.date_ms == Calendar::UNSET.date_ms {
            true => clocks.wall_ms,
            false => (clocks.awake_us() / 1000)
                .saturating_add_signed(self.date_ms + self.slept_since_ms(clocks)),
        }
    }

    fn slept_since_ms(self, clocks: Now) -> i64 {
        clocks.slept_us as i64 / 1000 - self.slept_ms
    }

    /// Takes it that the cluster's date lies in `span`, while the own wall clock has `own_ms`.
    pub fn confirm(&mut self, own_ms: OffsetMs, span: Span) {
        // Keeping the date where it is spares it the jitter of each new round trip.
        if span.admits(own_ms) {
            self.date_ms = own_ms;
        } else if !(span.low_ms..=span.high_ms).contains(&self.date_ms) {
            self.date_ms = span.low_ms.midpoint(span.high_ms);
        }
        self.own_ms = own_ms;
    }

    /// Takes the date from one peer. That cannot bear out the own wall clock, since the peer may
    /// have its date from us. Two wrong clocks would then lead each other ever further astray.
    pub fn take_from_peer(&mut self, own_ms: OffsetMs, span: Span) {
        if broken(Break::PeersDateBearsOutClock) {
            return self.confirm(own_ms, span);
        }
        if !span.admits(self.date_ms) {
            self.date_ms = span.low_ms.midpoint(span.high_ms);
        }
        self.own_ms = own_ms;
    }
}

/// Whether two clocks agree, or one has not stepped between two readings.
pub fn is_near(a_ms: OffsetMs, b_ms: OffsetMs) -> bool {
    a_ms.abs_diff(b_ms) <= TOLERANCE_MS as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const DATE_MS: u64 = 1_800_000_000_000;

    fn at(ms: u64, error_ms: i64) -> Now {
        Now {
            mono_us: ms * 1000,
            wall_ms: (DATE_MS + ms).saturating_add_signed(error_ms),
            slept_us: 0,
        }
    }

    #[test]
    fn a_right_clock_is_read_exactly_and_a_wrong_one_is_corrected() {
        for (error_ms, read_ms) in [(0, 0), (300, 300), (86_400_000, 40), (i64::MIN, 40)] {
            let mut calendar = Calendar::UNSET;
            assert_eq!(calendar.date_ms(at(0, error_ms)), None);
            let heard = at(100, error_ms);
            let span = Span::heard(DATE_MS + 90, heard.mono_us, 100_000).unwrap();
            calendar.confirm(offset_ms(heard.wall_ms, heard.mono_us), span);
            assert_eq!(calendar.date_ms(at(400, error_ms)), Some(DATE_MS + 400 + read_ms));
        }
    }
}
