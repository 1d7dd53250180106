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
///
/// Users who may not write have a list apart, so that their cursors push out nobody else's.
#[derive(Default)]
pub struct Cursors(Mutex<[VecDeque<(u64, u16, Bytes)>; 2]>);

impl Cursors {
    pub fn remember(&self, may_write: bool, shard: u16, from: Bytes) -> u64 {
        let cursor = rand::random_range(1 << 16..1 << 53);
        let places = &mut self.0.lock()[usize::from(may_write)];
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
            .flatten()
            .find(|place| place.0 == cursor)
            .map(|(_, shard, from)| (*shard, from.clone()))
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
        assert_eq!(cursors.recall(writers), Some((3, "key".into())));
        assert_eq!(cursors.recall(readers), None);
    }
}
