//! Which region is assigned to lead a shard, when several regions share the leading.
//!
//! At light load they do not: the best region leads everything, which makes trades and conflicting
//! writes quickest. But a leader works about twice as hard as a follower. So once a node that might
//! lead is busy, shards are dealt over all the [free](crate::geography::Geography::free_regions)
//! regions. `leader_regions` does the same for regions of the operator's choice, at any load. Where
//! many commands span shards, a node must be full before leaders spread, since those commands pay
//! for the distance between leaders.

use super::costs::{health_of, reached_from};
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
    let strict = sharing(core, cx, STRICT).regions();
    let sharing = incumbent
        .and_then(|here| sharing(core, cx, LENIENT).that_keeps(core.shard, here, strict))
        .unwrap_or(strict);
    let usual = leading_region(core.shard, sharing)?;

    let condition = |region| health_of(core, cx, region).condition;
    let is_able = |&region: &Region| {
        condition(region) < Condition::CatchingUp && reached_from(core, cx, region).covers(up)
    };
    let able: Regions = up.iter().filter(is_able).collect();
    let now = match incumbent {
        _ if able.contains(usual) => usual,
        // Leaders that are gathered should stay so, and the nearest stand-in is also the quickest
        // to be elected.
        _ if sharing.len() == 1 && !must_spread(core, cx, sharing.union(up)) => return None,
        // It is catching up or finding its links, and will soon want the shard back. A move before
        // that is wasted.
        Some(here)
            if up.contains(usual)
                && here != usual
                && [here, usual].map(condition).iter().all(|&it| it != Condition::Slow) =>
        {
            here
        }
        _ => {
            // Without the usual voter the floors are higher, so more regions are free. Those lead
            // nothing yet, and taking the orphans leaves them no busier than the other leaders are
            // already.
            let able_and_free: Regions =
                free(core, cx, up, STRICT).iter().filter(|&it| able.contains(it)).collect();
            // One shard in each run of as many as there are regions is an orphan, so this numbers
            // the orphans.
            let orphan = core.shard / sharing.len() as ShardId;
            let stand_in = leading_region(orphan, able_and_free.without(sharing));
            stand_in.or(leading_region(orphan, able_and_free)).unwrap_or(usual)
        }
    };
    Some(Assignment { usual, now })
}

/// Who leads while all is well.
#[derive(Clone, Copy)]
enum Sharing {
    /// Shards are dealt over these regions.
    Spread(Regions),
    /// These are about equally good, and the first of them leads every shard.
    Gathered(Regions),
}

impl Sharing {
    fn regions(self) -> Regions {
        match self {
            Sharing::Spread(regions) => regions,
            Sharing::Gathered(ties) => ties.iter().take(1).collect(),
        }
    }

    /// A set of regions by which the shard is dealt to `here`, if another node could have arrived
    /// at it. We are the lenient count, and that node may have counted any of our regions that are
    /// not in `strict`.
    fn that_keeps(self, shard: ShardId, here: Region, strict: Regions) -> Option<Regions> {
        match self {
            Sharing::Spread(lenient) => {
                let edge = lenient.without(strict);
                let left_out = (0..=edge.0).map(Regions).filter(|&some| edge.covers(some));
                let mut counts = left_out.map(|some| lenient.without(some));
                counts.find(|&sharing| leading_region(shard, sharing) == Some(here))
            }
            Sharing::Gathered(ties) => (ties.contains(here)
                && strict.iter().all(|first| first >= here))
            .then(|| Regions::NONE.with(here)),
        }
    }
}

fn sharing(core: &Core, cx: &Context, tolerance: Tolerance) -> Sharing {
    let all = Regions::all(core.settings.regions);
    let free = free(core, cx, all, tolerance);
    if !core.settings.leader_regions.is_empty() || must_spread(core, cx, free) {
        return Sharing::Spread(free);
    }
    // Free regions may be so nearly as good as each other that distance would never bring the
    // leaders back together.
    let cost = |region| {
        cx.surroundings.geography.leader_cost(region, false, all, majority(all.len()), |_| 0.0)
            as u64
    };
    let least = free.iter().map(cost).min().filter(|_| free.len() > 1);
    let ties = |&region: &Region| {
        least.is_some_and(|least| cost(region) <= least + tolerance.tie * noise_us(least))
    };
    Sharing::Gathered(free.iter().filter(ties).collect())
}

/// Where a leader would cost no region anything, with the voters of `up`, or else where the
/// operator wants it.
fn free(core: &Core, cx: &Context, up: Regions, tolerance: Tolerance) -> Regions {
    let (pinned, all) = (core.settings.leader_regions, Regions::all(core.settings.regions));
    match pinned.is_empty() {
        true => cx.surroundings.geography.free_regions(
            all,
            up,
            majority(all.len()),
            tolerance.beyond_floor,
        ),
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
    use super::*;

    #[test]
    fn a_leader_keeps_a_shard_that_it_was_dealt_by_a_node_which_counted_one_region_more() {
        let [ours, theirs, lenient] = [&[0, 6][..], &[0, 5, 6], &[0, 2, 5, 6]]
            .map(|regions| regions.iter().copied().collect());
        for shard in 0..32 {
            let here = leading_region(shard, theirs).unwrap();
            assert!(Sharing::Spread(lenient).that_keeps(shard, here, ours).is_some());
            assert_eq!(Sharing::Spread(lenient).that_keeps(shard, 3, ours), None);
        }
    }

    #[test]
    fn gathered_leaders_stay_unless_an_earlier_region_surely_ties() {
        let (ties, only) =
            (Sharing::Gathered(Regions::all(3)), |region| Regions::NONE.with(region));
        assert_eq!(ties.that_keeps(0, 1, only(2)), Some(only(1)));
        assert_eq!(ties.that_keeps(0, 2, only(1)), None);
        assert_eq!(ties.that_keeps(0, 3, only(4)), None);
    }
}
