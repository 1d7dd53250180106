//! Whom a starting node must hear before it believes that its disk is current.
//!
//! With `2f + 1` regions, whatever a replica has promised and others rely on is also held by the
//! shard's voters in `f` other regions, and those know how far its log had got. The other `f` may
//! have been away, and would vouch for an old copy in good faith. So for each of its shards the
//! node needs one of these:
//!
//! - `f + 1` other regions have a *running* voter that vouches. One of them must have been there.
//! - Every other region has answered, in whatever state. At most `f - 1` of the `f` that know can
//!   have lost their disks too, so one would have objected.
//!
//! That is no other region of one, both of three, three of five, and four of seven.
//!
//! A starting peer may be an old copy itself, so it counts only in the second way. Nodes that all
//! restart while a region stays down must therefore wait for it: `f` of them and that region may
//! have acknowledged a write by themselves, and nothing that the others hold would show it.

use std::collections::BTreeSet;

use super::Node;
use crate::ids::{NodeId, Region, Regions, ShardId};
use crate::node::disks::Opinion;
use crate::node::io::Phase;
use crate::node::map::{ClusterMap, MemberState};
use crate::node::peer::Peer;
use crate::sabotage::{Break, broken};

impl Node {
    /// The operator knows that the disk is no old copy, so the node runs without the peers that it
    /// waits for. A peer that knows better still stops it. False unless it was waiting.
    pub fn trust_disk(&mut self) -> bool {
        self.is_disk_trusted = self.phase == Phase::Checking;
        self.is_disk_trusted
    }

    /// Keeps on the disk which shards it is a voter of, for the peers that start beside it.
    pub(super) fn note_voting(&mut self) {
        if self.phase != Phase::Running {
            return;
        }
        let voting = self.held.iter().filter(|(_, is_voter)| **is_voter);
        let voter_of: Vec<_> = voting.map(|(&shard, _)| shard).collect();
        self.marks_unsaved |= voter_of != self.record.voter_of;
        self.record.voter_of = voter_of;
    }

    pub(super) fn is_disk_confirmed(&self) -> bool {
        self.regions_awaited() == Regions::NONE
    }

    pub(super) fn why_unconfirmed(&self) -> String {
        let (map, awaited) = (self.map(), self.regions_awaited());
        let is_awaited =
            |id| map.and_then(|map| map.node(id)).is_some_and(|node| awaited.contains(node.region));
        match self.names(|id, _| is_awaited(id) && self.is_missed(id)) {
            None => "it is asking its peers whether its disk is current".into(),
            Some(names) => format!(
                "it cannot know that its disk is current until more peers answer. If they are \
                 gone and this disk was not restored from a copy, run `onetrip trust-disks`; no \
                 answer from: {names}"
            ),
        }
    }

    /// The silent regions, for each shard that lacks enough voters that vouch.
    fn regions_awaited(&self) -> Regions {
        let Some(formed) = &self.record.formed else { return Regions::NONE };
        let (map, id) = (&formed.map, self.settings.id);
        // Only replicas can have made promises. Those that it creates later get new ids.
        let mut shards: BTreeSet<_> = self.settings.shards_on_disk.iter().copied().collect();
        // A copy from before the bootstrap has no replicas yet, and would create those that it has
        // forgotten.
        if self.boot.lsn == 0 && formed.bootstrap_record.lists(id, self.boot.disk) {
            shards.extend(formed.bootstrap_record.map.shards_of(id));
        }
        // A copy with no replicas has promised nothing, but must not count its LSNs a second
        // time.
        if shards.is_empty() {
            shards.insert(0);
        }
        let others =
            || Regions::all(self.regions()).iter().filter(|&region| region != self.settings.region);
        let needed = self.regions() / 2 + usize::from(!broken(Break::TooFewVouch));
        let mut awaited = Regions::NONE;
        for shard in shards {
            let vouching = |counts: &dyn Fn(&Peer) -> bool| -> Regions {
                others().filter(|&region| self.vouches(map, region, shard, counts)).collect()
            };
            let running =
                vouching(&|peer| peer.phase == Phase::Running || broken(Break::StartingPeersVouch));
            if running.len() < needed {
                // Shards move, so unless its voter has answered, any node of a region may be the
                // one that knows.
                let answered = vouching(&|_| true).with(self.settings.region);
                let silent = map.present().filter(|node| self.is_missed(node.id));
                let silent = silent.map(|node| node.region).filter(|&it| !answered.contains(it));
                awaited = silent.fold(awaited, Regions::with);
            }
        }
        awaited
    }

    /// Any answer vouches, since an objection stops this node at once. A voter that was replaced
    /// while it was away still calls itself one, so only the shard's owner speaks for its region
    /// alone. Until the owner is a voter, any node of the region may be the true one.
    fn vouches(
        &self,
        map: &ClusterMap,
        region: Region,
        shard: ShardId,
        counts: &dyn Fn(&Peer) -> bool,
    ) -> bool {
        let sound_voter = |id: NodeId| {
            self.peers.get(&id).filter(|peer| {
                peer.has_answered
                    && peer.voter_of.contains(&shard)
                    && self.record.marks.opinion(id, peer.boot) == Opinion::Vouch
            })
        };
        let nodes = || map.present().filter(|node| node.region == region);
        let owner = map.owners(shard)[usize::from(region)];
        // The true voter may have been on a disk that was lost, or of which a starting node has
        // only an old copy.
        let is_accounted_for = |id: NodeId| match self.peers.get(&id).filter(|it| it.has_answered) {
            Some(peer) if sound_voter(id).is_some() => counts(peer),
            Some(peer) => {
                counts(peer) && !self.record.marks.has_had_another_disk(id, peer.boot.disk)
            }
            None => !self.is_missed(id),
        };
        sound_voter(owner).is_some_and(counts)
            || nodes().all(|node| is_accounted_for(node.id))
                && nodes().any(|node| sound_voter(node.id).is_some())
    }

    /// It is silent, and may be a voter. An added node becomes one only by the consent of a
    /// majority, which has then heard it run, and which passes that on with its answers.
    fn is_missed(&self, node: NodeId) -> bool {
        let is_bootstrap_node =
            usize::from(node) < self.settings.bootstrap_config.bootstrap_nodes.len();
        !self.has_answered(node) && (is_bootstrap_node || self.record.marks.has_run(node))
    }

    /// Whether a node that has run, and is not being removed, has yet to answer.
    pub(super) fn misses_an_active_node(&self) -> bool {
        let mut nodes = self.map().into_iter().flat_map(ClusterMap::present);
        nodes.any(|node| {
            node.id != self.settings.id
                && node.state == MemberState::Active
                && self.is_missed(node.id)
        })
    }

    pub(super) fn has_answered(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.has_answered)
    }
}
