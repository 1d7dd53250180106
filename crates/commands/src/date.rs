//! The leader's date, as a request goes by it.
//!
//! Keys expire by that date, and not by the time in the request. A replay has another date, which
//! is never later than the one by which a fast write ran. So whatever the date changes in an
//! outcome is noted here, and such a request completes by the ordered path only.
//!
//! TIME answers that date too, since a request from a nearer region may overtake one with an
//! earlier time in it. The shard keeps the last time that it has told, for a later leader whose
//! date is behind.

use std::cell::Cell;

use bytes::Bytes;

use crate::keyspace::layout::TOLD_TIME;
use crate::{Cells, Effects};

/// A time that was told and is further ahead than this came from a wrong date, and must not stick.
const MAX_AHEAD_MS: u64 = 600_000;

/// The date of one run of a command.
pub struct Date<'a> {
    pub now_ms: u64,
    /// The shard, unless the date is not its leader's.
    cells: Option<&'a dyn Cells>,
    dating: Cell<Dating>,
}

/// What a command has made of the date.
#[derive(Clone, Copy, Default)]
pub struct Dating {
    /// The outcome might have been another by an earlier date.
    pub has_mattered: bool,
    /// What TIME has answered, if it was asked.
    told_ms: Option<u64>,
}

impl Dating {
    /// The effects that keep what TIME has answered.
    pub fn told_time(self) -> Option<Effects> {
        let time = Bytes::copy_from_slice(&self.told_ms?.to_be_bytes());
        Some(vec![(vec![TOLD_TIME], Some(time))])
    }
}

impl<'a> Date<'a> {
    pub fn new(now_ms: u64, cells: Option<&'a dyn Cells>) -> Date<'a> {
        Date { now_ms, cells, dating: Cell::default() }
    }

    pub fn dating(&self) -> Dating {
        self.dating.get()
    }

    /// Whether `at_ms` has come, for a command that was sent at `sent_ms`.
    pub fn has_reached(&self, at_ms: u64, sent_ms: u64) -> bool {
        let has_come_since = sent_ms < at_ms && at_ms <= self.now_ms;
        if has_come_since {
            self.dating.update(|dating| Dating { has_mattered: true, ..dating });
        }
        at_ms <= sent_ms || has_come_since
    }

    /// The latest of those of these told times that can be right, or zero.
    pub fn latest_right_ms(&self, told_ms: impl IntoIterator<Item = u64>) -> u64 {
        let last_ms = self.now_ms.saturating_add(MAX_AHEAD_MS);
        told_ms.into_iter().filter(|&ms| ms <= last_ms).max().unwrap_or(0)
    }

    /// What TIME answers, which is at least `keys_ms`, and no less than this shard has told before.
    pub fn tell_ms(&self, keys_ms: u64) -> u64 {
        let stored_ms = || {
            let cell = self.cells?.get(&[TOLD_TIME])?;
            Some(u64::from_be_bytes(cell[..].try_into().expect("a stored time is well formed")))
        };
        let shards_ms = self.latest_right_ms(self.dating.get().told_ms.or_else(stored_ms));
        let time_ms = self.now_ms.max(shards_ms).max(keys_ms);
        self.dating.set(Dating { has_mattered: true, told_ms: Some(time_ms) });
        time_ms
    }
}
