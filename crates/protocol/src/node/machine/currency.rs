//! Whether a node's map is current, on which its lease on the users and settings rests.
//!
//! A change of users waits until the nodes that may lack it lie in a minority of the regions. It
//! cannot wait for removed nodes, which may run on with an old map and answer each other. So a
//! node vouches for a map only while it is *seated*: a majority of the voters of one of its shards
//! answer it. Nodes that were replaced while they were cut off are no such majority, since the
//! replacement needed one.

use super::Node;
use crate::ids::{NodeId, majority};
use crate::node::disks::Opinion;
use crate::node::io::{Echo, Holding, Phase};
use crate::node::map::ClusterMap;
use crate::sabotage::{Break, broken};
use crate::version::Version;

impl Node {
    /// For how long after its fellow voters' last answers a node goes on vouching for maps.
    pub const SEATED_FOR_US: u64 = 5_000_000;

    /// The latest time since which nodes in a majority of the voting regions, none of them removed,
    /// have each had no newer map than ours. A change that all the nodes of such a majority had by
    /// then is therefore in ours.
    ///
    /// It goes by when we sent the heartbeats that they answered, as answers can be held up. Unlike
    /// the node's other times, the result counts sleep.
    pub fn map_confirmed_us(&self, now_us: u64) -> Option<u64> {
        let map = self.map().filter(|map| map.present().any(|node| node.id == self.settings.id))?;
        let mut by_region = vec![None; self.regions()];
        for node in map.data_nodes() {
            let answer = self.answer_of(node.id, map).filter(|it| it.opinion != Opinion::Unseated);
            let latest_us = &mut by_region[usize::from(node.region)];
            *latest_us = answer.map(|echo| echo.sent_us).max(*latest_us);
        }
        // A majority by itself must at least have listened for its neighbours.
        if (self.regions() > 1 || self.phase == Phase::Running)
            && self.is_seated(now_us)
            && let Some(own_us) = by_region.get_mut(usize::from(self.settings.region))
        {
            *own_us = Some(now_us);
        }
        let mut confirmed_us = self.reached_by_majority(by_region);
        // Its fellow voters may reach nobody else, and so be unseated, while it leads them. Only
        // those that the map still wants count, since its own replica may have missed a change.
        if confirmed_us.is_none_or(|at_us| at_us + 2 * self.settings.heartbeat_us < now_us) {
            let by_owners = |seat: &Holding| {
                self.voters_answered_us(now_us, seat, map, |id| {
                    map.owners(seat.shard).contains(&id)
                })
            };
            confirmed_us = self.seats.iter().filter_map(by_owners).max().max(confirmed_us);
        }
        confirmed_us.map(|at_us| self.sleeps.least_mono_us(at_us))
    }

    pub(super) fn is_seated(&self, now_us: u64) -> bool {
        self.seated_us.is_some_and(|at_us| self.is_lately(at_us, now_us))
            || self.regions() == 1
            || !self.settings.version.has(Version::V0_7)
            || broken(Break::RemovedNodeVouches)
    }

    pub(super) fn note_seat(&mut self, now_us: u64) {
        let Some(map) = self.map() else { return };
        // A replica that the map no longer wants may have been replaced without hearing of it.
        let is_kept =
            |seat: &&Holding| seat.has_leader || map.owners(seat.shard).contains(&self.settings.id);
        let by_voters = |seat| self.voters_answered_us(now_us, seat, map, |_| true);
        // A node with an empty disk has no voters to ask.
        let by_everybody =
            || map.data_nodes().map(|node| self.answered_us(now_us, node.id, map)).min().flatten();
        let mut times_us = self.seats.iter().filter(is_kept).filter_map(by_voters);
        self.seated_us =
            times_us.find(|&at_us| self.is_lately(at_us, now_us)).or_else(by_everybody);
    }

    fn is_lately(&self, at_us: u64, now_us: u64) -> bool {
        now_us + self.sleeps.since_us(at_us) < at_us + Node::SEATED_FOR_US
    }

    /// Since when a majority of the shard's voters, of those that `count`, have had no newer map.
    fn voters_answered_us(
        &self,
        now_us: u64,
        seat: &Holding,
        map: &ClusterMap,
        counts: impl Fn(NodeId) -> bool,
    ) -> Option<u64> {
        let nodes = seat.voters.iter().map(|voter| voter.node()).filter(|&node| counts(node));
        self.reached_by_majority(nodes.map(|node| self.answered_us(now_us, node, map)).collect())
    }

    /// Each time is of another region.
    fn reached_by_majority(&self, mut times_us: Vec<Option<u64>>) -> Option<u64> {
        times_us.sort_unstable_by(|a, b| b.cmp(a));
        *times_us.get(majority(self.regions()) - 1)?
    }

    fn answered_us(&self, now_us: u64, node: NodeId, map: &ClusterMap) -> Option<u64> {
        match node == self.settings.id {
            true => Some(now_us),
            false => self.answer_of(node, map).map(|echo| echo.sent_us),
        }
    }

    /// Its last answer, unless it then had a newer map.
    fn answer_of(&self, node: NodeId, map: &ClusterMap) -> Option<Echo> {
        let peer = self.peers.get(&node)?;
        peer.answer.filter(|_| peer.map_version.is_some_and(|it| it <= map.version))
    }
}
