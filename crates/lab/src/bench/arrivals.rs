//! When requests fall due: a Poisson process that never looks at how the cluster is doing.

use std::time::{Duration, Instant};

use rand::Rng;
use rand::distr::weighted::WeightedIndex;

use super::options::Load;
use super::shape::Shape;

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
    ColdWrite,
    ColdRead,
    NewPlayerWrite,
    NewPlayerRead,
    Login,
}

pub(super) struct Arrivals {
    kinds: [Arrival; 11],
    weights: WeightedIndex<f64>,
    /// At the peak of each kind. At other times some of the arrivals are skipped.
    per_second: f64,
    shape: Shape,
    warmup_start: Instant,
    warmup_s: f64,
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
        let follow_up = load.back_to_back / (1.0 - guild);
        let cold = load.shape.cold();
        let first_writes =
            ((1.0 - guild - cold - load.uneven.writes()) * (1.0 - follow_up) - moves).max(0.0);
        let (regulars, new_players) =
            (rate * load.shape.most_regulars(), rate * load.shape.most_new_players());
        let rates = [
            (Arrival::Write, regulars * first_writes / f64::from(load.pipeline)),
            (Arrival::Move, regulars * moves),
            (Arrival::Read, regulars * load.reads_per_write * (1.0 - cold)),
            (Arrival::GuildWrite, regulars * guild),
            (Arrival::HotWrite, load.hot_rate.into()),
            (Arrival::HotRead, load.hot_read_rate.into()),
            (Arrival::ColdWrite, regulars * cold),
            (Arrival::ColdRead, regulars * load.reads_per_write * cold),
            (Arrival::NewPlayerWrite, new_players * (1.0 - follow_up)),
            (Arrival::NewPlayerRead, new_players * load.reads_per_write),
            (Arrival::Login, load.logins_per_s()),
        ];
        Arrivals {
            kinds: rates.map(|(kind, _)| kind),
            weights: WeightedIndex::new(rates.map(|(_, rate)| rate))
                .expect("the load was validated"),
            per_second: share * rates.iter().map(|(_, rate)| rate).sum::<f64>(),
            shape: load.shape.clone(),
            warmup_start: start,
            warmup_s: load.warmup.into(),
            next_due: start,
            follow_up,
        }
    }

    /// The next arrival and the moment at which it was due, if that is before `now`.
    pub fn pop(&mut self, now: Instant, rng: &mut impl Rng) -> Option<(Arrival, Instant)> {
        loop {
            let due = Some(self.next_due).filter(|&due| due < now)?;
            self.next_due +=
                Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / self.per_second);
            let kind = self.kinds[rng.sample(&self.weights)];
            if rng.random::<f64>() < self.share_of_peak(kind, due) {
                return Some((kind, due));
            }
        }
    }

    fn share_of_peak(&self, kind: Arrival, at: Instant) -> f64 {
        let (shape, second) = (&self.shape, (at - self.warmup_start).as_secs_f64() - self.warmup_s);
        match kind {
            Arrival::HotWrite | Arrival::HotRead | Arrival::Login => 1.0,
            Arrival::NewPlayerWrite | Arrival::NewPlayerRead => {
                shape.new_players_at(second) / shape.most_new_players()
            }
            _ => shape.regulars_at(second) / shape.most_regulars(),
        }
    }
}
