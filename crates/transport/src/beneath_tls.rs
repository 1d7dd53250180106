//! The socket that the TLS library reads and writes, with fewer and cheaper system calls than it
//! would make by itself.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::TcpStream;

/// The library reads 4 KiB at a time, and a busy link gets many times that in a round.
const LINK_READ_BYTES: usize = 32 << 10;

pub struct BeneathTls(BufReader<TcpStream>);

impl BeneathTls {
    pub fn of_link(tcp: TcpStream) -> BeneathTls {
        BeneathTls(BufReader::with_capacity(LINK_READ_BYTES, tcp))
    }

    /// Every read passes so small a buffer by, so it hides nothing from `most_unread_bytes`.
    pub fn unbuffered(tcp: TcpStream) -> BeneathTls {
        BeneathTls(BufReader::with_capacity(1, tcp))
    }

    pub fn tcp(&self) -> &TcpStream {
        self.0.get_ref()
    }

    /// Waits until a read may bring something.
    pub fn poll_read_ready(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        if self.0.buffer().is_empty() {
            self.tcp().poll_read_ready(cx)
        } else {
            Poll::Ready(Ok(()))
        }
    }
}

impl AsyncRead for BeneathTls {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(cx, buffer)
    }
}

impl AsyncWrite for BeneathTls {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    /// There is usually one record, and `send` is cheaper than `writev`, which is made for files.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        records: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        match records {
            [only] => self.poll_write(cx, only),
            _ => Pin::new(&mut self.0).poll_write_vectored(cx, records),
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
