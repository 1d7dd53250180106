//! The listener, which accepts connections and spreads them over the network threads.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use foldhash::quality::SeedableRandomState;
use onetrip_driver::Uptime;
use onetrip_services::Services;
use onetrip_transport::{
    IoPool, NodeTls, Socket, SocketLimits, Unauthenticated, UnauthenticatedPermit, accept_next,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore};
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use crate::budget::{Account, Budget};
use crate::connection::Connection;
use crate::directory::Directory;
use crate::door::RefusedTokens;
use crate::earlier_releases::EarlierReleases;
use crate::error_counts::ErrorCounts;
use crate::lease::Lease;
use crate::limiters::Limiters;
use crate::refusal::refuse;
use crate::shared::{Admin, Limits, Shared};
use crate::users::Users;

const TLS_TIMEOUT: Duration = Duration::from_secs(10);
/// What a stranger can make TLS hold: 64 KiB of an unfinished message, as much of unread replies,
/// and a record.
const TLS_STRANGER_BYTES: usize = 160 << 10;
/// Fewer than a pass has time to shake hands with, so that a crowd of clients waits in the kernel,
/// where none is evicted.
const TLS_ACCEPTS_A_PASS: usize = 8;
const LEAST_DRAIN: Duration = Duration::from_secs(2);
/// The connections need one turn each to answer what is left. Only a stuck thread takes this long.
const LAST_CALL: Duration = Duration::from_secs(2);

/// Serves Redis clients on one port. Clones share everything.
#[derive(Clone)]
pub struct Gateway(Arc<Shared>);

impl Gateway {
    /// Makes a gateway that sends its commands through the client of `services`. It accepts nobody
    /// until [`Gateway::serve`].
    pub fn new(
        services: Arc<Services>,
        limits: Limits,
        tls: Option<NodeTls>,
        users: Arc<Users>,
        lease: Arc<Lease>,
        admin: Arc<dyn Admin>,
        directory: Arc<Directory>,
    ) -> Gateway {
        Gateway(Arc::new(Shared {
            client: services.client.clone(),
            earlier_releases: EarlierReleases::new(admin.clone()),
            libraries: admin.libraries(),
            change_of_libraries: Default::default(),
            scripts: admin.scripts(),
            services,
            budget: Budget::new(limits.buffer_bytes),
            unauthenticated: Account::new(false),
            buffer_warnings: Default::default(),
            refusal_warnings: Default::default(),
            readers_places: Arc::new(Semaphore::new(SocketLimits::open_to_readers(limits.places))),
            refused_tokens: RefusedTokens::new(
                limits.refusals_bytes,
                SeedableRandomState::random(),
            ),
            limits,
            tls,
            users,
            lease,
            admin,
            directory,
            roster: Default::default(),
            command_counts: Default::default(),
            key_count: Arc::default(),
            errors: ErrorCounts::default(),
            started: Uptime::now(),
            draining: AtomicBool::new(false),
            debts: Arc::default(),
            bulk_loads: Arc::default(),
            is_out_of_time: AtomicBool::new(false),
            last_call: Notify::new(),
            connections: AtomicUsize::new(0),
            accepted: AtomicU64::new(0),
            refused: AtomicU64::new(0),
        }))
    }

    /// Starts accepting connections, and spreads them over the pool's threads.
    pub fn serve(&self, listener: std::net::TcpListener, pool: &IoPool) -> io::Result<()> {
        onetrip_transport::prepare_listener(&listener)?;
        pool.spawn(crate::pasted::move_once_finalized(Arc::downgrade(&self.0)));
        let start = |it| Limiters::start(it, &self.0.client, self.0.command_counts.add_thread());
        let limiters = pool.threads().iter().map(start).collect::<io::Result<_>>()?;
        pool.spawn(accept_all(self.0.clone(), listener, limiters));
        Ok(())
    }

    /// Answers new commands with TRYAGAIN from now on, and lets those under way finish, so that
    /// stopping the node leaves no caller in doubt. They get a moment, and more while they are
    /// `worth_waiting` for. The rest are answered with an error. Each connection is closed once it
    /// is owed nothing.
    pub async fn drain(&self, worth_waiting: impl Fn() -> bool) {
        const POLL: Duration = Duration::from_millis(10);
        self.0.draining.store(true, Relaxed);
        self.0.services.waiters.stop();
        let began = Uptime::now();
        // A FLUSHDB is between its requests at times, and a long reply outlasts its request.
        let has_debts = || Arc::strong_count(&self.0.debts) > 1;
        while (self.0.client.stats().pending > 0
            || self.0.services.waiters.count() > 0
            || has_debts())
            && (began.elapsed() < LEAST_DRAIN || worth_waiting())
        {
            sleep(POLL).await;
        }
        self.0.is_out_of_time.store(true, Relaxed);
        self.0.last_call.notify_waiters();
        let called = Uptime::now();
        while has_debts() && called.elapsed() < LAST_CALL {
            sleep(POLL).await;
        }
        // The last replies have yet to be written.
        sleep(POLL).await;
    }
}

async fn accept_all(shared: Arc<Shared>, listener: std::net::TcpListener, limiters: Vec<Limiters>) {
    let listener = TcpListener::from_std(listener).expect("the listener is non-blocking");
    let sockets = SocketLimits::of_this_process();
    let max_connections = shared.limits.places;
    if max_connections < shared.limits.max_connections {
        tracing::warn!(
            max_connections,
            "the open-file limit allows only this many Redis connections"
        );
    }
    let has_tls = shared.tls.is_some();
    let affordable =
        if has_tls { shared.limits.stranger_bytes / TLS_STRANGER_BYTES } else { usize::MAX };
    let unauthenticated =
        Unauthenticated::new("Redis", sockets.redis_unauthenticated.min(affordable));
    let refusals = Unauthenticated::new("Redis", sockets.refusals.min(affordable));
    for arrival in 0usize.. {
        if has_tls && arrival.is_multiple_of(TLS_ACCEPTS_A_PASS) {
            yield_now().await;
        }
        let (tcp, address) = accept_next(&listener).await;
        if shared.draining.load(Relaxed) {
            return;
        }
        if shared.connections.load(Relaxed) >= max_connections && !unauthenticated.evict() {
            refuse(&shared, (tcp, address), &refusals, &limiters[arrival % limiters.len()]).await;
            continue;
        }
        let must_prove_itself = has_tls || shared.users.anonymous().is_none();
        let permit =
            if must_prove_itself { Some(unauthenticated.admit(address.ip()).await) } else { None };
        shared.connections.fetch_add(1, Relaxed);
        let number = shared.accepted.fetch_add(1, Relaxed) as usize;
        let (shared, limiters) = (shared.clone(), limiters[number % limiters.len()].clone());
        limiters.thread.clone().spawn(async move {
            if let Err(error) = serve_one(&shared, tcp, address, permit, limiters).await {
                tracing::debug!(%address, %error, "a Redis connection ended badly");
            }
            shared.connections.fetch_sub(1, Relaxed);
        });
    }
}

async fn serve_one(
    shared: &Arc<Shared>,
    tcp: std::net::TcpStream,
    address: SocketAddr,
    mut permit: Option<UnauthenticatedPermit>,
    limiters: Limiters,
) -> io::Result<()> {
    // It may have waited to be accepted, with its commands in it.
    let connected = onetrip_transport::connected_after(&tcp)?;
    let tcp = TcpStream::from_std(tcp)?;
    let socket = match &shared.tls {
        Some(tls) => {
            let permit = permit.as_mut().expect("a handshake is yet to be made");
            // Boxed, or every plain connection's task would be as large as a handshake.
            let handshake = Box::pin(permit.unless_evicted(timeout(
                TLS_TIMEOUT,
                limiters.strangers.in_turns(tls.accept_redis_client(tcp)),
            )));
            handshake.await.ok_or(io::ErrorKind::ConnectionAborted)???
        }
        None => Socket::Plain(tcp),
    };
    let mut connection =
        Connection::new(shared.clone(), socket, address, connected, permit, limiters);
    let ended = connection.run().await;
    connection.finish().await;
    ended
}
