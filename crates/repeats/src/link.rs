//! One connection to a node: dialing it, and moving its bytes.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use onetrip_dial::{Connector, NODE_NAME, read_text, tls_provider};
use onetrip_resp::{Splitter, Value, encode, parse};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::clock::{Clock, Freezes};
use crate::profile::Profile;

/// Three round trips to the farthest region, and a first login's slow hash, with room to spare.
pub const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
const CONNECTOR: Connector = Connector { timeout: DIAL_TIMEOUT, expects_burst: false };
/// A link's buffers shrink to the first when it is idle, and a read grows to the second.
const LEAST_BUFFER_BYTES: usize = 4 << 10;
const MOST_READ_BYTES: usize = 256 << 10;

const ASK_INFO: &[u8] = b"*2\r\n$4\r\nINFO\r\n$7\r\nonetrip\r\n";

pub type Address = Arc<str>;

/// The authority that a cluster's nodes have their certificates from.
#[derive(Clone)]
pub struct Tls(TlsConnector);

impl Tls {
    /// Trusts the authority in this PEM file, and no other.
    pub fn load(ca: &Path) -> io::Result<Tls> {
        let load = || {
            let (text, mut roots) = (read_text(std::fs::File::open(ca)?)?, RootCertStore::empty());
            roots.add_parsable_certificates(
                CertificateDer::pem_slice_iter(text.as_bytes()).flatten(),
            );
            if roots.is_empty() {
                return Err(io::Error::other("it holds no PEM certificate"));
            }
            let config = ClientConfig::builder_with_provider(tls_provider());
            let config = config.with_safe_default_protocol_versions().map_err(io::Error::other)?;
            Ok(Tls(Arc::new(config.with_root_certificates(roots).with_no_client_auth()).into()))
        };
        load().map_err(|it| io::Error::new(it.kind(), format!("cannot use {}: {it}", ca.display())))
    }
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

pub struct Link {
    pub profile: Arc<Profile>,
    /// A node of 0.5.0 has none.
    pub clock: Option<Clock>,
    /// Unless it has yet to log in.
    pub info: Option<Info>,
    pub output: Vec<u8>,
    written: usize,
    is_flushed: bool,
    input: BytesMut,
    read_bytes: usize,
    /// The size of the input's memory, which a large reply leaves behind.
    input_bytes: usize,
    splitter: Splitter,
    stream: Box<dyn Stream>,
}

/// A node's reply to `INFO onetrip`.
#[derive(Clone, PartialEq)]
pub struct Info {
    pub cluster: u64,
    pub region: String,
    pub regions: Vec<String>,
    /// Some addresses in the other regions.
    pub elsewhere: Vec<String>,
    pub shards: u16,
    pub once_ttl: Duration,
    pub request_timeout: Duration,
    /// For how long the node has not heard from a majority of regions. Releases before 0.7.0 do
    /// not say.
    pub silence: Option<Duration>,
}

impl Info {
    pub fn read(reply: &[u8]) -> Option<Info> {
        let text = str::from_utf8(reply).ok()?;
        let field = |name| text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
        let number = |name| field(name)?.parse::<u64>().ok();
        let list = |name| {
            Some(field(name)?.split(',').filter(|it| !it.is_empty()).map(String::from).collect())
        };
        Some(Info {
            cluster: u64::from_str_radix(field("cluster_id")?, 16).ok()?,
            region: field("region")?.into(),
            regions: list("regions")?,
            elsewhere: list("addresses_in_other_regions")?,
            shards: number("shards")?.try_into().ok().filter(|&shards| shards > 0)?,
            once_ttl: Duration::from_secs(number("once_ttl_s")?),
            request_timeout: Duration::from_millis(number("request_timeout_ms")?),
            silence: number("majority_heard_ms_ago").map(Duration::from_millis),
        })
    }
}

/// The text of a reply that is an error.
pub fn error_in(reply: &[u8]) -> Option<&str> {
    Some(str::from_utf8(reply.strip_prefix(b"-")?).map_or("ERR", str::trim_end))
}

pub fn invites_repeat(error: &str) -> bool {
    error.starts_with("TRYAGAIN ") || error.starts_with("UNKNOWN ")
}

/// `ResourceBusy` if the node may take the connection later, and otherwise `PermissionDenied`.
pub fn refusal(error: &str) -> io::Error {
    let is_passing = invites_repeat(error) || error.starts_with("ERR max number of clients");
    let kind = if is_passing { ErrorKind::ResourceBusy } else { ErrorKind::PermissionDenied };
    io::Error::new(kind, error)
}

fn hint(error: io::Error, hint: &str) -> io::Error {
    io::Error::new(error.kind(), format!("{error}; {hint}"))
}

impl Link {
    /// A node's own error is a [`refusal`].
    pub async fn dial(
        address: &str,
        tls: Option<&Tls>,
        profile: Arc<Profile>,
        freezes: &Freezes,
    ) -> io::Result<Link> {
        let greet =
            async |tcp| timeout(DIAL_TIMEOUT, Link::greet(tcp, tls, profile, freezes)).await?;
        CONNECTOR.connect(address, greet).await
    }

    async fn greet(
        tcp: TcpStream,
        tls: Option<&Tls>,
        profile: Arc<Profile>,
        freezes: &Freezes,
    ) -> io::Result<Link> {
        // Otherwise the kernel would go on delivering what we wrote after we have given it up.
        tcp.set_zero_linger()?;
        let stream: Box<dyn Stream> = match tls {
            Some(Tls(tls)) => {
                let name = ServerName::try_from(NODE_NAME).expect("it is a valid name");
                let advice =
                    "give the Redis port, not the peer port, and check `resp_tls` and the CA";
                Box::new(tls.connect(name, tcp).await.map_err(|error| hint(error, advice))?)
            }
            None => Box::new(tcp),
        };
        let link = Link {
            profile,
            clock: None,
            info: None,
            output: Vec::new(),
            written: 0,
            is_flushed: true,
            input: BytesMut::new(),
            read_bytes: LEAST_BUFFER_BYTES,
            input_bytes: 0,
            splitter: Splitter::default(),
            stream,
        };
        link.set_up(freezes).await
    }

    /// Gives an idle link another profile.
    pub async fn reset(mut self, profile: Arc<Profile>, freezes: &Freezes) -> io::Result<Link> {
        let reset = async {
            self.call(&["RESET"]).await.map_err(io::Error::other)?;
            Link { profile, ..self }.set_up(freezes).await
        };
        timeout(DIAL_TIMEOUT, reset).await?
    }

    async fn set_up(self, freezes: &Freezes) -> io::Result<Link> {
        let (profile, mut link) = (self.profile.clone(), self);
        profile.commands().for_each(|(words, _)| encode(&mut link.output, words));
        link.output.extend_from_slice(ASK_INFO);
        encode(&mut link.output, &["SENT"]);
        for is_optional in Vec::from_iter(profile.commands().map(|(_, it)| it)) {
            match error_in(&link.receive().await?).map(refusal) {
                Some(error) if is_optional && error.kind() == ErrorKind::PermissionDenied => {}
                Some(error) => return Err(error),
                None => {}
            }
        }
        let info = link.receive().await?;
        link.info = Info::read(&info);
        match error_in(&info) {
            Some(error) if error.starts_with("NOAUTH") => {}
            Some(error) => return Err(refusal(error)),
            None if link.info.is_none() => return Err(io::Error::other("it is no Onetrip node")),
            None => {}
        }
        link.clock = Clock::read(&link.receive().await?, freezes);
        // It has SENT but not our other options, and would run a batch's commands with no token.
        if link.clock.is_some() && link.info.as_ref().is_some_and(|info| info.silence.is_none()) {
            return Err(refusal("ERR this node runs Onetrip 0.6.0; upgrade the nodes first"));
        }
        Ok(link)
    }

    /// Writes the output, and waits for the next reply. A cache needs no push this early.
    pub async fn receive(&mut self) -> io::Result<Bytes> {
        let received = std::future::poll_fn(|cx| {
            self.write(cx)?;
            loop {
                match self.next_frame()? {
                    Some(frame) if frame[0] == b'>' => {}
                    Some(frame) => return Poll::Ready(Ok(frame)),
                    None => _ = ready!(self.poll_read(cx))?,
                }
            }
        });
        received.await.map_err(|it| hint(it, "is this a node's Redis port, and does it need TLS?"))
    }

    pub async fn call(&mut self, words: &[&str]) -> io::Result<Value> {
        encode(&mut self.output, words);
        let reply = self.receive().await?;
        error_in(&reply).map_or(Ok(()), |error| Err(refusal(error)))?;
        Ok(parse(&reply)?.ok_or(ErrorKind::InvalidData)?.0)
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.output.len() - self.written
    }

    /// Writes what the socket takes. True if that was anything.
    pub fn write(&mut self, cx: &mut Context) -> io::Result<bool> {
        let before = self.written;
        while self.written < self.output.len() {
            match Pin::new(&mut self.stream).poll_write(cx, &self.output[self.written..])? {
                Poll::Ready(0) => return Err(ErrorKind::WriteZero.into()),
                Poll::Ready(count) => {
                    (self.written, self.is_flushed) = (self.written + count, false)
                }
                Poll::Pending => break,
            }
        }
        let has_written = self.written > before;
        if self.written >= self.unwritten_bytes() {
            self.output.drain(..std::mem::take(&mut self.written));
        }
        self.is_flushed = self.is_flushed || Pin::new(&mut self.stream).poll_flush(cx)?.is_ready();
        Ok(has_written)
    }

    /// Returns how many bytes have come.
    pub fn poll_read(&mut self, cx: &mut Context) -> Poll<io::Result<usize>> {
        if self.input.capacity() - self.input.len() < self.read_bytes / 2 {
            self.input.reserve(self.read_bytes);
            self.input_bytes = self.input.capacity();
        }
        let count = ready!(pin!(self.stream.read_buf(&mut self.input)).poll(cx))?;
        self.read_bytes = (2 * count).clamp(self.read_bytes, MOST_READ_BYTES);
        Poll::Ready(if count == 0 { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(count) })
    }

    /// It shares the buffer's memory, so copy what must be kept.
    pub fn next_frame(&mut self) -> io::Result<Option<Bytes>> {
        Ok(self.splitter.next(&self.input)?.map(|length| self.input.split_to(length).freeze()))
    }

    pub fn held_bytes(&self) -> usize {
        self.input_bytes + self.output.capacity()
    }

    /// Frees what a burst has taken. It must owe no reply.
    pub fn shrink(&mut self) {
        self.output.shrink_to(LEAST_BUFFER_BYTES);
        if self.input.is_empty() && self.read_bytes > LEAST_BUFFER_BYTES {
            (self.input, self.read_bytes) = (BytesMut::new(), LEAST_BUFFER_BYTES);
            self.input_bytes = 0;
        }
    }

    /// Whether an idle link has stayed open and silent.
    pub fn is_usable(&mut self) -> bool {
        self.poll_read(&mut Context::from_waker(Waker::noop())).is_pending()
            && self.input.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    /// Dials a node that gives these replies to INFO and SENT.
    async fn dial(more_info: &str, sent: &str) -> io::Result<()> {
        let info = format!(
            "cluster_id:1\r\nregion:a\r\nregions:a\r\naddresses_in_other_regions:\r\nshards:1\r\n\
             once_ttl_s:9\r\nrequest_timeout_ms:9\r\n{more_info}"
        );
        let replies = format!("${}\r\n{info}\r\n{sent}\r\n", info.len());
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (address, freezes) = (listener.local_addr()?.to_string(), Freezes::default());
        let answer = async {
            let (mut tcp, _) = listener.accept().await?;
            tcp.write_all(replies.as_bytes()).await.map(|()| tcp)
        };
        tokio::try_join!(Link::dial(&address, None, Arc::default(), &freezes), answer).map(drop)
    }

    #[tokio::test]
    async fn a_node_of_0_6_0_is_refused_and_those_before_and_after_are_not() {
        let clock = "*2\r\n:1\r\n:1";
        assert!(dial("", clock).await.unwrap_err().to_string().contains("upgrade the nodes first"));
        dial("", "-ERR unknown command").await.unwrap();
        dial("majority_heard_ms_ago:0\r\n", clock).await.unwrap();
    }
}
