//! Load for transactions across shards: trades between two players, or deposits in one guild bank.
//!
//! Players come in squads, and gold never leaves a squad unaccounted for: the bank keeps a share for each.
//! So a snapshot of one squad's wallets and the bank must always add up, and is taken while the load runs.

mod driver;
mod economy;

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::{Load, Window};
use crate::cluster::Cluster;
use crate::histogram::Histogram;
use crate::resp::Client;
use crate::status::Status;
pub use economy::Economy;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Workload {
    /// Players' own writes and reads
    Reference,
    /// One script gives an item to another player and takes the price
    Trades,
    /// One script moves gold between a wallet and the one guild bank, unless either is short
    Deposits,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Transactions across shards")]
pub struct Options {
    /// For trades and deposits, --rate counts transactions
    #[arg(long, value_enum, default_value_t = Workload::Reference)]
    pub workload: Workload,
    /// Wallets in each snapshot read
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u32).range(2..=16_000))]
    pub squad: u32,
    /// Snapshot reads a second
    #[arg(long, value_name = "R", default_value_t = 2)]
    pub snapshot_rate: u32,
    /// From each region, if `--connections` says. One slow reply delays all behind it on its connection.
    #[arg(skip)]
    pub connections: Option<u32>,
}

impl Options {
    pub fn new(workload: Workload) -> Options {
        Options { workload, squad: 20, snapshot_rate: 2, connections: None }
    }
}

#[derive(Debug, Default, Serialize)]
pub struct Outcome {
    pub regions: Vec<String>,
    pub seconds: u32,
    /// By region, of what fell due after the warm-up. A failure counts as taking for ever.
    #[serde(skip)]
    pub transactions: Vec<Histogram>,
    #[serde(skip)]
    pub snapshots: Histogram,
    /// By region.
    pub p50_ms: Vec<f64>,
    pub p99_ms: Vec<f64>,
    pub max_ms: Vec<f64>,
    /// By region: one trip by the ordered path, with the leaders where they are best placed.
    pub ordered_path_ms: Vec<f64>,
    /// The script found the payer short.
    pub declined: u64,
    pub try_again: u64,
    pub unknown: u64,
    /// How often each of those errors was seen.
    pub errors: BTreeMap<String, u64>,
    /// Each of them added up.
    pub snapshots_checked: u64,
    /// Summed over all nodes, warm-up included.
    pub server_cpu_us_each: Option<f64>,
}

/// An answer that is wrong, in a snapshot or at the end, is an error. `meanwhile` runs beside the load.
pub fn run<T: Send>(
    cluster: &Cluster,
    load: &Load,
    options: &Options,
    meanwhile: impl FnOnce(Window, &Economy) -> Result<T> + Send,
) -> Result<(Outcome, T)> {
    let economy = &Economy::new(options, load.player_count());
    // The last that answers, since experiments kill the first.
    let any_client = || {
        cluster
            .nodes
            .iter()
            .rev()
            .find_map(|node| Client::connect(&node.resp).ok())
            .context("no node answers")
    };
    economy.create(&mut any_client()?)?;
    let cpu_seconds = || {
        let status = Status::fetch(&cluster.nodes[0].resp).ok()?;
        status.nodes.iter().map(|node| node.up.then_some(node.cpu_seconds)).sum::<Option<f64>>()
    };
    let (cpu_before, window) = (cpu_seconds(), driver::window(load));
    let (driven, side_result) = std::thread::scope(|scope| {
        let side = scope.spawn(move || meanwhile(window, economy));
        (driver::drive(cluster, load, options, economy, window), side.join().expect("it does not panic"))
    });
    let (mut outcome, paid_in) = driven?;
    let sent = f64::from(load.rate) * f64::from(load.seconds + load.warmup);
    outcome.server_cpu_us_each =
        cpu_before.zip(cpu_seconds()).map(|(before, after)| (after - before) * 1e6 / sent);
    let bank = economy.audit(&mut any_client()?)?;
    ensure!(
        outcome.unknown > 0 || bank == paid_in,
        "the bank holds {bank}, but the replies add up to {paid_in}"
    );

    let topology = &cluster.topology;
    let leader = topology.best_leader(&[], |costs| costs.named + costs.raft / 1000.0);
    outcome.ordered_path_ms =
        (0..topology.regions.len()).map(|at| topology.costs(at, leader, &[]).direct).collect();
    let percentile =
        |percent| outcome.transactions.iter().map(|times| times.percentile_ms(percent)).collect();
    (outcome.p50_ms, outcome.p99_ms, outcome.max_ms) =
        (percentile(50.0), percentile(99.0), percentile(100.0));
    Ok((outcome, side_result?))
}

impl Display for Outcome {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut row = |label: &str, cells: Vec<String>| {
            writeln!(
                f,
                "{}",
                cells.iter().fold(format!("{label:24}"), |line, cell| format!("{line}{cell:>10}"))
            )
        };
        row("ms", self.regions.clone())?;
        let rows = [("p50", &self.p50_ms), ("p99", &self.p99_ms), ("slowest", &self.max_ms)];
        for (label, values) in rows.into_iter().chain([("one ordered write", &self.ordered_path_ms)]) {
            row(label, values.iter().map(|&ms| super::render::millis(ms)).collect())?;
        }
        let Outcome { declined, try_again, unknown, snapshots_checked, .. } = self;
        let rate = self.transactions.iter().map(Histogram::count).sum::<u64>() / u64::from(self.seconds);
        writeln!(
            f,
            "{rate} a second; {declined} declined for lack of gold, {try_again} TRYAGAIN, {unknown} UNKNOWN"
        )?;
        self.errors.iter().try_for_each(|(error, count)| writeln!(f, "{count:>10} {error}"))?;
        if let Some(cpu_us) = self.server_cpu_us_each {
            writeln!(f, "{cpu_us:.0} us of server CPU each")?;
        }
        let (p50, slowest) = (self.snapshots.percentile_ms(50.0), self.snapshots.percentile_ms(100.0));
        writeln!(
            f,
            "{snapshots_checked} snapshots (p50 {p50:.0} ms, slowest {slowest:.0} ms) and the final state add up"
        )
    }
}
