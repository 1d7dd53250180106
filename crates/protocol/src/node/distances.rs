//! Round trips: measured from this node, and gossiped for the other pairs of regions.

use crate::geography::{Geography, noise_us};
use crate::ids::{MAX_REGIONS, Region};

/// A route that got longer shows after two to four of these: one or two in each node's own figure,
/// and as many again among the reports.
const WINDOW_US: u64 = 10_000_000;

/// The least sample of this window and the last, so that queueing does not look like distance.
#[derive(Clone, Copy, Debug, Default)]
struct RecentMinimum {
    window: u64,
    current: Option<u32>,
    previous: Option<u32>,
}

impl RecentMinimum {
    /// Windows turn only with samples, so a silent region keeps its last distance.
    fn add(&mut self, now_us: u64, sample: u32) -> u32 {
        if now_us / WINDOW_US != self.window {
            self.window = now_us / WINDOW_US;
            self.previous = self.current.take();
        }
        let current = self.current.map_or(sample, |least| least.min(sample));
        self.current = Some(current);
        self.previous.map_or(current, |previous| previous.min(current))
    }
}

#[derive(Debug, Default)]
pub(super) struct Distances {
    /// This node's samples, by the peer's region. These alone are passed on, so that no value can
    /// outlive its measurement by going round in circles.
    measured: [RecentMinimum; MAX_REGIONS],
    own_us: [u32; MAX_REGIONS],
    /// All reports, by the lower region and then the higher.
    reported: [[RecentMinimum; MAX_REGIONS]; MAX_REGIONS],
    pub geography: Geography,
}

impl Distances {
    pub fn own_us(&self, regions: usize) -> Vec<u32> {
        self.own_us[..regions].to_vec()
    }

    /// True if it is the first sample for that region, which peers should hear of at once.
    pub fn measure(&mut self, now_us: u64, here: Region, there: Region, rtt_us: u64) -> bool {
        let sample = rtt_us.clamp(1, u32::MAX.into()) as u32;
        let least = self.measured[usize::from(there)].add(now_us, sample);
        self.report(now_us, here, there, sample);
        std::mem::replace(&mut self.own_us[usize::from(there)], least) == 0
    }

    pub fn hear(&mut self, now_us: u64, from: Region, rtts_us: &[u32]) {
        for (to, &rtt_us) in
            rtts_us.iter().enumerate().take(MAX_REGIONS).filter(|(_, rtt_us)| **rtt_us > 0)
        {
            self.report(now_us, from, to as Region, rtt_us);
        }
    }

    /// Counts this node's figures as its peers do each time they hear them. By its samples alone it
    /// would forget a short round trip before they did, and leaders that disagree hand a shard back
    /// and forth.
    pub fn hear_own(&mut self, now_us: u64, here: Region) {
        let own_us = self.own_us;
        self.hear(now_us, here, &own_us);
    }

    fn report(&mut self, now_us: u64, a: Region, b: Region, rtt_us: u32) {
        let least = self.reported[usize::from(a.min(b))][usize::from(a.max(b))].add(now_us, rtt_us);
        // Noise is left out, so that leaders and witnesses don't trade places over it.
        if self
            .geography
            .rtt_us(a, b)
            .is_none_or(|known| a != b && u64::from(known.abs_diff(least)) > noise_us(known.into()))
        {
            self.geography.set_rtt_us(a, b, least);
        }
    }
}
