//! The cursors of SCAN.
//!
//! A Redis cursor is a number, but a walk goes on from a shard and a cell's name. So the gateway
//! remembers those, under the numbers that it has given out.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;

const MAX_CURSORS: usize = 8192;
const SHARD_BITS: u32 = onetrip_commands::SLOTS.ilog2();

/// The cursors that one node has given out.
///
/// Clients keep a cursor in 64 bits, or in 53 if they are JavaScript. Its lowest bits are its
/// shard, and the rest are random, or zero at the start of a shard.
///
/// Users who may not write have a list apart, so that their cursors push out nobody else's.
#[derive(Default)]
pub struct Cursors(Mutex<[VecDeque<(u64, Bytes)>; 2]>);

impl Cursors {
    pub(crate) fn remember(&self, may_write: bool, shard: u16, from: Bytes) -> u64 {
        let cursor = rand::random_range(4..1 << (53 - SHARD_BITS)) << SHARD_BITS | u64::from(shard);
        let places = &mut self.0.lock()[usize::from(may_write)];
        places.truncate(MAX_CURSORS - 1);
        places.push_front((cursor, from));
        cursor
    }

    pub(crate) fn shard_of(cursor: u64) -> u16 {
        (cursor % (1 << SHARD_BITS)) as u16
    }

    /// The name of the cell that the cursor goes on from.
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
