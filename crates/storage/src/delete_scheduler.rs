//! Gives the space of deleted files back a little at a time.
//!
//! On a disk that is told of freed blocks (`discard`), deleting 128 MB at once held up every fsync
//! for 30 ms, and a compaction deletes many such files. A file's space is freed only when its last
//! handle closes, so this keeps a handle on each large file, and shortens it in steps once
//! it has no name.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet, VecDeque};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::background::{BackgroundThread, Sleeper};
use crate::durable;
use crate::space::Space;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const STEP_BYTES: u64 = 1 << 20;
/// After each step, the disk is left alone for this many times as long as the step took,
const PAUSE_FACTOR: u32 = 9;
/// unless this much is waiting: space matters more than speed.
const HURRY_BYTES: u64 = 1 << 30;
const LARGE_KINDS: [&str; 5] = ["sst", "blob", "raftlog", "rewrite", "spare"];

/// Watches one folder. Whatever fails here only means that a file's space is freed all at once,
/// and so it is with those that are not among the newest `most_files`.
pub fn start(dir: PathBuf, space: Arc<Space>, most_files: usize) -> BackgroundThread {
    BackgroundThread::start("delete-files", move |sleeper| {
        let mut scheduler = DeleteScheduler::new(most_files);
        loop {
            scheduler.look_or_let_go(&dir, &space);
            let next_look = Instant::now() + LOOK_EVERY;
            scheduler.truncate_until(next_look, sleeper)?;
            sleeper.sleep(next_look.saturating_duration_since(Instant::now()))?;
        }
    })
}

struct DeleteScheduler {
    /// Bounds the other two together.
    most_files: usize,
    /// By inode, since the log renames the files that it reuses.
    named: HashMap<u64, File>,
    /// Each with its length.
    deleted: VecDeque<(File, u64)>,
}

impl DeleteScheduler {
    fn new(most_files: usize) -> DeleteScheduler {
        DeleteScheduler { most_files, named: HashMap::new(), deleted: VecDeque::new() }
    }

    fn look_or_let_go(&mut self, dir: &Path, space: &Space) {
        // RocksDB counts a deleted file as free at once, and starts compactions in its room.
        let ample_bytes = space.reserve_bytes() + space.reserve_bytes().min(HURRY_BYTES);
        match space.free_bytes().is_some_and(|free| free < ample_bytes) {
            true => *self = DeleteScheduler::new(self.most_files),
            false => _ = self.look(dir),
        }
    }

    fn look(&mut self, dir: &Path) -> io::Result<()> {
        let is_large = |(path, _): &(PathBuf, u64)| {
            path.extension().is_some_and(|kind| LARGE_KINDS.iter().any(|&large| kind == large))
        };
        let listed = fs::read_dir(dir)?.flatten().map(|entry| (entry.path(), entry.ino()));
        let mut wanted = Vec::from_iter(listed.filter(is_large));
        // Files are numbered in order, and new ones are the likeliest to be deleted.
        wanted.sort_by_cached_key(|(path, _)| Reverse(number_of(path)));
        wanted.truncate(self.most_files - self.deleted.len());
        let inodes = HashSet::<u64>::from_iter(wanted.iter().map(|&(_, inode)| inode));
        let gone = self.named.extract_if(|inode, _| !inodes.contains(inode)).map(|(_, file)| file);
        let is_deleted = |file: File| {
            let length = file.metadata().ok().filter(|facts| facts.nlink() == 0)?.len();
            Some((file, length))
        };
        let deleted: Vec<_> = gone.filter_map(is_deleted).collect();
        if !deleted.is_empty() {
            // Or a power cut could bring a name back on half a file, which would look like damage.
            durable::sync_dir(dir)?;
            self.deleted.extend(deleted);
        }
        for (path, inode) in wanted {
            let has_room = self.named.len() + self.deleted.len() < self.most_files;
            if has_room && !self.named.contains_key(&inode) {
                let file = File::options().write(true).open(path).ok();
                self.named.extend(file.map(|file| (inode, file)));
            }
        }
        Ok(())
    }

    fn truncate_until(&mut self, deadline: Instant, sleeper: &Sleeper) -> Option<()> {
        while Instant::now() < deadline
            && let Some((file, length)) = self.deleted.front_mut()
        {
            let began = Instant::now();
            *length = length.saturating_sub(STEP_BYTES);
            if file.set_len(*length).is_err() || *length == 0 {
                self.deleted.pop_front();
            }
            if self.deleted.iter().map(|(_, length)| length).sum::<u64>() < HURRY_BYTES {
                sleeper.sleep((began.elapsed() * PAUSE_FACTOR).min(LOOK_EVERY / 10))?;
            }
        }
        Some(())
    }
}

fn number_of(path: &Path) -> Option<u64> {
    path.file_stem()?.to_str()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_file_with_no_name_left_is_truncated() {
        let (dir, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let path = |name: &str| dir.path().join(name);
        for (length, name) in
            ["kept.sst", "deleted.sst", "renamed.raftlog", "linked.blob"].iter().enumerate()
        {
            fs::write(path(name), vec![1; length]).unwrap();
        }
        let mut scheduler = DeleteScheduler::new(8);
        scheduler.look(dir.path()).unwrap();
        fs::rename(path("renamed.raftlog"), path("reserved")).unwrap();
        fs::hard_link(path("linked.blob"), elsewhere.path().join("copy")).unwrap();
        fs::remove_file(path("linked.blob")).unwrap();
        fs::remove_file(path("deleted.sst")).unwrap();
        scheduler.look(dir.path()).unwrap();
        assert!(matches!(scheduler.deleted.make_contiguous(), [(_, 1)]));
        assert_eq!(scheduler.named.len(), 1);
    }

    #[test]
    fn near_the_reserve_no_file_is_kept_open() {
        let dir = tempfile::tempdir().unwrap();
        let space = Space::new(dir.path(), &crate::DiskSettings::new(8 << 20));
        ["kept.sst", "deleted.sst"]
            .iter()
            .for_each(|it| fs::write(dir.path().join(it), "1").unwrap());
        let mut scheduler = DeleteScheduler::new(8);
        let mut open_files = |free_bytes| {
            space.pretend_free(free_bytes);
            scheduler.look_or_let_go(dir.path(), &space);
            (scheduler.named.len(), scheduler.deleted.len())
        };
        assert_eq!(open_files(1 << 40), (2, 0));
        fs::remove_file(dir.path().join("deleted.sst")).unwrap();
        assert_eq!(open_files(1 << 40), (1, 1));
        assert_eq!(open_files(space.reserve_bytes() + 1), (0, 0));
    }
}
