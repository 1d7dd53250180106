//! Notices that this leader cannot commit, because its disk has stalled or it lacks a quorum.
//!
//! Raft checks for a quorum too, but is content with answers to heartbeats, which a follower with a
//! stalled disk still sends. And it never doubts the leader's own disk.

use super::costs::reached_from;
use crate::health::{Condition, STALLED_AFTER_US};
use crate::ids::{Index, Now, Region, Regions, ReplicaId, majority};
use crate::replica::{Context, Core};

/// Whether this leader can commit, and since when it could not.
#[derive(Default)]
pub struct Ability {
    unable_since_us: Option<u64>,
    /// While some of the log is not on our disk: how much is, and since when.
    saving: Option<(Index, u64)>,
}

impl Ability {
    /// Judges afresh.
    pub fn tick(&mut self, core: &Core, cx: &Context) {
        let (persisted, now_us) = (core.raft.persisted_index(), cx.now.mono_us);
        let saving = self.saving.filter(|&(before, _)| before == persisted);
        self.saving =
            (persisted < core.raft.last_index()).then(|| saving.unwrap_or((persisted, now_us)));
        // The node usually knows first, but the thread that would tell us may itself be waiting for
        // the disk.
        let is_stalled = cx.surroundings.health.condition(core.id.node()) == Condition::Stalled
            || self.saving.is_some_and(|(_, since_us)| now_us >= since_us + 2 * STALLED_AFTER_US);
        self.unable_since_us =
            (is_stalled || is_stranded(core, cx)).then(|| self.unable_since_us.unwrap_or(now_us));
    }

    /// Whether all was well at the last tick.
    pub fn can_commit(&self) -> bool {
        self.unable_since_us.is_none()
    }

    /// Whether our trouble is so new that the others may have met the same, and their word of it
    /// may be on its way.
    pub fn awaits_news(&self, core: &Core, now: Now) -> bool {
        let timeout_us = core.settings.election_timeout_us / 2;
        self.unable_since_us.is_some_and(|since_us| now.mono_us < since_us + timeout_us)
    }

    /// Whether our trouble has lasted for an election timeout.
    pub fn has_long_been_unable(&self, core: &Core, now: Now) -> bool {
        let timeout_us = core.settings.election_timeout_us;
        self.unable_since_us.is_some_and(|since_us| now.mono_us >= since_us + timeout_us)
    }
}

/// Whether this voter lacks a quorum that another has. If none has one, it is no worse a leader
/// than any other.
pub fn is_stranded(core: &Core, cx: &Context) -> bool {
    !has_quorum(core, cx, core.id.region())
        && Regions::all(core.settings.regions).iter().any(|region| has_quorum(core, cx, region))
}

/// Whether the voter of `from` reaches a majority of voters that can work, and are not barred.
pub fn has_quorum(core: &Core, cx: &Context, from: Region) -> bool {
    let reached = reached_from(core, cx, from);
    let health = &cx.surroundings.health;
    // One that we no longer hear has probably been let in since.
    let is_mute = |node| core.mute_peers.contains(&node) && health.reaches(core.id.node(), node);
    let counts = |id: &&ReplicaId| {
        reached.contains(id.region())
            && health.can_work(id.node())
            && !is_mute(id.node())
            && !core.committed.fence.barred.contains(id)
    };
    core.committed.members.voters.iter().filter(counts).count() >= majority(core.settings.regions)
}
