//! The steps that a user's client may send, which are those of a coordinator.
//!
//! The others are made by leaders and lock resolvers, from what they have read themselves, and are
//! trusted for that.

use std::collections::BTreeSet;

use super::{AttemptId, Carried, Change, STEP_BATCH, Step};
use crate::screening::{
    FOR_NODES, Offence, WRONG_KEYS, check_size_of_keys, require, screen_request,
};
use crate::{Command, Key, limits};

/// Says whether the step writes, unless it is [not on the list](crate::screening).
pub fn screen(step: &Step, keys: &[Key]) -> Result<bool, Offence> {
    // Records sort last.
    let (named, records) = keys.split_at(keys.iter().take_while(|key| key.is_lockable()).count());
    require(records.iter().all(AttemptId::is_valid_key), WRONG_KEYS)?;
    let are_records_of = |id: &AttemptId, after: &[AttemptId]| {
        BTreeSet::from_iter(after.iter().chain([id]).map(AttemptId::key)).into_iter().eq(records)
    };
    let are_own_keys = match step {
        Step::Lock { id, .. } => id.is_well_formed() && records.is_empty(),
        Step::Decide { id, after, requests, carried } => {
            screen_requests(requests)?;
            check_size_of_keys(carried.iter().map(Carried::key))?;
            are_records_of(id, after) && carried.iter().all(|value| value.key().is_lockable())
        }
        Step::DecideEarly { id, after, requests } => {
            screen_requests(requests)?;
            are_records_of(id, after) && named.is_empty()
        }
        Step::Release { id, changes } => {
            require(Change::are_possible(changes), "a change that no decision could have made")?;
            id.is_well_formed() && records.is_empty()
        }
        Step::Forget => named.is_empty(),
        Step::Read { requests, .. } => {
            screen_requests(requests)?;
            require(requests.iter().all(|request| request.read_only), "a write inside a read")?;
            named.is_empty() && records.len() == 1
        }
        Step::Resolve
        | Step::ScanLedger
        | Step::Verify(_)
        | Step::Peek { .. }
        | Step::Evaluate { .. }
        | Step::Unassisted
        | Step::Stage { .. } => return Err(FOR_NODES),
    };
    require(are_own_keys, WRONG_KEYS)?;
    Ok(!matches!(step, Step::Read { .. }))
}

fn screen_requests(requests: &[Command]) -> Result<(), Offence> {
    let bytes: usize = requests.iter().map(|request| request.program.len()).sum();
    let fits = requests.len() <= STEP_BATCH && bytes <= 2 * limits::REQUEST_BYTES;
    require(fits, "more requests than one step runs")?;
    check_size_of_keys(requests.iter().flat_map(|request| &request.keys))?;
    requests.iter().try_for_each(screen_request)
}
