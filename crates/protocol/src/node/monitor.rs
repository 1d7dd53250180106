//! How a node comes to its opinion of itself and of its links, which is its [`NodeHealth`].
//!
//! Bad news counts at once and good news only after a while, so that a fault which comes and goes
//! does not take leaders back and forth with it.

use std::collections::BTreeMap;

use super::disks::BootId;
use super::io::{Sample, Vitals};
use super::load::{FORGIVEN_AFTER_US, LoadTracker, PeerLag, Want};
use crate::health::{Condition, NodeHealth, STALLED_AFTER_US};
use crate::ids::NodeId;

/// A disk or a link that has failed must work for this long before it is trusted again.
const HOLD_DOWN_US: u64 = 2_000_000;
/// But a starved peer's links lose some heartbeats now and then, and leaders would leave and return
/// each time. So one silence of under twice the timeout is forgiven in this time.
const BLIP_EVERY_US: u64 = 10_000_000;
/// For how long a node is [`Condition::Recovering`].
const RECOVERY_US: u64 = 12_000_000;

pub(super) struct Monitor {
    /// A link is down once it has been silent for this long.
    link_timeout_us: u64,
    links: BTreeMap<NodeId, Link>,
    /// `None` if it has never stalled.
    stalled_until_us: Option<u64>,
    /// Until then, a replica that is behind is put down to the node's absence. None until the node
    /// runs.
    returning_until_us: Option<u64>,
    is_catching_up: bool,
    recovering_until_us: u64,
    pub load_tracker: LoadTracker,
    pub is_leaving: bool,
}

struct Link {
    /// The peer's process. A new one starts with a clean record.
    boot: BootId,
    /// When a heartbeat last showed that each side hears the other.
    confirmed_us: u64,
    trusted_from_us: u64,
    /// Until then no silence is forgiven.
    strict_until_us: u64,
    /// How much longer than the distance the last round trip took. None within a region.
    delay_us: Option<u64>,
}

impl Monitor {
    pub fn new(heartbeat_us: u64) -> Monitor {
        // One heartbeat may be lost, and the next late.
        let link_timeout_us = heartbeat_us * 5 / 2;
        Monitor {
            link_timeout_us,
            links: BTreeMap::new(),
            stalled_until_us: None,
            returning_until_us: None,
            is_catching_up: false,
            recovering_until_us: RECOVERY_US,
            load_tracker: LoadTracker::default(),
            is_leaving: false,
        }
    }

    /// `peer` has been heard, and had last heard this process `held_us` before it spoke.
    pub fn note_echo(&mut self, now_us: u64, peer: NodeId, boot: BootId, held_us: u64) {
        if held_us >= self.link_timeout_us {
            return;
        }
        let last = self.links.get(&peer).filter(|link| link.boot == boot);
        let (mut trusted_from_us, mut strict_until_us) =
            last.map_or((0, 0), |link| (link.trusted_from_us, link.strict_until_us));
        let silence_us = last.map_or(0, |link| now_us.saturating_sub(link.confirmed_us));
        if silence_us >= self.link_timeout_us {
            if silence_us >= 2 * self.link_timeout_us || now_us < strict_until_us {
                trusted_from_us = now_us + HOLD_DOWN_US;
            }
            strict_until_us = now_us + BLIP_EVERY_US;
        }
        let link =
            Link { boot, confirmed_us: now_us, trusted_from_us, strict_until_us, delay_us: None };
        self.links.insert(peer, link);
    }

    /// The round trip that the last echo from `peer` closed took this much longer than the
    /// distance.
    pub fn note_delay(&mut self, peer: NodeId, delay_us: u64) {
        self.links.entry(peer).and_modify(|link| link.delay_us = Some(delay_us));
    }

    pub fn note_sample(&mut self, now_us: u64, sample: Sample, peers: &[PeerLag]) {
        // A slow peer delays one of our links, and a slow network of our own all of them.
        let links = self.links.values().filter(|link| self.is_recent(now_us, link.confirmed_us));
        let mut delays_us: Vec<u64> = links.filter_map(|link| link.delay_us).collect();
        delays_us.sort_unstable();
        let links_us = delays_us.get(delays_us.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        self.load_tracker.note(now_us, sample, links_us, peers);

        // It hears no other region, so it will have as much to catch up on as if it had been down.
        if delays_us.is_empty() && self.links.values().any(|link| link.delay_us.is_some()) {
            self.returning_until_us = Some(now_us + 2 * HOLD_DOWN_US);
        }
        // Leaders need a moment to find a node that has come back, and until then it can't know
        // what it lacks.
        let is_returning = now_us < *self.returning_until_us.get_or_insert(now_us + HOLD_DOWN_US);
        self.is_catching_up = sample.is_behind && (is_returning || self.is_catching_up);
        if is_returning || self.is_catching_up {
            self.recovering_until_us = now_us + RECOVERY_US;
        }
    }

    pub fn note_vitals(&mut self, now_us: u64, vitals: Vitals) {
        if vitals.stuck_us >= STALLED_AFTER_US {
            // A disk that stalls again and again would otherwise get its shards back each time.
            let is_relapse = |last_us| (last_us..last_us + FORGIVEN_AFTER_US).contains(&now_us);
            if self.stalled_until_us.is_some_and(is_relapse) {
                self.load_tracker.count_as_slow(now_us, Want::Other);
            }
            self.stalled_until_us = Some(now_us + HOLD_DOWN_US);
            self.returning_until_us = Some(now_us + 2 * HOLD_DOWN_US);
        }
    }

    /// Whether something heard at `heard_us` is still worth believing.
    pub fn is_recent(&self, now_us: u64, heard_us: u64) -> bool {
        now_us < heard_us + self.link_timeout_us
    }

    /// `peers` are those with which this node should exchange heartbeats.
    pub fn judge(&self, now_us: u64, mut peers: Vec<NodeId>) -> NodeHealth {
        let works = |link: &Link| {
            now_us >= link.trusted_from_us && self.is_recent(now_us, link.confirmed_us)
        };
        peers.retain(|peer| !self.links.get(peer).is_some_and(works));
        let condition = if self.is_leaving {
            Condition::Leaving
        } else if self.stalled_until_us.is_some_and(|until_us| now_us < until_us) {
            Condition::Stalled
        } else if self.load_tracker.is_slow(now_us) {
            Condition::Slow
        } else if self.is_catching_up {
            Condition::CatchingUp
        } else if now_us < self.recovering_until_us || self.load_tracker.is_on_trial {
            Condition::Recovering
        } else {
            Condition::Fit
        };
        NodeHealth {
            condition,
            load: self.load_tracker.load,
            wants_leaders_together: self.load_tracker.wants_leaders_together(now_us),
            is_strained: self.load_tracker.is_strained(),
            overflow_percent: self.load_tracker.overflow.percent(),
            slow_by_us: self.load_tracker.slow_by_us,
            is_slow_only_to_sync: self.load_tracker.is_slow_only_to_sync(now_us),
            unreachable: peers,
            freeze: None,
            is_cordoned: false,
            lossy_links: Vec::new(),
            gateway_in: None,
        }
    }
}

#[test]
fn one_short_silence_of_a_link_is_forgiven_but_not_a_long_one_or_a_second() {
    let is_trusted_after = |echoes_ms: &[u64]| {
        let mut monitor = Monitor::new(500_000);
        echoes_ms.iter().for_each(|ms| monitor.note_echo(1000 * ms, 1, 7, 0));
        monitor.judge(1000 * echoes_ms[echoes_ms.len() - 1], vec![1]).unreachable.is_empty()
    };
    assert!(is_trusted_after(&[0, 2_000]));
    assert!(!is_trusted_after(&[0, 2_500]));
    assert!(!is_trusted_after(&[0, 1_500, 2_000, 3_500]));
}
