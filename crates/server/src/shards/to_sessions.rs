//! One round's messages from other nodes to a worker's sessions.
//!
//! All are decoded before any is handled, so that the requests which they are about can be fetched
//! from memory together.

use onetrip_protocol::codec;
use onetrip_protocol::forwarding::Forwarding;
use onetrip_protocol::ids::{NodeId, ShardId};
use onetrip_protocol::message::ToClient;
use onetrip_protocol::worker::{Host, Worker};
use onetrip_transport::{Addressee, Frame, Item};

/// What the lists keep of the room that a burst has given them.
const KEPT_MESSAGES: usize = 512;

#[derive(Default)]
pub struct ToSessions {
    answers: Vec<(ShardId, ToClient)>,
    forwarding: Vec<(ShardId, NodeId, Forwarding)>,
}

impl ToSessions {
    /// Adds the frame's messages, and says how many were malformed.
    pub fn decode(&mut self, from: NodeId, frame: &Frame) -> u64 {
        let decode = |Item { to, shard, message }| match to {
            Addressee::Client => {
                ToClient::decode_short(message, from).map(|it| self.answers.push((shard, it)))
            }
            _ => codec::decode(message).ok().map(|it| self.forwarding.push((shard, from, it))),
        };
        frame.addressed().map(decode).filter(Option::is_none).count() as u64
    }

    pub fn prefetch<T>(&self, worker: &mut Worker<T>) {
        worker.prefetch_for_answers(&self.answers);
        self.forwarding
            .iter()
            .for_each(|(shard, _, it)| worker.prefetch_for_forwarding(*shard, it));
    }

    pub fn hand_over<T>(&mut self, worker: &mut Worker<T>, host: &mut impl Host<T>) {
        for (shard, message) in self.answers.drain(..) {
            worker.handle_answer(host, shard, message);
        }
        for (shard, from, message) in self.forwarding.drain(..) {
            worker.handle_forwarding(host, shard, from, message);
        }
        self.answers.shrink_to(KEPT_MESSAGES);
        self.forwarding.shrink_to(KEPT_MESSAGES);
    }
}
