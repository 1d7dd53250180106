//! The simulator's command line. Build it with `--profile sim`.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, Subcommand};
use indicatif::ProgressBar;
use onetrip_commands::Executor;
use onetrip_sim::campaign::Campaign;
use onetrip_sim::schedule::Options;
use onetrip_sim::{sabotage, scenario, schedule};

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
    /// Adds a stream of handoffs, moves and clocks that are hours wrong to each schedule.
    #[arg(long, global = true)]
    restless: bool,
    /// Makes the rare conditions common: seven regions, mixed settings, tiny bounds, long and dense
    /// schedules.
    #[arg(long, global = true)]
    harsh: bool,
    /// Keeps the leases in one shard, and flushes it now and then.
    #[arg(long, global = true)]
    flushes: bool,
    /// Flushes all shards among trades of fresh keys, in place of the usual workload.
    #[arg(long, global = true, conflicts_with_all = ["flushes", "assorted", "finalized"])]
    flushes_of_all: bool,
    /// Has most operations call a function too, and changes the functions now and then.
    #[arg(long, global = true, conflicts_with_all = ["assorted", "finalized"])]
    functions: bool,
    /// Has scripts build the names of keys, in half the operations that stay within one tag.
    #[arg(long, global = true, conflicts_with = "assorted")]
    built_keys: bool,
    /// Lets a gateway send a leader only a few requests for each grant of credit.
    #[arg(long, global = true, conflicts_with = "assorted")]
    scarce_credit: bool,
    /// Adds chains, in which commands keep their order though they share no tag.
    #[arg(long, global = true, conflicts_with_all = ["assorted", "flushes_of_all", "finalized"])]
    chains: bool,
    /// Adds regions that have only gateways, and puts about half of the clients there.
    #[arg(long, global = true, conflicts_with_all = ["assorted", "pops", "finalized"])]
    gateway_regions: bool,
    /// Adds pipelines of reads of one player, which are joined.
    #[arg(long, global = true, conflicts_with_all = ["assorted", "flushes_of_all"])]
    logins: bool,
    /// Lets every schedule's crashes leave old copies of disks behind, not only some schedules'.
    #[arg(long, global = true)]
    forgetful: bool,
    /// Holds single kinds of message back while voters and leaders change.
    #[arg(long, global = true)]
    meddling: bool,
    /// Sends commands of many shapes under jumping dates, in place of the usual workload.
    #[arg(long, global = true, conflicts_with = "flushes")]
    assorted: bool,
    /// Adds lists to those commands, and queues that must neither lose nor double a job.
    #[arg(long, global = true, requires = "assorted")]
    lists: bool,
    /// Adds streams to those commands, and ledgers whose ids must be those that clients were told.
    #[arg(long, global = true, requires = "assorted", conflicts_with = "finalized")]
    streams: bool,
    /// Has jobs do those commands that they can, however small.
    #[arg(long, global = true, requires = "assorted")]
    jobs: bool,
    /// Has blocking pops wait among pushes and deletions, in place of the usual workload.
    #[arg(long, global = true, conflicts_with_all = ["assorted", "finalized"])]
    pops: bool,
    /// When the active version is raised. By default, each seed draws that.
    #[arg(long, global = true)]
    finalized: Option<schedule::Finalized>,
    /// Has home regions read under leases, and freezes one machine if they go by two clocks.
    #[arg(long, global = true)]
    local_reads: bool,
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
    /// Prints two hashes of each schedule's whole run, for `scripts/same-traces`.
    Fingerprints {
        #[arg(long, default_value_t = 10_000)]
        seeds: u64,
    },
    /// Prints every step of one schedule.
    Replay {
        seed: u64,
        /// With this rule broken on purpose.
        #[arg(long = "break")]
        rule: Option<String>,
    },
    /// Prints what happens in scenario files.
    Scenario {
        files: Vec<PathBuf>,
        /// Writes it into the files. Read the diff before you keep it.
        #[arg(long)]
        accept: bool,
        /// Prints every step.
        #[arg(long)]
        trace: bool,
        #[arg(long = "break")]
        rule: Option<String>,
    },
    /// Breaks each safety rule in turn, and shows which check notices.
    Breaks {
        /// Default: all.
        rules: Vec<String>,
        /// How many random schedules to try for each.
        #[arg(long, default_value_t = 20_000)]
        seeds: u64,
        /// Only a random schedule counts as having noticed.
        #[arg(long)]
        no_scenarios: bool,
    },
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let threads = arguments
        .threads
        .unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let Arguments {
        restless,
        harsh,
        flushes,
        flushes_of_all,
        built_keys,
        scarce_credit,
        chains,
        logins,
        forgetful,
        meddling,
        assorted,
        lists,
        jobs,
        local_reads,
        ..
    } = arguments;
    let options = Options {
        restless,
        harsh,
        flushes,
        flushes_of_all,
        built_keys,
        scarce_credit,
        chains,
        logins,
        forgetful,
        meddling,
        assorted,
        lists,
        jobs,
        functions: arguments.functions,
        pops: arguments.pops,
        gateway_regions: arguments.gateway_regions,
        streams: arguments.streams,
        finalized: arguments.finalized,
        local_reads,
        ..Options::default()
    };
    let passed = match arguments.command {
        Command::Run { seeds, first, max_failures } => {
            run(first, seeds, options, max_failures, threads)
        }
        Command::Fingerprints { seeds } => print_fingerprints(seeds, options, threads),
        Command::Replay { seed, rule } => sabotage::switch_on(rule) && replay(seed, options),
        Command::Scenario { files, accept, trace, rule } => {
            sabotage::switch_on(rule) && files.iter().all(|file| perform(file, accept, trace))
        }
        Command::Breaks { rules, seeds, no_scenarios } => {
            sabotage::hunt(&rules, seeds, options, !no_scenarios, threads)
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(first: u64, seeds: u64, options: Options, max_failures: usize, threads: usize) -> bool {
    let started = Instant::now();
    let campaign = Campaign {
        seeds: first..first.saturating_add(seeds),
        options,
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
        "{schedules} schedules from seed {first}, {failed} failed, in {seconds:.1} s on \
         {threads} threads"
    );
    if failed > 0 {
        println!("`onetrip-sim replay SEED` shows what happened");
    }
    failed == 0
}

/// A schedule that breaks a promise is marked, so that it differs from one that does not.
fn print_fingerprints(seeds: u64, options: Options, threads: usize) -> bool {
    let campaign = Campaign {
        seeds: 0..seeds,
        options: Options { fingerprinted: true, ..options },
        threads,
        prepare: &|| {},
        is_enough: &|_| false,
        progress: ProgressBar::new(seeds),
    };
    let findings = campaign.run();
    findings.fingerprints.iter().all(|(seed, fingerprint)| {
        let outcome = if findings.failures.contains_key(seed) { "failed" } else { "passed" };
        writeln!(std::io::stdout(), "{seed} {outcome} {fingerprint}").is_ok()
    })
}

fn replay(seed: u64, options: Options) -> bool {
    let report = schedule::run(seed, &mut Executor::default(), Options { traced: true, ..options });
    let verdict =
        report.verdict.as_ref().map_or_else(ToString::to_string, |()| "every promise held".into());
    // A reader that has seen enough may close the pipe.
    let _ =
        writeln!(std::io::stdout(), "{}seed {seed}: {verdict}", report.trace.unwrap_or_default());
    report.verdict.is_ok()
}

fn perform(file: &Path, accept: bool, traced: bool) -> bool {
    let script =
        std::fs::read_to_string(file).unwrap_or_else(|error| panic!("{}: {error}", file.display()));
    let performance = scenario::perform(&script, traced);
    let _ =
        write!(std::io::stdout(), "{}{}", performance.trace.unwrap_or_default(), performance.text);
    match &performance.verdict {
        Err(violation) => println!("{}: {violation}", file.display()),
        Ok(()) if accept => {
            std::fs::write(file, performance.text).expect("the scenario can be written")
        }
        Ok(()) => {}
    }
    performance.verdict.is_ok()
}
