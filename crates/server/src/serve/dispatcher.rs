//! Hands whatever arrives on the peer port to the part of the node that it is for.
//!
//! These calls come from the network threads, so none may block. Whatever takes time is queued for
//! another thread, or spawned as a task.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use onetrip_driver::{Sent, Uptime};
use onetrip_protocol::codec;
use onetrip_protocol::ids::{ClientId, NodeId};
use onetrip_protocol::message::Lane;
use onetrip_transport::{BoxFuture, Frame, Handler, Refusal, Stream};

use crate::feed::{Feed, Form};
use crate::node::{Event, NodeCall, NodeMessage, Server, ask_each};

pub struct Dispatcher {
    pub server: Arc<Server>,
    pub feed: Arc<Feed>,
}

impl Handler for Dispatcher {
    fn node_message(&self, from: NodeId, message: Bytes) {
        let server = &self.server;
        match codec::decode(&message) {
            Ok(NodeMessage::Heartbeat(heartbeat)) => {
                let timekeeper = server.endpoint.receipts().timekeeper();
                timekeeper.inspect(|it| it.hear(from, heartbeat.timestamp()));
                server.notify(Event::Heartbeat(heartbeat, server.shards.clock().read().awake_us()))
            }
            Ok(NodeMessage::Ask(id, question)) => {
                let asked = server.clone();
                let answer = async move {
                    asked.send(from, &NodeMessage::Answer(id, question.answer(&asked).await))
                };
                server.endpoint.pool().spawn(answer);
            }
            Ok(NodeMessage::Answer(id, answer)) => server.polls.deliver(id, from, answer),
            Ok(NodeMessage::AskFor(node, id, question)) => {
                let relay = server.clone();
                let pass_on = async move {
                    for (node, answer) in ask_each(&relay, vec![(node, question)]).await {
                        relay.send(from, &NodeMessage::AnswerOf(node, id, answer));
                    }
                };
                server.endpoint.pool().spawn(pass_on);
            }
            Ok(NodeMessage::AnswerOf(node, id, answer)) => server.polls.deliver(id, node, answer),
            Ok(NodeMessage::Serving(address)) => {
                server.directory.announce(from, address, Instant::now())
            }
            Ok(NodeMessage::DiskNearlyFull | NodeMessage::HasTakenOver(_)) => {}
            Ok(NodeMessage::DiskCanSpare(spare)) => server.full_disks.hear(from, spare),
            Ok(NodeMessage::LossyLinks(links)) => server.lossy_links.hear(from, links),
            Ok(NodeMessage::Pulse(pulse)) => server.hear_pulse(from, pulse),
            Ok(NodeMessage::WatchClaim(claim)) => _ = server.watch_turns.hear(claim),
            Ok(NodeMessage::RefusalMark(mark)) => server.refusal_marks.hear(mark),
            Ok(NodeMessage::FeedInUse(left)) => server.shards.feed_use().hear(left),
            Err(error) => tracing::warn!(from, %error, "dropped a node's message"),
        }
    }

    fn peer_connected(&self, node: NodeId) {
        self.server.notify(Event::Connected(node));
    }

    fn peer_hung_up(&self, node: NodeId) {
        self.server.directory.withdraw(node);
        self.server.shards.peer_hung_up(node);
    }

    fn peer_absent(&self, node: NodeId) {
        self.server.shards.peer_absent(node);
    }

    fn peer_refused(&self, node: NodeId, why: Refusal) {
        if let Refusal::OtherCluster { .. } = why {
            self.server.notify(Event::OtherCluster(node));
        }
    }

    fn call(&self, request: Bytes, asked_after: Uptime) -> BoxFuture<Bytes> {
        let (server, feed) = (self.server.clone(), self.feed.clone());
        Box::pin(async move {
            match codec::decode(&request) {
                Ok(NodeCall::Map) => codec::encode(&server.node_state().map),
                Ok(NodeCall::ReadPage(page)) => server.shards.read_backup(page).await,
                Ok(NodeCall::ReadFeed(request)) => {
                    request.answer(&feed, Form::Feed(None)).await.encode()
                }
                Ok(NodeCall::ReadMatchingFeed { request, pattern }) => {
                    request.answer(&feed, Form::Feed(Some(pattern))).await.encode()
                }
                Ok(NodeCall::ReadChanges(request)) => {
                    request.answer(&feed, Form::Backup).await.encode()
                }
                Ok(NodeCall::ReadChangedKeys(request)) => {
                    request.answer(&feed, Form::Keys).await.encode()
                }
                Ok(NodeCall::ChangeConfig { node, change }) => {
                    let outcome = crate::admin::change_for_node(
                        server,
                        Sent::after(asked_after),
                        &node,
                        &change,
                    )
                    .await;
                    codec::encode(&outcome.map_err(|error| format!("{error:#}")))
                }
                Err(_) => Bytes::new(),
            }
        })
    }

    fn peer_frame(&self, from: NodeId, lane: Lane, frame: Frame) {
        self.server.shards.peer_frame(from, lane, frame);
    }

    fn client_frame(&self, from: ClientId, frame: Frame) {
        self.server.shards.client_frame(from, frame);
    }

    fn client_connected(&self, client: ClientId) {
        self.server.shards.client_connected(client);
    }

    fn services(&self, from: NodeId, stream: Stream) -> BoxFuture<()> {
        match self.server.shards.services() {
            Some(services) => Box::pin(services.clone().accept(from, stream)),
            None => Box::pin(async {}),
        }
    }

    fn stream(&self, from: NodeId, stream: Stream) -> BoxFuture<()> {
        self.server.shards.stream(from, stream)
    }
}
