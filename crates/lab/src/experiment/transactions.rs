//! Transactions across shards: their latency, a hot bank, contention, and locks that lose their
//! gateway.

use std::sync::Barrier;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::harness::{Harness, TestCluster};
use crate::Fault;
use crate::bench::market::{self, Economy, Options, Outcome, Workload};
use crate::bench::{Load, Window};
use crate::resp::{Client, Value};

const BUYERS: usize = 200;
const TRADERS: usize = 10;

/// KEYS: the listing, the seller's wallet, the buyer's wallet and items.
const BUY: &str = "local item = redis.call('GETDEL', KEYS[1])
if not item then return 0 end
redis.call('INCRBY', KEYS[2], 10)
redis.call('DECRBY', KEYS[3], 10)
return redis.call('HSET', KEYS[4], item, 1)";
const GIVE: &str =
    "for i = 2, #KEYS do redis.call('DECR', KEYS[1]) redis.call('INCR', KEYS[i]) end return 1";

fn run<T: Send>(
    harness: &mut Harness,
    test_cluster: &TestCluster,
    (load, options): (&Load, &Options),
    meanwhile: impl FnOnce(Window, &Economy) -> Result<T> + Send,
) -> Result<(Outcome, T)> {
    let (outcome, side_result) = market::run(
        &test_cluster.lab.cluster()?,
        load,
        &Options { share: options.share.reseeded(), ..options.clone() },
        meanwhile,
    )?;
    outcome.floor.verdict()?;
    if options.snapshot_rate > 0 {
        harness
            .figure("snapshots in which gold was conserved", outcome.snapshots_checked as f64)
            .at_least(1.0);
    }
    harness.note("gold and items were conserved at the end");
    Ok((outcome, side_result))
}

fn latency(
    harness: &mut Harness,
    options: Options,
    rate: u32,
    limit: fn(f64) -> f64,
) -> Result<()> {
    let test_cluster = harness.start_cluster(&[&harness.pinned_leaders().0])?;
    // No warm-up: the first deposits, before anyone knows that the bank is hot, count too.
    let load = Load { warmup: 0, ..harness.load(rate, 20) };
    let (outcome, ()) = run(harness, &test_cluster, (&load, &options), |_, _| Ok(()))?;
    harness.by_region("p50, ms", |region| Some(outcome.p50_ms[region]));
    harness
        .by_region("p99, ms", |region| Some(outcome.p99_ms[region]))
        .at_most(|at| limit(outcome.ordered_path_ms[at]));
    harness.by_region("slowest, ms", |region| Some(outcome.max_ms[region]));
    if outcome.slowest_snapshot_ms() > 0.0 {
        harness.figure("slowest snapshot, ms", outcome.slowest_snapshot_ms());
    }
    harness.figure("TRYAGAIN or UNKNOWN", (outcome.try_again + outcome.unknown) as f64);
    outcome
        .errors
        .iter()
        .for_each(|(error, count)| harness.note(format!("{count} times: {error}")));
    harness.figure("declined for lack of gold", outcome.declined as f64);
    harness.figure(
        "server CPU a transaction, us",
        outcome.server_cpu_us_each.unwrap_or(f64::NAN).round(),
    );
    Ok(())
}

pub(super) fn trades(harness: &mut Harness) -> Result<()> {
    // A snapshot would contend with them.
    latency(
        harness,
        Options { snapshot_rate: 0, ..Options::new(Workload::Trades) },
        2000,
        |ordered_ms| 2.0 * ordered_ms + 20.0,
    )
}

pub(super) fn deposits(harness: &mut Harness) -> Result<()> {
    latency(harness, Options::new(Workload::Deposits), 5000, |_| 500.0)
}

/// Runs `act` for each of `count` clients at once, spread over the nodes.
fn together<T: Send>(
    test_cluster: &TestCluster,
    count: usize,
    act: impl Fn(usize, &mut Client) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let nodes = test_cluster.lab.cluster()?.nodes;
    let clients = nodes.iter().cycle().take(count).map(|node| Client::connect(&node.resp));
    let (clients, start, act) =
        (clients.collect::<Result<Vec<_>, _>>()?, &Barrier::new(count), &act);
    std::thread::scope(|scope| {
        let spawn = |(number, mut client)| {
            scope.spawn(move || {
                start.wait();
                act(number, &mut client)
            })
        };
        let threads: Vec<_> = clients.into_iter().enumerate().map(spawn).collect();
        threads.into_iter().map(|thread| thread.join().expect("a client does not panic")).collect()
    })
}

fn timed(client: &mut Client, command: &[&str]) -> Result<(Value, f64)> {
    let began = Instant::now();
    Ok((client.call(command)?, began.elapsed().as_secs_f64() * 1000.0))
}

pub(super) fn contention(harness: &mut Harness) -> Result<()> {
    let test_cluster = harness.start_cluster(&[&harness.pinned_leaders().0])?;
    let client = &mut Client::connect(&test_cluster.lab.cluster()?.nodes[0].resp)?;
    ensure!(client.call(&["SET", "listing", "sword"])?.is_ok(), "the item could not be listed");
    let bids = together(&test_cluster, BUYERS, |buyer, client| {
        let [wallet, items] = ["wallet", "items"].map(|what| format!("{{buyer:{buyer}}}:{what}"));
        timed(client, &["EVAL", BUY, "4", "listing", "seller", &wallet, &items])
    })?;
    let winners = bids.iter().filter(|(reply, _)| reply.int() == Some(1)).count();
    let paid = client.call(&["GET", "seller"])?;
    ensure!(
        winners == 1 && paid.int() == Some(10),
        "{winners} buyers got the item, and the seller has {paid}"
    );
    let failed = bids.iter().filter(|(reply, _)| reply.is_error("")).count();
    harness
        .figure(format!("of {BUYERS} buyers of one item, those not answered"), failed as f64)
        .at_most(|_| 0.0);
    harness.figure("slowest buyer, ms", bids.iter().map(|bid| bid.1).fold(0.0, f64::max));

    // Three wallets, each paying the other two, so that every order of locking is tried.
    let end = Instant::now() + Duration::from_secs(harness.load(1, 15).seconds.into());
    let traders = together(&test_cluster, TRADERS, |trader, client| {
        let [a, b, c] = [0, 1, 2].map(|offset| ["ann", "bob", "eve"][(trader + offset) % 3]);
        let command = ["EVAL", GIVE, if trader % 2 == 0 { "2" } else { "3" }, a, b, c];
        std::iter::from_fn(|| (Instant::now() < end).then(|| timed(client, &command)))
            .collect::<Result<Vec<_>>>()
    })?;
    let Value::Array(wallets) = client.call(&["MGET", "ann", "bob", "eve"])? else {
        anyhow::bail!("MGET failed")
    };
    ensure!(
        wallets.iter().filter_map(Value::int).sum::<i64>() == 0,
        "the traders' gold does not add up"
    );
    let trades = || traders.iter().flatten();
    harness.figure(
        format!("trades among three wallets by {TRADERS} clients"),
        trades().count() as f64,
    );
    harness
        .figure("of which failed", trades().filter(|(reply, _)| reply.is_error("")).count() as f64)
        .at_most(|_| 0.0);
    harness
        .figure("fewest by one client", traders.iter().map(Vec::len).min().unwrap_or(0) as f64)
        .at_least(1.0);
    harness.figure("slowest trade, ms", trades().map(|trade| trade.1).fold(0.0, f64::max));
    Ok(())
}

pub(super) fn abandoned_locks(harness: &mut Harness) -> Result<()> {
    let (pinned, leader) = harness.pinned_leaders();
    let regions = harness.topology().regions;
    for (victim, what) in
        [((leader + 1) % regions.len(), "a gateway"), (leader, "the leaders and their gateway")]
    {
        let test_cluster = harness.start_cluster(&[&pinned])?;
        let cluster = test_cluster.lab.cluster()?;
        let observer =
            cluster.nodes_in(&regions[(leader + 2) % regions.len()]).next().context("no node")?;
        // Few players, so that one pipeline reads all their wallets.
        let load = Load { players: Some(2000), ..harness.load(500, 10) };
        let (_, took) = run(
            harness,
            &test_cluster,
            (&load, &Options::new(Workload::Trades)),
            |window, economy| {
                let client = &mut Client::connect(&observer.resp)?;
                window.sleep_until(2.0);
                let killed = Instant::now();
                test_cluster.lab.fault(Fault::kill(
                    cluster.nodes_in(&regions[victim]).map(|node| &node.name),
                ))?;
                economy.read_wallets(client)?;
                Ok(killed.elapsed().as_secs_f64() * 1000.0)
            },
        )?;
        harness.figure(format!("{what} killed: every wallet read, ms"), took).at_most(|_| 5000.0);
    }
    Ok(())
}
