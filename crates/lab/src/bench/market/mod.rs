//! Load for transactions across shards: trades between two players, or deposits in one guild bank.
//!
//! Players come in squads, and gold never leaves a squad unaccounted for: the bank keeps a share
//! for each. So a snapshot of one squad's wallets and the bank must always add up, and is taken
//! while the load runs.

mod driver;
mod economy;

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::workload::region_shares;
use super::{Load, Share, UnevenShares, Window};
use crate::cluster::Cluster;
use crate::floor::FloorCheck;
use crate::histogram::Histogram;
use crate::resp::Client;
use crate::status::Status;
pub use economy::Economy;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Workload {
    /// Players' own writes and reads
    Reference,
    /// The reference, with one player in ten written now and then from abroad: --abroad 0.02
    Abroad,
    /// The reference, with match rewards: --lobbies 0.1
    Lobbies,
    /// The reference, with sessions raced by second devices: --second-devices 0.04
    Devices,
    /// The reference, with trades and readers of pairs: --trades 0.05 --pair-reads 0.05
    Market,
    /// The last four together
    Uneven,
    /// One script gives an item to another player and takes the price
    Trades,
    /// One script moves gold between a wallet and the one guild bank, unless either is short
    Deposits,
}

impl Workload {
    /// What it adds to the reference workload. None if it is transactions alone, which this module
    /// offers.
    pub fn uneven_shares(self) -> Option<UnevenShares> {
        let share = |workload, share| {
            if self == workload || self == Workload::Uneven { share } else { 0.0 }
        };
        (!matches!(self, Workload::Trades | Workload::Deposits)).then(|| UnevenShares {
            abroad: share(Workload::Abroad, 0.02),
            lobbies: share(Workload::Lobbies, 0.1),
            second_devices: share(Workload::Devices, 0.04),
            trades: share(Workload::Market, 0.05),
            pair_reads: share(Workload::Market, 0.05),
        })
    }
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Transactions across shards")]
pub struct Options {
    /// For trades and deposits, --rate counts transactions
    #[arg(long, value_enum, default_value_t = Workload::Reference)]
    pub workload: Workload,
    /// Wallets in each snapshot read
    #[arg(long, value_name = "N", default_value_t = 20)]
    #[arg(value_parser = clap::value_parser!(u32).range(2..=16_000))]
    pub squad: u32,
    /// Snapshot reads a second
    #[arg(long, value_name = "R", default_value_t = 2)]
    pub snapshot_rate: u32,
    #[arg(skip)]
    pub share: Share,
}

impl Options {
    pub fn new(workload: Workload) -> Options {
        Options { workload, squad: 20, snapshot_rate: 2, share: Share::default() }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    pub regions: Vec<String>,
    pub seconds: u32,
    /// The share of the load that was driven.
    pub share: f64,
    /// By region, of what fell due after the warm-up. A failure counts as taking for ever.
    #[serde(skip)]
    pub transactions: Vec<Histogram>,
    /// By region, warm-up included.
    #[serde(skip)]
    pub snapshots: Vec<Histogram>,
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
    #[serde(default)]
    pub floor: FloorCheck,
}

/// An answer that is wrong, in a snapshot or at the end, is an error. `meanwhile` runs beside the
/// load.
pub fn run<T: Send>(
    cluster: &Cluster,
    load: &Load,
    options: &Options,
    meanwhile: impl FnOnce(Window, &Economy) -> Result<T> + Send,
) -> Result<(Outcome, T)> {
    let (topology, Share { regions, part, .. }) = (&cluster.topology, &options.share);
    regions.iter().try_for_each(|name| topology.region(name).map(drop))?;
    let mut shares = region_shares(topology);
    for (share, name) in shares.iter_mut().zip(&topology.regions) {
        let is_driven = regions.is_empty() || regions.contains(name);
        *share = if is_driven { *share / f64::from(part.of) } else { 0.0 };
    }
    let share: f64 = shares.iter().sum();
    let economy = &Economy::new(options, (f64::from(load.player_count()) * share).round() as u32);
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
    let (cpu_before, window) = (cpu_seconds(), driver::window(load, options)?);
    let (driven, side_result) = std::thread::scope(|scope| {
        let side = scope.spawn(move || meanwhile(window, economy));
        (
            driver::drive(cluster, load, options, economy, &shares, window),
            side.join().expect("it does not panic"),
        )
    });
    let (mut outcome, paid_in) = driven?;
    let sent = f64::from(load.rate) * f64::from(load.seconds + load.warmup);
    outcome.server_cpu_us_each =
        cpu_before.zip(cpu_seconds()).map(|(before, after)| (after - before) * 1e6 / sent);
    let bank = economy.audit(&mut any_client()?, share > 1.0 - 1e-6)?;
    ensure!(
        outcome.unknown > 0 || bank == paid_in,
        "the bank holds {bank}, but the replies add up to {paid_in}"
    );

    let leader = topology.best_leader(&[], |costs| costs.named + costs.raft / 1000.0);
    outcome.ordered_path_ms =
        (0..topology.regions.len()).map(|at| topology.costs(at, leader, &[]).direct).collect();
    outcome.note_percentiles();
    outcome.floor = FloorCheck::new(cluster.round_trips());
    outcome.floor.check_regions(topology, "transactions", &outcome.transactions);
    Ok((outcome, side_result?))
}

fn percentiles(by_region: &[Histogram], percent: f64) -> Vec<f64> {
    by_region.iter().map(|times| times.percentile_ms(percent)).collect()
}

impl Outcome {
    fn note_percentiles(&mut self) {
        [self.p50_ms, self.p99_ms, self.max_ms] =
            [50.0, 99.0, 100.0].map(|percent| percentiles(&self.transactions, percent));
    }

    pub fn slowest_snapshot_ms(&self) -> f64 {
        percentiles(&self.snapshots, 100.0).into_iter().fold(0.0, f64::max)
    }

    /// Writes it with its histograms, for `bench-merge`.
    pub(super) fn save(&self, file: &Path) -> Result<()> {
        std::fs::write(file, serde_json::to_vec(&(self, &self.transactions, &self.snapshots))?)
            .with_context(|| format!("cannot write {}", file.display()))
    }

    pub(super) fn load(file: &Path) -> Result<Outcome> {
        let (outcome, transactions, snapshots) = serde_json::from_slice(&std::fs::read(file)?)?;
        Ok(Outcome { transactions, snapshots, ..outcome })
    }

    /// Adds what another generator of the same run recorded.
    pub(super) fn merge(&mut self, other: Outcome) -> Result<()> {
        self.share += other.share;
        ensure!(self.share < 1.0 + 1e-6, "the files cover some players twice");
        let ours = self.transactions.iter_mut().chain(&mut self.snapshots);
        let theirs = other.transactions.iter().chain(&other.snapshots);
        ours.zip(theirs).for_each(|(ours, theirs)| ours.add(theirs));
        self.floor.beaten.extend(other.floor.beaten);
        self.declined += other.declined;
        self.try_again += other.try_again;
        self.unknown += other.unknown;
        self.snapshots_checked += other.snapshots_checked;
        for (error, count) in other.errors {
            *self.errors.entry(error).or_default() += count;
        }
        self.note_percentiles();
        Ok(())
    }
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
        for (label, values) in
            rows.into_iter().chain([("one ordered write", &self.ordered_path_ms)])
        {
            row(label, values.iter().map(|&ms| super::render::millis(ms)).collect())?;
        }
        for (label, percent) in [("p50", 50.0), ("p99", 99.0), ("slowest", 100.0)] {
            let times = percentiles(&self.snapshots, percent).into_iter();
            row(&format!("snapshots' {label}"), times.map(super::render::millis).collect())?;
        }
        let Outcome { declined, try_again, unknown, snapshots_checked, .. } = self;
        let rate =
            self.transactions.iter().map(Histogram::count).sum::<u64>() / u64::from(self.seconds);
        writeln!(
            f,
            "{rate} a second; {declined} declined for lack of gold, {try_again} TRYAGAIN, \
             {unknown} UNKNOWN"
        )?;
        self.errors.iter().try_for_each(|(error, count)| writeln!(f, "{count:>10} {error}"))?;
        if let Some(cpu_us) = self.server_cpu_us_each {
            writeln!(f, "{cpu_us:.0} us of server CPU each")?;
        }
        write!(f, "{}", self.floor)?;
        writeln!(f, "{snapshots_checked} snapshots and the final state add up")
    }
}
