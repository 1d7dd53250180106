//! raft-engine as this log uses it: with our files, and with Raft's entries.

use onetrip_protocol::replica::raft::Entry;
use raft_engine::MessageExt;

use super::files::Files;
use crate::StorageError;

pub type Engine = raft_engine::Engine<Files>;

pub struct RaftEntry;

impl MessageExt for RaftEntry {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

/// raft-engine looks an entry up and reads it in two steps, and a purge may move it in between
/// (its issue 370). A lock against purges would stall the shard, so a failed read looks again.
pub fn read(
    engine: &Engine,
    group: u64,
    from: u64,
    until: u64,
    max_bytes: u64,
) -> Result<Vec<Entry>, StorageError> {
    let limit = usize::try_from(max_bytes).ok();
    let attempt = || {
        let mut entries = Vec::new();
        if from < until {
            engine.fetch_entries_to::<RaftEntry>(group, from, until, limit, &mut entries)?;
        }
        Ok::<_, raft_engine::Error>(entries)
    };
    Ok(attempt().or_else(|_| attempt()).or_else(|_| attempt())?)
}
