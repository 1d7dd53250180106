//! Untimed work at full speed: creating players before a run, and reading them back after it.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use parking_lot::Mutex;

use super::plan::Plan;
use super::player::{PLAYED_KEYS, PlayerId};
use super::recorder::Recorder;
use super::slots::SLOTS;
use super::tally::Tally;
use super::workload::{self, Commands, GuildOp, PlayerOp};
use crate::resp::{self, Client, Frame, Value};
use crate::{process, progress};

/// How many jobs may be in flight on one connection: at first, and at most.
const FIRST_WINDOW: usize = 256;
const MOST_WINDOW: usize = 2048;
/// A job counts for one more each time that it has this many bytes.
const JOB_BYTES: usize = 2048;
/// The window grows until replies take this much longer than the quickest did. Replies come in
/// order, so most of that is spent behind the slowest shard.
const QUEUE: Duration = Duration::from_millis(400);
/// Connections, each with a thread, to one gateway.
const LANES_PER_GATEWAY: usize = 12;
/// Work is abandoned when nothing has succeeded for this long.
const PATIENCE: Duration = Duration::from_secs(60);

/// Finds how many jobs keep the cluster busy. That depends on the distance, so no fixed number
/// suits all regions.
struct Window {
    jobs: f64,
    quickest: Duration,
}

impl Window {
    /// In one round trip the window can double, or lose a quarter.
    fn note_done(&mut self, took: Duration, weight: f64) {
        self.quickest = self.quickest.min(took);
        self.change(weight * if took < self.quickest + QUEUE { 1.0 } else { -0.25 });
    }

    fn note_refused(&mut self, weight: f64) {
        self.change(weight * -0.5);
    }

    fn change(&mut self, by: f64) {
        self.jobs = (self.jobs + by).clamp(1.0, MOST_WINDOW as f64);
    }
}

/// Runs every job, through the first of `addresses` that works. A job is `commands` commands that
/// are safe to repeat, and is repeated until none of them says TRYAGAIN or UNKNOWN.
pub(super) fn pipeline<J>(
    addresses: &[SocketAddr],
    mut jobs: impl Iterator<Item = J>,
    commands: usize,
    encode: impl Fn(&J, &mut Vec<u8>),
    mut done: impl FnMut(J, &[Value]) -> Result<()>,
) -> Result<()> {
    let (mut in_flight, mut again) = (VecDeque::new(), VecDeque::from_iter(jobs.next()));
    let mut window = Window { jobs: FIRST_WINDOW as f64, quickest: Duration::MAX };
    let (mut last_success, mut trouble) = (Instant::now(), String::new());
    let mut addresses = addresses.iter().cycle();
    let (mut connection, mut encoded) = (None, Vec::new());
    // All jobs are about as large as the last.
    let weight = |encoded: &[u8]| (1 + encoded.len() / JOB_BYTES) as f64;
    while !(in_flight.is_empty() && again.is_empty()) {
        ensure!(!process::interrupted(), "interrupted");
        ensure!(
            last_success.elapsed() < PATIENCE,
            "nothing succeeded for {} s: {trouble}",
            PATIENCE.as_secs()
        );
        let Some(client) = &mut connection else {
            let address = addresses.next().context("no gateway")?;
            connection = Client::connect(&address.to_string())
                .inspect_err(|error| trouble = format!("{address}: {error}"))
                .ok();
            std::thread::sleep(Duration::from_millis(if connection.is_some() { 0 } else { 50 }));
            continue;
        };
        while in_flight.len() as f64 * weight(&encoded) < window.jobs
            && let Some(job) = again.pop_front().or_else(|| jobs.next())
        {
            encoded.clear();
            encode(&job, &mut encoded);
            client.send_raw(&encoded);
            in_flight.push_back((job, Instant::now()));
        }
        let replies = match (0..commands).map(|_| client.receive()).collect::<Result<Vec<_>, _>>() {
            Ok(replies) => replies,
            Err(error) => {
                (connection, trouble) = (None, error.to_string());
                again.extend(in_flight.drain(..).map(|(job, _)| job));
                continue;
            }
        };
        let (job, sent) = in_flight.pop_front().expect("a job was in flight");
        if let Some(refusal) =
            replies.iter().find(|reply| reply.is_error("TRYAGAIN") || reply.is_error("UNKNOWN"))
        {
            trouble = refusal.to_string();
            window.note_refused(weight(&encoded));
            again.push_back(job);
            std::thread::sleep(Duration::from_millis(if in_flight.is_empty() { 20 } else { 0 }));
        } else {
            last_success = Instant::now();
            window.note_done(last_success - sent, weight(&encoded));
            done(job, &replies)?;
            if again.is_empty() {
                again.extend(jobs.next());
            }
        }
    }
    Ok(())
}

/// One connection's share of the players that a region's gateways serve.
pub(super) struct Lane {
    pub region: usize,
    number: usize,
    of: usize,
    /// Its own gateway, then all others.
    pub addresses: Vec<SocketAddr>,
}

impl Lane {
    /// Lanes are a multiple of the gateways, so a player meets the same gateway as in the run.
    pub fn serves(&self, id: PlayerId) -> bool {
        id.index as usize % self.of == self.number
    }

    /// Divides the slots into runs. Replies come in order, so a slow shard would hold up every lane
    /// that had some of its players.
    pub fn serves_slot(&self, slot: u16) -> bool {
        usize::from(slot) * self.of / SLOTS == self.number
    }
}

/// Runs `work` on a thread for each lane of each region, sized for about `jobs` jobs in all.
pub(super) fn in_lanes(
    plan: &Plan,
    jobs: u64,
    work: impl Fn(&Lane) -> Result<()> + Sync,
) -> Result<()> {
    in_lanes_of(plan, lanes_per_gateway(plan, jobs), work)
}

pub(super) fn lanes_per_gateway(plan: &Plan, jobs: u64) -> usize {
    (jobs as usize / (4 * FIRST_WINDOW * plan.cluster.nodes.len())).clamp(1, LANES_PER_GATEWAY)
}

pub(super) fn in_lanes_of(
    plan: &Plan,
    per_gateway: usize,
    work: impl Fn(&Lane) -> Result<()> + Sync,
) -> Result<()> {
    let lanes = plan.gateways.iter().enumerate().flat_map(|(region, own)| {
        let of = per_gateway * own.len();
        (0..of).map(move |number| {
            let own = (0..own.len()).map(|step| own[(number + step) % own.len()]);
            Lane { region, number, of, addresses: own.chain(plan.fallback(region)).collect() }
        })
    });
    std::thread::scope(|scope| {
        let work = &work;
        let threads: Vec<_> = lanes.map(|lane| scope.spawn(move || work(&lane))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a lane does not panic"))
    })
}

/// Loads the scripts through every gateway that is up.
pub(super) fn load_scripts(plan: &Plan) -> Result<Commands> {
    let reachable = |address: &SocketAddr| Client::connect(&address.to_string()).is_ok();
    ensure!(
        plan.gateways.iter().flatten().any(reachable),
        "no node in the cluster file accepts connections; is the cluster running?"
    );
    let shas = Mutex::new([Vec::new(), Vec::new(), Vec::new()]);
    in_lanes(plan, 0, |lane| {
        let scripts =
            [workload::PURCHASE, workload::CREATE, workload::TRADE].into_iter().enumerate();
        let encode = |&(_, script): &(usize, &str), out: &mut Vec<u8>| {
            resp::encode(out, &["SCRIPT", "LOAD", script])
        };
        pipeline(&lane.addresses, scripts, 1, encode, |(index, _), replies| {
            shas.lock()[index] =
                replies[0].bytes().with_context(|| format!("SCRIPT LOAD: {}", replies[0]))?.into();
            Ok(())
        })
    })?;
    let [purchase_sha, create_sha, trade_sha] = shas.into_inner();
    Ok(Commands { run: plan.run, values: plan.load.values, purchase_sha, create_sha, trade_sha })
}

/// Creates the players that must exist before the run, each from its own region.
pub(super) fn create_players(plan: &Plan, commands: &Commands, preloaded: bool) -> Result<()> {
    let total =
        plan.populations().map(|population| population.to_create(preloaded).len() as u64).sum();
    let bar = progress::bar("creating players", total);
    in_lanes(plan, total, |lane| {
        let ids = plan.populations().flat_map(|population| {
            // Of another region's players, only visitors are created here.
            population
                .to_create(preloaded || population.region != lane.region)
                .map(|player| population.id(player))
        });
        let ids = ids.filter(|&id| lane.serves(id) && plan.origin(id) == lane.region);
        pipeline(
            &lane.addresses,
            ids,
            1,
            |&id, out| commands.create(out, None, id),
            |id, replies| match &replies[0] {
                Frame::Int(0 | 1) => {
                    bar.inc(1);
                    Ok(())
                }
                other => bail!("{}: {other}", id.wallet()),
            },
        )
    })
    .context("cannot create the players")
}

/// Reads back every player of whom anything is known, and every guild bank.
pub(super) fn audit(
    plan: &Plan,
    commands: &Commands,
    recorder: &[Recorder],
    tally: &mut Tally,
) -> Result<()> {
    fn known(recorder: &Recorder) -> impl Iterator<Item = (&Recorder, usize, PlayerId)> {
        (0..recorder.population.len())
            .filter(|&player| recorder.ledger.knows(player))
            .map(move |player| (recorder, player, recorder.population.id(player)))
    }
    let total = recorder.iter().flat_map(known).count() as u64;
    let bar: ProgressBar = progress::bar("checking the final state", total);
    let findings = Mutex::new(&mut *tally);
    in_lanes(plan, total, |lane| {
        let players = recorder
            .iter()
            .filter(|recorder| recorder.population.region == lane.region)
            .flat_map(known);
        let encode = |&(_, _, id): &(_, _, PlayerId), out: &mut Vec<u8>| {
            commands.player(out, None, id, PlayerOp::GetStrings { keys: PLAYED_KEYS });
            commands.player(out, None, id, PlayerOp::GetInventory);
        };
        pipeline(
            &lane.addresses,
            players.filter(|job| lane.serves(job.2)),
            2,
            encode,
            |(recorder, player, id), replies| {
                if let Err(why) = recorder.ledger.audit(player, id, replies) {
                    findings.lock().note_wrong(format!("final state of {}: {why}", id.wallet()));
                }
                bar.inc(1);
                Ok(())
            },
        )
    })?;
    tally.players_audited += bar.position();

    let home = plan.threads[0][0].region;
    let addresses = [plan.gateways[home].clone(), plan.fallback(home)].concat();
    let encode = |&guild: &usize, out: &mut Vec<u8>| {
        commands.guild(out, None, GuildOp { guild, deposit: false, seen: 0 })
    };
    pipeline(&addresses, 0..=workload::HOT_GUILD, 1, encode, |guild, replies| {
        tally.banks.entry(guild).or_default().final_balance = replies[0].int().unwrap_or(0);
        Ok(())
    })
}
