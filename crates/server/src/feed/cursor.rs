//! A consumer's place in the feed, and its form as text.

use std::fmt;

use anyhow::{Context, Result, ensure};
use onetrip_protocol::ids::{Index, ShardId};
use onetrip_protocol::lineage::HistoryId;
use serde::{Deserialize, Serialize};

/// Begins the error that tells a consumer that it cannot go on without missing changes.
pub const GAP: &str = "FEEDGAP";

/// The error for a cursor whose place in `shard` is one that the log has never reached.
pub fn beyond_the_log(shard: ShardId) -> String {
    format!(
        "{GAP} this cursor is beyond the end of the log of shard {shard}, so the cluster has gone \
         back to an earlier copy of its disks. Start again from a new backup, or from now"
    )
}

/// Ends with the version of the cursor's form.
pub const PREFIX: &str = "feed1";

/// One entry of a shard's log.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub index: Index,
    /// Tells it from an entry that took its index after the disks had gone back to earlier copies.
    pub history: HistoryId,
}

/// For each of a run of shards, the last log entry whose changes the consumer has had.
///
/// As text it is `feed1-CLUSTER-FIRST-INDEX.INDEX...-HISTORY.HISTORY....CHECKSUM`. The checksum
/// keeps a damaged index from skipping changes unnoticed.
#[derive(Clone, Debug, PartialEq)]
pub struct Cursor {
    pub cluster: u64,
    first_shard: ShardId,
    /// Invariant: not empty.
    places: Vec<Place>,
}

impl Cursor {
    /// For use within a node, so it names no cluster.
    pub(super) fn in_one_shard(shard: ShardId, place: Place) -> Cursor {
        Cursor { cluster: 0, first_shard: shard, places: vec![place] }
    }

    /// `places` has one for every shard.
    pub fn new(cluster: u64, places: Vec<Place>) -> Cursor {
        assert!(!places.is_empty());
        Cursor { cluster, first_shard: 0, places }
    }

    pub fn parse(text: &[u8]) -> Result<Cursor> {
        let parse = || {
            let text = str::from_utf8(text).ok()?.trim();
            let (text, checksum) = text.split_at_checked(text.len().checked_sub(8)?)?;
            // An older version's cursor has no history ids. It is from another cluster, and is read
            // only so that the consumer is told that.
            let text = text.strip_suffix('-').unwrap_or(text);
            let [PREFIX, cluster, first_shard, indexes, ref histories @ ..] =
                text.split('-').collect::<Vec<_>>()[..]
            else {
                return None;
            };
            let mut histories = histories.first().map(|all| all.split('.'));
            let place = |index: &str| {
                let history = histories.as_mut().map_or(Some("0"), Iterator::next)?;
                Some(Place {
                    index: index.parse().ok().filter(|&index| index < Index::MAX / 2)?,
                    history: HistoryId::from_str_radix(history, 16).ok()?,
                })
            };
            let cursor = Cursor {
                cluster: u64::from_str_radix(cluster, 16).ok()?,
                first_shard: first_shard.parse().ok()?,
                places: indexes.split('.').map(place).collect::<Option<_>>()?,
            };
            let fits =
                usize::from(cursor.first_shard) + cursor.places.len() < usize::from(ShardId::MAX);
            (fits && checksum == checksum_of(text)).then_some(cursor)
        };
        parse().context("that is not a cursor of the feed, or it is damaged")
    }

    pub fn places(&self) -> impl Iterator<Item = (ShardId, Place)> {
        (self.first_shard..).zip(self.places.iter().copied())
    }

    pub fn shards(&self) -> impl Iterator<Item = (ShardId, Index)> {
        self.places().map(|(shard, place)| (shard, place.index))
    }

    pub fn place(&self, shard: ShardId) -> Option<Place> {
        self.places.get(usize::from(shard.checked_sub(self.first_shard)?)).copied()
    }

    pub fn index(&self, shard: ShardId) -> Option<Index> {
        self.place(shard).map(|place| place.index)
    }

    /// `shard` must be one of its own.
    pub fn advance(&mut self, shard: ShardId, place: Place) {
        let own = &mut self.places[usize::from(shard - self.first_shard)];
        assert!(own.index <= place.index);
        *own = place;
    }

    pub fn has_reached(&self, end: &Cursor) -> bool {
        self.shards().all(|(shard, index)| end.index(shard).is_some_and(|end| end <= index))
    }

    /// The same place, for only the shards of `other`. `None` if it lacks one of them.
    pub fn narrowed_to(&self, other: &Cursor) -> Option<Cursor> {
        let places = other.shards().map(|(shard, _)| self.place(shard)).collect::<Option<_>>()?;
        Some(Cursor { cluster: self.cluster, first_shard: other.first_shard, places })
    }

    /// Divides its shards as evenly as can be.
    pub fn split(&self, parts: usize) -> Result<Vec<Cursor>> {
        let shards = self.places.len();
        ensure!((1..=shards).contains(&parts), "this cursor can be split into 1 to {shards} parts");
        let part = |number: usize| {
            let (first, next) = (number * shards / parts, (number + 1) * shards / parts);
            let (first_shard, places) =
                (self.first_shard + first as ShardId, self.places[first..next].to_vec());
            Cursor { cluster: self.cluster, first_shard, places }
        };
        Ok((0..parts).map(part).collect())
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let list =
            |show: fn(&Place) -> String| Vec::from_iter(self.places.iter().map(show)).join(".");
        let indexes = list(|place| place.index.to_string());
        let histories = list(|place| format!("{:x}", place.history));
        let text =
            format!("{PREFIX}-{:016x}-{}-{indexes}-{histories}.", self.cluster, self.first_shard);
        write!(f, "{text}{}", checksum_of(&text))
    }
}

fn checksum_of(text: &str) -> String {
    format!("{:08x}", crc32fast::hash(text.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(index: Index) -> Place {
        Place { index, history: index as HistoryId * 77 }
    }

    #[test]
    fn a_cursor_of_an_older_version_is_still_read() {
        let text = "feed1-000000000000feed-0-17.2";
        let cursor = Cursor::parse(format!("{text}-{}", checksum_of(text)).as_bytes()).unwrap();
        assert!(cursor.cluster == 0xfeed && cursor.shards().eq([(0, 17), (1, 2)]));
    }

    #[test]
    fn a_cursor_with_any_character_changed_or_missing_is_refused() {
        let cursor = Cursor::new(0xfeed, [17, 2, 40_000].map(place).into());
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
        let cursor = Cursor::new(1, (100..132).map(place).collect());
        for count in 1..=32 {
            let parts = cursor.split(count).unwrap();
            assert!(parts.iter().flat_map(Cursor::shards).eq(cursor.shards()));
            assert!(parts.iter().all(|part| cursor.narrowed_to(part).as_ref() == Some(part)));
        }
        assert!(cursor.split(0).is_err() && cursor.split(33).is_err());
    }
}
