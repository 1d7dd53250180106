//! Lets a replica whose node has stopped cleanly be sure again, though too few voters are left to
//! let it in.
//!
//! Its node has found that no later run was let in by the note of that stop, or by the operator
//! (`node/machine/stop_note.rs`). That leaves a run that was [welcomed or
//! readmitted](super::roll_call), by a majority without us or by everybody who was not excused. So
//! we ask the voters that our log does not bar, and need enough of them to make a majority with us.
//! One of them would have taken part in that, or in a change of voters before it, and remembers it
//! if it is sure.
//!
//! The replica calls as usual meanwhile, and asks only if nobody lets it in.

use std::collections::BTreeSet;

use super::raft::EntryType;
use super::{Context, Core, Replica};
use crate::ids::{Index, Now, ReplicaId, Term, majority};
use crate::message::PeerBody;
use crate::node::BootId;
use crate::sabotage::{Break, broken};
use crate::version::Version;

/// A replica's inquiry whether anything has happened since its node stopped.
pub struct Resuming {
    /// This and `barred` are as the disk was opened, since even a mute replica may be caught up.
    log_end: (Term, Index),
    barred: Vec<ReplicaId>,
    /// Empty until it first asks. The store may be behind the log, so they are not known at once.
    voters: Vec<ReplicaId>,
    /// Until its node has found that, it asks nobody.
    is_disk_as_left: bool,
    ask_at_us: u64,
    confirmed_by: BTreeSet<ReplicaId>,
}

impl Resuming {
    pub(super) fn open(core: &Core, now: Now) -> Resuming {
        Resuming {
            log_end: core.raft.log_end(),
            barred: core.last_fence().barred,
            voters: Vec::new(),
            is_disk_as_left: false,
            ask_at_us: now.mono_us + core.settings.election_timeout_us,
            confirmed_by: BTreeSet::new(),
        }
    }
}

/// The voters, unless the log may hold a change of them that is not complete.
fn settled_voters(core: &Core) -> Option<&[ReplicaId]> {
    let members = &core.committed.members;
    let mut later = core.raft.newest_after(core.committed.index);
    let is_changing = later.any(|entry| entry.entry_type != EntryType::EntryNormal);
    (!is_changing && members.outgoing.is_empty()).then_some(&members.voters)
}

/// False in the middle of an election, a change of members or a change of the fence.
pub(super) fn could_resume(core: &Core) -> bool {
    let fence = &core.committed.fence;
    core.is_sure()
        && core.known_leader().is_some()
        && core.raft.log_end().0 == core.term()
        && fence.barred.len() == fence.excused.len()
        && settled_voters(core).is_some()
}

impl Replica {
    /// The disk is as a clean stop left it, and the custodians have heard no run in between.
    pub fn resume(&mut self) {
        self.resuming.is_disk_as_left = true;
    }

    pub(super) fn tick_resuming(&mut self, cx: &mut Context) {
        let (core, resuming) = (&self.core, &mut self.resuming);
        if !resuming.is_disk_as_left
            || core.is_sure()
            || cx.now.mono_us < resuming.ask_at_us
            || !core.settings.version.has(Version::V0_5)
        {
            return;
        }
        resuming.ask_at_us = cx.now.mono_us + core.settings.election_timeout_us;
        if resuming.voters.is_empty() {
            let voters = settled_voters(core).filter(|voters| voters.contains(&core.id));
            resuming.voters = voters.unwrap_or_default().to_vec();
        }
        let counts = |id| !resuming.barred.contains(id) || broken(Break::ResumeByBarred);
        for &voter in resuming.voters.iter().filter(|&id| *id != core.id && counts(id)) {
            let (log_end, voters) = (resuming.log_end, resuming.voters.clone());
            let boot = core.standing.boot;
            core.tell_peer(cx, voter, PeerBody::ResumeAt { boot, log_end, voters });
        }
    }

    pub(super) fn handle_resume(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        boot: BootId,
        (term, index): (Term, Index),
        voters: &[ReplicaId],
    ) {
        let core = &mut self.core;
        let is_readmitted = core.last_fence().readmission_of(from).is_some_and(|it| it > index);
        if (core.is_sure() || broken(Break::ResumeByDoubted))
            && (core.term() <= term || broken(Break::ResumeAfterElection))
            && (!is_readmitted || broken(Break::ResumeAfterReadmission))
            && (settled_voters(core) == Some(voters) || broken(Break::ResumeAfterChange))
        {
            core.resumed_us = Some(cx.now.mono_us);
            core.tell_peer(cx, from, PeerBody::Unchanged { boot });
        }
    }

    pub(super) fn handle_unchanged(&mut self, cx: &Context, from: ReplicaId, boot: BootId) {
        let resuming = &mut self.resuming;
        if boot != self.core.standing.boot || !resuming.voters.contains(&from) {
            return;
        }
        resuming.confirmed_by.insert(from);
        if resuming.confirmed_by.len() + 1 >= majority(resuming.voters.len()) {
            self.core.resumed_us = Some(cx.now.mono_us);
            self.trust();
        }
    }
}
