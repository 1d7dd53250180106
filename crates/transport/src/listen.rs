//! Accepting connections, and deciding what each dialer may do.
//!
//! All checks of identity happen here, once for each connection: the wire version, the cluster, the
//! node that was meant, the credentials, and whether those allow the lane.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{ClientId, NodeId};
use onetrip_protocol::message::Lane;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::frame::MAX_FRAME_BYTES;
use crate::hello::{ADMIN_LANE, Answer, Credentials, Hello};
use crate::traffic::{Traffic, TrafficCounter};
use crate::validate::Validator;
use crate::{
    Access, Endpoint, Error, FairnessLimiter, Handler, IoThread, Link, LogLimiter, NODE_CHANNEL,
    Preamble, Refusal, Security, Socket, SocketLimits, Stream, Unauthenticated, WIRE_VERSION,
    Welcome, accept_next, connection, prepare_listener,
};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_USER_FRAME_BYTES: usize = 16 << 20;

/// What an accepted dialer came for.
enum Purpose {
    Peer { node: NodeId, boot: u64, cluster: Option<u64>, lane: Lane },
    Snapshot { node: NodeId, boot: u64 },
    Pair { node: NodeId, client: ClientId, joins: bool },
    Client { client: ClientId, access: Access, user: Option<usize> },
    Call(Access),
}

impl Purpose {
    fn access(&self) -> Access {
        match *self {
            Purpose::Peer { .. } | Purpose::Snapshot { .. } | Purpose::Pair { .. } => {
                Access::Member
            }
            Purpose::Client { access, .. } | Purpose::Call(access) => access,
        }
    }
}

impl Endpoint {
    /// Starts accepting connections. Call it once.
    pub fn serve(
        &self,
        listener: std::net::TcpListener,
        handler: Arc<dyn Handler>,
    ) -> io::Result<()> {
        prepare_listener(&listener)?;
        assert!(self.0.handler.set(handler.clone()).is_ok(), "an endpoint serves once");
        let early: Vec<ClientId> = self.0.clients.read().by_client.keys().copied().collect();
        early.into_iter().for_each(|client| handler.client_connected(client));
        self.0.pool.spawn(accept_all(self.clone(), listener));
        Ok(())
    }
}

/// Those of one network thread. Each kind of dialer queues among its own, and nodes' links in none.
struct Limiters {
    strangers: Arc<FairnessLimiter>,
    readers: Arc<FairnessLimiter>,
    writers: Arc<FairnessLimiter>,
}

impl Limiters {
    fn start(thread: &IoThread) -> Arc<Limiters> {
        let start = || FairnessLimiter::start(thread);
        Arc::new(Limiters { strangers: start(), readers: start(), writers: start() })
    }

    fn of_user(&self, access: Access) -> Arc<FairnessLimiter> {
        if access < Access::ReadWrite { &self.readers } else { &self.writers }.clone()
    }
}

async fn accept_all(endpoint: Endpoint, listener: std::net::TcpListener) {
    let listener = TcpListener::from_std(listener).expect("the listener is non-blocking");
    let handshakes = Unauthenticated::new(SocketLimits::of_this_process().handshakes);
    let pool = &endpoint.0.pool;
    let limiters: Vec<_> = pool.threads().iter().map(Limiters::start).collect();
    let warnings = Arc::new(LogLimiter::default());
    loop {
        let (tcp, address) = accept_next(&listener).await;
        let mut permit = handshakes.admit(address.ip()).await;
        let (endpoint, number) = (endpoint.clone(), pool.pick_number());
        let (thread, limiters) = (pool.threads()[number].clone(), limiters[number].clone());
        let warnings = warnings.clone();
        thread.clone().spawn(async move {
            let outcome = async {
                let handshake = limiters.strangers.in_turns(handshake(&endpoint, tcp));
                let handshake = permit.unless_evicted(timeout(HANDSHAKE_TIMEOUT, handshake));
                let (stream, purpose) = handshake.await.ok_or(Error::TimedOut)???;
                drop(permit);
                serve(&endpoint, thread, &limiters, stream, purpose).await
            };
            match outcome.await {
                Ok(()) | Err(Error::Closed | Error::Refused(Refusal::Starting)) => {}
                Err(error @ (Error::Io(_) | Error::TimedOut)) => {
                    tracing::debug!(%address, %error, "lost a dialer")
                }
                Err(error) => {
                    if let Some(left_out) = warnings.admit(Instant::now()) {
                        tracing::warn!(%address, %error, left_out, "turned a dialer away")
                    }
                }
            }
        });
    }
}

/// What a dialer says before it is answered.
pub(crate) struct Greeting {
    pub preamble: Preamble,
    /// Not decoded, since it may be of another version.
    pub hello: Bytes,
    /// Its certificate is a node's.
    pub certified: bool,
}

pub(crate) async fn greet(
    tcp: std::net::TcpStream,
    security: &Security,
    traffic: Arc<Traffic>,
) -> Result<(Stream, Greeting), Error> {
    let mut tcp = TcpStream::from_std(tcp)?;
    let mut preamble = [0; Preamble::BYTES];
    tcp.read_exact(&mut preamble).await?;
    let preamble = Preamble::decode(preamble)?;
    let (socket, certified) = match &security.tls {
        Some(tls) => tls.accept_peer(tcp).await?,
        None => (Socket::Plain(tcp), false),
    };
    let mut stream = Stream::new(
        socket,
        TrafficCounter { traffic, lane: preamble.lane, region: preamble.region },
    );
    let hello = stream.recv().await?;
    Ok((stream, Greeting { preamble, hello, certified }))
}

async fn handshake(
    endpoint: &Endpoint,
    tcp: std::net::TcpStream,
) -> Result<(Stream, Purpose), Error> {
    let (mut stream, Greeting { preamble, hello, certified }) =
        greet(tcp, &endpoint.0.security, endpoint.dialer().traffic).await?;
    let purpose = match preamble.version {
        WIRE_VERSION => admit(endpoint, preamble, codec::decode(&hello)?, certified).await,
        offered => Err(Refusal::UnknownVersion { offered, speaks: WIRE_VERSION }),
    };
    let answer: Answer = match &purpose {
        Ok(purpose) => Ok(Welcome {
            from: endpoint.identity(),
            access: purpose.access(),
            client: endpoint.client_id(),
            once_ttl_ms: endpoint.0.once_ttl_ms.load(Ordering::Relaxed),
        }),
        Err(refusal) => Err(refusal.clone()),
    };
    stream.send(&codec::encode(&answer)).await?;
    Ok((stream, purpose?))
}

async fn admit(
    endpoint: &Endpoint,
    preamble: Preamble,
    hello: Hello,
    certified: bool,
) -> Result<Purpose, Refusal> {
    let (own, security) = (endpoint.identity(), &endpoint.0.security);
    check_cluster(endpoint, hello.cluster)?;
    if let Some(expected) = hello.target.filter(|&node| node != own.node) {
        return Err(Refusal::OtherNode { expected, found: own.node });
    }
    let user = match &hello.credentials {
        Credentials::User { name, .. } => security.users.number_of(name.as_bytes()),
        _ => None,
    };
    let (node, access) = match hello.credentials {
        Credentials::Member { node, secret } if security.is_member(certified, secret.as_ref()) => {
            (node, Access::Member)
        }
        Credentials::Member { .. } => return Err(Refusal::NotMember),
        Credentials::User { name, password } => (
            None,
            security
                .users
                .login(name.as_bytes(), password.expose())
                .await
                .ok_or(Refusal::BadPassword)?,
        ),
        Credentials::Anonymous => {
            (None, security.users.anonymous().ok_or(Refusal::PasswordRequired)?)
        }
    };
    match (preamble.message_lane(), node, hello.client) {
        (Some(Lane::Client), Some(_), Some(_)) if endpoint.0.own_client.get().is_none() => {
            Err(Refusal::Starting)
        }
        // The client may be of an earlier cluster at this address. It would judge our answers by
        // that cluster's terms and commit indexes.
        (Some(Lane::Client), ..) if own.cluster.is_none() => Err(Refusal::Starting),
        (Some(Lane::Client), Some((node, _)), Some(key)) => {
            Ok(Purpose::Pair { node, client: key.id(), joins: hello.joins_pair })
        }
        (Some(Lane::Client), _, Some(_)) if endpoint.client_count() >= most_clients(access) => {
            Err(Refusal::TooManyClients)
        }
        (Some(Lane::Client), _, Some(key)) => {
            Ok(Purpose::Client { client: key.id(), access, user })
        }
        (Some(Lane::Client), _, None) => Err(Refusal::WrongLane),
        (Some(Lane::Snapshot), Some((node, boot)), _) => Ok(Purpose::Snapshot { node, boot }),
        (Some(lane), Some((node, boot)), _) => {
            Ok(Purpose::Peer { node, boot, cluster: hello.cluster, lane })
        }
        _ if preamble.lane == ADMIN_LANE && access >= Access::Admin => Ok(Purpose::Call(access)),
        _ => Err(Refusal::WrongLane),
    }
}

/// With this many clients connected, a new one with this access is refused.
fn most_clients(access: Access) -> usize {
    let places = SocketLimits::of_this_process().native_clients;
    match access {
        Access::ReadOnly => SocketLimits::open_to_readers(places),
        Access::ReadWrite | Access::Admin => places,
        Access::Member => usize::MAX,
    }
}

/// Passes if either side has yet to learn its cluster.
fn check_cluster(endpoint: &Endpoint, dialers: Option<u64>) -> Result<(), Refusal> {
    match (dialers, endpoint.identity().cluster) {
        (Some(expected), Some(found)) if expected != found => {
            Err(Refusal::OtherCluster { expected, found })
        }
        _ => Ok(()),
    }
}

async fn serve(
    endpoint: &Endpoint,
    thread: IoThread,
    limiters: &Limiters,
    mut stream: Stream,
    purpose: Purpose,
) -> Result<(), Error> {
    let handler = endpoint.0.handler.get().expect("set before accepting");
    stream.limit = MAX_FRAME_BYTES;
    match purpose {
        Purpose::Peer { node, boot, cluster, lane } => {
            let nothing_to_say = Link::new(0).add_writer(thread);
            let outcome = connection::run(stream, lane, &nothing_to_say, |frame| {
                // We may have learned our cluster since the hello.
                check_cluster(endpoint, cluster)?;
                let frame = frame.filtered(|shard, message| {
                    if shard == NODE_CHANNEL {
                        handler.node_message(node, Bytes::copy_from_slice(message));
                    }
                    shard != NODE_CHANNEL
                });
                if frame.size_bytes() > 0 && !endpoint.is_refused((node, boot)) {
                    handler.peer_frame(node, lane, frame);
                }
                Ok(())
            })
            .await;
            if lane == Lane::Control {
                handler.peer_hung_up(node);
            }
            outcome
        }
        Purpose::Snapshot { node, boot } => {
            if !endpoint.is_refused((node, boot)) {
                handler.stream(node, stream).await;
            }
            Ok(())
        }
        Purpose::Pair { node, client, joins } => {
            let pair = if joins {
                endpoint.find_pair(node, client).ok_or(Error::Closed)?
            } else {
                endpoint.begin_pair(node, client)
            };
            pair.run(thread, stream).await
        }
        Purpose::Client { client, access, user } => {
            if access < Access::Member {
                stream.limit = MAX_USER_FRAME_BYTES;
                stream.share = Some(endpoint.0.client_buffers.share(Some(access), user));
                stream.limiter = Some(limiters.of_user(access));
                stream.is_readers = access < Access::ReadWrite;
            }
            let link = Link::new(endpoint.0.dialer.queue_bound_bytes(Lane::Client));
            endpoint.add_client(client, link.clone());
            let outcome =
                connection::run(stream, Lane::Client, &link.add_writer(thread), |frame| {
                    if access < Access::Member {
                        Validator {
                            client,
                            access,
                            shards: endpoint.0.shards.load(Ordering::Relaxed),
                            regions: endpoint.0.regions.load(Ordering::Relaxed),
                        }
                        .check(&frame)?;
                    }
                    match access < Access::ReadWrite {
                        true => handler.reader_frame(client, frame),
                        false => handler.client_frame(client, frame),
                    }
                    Ok(())
                })
                .await;
            endpoint.remove_client(client, &link);
            outcome
        }
        Purpose::Call(_) => loop {
            let request = stream.recv().await?;
            stream.send(&handler.call(request).await).await?;
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_leave_places_for_other_users_clients() {
        assert!(most_clients(Access::ReadOnly) < most_clients(Access::ReadWrite));
    }
}
