//! One generator thread.

use std::time::Duration;

use anyhow::{Result, ensure};

use super::books::{Books, Window};
use super::crowd::Crowd;
use super::plan::{Plan, Roster};
use super::workload::Commands;
use crate::poller::{self, Poller};
use crate::process;

/// The most that batching adds at either end of a request. It counts toward the reported latency.
const TICK: Duration = Duration::from_micros(200);
const SWEEP_EVERY: Duration = Duration::from_millis(100);
/// A token is a crowd's number times this, plus the number of one of its connections.
const TOKENS_PER_CROWD: usize = 1 << 24;

/// Drives these players through the warm-up and the window, and until the last reply is in.
pub(super) fn drive(
    plan: &Plan,
    rosters: &[Roster],
    commands: &Commands,
    window: Window,
) -> Result<Vec<Books>> {
    poller::make_punctual();
    let mut poller = Poller::new(TICK)?;
    let registry = poller.registry().try_clone()?;
    let crowd = |(number, roster)| Crowd::new(plan, roster, commands, window, number * TOKENS_PER_CROWD);
    let mut crowds: Vec<Crowd> = rosters.iter().enumerate().map(crowd).collect();
    crowds.iter_mut().for_each(|crowd| crowd.connect(&registry));
    let mut scratch = vec![0; 64 << 10];
    let mut next_sweep = poller.woke();
    loop {
        let deadline = crowds.iter().filter_map(Crowd::next_due).fold(next_sweep, std::cmp::min);
        poller.wait(Some(deadline))?;
        let now = poller.woke();
        for event in poller.events() {
            let token = event.token().0;
            crowds[token / TOKENS_PER_CROWD].handle_event(token % TOKENS_PER_CROWD, event, &mut scratch, now);
        }
        if now >= next_sweep {
            ensure!(!process::interrupted(), "interrupted");
            crowds.iter_mut().for_each(|crowd| crowd.sweep(now));
            if crowds.iter().all(Crowd::is_done) {
                return Ok(crowds.into_iter().map(|crowd| crowd.books).collect());
            }
            next_sweep = now + SWEEP_EVERY;
        }
        crowds.iter_mut().for_each(|crowd| crowd.send_due(now, &registry));
    }
}
