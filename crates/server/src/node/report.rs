//! What one node says about itself.

use onetrip_protocol::health::Condition;
use onetrip_protocol::ids::{Index, ReplicaId, ShardId};
use onetrip_protocol::node::Phase;
use onetrip_storage::DiskStats;
use onetrip_transport::TrafficReport;
use serde::{Deserialize, Serialize};

use super::recent::Requests;
use super::usage::Usage;
use crate::shards::ReplicaStatus;

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub version: String,
    pub map_version: u64,
    pub phase: Phase,
    pub waiting_for: Option<String>,
    pub config_problem: Option<String>,
    pub condition: Condition,
    /// See [`super::Server::is_restoring`]. Only a report for another node has it.
    pub is_restoring: bool,
    /// See [`onetrip_driver::Clock::error_ms`].
    pub clock_error_ms: Option<i64>,
    pub replicas: Vec<ReplicaStatus>,
    pub gateway: onetrip_driver::Stats,
    /// The gateway's requests of the last minute, and of each step of the last few.
    pub recent: Requests,
    pub history: Vec<(u64, Requests)>,
    pub usage: Usage,
    pub memory_budget_bytes: usize,
    pub disk: DiskStats,
    pub traffic: TrafficReport,
}

/// The hash of one replica's cells, as of one log index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DigestReport {
    pub shard: ShardId,
    pub replica: ReplicaId,
    pub index: Index,
    pub hash: String,
    pub cells: u64,
}

/// What is wrong with a running node whose wall clock has this error. It reads on from its name.
pub fn clock_problem(error_ms: Option<i64>) -> Option<String> {
    let Some(error_ms) = error_ms else {
        let why = "does not know the date, since too few nodes answer or their clocks disagree";
        return Some(format!("{why}; check every node's clock"));
    };
    let side = if error_ms > 0 { "ahead of" } else { "behind" };
    let seconds = error_ms.unsigned_abs() as f64 / 1000.0;
    (error_ms != 0).then(|| {
        format!("has a wrong clock, {seconds:.1} s {side} the majority's; it goes by theirs")
    })
}
