//! A histogram of durations that can be sent between processes and merged.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A duration is rounded up to this many binary digits: by 0.1% at most.
const SIGNIFICANT_BITS: u32 = 11;

/// Counts by microseconds. It is sparse because a long run keeps one for each second, region and
/// thread, and most hold a few dozen distinct values.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    pub fn record(&mut self, duration: Duration) {
        let micros = duration.as_micros() as u64;
        let step = 1 << (u64::BITS - micros.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self.0.entry(micros.next_multiple_of(step)).or_default() += 1;
    }

    pub fn add(&mut self, other: &Histogram) {
        other.0.iter().for_each(|(&micros, count)| *self.0.entry(micros).or_default() += count);
    }

    /// What was recorded after `earlier`, which is an older copy of this histogram.
    pub fn since(&self, earlier: &Histogram) -> Histogram {
        let new = |(&micros, &count): (&u64, &u64)| {
            (micros, count.saturating_sub(*earlier.0.get(&micros).unwrap_or(&0)))
        };
        Histogram(self.0.iter().map(new).filter(|&(_, count)| count > 0).collect())
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// The least value that `percent` of the records do not exceed. Zero if there are none.
    pub fn percentile_ms(&self, percent: f64) -> f64 {
        let mut rank = (self.count() as f64 * percent / 100.0).ceil() as u64;
        let found = self.0.iter().find(|&(_, &count)| {
            rank = rank.saturating_sub(count);
            rank == 0
        });
        found.map_or(0.0, |(&micros, _)| micros as f64 / 1000.0)
    }

    /// Zero if there are no records.
    pub fn mean_ms(&self) -> f64 {
        let micros: f64 = self.0.iter().map(|(&micros, &count)| (micros * count) as f64).sum();
        micros / 1000.0 / self.count().max(1) as f64
    }

    pub fn count_within_ms(&self, limit_ms: f64) -> u64 {
        self.0.range(..=(limit_ms * 1000.0) as u64).map(|(_, count)| count).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_round_up_and_survive_merging() {
        let (mut odd, mut even) = (Histogram::default(), Histogram::default());
        for ms in 1..=1000 {
            if ms % 2 == 1 { &mut odd } else { &mut even }.record(Duration::from_millis(ms));
        }
        let mut all = odd.clone();
        all.add(&serde_json::from_str(&serde_json::to_string(&even).unwrap()).unwrap());
        for (percent, ms) in [(50.0, 500.0), (99.0, 990.0), (100.0, 1000.0)] {
            assert!((ms..=ms * 1.001).contains(&all.percentile_ms(percent)));
        }
        assert_eq!(all.count_within_ms(100.5), 100);
        assert_eq!(all.since(&odd).0, even.0);
    }
}
