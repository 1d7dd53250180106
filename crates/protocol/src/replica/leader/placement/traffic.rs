//! Where a shard's writes come from, so that its leader can be near the regions that write most.

use crate::ids::{MAX_REGIONS, Region, Regions};

/// Fewer recent writes than this say little, and count for little.
const TRICKLE: f64 = 200.0;

/// Recent writes by region. The counts fade over some ten seconds.
#[derive(Default)]
pub struct Traffic([f64; MAX_REGIONS]);

impl Traffic {
    /// Counts a write.
    pub fn note(&mut self, region: Region) {
        self.0[usize::from(region)] += 1.0;
    }

    /// Lets the counts fade by one tick.
    pub fn tick(&mut self) {
        self.0.iter_mut().for_each(|writes| *writes *= 0.995);
    }

    /// The weight of `region` among those that are `up`. At least half of all weight is shared
    /// evenly, since a quiet region's players may wake at any moment.
    pub fn share(&self, region: Region, up: Regions) -> f64 {
        let total: f64 = up.iter().map(|region| self.0[usize::from(region)]).sum();
        let even = (total + TRICKLE) / up.len() as f64;
        (self.0[usize::from(region)] + even) / (2.0 * total + TRICKLE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_region_gains_weight_and_a_quiet_one_keeps_some() {
        let (mut traffic, up) = (Traffic::default(), Regions::all(5));
        (0..10).for_each(|_| traffic.note(0));
        assert!(traffic.share(0, up) < 0.25, "a trickle says little");
        (0..100_000).for_each(|_| traffic.note(0));
        assert!(traffic.share(0, up) > 0.59 && traffic.share(1, up) > 0.1);
        assert!(
            (up.iter().map(|region| traffic.share(region, up)).sum::<f64>() - 1.0).abs() < 1e-9
        );
    }
}
