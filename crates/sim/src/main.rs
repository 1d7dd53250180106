//! The simulator's command line. Build it with `--profile sim`.

use std::io::Write;
use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, Subcommand};
use indicatif::ProgressBar;
use onetrip_commands::Executor;
use onetrip_sim::campaign::Campaign;
use onetrip_sim::schedule;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the real protocol over a simulated network, disk and clock, and checks its promises.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Default: one for each core.
    #[arg(long, global = true)]
    threads: Option<usize>,
}

#[derive(Subcommand)]
enum Command {
    /// Runs random fault schedules, and prints what they covered.
    Run {
        #[arg(long, default_value_t = 10_000)]
        seeds: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value_t = 20)]
        max_failures: usize,
    },
    /// Prints every step of one schedule.
    Replay { seed: u64 },
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let threads =
        arguments.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let passed = match arguments.command {
        Command::Run { seeds, first, max_failures } => run(first, seeds, max_failures, threads),
        Command::Replay { seed } => replay(seed),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(first: u64, seeds: u64, max_failures: usize, threads: usize) -> bool {
    let started = Instant::now();
    let campaign = Campaign {
        seeds: first..first.saturating_add(seeds),
        threads,
        prepare: &|| {},
        is_enough: &|findings| findings.failures.len() >= max_failures,
        progress: ProgressBar::new(seeds),
    };
    let findings = campaign.run();
    print!("{}", findings.coverage);
    for (seed, violation) in &findings.failures {
        println!("seed {seed}: {violation}");
    }
    let (schedules, failed, seconds) =
        (findings.schedules, findings.failures.len(), started.elapsed().as_secs_f64());
    println!(
        "{schedules} schedules from seed {first}, {failed} failed, in {seconds:.1} s on {threads} threads"
    );
    if failed > 0 {
        println!("`onetrip-sim replay SEED` shows what happened");
    }
    failed == 0
}

fn replay(seed: u64) -> bool {
    let report = schedule::run(seed, &mut Executor::default(), true);
    let verdict = report.verdict.as_ref().map_or_else(ToString::to_string, |()| "every promise held".into());
    // A reader that has seen enough may close the pipe.
    let _ = writeln!(std::io::stdout(), "{}seed {seed}: {verdict}", report.trace.unwrap_or_default());
    report.verdict.is_ok()
}
