//! Socket calls that the standard library lacks.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime};

use mio::net::TcpStream;

/// Listens with a backlog that takes a whole cluster dialing at once.
pub(super) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(address)?;
    // SAFETY: takes only integers. A second `listen` only changes the backlog.
    unsafe { libc::listen(listener.as_raw_fd(), 4096) };
    Ok(listener)
}

/// Tunes it as a node would, since a real link adds no congestion control of its own, and has
/// the kernel note when each packet arrived.
pub(super) fn prepare(stream: &TcpStream) {
    let on: libc::c_int = 1;
    // SAFETY: `on` outlives the call. If this fails, `receive` reports every age as zero.
    unsafe {
        let length = size_of_val(&on) as libc::socklen_t;
        libc::setsockopt(
            stream.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_TIMESTAMPNS,
            (&raw const on).cast(),
            length,
        );
    }
    onetrip_transport::tune(stream);
}

/// Reads, and tells how long the *newest* of the bytes had waited in the kernel.
///
/// That wait counts toward the link's delay, so a proxy that gets to a socket late still delivers
/// on time. Since it is the newest byte's, none is delivered early.
pub(super) fn receive(stream: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Duration)> {
    let mut part = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
    let mut control = [0u64; 8];
    // SAFETY: all zeroes is a valid `msghdr`, the buffers it points to outlive the call, and a
    // control message is read only after its type has been checked.
    let (length, stamp) = unsafe {
        let mut message: libc::msghdr = std::mem::zeroed();
        message.msg_iov = &mut part;
        message.msg_iovlen = 1;
        message.msg_control = control.as_mut_ptr().cast();
        message.msg_controllen = size_of_val(&control) as _;
        let length = libc::recvmsg(stream.as_raw_fd(), &mut message, 0);
        let length = usize::try_from(length).map_err(|_| io::Error::last_os_error())?;
        let stamp = libc::CMSG_FIRSTHDR(&message)
            .as_ref()
            .filter(|header| {
                (header.cmsg_level, header.cmsg_type) == (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS)
            })
            .map(|header| libc::CMSG_DATA(header).cast::<libc::timespec>().read_unaligned());
        (length, stamp)
    };
    let arrived = stamp.map(|stamp| {
        SystemTime::UNIX_EPOCH + Duration::new(stamp.tv_sec as u64, stamp.tv_nsec as u32)
    });
    Ok((length, arrived.and_then(|arrived| arrived.elapsed().ok()).unwrap_or_default()))
}
