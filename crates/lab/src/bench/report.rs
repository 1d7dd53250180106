//! The figures of a run. This is the JSON of `bench --json`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::monitor::{Packets, fast_share, rise};
use super::options::Load;
use super::outcome::Outcome;
use super::shape::Span;
use super::tally::{FAILED, Failure, Series};
use super::windows::WindowReport;
use crate::floor::FloorCheck;
use crate::histogram::Histogram;
use crate::status::NodeStatus;
use crate::topology::Costs;

/// Beyond these, at the 99th percentile, the lab is a noticeable part of the latency that it
/// reports.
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
    /// The least share of players' writes that was fast. The gateways' counts do not tell players'
    /// writes from others, so this takes all the others to have been fast.
    pub player_fast_share: Option<f64>,
    #[serde(default)]
    pub home_reads: Option<HomeReads>,
    pub regions: Vec<RegionReport>,
    pub per_write: Option<PerWrite>,
    /// One for each generator.
    pub packets_per_s: Vec<Packets>,
    /// Writes and reads that fell due in the timed window.
    pub requests: u64,
    /// Those that met a TRYAGAIN or an UNKNOWN, even if a repeat then succeeded.
    pub refused: u64,
    /// Those that met a broken connection, or found none, likewise.
    pub lost: u64,
    pub once_ttl_s: Option<u64>,
    /// Whether tokens were expiring for at least half of the run. None if that is not known.
    pub tokens_expired: Option<bool>,
    /// Requests that were given up, by their last failure.
    pub failures: BTreeMap<Failure, u64>,
    pub errors: BTreeMap<String, u64>,
    pub repeats: u64,
    pub checks: Checks,
    pub lab: LabReport,
    pub timeline: Vec<SecondReport>,
    /// One for each `--window`.
    #[serde(default)]
    pub windows: Vec<WindowReport>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RegionReport {
    pub region: String,
    pub floor_ms: f64,
    /// What each path costs from link delays alone.
    pub model_ms: Costs,
    /// The share of player writes that took at most the floor plus 10 ms.
    pub within_10_ms: f64,
    /// Of player writes.
    pub over_floor_ms: OverFloor,
    pub fast_share: Option<f64>,
    #[serde(flatten)]
    pub series: BTreeMap<Series, Latency>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OverFloor {
    pub p50: f64,
    pub p99: f64,
    /// The median of each second's p99, which a few bad seconds do not move.
    pub p99_in_median_second: f64,
}

impl OverFloor {
    /// Of one region's player writes that fell due in `span`.
    pub(super) fn new(outcome: &Outcome, region: usize, span: Span) -> OverFloor {
        let (floor_ms, writes) =
            (outcome.topology.floor_ms(region), outcome.player_writes(region, span.seconds()));
        let by_second =
            span.seconds().map(|second| outcome.player_writes(region, second..second + 1));
        let mut p99s: Vec<f64> = by_second
            .filter(|writes| writes.count() > 0)
            .map(|writes| writes.percentile_ms(99.0))
            .collect();
        p99s.sort_by(f64::total_cmp);
        let over_floor = |ms: f64| if ms >= FAILED_MS { FAILED_MS } else { ms - floor_ms };
        OverFloor {
            p50: over_floor(writes.percentile_ms(50.0)),
            p99: over_floor(writes.percentile_ms(99.0)),
            p99_in_median_second: over_floor(*p99s.get(p99s.len() / 2).unwrap_or(&floor_ms)),
        }
    }
}

/// The reads that players make of their own keys while they stay in one region.
#[derive(Debug, Serialize, Deserialize)]
pub struct HomeReads {
    /// The share that took less than the floor, which no read that leaves its region can. A local
    /// read that had to wait for as long is not counted.
    pub local_share: f64,
    pub mean_ms: f64,
    #[serde(flatten)]
    pub latency: Latency,
}

impl HomeReads {
    /// Those that fell due in these seconds.
    pub fn new(outcome: &Outcome, seconds: std::ops::Range<usize>) -> Option<HomeReads> {
        let (mut all, mut local) = (Histogram::default(), 0);
        for region in outcome.regions() {
            let reads = outcome.during(region, Series::StayingReads, seconds.clone());
            // While its own nodes are down, a region's reads go to one with another floor.
            let has_left =
                outcome.tally.regions[&region].sent_elsewhere.contains(&Series::StayingReads);
            let possible =
                (0..outcome.topology.regions.len()).filter(|&it| it == region || has_left);
            let floor_ms =
                possible.map(|it| outcome.topology.floor_ms(it)).fold(f64::MAX, f64::min);
            local += reads.count_within_ms(floor_ms - 1.0);
            all.add(&reads);
        }
        (all.count() > 0).then(|| HomeReads {
            local_share: local as f64 / all.count() as f64,
            mean_ms: all.mean_ms(),
            latency: (&all).into(),
        })
    }
}

/// Summed over all servers, gateways included. A write's reads are included too.
#[derive(Debug, Serialize, Deserialize)]
pub struct PerWrite {
    pub cpu_us: f64,
    /// That of `onetrip proxy`, on top.
    #[serde(default)]
    pub proxy_cpu_us: f64,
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
    #[serde(default)]
    pub floor: FloorCheck,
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
    /// Of the requests that fell due in this second.
    pub refused: u64,
    pub lost: u64,
    /// Of the writes that fell due in this second.
    pub longest_wait_ms: f64,
    pub fast_share: Option<f64>,
    /// The player writes that fell due in this second, in the order of `regions`.
    pub player_writes: Vec<Latency>,
}

impl Report {
    pub fn new(outcome: &Outcome) -> Report {
        let Outcome { load, topology, tally, observed, .. } = outcome;
        let seconds = f64::from(load.seconds);
        let leader = outcome.leader_region();
        let timeline = SecondReport::timeline(outcome);
        let whole_run = Span { from: 0, to: load.seconds };
        let region = |index: usize| {
            let (name, model_ms) = (&topology.regions[index], topology.costs(index, leader, &[]));
            let writes = outcome.series(index, Series::PlayerWrites);
            RegionReport {
                over_floor_ms: OverFloor::new(outcome, index, whole_run),
                region: name.clone(),
                floor_ms: model_ms.floor,
                model_ms,
                within_10_ms: writes.count_within_ms(model_ms.floor + 10.0) as f64
                    / writes.count().max(1) as f64,
                fast_share: fast_share(&observed.samples, Some(name)),
                series: outcome
                    .kinds(index)
                    .into_iter()
                    .map(|kind| (kind, (&outcome.series(index, kind)).into()))
                    .collect(),
            }
        };
        let regions: Vec<RegionReport> = outcome.regions().map(region).collect();
        let reads = regions.iter().flat_map(|region| &region.series);
        let reads = reads.filter(|(series, _)| !series.is_write() && series.parent().is_none());
        let fast = fast_share(&observed.samples, None);
        let players_share = outcome.count(None, |series| Series::PlayerWrites.includes(series))
            as f64
            / outcome.count(None, Series::is_write).max(1) as f64;
        let bank_errors = if outcome.audit_error.is_none() {
            tally.bank_errors(outcome.whole)
        } else {
            Vec::new()
        };
        let mut floor = FloorCheck::new(outcome.round_trips);
        outcome.check_floor(whole_run, &mut floor);
        Report {
            load: load.clone(),
            write_path: observed.samples.first().map(|sample| sample.status.write_path.clone()),
            leader_region: topology.regions[leader].clone(),
            offered_writes_per_s: outcome.offered_writes_per_s(whole_run),
            writes_per_s: outcome.acknowledged(0..usize::MAX) as f64 / seconds,
            reads_per_s: reads.map(|(_, reads)| reads.count - reads.failed).sum::<u64>() as f64
                / seconds,
            fast_share: fast,
            player_fast_share: fast.map(|fast| (1.0 - (1.0 - fast) / players_share).max(0.0)),
            packets_per_s: observed.packets.clone(),
            requests: outcome.count(None, |_| true),
            refused: timeline.iter().map(|second| second.refused).sum(),
            lost: timeline.iter().map(|second| second.lost).sum(),
            once_ttl_s: outcome.once_ttl_s,
            tokens_expired: outcome
                .once_ttl_s
                .map(|ttl| load.once && 2 * ttl <= (load.warmup + load.seconds).into()),
            regions,
            per_write: PerWrite::new(outcome),
            home_reads: HomeReads::new(outcome, 0..usize::MAX),
            failures: tally.failures.clone(),
            errors: tally.errors.clone(),
            repeats: tally.repeats,
            checks: Checks {
                replies: tally.replies_checked,
                players_read_back: tally.players_audited,
                wrong: tally.wrong + bank_errors.len() as u64,
                examples: tally
                    .wrong_examples
                    .iter()
                    .chain(bank_errors.iter().take(3))
                    .cloned()
                    .collect(),
                unchecked: outcome.audit_error.clone(),
                floor,
            },
            lab: LabReport::new(outcome),
            timeline,
            windows: Vec::new(),
        }
    }

    /// Fails unless every answer was checked and right, and no median beat the floor. Slowness is
    /// never a failure.
    pub fn verdict(&self) -> Result<()> {
        let Checks { wrong, examples, unchecked, .. } = &self.checks;
        ensure!(*wrong == 0, "the cluster gave {wrong} wrong answers, such as: {}", examples[0]);
        ensure!(
            unchecked.is_none(),
            "the final state could not be checked: {}",
            unchecked.as_deref().unwrap_or("")
        );
        self.checks.floor.verdict()
    }
}

impl SecondReport {
    fn timeline(outcome: &Outcome) -> Vec<SecondReport> {
        let report = |(second, longest_gap_ms): (usize, usize)| {
            let recorded = || outcome.all_regions(second..second + 1);
            let writes =
                recorded().flat_map(|second| &second.series).filter(|(kind, _)| kind.is_write());
            SecondReport {
                second,
                acknowledged: outcome.acknowledged(second..second + 1),
                longest_gap_ms,
                refused: recorded().map(|second| second.refused).sum(),
                lost: recorded().map(|second| second.lost).sum(),
                longest_wait_ms: writes
                    .map(|(_, times)| Latency::from(times).max_ms)
                    .fold(0.0, f64::max),
                fast_share: fast_share(
                    outcome.observed.between(second as f64, second as f64 + 1.5),
                    None,
                ),
                player_writes: outcome
                    .regions()
                    .map(|region| (&outcome.player_writes(region, second..second + 1)).into())
                    .collect(),
            }
        };
        outcome.gaps_ms().into_iter().enumerate().map(report).collect()
    }
}

impl PerWrite {
    /// Divides by the gateways' own count of writes, which covers exactly the time that the costs
    /// do.
    fn new(outcome: &Outcome) -> Option<PerWrite> {
        let total = |counter: fn(&NodeStatus) -> f64| rise(&outcome.observed.samples, counter);
        let writes = total(|node| (node.writes.fast + node.writes.ordered) as f64);
        (writes > 0.0).then(|| PerWrite {
            cpu_us: total(|node| node.cpu_seconds * 1e6) / writes,
            proxy_cpu_us: outcome.observed.onetrip_proxies_cpu_s * 1e6 / writes,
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
                "the generator sent 1% of requests {lag:.1} ms or more late; give it more \
                 --threads or cores"
            ));
        }
        if let Some(late) = link_lateness.filter(|late| late.p99_ms > LINK_LATENESS_LIMIT_MS) {
            bottlenecks.push(format!(
                "the delay proxies delivered 1% of the data {:.1} ms or more late",
                late.p99_ms
            ));
        }
        if observed.machine_busy > MACHINE_BUSY_LIMIT {
            bottlenecks.push(format!(
                "the generator's machine was {:.0}% busy",
                observed.machine_busy * 100.0
            ));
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
