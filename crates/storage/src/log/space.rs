//! How much of the disk the log's files take, and the spare ones that wait to be reused.
//!
//! raft-engine would do both, but it takes all files to be of one size. A file is closed only after
//! the batch that fills it, and that batch may be many times as large as a file is meant to be.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fs, io};

use parking_lot::Mutex;

use super::format::{self, FileName};

/// No start reads a file with this extension.
const SPARE: &str = "spare";

pub struct Space {
    /// A file counts as at least this long, so that a bound on bytes is one on files too.
    file_bytes: u64,
    in_use: Mutex<BTreeMap<FileName, u64>>,
    /// Each with its length.
    spares: Mutex<Vec<(PathBuf, u64)>>,
    /// What can be appended to the newest file before it must grow, or the next must be made.
    allotted_bytes: AtomicU64,
}

impl Space {
    pub fn new(file_bytes: u64) -> Space {
        let (in_use, spares, allotted_bytes) = Default::default();
        Space { file_bytes, in_use, spares, allotted_bytes }
    }

    /// The newest file has blocks for all its `length`, and is written up to `offset`.
    pub fn note_append(&self, offset: u64, length: u64) {
        self.allotted_bytes.store(length.min(self.file_bytes).saturating_sub(offset), Relaxed);
    }

    /// Whether a batch with changes of this size would take no more of the disk.
    pub fn has_blocks_for(&self, bytes: u64) -> bool {
        /// Far more than a batch's own records take.
        const SLACK_BYTES: u64 = 64 << 10;
        2 * bytes + SLACK_BYTES < self.allotted_bytes.load(Relaxed)
    }

    pub fn is_spare(path: &Path) -> bool {
        path.extension() == Some(SPARE.as_ref())
    }

    pub fn note_length(&self, path: &Path, bytes: u64) {
        self.in_use.lock().extend(FileName::of(path).zip(Some(bytes.max(self.file_bytes))));
    }

    /// A file is neither overwritten nor shortened until after this has become false.
    pub fn is_in_use(&self, path: &Path) -> bool {
        FileName::of(path).is_some_and(|name| self.in_use.lock().contains_key(&name))
    }

    /// The files in use that hold the purges' copies.
    pub fn copies_bytes(&self) -> u64 {
        let in_use = self.in_use.lock();
        in_use.iter().filter(|(name, _)| name.holds_copies()).map(|(_, bytes)| bytes).sum()
    }

    /// All the files in use.
    pub fn used_bytes(&self) -> u64 {
        self.in_use.lock().values().sum()
    }

    /// Takes a file out of the log. One that was appended to is kept as a spare, since an fsync is
    /// quicker where blocks have been written before. But a crash can leave a spare with its new
    /// name and its old batches, so those must be signed.
    pub fn retire(&self, path: &Path) -> io::Result<()> {
        let (name, spare) = (FileName::of(path), path.with_extension(SPARE));
        let bytes = name.and_then(|name| self.in_use.lock().remove(&name));
        match name.zip(bytes).filter(|(name, _)| !name.holds_copies() && format::is_signed(path)) {
            // A full disk may have no room for the new name.
            Some((_, bytes)) if fs::rename(path, &spare).is_ok() => {
                self.spares.lock().push((spare, bytes));
                Ok(())
            }
            _ => fs::remove_file(path),
        }
    }

    /// Gives the name of a new file to a spare, if there is one. The folder must be synced before
    /// it is overwritten, or a power cut could give it back the name that it had in the log.
    pub fn reuse_as(&self, path: &Path) {
        let spare = self.spares.lock().pop();
        // Without the spare, the file is simply created.
        if let Some((spare, _)) = spare
            && fs::rename(&spare, path).is_err()
        {
            _ = fs::remove_file(spare);
        }
    }

    /// Deletes spares until all the files take no more than `most_bytes`, or none is left.
    pub fn trim_spares(&self, most_bytes: u64) -> io::Result<()> {
        loop {
            let room_bytes = most_bytes.saturating_sub(self.used_bytes());
            let mut spares = self.spares.lock();
            let is_over = spares.iter().map(|(_, bytes)| bytes).sum::<u64>() > room_bytes;
            let Some((spare, _)) = spares.pop_if(|_| is_over) else { return Ok(()) };
            // The writer must not wait for a deletion.
            drop(spares);
            match fs::remove_file(spare) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An operator who is short of disk may well delete them.
    #[test]
    fn a_spare_that_is_gone_is_no_error() {
        let (dir, space) = (tempfile::tempdir().unwrap(), Space::new(1));
        let path = dir.path().join("0000000000000001.raftlog");
        format::write_signed(&path);
        space.note_length(&path, 1);
        space.retire(&path).unwrap();
        fs::remove_file(path.with_extension(SPARE)).unwrap();
        space.trim_spares(0).unwrap();
    }
}
