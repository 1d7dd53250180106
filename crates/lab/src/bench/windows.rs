//! The figures of a part of a run, such as the seconds after a fault.

use std::fmt::{self, Display, Formatter};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::outcome::Outcome;
use super::render::{millis, row};
use super::report::{Latency, OverFloor};
use super::shape::Span;
use super::tally::Sends;

/// All but `writes_per_s` are of the requests that fell due in the span.
#[derive(Debug, Serialize, Deserialize)]
pub struct WindowReport {
    pub span: Span,
    pub offered_writes_per_s: f64,
    /// Acknowledged in the span.
    pub writes_per_s: f64,
    pub requests: u64,
    pub refused: u64,
    pub lost: u64,
    pub slowest_write_ms: f64,
    /// Player writes, by region.
    pub over_floor_ms: Vec<(String, OverFloor)>,
    /// The sends that were made in the span, by region.
    #[serde(default)]
    pub sends: Vec<SendsReport>,
}

/// Each is timed from the send, in milliseconds.
#[derive(Debug, Serialize, Deserialize)]
pub struct SendsReport {
    pub refused_p50: f64,
    pub refused_p99: f64,
    /// Less the wait for the connection's earlier requests to be served.
    pub refused_unhindered_p99: f64,
    pub served_repeats_p50: f64,
    pub served_repeats_p99: f64,
}

impl From<Sends> for SendsReport {
    fn from(sends: Sends) -> SendsReport {
        SendsReport {
            refused_p50: sends.refused.percentile_ms(50.0),
            refused_p99: sends.refused.percentile_ms(99.0),
            refused_unhindered_p99: sends.refused_unhindered.percentile_ms(99.0),
            served_repeats_p50: sends.served_repeats.percentile_ms(50.0),
            served_repeats_p99: sends.served_repeats.percentile_ms(99.0),
        }
    }
}

impl WindowReport {
    pub fn new(outcome: &Outcome, span: Span) -> Result<WindowReport> {
        let seconds = outcome.load.seconds;
        ensure!(span.to <= seconds, "--window {span} ends after the run, which took {seconds} s");
        let recorded = || outcome.all_regions(span.seconds());
        let series = || recorded().flat_map(|second| &second.series);
        let writes = series().filter(|(kind, _)| kind.is_write());
        let region = |index: usize| {
            (outcome.topology.regions[index].clone(), OverFloor::new(outcome, index, span))
        };
        Ok(WindowReport {
            span,
            offered_writes_per_s: outcome.offered_writes_per_s(span),
            writes_per_s: outcome.acknowledged(span.seconds()) as f64 / span.seconds().len() as f64,
            requests: series().map(|(_, times)| times.count()).sum(),
            refused: recorded().map(|second| second.refused).sum(),
            lost: recorded().map(|second| second.lost).sum(),
            slowest_write_ms: writes
                .map(|(_, times)| Latency::from(times).max_ms)
                .fold(0.0, f64::max),
            over_floor_ms: outcome.regions().map(region).collect(),
            sends: outcome.regions().map(|it| outcome.sends(it, span.seconds()).into()).collect(),
        })
    }
}

impl Display for WindowReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let WindowReport {
            span, offered_writes_per_s, writes_per_s, requests, refused, lost, ..
        } = self;
        writeln!(
            f,
            "seconds {span}: {writes_per_s:.0} writes/s of {offered_writes_per_s:.0} offered, \
             {refused} requests refused ({:.4}%), {lost} lost a connection, slowest write {} ms",
            100.0 * *refused as f64 / (*requests).max(1) as f64,
            millis(self.slowest_write_ms)
        )?;
        let mut line = |label: &str, pick: fn(&OverFloor) -> f64| {
            writeln!(
                f,
                "{}",
                row(label, self.over_floor_ms.iter().map(|(_, over)| millis(pick(over))))
            )
        };
        line("  player writes over the floor p50", |over| over.p50)?;
        line("  p99 in the median second", |over| over.p99_in_median_second)?;
        line("  p99 over these seconds", |over| over.p99)?;
        if *refused == 0 {
            return Ok(());
        }
        let mut line = |label: &str, pick: fn(&SendsReport) -> f64| {
            writeln!(f, "{}", row(label, self.sends.iter().map(|sends| millis(pick(sends)))))
        };
        line("  a refused send took p50", |sends| sends.refused_p50)?;
        line("    p99", |sends| sends.refused_p99)?;
        line("    p99 after the replies ahead", |sends| sends.refused_unhindered_p99)?;
        line("  a served repeat took p50", |sends| sends.served_repeats_p50)?;
        line("    p99", |sends| sends.served_repeats_p99)
    }
}
