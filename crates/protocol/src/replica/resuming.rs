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
//! Voters that have stopped cleanly too may stand in for sure ones, if all know of the same term
//! and readmissions, and none bars another. The first of them to have a later run let in would
//! have needed one of the others, whose log or term would then differ.
//!
//! The replica calls as usual meanwhile, and asks only if nobody lets it in.

use std::collections::{BTreeMap, BTreeSet};

use super::ballots::Tally;
use super::raft::EntryType;
use super::{Context, Core, Replica};
use crate::fence::Fence;
use crate::ids::{Index, NodeId, Now, ReplicaId, Term, majority};
use crate::message::PeerBody;
use crate::node::BootId;
use crate::sabotage::{Break, broken};

/// What a clean stop notes of a sure voter.
#[derive(Clone, Debug, PartialEq)]
pub struct Resumable {
    /// The term and index of its last entry.
    pub log_end: (Term, Index),
    /// The nodes of the other regions' voters that are not barred.
    pub partners: Vec<NodeId>,
}

impl Resumable {
    pub(super) fn of(core: &Core) -> Option<Resumable> {
        let (voters, barred) = (&core.committed.members.voters, &core.committed.fence.barred);
        let partners = voters.iter().filter(|id| {
            id.region() != core.id.region()
                && (!barred.contains(id) || broken(Break::ResumeByBarred))
        });
        ((core.is_sure() || broken(Break::DoubtedLeavesNote)) && voters.contains(&core.id)).then(
            || Resumable {
                log_end: core.raft.log_end(),
                partners: partners.map(|id| id.node()).collect(),
            },
        )
    }
}

/// A replica's inquiry whether anything has happened since its node stopped.
pub struct Resuming {
    /// This and `fence` are as the disk was opened, since even a mute replica may be caught up.
    log_end: (Term, Index),
    fence: Fence,
    /// Empty until it first asks. The store may be behind the log, so they are not known at once.
    voters: Vec<ReplicaId>,
    /// Until its node has found that, it asks nobody.
    is_disk_as_left: bool,
    ask_at_us: u64,
    /// Of the voters that know of no later run: those that are sure, and those that know of the
    /// same readmissions as we do, each with the voters that it bars.
    sure: BTreeSet<ReplicaId>,
    alike: BTreeMap<ReplicaId, Vec<ReplicaId>>,
}

impl Resuming {
    pub(super) fn open(core: &Core, now: Now) -> Resuming {
        Resuming {
            log_end: core.raft.log_end(),
            fence: core.last_fence(),
            voters: Vec::new(),
            is_disk_as_left: false,
            ask_at_us: now.mono_us + core.settings.election_timeout_us,
            sure: BTreeSet::new(),
            alike: BTreeMap::new(),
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
    let is_to_be_fenced =
        |id: &ReplicaId| core.ended.has_crashed(id.node()) && !fence.barred.contains(id);
    core.is_sure()
        && core.known_leader().is_some()
        && core.raft.log_end().0 == core.term()
        && fence.barred.len() == fence.excused.len()
        && settled_voters(core).is_some_and(|voters| !voters.iter().any(is_to_be_fenced))
}

impl Replica {
    /// The disk is as a clean stop left it, and the custodians have heard no run in between.
    /// The replica was last known to be sure with its log at `log_end`.
    pub fn resume(&mut self, log_end: (Term, Index)) {
        let resuming = &mut self.resuming;
        // A run that stopped while it was mute may have been caught up beyond that.
        resuming.is_disk_as_left = resuming.log_end.0 == log_end.0
            && resuming.fence.readmission_of(self.core.id).is_none_or(|it| it <= log_end.1);
        resuming.log_end = log_end.min(resuming.log_end);
    }

    pub(super) fn tick_resuming(&mut self, cx: &mut Context) {
        let (core, resuming) = (&self.core, &mut self.resuming);
        if !resuming.is_disk_as_left || core.is_sure() || cx.now.mono_us < resuming.ask_at_us {
            return;
        }
        resuming.ask_at_us = cx.now.mono_us + core.settings.election_timeout_us;
        if resuming.voters.is_empty() {
            let voters = settled_voters(core).filter(|voters| voters.contains(&core.id));
            resuming.voters = voters.unwrap_or_default().to_vec();
        }
        let counts = |id| !resuming.fence.barred.contains(id) || broken(Break::ResumeByBarred);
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
        let (fence, is_sure) =
            (core.last_fence(), core.is_sure() || broken(Break::ResumeByDoubted));
        let is_readmitted = fence.readmission_of(from).is_some_and(|it| it > index);
        let own = &self.resuming;
        let is_as_left = own.is_disk_as_left
            && own.log_end.0 == term
            && own.fence.readmitted == fence.readmitted;
        if (is_sure || is_as_left)
            && (core.term() <= term || broken(Break::ResumeAfterElection))
            && (!is_readmitted || broken(Break::ResumeAfterReadmission))
            && (settled_voters(core) == Some(voters) || broken(Break::ResumeAfterChange))
        {
            core.resumed_us = Some(cx.now.mono_us);
            core.tell_peer(
                cx,
                from,
                PeerBody::UnchangedAt { boot, is_sure, fence: Box::new(fence) },
            );
        }
    }

    pub(super) fn handle_unchanged(
        &mut self,
        cx: &Context,
        from: ReplicaId,
        boot: BootId,
        is_sure: bool,
        fence: &Fence,
    ) {
        let resuming = &mut self.resuming;
        if boot != self.core.standing.boot || !resuming.voters.contains(&from) {
            return;
        }
        let is_alike = self.core.term() <= resuming.log_end.0
            && !fence.barred.contains(&self.core.id)
            && (resuming.fence.readmitted == fence.readmitted
                || broken(Break::ResumeJointlyAcrossFences));
        resuming.sure.extend(is_sure.then_some(from));
        resuming.alike.extend(is_alike.then(|| (from, fence.barred.clone())));
        let is_unbarred = |id: &&ReplicaId| !resuming.alike.values().flatten().any(|it| it == *id);
        let alike = resuming.alike.keys().filter(is_unbarred).count();
        if resuming.sure.len().max(alike) + 1 >= majority(resuming.voters.len()) {
            self.core.resumed_us = Some(cx.now.mono_us);
            self.trust();
            // Its pre-votes were for a doubted candidate, and a new term would strand the others.
            self.tally = Tally::default();
        }
    }
}
