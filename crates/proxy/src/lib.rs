//! The proxy, which carries any Redis client through failures. docs/proxy.md says what it promises.
//!
//! Each client's connection is one task. Its `session` turns commands into requests, which
//! `onetrip-repeats` sends until they are answered. Its `replies` go back in the commands' order.

#![warn(missing_docs)]

mod abandoned;
mod connection;
mod gathering;
mod pauses;
mod replies;
mod session;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use onetrip_gateway::PORT_IS_FULL;
use onetrip_repeats::{Cluster, Patience, Profile};
use onetrip_transport::{Sentinel, accept_next};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::abandoned::Abandoned;
use crate::pauses::{Pauses, Reader};

/// How a proxy serves its clients.
pub struct Settings {
    /// What a client's connection begins with. Any login in it is lent to every client.
    pub profile: Arc<Profile>,
    /// For how long commands are repeated.
    pub patience: Patience,
    /// What all connections' buffers may take.
    pub memory_bytes: usize,
    /// Further ones are refused.
    pub max_connections: usize,
}

/// What a proxy's clients are doing.
#[derive(Default)]
pub struct Counts {
    /// Those that are open.
    pub connections: AtomicUsize,
    /// What their buffers take.
    pub buffer_bytes: AtomicUsize,
    /// Those that have been read.
    pub commands: AtomicU64,
    /// Connections that were refused, or closed for their buffers.
    pub dropped_connections: AtomicU64,
    /// Writes that were refused, since a client had hung up on the same one.
    pub refused_resends: AtomicU64,
}

/// What all connections share.
pub struct Proxy {
    /// The nodes that it sends to.
    pub cluster: Cluster,
    /// Since it was made.
    pub counts: Counts,
    settings: Settings,
    abandoned: Abandoned,
    pauses: Arc<Pauses>,
    phase: watch::Sender<Phase>,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Phase {
    Serving,
    /// A connection is closed as soon as it is between two calls. One that is closed within a
    /// pipeline might send all of that again.
    Stopping,
    /// No more commands are taken.
    Draining,
    /// What is still under way gets UNKNOWN.
    Ending,
}

/// Each phase of a stop, with how long it lasts at most.
const STOP: [(Phase, Duration); 3] = [
    (Phase::Stopping, Duration::from_secs(2)),
    (Phase::Draining, Duration::from_secs(18)),
    (Phase::Ending, Duration::from_secs(5)),
];

impl Proxy {
    /// It serves nobody yet.
    pub fn new(cluster: Cluster, settings: Settings) -> Arc<Proxy> {
        let (counts, abandoned, pauses) = Default::default();
        Arc::new(Proxy {
            cluster,
            counts,
            settings,
            abandoned,
            pauses,
            phase: watch::channel(Phase::Serving).0,
        })
    }

    /// Whether it has been told to stop.
    pub fn is_stopping(&self) -> bool {
        *self.phase.borrow() > Phase::Serving
    }

    /// Serves until `stop` comes, and then until its clients have their replies.
    pub async fn serve(
        self: Arc<Proxy>,
        listener: TcpListener,
        stop: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let (mut stop, mut connections) = (std::pin::pin!(stop), JoinSet::new());
        let (pauses, sentinel) = (self.pauses.clone(), Sentinel::new()?);
        let mut reader = Reader::new(&pauses);
        let watcher = tokio::spawn(async move { pauses.watch(sentinel).await });
        loop {
            tokio::select! {
                () = &mut stop => break,
                Some(_) = connections.join_next() => {}
                (socket, peer) = reader.run(accept_next(&listener)) => {
                    self.admit(socket, peer, &mut connections)
                }
            }
        }
        drop((listener, reader));
        for (phase, longest) in STOP {
            self.phase.send_replace(phase);
            _ = timeout(longest, async { while connections.join_next().await.is_some() {} }).await;
        }
        watcher.abort();
        Ok(())
    }

    fn admit(
        self: &Arc<Proxy>,
        mut socket: std::net::TcpStream,
        peer: SocketAddr,
        tasks: &mut JoinSet<()>,
    ) {
        if tasks.len() >= self.settings.max_connections {
            self.counts.dropped_connections.fetch_add(1, Relaxed);
            _ = std::io::Write::write(&mut socket, format!("-{PORT_IS_FULL}\r\n").as_bytes());
        } else if let Ok(socket) = TcpStream::from_std(socket) {
            let reader = Reader::new(&self.pauses);
            tasks.spawn(connection::serve(self.clone(), socket, peer.ip(), reader));
        }
    }
}
