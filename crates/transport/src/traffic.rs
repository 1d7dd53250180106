//! Counts of the bytes sent, framing included and TLS and TCP overhead excluded, and of the packets
//! that were lost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use onetrip_protocol::ids::{MAX_REGIONS, NodeId, Region};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::path::{Losses, Path};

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
    /// By region and lane. The last row is for a dialer that has not said its region.
    sent: [[AtomicU64; LANES]; MAX_REGIONS + 1],
    paths: Mutex<BTreeMap<NodeId, Arc<Path>>>,
}

impl Traffic {
    pub fn report(&self, own: Region) -> TrafficReport {
        let of_lane = |lane: usize| self.sent.iter().map(|row| row[lane].load(Relaxed)).sum();
        let others = (0..MAX_REGIONS as Region).filter(|&region| region != own);
        TrafficReport {
            sent_by_lane: std::array::from_fn(of_lane),
            wan_sent_bytes: others.flat_map(|region| self.sent_to(region)).sum(),
        }
    }

    pub fn sent_to(&self, region: Region) -> [u64; LANES] {
        self.sent[usize::from(region)].each_ref().map(|count| count.load(Relaxed))
    }

    pub fn path_to(&self, node: NodeId) -> Arc<Path> {
        self.paths.lock().entry(node).or_insert_with(|| Path::new(Instant::now()).into()).clone()
    }

    pub fn losses(&self) -> Vec<(NodeId, Losses)> {
        let now = Instant::now();
        self.paths.lock().iter().map(|(&node, path)| (node, path.losses(now))).collect()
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
        let row = self.region.map_or(MAX_REGIONS, usize::from).min(MAX_REGIONS);
        if let Some(count) = self.traffic.sent[row].get(usize::from(self.lane)) {
            count.fetch_add(bytes as u64, Relaxed);
        }
    }
}
