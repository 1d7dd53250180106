//! Changing which nodes exist. Once the map has changed, the shards' leaders move their replicas to
//! match.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use onetrip_protocol::ids::ShardId;
use onetrip_protocol::node::{ClusterMap, MapChange, Member, MemberState};
use onetrip_protocol::version::Version;

use super::ClusterStatus;
use super::map::{Asked, update_as_asked};
use crate::config::ClusterConfig;
use crate::node::{Answer, Question, Server, ask_each};

const HANDOFF_TIMEOUT: Duration = Duration::from_secs(3);
const ASK_FOR_POPS_EVERY: Duration = Duration::from_millis(50);
/// The tool waits a minute for its answer.
const LONGEST_WAIT_FOR_POPS: Duration = Duration::from_secs(20);

/// Why a node cannot be added just yet.
pub const TOO_EARLY: &str = "the cluster gains no node until `bootstrap_before` has passed";
/// More than a right clock can be behind the cluster's date.
const CLOCK_ERROR_MS: u64 = 3000;
const WORTH_WAITING_MS: u64 = 120_000;

/// Until `bootstrap_before`, empty bootstrap nodes must prove that the cluster is gone, so it must
/// have no others. Fails if that is far off.
pub fn is_too_early(server: &Server, change: &MapChange) -> anyhow::Result<bool> {
    let deadline_ms = server.config.bootstrap_before_ms();
    let adds_a_node = matches!(
        change,
        MapChange::Add { .. } | MapChange::Replace { .. } | MapChange::MoveRegion { .. }
    );
    if deadline_ms == 0 || !adds_a_node {
        return Ok(false);
    }
    let clock = server.shards.clock();
    let date_ms = clock.calendar().date_ms(clock.read());
    let date_ms = date_ms.context("this node does not know the date yet; try again")?;
    let left_ms = deadline_ms.saturating_add(CLOCK_ERROR_MS).saturating_sub(date_ms);
    ensure!(
        left_ms <= WORTH_WAITING_MS,
        "{TOO_EARLY}, in {} s. To grow sooner, delete that line from every config and from all \
         copies of them, and restart the nodes",
        left_ms / 1000
    );
    Ok(left_ms > 0)
}

/// Returns the version that has the change. If this fails halfway, asking again finishes it.
pub async fn change_map(server: &Server, asked: Asked, change: MapChange) -> anyhow::Result<u64> {
    confirm_may_have_peers(server)?;
    if let MapChange::Remove { name } = &change {
        tokio::join!(confirm_unneeded(server, name), end_pops(server, |it| it.name == *name)).0?;
    } else if let MapChange::CloseRegion { name } = &change {
        let region = server.node_state().map.as_ref().and_then(|map| map.region_named(name));
        end_pops(server, |node| Some(node.region) == region).await;
    }
    let change = &change;
    let make = |current: ClusterMap| async move {
        let mut next = current.changed(&with_region_chosen(change, &current))?;
        // A new node must find the cluster's users and settings in the map. It has no say in them.
        if next.nodes.len() > current.nodes.len() {
            let mut earlier_nodes = next.clone();
            earlier_nodes.nodes.truncate(current.nodes.len());
            let mut config = super::seeding::agreed_config(server, &earlier_nodes).await?;
            let new = &next.nodes[current.nodes.len()];
            let beside = match change {
                MapChange::Replace { old, .. } => current.node_named(old),
                _ => current.present().filter(|node| node.region == new.region).last(),
            };
            beside.inspect(|other| config.places.put_beside(new.id, other.id));
            if let MapChange::Add { region: place, .. } = change
                && current.region_named(place).is_none()
            {
                config.places.set(&next, new, place);
            }
            next.config = config.encode();
        }
        confirm_new_addresses(server, &current, &next).await?;
        Ok(next)
    };
    let version = update_as_asked(server, asked, make).await?.version;
    tracing::info!(?change, version, "changed the cluster map");
    Ok(version)
}

pub fn confirm_may_have_peers(server: &Server) -> anyhow::Result<()> {
    ensure!(
        !server.config.is_standalone,
        "this node's config lists no `nodes`, so if it lost its disk it would create a second \
         cluster. First list it there, with its name, region and peer address, and restart it"
    );
    Ok(())
}

/// Fails unless each node to which `next` gives another address may have one.
pub async fn confirm_new_addresses(
    server: &Server,
    current: &ClusterMap,
    next: &ClusterMap,
) -> anyhow::Result<()> {
    for (old, new) in current.nodes.iter().zip(&next.nodes) {
        if old.address != new.address {
            confirm_is_no_voter(server, old).await?;
        }
    }
    Ok(())
}

/// A node may be added to a place that has several regions.
fn with_region_chosen(change: &MapChange, map: &ClusterMap) -> MapChange {
    let (mut change, config) = (change.clone(), ClusterConfig::decode(&map.config));
    if let MapChange::Add { name, region, address } = &mut change
        && map.region_named(region).is_none()
        && let Some(chosen) = config.and_then(|it| it.places.region_in(map, region, name, address))
    {
        region.clone_from(&map.regions[usize::from(chosen)]);
    }
    change
}

/// Also pins it there. Returns the version that has the change.
pub async fn move_shard(
    server: &Server,
    asked: Asked,
    shard: ShardId,
    to: &str,
) -> anyhow::Result<u64> {
    let make = |current: ClusterMap| async move {
        let mut next = current.changed(&MapChange::MoveShard { shard, to: to.into() })?;
        if let Some(mut config) = ClusterConfig::decode(&current.config)
            && config.versions.active >= Version::V0_7
        {
            config.pinned.extend(next.node_named(to).map(|node| (shard, node.id)));
            config.pinned.retain(|&(shard, node)| next.owners(shard).contains(&node));
            next.config = config.encode();
            next = next.following(&current);
        }
        let nodes = ClusterStatus::gather(server).await?.nodes;
        ensure!(
            nodes.iter().any(|node| node.name == to && node.up),
            "{to} is down; nothing was changed. Start it first"
        );
        Ok(next)
    };
    let version = update_as_asked(server, asked, make).await?.version;
    tracing::info!(shard, to, version, "moving a shard");
    Ok(version)
}

/// An address may be corrected while the node has no part in any shard. Otherwise the name is more
/// likely the mistake, and the shards would lose a voter.
async fn confirm_is_no_voter(server: &Server, node: &Member) -> anyhow::Result<()> {
    let Member { name, address, .. } = node;
    ensure!(
        usize::from(node.id) >= server.config.nodes.len(),
        "the name {name} belongs to a node that `nodes` lists at {address}; choose a new one"
    );
    let ClusterStatus { shards, nodes, .. } = ClusterStatus::gather(server).await?;
    ensure!(
        !shards.iter().flat_map(|shard| &shard.voters).any(|voter| voter.node == *name),
        "the name {name} belongs to a node at {address}, which holds shards; choose a new one"
    );
    // It would go on dialling the others, and two machines would be one node.
    ensure!(
        !nodes.iter().any(|node| node.name == *name && node.up),
        "the name {name} belongs to a node that runs at {address}; stop that one for good, or \
         choose a new name"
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

/// A removed node is heard no more, so it must first put back the elements whose callers have gone.
/// That may take a third of the removal's time, since the node may be dead or cut off.
async fn end_pops(server: &Server, is_meant: impl Fn(&Member) -> bool) {
    let Some(client) = server.client() else { return };
    let (map, state) = (client.map(), server.node_state());
    let leaving = map.present().filter(|it| it.state == MemberState::Draining && is_meant(it));
    let mut nodes = Vec::from_iter(leaving.map(|it| it.id).filter(|id| state.up.contains(id)));
    let ended = async {
        while !nodes.is_empty() {
            let questions = nodes.iter().map(|&node| (node, Question::EndPops)).collect();
            let answers = ask_each(server, questions).await;
            nodes.retain(|node| matches!(answers.get(node), Some(Answer::HasPops(true))));
            if !nodes.is_empty() {
                tokio::time::sleep(ASK_FOR_POPS_EVERY).await;
            }
        }
    };
    _ = tokio::time::timeout(LONGEST_WAIT_FOR_POPS.min(client.request_timeout() / 3), ended).await;
}
