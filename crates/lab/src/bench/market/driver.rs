//! Offers the transactions, open loop, from one thread.

use std::net::ToSocketAddrs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use mio::Token;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};

use super::{Economy, Options, Outcome, Workload};
use crate::bench::connection::{Connection, Timing};
use crate::bench::{Load, Window};
use crate::cluster::Cluster;
use crate::poller::{self, Poller};
use crate::process;
use crate::resp::{self, Frame};

const CONNECTIONS: u32 = 128;
const TICK: Duration = Duration::from_micros(200);
/// What a failure is recorded as, and how long the last replies are waited for.
const FOR_EVER: Duration = Duration::from_secs(30);

struct Request {
    due: Instant,
    region: usize,
    is_snapshot: bool,
}

struct Recorder<'a> {
    economy: &'a Economy,
    window: Window,
    outcome: Outcome,
    /// What the replies say that the bank has gained.
    paid_in: i64,
}

pub fn window(load: &Load, options: &Options) -> Result<Window> {
    let wait = options.share.time_to_start()?.unwrap_or(crate::bench::LEAD_IN);
    let start = Instant::now() + wait + Duration::from_secs(load.warmup.into());
    Ok(Window { start, end: start + Duration::from_secs(load.seconds.into()) })
}

/// Gives the outcome, and what the bank should hold.
pub fn drive(
    cluster: &Cluster,
    load: &Load,
    options: &Options,
    economy: &Economy,
    shares: &[f64],
    window: Window,
) -> Result<(Outcome, i64)> {
    poller::make_punctual();
    let mut poller = Poller::new(TICK)?;
    let registry = poller.registry().try_clone()?;
    let regions = &cluster.topology.regions;
    // Each region's last connection is for snapshots.
    let per_region = options.share.connections.unwrap_or(CONNECTIONS) as usize + 1;
    let mut connections = Vec::new();
    for (region, &share) in regions.iter().zip(shares) {
        let nodes: Vec<_> = cluster.nodes_in(region).collect();
        ensure!(!nodes.is_empty(), "the cluster file has no node in {region}");
        for node in nodes.iter().cycle().take(per_region) {
            let address = node.resp.to_socket_addrs()?.next().context("a node has no address")?;
            let mut connection = Connection::new(address, Token(connections.len()));
            if share > 0.0 {
                connection.open(&registry)?;
            }
            connections.push(connection);
        }
    }
    let (share, shares) = (shares.iter().sum::<f64>(), WeightedIndex::new(shares)?);
    let mut rng = rand::rngs::SmallRng::seed_from_u64(options.share.own_seed());
    let homes: Vec<usize> = (0..economy.players()).map(|_| rng.sample(&shares)).collect();
    let times = vec![Default::default(); regions.len()];
    let outcome = Outcome {
        regions: regions.clone(),
        seconds: load.seconds,
        share,
        transactions: times.clone(),
        snapshots: times,
        ..Outcome::default()
    };
    let mut recorder = Recorder { economy, window, outcome, paid_in: 0 };

    let (progress, mut scratch) = (ProgressBar::new(load.seconds.into()), vec![0; 64 << 10]);
    let (mut due, mut turn) = (window.start - Duration::from_secs(load.warmup.into()), 0);
    let all_rate = load.rate + options.snapshot_rate;
    while due < window.end || !connections.iter().all(Connection::is_idle) {
        ensure!(!process::interrupted(), "interrupted");
        ensure!(poller.woke() < window.end + FOR_EVER, "some requests were never answered");
        poller.wait(Some(if due < window.end { due } else { poller.woke() + 100 * TICK }))?;
        for event in poller.events() {
            let (connection, mut verdict) = (&mut connections[event.token().0], Ok(()));
            let mut answered = |request, reply: &Frame<&[u8]>, timing: Timing| {
                if verdict.is_ok() {
                    verdict = recorder.answered(&request, reply, timing.answered);
                }
            };
            if connection.handle_event(event, &mut scratch, &mut answered).is_err() {
                recorder.lost(connection);
            }
            verdict?;
        }
        while due < poller.woke().min(window.end) {
            let is_snapshot = rng.random_ratio(options.snapshot_rate, all_rate);
            let (region, slot, command) = if is_snapshot {
                (
                    rng.sample(&shares),
                    per_region - 1,
                    economy.snapshot(rng.random_range(0..economy.squads)),
                )
            } else {
                // A stride that spreads one squad's turns over the whole round.
                let (player, command) = economy.transaction(turn * 1_000_003, &mut rng);
                turn += 1;
                (homes[player], rng.random_range(0..per_region - 1), command)
            };
            let request = Request { due, region, is_snapshot };
            connections[region * per_region + slot]
                .push(due, request, |_, out| resp::encode(out, &command));
            let per_second = f64::from(all_rate) * share;
            due += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / per_second);
        }
        for connection in &mut connections {
            if connection.flush(&registry).is_err() {
                recorder.lost(connection);
            }
        }
        progress.set_position(window.now_s() as u64);
    }
    progress.finish_and_clear();
    Ok((recorder.outcome, recorder.paid_in))
}

impl Recorder<'_> {
    fn answered(&mut self, request: &Request, reply: &Frame<&[u8]>, now: Instant) -> Result<()> {
        match reply {
            _ if reply.is_error("TRYAGAIN") => self.outcome.try_again += 1,
            _ if reply.is_error("UNKNOWN") => self.outcome.unknown += 1,
            _ if request.is_snapshot => {
                self.economy.check_snapshot(reply)?;
                self.outcome.snapshots_checked += 1;
            }
            Frame::Int(0) => self.outcome.declined += 1,
            Frame::Int(gold) if self.economy.workload == Workload::Deposits => self.paid_in += gold,
            Frame::Int(1..) => {}
            _ => bail!("a transaction was answered {reply}"),
        }
        if reply.is_error("") {
            *self.outcome.errors.entry(reply.to_string()).or_default() += 1;
        }
        self.time(request, if reply.is_error("") { FOR_EVER } else { now - request.due });
        Ok(())
    }

    fn lost(&mut self, connection: &mut Connection<Request>) {
        let (requests, were_sent) = connection.close();
        *if were_sent { &mut self.outcome.unknown } else { &mut self.outcome.try_again } +=
            requests.len() as u64;
        requests.iter().for_each(|request| self.time(request, FOR_EVER));
    }

    fn time(&mut self, request: &Request, latency: Duration) {
        if request.is_snapshot {
            self.outcome.snapshots[request.region].record(latency);
        } else if request.due >= self.window.start {
            self.outcome.transactions[request.region].record(latency);
        }
    }
}
