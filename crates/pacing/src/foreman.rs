//! Decides how many of a crew's threads make rounds: quick to call more, slow to send any home.

use std::time::Duration;

pub const LOOK_EVERY: Duration = Duration::from_millis(10);
const LOOKS_A_DECISION: u32 = 20;
/// A thread this busy for two looks in a row may be stuck, so everyone is called.
const SWAMPED: f32 = 0.95;
/// More threads are called above this, on average, and fewer only if they would stay below `EASY`.
const STRAINED: f32 = 0.8;
const EASY: f32 = 0.65;
/// With work in fewer of its slots than this, a lone thread would wake less by waiting.
const SPARSE: f32 = 0.25;

/// Shares of the time since the last look.
#[derive(Clone, Copy, Default)]
pub struct Look {
    pub busiest: f32,
    /// These two are summed over the threads.
    pub total: f32,
    pub slots_with_work: f32,
}

pub struct Foreman {
    desks: usize,
    was_swamped: bool,
    looks: u32,
    mean: Look,
}

impl Foreman {
    pub fn new(desks: usize) -> Foreman {
        Foreman { desks, was_swamped: false, looks: 0, mean: Look::default() }
    }

    /// How many threads should make rounds from now on.
    pub fn judge(&mut self, hands: usize, look: Look) -> usize {
        if std::mem::replace(&mut self.was_swamped, look.busiest > SWAMPED) && self.was_swamped {
            *self = Foreman::new(self.desks);
            return self.desks;
        }
        let weight = 1.0 / LOOKS_A_DECISION as f32;
        self.mean.busiest += look.busiest * weight;
        self.mean.total += look.total * weight;
        self.mean.slots_with_work += look.slots_with_work * weight;
        self.looks += 1;
        if self.looks < LOOKS_A_DECISION {
            return hands;
        }
        let mean = std::mem::replace(self, Foreman::new(self.desks)).mean;
        let most_desks = |hands: usize| self.desks.div_ceil(hands);
        if mean.busiest > STRAINED {
            return (hands..self.desks)
                .find(|&more| most_desks(more) < most_desks(hands))
                .unwrap_or(self.desks);
        }
        if mean.slots_with_work < SPARSE && mean.total < EASY {
            return 0;
        }
        let is_enough = |&fewer: &usize| mean.total * most_desks(fewer) as f32 / (self.desks as f32) < EASY;
        (1..hands).find(is_enough).unwrap_or(hands)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where six threads settle with this much work, evenly spread.
    fn settled(mut hands: usize, total: f32, slots_with_work: f32) -> usize {
        let mut foreman = Foreman::new(6);
        for _ in 0..10 * LOOKS_A_DECISION {
            let busiest = total * 6_usize.div_ceil(hands.max(1)) as f32 / 6.0;
            hands = foreman.judge(hands, Look { busiest, total, slots_with_work });
        }
        hands
    }

    #[test]
    fn threads_follow_the_work() {
        assert_eq!([0.3, 1.0, 1.8, 3.0].map(|total| settled(6, total, 1.0)), [1, 2, 3, 6]);
        assert_eq!([0.7, 0.9, 1.8, 9.0].map(|total| settled(1, total, 1.0)), [1, 2, 3, 6]);
        assert_eq!(settled(1, 0.05, 0.1), 0);
    }
}
