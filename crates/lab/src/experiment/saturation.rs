//! Too much for one key, and too much for the whole cluster.

use anyhow::{Result, ensure};

use super::study::{STANDARD_RATE, Study, baseline_p99, percentile};
use crate::bench::{Load, Outcome, Series, rise};
use crate::process;

/// Rates rise by this factor until the cluster stops keeping up.
const STEP: f64 = 1.4;
const MAX_STEPS: usize = 12;

fn rising_rates(first: u32) -> impl Iterator<Item = u32> {
    std::iter::successors(Some(first), |&rate| Some((f64::from(rate) * STEP) as u32)).take(MAX_STEPS)
}

fn writes_per_second(outcome: &Outcome) -> f64 {
    outcome.acknowledged(0..usize::MAX) as f64 / f64::from(outcome.load.seconds)
}

fn direct_ms(outcome: &Outcome, region: usize) -> f64 {
    outcome.topology.costs(region, outcome.leader_region(), &[]).direct
}

pub(super) fn hot_key(study: &mut Study) -> Result<()> {
    let rig = study.rig(&[&study.pinned_leaders().0])?;
    let load = study.load(STANDARD_RATE, 20);
    let calm = study.bench("without the hot key", &rig, &load)?;
    let hot = study.bench("with the hot key", &rig, &Load { hot_rate: 5000, hot_read_rate: 500, ..load })?;
    study.series("", &hot, Series::HotWrites, 50.0);
    study.series("", &hot, Series::HotWrites, 99.0).at_most(|region| direct_ms(&hot, region) + 15.0);
    study.series("", &hot, Series::HotReads, 99.0);
    study.series("", &hot, Series::HotReads, 100.0).at_most(|_| 1000.0);
    study.series("without it: ", &calm, Series::PlayerWrites, 99.0);
    let before = |region| baseline_p99(&calm.series(region, Series::PlayerWrites));
    study.series("with it: ", &hot, Series::PlayerWrites, 99.0).at_most(|region| before(region) + 5.0);
    study.figure(
        "writes that reached a leader",
        rise(&hot.observed.samples, |node| node.executed_writes as f64),
    );
    study
        .figure(
            "writes that reached it again",
            rise(&hot.observed.samples, |node| node.repeated_writes as f64),
        )
        .at_most(|_| 0.0);
    Ok(())
}

pub(super) fn hot_key_limit(study: &mut Study) -> Result<()> {
    const SLACK_MS: f64 = 50.0;
    let rig = study.rig(&[&study.pinned_leaders().0])?;
    let Load { rate: first, seconds, .. } = study.load(26_000, 8);
    let mut held = 0;
    for hot_rate in rising_rates(first) {
        let outcome = study.bench("one key", &rig, &Load { hot_rate, ..Load::reference(100, seconds) })?;
        study.series(&format!("at {hot_rate}/s: "), &outcome, Series::HotWrites, 99.0);
        let p99 = |region| percentile(&outcome.series(region, Series::HotWrites), 99.0);
        if !outcome.regions().all(|region| p99(region) <= direct_ms(&outcome, region) + SLACK_MS) {
            break;
        }
        held = hot_rate;
    }
    study.figure("highest rate with p99 within 50 ms of direct acks", held.into()).at_least(50_000.0);
    Ok(())
}

pub(super) fn overload(study: &mut Study) -> Result<()> {
    let first = study.load(STANDARD_RATE, 10);
    let players = first.player_count().min(Load::reference(STANDARD_RATE, 0).player_count());
    let offer = |study: &mut Study, rate: u32, seconds: u32| {
        // The same number of players throughout, or creating them would take longer than the runs.
        let load = Load { rate, seconds, players: Some(players), ..first.clone() };
        let rig = study.rig(&[])?;
        let Some(count) = study.args.generator_cores else { return study.bench("offered", &rig, &load) };
        // Otherwise, twice the load also takes twice the generator's share of the machine from the nodes.
        let cores = process::cores_to_share();
        ensure!((1..cores.len()).contains(&count), "--generator-cores must be from 1 to {}", cores.len() - 1);
        let (for_generator, for_nodes) = cores.split_at(count);
        for pid in rig.lab.cluster()?.nodes.iter().filter_map(|node| node.pid) {
            process::confine(pid, for_nodes)?;
        }
        process::confine(std::process::id(), for_generator)?;
        let outcome = study.bench("offered", &rig, &load);
        process::confine(std::process::id(), &cores)?;
        outcome
    };
    let mut best: f64 = 1.0;
    for rate in rising_rates(first.rate) {
        let completed = writes_per_second(&offer(study, rate, first.seconds)?);
        study.figure(format!("writes/s completed of {rate} offered"), completed);
        best = best.max(completed);
        if completed < 0.95 * f64::from(rate) {
            break;
        }
    }
    let rate = (2.0 * best) as u32;
    let outcome = offer(study, rate, 2 * first.seconds)?;
    study
        .figure(format!("writes/s completed of {rate} offered, twice the best"), writes_per_second(&outcome))
        .at_least(0.8 * best);
    study.figure("TRYAGAIN replies p50, ms", percentile(&outcome.tally.refusals, 50.0));
    for (failure, &count) in &outcome.tally.failures {
        study.figure(format!("requests that failed as {failure:?}"), count as f64);
    }
    Ok(())
}
