//! The cursors of SCAN.
//!
//! A Redis cursor is a number, but a walk goes on from a [`Place`]. So the gateway remembers those,
//! under the numbers that it has given out.

use std::collections::VecDeque;

use bytes::Bytes;
use onetrip_protocol::codec;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const MAX_CURSORS: usize = 8192;
/// A place opens no further shard once it has this size, which so many cursors may all have.
pub(crate) const PLACE_BYTES: usize = 2 << 10;
/// Long keys can make it larger, and it then pushes out as many more.
const MAX_BYTES: usize = 32 << 20;
/// No cell's name begins with this.
const SEVERAL_SHARDS: u8 = 0xff;
const SHARD_BITS: u32 = onetrip_commands::SLOTS.ilog2();

/// How far a walk has got. It goes through several shards side by side.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Place {
    /// The shards that it has begun and not finished, in order, each with the cell to go on from.
    pub open: Vec<(u16, Bytes)>,
    /// It has not begun this one, or any later.
    pub fresh: u16,
}

impl Place {
    /// A place in one shard is just its cell, as nodes of 0.5.0 have it.
    pub fn encode(&self) -> Bytes {
        match &self.open[..] {
            [(shard, from)] if shard + 1 == self.fresh => from.clone(),
            _ => [&[SEVERAL_SHARDS][..], &codec::encode(self)].concat().into(),
        }
    }

    /// `shard` is the cursor's.
    pub fn decode(shard: u16, bytes: Bytes) -> Option<Place> {
        match bytes.first() {
            None => Some(Place { open: Vec::new(), fresh: shard }),
            Some(&SEVERAL_SHARDS) => codec::decode(&bytes[1..]).ok(),
            Some(_) => Some(Place { open: vec![(shard, bytes)], fresh: shard + 1 }),
        }
    }
}

/// The cursors that one node has given out.
///
/// Clients keep a cursor in 64 bits, or in 53 if they are JavaScript. Its lowest bits are its
/// first shard, and the rest are random, or zero at the start of a shard.
///
/// Users who may not write have a list apart, so that their cursors push out nobody else's.
#[derive(Default)]
pub struct Cursors(Mutex<[VecDeque<(u64, Bytes)>; 2]>);

impl Cursors {
    pub(crate) fn remember(&self, may_write: bool, shard: u16, from: Bytes) -> u64 {
        let cursor = rand::random_range(4..1 << (53 - SHARD_BITS)) << SHARD_BITS | u64::from(shard);
        let places = &mut self.0.lock()[usize::from(may_write)];
        let mut bytes = from.len();
        let mut fits = |(_, place): &&(u64, Bytes)| {
            bytes += place.len();
            bytes <= MAX_BYTES
        };
        let kept = places.iter().take(MAX_CURSORS - 1).take_while(&mut fits).count();
        places.truncate(kept);
        places.push_front((cursor, from));
        cursor
    }

    pub(crate) fn shard_of(cursor: u64) -> u16 {
        (cursor % (1 << SHARD_BITS)) as u16
    }

    /// The cursor's place, encoded.
    pub fn recall(&self, cursor: u64) -> Option<Bytes> {
        if cursor >> SHARD_BITS == 0 {
            return Some(Bytes::new());
        }
        self.0.lock().iter().flatten().find(|place| place.0 == cursor).map(|place| place.1.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_cursors_push_out_only_their_own() {
        let cursors = Cursors::default();
        let [writers, readers] = [true, false].map(|it| cursors.remember(it, 3, "key".into()));
        (0..MAX_CURSORS).for_each(|_| _ = cursors.remember(false, 0, Bytes::new()));
        assert_eq!(cursors.recall(writers), Some("key".into()));
        assert_eq!(Cursors::shard_of(writers), 3);
        assert_eq!(cursors.recall(readers), None);
    }
}
