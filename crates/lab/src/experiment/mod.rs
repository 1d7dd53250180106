//! One-command benchmarks. Each starts its own clusters, applies its faults under load, prints its
//! figures beside their targets, saves them, and cleans up.
//!
//! A missed target is reported, not an error: speed depends on the machine. A wrong answer is an
//! error, and so is a median that beats the floor.

mod comparison;
mod failover;
mod feed;
mod findings;
mod growth;
mod harness;
mod latency;
mod leaderboard;
mod links;
mod moving;
mod network;
mod others;
mod overload;
mod owners;
mod plot;
mod rebuild;
mod saturation;
mod scaling;
mod slow_machines;
mod stall;
mod transactions;
mod upgrade;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::ValueEnum;

pub use plot::PlotArgs;

use crate::process;
use harness::Harness;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Name {
    /// The delay proxies alone, carrying what --rate writes a second would send through them
    Links,
    /// With real packets, of which every link loses none, 0.01%, 0.1% and 1%. It needs root
    LossyLinks,
    /// With real packets, the best region for leaders loses 1% on all its links. It needs root
    LossyRegion,
    /// With real packets, 0.1% are lost, and one link drops all for 0.2 s every 10 s. It needs root
    FlickeringLink,
    /// With real packets, and one link that is too small for its load. It needs root
    NarrowLink,
    /// With real packets, the leader dies before its successor has sent much. It needs root
    ColdFailover,
    /// With real packets and TLS, a node comes back empty, or after 15 s. It needs root
    Rebuild,
    /// With every link at 100 ms, a write takes one round trip, and two with write_path=raft
    RoundTrips,
    /// Each write_path beside its latency model
    Paths,
    /// 1,000 pipelined INCRs of one key
    Pipeline,
    /// Writes, reads, pipelines and moving players beside the floor
    Floor,
    /// The log stalls for 3 s, with three nodes a region
    Stall,
    /// The log stalls until a witness holds two million records
    FullWitness,
    /// The log stalls for 60 s, with little memory
    LongStall,
    /// 5,000 writes a second on one key
    HotKey,
    /// The rate at which one key saturates
    HotKeyLimit,
    /// 5,000 ZINCRBYs a second from all regions, on a sorted set of a million members
    Leaderboard,
    /// The server's time for ZADD, ZRANK and a top hundred on such a set, on one node
    LeaderboardCost,
    /// The leader dies with 200,000 writes acknowledged but not ordered
    LeaderBacklog,
    /// The same, and the next leader dies during recovery
    LeaderTwice,
    /// The leader dies with no backlog
    LeaderDeath,
    /// The leader dies, returns 30 s later, and catches up under load
    LeaderReturns,
    /// The leader's region is cut off, so that only its silence tells
    LeaderSilence,
    /// At light load, the leader's machine stops for 150 ms, and in another run for 3 s
    LeaderPause,
    /// The leader is stopped with SIGTERM
    LeaderHandoff,
    /// A shard's owner is paused for 3 s under pipelines, with three nodes a region
    OwnerPaused,
    /// The same, but it is killed
    OwnerKilled,
    /// The same, but it is removed, so that its shards move
    OwnerDrained,
    /// Each region, and each pair of regions, goes down
    RegionsDown,
    /// The leaders' region gets one more node
    AddNode,
    /// A dead node is replaced
    ReplaceNode,
    /// A cluster grows from one place to five, moves a region, and replaces a lost one
    MoveRegions,
    /// The release in --server is upgraded node by node, taken back, upgraded again and finalized
    Upgrade,
    /// Surges and failures near the best rate, which is found first unless --rate gives it
    Overload,
    /// Three of fifteen nodes lose 40% of their time, with TLS and 256 shards
    SlowMachines,
    /// The rate held by one, two and four nodes a region, each on one core
    Scaling,
    /// Uncontended trades between two players in different shards
    Trades,
    /// 5,000 players a second pay into one guild bank, or draw on it
    Deposits,
    /// Many buyers race for one item, and opposing trades run side by side
    Contention,
    /// A gateway, and then the leaders, are killed in the middle of trades
    AbandonedLocks,
    /// How far the change feed is behind, and what reading it costs the players
    Feed,
    /// The same on one cluster, with consumers that come and go, for a machine whose speed varies
    FeedTurns,
    /// Plain writes at light load on each write_path, etcd and Valkey, for `plot`
    Compare,
    /// The most plain writes a second that Onetrip, etcd and Valkey carry, searched from --rate
    BestRates,
}

#[derive(clap::Args)]
pub struct Args {
    /// Which to run, in order
    #[arg(required = true)]
    names: Vec<Name>,
    /// Writes a second [default: what the target is stated for, mostly 50,000]
    #[arg(long, value_name = "R", value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// The length of each run, where no fault fixes it. For overload, the time after each cause
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u32).range(1..))]
    seconds: Option<u32>,
    /// A topology file, or the name of one in topologies/ [default: five-regions]
    #[arg(long, value_name = "FILE")]
    topology: Option<PathBuf>,
    #[arg(long, value_name = "N")]
    nodes_per_region: Option<u16>,
    /// Overrides a server setting
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// 0 picks a free range
    #[arg(long, value_name = "P", default_value_t = 0)]
    base_port: u16,
    /// For regions-down: only this case
    #[arg(long, value_name = "REGION[,REGION]", value_delimiter = ',')]
    down: Vec<String>,
    /// For lossy-links: only these shares of packets
    #[arg(long, value_name = "PERCENT[,PERCENT]", value_delimiter = ',', value_parser = percent)]
    loss: Vec<f64>,
    /// For overload: only these
    #[arg(long, value_name = "NAME[,NAME]", value_delimiter = ',')]
    story: Vec<overload::Name>,
    /// The `onetrip` that the nodes begin with [default: the one beside this program]
    #[arg(long, value_name = "PROGRAM", value_parser = process::program_at)]
    server: Option<PathBuf>,
    /// For compare and best-rates: only these
    #[arg(long, value_name = "NAME[,NAME]", value_delimiter = ',')]
    #[arg(default_value = "onetrip,etcd,valkey")]
    system: Vec<comparison::System>,
    /// The etcd to compare with
    #[arg(long, value_name = "PROGRAM", default_value = "etcd")]
    etcd: PathBuf,
    /// The Valkey to compare with
    #[arg(long, value_name = "PROGRAM", default_value = "valkey-server")]
    valkey: PathBuf,
    /// Where clusters keep their data while they run. A RAM disk takes the machine's disk out of
    /// the result
    #[arg(long, value_name = "DIR", default_value = ".lab")]
    scratch: PathBuf,
    /// Where the figures are saved
    #[arg(long, value_name = "DIR", default_value = "results")]
    results: PathBuf,
    /// Also prints each run's full report and timeline
    #[arg(long)]
    verbose: bool,
}

fn percent(text: &str) -> Result<f64> {
    let percent = text.parse()?;
    ensure!((0.0..100.0).contains(&percent), "it must be at least 0 and under 100");
    Ok(percent)
}

impl Args {
    pub fn run(self) -> Result<()> {
        process::catch_interrupts();
        for &name in &self.names {
            let experiment = match name {
                Name::Links => links::links,
                Name::LossyLinks => network::lossy_links,
                Name::LossyRegion => network::lossy_region,
                Name::FlickeringLink => network::flickering_link,
                Name::NarrowLink => network::narrow_link,
                Name::ColdFailover => network::cold_failover,
                Name::Rebuild => rebuild::rebuild,
                Name::RoundTrips => latency::round_trips,
                Name::Paths => latency::paths,
                Name::Pipeline => latency::pipeline,
                Name::Floor => latency::floor,
                Name::Stall => stall::short,
                Name::FullWitness => stall::full_witness,
                Name::LongStall => stall::long,
                Name::HotKey => saturation::hot_key,
                Name::HotKeyLimit => saturation::hot_key_limit,
                Name::Leaderboard => leaderboard::increments,
                Name::LeaderboardCost => leaderboard::cost,
                Name::LeaderBacklog => failover::backlog,
                Name::LeaderTwice => failover::twice,
                Name::LeaderDeath => failover::death,
                Name::LeaderReturns => failover::returns,
                Name::LeaderSilence => failover::silence,
                Name::LeaderPause => failover::pause,
                Name::LeaderHandoff => failover::handoff,
                Name::OwnerPaused => owners::paused,
                Name::OwnerKilled => owners::killed,
                Name::OwnerDrained => owners::drained,
                Name::RegionsDown => failover::regions_down,
                Name::AddNode => growth::add_node,
                Name::ReplaceNode => growth::replace_node,
                Name::MoveRegions => moving::move_regions,
                Name::Upgrade => upgrade::upgrade,
                Name::Overload => overload::overload,
                Name::SlowMachines => slow_machines::slow_machines,
                Name::Scaling => scaling::scaling,
                Name::Trades => transactions::trades,
                Name::Deposits => transactions::deposits,
                Name::Contention => transactions::contention,
                Name::AbandonedLocks => transactions::abandoned_locks,
                Name::Feed => feed::feed,
                Name::FeedTurns => feed::turns,
                Name::Compare => comparison::compare,
                Name::BestRates => comparison::best_rates,
            };
            let name = name.to_possible_value().expect("no name is hidden");
            println!("\n== {}: {}", name.get_name(), name.get_help().unwrap_or_default());
            let mut harness = Harness::new(&self, name.get_name())?;
            experiment(&mut harness)?;
            ensure!(!process::interrupted(), "interrupted");
            harness.finish()?;
        }
        Ok(())
    }
}
