//! Telling a client, and the log, that the Redis port is full.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use onetrip_transport::{NodeTls, Unauthenticated};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::limiters::Limiters;
use crate::shared::Shared;

/// Redis's very words, by which client libraries know to try again.
pub const PORT_IS_FULL: &str = "ERR max number of clients reached";
const TELL_WITHIN: Duration = Duration::from_secs(5);

impl Shared {
    /// `who` says for whom the port is full.
    pub(crate) fn note_refusal(&self, who: &str) {
        self.refused.fetch_add(1, Relaxed);
        let Some(left_out) = self.refusal_warnings.admit(Instant::now()) else { return };
        let (places, max_connections) = (self.limits.places, self.limits.max_connections);
        let cure = match places < max_connections {
            true => "the open-file limit allows no more; raise LimitNOFILE or `ulimit -n`",
            false => "`max_connections` allows no more",
        };
        tracing::warn!(places, left_out, "the Redis port is full for {who}, and {cure}");
    }
}

/// Turns a new connection away. With TLS that takes a handshake, so it is one of the `refusals`
/// meanwhile.
pub async fn refuse(
    shared: &Shared,
    (mut tcp, address): (std::net::TcpStream, SocketAddr),
    refusals: &Unauthenticated,
    limiters: &Limiters,
) {
    shared.note_refusal("new connections");
    let Some(tls) = shared.tls.clone() else {
        _ = tcp.write(format!("-{PORT_IS_FULL}\r\n").as_bytes());
        return;
    };
    let (mut permit, turns) = (refusals.admit(address.ip()).await, limiters.strangers.clone());
    limiters.thread.spawn(async move {
        permit.unless_evicted(timeout(TELL_WITHIN, turns.in_turns(tell(tls, tcp)))).await
    });
}

async fn tell(tls: NodeTls, tcp: std::net::TcpStream) -> io::Result<()> {
    let mut socket = tls.accept_redis_client(TcpStream::from_std(tcp)?).await?;
    socket.write_all(format!("-{PORT_IS_FULL}\r\n").as_bytes()).await?;
    socket.shutdown().await?;
    // Closing with input unread would reset the connection, and might take the answer with it.
    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.map(drop)
}
