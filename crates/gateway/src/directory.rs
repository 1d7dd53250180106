//! Which node of this region a cluster client should send each hash slot to.
//!
//! This is only advice, since any node serves any key. So it needs no agreement: each node tells
//! the others of its region where it serves, again and again, and one that falls silent is left
//! out.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use onetrip_commands::slots_of_shard;
use onetrip_protocol::assignment;
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::ClusterMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Where Redis clients reach a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RedisAddress {
    /// A name or an IP address, without brackets.
    pub host: String,
    /// Its Redis port.
    pub port: u16,
}

/// The Redis addresses of this node, of the others in its region, and of some elsewhere.
pub struct Directory {
    own: NodeId,
    /// With when each was last announced. None once its node has hung up.
    entries: Mutex<BTreeMap<NodeId, (RedisAddress, Option<Instant>)>>,
}

/// A node that serves, and the slots that clients should send to it.
#[derive(Debug, PartialEq)]
pub(crate) struct Listing {
    pub node: NodeId,
    pub address: RedisAddress,
    pub slots: Vec<RangeInclusive<u16>>,
}

impl Directory {
    /// How often a node that serves must be announced.
    pub const ANNOUNCE_EVERY: Duration = Duration::from_millis(250);
    const SILENT_AFTER: Duration = Duration::from_secs(1);

    /// A directory for the node `own`, which lists nobody yet.
    pub fn new(own: NodeId) -> Directory {
        Directory { own, entries: Mutex::default() }
    }

    /// Notes that `node`, which may be this one, serves clients at `address`.
    pub fn announce(&self, node: NodeId, address: RedisAddress, now: Instant) {
        self.entries.lock().insert(node, (address, Some(now)));
    }

    /// Leaves `node` out until it is announced again.
    pub fn withdraw(&self, node: NodeId) {
        self.entries.lock().entry(node).and_modify(|(_, announced)| *announced = None);
    }

    pub(crate) fn own(&self) -> NodeId {
        self.own
    }

    /// The addresses in each other region that were announced last, for a client to fall back on.
    pub(crate) fn elsewhere(&self, map: &ClusterMap) -> Vec<String> {
        const PER_REGION: usize = 2;
        let own = map.node(self.own).map(|own| own.region);
        let entries = self.entries.lock();
        let mut heard: Vec<_> = (map.present().filter(|node| Some(node.region) != own))
            .filter_map(|node| {
                let (address, announced) = entries.get(&node.id)?;
                Some((node.region, Reverse((*announced)?), address))
            })
            .collect();
        heard.sort_by_key(|&(region, announced, _)| (region, announced));
        (heard.chunk_by(|left, right| left.0 == right.0))
            .flat_map(|region| region.iter().take(PER_REGION))
            .map(|(.., address)| onetrip_resp::address(&address.host, address.port))
            .collect()
    }

    /// Gives every slot to the node that keeps this region's session with its shard: the holder of
    /// its replica, or a deputy if that is silent or `avoided`. If no node serves, this one takes
    /// them all, since the client has reached it.
    pub(crate) fn listings(
        &self,
        map: &ClusterMap,
        avoided: &[NodeId],
        now: Instant,
    ) -> Vec<Listing> {
        let Some(region) = map.node(self.own).map(|own| own.region) else { return Vec::new() };
        let entries = self.entries.lock().clone();
        let serves = |node: &NodeId| {
            let announced = entries.get(node).and_then(|(_, announced)| *announced);
            announced.is_some_and(|then| now.saturating_duration_since(then) < Self::SILENT_AFTER)
        };
        let neighbours = map.present().filter(|node| node.region == region).map(|node| node.id);
        let mut nodes: Vec<NodeId> = neighbours.filter(serves).collect();
        if nodes.is_empty() {
            nodes.push(self.own);
        }
        let listing = |node| {
            Some(Listing { node, address: entries.get(&node)?.0.clone(), slots: Vec::new() })
        };
        let mut listings: Vec<Listing> = nodes.into_iter().filter_map(listing).collect();
        let mut usable = Vec::from_iter(listings.iter().map(|listing| listing.node));
        if !usable.iter().all(|node| avoided.contains(node)) {
            usable.retain(|node| !avoided.contains(node));
        }
        let hosts = map.hosts_in(region);
        for shard in 0..map.shards() {
            let host = hosts.get(usize::from(shard)).copied().unwrap_or(self.own);
            let owner = assignment::owner(shard, host, &usable);
            let Some(listing) = listings.iter_mut().find(|it| Some(it.node) == owner) else {
                break;
            };
            let (ranges, slots) = (&mut listing.slots, slots_of_shard(shard, map.shards()));
            match ranges.last_mut() {
                Some(last) if last.end() + 1 == *slots.start() => {
                    *last = *last.start()..=*slots.end()
                }
                _ => ranges.push(slots),
            }
        }
        listings
    }
}

#[test]
fn a_node_that_is_avoided_is_listed_with_no_slots_unless_all_are() {
    use onetrip_protocol::node::{BootstrapConfig, Member, MemberState};

    let member = |id| {
        let (name, state) = (format!("n{id}"), MemberState::Active);
        Member { id, name: name.clone(), region: 0, address: name, state }
    };
    let (regions, bootstrap_nodes) = (vec!["eu".into()], (0..3).map(member).collect());
    let map = BootstrapConfig { regions, shards: 32, bootstrap_nodes }.map(1);
    let (directory, now) = (Directory::new(0), Instant::now());
    (0..3).for_each(|it| directory.announce(it, RedisAddress { host: "h".into(), port: it }, now));
    let have_slots = |avoided: &[NodeId]| {
        Vec::from_iter(directory.listings(&map, avoided, now).iter().map(|it| !it.slots.is_empty()))
    };
    assert_eq!(have_slots(&[1]), [true, false, true]);
    assert_eq!(have_slots(&[0, 1, 2]), [true; 3]);
}
