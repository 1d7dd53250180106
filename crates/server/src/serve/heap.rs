//! How the allocators trade memory for speed, by the size of the node's budget.

use std::time::Duration;
use std::{io, thread};

use super::process::Usage;

const GIB: usize = 1 << 30;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// mimalloc divides its memory into chunks of 32 MB, and several may be begun at once.
const TOUCHED_AHEAD_BYTES: usize = 96 << 20;
const TOUCH_EVERY: Duration = Duration::from_millis(100);
/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;

pub fn fit_to(memory_bytes: usize) -> io::Result<()> {
    if memory_bytes < GIB {
        save_memory();
    } else if memory_bytes >= 4 * GIB {
        keep_freed_memory();
        thread::Builder::new().name("heap".into()).spawn(touch_ahead)?;
    }
    Ok(())
}

/// Huge pages and an arena for each thread are faster, but waste about 100 MB.
fn save_memory() {
    // SAFETY: both only set a number.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::prctl(libc::PR_SET_THP_DISABLE, 1, 0, 0, 0);
        // RocksDB allocates from the C library.
        libc::mallopt(libc::M_ARENA_MAX, 2);
    }
}

/// Giving a little back to the kernel breaks up a huge page, and the rest of it stays slow.
fn keep_freed_memory() {
    // SAFETY: it only sets a number, and -1 means never.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, -1) };
}

/// The first touch of a huge page can take 7 ms, while the kernel or a virtual machine's host finds one.
/// So while the process grows, this thread touches the free memory that others will be given next.
fn touch_ahead() {
    let mut touched_at_bytes = Usage::now().rss_bytes + TOUCHED_AHEAD_BYTES as u64;
    loop {
        thread::sleep(TOUCH_EVERY);
        if Usage::now().rss_bytes > touched_at_bytes {
            let mut free = Vec::<u8>::with_capacity(TOUCHED_AHEAD_BYTES);
            free.spare_capacity_mut().iter_mut().step_by(HUGE_PAGE_BYTES).for_each(|byte| _ = byte.write(0));
            drop(std::hint::black_box(free));
            touched_at_bytes = Usage::now().rss_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_number_still_names_the_purge_delay() {
        // SAFETY: it only reads a number. No other option has this default.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY) }, 1000);
    }
}
