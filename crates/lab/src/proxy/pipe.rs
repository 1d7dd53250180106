//! One direction of a connection: bytes in flight, each with the time at which it may arrive.

use std::collections::VecDeque;
use std::io::{ErrorKind, IoSlice, Write};
use std::net::Shutdown;
use std::time::{Duration, Instant};

use mio::net::TcpStream;

use super::{LinkStats, socket};

/// Like TCP's window: 32 MiB carry 300 MB/s over the longest reference link. Beyond it, the sender
/// waits.
const WINDOW_BYTES: usize = 32 << 20;
/// Charged for each piece beside its bytes, so that tiny pieces are bounded too.
const PIECE_OVERHEAD_BYTES: usize = 64;
const PIECES_PER_WRITE: usize = 64;
/// About the most that one read or write moves before other connections get their turn.
pub(super) const BURST_BYTES: usize = 256 << 10;

/// An empty piece stands for the end of the stream.
struct Piece {
    arrived: Instant,
    bytes: Box<[u8]>,
}

pub(super) struct Pipe {
    pub delay: Duration,
    pieces: VecDeque<Piece>,
    /// How much of the first piece has been written.
    written: usize,
    in_flight_bytes: usize,
    /// The source may have bytes. Readiness is edge-triggered, so it is remembered here.
    readable: bool,
    /// The source has hung up, so a short read does not mean that there is nothing more to learn.
    hung_up: bool,
    writable: bool,
    source_ended: bool,
    /// The end was delivered, or the sink is gone.
    finished: bool,
    held: bool,
    /// Pieces due before this were kept by a fault or a slow receiver: not the proxy's lateness.
    excused_until: Instant,
}

impl Pipe {
    pub fn new() -> Pipe {
        Pipe {
            delay: Duration::ZERO,
            pieces: VecDeque::new(),
            written: 0,
            in_flight_bytes: 0,
            readable: false,
            hung_up: false,
            writable: false,
            source_ended: false,
            finished: false,
            held: false,
            excused_until: Instant::now(),
        }
    }

    pub fn source_ready(&mut self, hung_up: bool) {
        self.readable = true;
        self.hung_up |= hung_up;
    }

    pub fn sink_ready(&mut self) {
        if !std::mem::replace(&mut self.writable, true) {
            self.excused_until = Instant::now();
        }
    }

    pub fn hold(&mut self, held: bool) {
        if std::mem::replace(&mut self.held, held) {
            self.excused_until = Instant::now();
            self.forget_if_abandoned();
        }
    }

    /// Nobody is left to resend what a fault has held, so the sink will see only the stream's end.
    fn forget_if_abandoned(&mut self) {
        if self.source_hung_up() && self.pieces.front().is_some_and(|piece| !piece.bytes.is_empty())
        {
            (self.pieces, self.written, self.in_flight_bytes) = Default::default();
            self.end_source();
        }
    }

    pub fn is_held(&self) -> bool {
        self.held
    }

    pub fn source_hung_up(&self) -> bool {
        self.hung_up || self.source_ended
    }

    pub fn is_finished(&self) -> bool {
        self.finished
    }

    pub fn wants_to_read(&self) -> bool {
        self.readable && !self.source_ended && self.in_flight_bytes < WINDOW_BYTES
    }

    /// The bytes in flight, oldest first.
    pub fn bytes(&self) -> impl Iterator<Item = u8> {
        self.pieces.iter().flat_map(|piece| piece.bytes.iter().copied())
    }

    /// When the first piece may arrive, unless a fault holds it.
    pub fn due(&self) -> Option<Instant> {
        self.pieces.front().filter(|_| !self.held).map(|piece| piece.arrived + self.delay)
    }

    /// As `due`, but None while the sink is full, since its readiness will wake us.
    pub fn next_write(&self) -> Option<Instant> {
        self.due().filter(|_| self.writable)
    }

    /// Reads once, so that one bulk stream cannot keep the others waiting.
    pub fn fill(&mut self, source: &TcpStream, scratch: &mut [u8]) {
        if self.held {
            self.forget_if_abandoned();
        }
        if !self.wants_to_read() {
            return;
        }
        match socket::receive(source, scratch) {
            Ok((length @ 1.., age)) => {
                self.readable = length == scratch.len() || self.hung_up;
                let now = Instant::now();
                self.push(now.checked_sub(age).unwrap_or(now), &scratch[..length]);
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.readable = false,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Ok(_) | Err(_) => self.end_source(),
        }
    }

    /// The source is gone. The sink learns of it after the delay, behind all that was sent.
    pub fn end_source(&mut self) {
        self.source_ended = true;
        self.push(Instant::now(), &[]);
    }

    fn push(&mut self, arrived: Instant, bytes: &[u8]) {
        if !self.finished {
            self.in_flight_bytes += bytes.len() + PIECE_OVERHEAD_BYTES;
            self.pieces.push_back(Piece { arrived, bytes: bytes.into() });
        }
    }

    /// The sink is gone. What is sent from now on is lost, as it would be on the way to a dead
    /// host.
    pub fn lose_sink(&mut self) {
        self.finished = true;
        self.pieces = VecDeque::new();
        self.in_flight_bytes = 0;
    }

    /// Writes, once, what is due.
    pub fn drain(&mut self, mut sink: &TcpStream, stats: &mut LinkStats) {
        let now = Instant::now();
        if self.next_write().is_none_or(|due| due > now) {
            return;
        }
        if self.pieces[0].bytes.is_empty() {
            _ = sink.shutdown(Shutdown::Write);
            return self.lose_sink();
        }
        let mut slices = [IoSlice::new(&[]); PIECES_PER_WRITE];
        let (mut count, mut offered) = (0, 0);
        for piece in self.pieces.iter().take(PIECES_PER_WRITE) {
            if piece.arrived + self.delay > now || piece.bytes.is_empty() || offered >= BURST_BYTES
            {
                break;
            }
            slices[count] = IoSlice::new(&piece.bytes[if count == 0 { self.written } else { 0 }..]);
            offered += slices[count].len();
            count += 1;
        }
        match sink.write_vectored(&slices[..count]) {
            Ok(length) => self.advance(length, now, stats),
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(_) => self.lose_sink(),
        }
    }

    fn advance(&mut self, length: usize, now: Instant, stats: &mut LinkStats) {
        let wide_area = !self.delay.is_zero();
        stats.wan_bytes += if wide_area { length as u64 } else { 0 };
        self.written += length;
        while let Some(piece) = self.pieces.front()
            && (1..=self.written).contains(&piece.bytes.len())
        {
            let due = piece.arrived + self.delay;
            if wide_area && due >= self.excused_until {
                stats.lateness.record(now - due);
            }
            self.written -= piece.bytes.len();
            self.in_flight_bytes -= piece.bytes.len() + PIECE_OVERHEAD_BYTES;
            self.pieces.pop_front();
        }
    }
}
