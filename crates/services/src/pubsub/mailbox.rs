//! Where messages wait for a subscriber's connection to take them.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Waker};

use bytes::Bytes;
use onetrip_driver::Uptime;
use onetrip_transport::IoThread;
use parking_lot::Mutex;

use super::backlog::{Arrival, Origin};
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
    origin: Origin,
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
    /// The sum of all mailboxes' [`State::untaken_bytes`].
    all_untaken_bytes: Arc<AtomicUsize>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    deliveries: VecDeque<Delivery>,
    bytes: usize,
    /// What has come since the connection last took all that it could.
    untaken_bytes: usize,
    is_cut_off: bool,
    /// When its client came here from another node.
    moved_at: Option<Uptime>,
    waker: Option<Waker>,
}

impl Mailbox {
    pub(super) fn new(
        connection: u64,
        thread: IoThread,
        all_untaken_bytes: Arc<AtomicUsize>,
    ) -> Mailbox {
        Mailbox { connection, thread, all_untaken_bytes, state: Mutex::default() }
    }

    /// Says that its client has had messages from another node. This one may not know their epochs,
    /// so it withholds what a [`Sender`](crate::Sender) has sent until now. That may be earlier.
    pub fn note_move(&self) {
        self.state.lock().moved_at = Some(Uptime::now());
    }

    /// Returns the size of the copy.
    pub(super) fn push(&self, topic: &Topic, arrival: &Arrival) -> usize {
        let (channel, payload) =
            (arrival.publication.channel.clone(), arrival.publication.payload.clone());
        let delivery = Delivery { topic: topic.clone(), channel, payload, origin: arrival.origin };
        let (bytes, mut state) = (delivery.bytes(), self.state.lock());
        if state.moved_at.zip(arrival.commanded_after).is_some_and(|(moved, sent)| sent < moved) {
            return 0;
        }
        state.bytes += bytes;
        state.untaken_bytes += bytes;
        self.all_untaken_bytes.fetch_add(bytes, Relaxed);
        state.deliveries.push_back(delivery);
        // The count stays, so that the connection closes at its next turn.
        if state.bytes > MAX_SUBSCRIBER_BYTES {
            state.deliveries.clear();
        }
        if let Some(waker) = state.waker.take() {
            self.thread.wake(waker);
        }
        bytes
    }

    /// The oldest message, if its topic `is_due`. Otherwise the next one wakes the task.
    pub fn pop(&self, cx: &Context, is_due: impl Fn(&Topic) -> bool) -> Option<Delivery> {
        let mut state = self.state.lock();
        let delivery = state.deliveries.pop_front_if(|delivery| is_due(&delivery.topic));
        match &delivery {
            Some(delivery) => state.bytes -= delivery.bytes(),
            None => {
                self.all_untaken_bytes.fetch_sub(std::mem::take(&mut state.untaken_bytes), Relaxed);
                state.deliveries.shrink_to(4);
                state.waker.get_or_insert_with(|| cx.waker().clone());
            }
        }
        delivery
    }

    /// Lets messages pass those that are not due, unless both have the same origin.
    pub fn bring_forward(&self, is_due: impl Fn(&Topic) -> bool) {
        let (deliveries, mut held_up) = (&mut self.state.lock().deliveries, BTreeSet::new());
        let mut held: VecDeque<_>;
        (held, *deliveries) = deliveries.drain(..).partition(|delivery| {
            held_up.extend((!is_due(&delivery.topic)).then_some(delivery.origin));
            held_up.contains(&delivery.origin)
        });
        deliveries.append(&mut held);
    }

    pub(super) fn cut_off(&self) {
        let mut state = self.state.lock();
        state.is_cut_off = true;
        if let Some(waker) = state.waker.take() {
            self.thread.wake(waker);
        }
    }

    /// Whether no other node will send it messages again, so that its connection must close.
    pub fn is_cut_off(&self) -> bool {
        self.state.lock().is_cut_off
    }

    /// The memory of the messages that wait.
    pub fn held_bytes(&self) -> usize {
        self.state.lock().bytes
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        self.all_untaken_bytes.fetch_sub(self.state.get_mut().untaken_bytes, Relaxed);
    }
}

#[tokio::test]
async fn a_mailbox_past_its_limit_keeps_nothing_and_stays_past_it() {
    let mailbox =
        Mailbox::new(1, onetrip_transport::IoPool::current().pick().clone(), Arc::default());
    let topic = Topic { kind: crate::TopicKind::Channel, name: "video".into() };
    let arrival = Arrival::of(vec![0; 1 << 20].into());
    (0..40).for_each(|_| _ = mailbox.push(&topic, &arrival));
    assert!(mailbox.pop(&Context::from_waker(Waker::noop()), |_| true).is_none());
    assert!(mailbox.held_bytes() > MAX_SUBSCRIBER_BYTES);
}
