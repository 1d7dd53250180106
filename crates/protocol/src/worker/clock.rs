//! Lends this machine's clock to the [lease](crate::lease) holders on its region's other nodes.

use super::Worker;
use crate::ids::ReplicaId;
use crate::lease::{ClockReading, LeaseMessage};
use crate::message::{PeerBody, PeerMessage, Recipient};
use crate::node::BootId;

impl<T> Worker<T> {
    /// Has it tell the time from now on. `boot` must differ from that of every other process.
    pub fn lend_clock(&mut self, boot: BootId) {
        self.boot = Some(boot);
    }

    /// The answer to `message`, if that asks for the time.
    pub(super) fn tell_time(&self, message: &PeerMessage) -> Option<PeerMessage> {
        let PeerBody::Lease(LeaseMessage::AskTime { boot, number }) = message.body else {
            return None;
        };
        let reading = ClockReading::new(self.boot?, self.time.for_replica());
        Some(PeerMessage {
            // This node has no replica of the shard, so the id names only the node.
            from: ReplicaId::new(message.to.node(), 0, 0),
            to: Recipient::Replica(message.from),
            body: PeerBody::Lease(LeaseMessage::Time { boot, number, reading }),
        })
    }
}
