//! How the allocator trades memory for speed, by the size of the node's budget.

const GIB: usize = 1 << 30;
/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const DEFAULT_PURGE_DELAY_MS: libc::c_long = 1000;

pub fn fit_to(memory_bytes: usize) {
    if memory_bytes < 4 * GIB {
        save_memory()
    } else {
        keep_freed_memory()
    }
    if memory_bytes < GIB {
        return_freed_memory_at_once();
    }
}

/// Large replies come and go at hundreds of megabytes a second, and what one leaves seldom fits the
/// next. Kept for a second, that is more than a small budget has to spare.
fn return_freed_memory_at_once() {
    // SAFETY: it only sets a number.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, 0) };
}

/// Huge pages are faster, but waste 100 MB on an idle node and several times that on a busy
/// leader, whose cache would put it to better use.
fn save_memory() {
    // SAFETY: it only sets a number.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1, 0, 0, 0) };
}

/// Giving a little back to the kernel breaks up a huge page, and the rest of it stays slow.
fn keep_freed_memory() {
    // SAFETY: it only sets a number, and -1 means never.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, -1) };
}

/// Undoes [`keep_freed_memory`] for good. A process that has used up its budget must shrink when
/// its caches do.
pub fn return_freed_memory() {
    // SAFETY: it only sets a number, which other threads find to be the old one or the new.
    unsafe {
        if libmimalloc_sys::mi_option_get(PURGE_DELAY) < 0 {
            libmimalloc_sys::mi_option_set(PURGE_DELAY, DEFAULT_PURGE_DELAY_MS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_number_still_names_the_purge_delay() {
        // SAFETY: it only reads a number. No other option has this default.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY) }, DEFAULT_PURGE_DELAY_MS);
    }
}
