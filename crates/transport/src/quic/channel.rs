//! A stream of bytes each way over QUIC, in which [parity](super::parity) repairs lost packets.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use quinn::congestion::Controller;
use quinn::{Connection, ConnectionError, RecvStream, SendStream};
use tokio::time::{Instant, Sleep};

use super::backlog::{Backlog, Pace};
use super::parity::{Encoder, GROUP_BYTES, Repairer};
use super::window::Window;
use crate::path::{Packets, Path};
use crate::{BoxFuture, Error};

/// A lost packet holds its stream up for this long at most. A shorter time would take more parity
/// on a quiet link.
const PARITY_WITHIN: Duration = Duration::from_millis(12);
/// One read takes no more, so that frames are handed on in between.
const PIECES_AT_ONCE: usize = 256;

pub struct Channel {
    connection: Connection,
    send: SendStream,
    encoder: Encoder,
    /// It counts only while the encoder holds something.
    parity_due: Pin<Box<Sleep>>,
    receive: RecvStream,
    next_parity: BoxFuture<Result<Bytes, ConnectionError>>,
    repairer: Repairer,
    reported: Packets,
    backlogged_since: Option<std::time::Instant>,
    unacknowledged: Backlog,
}

fn next_datagram(connection: &Connection) -> BoxFuture<Result<Bytes, ConnectionError>> {
    let connection = connection.clone();
    Box::pin(async move { connection.read_datagram().await })
}

impl Channel {
    /// Both directions have carried `offset` bytes.
    pub fn new(connection: Connection, send: SendStream, from: RecvStream, offset: u64) -> Channel {
        Channel {
            send,
            encoder: Encoder::new(offset),
            parity_due: Box::pin(tokio::time::sleep(Duration::ZERO)),
            receive: from,
            next_parity: next_datagram(&connection),
            repairer: Repairer::new(offset),
            reported: Packets::default(),
            backlogged_since: None,
            unacknowledged: Backlog::default(),
            connection,
        }
    }

    /// Appends what has arrived in order, and says how much that was.
    pub fn poll_read(&mut self, cx: &mut Context, to: &mut BytesMut) -> Poll<Result<usize, Error>> {
        loop {
            // Parity goes first, so that the bytes which were sent before it are seen too.
            while let Poll::Ready(datagram) = self.next_parity.as_mut().poll(cx) {
                self.next_parity = next_datagram(&self.connection);
                self.repairer.take_parity(datagram.map_err(io::Error::from)?)?;
            }
            let is_drained = self.take_pieces(cx)?.is_pending();
            if is_drained {
                self.repairer.repair();
            }
            match self.repairer.read(to) {
                0 if is_drained => return Poll::Pending,
                0 => {}
                bytes => return Poll::Ready(Ok(bytes)),
            }
        }
    }

    fn take_pieces(&mut self, cx: &mut Context) -> Poll<Result<(), Error>> {
        for _ in 0..PIECES_AT_ONCE {
            let piece = ready!(pin!(self.receive.read_chunk(usize::MAX, false)).poll(cx));
            let piece = piece.map_err(io::Error::from)?.ok_or(Error::Closed)?;
            self.repairer.take_piece(piece.offset, &piece.bytes)?;
        }
        Poll::Ready(Ok(()))
    }

    pub fn poll_write(&mut self, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        crate::generation::check();
        let written = ready!(Pin::new(&mut self.send).poll_write(cx, bytes))?;
        if self.encoder.unprotected_bytes() == 0 {
            self.parity_due.as_mut().reset(Instant::now() + PARITY_WITHIN);
            if self.parity_due.as_mut().poll(cx).is_ready() {
                cx.waker().wake_by_ref();
            }
        }
        self.encoder.push(&bytes[..written]);
        self.unacknowledged.note_written(std::time::Instant::now(), written);
        Poll::Ready(Ok(written))
    }

    /// Sends the parity that is due, and says how many bytes that was. Call it before a task's
    /// writes and not after them: parity that shared a packet with its group would be lost with it.
    pub fn send_parity(&mut self, cx: &mut Context) -> usize {
        let (waiting_bytes, mut sent_bytes) = (self.encoder.unprotected_bytes(), 0);
        let is_due = waiting_bytes >= GROUP_BYTES / 8 * 7
            || waiting_bytes > 0 && self.parity_due.as_mut().poll(cx).is_ready();
        if is_due && self.is_backlogged() {
            self.encoder.skip();
        } else if is_due {
            self.encoder.flush(|datagram| {
                sent_bytes += datagram.len();
                // If the connection has failed, the stream says so.
                _ = self.connection.send_datagram(datagram);
            });
        }
        sent_bytes
    }

    pub fn is_backlogged(&self) -> bool {
        self.window().is_limiting()
    }

    /// For how long it had been backlogged when its window last had to shrink. A backlog that
    /// drains without more losses, as after an outage, counts for nothing.
    pub fn review_backlog(&mut self, now: std::time::Instant) -> Duration {
        let window = self.window();
        self.backlogged_since = window.is_limiting().then(|| self.backlogged_since.unwrap_or(now));
        self.backlogged_since.map_or(Duration::ZERO, |since| window.shrunk_at - since)
    }

    /// See [`Backlog::expected_wait`].
    pub fn expected_wait(&mut self, now: std::time::Instant) -> Duration {
        let window = self.window();
        self.unacknowledged.note_acked(window.all_acked_bytes);
        let pace = Pace {
            window_bytes: window.window(),
            shrunk_at: window.shrunk_at,
            round_trip: self.connection.rtt(),
        };
        self.unacknowledged.expected_wait(now, pace)
    }

    fn window(&self) -> Box<Window> {
        let window = self.connection.congestion_state().into_any().downcast();
        window.expect("every connection has one")
    }

    pub fn has_ended(&self) -> bool {
        self.connection.close_reason().is_some()
    }

    /// Tells `path` of its packets since the last call, and suits the parity to the losses there.
    pub fn report_to(&mut self, path: &Path, now: std::time::Instant) {
        let stats = self.connection.stats().path;
        let totals = Packets { sent: stats.sent_packets, lost: stats.lost_packets };
        let old = std::mem::replace(&mut self.reported, totals);
        path.report(now, Packets { sent: totals.sent - old.sent, lost: totals.lost - old.lost });
        self.encoder.expect_loss(path.losses(now).recent_share);
    }
}
