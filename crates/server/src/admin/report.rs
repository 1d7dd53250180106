//! What one node says about itself.

use onetrip_protocol::ids::{Index, ReplicaId, ShardId};
use onetrip_protocol::node::Phase;
use onetrip_storage::DiskStats;
use onetrip_transport::TrafficReport;
use serde::{Deserialize, Serialize};

use crate::serve::{Server, Usage};
use crate::shards::ReplicaStatus;

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub version: String,
    pub phase: Phase,
    pub leaving: bool,
    pub replicas: Vec<ReplicaStatus>,
    pub gateway: onetrip_client::Stats,
    pub usage: Usage,
    pub memory_budget_bytes: usize,
    pub disk: DiskStats,
    pub traffic: TrafficReport,
}

impl NodeReport {
    pub fn of(server: &Server) -> NodeReport {
        let outlook = server.outlook();
        NodeReport {
            version: env!("CARGO_PKG_VERSION").into(),
            phase: outlook.phase,
            leaving: outlook.leaving.contains(&server.id),
            replicas: server.shards.statuses(),
            gateway: server.client().map(|client| client.stats()).unwrap_or_default(),
            usage: Usage::now(),
            memory_budget_bytes: server.resources.memory_bytes,
            disk: server.disk.stats(),
            traffic: server.endpoint.traffic(),
        }
    }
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

impl DigestReport {
    pub fn all_of(server: &Server, id: u64) -> Vec<DigestReport> {
        let report = |(shard, replica)| {
            let digest = server.shards.digest(shard, id)?;
            let hash = format!("{:032x}", digest.hash);
            Some(DigestReport { shard, replica, index: digest.index, hash, cells: digest.cells })
        };
        server.disk.replicas().into_iter().filter_map(report).collect()
    }
}
