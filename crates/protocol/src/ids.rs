//! The identifiers that the protocol uses, and the sizes of its quorums.
//!
//! A cluster has up to [`MAX_REGIONS`] regions, each with one or more nodes. Its keys are divided
//! among shards, and each shard has one voting replica in every region but those that have only
//! gateways. A client writes to a shard in a *session*, within which its writes are numbered. That
//! pair names a write for good, which is how a repeat is recognised.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::node::DiskId;

/// A Raft term.
pub type Term = u64;
/// The position of an entry in a shard's log, from 1.
pub type Index = u64;
/// A write's number within its session, from 1.
pub type Seq = u64;
/// A shard's number, from 0.
pub type ShardId = u16;
/// A node's number in the cluster map. Never reused for another node.
pub type NodeId = u16;
/// A position in the cluster's list of regions.
pub type Region = u8;
/// Drawn at random by each client process.
pub type ClientId = u64;

/// The most regions that a cluster may have. A set of them fits in a byte.
pub const MAX_REGIONS: usize = 7;

/// Both of a machine's clocks, as of one step.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Now {
    /// Never goes back, and counts the machine's sleep. Drives timers and deadlines.
    pub mono_us: u64,
    /// For how much of that the machine was suspended, or is known to have been frozen.
    pub slept_us: u64,
    /// Milliseconds since 1970. May jump: it decides when things expire, never whether replicas
    /// agree. Replicas and clients get [the cluster's date](crate::calendar) here.
    pub wall_ms: u64,
}

impl Now {
    /// The clock of whatever must last. It leaves out sleep, whose length may be overstated.
    pub fn awake_us(self) -> u64 {
        self.mono_us - self.slept_us
    }

    /// A replica whose node does not know the date is given zero, by which nothing has expired.
    pub fn knows_date(self) -> bool {
        self.wall_ms > 0
    }
}

/// One replica's unbroken time as the leader of a shard.
///
/// A term does not identify that, since a handoff passes the term on, and may later bring it back.
/// Every leader begins by appending an entry, so no two of one term begin at the same index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaderEpoch {
    /// The term that it leads in.
    pub term: Term,
    /// The index of the first entry that this leader appended.
    pub first_index: Index,
}

/// One life of one replica, and its Raft id. Raft's ids are plain numbers, so the node, the region
/// and a random nonce are packed into one.
///
/// Invariant: a replica that is known to have forgotten anything never uses its id again. Its votes
/// and witness records are then missing, which is safe, instead of saying "I hold nothing", which
/// is not.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId(#[serde(with = "postcard::fixint::le")] pub u64);

impl ReplicaId {
    const NONCE_BITS: u32 = 45;
    /// The bits of a nonce that are those of its disk's id.
    const DISK_MASK: u64 = (1 << 44) - (1 << 24);

    /// The low 44 bits of `nonce` are kept.
    pub fn new(node: NodeId, region: Region, nonce: u64) -> ReplicaId {
        assert!(usize::from(region) < MAX_REGIONS);
        // The lowest bit is set because Raft takes zero to mean nobody.
        let nonce = (nonce << 1 | 1) & ((1 << Self::NONCE_BITS) - 1);
        ReplicaId(u64::from(node) << 48 | u64::from(region) << Self::NONCE_BITS | nonce)
    }

    /// The id of a replica that is created on `disk`. `nonce` must differ from that of every other
    /// replica of the shard on that disk; its low 24 bits are kept.
    pub fn on_disk(node: NodeId, region: Region, disk: DiskId, nonce: u64) -> ReplicaId {
        ReplicaId::new(node, region, disk & Self::DISK_MASK | nonce & !Self::DISK_MASK)
    }

    /// False only if the replica was created on another disk.
    pub fn is_of_disk(self, disk: DiskId) -> bool {
        (self.0 >> 1 ^ disk) & Self::DISK_MASK == 0
    }

    /// The node that holds the replica.
    pub fn node(self) -> NodeId {
        (self.0 >> 48) as NodeId
    }

    /// That node's region.
    pub fn region(self) -> Region {
        (self.0 >> Self::NONCE_BITS) as Region & 7
    }
}

impl fmt::Debug for ReplicaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "n{}.{:x}", self.node(), self.0 & 0xffff)
    }
}

/// One client's numbered writes to one shard. The birth time lets a shard tell a new session from
/// one that it has forgotten, without a round trip to register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId {
    /// The client that writes in it, to which replicas send their answers.
    #[serde(with = "postcard::fixint::le")]
    pub client: ClientId,
    /// When it began, in milliseconds since 1970. A client never uses the same time twice.
    pub born_ms: u64,
}

/// Sorts by session, then by sequence: the order in which recovery replays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    /// The session that it was sent in.
    pub session: SessionId,
    /// Its number in that session.
    pub seq: Seq,
}

impl RequestId {
    /// What WATCH sees of the keys that this request wrote.
    pub fn version(self) -> onetrip_commands::Version {
        onetrip_commands::Version {
            client: self.session.client,
            born_ms: self.session.born_ms,
            seq: self.seq,
        }
    }
}

/// A [`RequestId`] as its own client is told it, which is without that client's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnWrite {
    /// The birth time of its session.
    pub born_ms: u64,
    /// Its number in that session.
    pub seq: Seq,
}

impl OwnWrite {
    /// The whole id, given the client that was told.
    pub fn of(self, client: ClientId) -> RequestId {
        RequestId { session: SessionId { client, born_ms: self.born_ms }, seq: self.seq }
    }
}

impl From<RequestId> for OwnWrite {
    fn from(id: RequestId) -> OwnWrite {
        OwnWrite { born_ms: id.session.born_ms, seq: id.seq }
    }
}

/// A set of regions. A shard has one voter in each, so also a set of its voters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Regions(pub u8);

impl Regions {
    /// The empty set.
    pub const NONE: Regions = Regions(0);

    /// The first `count` regions.
    pub fn all(count: usize) -> Regions {
        Regions(((1u16 << count) - 1) as u8)
    }

    /// This set and `region`.
    pub fn with(self, region: Region) -> Regions {
        Regions(self.0 | 1 << region)
    }

    /// The regions that are in either set.
    pub fn union(self, other: Regions) -> Regions {
        Regions(self.0 | other.0)
    }

    /// The regions of this set that are not in `other`.
    pub fn without(self, other: Regions) -> Regions {
        Regions(self.0 & !other.0)
    }

    /// Whether `region` is in the set.
    pub fn contains(self, region: Region) -> bool {
        self.0.checked_shr(region.into()).is_some_and(|bits| bits & 1 == 1)
    }

    /// Whether every region of `other` is in the set.
    pub fn covers(self, other: Regions) -> bool {
        other.without(self).is_empty()
    }

    /// How many regions it has.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether it has none.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Its regions, lowest first.
    pub fn iter(self) -> impl Iterator<Item = Region> {
        (0..MAX_REGIONS as Region).filter(move |&region| self.contains(region))
    }
}

impl FromIterator<Region> for Regions {
    fn from_iter<I: IntoIterator<Item = Region>>(regions: I) -> Regions {
        regions.into_iter().fold(Regions::NONE, Regions::with)
    }
}

/// So many that any two such sets share a member: 3 of 5, 2 of 3.
pub fn majority(voters: usize) -> usize {
    voters / 2 + 1
}

/// So many that any two such sets and any majority share a member: 4 of 5, 3 of 3.
pub fn superquorum(voters: usize) -> usize {
    let faults = voters / 2;
    faults + faults.div_ceil(2) + 1
}
