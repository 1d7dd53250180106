//! Reports the first failure of an open disk, and refuses all writes after it.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use crate::{StorageError, folder};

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
