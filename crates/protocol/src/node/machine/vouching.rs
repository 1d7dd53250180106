//! Whom a starting node must hear before it runs on its disk. This finds out nearly every old copy,
//! so that it can be set aside. The rest are harmless: see `replica/standing.rs`.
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
//! That is no other region of one, both of three, three of five, and four of seven. After a
//! [clean stop](super::stopping) it is one fewer, since the node's own disk is then accounted for.
//!
//! A starting peer may be an old copy itself, so it counts only in the second way. Nodes that all
//! restart while a region stays down must therefore wait for it: `f` of them and that region may
//! have acknowledged a write by themselves, and nothing that the others hold would show it.
//!
//! An election needs the same regions, and knows exactly who the voters are. So where a move leaves
//! that in doubt here, the node runs, and leaves the waiting to its replicas.

use std::collections::BTreeSet;

use super::Node;
use crate::calendar::offset_ms;
use crate::ids::{NodeId, Regions, ShardId};
use crate::node::disks::Opinion;
use crate::node::io::{Action, Phase};
use crate::node::map::{ClusterMap, MemberState};
use crate::node::peer::Peer;
use crate::sabotage::{Break, broken};

impl Node {
    /// How a node says, after their number, that some of its replicas are doubted.
    pub const DOUBTED: &str = "of its replicas have restarted";

    /// The operator knows that the disk is no old copy, so the node and its replicas do without the
    /// peers that they wait for. A peer that knows better still stops it. False unless any waited.
    pub fn trust_disk(&mut self, out: &mut Vec<Action>) -> bool {
        if self.has_note && !broken(Break::TrustBehindCustodians) {
            self.is_trust_put_off = true;
            return true;
        }
        let has_doubted = self.phase == Phase::Running && !self.doubted.is_empty();
        if has_doubted {
            out.push(Action::TrustReplicas);
        }
        let was_waiting = self.phase == Phase::Checking || has_doubted;
        self.is_disk_trusted |= was_waiting;
        was_waiting || self.dates.awaits_clocks()
    }

    /// The operator's own clock shows `date_ms`. If too few nodes are heard to give the date,
    /// theirs will do as long as they agree with it.
    pub fn handle_operators_date(&mut self, now_us: u64, date_ms: u64) {
        self.dates.operator_ms = Some(offset_ms(date_ms, now_us));
    }

    /// Whether the operator has answered for the disk in this run.
    pub fn is_disk_trusted(&self) -> bool {
        self.is_disk_trusted
    }

    /// Whether the disk cannot be an old copy, however recent. Peers cannot vouch for that.
    pub fn is_disk_current(&self) -> bool {
        self.fresh || self.is_disk_trusted
    }

    /// Whether the disk has done no harm and can do none, though it once was `seen` further on than
    /// it started. Its region no longer counts as faulty then, so it must not be given up.
    pub(super) fn has_made_up_for(&self, seen: u64) -> bool {
        self.phase == Phase::Running
            && !self.is_disk_trusted
            && self.doubted.is_empty()
            && self.lsn > seen
    }

    pub(super) fn why_doubted(&self, now_us: u64) -> Option<String> {
        let count = Some(self.doubted.len()).filter(|&count| count > 0)?;
        let why = format!(
            "{count} {}, and take part only after an election by a majority that has not, or by \
             every region",
            Node::DOUBTED
        );
        Some(match self.names(|id, _| !self.is_up(id, now_us)) {
            None => format!(
                "{why}. If this lasts, an emptied node may be unable to answer for its lost \
                 replicas; see \"A node waits for its peers\" in docs/operating.md"
            ),
            Some(names) => format!(
                "{why}. If this lasts, the missing nodes are gone, and this disk was not restored \
                 from a copy, run `onetrip trust-disks`; no answer from: {names}"
            ),
        })
    }

    pub(super) fn why_undated(&self, now_us: u64) -> Option<String> {
        if !self.dates.awaits_clocks() || !self.dates.is_lost(now_us) {
            return None;
        }
        let names = self.names(|id, _| self.dates.missing().any(|it| it == id))?;
        Some(format!(
            "it cannot learn the date from the clocks that it hears. If the missing nodes are \
             gone, set those clocks, and run `onetrip trust-disks` on a machine whose own is \
             right, since they must agree with it; no answer from: {names}"
        ))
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
        let needed = self.regions() / 2 + usize::from(!self.is_disk_as_left());
        let mut awaited = Regions::NONE;
        for shard in shards {
            let vouching = |counts: &dyn Fn(&Peer) -> bool| -> Regions {
                let vouchers = map.present().filter(|node| self.vouches(node.id, shard, counts));
                let regions = vouchers.map(|node| node.region);
                regions.filter(|&region| region != self.settings.region).collect()
            };
            let running = vouching(&|peer| peer.phase == Phase::Running);
            if running.len() < needed {
                // Shards move, so any node of a region may be the one that knows, unless its voter
                // has answered, or the owner, which may have become that voter unawares.
                let owners = map.owners(shard).iter();
                let answered = owners
                    .filter(|&&node| self.has_answered(node))
                    .filter_map(|&node| Some(map.node(node)?.region))
                    .fold(vouching(&|_| true).with(self.settings.region), Regions::with);
                let silent = map.present().filter(|node| self.is_missed(node.id));
                let silent = silent.map(|node| node.region).filter(|&it| !answered.contains(it));
                awaited = silent.fold(awaited, Regions::with);
            }
        }
        awaited
    }

    /// Any answer vouches, since an objection stops this node at once. A voter that was replaced
    /// while it was away still calls itself one, and so may let an old copy run. Ruling that out
    /// would mean waiting for nodes that no election needs.
    fn vouches(&self, node: NodeId, shard: ShardId, counts: &dyn Fn(&Peer) -> bool) -> bool {
        self.peers.get(&node).is_some_and(|peer| {
            peer.has_answered
                && counts(peer)
                && peer.voter_of.contains(&shard)
                && self.record.marks.opinion(node, peer.boot) == Opinion::Vouch
        })
    }

    fn is_missed(&self, node: NodeId) -> bool {
        !self.has_answered(node) && self.may_vote(node)
    }

    /// An added node becomes a voter only by the consent of a majority, which has then heard it
    /// run, and which passes that on with its answers.
    fn may_vote(&self, node: NodeId) -> bool {
        usize::from(node) < self.settings.bootstrap_config.bootstrap_nodes.len()
            || self.record.marks.has_run(node)
    }

    /// The other nodes that have run, and are not being removed.
    pub(super) fn active_peers(&self) -> Vec<NodeId> {
        let nodes = self.map().into_iter().flat_map(ClusterMap::present);
        let active = nodes.filter(|node| node.state == MemberState::Active).map(|node| node.id);
        active.filter(|&id| id != self.settings.id && self.may_vote(id)).collect()
    }

    pub(super) fn has_answered(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.has_answered)
    }
}
