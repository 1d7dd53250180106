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
//! - `f + 1` other regions have a voter that vouches, running or starting, and this disk does not
//!   show any of them to have been away. This is how a cluster restarts when a region stays down.
//!
//! That is no other region of one, both of three, three of five, and four of seven.
//!
//! A starting peer may be an old copy itself, so the last way is exact only while this disk is the
//! only one. Two old copies pass it if both were taken before they could note that the others had
//! gone; `PROMISES.md` states that window.

use std::collections::BTreeSet;

use super::Node;
use crate::ids::{NodeId, Region, Regions, ShardId};
use crate::node::disks::{LastRun, Opinion};
use crate::node::io::Phase;
use crate::node::map::ClusterMap;
use crate::node::peer::Peer;
use crate::sabotage::{Break, broken};

/// A peer counts as away after this many.
const MISSED_HEARTBEATS: u64 = 2;

impl Node {
    /// The operator knows that the disk is no old copy, so the node runs without the peers that it
    /// waits for. A peer that knows better still stops it. False unless it was waiting.
    pub fn trust_disk(&mut self) -> bool {
        self.is_disk_trusted = self.phase == Phase::Checking;
        self.is_disk_trusted
    }

    /// Keeps on the disk what the next start will need to know of this run.
    pub(super) fn note_run(&mut self, now_us: u64) {
        if self.phase != Phase::Running {
            return;
        }
        let lately_us = MISSED_HEARTBEATS * self.settings.heartbeat_us;
        let is_away =
            |id: &NodeId| self.peers.get(id).is_none_or(|peer| now_us >= peer.heard_us + lately_us);
        let run = LastRun {
            voter_of: self
                .held
                .iter()
                .filter(|(_, is_voter)| **is_voter)
                .map(|(&shard, _)| shard)
                .collect(),
            away: self.targets().into_iter().filter(is_away).collect(),
        };
        self.marks_unsaved |= run != self.record.last_run;
        self.record.last_run = run;
    }

    pub(super) fn is_disk_confirmed(&self) -> bool {
        self.regions_awaited() == Regions::NONE
    }

    pub(super) fn why_unconfirmed(&self) -> String {
        let (map, awaited) = (self.map(), self.regions_awaited());
        let is_awaited =
            |id| map.and_then(|map| map.node(id)).is_some_and(|node| awaited.contains(node.region));
        match self.names(|id, _| is_awaited(id) && !self.has_answered(id)) {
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
            let vouching = |counts: &dyn Fn(NodeId, &Peer) -> bool| -> Regions {
                others().filter(|&region| self.vouches(map, region, shard, counts)).collect()
            };
            let running = vouching(&|_, peer| peer.phase == Phase::Running);
            let in_touch = vouching(&|id, _| {
                !self.record.last_run.away.contains(&id) || broken(Break::ForgetWhoWasAway)
            });
            if running.len().max(in_touch.len()) < needed {
                // Shards move, so any node of a region may be the one that knows.
                let silent = map
                    .present()
                    .filter(|node| !self.has_answered(node.id))
                    .map(|node| node.region);
                let silent = silent
                    .filter(|&region| region != self.settings.region && !running.contains(region));
                awaited = silent.fold(awaited, Regions::with);
            }
        }
        awaited
    }

    /// Any answer vouches, since an objection stops this node at once. A voter that was replaced
    /// while it was away still calls itself one, so the shard's owner must answer too.
    fn vouches(
        &self,
        map: &ClusterMap,
        region: Region,
        shard: ShardId,
        counts: &dyn Fn(NodeId, &Peer) -> bool,
    ) -> bool {
        let is_sound_voter = |id: NodeId, peer: &Peer| {
            peer.voter_of.contains(&shard)
                && self.record.marks.opinion(id, peer.boot) == Opinion::Vouch
        };
        self.has_answered(map.owners(shard)[usize::from(region)])
            && map.present().filter(|node| node.region == region).any(|node| {
                self.peers.get(&node.id).is_some_and(|peer| {
                    peer.has_answered && is_sound_voter(node.id, peer) && counts(node.id, peer)
                })
            })
    }

    pub(super) fn has_answered(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.has_answered)
    }
}
