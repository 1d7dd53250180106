//! Names the reason for a handoff, for the log.

use super::{costs, spreading};
use crate::health::Condition;
use crate::ids::{Region, Regions};
use crate::replica::{Context, Core};

/// Why this leader hands off to the voter of `to`. `docs/monitoring.md` lists the words.
pub fn cause(core: &Core, cx: &Context, to: Region) -> &'static str {
    let (here, all) = (core.id.region(), Regions::all(core.settings.regions));
    let [own, theirs] = [here, to].map(|region| costs::health_of(core, cx, region));
    let reaches_all = costs::reached_from(core, cx, here) == all;
    match spreading::assignment(core, cx, all) {
        _ if own.condition == Condition::Leaving => "stopping",
        _ if own.condition == Condition::Stalled => "stalled",
        _ if !cx.surroundings.owners.contains(&core.id.node()) => "replaced",
        _ if own.is_cordoned => "cordoned",
        _ if own.condition == Condition::Slow => "slow",
        _ if costs::is_in_overflow(core, cx) => "overflow",
        _ if !reaches_all => "unreached",
        _ if costs::loss_cost(core, cx, here) > 0.0 => "loss",
        None => "distance",
        Some(assignment) if assignment.usual != to => "stand-in",
        _ if theirs.is_on_trial() || theirs.condition > own.condition => "return",
        _ if spreading::is_busy(core, cx, all) => "spread",
        _ => "gather",
    }
}
