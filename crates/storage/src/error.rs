//! What can go wrong with a disk, sorted by what the node must do about it.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use rust_rocksdb::ErrorKind;

use crate::folder;

#[derive(Clone, Debug, thiserror::Error)]
pub enum StorageError {
    /// The folder may have forgotten what it confirmed. Its replicas must never run again.
    #[error("the data folder is damaged: {0}")]
    Corrupt(String),
    /// The folder is intact as far as it was confirmed, and can be used once the cause is gone.
    #[error("the disk failed: {0}. No confirmed write was lost; free some space or repair it, then restart")]
    Io(String),
    #[error("{0}; nothing was changed. Run the version of onetrip that wrote this folder, or a newer one")]
    Format(String),
}

impl StorageError {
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
        let text = format!("store: {error}");
        let file_is_gone = text.contains("No such file") || text.contains("does not exist");
        // The folder's version is known to be ours, so a file in an unknown format is a damaged one.
        if file_is_gone || matches!(error.kind(), ErrorKind::Corruption | ErrorKind::NotSupported) {
            StorageError::Corrupt(text)
        } else {
            StorageError::Io(text)
        }
    }
}

/// Told of an open disk's first failure, on whichever thread met it. It should end the process.
pub type OnFailure = Arc<dyn Fn(StorageError) + Send + Sync>;

/// Raised once, and never lowered: after a failed fsync the kernel may have dropped the data and
/// would report success for the next one.
pub(crate) struct Alarm {
    dir: PathBuf,
    on_failure: OnFailure,
    first: OnceLock<StorageError>,
}

impl Alarm {
    pub fn new(dir: PathBuf, on_failure: OnFailure) -> Alarm {
        Alarm { dir, on_failure, first: OnceLock::new() }
    }

    pub fn raise(&self, error: impl Into<StorageError>) -> StorageError {
        let error = error.into();
        folder::remember_if_damaged(&self.dir, &error);
        if self.first.set(error.clone()).is_ok() {
            (self.on_failure)(error.clone());
        }
        error
    }

    /// For a read whose caller could only carry on with a wrong answer.
    pub fn halt(&self, error: impl Into<StorageError>) -> ! {
        self.raise(error);
        loop {
            std::thread::park();
        }
    }

    pub fn check(&self) -> Result<(), StorageError> {
        self.first.get().cloned().map_or(Ok(()), Err)
    }
}
