//! Too much for one key, and too much for the whole cluster.

use anyhow::{Result, ensure};

use super::harness::{Harness, STANDARD_RATE, baseline_p99, percentile};
use crate::bench::{FAILED_MS, Load, Outcome, Series, Span, rise};
use crate::process;

/// Rates rise by this factor until the cluster stops keeping up.
const STEP: f64 = 1.4;
const MAX_STEPS: usize = 12;

fn rising_rates(first: u32) -> impl Iterator<Item = u32> {
    std::iter::successors(Some(first), |&rate| Some((f64::from(rate) * STEP) as u32))
        .take(MAX_STEPS)
}

fn writes_per_second(outcome: &Outcome) -> f64 {
    outcome.acknowledged(0..usize::MAX) as f64 / f64::from(outcome.load.seconds)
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

/// Runs the load on a fresh cluster.
fn offer(harness: &mut Harness, label: &str, load: &Load) -> Result<Outcome> {
    let test_cluster = harness.start_cluster(&[])?;
    let Some(count) = harness.args.generator_cores else {
        return harness.bench(label, &test_cluster, load);
    };
    // Otherwise, twice the load also takes twice the generator's share of the machine from the
    // nodes.
    let cores = process::cores_to_share();
    ensure!(
        (1..cores.len()).contains(&count),
        "--generator-cores must be from 1 to {}",
        cores.len() - 1
    );
    let (for_generator, for_nodes) = cores.split_at(count);
    test_cluster.confine_nodes(for_nodes)?;
    process::confine(std::process::id(), for_generator)?;
    let outcome = harness.bench(label, &test_cluster, load);
    process::confine(std::process::id(), &cores)?;
    outcome
}

/// The most writes a second that complete, as rising rates are given to `offer`.
pub(super) fn best_rate(
    harness: &mut Harness,
    first: &Load,
    offer: impl Fn(&mut Harness, &Load) -> Result<Outcome>,
) -> Result<f64> {
    let mut best: f64 = 1.0;
    for rate in rising_rates(first.rate) {
        // Only writes are repeated, so with repeats they would take the reads' share.
        let load = Load { rate, retry: false, ..first.clone() };
        let completed = writes_per_second(&offer(harness, &load)?);
        harness.figure(format!("writes/s completed of {rate} offered"), completed);
        best = best.max(completed);
        if completed < 0.95 * f64::from(rate) {
            break;
        }
    }
    Ok(best)
}

pub(super) fn overload(harness: &mut Harness) -> Result<()> {
    const CALM_SECONDS: u32 = 5;
    let first = harness.load(STANDARD_RATE, 10);
    // The same number of players throughout, or creating them would take longer than the runs.
    let players = first.player_count().min(Load::reference(STANDARD_RATE, 0).player_count());
    let first = Load { players: Some(players), ..first };
    let best = best_rate(harness, &first, |harness, load| offer(harness, "rising", load))?;

    let cold = Load { rate: (2.0 * best) as u32, warmup: 0, ..first.clone() };
    let outcome = offer(harness, "cold start", &cold)?;
    judge_excess(harness, "cold start", &outcome, Span { from: 0, to: cold.seconds }, best);

    // At half the best rate, the repeats take at least twice as long to drain as the surge lasted.
    let span = Span { from: CALM_SECONDS, to: CALM_SECONDS + first.seconds };
    let seconds = span.to + 3 * first.seconds + 3 * CALM_SECONDS;
    let mut surge = Load { rate: (best / 2.0) as u32, seconds, ..first };
    (surge.shape.surge, surge.shape.surge_factor) = (Some(span), 4.0);
    let outcome = offer(harness, "surge", &surge)?;
    judge_excess(harness, "surge", &outcome, span, best);
    let has_repeats = |&second: &usize| {
        outcome.all_regions(second..second + 1).any(|it| it.sends.served_repeats.count() > 0)
    };
    let drained = (0..seconds as usize).rfind(has_repeats).map_or(0, |last| last + 1);
    harness.figure("the second in which the repeats had drained", drained as f64);
    let calm = CALM_SECONDS as usize;
    harness.p99_during("p99 before the surge", &outcome, 0..calm);
    harness
        .p99_during("p99 from 5 s after they had drained", &outcome, drained + calm..usize::MAX)
        .at_most(|region| baseline_p99(&outcome.player_writes(region, 0..calm)) + 10.0);
    Ok(())
}

/// Twice the `best` rate was offered in `span`.
fn judge_excess(harness: &mut Harness, label: &str, outcome: &Outcome, span: Span, best: f64) {
    let completed = outcome.acknowledged(span.seconds()) as f64 / span.seconds().len() as f64;
    harness.figure(format!("{label}: writes/s completed"), completed).at_least(0.9 * best);
    let sends = |region| outcome.drove(region).then(|| outcome.sends(region, span.seconds()));
    harness.by_region("  a served repeat took p50, ms", |region| {
        sends(region).map(|sends| percentile(&sends.served_repeats, 50.0))
    });
    harness.by_region("  a refusal took p50, ms", |region| {
        sends(region).map(|sends| percentile(&sends.refused, 50.0))
    });
    harness
        .by_region("  a refusal after the replies ahead of it p99, ms", |region| {
            sends(region).map(|sends| percentile(&sends.refused_unhindered, 99.0))
        })
        .at_most(|_| 100.0);
    let lost: u64 = outcome.all_regions(0..usize::MAX).map(|second| second.lost).sum();
    harness.figure("  requests that lost a connection", lost as f64).at_most(|_| 0.0);
    let samples = &outcome.observed.samples;
    let again = rise(samples, |node| node.repeated_writes as f64)
        / rise(samples, |node| node.executed_writes as f64);
    harness.figure("  writes that reached a leader again, %", 100.0 * again).at_most(|_| 1.0);
    harness.series("  ", outcome, Series::PlayerWrites, 100.0).at_most(|_| FAILED_MS - 1.0);
}
