//! An overload must end when its cause does.
//!
//! All nodes share a few cores, so that the generator can overload them. A run with no cause is the
//! control: if that one refuses requests too, something else has taken the cores.

use anyhow::{Result, ensure};

use super::failover::leading_nodes;
use super::harness::{Harness, TestCluster};
use super::saturation::best_rate;
use crate::bench::{HomeReads, Load, Outcome, Share, Span, Window};
use crate::{Fault, process};

const NODE_CORES: usize = 3;
/// For the generator and the delay proxies.
const LAB_CORES: usize = 5;
/// The steady load, as a share of the best rate. The rest must work off the clients' repeats.
const STEADY_SHARE: f64 = 0.5;
const CAUSE: Span = Span { from: 5, to: 8 };
const RECOVER_WITHIN_S: u32 = 10;
const WATCHED_S: u32 = 10;

#[derive(Clone, Copy, PartialEq)]
enum Cause {
    Nothing,
    /// Twice the best rate.
    Surge,
    /// The nodes that lead shards are killed.
    Failover,
    /// For a while they keep only a tenth of their cores' time.
    SickLeaders,
    /// All nodes are killed, and started again.
    Restart,
}

impl Cause {
    fn strike(self, test_cluster: &TestCluster, window: Window, cores: &[usize]) -> Result<()> {
        let (lab, leaders) = (&test_cluster.lab, leading_nodes(&test_cluster.status()?));
        window.sleep_until(CAUSE.from.into());
        match self {
            Cause::Nothing | Cause::Surge => Ok(()),
            Cause::Failover => lab.fault(Fault::kill(leaders)),
            Cause::SickLeaders => {
                let slowness = crate::Slowness { cores: 90, ..Default::default() };
                lab.fault(Fault::Slow { nodes: leaders, slowness })?;
                window.sleep_until(CAUSE.to.into());
                lab.fault(Fault::Heal)
            }
            Cause::Restart => {
                let all = Vec::from_iter(lab.cluster()?.nodes.into_iter().map(|node| node.name));
                lab.fault(Fault::kill(&all))?;
                lab.fault(Fault::start(&all))?;
                test_cluster.confine_nodes(cores)
            }
        }
    }

    /// The second in which it is over.
    fn end(self) -> u32 {
        if matches!(self, Cause::Surge | Cause::SickLeaders) { CAUSE.to } else { CAUSE.from }
    }
}

pub(super) fn recovery(harness: &mut Harness) -> Result<()> {
    let (cores, needed) = (process::cores_to_share(), NODE_CORES + LAB_CORES);
    ensure!(cores.len() >= needed, "this needs {needed} cores, and has {}", cores.len());
    let (for_nodes, for_lab) = cores[..needed].split_at(NODE_CORES);
    process::confine(std::process::id(), for_lab)?;
    let result = try_causes(harness, for_nodes);
    process::confine(std::process::id(), &cores)?;
    result
}

fn try_causes(harness: &mut Harness, cores: &[usize]) -> Result<()> {
    // So many that the leaders feel it if the leases lapse.
    let has_local_reads = harness.args.set.iter().any(|it| it.starts_with("local_reads"));
    let reads_per_write = if has_local_reads { 5.0 } else { 1.0 };
    let first = Load { players: Some(70_000), reads_per_write, ..Load::reference(5_000, 5) };
    let rate = match harness.args.rate {
        Some(rate) => rate,
        None => {
            let offer =
                |it: &mut Harness, load: &Load| run(it, "rising", load, Cause::Nothing, cores);
            (STEADY_SHARE * best_rate(harness, &first, offer)?) as u32
        }
    };
    harness.figure("the steady load, writes/s", rate.into());
    for (label, cause) in [
        ("control", Cause::Nothing),
        ("surge", Cause::Surge),
        ("failover", Cause::Failover),
        ("sick leaders", Cause::SickLeaders),
        ("restart", Cause::Restart),
    ] {
        let recovered = cause.end() + RECOVER_WITHIN_S;
        let mut load = Load { rate, seconds: recovered + WATCHED_S, ..first.clone() };
        if cause == Cause::Surge {
            (load.shape.surge, load.shape.surge_factor) = (Some(CAUSE), 2.0 / STEADY_SHARE);
        }
        let outcome = run(harness, label, &load, cause, cores)?;
        let has_refusals = |&second: &usize| {
            outcome.all_regions(second..second + 1).any(|it| it.sends.refused.count() > 0)
        };
        let ended = (0..load.seconds as usize).rfind(has_refusals).map_or(0, |last| last + 1);
        let took_s = (ended as u32).saturating_sub(cause.end());
        harness
            .figure(format!("{label}: seconds until the last refusal"), took_s.into())
            .at_most(|_| RECOVER_WITHIN_S.into());
        let served = outcome.acknowledged(recovered as usize..load.seconds as usize);
        harness
            .figure("  writes/s completed after 10 s", served as f64 / f64::from(WATCHED_S))
            .at_least(0.95 * f64::from(rate));
        harness.p99_during("  p99 after 10 s", &outcome, recovered as usize..usize::MAX);
        let reads = HomeReads::new(&outcome, recovered as usize..usize::MAX);
        if let Some(reads) = reads.filter(|_| has_local_reads) {
            harness.figure("  home reads that were local after 10 s, %", 100.0 * reads.local_share);
        }
    }
    Ok(())
}

/// Runs the load on a fresh cluster whose nodes are held to these cores.
fn run(
    harness: &mut Harness,
    label: &str,
    load: &Load,
    cause: Cause,
    cores: &[usize],
) -> Result<Outcome> {
    let test_cluster = harness.start_cluster(&["workers=1", "io_threads=1"])?;
    test_cluster.confine_nodes(cores)?;
    let strike = |window| cause.strike(&test_cluster, window, cores);
    Ok(harness.bench_while(label, &test_cluster, load, &Share::default(), strike)?.0)
}
