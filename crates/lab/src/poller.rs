//! Waiting for sockets with sub-millisecond deadlines, for the proxy and the load generator.

use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Registry};

/// An epoll loop that wakes at most once a tick.
///
/// A busy loop sleeps on a timer, not on its sockets: each pass then handles a batch, and the
/// servers under test do not pay for waking it. An idle loop reacts at once.
pub struct Poller {
    poll: Poll,
    events: Events,
    tick: Duration,
    woke: Instant,
}

impl Poller {
    pub fn new(tick: Duration) -> io::Result<Poller> {
        Ok(Poller {
            poll: Poll::new()?,
            events: Events::with_capacity(4096),
            tick,
            woke: Instant::now(),
        })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// When the current pass began.
    pub fn woke(&self) -> Instant {
        self.woke
    }

    /// Returns when a socket is ready or `deadline` has come.
    pub fn wait(&mut self, deadline: Option<Instant>) -> io::Result<()> {
        // Work left over from the last pass does not wait for the tick.
        if deadline.is_none_or(|deadline| deadline > self.woke) {
            std::thread::sleep((self.woke + self.tick).saturating_duration_since(Instant::now()));
        }
        self.collect()?;
        let left = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
        if self.events.is_empty() && left != Some(Duration::ZERO) {
            self.block(left.unwrap_or(Duration::from_secs(3600)));
            self.collect()?;
        }
        self.woke = Instant::now();
        Ok(())
    }

    pub fn events(&self) -> &Events {
        &self.events
    }

    fn collect(&mut self) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }

    /// `epoll_wait` counts in milliseconds, so wait on the epoll descriptor with `ppoll` instead.
    fn block(&self, timeout: Duration) {
        // The kernel lets this timer slip by a thousandth of its length, so stop short and come
        // back.
        let timeout = timeout
            - if timeout > Duration::from_millis(10) { timeout / 100 } else { Duration::ZERO };
        let timeout =
            libc::timespec { tv_sec: timeout.as_secs() as _, tv_nsec: timeout.subsec_nanos() as _ };
        let mut epoll =
            libc::pollfd { fd: self.poll.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        // SAFETY: both pointers outlive the call. An error is only an early return.
        unsafe { libc::ppoll(&mut epoll, 1, &timeout, std::ptr::null()) };
    }
}

/// Asks the kernel to wake the calling thread on time: no timer slack, and, if we may, priority.
pub fn make_punctual() {
    // SAFETY: both take only integers. Without privilege the second fails, and we carry on.
    unsafe {
        libc::prctl(libc::PR_SET_TIMERSLACK, 1 as libc::c_ulong);
        libc::setpriority(libc::PRIO_PROCESS, libc::gettid() as libc::id_t, -10);
    }
}
