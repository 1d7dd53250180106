//! One generator thread.

use std::time::Duration;

use anyhow::{Result, ensure};

use super::group::PlayerGroup;
use super::plan::{Plan, Population};
use super::recorder::{Recorder, Window};
use super::uneven::{self, Uneven};
use super::workload::Commands;
use crate::poller::{self, Poller};
use crate::process;

/// The most that batching adds at either end of a request. It counts toward the reported latency.
const TICK: Duration = Duration::from_micros(200);
const SWEEP_EVERY: Duration = Duration::from_millis(100);
/// A token is a group's number times this, plus the number of one of its connections.
const TOKENS_PER_GROUP: usize = 1 << 24;

/// Drives these players through the warm-up and the window, and until the last reply is in.
pub(super) fn drive(
    plan: &Plan,
    populations: &[Population],
    commands: &Commands,
    window: Window,
    once_ttl: Duration,
) -> Result<Vec<Recorder>> {
    poller::make_punctual();
    let mut poller = Poller::new(TICK)?;
    let registry = poller.registry().try_clone()?;
    let group = |(number, population)| {
        PlayerGroup::new(plan, population, commands, window, once_ttl, number * TOKENS_PER_GROUP)
    };
    let mut groups: Vec<PlayerGroup> = populations.iter().enumerate().map(group).collect();
    groups.iter_mut().for_each(|group| group.connect(&registry));
    let start = window.start - Duration::from_secs(plan.load.warmup.into());
    let mut uneven = Uneven::new(plan, populations, start, window.end);
    let mut scratch = vec![0; 64 << 10];
    let mut next_sweep = poller.woke();
    loop {
        let next_event = uneven.as_ref().and_then(Uneven::next_due);
        let deadline = groups
            .iter()
            .filter_map(PlayerGroup::next_due)
            .chain(next_event)
            .fold(next_sweep, std::cmp::min);
        poller.wait(Some(deadline))?;
        let now = poller.woke();
        for event in poller.events() {
            let token = event.token().0;
            groups[token / TOKENS_PER_GROUP].handle_event(
                token % TOKENS_PER_GROUP,
                event,
                &mut scratch,
                now,
            );
        }
        uneven::inform_partners(&mut groups);
        if now >= next_sweep {
            ensure!(!process::interrupted(), "interrupted");
            groups.iter_mut().for_each(|group| group.sweep(now));
            if next_event.is_none() && groups.iter().all(PlayerGroup::is_done) {
                uneven::inform_partners(&mut groups);
                return Ok(groups.into_iter().map(|group| group.recorder).collect());
            }
            next_sweep = now + SWEEP_EVERY;
        }
        uneven.iter_mut().for_each(|uneven| uneven.send_due(&mut groups, now));
        groups.iter_mut().for_each(|group| group.send_due(now, &registry));
    }
}
