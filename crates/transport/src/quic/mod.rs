//! Moves a connection's bytes from TCP to QUIC while its path loses packets, and back.
//!
//! On TCP a lost packet holds up all that follows it for a round trip, and at 0.1% of loss a busy
//! link is held up most of the time. QUIC shows the receiver what has arrived behind a gap, so
//! [parity] can fill the gap within milliseconds. That takes more processor time and bytes, so a
//! clean path stays on TCP. So does one that passes no UDP. `journal/ordinary-networks.md` compares
//! the designs.
//!
//! Each direction stays one ordered stream of frames, and [`Signal::Switch`] in it says that the
//! next frame is on the other carrier. Nothing above this module can tell which is in use. The TCP
//! connection stays open, and its end still tells at once that the peer's process has gone.
//!
//! A switch cannot leave a carrier that has died. So once one connection that depends on QUIC gets
//! no answer, all such connections on its path end, and are dialed again on TCP. They also
//! do so once one is jammed, but for the control lane's, whose few bytes can wait for a switch.

mod backlog;
mod channel;
mod parity;
mod port;
mod window;

use std::io;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use onetrip_protocol::codec::{self, Malformed};
use onetrip_protocol::message::Lane;
use onetrip_protocol::version::Version;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use self::channel::Channel;
#[cfg(test)]
pub(crate) use self::parity::Header as ParityHeader;
use self::port::Offer;
pub(crate) use self::port::{BUFFER_BYTES, Port};
use crate::hello::wire_version;
use crate::path::{Path, Verdict};
use crate::receipts::marked_frame;
use crate::socket::LARGEST_PACKET_BYTES;
use crate::{BoxFuture, Error, Stream};

/// The first byte of a payload that is a [`Signal`]. No other payload begins with it.
const SIGNAL: u8 = 19;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Some networks give UDP only a small share. So TCP is tried once QUIC has long been behind.
const SWITCH_BACKLOG: Duration = Duration::from_secs(1);
/// What was written must arrive first. If that will take this long, the connection is given up.
const LONGEST_WAIT: Duration = Duration::from_secs(3);

/// When a node's links to other regions use QUIC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum UseQuic {
    /// The node opens no UDP port.
    Never,
    /// While the path loses packets.
    #[default]
    OnLoss,
    /// This spares a lossy link the one wait that shows its loss, and so suits a network that loses
    /// a packet every few minutes. It is not the default, since a clean link would pay for it in
    /// processor time and bytes. See `journal/ordinary-networks.md`.
    Always,
}

/// What the two ends of a connection tell each other about its carrier.
#[derive(Serialize, Deserialize)]
pub(crate) enum Signal {
    /// From the dialer, for an offer.
    Ask,
    Offer(Offer),
    Switch,
}

impl Signal {
    /// `None` if the payload is no signal.
    pub fn parse(payload: &[u8]) -> Result<Option<Signal>, Malformed> {
        payload.strip_prefix(&[SIGNAL]).map(codec::decode).transpose()
    }
}

/// What all of a node's connections share.
#[derive(Clone)]
pub(crate) struct Quic {
    pub port: Arc<OnceLock<Arc<Port>>>,
    pub required_version: Arc<AtomicU8>,
}

/// One end of one connection.
pub(crate) struct Carrier {
    quic: Quic,
    path: Arc<Path>,
    has_dialed: bool,
    state: State,
    /// Ends if the path falls silent after the channel began to open.
    silence: BoxFuture<()>,
    /// The same if it is jammed.
    jam: BoxFuture<()>,
    wants_quic: bool,
    unsent_signal: Option<Signal>,
    /// Set from when a switch is put in the output until that has been written.
    is_switching: bool,
    is_sending: bool,
    is_receiving: bool,
    /// What has arrived by QUIC.
    pub input: BytesMut,
}

enum State {
    Closed,
    Opening(BoxFuture<io::Result<Channel>>),
    Open(Box<Channel>),
}

impl Carrier {
    pub fn new(quic: Quic, path: Arc<Path>, has_dialed: bool) -> Carrier {
        Carrier {
            quic,
            silence: Box::pin(path.next_silence()),
            jam: Box::pin(path.next_jam()),
            path,
            has_dialed,
            state: State::Closed,
            wants_quic: false,
            unsent_signal: None,
            is_switching: false,
            is_sending: false,
            is_receiving: false,
            input: BytesMut::new(),
        }
    }

    /// Whether the next frame comes by QUIC.
    pub fn is_receiving(&self) -> bool {
        self.is_receiving
    }

    /// What is to be written to, if not TCP.
    pub fn sender(&mut self) -> Option<&mut Channel> {
        match &mut self.state {
            State::Open(channel) if self.is_sending => Some(channel),
            _ => None,
        }
    }

    /// Chooses the carrier for what this end sends. Call it often while it has messages to send.
    pub fn review(&mut self, now: Instant, stream: &Stream, has_cores: bool) -> Result<(), Error> {
        self.forget_ended_channel();
        let Some((port, steering)) = self.quic.port.get().zip(stream.steering.as_ref()) else {
            return Ok(());
        };
        if let State::Open(channel) = &mut self.state {
            channel.report_to(&self.path, now);
            if self.is_sending {
                self.path.note_use_of_quic(now);
            }
            let (backlog, wait) = (channel.review_backlog(now), channel.expected_wait(now));
            if backlog.max(wait) > SWITCH_BACKLOG {
                self.path.shun_quic(now);
            }
            if wait > LONGEST_WAIT {
                self.path.note_jam(now);
                return Err(Error::TimedOut);
            }
        }
        let would_help = match steering.verdict {
            Verdict::Clean => false,
            // Its own window backs off, and it outlasts a burst of losses better than CUBIC.
            Verdict::Lossy | Verdict::Full if self.is_sending => true,
            // Beside much larger packets, QUIC's 1,450 bytes would cost too much.
            Verdict::Lossy => has_cores && steering.packet_bytes <= LARGEST_PACKET_BYTES,
            Verdict::Full => false,
        };
        self.wants_quic = (would_help || port.when == UseQuic::Always)
            && self.quic.required_version.load(Ordering::Acquire) >= wire_version(Version::V0_7)
            && !self.path.shuns_quic(now);
        if self.wants_quic && matches!(self.state, State::Closed) {
            if self.has_dialed {
                self.unsent_signal = Some(Signal::Ask);
                self.begin_opening(std::future::pending());
            } else {
                self.offer(stream);
            }
        }
        Ok(())
    }

    /// The library ends one that has been out of touch for half a minute.
    fn forget_ended_channel(&mut self) {
        let is_in_use = self.is_sending || self.is_switching || self.is_receiving;
        if !is_in_use && matches!(&self.state, State::Open(channel) if channel.has_ended()) {
            self.state = State::Closed;
        }
    }

    pub fn hear(&mut self, signal: Signal, stream: &Stream) -> Result<(), Error> {
        // The end that only listens has no reviews.
        self.forget_ended_channel();
        match signal {
            Signal::Ask | Signal::Offer(_) if self.path.refuses_quic(Instant::now()) => {}
            Signal::Ask if matches!(self.state, State::Closed) => self.offer(stream),
            Signal::Offer(offer) if !matches!(self.state, State::Open(_)) => {
                if let Some(port) = self.quic.port.get().cloned() {
                    self.begin_opening(port.take_up(offer, stream.socket.tcp().peer_addr()?));
                }
            }
            // It has crossed our own offer, or the peer has yet to find that the last one ended.
            Signal::Ask | Signal::Offer(_) => {}
            Signal::Switch => {
                self.is_receiving ^= true;
                if self.is_receiving {
                    // A path that loses packets one way mostly does so both ways.
                    self.path.suspect(Instant::now());
                }
            }
        }
        Ok(())
    }

    fn offer(&mut self, stream: &Stream) {
        if let Some(port) = self.quic.port.get() {
            let (offer, accept) = port.offer(stream.counter.region);
            self.unsent_signal = Some(Signal::Offer(offer));
            self.begin_opening(accept);
        }
    }

    fn begin_opening(&mut self, open: impl Future<Output = io::Result<Channel>> + Send + 'static) {
        self.silence = Box::pin(self.path.next_silence());
        self.jam = Box::pin(self.path.next_jam());
        self.state = State::Opening(Box::pin(async { timeout(HANDSHAKE_TIMEOUT, open).await? }));
    }

    fn poll_opening(&mut self, cx: &mut Context) {
        if let State::Opening(opening) = &mut self.state
            && let Poll::Ready(opened) = opening.as_mut().poll(cx)
        {
            self.state = match opened {
                Ok(channel) => State::Open(channel.into()),
                Err(error) => {
                    tracing::debug!(%error, "a link stays on TCP, since QUIC does not get through");
                    self.path.shun_quic(Instant::now());
                    self.wants_quic = false;
                    State::Closed
                }
            };
        }
    }

    /// Adds to [`Carrier::input`]. Call it only while [`Carrier::is_receiving`].
    pub fn poll_read(&mut self, cx: &mut Context) -> Poll<Result<usize, Error>> {
        self.poll_opening(cx);
        match &mut self.state {
            State::Closed => Poll::Ready(Err(Error::Closed)),
            State::Opening(_) => Poll::Pending,
            State::Open(channel) => channel.poll_read(cx, &mut self.input),
        }
    }

    /// Does what is due, and says how many bytes of parity it has sent. Call it before writing.
    pub fn poll(&mut self, cx: &mut Context) -> usize {
        let was_opening = matches!(self.state, State::Opening(_));
        self.poll_opening(cx);
        if was_opening && self.is_receiving && !matches!(self.state, State::Opening(_)) {
            cx.waker().wake_by_ref();
        }
        if let State::Open(channel) = &mut self.state { channel.send_parity(cx) } else { 0 }
    }

    /// A frame to write next. Call it only once all earlier ones have been written.
    pub fn next_signal(&mut self) -> Option<Vec<u8>> {
        self.is_switching = self.unsent_signal.is_none()
            && self.wants_quic != self.is_sending
            && matches!(self.state, State::Open(_));
        let signal = self.unsent_signal.take().or(self.is_switching.then_some(Signal::Switch))?;
        Some(marked_frame(SIGNAL, &signal))
    }

    /// All of the output has been written.
    pub fn note_written(&mut self) {
        self.is_sending ^= std::mem::take(&mut self.is_switching);
    }

    /// That holds even after a switch back to TCP, since the switch may not have arrived.
    pub fn depends_on_quic(&self) -> bool {
        self.is_receiving || matches!(self.state, State::Open(_))
    }

    /// The peer has stopped answering. That may be QUIC's fault, so the whole path gives it up.
    pub fn note_silence(&self) {
        if self.depends_on_quic() {
            self.path.note_silence(Instant::now());
        }
    }

    /// Fails once another connection has found the path silent or jammed. It wakes an idle task for
    /// that.
    pub fn watch_path(&mut self, cx: &mut Context, lane: Lane) -> Result<(), Error> {
        let has_failed = self.depends_on_quic()
            && (self.silence.as_mut().poll(cx).is_ready()
                || lane != Lane::Control && self.jam.as_mut().poll(cx).is_ready());
        if has_failed { Err(Error::TimedOut) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::Socket;
    use crate::traffic::TrafficCounter;

    #[tokio::test]
    async fn the_end_that_only_listens_makes_a_new_offer_once_its_channel_has_ended() {
        let (port, [channel, peers]) = port::tests::connect().await;
        drop(peers);
        while !channel.has_ended() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let quic = Quic { port: Arc::new(port.into()), required_version: Arc::default() };
        let mut carrier = Carrier::new(quic, Path::new(Instant::now()).into(), false);
        carrier.state = State::Open(channel.into());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let tcp = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let counter = TrafficCounter { traffic: Arc::default(), lane: 0, region: None };
        carrier.hear(Signal::Ask, &Stream::new(Socket::Plain(tcp), counter)).unwrap();
        assert!(matches!(carrier.unsent_signal, Some(Signal::Offer(_))));
    }
}
