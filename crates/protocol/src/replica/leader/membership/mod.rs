//! Brings the shard's members into line with the cluster map.
//!
//! The map names one *owner* node in each region. A replica on that node which is not a member asks
//! to join, becomes a learner, and then [replaces](replacement) its region's voter. A learner that
//! the map no longer names, or that stays silent, is removed. The number of voters never changes.

mod replacement;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use super::replication::{Balance, Followers, Group};
use super::tail::Tail;
use crate::health::Condition;
use crate::ids::{Index, Now, ReplicaId, majority};
use crate::message::PeerBody;
use crate::replica::raft::{EntryType, MemberChange};
use crate::replica::{Context, Core};

/// How far the latest change of members has got.
pub struct Membership {
    /// `None` if the log's tail had no change when we took over, and we have made none.
    last_change: Option<Change>,
    /// The old voters of the last joint configuration, unless a majority had saved its end before
    /// the last change began. One that ended before we took over is not here, since our barrier
    /// tells a majority of that before we serve.
    former_voters: Vec<ReplicaId>,
    /// When clients will have heard of the incoming voter that we have named.
    incoming_known_at_us: Option<u64>,
}

struct Change {
    index: Index,
    /// An entry that was logged after the change had committed, and so tells whoever saves it that
    /// the change is committed.
    published_at: Option<Index>,
}

impl Membership {
    /// Takes up whatever change the inherited log has.
    pub fn new(core: &Core) -> Membership {
        let mut changes =
            core.raft.log().tail().filter(|entry| entry.entry_type != EntryType::EntryNormal);
        let last_change =
            changes.next_back().map(|entry| Change { index: entry.index, published_at: None });
        let former_voters = core.committed.members.outgoing.clone();
        Membership { last_change, former_voters, incoming_known_at_us: None }
    }

    /// Makes a learner of a replica that asks to join, if the map wants it. The leader must be
    /// serving. A request that cannot be granted now is dropped, and will be repeated.
    pub fn handle_join_request(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        tail: &mut Tail,
        followers: &Followers,
        from: ReplicaId,
    ) {
        let members = &core.committed.members;
        if members.contains(from) || !core.raft.may_change_members() {
            return;
        }
        if !is_owner(cx, from) {
            if self.is_known_to_majority(core) {
                core.tell_peer(cx, from, PeerBody::NotMember { index: core.committed.index });
            }
        } else if members.outgoing.is_empty() && has_lasting_majority(core, cx, followers) {
            // A region has one learner at most, so an earlier one must go first.
            let change = match members.learners.iter().find(|it| it.region() == from.region()) {
                Some(&rival) => MemberChange::RemoveLearner(rival),
                None => MemberChange::AddLearner(from),
            };
            self.propose(core, cx.now, tail, change);
        }
    }

    /// Takes the next step towards the members that the shard should have. Learners that are only
    /// catching up count as steady.
    pub fn reconcile(&mut self, core: &mut Core, cx: &mut Context, group: &mut Group) -> Balance {
        let balance = self.advance_replacement(core, cx, group);
        let timeout_us = core.settings.bounds.learner_timeouts * core.settings.election_timeout_us;
        let is_unwanted =
            |&&id: &&ReplicaId| !is_owner(cx, id) || group.followers.silence_us(id) > timeout_us;
        if balance == Balance::Steady
            && let Some(&learner) = core.committed.members.learners.iter().find(is_unwanted)
            && core.raft.may_change_members()
            && has_lasting_majority(core, cx, group.followers)
        {
            self.propose(core, cx.now, group.tail, MemberChange::RemoveLearner(learner));
        }
        balance
    }

    /// Logs an empty entry once a change of members is over, which carries its commit to the
    /// followers' disks.
    pub fn publish_change(&mut self, core: &mut Core, now: Now, tail: &mut Tail) {
        let members = &core.committed.members;
        if let Some(Change { index, published_at: published_at @ None }) = &mut self.last_change
            && *index <= core.committed.index
            && members.outgoing.is_empty()
            && members.learners.is_empty()
        {
            *published_at = Some(tail.log_empty_entry(core, now));
        }
    }

    /// Whether a majority has saved that the last change of members is committed. Until then they
    /// would need the replaced voter to elect our successor, so it must not be told to go.
    pub fn is_known_to_majority(&self, core: &Core) -> bool {
        let is_committed = |index| index <= core.committed.index;
        self.last_change.as_ref().is_none_or(|change| change.published_at.is_some_and(is_committed))
    }

    /// The voters, and after them the other replicas that the shard cannot yet do without. A joint
    /// configuration already lists the new voters, but needs a majority of the old ones too.
    pub fn needed(&self, core: &Core) -> Vec<ReplicaId> {
        let members = &core.committed.members;
        let former = self.former_voters.iter().filter(|_| !self.is_known_to_majority(core));
        let others = members.all().chain(former.copied());
        let others: BTreeSet<_> = others.filter(|id| !members.voters.contains(id)).collect();
        members.voters.iter().copied().chain(others).collect()
    }

    fn propose(&mut self, core: &mut Core, now: Now, tail: &mut Tail, change: MemberChange) {
        let outgoing = &core.committed.members.outgoing;
        // A joint configuration that is committed was logged after the one before had ended.
        if !outgoing.is_empty() || self.is_known_to_majority(core) {
            self.former_voters = outgoing.clone();
        }
        tail.close(core, now);
        self.last_change = Some(Change { index: tail.open_index(core), published_at: None });
        core.raft.propose_member_change(change);
    }
}

/// Whether any majority of the voters could carry on without the rest, and the map asks for no
/// others.
pub fn are_voters_fit(core: &Core, cx: &Context, followers: &Followers) -> bool {
    core.committed.members.voters.iter().all(|&id| {
        is_owner(cx, id)
            && cx.surroundings.health.can_work(id.node())
            && followers.is_nearly_caught_up(core, id)
    })
}

/// Whether a majority of the voters keep up with the log, and are not about to stop. Otherwise a
/// change of members might stay half done, and the next election would need both halves.
fn has_lasting_majority(core: &Core, cx: &Context, followers: &Followers) -> bool {
    let lasts = |&&id: &&ReplicaId| {
        followers.is_nearly_caught_up(core, id)
            && cx.surroundings.health.condition(id.node()) != Condition::Leaving
            && !core.mute_peers.contains(&id.node())
    };
    let voters = &core.committed.members.voters;
    voters.iter().filter(lasts).count() >= majority(voters.len())
}

/// Whether the cluster map gives this shard, in `id`'s region, to `id`'s node.
fn is_owner(cx: &Context, id: ReplicaId) -> bool {
    cx.surroundings.owners.get(usize::from(id.region())) == Some(&id.node())
}
