//! Tells a bad sector from a disk that has failed as a whole.
//!
//! A sector that cannot be read is damage, and would end the node at every start. But a disk that
//! fails everywhere may be back soon with all its data, and the same may befall other regions'
//! disks at the same time. Setting those aside could lose acknowledged writes.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

const BLOCK_BYTES: usize = 4096;
const TRIES: usize = 3;
const PAUSE: Duration = Duration::from_secs(1);

/// Says where the bad sector is that has caused `failure`, if one has. It may block for seconds.
pub fn find(folder: &Path, failure: &str) -> Option<String> {
    if !failure.contains("Input/output error") {
        return None;
    }
    let list = |part| fs::read_dir(folder.join(part)).into_iter().flatten().flatten();
    let paths = ["log", "store"].into_iter().flat_map(list).map(|entry| entry.path());
    let paths = Vec::from_iter(paths.filter(|path| path.is_file()));
    // The store's errors name their file, and those of the log do not.
    let is_suspect = |path: &&PathBuf| {
        path.file_name().is_some_and(|name| failure.contains(&*name.to_string_lossy()))
            || failure.contains("write-ahead log") && path.starts_with(folder.join("log"))
    };
    let (path, offset) =
        paths.iter().filter(is_suspect).find_map(|path| Some((path, bad_block(path)?)))?;
    let is_still_alone = |_| {
        std::thread::sleep(PAUSE);
        let fails = |path, offset| File::open(path).is_ok_and(|it| is_unreadable(&it, offset));
        fails(path, offset) && !paths.iter().any(|other| other != path && fails(other, 0))
    };
    (0..TRIES).all(is_still_alone).then(|| format!("byte {offset} of {}", path.display()))
}

/// The first block that cannot be read, unless the file has several and none can.
fn bad_block(path: &Path) -> Option<u64> {
    let file = File::open(path).ok()?;
    let mut blocks = (0..file.metadata().ok()?.len()).step_by(BLOCK_BYTES);
    let bad = blocks.clone().find(|&offset| is_unreadable(&file, offset))?;
    (blocks.clone().count() == 1 || blocks.any(|it| !is_unreadable(&file, it))).then_some(bad)
}

fn is_unreadable(file: &File, offset: u64) -> bool {
    file.read_exact_at(&mut [0; BLOCK_BYTES], offset)
        .is_err_and(|error| error.raw_os_error() == Some(libc::EIO))
}
