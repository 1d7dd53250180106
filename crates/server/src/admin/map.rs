//! Changing the cluster map, by compare-and-set on a hidden key of the store itself.
//!
//! Keeping the map in the store makes two changes at once as safe as any two writes. Once a change
//! has committed, heartbeats spread the new map. Its author may die before it hears of the commit,
//! so each node that stores the key spreads what it finds there too.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use onetrip_commands::{Command, Reply};
use onetrip_driver::Sent;
use onetrip_protocol::codec;
use onetrip_protocol::node::{ClusterMap, Phase};
use onetrip_protocol::replica::Store;

use crate::config::{ClusterConfig, Versions};
use crate::node::Server;

const MAP_KEY: &str = "cluster map";
const MOST_ATTEMPTS: usize = 32;
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The tool gets this if the map is newer than the one that it has seen.
pub const MAP_HAS_CHANGED: &str = "others are changing the cluster at the same time; try again";

/// When an operator's change was sent, and the newest map that it may change.
#[derive(Clone, Copy)]
pub struct Asked {
    pub sent: Sent,
    pub seen_version: u64,
}

/// Runs for ever. A store has only committed entries, so this asks no other node.
pub async fn keep_spreading_stored_map(server: Arc<Server>) {
    let shard = Command::system_get(MAP_KEY).keys[0].shard(server.config.shards());
    let mut seen = None;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let state = server.node_state();
        let Some(known) = state.map.as_ref().filter(|_| state.phase == Phase::Running) else {
            continue;
        };
        let replica = server.shards.statuses().into_iter().find(|it| it.shard == shard);
        let Some(replica) = replica.filter(|it| it.status.committed > 0) else { continue };
        let disk = server.disk.clone();
        let read = tokio::task::spawn_blocking(move || {
            let view = disk.view(replica.cells)?;
            view.allow_disk_reads(true);
            Some(Command::system_value(MAP_KEY, &view))
        });
        let Ok(Some(stored)) = read.await else { continue };
        if stored != seen
            && let Ok(map) = current_map(&server, stored.as_deref(), known)
        {
            if map.version > known.version {
                server.spread_map(map).await;
            }
            seen = stored;
        }
    }
}

fn current_map(
    server: &Server,
    stored: Option<&[u8]>,
    known: &ClusterMap,
) -> anyhow::Result<ClusterMap> {
    // The initial map is never stored, and a restored backup may hold another cluster's.
    let stored = stored.map(ClusterMap::decode_stored).transpose()?;
    let current = stored.as_ref().filter(|map| map.cluster == known.cluster).unwrap_or(known);
    Ok(server.config.with_listed_addresses(current))
}

/// The newest map, which this node may not have heard of until now.
pub async fn read(server: &Server) -> anyhow::Result<ClusterMap> {
    update(server, Sent::own_work(), async |map| Ok(map)).await
}

/// As [`update`], but a newer map than was seen must have the change already.
pub async fn update_as_asked<Changed: Future<Output = anyhow::Result<ClusterMap>>>(
    server: &Server,
    Asked { sent, seen_version }: Asked,
    change: impl Fn(ClusterMap) -> Changed,
) -> anyhow::Result<ClusterMap> {
    let checked = |map: ClusterMap| {
        let (version, next) = (map.version, change(map));
        async move {
            let next = next.await?;
            ensure!(next.version == version || version <= seen_version, MAP_HAS_CHANGED);
            Ok(next)
        }
    };
    update(server, sent, checked).await
}

/// Replaces the newest map by what `change` makes of it, and returns that once this node has it.
pub async fn update<Changed: Future<Output = anyhow::Result<ClusterMap>>>(
    server: &Server,
    sent: Sent,
    change: impl Fn(ClusterMap) -> Changed,
) -> anyhow::Result<ClusterMap> {
    let known =
        server.node_state().map.clone().context("this node has not joined its cluster yet")?;
    let mut found = server.read(Command::system_get(MAP_KEY)).await?;
    for _ in 0..MOST_ATTEMPTS {
        let stored = match &found {
            Reply::Bulk(bytes) => Some(&bytes[..]),
            Reply::Nil => None,
            other => bail!("could not read the cluster map: {other:?}"),
        };
        let current = current_map(server, stored, &known)?;
        server.spread_map(current.clone()).await;
        let next = change(current.clone()).await?;
        if next.version == current.version {
            return Ok(current);
        }
        let next = note_end_of_earlier_releases(server, &current, next).await;
        found =
            server.run(Command::system_swap(MAP_KEY, stored, &codec::encode(&next)), sent).await?;
        if found == Reply::OK {
            server.spread_map(next.clone()).await;
            return Ok(next);
        }
    }
    bail!("others are changing the cluster map at the same time; try again")
}

/// Once this program has rewritten an earlier release's config, only this date shows that such a
/// release has served.
async fn note_end_of_earlier_releases(
    server: &Server,
    current: &ClusterMap,
    mut next: ClusterMap,
) -> ClusterMap {
    if Versions::allow_earlier_releases(current)
        && !Versions::allow_earlier_releases(&next)
        && let Some(config) = ClusterConfig::decode(&next.config)
    {
        let finalized_by_ms = Some(server.wait_for_client().await.date_ms());
        next.config = ClusterConfig { finalized_by_ms, ..config }.encode();
    }
    next
}
