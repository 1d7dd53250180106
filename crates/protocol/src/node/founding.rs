//! Telling the start of a cluster from the loss of a disk.
//!
//! Both look like an empty folder. The first founder waits until *every* founder has told this very
//! process that it knows of no cluster; then it saves a [`Genesis`] that lists their disks, and spreads
//! it. Only those disks ever create the founding replicas. A founder that is wiped at any point has a
//! new disk id, and so joins like any other new node.
//!
//! The founders may all be empty while nodes that were added later carry on. So a founder that sees such a
//! node in a map notes that outside its disk, before it tells anyone, and never again says that it knows of
//! no cluster. The first added node can have the map only from a founder, and a founding needs every founder.
//!
//! In case the notes are lost with their machines, a founder also listens for a while before it says so,
//! and does not while a peer speaks of a cluster.

use serde::{Deserialize, Serialize};

use super::disks::DiskId;
use super::map::{ClusterId, ClusterMap, Member};
use crate::ids::{NodeId, Region, ReplicaId, ShardId};

/// The founders' shared configuration.
#[derive(Clone, Debug, PartialEq)]
pub struct Charter {
    pub regions: Vec<String>,
    pub shards: u16,
    /// Ids count from zero, and each region has a node.
    pub founders: Vec<Member>,
}

impl Charter {
    /// The founder that decides.
    pub(super) const FIRST: NodeId = 0;

    pub fn map(&self, cluster: ClusterId) -> ClusterMap {
        ClusterMap::founding(cluster, self.regions.clone(), self.shards, self.founders.clone())
    }

    /// That cluster has had other nodes than these, so it may live on when they are all empty.
    pub fn is_outgrown_by(&self, map: &ClusterMap) -> bool {
        map.nodes.len() > self.founders.len()
    }

    /// FNV-1a, since it must be the same in every build. Addresses may differ by where one stands.
    pub fn hash(&self) -> u64 {
        let founders: Vec<_> = self.founders.iter().map(|node| (&node.name, node.region)).collect();
        let bytes = crate::codec::encode(&(&self.regions, self.shards, founders));
        bytes
            .iter()
            .fold(0xcbf2_9ce4_8422_2325, |hash, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Genesis {
    /// By node id.
    pub disks: Vec<DiskId>,
    /// Version 1, which names the founding voters whatever has changed since.
    pub map: ClusterMap,
}

impl Genesis {
    pub fn lists(&self, node: NodeId, disk: DiskId) -> bool {
        self.disks.get(usize::from(node)) == Some(&disk)
    }

    /// Each shard that `node` founds, with its voters by region.
    pub fn replicas_of(&self, node: NodeId) -> Vec<(ShardId, Vec<ReplicaId>)> {
        let voter = |shard: ShardId, (region, &owner): (usize, &NodeId)| {
            let nonce = self.disks[usize::from(owner)].wrapping_add(shard.into());
            ReplicaId::new(owner, region as Region, nonce)
        };
        let voters =
            |shard| self.map.owners(shard).iter().enumerate().map(|owner| voter(shard, owner)).collect();
        self.map.shards_of(node).map(|shard| (shard, voters(shard))).collect()
    }
}
