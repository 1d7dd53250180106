//! Asks the processor for memory ahead of its use, so that several waits overlap.

const LINE_BYTES: usize = 64;
/// The processor sees a longer run coming by itself.
const MAX_BYTES: usize = 1 << 10;

/// Starts to fetch the beginning of `items`, and does not wait for it.
#[inline]
pub fn prefetch<T>(items: &[T]) {
    prefetch_value(items);
}

/// The same for any value, though not for what it points to.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_at(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// The same for so many bytes at any address, which need not be valid.
#[inline]
pub fn prefetch_at(start: *const u8, bytes: usize) {
    let skew = start.addr() % LINE_BYTES;
    for offset in (0..skew + bytes.min(MAX_BYTES)).step_by(LINE_BYTES) {
        prefetch_line(start.wrapping_sub(skew).wrapping_add(offset));
    }
}

#[inline]
fn prefetch_line(_address: *const u8) {
    // SAFETY: every such processor has the instruction, which never faults and changes nothing.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch(_address.cast(), std::arch::x86_64::_MM_HINT_T0)
    }
}
