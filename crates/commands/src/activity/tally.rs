//! Weights by name, of which only the greatest are kept.

use std::hash::Hash;

use foldhash::HashMap;

/// At this many names, all but the heaviest quarter are forgotten.
const MOST_NAMES: usize = 1024;

pub struct Tally<N>(HashMap<N, f64>);

impl<N> Default for Tally<N> {
    fn default() -> Tally<N> {
        Tally(HashMap::default())
    }
}

impl<N: Clone + Eq + Hash> Tally<N> {
    pub fn of(&mut self, name: &N) -> &mut f64 {
        if self.0.len() == MOST_NAMES {
            let kept =
                self.top(MOST_NAMES / 4).into_iter().map(|name| (name.clone(), self.0[name]));
            self.0 = kept.collect();
        }
        self.0.entry(name.clone()).or_default()
    }

    pub fn get(&self, name: &N) -> f64 {
        self.0.get(name).copied().unwrap_or(0.0)
    }

    pub fn scale(&mut self, factor: f64) {
        self.0.values_mut().for_each(|weight| *weight *= factor);
    }

    /// Heaviest first.
    pub fn top(&self, count: usize) -> Vec<&N> {
        let mut all = Vec::from_iter(&self.0);
        all.sort_unstable_by(|left, right| right.1.total_cmp(left.1));
        all.into_iter().take(count).map(|(name, _)| name).collect()
    }
}
