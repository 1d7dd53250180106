//! Reads under a lease, in two halves. [`leases`] shows that every leader waits for a holder while
//! that may read. [`visibility`] takes this for granted, and shows that the reads are linearizable.

mod leases;
mod visibility;

use crate::check::Check;

pub fn checks() -> Vec<Check> {
    leases::checks().into_iter().chain(visibility::checks()).collect()
}
