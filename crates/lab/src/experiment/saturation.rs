//! Too much for one key.

use anyhow::Result;

use super::harness::{Harness, STANDARD_RATE, baseline_p99, percentile};
use crate::bench::{Load, Outcome, Series, rise};

/// Rates rise by this factor until the cluster stops keeping up.
const STEP: f64 = 1.4;
const MAX_STEPS: usize = 12;

fn rising_rates(first: u32) -> impl Iterator<Item = u32> {
    std::iter::successors(Some(first), |&rate| Some((f64::from(rate) * STEP) as u32))
        .take(MAX_STEPS)
}

fn direct_ms(outcome: &Outcome, region: usize) -> f64 {
    outcome.topology.costs(region, outcome.leader_region(), &[]).direct
}

pub(super) fn hot_key(harness: &mut Harness) -> Result<()> {
    let test_cluster = harness.start_cluster(&[&harness.pinned_leaders().0])?;
    let load = harness.load(STANDARD_RATE, 20);
    let calm = harness.bench("without the hot key", &test_cluster, &load)?;
    let hot = harness.bench(
        "with the hot key",
        &test_cluster,
        &Load { hot_rate: 5000, hot_read_rate: 500, ..load },
    )?;
    harness.series("", &hot, Series::HotWrites, 50.0);
    harness
        .series("", &hot, Series::HotWrites, 99.0)
        .at_most(|region| direct_ms(&hot, region) + 15.0);
    harness.series("", &hot, Series::HotReads, 99.0);
    harness.series("", &hot, Series::HotReads, 100.0).at_most(|_| 1000.0);
    harness.series("without it: ", &calm, Series::PlayerWrites, 99.0);
    let before = |region| baseline_p99(&calm.series(region, Series::PlayerWrites));
    harness
        .series("with it: ", &hot, Series::PlayerWrites, 99.0)
        .at_most(|region| before(region) + 5.0);
    harness.figure(
        "writes that reached a leader",
        rise(&hot.observed.samples, |node| node.executed_writes as f64),
    );
    harness
        .figure(
            "writes that reached it again",
            rise(&hot.observed.samples, |node| node.repeated_writes as f64),
        )
        .at_most(|_| 0.0);
    Ok(())
}

pub(super) fn hot_key_limit(harness: &mut Harness) -> Result<()> {
    const SLACK_MS: f64 = 50.0;
    let test_cluster = harness.start_cluster(&[&harness.pinned_leaders().0])?;
    let Load { rate: first, seconds, .. } = harness.load(26_000, 8);
    let mut held = 0;
    for hot_rate in rising_rates(first) {
        let outcome = harness.bench(
            "one key",
            &test_cluster,
            &Load { hot_rate, ..Load::reference(100, seconds) },
        )?;
        harness.series(&format!("at {hot_rate}/s: "), &outcome, Series::HotWrites, 99.0);
        let p99 = |region| percentile(&outcome.series(region, Series::HotWrites), 99.0);
        if !outcome.regions().all(|region| p99(region) <= direct_ms(&outcome, region) + SLACK_MS) {
            break;
        }
        held = hot_rate;
    }
    harness
        .figure("highest rate with p99 within 50 ms of direct acks", held.into())
        .at_least(50_000.0);
    Ok(())
}
