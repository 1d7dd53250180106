//! Keeps the files that recovery may cut, until it is known that they were torn and not damaged.
//!
//! Recovery cuts the newest files of the log, and the store's manifest, at the first record that it
//! cannot read. Only then can anybody tell that the records behind it had been synced. They may be
//! the only copy of acknowledged writes, so a folder that is refused gets them back.

use std::fs;
use std::path::{Path, PathBuf};

use crate::durable::replace_file;

pub struct Originals(Vec<(PathBuf, Vec<u8>)>);

impl Originals {
    /// What cannot be read is left for recovery to report.
    pub fn read(dir: &Path) -> Originals {
        let read_newest = |(part, mark): (&str, &str)| {
            let files = fs::read_dir(dir.join(part)).ok()?.flatten();
            let of_kind = files.filter(|file| file.file_name().to_string_lossy().contains(mark));
            let path = of_kind.map(|file| file.path()).max()?;
            fs::read(&path).ok().map(|bytes| (path, bytes))
        };
        let kinds = [("log", ".raftlog"), ("log", ".rewrite"), ("store", "MANIFEST-")];
        Originals(kinds.into_iter().filter_map(read_newest).collect())
    }

    pub fn put_back(self) {
        for (path, bytes) in self.0 {
            if fs::read(&path).is_ok_and(|found| found != bytes) {
                // The caller is reporting the damage, which matters more than this failing too.
                _ = replace_file(&path, &bytes);
            }
        }
    }
}
