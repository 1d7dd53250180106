//! Lets a replica whose node has stopped cleanly be sure again without an election, for which too
//! few voters may be left.
//!
//! Its node has found that no later run was let in by the note of that stop, or by the operator
//! (`node/machine/stopping.rs`). That leaves a run that an election has
//! [welcomed](super::roll_call). Its term began after the stop, so it is later than that of our
//! last entry, and a majority voted for it without us, or else everybody. So we ask the voters, and
//! need enough of them to make a majority with us. Each must be sure, be in no later term, and know
//! of no other voters. One of them would have taken part in that election, or in any change of
//! voters that came before it.
//!
//! The replica calls as usual meanwhile, and is sure by whichever way is quicker.

use std::collections::BTreeSet;

use super::raft::EntryType;
use super::{Context, Core, Replica};
use crate::ids::{ReplicaId, Term, majority};
use crate::message::PeerBody;
use crate::node::BootId;
use crate::sabotage::{Break, broken};

/// A replica's inquiry whether anything has happened since its node stopped.
pub struct Resuming {
    /// That of its last entry at the stop.
    term: Term,
    voters: Vec<ReplicaId>,
    /// Until its node has found that, it asks nobody.
    is_disk_as_left: bool,
    confirmed_by: BTreeSet<ReplicaId>,
}

impl Resuming {
    /// Call this at the opening, since even a mute replica may be caught up with later entries.
    pub(super) fn open(core: &Core) -> Resuming {
        let term = core.raft.log().tail().last().map_or(core.committed.term, |entry| entry.term);
        Resuming { term, voters: Vec::new(), is_disk_as_left: false, confirmed_by: BTreeSet::new() }
    }
}

/// The voters, unless the log may hold a change of them that is not complete.
pub(super) fn settled_voters(core: &Core) -> Option<&[ReplicaId]> {
    let (members, committed) = (&core.committed.members, core.committed.index);
    let mut later = core.raft.log().tail().filter(|entry| entry.index > committed);
    let is_changing = later.any(|entry| entry.entry_type != EntryType::EntryNormal);
    (!is_changing && members.outgoing.is_empty()).then_some(&members.voters)
}

impl Replica {
    /// The disk [is as a clean stop left it](crate::node::Node::is_disk_as_left). To hear that late
    /// is the same as if the earlier questions had been lost.
    pub fn resume(&mut self) {
        if let Some(resuming) = &mut self.resuming {
            resuming.is_disk_as_left = true;
        }
    }

    pub(super) fn ask_if_unchanged(&mut self, cx: &mut Context) {
        let core = &self.core;
        let Some(resuming) = &mut self.resuming else { return };
        // The store may be behind the log, so the voters are not known at once.
        if resuming.voters.is_empty() {
            let voters = settled_voters(core).filter(|voters| voters.contains(&core.id));
            resuming.voters = voters.unwrap_or_default().to_vec();
        }
        if !resuming.is_disk_as_left {
            return;
        }
        for &voter in resuming.voters.iter().filter(|&&voter| voter != core.id) {
            let (term, voters) = (resuming.term, resuming.voters.clone());
            core.tell_peer(cx, voter, PeerBody::Resume { boot: core.standing.boot, term, voters });
        }
    }

    pub(super) fn handle_resume(
        &self,
        cx: &mut Context,
        from: ReplicaId,
        boot: BootId,
        term: Term,
        voters: &[ReplicaId],
    ) {
        let core = &self.core;
        if core.is_sure() && core.term() <= term && settled_voters(core) == Some(voters)
            || broken(Break::ResumeAfterElection)
        {
            core.tell_peer(cx, from, PeerBody::Unchanged { boot });
        }
    }

    pub(super) fn handle_unchanged(&mut self, from: ReplicaId) {
        let has_asked = |it: &&mut Resuming| it.is_disk_as_left && it.voters.contains(&from);
        let Some(resuming) = self.resuming.as_mut().filter(has_asked) else { return };
        resuming.confirmed_by.insert(from);
        if resuming.confirmed_by.len() + 1 >= majority(resuming.voters.len()) {
            self.resuming = None;
            self.trust();
        }
    }
}
