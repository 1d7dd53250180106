//! One Redis client's socket, and the bounds on what it can make us hold.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::BytesMut;
use onetrip_transport::Socket;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Sleep, sleep, timeout};

use crate::gateway::Shared;
use crate::resp::Parser;
use crate::session::Session;
use crate::turnstile::{Ticket, Turnstile};

const MIN_READ_BYTES: usize = 2 << 10;
const MAX_READ_BYTES: usize = 64 << 10;
/// What a connection may hold without counting towards the gateway's total.
const FREE_BYTES: usize = 32 << 10;
/// No more commands are read while this much output is unread. It is generous because many libraries
/// write a whole pipeline before they read any of it.
const PAUSE_AT_OUTPUT_BYTES: usize = 64 << 20;
/// Commands that are already under way can add to that, up to here.
const MAX_HELD_BYTES: usize = 256 << 20;
/// How long a client may take to log in, or hold a large buffer while neither sending nor receiving.
const PATIENCE: Duration = Duration::from_secs(30);
const LINGER: Duration = Duration::from_secs(1);

pub struct Connection {
    shared: Arc<Shared>,
    socket: Socket,
    turnstile: Arc<Turnstile>,
    ticket: Ticket,
    input: BytesMut,
    /// How much the next read asks for. Follows the traffic, so that quiet connections stay small.
    read_bytes: usize,
    input_ended: bool,
    parser: Parser,
    session: Session,
    output: Vec<u8>,
    written: usize,
    /// Our part of the gateway's total.
    charged_bytes: usize,
    /// Runs while the client is trying our [`PATIENCE`].
    deadline: Option<Pin<Box<Sleep>>>,
    made_progress: bool,
}

impl Connection {
    pub fn new(shared: Arc<Shared>, socket: Socket, turnstile: Arc<Turnstile>) -> Connection {
        Connection {
            session: Session::new(shared.clone(), turnstile.thread.clone()),
            turnstile,
            ticket: Ticket::default(),
            shared,
            socket,
            input: BytesMut::new(),
            read_bytes: MIN_READ_BYTES,
            input_ended: false,
            parser: Parser::default(),
            output: Vec::new(),
            written: 0,
            charged_bytes: 0,
            deadline: None,
            made_progress: false,
        }
    }

    pub async fn run(mut self) -> io::Result<()> {
        poll_fn(|cx| self.poll(cx)).await?;
        // Closing with input unread would reset the connection, and might take the last reply with it.
        let linger = async {
            self.socket.shutdown().await?;
            tokio::io::copy(&mut self.socket, &mut tokio::io::sink()).await
        };
        Box::pin(timeout(LINGER, linger)).await?.map(drop)
    }

    fn poll(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let allowed = self.turnstile.enter(&mut self.ticket, cx.waker());
        let starved = self.take_commands(cx, allowed)?;
        self.session.write_replies(cx, &mut self.output);
        let flushed = self.write(cx)?;
        // Many clients try another node only once this one hangs up.
        let is_leaving = self.shared.draining.load(Relaxed);
        let no_more_commands = self.session.is_closing() || starved && (self.input_ended || is_leaving);
        if no_more_commands && flushed && !self.session.is_waiting() {
            return Poll::Ready(Ok(()));
        }
        self.account()?;
        self.check_patience(cx)?;
        // What held the commands up may have gone with the replies just written.
        if !starved && (allowed > 0 && self.wants_commands() || self.session.can_resume()) {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn wants_commands(&self) -> bool {
        self.session.wants_commands() && self.output.len() - self.written < PAUSE_AT_OUTPUT_BYTES
    }

    /// True if it stopped for lack of input.
    fn take_commands(&mut self, cx: &mut Context, allowed: usize) -> io::Result<bool> {
        self.session.resume(cx);
        // A read counts too, since it costs as much as a command.
        let (mut steps, mut starved) = (0, false);
        while steps < allowed && !starved && self.wants_commands() {
            match self.parser.next(&mut self.input, self.session.request_limit_bytes()) {
                Ok(Some(request)) => self.session.handle(request),
                Ok(None) => starved = !self.read(cx)?,
                Err(error) => self.session.handle_protocol_error(error),
            }
            if !starved {
                steps += 1;
                self.session.resume(cx);
            }
        }
        if steps > 0 {
            self.turnstile.note_started(steps);
        }
        Ok(starved)
    }

    /// True if anything was read.
    fn read(&mut self, cx: &mut Context) -> io::Result<bool> {
        if self.input_ended {
            return Ok(false);
        }
        if self.input.is_empty() && self.input.try_reclaim(2 * MAX_READ_BYTES + 1) {
            self.input = BytesMut::new();
        }
        if self.input.is_empty() || self.input.capacity() - self.input.len() < self.read_bytes / 2 {
            self.input.reserve(self.read_bytes);
        }
        let read = match pin!(self.socket.read_buf(&mut self.input)).poll(cx) {
            Poll::Pending => return Ok(false),
            // Few TLS clients say goodbye.
            Poll::Ready(Err(error)) if error.kind() == io::ErrorKind::UnexpectedEof => 0,
            Poll::Ready(read) => read?,
        };
        self.read_bytes = (read * 2).clamp(self.read_bytes, MAX_READ_BYTES);
        self.input_ended = read == 0;
        self.made_progress = true;
        Ok(read > 0)
    }

    /// True if nothing is left to write.
    fn write(&mut self, cx: &mut Context) -> io::Result<bool> {
        if self.output.is_empty() {
            return Ok(true);
        }
        while self.written < self.output.len() {
            match Pin::new(&mut self.socket).poll_write(cx, &self.output[self.written..])? {
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(written) => (self.written, self.made_progress) = (self.written + written, true),
                Poll::Pending => {
                    if self.written > self.output.len() / 2 {
                        self.output.drain(..std::mem::take(&mut self.written));
                    }
                    return Ok(false);
                }
            }
        }
        if Pin::new(&mut self.socket).poll_flush(cx)?.is_pending() {
            return Ok(false);
        }
        self.written = 0;
        self.output.clear();
        self.output.shrink_to(FREE_BYTES);
        Ok(true)
    }

    fn account(&mut self) -> io::Result<()> {
        let held =
            self.input.len() + self.parser.held_bytes() + self.session.held_bytes() + self.output.len();
        let (before, now) = (self.charged_bytes, held.saturating_sub(FREE_BYTES));
        self.charged_bytes = now;
        if now < before {
            self.shared.buffer_bytes.fetch_sub(before - now, Relaxed);
        } else if now > before {
            let total = self.shared.buffer_bytes.fetch_add(now - before, Relaxed) + now - before;
            // Those within an even share are spared, or a hog could have others closed in its place.
            let limit = self.shared.limits.buffer_bytes;
            if now > MAX_HELD_BYTES
                || total > limit && now > limit / self.shared.stats().connections.max(1) as usize
            {
                tracing::warn!(held, total, "closed a Redis connection whose buffers grew too large");
                return Err(io::ErrorKind::OutOfMemory.into());
            }
        }
        Ok(())
    }

    fn check_patience(&mut self, cx: &mut Context) -> io::Result<()> {
        let logged_in = self.session.is_logged_in();
        if logged_in && (self.charged_bytes == 0 || self.session.is_waiting()) {
            self.deadline = None;
            return Ok(());
        }
        while self.deadline.get_or_insert_with(|| Box::pin(sleep(PATIENCE))).as_mut().poll(cx).is_ready() {
            if !logged_in || !std::mem::take(&mut self.made_progress) {
                return Err(io::ErrorKind::TimedOut.into());
            }
            self.deadline = None;
        }
        Ok(())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.shared.buffer_bytes.fetch_sub(self.charged_bytes, Relaxed);
    }
}
