//! One consumer follows the whole change feed while the reference workload runs.
//!
//! In [`feed`] each run has a new cluster, because one that has had a consumer goes on keeping its
//! log. The runs without a consumer come first and last, so that the difference between those two
//! shows the noise. Where that noise is larger than the target, [`turns`] can still show what the
//! reading alone costs.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};

use super::harness::{Harness, STANDARD_RATE, baseline_p99, percentile};
use crate::bench::{Outcome, Series, Share, Window};
use crate::cluster::Node;
use crate::feed::{Change, Consumer};
use crate::histogram::Histogram;
use crate::resp::Client;

const MOST_BEHIND_MS: f64 = 1000.0;
const MOVES_BY_MS: f64 = 2.0;
/// Begins the keys whose values say when they were sent.
const PROBE: &str = "feed-probe:";
const PROBE_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
struct Seen {
    changes: u64,
    bytes: u64,
    /// From the sending of each probe until its line was read.
    delays: Histogram,
}

/// The leaders' region, where a consumer shares the busiest nodes, and the region furthest from the
/// others.
fn regions_to_read(harness: &Harness) -> Result<[String; 2]> {
    let (topology, leader) = (harness.topology(), harness.pinned_leaders().1);
    let by_floor = |a: &usize, b: &usize| topology.floor_ms(*a).total_cmp(&topology.floor_ms(*b));
    let furthest =
        (0..topology.regions.len()).max_by(by_floor).context("the topology has no regions")?;
    Ok([leader, furthest].map(|region| topology.regions[region].clone()))
}

pub(super) fn feed(harness: &mut Harness) -> Result<()> {
    let read = regions_to_read(harness)?;
    let first = without_consumer(harness, "first")?;
    let outcomes = [with_consumer(harness, &read[0])?, with_consumer(harness, &read[1])?];
    let last = without_consumer(harness, "last")?;
    let p99 =
        |outcome: &Outcome, region| baseline_p99(&outcome.series(region, Series::PlayerWrites));
    let usual = |region| (p99(&first, region) + p99(&last, region)) / 2.0;
    harness.by_region("p99 of the last run less the first's, ms", |region| {
        Some(p99(&last, region) - p99(&first, region))
    });
    for (name, outcome) in read.iter().zip(&outcomes) {
        let label = format!("read in {name}: p99 less their mean, ms");
        harness
            .by_region(label, |region| Some(p99(outcome, region) - usual(region)))
            .at_most(|_| MOVES_BY_MS);
    }
    Ok(())
}

/// One cluster, whose feed is read by nobody and then in each of two regions, in short turns. A
/// slow spell of the machine then falls on all three alike. The log is kept throughout, so the cost
/// of keeping it does not show.
pub(super) fn turns(harness: &mut Harness) -> Result<()> {
    const TURN: usize = 5;
    let (test_cluster, load, read) =
        (harness.start_cluster(&[])?, harness.load(STANDARD_RATE, 60), regions_to_read(harness)?);
    let (cluster, seconds) = (test_cluster.lab.cluster()?, load.seconds as usize);
    let node_in = |at: usize| cluster.nodes_in(&read[at]).next().context("a region has no node");
    let readers = [None, Some(node_in(0)?), Some(node_in(1)?)];
    let take_turns = |window: Window| {
        let mut seen = readers.map(|_| Seen::default());
        for turn in 0..seconds / TURN {
            let reader = turn % readers.len();
            let Some(node) = readers[reader] else { continue };
            let consumer = Consumer {
                cursor: test_cluster.lab.dir().join(format!("cursor-{turn}")),
                backup: None,
            };
            window.sleep_until((turn * TURN) as f64);
            let so_far = std::mem::take(&mut seen[reader]);
            let following =
                consumer.start(&cluster, std::slice::from_ref(node), true, so_far, note)?;
            window.sleep_until(((turn + 1) * TURN) as f64);
            seen[reader] = following.stop()?;
        }
        anyhow::Ok(seen)
    };
    let (outcome, seen) = harness.bench_while(
        "read in turns",
        &test_cluster,
        &load,
        &Share::default(),
        |window| {
            std::thread::scope(|scope| {
                let probing =
                    scope.spawn(move || probe(readers[2].expect("it reads"), window, load.seconds));
                let seen = take_turns(window);
                probing.join().expect("probing does not panic").and(seen)
            })
        },
    )?;
    // In a turn's first second one consumer is stopping and the next is starting.
    let p99 = |reader: usize, region| {
        let own = (0..seconds / TURN * TURN)
            .filter(|at| at / TURN % readers.len() == reader && at % TURN > 0);
        let mut all = Vec::from_iter(
            own.map(|at| percentile(&outcome.player_writes(region, at..at + 1), 99.0)),
        );
        all.sort_by(f64::total_cmp);
        all.get(all.len() / 2).copied()
    };
    harness.by_region("unread: p99 in the median second, ms", |region| p99(0, region));
    for (name, reader) in read.iter().zip(1..) {
        let rise = |region| Some(p99(reader, region)? - p99(0, region)?);
        harness.by_region(format!("read in {name}: its rise, ms"), rise).at_most(|_| MOVES_BY_MS);
        report_delays(harness, &format!("read in {name}: "), &seen[reader]);
    }
    Ok(())
}

fn report_delays(harness: &mut Harness, label: &str, seen: &Seen) {
    harness.figure(format!("{label}MB of JSON"), (seen.bytes >> 20) as f64);
    harness
        .figure(format!("{label}from sending to the feed p50, ms"), percentile(&seen.delays, 50.0));
    let most = percentile(&seen.delays, 100.0);
    harness
        .figure(format!("{label}from sending to the feed at most, ms"), most)
        .at_most(|_| MOST_BEHIND_MS);
}

fn without_consumer(harness: &mut Harness, which: &str) -> Result<Outcome> {
    let (test_cluster, label) = (harness.start_cluster(&[])?, format!("unread, {which}: "));
    let outcome = harness.bench(
        &format!("unread, {which}"),
        &test_cluster,
        &harness.load(STANDARD_RATE, 20),
    )?;
    harness.series(&label, &outcome, Series::PlayerWrites, 99.0);
    harness.cpu_per_write(&label);
    Ok(outcome)
}

fn with_consumer(harness: &mut Harness, region: &str) -> Result<Outcome> {
    let (test_cluster, load) = (harness.start_cluster(&[])?, harness.load(STANDARD_RATE, 20));
    let cluster = test_cluster.lab.cluster()?;
    let node =
        cluster.nodes.iter().find(|node| node.region == region).context("a region has no node")?;
    let consumer = Consumer { cursor: test_cluster.lab.dir().join("cursor"), backup: None };
    let start =
        |follows, seen| consumer.start(&cluster, std::slice::from_ref(node), follows, seen, note);
    start(false, Seen::default())?.finish()?;
    let following = start(true, Seen::default())?;
    let (outcome, probes) = harness.bench_while(
        &format!("read in {region}"),
        &test_cluster,
        &load,
        &Share::default(),
        |window| probe(node, window, load.seconds),
    )?;
    let seen = start(false, following.stop()?)?.finish()?;
    ensure!(
        seen.delays.count() >= probes,
        "the feed had {} of {probes} probes",
        seen.delays.count()
    );

    let label = format!("read in {region}: ");
    harness.series(&label, &outcome, Series::PlayerWrites, 99.0);
    harness.cpu_per_write(&label);
    harness.figure(format!("{label}changes, with the players' creation"), seen.changes as f64);
    report_delays(harness, &label, &seen);
    Ok(outcome)
}

/// Writes the time to one new key after another, and so to every shard. Returns how many were
/// acknowledged.
fn probe(node: &Node, window: Window, seconds: u32) -> Result<u64> {
    let (mut client, mut sent) = (Client::connect(&node.resp)?, 0);
    window.sleep_until(0.0);
    while window.now_s() < f64::from(seconds) {
        client.send(&["SET", &format!("{PROBE}{sent}"), &wall_us().to_string()]);
        client.flush()?;
        sent += 1;
        std::thread::sleep(PROBE_EVERY);
    }
    (0..sent).try_fold(0, |written, _| Ok(written + u64::from(client.receive()?.is_ok())))
}

fn note(seen: &mut Seen, line: &[u8]) -> Result<()> {
    (seen.changes, seen.bytes) = (seen.changes + 1, seen.bytes + line.len() as u64);
    // Parsing every line would take a core from the cluster. Nearly all of the others are longer.
    if line.len() < 160 && line.windows(PROBE.len()).any(|part| part == PROBE.as_bytes()) {
        let sent_us: u64 =
            serde_json::from_slice::<Change>(line)?.value.context("no value")?.parse()?;
        seen.delays.record(Duration::from_micros(wall_us().saturating_sub(sent_us)));
    }
    Ok(())
}

fn wall_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}
