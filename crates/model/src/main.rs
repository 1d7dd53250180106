//! `onetrip-model [--quick] [--trace] [--threads N] [NAME]` runs the model checks.

use std::process::ExitCode;

use clap::Parser;
use onetrip_model::check::Size;

/// Checks the protocol's rules exhaustively, and that each deliberate break of one is caught.
#[derive(Parser)]
struct Arguments {
    /// Run only the checks whose names contain this.
    name: Option<String>,
    /// Skip the large checks.
    #[arg(long)]
    quick: bool,
    /// Print the counterexamples of broken rules too.
    #[arg(long)]
    trace: bool,
    /// Default: one for each core.
    #[arg(long)]
    threads: Option<usize>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let threads = arguments.threads.unwrap_or_else(onetrip_model::cores).max(1);
    let mut checks = onetrip_model::all_checks();
    checks.retain(|check| check.size == Size::Quick || !arguments.quick);
    checks.retain(|check| arguments.name.as_ref().is_none_or(|name| check.name.contains(name)));
    if checks.is_empty() {
        eprintln!("no check has such a name; leave it out to run them all");
        return ExitCode::FAILURE;
    }
    let mut status = ExitCode::SUCCESS;
    for check in checks {
        let name = check.name.clone();
        let report = check.run(threads);
        let mark = if report.passed { "ok" } else { "FAILED" };
        let seconds = report.elapsed.as_secs_f64();
        println!(
            "{mark:6} {name:88} {:>11} states {seconds:6.1} s  {}",
            report.states, report.summary
        );
        if arguments.trace || !report.passed {
            report.counterexample.iter().for_each(|step| println!("         {step}"));
        }
        if !report.passed {
            status = ExitCode::FAILURE;
        }
    }
    status
}
