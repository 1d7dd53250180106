//! A small RESP2 client. It shares no parser with the server, so that it can catch the server's
//! mistakes.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

pub use onetrip_resp::{Frame, Value, encode, parse};
use onetrip_transport::MaybeTls;

use crate::login;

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
