//! Tells within a fifth of a second that a leader's machine has fallen silent.
//!
//! A node that leads shards sends a [`Pulse`] to their followers' nodes every [`PULSE_US`]. If a
//! steady pulse stops, those nodes *suspect* it, and their replicas begin a round of pre-votes.
//! That disturbs nobody, and is timed to end when the *patience* does. A pulse before then ends it.
//!
//! The patience is short only for a peer that has earned it. Whatever its pulses have lately been
//! late by is added, so on starved machines and lossy links it soon passes the election timeout,
//! and only Raft's own timers count. Nothing here bears on safety. See `journal/pulses.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::geography::Geography;
use crate::ids::{NodeId, Region};

/// The time between two pulses.
pub const PULSE_US: u64 = 20_000;
/// A pulse that is no later than this counts as on time.
const TOLERANCE_US: u64 = 10_000;
/// No shorter silence is suspicious.
const LEAST_SILENCE_US: u64 = 2 * PULSE_US + TOLERANCE_US;
/// The least patience, in percent of the election timeout. By default that is 190 ms, which leaves
/// 20 ms beyond a stop of 150 ms that begins just before a pulse is due.
const PATIENCE_PERCENT: u64 = 38;
/// A peer's lateness is forgiven by half in this time.
const HALF_LIFE_US: u64 = 10_000_000;
/// A peer is judged only once its pulses have gone on for this long.
const KNOWN_AFTER_US: u64 = 2_000_000;
/// A peer that has outlasted our patience and was alive after all is not suspected for this long.
const MISJUDGED_US: u64 = 300_000_000;
/// A silence of more election timeouts than this was an outage, and says nothing of the next one.
const OUTAGE_TIMEOUTS: u64 = 3;

/// A sign of life from a node that leads shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pulse {
    /// It changes whenever the sender has meant to leave pulses out.
    pub series: u32,
}

/// A node has missed its pulses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Suspicion {
    /// Which node.
    pub node: NodeId,
    /// How much patience is left. No round of pre-votes takes less than this.
    pub overdue_in_us: u64,
}

/// What a node makes of the pulses that it gets.
pub struct Pulses {
    timeout_us: u64,
    peers: BTreeMap<NodeId, Peer>,
    /// The time of the last call. Calls are due every [`PULSE_US`].
    awake_us: u64,
}

#[derive(Default)]
struct Peer {
    series: u32,
    heard_us: u64,
    /// The sum of what its pulses were late by, each with the weight of its age.
    lateness_us: f64,
    /// It is not suspected unless it has been heard at this time or later.
    judged_from_us: u64,
    /// The time that a round of pre-votes without it takes at least.
    round_us: u64,
    is_suspected: bool,
}

impl Peer {
    fn patience_us(&self, timeout_us: u64) -> u64 {
        timeout_us * PATIENCE_PERCENT / 100 + self.lateness_us as u64
    }

    /// When to suspect it, if ever.
    fn due_us(&self, timeout_us: u64) -> Option<u64> {
        let patience_us = self.patience_us(timeout_us);
        let least_us = LEAST_SILENCE_US + self.lateness_us as u64;
        (!self.is_suspected && self.heard_us >= self.judged_from_us && patience_us < timeout_us)
            .then(|| self.heard_us + patience_us.saturating_sub(self.round_us).max(least_us))
    }
}

impl Pulses {
    /// It knows no peer yet.
    pub fn new(election_timeout_us: u64) -> Pulses {
        Pulses { timeout_us: election_timeout_us, peers: BTreeMap::new(), awake_us: 0 }
    }

    /// Takes up the distances between so many voting regions. Call it now and then.
    pub fn follow(
        &mut self,
        (geography, regions): (&Geography, usize),
        region_of: impl Fn(NodeId) -> Option<Region>,
    ) {
        self.peers.retain(|&node, peer| {
            let Some(region) = region_of(node) else { return false };
            peer.round_us = geography.quickest_round_without_us(region, regions).unwrap_or(0);
            true
        });
    }

    /// Takes a pulse. True if its sender was suspected, which the replicas must then be told.
    pub fn hear(&mut self, now_us: u64, from: NodeId, pulse: Pulse) -> bool {
        self.excuse_own_pause(now_us);
        let (peer, timeout_us) = (self.peers.entry(from).or_default(), self.timeout_us);
        let gap_us = now_us.saturating_sub(peer.heard_us);
        let was_overdue = gap_us >= peer.patience_us(timeout_us);
        peer.lateness_us *= (-(gap_us as f64) / HALF_LIFE_US as f64).exp2();
        if peer.heard_us == 0
            || peer.series != pulse.series
            || gap_us > OUTAGE_TIMEOUTS * timeout_us
        {
            peer.judged_from_us = peer.judged_from_us.max(now_us + KNOWN_AFTER_US);
        } else {
            peer.lateness_us += gap_us.saturating_sub(PULSE_US + TOLERANCE_US) as f64;
            if peer.is_suspected && was_overdue {
                peer.judged_from_us = now_us + MISJUDGED_US;
            }
        }
        (peer.series, peer.heard_us) = (pulse.series, now_us);
        std::mem::take(&mut peer.is_suspected)
    }

    /// Gives `suspect` each peer that has just become suspicious. Call it every [`PULSE_US`], and
    /// at [`Pulses::due_us`].
    pub fn check(&mut self, now_us: u64, mut suspect: impl FnMut(Suspicion)) {
        self.excuse_own_pause(now_us);
        for (&node, peer) in &mut self.peers {
            if peer.due_us(self.timeout_us).is_some_and(|due_us| due_us <= now_us) {
                peer.is_suspected = true;
                let overdue_us = peer.heard_us + peer.patience_us(self.timeout_us);
                suspect(Suspicion { node, overdue_in_us: overdue_us.saturating_sub(now_us) });
            }
        }
    }

    /// When the next peer becomes suspicious, unless it is heard first.
    pub fn due_us(&self) -> Option<u64> {
        self.peers.values().filter_map(|peer| peer.due_us(self.timeout_us)).min()
    }

    /// The time for which this process has not run is not held against the others.
    fn excuse_own_pause(&mut self, now_us: u64) {
        let paused_us = now_us.saturating_sub(self.awake_us + PULSE_US + TOLERANCE_US);
        self.awake_us = self.awake_us.max(now_us);
        if paused_us > 0 {
            let excused_us = paused_us + TOLERANCE_US;
            let excuse = |it: &mut Peer| it.heard_us = now_us.min(it.heard_us + excused_us);
            self.peers.values_mut().for_each(excuse);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An observer whose quickest round of pre-votes takes 140 ms, and a peer that has been steady.
    struct Watch {
        pulses: Pulses,
        now_ms: u64,
    }

    impl Watch {
        fn new() -> Watch {
            let mut watch = Watch { pulses: Pulses::new(500_000), now_ms: 1 };
            watch.steady(3_000);
            let mut geography = Geography::default();
            [(0, 1), (0, 2), (1, 2)].iter().for_each(|&(a, b)| geography.set_rtt_us(a, b, 140_000));
            watch.pulses.follow((&geography, 3), |_| Some(0));
            watch
        }

        /// The next pulse comes after so long. Returns after how long the peer was suspected, and
        /// after how long it would be overdue.
        fn gap(&mut self, gap_ms: u64) -> Option<(u64, u64)> {
            let mut times_ms = None;
            for ms in 1..gap_ms {
                self.pulses.check((self.now_ms + ms) * 1000, |it| {
                    assert_eq!(times_ms.replace((ms, ms + it.overdue_in_us / 1000)), None)
                });
            }
            self.now_ms += gap_ms;
            let was_suspected = self.pulses.hear(self.now_ms * 1000, 7, Pulse { series: 1 });
            assert_eq!(was_suspected, times_ms.is_some());
            times_ms
        }

        fn steady(&mut self, for_ms: u64) {
            (0..for_ms / 20).for_each(|_| assert_eq!(self.gap(20), None));
        }
    }

    #[test]
    fn pre_votes_are_timed_to_end_with_the_patience() {
        assert_eq!(Watch::new().gap(5_000), Some((50, 190)));
    }

    #[test]
    fn a_stop_adds_to_the_patience_until_it_is_forgiven() {
        let mut watch = Watch::new();
        assert_eq!(watch.gap(170), Some((50, 190)));
        assert_eq!(watch.gap(170), None);
        watch.steady(90_000);
        assert!(matches!(watch.gap(5_000), Some((50..=51, 190..=191))));
    }

    #[test]
    fn a_peer_that_is_often_a_little_late_is_left_to_the_election_timeout() {
        let mut watch = Watch::new();
        for _ in 0..30 {
            assert_eq!(watch.gap(48), None);
            watch.steady(200);
        }
        assert_eq!(watch.gap(5_000), None);
    }

    #[test]
    fn a_peer_that_was_given_up_too_soon_is_long_left_alone_but_one_that_was_down_is_not() {
        for (gap_ms, is_judged_again) in [(400, false), (5_000, true)] {
            let mut watch = Watch::new();
            assert!(watch.gap(gap_ms).is_some());
            watch.steady(120_000);
            assert_eq!(watch.gap(5_000).is_some(), is_judged_again);
        }
    }

    #[test]
    fn a_peer_is_not_judged_by_its_first_pulses() {
        let mut watch = Watch { pulses: Pulses::new(500_000), now_ms: 1 };
        watch.steady(1_000);
        assert_eq!(watch.gap(5_000), None);
    }

    #[test]
    fn the_observers_own_pause_counts_for_nothing() {
        let mut watch = Watch::new();
        watch.now_ms += 1_000;
        assert_eq!(watch.gap(5), None);
        assert_eq!(watch.gap(5_000), Some((50, 190)));
    }
}
