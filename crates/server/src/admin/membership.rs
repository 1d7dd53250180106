//! Changing the cluster map, by compare-and-set on a hidden key of the store itself.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use onetrip_commands::{Command, Reply};
use onetrip_protocol::codec;
use onetrip_protocol::node::{ClusterMap, MapChange};

use super::ClusterStatus;
use crate::serve::{Server, growth};

const MAP_KEY: &str = "cluster map";
const MOST_ATTEMPTS: usize = 8;
const HAND_OVER_PATIENCE: Duration = Duration::from_secs(3);

/// Returns the version that has the change. If this fails halfway, asking again finishes it.
pub async fn change_map(server: &Server, change: MapChange) -> anyhow::Result<u64> {
    if let MapChange::Remove { name } = &change {
        confirm_unneeded(server, name).await?;
    }
    let known = server.outlook().map.clone().context("this node has not joined its cluster yet")?;
    let mut found = server.run(Command::system_get(MAP_KEY)).await?;
    for _ in 0..MOST_ATTEMPTS {
        let stored = match &found {
            Reply::Bulk(bytes) => Some(&bytes[..]),
            Reply::Nil => None,
            other => bail!("could not read the cluster map: {other:?}"),
        };
        // The founding map is never stored, and a restored backup may hold another cluster's.
        let current = stored.map(codec::decode::<ClusterMap>).transpose()?;
        let current = current.as_ref().filter(|map| map.cluster == known.cluster).unwrap_or(&known);
        let next = server.config.with_listed_addresses(current).changed(&change)?;
        let charter = server.config.charter();
        if charter.is_outgrown_by(&next) && !charter.is_outgrown_by(current) {
            let config = server.config.clone();
            tokio::task::spawn_blocking(move || growth::note(&config)).await??;
        }
        let outcome = server.run(Command::system_swap(MAP_KEY, stored, &codec::encode(&next))).await?;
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

/// A shard that is between leaders can't say whom it counts on. That is likely just now, since leaders move
/// to a node as soon as it has its shards.
async fn confirm_unneeded(server: &Server, name: &str) -> anyhow::Result<()> {
    let deadline = Instant::now() + HAND_OVER_PATIENCE;
    loop {
        let left = ClusterStatus::gather(server).await?.shards_that_may_need(name);
        if left == 0 {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "{left} shards may still count on {name}; wait until they have moved"
        );
        tokio::time::sleep(HAND_OVER_PATIENCE / 20).await;
    }
}
