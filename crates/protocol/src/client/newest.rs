//! Finds a session's newest request on a key, or in a line.
//!
//! A request completes a round trip after it began, when its keys have long left the processor's
//! cache. So nothing is removed then. A number that is found here may be that of a complete
//! request, and such entries are swept out together once they might be most of the table.

use foldhash::HashMap;

/// A smaller table is not worth sweeping.
const LEAST_SWEPT: usize = 28;

/// The number of the newest request under each hash.
pub struct Newest<H> {
    numbers: HashMap<H, u64>,
    sweep_at: usize,
}

impl<H> Default for Newest<H> {
    fn default() -> Newest<H> {
        Newest { numbers: HashMap::default(), sweep_at: LEAST_SWEPT }
    }
}

impl<H: Copy + Eq + std::hash::Hash> Newest<H> {
    pub fn get(&self, hash: H) -> Option<u64> {
        self.numbers.get(&hash).copied()
    }

    /// Makes `number` the newest under each hash. It may forget any earlier number that
    /// `is_incomplete` denies.
    pub fn set(
        &mut self,
        hashes: impl Iterator<Item = H>,
        number: u64,
        is_incomplete: impl Fn(u64) -> bool,
    ) {
        if self.numbers.len() >= self.sweep_at {
            // Putting the rest back leaves no tombstones, which would lengthen every search.
            let kept = Vec::from_iter(self.numbers.drain().filter(|&(_, it)| is_incomplete(it)));
            self.sweep_at = LEAST_SWEPT.max(3 * kept.len());
            self.numbers.shrink_to(2 * self.sweep_at);
            self.numbers.extend(kept);
        }
        hashes.for_each(|hash| _ = self.numbers.insert(hash, number));
    }

    pub fn clear(&mut self) {
        if !self.numbers.is_empty() {
            self.numbers.clear();
            self.numbers.shrink_to(LEAST_SWEPT);
            self.sweep_at = LEAST_SWEPT;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_every_incomplete_request_and_few_others() {
        let mut newest = Newest::default();
        for number in 0..10_000u64 {
            newest.set([number].into_iter(), number, |it| it == 7 || it + 100 >= number);
            let recent = number.saturating_sub(100);
            assert_eq!(newest.get(recent), Some(recent));
            assert!(newest.numbers.len() <= 3 * 101);
        }
        assert_eq!(newest.get(7), Some(7));
    }
}
