//! Takes the C library's place for the calls that a [`Machine`] watches or makes fail.
//!
//! The standard library, raft-engine and RocksDB are all linked into this program, so the linker
//! gives them these functions. Calls about any other folder go straight through.

use std::cell::Cell;
use std::ffi::{CStr, OsStr, c_char, c_int, c_uint, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

use libc::{DIR, FILE, mode_t, off_t, size_t, ssize_t};

use crate::machine::{Call, Machine};

thread_local! {
    static IS_UNWATCHED: Cell<bool> = const { Cell::new(false) };
}

/// The calls that `work` makes are the test's own.
pub fn unwatched<T>(work: impl FnOnce() -> T) -> T {
    let outer = IS_UNWATCHED.replace(true);
    let result = work();
    IS_UNWATCHED.set(outer);
    result
}

pub fn is_unwatched() -> bool {
    IS_UNWATCHED.get()
}

fn named(path: *const c_char) -> Option<PathBuf> {
    // SAFETY: the caller of the C function promised a string.
    (!path.is_null()).then(|| OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes()).into())
}

fn opened(fd: c_int) -> Option<PathBuf> {
    std::fs::read_link(format!("/proc/self/fd/{fd}")).ok()
}

fn watch<T>(
    call: Call,
    path: impl FnOnce() -> Option<PathBuf>,
    failed: T,
    real: impl FnOnce() -> T,
) -> T {
    if IS_UNWATCHED.get() {
        return real();
    }
    // The end of a listing is told from an error by an `errno` that has not changed.
    let before = nix::errno::errno();
    let real = || {
        set_errno(before);
        real()
    };
    let found = unwatched(|| path().and_then(|path| Some((Machine::holding(&path)?, path))));
    let Some((machine, path)) = found else { return real() };
    let with_errno = || (real(), nix::errno::errno());
    let (result, errno) = unwatched(move || machine.call(call, &path, with_errno))
        .unwrap_or_else(|errno| (failed, errno));
    set_errno(errno);
    result
}

fn set_errno(errno: c_int) {
    // SAFETY: it is this thread's own.
    unsafe { *libc::__errno_location() = errno };
}

/// Each line has the function, what kind of call it is, its file, and what it returns on failure.
macro_rules! watched {
    ($($name:ident($($arg:ident: $kind:ty),*) -> $result:ty =
        $call:expr, $path:expr, $failed:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($arg: $kind),*) -> $result {
            static REAL: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
            type Real = unsafe extern "C" fn($($kind),*) -> $result;
            // SAFETY: the next function of this name is the C library's, which has this type.
            unsafe {
                if REAL.load(Relaxed).is_null() {
                    let name = concat!(stringify!($name), "\0");
                    REAL.store(libc::dlsym(libc::RTLD_NEXT, name.as_ptr().cast()), Relaxed);
                }
                let real = std::mem::transmute::<*mut c_void, Real>(REAL.load(Relaxed));
                watch($call, || $path, $failed, || real($($arg),*))
            }
        }
    )*};
}

type Text = *const c_char;
type Memory = *mut c_void;

fn advice_call(advice: c_int) -> Call {
    if advice == libc::POSIX_FADV_DONTNEED { Call::DropCache } else { Call::Advise }
}

/// The real disk is not troubled, since only the image outlives the process.
#[unsafe(no_mangle)]
extern "C" fn fsync(fd: c_int) -> c_int {
    watch(Call::Sync, || opened(fd), -1, || 0)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(fd: c_int) -> c_int {
    fsync(fd)
}

/// A machine's disk may be smaller than the real one.
#[unsafe(no_mangle)]
unsafe extern "C" fn fstatvfs(fd: c_int, facts: *mut libc::statvfs) -> c_int {
    // SAFETY: it is the same call by another name, and has filled `facts` if it succeeds.
    unsafe {
        let outcome = libc::fstatvfs64(fd, facts.cast());
        let free = || Machine::holding(&opened(fd)?)?.free_bytes();
        if let Some(free) = unwatched(free).filter(|_| outcome == 0) {
            (*facts).f_bavail = free / (*facts).f_frsize;
        }
        outcome
    }
}

watched! {
    rename(from: Text, to: Text) -> c_int = Call::Rename, named(to), -1;
    unlink(path: Text) -> c_int = Call::Delete, named(path), -1;
    posix_fadvise(fd: c_int, at: off_t, bytes: off_t, advice: c_int) -> c_int =
        advice_call(advice), opened(fd), libc::EIO;
    open(path: Text, flags: c_int, mode: c_uint) -> c_int = Call::Open, named(path), -1;
    open64(path: Text, flags: c_int, mode: c_uint) -> c_int = Call::Open, named(path), -1;
    mkdir(path: Text, mode: mode_t) -> c_int = Call::Open, named(path), -1;
    opendir(path: Text) -> *mut DIR = Call::List, named(path), std::ptr::null_mut();
    readdir(dir: *mut DIR) -> Memory = Call::List, opened(libc::dirfd(dir)), std::ptr::null_mut();
    readdir64(dir: *mut DIR) -> Memory = Call::List, opened(libc::dirfd(dir)), std::ptr::null_mut();
    access(path: Text, mode: c_int) -> c_int = Call::Stat, named(path), -1;
    stat(path: Text, into: Memory) -> c_int = Call::Stat, named(path), -1;
    fstat(fd: c_int, into: Memory) -> c_int = Call::Stat, opened(fd), -1;
    statx(fd: c_int, path: Text, flags: c_int, mask: c_uint, into: Memory) -> c_int =
        Call::Stat, named(path).filter(|path| path.is_absolute()).or_else(|| opened(fd)), -1;
    read(fd: c_int, into: Memory, bytes: size_t) -> ssize_t = Call::Read, opened(fd), -1;
    pread64(fd: c_int, into: Memory, bytes: size_t, at: off_t) -> ssize_t =
        Call::Read, opened(fd), -1;
    fread_unlocked(into: Memory, size: size_t, count: size_t, file: *mut FILE) -> size_t =
        Call::Read, opened(libc::fileno(file)), 0;
    write(fd: c_int, from: Memory, bytes: size_t) -> ssize_t = Call::Write, opened(fd), -1;
    pwrite64(fd: c_int, from: Memory, bytes: size_t, at: off_t) -> ssize_t =
        Call::Write, opened(fd), -1;
    ftruncate64(fd: c_int, bytes: off_t) -> c_int = Call::Write, opened(fd), -1;
}
