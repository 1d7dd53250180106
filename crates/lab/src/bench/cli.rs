//! The commands around the generator: `bench`, `bench-merge`, `preload` and `cluster-file`.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};

use super::options::{Load, Share};
use super::plan::Plan;
use super::{Outcome, Report, bulk, market};
use crate::cluster::{Cluster, Node, save_json};
use crate::topology::Topology;

#[derive(clap::Args)]
pub struct BenchArgs {
    /// The cluster.json of a lab, or a file from `onetrip-lab cluster-file`
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    #[command(flatten)]
    load: Load,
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
        if self.market.workload != market::Workload::Reference {
            let options = market::Options { connections: self.share.connections, ..self.market };
            let (outcome, ()) =
                market::run(&Cluster::load(&self.cluster)?, &self.load, &options, |_, _| Ok(()))?;
            match self.output.json {
                true => println!("{}", serde_json::to_string_pretty(&outcome)?),
                false => print!("{outcome}"),
            }
            return Ok(());
        }
        let (outcome, ()) = super::run(&Cluster::load(&self.cluster)?, &self.load, &self.share, |_| Ok(()))?;
        let saved = self.save.map_or(Ok(()), |file| save_json(&file, &outcome));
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
}

impl Output {
    fn print(&self, outcome: &Outcome) -> Result<()> {
        let report = Report::new(outcome);
        match (self.json, self.timeline) {
            (true, _) => println!("{}", serde_json::to_string_pretty(&report)?),
            (false, true) => print!("{}\n{report}", report.timeline_text()),
            (false, false) => print!("{report}"),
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
        let read = |file: &Path| anyhow::Ok(serde_json::from_slice::<Outcome>(&std::fs::read(file)?)?);
        let cannot = |file: &Path| format!("cannot merge {}", file.display());
        let mut merged = read(&self.files[0]).with_context(|| cannot(&self.files[0]))?;
        for file in &self.files[1..] {
            read(file).and_then(|outcome| merged.merge(outcome)).with_context(|| cannot(file))?;
        }
        if !merged.whole {
            eprintln!("note: these files cover only {:.0}% of the load", merged.share * 100.0);
        }
        self.output.print(&merged)
    }
}

#[derive(clap::Args)]
pub struct PreloadArgs {
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// What `bench --preloaded` will call these players. Running it again adds only those missing
    #[arg(long)]
    name: String,
    /// Each has three keys and 1.5 kB of data
    #[arg(long, value_name = "N")]
    players: u32,
    /// Creates only these regions' players [default: all]
    #[arg(long, value_delimiter = ',')]
    regions: Vec<String>,
    /// Creates only the I-th of N equal parts of them, counting from 1
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    part: super::options::Part,
}

impl PreloadArgs {
    pub fn run(self) -> Result<()> {
        let load = Load {
            players: Some(self.players),
            preloaded: Some(self.name),
            roam_every: 0,
            ..Load::reference(1, 1)
        };
        let share = Share { regions: self.regions, part: self.part, ..Share::default() };
        let plan = Plan::new(Cluster::load(&self.cluster)?, load, &share)?;
        let began = Instant::now();
        bulk::create_players(&plan, &bulk::load_scripts(&plan)?, true)?;
        let (players, seconds) =
            (plan.rosters().map(|roster| roster.len()).sum::<usize>(), began.elapsed().as_secs_f64());
        println!(
            "{players} players, {} keys, in {seconds:.0} s ({:.0} players/s)",
            3 * players,
            players as f64 / seconds
        );
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct ClusterFileArgs {
    /// The round trips between the machines, from which the floor is computed
    #[arg(long, value_name = "FILE", default_value = "five-regions")]
    topology: PathBuf,
    /// Each node's region and Redis address
    #[arg(required = true, value_name = "REGION=HOST:PORT")]
    nodes: Vec<String>,
}

impl ClusterFileArgs {
    pub fn run(self) -> Result<()> {
        let mut cluster = Cluster {
            nodes: Vec::new(),
            topology: Topology::load(&self.topology)?,
            lab: None,
            login: Default::default(),
        };
        for node in &self.nodes {
            let (region, resp) =
                node.split_once('=').with_context(|| format!("{node:?} is not REGION=HOST:PORT"))?;
            cluster.topology.region(region)?;
            let name = format!("{region}-{}", cluster.nodes_in(region).count() + 1);
            cluster.nodes.push(Node { name, region: region.into(), resp: resp.into(), ..Node::default() });
        }
        println!("{}", serde_json::to_string_pretty(&cluster)?);
        Ok(())
    }
}
