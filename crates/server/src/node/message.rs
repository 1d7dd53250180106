//! What nodes say to each other outside the replication of a shard.

use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::activity::{Load, Report};
use onetrip_gateway::{RedisAddress, RefusalMark, WatchClaim};
use onetrip_protocol::ids::{Index, NodeId, ShardId};
use onetrip_protocol::node::{BootId, ConfigText, Heartbeat, LostData, Pulse};
use onetrip_protocol::spare::Spare;
use onetrip_storage::Capacity;
use serde::{Deserialize, Serialize};

use super::lossy_links::LossyLink;
use super::recent::Latencies;
use super::report::{DigestReport, NodeReport};
use crate::feed::Place;
use crate::shards::{BackupAnswer, BackupQuestion, ReadPage};

/// What nodes say to each other that is not about one shard.
#[derive(Serialize, Deserialize)]
pub enum NodeMessage {
    Heartbeat(Box<Heartbeat>),
    Ask(u64, Question),
    Answer(u64, Answer),
    /// The sender, which is in the same region, serves Redis clients here.
    Serving(RedisAddress),
    /// The change feed may have consumers for this long.
    FeedInUse(Duration),
    /// The sender's is. See [`super::FullDisks`].
    DiskNearlyFull,
    WatchClaim(WatchClaim),
    /// The sender's disk is nearly full, and can spare this much.
    DiskCanSpare(Spare),
    /// The sender has come to lead these shards. Only release 0.5.0 sends it.
    HasTakenOver(Vec<ShardId>),
    /// The sender's links that lose packets.
    LossyLinks(Vec<LossyLink>),
    Pulse(Pulse),
    RefusalMark(RefusalMark),
    /// As `Ask`, but to be passed on to a node that the sender cannot reach. It needs version 0.7.
    AskFor(NodeId, u64, Question),
    /// That node's answer.
    AnswerOf(NodeId, u64, Answer),
}

/// What is asked on the admin lane, where a connection carries one call at a time.
#[derive(Serialize, Deserialize)]
pub enum NodeCall {
    /// From a node that has yet to learn its id.
    Map,
    ReadPage(ReadPage),
    ReadFeed(PageRequest),
    /// From `onetrip config apply`, which means the node of this name.
    ChangeConfig {
        node: String,
        change: String,
    },
    /// As `ReadFeed`, but for the changes of cells that a backup keeps.
    ReadChanges(PageRequest),
    /// The same, for the names of changed keys alone.
    ReadChangedKeys(PageRequest),
    /// As `ReadFeed`, but only for the keys that match. It needs version 0.7.
    ReadMatchingFeed {
        request: PageRequest,
        pattern: bytes::Bytes,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    Report,
    /// Has the leaders of `start` order a digest under `id`, and asks for those that are ready.
    Digests {
        id: u64,
        start: Vec<ShardId>,
    },
    Backup(BackupQuestion),
    /// The operator says that the disk is current.
    /// With the date by the operator's clock.
    TrustDisk {
        date_ms: Option<u64>,
    },
    /// Has the leaders of these shards commit an entry behind all that they have run, for the
    /// change feed.
    Fence(Vec<ShardId>),
    /// Has the node keep its log for the change feed for this long.
    KeepLog(Duration),
    /// How far the node has got with the digests of this id.
    Hashing(u64),
    /// The users and settings that the node's own config would begin a cluster with.
    /// A node that cannot read its note of revoked passwords answers [`Answer::Done`].
    Seed,
    /// Whether the node goes by this version of the map, or a later one.
    HasMap(u64),
    /// Where the node serves Redis clients.
    RedisAddress,
    /// The id of the newest digests that the node has yet to finish.
    UnfinishedDigests,
    /// What its leaders have been running, and how long its clients' writes took.
    Activity,
    ClearSlowLog,
    /// Where a SCAN goes on from, if this node gave out that cursor.
    ScanCursor(u64),
    /// As `TrustDisk`, but for this start of the node alone.
    TrustDiskOf {
        boot: BootId,
        date_ms: Option<u64>,
        /// The nodes that will never run on their data again.
        lost: Vec<LostData>,
    },
    /// Whether a call may still run by a copy of the libraries of functions that is so old.
    UsesLibrariesOlderThan(Duration),
    /// Has the node store this script of an EVAL, since its own node has not managed to yet.
    KeepScript(Bytes),
    /// How much data its disk can take. It may be told to give back the space of deleted data too.
    Capacity {
        compacts: bool,
    },
    /// Has a node that is about to be removed end its blocking pops, and take none for a timeout.
    EndPops,
    /// What its leaders have been running, by shard alone. It needs version 0.7.
    ShardLoads,
    /// How large its shards are, and what copies of others it has room for. It needs version 0.7.
    ShardSizes,
    /// Which voters its leaders do not count on. It needs version 0.7.
    Uncounted,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Report(Box<NodeReport>),
    Digests(Vec<DigestReport>),
    Backup(BackupAnswer),
    /// Whether the node was waiting.
    TrustedDisk(bool),
    Fences(Vec<(ShardId, Place)>),
    /// The shards whose logs the node has, and will keep.
    KeepsLog(Vec<ShardId>),
    Hashing(u64),
    Seed(ConfigText),
    HasMap(bool),
    RedisAddress(Option<RedisAddress>),
    UnfinishedDigests(Option<u64>),
    Activity(Report, Latencies),
    Done,
    ScanCursor(Option<Bytes>),
    OlderLibraries {
        are_in_use: bool,
        /// The nodes that it has not heard for longer than any of their calls can last.
        long_silent: Vec<NodeId>,
    },
    Capacity(Option<Capacity>),
    /// Whether any pop has yet to hand its element over or put it back.
    HasPops(bool),
    /// Those that have had any.
    ShardLoads(Vec<(ShardId, Load)>),
    ShardSizes {
        bytes: Vec<(ShardId, u64)>,
        /// What is free beyond the mark at which the disk is nearly full, if that is known.
        spare_bytes: Option<u64>,
    },
    Uncounted {
        /// For each shard that it leads.
        voters: Vec<(ShardId, Vec<onetrip_protocol::ids::ReplicaId>)>,
        /// The nodes that it does hear.
        up: Vec<NodeId>,
    },
}

/// Asks one node for the changes in some of its shards.
#[derive(Serialize, Deserialize)]
pub struct PageRequest {
    /// Not empty. The first has the best chance of room in the page.
    pub wanted: Vec<Wanted>,
    /// No further entry is begun once the page has this many bytes, or this many changes.
    pub bytes: usize,
    pub count: usize,
}

/// The entries of a shard after a place and through an index.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Wanted {
    pub shard: ShardId,
    pub after: Place,
    pub through: Index,
}
