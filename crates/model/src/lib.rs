//! Exhaustive checks, at small bounds, of the rules that Onetrip's safety rests on.
//!
//! The models restate the rules abstractly and share no code with the server: they show that the
//! *rules* are right, and the simulator shows that the code keeps them. Each rule can be broken on
//! purpose, and the check must then find a counterexample. `journal/model-check.md` has the
//! results.

pub mod check;
pub mod deadline;
pub mod direct_acks;
pub mod forwarding;
pub mod freezes;
pub mod frozen_witness;
pub mod functions;
pub mod local_reads;
pub mod restarts;
pub mod reverts;
pub mod shard;
pub mod tokens;
pub mod transaction;
pub mod waiters;

pub fn all_checks() -> Vec<check::Check> {
    [
        shard::checks(),
        direct_acks::checks(),
        restarts::checks(),
        reverts::checks(),
        deadline::checks(),
        forwarding::checks(),
        freezes::checks(),
        frozen_witness::checks(),
        functions::checks(),
        local_reads::checks(),
        tokens::checks(),
        transaction::checks(),
        waiters::checks(),
    ]
    .into_iter()
    .flatten()
    .collect()
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The members of a set held as a bit mask.
fn members(set: u8) -> impl Iterator<Item = usize> + Clone {
    let rest = std::iter::successors(Some(set), |rest| Some(rest & rest.wrapping_sub(1)));
    rest.take_while(|rest| *rest != 0).map(|rest| rest.trailing_zeros() as usize)
}

fn has(set: u8, member: usize) -> bool {
    set & (1 << member) != 0
}

/// Every subset of `set` that is a majority of it.
fn majorities(set: u8) -> impl Iterator<Item = u8> {
    (0..=set).filter(move |subset| subset & !set == 0 && is_majority(*subset, set))
}

fn is_majority(subset: u8, set: u8) -> bool {
    (subset & set).count_ones() * 2 > set.count_ones()
}

fn set_of(members: impl Iterator<Item = usize>) -> u8 {
    members.fold(0, |set, member| set | 1 << member)
}
