//! What every experiment needs: clusters that clean up after themselves, load, and a place for
//! figures.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result};
use tempfile::TempDir;

use super::Args;
use super::findings::{Figure, Findings};
use crate::bench::{self, FAILED_MS, Load, Outcome, Report, Series, Share, Window};
use crate::cluster::Cluster;
use crate::floor::{FloorCheck, RoundTrips};
use crate::histogram::Histogram;
use crate::status::Status;
use crate::{Lab, NodeState, Topology, UpOptions, process};

/// The rate at which the latency and fault targets are stated.
pub(super) const STANDARD_RATE: u32 = 50_000;

/// A cluster and its folder, which is deleted once the cluster has stopped.
pub(super) struct TestCluster {
    pub lab: Lab,
    _dir: TempDir,
}

impl TestCluster {
    /// The cluster's status, as the first running node sees it.
    pub fn status(&self) -> Result<Status> {
        let cluster = self.lab.cluster()?;
        Status::fetch(
            &cluster.nodes.iter().find(|node| node.pid.is_some()).context("no node runs")?.resp,
        )
    }
}

pub(super) struct Harness<'a> {
    pub args: &'a Args,
    topology_file: Option<PathBuf>,
    findings: Findings,
}

impl<'a> Harness<'a> {
    pub fn new(args: &'a Args, name: &str) -> Result<Harness<'a>> {
        let arguments: Vec<String> = std::env::args().skip(1).collect();
        let findings = Findings {
            experiment: name.into(),
            command: format!("onetrip-lab {}", arguments.join(" ")),
            cores: process::cores(),
            topology: args
                .topology
                .as_ref()
                .map_or_else(|| Ok(Topology::reference()), Topology::load)?,
            figures: Vec::new(),
            notes: Vec::new(),
            is_tabulated: false,
            runs: Vec::new(),
        };
        Ok(Harness { args, topology_file: args.topology.clone(), findings })
    }

    pub fn topology(&self) -> Topology {
        self.findings.topology.clone()
    }

    pub fn use_topology(&mut self, name: &str) -> Result<()> {
        (self.findings.topology, self.topology_file) = (Topology::load(name)?, Some(name.into()));
        Ok(())
    }

    /// The reference workload, at this rate and length unless the user chose others.
    pub fn load(&self, rate: u32, seconds: u32) -> Load {
        Load::reference(self.args.rate.unwrap_or(rate), self.args.seconds.unwrap_or(seconds))
    }

    /// The `onetrip` that the nodes begin with.
    pub fn server(&self) -> Result<PathBuf> {
        self.args.server.clone().map_or_else(|| process::binary("onetrip"), Ok)
    }

    pub fn scratch(&self) -> Result<TempDir> {
        std::fs::create_dir_all(&self.args.scratch)?;
        Ok(TempDir::with_prefix_in("experiment-", &self.args.scratch)?)
    }

    /// The setting that keeps all leaders in the region best suited to them, and that region.
    pub fn pinned_leaders(&self) -> (String, usize) {
        let topology = &self.findings.topology;
        let leader = topology.best_leader(&[], |costs| costs.named + costs.raft / 1000.0);
        (format!("leader_regions={}", topology.regions[leader]), leader)
    }

    /// Starts a fresh cluster. The user's `--set` wins over `settings`.
    pub fn start_cluster(&self, settings: &[&str]) -> Result<TestCluster> {
        self.cluster_with(settings, |options| options)
    }

    pub fn cluster_of_size(
        &self,
        nodes_per_region: Option<u16>,
        settings: &[&str],
    ) -> Result<TestCluster> {
        self.cluster_with(settings, |options| UpOptions { nodes_per_region, ..options })
    }

    pub fn cluster_with(
        &self,
        settings: &[&str],
        adjust: impl FnOnce(UpOptions) -> UpOptions,
    ) -> Result<TestCluster> {
        let dir = self.scratch()?;
        let options = UpOptions {
            topology: self.topology_file.clone(),
            nodes_per_region: self.args.nodes_per_region,
            server: self.args.server.clone(),
            base_port: Some(self.args.base_port),
            set: settings
                .iter()
                .map(|setting| setting.to_string())
                .chain(self.args.set.clone())
                .collect(),
            ..UpOptions::new(dir.path())
        };
        Ok(TestCluster { lab: Lab::start(&adjust(options))?, _dir: dir })
    }

    pub fn bench(
        &mut self,
        label: &str,
        test_cluster: &TestCluster,
        load: &Load,
    ) -> Result<Outcome> {
        Ok(self.bench_while(label, test_cluster, load, &Share::default(), |_| Ok(()))?.0)
    }

    /// Runs the load with `meanwhile` beside it, and keeps the report.
    pub fn bench_while<T>(
        &mut self,
        label: &str,
        test_cluster: &TestCluster,
        load: &Load,
        share: &Share,
        meanwhile: impl FnOnce(Window) -> Result<T>,
    ) -> Result<(Outcome, T)> {
        self.bench_through(
            label,
            test_cluster,
            &test_cluster.lab.cluster()?,
            load,
            share,
            meanwhile,
        )
    }

    /// The same, with the players connected only to the nodes of `gateways`.
    pub fn bench_through<T>(
        &mut self,
        label: &str,
        test_cluster: &TestCluster,
        gateways: &Cluster,
        load: &Load,
        share: &Share,
        meanwhile: impl FnOnce(Window) -> Result<T>,
    ) -> Result<(Outcome, T)> {
        eprintln!("-- {label}: {} writes/s for {} s", load.rate + load.hot_rate, load.seconds);
        let result = bench::run(gateways, load, &share.reseeded(), meanwhile);
        if let Some(node) =
            test_cluster.lab.cluster()?.nodes.iter().find(|node| node.state == NodeState::Exited)
        {
            return Err(node.failure("ended by itself"));
        }
        let (outcome, side_result) = result?;
        self.keep_report(label, &outcome)?;
        Ok((outcome, side_result))
    }

    /// Fails if an answer was wrong.
    pub fn keep_report(&mut self, label: &str, outcome: &Outcome) -> Result<()> {
        let report = Report::new(outcome);
        if self.args.verbose || report.verdict().is_err() {
            println!("{}\n{report}", report.timeline_text());
        }
        report.verdict()?;
        report.lab.bottlenecks.iter().for_each(|why| self.note(format!("in \"{label}\", {why}")));
        self.findings.runs.push((label.into(), report));
        Ok(())
    }

    /// For writes that an experiment has timed by itself, by region.
    pub fn check_floor(&self, what: &str, times: &[Histogram]) -> Result<()> {
        let mut floor = FloorCheck::new(RoundTrips::Imposed);
        floor.check_regions(&self.findings.topology, what, times);
        floor.verdict()
    }

    /// Prints this in place of a line for each figure.
    pub fn tabulate(&mut self, table: &str) {
        print!("{table}");
        self.findings.is_tabulated = true;
    }

    pub fn note(&mut self, note: impl Into<String>) {
        self.findings.notes.push(note.into());
    }

    pub fn figure(&mut self, label: impl Into<String>, value: f64) -> &mut Figure {
        self.push(label.into(), vec![Some(value)])
    }

    pub fn by_region(
        &mut self,
        label: impl Into<String>,
        value: impl Fn(usize) -> Option<f64>,
    ) -> &mut Figure {
        self.push(label.into(), (0..self.findings.topology.regions.len()).map(value).collect())
    }

    /// A percentile of one kind of request, in each region that was driven.
    pub fn series(
        &mut self,
        label: &str,
        outcome: &Outcome,
        series: Series,
        percent: f64,
    ) -> &mut Figure {
        let value = |region| {
            outcome.drove(region).then(|| percentile(&outcome.series(region, series), percent))
        };
        self.by_region(format!("{label}{} p{percent}, ms", series.label()), value)
    }

    /// The p99 of the player writes that fell due in these seconds.
    pub fn p99_during(
        &mut self,
        label: &str,
        outcome: &Outcome,
        seconds: Range<usize>,
    ) -> &mut Figure {
        let value = |region| {
            outcome
                .drove(region)
                .then(|| percentile(&outcome.player_writes(region, seconds.clone()), 99.0))
        };
        self.by_region(format!("{label}, ms"), value)
    }

    /// Of the last run.
    pub fn cpu_per_write(&mut self, label: &str) {
        let costs = self.findings.runs.last().and_then(|(_, report)| report.per_write.as_ref());
        self.figure(
            format!("{label}server CPU a write, us"),
            costs.map_or(f64::NAN, |costs| costs.cpu_us.round()),
        );
    }

    fn push(&mut self, label: String, values: Vec<Option<f64>>) -> &mut Figure {
        self.findings.figures.push(Figure { label, values, target: None });
        self.findings.figures.last_mut().expect("one was just pushed")
    }

    pub fn finish(self) -> Result<()> {
        let Harness { args, findings, .. } = self;
        let topology = args.topology.as_ref().and_then(|file| file.file_stem());
        let suffix = topology.map(|name| format!("-{}", name.display())).unwrap_or_default();
        let file = args.results.join(format!("{}{suffix}.json", findings.experiment));
        print!("{findings}");
        std::fs::create_dir_all(&args.results)?;
        findings.save(&file)?;
        let verdicts: Vec<bool> = findings.figures.iter().filter_map(Figure::met).collect();
        let met = verdicts.iter().filter(|&&met| met).count();
        let checked = if findings.runs.is_empty() {
            ""
        } else {
            " Every reply and the final state were right."
        };
        let score = if verdicts.is_empty() {
            "Done.".into()
        } else {
            format!("{met} of {} targets met.", verdicts.len())
        };
        println!("{score}{checked} Saved in {}", file.display());
        Ok(())
    }
}

/// NaN if nothing was recorded, so that an empty run meets no target.
pub(super) fn percentile(times: &Histogram, percent: f64) -> f64 {
    if times.count() == 0 { f64::NAN } else { times.percentile_ms(percent) }
}

/// A p99 to compare others with. NaN if it is that of failed requests, which anything would match.
pub(super) fn baseline_p99(times: &Histogram) -> f64 {
    Some(percentile(times, 99.0)).filter(|&p99| p99 < FAILED_MS).unwrap_or(f64::NAN)
}

/// The percentage of `times` that are at most `limit_ms`.
pub(super) fn percent_within(times: &Histogram, limit_ms: f64) -> f64 {
    100.0 * times.count_within_ms(limit_ms) as f64 / times.count() as f64
}
