//! Telling the start of a cluster from the loss of a disk.
//!
//! Both look like an empty folder, and no node can tell which it is: its cluster may live on in
//! nodes that are silent. So a cluster is created only when the operator asks for it, by
//! [`super::Node::request_bootstrap`]. The request is kept in memory alone, and lapses.
//!
//! But machines that are built anew get the same configs, and a script may ask them the same again.
//! So a request must also hold something that cannot be presented twice:
//!
//! - the id of the cluster that it would create, which the deciding process has drawn;
//! - or the date, if that is before a deadline in every bootstrap node's config. The cluster gains
//!   and moves no node until then, so that empty bootstrap nodes do prove that it is gone.
//!
//! The first bootstrap node then waits until *every* bootstrap node has told this very process that
//! it knows of no cluster; it saves a [`BootstrapRecord`] that lists their disks, and spreads it.
//! Only those disks ever create the initial replicas. A bootstrap node that is wiped at any point
//! has a new disk id, and so joins like any other new node.
//!
//! In case the operator is mistaken, a bootstrap node listens for a while before it says that it
//! knows of no cluster, and does not say so while a peer speaks of one.

use serde::{Deserialize, Serialize};

use super::disks::DiskId;
use super::map::{ClusterId, ClusterMap, Member};
use crate::ids::{NodeId, Region, ReplicaId, ShardId};

/// The part of the configuration that every bootstrap node must have alike. The bootstrap nodes are
/// those that a new cluster starts with.
#[derive(Clone, Debug, PartialEq)]
pub struct BootstrapConfig {
    /// The regions' names.
    pub regions: Vec<String>,
    /// How many shards the cluster has, for good.
    pub shards: u16,
    /// The nodes, by id. Ids count from zero, and each region has a node.
    pub bootstrap_nodes: Vec<Member>,
}

impl BootstrapConfig {
    /// The bootstrap node that decides.
    pub(super) const FIRST: NodeId = 0;

    /// The first map of a new cluster.
    pub fn map(&self, cluster: ClusterId) -> ClusterMap {
        ClusterMap::initial(
            cluster,
            self.regions.clone(),
            self.shards,
            self.bootstrap_nodes.clone(),
        )
    }

    /// Whether this config would make that first map, but for addresses and regions' names. Both
    /// may be changed later, and then configs may have the old ones or the new.
    pub(super) fn describes(&self, first: &ClusterMap) -> bool {
        let place = |node: &Member| (node.name.clone(), node.region);
        self.shards == first.shards()
            && self.bootstrap_nodes.iter().map(place).eq(first.nodes.iter().map(place))
    }

    /// Lets nodes check that their configurations agree. It is FNV-1a, since it must be the same in
    /// every build. Addresses are left out, because each node may know a peer by another.
    pub fn hash(&self) -> u64 {
        let bootstrap_nodes: Vec<_> =
            self.bootstrap_nodes.iter().map(|node| (&node.name, node.region)).collect();
        let bytes = crate::codec::encode(&(&self.regions, self.shards, bootstrap_nodes));
        bytes.iter().fold(0xcbf2_9ce4_8422_2325, |hash, &byte| {
            (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3)
        })
    }
}

/// What the operator asks for, along with a new cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BootstrapRequest {
    /// Its shards begin with their gates shut, so that users never find it empty.
    pub awaits_restore: bool,
    /// From an earlier [`Bootstrap::Unconfirmed`](super::Bootstrap::Unconfirmed).
    pub confirmed: Option<ClusterId>,
}

/// Which disks a cluster was created on. Every node keeps it for good.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct BootstrapRecord {
    /// By node id.
    pub disks: Vec<DiskId>,
    /// Version 1, which names the first voters whatever has changed since.
    pub map: ClusterMap,
    /// See [`BootstrapRequest::awaits_restore`]. It is a part of the shards' first state.
    pub awaits_restore: bool,
}

impl BootstrapRecord {
    pub fn lists(&self, node: NodeId, disk: DiskId) -> bool {
        self.disks.get(usize::from(node)) == Some(&disk)
    }

    /// Each shard that `node` is a first voter of, with all its first voters by region.
    pub fn replicas_of(&self, node: NodeId) -> Vec<(ShardId, Vec<ReplicaId>)> {
        let voter = |shard: ShardId, (region, &owner): (usize, &NodeId)| {
            let disk = self.disks[usize::from(owner)];
            ReplicaId::on_disk(owner, region as Region, disk, disk.wrapping_add(shard.into()))
        };
        let voters = |shard| {
            self.map.owners(shard).iter().enumerate().map(|owner| voter(shard, owner)).collect()
        };
        self.map.shards_of(node).map(|shard| (shard, voters(shard))).collect()
    }
}
