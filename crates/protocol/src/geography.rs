//! Measured round trips between regions.

use serde::{Deserialize, Serialize};

use crate::ids::{MAX_REGIONS, Region};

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
}
