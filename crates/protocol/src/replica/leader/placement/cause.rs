//! Names the reason for a handoff, for the log.

use super::{costs, spreading};
use crate::health::Condition;
use crate::ids::{Region, Regions};
use crate::replica::{Context, Core};

/// Why this leader hands off to the voter of `to`. `docs/monitoring.md` lists the words.
pub fn cause(core: &Core, cx: &Context, to: Region) -> &'static str {
    let (here, all) = (core.id.region(), Regions::all(core.settings.regions));
    let own = costs::health_of(core, cx, here);
    match spreading::assignment(core, cx, all) {
        _ if own.condition == Condition::Leaving => "stopping",
        _ if own.condition == Condition::Stalled => "stalled",
        _ if !cx.surroundings.owners.contains(&core.id.node()) => "replaced",
        _ if own.is_cordoned => "cordoned",
        _ if own.condition == Condition::Slow => "slow",
        _ if own.is_overflowing => "overflow",
        None => "distance",
        Some(assignment) if assignment.usual == here => "links",
        Some(assignment) if assignment.usual != to => "stand-in",
        _ if costs::health_of(core, cx, to).condition == Condition::Recovering => "return",
        _ if spreading::is_busy(core, cx, all) => "spread",
        _ => "gather",
    }
}
