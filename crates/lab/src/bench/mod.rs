//! The load generator.
//!
//! A run has three phases. `bulk` creates the players at full speed. Then `driver` threads offer
//! the load, open loop: each owns a `group` of players in each region, whose `recorder` checks and
//! times every reply. Last, `bulk` reads the final state back. The raw `outcome` merges with other
//! generators', and a `report` is computed from it. A new kind of write needs an `Arrival`, an `Op`
//! and a `Series`.

mod arrivals;
mod bulk;
mod cli;
mod connection;
mod driver;
mod gateways;
mod group;
mod json_value;
mod ledger;
pub mod market;
mod monitor;
mod options;
mod outcome;
mod plan;
mod player;
mod plot;
mod preload;
mod readiness;
mod recorder;
pub mod render;
mod rendezvous;
mod report;
mod shape;
mod slots;
mod tally;
mod uneven;
mod windows;
mod workload;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};

pub use cli::{BenchArgs, ClusterFileArgs, MergeArgs};
pub use monitor::{Sample, fast_share, rise};
pub use options::{Load, Mix, Routing, Share, UnevenShares, Values};
pub use outcome::Outcome;
pub use preload::PreloadArgs;
pub use recorder::Window;
pub use rendezvous::RendezvousArgs;
pub use report::{FAILED_MS, HomeReads, Latency, Report};
pub use shape::{Shape, Span};
pub use tally::{Failure, Series};
pub use workload::PURCHASE;

use crate::cluster::Cluster;
use crate::process::wait_for;
use crate::status::Status;
use plan::Plan;
use tally::Tally;

/// Time for the threads to set up and connect before the warm-up begins.
const LEAD_IN: Duration = Duration::from_millis(500);
const CALM_WITHIN: Duration = Duration::from_secs(3);
const REFRESH_SLOTS_EVERY: Duration = Duration::from_millis(500);
const DEFAULT_ONCE_TTL_S: u64 = 600;

/// Runs a benchmark. `meanwhile` runs beside the load, which is how experiments inject their
/// faults.
pub fn run<T>(
    cluster: &Cluster,
    load: &Load,
    share: &Share,
    meanwhile: impl FnOnce(Window) -> Result<T>,
) -> Result<(Outcome, T)> {
    let load = &Load { once: load.once && load.routing != Routing::Proxy, ..load.clone() };
    let plan = &mut Plan::new(cluster.clone(), load.clone(), share)?;
    let commands = &bulk::load_scripts(plan)?;
    bulk::create_players(plan, commands, load.preloaded.is_some())?;

    plan.refresh_slot_maps().context("cannot route as a cluster client")?;

    let home = plan.threads[0][0].region;
    let mut gateways: Vec<String> = plan.gateways[home]
        .iter()
        .copied()
        .chain(plan.fallback(home))
        .map(|address| address.to_string())
        .collect();
    let status = gateways.iter().find_map(|gateway| Status::fetch(gateway).ok());
    plan.has_local_reads = status.as_ref().is_some_and(Status::has_local_reads);
    let proxies = &plan.start_proxies()?;
    if !proxies.is_empty() {
        // A proxy sends a script to its key's node only if it has seen the source.
        bulk::load_scripts(plan)?;
    }
    let plan = &*plan;
    let once_ttl_s = status.and_then(|status| status.once_ttl_s);
    let once_ttl = Duration::from_secs(once_ttl_s.unwrap_or(DEFAULT_ONCE_TTL_S));
    let wait = match share.time_to_start()? {
        None => {
            // Creating players runs flat out, and its backlog is no part of the load being
            // measured.
            let calm = |status: Status| status.total(|node| node.unordered_writes) == 0;
            wait_for(CALM_WITHIN, || {
                Ok(Status::fetch(&gateways[0]).map_or(true, calm).then_some(()))
            })?;
            LEAD_IN
        }
        Some(wait) => wait,
    };
    // Each poll asks every node, so a region's other generators leave it to the first.
    if share.part.index > 0 {
        gateways.clear();
    }
    let start = Instant::now() + wait + Duration::from_secs(load.warmup.into());
    let window = Window { start, end: start + Duration::from_secs(load.seconds.into()) };

    let (recorder, observed, side_result) = std::thread::scope(|scope| {
        let drivers: Vec<_> = plan
            .threads
            .iter()
            .map(|populations| {
                scope.spawn(move || driver::drive(plan, populations, commands, window, once_ttl))
            })
            .collect();
        let monitor = scope.spawn(|| monitor::watch(cluster, gateways, proxies, window));
        scope.spawn(|| {
            while Instant::now() < window.end && !crate::process::interrupted() {
                // While a region is down its last map stays, and requests find another gateway.
                _ = plan.refresh_slot_maps();
                std::thread::sleep(REFRESH_SLOTS_EVERY);
            }
        });
        for (http, readiness) in plan.health_checks.values() {
            scope.spawn(|| readiness.follow(*http, window.end));
        }
        let side_result = meanwhile(window);
        let recorder: Result<Vec<_>> = drivers
            .into_iter()
            .map(|driver| driver.join().expect("a driver does not panic"))
            .collect();
        (recorder, monitor.join().expect("the monitor does not panic"), side_result)
    });
    let (recorder, side_result) =
        (recorder?.into_iter().flatten().collect::<Vec<_>>(), side_result?);

    let mut tally = Tally::default();
    recorder.iter().for_each(|recorder| tally.add(&recorder.tally));
    let audit_error =
        bulk::audit(plan, commands, &recorder, &mut tally).err().map(|error| format!("{error:#}"));
    let driven: f64 = plan.populations().map(|population| population.share).sum();
    let whole = share.start_at.is_none() || driven > 1.0 - 1e-6;
    let topology = cluster.topology.clone();
    let outcome = Outcome {
        run: plan.run,
        load: load.clone(),
        topology,
        round_trips: cluster.round_trips(),
        share: driven,
        whole,
        tally,
        observed,
        audit_error,
        once_ttl_s,
    };
    Ok((outcome, side_result))
}
