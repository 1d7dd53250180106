//! SUBSCRIBE, PUBLISH and their kin.
//!
//! A message is published when its command's reply has its turn. So it follows the connection's
//! earlier messages, and its subscribers can see the connection's earlier writes.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Context;
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_commands::published::{Publication, Published};
use onetrip_commands::{Reply, limits, parse_integer};
use onetrip_driver::Uptime;
use onetrip_services::{Delivery, Mailbox, PUBLISHING_TURN, PubSub, Sender, Topic, TopicKind};
use onetrip_transport::BoxFuture;

use super::state::{Handled, Session};
use super::verbs::Verb;
use crate::replies::{Confirmation, Purpose};
use crate::resp::{self, Version};

/// What one connection's subscriptions may take.
const MAX_TOPICS_BYTES: usize = 16 << 20;
/// About what a subscription takes beyond its name.
const TOPIC_OVERHEAD_BYTES: usize = 128;
/// Each is tried on every message, in a time that grows with its length.
pub(super) const PATTERN_BYTES: usize = 512;
/// What all the cluster's patterns may weigh. Trying them on a message then takes about 1 ms of a
/// thread that also carries writes, and up to 64 ms if its channel is very long.
const PATTERNS_WEIGHT: usize = 256 << 10;
/// Read-only users add none beyond this.
const READERS_PATTERNS_WEIGHT: usize = PATTERNS_WEIGHT / 4;

/// Keeps a connection's messages from taking its thread for long.
#[derive(Default)]
pub(super) struct Publisher {
    /// Set while the next reply waits to publish its messages.
    wait: Option<BoxFuture<()>>,
    /// What messages have taken of this turn.
    pub spent: Duration,
    /// The messages of the reply in hand that this turn has had no time for.
    left: Vec<Published>,
    /// As of the latest reply, with a time before which its batch had not been sent.
    pub sender: Option<(Sender, Uptime)>,
    /// Set by `CLIENT FROM`, for the batches that name none.
    pub own_sender: Option<Sender>,
}

pub(super) fn parse_sender(id: &[u8], epoch: &[u8]) -> Option<Sender> {
    let number = |word| u64::try_from(parse_integer(word)?).ok();
    Some(Sender { id: number(id)?, epoch: number(epoch)? })
}

/// A connection's subscriptions. They end with it.
pub(super) struct Subscriber {
    pubsub: Arc<PubSub>,
    mailbox: Arc<Mailbox>,
    /// As of the latest command, by kind.
    wanted: [HashSet<Bytes>; 3],
    wanted_bytes: usize,
    /// As of the latest reply. The client is given only these topics' messages.
    confirmed: HashSet<Topic>,
    /// Those whose end has yet to be confirmed, each with the ticket of its latest UNSUBSCRIBE.
    leaving: HashMap<Topic, u64>,
}

impl Subscriber {
    pub fn held_bytes(&self) -> usize {
        self.wanted_bytes + self.mailbox.held_bytes()
    }

    /// PUBLISH counts a subscription before it is confirmed, so its messages are kept until then.
    fn awaits_confirmation(&self, topic: &Topic) -> bool {
        !self.confirmed.contains(topic) && (self.wants(topic) || self.leaving.contains_key(topic))
    }

    /// Call before a confirmation. A node stops counting a topic before it counts a later
    /// subscription, so nothing that it has counted stays behind that subscription's messages.
    pub fn bring_due_messages_forward(&self) {
        if !self.leaving.is_empty() {
            self.mailbox.bring_forward(|topic| !self.awaits_confirmation(topic));
        }
    }

    fn wants(&self, topic: &Topic) -> bool {
        self.wanted[topic.kind as usize].contains(&topic.name)
    }

    fn topics(&self, kind: TopicKind) -> Vec<Topic> {
        self.wanted[kind as usize].iter().map(|name| Topic { kind, name: name.clone() }).collect()
    }

    /// Returns the count that Redis confirms the change with.
    fn set_wanted(&mut self, topic: &Topic, is_wanted: bool) -> usize {
        let names = &mut self.wanted[topic.kind as usize];
        if is_wanted && names.insert(topic.name.clone()) {
            self.wanted_bytes += topic_bytes(&topic.name);
        } else if !is_wanted && names.remove(&topic.name) {
            self.wanted_bytes -= topic_bytes(&topic.name);
        }
        self.count(topic.kind)
    }

    fn count(&self, kind: TopicKind) -> usize {
        let [channels, patterns, shard_channels] = self.wanted.each_ref().map(HashSet::len);
        if kind == TopicKind::ShardChannel { shard_channels } else { channels + patterns }
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        for kind in TopicKind::ALL {
            self.pubsub.end(&self.mailbox, &self.topics(kind));
        }
        self.pubsub.end(&self.mailbox, &Vec::from_iter(self.leaving.keys().cloned()));
    }
}

fn topic_bytes(name: &Bytes) -> usize {
    name.len() + TOPIC_OVERHEAD_BYTES
}

/// `word` as that kind of topic has it, such as `pmessage` for `message`.
fn word_for(kind: TopicKind, word: &str) -> Reply {
    Reply::Bulk([["", "p", "s"][kind as usize], word].concat().into())
}

impl Session {
    pub fn is_subscribed(&self) -> bool {
        self.subscriber.as_ref().is_some_and(|subscriber| subscriber.wanted_bytes > 0)
    }

    /// RESP2 cannot tell a reply from a message, so a subscriber may send few commands.
    pub(super) fn is_only_subscriber(&self) -> bool {
        self.version != Version::Resp3 && self.is_subscribed()
    }

    pub(super) fn check_subscriber_may_run(&self, verb: Option<Verb>, name: &[u8]) -> Handled {
        use Verb::*;
        let is_allowed = |verb| {
            matches!(verb, Subscribe | PSubscribe | SSubscribe | Ping | Quit | Reset)
                || matches!(verb, Unsubscribe | PUnsubscribe | SUnsubscribe)
        };
        if !self.is_only_subscriber() || verb.is_some_and(is_allowed) {
            return Ok(());
        }
        let name = String::from_utf8_lossy(&name[..name.len().min(128)]).to_lowercase();
        Err(Reply::error(format!(
            "ERR Can't execute '{name}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / \
             RESET are allowed in this context"
        )))
    }

    fn subscriber(&mut self) -> Result<&mut Subscriber, Reply> {
        if self.batch.is_some() {
            return Err(Reply::error("ERR subscriptions cannot be changed inside a batch"));
        }
        let pubsub = &self.shared.services.pubsub;
        Ok(self.subscriber.get_or_insert_with(|| {
            Box::new(Subscriber {
                pubsub: pubsub.clone(),
                mailbox: pubsub.new_mailbox(self.card.id, self.replies.thread().clone()),
                wanted: Default::default(),
                wanted_bytes: 0,
                confirmed: HashSet::new(),
                leaving: HashMap::new(),
            })
        }))
    }

    /// `CLIENT FROM id epoch`
    pub(super) fn set_sender(&mut self, id: &[u8], epoch: &[u8]) -> Result<Reply, Reply> {
        let sender =
            parse_sender(id, epoch).ok_or_else(|| Reply::error("ERR expected two numbers"));
        self.publisher.own_sender = Some(sender?);
        Ok(Reply::OK)
    }

    /// `CLIENT MOVED`
    pub(super) fn note_move(&mut self) -> Result<Reply, Reply> {
        self.subscriber()?.mailbox.note_move();
        Ok(Reply::OK)
    }

    /// It is confirmed once every node knows, so that no later message passes the subscriber by.
    pub(super) fn subscribe(&mut self, kind: TopicKind, names: &[Bytes]) -> Handled {
        let (what, limit) = match kind {
            TopicKind::Pattern => ("the pattern's size in bytes", PATTERN_BYTES),
            _ => ("the channel's size in bytes", limits::KEY_BYTES),
        };
        names.iter().try_for_each(|name| limits::check(what, name.len(), limit))?;
        let pubsub = &self.shared.services.pubsub;
        if pubsub.is_congested() {
            let names = names.to_vec();
            return self.after_room(move |session| session.subscribe(kind, &names));
        }
        if kind == TopicKind::Pattern {
            let limit = if self.may_write() { PATTERNS_WEIGHT } else { READERS_PATTERNS_WEIGHT };
            let [before, after] = [&[], names].map(|it| pubsub.weight_of_patterns_with(it));
            if after > before {
                limits::check("the weight of all the cluster's patterns", after, limit)?;
            }
        }
        let subscriber = self.subscriber()?;
        let new = names.iter().filter(|name| !subscriber.wanted[kind as usize].contains(*name));
        let bytes = subscriber.wanted_bytes + new.map(topic_bytes).sum::<usize>();
        limits::check("the size in bytes of this connection's topics", bytes, MAX_TOPICS_BYTES)?;
        let topic = |name: &Bytes| Topic { kind, name: Bytes::copy_from_slice(name) };
        let topics = Vec::from_iter(names.iter().map(topic));
        let change = |it: &Topic| (Some(it.name.clone()), subscriber.set_wanted(it, true));
        let changes = topics.iter().map(change).collect();
        let mailbox = subscriber.mailbox.clone();
        let purpose = Purpose::Confirm(Box::new(Confirmation { kind, is_on: true, changes }));
        let signal = self.replies.expect_signal(purpose, self.version);
        self.shared.services.pubsub.subscribe(&mailbox, &topics, move || signal.give());
        Ok(())
    }

    /// It is confirmed once no node counts it, and so behind every message that did.
    pub(super) fn unsubscribe(&mut self, kind: TopicKind, names: &[Bytes]) -> Handled {
        let ticket = self.replies.next_ticket();
        let subscriber = self.subscriber()?;
        let topic = |name: &Bytes| Topic { kind, name: Bytes::copy_from_slice(name) };
        let topics = if names.is_empty() {
            subscriber.topics(kind)
        } else {
            names.iter().map(topic).collect()
        };
        let held = Vec::from_iter(topics.iter().filter(|it| subscriber.wants(it)).cloned());
        subscriber.leaving.extend(held.iter().map(|topic| (topic.clone(), ticket)));
        let mailbox = subscriber.mailbox.clone();
        let change = |it: &Topic| (Some(it.name.clone()), subscriber.set_wanted(it, false));
        let mut changes: Vec<_> = topics.iter().map(change).collect();
        if changes.is_empty() {
            changes.push((None, subscriber.count(kind)));
        }
        let purpose = Purpose::Confirm(Box::new(Confirmation { kind, is_on: false, changes }));
        let signal = self.replies.expect_signal(purpose, self.version);
        self.shared.services.pubsub.unsubscribe(&mailbox, &held, move || signal.give());
        Ok(())
    }

    pub(super) fn confirm(
        &mut self,
        confirmation: Confirmation,
        version: Version,
        out: &mut Vec<u8>,
    ) {
        let Confirmation { kind, is_on, changes } = confirmation;
        let word = word_for(kind, if is_on { "subscribe" } else { "unsubscribe" });
        for (name, count) in changes {
            if let (Some(subscriber), Some(name)) = (&mut self.subscriber, name.clone()) {
                let topic = Topic { kind, name };
                if is_on {
                    subscriber.confirmed.insert(topic);
                } else {
                    subscriber.confirmed.remove(&topic);
                    let latest = subscriber.leaving.get(&topic);
                    if latest.is_some_and(|&ticket| ticket < self.replies.first_ticket())
                        && subscriber.leaving.remove(&topic).is_some()
                        && !subscriber.wants(&topic)
                    {
                        subscriber.pubsub.end(&subscriber.mailbox, &[topic]);
                    }
                }
            }
            resp::encode_push(&[word.clone(), name.into(), Reply::Int(count as i64)], version, out);
        }
    }

    /// Appends the messages that have come, until `out` has `end_bytes`.
    pub(super) fn write_messages(&mut self, cx: &mut Context, out: &mut Vec<u8>, end_bytes: usize) {
        let are_held = self.subscriber.is_some() && !self.may_get_data();
        if are_held {
            self.await_lease(cx);
        }
        let Some(subscriber) = &self.subscriber else { return };
        self.closing |= subscriber.mailbox.is_cut_off();
        let is_due = |topic: &Topic| !are_held && !subscriber.awaits_confirmation(topic);
        while let Some(Delivery { topic, channel, payload, .. }) =
            subscriber.mailbox.pop(cx, is_due)
        {
            if subscriber.confirmed.contains(&topic) {
                let pattern = (topic.kind == TopicKind::Pattern).then_some(topic.name);
                let parts = pattern.into_iter().chain([channel, payload]).map(Reply::Bulk);
                let items =
                    Vec::from_iter([word_for(topic.kind, "message")].into_iter().chain(parts));
                resp::encode_push(&items, self.version, out);
            }
            if out.len() >= end_bytes {
                return cx.waker().wake_by_ref();
            }
        }
    }

    pub(super) fn after_room(
        &mut self,
        then: impl FnOnce(&mut Session) -> Handled + Send + 'static,
    ) -> Handled {
        let pubsub = self.shared.services.pubsub.clone();
        self.after(async move { pubsub.wait_for_room().await }, |session, ()| then(session))
    }

    /// Whether the next reply must wait, since it publishes, and the node is not ready for that or
    /// the turn is used up.
    pub(super) fn await_subscribers(&mut self, cx: &mut Context) -> bool {
        let Publisher { wait, spent, .. } = &mut self.publisher;
        if wait.is_none() && self.replies.does_next_publish() {
            *wait = self.shared.services.pubsub.wait_for_subscribers();
            if *spent > PUBLISHING_TURN {
                // Unlike a wake-up, this lets the thread look at its sockets first.
                wait.get_or_insert_with(|| Box::pin(tokio::task::yield_now()));
                *spent = Duration::ZERO;
            }
        }
        let is_exiting = || self.shared.is_out_of_time.load(Relaxed);
        wait.take_if(|wait| is_exiting() || wait.as_mut().poll(cx).is_ready());
        wait.is_some()
    }

    pub(super) fn publish(&mut self, publication: Publication) -> Reply {
        let began = Instant::now();
        let receivers = self.shared.services.pubsub.publish(publication, self.publisher.sender);
        self.publisher.spent += began.elapsed();
        Reply::Int(receivers as i64)
    }

    /// Sends on what a script or a block has published, whose `reply` this is, until the turn is
    /// used up. [`Session::put_back_if_unpublished`] must follow.
    pub(super) fn publish_all(&mut self, published: Vec<Published>, reply: &mut Reply) {
        let mut published = published.into_iter();
        while self.publisher.spent <= PUBLISHING_TURN
            && let Some(Published { publication, counted_at, .. }) = published.next()
        {
            let receivers = self.publish(publication);
            if let (Some(position), Reply::Array(items)) = (counted_at, &mut *reply) {
                items[position] = receivers;
            }
        }
        self.publisher.left.extend(published);
    }

    /// If the reply that was just popped has messages left, its answer takes its place again with
    /// them, so that nothing of this connection passes them. True if so.
    pub(super) fn put_back_if_unpublished(
        &mut self,
        answer: &mut Option<Reply>,
        version: Version,
    ) -> bool {
        if self.publisher.left.is_empty() {
            return false;
        }
        let left = std::mem::take(&mut self.publisher.left);
        let Some(answer) = answer.take() else {
            left.into_iter().for_each(|it| _ = self.publish(it.publication));
            return false;
        };
        self.replies.unpop(version);
        self.replies.put_at(0, Purpose::Member(left), answer);
        true
    }
}
