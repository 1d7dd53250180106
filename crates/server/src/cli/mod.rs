//! The command line.
//!
//! `serve` runs a node and `proxy` a proxy, and `init`, `password` and `salvage` work offline.
//! Every other command chooses a node, and sends `ONETRIP` or `FEED` commands to its Redis port, so
//! the operator's machine needs no access to the peer ports.

#[macro_use]
mod printing;

mod backup;
mod changing;
mod choosing;
mod connection;
mod direct;
mod feed;
mod feed_json;
mod init;
mod maintenance;
mod moving;
mod node;
mod password;
mod progress;
mod proxy;
mod region;
mod restore;
mod salvage;
mod settings;
mod signals;
mod starting;
mod status;
mod stored;
mod threads;
mod times;
mod top;
mod upgrade;
mod verify;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::config::Config;

/// A key-value store, replicated across regions, that acknowledges a write in one round trip.
#[derive(Parser)]
#[command(name = "onetrip", version = crate::version::with_formats())]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Writes the configs, certificates and passwords of a new cluster, or of one more node
    Init(init::Args),
    /// Reads a password from standard input, and prints its hash for a config's [[users]]
    Password,
    /// Runs a node until SIGTERM or SIGINT. SIGHUP makes it read its certificates again
    Serve {
        /// See docs/configuration.md
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Only checks the config, its certificates, addresses and data folder, and changes
        /// nothing. The node may be running
        #[arg(long)]
        check: bool,
    },
    /// Runs beside a game server, for any Redis client. Each write that it is given is repeated
    /// through failures, and applied at most once. It stops at SIGTERM or SIGINT
    Proxy(proxy::Args),
    /// Creates a new cluster from the empty nodes listed in `nodes`, and waits until it serves. If
    /// there is a cluster already, it changes nothing
    Bootstrap(starting::BootstrapArgs),
    /// Lets nodes run that wait for missing peers to confirm their disks. Never use it on a disk
    /// that was restored from a copy: acknowledged writes may be lost
    TrustDisks(starting::TrustArgs),
    /// Shows nodes, shards, leaders, lag, witness records and the share of each path
    Status(status::Args),
    /// Shows the busiest and the largest keys, the slowest scripts, and the load of each shard
    Top(top::Args),
    /// Compares each shard's replicas at one log index. Exits 0 if all are alike, 1 if some differ,
    /// and 2 if not all could be compared
    Verify(verify::Args),
    /// Adds, removes, replaces or cordons a node while the cluster serves
    Node(node::Args),
    /// Moves a shard to another node of a region
    Shard(maintenance::ShardArgs),
    /// Adds, removes, moves or renames a region
    Region(region::Args),
    /// Shows each node's version and the cluster's active one, or raises that
    Upgrade(upgrade::Args),
    /// Lists, adds or removes the cluster's users, or changes a password, with no restart
    User(settings::UserArgs),
    /// Shows or changes the settings that belong to the whole cluster, with no restart
    Config(settings::ConfigArgs),
    /// Writes all the data of a running cluster, as of one moment, to a file, a folder or S3
    Backup(backup::Args),
    /// Checks a backup, and then writes it into a cluster, which serves nobody meanwhile. Empty
    /// nodes need no `bootstrap` first
    Restore(restore::Args),
    /// Makes a backup from the data folders of stopped nodes, when no majority is left, and says
    /// what may be missing. It changes nothing in them
    Salvage(salvage::Args),
    /// Prints committed changes as lines of JSON, from a place that it keeps in a file or is given.
    /// Exits 3 if it cannot go on from there without missing changes
    Feed(feed::Args),
}

impl Cli {
    pub fn run(self) -> ExitCode {
        // For `verify`, 1 would say that replicas differ.
        let on_error = if matches!(self.command, Command::Verify(_)) { 2 } else { 1 };
        let outcome = match self.command {
            Command::Init(args) => init::run(args).map(|()| 0),
            Command::Password => password::run().map(|()| 0),
            Command::Serve { config, check: true } => {
                Config::load(&config).and_then(|config| crate::serve::check(&config)).map(|()| 0)
            }
            Command::Serve { config, .. } => crate::serve::run(&config).map(|()| 0),
            Command::Proxy(args) => proxy::run(args).map(|()| 0),
            Command::Bootstrap(args) => starting::bootstrap(args).map(|()| 0),
            Command::TrustDisks(args) => starting::trust_disks(args).map(|()| 0),
            Command::Status(args) => status::run(args).map(|()| 0),
            Command::Top(args) => top::run(args).map(|()| 0),
            Command::Verify(args) => verify::run(args),
            Command::Node(args) => node::run(args).map(|()| 0),
            Command::Shard(args) => maintenance::shard(args).map(|()| 0),
            Command::Region(args) => region::run(args).map(|()| 0),
            Command::Upgrade(args) => upgrade::run(args).map(|()| 0),
            Command::User(args) => settings::user(args).map(|()| 0),
            Command::Config(args) => settings::config(args).map(|()| 0),
            Command::Backup(args) => backup::run(args).map(|()| 0),
            Command::Restore(args) => restore::run(args).map(|()| 0),
            Command::Salvage(args) => salvage::run(args).map(|()| 0),
            Command::Feed(args) => feed::run(args),
        };
        let outcome = outcome.and_then(|code| printing::check().map(|()| code));
        ExitCode::from(outcome.unwrap_or_else(|error| {
            eprintln!("onetrip: {error:#}");
            on_error
        }))
    }
}
