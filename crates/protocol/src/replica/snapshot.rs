//! Catching up from a copy of another replica's cells. The hosts move the cells; this decides where
//! from, and whether they count.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use serde::{Deserialize, Serialize};

use super::applying::Applier;
use super::{Context, Replica, Surroundings};
use crate::codec;
use crate::health::Load;
use crate::ids::{Index, ReplicaId, Term};
use crate::sabotage::{Break, broken};
use crate::state::State;
use crate::tokens::{SavedTokens, Tokens};

/// What a leader says of the snapshot that a member needs.
///
/// In Raft only the leader sends snapshots (thesis, 5.1). But a store holds only committed entries,
/// so every replica's cells at one index are the same. A copy whose index this leader knows to be
/// committed is therefore one that it could have sent itself, whoever did.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grant {
    /// The log after this entry is kept, so an older copy may be of no use.
    pub least_index: Index,
    /// No copy beyond this entry may be installed in this leader's name.
    pub committed: Index,
    /// The replicas to copy from, best first.
    pub sources: Vec<ReplicaId>,
}

impl Replica {
    /// Offers a staged copy whose state cell is `state`, under a [`Grant`] of the leader `from`.
    /// True if it is to replace the cells, and only then are the `tokens` taken.
    pub fn handle_snapshot(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        term: Term,
        state: &[u8],
        tokens: &mut SavedTokens,
    ) -> bool {
        let Ok(state) = codec::decode::<State>(state) else { return false };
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
            core.tokens = Tokens::new(std::mem::take(tokens), &state.tokens);
            core.committed = state;
            if !broken(Break::CacheOutlivesSnapshot) {
                core.standby = Default::default();
            }
            core.counters.snapshots_installed += 1;
            self.applier = Applier::default();
        }
        self.flush(cx);
        taken
    }

    /// The copy for a [`Task::SendSnapshot`](super::Task::SendSnapshot) is now as of `index`, or
    /// without one is about to begin. `None` if we no longer lead, or the member is to get none.
    pub fn handle_snapshot_progress(
        &mut self,
        cx: &mut Context,
        to: ReplicaId,
        index: Option<Index>,
    ) -> Option<Grant> {
        if self.bars(to) {
            return None;
        }
        let (core, followers) = (&mut self.core, self.leader.as_ref()?.followers());
        let after = self.retention.rebuilds.note_progress(core, cx, to, index)?;
        let Surroundings { geography, health, .. } = cx.surroundings;
        let is_fit = |&id: &ReplicaId| {
            id.node() != to.node()
                && followers.is_nearly_caught_up(core, id)
                && health.can_work(id.node())
                && health.reaches(id.node(), to.node())
        };
        let mut sources: Vec<_> =
            core.committed.members.all().filter(|id| *id == core.id || is_fit(id)).collect();
        // Reading and compressing a store takes more than the cores that a full node has left. The
        // nearest replicas of a node's shards are on one or two nodes, so a large cluster that is
        // busy deals the copies over all regions.
        let is_busy = health.nodes() >= 2 * core.settings.regions
            && sources.iter().any(|id| health.of(id.node()).load > Load::Light);
        let turn = |id: ReplicaId| FixedState::default().hash_one((core.shard, id.region()));
        sources.sort_by_key(|&id| {
            (
                id.region() != to.region(),
                health.of(id.node()).load == Load::Full,
                is_busy.then(|| turn(id)),
                geography.distance_us(id.region(), to.region()),
                id != core.id,
                id,
            )
        });
        sources.dedup();
        let least_index = after.max(core.raft.log().compacted());
        Some(Grant { least_index, committed: core.raft.commit_index(), sources })
    }

    /// It has ended, and succeeded if `ok`.
    pub fn handle_snapshot_sent(&mut self, cx: &mut Context, to: ReplicaId, ok: bool) {
        if !ok {
            self.retention.rebuilds.note_failure(&self.core, to, cx.now);
        }
        self.core.raft.report_snapshot(to, ok);
    }
}
