//! A non-blocking, pipelined Redis connection that remembers what each reply is for.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use onetrip_transport::MaybeTls;

use crate::login;
use crate::resp::{self, Frame};

/// Beyond this many unanswered requests, a connection takes no more.
const MAX_IN_FLIGHT: usize = 4096;

pub(super) struct Connection<R> {
    pub address: SocketAddr,
    token: Token,
    stream: Option<MaybeTls<TcpStream>>,
    /// The first reply will be to AUTH.
    logging_in: bool,
    /// Some bytes were written. Until then, a failure cannot have applied anything.
    used: bool,
    writable: bool,
    unsent: Vec<u8>,
    unparsed: Vec<u8>,
    /// Each with the time at which it was queued, and whether its preface is still unanswered.
    in_flight: VecDeque<(Instant, R, bool)>,
    next_has_preface: bool,
    /// When the last reply came that was no error.
    last_served: Option<Instant>,
}

/// The times of one send of a request.
#[derive(Clone, Copy)]
pub(super) struct Timing {
    pub sent: Instant,
    /// From then on, its reply did not have to wait for an earlier request to be served.
    pub unhindered: Instant,
    pub answered: Instant,
}

impl<R> Connection<R> {
    pub fn new(address: SocketAddr, token: Token) -> Connection<R> {
        let (unsent, unparsed, in_flight) = Default::default();
        Connection {
            address,
            token,
            stream: None,
            logging_in: false,
            used: false,
            writable: false,
            unsent,
            unparsed,
            in_flight,
            next_has_preface: false,
            last_served: None,
        }
    }

    /// Starts to connect, unless that has been done.
    pub fn open(&mut self, registry: &Registry) -> io::Result<()> {
        if self.stream.is_none() {
            let mut stream = TcpStream::connect(self.address)?;
            onetrip_transport::tune(&stream);
            registry.register(&mut stream, self.token, Interest::READABLE | Interest::WRITABLE)?;
            let (stream, auth) = login::open(self.address, stream)?;
            let mut first = Vec::new();
            auth.iter().for_each(|auth| resp::encode(&mut first, auth));
            self.unsent.splice(..0, first);
            (self.stream, self.logging_in) = (Some(stream), auth.is_some());
        }
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.in_flight.len() >= MAX_IN_FLIGHT
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty()
    }

    /// How long the oldest request has waited.
    pub fn waiting(&self, now: Instant) -> Duration {
        self.in_flight
            .front()
            .map_or(Duration::ZERO, |(queued, ..)| now.saturating_duration_since(*queued))
    }

    /// Queues a command that goes ahead of the next request. If it fails, so does that request.
    pub fn push_preface(&mut self, words: &[&[u8]]) {
        resp::encode(&mut self.unsent, words);
        self.next_has_preface = true;
    }

    /// Queues a request, whose one command `encode` appends.
    pub fn push(&mut self, now: Instant, request: R, encode: impl FnOnce(&R, &mut Vec<u8>)) {
        encode(&request, &mut self.unsent);
        self.in_flight.push_back((now, request, std::mem::take(&mut self.next_has_preface)));
    }

    pub fn flush(&mut self, registry: &Registry) -> io::Result<()> {
        if self.unsent.is_empty() {
            return Ok(());
        }
        self.open(registry)?;
        while let Some(stream) =
            self.stream.as_mut().filter(|_| self.writable && !self.unsent.is_empty())
        {
            match stream.write(&self.unsent) {
                Ok(length) => {
                    self.used = true;
                    self.unsent.drain(..length);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Handles readiness. `answered` gets each request, its reply, and their times.
    pub fn handle_event(
        &mut self,
        event: &Event,
        scratch: &mut [u8],
        mut answered: impl FnMut(R, &Frame<&[u8]>, Timing),
    ) -> io::Result<()> {
        let Some(stream) = &mut self.stream else { return Ok(()) };
        self.writable |= event.is_writable();
        let ended = event.is_read_closed() || event.is_error();
        // TLS may hold bytes of its own, both ways, and only reading until it would block moves
        // them all.
        let exhaust = ended || stream.is_tls();
        let mut readable = event.is_readable() || exhaust;
        while readable {
            let length = match stream.read(scratch) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => result?,
            };
            readable = exhaust || length == scratch.len();
            let now = Instant::now();
            self.unparsed.extend_from_slice(&scratch[..length]);
            let mut parsed = 0;
            while let Some((reply, length)) = resp::parse(&self.unparsed[parsed..])? {
                parsed += length;
                // A node that is full says so before it has read anything, and hangs up.
                if reply.is_error("ERR max number of clients") {
                    self.used = false;
                    return Err(ErrorKind::ConnectionRefused.into());
                }
                if std::mem::take(&mut self.logging_in) {
                    if reply.is_ok() {
                        continue;
                    }
                    return Err(io::Error::other(format!("cannot log in: {reply}")));
                }
                if self.in_flight.front_mut().is_some_and(|it| std::mem::take(&mut it.2)) {
                    continue;
                }
                let unasked = || {
                    io::Error::new(ErrorKind::InvalidData, format!("a reply to nothing: {reply}"))
                };
                let (sent, request, _) = self.in_flight.pop_front().ok_or_else(unasked)?;
                let unhindered = self.last_served.map_or(sent, |served| served.max(sent));
                if !matches!(reply, Frame::Error(_)) {
                    self.last_served = Some(now);
                }
                answered(request, &reply, Timing { sent, unhindered, answered: now });
            }
            self.unparsed.drain(..parsed);
        }
        Ok(())
    }

    /// Hangs up. Returns the unanswered requests, and whether the server may have seen them.
    pub fn close(&mut self) -> (Vec<R>, bool) {
        let old = std::mem::replace(self, Connection::new(self.address, self.token));
        (old.in_flight.into_iter().map(|(_, request, _)| request).collect(), old.used)
    }
}
