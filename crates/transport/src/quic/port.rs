//! A node's UDP port, and how a QUIC connection is made and authenticated.
//!
//! A QUIC connection is always introduced by a TCP connection, whose two ends have proved who they
//! are. The end that was dialed sends an [`Offer`] there, and the dialer takes it up. So the QUIC
//! connection is as trustworthy as that one, with or without the cluster's certificates, and the
//! port accepts nobody else.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use onetrip_protocol::ids::Region;
use parking_lot::Mutex;
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{
    AckFrequencyConfig, ClientConfig, ConnectionId, EndpointConfig, Incoming, ServerConfig,
    TokioRuntime, TransportConfig,
};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use subtle::ConstantTimeEq;
use tokio::sync::oneshot;

use super::channel::Channel;
use super::window::Windows;
use super::{UseQuic, parity};
use crate::NodeTls;
use crate::security::{passing_identity, trusting_only};

/// The most that one connection has in flight. That is 80 MB/s over 200 ms.
pub const WINDOW_BYTES: u32 = 16 << 20;
/// For the socket, which all peers share. The kernel caps it at `rmem_max` and `wmem_max`.
pub const BUFFER_BYTES: usize = 4 << 20;
/// Both directions of the stream begin with the secret.
const SECRET_BYTES: usize = 32;

type OfferId = [u8; 16];

#[derive(Clone, Serialize, Deserialize)]
pub struct Offer {
    /// The dialer trusts this certificate and no other.
    certificate: Vec<u8>,
    /// Names the dialer's first packet, in the clear. Its first byte is the dialer's region, as in
    /// a [`Preamble`](crate::Preamble).
    id: OfferId,
    /// The dialer's proof, which it sends once all is encrypted.
    secret: [u8; SECRET_BYTES],
}

pub struct Port {
    pub when: UseQuic,
    endpoint: quinn::Endpoint,
    certificate: CertificateDer<'static>,
    offers: Mutex<HashMap<OfferId, oneshot::Sender<Incoming>>>,
}

impl Port {
    /// The current runtime receives its packets.
    pub fn open(socket: &UdpSocket, when: UseQuic) -> io::Result<Arc<Port>> {
        SockRef::from(socket).set_recv_buffer_size(BUFFER_BYTES)?;
        SockRef::from(socket).set_send_buffer_size(BUFFER_BYTES)?;
        let (certificate, server) = server_config()?;
        let (config, runtime) = (EndpointConfig::default(), Arc::new(TokioRuntime));
        let endpoint = quinn::Endpoint::new(config, Some(server), socket.try_clone()?, runtime)?;
        refuse_marks(socket);
        let port = Arc::new(Port { when, endpoint, certificate, offers: Mutex::default() });
        tokio::spawn(port.clone().hand_out_dialers());
        Ok(port)
    }

    async fn hand_out_dialers(self: Arc<Port>) {
        while let Some(dialer) = self.endpoint.accept().await {
            let id = OfferId::try_from(&dialer.orig_dst_cid()[..]);
            match id.ok().and_then(|id| self.offers.lock().remove(&id)) {
                Some(offerer) => _ = offerer.send(dialer).map_err(Incoming::ignore),
                None => dialer.ignore(),
            }
        }
    }

    /// The offer stands for as long as the future is kept.
    pub fn offer(
        &self,
        region: Option<Region>,
    ) -> (Offer, impl Future<Output = io::Result<Channel>> + use<>) {
        let (mut id, secret): (OfferId, [u8; SECRET_BYTES]) = rand::random();
        id[0] = region.unwrap_or(u8::MAX);
        let (hand_over, dialer) = oneshot::channel();
        let mut offers = self.offers.lock();
        offers.retain(|_, offerer| !offerer.is_closed());
        offers.insert(id, hand_over);
        let accept = async move {
            let connection = dialer.await.map_err(io::Error::other)?.await?;
            let (mut send, mut receive) = connection.accept_bi().await?;
            expect_secret(&mut receive, secret).await?;
            send.write_all(&secret).await?;
            Ok(Channel::new(connection, send, receive, SECRET_BYTES as u64))
        };
        (Offer { certificate: self.certificate.to_vec(), id, secret }, accept)
    }

    pub async fn take_up(self: Arc<Port>, offer: Offer, at: SocketAddr) -> io::Result<Channel> {
        let Offer { certificate, id, secret } = offer;
        let mut config = client_config(certificate.into())?;
        config.initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&id)));
        let connecting = self.endpoint.connect_with(config, at, NodeTls::NODE_NAME);
        let connection = connecting.map_err(io::Error::other)?.await?;
        let (mut send, mut receive) = connection.open_bi().await?;
        send.write_all(&secret).await?;
        expect_secret(&mut receive, secret).await?;
        Ok(Channel::new(connection, send, receive, SECRET_BYTES as u64))
    }
}

/// The library lets routers mark its packets for congestion in place of dropping them, but does not
/// say how many were marked, and our [window](super::window) goes by their share. It stops that
/// once it finds that the peer does not see the marks. Routers then drop packets, as they do for
/// TCP.
fn refuse_marks(socket: &UdpSocket) {
    // A socket may have only one of the two.
    _ = SockRef::from(socket).set_recv_tos_v4(false);
    _ = SockRef::from(socket).set_recv_tclass_v6(false);
}

async fn expect_secret(from: &mut quinn::RecvStream, secret: [u8; SECRET_BYTES]) -> io::Result<()> {
    let mut shown = [0; SECRET_BYTES];
    from.read_exact(&mut shown).await.map_err(io::Error::other)?;
    if !bool::from(shown.ct_eq(&secret)) {
        return Err(io::Error::other("the other side does not know the offer's secret"));
    }
    Ok(tokio::task::spawn_blocking(parity::prepare).await?)
}

fn server_config() -> io::Result<(CertificateDer<'static>, ServerConfig)> {
    let (certificate, tls) = passing_identity().map_err(io::Error::other)?;
    let tls = QuicServerConfig::try_from(tls).map_err(io::Error::other)?;
    let mut config = ServerConfig::with_crypto(Arc::new(tls));
    config.transport_config(transport());
    Ok((certificate, config))
}

fn client_config(certificate: CertificateDer<'static>) -> io::Result<ClientConfig> {
    let tls = trusting_only(certificate).map_err(io::Error::other)?;
    let tls = QuicClientConfig::try_from(tls).map_err(io::Error::other)?;
    let mut config = ClientConfig::new(Arc::new(tls));
    config.transport_config(transport());
    Ok(config)
}

fn transport() -> Arc<TransportConfig> {
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(32_u32.into()).max_ack_delay(Some(Duration::from_millis(10)));
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(1_u32.into())
        .max_concurrent_uni_streams(0_u32.into())
        .stream_receive_window(WINDOW_BYTES.into())
        .send_window(WINDOW_BYTES.into())
        // Packets may overtake each other, so only time shows one to be lost, as in Linux's TCP.
        .packet_threshold(u32::MAX)
        .time_threshold(1.5)
        .initial_rtt(Duration::from_millis(150))
        // A firewall forgets a silent flow of UDP after half a minute.
        .keep_alive_interval(Some(Duration::from_secs(10)))
        .ack_frequency_config(Some(acks))
        .congestion_controller_factory(Arc::new(Windows));
    Arc::new(config)
}

#[cfg(test)]
pub(super) mod tests {
    use std::collections::BTreeMap;
    use std::time::Instant;

    use quinn_proto::{DatagramEvent, Dir, Endpoint};

    use super::*;

    fn open() -> Arc<Port> {
        Port::open(&UdpSocket::bind("127.0.0.1:0").unwrap(), UseQuic::Always).unwrap()
    }

    /// The offerer's port, with its end of a channel and the dialer's.
    pub async fn connect() -> (Arc<Port>, [Channel; 2]) {
        let offerer = open();
        let (offer, accept) = offerer.offer(None);
        let dial = open().take_up(offer, offerer.endpoint.local_addr().unwrap());
        (offerer, tokio::try_join!(accept, dial).unwrap().into())
    }

    /// Whether the offerer and the dialer each got a connection.
    async fn connects(change: impl FnOnce(&mut Offer)) -> (bool, bool) {
        let (offerer, dialer) = (open(), open());
        let (mut offer, accept) = offerer.offer(None);
        change(&mut offer);
        let dial = dialer.take_up(offer, offerer.endpoint.local_addr().unwrap());
        let (accepted, dialed) = tokio::join!(accept, dial);
        (accepted.is_ok(), dialed.is_ok())
    }

    #[tokio::test]
    async fn each_end_must_be_the_one_that_the_offer_names() {
        assert_eq!(connects(|_| {}).await, (true, true));
        assert_eq!(connects(|offer| offer.secret[31] ^= 1).await, (false, false));
        let other = open().certificate.to_vec();
        assert_eq!(connects(|offer| offer.certificate = other).await, (false, false));
    }

    #[tokio::test]
    async fn a_port_does_not_see_marks_for_congestion() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let _port = Port::open(&socket, UseQuic::Always).unwrap();
        assert!(!SockRef::from(&socket).recv_tos_v4().unwrap());
    }

    /// On a simulated clock, packets take 40 ms, and every fourth takes 50.
    #[test]
    fn packets_that_overtake_each_other_are_not_lost() {
        let ((certificate, server), began) = (server_config().unwrap(), Instant::now());
        let (address, ms) = (SocketAddr::from(([127, 0, 0, 1], 1)), Duration::from_millis);
        let mut ends = [None, Some(Arc::new(server))]
            .map(|server| (Endpoint::new(Arc::default(), server, false, Some([0; 32])), None));
        let config = client_config(certificate).unwrap();
        ends[0].1 = Some(ends[0].0.connect(began, config, address, NodeTls::NODE_NAME).unwrap().1);
        let mut under_way = BTreeMap::<(Instant, u32, bool), Vec<u8>>::new();
        let (mut number, mut stream) = (0, None);
        for now in (0..2_000).map(|at| began + ms(at)) {
            for ((_, _, to), packet) in under_way.extract_if(.., |&(due, ..), _| due <= now) {
                let ((endpoint, connection), spare) = (&mut ends[usize::from(to)], &mut Vec::new());
                match endpoint.handle(now, address, None, None, packet[..].into(), spare) {
                    Some(DatagramEvent::NewConnection(dialer)) => {
                        *connection = Some(endpoint.accept(dialer, now, spare, None).unwrap().1)
                    }
                    Some(DatagramEvent::ConnectionEvent(_, event)) => {
                        connection.as_mut().unwrap().handle_event(event)
                    }
                    _ => {}
                }
            }
            let dialer = ends[0].1.as_mut().unwrap();
            stream = stream.or_else(|| dialer.streams().open(Dir::Bi));
            stream.inspect(|&it| _ = dialer.send_stream(it).write(&[0; 2_000]).unwrap());
            for ((_, connection), to) in ends.iter_mut().zip([true, false]) {
                let (Some(connection), mut packet) = (connection, Vec::new()) else { continue };
                connection.handle_timeout(now);
                while connection.poll_transmit(now, 1, &mut packet).is_some() {
                    number += 1;
                    let due = now + ms(if number % 4 == 0 { 50 } else { 40 });
                    under_way.insert((due, number, to), std::mem::take(&mut packet));
                }
            }
        }
        let path = ends[0].1.as_ref().unwrap().stats().path;
        assert!(path.sent_packets > 2_000 && path.lost_packets < 10, "{path:?}");
    }

    #[tokio::test]
    async fn a_dialer_without_an_offer_is_ignored() {
        let (offerer, dialer) = (open(), open());
        let (mut offer, _accept) = offerer.offer(None);
        offer.id[1] ^= 1;
        tokio::spawn(dialer.take_up(offer, offerer.endpoint.local_addr().unwrap()));
        while offerer.endpoint.stats().ignored_handshakes == 0 {
            assert_eq!(offerer.offers.lock().len(), 1);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(offerer.endpoint.open_connections(), 0);
    }
}
