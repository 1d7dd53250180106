//! What a node needs from its host, what it asks its host to do, and what it tells its peers.

use serde::{Deserialize, Serialize};

use super::bootstrap::{BootstrapConfig, BootstrapRecord, BootstrapRequest};
use super::dates::Dated;
use super::disks::{Boot, BootId, DiskId, LostData, Marks, Opinion};
use super::load::Lag;
use super::machine::StopNote;
use super::map::{ClusterId, ClusterMap, ConfigText};
use crate::health::NodeHealth;
use crate::ids::{Index, NodeId, Region, ReplicaId, ShardId, Term};
use crate::replica::{Resumable, Status};
use crate::version::{ActiveVersion, Version};

/// What a node is told when it starts.
#[derive(Clone, Debug)]
pub struct NodeSettings {
    /// Which forms may be sent and stored.
    pub version: ActiveVersion,
    /// This node.
    pub id: NodeId,
    /// Its region.
    pub region: Region,
    /// What the cluster was, or is to be, created with.
    pub bootstrap_config: BootstrapConfig,
    /// The users and settings of a cluster that this node creates.
    pub first_config: ConfigText,
    /// It has set data aside, so a cluster exists. Even if every node did that at once, they must
    /// not create an empty one and answer from it.
    pub has_lost_data: bool,
    /// Until this date, a request for a new cluster need not be confirmed.
    pub bootstrap_before_ms: u64,
    /// The shards of which the disk had a replica when the process started.
    pub shards_on_disk: Vec<ShardId>,
    /// What the disk held of [a clean stop](super::Node::stop_note) when the process started.
    pub stop_note: Option<StopNote>,
    /// Between heartbeats when there is no news.
    pub heartbeat_us: u64,
    /// The least time between two heartbeats that are sent because the log advanced, and between
    /// two saves of what peers have said.
    pub news_gap_us: u64,
    /// A peer that is silent for this long is taken for down.
    pub down_after_us: u64,
    /// How long a starting node waits for silent peers before it makes do with those that vouch for
    /// it.
    pub grace_us: u64,
    /// How long an empty bootstrap node listens for a cluster before it agrees to a new one.
    pub listen_us: u64,
    /// How many shards it takes over from live nodes at a time.
    pub moves_at_once: usize,
    /// How many it rebuilds at a time when their voter in this region is gone.
    pub repairs_at_once: usize,
}

impl NodeSettings {
    /// The usual settings, for a node with nothing on its disk.
    pub fn new(id: NodeId, region: Region, bootstrap_config: BootstrapConfig) -> NodeSettings {
        NodeSettings {
            version: ActiveVersion::new(Version::NEWEST),
            id,
            region,
            bootstrap_config,
            first_config: ConfigText::default(),
            has_lost_data: false,
            bootstrap_before_ms: 0,
            shards_on_disk: Vec::new(),
            stop_note: None,
            heartbeat_us: 500_000,
            news_gap_us: 100_000,
            down_after_us: 2_500_000,
            grace_us: 1_000_000,
            listen_us: 1_000_000,
            moves_at_once: 1,
            repairs_at_once: 64,
        }
    }
}

/// What a node keeps on its disk. Saving it must not advance the log's LSN, or idle nodes would
/// report each other's reports for ever.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub(super) disk: DiskId,
    pub(super) formed: Option<Formed>,
    /// This disk's initial replicas have been created.
    pub(super) has_bootstrapped: bool,
    pub(super) marks: Marks,
    /// The shards that it was a voter of when it last ran.
    pub(super) voter_of: Vec<ShardId>,
}

impl Record {
    /// The id of the disk that it is on.
    pub fn disk(&self) -> DiskId {
        self.disk
    }

    /// The newest cluster map that was saved, if the node belongs to a cluster.
    pub fn map(&self) -> Option<&ClusterMap> {
        self.formed.as_ref().map(|formed| &formed.map)
    }
}

/// What a node knows once it belongs to a cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Formed {
    pub bootstrap_record: BootstrapRecord,
    pub map: ClusterMap,
}

/// A replica that this node has.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Holding {
    /// The replica's shard.
    pub shard: ShardId,
    /// False while it is joining, or is a learner.
    pub is_voter: bool,
    /// See [`Status::is_doubted`].
    pub is_doubted: bool,
    /// See [`Status::voters`].
    pub voters: Vec<ReplicaId>,
    /// See [`Status::barred`].
    pub barred: Vec<ReplicaId>,
    /// It knows of a leader. One that is joining does from when it has been admitted.
    pub has_leader: bool,
    /// See [`Status::excused`].
    pub excused: usize,
    /// See [`Status::could_resume`].
    pub could_resume: bool,
    /// See [`Status::resumable`].
    pub resumable: Option<Resumable>,
}

impl Holding {
    /// Of a replica that is open.
    pub fn new(shard: ShardId, status: &Status) -> Holding {
        Holding {
            shard,
            is_voter: status.is_voter,
            is_doubted: status.is_doubted,
            voters: status.voters.clone(),
            barred: status.barred.clone(),
            has_leader: status.leader.is_some(),
            excused: status.excused,
            could_resume: status.could_resume,
            resumable: status.resumable.clone(),
        }
    }
}

/// What the host measures of its own machine.
#[derive(Clone, Copy, Debug, Default)]
pub struct Vitals {
    /// The longest that any write, sync or worker's round now under way has taken.
    pub stuck_us: u64,
}

/// What the host measured since the last sample.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    /// The share of the node's capacity that was in use, from 0 to 1.
    pub busy: f32,
    /// How many replicas it has now.
    pub replicas: usize,
    /// How many of them lead.
    pub leaders: usize,
    /// How long work waited for want of a core.
    pub core_wait_us: u64,
    /// The longest that a thread with next to no work woke late, as when a host stops the whole
    /// machine.
    pub stop_us: u64,
    /// How many commands its gateway was asked for, refused ones included.
    pub offered: u64,
    /// Those of them whose keys are in several shards.
    pub across_shards: u64,
    /// The share of its leaders' requests that waited for a read of the disk.
    pub cold_share: f32,
    /// The share of all shards that other nodes lead, and that are short of
    /// [credit](crate::credits).
    pub short_elsewhere: f32,
    /// Some of its own leaders are.
    pub is_short_here: bool,
    /// The longest that a request has just waited for a worker, for whatever reason.
    pub queue_us: u64,
    /// How long a synced write took.
    pub sync_us: u64,
    /// Some replica [is behind](crate::replica::Status::is_behind).
    pub is_behind: bool,
}

impl Sample {
    /// How often the host takes one.
    pub const EVERY_US: u64 = 200_000;
}

/// What a node asks its host to do. The host finishes each before it starts the next.
#[derive(Debug)]
pub enum Action {
    /// Send a heartbeat to that node.
    Send(NodeId, Heartbeat),
    /// Make this durable in place of the last one, atomically.
    Save(Record),
    /// The same, but later actions do not wait for it, so heartbeats go on while the disk hangs.
    /// Whoever needs a map to outlast a crash must therefore ask the host whether it is saved.
    SaveInBackground(Record),
    /// The disk is fit for use: open the replicas on it. Until now the log's LSN must not
    /// advance. These, and those of [`Action::Bootstrap`], are to be trusted if
    /// [`Node::is_disk_current`](super::Node::is_disk_current).
    Run,
    /// Call [`Replica::stop_waiting`](crate::replica::Replica::stop_waiting).
    #[allow(missing_docs, reason = "the fields are the replica's shard and the call's argument")]
    TrustReplica { shard: ShardId, lost: Vec<LostData> },
    /// Replace the note of the last clean stop. It must be durable before the next action.
    SaveStopNote(StopNote),
    /// Delete that note. That need not be durable.
    DropStopNote,
    /// Call [`Replica::resume`](crate::replica::Replica::resume).
    #[allow(missing_docs, reason = "the fields are the replica's shard and the call's argument")]
    ResumeReplica { shard: ShardId, log_end: (Term, Index) },
    /// Create these replicas from `State::initial(voters)`. This node's id is the one of its
    /// region. Either none of them survives a crash and the LSN is still zero, or all do. Their
    /// gates are shut if [`Node::awaits_restore`](super::Node::awaits_restore).
    Bootstrap(Vec<(ShardId, Vec<ReplicaId>)>),
    /// Create an empty replica of this shard, under a fresh id [of this
    /// disk](ReplicaId::on_disk), and trust it.
    Join(ShardId),
    /// The disk has forgotten things. Stop, put its contents aside, and start again as an empty
    /// node.
    SetAside(String),
    /// The disk is not this node's. Stop, and leave it as it is.
    Refuse(String),
}

/// How far a node has got with starting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    /// It knows of no cluster yet.
    Unformed,
    /// It waits for its peers to vouch for its disk.
    Checking,
    /// Its replicas are open.
    Running,
    /// It has asked for [`Action::SetAside`] or [`Action::Refuse`], and does nothing more.
    Stopped,
}

/// The only message between nodes as such. It may be lost, repeated or reordered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub(super) from: NodeId,
    pub(super) region: Region,
    pub(super) boot: Boot,
    pub(super) phase: Phase,
    /// For all it knows, there has never been a cluster.
    pub(super) may_bootstrap: bool,
    /// By its clock, [`NodeSettings::bootstrap_before_ms`] has yet to come.
    pub(super) is_before_deadline: bool,
    /// The operator is asking it for a new cluster.
    pub(super) wants_bootstrap: Option<BootstrapRequest>,
    /// How far its log is synced.
    pub(super) lsn: u64,
    pub(super) health: NodeHealth,
    /// Peers compare their own with it.
    pub(super) lag: Lag,
    /// By the sender's clock.
    pub(super) sent_us: u64,
    pub(super) dated: Option<Dated>,
    pub(super) echo: Option<Echo>,
    pub(super) wants_answer: bool,
    /// A hash of its [`BootstrapConfig`].
    pub(super) config_hash: u64,
    /// Until it has a cluster: the users and settings that it would begin one with.
    pub(super) first_config: Option<ConfigText>,
    /// Its cluster, and the version of its map.
    pub(super) knows: Option<(ClusterId, u64)>,
    /// Only for a receiver that is behind, or silent.
    pub(super) formed: Option<Box<Formed>>,
    /// From its region to each; zero if unknown.
    pub(super) rtts_us: Vec<u32>,
    /// The shards that it is a voter of, or was when it last ran. Only for receivers that are in
    /// its region, or are starting, stopping or otherwise not fit.
    pub(super) voter_of: Vec<ShardId>,
    /// How far it knows the other nodes' logs to have got. A receiver that is starting is told of
    /// all of them, and any other of a few at a time.
    pub(super) marks: Marks,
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
    /// How often the process that the sender hears from the receiver has changed, counted from a
    /// random number.
    pub restarts: u64,
}
