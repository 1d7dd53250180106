//! Measured round trips between regions, and what they say about where leaders and witnesses belong.

use serde::{Deserialize, Serialize};

use crate::ids::{MAX_REGIONS, Region, Regions};

/// Stands in for a round trip not yet measured: further than any real one.
const UNKNOWN_US: u64 = 1_000_000;

/// The least slack that counts, there and back together.
const LEAST_SLACK_US: u64 = 18_000;

/// A node keeps its figure for a round trip until a measurement differs from it by more than this.
pub fn noise_us(rtt_us: u64) -> u64 {
    rtt_us / 200 + 200
}

/// The regions with which one region's traffic can be late by a few milliseconds each way, and delay no
/// write on the fast path and no read. Those wait for the furthest of the nearest majority in any case.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Slack {
    /// Of its clients' requests.
    pub requests_to: Regions,
    /// Of its replicas' answers.
    pub answers_to: Regions,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Geography {
    /// Each the least seen lately, so that queueing does not look like distance. Zero if unknown.
    rtt_us: [[u32; MAX_REGIONS]; MAX_REGIONS],
}

impl Geography {
    pub fn set_rtt_us(&mut self, a: Region, b: Region, rtt_us: u32) {
        self.rtt_us[usize::from(a)][usize::from(b)] = rtt_us;
        self.rtt_us[usize::from(b)][usize::from(a)] = rtt_us;
    }

    pub fn rtt_us(&self, a: Region, b: Region) -> Option<u32> {
        if a == b { Some(0) } else { Some(self.rtt_us[usize::from(a)][usize::from(b)]).filter(|&us| us > 0) }
    }

    fn distance_us(&self, a: Region, b: Region) -> u64 {
        self.rtt_us(a, b).map_or(UNKNOWN_US, u64::from)
    }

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

    /// For `here`, while `quorum` of `up` must answer and `leading` have leaders.
    pub fn slack(&self, here: Region, up: Regions, quorum: usize, leading: Regions) -> Slack {
        if up.len() < quorum || !self.knows_all(up) {
            return Slack::default();
        }
        let has_slack = |client, replica| {
            let floor = self.reach_us(client, self.nearest(client, up, quorum));
            let distance = self.distance_us(client, replica);
            distance + LEAST_SLACK_US <= floor
                || distance >= floor + LEAST_SLACK_US && !leading.contains(replica)
        };
        Slack {
            requests_to: up.iter().filter(|&there| has_slack(here, there)).collect(),
            answers_to: up.iter().filter(|&there| has_slack(there, here)).collect(),
        }
    }

    /// What a leader in `leader` costs clients, in microseconds, when `quorum` of `up` must answer.
    ///
    /// Mostly it is how far the leader lies beyond each client's floor, weighted by `share` of traffic,
    /// because that delays every write. Between leaders inside every floor, the mean time of the ordered
    /// path decides. That part ignores traffic, so leaders do not chase the sun for a small gain.
    ///
    /// Nodes' figures differ by noise, so the incumbent gets the benefit of the doubt. Otherwise two that are
    /// about as good could each think the other better, and hand the shard back and forth for ever.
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
            let via = |f| (to_leader + self.distance_us(leader, f) + self.distance_us(f, client)) / 2;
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

    #[test]
    fn only_the_link_that_sets_the_floor_and_those_to_far_leaders_have_no_slack() {
        let mut line = Geography::default();
        for (a, b) in (0..5).flat_map(|a| (0..a).map(move |b| (a, b))) {
            line.set_rtt_us(a, b, u32::from(a - b) * 50_000);
        }
        let set = |regions: &[Region]| regions.iter().copied().collect::<Regions>();
        let slack = |up: &[Region], leading: &[Region]| line.slack(0, set(up), 3, set(leading));
        let all = [0, 1, 2, 3, 4];
        assert_eq!(
            slack(&all, &[2]),
            Slack { requests_to: set(&[0, 1, 3, 4]), answers_to: set(&[0, 2, 3, 4]) }
        );
        assert_eq!(slack(&all, &[0, 4]), Slack { requests_to: set(&[0, 1, 3]), answers_to: set(&[0]) });
        assert_eq!(slack(&[0, 2, 3, 4], &[2]).requests_to, set(&[0, 2, 4]));
        assert_eq!(Geography::default().slack(0, set(&all), 3, set(&[2])), Slack::default());
    }

    /// Regions 0 and 1 are equally good, and each one's figure for its own distance to 2 is a little high.
    #[test]
    fn noise_does_not_move_a_leader() {
        for (here, there) in [(0, 1), (1, 0)] {
            let mut geography = Geography::default();
            geography.set_rtt_us(0, 1, 100_000);
            geography.set_rtt_us(here, 2, 100_000 + noise_us(100_000) as u32);
            geography.set_rtt_us(there, 2, 100_000 - noise_us(100_000) as u32);
            let cost =
                |region| geography.leader_cost(region, region == here, Regions::all(3), 2, |_| 1.0 / 3.0);
            assert!(cost(here) <= cost(there));
        }
    }
}
