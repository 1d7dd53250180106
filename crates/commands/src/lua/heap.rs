//! The interpreter's memory: a bump allocator that can be copied out and back.

use std::ffi::c_void;
use std::ptr;

use super::Shared;
use crate::limits;

/// Lua hashes an object by the low 32 bits of its address. With the heap aligned to this, those are the
/// same in every process.
const ALIGNMENT: usize = 1 << 32;
/// Address space, not memory. Our own functions may overshoot the script's limit by what the meter lets
/// one call allocate, which is far below this.
const RESERVED_BYTES: usize = 1 << 30;
/// Pages beyond this go back to the system after each run.
const RESIDENT_BYTES: usize = 2 << 20;

pub struct Heap {
    mapping: *mut c_void,
    base: *mut u8,
    usage: Usage,
    /// The highest that `usage.top` has been since pages were last released.
    touched: usize,
    enforcing: bool,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    top: usize,
    largest_string: usize,
    largest_table: usize,
    over_limit: bool,
}

pub struct Image {
    bytes: Box<[u8]>,
    usage: Usage,
}

impl Image {
    pub fn size(&self) -> usize {
        self.bytes.len()
    }
}

impl Heap {
    pub fn new() -> Heap {
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: a fresh mapping, large enough to hold an aligned range of the reserved size.
        unsafe {
            let mapping =
                libc::mmap(ptr::null_mut(), ALIGNMENT + RESERVED_BYTES, libc::PROT_NONE, flags, -1, 0);
            assert!(mapping != libc::MAP_FAILED, "no address space for Lua; is `ulimit -v` set?");
            let base = mapping.cast::<u8>().add(mapping.addr().next_multiple_of(ALIGNMENT) - mapping.addr());
            let opened = libc::mprotect(base.cast(), RESERVED_BYTES, libc::PROT_READ | libc::PROT_WRITE);
            assert!(opened == 0, "no memory for Lua; is overcommit turned off?");
            Heap { mapping, base, usage: Usage::default(), touched: 0, enforcing: false }
        }
    }

    /// While off, going over a limit is noted but allocation succeeds, so that Lua does not raise.
    pub fn enforce_limits(&mut self, enforce: bool) {
        self.enforcing = enforce;
    }

    /// Whether Lua may raise, with none of our frames in the way.
    pub fn is_enforcing(&self) -> bool {
        self.enforcing
    }

    pub fn is_over_limit(&self) -> bool {
        self.usage.over_limit
    }

    pub fn largest_string(&self) -> usize {
        self.usage.largest_string
    }

    pub fn largest_table(&self) -> usize {
        self.usage.largest_table
    }

    pub fn note_string(&mut self, bytes: usize) {
        self.usage.largest_string = self.usage.largest_string.max(bytes);
        self.usage.over_limit |= bytes > limits::SCRIPT_STRING_BYTES;
    }

    pub fn image(&mut self) -> Image {
        // SAFETY: everything below `top` is mapped.
        Image {
            bytes: unsafe { std::slice::from_raw_parts(self.base, self.usage.top) }.into(),
            usage: self.usage,
        }
    }

    /// `image` must be of this heap, and no Lua call may be in progress.
    pub fn restore(&mut self, image: &Image) {
        // SAFETY: the image was copied from this range.
        unsafe { ptr::copy_nonoverlapping(image.bytes.as_ptr(), self.base, image.bytes.len()) };
        self.usage = image.usage;
    }

    /// The heap must be restored before it is used again.
    pub fn release_pages(&mut self) {
        if let Some(extra) = std::mem::take(&mut self.touched).checked_sub(RESIDENT_BYTES) {
            // SAFETY: the range is within the mapping.
            unsafe { libc::madvise(self.base.add(RESIDENT_BYTES).cast(), extra, libc::MADV_DONTNEED) };
        }
    }

    /// Only the newest block can grow in place or be given back.
    unsafe fn resize(&mut self, block: *mut u8, old_size: usize, new_size: usize) -> *mut u8 {
        let offset = block.addr().wrapping_sub(self.base.addr());
        let is_newest = !block.is_null() && offset + old_size.next_multiple_of(8) == self.usage.top;
        if new_size <= old_size {
            if is_newest {
                self.usage.top = offset + new_size.next_multiple_of(8);
            }
            return if new_size == 0 { ptr::null_mut() } else { block };
        }
        // Lua does not say what a block is for, but a table's parts are 2^n slots of 16 or 40 bytes.
        if matches!(new_size >> new_size.trailing_zeros(), 1 | 5) {
            self.usage.largest_table = self.usage.largest_table.max(new_size);
        } else {
            self.note_string(new_size);
        }
        let start = if is_newest { offset } else { self.usage.top };
        let end = start.saturating_add(new_size.min(RESERVED_BYTES).next_multiple_of(8));
        self.usage.over_limit |= end > limits::SCRIPT_MEMORY_BYTES;
        if self.usage.over_limit && self.enforcing || end >= RESERVED_BYTES {
            return ptr::null_mut();
        }
        self.usage.top = end;
        self.touched = self.touched.max(end);
        // SAFETY: `start..end` is mapped, and lies above `block` unless it is `block`.
        unsafe {
            let moved = self.base.add(start);
            if !is_newest && !block.is_null() {
                ptr::copy_nonoverlapping(block, moved, old_size);
            }
            moved
        }
    }
}

impl Drop for Heap {
    fn drop(&mut self) {
        // SAFETY: this is the mapping made in `new`.
        unsafe { libc::munmap(self.mapping, ALIGNMENT + RESERVED_BYTES) };
    }
}

pub unsafe extern "C" fn allocate(
    shared: *mut c_void,
    block: *mut c_void,
    old: usize,
    new: usize,
) -> *mut c_void {
    // SAFETY: Lua passes the `Shared` that it was given, and a block of this heap with its size.
    unsafe { (*shared.cast::<Shared>()).heap.resize(block.cast(), old, new).cast() }
}
