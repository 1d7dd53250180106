//! A shard's owner is paused, killed or drained while the rest of its region forwards pipelines to
//! it.
//!
//! No player connects to the victim itself. Such a player would wait for its own library's timeout,
//! which says nothing about the cluster.

use anyhow::{Result, ensure};

use super::harness::{Harness, TestCluster, percentile};
use crate::Fault;
use crate::bench::{Load, Share, Window};

/// Fifteen nodes share the machine, so this is below the standard rate.
const RATE: u32 = 20_000;
const PIPELINE: u32 = 4;
/// Seconds of undisturbed load before the first strike.
const CALM: usize = 2;
/// Seconds for which a victim stays paused or dead. It is longer than the target, which can
/// therefore be missed.
const DOWN: usize = 3;
const WRITES_AGAIN_MS: f64 = 2000.0;

#[derive(Clone, Copy, Debug)]
enum OwnerFault {
    Paused,
    Killed,
    /// It is removed from the cluster, so its shards move to the other nodes of its region.
    Drained,
}

impl OwnerFault {
    /// Seconds from one strike to the next. A drain lasts until all the victim's shards have moved.
    fn turn(self) -> usize {
        match self {
            OwnerFault::Paused | OwnerFault::Killed => 2 * DOWN,
            OwnerFault::Drained => 20,
        }
    }

    /// Strikes `victim` at second `at`, and undoes what can be undone.
    fn play(
        self,
        test_cluster: &TestCluster,
        window: Window,
        victim: &str,
        at: usize,
    ) -> Result<()> {
        window.sleep_until(at as f64);
        let (fault, undo) = match self {
            OwnerFault::Paused => (Fault::pause([victim]), Fault::resume([victim])),
            OwnerFault::Killed => (Fault::kill([victim]), Fault::start([victim])),
            OwnerFault::Drained => {
                let output = test_cluster.lab.onetrip(victim, &["node", "remove", victim])?;
                ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
                return Ok(());
            }
        };
        test_cluster.lab.fault(fault)?;
        window.sleep_until((at + DOWN) as f64);
        test_cluster.lab.fault(undo)
    }
}

pub(super) fn paused(harness: &mut Harness) -> Result<()> {
    run(harness, OwnerFault::Paused)
}

pub(super) fn killed(harness: &mut Harness) -> Result<()> {
    run(harness, OwnerFault::Killed)
}

pub(super) fn drained(harness: &mut Harness) -> Result<()> {
    run(harness, OwnerFault::Drained)
}

/// The first victim leads nothing. The second also leads its shards, so all regions feel its loss.
fn run(harness: &mut Harness, fault: OwnerFault) -> Result<()> {
    let ((pinned, leader), regions) = (harness.pinned_leaders(), harness.topology().regions);
    let victims =
        [(leader + 2) % regions.len(), leader].map(|region| format!("{}-1", regions[region]));
    let test_cluster =
        harness.cluster_of_size(harness.args.nodes_per_region.or(Some(3)), &[&pinned])?;
    let mut gateways = test_cluster.lab.cluster()?;
    gateways.nodes.retain(|node| !victims.contains(&node.name));
    let load = Load { pipeline: PIPELINE, ..harness.load(RATE, (CALM + 2 * fault.turn()) as u32) };
    let label = format!("{fault:?}").to_lowercase();
    let (outcome, spans) = harness.bench_through(
        &label,
        &test_cluster,
        &gateways,
        &load,
        &Share::default(),
        |window| {
            let mut at = CALM;
            let turn = |victim: &String| {
                fault.play(&test_cluster, window, victim, at)?;
                let end = (at + fault.turn()).max(window.now_s().ceil() as usize);
                // The writes of the second before may still be under way at the strike.
                Ok(std::mem::replace(&mut at, end) - 1..end - 1)
            };
            victims.iter().map(turn).collect::<Result<Vec<_>>>()
        },
    )?;
    for (victim, seconds) in victims.iter().zip(spans) {
        if seconds.end >= load.seconds as usize {
            harness
                .note(format!("the load ended before {victim} was {label}; give more --seconds"));
        }
        // A write that falls due at the strike is answered when writes resume, so the slowest tells
        // when.
        let slowest =
            |region| Some(percentile(&outcome.player_writes(region, seconds.clone()), 100.0));
        harness
            .by_region(format!("{victim} {label}: slowest write, ms"), slowest)
            .at_most(|_| WRITES_AGAIN_MS);
    }
    Ok(())
}
