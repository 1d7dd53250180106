//! TCP sockets, with or without TLS, and their settings.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use onetrip_dial::tune;
use onetrip_pacing::{Uptime, time_awake};
use onetrip_protocol::prefetch::prefetch_value;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsStream;

use crate::beneath_tls::BeneathTls;
use crate::quic::BUFFER_BYTES;

/// About a gigabit a second over the longest round trip that we plan for.
const WANTED_BUFFER_BYTES: u64 = 32 << 20;
/// TLS reads no further while it has something to give, and one read fills at most its buffer of
/// 64 KiB.
const TLS_HELD_BYTES: usize = 64 << 10;
/// The most that one record of TLS carries.
const TLS_RECORD_BYTES: usize = 16 << 10;
/// Larger ones pass only within a machine.
pub(crate) const LARGEST_PACKET_BYTES: u32 = 9_000;

/// A connected socket.
pub enum Socket {
    /// Without TLS.
    Plain(TcpStream),
    /// With TLS, after the handshake.
    Tls(Box<TlsStream<BeneathTls>>),
}

impl Socket {
    /// Starts to fetch the memory that a read or a write uses.
    pub fn prefetch(&self) {
        if let Socket::Tls(tls) = self {
            prefetch_value(&**tls);
        }
    }

    /// Whether the kernel knows that the peer has closed or reset the connection.
    pub fn has_hung_up(&self) -> bool {
        const ESTABLISHED: u8 = 1;
        !tcp_info(self.tcp()).is_ok_and(|info| info.tcpi_state == ESTABLISHED)
    }

    /// How much has arrived and waits in the kernel. Under TLS, that is a little more than a read
    /// would give.
    pub fn unread_bytes(&self) -> usize {
        self.ask_kernel(libc::FIONREAD)
    }

    /// Has the kernel take in about this much, and up to twice that, ahead of the reads. It would
    /// otherwise grow the buffer to many megabytes. With `None`, it takes as much as may
    /// be asked for.
    pub fn limit_unread_bytes(&self, bytes: Option<usize>) {
        let bytes = bytes.unwrap_or(i32::MAX as usize);
        _ = socket2::SockRef::from(self.tcp()).set_recv_buffer_size(bytes);
    }

    /// No less than reads would give of what has arrived, even if TLS has taken it from the kernel.
    /// It is exact while the kernel holds nothing.
    pub fn most_unread_bytes(&mut self) -> usize {
        let in_kernel = self.unread_bytes();
        let Socket::Tls(tls) = self else { return in_kernel };
        let state = match &mut **tls {
            TlsStream::Client(tls) => tls.get_mut().1.process_new_packets(),
            TlsStream::Server(tls) => tls.get_mut().1.process_new_packets(),
        };
        let decrypted = state.map_or(TLS_HELD_BYTES, |state| state.plaintext_bytes_to_read());
        // The kernel may hold the end of a record that TLS has begun to take.
        decrypted + if in_kernel > 0 { in_kernel + TLS_RECORD_BYTES } else { 0 }
    }

    /// How much has been written, and waits in the kernel for TCP's windows to let it go.
    pub(crate) fn unsent_bytes(&self) -> usize {
        self.ask_kernel(libc::SIOCOUTQNSD)
    }

    /// Whether the kernel's last resend after a timeout is unanswered. A peer that is only busy or
    /// paused has its own kernel acknowledge what it is sent.
    pub(crate) fn is_cut(&self) -> bool {
        tcp_info(self.tcp()).is_ok_and(|it| it.tcpi_retransmits > 0)
    }

    /// How much one packet carries, unless that is more than on any real network.
    pub(crate) fn packet_bytes(&self) -> Option<usize> {
        let bytes = tcp_info(self.tcp()).ok()?.tcpi_snd_mss;
        (bytes <= LARGEST_PACKET_BYTES).then_some(bytes as usize)
    }

    pub(crate) fn tcp(&self) -> &TcpStream {
        match self {
            Socket::Plain(tcp) => tcp,
            Socket::Tls(tls) => tls.get_ref().0.tcp(),
        }
    }

    fn ask_kernel(&self, count: libc::Ioctl) -> usize {
        let tcp = self.tcp();
        let mut bytes: libc::c_int = 0;
        // SAFETY: each count is written as one integer, which outlives the call. If it fails, that
        // stays zero.
        unsafe { libc::ioctl(tcp.as_raw_fd(), count, &mut bytes) };
        bytes as usize
    }
}

/// A time before the kernel completed this connection. Nothing may have been written to it yet.
pub fn connected_after(tcp: &std::net::TcpStream) -> io::Result<Uptime> {
    const LONGEST_TICK: Duration = Duration::from_millis(10);
    // In this order, a pause between the two makes the result earlier.
    let awake = time_awake();
    // Until data is sent, the kernel counts this from the handshake, in ticks and without sleep.
    let age = Duration::from_millis(tcp_info(tcp)?.tcpi_last_data_sent.into()) + LONGEST_TICK;
    Ok(Uptime::earliest_at(awake.saturating_sub(age)))
}

/// How long the peer has waited between its last data and its hang-up. The kernel has timed both,
/// in ticks, so it does not matter when we have looked.
pub fn wait_before_hang_up(tcp: &impl AsRawFd) -> io::Result<Duration> {
    let info = tcp_info(tcp)?;
    // A FIN counts as an acknowledgement, and not as data.
    Ok(Duration::from_millis(
        info.tcpi_last_data_recv.saturating_sub(info.tcpi_last_ack_recv).into(),
    ))
}

pub(crate) fn tcp_info(tcp: &impl AsRawFd) -> io::Result<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure is all integers, and the kernel writes at most `length` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (socket, place) = (tcp.as_raw_fd(), (&raw mut info).cast());
        if libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length) != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(info)
    }
}

macro_rules! on_either {
    ($socket:expr, $inner:ident => $call:expr) => {
        match $socket.get_mut() {
            Socket::Plain($inner) => $call,
            Socket::Tls($inner) => $call,
        }
    };
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        // The library would prepare a buffer before it found that nothing has come.
        if let Socket::Tls(tls) = &*self
            && let (beneath, state) = tls.get_ref()
            && state.wants_read()
        {
            ready!(beneath.poll_read_ready(cx))?;
        }
        on_either!(self, inner => Pin::new(inner).poll_read(cx, buffer))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        crate::generation::check();
        on_either!(self, inner => Pin::new(inner).poll_write(cx, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        on_either!(self, inner => Pin::new(inner).poll_flush(cx))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        on_either!(self, inner => Pin::new(inner).poll_shutdown(cx))
    }
}

/// Makes a listener fit for [`accept_next`], with room for a crowd that connects at once.
pub fn prepare_listener(listener: &std::net::TcpListener) -> io::Result<()> {
    SockRef::from(listener).listen(4096)?;
    listener.set_nonblocking(true)
}

/// The next connection, tuned, and free to move to another thread's runtime. Failures such as
/// running out of file descriptors are logged and waited out.
pub async fn accept_next(listener: &TcpListener) -> (std::net::TcpStream, SocketAddr) {
    loop {
        let accepted = listener.accept().await.and_then(|(tcp, address)| {
            tune(&tcp);
            Ok((tcp.into_std()?, address))
        });
        match accepted {
            Ok(connection) => return connection,
            Err(error) => {
                tracing::warn!(%error, "could not accept a connection");
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        }
    }
}

/// Settings of this host that will hurt latency across an ocean, each with its cure.
pub fn host_warnings() -> Vec<String> {
    warnings(|name| std::fs::read_to_string(format!("/proc/sys/{}", name.replace('.', "/"))).ok())
}

fn warnings(read: impl Fn(&str) -> Option<String>) -> Vec<String> {
    let last_number = |name| read(name)?.split_whitespace().last()?.parse::<u64>().ok();
    let mut warnings = Vec::new();
    if last_number("net.ipv4.tcp_slow_start_after_idle") == Some(1) {
        warnings.push(
            "after a quiet moment, a burst will take several round trips; \
             run: sysctl -w net.ipv4.tcp_slow_start_after_idle=0"
                .to_owned(),
        );
    }
    for name in ["net.ipv4.tcp_rmem", "net.ipv4.tcp_wmem"] {
        if let Some(bytes) = last_number(name).filter(|&bytes| bytes < WANTED_BUFFER_BYTES) {
            warnings.push(format!(
                "TCP buffers stop growing at {bytes} bytes, which limits the rate between regions; \
                 run: sysctl -w {name}='4096 1048576 {WANTED_BUFFER_BYTES}'"
            ));
        }
    }
    for name in ["net.core.rmem_max", "net.core.wmem_max"] {
        if let Some(bytes) = last_number(name).filter(|&bytes| bytes < BUFFER_BYTES as u64) {
            warnings.push(format!(
                "UDP buffers hold {bytes} bytes, which is too little for a busy link that loses \
                 packets; run: sysctl -w {name}={BUFFER_BYTES}"
            ));
        }
    }
    if read("net.ipv4.tcp_allowed_congestion_control")
        .is_some_and(|allowed| !allowed.contains("cubic") || !allowed.contains("bbr"))
    {
        warnings.push(
            "a node chooses cubic for a link that loses no packets and bbr for one that does, but \
             only root may here; run: modprobe tcp_bbr && \
             sysctl -w net.ipv4.tcp_allowed_congestion_control='reno cubic bbr'"
                .to_owned(),
        );
    }
    warnings
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_harmful_settings_are_reported() {
        let found = warnings(|name| match name {
            "net.ipv4.tcp_slow_start_after_idle" => Some("0\n".into()),
            "net.ipv4.tcp_rmem" => Some("4096\t131072\t33554432\n".into()),
            "net.ipv4.tcp_wmem" => Some("4096\t16384\t4194304\n".into()),
            _ => None,
        });
        assert!(matches!(&found[..], [only] if only.contains("tcp_wmem")), "{found:?}");
    }
}
