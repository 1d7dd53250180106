//! Moves frames between a [`Link`] and a socket, and notices when the other side has gone.
//!
//! An idle connection sends nothing, so that thousands of them cost nothing. In place of pings, a
//! side that receives messages answers within [`KEEPALIVE_INTERVAL`], with an empty frame if it has
//! nothing else to send. A side that has sent messages and then hears nothing for several intervals
//! closes the connection. TCP alone would go on retrying for minutes, at ever longer intervals, and
//! so be slow to resume after a partition.
//!
//! Nodes judge each other by the control lane, so a link that half works must stop that lane too,
//! and a cut of it must mend the others. It therefore sends a packet of the full size every
//! [`FULL_PACKET_EVERY`]. And when the network has cut it, the peer's other lanes are dialed again.

use std::future::poll_fn;
use std::iter::repeat_n;
use std::pin::{Pin, pin};
use std::sync::LazyLock;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use onetrip_protocol::memory::{Held, Part};
use onetrip_protocol::message::Lane;
use onetrip_protocol::node::{Receipt, Timestamp};
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::time::{Instant, Sleep};

use crate::compression::{Compressor, Decompressor};
use crate::frame::{self, HEADER_BYTES};
use crate::link::{Frames, Writer};
use crate::quic::{Carrier, Signal};
use crate::receipts;
use crate::turns::Flow;
use crate::warming::Warming;
use crate::{Error, Frame, Socket, Stream};

const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);
const TIMEOUT_INTERVALS: u32 = 6;
/// Bulk lanes can be held up for seconds by a busy disk or network, and are costly to restart. They
/// get this long unless the kernel [hears nothing either](Socket::is_cut).
const BULK_TIMEOUT_INTERVALS: u32 = 20;
const FULL_PACKET_EVERY: Duration = Duration::from_secs(1);
/// On any lane. UDP may stop while TCP still passes, so giving up early can end the wait.
const QUIC_TIMEOUT_INTERVALS: u32 = 4;
const MIN_READ_BYTES: usize = 2 << 10;
const MAX_READ_BYTES: usize = 256 << 10;
/// About what a connection's task takes, and TLS with its buffers.
const TASK_BYTES: usize = 8 << 10;
const TLS_BYTES: usize = 56 << 10;
/// A connection is congested once the kernel has held unsent bytes at this many looks in a row.
/// That takes 50 ms or more, which is about what a write loses by taking the ordered path.
const CONGESTED_AFTER_LOOKS: u32 = 5;
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// Runs until the link is closed, which is `Ok`, or the connection fails.
pub(crate) async fn run(
    mut stream: Stream,
    lane: Lane,
    writer: &Writer,
    mut receive: impl FnMut(Frame) -> Result<(), Error>,
) -> Result<(), Error> {
    let warming =
        stream.expects_bursts.then(|| Warming::begin(stream.socket.tcp(), lane)).flatten();
    // Only nodes that share a shard send each other much between regions, where bytes are dear.
    let is_worth_it = stream.expects_bursts || stream.carrier.is_none();
    let full_packet_due = (lane == Lane::Control && is_worth_it).then(Instant::now);
    let mut cut = stream.steering.as_ref().map(|it| Box::pin(it.path.next_cut()));
    cut.take_if(|_| !matches!(lane, Lane::Log | Lane::Recovery));
    let fixed_bytes =
        TASK_BYTES + if matches!(stream.socket, Socket::Tls(_)) { TLS_BYTES } else { 0 };
    let mut held = Held::new(Part::Links, fixed_bytes);
    let mut connection = Connection {
        compressor: stream.compressor.take(),
        decompressor: Decompressor::default(),
        carrier: stream.carrier.take(),
        stream,
        output: Frames::default(),
        written: 0,
        shown: None,
        stamped: None,
        looked_at: std::time::Instant::now(),
        looks_with_unsent: 0,
        may_have_unsent: true,
        read_bytes: MIN_READ_BYTES,
        largest_read: 0,
        largest_write: 0,
        owes_answer: false,
        unanswered_intervals: None,
        lane,
        full_packet_due,
        is_timer_set: false,
        warming,
    };
    let mut timer = pin!(tokio::time::sleep(KEEPALIVE_INTERVAL));
    poll_fn(|cx| {
        if cut.as_mut().is_some_and(|cut| cut.as_mut().poll(cx).is_ready()) {
            return Poll::Ready(Err(Error::TimedOut));
        }
        connection.read(cx, &mut receive)?;
        connection.watch_for_congestion(writer)?;
        if !connection.write(cx, writer)? {
            return Poll::Ready(Ok(()));
        }
        connection.warm(cx)?;
        connection.keep_alive(cx, timer.as_mut())?;
        held.set(fixed_bytes + connection.read_bytes.max(connection.stream.input.capacity()));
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
    /// Between regions, it may take the frames off the stream.
    carrier: Option<Box<Carrier>>,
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
    /// False from when it has had none until the next write.
    may_have_unsent: bool,
    /// How much the next read asks for. Follows the traffic, so that quiet connections stay small.
    read_bytes: usize,
    /// The sizes of those in this keepalive interval.
    largest_read: usize,
    largest_write: usize,
    owes_answer: bool,
    /// Keepalive intervals since we sent messages and heard nothing. We count intervals and not
    /// time, so that a pause of our own process is not held against the other side.
    unanswered_intervals: Option<u32>,
    lane: Lane,
    /// `None` if it sends none.
    full_packet_due: Option<Instant>,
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
        let mut has_read = false;
        loop {
            let mut had_large_frame = false;
            let limit = self.stream.limit;
            while let Some(payload) = frame::take_payload(frame::skip_empty(self.input()), limit)? {
                had_large_frame |= payload.len() > MAX_READ_BYTES;
                self.take_payload(payload, receive)?;
            }
            let input = self.input();
            // What is left of a large frame's buffer would keep all of it alive.
            if had_large_frame {
                *input = BytesMut::from(&input[..]);
            }
            // Part of a frame earns an answer only as it grows, or a stuck one would look alive.
            self.owes_answer |= has_read && !input.is_empty();
            let Poll::Ready(read) = self.poll_read(cx)? else { return Ok(()) };
            has_read = true;
            self.unanswered_intervals = None;
            self.read_bytes = (read * 8).clamp(self.read_bytes, MAX_READ_BYTES);
            self.largest_read = self.largest_read.max(read);
        }
    }

    /// Call once in each keepalive interval. A node of a large cluster has a thousand connections,
    /// and most of them have a burst only now and then.
    fn fit_buffers(&mut self) {
        let [for_reads, for_writes] = [&mut self.largest_read, &mut self.largest_write]
            .map(|bytes| (8 * std::mem::take(bytes)).max(MIN_READ_BYTES));
        if 4 * for_reads <= self.read_bytes && self.input().is_empty() {
            (self.read_bytes, *self.input()) = (for_reads, BytesMut::new());
        }
        self.output.keep_at_most(4 * for_writes);
    }

    /// Where the next frame arrives.
    fn input(&mut self) -> &mut BytesMut {
        match &mut self.carrier {
            Some(carrier) if carrier.is_receiving() => &mut carrier.input,
            _ => &mut self.stream.input,
        }
    }

    fn poll_read(&mut self, cx: &mut Context) -> Poll<Result<usize, Error>> {
        let wanted_bytes = self.read_bytes;
        let input = self.input();
        if input.capacity() - input.len() < wanted_bytes / 4 {
            input.reserve(wanted_bytes);
        }
        let Stream { socket, input, .. } = &mut self.stream;
        let mut read_tcp = |input: &mut BytesMut, cx: &mut Context| {
            let read = ready!(pin!(socket.read_buf(input)).poll(cx))?;
            Poll::Ready(if read == 0 { Err(Error::Closed) } else { Ok(read) })
        };
        let Some(carrier) = self.carrier.as_mut().filter(|it| it.is_receiving()) else {
            return read_tcp(input, cx);
        };
        let read = carrier.poll_read(cx);
        // Only TCP tells that the peer's process has ended. What else it brings waits for its turn.
        if read.is_pending() && input.is_empty() {
            _ = read_tcp(input, cx)?;
        }
        read
    }

    fn take_payload(
        &mut self,
        payload: Bytes,
        receive: &mut impl FnMut(Frame) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (payload, peer) = (self.decompressor.expand(payload)?, &self.stream.peer);
        if let Some(receipt) = receipts::parse(&payload)? {
            peer.iter().for_each(|(node, receipts)| receipts.check(*node, receipt));
        } else if let Some(stamp) = receipts::parse_timestamp(&payload)? {
            if let Some((node, receipts)) = peer {
                receipts.timekeeper().inspect(|it| it.hear(*node, stamp));
            }
        } else if let Some(signal) = Signal::parse(&payload)? {
            self.carrier.as_mut().map_or(Ok(()), |it| it.hear(signal, &self.stream))?;
        } else {
            self.owes_answer = true;
            receive(Frame::parse(payload)?)?;
        }
        Ok(())
    }

    fn watch_for_congestion(&mut self, writer: &Writer) -> Result<(), Error> {
        let now = std::time::Instant::now();
        if now - self.looked_at < LOOK_EVERY {
            return Ok(());
        }
        self.stream.steer(now);
        if let Some(carrier) = self.carrier.as_mut().filter(|_| writer.link.carries_messages()) {
            carrier.review(now, &self.stream, !writer.thread.is_short_of_cores())?;
        }
        let has_unsent = match self.carrier.as_mut().and_then(|it| it.sender()) {
            Some(channel) => channel.is_backlogged(),
            None => {
                self.may_have_unsent =
                    self.may_have_unsent && self.stream.socket.unsent_bytes() > 0;
                self.may_have_unsent
            }
        };
        self.note_look(writer, has_unsent);
        Ok(())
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
        if let Some(parity_bytes @ 1..) = self.carrier.as_mut().map(|it| it.poll(cx)) {
            self.stream.counter.count_sent(parity_bytes);
        }
        if !self.write_output(cx)? || !self.write_signals(cx)? {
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
        self.put_full_packet_first();
        if !self.output.bytes.is_empty() {
            self.unanswered_intervals.get_or_insert(0);
        }
        self.write_output(cx)?;
        Ok(true)
    }

    /// True if nothing is left to write.
    fn write_signals(&mut self, cx: &mut Context) -> Result<bool, Error> {
        while let Some(frame) = self.carrier.as_mut().and_then(|it| it.next_signal()) {
            self.end_warming();
            self.output.bytes.extend(frame);
            if !self.write_output(cx)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn warm(&mut self, cx: &mut Context) -> Result<(), Error> {
        if let Some(warming) = self.warming.as_mut().filter(|_| self.output.bytes.is_empty()) {
            match warming.poll(cx, self.stream.socket.tcp()) {
                Some(padding_bytes) => self.output.bytes.resize(padding_bytes, 0),
                None => self.end_warming(),
            }
            self.write_output(cx)?;
        }
        Ok(())
    }

    fn end_warming(&mut self) {
        if let Some(warming) = self.warming.take() {
            warming.end(self.stream.socket.tcp());
            self.output.bytes.shrink_to_fit();
        }
    }

    /// Padding, behind which nothing arrives while the path drops large packets.
    fn put_full_packet_first(&mut self) {
        if !self.output.bytes.is_empty()
            && let Some(due) = self.full_packet_due.as_mut().filter(|due| **due <= Instant::now())
        {
            *due = Instant::now() + FULL_PACKET_EVERY;
            let bytes = self.stream.socket.packet_bytes().unwrap_or(0);
            self.output.bytes.splice(..0, repeat_n(0, bytes.next_multiple_of(HEADER_BYTES)));
        }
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
        self.may_have_unsent = true;
        let mut socket = Pin::new(&mut self.stream.socket);
        while let rest @ [_, ..] = &self.output.bytes[self.written..] {
            let written = match self.carrier.as_mut().and_then(|it| it.sender()) {
                Some(channel) => channel.poll_write(cx, rest),
                None => socket.as_mut().poll_write(cx, rest),
            };
            match written? {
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
        self.largest_write = self.largest_write.max(std::mem::take(&mut self.written));
        self.carrier.iter_mut().for_each(|it| it.note_written());
        Ok(true)
    }

    fn check_is_answered(&self) -> Result<(), Error> {
        let is_on_quic = self.carrier.as_ref().is_some_and(|it| it.depends_on_quic());
        let intervals = self.unanswered_intervals.unwrap_or(0);
        if intervals <= if is_on_quic { QUIC_TIMEOUT_INTERVALS } else { TIMEOUT_INTERVALS } {
            return Ok(());
        }
        let is_cut = self.stream.socket.is_cut();
        let is_bulk = !matches!(self.lane, Lane::Client | Lane::Control);
        if is_bulk && !is_cut && !is_on_quic && intervals <= BULK_TIMEOUT_INTERVALS {
            return Ok(());
        }
        self.carrier.iter().for_each(|it| it.note_silence());
        if is_cut && self.lane == Lane::Control {
            self.stream.steering.iter().for_each(|it| it.path.note_cut());
        }
        Err(Error::TimedOut)
    }

    fn keep_alive(&mut self, cx: &mut Context, mut timer: Pin<&mut Sleep>) -> Result<(), Error> {
        self.carrier.as_mut().map_or(Ok(()), |it| it.watch_path(cx, self.lane))?;
        loop {
            if !self.is_timer_set {
                let is_small = self.read_bytes < 4 * MIN_READ_BYTES;
                if !self.owes_answer && self.unanswered_intervals.is_none() && is_small {
                    return Ok(());
                }
                timer.as_mut().reset(next_keepalive());
                self.is_timer_set = true;
            }
            if timer.as_mut().poll(cx).is_pending() {
                return Ok(());
            }
            self.is_timer_set = false;
            self.fit_buffers();
            self.unanswered_intervals = self.unanswered_intervals.map(|count| count + 1);
            self.check_is_answered()?;
            if self.owes_answer && self.output.bytes.is_empty() {
                self.output.begin_frame();
                self.output.write_headers();
                self.write_output(cx)?;
            }
        }
    }
}
