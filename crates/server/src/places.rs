//! Where nodes are, and how many machines and places a cluster can lose.
//!
//! To the protocol a region is only a seat, with one voter of each shard. A node's place is what
//! fails as a whole, such as a cloud's region or a building. It is the node's region unless the
//! cluster says otherwise, as it does when one place has several seats.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::IpAddr;

use onetrip_protocol::ids::{NodeId, Region, Regions, majority};
use onetrip_protocol::node::{ClusterMap, Member, MemberState};
use serde::{Deserialize, Serialize};

/// The places of the nodes that are not simply in their region.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Places(pub BTreeMap<NodeId, String>);

impl Places {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of<'a>(&'a self, map: &'a ClusterMap, node: &Member) -> &'a str {
        self.0.get(&node.id).unwrap_or(&map.regions[usize::from(node.region)])
    }

    /// A node whose place has its region's name follows that region through a renaming.
    pub fn set(&mut self, map: &ClusterMap, node: &Member, place: &str) {
        _ = match map.region_named(place) == Some(node.region) {
            true => self.0.remove(&node.id),
            false => self.0.insert(node.id, place.into()),
        };
    }

    /// The voting regions that have a node in `place`, even one that is leaving.
    pub fn seats_in(&self, map: &ClusterMap, place: &str) -> Regions {
        map.seats_of(map.present().filter(|node| self.of(map, node) == place).map(|node| node.id))
    }

    /// Puts a new node where `other` is.
    pub fn put_beside(&mut self, new: NodeId, other: NodeId) {
        self.0.extend(self.0.get(&other).cloned().map(|place| (new, place)));
    }

    /// The region in `place` that a node should join. A node that the map has keeps its own.
    pub fn region_in(
        &self,
        map: &ClusterMap,
        place: &str,
        name: &str,
        address: &str,
    ) -> Option<Region> {
        let is_there = |node: &&Member| self.of(map, node) == place;
        let known = map.node_named(name).filter(is_there).map(|node| node.region);
        let active = map.nodes.iter().filter(|node| node.state == MemberState::Active);
        let taken =
            Vec::from_iter(active.filter(is_there).map(|it| (it.region, host(&it.address))));
        known.or_else(|| best_seat(taken.iter().map(|it| it.0), &taken, host(address)))
    }
}

/// The seat for a node on `host`, given the seats and hosts of the earlier nodes. One machine's
/// nodes share a seat, since the machine would otherwise hold two voters of some shard.
pub fn best_seat<Seat: Copy + Ord>(
    seats: impl Iterator<Item = Seat>,
    taken: &[(Seat, &str)],
    host: &str,
) -> Option<Seat> {
    seats.min_by_key(|&seat| {
        let nodes = taken.iter().filter(|it| it.0 == seat).count();
        (!taken.contains(&(seat, host)), nodes, seat)
    })
}

fn host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

/// How many machines, or else how many places, may be lost with every shard still serving all its
/// data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Survival {
    pub machines: usize,
    pub places: usize,
}

impl Survival {
    /// Each of `shards` has the nodes of one shard's voters that can be counted on.
    pub fn of(
        map: &ClusterMap,
        places: &Places,
        shards: impl IntoIterator<Item = Vec<NodeId>>,
        reaches: impl Fn(NodeId, NodeId) -> bool,
    ) -> Survival {
        // In a lab all nodes have one loopback address, and each stands for a machine.
        let hosts = BTreeSet::from_iter(map.present().map(|node| host(&node.address)));
        let is_loopback = |host: &&str| {
            *host == "localhost" || host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
        };
        let is_lab = hosts.len() == 1 && hosts.iter().all(is_loopback);
        let needed = majority(map.copies());
        let of_shard = |nodes: Vec<NodeId>| {
            let nodes = || nodes.iter().filter_map(|&id| map.node(id));
            let machines = nodes().map(|it| if is_lab { &it.name } else { host(&it.address) });
            let ids = Vec::from_iter(nodes().map(|it| it.id));
            let reaches = |a: usize, b: usize| a == b || reaches(ids[a], ids[b]);
            Survival {
                machines: losses_borne(machines, needed, reaches),
                places: losses_borne(nodes().map(|it| places.of(map, it)), needed, reaches),
            }
        };
        let least = |a: Survival, b: Survival| Survival {
            machines: a.machines.min(b.machines),
            places: a.places.min(b.places),
        };
        shards.into_iter().map(of_shard).reduce(least).unwrap_or_default()
    }

    /// A sentence for the operator of a cluster with that many regions.
    pub fn sentence(self, regions: usize) -> String {
        match self {
            _ if regions == 1 => "WARNING: the data survives no failure. Each key has one copy, \
                                  so a lost disk loses keys for good"
                .into(),
            Survival { machines: 0, .. } => "WARNING: the data survives no failure now. The loss \
                                             of one machine can leave shards without a majority"
                .into(),
            Survival { machines, places: 0 } => format!(
                "the data survives the loss of any {}, but not of a whole place",
                Count(machines, "machine")
            ),
            Survival { machines, places } => format!(
                "the data survives the loss of any {}, or of any {}",
                Count(machines, "machine"),
                Count(places, "place")
            ),
        }
    }
}

struct Count(usize, &'static str);

impl fmt::Display for Count {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {}{}", self.0, self.1, if self.0 == 1 { "" } else { "s" })
    }
}

/// How many groups may be lost, whichever they are, and leave a voter that `reaches` as many as are
/// `needed`. Each voter is given by its group, and there are at most seven.
fn losses_borne<'a>(
    voters: impl Iterator<Item = &'a str>,
    needed: usize,
    reaches: impl Fn(usize, usize) -> bool,
) -> usize {
    let voters = Vec::from_iter(voters);
    // A group's bit is that of its first voter.
    let bits = Vec::from_iter(
        voters.iter().map(|it| 1u32 << voters.iter().take_while(|other| *other != it).count()),
    );
    let is_fatal = |lost: &u32| {
        let left = || (0..voters.len()).filter(|&voter| bits[voter] & lost == 0);
        left().all(|leader| left().filter(|&other| reaches(leader, other)).count() < needed)
    };
    let fewest = (0..1 << voters.len()).filter(is_fatal).map(u32::count_ones).min();
    fewest.map_or(0, |groups| groups.saturating_sub(1) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_worst_losses_are_counted() {
        let borne = |voters: &str, needed| losses_borne(voters.split(' '), needed, |_, _| true);
        assert_eq!([borne("a", 1), borne("a a a", 2), borne("a a b", 2)], [0, 0, 0]);
        assert_eq!([borne("a b c", 2), borne("a b", 2)], [1, 0]);
        assert_eq!(["a b c d e", "a a b b c", "a a b c d"].map(|it| borne(it, 3)), [2, 1, 1]);
        assert_eq!(["a b c d", "a a b c", "a a a b c"].map(|it| borne(it, 3)), [1, 0, 0]);
    }

    #[test]
    fn the_voters_that_are_left_must_reach_each_other() {
        let borne = |voters: &str, needed, cuts: &[[usize; 2]]| {
            losses_borne(voters.split(' '), needed, |a, b| !cuts.contains(&[a.min(b), a.max(b)]))
        };
        assert_eq!(borne("a b c", 2, &[[1, 2]]), 0);
        assert_eq!(borne("a b c d e", 3, &[[1, 2]]), 2);
        assert_eq!(borne("a b c d e", 3, &[[1, 2], [1, 3]]), 1);
    }
}
