//! Which nodes there are, which of them should hold each shard, and what they must agree on.
//!
//! The map is a wish, not a promise: a shard's own log decides who its voters are. An old map
//! therefore costs time and never a right answer, and gossip is enough to spread it. Only the
//! users and settings in it must be current: see [`Node::map_confirmed_us`](super::Node).

use serde::{Deserialize, Serialize};

use crate::assignment::{self, Spread};
use crate::ids::{NodeId, Region, ShardId};

/// Drawn at random when a cluster is created.
pub type ClusterId = u64;

/// The cluster's nodes, and the owner of each shard in each region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Maps of different clusters are never compared.
    pub cluster: ClusterId,
    /// Rises by one with each change, which is a compare-and-set in the store itself.
    pub version: u64,
    /// Names, by [`Region`].
    pub regions: Vec<String>,
    /// By [`NodeId`]. Removed nodes stay, so that an id always means the same name.
    pub nodes: Vec<Member>,
    /// By shard, then by region. Invariant: each is an active node of that region.
    pub(super) owners: Vec<Vec<NodeId>>,
    /// The cluster's users and settings.
    pub config: ConfigText,
}

/// A cluster's users and settings, which only the host reads. It is empty until the cluster has
/// any. It holds the hashes of passwords, so it never prints, and goes to nodes alone.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigText(pub String);

impl std::fmt::Debug for ConfigText {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("<users and settings>")
    }
}

/// One node of the cluster, present or past.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its position in the map's list.
    pub id: NodeId,
    /// What the operator calls it.
    pub name: String,
    /// Where it is. That never changes.
    pub region: Region,
    /// The advertised peer address, as `host:port`.
    pub address: String,
    /// Whether it is in use.
    pub state: MemberState,
}

/// How far a node is on its way out of the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MemberState {
    /// It has its share of its region's shards.
    Active,
    /// Owns no shard, but may still be a voter of some.
    Draining,
    /// Nobody dials it any more.
    Removed,
}

/// What an operator can ask for. Asking again for what is already so changes nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MapChange {
    /// Adds a node, and gives it its share of its region's shards.
    Add {
        /// The new node's name.
        name: String,
        /// The name of its region.
        region: String,
        /// Its peer address.
        address: String,
    },
    /// Gives the node's shards to the others of its region.
    Drain {
        /// The node to drain.
        name: String,
    },
    /// Gives all the shards of `old` to a new node in its region, and drains `old`.
    Replace {
        /// The node to drain.
        old: String,
        /// The new node's name.
        name: String,
        /// Its peer address.
        address: String,
    },
    /// Follows a drain, once the node is a voter of nothing.
    Remove {
        /// The node to remove.
        name: String,
    },
    /// Gives one shard to a node, in place of its owner in that node's region.
    MoveShard {
        /// The shard.
        shard: ShardId,
        /// The node's name.
        to: String,
    },
    /// Gives a region another name. It cannot be asked for twice.
    RenameRegion {
        /// Its name until now.
        old: String,
        /// Its name from now on.
        new: String,
    },
}

/// Why a [`MapChange`] was refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MapError {
    /// No node has this name.
    #[error("there is no node named {0}; `onetrip status` lists them")]
    UnknownNode(String),
    /// No region has the first name. The second lists those that exist.
    #[error("there is no region named {0}; this cluster has {1}")]
    UnknownRegion(String, String),
    /// A node of another region has this name.
    #[error("the name {0} belongs to another node, present or past; choose a new one")]
    NameTaken(String),
    /// The address, and the node that has it.
    #[error("{0} is already the address of {1}")]
    AddressTaken(String, String),
    /// Draining this node would leave its region's shards with no owner.
    #[error("{0} is the last node of its region; add another first, or use `onetrip node replace`")]
    LastOfRegion(String),
    /// This node is still active.
    #[error("{0} still owns shards; drain it first")]
    NotDrained(String),
    /// The old and the new name are the same.
    #[error("a node cannot replace itself; to renew its disk, start it with an empty data folder")]
    ReplacesItself,
    /// The shard that was asked for, and the last that there is.
    #[error("there is no shard {0}; this cluster has shards 0 to {1}")]
    UnknownShard(ShardId, ShardId),
    /// This node is draining, or has been removed.
    #[error("{0} is leaving the cluster, or has left; choose another node, or add it again")]
    NotActive(String),
    /// Another region has this name.
    #[error("there is already a region named {0}; choose another name")]
    RegionNameTaken(String),
    /// Every [`NodeId`] has been used.
    #[error("this cluster has used up its node ids")]
    OutOfIds,
}

impl ClusterMap {
    /// Version 1. Each node gets a run of neighbouring shards, so that whatever is assigned by
    /// shard number (leader regions, worker threads) is also even within each node.
    pub fn initial(
        cluster: ClusterId,
        regions: Vec<String>,
        shards: u16,
        nodes: Vec<Member>,
    ) -> ClusterMap {
        assert!(nodes.iter().enumerate().all(|(position, node)| usize::from(node.id) == position));
        let (owners, config) = Default::default();
        let mut map = ClusterMap { cluster, version: 1, regions, nodes, owners, config };
        let by_region: Vec<_> =
            (0..map.regions.len()).map(|region| map.active_in(region as Region)).collect();
        let owners_of = |shard| {
            let deal = |(region, nodes): (usize, &Vec<NodeId>)| {
                nodes[assignment::bootstrap_node(shard, shards.into(), region, nodes.len())]
            };
            by_region.iter().enumerate().map(deal).collect()
        };
        map.owners = (0..usize::from(shards)).map(owners_of).collect();
        map
    }

    /// How many shards the cluster has.
    pub fn shards(&self) -> u16 {
        self.owners.len() as u16
    }

    /// The nodes that should hold the shard, by region.
    pub fn owners(&self, shard: ShardId) -> &[NodeId] {
        &self.owners[usize::from(shard)]
    }

    /// The shards that the node should hold.
    pub fn shards_of(&self, node: NodeId) -> impl Iterator<Item = ShardId> + '_ {
        (0..self.shards()).filter(move |&shard| self.owners(shard).contains(&node))
    }

    /// The node with this id, even if it has been removed.
    pub fn node(&self, id: NodeId) -> Option<&Member> {
        self.nodes.get(usize::from(id))
    }

    /// The node with this name, even if it has been removed.
    pub fn node_named(&self, name: &str) -> Option<&Member> {
        self.nodes.iter().find(|node| node.name == name)
    }

    /// The nodes that have not been removed.
    pub fn present(&self) -> impl Iterator<Item = &Member> {
        self.nodes.iter().filter(|node| node.state != MemberState::Removed)
    }

    /// The other nodes of that node's region, unless they have been removed.
    pub fn neighbours_of(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let region = self.node(node).map(|it| it.region);
        self.present().filter(move |it| Some(it.region) == region && it.id != node).map(|it| it.id)
    }

    /// The region with this name.
    pub fn region_named(&self, name: &str) -> Option<Region> {
        self.regions.iter().position(|region| region == name).map(|position| position as Region)
    }

    /// The next version, or an equal map if the change has been made before.
    pub fn changed(&self, change: &MapChange) -> Result<ClusterMap, MapError> {
        let mut next = self.clone();
        match change {
            MapChange::Add { name, region, address } => {
                let region = self.known_region(region)?;
                next.admit(name, region, address)?;
                next.even_out(region);
            }
            MapChange::Drain { name } => {
                let node = self.known(name)?;
                if self.active_in(node.region) == [node.id] {
                    return Err(MapError::LastOfRegion(name.clone()));
                }
                next.drain(node.id);
                next.even_out(node.region);
            }
            MapChange::Replace { old, name, address } => {
                if old == name {
                    return Err(MapError::ReplacesItself);
                }
                let old = self.known(old)?;
                let new = next.admit(name, old.region, address)?;
                next.drain(old.id);
                next.owners
                    .iter_mut()
                    .flatten()
                    .filter(|owner| **owner == old.id)
                    .for_each(|owner| *owner = new);
                next.even_out(old.region);
            }
            MapChange::Remove { name } => match self.known(name)? {
                Member { state: MemberState::Active, .. } => {
                    return Err(MapError::NotDrained(name.clone()));
                }
                node => next.nodes[usize::from(node.id)].state = MemberState::Removed,
            },
            MapChange::MoveShard { shard, to } => {
                let node = self.known(to)?;
                if node.state != MemberState::Active {
                    return Err(MapError::NotActive(to.clone()));
                }
                let owners = next.owners.get_mut(usize::from(*shard));
                let owners = owners.ok_or(MapError::UnknownShard(*shard, self.shards() - 1))?;
                owners[usize::from(node.region)] = node.id;
            }
            MapChange::RenameRegion { old, new } => {
                next.regions[usize::from(self.known_region(old)?)].clone_from(new);
                if self.region_named(new).is_some() {
                    return Err(MapError::RegionNameTaken(new.clone()));
                }
            }
        }
        next.version += u64::from(next != *self);
        Ok(next)
    }

    /// The next version, or an equal map if it has these users and settings already.
    pub fn with_config(&self, config: ConfigText) -> ClusterMap {
        let version = self.version + u64::from(config != self.config);
        ClusterMap { version, config, ..self.clone() }
    }

    fn known(&self, name: &str) -> Result<&Member, MapError> {
        self.node_named(name).ok_or_else(|| MapError::UnknownNode(name.into()))
    }

    fn known_region(&self, name: &str) -> Result<Region, MapError> {
        let unknown = || MapError::UnknownRegion(name.into(), self.regions.join(", "));
        self.region_named(name).ok_or_else(unknown)
    }

    fn active_in(&self, region: Region) -> Vec<NodeId> {
        let active = self
            .nodes
            .iter()
            .filter(|node| node.region == region && node.state == MemberState::Active);
        active.map(|node| node.id).collect()
    }

    /// A node that was drained or removed may come back to its region. The caller must see to it
    /// that a node which gets another address is a voter of no shard.
    fn admit(&mut self, name: &str, region: Region, address: &str) -> Result<NodeId, MapError> {
        if let Some(other) =
            self.present().find(|node| node.address == address && node.name != name)
        {
            return Err(MapError::AddressTaken(address.into(), other.name.clone()));
        }
        if let Some(node) = self.nodes.iter_mut().find(|node| node.name == name) {
            if node.region != region {
                return Err(MapError::NameTaken(name.into()));
            }
            (node.state, node.address) = (MemberState::Active, address.into());
            return Ok(node.id);
        }
        let id = NodeId::try_from(self.nodes.len()).map_err(|_| MapError::OutOfIds)?;
        self.nodes.push(Member {
            id,
            name: name.into(),
            region,
            address: address.into(),
            state: MemberState::Active,
        });
        Ok(id)
    }

    fn drain(&mut self, node: NodeId) {
        let state = &mut self.nodes[usize::from(node)].state;
        if *state == MemberState::Active {
            *state = MemberState::Draining;
        }
    }

    /// Moves the fewest shards that leave the region's active nodes within one of each other, and
    /// chooses those that keep all the workers of both ends in use.
    fn even_out(&mut self, region: Region) {
        let mut active = self.active_in(region);
        // The shards that don't divide evenly stay with the nodes that have the most.
        active.sort_by_cached_key(|&node| std::cmp::Reverse(self.shards_of(node).count()));
        let (total, column) = (self.owners.len(), usize::from(region));
        let (mut surplus, mut spreads): (Vec<isize>, Vec<Spread>) = (0..self.nodes.len() as NodeId)
            .map(|node| (self.shards_of(node).count() as isize, Spread::of(self.shards_of(node))))
            .unzip();
        for (rank, &node) in active.iter().enumerate() {
            let share = total / active.len() + usize::from(rank < total % active.len());
            surplus[usize::from(node)] -= share as isize;
        }
        for to in active.into_iter().map(usize::from) {
            while surplus[to] < 0 {
                let holder = |shard| usize::from(self.owners(shard)[column]);
                let cost =
                    |&it: &ShardId| spreads[to].crowding(it) - spreads[holder(it)].crowding(it);
                let spare = (0..self.shards()).rev().filter(|&shard| surplus[holder(shard)] > 0);
                let shard = spare.min_by_key(cost).expect("what one lacks, another has too much");
                for (node, change) in [(holder(shard), -1), (to, 1)] {
                    surplus[node] += change as isize;
                    spreads[node].count(shard, change);
                }
                self.owners[usize::from(shard)][column] = to as NodeId;
            }
        }
    }
}
