//! A small RESP2 client. It shares no code with the server but TLS, so that it can catch the
//! server's mistakes.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use onetrip_transport::MaybeTls;

use crate::login;

/// A reply, whose strings are owned (`Value`) or borrowed from the receive buffer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Frame<B> {
    Nil,
    Simple(B),
    Error(B),
    Int(i64),
    Bulk(B),
    Array(Vec<Frame<B>>),
}

pub type Value = Frame<Vec<u8>>;

impl<B: AsRef<[u8]>> Frame<B> {
    /// The bytes of a simple or bulk string.
    pub fn bytes(&self) -> Option<&[u8]> {
        match self {
            Frame::Simple(bytes) | Frame::Bulk(bytes) => Some(bytes.as_ref()),
            _ => None,
        }
    }

    /// An integer, or a string that spells one.
    pub fn int(&self) -> Option<i64> {
        match self {
            Frame::Int(number) => Some(*number),
            _ => parse_int(self.bytes()?).ok(),
        }
    }

    pub fn is_ok(&self) -> bool {
        self.bytes() == Some(b"OK")
    }

    /// Whether this is an error that starts with `code`, such as `TRYAGAIN`.
    pub fn is_error(&self, code: &str) -> bool {
        matches!(self, Frame::Error(text) if text.as_ref().starts_with(code.as_bytes()))
    }
}

impl<B: AsRef<[u8]>> std::fmt::Display for Frame<B> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Frame::Nil => write!(f, "(nil)"),
            Frame::Int(number) => write!(f, "{number}"),
            Frame::Simple(text) | Frame::Error(text) => {
                write!(f, "{}", String::from_utf8_lossy(text.as_ref()))
            }
            Frame::Bulk(bytes) if bytes.as_ref().len() > 64 => {
                write!(f, "({} bytes)", bytes.as_ref().len())
            }
            Frame::Bulk(bytes) => write!(f, "\"{}\"", bytes.as_ref().escape_ascii()),
            Frame::Array(items) => {
                write!(f, "[{}]", items.iter().map(Frame::to_string).collect::<Vec<_>>().join(", "))
            }
        }
    }
}

fn malformed(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("malformed reply: {what}"))
}

fn parse_int(digits: &[u8]) -> io::Result<i64> {
    str::from_utf8(digits)
        .ok()
        .and_then(|text| text.parse().ok())
        .ok_or_else(|| malformed("not a number"))
}

/// The first reply in `input` and its length, or None if it has not all arrived.
pub fn parse<'a, B: From<&'a [u8]>>(input: &'a [u8]) -> io::Result<Option<(Frame<B>, usize)>> {
    let Some(newline) = input.iter().position(|&byte| byte == b'\n') else { return Ok(None) };
    let [kind, line @ .., b'\r'] = &input[..newline] else {
        return Err(malformed("a line without CRLF"));
    };
    let mut used = newline + 1;
    let frame = match kind {
        b'+' => Frame::Simple(line.into()),
        b'-' => Frame::Error(line.into()),
        b':' => Frame::Int(parse_int(line)?),
        b'$' | b'*' if parse_int(line)? < 0 => Frame::Nil,
        b'$' => {
            let length = parse_int(line)? as usize;
            let Some(body) = input[used..].get(..length + 2) else { return Ok(None) };
            used += body.len();
            Frame::Bulk(
                body.strip_suffix(b"\r\n").ok_or_else(|| malformed("a wrong length"))?.into(),
            )
        }
        b'*' => {
            let mut items = Vec::new();
            for _ in 0..parse_int(line)? {
                let Some((item, length)) = parse(&input[used..])? else { return Ok(None) };
                items.push(item);
                used += length;
            }
            Frame::Array(items)
        }
        _ => return Err(malformed("an unknown type")),
    };
    Ok(Some((frame, used)))
}

/// Appends one command to `out`.
pub fn encode<A: AsRef<[u8]>>(out: &mut Vec<u8>, args: &[A]) {
    let header = |out: &mut Vec<u8>, kind: u8, count: usize| {
        out.push(kind);
        out.extend_from_slice(itoa::Buffer::new().format(count).as_bytes());
        out.extend_from_slice(b"\r\n");
    };
    header(out, b'*', args.len());
    for arg in args {
        header(out, b'$', arg.as_ref().len());
        out.extend_from_slice(arg.as_ref());
        out.extend_from_slice(b"\r\n");
    }
}

/// A blocking connection. An error reply is an `Ok(Frame::Error)`. After an `Err`, the outcome of
/// what was sent is unknown; only a timeout leaves the connection fit to `receive` again.
pub struct Client {
    stream: MaybeTls<TcpStream>,
    unsent: Vec<u8>,
    received: Vec<u8>,
    parsed: usize,
}

impl Client {
    /// Connects, with a timeout of 30 s on every later read and write.
    pub fn connect(address: &str) -> io::Result<Client> {
        let address = address.to_socket_addrs()?.next().ok_or(ErrorKind::AddrNotAvailable)?;
        let stream = TcpStream::connect_timeout(&address, Duration::from_secs(3))?;
        stream.set_nodelay(true)?;
        let (stream, auth) = login::open(address, stream)?;
        let mut client = Client { stream, unsent: Vec::new(), received: Vec::new(), parsed: 0 };
        client.set_timeout(Duration::from_secs(30))?;
        match auth.map(|auth| client.call(&auth)).transpose()? {
            Some(reply) if !reply.is_ok() => {
                Err(io::Error::other(format!("cannot log in: {reply}")))
            }
            _ => Ok(client),
        }
    }

    pub fn address(&self) -> io::Result<std::net::SocketAddr> {
        self.stream.socket().peer_addr()
    }

    pub fn set_timeout(&self, timeout: Duration) -> io::Result<()> {
        self.stream.socket().set_read_timeout(Some(timeout))?;
        self.stream.socket().set_write_timeout(Some(timeout))
    }

    /// Sends one command and waits for the next reply.
    pub fn call<A: AsRef<[u8]>>(&mut self, args: &[A]) -> io::Result<Value> {
        self.send(args);
        self.receive()
    }

    /// Queues a command, to go out at the next `flush`, or when `receive` has to wait.
    pub fn send<A: AsRef<[u8]>>(&mut self, args: &[A]) {
        encode(&mut self.unsent, args);
    }

    /// Queues commands that are already encoded.
    pub fn send_raw(&mut self, commands: &[u8]) {
        self.unsent.extend_from_slice(commands);
    }

    pub fn flush(&mut self) -> io::Result<()> {
        let result = self.stream.write_all(&self.unsent);
        self.unsent.clear();
        result
    }

    pub fn receive(&mut self) -> io::Result<Value> {
        loop {
            if let Some((value, length)) = parse(&self.received[self.parsed..])? {
                self.parsed += length;
                return Ok(value);
            }
            self.flush()?;
            self.received.drain(..std::mem::take(&mut self.parsed));
            let mut buffer = [0; 16 << 10];
            match self.stream.read(&mut buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(length) => self.received.extend_from_slice(&buffer[..length]),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_parses_only_once_it_is_whole() {
        let wire = b"*4\r\n:-7\r\n$2\r\n\r\n\r\n$-1\r\n-UNKNOWN x\r\n";
        for length in 0..wire.len() {
            assert_eq!(parse::<&[u8]>(&wire[..length]).unwrap(), None);
        }
        let items = vec![
            Frame::Int(-7),
            Frame::Bulk(&b"\r\n"[..]),
            Frame::Nil,
            Frame::Error(&b"UNKNOWN x"[..]),
        ];
        assert_eq!(parse(wire).unwrap(), Some((Frame::Array(items), wire.len())));
    }
}
