//! What must be kept for at least a while: ONCE tokens, and the watch marks of absent keys.
//!
//! No wall clock can time these. The gateway's may be slow, and the leader's is not the same when
//! the request is replayed. So a command only says how long, in the key's header, and asks for a
//! *timer*. The leader starts that as it logs the effects, by the shard's age, which only monotonic
//! clocks advance.
//!
//! Invariant: nothing but the sweep reads a timer, so no command's reply or effects depend on when
//! it was started. To a command, such a key is never overdue.

use bytes::Bytes;

use super::{Header, layout};
use crate::{Cell, Effects, Key, scratch};

/// A header's request to be removed after a while.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Timer {
    pub life_ms: u64,
    /// Tells it from the key's earlier timers, which stay in the index until they are due.
    pub id: u64,
}

impl Timer {
    /// Its cell in the index, as if the shard's age were zero. [`start_timers`] moves it.
    pub fn effect(self, key: &Key) -> (Cell, Option<Bytes>) {
        let id = scratch::copy(&self.id.to_be_bytes());
        (layout::index_cell(layout::TIMER_INDEX, self.life_ms, key.as_bytes()), Some(id))
    }

    /// The value of its next index cell, if it must run again now that the one with `value` is due.
    /// It does while it `is_needed`, and then once more, so that a whole life follows the need.
    pub(super) fn renewal(self, value: &[u8], is_needed: bool) -> Option<Bytes> {
        const WAS_NEEDED: &[u8] = &[1];
        let id = self.id.to_be_bytes();
        match is_needed {
            true => Some(scratch::concat(&id, WAS_NEEDED)),
            false => (value.strip_prefix(&id) == Some(WAS_NEEDED)).then(|| scratch::copy(&id)),
        }
    }
}

/// Whether the index cell with this value is that of the header's present timer.
pub fn is_current(header: &Header, value: &[u8]) -> bool {
    header.timer.is_some_and(|timer| value.starts_with(&timer.id.to_be_bytes()))
}

/// Starts the timers among a command's effects, at the shard's age. Says whether there were any.
///
/// Every leader would do the same on replay, so nothing in it may be able to panic.
pub fn start_timers(effects: &mut Effects, age_ms: u64) -> bool {
    let mut found = false;
    for (cell, _) in effects {
        if let [layout::TIMER_INDEX, rest @ ..] = &mut cell[..]
            && let Some(time) = rest.first_chunk_mut()
        {
            *time = u64::from_be_bytes(*time).saturating_add(age_ms).to_be_bytes();
            found = true;
        }
    }
    found
}
