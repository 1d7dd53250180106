//! The same plain writes on Onetrip, etcd and Valkey.

use anyhow::{Result, ensure};

use super::harness::{Harness, percentile};
use super::latency::{PATHS, plain};
use super::others::{self, Etcd, Times, Valkey};
use crate::bench::{Load, Series};

/// The same at every rate, or creating them would take longer than the runs.
const KEYS: u32 = 200_000;
/// A rate is carried if no write fails, and no region's median in the last second is over this.
const CARRIED_MS: f64 = 500.0;
const STEP: f64 = 1.5;
/// The search ends when a rate has failed that is only this many times one that was carried.
const DOUBT: f64 = 1.06;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum System {
    Onetrip,
    Etcd,
    Valkey,
}

impl System {
    fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    /// Runs the load on a fresh cluster. Only Onetrip takes the `settings`.
    fn run(self, harness: &mut Harness, load: &Load, settings: &[&str]) -> Result<Times> {
        let args = harness.args;
        let outcome = match self {
            System::Etcd => return others::run::<Etcd>(harness, &args.etcd, load),
            System::Valkey => return others::run::<Valkey>(harness, &args.valkey, load),
            System::Onetrip => {
                let test_cluster = harness.start_cluster(settings)?;
                harness.bench(settings.last().unwrap_or(&"onetrip"), &test_cluster, load)?
            }
        };
        let last = load.seconds as usize - 1..load.seconds as usize;
        Ok(Times {
            all: outcome.regions().map(|it| outcome.series(it, Series::PlayerWrites)).collect(),
            last_second: outcome
                .regions()
                .map(|it| outcome.player_writes(it, last.clone()))
                .collect(),
            failed: outcome.all_regions(0..usize::MAX).map(|it| it.refused + it.lost).sum(),
        })
    }
}

/// `plot` and scripts/results find these figures by their labels.
pub(super) fn compare(harness: &mut Harness) -> Result<()> {
    let (topology, (pinned, _)) = (harness.topology(), harness.pinned_leaders());
    let load = plain(harness.load(500, 30));
    harness.by_region("the floor, ms", |region| Some(topology.floor_ms(region)));
    for &system in &harness.args.system {
        let names = match system {
            System::Onetrip => PATHS.map(|(path, _)| path.to_string()).to_vec(),
            _ => vec![system.name()],
        };
        for name in names {
            let times = system.run(harness, &load, &[&pinned, &format!("write_path={name}")])?;
            ensure!(times.failed == 0, "{} writes failed on {name}", times.failed);
            for percent in [50.0, 99.0] {
                harness.by_region(format!("{name} p{percent}, ms"), |region| {
                    Some(percentile(&times.all[region], percent))
                });
            }
        }
    }
    Ok(())
}

pub(super) fn best_rates(harness: &mut Harness) -> Result<()> {
    let first = Load { players: Some(KEYS), warmup: 3, ..plain(harness.load(50_000, 6)) };
    for &system in &harness.args.system {
        let (mut rate, mut carried, mut failed) = (first.rate, 0.0, f64::INFINITY);
        while carried * DOUBT < failed {
            ensure!(rate >= 100, "{} did not carry {failed} writes a second", system.name());
            let times = system.run(harness, &Load { rate, ..first.clone() }, &[])?;
            let is_quick = times.last_second.iter().all(|it| percentile(it, 50.0) <= CARRIED_MS);
            *(if times.failed == 0 && is_quick { &mut carried } else { &mut failed }) = rate.into();
            rate = match (carried > 0.0, failed.is_finite()) {
                (true, true) => (carried * failed).sqrt(),
                (true, false) => carried * STEP,
                (false, _) => failed / STEP,
            } as u32;
        }
        harness.figure(format!("{} best rate", system.name()), carried);
    }
    Ok(())
}
