//! `onetrip-lab`: local clusters, link delays, faults, load and checkers.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use onetrip_lab::{Fault, UpOptions, bench, check, demo, experiment, local, process, proxy};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Local Onetrip clusters, link delays, faults, load and checkers
#[derive(Parser)]
#[command(name = "onetrip-lab", version)]
enum Cli {
    /// Runs a cluster on this machine, with wide-area delays between its regions, until Ctrl-C
    Up(UpOptions),
    /// As `up`, and shows a few real writes from each region
    Demo(UpOptions),
    /// Breaks or mends something in a running lab
    Fault {
        /// The folder given to `up`
        #[arg(long)]
        dir: PathBuf,
        #[command(subcommand)]
        fault: Fault,
    },
    /// Offers the reference workload, checks every answer, and reports latency beside the floor
    Bench(Box<bench::BenchArgs>),
    /// Makes one report of the results of several generators
    BenchMerge(bench::MergeArgs),
    /// Creates players in bulk, for `bench --preloaded`
    Preload(bench::PreloadArgs),
    /// Waits until several machines have all run this, and prints the Unix time when the last did
    Rendezvous(bench::RendezvousArgs),
    /// Prints a cluster file that describes real machines
    ClusterFile(bench::ClusterFileArgs),
    /// Runs benchmarks that start their own clusters, and prints their figures beside the targets
    Experiment(experiment::Args),
    /// Draws the README's plot from saved results
    Plot(experiment::PlotArgs),
    /// Starts a cluster, breaks it under load, and checks what clients saw against the promises
    Check(check::Args),
    /// One node's delay proxy, which `up` starts
    #[command(hide = true)]
    Proxy,
}

fn run(cli: Cli) -> Result<()> {
    match cli {
        Cli::Check(args) => check::run(args),
        Cli::Up(options) => local::up(&options, |cluster| {
            local::print_addresses(cluster);
            println!("Every shard serves. Ctrl-C stops the cluster.");
            Ok(())
        }),
        Cli::Demo(options) => local::up(&options, demo::show),
        Cli::Bench(args) => args.run(),
        Cli::BenchMerge(args) => args.run(),
        Cli::Preload(args) => args.run(),
        Cli::Rendezvous(args) => args.run(),
        Cli::ClusterFile(args) => args.run(),
        Cli::Experiment(args) => args.run(),
        Cli::Plot(args) => args.run(),
        Cli::Proxy => proxy::serve(),
        Cli::Fault { dir, fault } => local::apply(&dir, fault).map(|done| println!("{done}")),
    }
}

fn main() -> ExitCode {
    onetrip_commands::abort_on_panic_outside_commands();
    process::raise_file_limit();
    match run(Cli::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
