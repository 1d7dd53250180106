//! A set of sequence numbers, kept as runs of consecutive ones, so that its size follows its gaps.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::ids::Seq;

/// Each run's last number, by its first. Invariant: no two runs touch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SeqSet(BTreeMap<Seq, Seq>);

impl SeqSet {
    pub fn runs(&self) -> usize {
        self.0.len()
    }

    pub fn last(&self) -> Option<Seq> {
        self.0.last_key_value().map(|(_, &last)| last)
    }

    pub fn contains(&self, seq: Seq) -> bool {
        self.last() >= Some(seq)
            && self.0.range(..=seq).next_back().is_some_and(|(_, &last)| last >= seq)
    }

    pub fn insert(&mut self, seq: Seq) {
        if self.contains(seq) {
            return;
        }
        let before = self.0.range(..seq).next_back().filter(|&(_, &last)| last + 1 == seq);
        let first = before.map_or(seq, |(&first, _)| first);
        let last = seq.checked_add(1).and_then(|next| self.0.remove(&next)).unwrap_or(seq);
        self.0.insert(first, last);
    }

    pub fn remove(&mut self, seq: Seq) {
        let run = self.0.range(..=seq).next_back().filter(|&(_, &last)| last >= seq);
        let Some((&first, &last)) = run else { return };
        self.0.remove(&first);
        self.0.extend((first < seq).then(|| (first, seq - 1)));
        self.0.extend((seq < last).then(|| (seq + 1, last)));
    }

    /// Takes out the first run, or as much of it as is no later than `limit`.
    pub fn pop_through(&mut self, limit: Seq) -> Option<RangeInclusive<Seq>> {
        let (first, last) = self.0.first_entry().filter(|run| *run.key() <= limit)?.remove_entry();
        if last > limit {
            self.0.insert(limit + 1, last);
        }
        Some(first..=last.min(limit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_join_and_split() {
        let mut set = SeqSet::default();
        [5, 3, 9, 4, 4, Seq::MAX].into_iter().for_each(|seq| set.insert(seq));
        assert_eq!((set.runs(), set.contains(4), set.contains(6)), (3, true, false));
        assert_eq!([4, 4, 8].map(|limit| set.pop_through(limit)), [Some(3..=4), None, Some(5..=5)]);
        assert!(!set.contains(5) && set.contains(9));
        [7, 8, 10].into_iter().for_each(|seq| set.insert(seq));
        [8, 10, 11].into_iter().for_each(|seq| set.remove(seq));
        assert!((6..12).filter(|&seq| set.contains(seq)).eq([7, 9]));
    }
}
