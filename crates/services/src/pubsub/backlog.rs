//! Hands messages to this node's subscribers, no faster than their threads take them.
//!
//! A block of 10,000 messages to 3,000 subscribers makes 30 million copies. Made at once, they
//! would take gigabytes, and keep the network threads from all else for seconds. So a message waits
//! here, uncopied, while the mailboxes have enough. A client that does not read holds nobody up,
//! since its connection empties its mailbox all the same.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use onetrip_commands::published::Publication;
use onetrip_driver::Uptime;
use onetrip_protocol::ids::NodeId;
use onetrip_transport::BoxFuture;
use tokio::sync::watch;

use super::audiences::Audiences;
use crate::{Sender, Topic};

/// The threads take this much out of the mailboxes in some tens of milliseconds.
const UNTAKEN_BYTES: usize = 8 << 20;
/// A sender waits until only this much of what came before it is left.
const ROOM_BYTES: u64 = 4 << 20;

/// A message that has subscribers on this node.
pub struct Arrival {
    pub publication: Publication,
    /// Those that it matches.
    pub topics: Vec<Topic>,
    pub origin: Origin,
    /// How many have come to this node before it.
    pub position: u64,
    /// If it was published at another node, that was after this time.
    pub sent_after: Option<Uptime>,
    /// If it has a [`Sender`], that sent its command after this time.
    pub commanded_after: Option<Uptime>,
}

/// Messages with the same origin keep their order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    Node(NodeId),
    /// The id of a [`Sender`].
    Sender(u64),
}

impl Origin {
    pub fn of(node: NodeId, sender: Option<Sender>) -> Origin {
        sender.map_or(Origin::Node(node), |sender| Origin::Sender(sender.id))
    }
}

impl Arrival {
    pub fn bytes(&self) -> u64 {
        (self.publication.bytes() + self.topics.capacity() * size_of::<Topic>()) as u64
    }

    #[cfg(test)]
    pub fn of(payload: bytes::Bytes) -> Arrival {
        let publication = Publication { is_sharded: false, channel: "news".into(), payload };
        let (topics, position, sent_after, commanded_after) = Default::default();
        let origin = Origin::Node(1);
        Arrival { publication, topics, origin, position, sent_after, commanded_after }
    }
}

pub enum Item {
    Message(Arrival),
    /// It is made once all the messages ahead of it are in their mailboxes.
    Call(Box<dyn FnOnce() + Send>),
}

/// A message's offset is the size of all that have come before it.
#[derive(Default)]
pub struct Backlog {
    items: VecDeque<Item>,
    /// The offset of the first message here, and that of the next to come.
    start: watch::Sender<u64>,
    end: u64,
    /// What the mailboxes have been given since their connections last emptied them.
    pub untaken_bytes: Arc<AtomicUsize>,
}

impl Backlog {
    pub fn push(&mut self, item: Item) {
        if let Item::Message(arrival) = &item {
            self.end += arrival.bytes();
        }
        self.items.push_back(item);
    }

    /// Fills the mailboxes until they have enough. True if nothing is left.
    pub fn hand_out(&mut self, audiences: &Audiences) -> bool {
        let mut room_bytes = UNTAKEN_BYTES.saturating_sub(self.untaken_bytes.load(Relaxed));
        let mut offset = *self.start.borrow();
        while let Some(item) = self.items.pop_front_if(|_| room_bytes > 0) {
            match item {
                Item::Call(call) => call(),
                Item::Message(arrival) => {
                    for (topic, mailbox) in audiences.receivers(&arrival) {
                        room_bytes = room_bytes.saturating_sub(mailbox.push(topic, &arrival));
                    }
                    offset += arrival.bytes();
                }
            }
        }
        self.start.send_if_modified(|start| std::mem::replace(start, offset) != offset);
        self.items.is_empty()
    }

    /// What a sender must wait for before it adds anything. Those that come later cannot prolong
    /// it.
    pub fn wait_for_room(&self) -> Option<BoxFuture<()>> {
        let needed = self.end.checked_sub(ROOM_BYTES).filter(|&it| it > *self.start.borrow())?;
        let mut start = self.start.subscribe();
        Some(Box::pin(async move { _ = start.wait_for(|&start| start >= needed).await }))
    }
}
