//! Replicas that restart on old disks, and the fence that lets the others do without a dead one.
//!
//! [`log`] checks that no committed entry is lost, and [`witnesses`] that no write of the fast path
//! is. A replica that crashes and restarts on a sound disk is merely counted in fewer quorums for a
//! while. That cannot make anything unsafe, so it is left out. [`notes`] checks that the note of a
//! clean stop serves once, which [`log`] takes for granted.

mod log;
mod notes;
mod witnesses;

use crate::check::Check;

pub fn checks() -> Vec<Check> {
    log::checks().into_iter().chain(notes::checks()).chain(witnesses::checks()).collect()
}

/// Every subset of `set`.
fn subsets(set: u8) -> impl Iterator<Item = u8> {
    (0..=set).filter(move |subset| subset & !set == 0)
}
