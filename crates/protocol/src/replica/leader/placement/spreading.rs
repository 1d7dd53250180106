//! Which region is assigned to lead a shard, when several regions share the leading.
//!
//! At light load they do not: the best region leads everything, which makes trades and conflicting
//! writes quickest. But a leader works about twice as hard as a follower. So once a node that might
//! lead is busy, shards are dealt over all the [free](crate::geography::Geography::free_regions)
//! regions. `leader_regions` does the same for regions of the operator's choice, at any load. Where
//! many commands span shards, a node must be full before leaders spread, since those commands pay
//! for the distance between leaders.

use super::costs::{distances, health_of, loss_cost, reached_from};
use crate::assignment::leading_region;
use crate::geography::noise_us;
use crate::health::{Condition, Load};
use crate::ids::{Region, Regions, ShardId, majority};
use crate::replica::{Context, Core};

/// In multiples of the noise in a round trip.
#[derive(Clone, Copy)]
struct Tolerance {
    /// How far beyond a floor a region may lie and still be free.
    beyond_floor: u64,
    /// How much worse than the best a region may be and still tie with it.
    tie: u64,
}

const STRICT: Tolerance = Tolerance { beyond_floor: 4, tie: 1 };
/// Nodes' figures differ by noise, so a region on the edge may be in for one and out for another.
/// They would deal differently, and pass the shard back and forth, if the incumbent did not get the
/// benefit of the doubt.
const LENIENT: Tolerance = Tolerance { beyond_floor: 8, tie: 5 };

/// The region that a shard is assigned to.
#[derive(Clone, Copy)]
pub struct Assignment {
    /// The region that leads the shard while all is well.
    pub usual: Region,
    /// That one, or its stand-in.
    pub now: Region,
}

/// None if distance alone should decide. `up` are the regions whose voters work.
pub fn assignment(core: &Core, cx: &Context, up: Regions) -> Option<Assignment> {
    let incumbent = (core.known_leader() == Some(core.id)).then_some(core.id.region());
    let strict = sharing(core, cx);
    let sharing =
        incumbent.and_then(|here| sharing_that_keeps(core, cx, here, strict)).unwrap_or(strict);
    let usual = leading_region(core.shard, sharing)?;

    let condition = |region| health_of(core, cx, region).condition;
    // Busy machines all lose some packets, and the one that loses the fewest must not get every
    // shard. So only the worse half is avoided.
    let loss_costs = sharing.iter().filter(|&it| up.contains(it)).map(|it| loss_cost(core, cx, it));
    let mut loss_costs = Vec::from_iter(loss_costs);
    loss_costs.sort_by(f64::total_cmp);
    let usual_loss_cost = loss_costs.get(loss_costs.len().saturating_sub(1) / 2);
    let is_able = |&region: &Region| {
        condition(region) < Condition::CatchingUp
            && !health_of(core, cx, region).is_cordoned
            && reached_from(core, cx, region).covers(up)
            && usual_loss_cost.is_none_or(|&usual| loss_cost(core, cx, region) <= usual)
    };
    let able: Regions = up.iter().filter(is_able).collect();
    if able.contains(usual) {
        return Some(Assignment { usual, now: usual });
    }
    // Without the usual voter the floors are higher, so more regions are free. Those lead nothing
    // yet, and taking the orphans leaves them no busier than the other leaders are already.
    let able_and_free: Regions =
        free(core, cx, up, STRICT).iter().filter(|&it| able.contains(it)).collect();
    let has_room = |&region: &Region| health_of(core, cx, region).load < Load::Full;
    let with_room: Regions = able_and_free.iter().filter(has_room).collect();
    let may_stay = |here| {
        let own = health_of(core, cx, here);
        own.condition != Condition::Slow
            && (condition(usual) != Condition::Slow || able_and_free.contains(here))
            && (!own.is_overworked() || with_room.is_empty())
    };
    let now = match incumbent {
        // Leaders that are gathered should stay so, and the nearest stand-in is also the quickest
        // to be elected.
        _ if sharing.len() == 1 && !must_spread(core, cx, sharing.union(up)) => return None,
        // The usual voter will want the shard back. A move before that is wasted, while this one
        // copes.
        Some(here)
            if up.contains(usual)
                && [here, usual].iter().all(|&it| !health_of(core, cx, it).is_cordoned)
                && here != usual
                && may_stay(here) =>
        {
            here
        }
        _ => {
            // A dead voter's shards must go somewhere, room or not.
            let is_choosy = up.contains(usual) && !with_room.is_empty();
            let takers = if is_choosy { with_room } else { able_and_free };
            // One shard in each run of as many as there are regions is an orphan, so this numbers
            // the orphans.
            let orphan = core.shard / sharing.len() as ShardId;
            let stand_in = leading_region(orphan, takers.without(sharing));
            stand_in.or(leading_region(orphan, takers)).unwrap_or(usual)
        }
    };
    Some(Assignment { usual, now })
}

/// The regions over which shards are dealt while all is well.
fn sharing(core: &Core, cx: &Context) -> Regions {
    let free = free(core, cx, Regions::all(core.settings.regions), STRICT);
    if is_spread(core, cx, free) {
        return free;
    }
    // Free regions may be so nearly as good as each other that distance would never bring the
    // leaders back together. So the first of the best leads every shard.
    ties(core, cx, free, STRICT).iter().take(1).filter(|_| free.len() > 1).collect()
}

/// A [`sharing`] by which the shard is dealt to `here`, if another node could have arrived at it.
/// Our own is `strict`.
fn sharing_that_keeps(core: &Core, cx: &Context, here: Region, strict: Regions) -> Option<Regions> {
    let all = Regions::all(core.settings.regions);
    let lenient = free(core, cx, all, LENIENT);
    if is_spread(core, cx, lenient) {
        return dealing_to(here, core.shard, lenient, strict);
    }
    // The node that sent us the shard may have counted us as free, though we are on the edge. So we
    // compare ourselves with those that surely are, and leave only for one that surely wins.
    let rivals = free(core, cx, all, STRICT).with(here);
    let may_be_first = ties(core, cx, rivals, LENIENT).contains(here)
        && ties(core, cx, rivals, STRICT).iter().all(|tie| tie >= here);
    (lenient.len() > 1 && lenient.contains(here) && may_be_first).then(|| Regions::NONE.with(here))
}

/// Another node may have counted any of the `lenient` regions that are not in `strict`.
fn dealing_to(here: Region, shard: ShardId, lenient: Regions, strict: Regions) -> Option<Regions> {
    let edge = lenient.without(strict);
    let left_out = (0..=edge.0).map(Regions).filter(|&some| edge.covers(some));
    let mut counts = left_out.map(|some| lenient.without(some));
    counts.find(|&sharing| leading_region(shard, sharing) == Some(here))
}

fn is_spread(core: &Core, cx: &Context, free: Regions) -> bool {
    !core.settings.leader_regions.is_empty() || must_spread(core, cx, free)
}

/// Those of `regions` that are about as good a place for the leader as the best of them.
fn ties(core: &Core, cx: &Context, regions: Regions, tolerance: Tolerance) -> Regions {
    let all = Regions::all(core.settings.regions);
    let distances = distances(core, cx);
    let cost = |region| {
        let distance = distances.leader_cost(region, false, all, majority(all.len()), |_| 0.0);
        (distance + loss_cost(core, cx, region)) as u64
    };
    let least = regions.iter().map(cost).min().unwrap_or(0);
    regions.iter().filter(|&it| cost(it) <= least + tolerance.tie * noise_us(least)).collect()
}

/// Where a leader would cost no region anything, with the voters of `up`, or else where the
/// operator wants it.
fn free(core: &Core, cx: &Context, up: Regions, tolerance: Tolerance) -> Regions {
    let (pinned, all) = (core.settings.leader_regions, Regions::all(core.settings.regions));
    match pinned.is_empty() {
        true => {
            distances(core, cx).free_regions(all, up, majority(all.len()), tolerance.beyond_floor)
        }
        false => pinned,
    }
}

/// Whether our own region is [`free`].
pub fn is_free_here(core: &Core, cx: &Context, up: Regions) -> bool {
    free(core, cx, up, LENIENT).contains(core.id.region())
}

/// Whether the voter of any of `regions` is busy. One that has died is as busy as it last said.
pub fn is_busy(core: &Core, cx: &Context, regions: Regions) -> bool {
    regions.iter().any(|region| health_of(core, cx, region).load > Load::Light)
}

/// Whether the voter of any of `regions` is busy, and would rather share the leading than keep
/// trades quick.
fn must_spread(core: &Core, cx: &Context, regions: Regions) -> bool {
    let mut healths = regions.iter().map(|region| health_of(core, cx, region));
    healths.any(|health| health.load > Load::Light && !health.wants_leaders_together)
}

#[cfg(test)]
mod tests {
    use std::hash::BuildHasher;
    use std::sync::Arc;

    use foldhash::quality::FixedState;

    use super::*;
    use crate::geography::Geography;
    use crate::health::{Health, LossWait, NodeHealth};
    use crate::replica::leader::testing::{Host, voter};

    #[test]
    fn a_leader_keeps_a_shard_that_it_was_dealt_by_a_node_which_counted_one_region_more() {
        let [ours, theirs, lenient] = [&[0, 6][..], &[0, 5, 6], &[0, 2, 5, 6]]
            .map(|regions| regions.iter().copied().collect());
        for shard in 0..32 {
            let here = leading_region(shard, theirs).unwrap();
            assert!(dealing_to(here, shard, lenient, ours).is_some());
            assert_eq!(dealing_to(3, shard, lenient, ours), None);
        }
    }

    #[test]
    fn a_busy_region_with_more_lossy_links_than_another_free_one_is_dealt_no_shard() {
        let (mut host, all) = (Host::new(), Regions::all(5));
        for (a, b) in (0..5).flat_map(|a| (0..a).map(move |b| (a, b))) {
            host.surroundings.geography.set_rtt_us(a, b, if b < 2 { 50_000 } else { 200_000 });
        }
        let busy = NodeHealth { load: Load::Busy, ..NodeHealth::default() };
        let health = all.iter().map(|region| (voter(region).node(), busy.clone()));
        host.surroundings.health = Arc::new(health.collect());
        let mut dealt_after_loss = |from, to| {
            let health = Arc::make_mut(&mut host.surroundings.health);
            health.note_lossy_link(voter(from).node(), voter(to).node(), LossWait::Parity);
            host.step(|core, cx| assignment(core, cx, all).map(|it| (it.usual, it.now)))
        };
        assert_eq!(dealt_after_loss(3, 4), Some((0, 0)));
        assert_eq!(dealt_after_loss(0, 2), Some((0, 1)));
    }

    #[test]
    fn the_region_that_loses_the_fewest_packets_is_not_dealt_every_shard() {
        let (mut host, all) = (Host::new(), Regions::all(5));
        let mut health = Health::default();
        for (from, to) in [(0, 1), (1, 2), (1, 3), (2, 3), (3, 4), (2, 4)] {
            health.note_lossy_link(voter(from).node(), voter(to).node(), LossWait::Resend);
        }
        host.surroundings.health = Arc::new(health);
        let dealt = (0..10).map(|shard| {
            host.step(|core, cx| {
                (core.shard, core.settings.leader_regions) = (shard, all);
                assignment(core, cx, all).unwrap().now
            })
        });
        assert_eq!(Regions::from_iter(dealt), all);
    }

    /// Where the leader in `here` sends the shard, if its figures are `geography`.
    fn next_leader(host: &mut Host, here: Region, geography: &Geography) -> Region {
        host.surroundings.geography = geography.clone();
        host.step(|core, cx| {
            let strict = sharing(core, cx);
            let sharing = sharing_that_keeps(core, cx, here, strict).unwrap_or(strict);
            leading_region(0, sharing).unwrap_or(here)
        })
    }

    #[test]
    fn gathered_leaders_stay_unless_an_earlier_region_surely_ties() {
        // All round trips are equal, but for those of one region.
        let next = |here, slow: Region, extra_us| {
            let mut geography = Geography::default();
            for (a, b) in (0..5).flat_map(|a| (0..a).map(move |b| (a, b))) {
                let is_slow = a == slow || b == slow;
                geography.set_rtt_us(a, b, 10_000 + if is_slow { extra_us } else { 0 });
            }
            next_leader(&mut Host::new(), here, &geography)
        };
        assert_eq!(next(0, 0, 600), 0, "it may tie, and none is earlier");
        assert_eq!(next(1, 0, 600), 1, "the earlier region only may tie");
        assert_eq!(next(2, 0, 600), 1, "an earlier region surely ties");
        assert_eq!(next(0, 0, 50_000), 1, "it surely does not tie");
    }

    #[test]
    fn gathered_leaders_come_to_rest_though_nodes_figures_differ_by_noise() {
        let (mut host, mut draws, mut moves) = (Host::new(), 0u64.., 0);
        let mut draw = |below| FixedState::default().hash_one(draws.next()) % below;
        for case in 0..100_000 {
            let mut figures = vec![Geography::default(); 5];
            for (a, b) in (0..5).flat_map(|a| (0..a).map(move |b| (a, b))) {
                let rtt_us = 1000 * (1 + draw(12));
                for own in &mut figures {
                    own.set_rtt_us(a, b, (rtt_us + draw(noise_us(rtt_us))) as u32);
                }
            }
            let mut here = draw(5) as Region;
            for handoffs in 0.. {
                let next = next_leader(&mut host, here, &figures[usize::from(here)]);
                if std::mem::replace(&mut here, next) == next {
                    break;
                }
                moves += 1;
                assert!(handoffs < 5, "case {case}: the shard goes round among {figures:?}");
            }
        }
        assert!(moves > 1000);
    }
}
