//! Which nodes there are, which of them should hold each shard, and what they must agree on.
//!
//! The map is a wish, not a promise: a shard's own log decides who its voters are. An old map
//! therefore costs time and never a right answer, and gossip is enough to spread it. Only the
//! users and settings in it must be current: see [`Node::map_confirmed_us`](super::Node).

use serde::{Deserialize, Serialize};

use crate::assignment::{self, Spread};
use crate::ids::{MAX_REGIONS, NodeId, Region, Regions, ShardId, majority};

/// Drawn at random when a cluster is created.
pub type ClusterId = u64;

/// The cluster's nodes, and the owner of each shard in each region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Maps of different clusters are never compared.
    pub cluster: ClusterId,
    /// Rises by one with each change, which is a compare-and-set in the store itself.
    pub version: u64,
    /// Names, by [`Region`]. The first [`ClusterMap::copies`] vote, and any others have only
    /// gateways. One that has been closed keeps its position, with an empty name.
    pub regions: Vec<String>,
    /// By [`NodeId`]. Removed nodes stay, so that an id always means the same name.
    pub nodes: Vec<Member>,
    /// By shard, then by voting region. Invariant: each is an active node of that region.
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
    /// Gives all of a region's shards to these nodes, and drains its others.
    MoveRegion {
        /// Its name.
        region: String,
        /// The name and the peer address of each. There is at least one, and no name comes twice.
        nodes: Vec<(String, String)>,
    },
    /// Opens a region that has only gateways, and no node yet.
    OpenRegion {
        /// Its name.
        name: String,
    },
    /// Closes such a region, and removes its nodes, once all are drained. It cannot be asked for
    /// twice.
    CloseRegion {
        /// Its name.
        name: String,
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
    /// The cluster has [`MAX_REGIONS`] already.
    #[error("a cluster has at most {MAX_REGIONS} regions, counting those with only gateways")]
    OutOfRegions,
    /// This region votes, so it cannot be closed.
    #[error("{0} holds a copy of the data; only a region with gateways alone can be removed")]
    RegionVotes(String),
    /// The region, and a node of it that is still active.
    #[error("{0} still has the node {1}; drain that first")]
    RegionHasNode(String, String),
    /// This node's region has only gateways.
    #[error("{0} is in a region with only gateways, so it can hold no shard")]
    HoldsNoData(String),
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

    /// How many regions vote. Each has one copy of every shard.
    pub fn copies(&self) -> usize {
        self.owners[0].len()
    }

    /// Whether the region votes and holds data. Any other has only gateways.
    pub fn has_data(&self, region: Region) -> bool {
        usize::from(region) < self.copies()
    }

    /// The names of the regions that vote.
    pub fn voting_regions(&self) -> &[String] {
        &self.regions[..self.copies()]
    }

    /// The regions that have not been closed, with their names.
    pub fn open_regions(&self) -> impl Iterator<Item = (Region, &str)> + Clone {
        (0..).zip(self.regions.iter().map(|name| &**name)).filter(|(_, name)| !name.is_empty())
    }

    /// The voting regions in which some of these nodes are.
    pub fn seats_of(&self, nodes: impl IntoIterator<Item = NodeId>) -> Regions {
        let regions = nodes.into_iter().filter_map(|id| Some(self.node(id)?.region));
        regions.filter(|&region| self.has_data(region)).collect()
    }

    /// Whether these nodes are in a majority of the voting regions.
    pub fn is_majority(&self, nodes: impl IntoIterator<Item = NodeId>) -> bool {
        self.seats_of(nodes).len() >= majority(self.copies())
    }

    /// By shard: the node of `region` that should keep the region's session with it. That is the
    /// holder of its replica, and a region with only gateways deals the shards evenly. It is empty
    /// if the region has no active node.
    pub fn hosts_in(&self, region: Region) -> Vec<NodeId> {
        if self.has_data(region) {
            return self.owners.iter().map(|owners| owners[usize::from(region)]).collect();
        }
        let (nodes, shards) = (self.active_in(region), self.owners.len());
        let host = |shard| nodes.get(assignment::bootstrap_node(shard, shards, 0, nodes.len()));
        (0..shards).filter(|_| !nodes.is_empty()).filter_map(host).copied().collect()
    }

    /// The nodes that should hold the shard, by voting region.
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

    /// Those of them that are in voting regions.
    pub fn data_nodes(&self) -> impl Iterator<Item = &Member> {
        self.present().filter(|node| self.has_data(node.region))
    }

    /// The other nodes of that node's region, unless they have been removed.
    pub fn neighbours_of(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let region = self.node(node).map(|it| it.region);
        self.present().filter(move |it| Some(it.region) == region && it.id != node).map(|it| it.id)
    }

    /// The region with this name.
    pub fn region_named(&self, name: &str) -> Option<Region> {
        self.open_regions().find(|region| region.1 == name).map(|region| region.0)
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
                if self.has_data(node.region) && self.active_in(node.region) == [node.id] {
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
                if !self.has_data(node.region) {
                    return Err(MapError::HoldsNoData(to.clone()));
                }
                return Ok(self.with_moves(&[(self.known_shard(*shard)?, node.id)]));
            }
            MapChange::RenameRegion { old, new } => {
                next.regions[usize::from(self.known_region(old)?)].clone_from(new);
                if self.region_named(new).is_some() {
                    return Err(MapError::RegionNameTaken(new.clone()));
                }
            }
            MapChange::MoveRegion { region, nodes } => {
                next.move_region(self.known_region(region)?, nodes)?
            }
            MapChange::OpenRegion { name } => next.open(name)?,
            MapChange::CloseRegion { name } => {
                let region = self.known_region(name)?;
                if self.has_data(region) {
                    return Err(MapError::RegionVotes(name.clone()));
                }
                for node in next.nodes.iter_mut().filter(|node| node.region == region) {
                    if node.state == MemberState::Active {
                        return Err(MapError::RegionHasNode(name.clone(), node.name.clone()));
                    }
                    node.state = MemberState::Removed;
                }
                next.regions[usize::from(region)].clear();
            }
        }
        Ok(next.following(self))
    }

    /// The next version, or an equal map if it has these users and settings already.
    pub fn with_config(&self, config: ConfigText) -> ClusterMap {
        let version = self.version + u64::from(config != self.config);
        ClusterMap { version, config, ..self.clone() }
    }

    /// The next version, in which each of these shards belongs to that active node of a voting
    /// region, in place of its owner there.
    pub fn with_moves(&self, moves: &[(ShardId, NodeId)]) -> ClusterMap {
        let mut next = self.clone();
        for &(shard, to) in moves {
            next.owners[usize::from(shard)][usize::from(self.nodes[usize::from(to)].region)] = to;
        }
        next.following(self)
    }

    /// This map as the next version of `earlier`, or as the same if nothing else differs.
    pub fn following(mut self, earlier: &ClusterMap) -> ClusterMap {
        self.version = earlier.version;
        self.version += u64::from(self != *earlier);
        self
    }

    fn known(&self, name: &str) -> Result<&Member, MapError> {
        self.node_named(name).ok_or_else(|| MapError::UnknownNode(name.into()))
    }

    /// Fails unless there is such a shard.
    pub fn known_shard(&self, shard: ShardId) -> Result<ShardId, MapError> {
        let last = self.shards() - 1;
        if shard <= last { Ok(shard) } else { Err(MapError::UnknownShard(shard, last)) }
    }

    /// The region with this name, or else an error that lists those that there are.
    pub fn known_region(&self, name: &str) -> Result<Region, MapError> {
        let names = || Vec::from_iter(self.open_regions().map(|region| region.1)).join(", ");
        self.region_named(name).ok_or_else(|| MapError::UnknownRegion(name.into(), names()))
    }

    fn move_region(&mut self, region: Region, nodes: &[(String, String)]) -> Result<(), MapError> {
        let admit = |(name, address): &(String, String)| self.admit(name, region, address);
        let new = nodes.iter().map(admit).collect::<Result<Vec<_>, _>>()?;
        let old = self.active_in(region).into_iter().filter(|node| !new.contains(node));
        old.for_each(|node| self.drain(node));
        // Where every shard moves anyway, the first layout keeps the long links few.
        if self.has_data(region) && new.iter().all(|&node| self.shards_of(node).next().is_none()) {
            let (shards, column) = (self.owners.len(), usize::from(region));
            for (shard, owners) in self.owners.iter_mut().enumerate() {
                owners[column] = new[assignment::bootstrap_node(shard, shards, column, new.len())];
            }
        }
        // A repeat must not undo the moves of single shards.
        let hosts = self.hosts_in(region);
        if hosts.iter().any(|node| !new.contains(node)) || new.iter().any(|it| !hosts.contains(it))
        {
            self.even_out(region);
        }
        Ok(())
    }

    /// A closed region's position is used again. Tags that are still at home there lose only time.
    fn open(&mut self, name: &str) -> Result<(), MapError> {
        match (self.region_named(name), self.regions.iter().position(String::is_empty)) {
            (Some(region), _) if self.has_data(region) => {
                return Err(MapError::RegionNameTaken(name.into()));
            }
            (Some(_), _) => {}
            (None, Some(closed)) => self.regions[closed] = name.into(),
            (None, None) if self.regions.len() < MAX_REGIONS => self.regions.push(name.into()),
            (None, None) => return Err(MapError::OutOfRegions),
        }
        Ok(())
    }

    /// The region's nodes that are not leaving.
    pub fn active_in(&self, region: Region) -> Vec<NodeId> {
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
        if !self.has_data(region) {
            return;
        }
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
