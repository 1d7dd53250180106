//! Telling other nodes where this one serves Redis clients, so that they can tell their own.

use std::sync::Arc;
use std::time::Instant;

use onetrip_gateway::Directory;
use onetrip_protocol::node::Phase;
use rand::seq::IteratorRandom;

use crate::node::{NodeMessage, Server};

/// Runs for ever. While this node is unfit to serve, it falls silent, and so drops out of the maps.
pub async fn keep_announcing(server: Arc<Server>) {
    loop {
        announce(&server);
        tokio::time::sleep(Directory::ANNOUNCE_EVERY).await;
    }
}

pub fn announce(server: &Server) {
    let node_state = server.node_state();
    let Some((map, own)) =
        node_state.map.as_ref().and_then(|map| Some((map, map.node(server.id)?)))
    else {
        return;
    };
    let address = server.config.redis_address(&own.address);
    server.directory.announce(server.id, address.clone(), Instant::now());
    if node_state.phase != Phase::Running || !node_state.health.can_work(server.id) {
        return server.directory.withdraw(server.id);
    }
    let message = NodeMessage::Serving(address);
    for neighbour in map.present().filter(|node| node.region == own.region && node.id != own.id) {
        server.send(neighbour.id, &message);
    }
    // Clients need only a few addresses in other regions, so one shard's nodes are told each time.
    if let Some(shard) = map.shards_of(own.id).choose(&mut rand::rng()) {
        let partners = map.owners(shard).iter().filter(|&&node| node != own.id);
        partners.for_each(|&node| server.send(node, &message));
        let gateways = map.present().filter(|node| !map.has_data(node.region));
        gateways.choose(&mut rand::rng()).inspect(|node| server.send(node.id, &message));
    }
}
