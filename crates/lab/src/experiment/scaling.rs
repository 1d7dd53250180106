//! How the rate grows with the nodes in a region. Each node is held to one core, so that more nodes
//! mean more machine, as they would on separate ones.

use anyhow::{Result, ensure};

use super::harness::{Harness, percentile};
use crate::bench::{Load, Series};
use crate::process;

const SIZES: [u16; 3] = [1, 2, 4];
const ALLOWED_EXCESS_MS: f64 = 25.0;
const GROWTH: f64 = 1.7;
const STEP: f64 = 1.15;
const MAX_STEPS: usize = 12;
const GENERATOR_CORES: usize = 4;
const LEAST_PROXY_CORES: usize = 4;

pub(super) fn scaling(harness: &mut Harness) -> Result<()> {
    let sizes = harness.args.nodes_per_region.map_or(SIZES.to_vec(), |size| vec![size]);
    let (cores, node_cores) = (
        process::cores_to_share(),
        usize::from(sizes[sizes.len() - 1]) * harness.topology().regions.len(),
    );
    let needed = node_cores + GENERATOR_CORES + LEAST_PROXY_CORES;
    ensure!(
        cores.len() >= needed,
        "this needs {needed} cores, and the machine has {}",
        cores.len()
    );
    let mut before = None;
    let outcome = sizes.into_iter().try_for_each(|size| {
        let held = highest_rate_held(harness, size, &cores, node_cores)?;
        harness.figure(
            format!("{size} a region: highest rate with p99 within 25 ms of the floor"),
            held,
        );
        if let Some(before) = before.replace(held) {
            harness.figure("times the rate of half as many", held / before).at_least(GROWTH);
        }
        Ok(())
    });
    process::confine(std::process::id(), &cores)?;
    outcome
}

/// NaN if even the first is too much. `--rate` is the first for each node of a region.
fn highest_rate_held(
    harness: &mut Harness,
    size: u16,
    cores: &[usize],
    node_cores: usize,
) -> Result<f64> {
    let Load { rate: first, seconds, .. } = harness.load(8_000, 8);
    let (for_generator, for_proxies) = cores[node_cores..].split_at(GENERATOR_CORES);
    let mut held = f64::NAN;
    for step in 0..MAX_STEPS {
        let rate = (f64::from(first) * STEP.powi(step as i32)) as u32 * u32::from(size);
        // The proxies inherit this.
        process::confine(std::process::id(), for_proxies)?;
        let test_cluster = harness.cluster_of_size(Some(size), &["workers=1", "io_threads=1"])?;
        for (pid, &core) in
            test_cluster.lab.cluster()?.nodes.iter().filter_map(|node| node.pid).zip(cores)
        {
            process::confine(pid, &[core])?;
        }
        process::confine(std::process::id(), for_generator)?;
        let outcome = harness.bench(
            &format!("{size} a region"),
            &test_cluster,
            &Load::reference(rate, seconds),
        )?;
        harness.series(
            &format!("{size} a region at {rate}/s: "),
            &outcome,
            Series::PlayerWrites,
            99.0,
        );
        let is_held = |region| {
            let limit_ms = outcome.topology.floor_ms(region) + ALLOWED_EXCESS_MS;
            percentile(&outcome.series(region, Series::PlayerWrites), 99.0) <= limit_ms
        };
        if !outcome.regions().all(is_held) {
            break;
        }
        held = rate.into();
    }
    Ok(held)
}
