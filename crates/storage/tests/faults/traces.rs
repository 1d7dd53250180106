//! Searches a folder's files for what should have been erased.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use foldhash::HashSet;
use onetrip_storage::Disk;

use crate::calls::unwatched;
use crate::image::FOLDERS;
use crate::model::Wrong;

/// The first bytes of a value, which are random.
pub type Trace = [u8; 16];

pub fn of(value: &[u8]) -> Option<Trace> {
    value.first_chunk().copied()
}

/// A file that is being replaced could escape one look.
pub fn find(root: &Path, traces: &HashSet<Trace>) -> Option<PathBuf> {
    let has_one = |path: &PathBuf| {
        let bytes = fs::read(path).unwrap_or_default();
        bytes.array_windows().any(|trace| traces.contains(trace))
    };
    let files = |folder: &&str| fs::read_dir(root.join(folder)).unwrap().flatten();
    let look = || FOLDERS.iter().flat_map(files).map(|file| file.path()).find(has_one);
    unwatched(|| look().or_else(look))
}

/// Runs rounds of erasure until no file has any of these.
pub fn erase(disk: &Disk, root: &Path, traces: &HashSet<Trace>) -> Result<(), Wrong> {
    let (began, mut round) = (Instant::now(), 0);
    while let Some(file) = find(root, traces) {
        if began.elapsed() > Duration::from_secs(120) {
            return Err(Wrong::Silently(format!("{} is not erased", file.display())));
        }
        round += 1;
        disk.erase(round)?;
        std::thread::sleep(Duration::from_millis(200));
    }
    Ok(())
}
