//! How the allocator trades memory for speed, by the size of the node's budget.

use std::ffi::CStr;

use libmimalloc_sys as mi;

const GIB: usize = 1 << 30;
/// The [caches](crate::shards) go by the size of the process, so it must follow theirs this soon.
const PURGE_DELAY_MS: libc::c_long = 1000;

pub fn fit_to(memory_bytes: usize) {
    set(mi::mi_option_arena_purge_mult, 1);
    if memory_bytes < 4 * GIB {
        save_memory()
    } else {
        keep_freed_memory()
    }
    if memory_bytes < GIB {
        return_freed_memory_at_once();
    }
}

/// For a process that has buffers and no cache. It never ends. To return freed memory at once
/// doubles the cost of large values, so it does that only while `is_filling`.
pub async fn keep_small(is_filling: impl Fn() -> bool) {
    const DELAY_MS: libc::c_long = 10;
    set(mi::mi_option_arena_purge_mult, 1);
    save_memory();
    loop {
        set(mi::mi_option_purge_delay, if is_filling() { 0 } else { DELAY_MS });
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
}

fn set(option: mi::mi_option_t, value: libc::c_long) {
    // SAFETY: it only sets a number, which other threads find to be the old one or the new.
    unsafe { mi::mi_option_set(option, value) };
}

/// Large replies come and go at hundreds of megabytes a second, and what one leaves seldom fits the
/// next. Kept for a second, that is more than a small budget has to spare.
fn return_freed_memory_at_once() {
    set(mi::mi_option_purge_delay, 0);
}

/// Huge pages are faster, but waste 100 MB on an idle node and several times that on a busy
/// leader, whose cache would put it to better use.
fn save_memory() {
    // Otherwise it would give back only whole huge pages.
    set(mi::mi_option_allow_thp, 0);
    // SAFETY: it only sets a number.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1, 0, 0, 0) };
}

/// Memory that was given back must be faulted in and cleared again, two megabytes at a time.
fn keep_freed_memory() {
    const NEVER: libc::c_long = -1;
    set(mi::mi_option_purge_delay, NEVER);
}

/// Undoes [`keep_freed_memory`] for good. A process that has used up its budget must shrink when
/// its caches do.
pub fn return_freed_memory() {
    // SAFETY: it only reads a number.
    if unsafe { mi::mi_option_get(mi::mi_option_purge_delay) } < 0 {
        set(mi::mi_option_purge_delay, PURGE_DELAY_MS);
    }
}

/// The size of all blocks that are in use, as far as their threads have reported them.
pub fn allocated_bytes() -> usize {
    // SAFETY: given no buffer, it returns a string of its own making, or null.
    let figures: Option<serde_json::Value> = unsafe {
        let text = mi::mi_stats_get_json(0, std::ptr::null_mut());
        let figures = (!text.is_null()).then(|| CStr::from_ptr(text).to_bytes());
        let figures = figures.and_then(|figures| serde_json::from_slice(figures).ok());
        mi::mi_free(text.cast());
        figures
    };
    figures.and_then(|it| it["allocated"]["current"].as_u64()).unwrap_or(0) as usize
}

#[test]
fn a_large_block_shows_among_the_allocated_bytes() {
    const BYTES: usize = 64 << 20;
    // SAFETY: the block is never used, and is freed once.
    unsafe {
        let block = mi::mi_malloc(BYTES);
        assert!(allocated_bytes() >= BYTES);
        mi::mi_free(block);
    }
}
