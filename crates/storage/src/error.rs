//! What can go wrong with a disk, sorted by what the node must do about it.

use std::io;
use std::panic::PanicHookInfo;

/// We compress nothing, but no checksum covers the flag that tells raft-engine so.
const NOT_COMPRESSED: &str = "Decompression failed";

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
    #[error("{0}")]
    Format(String),
    /// See [`crate::Disk::end_log`].
    #[error("this node is stopping")]
    Ended,
}

impl StorageError {
    /// From the text of one of RocksDB's errors, which begins with its kind.
    pub(crate) fn of_store(error: &str) -> StorageError {
        let text = format!("store: {error}");
        // The folder's version is known to be ours, so a file in an unknown format is a damaged
        // one. RocksDB also says "Corruption" of some calls that failed, and then quotes the cause.
        let is_wrong = error.starts_with("Corruption") || error.starts_with("Not implemented");
        if error.contains("No such file") || is_wrong && !error.contains("IO error") {
            StorageError::Corrupt(text)
        } else {
            StorageError::Io(text)
        }
    }

    /// What a panic says of the disk, if anything. raft-engine's index of entries panics at damage
    /// that gets past our checks at a start, and its rewriting of copies at any that it reads. That
    /// also panics if a call fails, as does its fsync of the folder. Its other panics, as when it
    /// can start no thread, say nothing about the disk.
    pub fn of_panic(panic: &PanicHookInfo, is_opening: bool) -> Option<StorageError> {
        let file = panic.location()?.file().rsplit_once("raft-engine")?.1;
        let says = |text| panic.payload_as_str().is_some_and(|message| message.contains(text));
        let is_purging = file.ends_with("/purge.rs");
        if is_opening && file.ends_with("/memtable.rs")
            || is_purging && ["Corruption(", "InvalidData", NOT_COMPRESSED].into_iter().any(says)
        {
            return Some(StorageError::Corrupt(format!(
                "the write-ahead log cannot be read: {panic}"
            )));
        }
        let call_has_failed = (is_purging || file.ends_with("/pipe.rs")) && says("Os { code");
        call_has_failed.then(|| StorageError::Io(format!("write-ahead log: {panic}")))
    }

    /// Whether a call has failed only because the disk is full.
    pub fn is_for_lack_of_room(&self) -> bool {
        matches!(self, StorageError::Io(why) if why.contains("No space left on device"))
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
            Other(cause) if cause.to_string().contains(NOT_COMPRESSED) => {
                StorageError::Corrupt(format!("write-ahead log: {cause}"))
            }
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
