//! The command line.

mod backup;
mod connection;
mod init;
mod node;
mod restore;
mod status;
mod verify;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
pub use connection::{Connection, Target};
use indicatif::{ProgressBar, ProgressStyle};

use crate::config::Config;

/// A key-value store, replicated across regions, that acknowledges a write in one round trip.
#[derive(Parser)]
#[command(name = "onetrip", version)]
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
    /// Runs a node until SIGTERM or SIGINT
    Serve {
        /// See docs/configuration.md
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Only checks the config
        #[arg(long)]
        check: bool,
    },
    /// Shows nodes, shards, leaders, lag, witness records and the share of each path
    Status(status::Args),
    /// Compares each shard's replicas at one log index. Exits 0 if all are alike, 1 if some differ, and 2 if
    /// not all could be compared
    Verify(verify::Args),
    /// Adds, removes or replaces a node while the cluster serves
    Node(node::Args),
    /// Writes all the data of a running cluster, as of one moment, to a file
    Backup(backup::Args),
    /// Checks a backup, and then writes it into a running cluster that has no keys yet
    Restore(restore::Args),
}

impl Cli {
    pub fn run(self) -> ExitCode {
        // For `verify`, 1 would say that replicas differ.
        let on_error = if matches!(self.command, Command::Verify(_)) { 2 } else { 1 };
        let outcome = match self.command {
            Command::Init(args) => init::run(args).map(|()| 0),
            Command::Password => init::hash_password().map(|()| 0),
            Command::Serve { config, check: true } => {
                Config::load(&config).and_then(|config| config.security()).map(|_| 0)
            }
            Command::Serve { config, .. } => Config::load(&config).and_then(crate::serve::run).map(|()| 0),
            Command::Status(args) => status::run(args).map(|()| 0),
            Command::Verify(args) => verify::run(args),
            Command::Node(args) => node::run(args).map(|()| 0),
            Command::Backup(args) => backup::run(args).map(|()| 0),
            Command::Restore(args) => restore::run(args).map(|()| 0),
        };
        ExitCode::from(outcome.unwrap_or_else(|error| {
            eprintln!("onetrip: {error:#}");
            on_error
        }))
    }
}

/// Drawn only on a terminal.
pub fn progress_bar(length: usize, unit: &str) -> ProgressBar {
    let template = format!("{{elapsed:>4}} {{bar:32}} {{pos}}/{{len}} {unit}  {{msg}}");
    ProgressBar::new(length as u64)
        .with_style(ProgressStyle::with_template(&template).expect("a valid template"))
}

fn bytes_bar(bytes: u64, doing: &str) -> ProgressBar {
    let template = format!("{{elapsed:>4}} {{bar:32}} {doing} {{bytes}}/{{total_bytes}}, {{bytes_per_sec}}");
    ProgressBar::new(bytes).with_style(ProgressStyle::with_template(&template).expect("a valid template"))
}
