//! The figures of a run. This is the JSON of `bench --json`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::monitor::{fast_share, rise};
use super::options::Load;
use super::outcome::Outcome;
use super::tally::{FAILED, Failure, Series};
use crate::histogram::Histogram;
use crate::status::NodeStatus;
use crate::topology::Costs;

/// Beyond these, at the 99th percentile, the lab is a noticeable part of the latency that it reports.
const SEND_LAG_LIMIT_MS: f64 = 2.0;
const LINK_LATENESS_LIMIT_MS: f64 = 1.0;
const MACHINE_BUSY_LIMIT: f64 = 0.9;

/// Failed requests are among `count`, and enter the percentiles as 60,000 ms.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Latency {
    pub count: u64,
    pub failed: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

pub const FAILED_MS: f64 = FAILED.as_millis() as f64;

impl From<&Histogram> for Latency {
    fn from(times: &Histogram) -> Latency {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [50.0, 99.0, 99.9, 100.0].map(|p| times.percentile_ms(p).min(FAILED_MS));
        let count = times.count();
        Latency {
            count,
            failed: count - times.count_within_ms(FAILED_MS - 1.0),
            p50_ms,
            p99_ms,
            p999_ms,
            max_ms,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    pub load: Load,
    pub write_path: Option<String>,
    /// Where the model puts the leader.
    pub leader_region: String,
    pub offered_writes_per_s: f64,
    /// Acknowledged during the timed window.
    pub writes_per_s: f64,
    pub reads_per_s: f64,
    /// Of all writes that the gateways completed. The rest took the ordered path.
    pub fast_share: Option<f64>,
    pub regions: Vec<RegionReport>,
    pub per_write: Option<PerWrite>,
    pub failures: BTreeMap<Failure, u64>,
    pub errors: BTreeMap<String, u64>,
    pub repeats: u64,
    pub checks: Checks,
    pub lab: LabReport,
    pub timeline: Vec<SecondReport>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RegionReport {
    pub region: String,
    pub floor_ms: f64,
    /// What each path costs from link delays alone.
    pub model_ms: Costs,
    /// The share of player writes that took at most the floor plus 10 ms.
    pub within_10_ms: f64,
    pub fast_share: Option<f64>,
    #[serde(flatten)]
    pub series: BTreeMap<Series, Latency>,
}

/// Summed over all servers, gateways included. A write's reads are included too.
#[derive(Debug, Serialize, Deserialize)]
pub struct PerWrite {
    pub cpu_us: f64,
    pub disk_bytes: f64,
    pub wan_bytes: f64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Checks {
    pub replies: u64,
    pub players_read_back: u64,
    pub wrong: u64,
    pub examples: Vec<String>,
    pub unchecked: Option<String>,
}

/// How well the lab itself kept time.
#[derive(Debug, Serialize, Deserialize)]
pub struct LabReport {
    pub send_lag: Latency,
    pub link_lateness: Option<Latency>,
    pub generator_cores: f64,
    pub machine_busy: f64,
    /// Empty if the lab was not in the way.
    pub bottlenecks: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SecondReport {
    pub second: usize,
    pub acknowledged: u64,
    pub longest_gap_ms: usize,
    pub fast_share: Option<f64>,
    /// The player writes that fell due in this second, in the order of `regions`.
    pub player_writes: Vec<Latency>,
}

impl Report {
    pub fn new(outcome: &Outcome) -> Report {
        let Outcome { load, topology, tally, observed, .. } = outcome;
        let seconds = f64::from(load.seconds);
        let leader = outcome.leader_region();
        let region = |index: usize| {
            let (name, model_ms) = (&topology.regions[index], topology.costs(index, leader, &[]));
            let writes = outcome.series(index, Series::PlayerWrites);
            RegionReport {
                region: name.clone(),
                floor_ms: model_ms.floor,
                model_ms,
                within_10_ms: writes.count_within_ms(model_ms.floor + 10.0) as f64
                    / writes.count().max(1) as f64,
                fast_share: fast_share(&observed.samples, Some(name)),
                series: tally.regions[&index]
                    .series
                    .iter()
                    .map(|(&series, times)| (series, times.into()))
                    .collect(),
            }
        };
        let regions: Vec<RegionReport> = outcome.regions().map(region).collect();
        let reads = regions.iter().flat_map(|region| &region.series).filter(|(series, _)| !series.is_write());
        let second = |(second, longest_gap_ms): (usize, usize)| SecondReport {
            second,
            acknowledged: outcome.acknowledged(second..second + 1),
            longest_gap_ms,
            fast_share: fast_share(observed.between(second as f64, second as f64 + 1.5), None),
            player_writes: outcome
                .regions()
                .map(|region| (&outcome.player_writes(region, second..second + 1)).into())
                .collect(),
        };
        let bank_errors =
            if outcome.audit_error.is_none() { tally.bank_errors(outcome.whole) } else { Vec::new() };
        Report {
            load: load.clone(),
            write_path: observed.samples.first().map(|sample| sample.status.write_path.clone()),
            leader_region: topology.regions[leader].clone(),
            offered_writes_per_s: (outcome.share * (f64::from(load.rate) + f64::from(load.hot_rate))).round(),
            writes_per_s: outcome.acknowledged(0..usize::MAX) as f64 / seconds,
            reads_per_s: reads.map(|(_, reads)| reads.count - reads.failed).sum::<u64>() as f64 / seconds,
            fast_share: fast_share(&observed.samples, None),
            regions,
            per_write: PerWrite::new(outcome),
            failures: tally.failures.clone(),
            errors: tally.errors.clone(),
            repeats: tally.repeats,
            checks: Checks {
                replies: tally.replies_checked,
                players_read_back: tally.players_audited,
                wrong: tally.wrong + bank_errors.len() as u64,
                examples: tally.wrong_examples.iter().chain(bank_errors.iter().take(3)).cloned().collect(),
                unchecked: outcome.audit_error.clone(),
            },
            lab: LabReport::new(outcome),
            timeline: outcome.gaps_ms().into_iter().enumerate().map(second).collect(),
        }
    }

    /// Fails unless every answer was checked and right. Slowness is never a failure.
    pub fn verdict(&self) -> Result<()> {
        let Checks { wrong, examples, unchecked, .. } = &self.checks;
        ensure!(*wrong == 0, "the cluster gave {wrong} wrong answers, such as: {}", examples[0]);
        ensure!(
            unchecked.is_none(),
            "the final state could not be checked: {}",
            unchecked.as_deref().unwrap_or("")
        );
        Ok(())
    }
}

impl PerWrite {
    /// Divides by the gateways' own count of writes, which covers exactly the time that the costs do.
    fn new(outcome: &Outcome) -> Option<PerWrite> {
        let total = |counter: fn(&NodeStatus) -> f64| rise(&outcome.observed.samples, counter);
        let writes = total(|node| (node.writes.fast + node.writes.ordered) as f64);
        (writes > 0.0).then(|| PerWrite {
            cpu_us: total(|node| node.cpu_seconds * 1e6) / writes,
            disk_bytes: total(|node| node.disk_bytes_written as f64) / writes,
            wan_bytes: total(|node| node.wan_bytes_sent as f64) / writes,
        })
    }
}

impl LabReport {
    fn new(outcome: &Outcome) -> LabReport {
        let observed = &outcome.observed;
        let send_lag = Latency::from(&outcome.tally.send_lag);
        let link_lateness = observed.links.as_ref().map(|links| Latency::from(&links.lateness));
        let mut bottlenecks = Vec::new();
        if send_lag.p99_ms > SEND_LAG_LIMIT_MS {
            let lag = send_lag.p99_ms;
            bottlenecks.push(format!(
                "the generator sent 1% of requests {lag:.1} ms or more late; give it more --threads or cores"
            ));
        }
        if let Some(late) = link_lateness.filter(|late| late.p99_ms > LINK_LATENESS_LIMIT_MS) {
            bottlenecks.push(format!(
                "the delay proxies delivered 1% of the data {:.1} ms or more late",
                late.p99_ms
            ));
        }
        if observed.machine_busy > MACHINE_BUSY_LIMIT {
            bottlenecks
                .push(format!("the generator's machine was {:.0}% busy", observed.machine_busy * 100.0));
        }
        LabReport {
            send_lag,
            link_lateness,
            generator_cores: observed.generator_cores,
            machine_busy: observed.machine_busy,
            bottlenecks,
        }
    }
}
