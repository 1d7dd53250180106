//! Names for the things that the protocol talks about.

use std::fmt;

use serde::{Deserialize, Serialize};

pub type Term = u64;
pub type Index = u64;
/// A write's number within its session, from 1.
pub type Seq = u64;
pub type ShardId = u16;
/// A node's number in the cluster map. Never reused for another node.
pub type NodeId = u16;
/// A position in the cluster's list of regions.
pub type Region = u8;
/// Drawn at random by each client process.
pub type ClientId = u64;

pub const MAX_REGIONS: usize = 7;

/// Both of a machine's clocks, as of one step.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// Never goes back. Drives timers.
    pub mono_us: u64,
    /// Milliseconds since 1970. May jump: it decides when things expire, never whether replicas agree.
    pub wall_ms: u64,
}

/// One life of one replica, and its Raft id.
///
/// Invariant: a replica that may have forgotten anything never uses its id again. Its votes and
/// witness records then count as silence, which is safe, instead of as "I hold nothing", which is not.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId(#[serde(with = "postcard::fixint::le")] pub u64);

impl ReplicaId {
    const NONCE_BITS: u32 = 45;

    /// `nonce` must be fresh randomness; its low 44 bits are kept.
    pub fn new(node: NodeId, region: Region, nonce: u64) -> ReplicaId {
        assert!(usize::from(region) < MAX_REGIONS);
        // The lowest bit is set because Raft takes zero to mean nobody.
        let nonce = (nonce << 1 | 1) & ((1 << Self::NONCE_BITS) - 1);
        ReplicaId(u64::from(node) << 48 | u64::from(region) << Self::NONCE_BITS | nonce)
    }

    pub fn node(self) -> NodeId {
        (self.0 >> 48) as NodeId
    }

    pub fn region(self) -> Region {
        (self.0 >> Self::NONCE_BITS) as Region & 7
    }
}

impl fmt::Debug for ReplicaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "n{}.{:x}", self.node(), self.0 & 0xffff)
    }
}

/// One client's numbered writes to one shard. The birth time lets a shard tell a new session from one
/// that it has forgotten, without a round trip to register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId {
    #[serde(with = "postcard::fixint::le")]
    pub client: ClientId,
    pub born_ms: u64,
}

/// Sorts by session, then by sequence: the order in which recovery replays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    pub session: SessionId,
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

/// A set of regions. A shard has one voter in each, so also a set of its voters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Regions(pub u8);

impl Regions {
    pub const NONE: Regions = Regions(0);

    /// The first `count` regions.
    pub fn all(count: usize) -> Regions {
        Regions(((1u16 << count) - 1) as u8)
    }

    pub fn with(self, region: Region) -> Regions {
        Regions(self.0 | 1 << region)
    }

    pub fn union(self, other: Regions) -> Regions {
        Regions(self.0 | other.0)
    }

    pub fn without(self, other: Regions) -> Regions {
        Regions(self.0 & !other.0)
    }

    pub fn contains(self, region: Region) -> bool {
        self.0.checked_shr(region.into()).is_some_and(|bits| bits & 1 == 1)
    }

    pub fn covers(self, other: Regions) -> bool {
        other.without(self).is_empty()
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = Region> {
        (0..MAX_REGIONS as Region).filter(move |&region| self.contains(region))
    }
}

impl FromIterator<Region> for Regions {
    fn from_iter<I: IntoIterator<Item = Region>>(regions: I) -> Regions {
        regions.into_iter().fold(Regions::NONE, Regions::with)
    }
}

pub fn majority(voters: usize) -> usize {
    voters / 2 + 1
}

/// So many that any two such sets and any majority share a member: 4 of 5, 3 of 3.
pub fn superquorum(voters: usize) -> usize {
    let faults = voters / 2;
    faults + faults.div_ceil(2) + 1
}
