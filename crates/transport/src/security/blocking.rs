//! TLS for tools that talk to a Redis port without tokio.

use std::io::{self, Read, Write};

use rustls::{ClientConnection, StreamOwned};

use super::ClientTls;

/// A standard stream, with or without TLS over it.
pub enum MaybeTls<S: Read + Write> {
    /// Without TLS.
    Plain(S),
    /// With TLS.
    Tls(Box<StreamOwned<ClientConnection, S>>),
}

impl<S: Read + Write> MaybeTls<S> {
    /// The handshake happens with the first read or write.
    pub fn new(stream: S, tls: Option<&ClientTls>) -> io::Result<MaybeTls<S>> {
        let Some(tls) = tls else { return Ok(MaybeTls::Plain(stream)) };
        let connection =
            ClientConnection::new(tls.config(), ClientTls::name()).map_err(io::Error::other)?;
        Ok(MaybeTls::Tls(Box::new(StreamOwned::new(connection, stream))))
    }

    /// The stream beneath any TLS, for setting its options.
    pub fn socket(&self) -> &S {
        match self {
            MaybeTls::Plain(stream) => stream,
            MaybeTls::Tls(tls) => tls.get_ref(),
        }
    }

    /// Whether it uses TLS, which may hold input that the socket no longer shows.
    pub fn is_tls(&self) -> bool {
        matches!(self, MaybeTls::Tls(_))
    }

    fn writer(&mut self) -> &mut dyn Write {
        match self {
            MaybeTls::Plain(stream) => stream,
            MaybeTls::Tls(tls) => tls,
        }
    }
}

impl<S: Read + Write> Read for MaybeTls<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            MaybeTls::Plain(stream) => stream.read(buffer),
            MaybeTls::Tls(tls) => tls.read(buffer),
        }
    }
}

impl<S: Read + Write> Write for MaybeTls<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writer().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer().flush()
    }
}
