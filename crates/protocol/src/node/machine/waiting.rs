//! What a node tells the operator while its shards wait for missing peers, and how the operator
//! ends that wait. The waiting itself is its replicas': see `replica/standing.rs`.

use super::Node;
use crate::calendar::offset_ms;
use crate::health::Condition;
use crate::ids::{NodeId, ReplicaId, majority};
use crate::node::disks::LostData;
use crate::node::io::{Action, Holding, Phase};
use crate::node::map::{ClusterMap, MemberState};
use crate::sabotage::{Break, broken};

const FENCE_STANDS: &str = "some of its shards need a fenced voter";
const MAJORITY_IS_LOST: &str = "some of its shards have lost the data of most of their voters";
const PUT_OFF: &str =
    "its disk cannot be trusted until the nodes that it ran with have heard it again";
const CLOCKS_DIFFER: &str = "it cannot learn the date, since the clocks that it hears disagree";
const START_OR_GIVE_UP: &str = "Start the missing nodes. If one will never run on its data again, \
                                run `onetrip trust-disks --lost NODE`";

impl Node {
    /// How a node says, after their number, that some of its replicas are doubted.
    pub const DOUBTED: &str = "of its replicas have restarted";

    /// Whether `why`, from [`Node::waiting_for`], is a wait that trusting disks does not end.
    pub fn outlasts_trust(why: &str) -> bool {
        [FENCE_STANDS, MAJORITY_IS_LOST, PUT_OFF, CLOCKS_DIFFER]
            .iter()
            .any(|start| why.starts_with(start))
    }

    /// The operator knows that the disk is no old copy, so the node and its replicas do without the
    /// peers that they wait for. A peer that knows better still stops it. False unless any waited.
    ///
    /// No node will ever run on the data in `lost` again.
    pub fn trust_disk(&mut self, lost: &[LostData], out: &mut Vec<Action>) -> bool {
        self.lost = lost.to_vec();
        let was_waiting = self.phase == Phase::Checking
            || self.phase == Phase::Running
                && (!self.doubted.is_empty() || self.fenced_in_since_us.is_some());
        if was_waiting {
            self.is_disk_trusted = true;
            let sure = self.held.keys().filter(|shard| !self.doubted.contains(shard));
            self.to_trust = sure.chain(&self.doubted).copied().collect();
            self.pass_trust_on(out);
        }
        was_waiting || self.dates.awaits_clocks()
    }

    /// Gives the operator's word to the replicas whose [custodians](super::stop_note) allow it.
    pub(super) fn pass_trust_on(&mut self, out: &mut Vec<Action>) {
        if self.phase != Phase::Running || self.to_trust.is_empty() {
            return;
        }
        let put_off = Vec::from_iter(self.awaited_custodians().map(|(shard, _)| shard));
        let is_due =
            |shard: &mut _| !put_off.contains(shard) || broken(Break::TrustBehindCustodians);
        let due = self.to_trust.extract_if(.., is_due);
        out.extend(due.map(|shard| Action::TrustReplica { shard, lost: self.lost.clone() }));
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
        self.fresh || self.is_disk_trusted && self.last_stop.is_none()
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
            "{count} {}, and take part only once they are let in by a majority that has not, or by \
             every region that is not fenced",
            Node::DOUBTED
        );
        let is_stalled =
            |id| self.peers.get(&id).is_some_and(|it| it.health.condition == Condition::Stalled);
        Some(match self.names(|id, _| !self.is_up(id, now_us)) {
            None if let Some(names) = self.names(|id, _| is_stalled(id)) => format!(
                "{why}. If this lasts, and this disk was not restored from a copy, run `onetrip \
                 trust-disks`; stalled, perhaps by a hung disk: {names}"
            ),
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

    pub(super) fn why_trust_is_put_off(&self) -> Option<String> {
        let awaited = self.awaited_custodians().filter(|(shard, _)| self.to_trust.contains(shard));
        let awaited = Vec::from_iter(awaited.map(|(_, node)| node));
        let names = self.names(|id, _| awaited.contains(&id))?;
        Some(format!("{PUT_OFF}. {START_OR_GIVE_UP}; no answer from: {names}"))
    }

    pub(super) fn note_fences(&mut self, now_us: u64, holdings: &[Holding]) {
        let mut fenced_in = holdings.iter().filter(|it| it.is_voter && !it.barred.is_empty());
        let is_emptied = |id: &&ReplicaId| {
            let peer = self.peers.get(&id.node()).filter(|_| self.is_up(id.node(), now_us));
            peer.is_some_and(|peer| !id.is_of_disk(peer.boot.disk))
        };
        let is_up = |id: &&ReplicaId| self.is_up(id.node(), now_us) && !is_emptied(id);
        let leaderless = holdings.iter().filter(|it| it.is_voter && !it.has_leader);
        // Our log may have missed that a node has been rebuilt.
        let votes_again = |id: &ReplicaId, shard| self.peers[&id.node()].voter_of.contains(&shard);
        let emptied = leaderless.map(|it| {
            it.voters.iter().filter(move |id| is_emptied(id) && !votes_again(id, it.shard))
        });
        let emptied = emptied.filter(|ids| ids.clone().count() >= majority(self.regions()));
        let emptied = emptied.flatten().map(|id| id.node()).collect();
        let mut awaited = Vec::new();
        for Holding { voters, barred, .. } in fenced_in.clone() {
            let (up, down): (Vec<&ReplicaId>, Vec<_>) =
                voters.iter().filter(|id| !barred.contains(id)).partition(is_up);
            let needed = majority(voters.len());
            if up.len() < needed && voters.iter().filter(is_up).count() >= needed {
                awaited.extend(down);
            }
        }
        (self.awaited_by_fence, self.emptied) = (awaited, emptied);
        self.fenced_in_since_us =
            fenced_in.next().map(|_| self.fenced_in_since_us.unwrap_or(now_us));
    }

    pub(super) fn why_majority_is_lost(&self) -> Option<String> {
        let names = self.names(|id, _| self.emptied.contains(&id))?;
        Some(format!(
            "{MAJORITY_IS_LOST}. If this lasts, start those nodes on their old data, or restore a \
             backup; on new disks: {names}"
        ))
    }

    pub(super) fn why_fence_stands(&self) -> Option<String> {
        let awaited =
            self.awaited_by_fence.iter().filter(|&&id| !self.lost.iter().any(|it| it.had(id)));
        let names = self.names(|node, _| awaited.clone().any(|id| id.node() == node))?;
        Some(format!(
            "{FENCE_STANDS}, which counts only once a majority of the others has let it back in. \
             {START_OR_GIVE_UP}; down, or on a new disk: {names}"
        ))
    }

    pub(super) fn why_fenced_in(&self, now_us: u64) -> Option<String> {
        self.fenced_in_since_us
            .filter(|at_us| now_us >= at_us + 2 * self.settings.down_after_us)?;
        let why = "some of its shards have no leader, and have fenced voters. If this lasts, see \
                   \"A node waits for its peers\" in docs/operating.md";
        let names = self.names(|id, _| !self.is_up(id, now_us));
        Some(names.map_or(why.into(), |names| format!("{why}; no answer from: {names}")))
    }

    /// A leader without cluster time lets no restarted replica in, so this comes before that wait.
    pub(super) fn why_clocks_differ(&self, now_us: u64) -> Option<String> {
        let map = self.map().filter(|_| self.dates.is_lost(now_us))?;
        let describe = |(node, ahead_ms): (NodeId, i64)| {
            Some(format!("{} by {:+.1} s", map.node(node)?.name, ahead_ms as f64 / 1000.0))
        };
        let clocks = Vec::from_iter(self.dates.differing().filter_map(describe));
        (!clocks.is_empty()).then(|| {
            format!(
                "{CLOCKS_DIFFER}. Set the wrong ones, or start more nodes; these differ from its \
                 own: {}",
                clocks.join(", ")
            )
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

    /// Keeps on the disk which shards it is a voter of, for its heartbeats.
    pub(super) fn note_voting(&mut self) {
        if self.phase != Phase::Running {
            return;
        }
        let voting = self.held.iter().filter(|(_, is_voter)| **is_voter);
        let voter_of: Vec<_> = voting.map(|(&shard, _)| shard).collect();
        self.marks_unsaved |= voter_of != self.record.voter_of;
        self.record.voter_of = voter_of;
    }

    /// An added node becomes a voter only by the consent of a majority, which has then heard it
    /// run, and which passes that on with its answers.
    fn may_vote(&self, node: NodeId) -> bool {
        usize::from(node) < self.settings.bootstrap_config.bootstrap_nodes.len()
            || self.record.marks.has_run(node)
    }

    /// The other nodes of voting regions that have run, and are not being removed.
    pub(super) fn active_peers(&self) -> Vec<NodeId> {
        let nodes = self.map().into_iter().flat_map(ClusterMap::data_nodes);
        let active = nodes.filter(|node| node.state == MemberState::Active).map(|node| node.id);
        active.filter(|&id| id != self.settings.id && self.may_vote(id)).collect()
    }

    pub(super) fn has_answered(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.has_answered)
    }
}
