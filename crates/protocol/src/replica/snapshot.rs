//! Catching up from a copy of the leader's cells. The hosts move the cells; this decides whether
//! they count.

use bytes::Bytes;

use super::applying::Applier;
use super::{Context, Replica};
use crate::codec;
use crate::ids::{ReplicaId, Term};
use crate::state::State;
use crate::tokens::{SavedTokens, Tokens};

impl Replica {
    /// Offers a staged copy whose state cell is `state`. True if it is to replace the cells.
    pub fn handle_snapshot(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        term: Term,
        state: Bytes,
        tokens: SavedTokens,
    ) -> bool {
        let Ok(state) = codec::decode::<State>(&state) else { return false };
        if self.core.standing.is_mute() {
            return false;
        }
        // What earlier steps committed belongs to the old cells, so its tasks must come before the
        // one that replaces them.
        self.flush(cx);

        let taken = self.core.raft.install_snapshot(from, term, &state);
        self.follow_raft_role(cx);
        if taken {
            let core = &mut self.core;
            // We shall never see the entries that would have freed these records.
            core.witness.drop_decided(&state);
            core.tokens = Tokens::new(tokens, &state.tokens);
            core.committed = state;
            core.counters.snapshots_installed += 1;
            self.applier = Applier::default();
        }
        self.flush(cx);
        taken
    }

    /// A [`Task::SendSnapshot`](super::Task::SendSnapshot) has its turn. The copy must have every
    /// apply batch that was reported as stored before this call.
    pub fn handle_snapshot_begun(&mut self, cx: &mut Context, to: ReplicaId) {
        if self.leader.is_some() {
            self.retention.rebuilds.begin(&mut self.core, cx, to);
        }
    }

    /// It has ended, and succeeded if `ok`.
    pub fn handle_snapshot_sent(&mut self, _: &mut Context, to: ReplicaId, ok: bool) {
        if !ok {
            self.retention.rebuilds.note_failure(&self.core, to);
        }
        self.core.raft.report_snapshot(to, ok);
    }
}
