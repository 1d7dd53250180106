//! Choosing which replicas to create, so that the node comes to hold what the map gives it.
//!
//! Nothing about a move is saved here. A joining replica is on the disk and asks to join its shard
//! by itself, so an interrupted move resumes, and the replica that it replaces retires by itself.

use std::collections::BTreeMap;

use super::io::NodeSettings;
use super::map::ClusterMap;
use crate::ids::{NodeId, ShardId, majority};

/// The shards to join now. `held` says of each local replica whether it is a voter.
///
/// A move loads two disks and may leave a leader with a cold cache, so shards that a live neighbour
/// still serves go few at a time. The others are short of a copy, and go many at a time.
///
/// A shard whose majority is down admits nobody, and would keep its place all that time. So such
/// shards have places of their own. They do not wait for the others, since they may only seem so.
/// Owners that are up may have lost their disks, so a repair that `seems_lost` gives up its place.
pub(super) fn shards_to_join(
    settings: &NodeSettings,
    map: &ClusterMap,
    held: &BTreeMap<ShardId, bool>,
    neighbour_serves: impl Fn(ShardId) -> bool,
    is_up: impl Fn(NodeId) -> bool,
    seems_lost: impl Fn(ShardId) -> bool,
) -> Vec<ShardId> {
    let unfinished = map.shards_of(settings.id).filter(|shard| held.get(shard) != Some(&true));
    let has_majority = |&shard: &ShardId| {
        let owners = map.owners(shard);
        let others = owners.iter().filter(|&&node| node != settings.id && is_up(node));
        others.count() + usize::from(neighbour_serves(shard)) >= majority(owners.len())
    };
    let (mut able, stuck): (Vec<_>, Vec<_>) = unfinished.partition(has_majority);
    able.retain(|&shard| neighbour_serves(shard) || !seems_lost(shard));
    let start = |shards: Vec<ShardId>, at_once: usize| {
        let (begun, waiting): (Vec<_>, Vec<_>) =
            shards.into_iter().partition(|shard| held.contains_key(shard));
        waiting.into_iter().take(at_once.saturating_sub(begun.len()))
    };
    let start_both = |shards: Vec<ShardId>| {
        let (moves, repairs) = shards.into_iter().partition(|&shard| neighbour_serves(shard));
        start(repairs, settings.repairs_at_once).chain(start(moves, settings.moves_at_once))
    };
    start_both(able).chain(start_both(stuck)).collect()
}
