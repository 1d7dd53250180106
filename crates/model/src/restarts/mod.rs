//! Replicas that restart on old disks, and the fence that lets the others do without a dead one.
//!
//! [`log`] checks that no committed entry is lost, and [`witnesses`] that no write of the fast path
//! is. A replica that crashes and restarts on a sound disk is merely counted in fewer quorums for a
//! while. That cannot make anything unsafe, so it is left out. [`notes`] checks that the note of a
//! clean stop serves once, which [`log`] takes for granted. [`recoveries`] checks that a witness
//! may be excused before the barrier.

mod log;
mod notes;
mod recoveries;
mod witnesses;

use crate::check::Check;

pub fn checks() -> Vec<Check> {
    let families = [log::checks, notes::checks, witnesses::checks, recoveries::checks];
    families.into_iter().flat_map(|checks| checks()).collect()
}

/// The witnesses that a fast write needs.
#[derive(Clone, Copy)]
struct Quorum {
    named: u8,
    at_least: u32,
}

impl Quorum {
    fn shortfall(self, holders: u8) -> u32 {
        (self.named & !holders).count_ones().max(self.at_least.saturating_sub(holders.count_ones()))
    }

    /// Whether a recovery replays a request that these witnesses have listed.
    fn may_be_met(self, holders: u8, silent: u8, forgetful: u32) -> bool {
        holders != 0 && self.shortfall(holders | silent) <= forgetful
    }
}

/// Every subset of `set`.
fn subsets(set: u8) -> impl Iterator<Item = u8> {
    (0..=set).filter(move |subset| subset & !set == 0)
}
