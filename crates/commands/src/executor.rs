//! Runs commands and expires keys.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Cell, Cells, Command, Effects, Key};

/// Names the request that last wrote a key. WATCH compares these, because a log index would differ
/// on replay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub client: u64,
    pub born_ms: u64,
    pub seq: u64,
}

#[derive(Debug)]
pub enum Outcome {
    /// It ran, perhaps to an error. `reply` is an encoded `Reply`.
    Done { reply: Bytes, effects: Effects },
    /// This key is past its time. Log [`Executor::expire`] for it and run the command again.
    Overdue(Key),
    /// A transaction holds this key. Run the command again once the key has been written.
    Locked(Key),
}

/// One step of the background search for overdue keys.
#[derive(Debug, Default)]
pub struct Sweep {
    pub expired: Vec<Key>,
    pub effects: Effects,
    /// Where the next step should start, so that it need not walk over tombstones.
    pub resume_from: Cell,
    /// True if the step stopped at its limit.
    pub more: bool,
}

/// Owns the script interpreter. One serves any number of shards on its thread.
#[derive(Default)]
pub struct Executor {}

impl Executor {
    /// Runs `command` as `writer`. Keys count as overdue by `leader_now_ms`; replay passes `None`,
    /// since the first run met none.
    pub fn execute(
        &mut self,
        _command: &Command,
        _writer: Version,
        _leader_now_ms: Option<u64>,
        _cells: &dyn Cells,
    ) -> Outcome {
        todo!()
    }

    /// The effects that remove an overdue key.
    pub fn expire(&self, _key: &Key, _cells: &dyn Cells) -> Effects {
        todo!()
    }

    /// Looks at up to `limit` entries of the expiry index from `from` on (empty: from the start).
    pub fn sweep(&self, _now_ms: u64, _from: &[u8], _limit: usize, _cells: &dyn Cells) -> Sweep {
        todo!()
    }
}
