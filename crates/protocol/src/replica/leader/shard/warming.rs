//! Keeps the replica's thread from waiting for the disk.
//!
//! The leader reads the store with disk reads turned off, so a cell that is not in memory looks
//! absent and counts as a miss. After a miss the result is thrown away, and another thread makes a
//! *dry run* of the same work, and brings back the cells. The work is then done again.

use crate::ids::{Index, Term};
use crate::replica::leader::parked::Blocker;
use crate::replica::{Context, WarmId};

/// A dry run sees only the store, so a script may take another way in it than in the real run. And
/// what a walk needs may not fit in the store's cache. So there is a last one.
const MOST_DRY_RUNS: u8 = 3;

/// Numbers the dry runs.
pub struct Warming {
    last: WarmId,
}

/// Some of the cells that were just read are not in memory. This names the dry run that the caller
/// should now ask for.
pub struct Cold(pub WarmId);

impl From<Cold> for Blocker {
    fn from(Cold(id): Cold) -> Blocker {
        Blocker::Disk(id)
    }
}

impl Warming {
    /// The term keeps our dry runs apart from an earlier term's, which may still come back.
    pub fn new(term: Term, stored: Index) -> Warming {
        Warming { last: WarmId { term, stored, ..WarmId::default() } }
    }

    /// The store has applied the log through `stored`.
    pub fn handle_stored(&mut self, stored: Index) {
        self.last.stored = stored;
    }

    /// Call before a request is run again after the dry run `id`. True if it may not have another,
    /// and must wait for the disk instead.
    pub fn begin_repeat(&mut self, id: WarmId) -> bool {
        self.last.repeats = MOST_DRY_RUNS.min(id.repeats + 1);
        self.last.repeats == MOST_DRY_RUNS
    }

    /// Call after that run.
    pub fn end_repeat(&mut self) {
        self.last.repeats = 0;
    }

    /// Fails if any read of the store has missed since the last call.
    pub fn check(&mut self, cx: &Context) -> Result<(), Cold> {
        if !cx.store.take_missed() {
            return Ok(());
        }
        self.last.number += 1;
        Err(Cold(self.last))
    }
}
