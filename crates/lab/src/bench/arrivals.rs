//! When requests fall due: a Poisson process that never looks at how the cluster is doing.

use std::time::{Duration, Instant};

use rand::Rng;
use rand::distr::weighted::WeightedIndex;

use super::options::Load;

#[derive(Clone, Copy)]
pub(super) enum Arrival {
    /// A player writes: once, or a pipeline's worth.
    Write,
    /// A player writes for the first time from this region.
    Move,
    Read,
    GuildWrite,
    HotWrite,
    HotRead,
}

pub(super) struct Arrivals {
    kinds: [Arrival; 6],
    weights: WeightedIndex<f64>,
    per_second: f64,
    pub next_due: Instant,
    /// The chance that a player whose write has been answered writes again at once.
    pub follow_up: f64,
}

impl Arrivals {
    /// The arrivals of `share` of the load.
    pub fn new(load: &Load, share: f64, roaming: bool, start: Instant) -> Arrivals {
        let rate = f64::from(load.rate);
        let guild = load.mix.guild_share();
        let moves = if roaming { 1.0 / f64::from(load.roam_every) } else { 0.0 };
        // Back-to-back writes are part of the rate, but are set off by replies, not drawn here.
        let first_writes = 1.0 - guild - moves - load.back_to_back;
        let rates = [
            (Arrival::Write, rate * first_writes / f64::from(load.pipeline)),
            (Arrival::Move, rate * moves),
            (Arrival::Read, rate * load.reads_per_write),
            (Arrival::GuildWrite, rate * guild),
            (Arrival::HotWrite, load.hot_rate.into()),
            (Arrival::HotRead, load.hot_read_rate.into()),
        ];
        Arrivals {
            kinds: rates.map(|(kind, _)| kind),
            weights: WeightedIndex::new(rates.map(|(_, rate)| rate)).expect("the load was validated"),
            per_second: share * rates.iter().map(|(_, rate)| rate).sum::<f64>(),
            next_due: start,
            follow_up: load.back_to_back / (1.0 - guild),
        }
    }

    /// The next arrival and the moment at which it was due, if that is before `now`.
    pub fn pop(&mut self, now: Instant, rng: &mut impl Rng) -> Option<(Arrival, Instant)> {
        let due = Some(self.next_due).filter(|&due| due < now)?;
        self.next_due += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / self.per_second);
        Some((self.kinds[rng.sample(&self.weights)], due))
    }
}
