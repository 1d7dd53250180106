//! Hands whatever arrives on the peer port to the part of the node that it is for.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{ClientId, NodeId};
use onetrip_protocol::message::Lane;
use onetrip_protocol::node::Heartbeat;
use onetrip_transport::{BoxFuture, Caller, Frame, Handler, Refusal, Stream};
use serde::{Deserialize, Serialize};

use super::Server;
use super::driver::Event;
use crate::admin::{Answer, Question};
use crate::backup::ReadPage;

/// What nodes say to each other that is not about one shard.
#[derive(Serialize, Deserialize)]
pub enum NodeMessage {
    Heartbeat(Box<Heartbeat>),
    Ask(u64, Question),
    Answer(u64, Answer),
}

/// What is asked on the admin lane, where each call has a connection of its own.
#[derive(Serialize, Deserialize)]
pub enum NodeCall {
    /// From a node that has yet to learn its id.
    Map,
    ReadPage(ReadPage),
}

pub struct Switchboard(pub Arc<Server>);

impl Handler for Switchboard {
    fn node_message(&self, from: NodeId, message: Bytes) {
        let server = &self.0;
        match codec::decode(&message) {
            Ok(NodeMessage::Heartbeat(heartbeat)) => {
                server.notify(Event::Heartbeat(heartbeat, Instant::now()))
            }
            Ok(NodeMessage::Ask(id, question)) => {
                let asked = server.clone();
                let answer =
                    async move { asked.send(from, &NodeMessage::Answer(id, question.answer(&asked).await)) };
                server.endpoint.pool().spawn(answer);
            }
            Ok(NodeMessage::Answer(id, answer)) => server.polls.deliver(id, from, answer),
            Err(error) => tracing::warn!(from, %error, "dropped a node's message"),
        }
    }

    fn peer_connected(&self, node: NodeId) {
        self.0.notify(Event::Connected(node));
    }

    fn peer_hung_up(&self, node: NodeId) {
        self.0.shards.peer_hung_up(node);
    }

    fn peer_refused(&self, node: NodeId, why: Refusal) {
        if let Refusal::OtherCluster { .. } = why {
            self.0.notify(Event::Stranger(node));
        }
    }

    fn call(&self, _from: Caller, request: Bytes) -> BoxFuture<Bytes> {
        let server = self.0.clone();
        Box::pin(async move {
            match codec::decode(&request) {
                Ok(NodeCall::Map) => codec::encode(&server.outlook().map),
                Ok(NodeCall::ReadPage(page)) => page.answer(&server).await,
                Err(_) => Bytes::new(),
            }
        })
    }

    fn peer_frame(&self, from: NodeId, lane: Lane, frame: Frame) {
        self.0.shards.peer_frame(from, lane, frame);
    }

    fn client_frame(&self, from: ClientId, frame: Frame) {
        self.0.shards.client_frame(from, frame);
    }

    fn client_connected(&self, client: ClientId) {
        self.0.shards.client_connected(client);
    }

    fn stream(&self, from: NodeId, stream: Stream) -> BoxFuture<()> {
        self.0.shards.stream(from, stream)
    }
}
