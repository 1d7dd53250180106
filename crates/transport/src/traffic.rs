//! Counts of the bytes sent, framing included and TLS and TCP overhead excluded.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use onetrip_protocol::ids::{MAX_REGIONS, Region};
use serde::{Deserialize, Serialize};

const LANES: usize = TrafficReport::LANE_NAMES.len();

/// Totals since the process started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TrafficReport {
    /// In the order of [`TrafficReport::LANE_NAMES`].
    pub sent_by_lane: [u64; LANES],
    /// Sent to regions other than our own.
    pub wan_sent_bytes: u64,
}

impl TrafficReport {
    /// The name of each lane, by its number in the [`crate::Preamble`].
    pub const LANE_NAMES: [&str; 7] =
        ["client", "control", "log", "recovery", "snapshot", "admin", "services"];
}

#[derive(Default)]
pub(crate) struct Traffic {
    sent_by_lane: [AtomicU64; LANES],
    sent_by_region: [AtomicU64; MAX_REGIONS],
}

impl Traffic {
    pub fn report(&self, own: Region) -> TrafficReport {
        let sent_by_region = self.sent_by_region.each_ref().map(|count| count.load(Relaxed));
        TrafficReport {
            sent_by_lane: self.sent_by_lane.each_ref().map(|count| count.load(Relaxed)),
            wan_sent_bytes: sent_by_region.iter().sum::<u64>() - sent_by_region[usize::from(own)],
        }
    }
}

/// Counts one connection's bytes. The lane and region come off the wire, so may be out of range.
#[derive(Clone)]
pub(crate) struct TrafficCounter {
    pub traffic: Arc<Traffic>,
    pub lane: u8,
    pub region: Option<Region>,
}

impl TrafficCounter {
    pub fn count_sent(&self, bytes: usize) {
        add(&self.traffic.sent_by_lane, self.lane, bytes);
        if let Some(region) = self.region {
            add(&self.traffic.sent_by_region, region, bytes);
        }
    }
}

fn add(counts: &[AtomicU64], position: u8, bytes: usize) {
    if let Some(count) = counts.get(usize::from(position)) {
        count.fetch_add(bytes as u64, Relaxed);
    }
}
