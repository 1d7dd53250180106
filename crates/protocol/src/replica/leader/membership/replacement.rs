//! Replaces a region's voter while the fast path stays open.
//!
//! 1. The newcomer asks to join, becomes a learner, and catches up.
//! 2. It is named the old voter's [`IncomingVoter`], so that clients send it what they send the
//!    voter.
//! 3. The incoming voter *counts*: from this entry on, the region has answered a client only when
//!    both have. Right behind it, Raft enters a joint configuration of the old voters and the new.
//! 4. Once the entry that leaves it is committed, the newcomer counts alone.
//!
//! A quorum of step 3 is one of the old voters and of the new, so it meets whichever elect the next
//! leader. And that leader may ask the incoming voter for its records in the old voter's place,
//! since any write that the incoming voter was not needed for lies before step 3, in the very log
//! that makes the incoming voter a voter.

use super::{Membership, has_lasting_majority, is_owner};
use crate::entry::Op;
use crate::ids::{Now, ReplicaId};
use crate::replica::leader::replication::{Balance, Group};
use crate::replica::raft::MemberChange;
use crate::replica::{Context, Core};
use crate::state::IncomingVoter;

impl Membership {
    /// Takes the next step of a replacement, if one is due. It is steady unless Raft's members are
    /// changing.
    pub fn advance_replacement(
        &mut self,
        core: &mut Core,
        cx: &Context,
        group: &mut Group,
    ) -> Balance {
        if self.last_change.as_ref().is_some_and(|change| change.index > core.committed.index) {
            return Balance::Changing;
        }
        let (members, state) = (&core.committed.members, group.tail.state());
        if !members.outgoing.is_empty() {
            return self.leave_joint(core, cx.now, group);
        }
        // Clients must count Raft's voters alone once a replacement is over, or has been given up.
        let is_wanted = |id| {
            members.learners.contains(&id) && is_owner(cx, id) && group.followers.is_up(core, id)
        };
        if state.voters != members.voters || state.incoming.is_some_and(|it| !is_wanted(it.id)) {
            name_voters(core, cx.now, group, None);
        }
        if !group.is_serving
            || group.tail.is_lagging(core, cx.now)
            || !core.raft.may_change_members()
            || !has_lasting_majority(core, cx, group.followers)
        {
            return Balance::Steady;
        }
        self.enter_joint(core, cx, group)
    }

    /// Steps 2 and 3, for a learner that has caught up.
    fn enter_joint(&mut self, core: &mut Core, cx: &Context, group: &mut Group) -> Balance {
        let (members, now) = (&core.committed.members, cx.now);
        let incoming = group.tail.state().incoming.map(|incoming| incoming.id);
        let is_next = |&id: &ReplicaId| {
            incoming.is_none_or(|incoming| incoming == id)
                && is_owner(cx, id)
                && group.followers.is_caught_up(core, id)
        };
        let Some(id) = members.learners.iter().copied().find(is_next) else {
            return Balance::Steady;
        };
        let old = members.voters[usize::from(id.region())];
        // Once the incoming voter counts, a write that was not sent to it misses the fast path. So
        // clients get time to hear of it, unless the old voter is dead and no write relies on them.
        if group.followers.is_up(core, old) {
            if incoming.is_none() {
                self.incoming_known_at_us = Some(now.mono_us + core.settings.election_timeout_us);
                name_voters(core, now, group, Some(IncomingVoter { id, counts: false }));
            }
            if self.incoming_known_at_us.is_some_and(|at_us| now.mono_us < at_us) {
                return Balance::Steady;
            }
        }
        name_voters(core, now, group, Some(IncomingVoter { id, counts: true }));
        self.propose(
            core,
            now,
            group.tail,
            MemberChange::EnterJoint { incoming: id, outgoing: old },
        );
        Balance::Changing
    }

    /// Step 4. Raft cannot remove its leader, so a leader that is being replaced hands off first.
    fn leave_joint(&mut self, core: &mut Core, now: Now, group: &mut Group) -> Balance {
        let voters = &core.committed.members.voters;
        let here = &voters[usize::from(core.id.region())];
        if *here != core.id {
            let transferee =
                [here].into_iter().chain(voters).find(|&&id| group.may_take_over(core, id));
            let transferee = transferee.filter(|_| !group.tail.is_lagging(core, now));
            return transferee.map_or(Balance::Changing, |&id| Balance::HandOffTo(id));
        }
        if core.raft.may_change_members() {
            self.propose(core, now, group.tail, MemberChange::LeaveJoint);
        }
        Balance::Changing
    }
}

fn name_voters(core: &mut Core, now: Now, group: &mut Group, incoming: Option<IncomingVoter>) {
    let voters = core.committed.members.voters.clone();
    group.change_view(core, now, Op::NameVoters { voters, incoming });
}
