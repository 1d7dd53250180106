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
    pub phase: Phase,
    pub waiting_for: Option<String>,
    pub condition: Condition,
    pub replicas: Vec<ReplicaStatus>,
    pub gateway: onetrip_client::Stats,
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
