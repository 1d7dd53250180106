//! The settings of a TCP socket.

use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};

/// As much as Linux lets a sender have in flight by default.
const FIRST_WINDOW_BYTES: libc::c_int = 4 << 20;

/// Sets what can be set per socket. None of it is needed for correctness, so refusals are ignored.
///
/// Buffer sizes are left alone: setting one is capped by `wmem_max`, usually far below what the
/// kernel would grow it to by itself, and stops that growth.
pub fn tune(tcp: &impl AsFd) {
    let socket = SockRef::from(tcp);
    let _ = socket.set_tcp_nodelay(true);
    let probes = TcpKeepalive::new()
        .with_time(Duration::from_secs(15))
        .with_interval(Duration::from_secs(5));
    let _ = socket.set_tcp_keepalive(&probes);
    // BBR paces a burst at the rate it last saw, which adds whole round trips to a light load's
    // tail.
    #[cfg(target_os = "linux")]
    let _ = socket.set_tcp_congestion(b"cubic");
}

/// Has a socket that is yet to connect, or those that a listener will accept, begin with a wide
/// receive window.
///
/// Linux begins with 64 KB, and widens that only as data arrives. A link that has been idle then
/// needs over a second to carry a new leader's log. `SO_RCVBUF` would be capped, and would stop all
/// growth. But a high low-water mark makes the kernel grow the buffer, which stays when the mark is
/// lowered again. The buffer is only a limit, and takes no memory while it is empty.
pub fn widen_first_window(socket: &impl AsRawFd) {
    for mark in [FIRST_WINDOW_BYTES, 1] {
        let (fd, value) = (socket.as_raw_fd(), (&raw const mark).cast());
        let length = size_of_val(&mark) as libc::socklen_t;
        // SAFETY: the kernel reads one integer, which outlives the call.
        unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length) };
    }
}
