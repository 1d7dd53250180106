//! Has the kernel fetch the store's files ahead of a long walk.
//!
//! RocksDB reads each large value from its blob file by itself, and tells the kernel that its reads
//! are random. A walk over a cold store would therefore wait for the disk once for each page. But
//! every file is in the order of the cells' names, so a walk only moves forward in each of them. We
//! see its reads in [`pread`](super::page_cache), and ask the kernel for what lies ahead in each
//! file. That is only a hint, so a wrong guess costs time and changes no result.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::os::fd::RawFd;

use libc::off_t;

/// A file's window begins at this size, and doubles whenever the walk has used half of it.
const LEAST_WINDOW_BYTES: off_t = 32 << 10;
/// Larger reads would be no quicker, and the log's fsyncs would wait longer behind them.
const MOST_WINDOW_BYTES: off_t = 1 << 20;
/// The windows of one walk share this much of the page cache. A large store has thousands of files.
const ALL_WINDOWS_BYTES: off_t = 128 << 20;

thread_local! {
    static WALK: RefCell<Option<ReadAhead>> = const { RefCell::new(None) };
}

/// What one walk has last asked for in each file.
#[derive(Default)]
pub struct ReadAhead(BTreeMap<RawFd, Range<off_t>>);

impl ReadAhead {
    /// Runs a piece of the walk on this thread.
    pub fn during<T>(&mut self, walk: impl FnOnce() -> T) -> T {
        WALK.set(Some(std::mem::take(self)));
        let result = walk();
        *self = WALK.take().unwrap_or_default();
        result
    }

    /// What to ask for before this read, if anything.
    fn advance(&mut self, file: RawFd, read: Range<off_t>) -> Option<Range<off_t>> {
        let files = self.0.len().max(1) as off_t;
        let window = self.0.entry(file).or_default();
        let bytes = window.end - window.start;
        let is_within = window.contains(&read.start);
        if is_within && read.end <= window.end - bytes / 2 {
            return None;
        }
        let (from, bytes) = if is_within { (window.end, 2 * bytes) } else { (read.start, 0) };
        let bytes =
            bytes.min(ALL_WINDOWS_BYTES / files).clamp(LEAST_WINDOW_BYTES, MOST_WINDOW_BYTES);
        *window = read.start..from.max(read.end + bytes);
        Some(from..window.end).filter(|wanted| !wanted.is_empty())
    }
}

/// Call before each read of a file. It does nothing outside [`ReadAhead::during`].
#[cfg_attr(not(target_env = "gnu"), expect(dead_code))]
pub fn note_read(file: RawFd, read: Range<off_t>) {
    let wanted = WALK.try_with(|walk| walk.borrow_mut().as_mut()?.advance(file, read));
    if let Ok(Some(Range { start, end })) = wanted {
        // SAFETY: it takes only integers.
        unsafe { libc::posix_fadvise(file, start, end - start, libc::POSIX_FADV_WILLNEED) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_walk_through_many_files_asks_for_each_byte_once_and_before_it_reads_it() {
        const FILES: RawFd = 300;
        let (mut ahead, mut asked_until, mut hints) =
            (ReadAhead::default(), [0; FILES as usize], 0);
        for start in (0..4 << 20).step_by(1000) {
            for (file, until) in (0..FILES).zip(&mut asked_until) {
                assert!(start == 0 || start + 750 <= *until);
                if let Some(wanted) = ahead.advance(file, start..start + 750) {
                    assert_eq!(wanted.start, *until);
                    assert!(wanted.end - start <= ALL_WINDOWS_BYTES / off_t::from(FILES) + 750);
                    (*until, hints) = (wanted.end, hints + 1);
                }
            }
        }
        assert!(hints < 30 * FILES, "{hints}");
    }

    #[test]
    fn a_jump_begins_again_with_a_small_window() {
        let mut ahead = ReadAhead::default();
        (0..8 << 20).step_by(4096).for_each(|start| _ = ahead.advance(3, start..start + 4096));
        for start in [100 << 20, 0] {
            let wanted = ahead.advance(3, start..start + 10);
            assert_eq!(wanted, Some(start..start + 10 + LEAST_WINDOW_BYTES));
        }
    }

    /// A later RocksDB might read its files by another call.
    #[cfg(target_env = "gnu")]
    #[test]
    fn it_sees_rocksdb_read_a_blob_file() {
        let (dir, mut options) = (tempfile::tempdir().unwrap(), rust_rocksdb::Options::default());
        options.create_if_missing(true);
        options.set_enable_blob_files(true);
        let db = rust_rocksdb::DB::open(&options, dir.path()).unwrap();
        (0..1000u32).for_each(|key| db.put(key.to_be_bytes(), [7; 1000]).unwrap());
        db.flush().unwrap();

        let mut ahead = ReadAhead::default();
        assert_eq!(ahead.during(|| db.iterator(rust_rocksdb::IteratorMode::Start).count()), 1000);
        assert!(ahead.0.values().any(|window| window.end > 1000 * 1000));
    }
}
