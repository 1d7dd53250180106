//! Rids the log's files of the entries and records that have been given up.
//!
//! [Purges](super::purging) go by size, so a quiet log would keep its files for ever, and a spare
//! file keeps what it had.

use raft_engine::internals::LogQueue;

use super::shared::Shared;
use crate::StorageError;

/// raft-engine's numbers for its step that closes the file in use, and for the last step before it
/// deletes files.
const STEP_OF_CLOSING: u64 = 1;
const STEP_OF_COPYING: u64 = 2;
/// However little is live, a round begins two files, and each grows in steps of megabytes.
const NEW_FILES_BYTES: u64 = 6 << 20;

/// Remembers how far the log had got at the last round, or at the start.
pub struct Eraser {
    newest_file: u64,
}

impl Eraser {
    pub fn new(shared: &Shared) -> Eraser {
        Eraser { newest_file: shared.engine.file_span(LogQueue::Append).1 }
    }

    /// Replaces the files that the last round found, and all copies. A busy log has freed those
    /// files long ago. False if there is no room for that now. No purge may run meanwhile.
    pub fn run(&mut self, shared: &Shared, live_bytes: u64) -> Result<bool, StorageError> {
        let Shared { engine, space, disk_space, .. } = shared;
        let needed_bytes = 2 * live_bytes.min(space.used_bytes()) + NEW_FILES_BYTES;
        let Some(_room) = disk_space.try_reserve(needed_bytes) else {
            return Ok(false);
        };
        // These panic on an error: see `StorageError::of_panic`.
        engine.purge_manager().must_rewrite_rewrite_queue();
        if engine.file_span(LogQueue::Append).0 <= self.newest_file {
            // Unlike a purge, this meets a file whose last batch may be yet to be indexed. If that
            // happened during the copying, its keys would count as copied, with their old values.
            let (purger, through) = (engine.purge_manager(), Some(self.newest_file));
            purger.must_rewrite_append_queue(through, Some(STEP_OF_CLOSING));
            drop(shared.writing.lock());
            // Writes go on during the copying, and wait only for the deleting.
            purger.must_rewrite_append_queue(through, Some(STEP_OF_COPYING));
            let _writing = shared.writing.lock();
            purger.must_rewrite_append_queue(through, None);
        }
        space.trim_spares(0).map_err(|it| StorageError::io("deleting a spare log file", &it))?;
        *self = Eraser::new(shared);
        Ok(true)
    }
}
