//! Moves frames between a [`Link`] and a connection, and notices when the other side has gone.
//!
//! An idle connection is silent, so that thousands of them cost nothing. Instead of pings, whoever
//! receives messages answers within a beat, with an empty frame if it has nothing else to say, and
//! whoever sends and hears nothing for several beats hangs up. TCP alone would go on retrying for
//! minutes, at ever longer intervals, and so be slow to resume after a cut.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::LazyLock;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use onetrip_protocol::message::Lane;
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::time::{Instant, Sleep};

use crate::frame::{self, HEADER_BYTES};
use crate::link::Frames;
use crate::{Error, Frame, Link, Stream};

const BEAT: Duration = Duration::from_millis(500);
const MIN_READ_BYTES: usize = 2 << 10;
const MAX_READ_BYTES: usize = 256 << 10;

/// A write of this much is worth its system call and its packet.
const FULL_WRITE_BYTES: usize = 48 << 10;

/// Runs until the link is closed, which is `Ok`, or the connection fails. While the link `has_slack`, a busy
/// node lets messages gather for some milliseconds after each write.
pub(crate) async fn run(
    stream: Stream,
    lane: Lane,
    link: &Link,
    has_slack: impl Fn() -> bool,
    mut receive: impl FnMut(Frame) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut pump = Pump {
        stream,
        output: Frames::default(),
        written: 0,
        read_bytes: MIN_READ_BYTES,
        owes_answer: false,
        unanswered_beats: None,
        // Bulk lanes can be held up for seconds by a busy disk or network, and are costly to restart.
        patience_beats: if matches!(lane, Lane::Client | Lane::Control) { 6 } else { 20 },
        beating: false,
        gathering: false,
    };
    let mut beat = pin!(tokio::time::sleep(BEAT));
    let mut gap = pin!(tokio::time::sleep(Duration::ZERO));
    poll_fn(|cx| {
        pump.read(cx, &mut receive)?;
        if !pump.write(cx, link, gap.as_mut(), &has_slack)? {
            return Poll::Ready(Ok(()));
        }
        pump.keep_time(cx, beat.as_mut())?;
        Poll::Pending
    })
    .await
}

/// Joins two ends inside one process. The queue between them still gathers batches, and spares each
/// end from running under the other's locks.
pub(crate) async fn run_local(link: Link, receive: impl Fn(Frame)) {
    link.mark_connected();
    let mut frames = Frames::default();
    poll_fn(|cx| {
        if !link.take(cx, &mut frames) {
            return Poll::Ready(());
        }
        for payload in frames.payloads() {
            receive(Frame::parse(Bytes::copy_from_slice(payload)).expect("a link holds whole items"));
        }
        frames.clear();
        Poll::Pending
    })
    .await
}

/// On a grid, or an idle node of a large cluster would wake once for each of its links.
fn next_beat() -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let origin = *ORIGIN;
    let due = Instant::now() + BEAT;
    due - Duration::from_micros(((due - origin).as_micros() % (BEAT / 4).as_micros()) as u64)
}

struct Pump {
    stream: Stream,
    output: Frames,
    written: usize,
    /// How much the next read asks for. Follows the traffic, so that quiet connections stay small.
    read_bytes: usize,
    owes_answer: bool,
    /// Beats since we sent messages and heard nothing. Beats rather than time, so that our own process
    /// being paused does not count against the other side.
    unanswered_beats: Option<u32>,
    patience_beats: u32,
    beating: bool,
    gathering: bool,
}

impl Pump {
    fn read(
        &mut self,
        cx: &mut Context,
        receive: &mut impl FnMut(Frame) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let Stream { socket, input, limit, meter } = &mut self.stream;
        loop {
            while let Some(payload) = frame::take_payload(input, *limit)? {
                if !payload.is_empty() {
                    self.owes_answer = true;
                    receive(Frame::parse(payload)?)?;
                }
            }
            self.owes_answer |= !input.is_empty();
            if input.capacity() - input.len() < self.read_bytes / 4 {
                input.reserve(self.read_bytes);
            }
            let Poll::Ready(read) = pin!(socket.read_buf(input)).poll(cx)? else { return Ok(()) };
            if read == 0 {
                return Err(Error::Closed);
            }
            meter.count_received(read);
            self.unanswered_beats = None;
            self.read_bytes = (read * 8).clamp(self.read_bytes, MAX_READ_BYTES);
        }
    }

    /// False once the link is closed.
    fn write(
        &mut self,
        cx: &mut Context,
        link: &Link,
        mut gap: Pin<&mut Sleep>,
        has_slack: impl Fn() -> bool,
    ) -> Result<bool, Error> {
        if !self.write_output(cx)? {
            return Ok(!link.is_closed());
        }
        self.gathering = self.gathering
            && gap.as_mut().poll(cx).is_pending()
            && link.poll_queued(cx, FULL_WRITE_BYTES).is_pending();
        if self.gathering {
            return Ok(true);
        }
        if !link.take(cx, &mut self.output) {
            return Ok(false);
        }
        if !self.output.bytes.is_empty() {
            onetrip_pacing::count_link_write();
            self.output.seal();
            self.write_output(cx)?;
            let (rest, slack) = (onetrip_pacing::link_rest(), onetrip_pacing::slack_gap());
            let length = if slack > rest && has_slack() { slack } else { rest };
            if !length.is_zero() {
                gap.as_mut().reset(Instant::now() + length);
                self.gathering =
                    gap.poll(cx).is_pending() && link.poll_queued(cx, FULL_WRITE_BYTES).is_pending();
            }
        }
        Ok(true)
    }

    /// True if nothing is left to write.
    fn write_output(&mut self, cx: &mut Context) -> Result<bool, Error> {
        if self.output.bytes.is_empty() {
            return Ok(true);
        }
        if self.output.bytes.len() > HEADER_BYTES {
            self.unanswered_beats.get_or_insert(0);
        }
        let mut socket = Pin::new(&mut self.stream.socket);
        while self.written < self.output.bytes.len() {
            match socket.as_mut().poll_write(cx, &self.output.bytes[self.written..])? {
                Poll::Pending => return Ok(false),
                Poll::Ready(0) => return Err(Error::Closed),
                Poll::Ready(written) => {
                    self.written += written;
                    self.owes_answer = false;
                    self.stream.meter.count_sent(written);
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

    fn keep_time(&mut self, cx: &mut Context, mut beat: Pin<&mut Sleep>) -> Result<(), Error> {
        loop {
            if !self.beating {
                if !self.owes_answer && self.unanswered_beats.is_none() {
                    return Ok(());
                }
                beat.as_mut().reset(next_beat());
                self.beating = true;
            }
            if beat.as_mut().poll(cx).is_pending() {
                return Ok(());
            }
            self.beating = false;
            if let Some(beats) = &mut self.unanswered_beats {
                *beats += 1;
                if *beats > self.patience_beats {
                    return Err(Error::TimedOut);
                }
            }
            if self.owes_answer && self.output.bytes.is_empty() {
                self.output.begin_frame();
                self.output.seal();
                self.write_output(cx)?;
            }
        }
    }
}
