//! What a replica of 0.3.0 needs of its peers, to be sure again after a clean stop without an
//! election. This file can go once no node of that release can be a peer.

use super::raft::EntryType;
use super::{Context, Replica};
use crate::ids::{ReplicaId, Term};
use crate::message::PeerBody;
use crate::node::BootId;

impl Replica {
    /// Answers if we are sure, are in no later term, and know of no change of those voters.
    pub(super) fn handle_resume(
        &self,
        cx: &mut Context,
        from: ReplicaId,
        boot: BootId,
        term: Term,
        voters: &[ReplicaId],
    ) {
        let (core, members) = (&self.core, &self.core.committed.members);
        let mut later = core.raft.newest_after(core.committed.index);
        if core.is_sure()
            && core.term() <= term
            && members.voters == voters
            && members.outgoing.is_empty()
            && later.all(|entry| entry.entry_type == EntryType::EntryNormal)
        {
            core.tell_peer(cx, from, PeerBody::Unchanged { boot });
        }
    }
}
