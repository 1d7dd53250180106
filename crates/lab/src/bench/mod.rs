//! The load generator.
//!
//! A run has three phases. `bulk` creates the players at full speed. Then `driver` threads offer the
//! load, open loop: each owns a `crowd` of players in each region, whose `books` check and time every
//! reply. Last, `bulk` reads the final state back. The raw `outcome` merges with other generators',
//! and a `report` is computed from it. A new kind of write needs an `Arrival`, an `Op` and a `Series`.

mod arrivals;
mod books;
mod bulk;
mod cli;
mod connection;
mod crowd;
mod driver;
mod gateways;
mod ledger;
pub mod market;
mod monitor;
mod options;
mod outcome;
mod plan;
mod player;
pub mod render;
mod report;
mod tally;
mod workload;

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};

pub use books::Window;
pub use cli::{BenchArgs, ClusterFileArgs, MergeArgs, PreloadArgs};
pub use monitor::{Sample, fast_share, rise};
pub use options::{Load, Mix, Share};
pub use outcome::Outcome;
pub use report::{FAILED_MS, Latency, Report};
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

/// Runs a benchmark. `meanwhile` runs beside the load, which is how experiments inject their faults.
pub fn run<T>(
    cluster: &Cluster,
    load: &Load,
    share: &Share,
    meanwhile: impl FnOnce(Window) -> Result<T>,
) -> Result<(Outcome, T)> {
    let plan = &Plan::new(cluster.clone(), load.clone(), share)?;
    let commands = &bulk::load_scripts(plan)?;
    bulk::create_players(plan, commands, load.preloaded.is_none())?;

    let home = plan.threads[0][0].region;
    let mut gateways: Vec<String> = plan.gateways[home]
        .iter()
        .copied()
        .chain(plan.fallback(home))
        .map(|address| address.to_string())
        .collect();
    let wait = match share.start_at {
        None => {
            // Creating players runs flat out, and its backlog is no part of the load being measured.
            let calm = |status: Status| status.total(|node| node.unordered_writes) == 0;
            wait_for(CALM_WITHIN, || Ok(Status::fetch(&gateways[0]).map_or(true, calm).then_some(())))?;
            LEAD_IN
        }
        Some(time) => (SystemTime::UNIX_EPOCH + Duration::from_secs(time))
            .duration_since(SystemTime::now())
            .context("--start-at passed before the players were created; give a later time")?,
    };
    // Each poll asks every node, so a region's other generators leave it to the first.
    if share.part.index > 0 {
        gateways.clear();
    }
    let start = Instant::now() + wait + Duration::from_secs(load.warmup.into());
    let window = Window { start, end: start + Duration::from_secs(load.seconds.into()) };

    let (books, observed, side_result) = std::thread::scope(|scope| {
        let drivers: Vec<_> = plan
            .threads
            .iter()
            .map(|rosters| scope.spawn(move || driver::drive(plan, rosters, commands, window)))
            .collect();
        let monitor = scope.spawn(|| monitor::watch(cluster, gateways, window));
        let side_result = meanwhile(window);
        let books: Result<Vec<_>> =
            drivers.into_iter().map(|driver| driver.join().expect("a driver does not panic")).collect();
        (books, monitor.join().expect("the monitor does not panic"), side_result)
    });
    let (books, side_result) = (books?.into_iter().flatten().collect::<Vec<_>>(), side_result?);

    let mut tally = Tally::default();
    books.iter().for_each(|books| tally.add(&books.tally));
    let audit_error = bulk::audit(plan, commands, &books, &mut tally).err().map(|error| format!("{error:#}"));
    let driven: f64 = plan.rosters().map(|roster| roster.share).sum();
    let whole = share.start_at.is_none() || driven > 1.0 - 1e-6;
    let topology = cluster.topology.clone();
    let outcome = Outcome {
        run: plan.run,
        load: load.clone(),
        topology,
        share: driven,
        whole,
        tally,
        observed,
        audit_error,
    };
    Ok((outcome, side_result))
}
