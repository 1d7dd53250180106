//! Judges a store beside its log, before RocksDB may write to it.
//!
//! RocksDB takes a manifest that is cut short for an older one, and deletes the files that this
//! does not name. They may be the only copy of acknowledged writes. Or the store may be another
//! log's.

use std::path::Path;

use onetrip_protocol::codec;
use onetrip_protocol::state::{STATE_CELL, State};

use crate::StorageError;
use crate::log::Log;
use crate::store::ReadOnlyStore;

/// Fails unless the log can replay all that the store lacks.
pub fn check_store(dir: &Path, log: &Log) -> Result<(), StorageError> {
    let store = ReadOnlyStore::open(dir)?;
    store.check_blob_files()?;
    for (shard, record) in log.replicas().into_iter().filter(|(_, record)| record.has_state) {
        let Some(state) = store.get(record.cells, STATE_CELL)? else {
            return Err(StorageError::Corrupt(format!("the store has lost shard {shard}")));
        };
        let given_up = match record.entries.span().first_and_last() {
            Some((first, _)) => first - 1,
            None => record.commit,
        };
        // A state that cannot be decoded is reported when its replica opens.
        if let Ok(State { index, .. }) = codec::decode(&state)
            && index < given_up
        {
            return Err(StorageError::Corrupt(format!(
                "the store has shard {shard} as of entry {index}, but its log follows {given_up}"
            )));
        }
    }
    Ok(())
}
