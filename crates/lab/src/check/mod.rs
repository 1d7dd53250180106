//! `onetrip-lab check`: real processes under load and faults, judged from outside.
//!
//! A run is one cluster and a series of rounds. In each round [`clients`] play and record a
//! [`history`] while the [`nemesis`] breaks and mends the cluster. Then the clients read everything
//! once more, the cluster must settle, and the [`judge`] holds the history against the promises. A
//! round that passes is forgotten, so a long run needs no more memory than a short one. Meanwhile
//! the [`feed_checker`] reads the change feed, and other clients use the gateway's [`features`].
//! Some teams go through proxies, and have no tokens or repeats of their own.
//! Last, a second cluster with short-lived tokens is given [`hang_ups`], [`held_sends`] and
//! [`held_changes`].

mod beside;
mod clients;
mod evidence;
mod features;
mod feed_checker;
mod hang_ups;
pub mod health;
mod held_changes;
mod held_sends;
mod history;
mod judge;
pub mod nemesis;
mod op;

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use rand::prelude::*;

pub(crate) use self::beside::check_beside;
use self::clients::{Clients, World};
use self::feed_checker::FeedChecker;
use self::health::{Status, Verdict};
use self::history::{Clock, History, SECOND, Span, Time};
use self::judge::{Coverage, Promise, Violation};
use self::nemesis::{Crash, Episode, Nemesis, Schedule};
use crate::local::{Lab, Proxy, UpOptions};
use crate::process::{self, wait_for};

const ROUND: Time = 40 * SECOND;
/// How long the clients play before the round's backup, so that it catches trades halfway.
const BEFORE_BACKUP: Duration = Duration::from_millis(700);
const VIOLATIONS_SHOWN: usize = 10;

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
    /// A topology of three, five or seven voting regions [default: five-regions]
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
    ensure!(coverage.through_proxies > 0, "no write was answered through a proxy");
    if let Some(violation) = coverage.shortfall(fast_path) {
        bail!("{violation}\nThe logs are in {}", dir.display());
    }
    if !check_second_cluster(UpOptions { dir: dir.join("held"), ..options })? {
        bail!("see the logs in {}", dir.join("held").display());
    }
    std::fs::remove_dir_all(dir)?;
    println!("Every promise held. {coverage}");
    Ok(())
}

/// True if every promise held.
fn check_second_cluster(options: UpOptions) -> Result<bool> {
    let (lab, mut all_held) = (held_sends::start(options)?, true);
    for check in [hang_ups::check, held_sends::check, held_changes::check] {
        all_held &= check(&lab)?.inspect(|violation| println!("BROKEN {violation}")).is_none();
    }
    Ok(all_held)
}

struct Check {
    lab: Lab,
    /// One for each region. They run through all rounds, and are never restarted.
    proxies: Vec<(String, Proxy)>,
    clock: Clock,
    all_clients: Clients,
    schedule: Schedule,
    has_local_reads: bool,
    /// For the choices of the feed checker and of the features' clients.
    rng: StdRng,
}

impl Check {
    fn start(options: &UpOptions, args: &Args, seed: u64) -> Result<Check> {
        let lab = Lab::start(options)?;
        ensure!(
            lab.cluster()?.topology.voters().count() >= 3,
            "the check needs three voting regions or more"
        );
        let mut rng = StdRng::seed_from_u64(seed);
        let all_clients =
            Clients::new(args.teams.into(), args.background, StdRng::from_rng(&mut rng));
        let episodes =
            if args.episodes.is_empty() { Episode::value_variants() } else { &args.episodes };
        let schedule = Schedule::new(episodes.into(), rng);
        let has_local_reads =
            crate::status::Status::fetch(&lab.cluster()?.nodes[0].resp)?.has_local_reads();
        let cluster = lab.cluster()?;
        let start_proxy = |region: &String| {
            let log = lab.dir().join(format!("proxy-{region}.log"));
            Ok((region.clone(), Proxy::for_region(&cluster, region, &log)?))
        };
        let proxies = cluster.topology.regions.iter().map(start_proxy).collect::<Result<_>>()?;
        Ok(Check {
            lab,
            proxies,
            has_local_reads,
            clock: Clock::start(),
            all_clients,
            schedule,
            rng: StdRng::seed_from_u64(!seed),
        })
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
            let violations: Vec<Violation> =
                trouble.into_iter().chain(judge::judge(&history)).collect();
            let mut coverage = Coverage::default();
            coverage.add(&history);
            total.add(&history);
            println!(
                "Round {round}, at {} s: {}",
                self.clock.now() / SECOND,
                history.timeline.episodes.join(" ")
            );
            println!("  {coverage}; judged in {:.1?}", judging.elapsed());
            if !violations.is_empty() {
                evidence::save(self.lab.dir(), &history, &violations, self.clock)?;
                violations
                    .iter()
                    .take(VIOLATIONS_SHOWN)
                    .for_each(|violation| println!("BROKEN {violation}"));
                bail!(
                    "{} breaches; see report.txt, history.json and the logs in {}",
                    violations.len(),
                    self.lab.dir().display()
                );
            }
            if self.clock.now() >= until {
                break;
            }
        }
        Ok(total)
    }

    /// Returns the history, and what went wrong apart from it.
    fn play_round(&mut self, until: Time) -> Result<(History, Vec<Violation>)> {
        let Check { lab, proxies, clock, all_clients, schedule, rng, has_local_reads } = self;
        let timeout = health::request_timeout(lab)?.as_micros() as u64;
        let mut world =
            World::new(*clock, timeout, lab.cluster()?.topology.regions, schedule.members(lab)?);
        world.proxies =
            proxies.iter().map(|(region, it)| (region.clone(), it.address.clone())).collect();
        let mut history = History::default();
        history.timeline.began = clock.now();
        history.timeline.has_local_reads = *has_local_reads;
        let mut nemesis = Nemesis::new(lab, &world, schedule, &mut history.timeline)?;
        let features_rng = StdRng::from_rng(rng);
        let (groups, calm, played, followed, (counts, breaches)) = thread::scope(|scope| {
            let features = scope.spawn(|| features::play(&world, features_rng));
            let clients = scope.spawn(|| all_clients.play(&world));
            thread::sleep(BEFORE_BACKUP);
            let feed_checker = FeedChecker::begin(lab, &world, StdRng::from_rng(rng));
            let follower = scope.spawn(|| {
                let mut feed_checker = feed_checker?;
                anyhow::Ok((feed_checker.follow(&world)?, feed_checker))
            });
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
            let followed = follower.join().expect("the auditor panicked");
            let features = features.join().expect("a client panicked");
            (clients.join().expect("a client panicked"), calm, played, followed, features)
        });
        let settled =
            played.and_then(|()| nemesis.wait_until("the witnesses are empty", Status::is_idle));
        // A crash explains most other trouble.
        let trouble =
            match nemesis.look_after_nodes().and(settled).and_then(|()| health::verify(lab)) {
                Ok(Verdict::Alike) => None,
                Ok(Verdict::Differ(report)) => Some(Violation::new(Promise::ReplicasAgree, report)),
                Ok(Verdict::NotCompared(report)) => {
                    Some(Violation::new(Promise::Conclusive, report))
                }
                Err(error) if error.is::<Crash>() => {
                    Some(Violation::new(Promise::StaysUp, error.to_string()))
                }
                Err(error) => Some(Violation::new(Promise::Progress, format!("{error:#}"))),
            };
        (history.groups, history.features) = (groups, counts);
        history.timeline.calms.extend(calm);
        let trouble = trouble.or_else(|| {
            let judged = followed
                .and_then(|(copy, feed_checker)| feed_checker.judge(&world, copy, &history));
            history.feed_changes = *judged.as_ref().unwrap_or(&0);
            judged.err().map(|error| Violation::new(Promise::Feed, format!("{error:#}")))
        });
        Ok((history, trouble.into_iter().chain(breaches).collect()))
    }
}
