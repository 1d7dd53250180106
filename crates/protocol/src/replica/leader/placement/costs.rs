//! Ranks the regions as places for the leader, and for each home's witnesses.
//!
//! A region's cost is the delay that leading from there would give the clients, in microseconds.
//! What must outweigh any distance, such as a slow node or a link that is down, is added as a
//! penalty.

use super::spreading::{self, Assignment};
use crate::geography::Geography;
use crate::health::{Condition, Load, LossWait, NodeHealth};
use crate::ids::{Region, Regions, ReplicaId, majority};
use crate::replica::{Context, Core};

/// Gains smaller than these may be noise in the measurements.
const LEADER_GAIN_US: f64 = 1_000.0;
const LEADER_GAIN_SHARE: f64 = 0.005;
const SLIGHT_GAIN_US: f64 = 20_000.0;
const NO_FURTHER_US: u64 = 5_000;
const WITNESS_GAIN_US: u64 = 2_000;
/// What loss adds to the slowest round trips of a link that repairs it, as measured at 1%.
const PARITY_WAIT_US: u64 = 15_000;
/// A leader's links carry the most. This outweighs what the ordered path gains between regions that
/// are both within every floor, but not a leader well beyond one.
const LOSSY_LINK_US: f64 = 30_000.0;

/// These are added to a region's cost as the leader's place, and are no measurements. Each
/// outweighs any distance and all those before it. The first is for leading out of
/// [assignment](spreading), and again outside `leader_regions`.
const UNASSIGNED: f64 = 1e9;
/// Its node is slow, overflows, or has yet to catch up. It is added again if it does not reach a
/// restarted voter, which only a leader that does can let back in.
const UNWELL: f64 = 4.0 * UNASSIGNED;
/// Leaving a slow node for it would not help: its own node has no room, or it is further than the
/// other is slow.
const NO_GAIN: f64 = 2.0 * UNWELL;
/// The operator wants its node to lead nothing.
const CORDONED: f64 = 4.0 * NO_GAIN;
/// For each region that reaches a majority, and yet could not write at all. One that reaches fewer
/// only counts as far away, since the one node that it does reach may be too slow to lead.
const UNREACHED: f64 = 2.0 * CORDONED;

/// What the node of a region's voter says of itself.
pub fn health_of<'a>(core: &Core, cx: &'a Context, region: Region) -> &'a NodeHealth {
    let voter = core.committed.members.voters.get(usize::from(region));
    voter.map_or(NodeHealth::WELL, |voter| cx.surroundings.health.of(voter.node()))
}

/// When this shard moves if a node's shards move one after another, from 0 to 1. Multiples of the
/// golden ratio leave evenly spaced fractions, whichever shards a node has.
pub fn turn(core: &Core) -> f64 {
    (f64::from(core.shard) * 0.618_034).fract()
}

/// Whether this shard is among those that our node has no room to lead.
pub fn is_in_overflow(core: &Core, cx: &Context) -> bool {
    100.0 * turn(core) < f64::from(health_of(core, cx, core.id.region()).overflow_percent)
}

/// The regions whose voter the voter of `from` can reach, its own among them.
pub fn reached_from(core: &Core, cx: &Context, from: Region) -> Regions {
    let (voters, health) = (&core.committed.members.voters, &cx.surroundings.health);
    let Some(own) = voters.get(usize::from(from)) else {
        return Regions::all(core.settings.regions);
    };
    let reached = voters.iter().filter(|voter| health.reaches(own.node(), voter.node()));
    reached.map(|voter| voter.region()).collect()
}

fn loss_wait(cx: &Context, a: &ReplicaId, b: &ReplicaId) -> Option<LossWait> {
    let wait = |from: &ReplicaId, to: &ReplicaId| {
        let links = &cx.surroundings.health.of(from.node()).lossy_links;
        links.iter().find(|link| link.0 == to.node()).map(|link| link.1)
    };
    wait(a, b).max(wait(b, a))
}

/// What its lossy links add to a region's cost as the leader's place, beside their waits.
pub fn loss_cost(core: &Core, cx: &Context, region: Region) -> f64 {
    let voters = &core.committed.members.voters;
    let Some(own) = voters.get(usize::from(region)) else { return 0.0 };
    voters.iter().filter_map(|other| loss_wait(cx, own, other)).count() as f64 * LOSSY_LINK_US
}

/// The distances between regions, with the wait on each lossy link between their voters.
pub fn distances(core: &Core, cx: &Context) -> Geography {
    let (voters, mut geography) =
        (&core.committed.members.voters, cx.surroundings.geography.clone());
    for (place, a) in voters.iter().enumerate() {
        for b in &voters[..place] {
            let by_us = match loss_wait(cx, a, b) {
                None => continue,
                Some(LossWait::Parity) => PARITY_WAIT_US,
                Some(LossWait::Resend) => geography.distance_us(a.region(), b.region()),
            };
            geography.lengthen(a.region(), b.region(), by_us);
        }
    }
    geography
}

/// The [`distances`], with the links that are down cut: between those of `up`, and from them to the
/// regions that have only gateways. Links to other regions are left alone: a dead voter says
/// nothing of the gateways beside it.
pub fn geography(core: &Core, cx: &Context, up: Regions) -> Geography {
    let mut geography = distances(core, cx);
    for a in up.iter() {
        up.without(reached_from(core, cx, a))
            .iter()
            .filter(|&b| a < b)
            .for_each(|b| geography.cut(a, b));
    }
    let (voters, health) = (&core.committed.members.voters, &cx.surroundings.health);
    let gateways = Vec::from_iter(health.gateways());
    let homes: Regions = gateways.iter().map(|it| it.1).collect();
    for voter in voters.iter().filter(|voter| up.contains(voter.region())) {
        let reached = gateways.iter().filter(|it| health.reaches(it.0, voter.node()));
        let unreached = homes.without(reached.map(|it| it.1).collect());
        unreached.iter().for_each(|home| geography.cut(home, voter.region()));
    }
    geography
}

/// The regions of `up` with their costs as the leader's place, best first.
pub fn rank(
    core: &Core,
    cx: &Context,
    up: Regions,
    share: impl Fn(Region) -> f64,
) -> Vec<(Region, f64)> {
    rank_given(core, cx, up, spreading::assignment(core, cx, up), share)
}

/// The order in which the regions of `up` should campaign for a dead leader's place.
///
/// Every client waits for the winner's recovery. The most central region is elected soonest, and is
/// a witness for most homes, so it has few records to fetch. It therefore goes first, even if the
/// shard is assigned elsewhere or its node is somewhat slow, and it must later hand off.
pub fn rank_candidates(core: &Core, cx: &Context, up: Regions) -> Vec<(Region, f64)> {
    rank_given(core, cx, up, None, |_| 1.0 / up.len() as f64)
}

/// Whether this follower would probably lead if the `leader` died or made way, or is the one that
/// should lead already.
pub fn may_lead_after(core: &Core, cx: &Context, leader: Region) -> bool {
    let here = core.id.region();
    let up = reached_from(core, cx, here).without(Regions::NONE.with(leader)).with(here);
    let is_first = |up| rank_candidates(core, cx, up).first().is_some_and(|it| it.0 == here);
    spreading::assignment(core, cx, up).is_some_and(|it| it.usual == here || it.now == here)
        || is_first(up)
        || is_first(up.with(leader))
}

fn rank_given(
    core: &Core,
    cx: &Context,
    up: Regions,
    assignment: Option<Assignment>,
    share: impl Fn(Region) -> f64,
) -> Vec<(Region, f64)> {
    let (pinned, quorum) = (core.settings.leader_regions, majority(core.settings.regions));
    let geography = geography(core, cx, up);
    let is_leader = core.known_leader() == Some(core.id);
    let own = health_of(core, cx, core.id.region());
    let is_slow_leader = is_leader && own.condition == Condition::Slow;
    let is_overflowing = is_leader && is_in_overflow(core, cx);
    let no_help = match (is_overflowing, is_slow_leader) {
        (true, _) => without_room(core, cx, up),
        (false, true) => too_far_to_help(core, cx, &geography, up),
        (false, false) => Regions::NONE,
    };
    // Leaders must spread evenly over the free regions even if an overload strains them all.
    let must_share = own.is_overworked() && spreading::is_free_here(core, cx, up);
    let owed: Regions =
        up.iter().filter(|&region| reached_from(core, cx, region).len() >= quorum).collect();
    let is_calling = |it: &Region| cx.now.mono_us < core.calls_until_us[usize::from(*it)];
    let callers: Regions = owed.iter().filter(|it| is_leader && is_calling(it)).collect();
    let cost = |region| {
        let is_incumbent = is_leader && region == core.id.region();
        let health = health_of(core, cx, region);
        let is_unwell = health.condition == Condition::Slow && (is_leader || health.is_swamped())
            || health.condition == Condition::CatchingUp && !is_incumbent
            || is_overflowing && is_incumbent;
        // The shards of a node that is dead or leaving must go somewhere, room or not. A slow
        // node's need not, even if they were a dead one's. Nor need a shard return to a node that
        // it would overwhelm.
        let is_extra = !is_incumbent
            && up.contains(core.id.region())
            && assignment.is_some_and(|assignment| match assignment.usual == region {
                true => health.is_strained && !must_share || health.is_on_trial(),
                false => is_slow_leader || up.contains(assignment.usual),
            });
        // A lull may be all that leaves it room, and a starved machine has less than it seems to.
        let is_crowded = (health.load == Load::Busy && health.is_strained
            || health.delays_requests())
            && assignment.is_some_and(|it| it.usual != region);
        let faults = [
            (assignment.is_some_and(|assignment| assignment.now != region), UNASSIGNED),
            (!pinned.is_empty() && !pinned.contains(region), UNASSIGNED),
            (is_unwell, UNWELL),
            (!callers.is_empty() && !reached_from(core, cx, region).covers(callers), UNWELL),
            (is_extra && (health.load == Load::Full || is_crowded), NO_GAIN),
            (no_help.contains(region), NO_GAIN),
            (health.is_cordoned, CORDONED),
        ];
        faults.iter().filter(|(applies, _)| *applies).map(|(_, cost)| cost).sum::<f64>()
            + owed.without(reached_from(core, cx, region)).len() as f64 * UNREACHED
            + loss_cost(core, cx, region)
            + geography.leader_cost(region, is_incumbent, up, quorum, &share)
    };
    let mut ranking: Vec<_> = up.iter().map(|region| (region, cost(region))).collect();
    ranking.sort_by(|a, b| a.1.total_cmp(&b.1));
    ranking
}

/// The other regions of `up` whose nodes could not take one more shard.
fn without_room(core: &Core, cx: &Context, up: Regions) -> Regions {
    let lacks_room = |&region: &Region| {
        let health = health_of(core, cx, region);
        health.load == Load::Full || health.condition >= Condition::CatchingUp
    };
    up.without(Regions::NONE.with(core.id.region())).iter().filter(lacks_room).collect()
}

/// The regions that a slow leader should not hand off to. Its shards go no further than they would
/// if all slow nodes died, and only where distance and slowness cost clients less than its own do.
/// But the operator has accepted the distance of `leader_regions`.
fn too_far_to_help(core: &Core, cx: &Context, geography: &Geography, up: Regions) -> Regions {
    let (here, quorum) = (core.id.region(), majority(core.settings.regions));
    let others = up.without(Regions::NONE.with(here));
    let beyond_us = |region, up| geography.beyond_floors_us(region, up, quorum);
    let sound = others.iter().filter(|&it| health_of(core, cx, it).condition != Condition::Slow);
    let least_us = sound.map(|region| beyond_us(region, others)).min().unwrap_or(0);
    let slow_by_us = |region| health_of(core, cx, region).slow_by_us;
    let delay_us = |region| beyond_us(region, up) + slow_by_us(region);
    let is_too_far = |&region: &Region| {
        if core.settings.leader_regions.contains(region) {
            return slow_by_us(region) > slow_by_us(here);
        }
        beyond_us(region, others) > least_us + NO_FURTHER_US || delay_us(region) > delay_us(here)
    };
    others.iter().filter(is_too_far).collect()
}

/// The best region of `ranking`, if it beats `current` by enough to be worth a handoff, and
/// whether the gain is slight: no more than the ordered path alone would explain.
pub fn better_leader(ranking: &[(Region, f64)], current: Region) -> Option<(Region, bool)> {
    let &(best, best_cost) = ranking.first()?;
    let Some(&(_, cost)) = ranking.iter().find(|&&(region, _)| region == current) else {
        return Some((best, false));
    };
    (cost - best_cost > LEADER_GAIN_US.max(best_cost % UNASSIGNED * LEADER_GAIN_SHARE))
        .then_some((best, cost - best_cost < SLIGHT_GAIN_US))
}

/// New witnesses for `home`, if one of the `current` is not `up`, or others would clearly answer
/// sooner.
pub fn better_witnesses(
    core: &Core,
    cx: &Context,
    geography: &Geography,
    home: Region,
    current: Regions,
    (up, ready): (Regions, Regions),
) -> Option<Regions> {
    let quorum = majority(core.settings.regions);
    let answer_us = |region| {
        geography.distance_us(home, region) + health_of(core, cx, region).witness_delay_us()
    };
    let last_answer_us = |regions: Regions| regions.iter().map(answer_us).max().unwrap_or(0);
    let mut candidates: Vec<Region> = up.iter().collect();
    // A voter that is behind may have no room for records, but it is better than one that `home`
    // cannot reach.
    let is_behind = |region| !ready.union(current).contains(region);
    candidates.sort_by_key(|&region| {
        (!geography.reaches(home, region), is_behind(region), answer_us(region))
    });
    let best: Regions = candidates.into_iter().take(quorum).collect();
    let is_quicker = last_answer_us(best) + WITNESS_GAIN_US < last_answer_us(current);
    // However slow a witness is, it is better than one that `home` cannot reach.
    let is_reached = |regions: Regions| regions.iter().all(|it| geography.reaches(home, it));
    let is_better = is_quicker || is_reached(best) && !is_reached(current);
    (best.len() == quorum && (!up.covers(current) || is_better)).then_some(best)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distance_still_counts_while_the_pinned_region_is_down() {
        let ranking = [(1, 2.0 * UNASSIGNED + 200_000.0), (4, 2.0 * UNASSIGNED + 400_000.0)];
        assert_eq!(better_leader(&ranking, 4), Some((1, false)));
    }
}
