//! Which links are held by a fault.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The length of the plaintext that opens each peer connection: magic, version, lane, region, 0.
pub(super) const PREAMBLE_BYTES: usize = 8;
const MAGIC: &[u8] = b"1TRP";
const LOG_LANE: u8 = 2;
const SNAPSHOT_LANE: u8 = 4;

/// Who dialed. A dialer from no known region is neither delayed nor cut off.
#[derive(Clone, Copy, Debug)]
pub(super) struct Origin {
    pub region: Option<usize>,
    pub lane: u8,
}

impl Origin {
    /// None if more bytes are needed. Whatever is not a preamble is passed on for the node to
    /// refuse.
    pub fn from_preamble(start: &[u8], regions: usize) -> Option<Origin> {
        if !start.iter().zip(MAGIC).all(|(byte, magic)| byte == magic) {
            return Some(Origin { region: None, lane: 0 });
        }
        let [.., lane, region, _] = *start.first_chunk::<PREAMBLE_BYTES>()?;
        Some(Origin { region: Some(usize::from(region)).filter(|&region| region < regions), lane })
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Rules {
    /// Pairs of regions (sender, receiver) between which nothing arrives.
    cuts: BTreeSet<(usize, usize)>,
    pub stall_log: bool,
    /// Added to all that is on its way to the proxy's node.
    pub inward_delay: Duration,
}

impl Rules {
    /// Cuts `inside` off from the rest of `regions`. With `one_way`, it still hears the rest.
    pub fn cut(&mut self, inside: &[usize], regions: usize, one_way: bool) {
        for &near in inside {
            for far in (0..regions).filter(|region| !inside.contains(region)) {
                self.cuts.insert((near, far));
                if !one_way {
                    self.cuts.insert((far, near));
                }
            }
        }
    }

    pub fn cut_link(&mut self, a: usize, b: usize) {
        self.cuts.extend([(a, b), (b, a)]);
    }

    /// Whether bytes are held on their way (to the target, back to the dialer).
    pub(super) fn holds(&self, origin: Origin, target: usize) -> [bool; 2] {
        let stalled = self.stall_log && matches!(origin.lane, LOG_LANE | SNAPSHOT_LANE);
        let cut = |pair| self.cuts.contains(&pair);
        let cuts = origin
            .region
            .map_or([false; 2], |dialer| [cut((dialer, target)), cut((target, dialer))]);
        cuts.map(|cut| cut || stalled)
    }
}
