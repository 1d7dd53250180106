//! Changing the cluster map, by compare-and-set on a hidden key of the store itself.
//!
//! The map says which nodes exist and which shards each should hold. Keeping it in the store makes
//! two changes at once as safe as any two writes. Once a change has committed, heartbeats spread
//! the new map, and the shards' leaders move their replicas to match.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use onetrip_commands::{Command, Reply};
use onetrip_protocol::codec;
use onetrip_protocol::node::{ClusterMap, MapChange, Member};

use super::ClusterStatus;
use crate::node::Server;

const MAP_KEY: &str = "cluster map";
const MOST_ATTEMPTS: usize = 8;
const HANDOFF_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the version that has the change. If this fails halfway, asking again finishes it.
pub async fn change_map(server: &Server, change: MapChange) -> anyhow::Result<u64> {
    ensure!(
        !server.config.is_standalone,
        "this node's config lists no `nodes`, so if it lost its disk it would create a second \
         cluster. First list it there, with its name, region and peer address, and restart it"
    );
    if let MapChange::Remove { name } = &change {
        confirm_unneeded(server, name).await?;
    }
    let known =
        server.node_state().map.clone().context("this node has not joined its cluster yet")?;
    let mut found = server.run(Command::system_get(MAP_KEY)).await?;
    for _ in 0..MOST_ATTEMPTS {
        let stored = match &found {
            Reply::Bulk(bytes) => Some(&bytes[..]),
            Reply::Nil => None,
            other => bail!("could not read the cluster map: {other:?}"),
        };
        // The initial map is never stored, and a restored backup may hold another cluster's.
        let current = stored.map(codec::decode::<ClusterMap>).transpose()?;
        let current = current.as_ref().filter(|map| map.cluster == known.cluster).unwrap_or(&known);
        let current = server.config.with_listed_addresses(current);
        let next = current.changed(&change)?;
        let moved =
            current.nodes.iter().zip(&next.nodes).find(|(old, new)| old.address != new.address);
        if let Some((node, _)) = moved {
            confirm_is_no_voter(server, node).await?;
        }
        let outcome =
            server.run(Command::system_swap(MAP_KEY, stored, &codec::encode(&next))).await?;
        if outcome == Reply::OK {
            tracing::info!(?change, version = next.version, "changed the cluster map");
            let version = next.version;
            server.spread_map(next).await;
            return Ok(version);
        }
        found = outcome;
    }
    bail!("others are changing the cluster map at the same time; try again")
}

/// An address may be corrected while the node has no part in any shard. Otherwise the name is more
/// likely the mistake, and the shards would lose a voter.
async fn confirm_is_no_voter(server: &Server, node: &Member) -> anyhow::Result<()> {
    let Member { name, address, .. } = node;
    ensure!(
        usize::from(node.id) >= server.config.nodes.len(),
        "the name {name} belongs to a node that `nodes` lists at {address}; choose a new one"
    );
    let shards = ClusterStatus::gather(server).await?.shards;
    ensure!(
        !shards.iter().flat_map(|shard| &shard.voters).any(|voter| voter.node == *name),
        "the name {name} belongs to a node at {address}, which holds shards; choose a new one"
    );
    ensure!(
        shards.iter().all(|shard| shard.serving),
        "{name} is listed at {address}, and a shard with no leader may count on it; try again"
    );
    Ok(())
}

/// A shard that is between leaders can't say whom it counts on. That is likely just now, since
/// leaders move to a node as soon as it has its shards.
async fn confirm_unneeded(server: &Server, name: &str) -> anyhow::Result<()> {
    let deadline = Instant::now() + HANDOFF_TIMEOUT;
    loop {
        let left = ClusterStatus::gather(server).await?.shards_that_may_need(name);
        if left == 0 {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "{left} shards may still count on {name}; wait until they have moved"
        );
        tokio::time::sleep(HANDOFF_TIMEOUT / 20).await;
    }
}
