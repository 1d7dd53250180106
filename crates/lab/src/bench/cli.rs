//! The commands around the generator: `bench`, `bench-merge` and `cluster-file`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::options::{Load, Share};
use super::windows::WindowReport;
use super::{Outcome, Report, Span, market};
use crate::cluster::{Cluster, Node};
use crate::login::Login;
use crate::topology::Topology;

#[derive(clap::Args)]
pub struct BenchArgs {
    /// The cluster.json of a lab, or a file from `onetrip-lab cluster-file`
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    #[command(flatten)]
    load: Load,
    /// Accepted for older scripts. Writes are repeated unless --no-retry or --no-once is given
    #[arg(long = "retry", hide = true, conflicts_with_all = ["retry", "once"])]
    _retry_as_usual: bool,
    #[command(flatten)]
    output: Output,
    /// Also saves the raw histograms, for `bench-merge`
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    #[command(flatten)]
    share: Share,
    #[command(flatten)]
    market: market::Options,
}

impl BenchArgs {
    pub fn run(self) -> Result<()> {
        let Some(usual) = self.market.workload.uneven_shares() else {
            let options = market::Options { share: self.share, ..self.market };
            let (outcome, ()) =
                market::run(&Cluster::load(&self.cluster)?, &self.load, &options, |_, _| Ok(()))?;
            let saved = self.save.map_or(Ok(()), |file| outcome.save(&file));
            return self.output.print_market(&outcome).and(saved);
        };
        let load = Load { uneven: self.load.uneven.clone().or(usual), ..self.load };
        let (outcome, ()) =
            super::run(&Cluster::load(&self.cluster)?, &load, &self.share, |_| Ok(()))?;
        let saved = self.save.map_or(Ok(()), |file| outcome.save(&file));
        self.output.print(&outcome).and(saved)
    }
}

#[derive(clap::Args)]
struct Output {
    /// Prints the report as JSON
    #[arg(long)]
    json: bool,
    /// Adds a line for each second to the text report
    #[arg(long)]
    timeline: bool,
    /// Adds the figures of these seconds alone. It may be given several times
    #[arg(long = "window", value_name = "FROM..TO")]
    windows: Vec<Span>,
    /// Ends the text report with one line of figures, for scripts
    #[arg(long, conflicts_with = "json")]
    summary: bool,
    /// Also draws latency and refusals over time, as SVG
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

impl Output {
    fn print_market(&self, outcome: &market::Outcome) -> Result<()> {
        match self.json {
            true => println!("{}", serde_json::to_string_pretty(outcome)?),
            false => print!("{outcome}"),
        }
        outcome.floor.verdict()
    }

    fn print(&self, outcome: &Outcome) -> Result<()> {
        let windows = self.windows.iter().map(|&span| WindowReport::new(outcome, span));
        let mut report =
            Report { windows: windows.collect::<Result<_>>()?, ..Report::new(outcome) };
        self.windows.iter().for_each(|&span| outcome.check_floor(span, &mut report.checks.floor));
        match (self.json, self.timeline) {
            (true, _) => println!("{}", serde_json::to_string_pretty(&report)?),
            (false, true) => print!("{}\n{report}", report.timeline_text()),
            (false, false) => print!("{report}"),
        }
        if self.summary {
            println!("{}", report.summary());
        }
        if let Some(file) = &self.plot {
            std::fs::write(file, report.plot())
                .with_context(|| format!("cannot write {}", file.display()))?;
        }
        report.verdict()
    }
}

#[derive(clap::Args)]
pub struct MergeArgs {
    /// What each generator wrote with `bench --save`
    #[arg(required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    output: Output,
}

impl MergeArgs {
    pub fn run(self) -> Result<()> {
        let read =
            |file: &Path| anyhow::Ok(serde_json::from_slice::<Outcome>(&std::fs::read(file)?)?);
        let cannot = |file: &Path| format!("cannot merge {}", file.display());
        let note_share = |share: f64| {
            if share < 1.0 - 1e-6 {
                eprintln!("note: these files cover only {:.0}% of the load", share * 100.0);
            }
        };
        if let Ok(mut merged) = market::Outcome::load(&self.files[0]) {
            for file in &self.files[1..] {
                let outcome = market::Outcome::load(file);
                outcome.and_then(|outcome| merged.merge(outcome)).with_context(|| cannot(file))?;
            }
            note_share(merged.share);
            return self.output.print_market(&merged);
        }
        let mut merged = read(&self.files[0]).with_context(|| cannot(&self.files[0]))?;
        for file in &self.files[1..] {
            read(file).and_then(|outcome| merged.merge(outcome)).with_context(|| cannot(file))?;
        }
        if !merged.whole {
            note_share(merged.share);
        }
        self.output.print(&merged)
    }
}

#[derive(clap::Args)]
pub struct ClusterFileArgs {
    /// The round trips between the machines, from which the floor is computed. Without it, reports
    /// show the floor of five-regions, and do not fail if writes beat it
    #[arg(long, value_name = "FILE")]
    topology: Option<PathBuf>,
    #[command(flatten)]
    login: Login,
    /// Each node's region and Redis address, and for --health-checks its HTTP address
    #[arg(required = true, value_name = "REGION=HOST:PORT[,HOST:PORT]")]
    nodes: Vec<String>,
}

impl ClusterFileArgs {
    pub fn run(self) -> Result<()> {
        let mut cluster = Cluster {
            nodes: Vec::new(),
            topology: self.topology.as_ref().map_or(Ok(Topology::reference()), Topology::load)?,
            is_topology_assumed: self.topology.is_none(),
            lab: None,
            login: self.login,
        };
        for node in &self.nodes {
            let (region, resp) = node
                .split_once('=')
                .with_context(|| format!("{node:?} is not REGION=HOST:PORT"))?;
            let (resp, http) = resp.split_once(',').unwrap_or((resp, ""));
            cluster.topology.region(region)?;
            let name = format!("{region}-{}", cluster.nodes_in(region).count() + 1);
            cluster.nodes.push(Node {
                name,
                region: region.into(),
                resp: resp.into(),
                http: http.into(),
                ..Node::default()
            });
        }
        let mut file = serde_json::to_value(&cluster)?;
        if cluster.is_topology_assumed {
            file.as_object_mut().expect("it is a struct").remove("topology");
        }
        println!("{file:#}");
        Ok(())
    }
}
