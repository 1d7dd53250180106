//! What a node needs from its host, what it asks its host to do, and what it tells its peers.

use serde::{Deserialize, Serialize};

use super::disks::{Boot, BootId, DiskId, Marks, Opinion};
use super::founding::{Charter, Genesis};
use super::map::{ClusterId, ClusterMap};
use crate::ids::{NodeId, Region, ReplicaId, ShardId};

#[derive(Clone, Debug)]
pub struct NodeSettings {
    pub id: NodeId,
    pub region: Region,
    pub charter: Charter,
    /// It has set data aside, so a cluster exists. Even if every node did that at once, they must not
    /// found an empty one and answer from it.
    pub has_lost_data: bool,
    /// It has carried out [`Action::NoteGrowth`], on this disk or an earlier one, so it founds no cluster.
    pub has_seen_growth: bool,
    /// The operator has said that there is a cluster, so it founds none.
    pub only_joins: bool,
    /// Between heartbeats when there is no news.
    pub heartbeat_us: u64,
    /// The least time between two heartbeats that are sent because the log advanced, and between two
    /// saves of what peers have said.
    pub news_gap_us: u64,
    /// A peer that is silent for this long is taken for down.
    pub down_after_us: u64,
    /// How long a starting node waits for silent peers before it makes do with those that vouch for it.
    pub grace_us: u64,
    /// How long an empty founder listens for a cluster before it agrees to a new one.
    pub listen_us: u64,
    /// How many shards it takes over from live nodes at a time.
    pub moves_at_once: usize,
    /// How many it rebuilds at a time when their voter in this region is gone.
    pub repairs_at_once: usize,
}

impl NodeSettings {
    pub fn new(id: NodeId, region: Region, charter: Charter) -> NodeSettings {
        NodeSettings {
            id,
            region,
            charter,
            has_lost_data: false,
            has_seen_growth: false,
            only_joins: false,
            heartbeat_us: 500_000,
            news_gap_us: 100_000,
            down_after_us: 2_500_000,
            grace_us: 1_000_000,
            listen_us: 1_000_000,
            moves_at_once: 1,
            repairs_at_once: 16,
        }
    }
}

/// What a node keeps on its disk. Saving it must not advance the log's stamp, or idle nodes would
/// report each other's reports for ever.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub(super) disk: DiskId,
    pub(super) formed: Option<Formed>,
    /// This disk's founding replicas have been created.
    pub(super) founded: bool,
    pub(super) marks: Marks,
}

impl Record {
    pub fn map(&self) -> Option<&ClusterMap> {
        self.formed.as_ref().map(|formed| &formed.map)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Formed {
    pub genesis: Genesis,
    pub map: ClusterMap,
}

/// A replica that this node has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Holding {
    pub shard: ShardId,
    pub is_voter: bool,
}

#[derive(Debug)]
pub enum Action {
    Send(NodeId, Heartbeat),
    /// Make this durable in place of the last one, atomically.
    Save(Record),
    /// Make `has_seen_growth` true for every later start, somewhere that outlasts the disk's contents.
    NoteGrowth,
    /// The disk is fit for use: open the replicas on it. Until now the log's stamp must not advance.
    Run,
    /// Create these replicas from `State::founding(voters)`. This node's id is the one of its region.
    /// Either none of them survives a crash and the stamp is still zero, or all do.
    Found(Vec<(ShardId, Vec<ReplicaId>)>),
    /// Create an empty replica of this shard, under a fresh id.
    Join(ShardId),
    /// The disk has forgotten things. Stop, put its contents aside, and start again as an empty node.
    SetAside(String),
    /// The disk is not this node's. Stop, and leave it as it is.
    Refuse(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    /// It knows of no cluster yet.
    Unformed,
    /// It waits for its peers to vouch for its disk.
    Checking,
    Running,
    /// It has asked for [`Action::SetAside`] or [`Action::Refuse`], and does nothing more.
    Stopped,
}

/// May be lost, repeated or reordered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub(super) from: NodeId,
    pub(super) region: Region,
    pub(super) boot: Boot,
    pub(super) phase: Phase,
    /// For all it knows, there has never been a cluster.
    pub(super) may_found: bool,
    /// How far its log is synced.
    pub(super) stamp: u64,
    pub(super) leaving: bool,
    /// By the sender's clock.
    pub(super) sent_us: u64,
    pub(super) echo: Option<Echo>,
    pub(super) wants_answer: bool,
    /// A hash of its [`Charter`].
    pub(super) charter: u64,
    /// Its cluster, and the version of its map.
    pub(super) knows: Option<(ClusterId, u64)>,
    /// Only for a receiver that is behind, or silent.
    pub(super) formed: Option<Box<Formed>>,
    /// From its region to each; zero if unknown.
    pub(super) rtts_us: Vec<u32>,
    /// The shards that it is a voter of. Only for receivers in its region.
    pub(super) voter_of: Vec<ShardId>,
}

impl Heartbeat {
    /// The sender's map, if it thought that the receiver may need it.
    pub fn into_map(self) -> Option<ClusterMap> {
        self.formed.map(|formed| formed.map)
    }
}

/// The answer to the receiver's latest heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Echo {
    pub boot: BootId,
    /// By the receiver's clock.
    pub sent_us: u64,
    pub held_us: u64,
    pub opinion: Opinion,
}
