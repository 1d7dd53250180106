//! Folders under `TMPDIR`. They hold users' data, so none may be left there for good.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::StorageError;

const PREFIX: &str = "onetrip-temporary-data-";

/// This process's.
static IN_USE: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// A folder that only its owner may look into. It is deleted when this is dropped. If its process
/// is killed, the next one that makes such a folder deletes it.
pub(crate) struct TemporaryDir {
    path: PathBuf,
    /// Invariant: a folder that is in use is empty or locked.
    _lock: File,
}

impl TemporaryDir {
    pub fn new() -> Result<TemporaryDir, StorageError> {
        let make = || {
            let mut in_use = IN_USE.lock();
            if in_use.is_empty() {
                delete_abandoned();
            }
            let private = fs::Permissions::from_mode(0o700);
            let dir = tempfile::Builder::new().prefix(PREFIX).permissions(private).tempdir()?;
            let lock = File::open(dir.path())?;
            lock.lock_shared()?;
            io::Result::Ok(TemporaryDir { path: in_use.push_mut(dir.keep()).clone(), _lock: lock })
        };
        make().map_err(|error| StorageError::io("making a folder under TMPDIR", &error))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for TemporaryDir {
    fn drop(&mut self) {
        let mut in_use = IN_USE.lock();
        in_use.retain(|path| *path != self.path);
        _ = fs::remove_dir_all(&self.path);
    }
}

/// Other users' folders cannot be opened, and are left to them.
fn delete_abandoned() {
    for entry in std::env::temp_dir().read_dir().into_iter().flatten().flatten() {
        let path = entry.path();
        if entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes())
            && path.read_dir().is_ok_and(|mut files| files.next().is_some())
            && File::open(&path).is_ok_and(|dir| dir.try_lock().is_ok())
        {
            _ = fs::remove_dir_all(path);
        }
    }
}

/// Deletes this process's folders though they are in use, and calls `end`, which must end the
/// process. Until then, threads that make or drop a folder wait.
pub fn delete_temporary_dirs_and(end: impl FnOnce()) {
    let in_use = IN_USE.lock();
    for path in in_use.iter() {
        // Under another name it gains no more files.
        let aside = path.with_added_extension("ended");
        _ = fs::rename(path, &aside).and_then(|()| fs::remove_dir_all(aside));
    }
    end();
}
