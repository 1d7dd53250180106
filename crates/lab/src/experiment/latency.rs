//! Latency of a healthy cluster.

use std::time::Instant;

use anyhow::{Result, ensure};

use super::harness::{Harness, STANDARD_RATE, percent_within};
use crate::bench::{Load, Mix, Series, Share, rise};
use crate::resp::Client;
use crate::topology::Costs;

type Model = fn(Costs) -> f64;

/// Each `write_path`, and its row of the latency model.
pub(super) const PATHS: [(&str, Model); 4] = [
    ("raft", |costs| costs.raft),
    ("textbook", |costs| costs.superquorum),
    ("direct", |costs| costs.direct),
    ("best", |costs| costs.named),
];

/// Only SETs of 750 bytes, by players who stay where they are.
pub(super) fn plain(load: Load) -> Load {
    Load {
        mix: Mix::Set,
        reads_per_write: 0.0,
        back_to_back: 0.0,
        roam_every: 0,
        once: false,
        ..load
    }
}

pub(super) fn round_trips(harness: &mut Harness) -> Result<()> {
    harness.use_topology("all-100ms")?;
    let topology = harness.topology();
    let elsewhere = Share { regions: topology.regions[1..].to_vec(), ..Share::default() };
    for (path, expected_ms) in [("best", 100.0), ("raft", 200.0)] {
        let test_cluster = harness.start_cluster(&[
            &format!("leader_regions={}", topology.regions[0]),
            &format!("write_path={path}"),
        ])?;
        let (outcome, ()) = harness.bench_while(
            path,
            &test_cluster,
            &plain(harness.load(500, 10)),
            &elsewhere,
            |_| Ok(()),
        )?;
        harness
            .series(&format!("{path}: "), &outcome, Series::PlayerWrites, 50.0)
            .at_most(|_| expected_ms + 5.0);
    }
    Ok(())
}

pub(super) fn paths(harness: &mut Harness) -> Result<()> {
    let (topology, (pinned, leader)) = (harness.topology(), harness.pinned_leaders());
    for (path, model) in PATHS {
        let test_cluster = harness.start_cluster(&[&pinned, &format!("write_path={path}")])?;
        let outcome = harness.bench(path, &test_cluster, &harness.load(10_000, 60))?;
        let label = format!("{path}: ");
        let limit = |region| model(topology.costs(region, leader, &[])) + 5.0;
        harness.series(&label, &outcome, Series::PlayerWrites, 50.0).at_most(limit);
        harness.series(&label, &outcome, Series::PlayerWrites, 99.0);
        harness.cpu_per_write(&label);
    }
    Ok(())
}

pub(super) fn pipeline(harness: &mut Harness) -> Result<()> {
    let test_cluster = harness.start_cluster(&[])?;
    let cluster = test_cluster.lab.cluster()?;
    let mut times = Vec::new();
    for node in cluster.topology.regions.iter().filter_map(|region| cluster.nodes_in(region).next())
    {
        let mut client = Client::connect(&node.resp)?;
        let began = Instant::now();
        (0..1000).for_each(|_| client.send(&["INCR", &format!("counter:{}", node.region)]));
        for expected in 1..=1000 {
            let reply = client.receive()?;
            ensure!(
                reply.int() == Some(expected),
                "INCR number {expected} from {} gave {reply}",
                node.region
            );
        }
        times.push(began.elapsed().as_secs_f64() * 1000.0);
    }
    harness
        .by_region("1 to 1,000 came back in order in, ms", |region| Some(times[region]))
        .at_most(|_| 1000.0);
    Ok(())
}

pub(super) fn floor(harness: &mut Harness) -> Result<()> {
    let topology = harness.topology();
    let floor = |region| topology.floor_ms(region);
    let at_floor = |harness: &mut Harness, outcome, series| {
        harness.series("", outcome, series, 50.0).at_most(|region| floor(region) + 3.0);
        harness.series("", outcome, series, 99.0).at_most(|region| floor(region) + 10.0);
    };
    let test_cluster = harness.start_cluster(&[])?;
    let load = harness.load(STANDARD_RATE, 30);
    let outcome = harness.bench("reference", &test_cluster, &load)?;
    harness.by_region("the floor, ms", |region| Some(floor(region)));
    at_floor(harness, &outcome, Series::PlayerWrites);
    let on_time = |region| {
        Some(percent_within(&outcome.series(region, Series::PlayerWrites), floor(region) + 10.0))
    };
    harness.by_region("player writes within the floor + 10 ms, %", on_time).at_least(99.0);
    at_floor(harness, &outcome, Series::Reads);
    at_floor(harness, &outcome, Series::BackToBack);
    if topology.regions.len() > 1 {
        harness.series("", &outcome, Series::Move1, 50.0);
        harness.series("", &outcome, Series::Move2, 50.0);
        harness.series("", &outcome, Series::Move3, 50.0).at_most(|region| floor(region) + 3.0);
        harness.series("", &outcome, Series::Move3, 90.0);
    }
    harness
        .figure("elections", rise(&outcome.observed.samples, |node| node.elections as f64))
        .at_most(|_| 0.0);
    harness.cpu_per_write("");

    let pipelined = harness.bench(
        "pipelines of four",
        &test_cluster,
        &Load { pipeline: 4, seconds: load.seconds.min(15), ..load },
    )?;
    at_floor(harness, &pipelined, Series::Pipelined);
    Ok(())
}
