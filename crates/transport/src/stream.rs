//! A connection that carries whole, checksummed chunks both ways and loses none.

use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use onetrip_protocol::ids::NodeId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::time::timeout;

use crate::compression::{Compressor, Decompressor};
use crate::frame::{self, HEADER_BYTES, MAX_FRAME_BYTES};
use crate::hello::MAX_HELLO_BYTES;
use crate::quic::Carrier;
use crate::steering::Steering;
use crate::traffic::TrafficCounter;
use crate::{Error, Receipts, Socket};

/// A stream that makes no progress for this long has failed.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// Enough to keep a link busy from one wake-up of its sender to the next.
const LITTLE_UNSENT_BYTES: u32 = 256 << 10;

/// Flow control is TCP's: `send` waits while the receiver is not calling `recv`.
pub struct Stream<S = Socket> {
    pub(crate) socket: S,
    pub(crate) input: BytesMut,
    /// The largest frame that the other side may send.
    pub(crate) limit: usize,
    pub(crate) counter: TrafficCounter,
    /// Set between regions, for a link or a long transfer.
    pub(crate) compressor: Option<Compressor>,
    /// Whether a link should [warm](crate::warming) it.
    pub(crate) expects_bursts: bool,
    /// Set by [`Stream::begin_bulk`]. Each payload then begins with a zero, unless it is
    /// compressed.
    bulk: Option<Decompressor>,
    /// The node at the other end, if it has an id, and our receipts.
    pub(crate) peer: Option<(NodeId, Arc<Receipts>)>,
    /// The socket's, which a half of it would not tell.
    tcp: RawFd,
    /// Set with the peer.
    pub(crate) steering: Option<Box<Steering>>,
    /// Set between regions, for a link to take.
    pub(crate) carrier: Option<Box<Carrier>>,
}

impl Stream {
    pub(crate) fn new(socket: Socket, counter: TrafficCounter) -> Stream {
        let (input, limit) = (BytesMut::new(), MAX_HELLO_BYTES);
        Stream::over(socket.tcp().as_raw_fd(), socket, input, limit, counter)
    }

    pub(crate) fn set_peer(&mut self, node: NodeId, receipts: Arc<Receipts>) {
        self.peer = Some((node, receipts));
        self.steering = Some(Steering::new(self.counter.traffic.path_to(node)).into());
    }

    /// The kernel's recent round trip on this connection, which includes any queue on the way.
    pub fn round_trip(&self) -> Option<Duration> {
        let info = crate::socket::tcp_info(self.socket.tcp()).ok()?;
        Some(Duration::from_micros(info.tcpi_rtt.into()))
    }

    /// Has the kernel acknowledge what has arrived. A delayed acknowledgement would look like a
    /// queue in the sender's [`Stream::round_trip`].
    pub fn acknowledge_at_once(&self) {
        _ = socket2::SockRef::from(self.socket.tcp()).set_tcp_quickack(true);
    }

    /// Prepares it for a long transfer. Both ends must call this at the same point of the stream.
    /// Chunks between regions are then compressed, so it must not be used on a network thread.
    pub fn begin_bulk(&mut self) {
        self.bulk = Some(Decompressor::default());
        // The traffic then falls as soon as the sender slows down. Nothing else depends on this.
        _ = socket2::SockRef::from(self.socket.tcp()).set_tcp_notsent_lowat(LITTLE_UNSENT_BYTES);
    }

    /// Parts it, so that it can receive while it sends.
    pub fn split(self) -> (Stream<ReadHalf<Socket>>, Stream<WriteHalf<Socket>>) {
        let Stream { socket, input, limit, counter, tcp, steering, .. } = self;
        let (reading, writing) = tokio::io::split(socket);
        let reading = Stream::over(tcp, reading, input, limit, counter.clone());
        (
            reading,
            Stream { steering, ..Stream::over(tcp, writing, BytesMut::new(), limit, counter) },
        )
    }
}

impl<S> Stream<S> {
    fn over(
        tcp: RawFd,
        socket: S,
        input: BytesMut,
        limit: usize,
        counter: TrafficCounter,
    ) -> Stream<S> {
        let (compressor, expects_bursts, bulk, peer, steering, carrier) = Default::default();
        Stream {
            socket,
            input,
            limit,
            counter,
            compressor,
            expects_bursts,
            bulk,
            peer,
            tcp,
            steering,
            carrier,
        }
    }

    /// Reports its losses, and follows the verdict on its path.
    pub(crate) fn steer(&mut self, now: Instant) {
        // SAFETY: `self.socket` keeps it open.
        let tcp = unsafe { BorrowedFd::borrow_raw(self.tcp) };
        self.steering.iter_mut().for_each(|steering| steering.look(tcp, now));
    }
}

impl<S: AsyncWrite + Unpin> Stream<S> {
    /// Sends one chunk, which the other side receives whole. It may be empty.
    pub async fn send(&mut self, chunk: &[u8]) -> Result<(), Error> {
        self.send_counting(chunk).await.map(drop)
    }

    /// The same, and says how many bytes that took.
    pub async fn send_counting(&mut self, chunk: &[u8]) -> Result<usize, Error> {
        if chunk.len() > MAX_FRAME_BYTES {
            return Err(Error::FrameTooLarge { bytes: chunk.len(), limit: MAX_FRAME_BYTES });
        }
        let mut frame =
            [&[0; HEADER_BYTES + 1][usize::from(self.bulk.is_none())..], chunk].concat();
        frame::write_header(&mut frame);
        if let Some(compressor) = self.compressor.as_mut().filter(|_| self.bulk.is_some()) {
            compressor.compress(&mut frame);
        }
        for piece in frame.chunks(1 << 20) {
            self.steer(Instant::now());
            timeout(STALL_TIMEOUT, self.socket.write_all(piece)).await??;
        }
        timeout(STALL_TIMEOUT, self.socket.flush()).await??;
        self.counter.count_sent(frame.len());
        Ok(frame.len())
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
                let Some(bulk) = &mut self.bulk else { return Ok(chunk) };
                let chunk = bulk.expand(chunk)?;
                return Ok(chunk.slice(chunk.len().min(1)..));
            }
            self.input.reserve(self.input.len().max(1 << 10));
            if timeout(silence, self.socket.read_buf(&mut self.input)).await?? == 0 {
                return Err(Error::Closed);
            }
        }
    }
}
