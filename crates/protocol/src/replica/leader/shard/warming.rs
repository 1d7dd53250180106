//! Keeps the replica's thread from waiting for the disk.
//!
//! The leader reads the store with disk reads turned off, so a cell that is not in memory looks
//! absent and counts as a miss. After a miss the result is thrown away, and another thread makes a
//! *dry run* of the same work, which brings the cells into memory. The work is then done again.

use crate::ids::Term;
use crate::replica::leader::parked::Blocker;
use crate::replica::{Context, WarmId};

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
    pub fn new(term: Term) -> Warming {
        Warming { last: WarmId { term, number: 0 } }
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
