//! Deletes the blob files that a crash or a failed compaction has left half written.
//!
//! RocksDB keeps a blob file that has no footer for ever. It would take room, and hold values that
//! should have been erased.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::database::Database;
use super::garbage::live_blob_files;
use crate::StorageError;

/// A footer begins with the same four bytes as its file.
const FOOTER_BYTES: u64 = 32;

/// A file that is in use stays. If it has no footer it is damaged, and its reads will say so.
pub fn delete(db: &Database) -> Result<(), StorageError> {
    let failed = |error| StorageError::io("deleting half-written blob files", &error);
    let mut found = list(db.rocks.path()).map_err(failed)?;
    if found.is_empty() {
        return Ok(());
    }
    // A job that is running numbers its files from this on. The jobs of the others had ended by
    // now, so whichever of them is ever to be in use is in the list that we then get.
    let running_from = db.property("rocksdb.min-obsolete-sst-number-to-keep");
    let live = live_blob_files(&db.rocks)?;
    found.retain(|(number, _)| {
        *number < running_from && live.binary_search_by_key(number, |it| it.number).is_err()
    });
    found.iter().try_for_each(|(_, path)| match delete_if_torn(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(failed(error)),
        _ => Ok(()),
    })
}

/// Each with its number.
fn list(dir: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let number = |path: &Path| path.file_name()?.to_str()?.strip_suffix(".blob")?.parse().ok();
    let paths = io::Result::<Vec<_>>::from_iter(fs::read_dir(dir)?.map(|it| Ok(it?.path())))?;
    Ok(paths.into_iter().filter_map(|path| Some((number(&path)?, path))).collect())
}

/// A whole one may still have readers, and RocksDB deletes it after them.
fn delete_if_torn(path: &Path) -> io::Result<()> {
    let (file, mut first, mut last) = (File::open(path)?, [0; 4], [1; 4]);
    if let footer_at @ 1.. = file.metadata()?.len().saturating_sub(FOOTER_BYTES) {
        file.read_exact_at(&mut first, 0)?;
        file.read_exact_at(&mut last, footer_at)?;
    }
    if first == last { Ok(()) } else { fs::remove_file(path) }
}
