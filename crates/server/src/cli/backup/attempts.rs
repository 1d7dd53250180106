//! Begins a backup, and begins it again if the nodes lose its moment, as when all of them restart.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail};

use super::reading::MomentLost;
use crate::backup::folder::{Manifest, Unfinished};
use crate::backup::{Plan, Request};
use crate::cli::choosing::{KEEP_TRYING, as_passing, for_up_to, keep_trying};
use crate::cli::connection::Target;

const MOST_ATTEMPTS: usize = 4;

/// Takes a new backup, or finishes an `earlier` one. Each attempt calls `write`, which must read
/// what the backup lacks and store all of it.
pub fn take(
    target: &Target,
    earlier: Option<Unfinished>,
    mut write: impl FnMut(&mut Unfinished) -> Result<()>,
) -> Result<Manifest> {
    let (mut backup, mut attempts) = (earlier.map_or_else(|| begin(target), Ok)?, 1);
    while let Err(error) = write(&mut backup) {
        if !error.is::<MomentLost>() || attempts == MOST_ATTEMPTS {
            return Err(error);
        }
        eprintln!("starting again from the present: {error:#}");
        release(target, backup.backup);
        backup = keep_trying(for_up_to(KEEP_TRYING), || begin(target))?;
        attempts += 1;
    }
    release(target, backup.backup);
    note_taken(target, backup.manifest.summary.taken_ms);
    Ok(backup.manifest)
}

pub fn begin(target: &Target) -> Result<Unfinished> {
    // A node that is cut off meanwhile says that it cannot mark the shards, and another may.
    let plan: Plan = target.ask(|node| node.backup(&Request::Begin).map_err(as_passing))?;
    if plan.is_half_restored {
        release(target, plan.backup);
        bail!("this cluster holds only a part of a backup that is being restored");
    }
    Ok(Unfinished::new(plan, now_ms()))
}

/// If this fails, the nodes free the backup's cells when its lease runs out.
pub fn release(target: &Target, backup: u64) {
    _ = target.ask(|node| node.backup::<()>(&Request::Drop { backup }));
}

/// If this fails, the alert on the backup's age fires early, and that is all.
pub fn note_taken(target: &Target, taken_ms: u64) {
    _ = target.ask(|node| node.backup::<()>(&Request::NoteTaken { taken_ms }));
}

pub fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
