//! The Redis port of a node that has no cluster yet, and so no client to serve commands through.
//!
//! It takes a login and `ONETRIP BOOTSTRAP`. Anything else is told why there is no service, rather
//! than left to time out. A connection ends after that one answer, so none is left here when the
//! gateway takes over.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use onetrip_commands::Reply;
use onetrip_transport::{Access, BoxFuture, NodeTls, Socket, SocketLimits};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use crate::resp::{Parsed, Parser, RequestLimit, Version, encode};
use crate::users::{UNKNOWN_LOGIN, Users};

const CONNECTION_LIFE: Duration = Duration::from_secs(5);
const MOST_CONNECTIONS: usize = 1024;

/// A node that has no cluster yet.
pub trait Starting: Send + Sync + 'static {
    /// Who may ask for a cluster. `None` if the node cannot tell yet.
    fn users(&self) -> Option<&Users>;
    /// Why not, for the operator.
    fn waiting_for(&self) -> String;
    /// Answers an admin's `ONETRIP BOOTSTRAP options...`.
    fn bootstrap(&self, options: &[Bytes]) -> BoxFuture<Reply>;
}

/// Serves until it is dropped. For the first `quiet`, clients are left waiting, in case the start
/// is quick.
pub async fn serve_while_starting(
    listener: &std::net::TcpListener,
    tls: Option<&NodeTls>,
    quiet: Duration,
    node: Arc<dyn Starting>,
) -> io::Error {
    sleep(quiet).await;
    let listener = match listener.try_clone().and_then(TcpListener::from_std) {
        Ok(listener) => listener,
        Err(error) => return error,
    };
    let slots = Arc::new(Semaphore::new(
        MOST_CONNECTIONS.min(SocketLimits::of_this_process().redis_unauthenticated),
    ));
    loop {
        let slot = slots.clone().acquire_owned().await;
        let Ok((tcp, from)) = listener.accept().await else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let (tls, node) = (tls.cloned(), node.clone());
        tokio::spawn(async move {
            _ = timeout(CONNECTION_LIFE, serve_one(tcp, from, tls, &*node)).await;
            drop(slot);
        });
    }
}

async fn serve_one(
    tcp: TcpStream,
    from: SocketAddr,
    tls: Option<NodeTls>,
    node: &dyn Starting,
) -> io::Result<()> {
    let mut socket = match tls {
        Some(tls) => tls.accept_redis_client(tcp).await?,
        None => Socket::Plain(tcp),
    };
    let (mut parser, mut input) = (Parser::default(), BytesMut::new());
    // A client must not be told that its password is wrong by a node that knows none.
    let users = node.users().filter(|users| !users.admits_nobody());
    let mut login = users.and_then(Users::anonymous);
    let is = |word: &Bytes, name: &str| word.eq_ignore_ascii_case(name.as_bytes());
    let last_reply = loop {
        let words = match parser.next(&mut input, RequestLimit::BEFORE_LOGIN) {
            Ok(None) if socket.read_buf(&mut input).await? == 0 => return Ok(()),
            Ok(None | Some(Parsed::Nothing | Parsed::SkippedWatch)) => {
                yield_now().await;
                continue;
            }
            Ok(Some(Parsed::Command(words))) => words,
            Ok(Some(Parsed::TooLarge)) | Err(_) => Vec::new(),
        };
        match &words[..] {
            [verb, user @ .., password]
                if is(verb, "AUTH")
                    && user.len() <= 1
                    && let Some(users) = users =>
            {
                login = users
                    .log_in(user.first().map_or(b"default", |user| user), password, from)
                    .await;
                if login.is_none() {
                    break Reply::error(format!("TRYAGAIN {UNKNOWN_LOGIN}"));
                }
                send(&mut socket, &Reply::OK).await?;
            }
            [verb, what, options @ ..]
                if is(verb, "ONETRIP") && is(what, "BOOTSTRAP") && users.is_some() =>
            {
                break match login.map(|login| login.access()) {
                    Some(Access::Admin) => node.bootstrap(options).await,
                    Some(_) => Reply::error(
                        "NOPERM this user has no permissions to run 'onetrip' commands",
                    ),
                    None => Reply::error("NOAUTH Authentication required."),
                };
            }
            _ => {
                break Reply::error(format!(
                    "TRYAGAIN this node is starting: {}",
                    node.waiting_for()
                ));
            }
        }
    };
    send(&mut socket, &last_reply).await?;
    socket.shutdown().await?;
    // Reading on makes the close an orderly one, which a reset would not be.
    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.map(drop)
}

async fn send(socket: &mut Socket, reply: &Reply) -> io::Result<()> {
    let mut bytes = Vec::new();
    encode(reply, Version::Resp2, &mut bytes);
    socket.write_all(&bytes).await?;
    socket.flush().await
}
