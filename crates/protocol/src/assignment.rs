//! Assigns shards, by their numbers, to a region's nodes, to a node's threads, and to the regions
//! that are to lead.
//!
//! The three must fit each other, or some nodes or threads lead twice their share and others
//! nothing. So shards go to nodes and threads in pairs, and two leading regions take one of each
//! pair.

use std::hash::Hasher;

use siphasher::sip::SipHasher13;

use crate::ids::{NodeId, Region, Regions, ShardId};

/// Shards `2n` and `2n + 1`.
const PAIR: usize = 2;
/// The assignment of leaders repeats after this many shards.
const ROUND: usize = 16;

/// Which of a region's `nodes` holds the shard in a new cluster.
///
/// A node has long links to the nodes that it shares shards with, and each link costs packets. If
/// all regions assigned alike it would have one to each region, but all that a dead node led would
/// fall on one other. So every second region shifts half of each node's shards to the next node,
/// and a node has at most two links to a region however large the cluster is.
pub fn bootstrap_node(shard: usize, shards: usize, region: usize, nodes: usize) -> usize {
    let shift = region % 2 * (shards / nodes / 2 / PAIR * PAIR);
    (shard + shift) % shards * nodes / shards
}

/// The node to which a region's gateways [forward](crate::forwarding) the shard's requests. That is
/// the `holder` of its replica if that is `usable`, and otherwise a *deputy*.
///
/// With a session for each gateway, a player's writes would conflict with each other. Rendezvous
/// hashing has all gateways choose the same deputy, and spreads one node's shards over the others.
pub fn owner(shard: ShardId, holder: NodeId, usable: &[NodeId]) -> Option<NodeId> {
    if usable.contains(&holder) {
        return Some(holder);
    }
    let draw = |&node: &NodeId| SipHasher13::new_with_keys(shard.into(), node.into()).finish();
    usable.iter().copied().max_by_key(draw)
}

/// Which of a node's `threads` runs the shard, on a node that has about `held` shards.
pub fn thread(shard: ShardId, held: usize, threads: usize) -> usize {
    usize::from(shard) / if held > threads { PAIR } else { 1 } % threads
}

/// One node's shards, counted by the workers that they would fall on.
///
/// A shard's worker is its number modulo the count of workers, which the map does not know. So
/// there is a tally for each usual count.
pub(crate) struct Spread([[i32; 64]; Spread::USUAL_WORKERS.len()]);

impl Spread {
    const USUAL_WORKERS: [usize; 10] = [2, 4, 6, 8, 12, 16, 24, 32, 48, 64];

    pub fn of(shards: impl Iterator<Item = ShardId>) -> Spread {
        let mut spread = Spread([[0; _]; _]);
        shards.for_each(|shard| spread.count(shard, 1));
        spread
    }

    pub fn count(&mut self, shard: ShardId, change: i32) {
        for (tally, workers) in self.0.iter_mut().zip(Spread::USUAL_WORKERS) {
            tally[usize::from(shard) % workers] += change;
        }
    }

    /// How crowded that shard's worker is. Sharing one costs more where more would be left idle.
    pub fn crowding(&self, shard: ShardId) -> i32 {
        let tallies = self.0.iter().zip(Spread::USUAL_WORKERS);
        tallies.map(|(tally, workers)| workers as i32 * tally[usize::from(shard) % workers]).sum()
    }
}

/// Which of the `pinned` regions should lead the shard, if there are any.
///
/// Each run of as many shards as regions has every region once, and the order shifts from run to
/// run, and again from one run of runs to the next. For two regions it is
/// `AB BA BA AB BA AB AB BA`. That is the sum of the shard's digits, with the number of regions as
/// their base.
pub fn leading_region(shard: ShardId, pinned: Regions) -> Option<Region> {
    let (base, mut rest, mut digit_sum) = (pinned.len().max(PAIR), usize::from(shard) % ROUND, 0);
    while rest > 0 {
        (digit_sum, rest) = (digit_sum + rest % base, rest / base);
    }
    pinned.iter().nth(digit_sum % pinned.len().max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deputies_share_an_unusable_node_s_shards_and_keep_them_when_another_fails() {
        let owners = |usable: &[NodeId]| Vec::from_iter((0..32).map(|it| owner(it, 3, usable)));
        assert_eq!(owners(&[1, 3, 4]), [Some(3); 32]);
        assert_eq!(owners(&[]), [None; 32]);
        let (before, after) = (owners(&[1, 2, 4]), owners(&[4, 1]));
        assert!([1, 2, 4].iter().all(|&node| before.contains(&Some(node))));
        assert!(before.iter().zip(after).all(|(&old, new)| old == new || old == Some(2)));
    }

    #[test]
    fn a_node_shares_shards_with_at_most_two_of_each_region_in_a_cluster_of_any_size() {
        for nodes in [1, 2, 3, 4, 8, 13, 100] {
            let shards = (8 * nodes).max(32);
            for (node, other_region) in
                (0..nodes).flat_map(|node| (1..5).map(move |region| (node, region)))
            {
                let held =
                    (0..shards).filter(|&shard| bootstrap_node(shard, shards, 0, nodes) == node);
                let mut peers: Vec<_> =
                    held.map(|shard| bootstrap_node(shard, shards, other_region, nodes)).collect();
                peers.dedup();
                assert_eq!(peers.len(), if other_region % 2 == 1 && nodes > 1 { 2 } else { 1 });
            }
        }
    }

    #[test]
    fn each_thread_of_two_leading_regions_leads_half_of_its_shards() {
        let (threads, pinned) = (4, Regions::NONE.with(0).with(1));
        for (shards, nodes) in [(32, 1), (32, 2), (64, 8), (128, 8)] {
            for (region, node) in
                (0..2).flat_map(|region| (0..nodes).map(move |node| (region, node)))
            {
                let held = (0..shards)
                    .filter(|&shard| bootstrap_node(shard, shards, region, nodes) == node);
                let is_led =
                    |&shard: &ShardId| leading_region(shard, pinned) == Some(region as Region);
                let mut led = vec![0; threads];
                for shard in held.map(|shard| shard as ShardId).filter(is_led) {
                    led[thread(shard, shards / nodes, threads)] += 1;
                }
                assert_eq!(
                    led,
                    vec![shards / nodes / 2 / threads; threads],
                    "{shards} shards, node {node}"
                );
            }
        }
    }
}
