//! Changes who the members are, who leads, and who witnesses. [`super::swap`] replaces a voter.

use std::collections::{BTreeMap, BTreeSet};

use raft::ProgressState;
use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, EntryType};

use super::{Leader, Phase, placement};
use crate::entry::Op;
use crate::ids::{Index, Now, Region, Regions, ReplicaId};
use crate::message::PeerBody;
use crate::replica::{Context, Core};

/// A learner that is silent for this many election timeouts is dropped.
const LEARNER_PATIENCE: u64 = 16;
/// In placement delays.
const OUTAGE_PATIENCE: u64 = 60;

/// What the leader has seen of its followers.
pub struct Followers {
    heard_us: BTreeMap<ReplicaId, u64>,
    /// The commit index at two recent times. A follower that has the older one is keeping up.
    marks: [Index; 2],
    mark_at_us: u64,
    /// The entry with the newest change of members.
    pub changed_at: Index,
    /// An entry that was logged after a change had committed, and so tells whoever saves it of that.
    told_at: Index,
    /// Those that were sent a snapshot, and have yet to catch up from it.
    restoring: BTreeSet<ReplicaId>,
    now_us: u64,
}

impl Followers {
    /// All get the benefit of the doubt, except the old leader, whose silence we have heard for ourselves.
    pub fn new(core: &Core, now: Now, old_leader: Option<(ReplicaId, u64)>) -> Followers {
        let changes = core.raft.store().tail().filter(|entry| entry.entry_type != EntryType::EntryNormal);
        Followers {
            heard_us: core.committed.members.all().map(|id| (id, now.mono_us)).chain(old_leader).collect(),
            marks: [core.committed.index; 2],
            mark_at_us: now.mono_us,
            changed_at: changes.last().map_or(0, |entry| entry.index),
            told_at: 0,
            restoring: BTreeSet::new(),
            now_us: now.mono_us,
        }
    }

    pub fn heard(&mut self, from: ReplicaId, now: Now) {
        self.heard_us.insert(from, now.mono_us);
    }

    pub fn tick(&mut self, core: &mut Core, now: Now) {
        self.now_us = now.mono_us;
        if now.mono_us >= self.mark_at_us {
            self.mark_at_us = now.mono_us + core.settings.election_timeout_us / 2;
            self.marks = [self.marks[1], core.committed.index];
        }
        self.heard_us.retain(|&id, _| core.committed.members.contains(id));
        self.restoring.retain(|&id| core.committed.members.contains(id));
        for id in core.committed.members.all() {
            self.heard_us.entry(id).or_insert(now.mono_us);
            if self.is_caught_up(core, id) {
                self.restoring.remove(&id);
            } else if core.raft.raft.prs().get(id.0).is_some_and(|pr| pr.state == ProgressState::Snapshot) {
                self.restoring.insert(id);
            }
            if !self.is_up(core, id) {
                core.raft.report_unreachable(id.0);
                continue;
            }
            // Raft stops probing only when an entry is confirmed, and an idle shard has none to send.
            let last_index = core.raft.raft.raft_log.last_index();
            if let Some(progress) = core.raft.raft.mut_prs().get_mut(id.0)
                && progress.state == ProgressState::Probe
                && progress.matched == last_index
            {
                progress.become_replicate();
            }
        }
    }

    /// Whether a majority has saved that the last change of members is committed. Until then they would
    /// need the replaced voter to elect our successor, so it must not go, and the shard is not whole.
    fn know_members(&self, core: &Core) -> bool {
        (self.changed_at..=core.committed.index).contains(&self.told_at)
    }

    fn silence_us(&self, id: ReplicaId) -> u64 {
        self.heard_us.get(&id).map_or(0, |&heard_us| self.now_us.saturating_sub(heard_us))
    }

    pub fn is_up(&self, core: &Core, id: ReplicaId) -> bool {
        id == core.id || self.silence_us(id) < core.settings.election_timeout_us
    }

    pub fn is_caught_up(&self, core: &Core, id: ReplicaId) -> bool {
        let keeps_up =
            |pr: &raft::Progress| pr.state == ProgressState::Replicate && pr.matched >= self.marks[0];
        id == core.id || self.is_up(core, id) && core.raft.raft.prs().get(id.0).is_some_and(keeps_up)
    }

    /// The regions whose voter is up and staying, and those of them that are also caught up.
    fn regions(&self, core: &Core, cx: &Context) -> (Regions, Regions) {
        let voters = core.committed.members.voters.iter().copied();
        let up = voters.filter(|&id| self.is_up(core, id) && !cx.surroundings.leaving.contains(&id.node()));
        let ready = up.clone().filter(|&id| self.is_caught_up(core, id));
        (up.map(ReplicaId::region).collect(), ready.map(ReplicaId::region).collect())
    }
}

pub fn is_owner(cx: &Context, id: ReplicaId) -> bool {
    cx.surroundings.owners.get(usize::from(id.region())) == Some(&id.node())
}

impl Leader {
    pub(super) fn handle_knock(&mut self, core: &mut Core, cx: &mut Context, from: ReplicaId) {
        let members = &core.committed.members;
        if members.contains(from) || !self.is_serving(core) || !self.may_change_members(core) {
            return;
        }
        if !is_owner(cx, from) {
            if self.followers.know_members(core) {
                core.tell_peer(cx, from, PeerBody::NotMember { index: core.committed.index });
            }
            return;
        }
        if members.outgoing.is_empty() {
            let rivals = members.learners.iter().filter(|learner| learner.region() == from.region());
            let removals = rivals.map(|&rival| (ConfChangeType::RemoveNode, rival));
            // One at a time: Raft takes two changes in one entry for the start of a swap.
            let change = removals.chain([(ConfChangeType::AddLearnerNode, from)]).next();
            self.change_members(core, cx, change.as_slice());
        }
    }

    pub(super) fn may_change_members(&self, core: &Core) -> bool {
        !core.raft.raft.has_pending_conf()
    }

    /// One change stands alone; two start a swap; none ends it.
    pub(super) fn change_members(
        &mut self,
        core: &mut Core,
        cx: &Context,
        changes: &[(ConfChangeType, ReplicaId)],
    ) {
        let single = |&(change_type, id): &(ConfChangeType, ReplicaId)| ConfChangeSingle {
            change_type,
            node_id: id.0,
            ..ConfChangeSingle::default()
        };
        let transition =
            if changes.len() > 1 { ConfChangeTransition::Explicit } else { ConfChangeTransition::Auto };
        let change =
            ConfChangeV2 { transition, changes: changes.iter().map(single).collect(), ..Default::default() };
        self.tail.close(core, cx.now);
        self.followers.changed_at = self.tail.open_index(core);
        core.raft.propose_conf_change(Vec::new(), change).expect("a serving leader can propose");
    }

    /// Takes the next step towards the members, leader and witnesses that the shard should have.
    pub(super) fn steer(&mut self, core: &mut Core, cx: &mut Context) {
        if matches!(self.phase, Phase::Serving) {
            let is_steady = self.steer_members(core, cx);
            let keeps_witnesses = self.steer_witnesses(core, cx);
            self.tell_of_change(core, cx.now);
            let is_known = self.followers.know_members(core);
            self.settled = is_steady && self.steer_leader(core, cx) && keeps_witnesses && is_known;
        }
    }

    /// Logs an empty entry once a change of members is over, for [`Followers::know_members`].
    fn tell_of_change(&mut self, core: &mut Core, now: Now) {
        let Followers { changed_at, told_at, .. } = self.followers;
        let members = &core.committed.members;
        let is_over =
            changed_at <= core.committed.index && members.outgoing.is_empty() && members.learners.is_empty();
        if told_at < changed_at && is_over && matches!(self.phase, Phase::Serving) {
            self.followers.told_at = self.tail.log_empty_entry(core, now);
        }
    }

    /// True if the members are as they should be.
    fn steer_members(&mut self, core: &mut Core, cx: &mut Context) -> bool {
        if !self.steer_swap(core, cx) {
            return false;
        }
        let patience_us = LEARNER_PATIENCE * core.settings.election_timeout_us;
        let is_unwanted =
            |&&id: &&ReplicaId| !is_owner(cx, id) || self.followers.silence_us(id) > patience_us;
        if let Some(&learner) = core.committed.members.learners.iter().find(is_unwanted)
            && self.may_change_members(core)
        {
            self.change_members(core, cx, &[(ConfChangeType::RemoveNode, learner)]);
        }
        true
    }

    /// The log must still hold all that `id` has yet to be sent: it would not see a bequest inside a snapshot.
    pub(super) fn may_take_over(&self, core: &Core, id: ReplicaId) -> bool {
        let raft = &core.raft.raft;
        let is_within_log = raft.prs().get(id.0).is_some_and(|pr| pr.next_idx >= raft.raft_log.first_index());
        self.is_serving(core) && self.followers.is_caught_up(core, id) && is_within_log
    }

    /// True if no home needs other witnesses.
    fn steer_witnesses(&mut self, core: &mut Core, cx: &mut Context) -> bool {
        // A change closes the fast path until it commits, which a lagging log would not do soon.
        if !matches!(self.phase, Phase::Serving) || self.tail.is_lagging(core, cx.now) {
            return false;
        }
        let regions = self.followers.regions(core, cx);
        let mut unchanged = true;
        for home in 0..core.settings.regions as Region {
            let current = self.tail.state().witnesses[usize::from(home)];
            if let Some(witnesses) = placement::better_witnesses(core, cx, home, current, regions) {
                self.renamed_at[usize::from(home)] = self.tail.open_index(core);
                self.log_view_change(core, cx, Op::NameWitnesses { home, witnesses });
                unchanged = false;
            }
        }
        unchanged && self.renamed_at.iter().all(|&index| index <= core.committed.index)
    }

    /// True if the leader is where it should be.
    fn steer_leader(&mut self, core: &mut Core, cx: &mut Context) -> bool {
        let (up, ready) = self.followers.regions(core, cx);
        let must_leave = !up.contains(core.id.region());
        let is_informed = cx.surroundings.geography.knows_all(up);
        let mut ranking = placement::rank(core, cx, up, |region| self.traffic.share(region, up));
        if must_leave {
            ranking.retain(|&(region, _)| ready.contains(region));
        }
        let Some((better, is_slight)) = placement::better_leader(&ranking, core.id.region()) else {
            self.misplaced_since_us = None;
            return is_informed && up == ready;
        };
        let since_us = *self.misplaced_since_us.get_or_insert(cx.now.mono_us);
        // A region that is restarting will soon be back, and a slight gain is not worth two hand-overs.
        let patience = if is_slight && up.len() < core.settings.regions { OUTAGE_PATIENCE } else { 1 };
        let is_sure = (is_informed || !core.settings.leader_regions.is_empty())
            && cx.now.mono_us >= since_us + patience * core.settings.placement_delay_us;
        let successor = core.committed.members.voters[usize::from(better)];
        if (must_leave || is_sure)
            && self.may_take_over(core, successor)
            && !self.tail.is_lagging(core, cx.now)
        {
            self.misplaced_since_us = None;
            self.bequeath(core, cx, successor);
        }
        false
    }

    pub fn is_restoring_a_follower(&self, core: &Core) -> bool {
        self.followers.restoring.iter().any(|&id| self.followers.is_up(core, id))
    }

    /// The index up to which the slowest follower that is up has, or is about to have, the log.
    pub fn slowest_live_follower(&self, core: &Core) -> Option<Index> {
        let live = core.raft.raft.prs().iter().filter(|&(&id, _)| self.followers.is_up(core, ReplicaId(id)));
        live.map(|(_, pr)| pr.matched.max(pr.pending_snapshot)).min()
    }
}
