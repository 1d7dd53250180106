//! Measured round trips between regions, and what they say about where leaders and witnesses
//! belong.
//!
//! A write that must survive the loss of any minority of regions cannot be quicker than the round
//! trip from its client to the nearest majority. That time is the client's *floor*. The fast path
//! also waits for the leader, so it meets the floor only if the leader lies within it.

use crate::ids::{MAX_REGIONS, Region, Regions, majority};

/// Stands in for a round trip not yet measured: further than any real one.
const UNKNOWN_US: u64 = 1_000_000;

/// A node keeps its figure for a round trip until a measurement differs from it by more than this.
pub fn noise_us(rtt_us: u64) -> u64 {
    rtt_us / 200 + 200
}

/// The round trip between each two regions.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Geography {
    /// Each the least seen lately, so that queueing does not look like distance. Zero if unknown.
    rtt_us: [[u32; MAX_REGIONS]; MAX_REGIONS],
}

impl Geography {
    /// Sets the round trip, which is the same in both directions.
    pub fn set_rtt_us(&mut self, a: Region, b: Region, rtt_us: u32) {
        self.rtt_us[usize::from(a)][usize::from(b)] = rtt_us;
        self.rtt_us[usize::from(b)][usize::from(a)] = rtt_us;
    }

    /// The round trip, if it has been measured.
    pub fn rtt_us(&self, a: Region, b: Region) -> Option<u32> {
        if a == b {
            Some(0)
        } else {
            Some(self.rtt_us[usize::from(a)][usize::from(b)]).filter(|&us| us > 0)
        }
    }

    /// Counts the link as further than any that works. Links that are down keep their order among
    /// themselves.
    pub fn cut(&mut self, a: Region, b: Region) {
        self.set_rtt_us(a, b, self.rtt_us(a, b).unwrap_or(0).saturating_add(UNKNOWN_US as u32));
    }

    /// It never makes the link look cut.
    pub fn lengthen(&mut self, a: Region, b: Region, by_us: u64) {
        if self.reaches(a, b) {
            self.set_rtt_us(a, b, (self.distance_us(a, b) + by_us).min(UNKNOWN_US - 1) as u32);
        }
    }

    /// The round trip. One that has not been measured counts as longer than any real one.
    pub fn distance_us(&self, a: Region, b: Region) -> u64 {
        self.rtt_us(a, b).map_or(UNKNOWN_US, u64::from)
    }

    /// Whether the link has been measured, and has not been [cut](Geography::cut).
    pub fn reaches(&self, a: Region, b: Region) -> bool {
        self.distance_us(a, b) < UNKNOWN_US
    }

    /// Whether the round trip between each two of `regions` has been measured.
    pub fn knows_all(&self, regions: Regions) -> bool {
        regions.iter().all(|a| regions.iter().all(|b| self.rtt_us(a, b).is_some()))
    }

    /// The `count` regions of `among` that are nearest to `from`.
    pub fn nearest(&self, from: Region, among: Regions, count: usize) -> Regions {
        let mut regions: Vec<_> = among.iter().collect();
        regions.sort_by_key(|&region| self.distance_us(from, region));
        regions.into_iter().take(count).collect()
    }

    /// How long `from` waits to hear from all of `regions`.
    pub fn reach_us(&self, from: Region, regions: Regions) -> u64 {
        regions.iter().map(|region| self.distance_us(from, region)).max().unwrap_or(0)
    }

    /// The least time in which any of so many `regions` hears from a majority of them, if `gone`
    /// does not answer. `None` until all have been measured.
    pub fn quickest_round_without_us(&self, gone: Region, regions: usize) -> Option<u64> {
        let all = Some(Regions::all(regions)).filter(|&all| self.knows_all(all))?;
        let others = all.without(Regions::NONE.with(gone));
        others.iter().map(|it| self.reach_us(it, self.nearest(it, others, majority(regions)))).min()
    }

    /// The regions of `up` that lie within the floor of each of `clients`, so that a leader there
    /// delays no write on the fast path. A region may exceed a floor by `tolerance` times its
    /// noise.
    pub fn free_regions(
        &self,
        clients: Regions,
        up: Regions,
        quorum: usize,
        tolerance: u64,
    ) -> Regions {
        if !self.knows_all(clients) {
            return Regions::NONE;
        }
        clients.iter().fold(up, |free, client| {
            let floor_us = self.reach_us(client, self.nearest(client, up, quorum));
            let most_us = floor_us + tolerance * noise_us(floor_us);
            free.iter().filter(|&leader| self.distance_us(client, leader) <= most_us).collect()
        })
    }

    /// The most by which a leader in `leader` would keep any region of `up` from its floor.
    pub fn beyond_floors_us(&self, leader: Region, up: Regions, quorum: usize) -> u64 {
        let floor_us = |client| self.reach_us(client, self.nearest(client, up, quorum));
        up.iter()
            .map(|client| self.distance_us(client, leader).saturating_sub(floor_us(client)))
            .max()
            .unwrap_or(0)
    }

    /// What a leader in `leader` costs clients, in microseconds, when `quorum` of `up` must answer.
    ///
    /// Mostly it is how far the leader lies beyond each client's floor, weighted by `share` of
    /// traffic, because that delays every write. Between leaders inside every floor, the mean time
    /// of the ordered path decides. That part ignores traffic, so leaders do not chase the sun for
    /// a small gain.
    ///
    /// Nodes' figures differ by noise, so the incumbent gets the benefit of the doubt. Otherwise
    /// two that are about as good could each think the other better, and hand the shard back and
    /// forth for ever.
    pub fn leader_cost(
        &self,
        leader: Region,
        is_incumbent: bool,
        up: Regions,
        quorum: usize,
        share: impl Fn(Region) -> f64,
    ) -> f64 {
        const FAST_PATH_WEIGHT: f64 = 20.0;
        let cost_for = |client: Region| {
            let to_leader = self.distance_us(client, leader);
            let floor = self.reach_us(client, self.nearest(client, up, quorum));
            let via =
                |f| (to_leader + self.distance_us(leader, f) + self.distance_us(f, client)) / 2;
            let mut acks: Vec<u64> = up.iter().map(via).collect();
            acks.sort_unstable();
            let ordered = acks.get(quorum - 1).copied().unwrap_or(UNKNOWN_US);
            let doubt = if is_incumbent { 4 * noise_us(ordered) } else { 0 };
            FAST_PATH_WEIGHT * share(client) * to_leader.saturating_sub(floor + doubt) as f64
                + ordered.saturating_sub(doubt) as f64 / up.len() as f64
        };
        up.iter().map(cost_for).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Regions 0 and 1 are equally good, and each one's figure for its own distance to 2 is a
    /// little high.
    #[test]
    fn noise_does_not_move_a_leader() {
        for (here, there) in [(0, 1), (1, 0)] {
            let mut geography = Geography::default();
            geography.set_rtt_us(0, 1, 100_000);
            geography.set_rtt_us(here, 2, 100_000 + noise_us(100_000) as u32);
            geography.set_rtt_us(there, 2, 100_000 - noise_us(100_000) as u32);
            let cost = |region| {
                geography.leader_cost(region, region == here, Regions::all(3), 2, |_| 1.0 / 3.0)
            };
            assert!(cost(here) <= cost(there));
        }
    }
}
