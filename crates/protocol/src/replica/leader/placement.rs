//! Where the leader and each home's witnesses should be. Wrong choices cost time, never safety.

use crate::dealing;
use crate::ids::{MAX_REGIONS, Region, Regions, majority};
use crate::replica::{Context, Core};

/// Gains smaller than these may be noise in the measurements.
const LEADER_GAIN_US: f64 = 1_000.0;
const LEADER_GAIN_SHARE: f64 = 0.005;
const SLIGHT_GAIN_US: f64 = 20_000.0;
const WITNESS_GAIN_US: u64 = 2_000;
/// Added for going against `leader_regions`. It outweighs any distance, and is no measurement.
const PINNED: f64 = 1e9;

/// Recent writes by region, fading over some ten seconds.
#[derive(Default)]
pub struct Traffic([f64; MAX_REGIONS]);

impl Traffic {
    pub fn note(&mut self, region: Region) {
        self.0[usize::from(region)] += 1.0;
    }

    pub fn tick(&mut self) {
        self.0.iter_mut().for_each(|writes| *writes *= 0.995);
    }

    /// A quiet region that is up keeps some weight: its players may wake at any moment. A trickle of
    /// writes says little, and counts for little.
    pub fn share(&self, region: Region, up: Regions) -> f64 {
        const TRICKLE: f64 = 200.0;
        let total: f64 = up.iter().map(|region| self.0[usize::from(region)]).sum();
        let even = (total + TRICKLE) / up.len() as f64;
        (self.0[usize::from(region)] + even) / (2.0 * total + TRICKLE)
    }
}

/// The regions of `up` with their costs as the leader's place, best first.
pub fn rank(core: &Core, cx: &Context, up: Regions, share: impl Fn(Region) -> f64) -> Vec<(Region, f64)> {
    let pinned = core.settings.leader_regions;
    let own_turn = dealing::leading_region(core.shard, pinned);
    let cost = |region| {
        let misplaced = u8::from(own_turn.is_some_and(|turn| turn != region))
            + u8::from(own_turn.is_some() && !pinned.contains(region));
        let quorum = majority(core.settings.regions);
        let is_incumbent = core.known_leader() == Some(core.id) && region == core.id.region();
        f64::from(misplaced) * PINNED
            + cx.surroundings.geography.leader_cost(region, is_incumbent, up, quorum, &share)
    };
    let mut ranking: Vec<_> = up.iter().map(|region| (region, cost(region))).collect();
    ranking.sort_by(|a, b| a.1.total_cmp(&b.1));
    ranking
}

/// The best region of `ranking`, if it beats `current` by enough to be worth a hand-over, and whether
/// the gain is slight: no more than the ordered path alone would explain.
pub fn better_leader(ranking: &[(Region, f64)], current: Region) -> Option<(Region, bool)> {
    let &(best, best_cost) = ranking.first()?;
    let Some(&(_, cost)) = ranking.iter().find(|&&(region, _)| region == current) else {
        return Some((best, false));
    };
    (cost - best_cost > LEADER_GAIN_US.max(best_cost % PINNED * LEADER_GAIN_SHARE))
        .then_some((best, cost - best_cost < SLIGHT_GAIN_US))
}

/// New witnesses for `home`, if one of the `current` is not `up`, or those in `ready` are clearly nearer.
pub fn better_witnesses(
    core: &Core,
    cx: &Context,
    home: Region,
    current: Regions,
    (up, ready): (Regions, Regions),
) -> Option<Regions> {
    let (geography, quorum) = (&cx.surroundings.geography, majority(core.settings.regions));
    let candidates = ready.union(current.iter().filter(|&region| up.contains(region)).collect());
    let best = geography.nearest(home, candidates, quorum);
    let is_nearer = geography.reach_us(home, best) + WITNESS_GAIN_US < geography.reach_us(home, current);
    (best.len() == quorum && (!up.covers(current) || is_nearer)).then_some(best)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distance_still_counts_while_the_pinned_region_is_down() {
        let ranking = [(1, 2.0 * PINNED + 200_000.0), (4, 2.0 * PINNED + 400_000.0)];
        assert_eq!(better_leader(&ranking, 4), Some((1, false)));
    }
}
