//! Chooses which shards a region's nodes should exchange.
//!
//! Nodes exchange a busy shard for a quiet one, so that each keeps its share of the disks and the
//! memory. Each step lowers the sum of the squares of the nodes' loads, and a shard's load does not
//! depend on where it is. So under a steady load no steps can lead back to an earlier layout.

use std::collections::BTreeMap;

use onetrip_protocol::ids::{NodeId, ShardId};

/// Shards begin to move if the busiest and the idlest node differ by this share of the mean.
const UNEVEN_FROM: f64 = 0.25;
/// They then go on until the difference is under this.
const EVEN_BELOW: f64 = 0.15;
/// A step must take this share of the mean off the busier node, or the copying is not worth it.
const LEAST_GAIN: f64 = 0.02;
/// In threads. Nothing is gained by relieving a node that has less to do.
const LEAST_LOAD: f64 = 0.01;

/// One region's shards.
pub struct Layout {
    /// Its active nodes.
    nodes: Vec<NodeId>,
    /// By shard.
    hosts: Vec<NodeId>,
    /// By shard, in threads.
    loads: Vec<f64>,
}

/// What the disks can take. A node keeps a shard that it gives away until the copy is whole, so
/// an exchange frees nothing in time.
#[derive(Default)]
pub struct Room {
    /// By shard.
    pub shard_bytes: BTreeMap<usize, u64>,
    /// What each node has free before it is nearly full, if it knows.
    pub spare_bytes: BTreeMap<NodeId, u64>,
}

impl Room {
    /// A disk's reserve grows with its store, and the shard may grow while it is copied.
    fn needed_bytes(&self, shard: usize) -> u64 {
        2 * self.shard_bytes.get(&shard).unwrap_or(&0)
    }

    fn fits(&self, shard: usize, node: NodeId) -> bool {
        self.spare_bytes.get(&node).is_none_or(|&spare| self.needed_bytes(shard) <= spare)
    }

    fn take(&mut self, shard: usize, node: NodeId) {
        let needed_bytes = self.needed_bytes(shard);
        self.spare_bytes.entry(node).and_modify(|spare| *spare -= needed_bytes);
    }
}

/// A shard, and the node that it goes to.
pub type Move = (ShardId, NodeId);
/// Whether a shard may go to a node.
type MayGo<'a> = &'a dyn Fn(usize, NodeId) -> bool;

impl Layout {
    pub fn new(nodes: Vec<NodeId>, hosts: Vec<NodeId>, loads: Vec<f64>) -> Layout {
        Layout { nodes, hosts, loads }
    }

    fn shards_of(&self, node: NodeId) -> impl Iterator<Item = usize> + Clone {
        (0..self.hosts.len()).filter(move |&shard| self.hosts[shard] == node)
    }

    fn mean(&self) -> f64 {
        self.loads.iter().sum::<f64>() / self.nodes.len() as f64
    }

    /// The nodes with their loads, the idlest first.
    fn ranking(&self) -> Vec<(NodeId, f64)> {
        let load = |node| self.shards_of(node).map(|shard| self.loads[shard]).sum();
        let mut ranking = Vec::from_iter(self.nodes.iter().map(|&node| (node, load(node))));
        ranking.sort_by(|a: &(_, f64), b| a.1.total_cmp(&b.1));
        ranking
    }

    /// The difference between the busiest node and the idlest, as a share of the mean.
    fn spread(&self) -> f64 {
        match self.ranking()[..] {
            [(_, least), .., (_, most)] if most >= LEAST_LOAD => (most - least) / self.mean(),
            _ => 0.0,
        }
    }

    pub fn is_uneven(&self) -> bool {
        self.spread() >= UNEVEN_FROM
    }

    /// Takes up to `steps` steps towards an even load, and returns their moves. No shard moves
    /// twice, none that `must_stay`, and none to a node that lacks the `room`.
    pub fn even_out(
        &mut self,
        steps: usize,
        room: &mut Room,
        must_stay: impl Fn(ShardId) -> bool,
    ) -> Vec<Move> {
        let mut is_free = Vec::from_iter((0..self.hosts.len()).map(|it| !must_stay(it as ShardId)));
        let mut moves = Vec::new();
        for _ in 0..steps {
            let Some(step) = self.next_step(&|shard, to| is_free[shard] && room.fits(shard, to))
            else {
                break;
            };
            for &(shard, node) in &step {
                (self.hosts[usize::from(shard)], is_free[usize::from(shard)]) = (node, false);
                room.take(shard.into(), node);
            }
            moves.extend(step);
        }
        moves
    }

    /// Helps the busiest node or the idlest. One that has a single hot shard may be beyond help.
    fn next_step(&self, may_go: MayGo) -> Option<Vec<Move>> {
        let (ranking, mean) = (self.ranking(), self.mean());
        let (&idlest, &busiest) = (ranking.first()?, ranking.last()?);
        let from_busiest = ranking.iter().map(|&to| (busiest, to));
        let to_idlest = ranking.iter().rev().map(|&from| (from, idlest));
        (from_busiest.chain(to_idlest))
            .map(|(from, to)| (from.0, to.0, from.1 - to.1))
            .filter(|&(.., gap)| gap >= EVEN_BELOW * mean)
            .find_map(|(from, to, gap)| self.step_between(from, to, gap, may_go))
    }

    /// The step that comes nearest to closing the `gap` between the two nodes' loads.
    fn step_between(&self, from: NodeId, to: NodeId, gap: f64, may_go: MayGo) -> Option<Vec<Move>> {
        let movable = |from, to| self.shards_of(from).filter(move |&shard| may_go(shard, to));
        let mut returns = Vec::from_iter(movable(to, from).map(Some));
        if self.shards_of(from).count() > self.shards_of(to).count() {
            returns.push(None);
        }
        let gain = |&(given, back): &(usize, Option<usize>)| {
            let shifted = self.loads[given] - back.map_or(0.0, |shard| self.loads[shard]);
            shifted.min(gap - shifted)
        };
        let steps =
            movable(from, to).flat_map(|given| returns.iter().map(move |&back| (given, back)));
        let best = steps.max_by(|a, b| gain(a).total_cmp(&gain(b)))?;
        // With very many shards, even the busiest is a small part of a node's load.
        let of_a_shard = self.mean() / self.shards_of(from).count() as f64;
        let (given, back) =
            Some(best).filter(|it| gain(it) >= (LEAST_GAIN * self.mean()).min(of_a_shard / 4.0))?;
        let moves = [(given, to)].into_iter().chain(back.map(|shard| (shard, from)));
        Some(moves.map(|(shard, node)| (shard as ShardId, node)).collect())
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// Each node has a run of the shards.
    fn layout(nodes: usize, loads: Vec<f64>) -> Layout {
        let hosts = (0..loads.len()).map(|shard| (shard * nodes / loads.len()) as NodeId).collect();
        Layout::new((0..nodes as NodeId).collect(), hosts, loads)
    }

    #[test]
    fn a_node_at_twice_the_mean_is_relieved_and_all_keep_their_numbers_of_shards() {
        let mut rng = StdRng::seed_from_u64(1);
        for (nodes, shards) in [(2, 32), (3, 48), (4, 32), (8, 256), (2, 1024), (64, 1024)] {
            let (own, others) = (shards / nodes, (nodes as f64 - 2.0) / (nodes as f64 - 1.0));
            let load = |shard| rng.random_range(0.8..1.2) * if shard < own { 2.0 } else { others };
            let mut layout = layout(nodes, (0..shards).map(load).collect());
            assert!(layout.is_uneven());
            let moves = layout.even_out(shards, &mut Room::default(), |_| false);
            assert!(!layout.is_uneven(), "{nodes} nodes, {shards} shards: {}", layout.spread());
            assert!(moves.len() <= 3 * own, "{} moves for {own} busy shards", moves.len());
            assert!((0..nodes).all(|node| layout.shards_of(node as NodeId).count() == own));
        }
    }

    #[test]
    fn no_load_sends_shards_to_and_fro() {
        let mut rng = StdRng::seed_from_u64(2);
        for _ in 0..200 {
            let (nodes, shards) = (rng.random_range(2..7), rng.random_range(2..40));
            let loads = (0..shards).map(|_| 1.0 / rng.random_range(0.01..1.0)).collect();
            let mut layout = layout(nodes, loads);
            let mut seen = vec![layout.hosts.clone()];
            while !layout.even_out(1, &mut Room::default(), |_| false).is_empty() {
                assert!(!seen.contains(&layout.hosts) && seen.len() < 2 * shards);
                seen.push(layout.hosts.clone());
            }
        }
    }

    #[test]
    fn nothing_moves_for_one_hot_shard_or_a_trickle_or_against_the_operator() {
        assert_eq!(
            layout(2, vec![9.0, 0.1, 0.1, 0.1]).even_out(9, &mut Room::default(), |_| false),
            []
        );
        assert!(!layout(2, vec![0.002, 0.002, 0.0, 0.0]).is_uneven());
        let loads = vec![1.0, 1.0, 0.0, 0.0];
        assert_eq!(
            layout(2, loads.clone()).even_out(9, &mut Room::default(), |it| it == 1 || it == 3),
            [(0, 1), (2, 0)]
        );
        assert_eq!(layout(2, loads).even_out(9, &mut Room::default(), |shard| shard < 2), []);
    }

    #[test]
    fn no_node_is_given_more_than_it_has_room_for() {
        let moves = |spare_bytes: [u64; 2]| {
            let shard_bytes = (0..8).map(|shard| (shard, 60)).collect();
            let room = &mut Room { shard_bytes, spare_bytes: (0..).zip(spare_bytes).collect() };
            layout(2, [[1.0; 4], [0.0; 4]].concat()).even_out(9, room, |_| false).len()
        };
        assert_eq!([[999, 999], [999, 130], [999, 30], [30, 999]].map(moves), [4, 2, 0, 0]);
    }
}
