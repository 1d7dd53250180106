//! The only source of chance in a schedule.

use std::ops::RangeInclusive;

#[derive(Clone, Debug)]
pub struct Dice(fastrand::Rng);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        // Forking scrambles the seed, so that neighbouring seeds share nothing.
        Dice(fastrand::Rng::with_seed(seed).fork())
    }

    pub fn fork(&mut self) -> Dice {
        Dice(self.0.fork())
    }

    pub fn bits(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.f64() < probability
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0.usize(..bound)
    }

    pub fn between(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.u64(range)
    }

    /// Every order of magnitude in the range is about as likely as any other.
    pub fn spread(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = ((*range.start()).max(1), (*range.end()).max(1));
        let floor = low << self.0.u32(..=(high / low).ilog2());
        self.0.u64(floor..=high.min(floor * 2))
    }

    /// How many of `length` things survive: often none, often all.
    pub fn prefix(&mut self, length: usize) -> usize {
        let some = self.below(length + 1);
        self.pick(&[0, 0, some, length])
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    pub fn pick_from<T>(&mut self, choices: impl Iterator<Item = T>) -> Option<T> {
        let mut choices: Vec<T> = choices.collect();
        (!choices.is_empty()).then(|| choices.swap_remove(self.below(choices.len())))
    }

    pub fn weighted<T: Copy>(&mut self, choices: &[(T, u64)]) -> T {
        let mut draw = self.0.u64(..choices.iter().map(|(_, weight)| weight).sum::<u64>());
        for &(choice, weight) in choices {
            match draw.checked_sub(weight) {
                Some(rest) => draw = rest,
                None => return choice,
            }
        }
        unreachable!("the draw is below the sum of the weights")
    }

    /// Leaves out about half of the choices and weighs the rest anew. Bugs that need much of one
    /// thing and none of another never show in an even mix.
    pub fn swarm<T: Copy>(&mut self, choices: &[(T, u64)]) -> Vec<(T, u64)> {
        let kept =
            self.weighted(&choices.iter().map(|choice| (*choice, choice.1)).collect::<Vec<_>>());
        let mut mix = vec![kept];
        for &(choice, weight) in choices {
            if self.chance(0.5) {
                mix.push((choice, weight * self.spread(1..=4)));
            }
        }
        mix
    }
}
