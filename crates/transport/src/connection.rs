//! Moves frames between a [`Link`] and a socket, and notices when the other side has gone.
//!
//! An idle connection sends nothing, so that thousands of them cost nothing. In place of pings, a
//! side that receives messages answers within [`KEEPALIVE_INTERVAL`], with an empty frame if it has
//! nothing else to send. A side that has sent messages and then hears nothing for several intervals
//! closes the connection. TCP alone would go on retrying for minutes, at ever longer intervals, and
//! so be slow to resume after a partition.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::LazyLock;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use onetrip_protocol::message::Lane;
use onetrip_protocol::node::{Receipt, Timestamp};
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::time::{Instant, Sleep};

use crate::compression::{Compressor, Decompressor};
use crate::frame;
use crate::link::{Frames, Writer};
use crate::receipts;
use crate::turns::Flow;
use crate::warming::Warming;
use crate::{Error, Frame, Stream};

const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);
const MIN_READ_BYTES: usize = 2 << 10;
const MAX_READ_BYTES: usize = 256 << 10;
/// A connection is congested once the kernel has held unsent bytes at this many looks in a row.
/// That takes 50 ms or more, which is about what a write loses by taking the ordered path.
const CONGESTED_AFTER_LOOKS: u32 = 5;
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// Runs until the link is closed, which is `Ok`, or the connection fails.
pub(crate) async fn run(
    stream: Stream,
    lane: Lane,
    writer: &Writer,
    mut receive: impl FnMut(Frame) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut connection = Connection {
        compressor: stream.compresses.then(Compressor::default),
        decompressor: Decompressor::default(),
        stream,
        output: Frames::default(),
        written: 0,
        shown: None,
        stamped: None,
        looked_at: std::time::Instant::now(),
        looks_with_unsent: 0,
        read_bytes: MIN_READ_BYTES,
        owes_answer: false,
        unanswered_intervals: None,
        // Bulk lanes can be held up for seconds by a busy disk or network, and are costly to
        // restart.
        timeout_intervals: if matches!(lane, Lane::Client | Lane::Control) { 6 } else { 20 },
        is_timer_set: false,
        warming: (lane != Lane::Control && writer.link.carries_messages()).then(Warming::new),
    };
    let mut timer = pin!(tokio::time::sleep(KEEPALIVE_INTERVAL));
    poll_fn(|cx| {
        connection.read(cx, &mut receive)?;
        connection.watch_for_congestion(writer);
        if !connection.write(cx, writer)? {
            return Poll::Ready(Ok(()));
        }
        connection.warm(cx)?;
        connection.keep_alive(cx, timer.as_mut())?;
        // A full socket may leave this task asleep for long, and it must not keep its turn then.
        if !connection.output.bytes.is_empty() && connection.looks_with_unsent == 0 {
            connection.note_look(writer, true);
        }
        Poll::Pending
    })
    .await
}

/// Joins two ends inside one process. The queue between them still gathers batches, and spares each
/// end from running under the other's locks.
pub(crate) async fn run_local(writer: Writer, receive: impl Fn(Frame)) {
    writer.link.mark_connected();
    let mut frames = Frames::default();
    poll_fn(|cx| {
        if !writer.take(cx, &mut frames) {
            return Poll::Ready(());
        }
        for payload in frames.payloads() {
            receive(
                Frame::parse(Bytes::copy_from_slice(payload)).expect("a link holds whole items"),
            );
        }
        frames.clear();
        Poll::Pending
    })
    .await
}

/// On a grid, or an idle node of a large cluster would wake once for each of its links.
fn next_keepalive() -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let origin = *ORIGIN;
    let due = Instant::now() + KEEPALIVE_INTERVAL;
    due - Duration::from_micros(
        ((due - origin).as_micros() % (KEEPALIVE_INTERVAL / 4).as_micros()) as u64,
    )
}

struct Connection {
    stream: Stream,
    compressor: Option<Compressor>,
    decompressor: Decompressor,
    output: Frames,
    written: usize,
    /// The last receipt that this connection has carried.
    shown: Option<Receipt>,
    /// The last timestamp.
    stamped: Option<Timestamp>,
    /// When the kernel was last asked for unsent bytes, and how many times in a row it has had
    /// some.
    looked_at: std::time::Instant,
    looks_with_unsent: u32,
    /// How much the next read asks for. Follows the traffic, so that quiet connections stay small.
    read_bytes: usize,
    owes_answer: bool,
    /// Keepalive intervals since we sent messages and heard nothing. We count intervals and not
    /// time, so that a pause of our own process is not held against the other side.
    unanswered_intervals: Option<u32>,
    timeout_intervals: u32,
    is_timer_set: bool,
    warming: Option<Warming>,
}

impl Connection {
    /// Takes what has arrived.
    fn read(
        &mut self,
        cx: &mut Context,
        receive: &mut impl FnMut(Frame) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let Stream { socket, input, limit, peer, .. } = &mut self.stream;
        loop {
            let mut had_large_frame = false;
            while let Some(payload) = frame::take_payload(frame::skip_empty(input), *limit)? {
                had_large_frame |= payload.len() > MAX_READ_BYTES;
                let payload = self.decompressor.expand(payload)?;
                if let Some(receipt) = receipts::parse(&payload)? {
                    peer.iter().for_each(|(node, receipts)| receipts.check(*node, receipt));
                } else if let Some(stamp) = receipts::parse_timestamp(&payload)? {
                    if let Some((node, receipts)) = peer {
                        receipts.timekeeper().inspect(|it| it.hear(*node, stamp));
                    }
                } else {
                    self.owes_answer = true;
                    receive(Frame::parse(payload)?)?;
                }
            }
            // What is left of a large frame's buffer would keep all of it alive.
            if had_large_frame {
                *input = BytesMut::from(&input[..]);
            }
            self.owes_answer |= !input.is_empty();
            if input.capacity() - input.len() < self.read_bytes / 4 {
                input.reserve(self.read_bytes);
            }
            let Poll::Ready(read) = pin!(socket.read_buf(input)).poll(cx)? else { return Ok(()) };
            if read == 0 {
                return Err(Error::Closed);
            }
            self.unanswered_intervals = None;
            self.read_bytes = (read * 8).clamp(self.read_bytes, MAX_READ_BYTES);
        }
    }

    fn watch_for_congestion(&mut self, writer: &Writer) {
        let now = std::time::Instant::now();
        if now - self.looked_at >= LOOK_EVERY {
            self.stream.steer(now);
            self.note_look(writer, self.stream.socket.unsent_bytes() > 0);
        }
    }

    fn note_look(&mut self, writer: &Writer, has_unsent: bool) {
        self.looks_with_unsent =
            if has_unsent { self.looks_with_unsent.saturating_add(1) } else { 0 };
        self.looked_at = std::time::Instant::now();
        writer.set_flow(match self.looks_with_unsent {
            0 => Flow::Clear,
            1..CONGESTED_AFTER_LOOKS => Flow::Backlogged,
            _ => Flow::Congested,
        });
    }

    /// False once the link is closed.
    fn write(&mut self, cx: &mut Context, writer: &Writer) -> Result<bool, Error> {
        if !self.write_output(cx)? {
            return Ok(!writer.link.is_closed());
        }
        if !writer.take(cx, &mut self.output) {
            return Ok(false);
        }
        self.output.write_headers();
        if let Some(compressor) = &mut self.compressor {
            // If TCP is behind too, it is the network that is short.
            compressor.is_short_of_cores =
                writer.thread.is_short_of_cores() && self.looks_with_unsent < CONGESTED_AFTER_LOOKS;
            compressor.compress(&mut self.output.bytes);
        }
        self.put_timestamp_first();
        self.put_receipt_first();
        if !self.output.bytes.is_empty() {
            self.unanswered_intervals.get_or_insert(0);
        }
        self.write_output(cx)?;
        Ok(true)
    }

    fn warm(&mut self, cx: &mut Context) -> Result<(), Error> {
        if let Some(warming) = self.warming.as_mut().filter(|_| self.output.bytes.is_empty()) {
            match warming.poll(cx, self.stream.socket.tcp()) {
                Some(padding_bytes) => self.output.bytes.resize(padding_bytes, 0),
                None => {
                    self.warming = None;
                    self.output.bytes.shrink_to_fit();
                }
            }
            self.write_output(cx)?;
        }
        Ok(())
    }

    fn put_timestamp_first(&mut self) {
        if !self.output.bytes.is_empty()
            && let Some((_, receipts)) = &self.stream.peer
            && let Some(stamp) = receipts.timekeeper().map(|it| it.show())
            && self.stamped.replace(stamp) != Some(stamp)
        {
            self.output.bytes.splice(..0, receipts::frame_of_timestamp(stamp));
        }
    }

    /// A receipt changes with each heartbeat, so this moves the output some ten times a second.
    fn put_receipt_first(&mut self) {
        if !self.output.bytes.is_empty()
            && let Some((node, receipts)) = &self.stream.peer
            && let Some(receipt) = receipts.for_peer(*node)
            && self.shown.replace(receipt) != Some(receipt)
        {
            self.output.bytes.splice(..0, receipts::frame_of(receipt));
        }
    }

    /// True if nothing is left to write.
    fn write_output(&mut self, cx: &mut Context) -> Result<bool, Error> {
        if self.output.bytes.is_empty() {
            return Ok(true);
        }
        let mut socket = Pin::new(&mut self.stream.socket);
        while self.written < self.output.bytes.len() {
            match socket.as_mut().poll_write(cx, &self.output.bytes[self.written..])? {
                Poll::Pending => return Ok(false),
                Poll::Ready(0) => return Err(Error::Closed),
                Poll::Ready(written) => {
                    self.written += written;
                    self.owes_answer = false;
                    self.stream.counter.count_sent(written);
                }
            }
        }
        if socket.poll_flush(cx)?.is_pending() {
            return Ok(false);
        }
        self.output.clear();
        self.written = 0;
        Ok(true)
    }

    fn keep_alive(&mut self, cx: &mut Context, mut timer: Pin<&mut Sleep>) -> Result<(), Error> {
        loop {
            if !self.is_timer_set {
                if !self.owes_answer && self.unanswered_intervals.is_none() {
                    return Ok(());
                }
                timer.as_mut().reset(next_keepalive());
                self.is_timer_set = true;
            }
            if timer.as_mut().poll(cx).is_pending() {
                return Ok(());
            }
            self.is_timer_set = false;
            if let Some(intervals) = &mut self.unanswered_intervals {
                *intervals += 1;
                if *intervals > self.timeout_intervals {
                    return Err(Error::TimedOut);
                }
            }
            if self.owes_answer && self.output.bytes.is_empty() {
                self.output.begin_frame();
                self.output.write_headers();
                self.write_output(cx)?;
            }
        }
    }
}
