//! Notices that a node leads more than it can serve, while the cluster as a whole has room.
//!
//! Such a node *overflows*. Its machine may be sound, and its shards those of a slow partner. A far
//! leader costs tens of milliseconds, but this one makes requests wait for seconds and then refuses
//! them. So it gives shards to any region that has room, until it keeps up.

use super::io::Sample;

/// It must lack credit at so many more samples than not, so that a short backlog moves nothing.
const BEGINS_AT_SAMPLES: u32 = 20;
const ENDS_AT_SAMPLES: u32 = 15;
/// The whole cluster is overloaded if other nodes lack credit for this share of all shards,
const SURGE_SHARDS: f32 = 1.0 / 3.0;
/// or if this share of the peers is overworked. Usually two nodes in five lead.
const SURGE_PEERS: f32 = 0.25;
/// Some leaders work off a surge's backlog later than others. So it is remembered for as many
/// samples as it lasted, up to this many.
const AFTER_SURGE_SAMPLES: u32 = 50;
/// A node that has overflowed takes no shard for this long, whatever room it seems to have.
const CLOSED_US: u64 = 60_000_000;
/// It then takes only those that it has room for, until it has had room for this long.
const WARY_US: u64 = 30_000_000;

#[derive(Default)]
pub(super) struct Overflow {
    short_for: u32,
    surge_for: u32,
    closed_until_us: u64,
    wary_until_us: u64,
    pub is_overflowing: bool,
}

impl Overflow {
    /// `would_gain` says whether fewer shards would help it, and `overworked` is the share of its
    /// peers that are.
    pub fn note(&mut self, now_us: u64, latest: Sample, would_gain: bool, overworked: f32) {
        let count = |samples: u32, holds: bool, most| match holds {
            true => (samples + 1).min(most),
            false => samples.saturating_sub(1),
        };
        let is_surge = latest.short_elsewhere >= SURGE_SHARDS || overworked >= SURGE_PEERS;
        self.surge_for = count(self.surge_for, is_surge, AFTER_SURGE_SAMPLES);
        let is_short_alone = latest.is_short_here && self.surge_for == 0;
        self.short_for = count(self.short_for, is_short_alone, BEGINS_AT_SAMPLES);
        let least = if self.is_overflowing { ENDS_AT_SAMPLES + 1 } else { BEGINS_AT_SAMPLES };
        self.is_overflowing = would_gain && self.short_for >= least;
        if self.is_overflowing {
            self.closed_until_us = now_us + CLOSED_US;
        }
    }

    /// The node has just been found full.
    pub fn note_full(&mut self, now_us: u64) {
        if self.is_closed(now_us) || self.is_wary(now_us) {
            self.wary_until_us = now_us + WARY_US;
        }
    }

    /// Whether it should count as full.
    pub fn is_closed(&self, now_us: u64) -> bool {
        now_us < self.closed_until_us
    }

    /// Whether it should count as strained, so that even its own shards return only into room.
    pub fn is_wary(&self, now_us: u64) -> bool {
        now_us < self.wary_until_us
    }
}

#[test]
fn a_node_overflows_only_if_its_lack_lasts_and_fewer_shards_would_help_and_others_cope() {
    let overflows = |samples: u64, short_elsewhere, would_gain, overworked| {
        let mut overflow = Overflow::default();
        let short = Sample { is_short_here: true, short_elsewhere, ..Sample::default() };
        (0..samples)
            .for_each(|it| overflow.note(it * Sample::EVERY_US, short, would_gain, overworked));
        overflow.is_overflowing
    };
    assert!(overflows(20, 0.2, true, 0.1));
    assert!(!overflows(19, 0.2, true, 0.1));
    assert!(!overflows(500, 0.5, true, 0.1));
    assert!(!overflows(500, 0.2, false, 0.1));
    assert!(!overflows(500, 0.2, true, 0.4));
}

#[test]
fn a_hiccup_of_the_others_every_few_seconds_hides_no_overflow() {
    let mut overflow = Overflow::default();
    for sample in 0..30 {
        let short_elsewhere = if sample % 15 == 0 { 1.0 } else { 0.0 };
        let short = Sample { is_short_here: true, short_elsewhere, ..Sample::default() };
        overflow.note(sample * Sample::EVERY_US, short, true, 0.0);
    }
    assert!(overflow.is_overflowing);
}
