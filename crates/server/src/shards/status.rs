//! What the workers report about themselves and their replicas.

use std::time::Instant;

use onetrip_protocol::ids::{ReplicaId, ShardId};
use onetrip_protocol::replica::Status;
use onetrip_storage::CellsId;
use serde::{Deserialize, Serialize};

use super::worker_time::WorkerTime;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub shard: ShardId,
    pub id: ReplicaId,
    /// Only its own node needs to know.
    #[serde(skip)]
    pub cells: CellsId,
    pub status: Status,
    pub snapshot_bytes_received: u64,
}

#[derive(Clone, Debug, Default)]
pub struct ShardsStats {
    pub dropped_client_batches: u64,
    pub dropped_peer_batches: u64,
    pub malformed: u64,
    /// How many threads run the workers now.
    pub threads: usize,
    /// The longest that a client's message waited for a worker during the last tick.
    pub queue_delay_us: u64,
    /// Some worker cannot grant the credit that it is asked for.
    pub is_short_of_credit: bool,
}

/// Published at each tick.
#[derive(Default)]
pub struct Report {
    pub replicas: Vec<ReplicaStatus>,
    pub queue_delay_us: u64,
    pub is_short_of_credit: bool,
    pub time_spent: WorkerTime,
    pub made: Option<Instant>,
}
