//! CLUSTER: this region's nodes, shown as a Redis Cluster of masters without replicas.
//!
//! A client that follows it reaches the node that holds a key's replica, and so saves a hop. We
//! never answer MOVED, so a client with an old picture, or with none, is only a little slower.

use std::fmt::Write;
use std::time::Instant;

use bytes::Bytes;
use onetrip_commands::{Key, Reply, SLOTS, slot_of_tag};
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::ClusterMap;

use super::verbs::unknown_subcommand;
use crate::directory::Listing;
use crate::shared::Shared;

pub fn cluster(shared: &Shared, args: &[Bytes]) -> Result<Reply, Reply> {
    let (map, own) = (shared.client.map(), shared.directory.own());
    let listings = || shared.directory.listings(&map, &shared.client.avoided(), Instant::now());
    Ok(match (&args[0].to_ascii_uppercase()[..], &args[1..]) {
        (b"KEYSLOT", [key]) => Reply::Int(slot_of_tag(Key::user(key).tag()).into()),
        (b"MYID", []) => Reply::bulk(id(&map, own)),
        (b"SLOTS", []) => slots(&map, &listings()),
        (b"SHARDS", []) => {
            Reply::Array(listings().iter().map(|listing| shard(&map, listing)).collect())
        }
        (b"NODES", []) => {
            Reply::bulk(listings().iter().map(|node| line(&map, node, own)).collect::<String>())
        }
        (b"INFO", []) => info(&map, &listings()),
        _ => {
            let supported = "SLOTS, SHARDS, NODES, KEYSLOT, INFO and MYID";
            return Err(unknown_subcommand("CLUSTER", &args[0], supported));
        }
    })
}

/// Forty hexadecimal digits, as Redis has.
fn id(map: &ClusterMap, node: NodeId) -> String {
    format!("{:016x}{node:024x}", map.cluster)
}

fn slots(map: &ClusterMap, listings: &[Listing]) -> Reply {
    let mut ranges: Vec<_> = listings
        .iter()
        .flat_map(|listing| listing.slots.iter().map(move |range| (range, listing)))
        .collect();
    ranges.sort_by_key(|(range, _)| range.start());
    let rows = ranges.into_iter().map(|(range, Listing { node, address, .. })| {
        let (host, port) = (Reply::bulk(&address.host), Reply::Int(address.port.into()));
        let master =
            Reply::Array(vec![host, port, Reply::bulk(id(map, *node)), Reply::Map(Vec::new())]);
        Reply::Array(vec![
            Reply::Int((*range.start()).into()),
            Reply::Int((*range.end()).into()),
            master,
        ])
    });
    Reply::Array(rows.collect())
}

/// To Redis a shard is a master with all its slots, so each node is one.
fn shard(map: &ClusterMap, Listing { node, address, slots }: &Listing) -> Reply {
    let fields = |fields: Vec<(&str, Reply)>| {
        Reply::Map(fields.into_iter().map(|(name, value)| (Reply::bulk(name), value)).collect())
    };
    let master = fields(vec![
        ("id", Reply::bulk(id(map, *node))),
        ("port", Reply::Int(address.port.into())),
        ("ip", Reply::bulk(&address.host)),
        ("endpoint", Reply::bulk(&address.host)),
        ("role", Reply::bulk("master")),
        ("replication-offset", Reply::Int(0)),
        ("health", Reply::bulk("online")),
    ]);
    let ends = slots.iter().flat_map(|range| [*range.start(), *range.end()]);
    let ends = ends.map(|slot| Reply::Int(slot.into())).collect();
    fields(vec![("slots", Reply::Array(ends)), ("nodes", Reply::Array(vec![master]))])
}

/// One line of CLUSTER NODES. There is no cluster bus, so its port and its times are zero.
fn line(map: &ClusterMap, listing: &Listing, own: NodeId) -> String {
    let Listing { node, address, slots } = listing;
    let flags = if *node == own { "myself,master" } else { "master" };
    let (id, epoch) = (id(map, *node), map.version);
    let mut line =
        format!("{id} {}:{}@0 {flags} - 0 0 {epoch} connected", address.host, address.port);
    slots.iter().for_each(|range| _ = write!(line, " {}-{}", range.start(), range.end()));
    line + "\n"
}

fn info(map: &ClusterMap, listings: &[Listing]) -> Reply {
    let (state, assigned) = if listings.is_empty() { ("fail", 0) } else { ("ok", SLOTS) };
    let counts = [
        ("slots_assigned", assigned.into()),
        ("slots_ok", assigned.into()),
        ("slots_pfail", 0),
        ("slots_fail", 0),
        ("known_nodes", listings.len() as u64),
        ("size", listings.iter().filter(|listing| !listing.slots.is_empty()).count() as u64),
        ("current_epoch", map.version),
        ("my_epoch", map.version),
    ];
    let counts = counts.map(|(name, count)| format!("cluster_{name}:{count}\r\n"));
    Reply::bulk(format!("cluster_state:{state}\r\n{}", counts.concat()))
}
