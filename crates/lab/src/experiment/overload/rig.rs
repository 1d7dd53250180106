//! A cluster that is small enough for one machine's generator to overload, and its best rate.

use anyhow::{Result, ensure};

use super::stories::Cause;
use crate::bench::{Load, Outcome, Share, Span, Window};
use crate::experiment::harness::{Harness, TestCluster, percentile};
use crate::{Fault, Slowness, UpOptions, process};

const SETTINGS: [&str; 5] =
    ["workers=1", "io_threads=1", "memory_mb=2048", "log_mb=256", "shards=32"];
/// The fewest that the generator and the delay proxies need.
const LAB_CORES: usize = 3;
/// They are the same at every rate, or creating them would take longer than the runs.
const PLAYERS: u32 = 50_000;
const FIRST_RATE: u32 = 28_000;
const LEAST_RATE: f64 = 500.0;
const STEP: f64 = 1.3;
const TRIAL_S: u32 = 6;
/// The search ends when a rate has failed that is only this share above one that has held.
const DOUBT: f64 = 0.06;
/// A cluster that falls behind by a few percent has so much queue at the end of a trial.
const QUEUE_MS: f64 = 250.0;

/// Each region's nodes have one core, unless all share one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rig {
    /// That leaves the generator enough for ten times the best rate.
    pub shares_a_core: bool,
    /// It has 256 shards, TLS and a password.
    pub is_secure: bool,
    /// There are five to a write.
    pub has_local_reads: bool,
    pub has_batches: bool,
    pub connections: Option<u32>,
}

impl Rig {
    pub fn load(self, rate: u32, seconds: u32) -> Load {
        Load {
            players: Some(if self.shares_a_core { PLAYERS / 4 } else { PLAYERS }),
            warmup: 3,
            reads_per_write: if self.has_local_reads { 5.0 } else { 1.0 },
            batch: self.has_batches,
            ..Load::reference(rate, seconds)
        }
    }

    /// The highest rate that is kept up with, and of which nothing is refused.
    pub fn best_rate(self, harness: &mut Harness) -> Result<u32> {
        let first = if self.shares_a_core { FIRST_RATE / 4 } else { FIRST_RATE };
        let (mut rate, mut held, mut failed) = (f64::from(first), 0.0, f64::INFINITY);
        while held < (1.0 - DOUBT) * failed {
            ensure!(rate >= LEAST_RATE, "not even {failed:.0} writes a second were carried");
            let load = Load { retry: false, ..self.load(rate as u32, TRIAL_S) };
            let outcome =
                self.run(harness, "a trial", &load, Cause::Nothing, Span { from: 0, to: 0 })?;
            if is_kept_up_with(&outcome) {
                held = rate;
                rate = (rate * STEP).min(held.midpoint(failed));
            } else {
                failed = rate;
                // What an overloaded cluster completes is usually near its best rate.
                let completed = outcome.acknowledged(0..usize::MAX) as f64 / f64::from(TRIAL_S);
                let guess = (1.0 - 0.8 * DOUBT) * completed.clamp(rate / STEP, rate);
                rate = if guess > held * (1.0 + DOUBT / 2.0) { guess } else { held.midpoint(rate) };
            }
        }
        Ok(held as u32)
    }

    /// Runs the load on a fresh cluster.
    pub fn run(
        self,
        harness: &mut Harness,
        label: &str,
        load: &Load,
        cause: Cause,
        during: Span,
    ) -> Result<Outcome> {
        let cores = process::cores_to_share();
        let node_cores = if self.shares_a_core { 1 } else { harness.topology().regions.len() };
        let needed = node_cores + LAB_CORES;
        ensure!(cores.len() >= needed, "this needs {needed} cores, and has {}", cores.len());
        let (for_nodes, for_lab) = cores.split_at(node_cores);
        process::confine(std::process::id(), for_lab)?;
        let outcome = self.start(harness).and_then(|cluster| {
            confine(&cluster, for_nodes)?;
            // The delay proxies keep a core.
            let threads = Some(for_lab.len() as u32 - 1);
            // With a pool for local reads too, the default would need over 20,000 open files.
            let connections = self.connections.or(self.has_local_reads.then_some(256));
            let share = Share { connections, threads, ..Share::default() };
            let strike = |window| strike(&cluster, cause, window, during, for_nodes);
            Ok(harness.bench_while(label, &cluster, load, &share, strike)?.0)
        });
        process::confine(std::process::id(), &cores)?;
        outcome
    }

    fn start(self, harness: &Harness) -> Result<TestCluster> {
        let mut settings = SETTINGS.to_vec();
        settings.extend(self.is_secure.then_some("shards=256"));
        settings.extend(self.has_local_reads.then_some("local_reads=one-clock"));
        harness.cluster_with(&settings, |options| UpOptions {
            tls: self.is_secure,
            password: self.is_secure.then(|| "secret".into()),
            ..options
        })
    }
}

/// A queue that grows refuses nothing for seconds, so the last second must be quick too.
fn is_kept_up_with(outcome: &Outcome) -> bool {
    let last = TRIAL_S as usize - 1..TRIAL_S as usize;
    let is_quick = |region| {
        let median_ms = percentile(&outcome.player_writes(region, last.clone()), 50.0);
        median_ms <= outcome.topology.floor_ms(region) + QUEUE_MS
    };
    outcome.all_regions(0..usize::MAX).all(|it| it.refused + it.lost == 0)
        && outcome.regions().all(is_quick)
}

fn confine(cluster: &TestCluster, cores: &[usize]) -> Result<()> {
    let cluster = cluster.lab.cluster()?;
    for node in &cluster.nodes {
        let core = cores[cluster.topology.region(&node.region)? % cores.len()];
        node.pid.map_or(Ok(()), |pid| process::confine(pid, &[core]))?;
    }
    Ok(())
}

fn strike(
    cluster: &TestCluster,
    cause: Cause,
    window: Window,
    during: Span,
    cores: &[usize],
) -> Result<()> {
    window.sleep_until(during.from.saturating_sub(1).into());
    let mut nodes = cluster.status()?.nodes;
    nodes.sort_by_key(|node| std::cmp::Reverse(node.leads));
    let (all, leader) = (Vec::from_iter(nodes.iter().map(|it| &it.name)), [&nodes[0].name]);
    let (begin, end) = match cause {
        Cause::Nothing | Cause::Surge(_) => return Ok(()),
        Cause::Death => (Fault::kill(leader), Fault::start(leader)),
        Cause::Restart => (Fault::kill(all.clone()), Fault::start(all)),
        Cause::SlowLeader => {
            let slowness = Slowness { cores: 60, ..Slowness::default() };
            (Fault::Slow { nodes: vec![leader[0].clone()], slowness }, Fault::Heal)
        }
        Cause::Cut => {
            let regions = Vec::from_iter(cluster.lab.cluster()?.topology.regions.pop());
            (Fault::Cut { regions, one_way: false }, Fault::Heal)
        }
        Cause::Stall => (Fault::StallLog, Fault::Heal),
    };
    for (second, fault) in [(during.from, begin), (during.to, end)] {
        window.sleep_until(second.into());
        cluster.lab.fault(fault)?;
    }
    confine(cluster, cores)
}
