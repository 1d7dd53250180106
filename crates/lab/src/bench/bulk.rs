//! Untimed work at full speed: creating players before a run, and reading them back after it.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use parking_lot::Mutex;

use super::books::Books;
use super::plan::Plan;
use super::player::PlayerId;
use super::tally::Tally;
use super::workload::{self, Commands, GuildOp};
use crate::resp::{self, Client, Frame, Value};
use crate::{process, progress};

/// The most jobs in flight on one connection. A refusal halves it, and it grows back.
const WINDOW: usize = 512;
/// Connections, each with a thread, to one gateway.
const LANES_PER_GATEWAY: usize = 12;
/// Work is abandoned when nothing has succeeded for this long.
const PATIENCE: Duration = Duration::from_secs(60);

/// Runs every job, through the first of `addresses` that works. A job is `commands` commands that
/// are safe to repeat, and is repeated until none of them says TRYAGAIN or UNKNOWN.
fn pipeline<J>(
    addresses: &[SocketAddr],
    mut jobs: impl Iterator<Item = J>,
    commands: usize,
    encode: impl Fn(&J, &mut Vec<u8>),
    mut done: impl FnMut(J, &[Value]) -> Result<()>,
) -> Result<()> {
    let (mut in_flight, mut again) = (VecDeque::new(), VecDeque::from_iter(jobs.next()));
    let (mut window, mut last_success, mut trouble) = (WINDOW as f64, Instant::now(), String::new());
    let mut addresses = addresses.iter().cycle();
    let (mut connection, mut encoded) = (None, Vec::new());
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
        while in_flight.len() < window as usize
            && let Some(job) = again.pop_front().or_else(|| jobs.next())
        {
            encoded.clear();
            encode(&job, &mut encoded);
            client.send_raw(&encoded);
            in_flight.push_back(job);
        }
        let replies = match (0..commands).map(|_| client.receive()).collect::<Result<Vec<_>, _>>() {
            Ok(replies) => replies,
            Err(error) => {
                (connection, trouble) = (None, error.to_string());
                again.append(&mut in_flight);
                continue;
            }
        };
        let job = in_flight.pop_front().expect("a job was in flight");
        if let Some(refusal) =
            replies.iter().find(|reply| reply.is_error("TRYAGAIN") || reply.is_error("UNKNOWN"))
        {
            (trouble, window) = (refusal.to_string(), (window - 0.5).max(1.0));
            again.push_back(job);
            std::thread::sleep(Duration::from_millis(if in_flight.is_empty() { 20 } else { 0 }));
        } else {
            (last_success, window) = (Instant::now(), (window + 0.1).min(WINDOW as f64));
            done(job, &replies)?;
            if again.is_empty() {
                again.extend(jobs.next());
            }
        }
    }
    Ok(())
}

/// One connection's share of the players that a region's gateways serve.
struct Lane {
    region: usize,
    number: usize,
    of: usize,
    /// Its own gateway, then all others.
    addresses: Vec<SocketAddr>,
}

impl Lane {
    /// Lanes are a multiple of the gateways, so a player meets the same gateway as in the run.
    fn serves(&self, id: PlayerId) -> bool {
        id.index as usize % self.of == self.number
    }
}

/// Runs `work` on a thread for each lane of each region, sized for about `jobs` jobs in all.
fn in_lanes(plan: &Plan, jobs: u64, work: impl Fn(&Lane) -> Result<()> + Sync) -> Result<()> {
    let per_gateway = (jobs as usize / (2 * WINDOW * plan.cluster.nodes.len())).clamp(1, LANES_PER_GATEWAY);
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
    let shas = Mutex::new([Vec::new(), Vec::new()]);
    in_lanes(plan, 0, |lane| {
        let scripts = [workload::PURCHASE, workload::CREATE].into_iter().enumerate();
        let encode =
            |&(_, script): &(usize, &str), out: &mut Vec<u8>| resp::encode(out, &["SCRIPT", "LOAD", script]);
        pipeline(&lane.addresses, scripts, 1, encode, |(index, _), replies| {
            shas.lock()[index] =
                replies[0].bytes().with_context(|| format!("SCRIPT LOAD: {}", replies[0]))?.into();
            Ok(())
        })
    })?;
    let [purchase_sha, create_sha] = shas.into_inner();
    Ok(Commands { run: plan.run, purchase_sha, create_sha })
}

/// Creates the visitors, and with `residents` those too, each from its own region.
pub(super) fn create_players(plan: &Plan, commands: &Commands, residents: bool) -> Result<()> {
    let first = |roster: &super::plan::Roster| if residents { 0 } else { roster.residents.len() };
    let total = plan.rosters().map(|roster| (roster.len() - first(roster)) as u64).sum();
    let bar = progress::bar("creating players", total);
    in_lanes(plan, total, |lane| {
        let ids = plan.rosters().flat_map(|roster| {
            let first = if roster.region == lane.region { first(roster) } else { roster.residents.len() };
            (first..roster.len()).map(|player| roster.id(player))
        });
        let ids = ids.filter(|&id| lane.serves(id) && plan.origin(id) == lane.region);
        pipeline(
            &lane.addresses,
            ids,
            1,
            |&id, out| commands.create(out, id),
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
pub(super) fn audit(plan: &Plan, commands: &Commands, books: &[Books], tally: &mut Tally) -> Result<()> {
    fn known(books: &Books) -> impl Iterator<Item = (&Books, usize, PlayerId)> {
        (0..books.roster.len())
            .filter(|&player| books.ledger.knows(player))
            .map(move |player| (books, player, books.roster.id(player)))
    }
    let total = books.iter().flat_map(known).count() as u64;
    let bar: ProgressBar = progress::bar("checking the final state", total);
    let findings = Mutex::new(&mut *tally);
    in_lanes(plan, total, |lane| {
        let players = books.iter().filter(|books| books.roster.region == lane.region).flat_map(known);
        let encode = |&(_, _, id): &(_, _, PlayerId), out: &mut Vec<u8>| {
            resp::encode(out, &["MGET", &id.wallet(), &id.session()]);
            resp::encode(out, &["HGETALL", &id.inventory()]);
        };
        pipeline(
            &lane.addresses,
            players.filter(|job| lane.serves(job.2)),
            2,
            encode,
            |(books, player, id), replies| {
                if let Err(why) = books.ledger.audit(player, id, replies) {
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
