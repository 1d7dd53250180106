//! Leaders die, and regions go down.

use std::time::Duration;

use anyhow::{Context, Result};

use super::study::{Rig, STANDARD_RATE, Study, percentile};
use crate::bench::{Load, Outcome, Share, Window, rise};
use crate::process::wait_for;
use crate::status::Status;
use crate::{Fault, Topology};

/// Seconds of undisturbed load before a fault.
const CALM: usize = 3;
/// Seconds of load after a leader's end.
const AFTER: usize = 10;
const BACKLOG: f64 = 200_000.0;

fn leading_nodes(status: &Status) -> Vec<String> {
    status.nodes.iter().filter(|node| node.leads > 0).map(|node| node.name.clone()).collect()
}

/// Runs a load whose clients retry, with all leaders in one region, which `strike` ends at second `at`.
fn run<T>(
    study: &mut Study,
    at: usize,
    strike: impl FnOnce(&Rig, Window, Vec<String>) -> Result<T>,
) -> Result<(Outcome, T)> {
    let rig = study.rig(&[&study.pinned_leaders().0])?;
    let load = Load { seconds: (at + AFTER) as u32, retry: true, ..study.load(STANDARD_RATE, 1) };
    let label = format!("the leaders end at second {at}");
    let (outcome, struck) = study.bench_while(&label, &rig, &load, &Share::default(), |window| {
        strike(&rig, window, leading_nodes(&rig.status()?))
    })?;
    study.figure("writes that clients repeated under ONCE", outcome.tally.repeats as f64);
    study.figure(
        "writes recovered from witnesses",
        rise(&outcome.observed.samples, |node| node.recovered_writes as f64),
    );
    // Wallets are checked exactly only if every write in doubt was settled by its repeat.
    let unsettled = outcome
        .regions()
        .map(|region| crate::bench::Latency::from(&outcome.player_writes(region, 0..usize::MAX)).failed);
    study.figure("player writes that never got an answer", unsettled.sum::<u64>() as f64).at_most(|_| 0.0);
    study.note(
        "players whose gateway died moved to the nearest region's, with no delay added for the way there",
    );
    Ok((outcome, struck))
}

/// A write that falls due as the leader dies is answered when writes resume, so the slowest tells when.
fn slowest_ms(outcome: &Outcome, region: usize, from: usize) -> Option<f64> {
    Some(percentile(&outcome.player_writes(region, from..usize::MAX), 100.0))
}

const SLOWEST: &str = "slowest player write from then on, ms";

/// The second at which a stall that began after `CALM` has built up the backlog.
fn backlog_second(study: &Study) -> usize {
    CALM + 2 + (1.05 * BACKLOG / f64::from(study.load(STANDARD_RATE, 1).rate)).ceil() as usize
}

/// Stalls the log, kills the leaders at second `at`, and heals. Returns how many writes were
/// certainly both acknowledged and unordered by then.
fn kill_with_backlog(rig: &Rig, window: Window, leaders: &[String], at: usize) -> Result<u64> {
    window.sleep_until(CALM as f64);
    rig.lab.fault(Fault::StallLog)?;
    // By now, whatever was sent before the stall has been answered.
    window.sleep_until(CALM as f64 + 0.5);
    let before = rig.status()?;
    window.sleep_until(at as f64 - 0.5);
    let last = rig.status()?;
    window.sleep_until(at as f64);
    rig.lab.fault(Fault::kill(leaders))?;
    rig.lab.fault(Fault::Heal)?;
    let acknowledged = |status: &Status| status.total(|node| node.writes.fast);
    Ok(acknowledged(&last)
        .saturating_sub(acknowledged(&before))
        .min(last.total(|node| node.unordered_writes)))
}

pub(super) fn backlog(study: &mut Study) -> Result<()> {
    let at = backlog_second(study);
    let (outcome, unordered) =
        run(study, at, |rig, window, leaders| kill_with_backlog(rig, window, &leaders, at))?;
    study.figure("writes acknowledged but not ordered at the kill", unordered as f64).at_least(BACKLOG);
    study.by_region(SLOWEST, |region| slowest_ms(&outcome, region, at)).at_most(|_| 3000.0);
    Ok(())
}

pub(super) fn twice(study: &mut Study) -> Result<()> {
    let at = backlog_second(study);
    let (outcome, (unordered, recovering)) = run(study, at, |rig, window, leaders| {
        let unordered = kill_with_backlog(rig, window, &leaders, at)?;
        let successor = wait_for(Duration::from_secs(5), || Ok(busiest_recoverer(&rig.status()?)))?;
        let (node, shards) = successor.context("no new leader was seen in recovery")?;
        rig.lab.fault(Fault::kill([node]))?;
        Ok((unordered, shards))
    })?;
    study.figure("writes acknowledged but not ordered at the kill", unordered as f64).at_least(BACKLOG);
    study.figure("shards that the second victim was last seen recovering", recovering as f64).at_least(1.0);
    study.by_region(SLOWEST, |region| slowest_ms(&outcome, region, at));
    Ok(())
}

/// The node that has won the most shards which it does not serve yet, and how many.
fn busiest_recoverer(status: &Status) -> Option<(String, usize)> {
    let recovering = |name: &String| {
        status.shards.iter().filter(|shard| !shard.serving && shard.leader.as_ref() == Some(name)).count()
    };
    let nodes =
        status.nodes.iter().filter(|node| node.up).map(|node| (node.name.clone(), recovering(&node.name)));
    nodes.max_by_key(|&(_, shards)| shards).filter(|&(_, shards)| shards > 0)
}

pub(super) fn death(study: &mut Study) -> Result<()> {
    let (outcome, ()) = run(study, CALM, |rig, window, leaders| {
        window.sleep_until(CALM as f64);
        rig.lab.fault(Fault::kill(leaders))
    })?;
    study.by_region(SLOWEST, |region| slowest_ms(&outcome, region, CALM)).at_most(|_| 1500.0);
    Ok(())
}

/// The leader's own region has no players, since they would wait on connections that never close.
pub(super) fn silence(study: &mut Study) -> Result<()> {
    let (pinned, leader) = study.pinned_leaders();
    let rig = study.rig(&[&pinned])?;
    let mut regions = study.topology().regions;
    let silent = regions.remove(leader);
    let load = Load { seconds: (CALM + AFTER) as u32, ..study.load(STANDARD_RATE, 1) };
    let label = format!("the leaders fall silent at second {CALM}");
    let share = Share { regions, ..Share::default() };
    let (outcome, ()) = study.bench_while(&label, &rig, &load, &share, |window| {
        window.sleep_until(CALM as f64);
        rig.lab.fault(Fault::cut([silent], false))
    })?;
    let slowest = |region| outcome.drove(region).then(|| slowest_ms(&outcome, region, CALM - 1))?;
    study.by_region(SLOWEST, slowest).at_most(|_| 1500.0);
    Ok(())
}

pub(super) fn handover(study: &mut Study) -> Result<()> {
    let (outcome, exit_s) = run(study, CALM, |rig, window, leaders| {
        window.sleep_until(CALM as f64);
        rig.lab.fault(Fault::term(&leaders[..1]))?;
        Ok(window.now_s() - CALM as f64)
    })?;
    study.figure("seconds from SIGTERM to exit", exit_s);
    let limit = |region| outcome.topology.floor_ms(region) + 500.0;
    study.by_region(SLOWEST, |region| slowest_ms(&outcome, region, CALM - 1)).at_most(limit);
    Ok(())
}

/// Every single region and every pair that the topology can lose.
fn outages(topology: &Topology) -> Vec<Vec<usize>> {
    let count = topology.regions.len();
    let pairs = (0..count).flat_map(|first| (first + 1..count).map(move |second| vec![first, second]));
    (0..count).map(|region| vec![region]).chain(pairs).filter(|down| down.len() <= count / 2).collect()
}

pub(super) fn regions_down(study: &mut Study) -> Result<()> {
    const RECOVER_WITHIN: usize = 10;
    let topology = study.topology();
    let chosen = study.args.down.iter().map(|name| topology.region(name)).collect::<Result<Vec<_>>>()?;
    for down in if chosen.is_empty() { outages(&topology) } else { vec![chosen] } {
        let names: Vec<String> = down.iter().map(|&region| topology.regions[region].clone()).collect();
        let label = format!("{} down", names.join(" and "));
        let survivors = topology.regions.iter().filter(|region| !names.contains(region)).cloned().collect();
        let rig = study.rig(&[])?;
        let victims = rig.lab.cluster()?.nodes.into_iter().filter(|node| names.contains(&node.region));
        let load = Load { seconds: (CALM + RECOVER_WITHIN + 5) as u32, ..study.load(STANDARD_RATE, 1) };
        let (outcome, ()) = study.bench_while(
            &label,
            &rig,
            &load,
            &Share { regions: survivors, ..Share::default() },
            |window| {
                window.sleep_until(CALM as f64);
                rig.lab.fault(Fault::kill(victims.map(|node| node.name)))
            },
        )?;
        let leader = topology.best_leader(&down, |costs| costs.named);
        let limit = |region| topology.costs(region, leader, &down).named + 15.0;
        study
            .p99_during(&format!("{label}: p99 after 10 s"), &outcome, CALM + RECOVER_WITHIN..usize::MAX)
            .at_most(limit);
    }
    Ok(())
}
