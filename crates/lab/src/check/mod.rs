//! `onetrip-lab check`: real processes under load and faults, judged from outside.
//!
//! A run is one cluster and a series of rounds. In each round [`clients`] play and record a [`history`]
//! while the [`nemesis`] breaks and mends the cluster. Then the clients read everything once more, the
//! cluster must settle, and the [`judge`] holds the history against the promises. A round that passes is
//! forgotten, so a long run needs no more memory than a short one.

mod clients;
mod evidence;
pub mod health;
mod history;
mod judge;
pub mod nemesis;
mod op;

use std::path::PathBuf;
use std::thread;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use rand::prelude::*;

use self::clients::{Cast, World};
use self::health::{Status, Verdict};
use self::history::{Clock, History, SECOND, Span, Time};
use self::judge::{Breach, Coverage, Promise};
use self::nemesis::{Crash, Deck, Episode, Nemesis};
use crate::local::{Lab, UpOptions};
use crate::process::{self, wait_for};

const ROUND: Time = 40 * SECOND;
const BREACHES_SHOWN: usize = 10;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// For how long to deal faults. The last episode and the last reads come on top
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    /// Fixes the order of episodes and the clients' choices, but not their timing [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Teams of recorded clients, one to six connections each
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u16).range(12..=1000))]
    teams: u16,
    /// Unrecorded 750-byte writes a second, on top
    #[arg(long, default_value_t = 2000, value_name = "RATE")]
    background: u64,
    /// Deal only these episodes [default: all]
    #[arg(long, value_delimiter = ',')]
    episodes: Vec<Episode>,
    /// A new folder for the cluster. It is kept, with the history, only if the check fails
    /// [default: a temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// A topology of three, five or seven regions [default: five-regions]
    #[arg(long, value_name = "FILE")]
    topology: Option<PathBuf>,
    /// [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=10))]
    nodes_per_region: Option<u16>,
    /// The first of the cluster's ports; 0 picks a free range
    #[arg(long, value_name = "P", default_value_t = 0)]
    base_port: u16,
    /// Uses TLS between nodes and for clients, and a password
    #[arg(long)]
    tls: bool,
    /// Overrides a server setting on every node
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

pub fn run(args: Args) -> Result<()> {
    process::catch_interrupts();
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let dir = match &args.dir {
        Some(dir) => dir.clone(),
        None => tempfile::Builder::new().prefix("onetrip-check-").tempdir()?.keep(),
    };
    let used = dir.read_dir().is_ok_and(|mut entries| entries.next().is_some());
    ensure!(
        !used,
        "{} is not empty, and the check would destroy what is in it; name a new folder",
        dir.display()
    );
    println!("Checking for {} s with seed {seed}, in {}", args.seconds, dir.display());

    let options = UpOptions {
        dir: dir.clone(),
        topology: args.topology.clone(),
        nodes_per_region: args.nodes_per_region,
        base_port: Some(args.base_port),
        set: args.set.clone(),
        tls: args.tls,
        password: args.tls.then(|| format!("{:x}", rand::random::<u128>())),
        ..UpOptions::default()
    };
    let coverage = Check::start(&options, &args, seed)?.run(args.seconds * SECOND)?;
    let fast_path = !args.set.iter().any(|it| it.starts_with("write_path") && !it.contains("best"));
    if let Some(breach) = coverage.shortfall(fast_path) {
        bail!("{breach}\nThe logs are in {}", dir.display());
    }
    std::fs::remove_dir_all(dir)?;
    println!("Every promise held. {coverage}");
    Ok(())
}

struct Check {
    lab: Lab,
    clock: Clock,
    cast: Cast,
    deck: Deck,
}

impl Check {
    fn start(options: &UpOptions, args: &Args, seed: u64) -> Result<Check> {
        let lab = Lab::start(options)?;
        ensure!(lab.cluster()?.topology.regions.len() >= 3, "the check needs three regions or more");
        let mut rng = StdRng::seed_from_u64(seed);
        let cast = Cast::new(args.teams.into(), args.background, StdRng::from_rng(&mut rng));
        let episodes = if args.episodes.is_empty() { Episode::value_variants() } else { &args.episodes };
        Ok(Check { lab, clock: Clock::start(), cast, deck: Deck::new(episodes.into(), rng) })
    }

    fn run(mut self, until: Time) -> Result<Coverage> {
        let mut total = Coverage::default();
        for round in 1.. {
            let (history, trouble) = self.play_round(until.min(self.clock.now() + ROUND))?;
            ensure!(
                !process::interrupted(),
                "interrupted; the cluster's files are in {}",
                self.lab.dir().display()
            );
            let judging = Instant::now();
            let breaches: Vec<Breach> = trouble.into_iter().chain(judge::judge(&history)).collect();
            let mut coverage = Coverage::default();
            coverage.add(&history);
            total.add(&history);
            println!(
                "Round {round}, at {} s: {}",
                self.clock.now() / SECOND,
                history.timeline.episodes.join(" ")
            );
            println!("  {coverage}; judged in {:.1?}", judging.elapsed());
            if !breaches.is_empty() {
                evidence::save(self.lab.dir(), &history, &breaches, self.clock)?;
                breaches.iter().take(BREACHES_SHOWN).for_each(|breach| println!("BROKEN {breach}"));
                bail!(
                    "{} breaches; see report.txt, history.json and the logs in {}",
                    breaches.len(),
                    self.lab.dir().display()
                );
            }
            if self.clock.now() >= until {
                break;
            }
        }
        Ok(total)
    }

    /// Returns the history, and what went wrong with the cluster itself.
    fn play_round(&mut self, until: Time) -> Result<(History, Option<Breach>)> {
        let Check { lab, clock, cast, deck } = self;
        let world = World::new(*clock, lab.cluster()?.topology.regions, deck.members(lab)?);
        let mut history = History::default();
        history.timeline.began = clock.now();
        let mut nemesis = Nemesis::new(lab, &world, deck, &mut history.timeline)?;
        let (groups, calm, played) = thread::scope(|scope| {
            let clients = scope.spawn(|| cast.play(&world));
            let mut played = nemesis.run(until);
            let from = clock.now();
            world.end();
            if played.is_ok() {
                let done = || Ok((clients.is_finished() || process::interrupted()).then_some(()));
                if !matches!(wait_for(health::PATIENCE, done), Ok(Some(()))) {
                    played = Err(anyhow::anyhow!("the clients' last requests were never answered"));
                }
            }
            world.abandon();
            let calm = played.is_ok().then(|| Span { from, until: clock.now() });
            (clients.join().expect("a client panicked"), calm, played)
        });
        let settled = played.and_then(|()| nemesis.wait_until("the witnesses are empty", Status::is_idle));
        // A crash explains most other trouble.
        let trouble = match nemesis.look_after_nodes().and(settled).and_then(|()| health::verify(lab)) {
            Ok(Verdict::Alike) => None,
            Ok(Verdict::Differ(report)) => Some(Breach::new(Promise::ReplicasAgree, report)),
            Ok(Verdict::NotCompared(report)) => Some(Breach::new(Promise::Conclusive, report)),
            Err(error) if error.is::<Crash>() => Some(Breach::new(Promise::StaysUp, error.to_string())),
            Err(error) => Some(Breach::new(Promise::Progress, format!("{error:#}"))),
        };
        history.groups = groups;
        history.timeline.calms.extend(calm);
        Ok((history, trouble))
    }
}
