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
    let (start, bytes) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    if bytes == align_of_val(value) { prefetch_line(start) } else { prefetch_at(start, bytes) }
}

/// As [`prefetch_value`], for a large value whose fields are used in no order.
#[inline]
pub fn prefetch_whole<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    (0..size_of::<T>()).step_by(LINE_BYTES).for_each(|at| prefetch_line(start.wrapping_add(at)));
}

/// Starts to fetch the room that so many more bytes would take in `buffer`.
#[inline]
pub fn prefetch_room(buffer: &Vec<u8>, bytes: usize) {
    prefetch_at(buffer.as_ptr_range().end, bytes.min(buffer.capacity() - buffer.len()));
}

/// Starts to fetch what comes a little after an `item` of a queue that is walked a few at a time.
#[inline]
pub fn prefetch_beyond<T>(item: &T) {
    prefetch_line(std::ptr::from_ref(item).cast::<u8>().wrapping_add(3 * LINE_BYTES));
}

/// Starts to fetch so many bytes at any address, which need not be valid.
#[inline]
pub fn prefetch_at(start: *const u8, bytes: usize) {
    let Some(last) = bytes.min(MAX_BYTES).checked_sub(1) else { return };
    for line in 0..last.div_ceil(LINE_BYTES) {
        prefetch_line(start.wrapping_add(line * LINE_BYTES));
    }
    prefetch_line(start.wrapping_add(last));
}

#[inline]
fn prefetch_line(_address: *const u8) {
    // SAFETY: every such processor has the instruction, which never faults and changes nothing.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch(_address.cast(), std::arch::x86_64::_MM_HINT_T0)
    }
}
