//! The listener, and what all its connections share.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_client::Client;
use onetrip_commands::Reply;
use onetrip_transport::{BoxFuture, IoPool, Security, Socket, accept_next};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::connection::Connection;
use crate::scan::Cursors;
use crate::scripts::Scripts;
use crate::turnstile::Turnstile;

const TLS_TIMEOUT: Duration = Duration::from_secs(10);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct Limits {
    pub max_connections: usize,
    /// Bound on the large buffers of all connections together. Beyond it, one that grows past an even share is closed.
    pub buffer_bytes: usize,
    pub once_ttl_ms: u64,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits { max_connections: 18_000, buffer_bytes: 512 << 20, once_ttl_ms: 600_000 }
    }
}

/// Answers `ONETRIP <subcommand> ...`. Any user may ask for `STATUS`; the rest is for admins.
pub trait Admin: Send + Sync + 'static {
    /// `args` starts with the subcommand. The future runs on an IO thread, so it must not block, and it
    /// is dropped if the connection breaks.
    fn call(&self, args: Vec<Bytes>) -> BoxFuture<Reply>;
}

#[derive(Clone, Copy, Debug, Default)]
pub struct GatewayStats {
    pub connections: u64,
    pub buffer_bytes: u64,
    /// These are totals since the start.
    pub accepted_connections: u64,
    pub refused_connections: u64,
    pub failed_logins: u64,
}

#[derive(Clone)]
pub struct Gateway(Arc<Shared>);

pub(crate) struct Shared {
    pub client: Client,
    pub limits: Limits,
    pub security: Security,
    pub admin: Arc<dyn Admin>,
    pub scripts: Scripts,
    pub cursors: Cursors,
    pub started: Instant,
    pub draining: AtomicBool,
    pub buffer_bytes: AtomicUsize,
    pub failed_logins: AtomicU64,
    connections: AtomicUsize,
    accepted: AtomicU64,
    refused: AtomicU64,
}

impl Shared {
    pub fn stats(&self) -> GatewayStats {
        GatewayStats {
            connections: self.connections.load(Relaxed) as u64,
            buffer_bytes: self.buffer_bytes.load(Relaxed) as u64,
            accepted_connections: self.accepted.load(Relaxed),
            refused_connections: self.refused.load(Relaxed),
            failed_logins: self.failed_logins.load(Relaxed),
        }
    }
}

impl Gateway {
    pub fn new(client: Client, limits: Limits, security: Security, admin: Arc<dyn Admin>) -> Gateway {
        Gateway(Arc::new(Shared {
            client,
            limits,
            security,
            admin,
            scripts: Scripts::default(),
            cursors: Cursors::default(),
            started: Instant::now(),
            draining: AtomicBool::new(false),
            buffer_bytes: AtomicUsize::new(0),
            failed_logins: AtomicU64::new(0),
            connections: AtomicUsize::new(0),
            accepted: AtomicU64::new(0),
            refused: AtomicU64::new(0),
        }))
    }

    /// Starts accepting connections, and spreads them over the pool's threads.
    pub fn serve(&self, listener: std::net::TcpListener, pool: &IoPool) -> io::Result<()> {
        onetrip_transport::prepare_listener(&listener)?;
        pool.spawn(accept_all(self.0.clone(), listener, pool.clone()));
        Ok(())
    }

    pub fn stats(&self) -> GatewayStats {
        self.0.stats()
    }

    /// Answers new commands with TRYAGAIN from now on, and gives those under way a moment to finish, so
    /// that stopping the node leaves no caller in doubt. Each connection is closed once it is owed nothing.
    pub async fn drain(&self) {
        const POLL: Duration = Duration::from_millis(10);
        self.0.draining.store(true, Relaxed);
        let began = Instant::now();
        while self.0.client.stats().pending > 0 && began.elapsed() < DRAIN_TIMEOUT {
            sleep(POLL).await;
        }
        // The last replies have yet to be written.
        sleep(POLL).await;
    }
}

async fn accept_all(shared: Arc<Shared>, listener: std::net::TcpListener, pool: IoPool) {
    let listener = TcpListener::from_std(listener).expect("the listener is non-blocking");
    let turnstiles: Vec<_> = pool.threads().iter().cloned().map(Turnstile::start).collect();
    loop {
        let (mut tcp, address) = accept_next(&listener).await;
        if shared.draining.load(Relaxed) {
            return;
        }
        if shared.connections.load(Relaxed) >= shared.limits.max_connections {
            shared.refused.fetch_add(1, Relaxed);
            let _ = tcp.write(b"-ERR max number of clients reached\r\n");
            continue;
        }
        shared.connections.fetch_add(1, Relaxed);
        let number = shared.accepted.fetch_add(1, Relaxed) as usize;
        let (shared, turnstile) = (shared.clone(), turnstiles[number % turnstiles.len()].clone());
        turnstile.thread.clone().spawn(async move {
            if let Err(error) = serve_one(&shared, tcp, turnstile).await {
                tracing::debug!(%address, %error, "a Redis connection ended badly");
            }
            shared.connections.fetch_sub(1, Relaxed);
        });
    }
}

async fn serve_one(
    shared: &Arc<Shared>,
    tcp: std::net::TcpStream,
    turnstile: Arc<Turnstile>,
) -> io::Result<()> {
    let tcp = TcpStream::from_std(tcp)?;
    let socket = match &shared.security.tls {
        // Boxed, or every plain connection's task would be as large as a handshake.
        Some(tls) => Box::pin(timeout(TLS_TIMEOUT, tls.accept_redis_client(tcp))).await??,
        None => Socket::Plain(tcp),
    };
    Connection::new(shared.clone(), socket, turnstile).run().await
}
