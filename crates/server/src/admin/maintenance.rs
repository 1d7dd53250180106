//! Keeping leaders off some nodes, saying where nodes are, and unpinning shards.

use std::future::ready;

use anyhow::{Context, ensure};
use onetrip_protocol::ids::ShardId;
use onetrip_protocol::node::{ClusterMap, MapError, Member};
use onetrip_protocol::version::Version;

use super::map::{Asked, update_as_asked};
use crate::config::{ClusterConfig, check_name};
use crate::node::Server;

/// Returns the version of the map that has the change.
pub async fn set_cordoned(
    server: &Server,
    asked: Asked,
    names: &[&str],
    is_cordoned: bool,
) -> anyhow::Result<u64> {
    let change = |map: ClusterMap| {
        let mut config = ClusterConfig::agreed_in(&map)?;
        for &name in names {
            let id = present(&map, name)?.id;
            _ = if is_cordoned { config.cordoned.insert(id) } else { config.cordoned.remove(&id) };
        }
        for shard in (0..map.shards()).filter(|_| is_cordoned) {
            ensure!(
                !map.owners(shard).iter().all(|node| config.cordoned.contains(node)),
                "that would leave no node to lead shard {shard}; nothing was changed. Cordon fewer \
                 nodes, or uncordon others first"
            );
        }
        Ok(map.with_config(config.encode()))
    };
    let version = update_as_asked(server, asked, |map| ready(change(map))).await?.version;
    tracing::info!(?names, is_cordoned, version, "changed the cluster map");
    Ok(version)
}

/// Returns the version of the map that has the change.
pub async fn set_place(
    server: &Server,
    asked: Asked,
    names: &[&str],
    place: &str,
) -> anyhow::Result<u64> {
    check_name(place).context("in the place's name")?;
    let change = |map: ClusterMap| {
        let mut config = ClusterConfig::agreed_in(&map)?;
        ensure!(
            config.versions.active >= Version::V0_7,
            "nodes have places only after `onetrip upgrade --finalize`; nothing was changed"
        );
        for name in names {
            config.places.set(&map, present(&map, name)?, place);
        }
        Ok(map.with_config(config.encode()))
    };
    let version = update_as_asked(server, asked, |map| ready(change(map))).await?.version;
    tracing::info!(?names, place, version, "changed the cluster map");
    Ok(version)
}

/// Lets the cluster move the shard again, in every region. Returns the version of the map.
pub async fn unpin(server: &Server, asked: Asked, shard: ShardId) -> anyhow::Result<u64> {
    let change = |map: ClusterMap| {
        let (mut config, shard) = (ClusterConfig::agreed_in(&map)?, map.known_shard(shard)?);
        config.pinned.retain(|pin| pin.0 != shard);
        Ok(map.with_config(config.encode()))
    };
    Ok(update_as_asked(server, asked, |map| ready(change(map))).await?.version)
}

fn present<'a>(map: &'a ClusterMap, name: &str) -> Result<&'a Member, MapError> {
    map.present().find(|node| node.name == name).ok_or_else(|| MapError::UnknownNode(name.into()))
}
