//! What can go wrong with a disk, sorted by what the node must do about it.

use std::io;

/// Why the disk cannot be used.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StorageError {
    /// The folder may have forgotten what it confirmed. Its replicas must never run again.
    #[error("the data folder is damaged: {0}")]
    Corrupt(String),
    /// The folder is intact as far as it was confirmed, and can be used once the cause is gone.
    #[error(
        "the disk failed: {0}. No confirmed write was lost; free some space or repair it, then \
         restart"
    )]
    Io(String),
    /// The folder was written by a version of the program with another format.
    #[error(
        "{0}; nothing was changed. Run the version of onetrip that wrote this folder, or a newer \
         one"
    )]
    Format(String),
}

impl StorageError {
    /// From the text of one of RocksDB's errors, which begins with its kind.
    pub(crate) fn of_store(error: &str) -> StorageError {
        let text = format!("store: {error}");
        let file_is_gone = text.contains("No such file") || text.contains("does not exist");
        // The folder's version is known to be ours, so a file in an unknown format is a damaged
        // one.
        if file_is_gone || error.starts_with("Corruption") || error.starts_with("Not implemented") {
            StorageError::Corrupt(text)
        } else {
            StorageError::Io(text)
        }
    }

    pub(crate) fn io(doing: &str, error: &io::Error) -> StorageError {
        StorageError::Io(format!("{doing}: {error}"))
    }
}

impl From<raft_engine::Error> for StorageError {
    fn from(error: raft_engine::Error) -> StorageError {
        use raft_engine::Error::{Full, InvalidArgument, Io, Other, TryAgain};
        match error {
            Io(error) if error.kind() == io::ErrorKind::InvalidData => {
                StorageError::Corrupt(format!("write-ahead log: {error}"))
            }
            Io(error) => StorageError::io("write-ahead log", &error),
            Full | InvalidArgument(_) | Other(_) | TryAgain(_) => {
                StorageError::Io(format!("write-ahead log: {error}"))
            }
            _ => StorageError::Corrupt(format!("write-ahead log: {error}")),
        }
    }
}

impl From<rust_rocksdb::Error> for StorageError {
    fn from(error: rust_rocksdb::Error) -> StorageError {
        StorageError::of_store(error.as_ref())
    }
}
