//! Where messages wait for a subscriber's connection to take them.

use std::collections::{BTreeSet, VecDeque};
use std::task::{Context, Waker};

use bytes::Bytes;
use onetrip_commands::published::Publication;
use onetrip_protocol::ids::NodeId;
use onetrip_transport::IoThread;
use parking_lot::Mutex;

use crate::Topic;

/// A subscriber is disconnected once its subscriptions and unread messages take this much.
pub const MAX_SUBSCRIBER_BYTES: usize = 32 << 20;

/// A message, and the subscription by which it came.
pub struct Delivery {
    /// The subscription.
    pub topic: Topic,
    /// The channel that it was published on.
    pub channel: Bytes,
    /// What was published.
    pub payload: Bytes,
    /// The node that it was published at.
    origin: NodeId,
}

impl Delivery {
    fn bytes(&self) -> usize {
        size_of::<Delivery>() + self.channel.len() + self.payload.len()
    }
}

/// One connection's. It is filled from any thread.
pub struct Mailbox {
    pub(crate) connection: u64,
    thread: IoThread,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    deliveries: VecDeque<Delivery>,
    bytes: usize,
    waker: Option<Waker>,
}

impl Mailbox {
    /// For the connection of that id, which runs on `thread`.
    pub fn new(connection: u64, thread: IoThread) -> Mailbox {
        Mailbox { connection, thread, state: Mutex::default() }
    }

    pub(crate) fn push(&self, topic: Topic, publication: &Publication, origin: NodeId) {
        let Publication { channel, payload, .. } = publication.clone();
        let (delivery, mut state) =
            (Delivery { topic, channel, payload, origin }, self.state.lock());
        state.bytes += delivery.bytes();
        state.deliveries.push_back(delivery);
        // The count stays, so that the connection closes at its next turn.
        if state.bytes > MAX_SUBSCRIBER_BYTES {
            state.deliveries.clear();
        }
        if let Some(waker) = state.waker.take() {
            self.thread.wake(waker);
        }
    }

    /// The oldest message, if its topic `is_due`. Otherwise the next one wakes the task.
    pub fn pop(&self, cx: &Context, is_due: impl Fn(&Topic) -> bool) -> Option<Delivery> {
        let mut state = self.state.lock();
        let delivery = state.deliveries.pop_front_if(|delivery| is_due(&delivery.topic));
        match &delivery {
            Some(delivery) => state.bytes -= delivery.bytes(),
            None => {
                state.deliveries.shrink_to(4);
                state.waker.get_or_insert_with(|| cx.waker().clone());
            }
        }
        delivery
    }

    /// Lets messages pass those that are not due, unless the same node has published both.
    pub fn bring_forward(&self, is_due: impl Fn(&Topic) -> bool) {
        let (deliveries, mut held_up) = (&mut self.state.lock().deliveries, BTreeSet::new());
        let mut held: VecDeque<_>;
        (held, *deliveries) = deliveries.drain(..).partition(|delivery| {
            held_up.extend((!is_due(&delivery.topic)).then_some(delivery.origin));
            held_up.contains(&delivery.origin)
        });
        deliveries.append(&mut held);
    }

    /// The memory of the messages that wait.
    pub fn held_bytes(&self) -> usize {
        self.state.lock().bytes
    }
}

#[tokio::test]
async fn a_mailbox_past_its_limit_keeps_nothing_and_stays_past_it() {
    let mailbox = Mailbox::new(1, onetrip_transport::IoPool::current().pick().clone());
    let topic = Topic { kind: crate::TopicKind::Channel, name: "video".into() };
    let (channel, payload) = (topic.name.clone(), vec![0; 1 << 20].into());
    let publication = Publication { is_sharded: false, channel, payload };
    (0..40).for_each(|_| mailbox.push(topic.clone(), &publication, NodeId::default()));
    assert!(mailbox.pop(&Context::from_waker(Waker::noop()), |_| true).is_none());
    assert!(mailbox.held_bytes() > MAX_SUBSCRIBER_BYTES);
}
