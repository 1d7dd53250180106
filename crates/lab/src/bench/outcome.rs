//! Everything that a run recorded. Reports and experiments are computed from this.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::monitor::Observed;
use super::options::Load;
use super::shape::Span;
use super::tally::{SLOT_MS, SLOTS_PER_SECOND, Second, Sends, Series, Tally};
use crate::floor::{FloorCheck, RoundTrips};
use crate::histogram::Histogram;
use crate::topology::Topology;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    pub run: u32,
    pub load: Load,
    pub topology: Topology,
    #[serde(default)]
    pub round_trips: RoundTrips,
    /// The share of the load that was driven.
    pub share: f64,
    /// No generator that this outcome lacks took part in the run.
    pub whole: bool,
    pub tally: Tally,
    pub observed: Observed,
    /// Why the final state could not be read back, if it could not.
    pub audit_error: Option<String>,
    /// How long the cluster keeps tokens, if it says.
    pub once_ttl_s: Option<u64>,
}

impl Outcome {
    /// Writes it for `bench-merge`, on one line: indenting its histograms would double their size.
    pub fn save(&self, file: &Path) -> Result<()> {
        std::fs::write(file, serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}", file.display()))
    }

    /// Adds what another generator of the same run recorded.
    pub fn merge(&mut self, other: Outcome) -> Result<()> {
        ensure!(
            self.run == other.run && self.load == other.load,
            "it is of another run: --start-at or the load differs"
        );
        self.share += other.share;
        ensure!(self.share < 1.0 + 1e-6, "the files cover some players twice");
        self.whole = self.share > 1.0 - 1e-6;
        self.tally.add(&other.tally);
        self.audit_error = self.audit_error.take().or(other.audit_error);
        let (ours, theirs) = (&mut self.observed, other.observed);
        ours.machine_busy = ours.machine_busy.max(theirs.machine_busy);
        ours.generator_cores += theirs.generator_cores;
        ours.onetrip_proxies_cpu_s += theirs.onetrip_proxies_cpu_s;
        ours.packets.extend(theirs.packets);
        if theirs.samples.len() > ours.samples.len() {
            ours.samples = theirs.samples;
        }
        Ok(())
    }

    /// The regions that were driven.
    pub fn regions(&self) -> impl Iterator<Item = usize> + Clone {
        self.tally.regions.keys().copied()
    }

    pub fn drove(&self, region: usize) -> bool {
        self.tally.regions.contains_key(&region)
    }

    pub fn series(&self, region: usize, series: Series) -> Histogram {
        self.during(region, series, 0..usize::MAX)
    }

    /// The requests of one kind that fell due in these seconds.
    pub fn during(&self, region: usize, series: Series, seconds: Range<usize>) -> Histogram {
        let mut sum = Histogram::default();
        let recorded = self.seconds(region, seconds).flat_map(|second| &second.series);
        recorded.filter(|(kind, _)| series.includes(**kind)).for_each(|(_, times)| sum.add(times));
        sum
    }

    /// The kinds of request that a region made, with the broader kinds that include them.
    pub(super) fn kinds(&self, region: usize) -> BTreeSet<Series> {
        let recorded = self.seconds(region, 0..usize::MAX).flat_map(|second| second.series.keys());
        recorded.flat_map(|series| series.lineage()).collect()
    }

    /// Checks each kind of write that fell due in `span`. The floor says nothing about reads.
    pub(super) fn check_floor(&self, span: Span, floor: &mut FloorCheck) {
        for (&region, tally) in &self.tally.regions {
            for kind in self.kinds(region).into_iter().filter(|kind| kind.is_write()) {
                let name = &self.topology.regions[region];
                let what = format!("{} from {name} in seconds {span}", kind.label());
                let stayed = !tally.sent_elsewhere.iter().any(|&sent| kind.includes(sent));
                let times = self.during(region, kind, span.seconds());
                floor.check(&self.topology, &what, stayed.then_some(region), &times);
            }
        }
    }

    /// The player writes that fell due in these seconds.
    pub fn player_writes(&self, region: usize, seconds: Range<usize>) -> Histogram {
        self.during(region, Series::PlayerWrites, seconds)
    }

    /// The refused and the repeated sends of these seconds.
    pub fn sends(&self, region: usize, seconds: Range<usize>) -> Sends {
        let mut sum = Sends::default();
        self.seconds(region, seconds).for_each(|second| sum.add(&second.sends));
        sum
    }

    /// Every region's record of these seconds.
    pub fn all_regions(&self, seconds: Range<usize>) -> impl Iterator<Item = &Second> {
        self.regions().flat_map(move |region| self.seconds(region, seconds.clone()))
    }

    /// How many requests of the chosen kinds fell due, in one region or all.
    pub fn count(&self, region: Option<usize>, chosen: impl Fn(Series) -> bool) -> u64 {
        let regions = self.regions().filter(|&index| region.is_none_or(|region| region == index));
        let recorded =
            regions.flat_map(|region| self.seconds(region, 0..usize::MAX)).flat_map(|s| &s.series);
        recorded.filter(|(kind, _)| chosen(**kind)).map(|(_, times)| times.count()).sum()
    }

    /// What the generators of this outcome offered, on average over `span`.
    pub fn offered_writes_per_s(&self, span: Span) -> f64 {
        let Load { rate, hot_rate, shape, .. } = &self.load;
        (self.share * (f64::from(*rate) * shape.mean(span) + f64::from(*hot_rate))).round()
    }

    /// The writes acknowledged in these seconds, in all regions.
    pub fn acknowledged(&self, seconds: Range<usize>) -> u64 {
        self.all_regions(seconds).map(|second| second.acknowledged).sum()
    }

    fn seconds(&self, region: usize, seconds: Range<usize>) -> impl Iterator<Item = &Second> {
        self.tally.regions[&region].seconds.iter().take(seconds.end).skip(seconds.start)
    }

    /// For each second, the longest that any stretch without an acknowledgement had lasted in it.
    pub fn gaps_ms(&self) -> Vec<usize> {
        let mut silent_slots = 0;
        let longest = |number: usize| {
            let busy = self
                .all_regions(number..number + 1)
                .fold(0, |busy, second| busy | second.busy_slots);
            let lengths = (0..SLOTS_PER_SECOND).map(|slot| {
                silent_slots = if busy >> slot & 1 == 1 { 0 } else { silent_slots + 1 };
                silent_slots * SLOT_MS
            });
            lengths.max().unwrap_or(0)
        };
        (0..self.load.seconds as usize).map(longest).collect()
    }

    /// The region that led the most shards as the run began, or else the best place for a leader.
    pub fn leader_region(&self) -> usize {
        let nodes = self.observed.samples.first().map_or(&[][..], |sample| &sample.status.nodes);
        let leads = |region: &usize| -> u64 {
            nodes
                .iter()
                .filter(|node| node.region == self.topology.regions[*region])
                .map(|node| node.leads)
                .sum()
        };
        let busiest = (0..self.topology.regions.len())
            .rev()
            .max_by_key(leads)
            .filter(|region| leads(region) > 0);
        busiest.unwrap_or_else(|| self.topology.best_leader(&[], |costs| costs.named))
    }
}
