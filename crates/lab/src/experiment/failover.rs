//! Leaders die, and regions go down.

use std::time::Duration;

use anyhow::{Context, Result};

use super::harness::{Harness, STANDARD_RATE, TestCluster, percentile};
use crate::bench::{Load, Outcome, Share, Window, rise};
use crate::process::wait_for;
use crate::status::Status;
use crate::{Fault, Topology};

/// Seconds of undisturbed load before a fault.
const CALM: usize = 3;
/// Seconds of load after a leader's end.
const AFTER: usize = 10;
const BACKLOG: f64 = 200_000.0;

pub(super) fn leading_nodes(status: &Status) -> Vec<String> {
    status.nodes.iter().filter(|node| node.leads > 0).map(|node| node.name.clone()).collect()
}

/// Runs a load whose clients retry, with all leaders in one region, which `fault` ends at second
/// `at`.
fn run<T>(
    harness: &mut Harness,
    at: usize,
    fault: impl FnOnce(&TestCluster, Window, Vec<String>) -> Result<T>,
) -> Result<(Outcome, T)> {
    let test_cluster = harness.start_cluster(&[&harness.pinned_leaders().0])?;
    let load = Load { seconds: (at + AFTER) as u32, ..harness.load(STANDARD_RATE, 1) };
    let label = format!("the leaders end at second {at}");
    let (outcome, struck) =
        harness.bench_while(&label, &test_cluster, &load, &Share::default(), |window| {
            fault(&test_cluster, window, leading_nodes(&test_cluster.status()?))
        })?;
    harness.figure("writes that clients repeated under ONCE", outcome.tally.repeats as f64);
    harness.figure(
        "writes recovered from witnesses",
        rise(&outcome.observed.samples, |node| node.recovered_writes as f64),
    );
    // Wallets are checked exactly only if every write in doubt was settled by its repeat.
    let unsettled = outcome.regions().map(|region| {
        crate::bench::Latency::from(&outcome.player_writes(region, 0..usize::MAX)).failed
    });
    harness
        .figure("player writes that never got an answer", unsettled.sum::<u64>() as f64)
        .at_most(|_| 0.0);
    harness.note(
        "players whose gateway died moved to the nearest region's, with no delay added for the way \
         there",
    );
    Ok((outcome, struck))
}

/// A write that falls due as the leader dies is answered when writes resume, so the slowest tells
/// when.
fn slowest_ms(outcome: &Outcome, region: usize, from: usize) -> Option<f64> {
    Some(percentile(&outcome.player_writes(region, from..usize::MAX), 100.0))
}

const SLOWEST: &str = "slowest player write from then on, ms";

/// The second at which a stall that began after `CALM` has built up the backlog.
fn backlog_second(harness: &Harness) -> usize {
    CALM + 2 + (1.05 * BACKLOG / f64::from(harness.load(STANDARD_RATE, 1).rate)).ceil() as usize
}

/// Stalls the log, kills the leaders at second `at`, and heals. Returns how many writes were
/// certainly both acknowledged and unordered by then.
fn kill_with_backlog(
    test_cluster: &TestCluster,
    window: Window,
    leaders: &[String],
    at: usize,
) -> Result<u64> {
    window.sleep_until(CALM as f64);
    test_cluster.lab.fault(Fault::StallLog)?;
    // By now, whatever was sent before the stall has been answered.
    window.sleep_until(CALM as f64 + 0.5);
    let before = test_cluster.status()?;
    window.sleep_until(at as f64 - 0.5);
    let last = test_cluster.status()?;
    window.sleep_until(at as f64);
    test_cluster.lab.fault(Fault::kill(leaders))?;
    test_cluster.lab.fault(Fault::Heal)?;
    let acknowledged = |status: &Status| status.total(|node| node.writes.fast);
    Ok(acknowledged(&last)
        .saturating_sub(acknowledged(&before))
        .min(last.total(|node| node.unordered_writes)))
}

pub(super) fn backlog(harness: &mut Harness) -> Result<()> {
    let at = backlog_second(harness);
    let (outcome, unordered) = run(harness, at, |test_cluster, window, leaders| {
        kill_with_backlog(test_cluster, window, &leaders, at)
    })?;
    harness
        .figure("writes acknowledged but not ordered at the kill", unordered as f64)
        .at_least(BACKLOG);
    harness.by_region(SLOWEST, |region| slowest_ms(&outcome, region, at)).at_most(|_| 3000.0);
    Ok(())
}

pub(super) fn twice(harness: &mut Harness) -> Result<()> {
    let at = backlog_second(harness);
    let (outcome, (unordered, recovering)) = run(harness, at, |test_cluster, window, leaders| {
        let unordered = kill_with_backlog(test_cluster, window, &leaders, at)?;
        let successor =
            wait_for(Duration::from_secs(5), || Ok(busiest_recoverer(&test_cluster.status()?)))?;
        let (node, shards) = successor.context("no new leader was seen in recovery")?;
        test_cluster.lab.fault(Fault::kill([node]))?;
        Ok((unordered, shards))
    })?;
    harness
        .figure("writes acknowledged but not ordered at the kill", unordered as f64)
        .at_least(BACKLOG);
    harness
        .figure("shards that the second victim was last seen recovering", recovering as f64)
        .at_least(1.0);
    harness.by_region(SLOWEST, |region| slowest_ms(&outcome, region, at));
    Ok(())
}

/// The node that has won the most shards which it does not serve yet, and how many.
fn busiest_recoverer(status: &Status) -> Option<(String, usize)> {
    let recovering = |name: &String| {
        status
            .shards
            .iter()
            .filter(|shard| !shard.serving && shard.leader.as_ref() == Some(name))
            .count()
    };
    let nodes = status
        .nodes
        .iter()
        .filter(|node| node.up)
        .map(|node| (node.name.clone(), recovering(&node.name)));
    nodes.max_by_key(|&(_, shards)| shards).filter(|&(_, shards)| shards > 0)
}

pub(super) fn death(harness: &mut Harness) -> Result<()> {
    let (outcome, ()) = run(harness, CALM, |test_cluster, window, leaders| {
        window.sleep_until(CALM as f64);
        test_cluster.lab.fault(Fault::kill(leaders))
    })?;
    harness.by_region(SLOWEST, |region| slowest_ms(&outcome, region, CALM)).at_most(|_| 1500.0);
    Ok(())
}

/// The leaders' region has no players, so that latency shows what catching up costs everyone else.
pub(super) fn returns(harness: &mut Harness) -> Result<()> {
    const BACK_AT: usize = CALM + 30;
    const CATCH_UP_WITHIN: usize = 35;
    let (pinned, leader) = harness.pinned_leaders();
    let test_cluster = harness.start_cluster(&[&pinned])?;
    let mut regions = harness.topology().regions;
    regions.remove(leader);
    let load =
        Load { seconds: (BACK_AT + CATCH_UP_WITHIN) as u32, ..harness.load(STANDARD_RATE, 1) };
    let label = format!("the leaders die at second {CALM} and return at second {BACK_AT}");
    let share = Share { regions, ..Share::default() };
    let (outcome, leads_at_s) =
        harness.bench_while(&label, &test_cluster, &load, &share, |window| {
            let leaders = leading_nodes(&test_cluster.status()?);
            window.sleep_until(CALM as f64);
            test_cluster.lab.fault(Fault::kill(&leaders))?;
            window.sleep_until(BACK_AT as f64);
            test_cluster.lab.fault(Fault::start(&leaders))?;
            // Only a replica that has caught up is handed its shard again.
            let leads_all =
                || Ok((leading_nodes(&test_cluster.status()?) == leaders).then(|| window.now_s()));
            wait_for(Duration::from_secs(CATCH_UP_WITHIN as u64), leads_all)
        })?;
    let took_s = leads_at_s.map_or(f64::INFINITY, |at_s| at_s - BACK_AT as f64);
    harness
        .figure("seconds from the return until it leads again", took_s)
        .at_most(|_| CATCH_UP_WITHIN as f64);
    let snapshot_bytes = test_cluster.status()?.total(|node| node.snapshot_bytes_received);
    harness.figure("MB of snapshots received", snapshot_bytes as f64 / 1e6).at_most(|_| 0.0);
    harness.p99_during("p99 in the last 15 s of its absence", &outcome, BACK_AT - 15..BACK_AT);
    // The second half has the handoffs.
    let half_way = BACK_AT + (took_s.min(CATCH_UP_WITHIN as f64) / 2.0).ceil() as usize;
    harness.p99_during("p99 in the first half of its catching up", &outcome, BACK_AT..half_way);
    Ok(())
}

pub(super) fn silence(harness: &mut Harness) -> Result<()> {
    let label = format!("the leaders fall silent at second {CALM}");
    let outcome =
        beside_leaders(harness, &label, (STANDARD_RATE, CALM), |test_cluster, region| {
            test_cluster.lab.fault(Fault::cut([region], false))
        })?;
    let slowest = |region| outcome.drove(region).then(|| slowest_ms(&outcome, region, CALM - 1))?;
    harness.by_region(SLOWEST, slowest).at_most(|_| 1500.0);
    Ok(())
}

pub(super) fn pause(harness: &mut Harness) -> Result<()> {
    const RATE: u32 = 1_000;
    // By then the lateness of the start and of the players' creation is forgiven.
    const AT: usize = 30;
    for pause_ms in [150, 3_000] {
        let label = format!("the leaders stop for {pause_ms} ms at second {AT}");
        let outcome = beside_leaders(harness, &label, (RATE, AT), |test_cluster, _| {
            let leaders = leading_nodes(&test_cluster.status()?);
            test_cluster.lab.fault(Fault::pause(&leaders))?;
            std::thread::sleep(Duration::from_millis(pause_ms));
            test_cluster.lab.fault(Fault::resume(&leaders))
        })?;
        let elections = rise(&outcome.observed.samples, |node| node.elections as f64);
        let elections = harness.figure(format!("{label}: elections"), elections);
        if pause_ms == 150 {
            elections.at_most(|_| 0.0);
        }
        let slowest =
            |region| outcome.drove(region).then(|| slowest_ms(&outcome, region, AT - 1))?;
        harness.by_region(format!("  {SLOWEST}"), slowest).at_most(|_| 600.0);
    }
    Ok(())
}

/// Runs a load at that rate, and at that second strikes the leaders, whose region `fault` is given.
/// It has no players, since they would wait on connections that never close.
fn beside_leaders(
    harness: &mut Harness,
    label: &str,
    (rate, at): (u32, usize),
    fault: impl FnOnce(&TestCluster, String) -> Result<()>,
) -> Result<Outcome> {
    let (pinned, leader) = harness.pinned_leaders();
    let test_cluster = harness.start_cluster(&[&pinned])?;
    let mut regions = harness.topology().regions;
    let struck = regions.remove(leader);
    let load = Load { seconds: (at + AFTER) as u32, ..harness.load(rate, 1) };
    let share = Share { regions, ..Share::default() };
    let (outcome, ()) = harness.bench_while(label, &test_cluster, &load, &share, |window| {
        window.sleep_until(at as f64);
        fault(&test_cluster, struck)
    })?;
    Ok(outcome)
}

pub(super) fn handoff(harness: &mut Harness) -> Result<()> {
    let (outcome, exit_s) = run(harness, CALM, |test_cluster, window, leaders| {
        window.sleep_until(CALM as f64);
        test_cluster.lab.fault(Fault::term(&leaders[..1]))?;
        Ok(window.now_s() - CALM as f64)
    })?;
    harness.figure("seconds from SIGTERM to exit", exit_s);
    let limit = |region| outcome.topology.floor_ms(region) + 500.0;
    harness.by_region(SLOWEST, |region| slowest_ms(&outcome, region, CALM - 1)).at_most(limit);
    Ok(())
}

/// Every single region and every pair that the topology can lose.
fn outages(topology: &Topology) -> Vec<Vec<usize>> {
    let count = topology.regions.len();
    let pairs =
        (0..count).flat_map(|first| (first + 1..count).map(move |second| vec![first, second]));
    (0..count)
        .map(|region| vec![region])
        .chain(pairs)
        .filter(|down| down.len() <= count / 2)
        .collect()
}

pub(super) fn regions_down(harness: &mut Harness) -> Result<()> {
    const RECOVER_WITHIN: usize = 10;
    let topology = harness.topology();
    let chosen =
        harness.args.down.iter().map(|name| topology.region(name)).collect::<Result<Vec<_>>>()?;
    for down in if chosen.is_empty() { outages(&topology) } else { vec![chosen] } {
        let names: Vec<String> =
            down.iter().map(|&region| topology.regions[region].clone()).collect();
        let label = format!("{} down", names.join(" and "));
        let survivors =
            topology.regions.iter().filter(|region| !names.contains(region)).cloned().collect();
        let test_cluster = harness.start_cluster(&[])?;
        let victims = test_cluster
            .lab
            .cluster()?
            .nodes
            .into_iter()
            .filter(|node| names.contains(&node.region));
        let load =
            Load { seconds: (CALM + RECOVER_WITHIN + 5) as u32, ..harness.load(STANDARD_RATE, 1) };
        let (outcome, ()) = harness.bench_while(
            &label,
            &test_cluster,
            &load,
            &Share { regions: survivors, ..Share::default() },
            |window| {
                window.sleep_until(CALM as f64);
                test_cluster.lab.fault(Fault::kill(victims.map(|node| node.name)))
            },
        )?;
        let leader = topology.best_leader(&down, |costs| costs.named);
        let limit = |region| topology.costs(region, leader, &down).named + 15.0;
        harness
            .p99_during(
                &format!("{label}: p99 after 10 s"),
                &outcome,
                CALM + RECOVER_WITHIN..usize::MAX,
            )
            .at_most(limit);
    }
    Ok(())
}
