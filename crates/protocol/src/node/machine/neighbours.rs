//! Which nodes of this region the others relieve of their work as gateways and as
//! [owners](crate::forwarding).
//!
//! Any node of a region can do that work, and moving it holds no request up. All go by what each
//! says of itself, so they agree.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::Node;
use crate::health::{Condition, NodeHealth};
use crate::ids::{NodeId, ShardId};
use crate::node::io::Phase;
use crate::node::peer::Peer;

impl Node {
    /// The nodes that gateways should go round although they work, since they are slow or busy
    /// catching up.
    pub fn spared_owners(&self, now_us: u64) -> Vec<NodeId> {
        [self.rebuilt_neighbours(now_us), self.slowest_neighbours(now_us)].concat()
    }

    /// Whether clients should use this node's neighbours, because it is one of the slowest.
    ///
    /// Invariant: not all nodes of a region say so. Some fit neighbour has answered since this
    /// node began to lag, so that one can begin to lag only later, and then knows that we do.
    pub fn is_too_slow_for_clients(&self, now_us: u64) -> bool {
        let cuts = self.own_health.unreachable.len();
        let would_serve = |(&node, peer): (&NodeId, &Peer)| {
            self.is_neighbour(node)
                && self.monitor.is_recent(now_us, peer.heard_us)
                && peer.phase == Phase::Running
                && is_fit(&peer.health)
                && peer.health.unreachable.len() <= cuts
                && !self.must_hear_of_lag(node, peer)
        };
        self.slowest_neighbours(now_us).contains(&self.settings.id)
            && self.peers.iter().any(would_serve)
    }

    /// Whether the peer is a neighbour that has not answered since this node began to lag.
    pub(super) fn must_hear_of_lag(&self, node: NodeId, peer: &Peer) -> bool {
        let is_news = |since_us| peer.answer.is_none_or(|echo| echo.sent_us <= since_us);
        self.lagging_since_us.is_some_and(is_news) && self.is_neighbour(node)
    }

    /// The nodes of this region that are up, this one too, with the shards in which they vote.
    fn region(&self, now_us: u64) -> Vec<(NodeId, &NodeHealth, &[ShardId])> {
        let nodes = self.map().into_iter().flat_map(|map| map.present());
        let region = nodes.filter(|node| node.region == self.settings.region);
        let said = |id| match id == self.settings.id {
            true => Some((id, &self.own_health, &self.record.voter_of[..])),
            false => self.peers.get(&id).map(|it| (id, &it.health, &it.voter_of[..])),
        };
        region.map(|node| node.id).filter(|&id| self.is_up(id, now_us)).filter_map(said).collect()
    }

    /// The worst of those that lag. They are one, or one in four of the region, and no more than
    /// are fit. Otherwise the others would soon lag too.
    fn slowest_neighbours(&self, now_us: u64) -> Vec<NodeId> {
        let mut working = self.region(now_us);
        working.retain(|it| it.1.condition < Condition::Stalled);
        let fit = working.iter().filter(|it| is_fit(it.1)).count();
        let most = fit.min((working.len() / 4).max(1));
        working.retain(|it| it.1.delays_requests());
        working.sort_by_key(|it| Reverse(it.1.slow_by_us));
        working.iter().take(most).map(|it| it.0).collect()
    }

    /// Those that are catching up or being rebuilt. Entries and copies fill their links and cores.
    ///
    /// Each deputy gets at most a third more to forward, so at most one node in four is spared.
    fn rebuilt_neighbours(&self, now_us: u64) -> Vec<NodeId> {
        let Some(map) = self.map() else { return Vec::new() };
        let mut working = self.region(now_us);
        working.retain(|it| it.1.condition < Condition::Slow);
        // A shard that is only being moved still has its voter.
        let served = BTreeSet::from_iter(working.iter().flat_map(|it| it.2).copied());
        let holders = (0..).zip(map.hosts_in(self.settings.region));
        let unserved = holders.filter(|(shard, _)| !served.contains(shard));
        let rebuilt = BTreeSet::from_iter(unserved.map(|(_, holder)| holder));
        let is_behind = |it: &&(_, &NodeHealth, _)| {
            it.1.condition == Condition::CatchingUp || rebuilt.contains(&it.0)
        };
        let behind = Vec::from_iter(working.iter().filter(is_behind).map(|it| it.0));
        if 4 * behind.len() <= working.len() { behind } else { Vec::new() }
    }
}

fn is_fit(health: &NodeHealth) -> bool {
    health.condition <= Condition::Recovering && !health.delays_requests()
}
