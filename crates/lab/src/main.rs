//! `onetrip-lab`: local clusters, link delays, faults, load and checkers.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use onetrip_lab::{Fault, check, local, process};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Local Onetrip clusters, link delays, faults, load and checkers
#[derive(Parser)]
#[command(name = "onetrip-lab", version)]
enum Cli {
    /// Breaks or mends something in a running lab
    Fault {
        /// The folder given to `up`
        #[arg(long)]
        dir: PathBuf,
        #[command(subcommand)]
        fault: Fault,
    },
    /// Starts a cluster, breaks it under load, and checks what clients saw against the promises
    Check(check::Args),
}

fn run(cli: Cli) -> Result<()> {
    match cli {
        Cli::Check(args) => check::run(args),
        Cli::Fault { dir, fault } => local::apply(&dir, fault).map(|done| println!("{done}")),
    }
}

fn main() -> ExitCode {
    process::raise_file_limit();
    match run(Cli::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
