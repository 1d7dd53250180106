//! Replaces a region's voter while the fast path stays open.
//!
//! 1. The newcomer knocks, becomes a learner, and catches up.
//! 2. It is named the old voter's [`Twin`], so that clients send it what they send the voter.
//! 3. The twin *counts*: from this entry on, the region has answered a client only when both have. Right
//!    behind it, Raft swaps the two by joint consensus.
//! 4. Once the end of the swap is committed, the newcomer counts alone.
//!
//! A quorum of step 3 is one of the old voters and of the new, so it meets whichever elect the next leader.
//! And that leader may ask the twin for its records in the old voter's place, since any write that the twin
//! was not needed for lies before step 3, in the very log that makes the twin a voter.

use raft::eraftpb::ConfChangeType;

use super::Leader;
use super::members::is_owner;
use crate::entry::Op;
use crate::ids::ReplicaId;
use crate::replica::{Context, Core};
use crate::state::Twin;

impl Leader {
    /// Takes the next step of a swap, if one is due. True unless Raft's members are changing.
    pub(super) fn steer_swap(&mut self, core: &mut Core, cx: &mut Context) -> bool {
        let members = core.committed.members.clone();
        if core.committed.index < self.followers.changed_at {
            return false;
        }
        if !members.outgoing.is_empty() {
            self.end_swap(core, cx, &members.voters);
            return false;
        }
        let state = self.tail.state();
        let is_wanted =
            |id| members.learners.contains(&id) && is_owner(cx, id) && self.followers.is_up(core, id);
        if state.voters != members.voters || state.twin.is_some_and(|twin| !is_wanted(twin.id)) {
            self.name_voters(core, cx, None);
        }
        if !self.is_serving(core) || self.tail.is_lagging(core, cx.now) || !self.may_change_members(core) {
            return true;
        }
        let twin = self.tail.state().twin.map(|twin| twin.id);
        let is_next = |&id: &ReplicaId| {
            twin.is_none_or(|twin| twin == id) && is_owner(cx, id) && self.followers.is_caught_up(core, id)
        };
        let Some(id) = members.learners.iter().copied().find(is_next) else { return true };
        let old = members.voters[usize::from(id.region())];
        // A write that was not sent to the twin would miss the fast path. With the voter dead, none needs them.
        if self.followers.is_up(core, old) {
            if twin.is_none() {
                self.twin_known_at_us = cx.now.mono_us + core.settings.election_timeout_us;
                self.name_voters(core, cx, Some(Twin { id, counts: false }));
            }
            if cx.now.mono_us < self.twin_known_at_us {
                return true;
            }
        }
        self.name_voters(core, cx, Some(Twin { id, counts: true }));
        self.change_members(core, cx, &[(ConfChangeType::AddNode, id), (ConfChangeType::RemoveNode, old)]);
        false
    }

    fn name_voters(&mut self, core: &mut Core, cx: &Context, twin: Option<Twin>) {
        let voters = core.committed.members.voters.clone();
        self.log_view_change(core, cx, Op::NameVoters { voters, twin });
    }

    fn end_swap(&mut self, core: &mut Core, cx: &mut Context, voters: &[ReplicaId]) {
        let heir = voters[usize::from(core.id.region())];
        if heir == core.id {
            if self.may_change_members(core) {
                self.change_members(core, cx, &[]);
            }
        // We are the one being replaced, and Raft cannot remove its leader.
        } else if let Some(&to) = [&heir].into_iter().chain(voters).find(|&&id| self.may_take_over(core, id))
            && !self.tail.is_lagging(core, cx.now)
        {
            self.bequeath(core, cx, to);
        }
    }
}
