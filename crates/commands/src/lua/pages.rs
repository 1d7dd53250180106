//! Knows which pages of the guest's initial memory may have been written, so that only those need
//! be set again.
//!
//! A short script writes a quarter of them, and setting all would push much else out of the
//! processor's cache. The guest cannot be asked, since a bug in Lua could write anywhere. So the
//! pages are made read-only, and the first write to one raises a signal, whose handler makes it
//! writable. The guest notices none of that.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub struct Pages {
    /// The address of the first. An instance's memory never moves.
    start: usize,
    page_bytes: usize,
    count: usize,
    /// A bit for each page. The others have not changed since [`Pages::protect_all`].
    writable: AtomicU64,
}

impl Pages {
    /// `memory` must be whole pages of the operating system, and writable.
    ///
    /// # Safety
    /// The memory must outlive every use of this. After [`Pages::protect_all`], a page that is not
    /// [allowed](Pages::allow) may be written only where signals go to [`Pages::handle_fault`].
    pub unsafe fn new(memory: &mut [u8]) -> Pages {
        // SAFETY: it only reads a constant.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let (start, count) = (memory.as_mut_ptr() as usize, memory.len() / page_bytes);
        assert!(
            start.is_multiple_of(page_bytes) && count * page_bytes == memory.len() && count < 64
        );
        Pages { start, page_bytes, count, writable: AtomicU64::new((1 << count) - 1) }
    }

    /// Each page, as offsets in the memory.
    pub fn all(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let page_bytes = self.page_bytes;
        (0..self.count).map(move |page| page * page_bytes..(page + 1) * page_bytes)
    }

    /// Each run of writable pages.
    pub fn writable(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let (mut rest, page_bytes) = (self.writable.load(Relaxed), self.page_bytes);
        std::iter::from_fn(move || {
            let first = (rest != 0).then(|| rest.trailing_zeros() as usize)?;
            let end = first + (rest >> first).trailing_ones() as usize;
            rest = rest >> end << end;
            Some(first * page_bytes..end * page_bytes)
        })
    }

    pub fn protect_all(&self) {
        self.protect(0..self.count, libc::PROT_READ);
        self.writable.store(0, Relaxed);
    }

    /// Makes the pages at these offsets writable. Offsets beyond the initial memory always are.
    pub fn allow(&self, bytes: Range<usize>) {
        for page in
            bytes.start / self.page_bytes..bytes.end.div_ceil(self.page_bytes).min(self.count)
        {
            if self.writable.load(Relaxed) >> page & 1 == 0 {
                self.protect(page..page + 1, libc::PROT_READ | libc::PROT_WRITE);
                self.writable.fetch_or(1 << page, Relaxed);
            }
        }
    }

    /// Says whether the fault was a first write, which may now be tried again. It is safe in a
    /// signal handler.
    pub fn handle_fault(&self, address: usize) -> bool {
        let offset = address.wrapping_sub(self.start);
        let page = offset / self.page_bytes;
        let is_ours = page < self.count && self.writable.load(Relaxed) >> page & 1 == 0;
        if is_ours {
            self.allow(offset..offset + 1);
        }
        is_ours
    }

    fn protect(&self, pages: Range<usize>, access: libc::c_int) {
        let start = (self.start + pages.start * self.page_bytes) as *mut libc::c_void;
        // SAFETY: the pages are the guest's own, and stay readable.
        if unsafe { libc::mprotect(start, pages.len() * self.page_bytes, access) } != 0 {
            // A replay elsewhere would succeed, so this must not become the script's error. Nor may
            // a handler panic.
            let why = b"cannot protect a script's memory; is vm.max_map_count too low?\n";
            let mut log =
                libc::pollfd { fd: libc::STDERR_FILENO, events: libc::POLLOUT, revents: 0 };
            // SAFETY: they only use `log` and `why`.
            unsafe {
                // A stuck reader must not keep the process from ending.
                if libc::poll(&mut log, 1, 0) == 1 {
                    libc::write(log.fd, why.as_ptr().cast(), why.len());
                }
            }
            std::process::abort();
        }
    }
}
