//! Catching up from a copy of the leader's cells. The hosts move the cells; this decides whether they count.

use bytes::Bytes;
use raft::SnapshotStatus;
use raft::eraftpb::{Message, MessageType};

use super::applying::Checkpoints;
use super::{Context, Replica};
use crate::codec;
use crate::ids::{ReplicaId, Term};
use crate::state::State;

impl Replica {
    /// Offers a staged copy whose state cell is `state`. True if it is to replace the cells.
    pub fn handle_snapshot(&mut self, cx: &mut Context, from: ReplicaId, term: Term, state: Bytes) -> bool {
        let Ok(state) = codec::decode::<State>(&state) else { return false };
        // Whatever earlier steps committed belongs to the old cells.
        self.flush(cx);

        let mut message = Message {
            msg_type: MessageType::MsgSnapshot,
            from: from.0,
            to: self.core.id.0,
            term,
            ..Message::default()
        };
        let metadata = message.mut_snapshot().mut_metadata();
        (metadata.index, metadata.term) = (state.index, state.term);
        metadata.set_conf_state(state.members.to_raft());
        let taken = self.core.raft.step(message).is_ok() && self.core.raft.snap().is_some();
        self.follow_raft_role(cx);
        if taken {
            let core = &mut self.core;
            core.raft.mut_store().restart_after_snapshot(state.index, state.term);
            // Raft's own call for this refuses until the install is synced, but a campaign in between would
            // look for unapplied entries that are gone.
            core.raft.raft.raft_log.applied = state.index;
            core.witness.drop_decided(&state);
            core.committed = state;
            core.counters.snapshots_installed += 1;
            self.checkpoints = Checkpoints::default();
        }
        self.flush(cx);
        taken
    }

    pub fn handle_snapshot_sent(&mut self, _: &mut Context, to: ReplicaId, ok: bool) {
        let status = if ok { SnapshotStatus::Finish } else { SnapshotStatus::Failure };
        self.core.raft.report_snapshot(to.0, status);
    }
}
