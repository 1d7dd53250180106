//! Listening as a node that does not know its id yet, and so can have no
//! [`Endpoint`](crate::Endpoint).

use std::io;
use std::sync::Arc;

use onetrip_protocol::codec;
use onetrip_protocol::ids::Region;
use onetrip_protocol::message::Lane;
use onetrip_protocol::version::Version;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::frame::MAX_FRAME_BYTES;
use crate::hello::{Answer, Hello, wire_version};
use crate::listen::{HANDSHAKE_TIMEOUT, greet};
use crate::{
    Error, IoPool, Link, NODE_CHANNEL, NodeIdentity, Security, SocketLimits, Unauthenticated,
    UnauthenticatedPermit, Welcome, accept_next, connection,
};

/// Takes the control links of any member, for whichever node they are meant, and gives `receive`
/// what they carry on [`NODE_CHANNEL`]. All other dialers are hung up on. Dropping this closes the
/// connections.
pub async fn listen_before_joining(
    listener: &std::net::TcpListener,
    region: Region,
    security: &Security,
    receive: impl Fn(&[u8]) + Send + Sync + 'static,
) -> io::Error {
    let listener = match listener.try_clone().and_then(TcpListener::from_std) {
        Ok(listener) => listener,
        Err(error) => return error,
    };
    let (receive, mut dialers) = (Arc::new(receive), JoinSet::new());
    let handshakes = Unauthenticated::new("peer", SocketLimits::of_this_process().handshakes);
    loop {
        let (tcp, address) = accept_next(&listener).await;
        while dialers.try_join_next().is_some() {}
        let permit = handshakes.admit(address.ip()).await;
        dialers.spawn(receive_control_link(tcp, permit, region, security.clone(), receive.clone()));
    }
}

async fn receive_control_link(
    tcp: std::net::TcpStream,
    mut permit: UnauthenticatedPermit,
    region: Region,
    security: Security,
    receive: Arc<impl Fn(&[u8])>,
) -> Result<(), Error> {
    let greeting =
        permit.unless_evicted(timeout(HANDSHAKE_TIMEOUT, greet(tcp, &security, Arc::default())));
    let (mut stream, greeting) = greeting.await.ok_or(Error::TimedOut)???;
    if greeting.preamble.check_version(wire_version(Version::OLDEST)).is_err()
        || greeting.preamble.message_lane() != Some(Lane::Control)
    {
        return Ok(());
    }
    let Hello { target, credentials, .. } = codec::decode(&greeting.hello)?;
    let Some(node) = target.filter(|_| security.is_member(credentials.secret.as_ref())) else {
        return Ok(());
    };
    drop(permit);
    let from = NodeIdentity { cluster: None, node, region, boot: 0 };
    stream.send(&codec::encode(&Answer::Ok(Welcome { from, client: 0, receipt: None }))).await?;
    stream.limit = MAX_FRAME_BYTES;
    let nothing_to_say = Link::new(0).add_writer(IoPool::current().pick().clone());
    connection::run(stream, Lane::Control, &nothing_to_say, |frame| {
        frame
            .slices()
            .filter(|&(shard, _)| shard == NODE_CHANNEL)
            .for_each(|(_, message)| receive(message));
        Ok(())
    })
    .await
}
