//! Shards move to a new node under load.

use anyhow::{Context, Result, ensure};

use super::harness::{Harness, STANDARD_RATE, percentile};
use crate::Fault;
use crate::bench::Share;

/// The seconds whose p99 the move is compared with. It begins as they end.
const BEFORE: std::ops::Range<usize> = 6..12;
const ALLOWED_RISE_MS: f64 = 25.0;

/// The leaders' region gains a node, so each move also moves a leader.
pub(super) fn add_node(harness: &mut Harness) -> Result<()> {
    let region = harness.topology().regions[harness.pinned_leaders().1].clone();
    measure(harness, &region, &Share::default(), None)
}

/// A node of the last region dies as the run begins. Only the other regions have players.
pub(super) fn replace_node(harness: &mut Harness) -> Result<()> {
    let mut survivors = harness.topology().regions;
    let region = survivors.pop().context("the topology has no regions")?;
    ensure!(!survivors.is_empty(), "a dead node can be replaced only if there are other regions");
    measure(
        harness,
        &region,
        &Share { regions: survivors, ..Share::default() },
        Some(&format!("{region}-1")),
    )
}

fn measure(harness: &mut Harness, region: &str, share: &Share, dead: Option<&str>) -> Result<()> {
    let (test_cluster, load) = (
        harness.start_cluster(&[])?,
        harness.load(STANDARD_RATE, if dead.is_some() { 30 } else { 45 }),
    );
    let (outcome, end_s) = harness.bench_while(
        &format!("{region} gets a new node"),
        &test_cluster,
        &load,
        share,
        |window| {
            dead.map(|dead| test_cluster.lab.fault(Fault::kill([dead]))).transpose()?;
            // Not before the load has begun, which would take it for a gateway.
            test_cluster.lab.fault(Fault::Add { region: region.into() })?;
            let nodes = test_cluster.lab.cluster()?.nodes;
            let (first, new) = (&nodes[0], &nodes[nodes.len() - 1]);
            let change = match dead {
                Some(dead) => ["node", "replace", dead, "--with", &new.name, "--peer", &new.peer],
                None => ["node", "add", &new.name, "--region", region, "--peer", &new.peer],
            };
            window.sleep_until(BEFORE.end as f64);
            let output = test_cluster.lab.onetrip(&first.name, &change)?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            Ok(window.now_s())
        },
    )?;
    harness.figure("seconds until all shards had moved", end_s - BEFORE.end as f64);
    if end_s > f64::from(load.seconds) {
        harness.note("the load ended before the move did; give more --seconds");
    }
    harness.p99_during("p99 before", &outcome, BEFORE);
    let before = |region| {
        outcome.drove(region).then(|| percentile(&outcome.player_writes(region, BEFORE), 99.0))
    };
    let limit = |region| before(region).unwrap_or(0.0) + ALLOWED_RISE_MS;
    harness
        .p99_during("p99 while shards moved", &outcome, BEFORE.end..end_s.ceil() as usize)
        .at_most(limit);
    Ok(())
}
