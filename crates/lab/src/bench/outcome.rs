//! Everything that a run recorded. Reports and experiments are computed from this.

use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::monitor::Observed;
use super::options::Load;
use super::tally::{SLOT_MS, SLOTS_PER_SECOND, Second, Series, Tally};
use crate::histogram::Histogram;
use crate::topology::Topology;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    pub run: u32,
    pub load: Load,
    pub topology: Topology,
    /// The share of the load that was driven.
    pub share: f64,
    /// No generator that this outcome lacks took part in the run.
    pub whole: bool,
    pub tally: Tally,
    pub observed: Observed,
    /// Why the final state could not be read back, if it could not.
    pub audit_error: Option<String>,
}

impl Outcome {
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
        self.tally.regions[&region].series.get(&series).cloned().unwrap_or_default()
    }

    /// The player writes that fell due in these seconds.
    pub fn player_writes(&self, region: usize, seconds: Range<usize>) -> Histogram {
        let mut sum = Histogram::default();
        self.seconds(region, seconds).for_each(|second| sum.add(&second.player_writes));
        sum
    }

    /// The writes acknowledged in these seconds, in all regions.
    pub fn acknowledged(&self, seconds: Range<usize>) -> u64 {
        self.regions()
            .flat_map(|region| self.seconds(region, seconds.clone()))
            .map(|second| second.acknowledged)
            .sum()
    }

    fn seconds(&self, region: usize, seconds: Range<usize>) -> impl Iterator<Item = &Second> {
        self.tally.regions[&region].seconds.iter().take(seconds.end).skip(seconds.start)
    }

    /// For each second, the longest that any stretch without an acknowledgement had lasted in it.
    pub fn gaps_ms(&self) -> Vec<usize> {
        let mut silent_slots = 0;
        let longest = |number: usize| {
            let seconds = self.regions().flat_map(|region| self.seconds(region, number..number + 1));
            let busy = seconds.fold(0, |busy, second| busy | second.busy_slots);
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
        let busiest =
            (0..self.topology.regions.len()).rev().max_by_key(leads).filter(|region| leads(region) > 0);
        busiest.unwrap_or_else(|| self.topology.best_leader(&[], |costs| costs.named))
    }
}
