//! Ordering lags: log entries are held back while everything else flows.

use anyhow::{Context, Result};

use super::latency::plain;
use super::study::{Rig, STANDARD_RATE, Study, baseline_p99, percent_within, percentile};
use crate::Fault;
use crate::bench::{Load, Outcome, Share, rise};

/// Seconds of undisturbed load before a stall.
const CALM: usize = 5;
/// How far a p99 may move and still count as unchanged.
const UNCHANGED_MS: f64 = 3.0;

/// Runs `load` through a stall of `length` seconds, and `after` more.
fn run(study: &mut Study, rig: &Rig, load: Load, length: usize, after: usize) -> Result<Outcome> {
    let load = Load { seconds: (CALM + length + after) as u32, ..load };
    let label = format!("a stall of {length} s from second {CALM}");
    let run = study.bench_while(&label, rig, &load, &Share::default(), |window| {
        window.sleep_until(CALM as f64);
        rig.lab.fault(Fault::StallLog)?;
        window.sleep_until((CALM + length) as f64);
        rig.lab.fault(Fault::Heal)
    });
    Ok(run?.0)
}

fn calm_p99(outcome: &Outcome, region: usize) -> f64 {
    baseline_p99(&outcome.player_writes(region, 0..CALM))
}

pub(super) fn short(study: &mut Study) -> Result<()> {
    let rig = study.rig(&[])?;
    let outcome = run(study, &rig, study.load(STANDARD_RATE, 1), 3, 7)?;
    let (stalled, healed) = (CALM..CALM + 3, (CALM + 3) as f64);
    // Nothing commits during a stall, so a write that is answered promptly took the fast path.
    let fast = |region| {
        Some(percent_within(
            &outcome.player_writes(region, stalled.clone()),
            outcome.topology.floor_ms(region) + 50.0,
        ))
    };
    study.by_region("player writes answered by the fast path in the stall, %", fast).at_least(98.0);
    study.p99_during("player writes p99 before", &outcome, 0..CALM);
    study
        .p99_during("player writes p99 in the stall", &outcome, stalled)
        .at_most(|region| calm_p99(&outcome, region) + UNCHANGED_MS);
    study.p99_during("player writes p99 in the 5 s after", &outcome, CALM + 3..CALM + 8);

    let backlog = |from_s, to_s| {
        let samples = outcome.observed.between(from_s, to_s).iter();
        samples.map(|sample| sample.status.total(|node| node.witness_records) as f64).fold(f64::NAN, f64::max)
    };
    let usual = backlog(0.0, CALM as f64 - 0.5);
    study.figure("witness records on all nodes, before", usual);
    study.figure("witness records at their peak", backlog(CALM as f64, healed + 1.0));
    study
        .figure("witness records 5 s after the heal", backlog(healed + 4.5, healed + 5.5))
        .at_most(|_| 1.5 * usual);
    Ok(())
}

pub(super) fn full_witness(study: &mut Study) -> Result<()> {
    const RECORDS: f64 = 2e6;
    // The value and the key. A request's framing is counted against the witness, not as its body.
    const BODY_BYTES: f64 = 750.0 + 28.0;
    let rig = study.rig(&[&study.pinned_leaders().0, "memory_mb=24576"])?;
    // Plain writes by players who stay put: none of them truly conflict.
    let load = plain(study.load(STANDARD_RATE, 1));
    let length = (1.05 * RECORDS / f64::from(load.rate)).ceil() as usize + 2;
    let outcome = run(study, &rig, load, length, 10)?;

    let samples = outcome.observed.between(CALM as f64, (CALM + length) as f64 - 0.5);
    let (first, last) = samples.first().zip(samples.last()).context("no status during the stall")?;
    // A node that leads nothing, since a leader's memory also grows by its log's tail.
    let nodes = first.status.nodes.iter().zip(&last.status.nodes).filter(|(_, node)| node.leads == 0);
    let (empty, full) = nodes.max_by_key(|(_, node)| node.witness_records).context("every node leads")?;
    let growth = (full.rss_bytes as f64 - empty.rss_bytes as f64)
        / (full.witness_records as f64 - empty.witness_records as f64);
    study.figure(format!("records pending at {}", full.name), full.witness_records as f64).at_least(RECORDS);
    study
        .figure("its growth in RAM for each, less value and key, bytes", growth - BODY_BYTES)
        .at_most(|_| 200.0);
    let refused = rise(samples, |node| (node.witness_conflicts + node.witness_full) as f64);
    study.figure("records refused by any witness", refused).at_most(|_| 0.0);
    study.p99_during("player writes p99 before", &outcome, 0..CALM);
    let fullest = CALM + length - 3..CALM + length - 1;
    study
        .p99_during("player writes p99 at the fullest", &outcome, fullest)
        .at_most(|region| calm_p99(&outcome, region) + UNCHANGED_MS);
    Ok(())
}

pub(super) fn long(study: &mut Study) -> Result<()> {
    const LENGTH: usize = 60;
    const AFTER: usize = 30;
    let rig = study.rig(&["memory_mb=2048"])?;
    let outcome = run(study, &rig, study.load(STANDARD_RATE, 1), LENGTH, AFTER)?;
    let nodes = || outcome.observed.samples.iter().flat_map(|sample| &sample.status.nodes);
    let mebibytes = |bytes: u64| (bytes >> 20) as f64;
    let peak = |region: usize| {
        nodes()
            .filter(|node| node.region == outcome.topology.regions[region])
            .map(|node| mebibytes(node.rss_bytes))
            .reduce(f64::max)
    };
    let budget = nodes().map(|node| mebibytes(node.memory_budget_bytes)).fold(0.0, f64::max);
    study.by_region("a node's peak RAM, MiB", peak).at_most(|_| budget);
    study.figure("writes acknowledged during the stall", outcome.acknowledged(CALM..CALM + LENGTH) as f64);
    study.figure("TRYAGAIN replies p50, ms", percentile(&outcome.tally.refusals, 50.0));

    let end = CALM + LENGTH + AFTER;
    let troubled = |second: &usize| {
        let p99 = |region| percentile(&outcome.player_writes(region, *second..second + 1), 99.0);
        outcome.regions().any(|region| p99(region) > 1000.0)
    };
    let resumed = (CALM + LENGTH..end).rfind(troubled).map_or(0, |second| second + 1 - CALM - LENGTH);
    study
        .figure("seconds from the heal until p99 stays under 1 s", resumed as f64)
        .at_most(|_| AFTER as f64 - 5.0);
    study.p99_during("player writes p99 before", &outcome, 0..CALM);
    study.p99_during("player writes p99 in the last 5 s", &outcome, end - 5..end);
    Ok(())
}
