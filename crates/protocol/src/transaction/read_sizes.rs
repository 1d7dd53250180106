//! How long the replies of each stream's chained reads have lately been.
//!
//! A leader fetches all of a batch's values before it answers any read, and then answers only about
//! a megabyte. Nobody knows a value's size beforehand, so batches go by the replies before them.

use std::collections::BTreeMap;

use super::schedule::BATCH_BYTES;
use crate::ids::Now;

/// The mean is of about so many replies, or of fewer if they would fill two batches.
const RECENT_READS: usize = 1024;
/// Once a batch has proved too large, each is at most so many times the replies since. Short ones
/// may come before the long ones, and would otherwise have the same batch tried after each.
const GROWTH: usize = 4;
/// A stream is forgotten after one to two such periods without a read.
const PERIOD_US: u64 = 10_000_000;

#[derive(Default)]
struct Recent {
    reads: usize,
    bytes: usize,
    has_failed: bool,
    has_read_in_period: bool,
}

#[derive(Default)]
pub struct ReadSizes {
    by_stream: BTreeMap<u64, Recent>,
    period_ends_us: u64,
}

impl ReadSizes {
    pub fn note(&mut self, stream: u64, reply_bytes: usize) {
        let it = self.by_stream.entry(stream).or_default();
        if it.reads >= RECENT_READS || it.reads > 1 && it.bytes >= 2 * BATCH_BYTES {
            it.bytes -= it.bytes / it.reads * (it.reads / 2);
            it.reads -= it.reads / 2;
        }
        (it.reads, it.bytes) = (it.reads + 1, it.bytes + reply_bytes);
        it.has_read_in_period = true;
    }

    /// A batch has proved too large, so the mean is wrong. The next read goes alone.
    pub fn start_again(&mut self, stream: u64) {
        let recent = Recent { reads: 0, bytes: 0, has_failed: true, has_read_in_period: true };
        self.by_stream.insert(stream, recent);
    }

    /// How many of the stream's reads are likely to fit in a batch. It is at least one.
    pub fn most_reads(&self, stream: u64) -> usize {
        let Some(it) = self.by_stream.get(&stream) else { return usize::MAX };
        let trusted = if it.has_failed { GROWTH * it.reads } else { usize::MAX };
        (BATCH_BYTES * it.reads / it.bytes.max(1)).min(trusted).max(1)
    }

    pub fn tick(&mut self, now: Now) {
        if now.mono_us >= self.period_ends_us {
            self.period_ends_us = now.mono_us + PERIOD_US;
            self.by_stream.retain(|_, it| std::mem::take(&mut it.has_read_in_period));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_follow_the_size_of_the_replies() {
        let mut sizes = ReadSizes::default();
        (0..5000).for_each(|_| sizes.note(1, 100));
        assert_eq!(sizes.most_reads(1), BATCH_BYTES / 100);
        sizes.start_again(1);
        assert_eq!([1, 2].map(|stream| sizes.most_reads(stream)), [1, usize::MAX]);
        (0..2).for_each(|_| sizes.note(1, 100_000));
        for _ in 0..100 {
            sizes.note(1, 100_000);
            assert_eq!(sizes.most_reads(1), 10);
        }
        (0..5000).for_each(|_| sizes.note(1, 100));
        assert!(sizes.most_reads(1) > 1000);
    }

    #[test]
    fn long_replies_behind_short_ones_cost_few_failed_batches() {
        for short in [1, 7, 50, 400] {
            let replies = [vec![10; short], vec![100_000; 100]].concat();
            let (mut sizes, mut rest, mut failures) = (ReadSizes::default(), &replies[..], 0);
            while !rest.is_empty() {
                let (batch, later) = rest.split_at(sizes.most_reads(1).min(rest.len()));
                if batch.iter().sum::<usize>() > 4 * BATCH_BYTES {
                    sizes.start_again(1);
                    failures += 1;
                } else {
                    batch.iter().for_each(|&bytes| sizes.note(1, bytes));
                    rest = later;
                }
            }
            assert!(failures <= 6, "{failures} behind {short}");
        }
    }
}
