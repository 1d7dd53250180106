//! Lets a test see what its own thread has synced, by taking the C library's place for `fsync`.

use std::cell::RefCell;
use std::ffi::c_int;
use std::path::PathBuf;

thread_local! {
    static SYNCED: RefCell<Option<Vec<PathBuf>>> = const { RefCell::new(None) };
}

/// The files and folders that `work` calls `sync_all` for.
pub fn made_by(work: impl FnOnce()) -> Vec<PathBuf> {
    SYNCED.set(Some(Vec::new()));
    work();
    SYNCED.take().expect("it was set above")
}

#[unsafe(no_mangle)]
extern "C" fn fsync(fd: c_int) -> c_int {
    _ = SYNCED.try_with(|synced| {
        if let Some(synced) = &mut *synced.borrow_mut() {
            synced.extend(std::fs::read_link(format!("/proc/self/fd/{fd}")));
        }
    });
    // SAFETY: the call takes one integer, and reads no memory.
    unsafe { libc::syscall(libc::SYS_fsync, fd) as c_int }
}
