//! Takes a line round a link that is down, by way of a node that reaches both ends.
//!
//! A blocking pop must hear from its shard's leader, or its turn is never offered to it. The relay
//! passes whole chunks on, so pings still go from end to end. The far end takes the relay for the
//! line's peer, which is why pub/sub's lines are never relayed.

use std::time::Duration;

use onetrip_protocol::codec;
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::version::Version;
use onetrip_transport::{Endpoint, Error, Socket, Stream};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::time::sleep;

use crate::line::{CLOSE_AFTER_SILENCE, Line};
use crate::message::Message;
use crate::node::Node;

const LOOK_EVERY: Duration = Duration::from_millis(250);

impl Node {
    /// The nodes that could relay this line, best first. There are none while it needs none.
    pub fn relays_for(&self, line: &Line) -> Vec<NodeId> {
        let is_shared = self.dialed.lock().get(&line.peer).is_some_and(|it| it.id == line.id);
        match is_shared && self.client.version().has(Version::V0_7) {
            true => self.host.relays_to(line.peer),
            false => Vec::new(),
        }
    }

    /// Ends once the line, which goes through `relay` if any, should be dialed another way.
    pub async fn better_way(&self, line: &Line, relay: Option<NodeId>) {
        loop {
            sleep(LOOK_EVERY).await;
            let is_outdated = match relay {
                Some(relay) => !self.relays_for(line).contains(&relay),
                None => !line.is_responsive() && !self.relays_for(line).is_empty(),
            };
            if is_outdated {
                return;
            }
        }
    }
}

pub async fn open(endpoint: &Endpoint, relay: NodeId, to: NodeId) -> Result<Stream, Error> {
    let mut stream = endpoint.open_services(relay, None).await?;
    stream.send(&codec::encode(&Message::Through(to))).await?;
    Ok(stream)
}

/// Joins the stream to a new one with `to`, until either ends.
pub async fn serve(endpoint: &Endpoint, stream: Stream, to: NodeId) -> Result<(), Error> {
    let (near, far) = (stream.split(), endpoint.open_services(to, None).await?.split());
    tokio::select! {
        ended = pass_on(near.0, far.1) => ended,
        ended = pass_on(far.0, near.1) => ended,
    }
}

async fn pass_on(
    mut from: Stream<ReadHalf<Socket>>,
    mut to: Stream<WriteHalf<Socket>>,
) -> Result<(), Error> {
    loop {
        to.send(&from.recv_within(CLOSE_AFTER_SILENCE).await?).await?;
    }
}
