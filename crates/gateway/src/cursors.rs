//! The cursors of SCAN.
//!
//! A Redis cursor is a number, but a walk goes on from a shard and a cell's name. So the gateway
//! remembers those, under the numbers that it has given out.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;

const MAX_CURSORS: usize = 8192;

/// Clients keep a cursor in 64 bits, or in 53 if they are JavaScript, and a place among the keys
/// does not fit. So the gateway remembers places. A cursor that fits 16 bits is the start of that
/// shard.
#[derive(Default)]
pub struct Cursors(Mutex<VecDeque<(u64, u16, Bytes)>>);

impl Cursors {
    pub fn remember(&self, shard: u16, from: Bytes) -> u64 {
        let cursor = rand::random_range(1 << 16..1 << 53);
        let mut places = self.0.lock();
        places.truncate(MAX_CURSORS - 1);
        places.push_front((cursor, shard, from));
        cursor
    }

    pub fn recall(&self, cursor: u64) -> Option<(u16, Bytes)> {
        if let Ok(shard) = u16::try_from(cursor) {
            return Some((shard, Bytes::new()));
        }
        self.0
            .lock()
            .iter()
            .find(|place| place.0 == cursor)
            .map(|(_, shard, from)| (*shard, from.clone()))
    }
}
