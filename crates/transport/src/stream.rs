//! A connection that carries whole, checksummed chunks both ways and loses none.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use onetrip_protocol::ids::NodeId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::time::timeout;

use crate::frame::{self, HEADER_BYTES, MAX_FRAME_BYTES};
use crate::hello::MAX_HELLO_BYTES;
use crate::traffic::TrafficCounter;
use crate::{Error, Receipts, Socket};

/// A stream that makes no progress for this long has failed.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// Flow control is TCP's: `send` waits while the receiver is not calling `recv`.
pub struct Stream<S = Socket> {
    pub(crate) socket: S,
    pub(crate) input: BytesMut,
    /// The largest frame that the other side may send.
    pub(crate) limit: usize,
    pub(crate) counter: TrafficCounter,
    /// Whether a link may compress what it sends on it.
    pub(crate) compresses: bool,
    /// The node at the other end, if it has an id, and our receipts.
    pub(crate) peer: Option<(NodeId, Arc<Receipts>)>,
}

impl Stream {
    pub(crate) fn new(socket: Socket, counter: TrafficCounter) -> Stream {
        let (input, limit) = (BytesMut::new(), MAX_HELLO_BYTES);
        Stream { socket, input, limit, counter, compresses: false, peer: None }
    }

    /// Parts it, so that it can receive while it sends.
    pub fn split(self) -> (Stream<ReadHalf<Socket>>, Stream<WriteHalf<Socket>>) {
        let Stream { socket, input, limit, counter, .. } = self;
        let (reading, writing) = tokio::io::split(socket);
        (
            Stream {
                socket: reading,
                input,
                limit,
                counter: counter.clone(),
                compresses: false,
                peer: None,
            },
            Stream {
                socket: writing,
                input: BytesMut::new(),
                limit,
                counter,
                compresses: false,
                peer: None,
            },
        )
    }
}

impl<S: AsyncWrite + Unpin> Stream<S> {
    /// Sends one chunk, which the other side receives whole. It may be empty.
    pub async fn send(&mut self, chunk: &[u8]) -> Result<(), Error> {
        if chunk.len() > MAX_FRAME_BYTES {
            return Err(Error::FrameTooLarge { bytes: chunk.len(), limit: MAX_FRAME_BYTES });
        }
        let mut frame = [&[0; HEADER_BYTES], chunk].concat();
        frame::write_header(&mut frame);
        for piece in frame.chunks(1 << 20) {
            timeout(STALL_TIMEOUT, self.socket.write_all(piece)).await??;
        }
        timeout(STALL_TIMEOUT, self.socket.flush()).await??;
        self.counter.count_sent(frame.len());
        Ok(())
    }
}

impl<S: AsyncRead + Unpin> Stream<S> {
    /// The next chunk. A closed connection is an error, so mark the end of a transfer in its
    /// chunks.
    pub async fn recv(&mut self) -> Result<Bytes, Error> {
        self.recv_within(STALL_TIMEOUT).await
    }

    /// The same, but it fails once no byte has come for `silence`.
    pub async fn recv_within(&mut self, silence: Duration) -> Result<Bytes, Error> {
        loop {
            if let Some(chunk) = frame::take_payload(&mut self.input, self.limit)? {
                return Ok(chunk);
            }
            self.input.reserve(self.input.len().max(1 << 10));
            if timeout(silence, self.socket.read_buf(&mut self.input)).await?? == 0 {
                return Err(Error::Closed);
            }
        }
    }
}
