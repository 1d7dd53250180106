//! Offers a steady load to fifteen nodes, first undisturbed and then while three of them lose 40%
//! of their time. Which three changes half way.

use std::collections::BTreeMap;

use anyhow::Result;

use super::harness::{Harness, TestCluster, baseline_p99, percentile};
use crate::bench::{Load, Outcome, Share, Values, Window};
use crate::{Fault, Slowness, UpOptions};

/// It keeps about 24 of 32 cores busy.
const RATE: u32 = 45_000;
const SETTINGS: [&str; 3] = ["shards=256", "memory_mb=5000", "once_ttl_s=20"];
const SETTLING_S: u32 = 10;
const CALM_S: u32 = 15;
const SLOW_S: u32 = 40;
/// The slow nodes of each half, as a region and a node's number in it.
const TURNS: [[(usize, u16); 3]; 2] = [[(0, 1), (2, 1), (3, 1)], [(0, 2), (1, 1), (4, 1)]];
const STOPPED_MS_IN_100: u32 = 40;
/// A write may have to sit out one stop, but no more.
const LONGER_BY_MS: f64 = 50.0;

pub(super) fn slow_machines(harness: &mut Harness) -> Result<()> {
    let nodes_per_region = harness.args.nodes_per_region.or(Some(3));
    let cluster = harness.cluster_with(&SETTINGS, |options| UpOptions {
        nodes_per_region,
        tls: true,
        password: Some("secret".into()),
        ..options
    })?;
    let slow = Load { values: Values::Json, ..harness.load(RATE, SLOW_S) };
    let lasting = |seconds| Load { seconds, ..slow.clone() };
    run(harness, "settling", &cluster, &lasting(SETTLING_S), |_| Ok(()))?;
    let (calm, handoffs) = run(harness, "calm", &cluster, &lasting(CALM_S), |_| Ok(()))?;
    harness.figure("calm: handoffs", handoffs as f64).at_most(|_| 0.0);

    let regions = harness.topology().regions;
    let slow_in_turn = |window: Window| {
        for (turn, nodes) in (1..).zip(TURNS) {
            let name = |(region, number)| format!("{}-{number}", regions[region % regions.len()]);
            let slowness = Slowness { cores: STOPPED_MS_IN_100, ..Slowness::default() };
            cluster.lab.fault(Fault::Slow { nodes: nodes.map(name).into(), slowness })?;
            window.sleep_until(f64::from(turn * slow.seconds) / TURNS.len() as f64);
            cluster.lab.fault(Fault::Heal)?;
        }
        Ok(())
    };
    let (outcome, handoffs) = run(harness, "slow", &cluster, &slow, slow_in_turn)?;
    harness.figure("slow: handoffs", handoffs as f64);
    let p99 = |it: &Outcome, region| baseline_p99(&it.player_writes(region, 0..usize::MAX));
    harness
        .by_region("slow: p99 over the calm run's, ms", |region| {
            Some(p99(&outcome, region) - p99(&calm, region))
        })
        .at_most(|_| LONGER_BY_MS);
    Ok(())
}

/// Runs the load, reports its latency and the causes of its handoffs, and returns how many those
/// were.
fn run(
    harness: &mut Harness,
    label: &str,
    cluster: &TestCluster,
    load: &Load,
    meanwhile: impl FnOnce(Window) -> Result<()>,
) -> Result<(Outcome, usize)> {
    let before = handoffs_by_cause(cluster)?;
    let share = Share { health_checks: true, ..Share::default() };
    let (outcome, ()) = harness.bench_while(label, cluster, load, &share, meanwhile)?;
    for percent in [50.0, 99.0] {
        harness.by_region(format!("{label}: p{percent} over the floor, ms"), |region| {
            let writes = outcome.player_writes(region, 0..usize::MAX);
            Some(percentile(&writes, percent) - outcome.topology.floor_ms(region))
        });
    }
    let refused: u64 = outcome.all_regions(0..usize::MAX).map(|second| second.refused).sum();
    harness.figure(format!("{label}: requests refused"), refused as f64).at_most(|_| 0.0);
    let mut handoffs = 0;
    for (cause, so_far) in handoffs_by_cause(cluster)? {
        let count = so_far - before.get(&cause).unwrap_or(&0);
        if count > 0 {
            harness.figure(format!("{label}: handoffs for the cause {cause}"), count as f64);
        }
        handoffs += count;
    }
    Ok((outcome, handoffs))
}

/// What the nodes have logged so far. Earlier releases give no cause.
fn handoffs_by_cause(cluster: &TestCluster) -> Result<BTreeMap<String, usize>> {
    let mut counts = BTreeMap::new();
    for node in cluster.lab.cluster()?.nodes {
        let log = std::fs::read_to_string(&node.log)?;
        for line in log.lines().filter(|line| line.contains("handing off shard")) {
            let cause = line.split_once("cause=").map_or("unknown", |it| it.1);
            *counts.entry(cause.into()).or_default() += 1;
        }
    }
    Ok(counts)
}
