//! When a node that has been told to stop may do so.

use super::Node;
use crate::health::Condition;
use crate::ids::{NodeId, Regions};
use crate::node::io::{Action, Phase};
use crate::node::peer::Peer;

impl Node {
    /// Tells everyone that this node is about to stop.
    pub fn leave(&mut self, now_us: u64, out: &mut Vec<Action>) {
        self.monitor.is_leaving = true;
        self.left_us.get_or_insert(now_us);
        self.broadcast(now_us, out);
    }

    /// False from [`Node::leave`] until the peers that stay have answered and could let it back in,
    /// but for no longer than it takes to find a peer down. Call [`Node::handle_holdings`] first.
    pub fn may_stop(&self, now_us: u64) -> bool {
        self.left_us.is_none_or(|left_us| now_us >= left_us + self.settings.down_after_us)
            || self.staying(now_us).all(|(_, peer)| self.has_news_of_us(peer))
                && !self.would_strand_a_shard(now_us)
    }

    /// The regions that stay can elect nobody without us. The missing ones may be about to be
    /// [excused](crate::fence). Otherwise our [note](super::stop_note) must let us back in, which
    /// it cannot if we stop in the middle of an election or a change of members.
    fn would_strand_a_shard(&self, now_us: u64) -> bool {
        let needs_us = |shard| {
            let voters = self.staying(now_us).filter(|(_, peer)| {
                peer.voter_of.contains(shard) && peer.health.condition < Condition::Stalled
            });
            let regions: Regions =
                voters.filter_map(|(node, _)| Some(self.map()?.node(node)?.region)).collect();
            regions.len() == self.regions() / 2
        };
        // The custodians' answers must go into the next note, or this start would use the last up.
        let is_resuming = self.last_stop.is_some() && !self.doubted.is_empty();
        is_resuming || self.phase == Phase::Running && self.at_risk.iter().any(needs_us)
    }

    /// The members in other voting regions that run or are about to, and are not leaving too.
    fn staying(&self, now_us: u64) -> impl Iterator<Item = (NodeId, &Peer)> {
        let members = self.map().into_iter().flat_map(|map| map.data_nodes());
        members.filter(|node| node.region != self.settings.region).filter_map(move |node| {
            let stays = |peer: &&Peer| {
                matches!(peer.phase, Phase::Checking | Phase::Running)
                    && peer.health.condition != Condition::Leaving
                    && self.is_up(node.id, now_us)
            };
            Some((node.id, self.peers.get(&node.id).filter(stays)?))
        })
    }

    /// It has answered this process, and since that began to leave, if it has.
    pub(super) fn has_news_of_us(&self, peer: &Peer) -> bool {
        peer.answer.is_some_and(|echo| echo.sent_us >= self.left_us.unwrap_or(0))
    }
}
