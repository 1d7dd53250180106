//! Tells when a runtime has heard of all the input that its sockets had at some moment.
//!
//! A runtime asks epoll for only so many sockets at a look, so no number of looks and no delay
//! proves that it has heard of all. But epoll reports sockets in the order in which they became
//! ready. So we make a descriptor of our own ready, and wait until that is reported.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::FromRawFd;

use nix::errno::Errno;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// A descriptor that queues up behind the ready sockets of one runtime.
pub struct Sentinel(AsyncFd<File>);

impl Sentinel {
    /// For the runtime that the caller has entered.
    pub fn new() -> io::Result<Sentinel> {
        let flags = libc::EFD_CLOEXEC | libc::EFD_NONBLOCK;
        // SAFETY: the file alone owns the new descriptor, and is neither closed nor replaced while
        // it is registered.
        unsafe {
            let event = File::from_raw_fd(Errno::result(libc::eventfd(0, flags))?);
            Ok(Sentinel(AsyncFd::register_with_interest(event, Interest::READABLE)?))
        }
    }

    /// Returns once every socket that has input at the first poll has been marked readable, and
    /// has had its waker called. That socket's task may have yet to run.
    ///
    /// It takes the sentinel, since a pass that was given up would end the next one early.
    pub async fn pass(self) -> io::Result<Sentinel> {
        // Each write is an edge of its own, so the count need never be read.
        self.0.get_ref().write_all(&1u64.to_ne_bytes())?;
        self.0.readable().await?.clear_ready();
        Ok(self)
    }
}
