//! A cluster that is small enough for one machine's generator to overload, and its best rate.

use anyhow::{Result, ensure};

use super::stories::Cause;
use crate::bench::{Load, Outcome, Share, Span, Window};
use crate::experiment::harness::{Harness, TestCluster};
use crate::experiment::saturation::rising_rates;
use crate::{Fault, Slowness, UpOptions, process};

const SETTINGS: [&str; 5] =
    ["workers=1", "io_threads=1", "memory_mb=2048", "log_mb=256", "shards=32"];
/// The fewest that the generator and the delay proxies need.
const LAB_CORES: usize = 3;
/// They are the same at every rate, or creating them would take longer than the runs.
const PLAYERS: u32 = 50_000;
const FIRST_RATE: u32 = 4_000;
const TRIAL_S: u32 = 10;
/// Each halves the doubt that the rising rates have left.
const BISECTIONS: usize = 3;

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
            players: Some(PLAYERS),
            warmup: 5,
            reads_per_write: if self.has_local_reads { 5.0 } else { 1.0 },
            batch: self.has_batches,
            ..Load::reference(rate, seconds)
        }
    }

    /// The highest rate that is kept up with, and of which nothing is refused.
    pub fn best_rate(self, harness: &mut Harness) -> Result<u32> {
        let mut holds = |rate: u32| {
            let load = Load { retry: false, ..self.load(rate, TRIAL_S) };
            let outcome =
                self.run(harness, "rising", &load, Cause::Nothing, Span { from: 0, to: 0 })?;
            let has_refused = outcome.all_regions(0..usize::MAX).any(|it| it.refused + it.lost > 0);
            let completed = outcome.acknowledged(0..usize::MAX) as f64;
            anyhow::Ok(!has_refused && completed >= 0.98 * f64::from(rate * TRIAL_S))
        };
        let (mut held, mut failed) = (0, 0);
        for rate in rising_rates(FIRST_RATE) {
            failed = rate;
            if !holds(rate)? {
                break;
            }
            held = rate;
        }
        for _ in 0..BISECTIONS {
            let rate = held.midpoint(failed);
            *(if holds(rate)? { &mut held } else { &mut failed }) = rate;
        }
        ensure!(held > 0, "not even {failed} writes a second were carried; is the machine busy?");
        Ok(held)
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
            let share = Share { connections: self.connections, ..Share::default() };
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
            let regions = Vec::from_iter(nodes.last().map(|node| node.region.clone()));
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
