//! Everything but messages that a worker is told: calls by the node, and the ends of work that it
//! gave to other threads.

use std::sync::Arc;

use bytes::Bytes;
use onetrip_protocol::geography::Geography;
use onetrip_protocol::health::Health;
use onetrip_protocol::ids::{ClientId, Index, NodeId, ReplicaId, ShardId, Term};
use onetrip_protocol::lineage::Lineage;
use onetrip_protocol::node::{LostData, Suspicion};
use onetrip_protocol::replica::{Accepted, Grant, Replica, Warmed};
use onetrip_protocol::settings::LiveSettings;
use onetrip_storage::{CellsId, Progress, Staged};
use tokio::sync::oneshot;

use super::snapshot::history::Backfill;

/// Never dropped. Each answers a task of this worker or a call by the node, which bounds them.
pub enum Event {
    Open {
        shard: ShardId,
        replica: Box<Replica>,
        cells: CellsId,
    },
    ClusterInfo(Arc<ClusterInfo>),
    Settings(LiveSettings),
    ClientConnected(ClientId),
    HungUp(NodeId),
    Suspected(Suspicion),
    /// A node that was suspected has sent a pulse.
    HeardAgain(NodeId),
    /// No process listens at that node's address.
    Absent(NodeId),
    /// The operator says that the disk is no old copy.
    Trust {
        shard: ShardId,
        lost: Vec<LostData>,
    },
    /// The disk has turned out to be as a clean stop left it.
    Resume {
        shard: ShardId,
        log_end: (Term, Index),
    },
    RequestDigest {
        shard: ShardId,
        id: u64,
    },
    /// The entries through this one are old enough to be [erased](crate::node::erasure).
    EraseLog {
        shard: ShardId,
        through: Index,
    },
    LogMarker {
        begins_cursor: bool,
        shard: ShardId,
        id: u64,
        done: oneshot::Sender<bool>,
    },
    ResumeReplies {
        id: u64,
        confirm: bool,
    },
    /// Dropped unanswered if the shard has no replica here.
    Feed {
        shard: ShardId,
        query: FeedQuery,
    },
    Synced(Vec<SyncedSave>),
    /// The records of these writes of the node's own sessions are synced.
    Accepted(Vec<Accepted>),
    /// The id keeps a late answer from reaching the shard's next replica.
    Done {
        shard: ShardId,
        id: ReplicaId,
        what: Done,
    },
}

/// What the node knows, for all shards.
#[derive(Default)]
pub struct ClusterInfo {
    pub geography: Geography,
    pub owners: Arc<[Vec<NodeId>]>,
    pub neighbours: Arc<[NodeId]>,
    pub health: Arc<Health>,
}

/// What the change feed asks of a replica, with where the answer goes.
pub enum FeedQuery {
    RecentEntries { after: Index, max_bytes: usize, done: oneshot::Sender<RecentEntries> },
    Checkpoint { after: Index, done: oneshot::Sender<onetrip_services::Checkpoint> },
    LogFence(oneshot::Sender<Option<(Term, Index)>>),
    Committed(oneshot::Sender<(Term, Index, Lineage)>),
}

/// What a replica has in memory from some index on.
pub struct RecentEntries {
    /// The data of committed entries. None if the first is only on the disk.
    pub data: Vec<Bytes>,
    pub committed: Index,
    pub lineage: Lineage,
    /// Names its log on the disk.
    pub cells: CellsId,
    /// If not, much more may be committed than it has.
    pub keeps_up: bool,
}

#[derive(Clone)]
pub struct SyncedSave {
    pub shard: ShardId,
    pub id: ReplicaId,
    pub number: u64,
}

pub enum Done {
    ApplyBatch(CellsId, Progress),
    Warmed(Warmed),
    SnapshotProgress {
        to: ReplicaId,
        number: u64,
        index: Option<Index>,
        answer: oneshot::Sender<Option<Grant>>,
    },
    SnapshotSent {
        to: ReplicaId,
        number: u64,
        ok: bool,
    },
    /// In the name of the leader `from`. The snapshot is given back unless the replica takes it.
    SnapshotStaged {
        from: ReplicaId,
        term: Term,
        snapshot: Box<StagedSnapshot>,
        refused: oneshot::Sender<Option<Box<StagedSnapshot>>>,
    },
}

pub struct StagedSnapshot {
    pub index: Index,
    pub state: Bytes,
    pub tokens: onetrip_protocol::tokens::SavedTokens,
    pub cells: Staged,
    pub backfill: Option<Backfill>,
}
