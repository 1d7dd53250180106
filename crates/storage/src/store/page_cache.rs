//! Lets a shard's thread read the store's files for as long as the kernel has them in memory.
//!
//! Handing a miss to another thread runs its command three times and costs two wake-ups. That is
//! worth it for a disk, but not for the kernel's page cache, which is where a new leader finds most
//! of its cells.
//!
//! Linux can be asked to read only what it has (`RWF_NOWAIT`), but RocksDB has no option for that.
//! It reads its files with `pread`, and is linked into this program, so the `pread` below takes the
//! C library's place.

use std::cell::Cell;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// What a read takes along on each side: about a player, compressed.
const NEIGHBOURS_BYTES: libc::off_t = 12 << 10;
/// A longer read is of an index, a filter or a large value.
const MOST_BLOCK_BYTES: usize = 20 << 10;

/// How the store's file system can be read without waiting.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PageCache {
    /// It refuses a read that would wait, if asked to.
    CanRefuse,
    /// It is a RAM disk.
    HoldsEverything,
    /// Neither, so only RocksDB's own cache may be read.
    Unusable,
}

/// The kernel has shown that it knows which pages of the store's files it has. An overlay's files,
/// for one, always seem to have none.
static KNOWS_PAGES: AtomicBool = AtomicBool::new(false);

thread_local! {
    static MAY_WAIT: Cell<bool> = const { Cell::new(true) };
    static WANTS_NEIGHBOURS: Cell<bool> = const { Cell::new(false) };
    static REFUSALS: Cell<u64> = const { Cell::new(0) };
}

impl PageCache {
    /// Tries the file system that holds `file`, which must not be empty.
    pub fn probe(file: &Path) -> PageCache {
        let Ok(file) = File::open(file) else { return PageCache::Unusable };
        // SAFETY: all zeroes is a valid `statfs`. It and the byte outlive the calls, which write no
        // more.
        let (is_ram_disk, read) = unsafe {
            let (mut about, mut byte): (libc::statfs, u8) = (std::mem::zeroed(), 0);
            let is_ram_disk = libc::fstatfs(file.as_raw_fd(), &mut about) == 0
                && about.f_type == libc::TMPFS_MAGIC;
            (is_ram_disk, read_cached(file.as_raw_fd(), (&raw mut byte).cast(), 1, 0))
        };
        let can_refuse = read >= 0 || would_wait();
        let is_read = file.read_exact_at(&mut [0], 0).is_ok();
        KNOWS_PAGES.store(is_read && is_cached(file.as_raw_fd(), 0) == Some(true), Relaxed);
        match (is_ram_disk, can_refuse) {
            (true, _) => PageCache::HoldsEverything,
            (false, true) if cfg!(target_env = "gnu") => PageCache::CanRefuse,
            (false, _) => PageCache::Unusable,
        }
    }

    /// Runs `read`, in which any read of a file that would wait for the disk fails.
    pub fn without_waiting<T>(self, read: impl FnOnce() -> T) -> T {
        /// A command may panic in the middle of a scan, and its thread goes on.
        struct Restore(bool);
        impl Drop for Restore {
            fn drop(&mut self) {
                MAY_WAIT.set(self.0);
            }
        }
        let _restore = Restore(MAY_WAIT.replace(self != PageCache::CanRefuse));
        read()
    }
}

/// See [`CellsView::with_neighbours`](super::CellsView::with_neighbours).
pub fn with_neighbours<T>(read: impl FnOnce() -> T) -> T {
    WANTS_NEIGHBOURS.set(true);
    let result = read();
    WANTS_NEIGHBOURS.set(false);
    result
}

/// Whether the page with this byte is in memory or on its way there, which Linux tells from 6.5 on.
/// Unlike a refused read, the question starts no read of the disk.
fn is_cached(file: libc::c_int, offset: libc::off_t) -> Option<bool> {
    const CACHESTAT: libc::c_long = 451;
    let (range, mut pages) = ([offset as u64, 1], [0u64; 5]);
    // SAFETY: the arrays have the layout of the kernel's two structures.
    let failure = unsafe { libc::syscall(CACHESTAT, file, &raw const range, &raw mut pages, 0) };
    (failure == 0).then_some(pages[0] > 0)
}

/// A block shares its first and last page with its neighbours, so this goes by its middle.
#[cfg(target_env = "gnu")]
fn is_on_disk_only(file: libc::c_int, offset: libc::off_t, bytes: usize) -> bool {
    KNOWS_PAGES.load(Relaxed) && is_cached(file, offset + bytes as libc::off_t / 2) == Some(false)
}

/// How many of this thread's reads have failed because they would have waited.
pub fn refusals() -> u64 {
    REFUSALS.get()
}

/// For reads that nobody needs. Says how many have failed since [`refusals`] gave `count`.
pub fn forget_refusals_since(count: u64) -> u64 {
    REFUSALS.replace(count) - count
}

fn would_wait() -> bool {
    std::io::Error::last_os_error().kind() == std::io::ErrorKind::WouldBlock
}

/// SAFETY: as for `pread`.
unsafe fn read_cached(
    file: libc::c_int,
    into: *mut libc::c_void,
    bytes: usize,
    offset: libc::off_t,
) -> isize {
    unsafe {
        libc::preadv2(
            file,
            &libc::iovec { iov_base: into, iov_len: bytes },
            1,
            offset,
            libc::RWF_NOWAIT,
        )
    }
}

/// SAFETY: as for the C library's, which this is outside [`PageCache::without_waiting`].
#[cfg(target_env = "gnu")]
#[unsafe(no_mangle)]
unsafe extern "C" fn pread(
    file: libc::c_int,
    into: *mut libc::c_void,
    bytes: usize,
    offset: libc::off_t,
) -> isize {
    if MAY_WAIT.get() {
        if WANTS_NEIGHBOURS.get()
            && bytes <= MOST_BLOCK_BYTES
            && is_on_disk_only(file, offset, bytes)
        {
            let from = (offset - NEIGHBOURS_BYTES).max(0);
            let length = offset - from + bytes as libc::off_t + NEIGHBOURS_BYTES;
            unsafe { libc::posix_fadvise(file, from, length, libc::POSIX_FADV_WILLNEED) };
        }
        super::read_ahead::note_read(file, offset..offset + bytes as libc::off_t);
        return unsafe { libc::pread64(file, into, bytes, offset) };
    }
    // Starting the read would cost this thread tens of microseconds, and leave the neighbours out.
    let read = match is_on_disk_only(file, offset, bytes) {
        true => -1,
        false => unsafe { read_cached(file, into, bytes, offset) },
    };
    // Some kernels answer zero in place of refusing, which RocksDB would take for a file that was
    // cut short. Whatever the reason for a failure, a thread that may wait will read again, and
    // report it if it is real.
    if read < 0 || read == 0 && bytes > 0 {
        REFUSALS.set(REFUSALS.get() + 1);
        // SAFETY: it is this thread's own.
        unsafe { *libc::__errno_location() = libc::EAGAIN };
        return -1;
    }
    read
}
