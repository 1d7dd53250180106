//! The flags of `bench`. Their defaults are the reference workload.

use std::hash::BuildHasher;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use foldhash::quality::FixedState;
use serde::{Deserialize, Serialize};

use super::shape::Shape;

/// What the whole cluster is offered. It is the same for all generators of one run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Parser)]
#[command(about = None, long_about = None)]
pub struct Load {
    /// Writes a second, over all regions and all generators
    #[arg(long, value_name = "R", value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u32).range(1..=86_400))]
    pub seconds: u32,
    /// Seconds of the same load beforehand, checked but not timed
    #[arg(long, value_name = "S", default_value_t = 2)]
    pub warmup: u32,
    #[arg(long, value_enum, default_value_t = Mix::Reference)]
    pub mix: Mix,
    /// What sessions, gear and items hold
    #[arg(long, value_enum, default_value_t)]
    #[serde(default)]
    pub values: Values,
    #[arg(long, value_name = "N", default_value_t = 1.0)]
    pub reads_per_write: f64,
    /// [default: 7 for each write a second]
    #[arg(long, value_name = "N")]
    pub players: Option<u32>,
    /// Uses the --players that `preload --name NAME` made, instead of creating fresh ones
    #[arg(long, value_name = "NAME", requires = "players")]
    pub preloaded: Option<String>,
    /// The share of writes sent as soon as that player's last was acknowledged
    #[arg(long, value_name = "SHARE", default_value_t = 0.2)]
    pub back_to_back: f64,
    /// Sends each player's writes this many at once
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub pipeline: u32,
    /// One write in this many is a player's first from a new region. 0 for none
    #[arg(long, value_name = "N", default_value_t = 500)]
    pub roam_every: u32,
    /// Extra writes a second on one guild bank, from all regions
    #[arg(long, value_name = "R", default_value_t = 0)]
    pub hot_rate: u32,
    /// Reads a second of that bank
    #[arg(long, value_name = "R", default_value_t = 0)]
    pub hot_read_rate: u32,
    /// Sends writes without ONCE, and so never repeats them
    #[arg(long = "no-once", action = clap::ArgAction::SetFalse)]
    pub once: bool,
    /// Gives up a write that fails, instead of repeating it (through another region if need be)
    #[arg(long = "no-retry", action = clap::ArgAction::SetFalse)]
    pub retry: bool,
    /// Sends every request in a BATCH of its own, as our packages do, in place of ONCE
    #[arg(long, conflicts_with = "once")]
    #[serde(default)]
    pub batch: bool,
    /// Which node of its region a request goes to
    #[arg(long, value_enum, default_value_t = Routing::Any)]
    pub routing: Routing,
    #[command(flatten)]
    pub uneven: UnevenShares,
    #[command(flatten)]
    pub shape: Shape,
}

/// Traffic that takes the place of some of the players' routine writes. `--workload` names usual
/// mixes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "Uneven traffic, each as a share of --rate")]
pub struct UnevenShares {
    /// Credits from another region, all of them to one player in ten
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    pub abroad: f64,
    /// Rewards that a host pays at one instant to a lobby of 2 to 100 players, some of them abroad
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    pub lobbies: f64,
    /// Writes of a session by its player and, at the same instant, by a second device anywhere
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    pub second_devices: f64,
    /// Purchases from another player, a tenth of them from a popular one
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    pub trades: f64,
    /// Reads of two players' wallets at once, on top of the other reads
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    pub pair_reads: f64,
}

impl UnevenShares {
    /// The share of all writes that these are.
    pub fn writes(&self) -> f64 {
        self.abroad + self.lobbies + self.second_devices + self.trades
    }

    fn each(&mut self) -> [&mut f64; 5] {
        let UnevenShares { abroad, lobbies, second_devices, trades, pair_reads } = self;
        [abroad, lobbies, second_devices, trades, pair_reads]
    }

    /// Takes from a workload's `usual` shares those that no flag has set.
    pub fn or(mut self, mut usual: UnevenShares) -> UnevenShares {
        for (own, usual) in
            self.each().into_iter().zip(usual.each()).filter(|(own, _)| **own == 0.0)
        {
            *own = *usual;
        }
        self
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Routing {
    /// One drawn at random for each request, as through a load balancer
    Any,
    /// The one that the region's slot map names, as a Redis Cluster client chooses
    Cluster,
    /// Always the same one for a player, and the same connection while it has requests in flight
    Player,
    /// Through an `onetrip proxy` that is started for each region. Writes then go without ONCE
    Proxy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Mix {
    /// Purchases, credits, sessions, inventories and guild banks
    Reference,
    /// Only plain SETs of 750 bytes
    Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Values {
    /// Bytes that do not compress
    #[default]
    Random,
    /// JSON that zstd compresses about 3 to 1, in batches of values
    Json,
    /// Random bytes, 16 times as many: 12,000 in a session or gear
    Large,
}

impl Load {
    /// The reference workload.
    pub fn reference(rate: u32, seconds: u32) -> Load {
        Load { rate, seconds, ..Load::parse_from(["", "--rate=1", "--seconds=1"]) }
    }

    /// Whether a write that fails is sent again.
    pub fn repeats(&self) -> bool {
        self.once && self.retry
    }

    pub fn player_count(&self) -> u32 {
        self.players.unwrap_or(self.rate.saturating_mul(7))
    }

    pub(super) fn logins_per_s(&self) -> f64 {
        self.shape.stay.map_or(0.0, |stay| f64::from(self.player_count()) / f64::from(stay))
    }

    pub(super) fn validate(&self) -> Result<()> {
        ensure!(
            (0.0..=100.0).contains(&self.reads_per_write),
            "--reads-per-write must be between 0 and 100"
        );
        ensure!(
            (0.0..=0.9).contains(&self.back_to_back),
            "--back-to-back must be between 0 and 0.9"
        );
        let is_valid = self.uneven.clone().each().iter().all(|share| (0.0..=1.0).contains(*share));
        ensure!(
            is_valid && self.uneven.writes() <= 0.9,
            "uneven traffic may be between 0 and 0.9 of all writes"
        );
        ensure!(
            self.roam_every == 0 || self.roam_every >= 20,
            "--roam-every must be 0, or at least 20"
        );
        self.shape.validate()
    }
}

/// Which part of the load this generator drives, and with what.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "This generator")]
pub struct Share {
    /// Drives only these regions' share of the load [default: all]
    #[arg(long, value_delimiter = ',')]
    pub regions: Vec<String>,
    /// Drives only the I-th of N equal parts of those regions' players, counting from 1
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    pub part: Part,
    /// The Unix time at which all generators of a run begin. Allow time to create the players
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u64>,
    /// Decides the players' names and what they do. A second run on one cluster needs another
    /// [default: random]
    #[arg(long, value_name = "N", default_value_t = rand::random(), hide_default_value = true)]
    pub seed: u64,
    /// Connections for ordinary traffic to each region [default: by rate]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub connections: Option<u32>,
    /// [default: by rate]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=256))]
    pub threads: Option<u32>,
    /// Avoids a node while its /readyz fails, as a load balancer does
    #[arg(long)]
    pub health_checks: bool,
    /// Where players go while their region's nodes do not work, in place of the other regions
    #[arg(long, value_name = "HOST:PORT")]
    pub standby: Option<String>,
}

impl Share {
    /// Names a run's data, in the same way for all generators that start together.
    pub(super) fn run(&self) -> u32 {
        super::player::scramble(self.start_at.unwrap_or(self.seed)) as u32
    }

    /// Differs between the generators of a run, even if they were given one seed.
    pub(super) fn own_seed(&self) -> u64 {
        FixedState::default().hash_one((self.seed, &self.regions, self.part))
    }

    /// The same share, of a run with new data.
    pub(crate) fn reseeded(&self) -> Share {
        Share { seed: rand::random(), ..self.clone() }
    }

    /// How long it is until `--start-at`, if that was given.
    pub(super) fn time_to_start(&self) -> Result<Option<Duration>> {
        let start = self.start_at.map(|time| SystemTime::UNIX_EPOCH + Duration::from_secs(time));
        let wait = start.map(|start| start.duration_since(SystemTime::now())).transpose();
        wait.context("--start-at passed before the players were created; give a later time")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Part {
    /// From 0.
    pub index: u32,
    pub of: u32,
}

impl Default for Part {
    fn default() -> Part {
        Part { index: 0, of: 1 }
    }
}

impl Part {
    /// This part of `all`. The parts cover it without overlap.
    pub fn slice(self, all: std::ops::Range<u32>) -> std::ops::Range<u32> {
        let edge = |index: u32| {
            all.start + (all.len() as u64 * u64::from(index) / u64::from(self.of)) as u32
        };
        edge(self.index)..edge(self.index + 1)
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Part> {
        let (number, of) = text.split_once('/').context("expected I/N, such as 2/4")?;
        let (number, of): (u32, u32) = (number.parse()?, of.parse()?);
        ensure!((1..=of).contains(&number), "I must be between 1 and N");
        Ok(Part { index: number - 1, of })
    }
}
