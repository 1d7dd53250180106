//! Noticing, by the word of the hypervisor, that this machine was loaded from a snapshot.
//!
//! Some hypervisors keep a counter of such loads in a page that Linux lets a process map (the
//! VMClock device). It is read after bytes have been made, and before they are written to a socket
//! or to the log. Bytes that pass were therefore complete when the snapshot was taken, so at worst
//! they are a late copy of what the machine sent the first time.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering, fence};

/// Where Linux offers the page.
pub const DEVICE: &str = "/dev/vmclock0";

/// The page as little-endian words, as far as the counter. See Linux's `vmclock-abi.h`.
type Page = [AtomicU64; 14];
const MAGIC_AND_SIZE: usize = 0;
const FLAGS: usize = 3;
const COUNTER: usize = 13;
const MAGIC: u32 = u32::from_le_bytes(*b"VCLK");
const HAS_COUNTER: u64 = 1 << 8;

struct Watch {
    counter: &'static AtomicU64,
    at_start: u64,
    on_change: Box<dyn Fn() + Send + Sync>,
}

static WATCH: OnceLock<Watch> = OnceLock::new();

/// From now on, [`check`] calls `on_change` once the counter in `device` has changed. That must end
/// the process. False if the machine has no such counter. Call it before reading any state that a
/// snapshot could put back.
pub fn watch(device: &Path, on_change: impl Fn() + Send + Sync + 'static) -> io::Result<bool> {
    let page = match File::open(device) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        file => map(&file?)?,
    };
    let word = |at: usize| u64::from_le(page[at].load(Ordering::Relaxed));
    let (magic, size_bytes) = (word(MAGIC_AND_SIZE) as u32, (word(MAGIC_AND_SIZE) >> 32) as usize);
    if magic != MAGIC || size_bytes < size_of::<Page>() || word(FLAGS) & HAS_COUNTER == 0 {
        return Ok(false);
    }
    let counter = &page[COUNTER];
    let watch = Watch {
        counter,
        at_start: counter.load(Ordering::Relaxed),
        on_change: Box::new(on_change),
    };
    assert!(WATCH.set(watch).is_ok(), "a process watches one counter");
    Ok(true)
}

/// Call between making bytes and letting them leave the process. Every [`Socket`](crate::Socket)
/// does so by itself.
#[inline]
pub fn check() {
    let Some(watch) = WATCH.get() else { return };
    // The counter must not be read before whatever the bytes were made from.
    fence(Ordering::Acquire);
    if watch.counter.load(Ordering::Relaxed) != watch.at_start {
        (watch.on_change)();
    }
}

fn map(file: &File) -> io::Result<&'static Page> {
    let (nowhere, fd) = (std::ptr::null_mut(), file.as_raw_fd());
    // SAFETY: the mapping is new, aligned to a page and never unmapped. It is read-only, which
    // allows relaxed loads of words, and we make no others.
    unsafe {
        match libc::mmap(nowhere, size_of::<Page>(), libc::PROT_READ, libc::MAP_SHARED, fd, 0) {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            page => Ok(&*page.cast()),
        }
    }
}
