//! A consumer's place in the feed, and its form as text.

use std::fmt;

use anyhow::{Context, Result, ensure};
use onetrip_protocol::ids::{Index, ShardId};

/// Begins the error that tells a consumer that it cannot go on without missing changes.
pub const GAP: &str = "FEEDGAP";

/// The error for a cursor whose place in `shard` is one that the log has never reached.
pub fn beyond_the_log(shard: ShardId) -> String {
    format!(
        "{GAP} this cursor is beyond the end of the log of shard {shard}, so the cluster has gone \
         back to an earlier copy of its disks. Start again from a new backup, or from now"
    )
}

const PREFIX: &str = "feed1";

/// For each of a run of shards, the last log entry whose changes the consumer has had.
///
/// As text it is `feed1-CLUSTER-FIRST-INDEX.INDEX...-CHECKSUM`. The checksum keeps a damaged index
/// from skipping changes unnoticed.
#[derive(Clone, Debug, PartialEq)]
pub struct Cursor {
    pub cluster: u64,
    first_shard: ShardId,
    /// Invariant: not empty.
    indexes: Vec<Index>,
}

impl Cursor {
    /// `indexes` has one for every shard.
    pub fn new(cluster: u64, indexes: Vec<Index>) -> Cursor {
        assert!(!indexes.is_empty());
        Cursor { cluster, first_shard: 0, indexes }
    }

    pub fn parse(text: &[u8]) -> Result<Cursor> {
        let parse = || {
            let text = str::from_utf8(text).ok()?.trim();
            let [PREFIX, cluster, first_shard, indexes, _] =
                text.split('-').collect::<Vec<_>>()[..]
            else {
                return None;
            };
            let index = |text: &str| text.parse().ok().filter(|&index| index < Index::MAX / 2);
            let cursor = Cursor {
                cluster: u64::from_str_radix(cluster, 16).ok()?,
                first_shard: first_shard.parse().ok()?,
                indexes: indexes.split('.').map(index).collect::<Option<_>>()?,
            };
            let fits =
                usize::from(cursor.first_shard) + cursor.indexes.len() < usize::from(ShardId::MAX);
            (fits && cursor.to_string() == text).then_some(cursor)
        };
        parse().context("that is not a cursor of the feed, or it is damaged")
    }

    pub fn shards(&self) -> impl Iterator<Item = (ShardId, Index)> {
        (self.first_shard..).zip(self.indexes.iter().copied())
    }

    pub fn index(&self, shard: ShardId) -> Option<Index> {
        self.indexes.get(usize::from(shard.checked_sub(self.first_shard)?)).copied()
    }

    /// `shard` must be one of its own.
    pub fn advance(&mut self, shard: ShardId, index: Index) {
        let own = &mut self.indexes[usize::from(shard - self.first_shard)];
        assert!(*own <= index);
        *own = index;
    }

    pub fn has_reached(&self, end: &Cursor) -> bool {
        self.shards().all(|(shard, index)| end.index(shard).is_some_and(|end| end <= index))
    }

    /// The same place, for only the shards of `other`. `None` if it lacks one of them.
    pub fn narrowed_to(&self, other: &Cursor) -> Option<Cursor> {
        let indexes = other.shards().map(|(shard, _)| self.index(shard)).collect::<Option<_>>()?;
        Some(Cursor { cluster: self.cluster, first_shard: other.first_shard, indexes })
    }

    /// Divides its shards as evenly as can be.
    pub fn split(&self, parts: usize) -> Result<Vec<Cursor>> {
        let shards = self.indexes.len();
        ensure!((1..=shards).contains(&parts), "this cursor can be split into 1 to {shards} parts");
        let part = |number: usize| {
            let (first, next) = (number * shards / parts, (number + 1) * shards / parts);
            let (first_shard, indexes) =
                (self.first_shard + first as ShardId, self.indexes[first..next].to_vec());
            Cursor { cluster: self.cluster, first_shard, indexes }
        };
        Ok((0..parts).map(part).collect())
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let indexes: Vec<_> = self.indexes.iter().map(Index::to_string).collect();
        let text =
            format!("{PREFIX}-{:016x}-{}-{}", self.cluster, self.first_shard, indexes.join("."));
        write!(f, "{text}-{:08x}", crc32fast::hash(text.as_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_with_any_character_changed_or_missing_is_refused() {
        let cursor = Cursor::new(0xfeed, vec![17, 2, 40_000]);
        let text = cursor.to_string().into_bytes();
        assert_eq!(Cursor::parse(&text).unwrap(), cursor);
        for at in 0..text.len() {
            for other in b"0123456789abcdef.-".iter().filter(|&&other| other != text[at]) {
                assert!(
                    Cursor::parse(&[&text[..at], &[*other], &text[at + 1..]].concat()).is_err()
                );
            }
            assert!(Cursor::parse(&[&text[..at], &text[at + 1..]].concat()).is_err());
            assert!(Cursor::parse(&text[..at]).is_err());
        }
    }

    #[test]
    fn the_parts_of_a_cursor_have_each_of_its_shards_once() {
        let cursor = Cursor::new(1, (100..132).collect());
        for count in 1..=32 {
            let parts = cursor.split(count).unwrap();
            assert!(parts.iter().flat_map(Cursor::shards).eq(cursor.shards()));
            assert!(parts.iter().all(|part| cursor.narrowed_to(part).as_ref() == Some(part)));
        }
        assert!(cursor.split(0).is_err() && cursor.split(33).is_err());
    }
}
