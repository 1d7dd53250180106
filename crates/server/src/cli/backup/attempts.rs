//! Begins a backup, and begins it again if the nodes lose its moment, as when all of them restart.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};

use super::reading::MomentLost;
use crate::backup::folder::{Manifest, Unfinished};
use crate::backup::{Plan, Request};
use crate::cli::choosing::{KEEP_TRYING, as_passing, for_up_to, keep_trying};
use crate::cli::connection::{Connection, Target};

const MOST_ATTEMPTS: usize = 4;
/// A moment's date is late by at most the time that it took to ask for its age.
const MOST_ASKING_MS: u64 = 1_000;
/// For this long, a moment that cannot be dated is given up for another.
const DATE_WITHIN: Duration = Duration::from_secs(60);
/// A note goes to the disk of the node that is asked, and the next restore point waits for it.
const NOTE_WITHIN: Duration = Duration::from_secs(3);

/// Takes a new backup, or finishes an `earlier` one. Each attempt calls `write`, which must read
/// what the backup lacks and store all of it.
pub fn take(
    target: &Target,
    earlier: Option<Unfinished>,
    mut write: impl FnMut(&mut Unfinished) -> Result<()>,
) -> Result<Manifest> {
    let (mut backup, mut attempts) =
        (earlier.map_or_else(|| begin(target, Purpose::Backup), Ok)?, 1);
    while let Err(error) = write(&mut backup) {
        if !error.is::<MomentLost>() || attempts == MOST_ATTEMPTS {
            return Err(error);
        }
        eprintln!("starting again from the present: {error:#}");
        release(target, backup.backup);
        backup = keep_trying(for_up_to(KEEP_TRYING), || begin(target, Purpose::Backup))?;
        attempts += 1;
    }
    release(target, backup.backup);
    Ok(backup.manifest)
}

#[derive(Debug)]
pub struct HalfRestored;

impl std::fmt::Display for HalfRestored {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(
            "this cluster holds only a part of a backup that is being restored; if `onetrip \
             restore` has broken off, run it again",
        )
    }
}

/// What a moment is marked for.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Backup,
    RestorePoint,
}

pub fn begin(target: &Target, purpose: Purpose) -> Result<Unfinished> {
    let may_go_on = for_up_to(DATE_WITHIN);
    loop {
        // This leaves a node that hangs within seconds, where the next request would wait a minute.
        target.status()?;
        // A node that is cut off meanwhile says that it cannot mark the shards, and another may.
        let (plan, taken_ms) = target.ask(|node| mark(node, purpose).map_err(as_passing))?;
        if let Some(taken_ms) = taken_ms.filter(|_| !plan.is_half_restored) {
            return Ok(Unfinished::new(plan, taken_ms));
        }
        release(target, plan.backup);
        ensure!(!plan.is_half_restored, HalfRestored);
        ensure!(may_go_on(), "the node answers too slowly to tell when the backup's moment is");
    }
}

/// Also gives the latest that the moment can have been, unless it may have been much earlier.
fn mark(node: &mut Connection, purpose: Purpose) -> Result<(Plan, Option<u64>)> {
    let plan: Plan = node.backup(match purpose {
        Purpose::Backup => &Request::BeginForCursor,
        Purpose::RestorePoint => &Request::Begin,
    })?;
    let asked_ms = now_ms();
    let age_ms: Option<u64> = node.backup(&Request::Age { backup: plan.backup })?;
    let answered_ms = Some(now_ms()).filter(|ms| ms.abs_diff(asked_ms) <= MOST_ASKING_MS);
    Ok((plan, answered_ms.zip(age_ms).map(|(ms, age_ms)| ms.saturating_sub(age_ms))))
}

/// If this fails, the nodes free the backup's cells when its lease runs out.
pub fn release(target: &Target, backup: u64) {
    _ = target.ask(|node| node.backup::<()>(&Request::Drop { backup }));
}

/// If this fails, the alert on the backup's age fires early, and that is all.
pub fn note_taken(target: &Target, taken_ms: u64) {
    let request = Request::NoteTaken { taken_ms };
    _ = target.ask(|node| node.backup_within::<()>(&request, NOTE_WITHIN).map_err(as_passing));
}

pub fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

#[test]
fn a_note_that_is_never_answered_holds_up_no_restore_point() {
    #[derive(clap::Parser)]
    struct Program {
        #[command(flatten)]
        target: Target,
    }
    let hung = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let at = hung.local_addr().unwrap().to_string();
    let Program { target } = clap::Parser::parse_from(["", "--at", &at]);
    let (done, outcome) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        note_taken(&target, 1);
        done.send(())
    });
    outcome.recv_timeout(Duration::from_secs(45)).expect("it waits as if for a change");
}
