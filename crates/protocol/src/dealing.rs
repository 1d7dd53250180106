//! Dealing shards out by their numbers: to a region's nodes, and to the regions that are to lead.
//!
//! The two must fit each other, and the server's choice of thread (`shard % workers`). If two of the three
//! keep in step, some nodes or threads lead nothing. So shards go to nodes in [pairs](PAIR), and two leading
//! regions take one of each pair, but not always the same one.

use crate::ids::{Region, Regions, ShardId};

/// Shards `2n` and `2n + 1`.
const PAIR: usize = 2;
/// The leaders' turns repeat after this many shards.
const ROUND: usize = 16;

/// Which of a region's `nodes` founds the shard. Each region deals differently, so that what a dead node
/// led falls on many others and not on one.
pub fn founder(shard: usize, shards: usize, region: usize, nodes: usize) -> usize {
    let width = (shards / nodes).max(1);
    let (row, column) = (shard / width, shard % width);
    let row = if row < nodes { (row + region * (column / PAIR)) % nodes } else { row };
    (row * width + column) * nodes / shards
}

/// Which of the `pinned` regions should lead the shard, if there are any.
///
/// Each run of as many shards as regions has every region once, and the order shifts from run to run, and
/// again from one run of runs to the next. For two regions it is `AB BA BA AB BA AB AB BA`. That is the sum of
/// the shard's digits, with the number of regions as their base.
pub fn leading_region(shard: ShardId, pinned: Regions) -> Option<Region> {
    let (base, mut rest, mut turn) = (pinned.len().max(PAIR), usize::from(shard) % ROUND, 0);
    while rest > 0 {
        (turn, rest) = (turn + rest % base, rest / base);
    }
    pinned.iter().nth(turn % pinned.len().max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_node_of_two_leading_regions_leads_half_of_its_shards() {
        let (shards, nodes, pinned) = (128, 8, Regions::NONE.with(0).with(1));
        for (region, node) in (0..2).flat_map(|region| (0..nodes).map(move |node| (region, node))) {
            let held = (0..shards).filter(|&shard| founder(shard, shards, region, nodes) == node);
            let led =
                held.filter(|&shard| leading_region(shard as ShardId, pinned) == Some(region as Region));
            let led: Vec<_> = led.collect();
            assert_eq!(led.len(), shards / nodes / 2);
            assert!((0..4).all(|thread| led.iter().any(|shard| shard % 4 == thread)), "{led:?}");
        }
    }
}
