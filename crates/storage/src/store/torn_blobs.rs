//! Deletes the blob files that a crash has left half written.
//!
//! RocksDB keeps a blob file that has no footer for ever. It would take room, and hold values that
//! should have been erased.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rust_rocksdb::DB;

use super::garbage::live_blob_files;
use crate::StorageError;

/// A footer begins with the same four bytes as its file.
const FOOTER_BYTES: u64 = 32;

/// Call it before the store is opened, since a file that is being written has no footer either.
pub fn find(dir: &Path) -> Result<Vec<PathBuf>, StorageError> {
    let list = || {
        let mut torn = Vec::new();
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            if path.extension().is_some_and(|it| it == "blob") && !has_footer(&path)? {
                torn.push(path);
            }
        }
        Ok(torn)
    };
    list().map_err(|error| StorageError::io("listing the store's files", &error))
}

fn has_footer(path: &Path) -> io::Result<bool> {
    let (file, mut first, mut last) = (File::open(path)?, [0; 4], [0; 4]);
    let Some(footer_at) = file.metadata()?.len().checked_sub(FOOTER_BYTES) else {
        return Ok(false);
    };
    file.read_exact_at(&mut first, 0)?;
    file.read_exact_at(&mut last, footer_at)?;
    Ok(footer_at > 0 && first == last)
}

/// A file that is in use stays. It is damaged, and its reads will say so.
pub fn delete(rocks: &DB, mut torn: Vec<PathBuf>) -> Result<(), StorageError> {
    if !torn.is_empty() {
        let live = live_blob_files(rocks)?;
        torn.retain(|path| live.iter().all(|it| it.path.file_name() != path.file_name()));
    }
    torn.iter().try_for_each(|path| match fs::remove_file(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            Err(StorageError::io("deleting a half-written blob file", &error))
        }
        _ => Ok(()),
    })
}
