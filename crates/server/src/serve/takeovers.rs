//! Tells every node's gateway when this node has come to lead a shard.
//!
//! A gateway judges a shard's queue by how long its commands take, and must not mistake the way to
//! a further leader for one. Only the node of each region that holds the shard talks to the leader,
//! so the others would not learn of the change.

use std::collections::BTreeSet;

use onetrip_protocol::ids::ShardId;

use crate::node::{NodeMessage, Server};
use crate::shards::ReplicaStatus;

#[derive(Default)]
pub struct Takeovers {
    led: BTreeSet<ShardId>,
}

impl Takeovers {
    /// A message that is lost costs only time, so none is repeated.
    pub fn announce(&mut self, server: &Server, replicas: &[ReplicaStatus]) {
        let led = replicas.iter().filter(|it| it.status.is_leader).map(|it| it.shard).collect();
        let before = std::mem::replace(&mut self.led, led);
        let taken = Vec::from_iter(self.led.difference(&before).copied());
        if taken.is_empty() {
            return;
        }
        server.client().inspect(|client| client.note_new_leader(&taken));
        server.tell_others(&NodeMessage::HasTakenOver(taken));
    }
}
