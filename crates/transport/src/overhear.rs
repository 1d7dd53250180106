//! Listening as a node that does not know its id yet, and so can have no [`Endpoint`](crate::Endpoint).

use std::io;
use std::sync::Arc;

use onetrip_protocol::codec;
use onetrip_protocol::ids::Region;
use onetrip_protocol::message::Lane;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::frame::MAX_FRAME_BYTES;
use crate::hello::{Answer, Credentials, Hello};
use crate::listen::{HANDSHAKE_TIMEOUT, MAX_HANDSHAKES, greet};
use crate::{
    Access, Error, IoPool, Link, Membership, NODE_CHANNEL, Security, WIRE_VERSION, Welcome, accept_next, pump,
};

/// Takes the control links of any member, for whichever node they are meant, and gives `hear` what they
/// carry on [`NODE_CHANNEL`]. All other dialers are hung up on. Dropping this closes the connections.
pub async fn overhear(
    listener: &std::net::TcpListener,
    region: Region,
    security: &Security,
    hear: impl Fn(&[u8]) + Send + Sync + 'static,
) -> io::Error {
    let listener = match listener.try_clone().and_then(TcpListener::from_std) {
        Ok(listener) => listener,
        Err(error) => return error,
    };
    let (hear, mut dialers) = (Arc::new(hear), JoinSet::new());
    loop {
        let (tcp, _) = accept_next(&listener).await;
        while dialers.try_join_next().is_some() {}
        if dialers.len() < MAX_HANDSHAKES {
            dialers.spawn(hear_out(tcp, region, security.clone(), hear.clone()));
        }
    }
}

async fn hear_out(
    tcp: std::net::TcpStream,
    region: Region,
    security: Security,
    hear: Arc<impl Fn(&[u8])>,
) -> Result<(), Error> {
    let (mut stream, greeting) = timeout(HANDSHAKE_TIMEOUT, greet(tcp, &security, Arc::default())).await??;
    if greeting.preamble.version != WIRE_VERSION || greeting.preamble.message_lane() != Some(Lane::Control) {
        return Ok(());
    }
    let node = match codec::decode(&greeting.hello)? {
        Hello { target: Some(node), credentials: Credentials::Member { secret, .. }, .. }
            if security.is_member(greeting.certified, secret.as_ref()) =>
        {
            node
        }
        _ => return Ok(()),
    };
    let from = Membership { cluster: None, node, region, boot: 0 };
    stream.send(&codec::encode(&Answer::Ok(Welcome { from, access: Access::Member }))).await?;
    stream.limit = MAX_FRAME_BYTES;
    let nothing_to_say = Link::new(IoPool::current().pick().clone(), 0);
    pump::run(
        stream,
        Lane::Control,
        &nothing_to_say,
        || false,
        |frame| {
            frame.slices().filter(|&(shard, _)| shard == NODE_CHANNEL).for_each(|(_, message)| hear(message));
            Ok(())
        },
    )
    .await
}
