//! Ordering lags: log entries are held back while everything else flows.

use anyhow::{Context, Result};

use super::harness::{
    Harness, STANDARD_RATE, TestCluster, baseline_p99, percent_within, percentile,
};
use super::latency::plain;
use crate::Fault;
use crate::bench::{Load, Outcome, Series, Share, rise};

/// Seconds of undisturbed load before a stall.
const CALM: usize = 5;
/// How far a p99 may move and still count as unchanged.
const UNCHANGED_MS: f64 = 3.0;

/// Runs `load` through a stall of `length` seconds, and `after` more.
fn run(
    harness: &mut Harness,
    test_cluster: &TestCluster,
    load: Load,
    length: usize,
    after: usize,
) -> Result<Outcome> {
    let load = Load { seconds: (CALM + length + after) as u32, ..load };
    let label = format!("a stall of {length} s from second {CALM}");
    let run = harness.bench_while(&label, test_cluster, &load, &Share::default(), |window| {
        window.sleep_until(CALM as f64);
        test_cluster.lab.fault(Fault::StallLog)?;
        window.sleep_until((CALM + length) as f64);
        test_cluster.lab.fault(Fault::Heal)
    });
    Ok(run?.0)
}

fn calm_p99(outcome: &Outcome, region: usize) -> f64 {
    baseline_p99(&outcome.player_writes(region, 0..CALM))
}

/// With several nodes a region, so that a player's requests meet different gateways.
pub(super) fn short(harness: &mut Harness) -> Result<()> {
    /// Fifteen nodes share the machine, so this is below the standard rate.
    const RATE: u32 = 20_000;
    const MOVES_BY_MS: f64 = 15.0;
    let test_cluster =
        harness.cluster_of_size(harness.args.nodes_per_region.or(Some(3)), &["once_ttl_s=5"])?;
    let outcome = run(harness, &test_cluster, harness.load(RATE, 1), 3, 7)?;
    let (stalled, healed) = (CALM..CALM + 3, (CALM + 3) as f64);
    // Nothing commits during a stall, so a write that is answered promptly took the fast path.
    let fast = |series| {
        let (outcome, stalled) = (&outcome, &stalled);
        move |region| {
            let writes = outcome.during(region, series, stalled.clone());
            Some(percent_within(&writes, outcome.topology.floor_ms(region) + 50.0))
        }
    };
    harness.by_region("player writes on the fast path in the stall, %", fast(Series::PlayerWrites));
    harness
        .by_region("staying players' writes on it, %", fast(Series::StayingWrites))
        .at_least(98.0);
    for series in [Series::StayingWrites, Series::StayingReads] {
        let during = |region, seconds| outcome.during(region, series, seconds);
        let before = |region| baseline_p99(&during(region, 0..CALM));
        let label = |when| format!("{} p99 {when}, ms", series.label());
        harness.by_region(label("before"), |region| Some(before(region)));
        harness
            .by_region(label("in the stall"), |region| {
                Some(percentile(&during(region, stalled.clone()), 99.0))
            })
            .at_most(|region| before(region) + MOVES_BY_MS);
        harness.by_region(label("in the 5 s after"), |region| {
            Some(percentile(&during(region, CALM + 3..CALM + 8), 99.0))
        });
    }
    harness.by_region("moving players' writes p50 in the stall, ms", |region| {
        Some(percentile(&outcome.during(region, Series::MovingWrites, stalled.clone()), 50.0))
    });

    let backlog = |from_s, to_s| {
        let samples = outcome.observed.between(from_s, to_s).iter();
        samples
            .map(|sample| sample.status.total(|node| node.witness_records) as f64)
            .fold(f64::NAN, f64::max)
    };
    let usual = backlog(0.0, CALM as f64 - 0.5);
    harness.figure("witness records on all nodes, before", usual);
    harness.figure("witness records at their peak", backlog(CALM as f64, healed + 1.0));
    harness
        .figure("witness records 5 s after the heal", backlog(healed + 4.5, healed + 5.5))
        .at_most(|_| 1.5 * usual);
    Ok(())
}

pub(super) fn full_witness(harness: &mut Harness) -> Result<()> {
    const RECORDS: f64 = 2e6;
    // The value and the key. A request's framing is counted against the witness, not as its body.
    const BODY_BYTES: f64 = 750.0 + 28.0;
    let test_cluster = harness.start_cluster(&[&harness.pinned_leaders().0, "memory_mb=24576"])?;
    // Plain writes by players who stay put: none of them truly conflict.
    let load = plain(harness.load(STANDARD_RATE, 1));
    let length = (1.05 * RECORDS / f64::from(load.rate)).ceil() as usize + 2;
    let outcome = run(harness, &test_cluster, load, length, 10)?;

    let samples = outcome.observed.between(CALM as f64, (CALM + length) as f64 - 0.5);
    let (first, last) =
        samples.first().zip(samples.last()).context("no status during the stall")?;
    // A node that leads nothing, since a leader's memory also grows by its log's tail.
    let nodes =
        first.status.nodes.iter().zip(&last.status.nodes).filter(|(_, node)| node.leads == 0);
    let (empty, full) =
        nodes.max_by_key(|(_, node)| node.witness_records).context("every node leads")?;
    let growth = (full.rss_bytes as f64 - empty.rss_bytes as f64)
        / (full.witness_records as f64 - empty.witness_records as f64);
    harness
        .figure(format!("records pending at {}", full.name), full.witness_records as f64)
        .at_least(RECORDS);
    harness
        .figure("its growth in RAM for each, less value and key, bytes", growth - BODY_BYTES)
        .at_most(|_| 200.0);
    let refused = rise(samples, |node| (node.witness_conflicts + node.witness_full) as f64);
    harness.figure("records refused by any witness", refused).at_most(|_| 0.0);
    harness.p99_during("player writes p99 before", &outcome, 0..CALM);
    let fullest = CALM + length - 3..CALM + length - 1;
    harness
        .p99_during("player writes p99 at the fullest", &outcome, fullest)
        .at_most(|region| calm_p99(&outcome, region) + UNCHANGED_MS);
    Ok(())
}

pub(super) fn long(harness: &mut Harness) -> Result<()> {
    const LENGTH: usize = 60;
    const AFTER: usize = 30;
    let test_cluster = harness.start_cluster(&["memory_mb=2048"])?;
    // Most writes are refused for a minute, and repeating them all would swamp the generator.
    let outcome = run(
        harness,
        &test_cluster,
        Load { retry: false, ..harness.load(STANDARD_RATE, 1) },
        LENGTH,
        AFTER,
    )?;
    let nodes = || outcome.observed.samples.iter().flat_map(|sample| &sample.status.nodes);
    let mebibytes = |bytes: u64| (bytes >> 20) as f64;
    let peak = |region: usize| {
        nodes()
            .filter(|node| node.region == outcome.topology.regions[region])
            .map(|node| mebibytes(node.rss_bytes))
            .reduce(f64::max)
    };
    let budget = nodes().map(|node| mebibytes(node.memory_budget_bytes)).fold(0.0, f64::max);
    harness.by_region("a node's peak RAM, MiB", peak).at_most(|_| budget);
    harness.figure(
        "writes acknowledged during the stall",
        outcome.acknowledged(CALM..CALM + LENGTH) as f64,
    );
    harness.figure("TRYAGAIN replies p50, ms", percentile(&outcome.tally.refusals, 50.0));

    let end = CALM + LENGTH + AFTER;
    let troubled = |second: &usize| {
        let p99 = |region| percentile(&outcome.player_writes(region, *second..second + 1), 99.0);
        outcome.regions().any(|region| p99(region) > 1000.0)
    };
    let resumed =
        (CALM + LENGTH..end).rfind(troubled).map_or(0, |second| second + 1 - CALM - LENGTH);
    harness
        .figure("seconds from the heal until p99 stays under 1 s", resumed as f64)
        .at_most(|_| AFTER as f64 - 5.0);
    harness.p99_during("player writes p99 before", &outcome, 0..CALM);
    harness.p99_during("player writes p99 in the last 5 s", &outcome, end - 5..end);
    Ok(())
}
