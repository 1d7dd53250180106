//! Spares a leader that is in its place from ranking the regions again at every tick.
//!
//! Ranking is most of a tick's work, and a node may lead hundreds of shards. Its result changes
//! only with what is kept here, and slowly with the traffic.

use std::sync::Arc;

use crate::geography::Geography;
use crate::health::Health;
use crate::ids::{Regions, ReplicaId};
use crate::replica::{Context, Core};

/// What a leader went by when it last found the lead and all witnesses where they belong.
pub struct Settled {
    /// The traffic may have shifted by then.
    until_us: u64,
    voters: Vec<ReplicaId>,
    leader_regions: Regions,
    health: Arc<Health>,
    geography: Geography,
}

impl Settled {
    pub fn new(core: &Core, cx: &Context) -> Settled {
        Settled {
            until_us: cx.now.mono_us + core.settings.placement_delay_us,
            voters: core.committed.members.voters.clone(),
            leader_regions: core.settings.leader_regions,
            health: cx.surroundings.health.clone(),
            geography: cx.surroundings.geography.clone(),
        }
    }

    pub fn still_holds(&self, core: &Core, cx: &Context) -> bool {
        cx.now.mono_us < self.until_us
            && self.voters == core.committed.members.voters
            && self.leader_regions == core.settings.leader_regions
            && self.health == cx.surroundings.health
            && self.geography == cx.surroundings.geography
    }
}
