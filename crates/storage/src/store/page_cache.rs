//! Decides whether a shard's thread may read the store's files itself.
//!
//! Handing a miss to another thread runs its command three times and costs two wake-ups. That is worth it
//! for a disk, but not for the kernel's page cache, which is where a new leader finds most of its cells. So
//! the thread reads for itself until one of its reads does reach the disk, and then not for a while.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// With more data than memory, a shard waits for one read in this time.
const DISTRUST: Duration = Duration::from_secs(2);

thread_local! {
    static BLOCKS_READ: Cell<i64> = const { Cell::new(0) };
}

pub struct PageCache {
    /// None if never.
    trusted_from: Cell<Option<Instant>>,
}

impl PageCache {
    pub fn new(is_tried: bool) -> PageCache {
        PageCache { trusted_from: Cell::new(is_tried.then(Instant::now)) }
    }

    /// Runs `read`, unless it is likely to wait for the disk.
    pub fn try_read<T>(&self, read: impl FnOnce() -> T) -> Option<T> {
        self.trusted_from.get().filter(|&from| from <= Instant::now())?;
        let result = read();
        // The clock would not tell a disk from a busy processor.
        let blocks = blocks_read_by_this_thread();
        if BLOCKS_READ.replace(blocks) != blocks {
            self.trusted_from.set(Some(Instant::now() + DISTRUST));
        }
        Some(result)
    }
}

fn blocks_read_by_this_thread() -> i64 {
    // SAFETY: all zeroes is a valid `rusage`, and a valid place for the call to write to.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage.ru_inblock
    }
}
