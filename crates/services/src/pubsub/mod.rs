//! Carries each published message to its subscribers, at most once.
//!
//! A node tells every other how many subscribers it has of each topic. So the publisher's node can
//! answer at once, and sends the message straight to each node that wants it.
//!
//! One line carries all its messages to that node, and so keeps them in order. One that a new line
//! overtakes is dropped. No other service shares that line, since it is not read while the
//! subscribers are far behind.

mod audiences;
mod backlog;
mod farewell;
mod mailbox;
mod senders;
mod starting;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_commands::published::Publication;
use onetrip_driver::Uptime;
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::version::Version;
use onetrip_transport::{BoxFuture, IoThread};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use self::audiences::{Audience, Audiences, Membership};
use self::backlog::{Arrival, Backlog, Item, Origin};
use self::farewell::Farewells;
pub use self::mailbox::{Delivery, MAX_SUBSCRIBER_BYTES, Mailbox};
use self::senders::Senders;
use self::starting::{NO_SUBSCRIBERS, Start};
use crate::line::Line;
use crate::message::{Envelope, Message};
use crate::node::Node;
use crate::{Sender, Topic, TopicKind};

const TICK: Duration = Duration::from_millis(100);
/// A subscription is confirmed after this long, even if a node that seems up has not heard of it.
const LONGEST_SYNC: Duration = Duration::from_secs(3);
/// A task that has spent this long on messages lets its thread do other work.
pub const PUBLISHING_TURN: Duration = Duration::from_millis(5);
/// The time in a ping is rounded down by up to this much.
const PING_PRECISION: Duration = Duration::from_micros(1);
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(2);

/// A node's subscriptions and publications.
pub struct PubSub {
    node: Arc<Node>,
    state: Mutex<State>,
    has_backlog: Notify,
}

#[derive(Default)]
struct State {
    audiences: Audiences,
    backlog: Backlog,
    start: Start,
    farewells: Farewells,
    /// The lines on which other nodes have told us their interests.
    listeners: BTreeMap<NodeId, Arc<Line>>,
    informed: BTreeMap<NodeId, Informed>,
    /// Zero until this node first has a subscriber.
    last_sync: u64,
    joins: VecDeque<Sync>,
    leaves: VecDeque<Sync>,
    last_published: u64,
    /// By origin, its boot id and the number of its last envelope that was delivered here.
    last_delivered: BTreeMap<NodeId, (u64, u64)>,
    senders: Senders,
    /// The position of the next message for this node's subscribers.
    next_position: u64,
}

/// A line on which we tell our interests.
struct Informed {
    line: Arc<Line>,
    /// Those from before the line that it has had no room for yet.
    untold: Vec<Topic>,
    /// The last `Sync` that it has answered since it had them all.
    synced: u64,
}

/// A change of subscriptions that not every node is known to have heard of.
struct Sync {
    number: u64,
    since: Instant,
    then: Box<dyn FnOnce() + Send>,
}

impl PubSub {
    pub(crate) fn new(node: Arc<Node>) -> PubSub {
        PubSub { node, state: Mutex::default(), has_backlog: Notify::new() }
    }

    /// For the connection of that id, which runs on `thread`.
    pub fn new_mailbox(&self, connection: u64, thread: IoThread) -> Arc<Mailbox> {
        Arc::new(Mailbox::new(connection, thread, self.state.lock().backlog.untaken_bytes.clone()))
    }

    /// Calls `then` once all nodes that are up know of the subscriptions. It must not block.
    pub fn subscribe(
        &self,
        mailbox: &Arc<Mailbox>,
        topics: &[Topic],
        then: impl FnOnce() + Send + 'static,
    ) {
        self.change_and_sync(mailbox, topics, Membership::In, Box::new(then));
    }

    /// Calls `then` once no node that is up counts the subscriptions. They get messages until they
    /// are [ended](PubSub::end).
    pub fn unsubscribe(
        &self,
        mailbox: &Arc<Mailbox>,
        topics: &[Topic],
        then: impl FnOnce() + Send + 'static,
    ) {
        self.change_and_sync(mailbox, topics, Membership::Leaving, Box::new(then));
    }

    fn change_and_sync(
        &self,
        mailbox: &Arc<Mailbox>,
        topics: &[Topic],
        to: Membership,
        then: Box<dyn FnOnce() + Send>,
    ) {
        if topics.is_empty() {
            return then();
        }
        let state = &mut *self.state.lock();
        // A message that counts a new subscriber follows the answer to this ping, and so is known
        // to be later than `since`.
        let since = Uptime::now() - PING_PRECISION;
        state.informed.values().filter(|_| to == Membership::In).for_each(|it| it.line.ping());
        topics.iter().for_each(|topic| state.set_member(topic, mailbox, to, since));
        state.last_sync += 1;
        let number = state.last_sync;
        let syncs = if matches!(to, Membership::In) { &mut state.joins } else { &mut state.leaves };
        syncs.push_back(Sync { number, since: Instant::now(), then });
        // A `Sync` says that all our interests have been told.
        let told = state.informed.values().filter(|it| it.untold.is_empty());
        told.for_each(|it| it.line.send(&Message::Sync(number)));
        self.inform_peers(state);
        self.confirm(state);
    }

    /// Messages that are in the mailbox already stay there.
    pub fn end(&self, mailbox: &Arc<Mailbox>, topics: &[Topic]) {
        let (mut state, now) = (self.state.lock(), Uptime::now());
        topics.iter().for_each(|topic| state.set_member(topic, mailbox, Membership::Out, now));
    }

    /// Returns the number of subscriptions in the cluster that the message was sent to. A sender
    /// comes with a time before which it had not sent the message's command.
    pub fn publish(&self, publication: Publication, from: Option<(Sender, Uptime)>) -> usize {
        let from = from.filter(|_| self.node.client.version().has(Version::V0_7));
        let (sender, commanded_after) = from.unzip();
        let state = &mut *self.state.lock();
        let (own, mut receivers, mut to) = (self.node.identity, 0, Vec::new());
        let mut topics = Vec::new();
        for (topic, audience) in state.audiences.of(&publication) {
            receivers += audience.size();
            topics.extend((audience.count_here() > 0).then_some(topic));
            for (node, _) in &audience.elsewhere {
                to.extend((!to.contains(node)).then_some(node));
            }
        }
        state.last_published += 1;
        let number = state.last_published;
        let arrival = Arrival {
            publication: publication.clone(),
            topics,
            origin: Origin::of(own.node, sender),
            position: state.next_position,
            sent_after: None,
            commanded_after,
        };
        state.take_in(arrival, sender);
        state.pass_on(Envelope { origin: (own.node, own.boot), number, to, publication }, from);
        self.hand_out(state);
        receivers
    }

    /// What to wait for before the next message, if this node has yet to learn of the others'
    /// subscribers, or its own are far behind.
    pub fn wait_for_subscribers(&self) -> Option<BoxFuture<()>> {
        self.wait_for_peers().or_else(|| self.state.lock().backlog.wait_for_room())
    }

    fn hand_out(&self, state: &mut State) {
        if !state.backlog.hand_out(&state.audiences) || state.senders.holds_any() {
            self.has_backlog.notify_one();
        }
    }

    pub(crate) async fn keep_handing_out(self: Arc<Self>) {
        loop {
            self.has_backlog.notified().await;
            sleep(LOOK_FOR_ROOM_EVERY).await;
            let state = &mut *self.state.lock();
            let released = state.senders.release(state.heard_until());
            released.into_iter().for_each(|item| state.backlog.push(item));
            self.hand_out(state);
        }
    }

    /// Whether this node is ahead of the network. Its connections should then
    /// [wait](PubSub::wait_for_room) before they publish or subscribe.
    pub fn is_congested(&self) -> bool {
        let state = self.state.lock();
        state.listeners.values().any(|line| line.is_congested())
            || state.informed.values().any(|it| it.synced > 0 && it.line.is_congested())
    }

    /// Whether this node has been removed, so that no message passes between it and the others.
    pub fn is_cut_off(&self) -> bool {
        self.node.is_removed.load(Relaxed)
    }

    /// A line that makes no progress closes, so this ends.
    pub async fn wait_for_room(&self) {
        while self.is_congested() {
            sleep(LOOK_FOR_ROOM_EVERY).await;
        }
    }

    /// How many connections in the cluster subscribe to the topic.
    pub fn subscribers(&self, topic: &Topic) -> usize {
        let state = self.state.lock();
        state.audiences.of_kind(topic.kind).get(&topic.name).map_or(0, |audience| audience.size())
    }

    /// How many topics of that kind have subscribers in the cluster.
    pub fn count(&self, kind: TopicKind) -> usize {
        self.state.lock().audiences.of_kind(kind).values().filter(|it| it.size() > 0).count()
    }

    /// What the cluster's patterns would weigh with these among them. Each is tried on every
    /// message, in a time that grows with its weight.
    pub fn weight_of_patterns_with(&self, patterns: &[Bytes]) -> usize {
        self.state.lock().audiences.weight_of_patterns_with(patterns)
    }

    /// The names of the topics of that kind that have subscribers in the cluster.
    pub fn names(&self, kind: TopicKind) -> Vec<Bytes> {
        let state = self.state.lock();
        let counted = state.audiences.of_kind(kind).iter().filter(|(_, it)| it.size() > 0);
        counted.map(|(name, _)| name.clone()).collect()
    }

    pub(crate) async fn keep_peers_informed(self: Arc<Self>) {
        loop {
            sleep(TICK).await;
            let state = &mut *self.state.lock();
            self.inform_peers(state);
            if state.last_sync > 0 {
                self.confirm(state);
            }
            if self.is_cut_off() {
                state.audiences.mailboxes().for_each(Mailbox::cut_off);
            }
        }
    }

    /// Tells all our interests to each node that has no open line with them, as far as there is
    /// room.
    fn inform_peers(&self, state: &mut State) {
        let closed = state.informed.extract_if(.., |_, it| it.line.is_closed());
        closed.for_each(|(peer, _)| state.farewells.end(peer));
        let Node { client, host, .. } = &*self.node;
        let mut peers = Vec::from_iter(client.map().present().map(|member| member.id));
        state.farewells.look(&peers, &host.nodes_up(), client.request_timeout());
        for peer in state.farewells.nodes() {
            state.informed.get(&peer).inspect(|it| it.line.send(&Message::Removed));
            peers.push(peer);
        }
        let gone = state.informed.extract_if(.., |peer, _| !peers.contains(peer));
        gone.for_each(|(_, informed)| informed.line.close());
        for peer in peers.into_iter().filter(|_| state.last_sync > 0) {
            if peer == self.node.identity.node || state.informed.contains_key(&peer) {
                continue;
            }
            let line = self.node.run(Line::for_messages(peer));
            let untold = Vec::from_iter(state.audiences.own());
            if untold.is_empty() {
                line.send(&Message::Sync(state.last_sync));
            }
            state.informed.insert(peer, Informed { line, untold, synced: 0 });
        }
        for Informed { line, untold, .. } in state.informed.values_mut() {
            while let Some(topic) = untold.pop_if(|_| !line.is_congested()) {
                let audience = state.audiences.of_kind(topic.kind).get(&topic.name);
                line.send(&Message::Interest(topic, audience.map_or(0, Audience::count_here)));
                if untold.is_empty() {
                    untold.shrink_to_fit();
                    line.send(&Message::Sync(state.last_sync));
                }
            }
        }
    }

    fn confirm(&self, state: &mut State) {
        let mut up = self.node.host.nodes_up();
        up.extend(state.farewells.nodes());
        let is_awaited = |node: &NodeId| up.contains(node) || state.start.may_be_up(*node);
        let synced =
            state.informed.iter().filter(|it| is_awaited(it.0)).map(|it| it.1.synced).min();
        let is_due = |sync: &Sync| {
            synced.is_none_or(|synced| sync.number <= synced) || sync.since.elapsed() > LONGEST_SYNC
        };
        while let Some(join) = state.joins.pop_front_if(|join| is_due(join)) {
            (join.then)();
        }
        // However slow a line is, it may have messages that have counted those who are leaving.
        let drained = state.established().map(|it| it.synced).min().unwrap_or(u64::MAX);
        while let Some(leave) =
            state.leaves.pop_front_if(|leave| leave.number <= drained && is_due(leave))
        {
            let call = state.senders.pass_behind(Item::Call(leave.then));
            call.into_iter().for_each(|call| state.backlog.push(call));
        }
        self.hand_out(state);
    }

    pub(crate) fn handle_synced(&self, line: &Line, number: u64) {
        let state = &mut *self.state.lock();
        if number == NO_SUBSCRIBERS {
            state.start.heard.insert(line.peer);
        } else if let Some(informed) = state.informed.get_mut(&line.peer)
            && informed.line.id == line.id
            && informed.untold.is_empty()
        {
            informed.synced = number;
            self.confirm(state);
        }
    }

    pub(crate) fn handle_interest(&self, line: &Arc<Line>, topic: Topic, count: u32) {
        let mut state = self.state.lock();
        match state.listeners.get(&line.peer).map(|current| current.id) {
            Some(current) if current > line.id => return,
            Some(current) if current == line.id => {}
            _ => {
                state.forget(line.peer);
                state.listeners.insert(line.peer, line.clone());
            }
        }
        state.audiences.set_count(&topic, line.peer, count);
    }

    pub(crate) fn handle_closed(&self, line: &Line) {
        let mut state = self.state.lock();
        if state.listeners.get(&line.peer).is_some_and(|current| current.id == line.id) {
            state.forget(line.peer);
            // If that is because this node has been removed, it learns so only by dialing.
            self.node.line_to(line.peer);
        }
    }

    /// Returns what its line should wait for before it brings more.
    pub(crate) fn handle_envelope(
        &self,
        line: &Line,
        envelope: Envelope,
        from: Option<(Sender, Duration)>,
    ) -> Option<BoxFuture<()>> {
        let (sender, age) = from.unzip();
        let state = &mut *self.state.lock();
        let Envelope { origin: (origin, boot), number, ref to, ref publication } = envelope;
        let last = state.last_delivered.entry(origin).or_default();
        if to.contains(&self.node.identity.node) && (last.0 != boot || last.1 < number) {
            *last = (boot, number);
            let wanted = state.audiences.of(publication).filter(|(_, it)| !it.here.is_empty());
            let (topics, origin) =
                (wanted.map(|(topic, _)| topic).collect(), Origin::of(origin, sender));
            let (publication, sent_after) = (publication.clone(), Some(line.heard_until()));
            let commanded_after = sent_after.zip(age).map(|(at, age)| at - age);
            let position = state.next_position;
            let arrival =
                Arrival { publication, topics, origin, position, sent_after, commanded_after };
            state.take_in(arrival, sender);
            self.hand_out(state);
        }
        state.backlog.wait_for_room()
    }
}

impl State {
    /// The lines that may have messages on their way.
    fn established(&self) -> impl Iterator<Item = &Informed> {
        self.informed.values().filter(|it| it.line.is_established())
    }

    /// All messages that were sent before this time have come, or are lost with their line.
    fn heard_until(&self) -> Uptime {
        self.established().map(|it| it.line.heard_until()).min().unwrap_or_else(Uptime::now)
    }

    fn take_in(&mut self, arrival: Arrival, sender: Option<Sender>) {
        if arrival.topics.is_empty() {
            return;
        }
        self.next_position += 1;
        let held_any = self.senders.holds_any();
        let admitted = match sender {
            Some(sender) => self.senders.admit(sender, arrival, Uptime::now() - PING_PRECISION),
            None => Some(arrival),
        };
        admitted.into_iter().for_each(|arrival| self.backlog.push(Item::Message(arrival)));
        // When many publishers move at once, the regular pings must do for the others.
        if !held_any && self.senders.holds_any() {
            self.established().for_each(|it| it.line.ping());
        }
    }

    fn set_member(&mut self, topic: &Topic, mailbox: &Arc<Mailbox>, to: Membership, since: Uptime) {
        let count = self.audiences.set_member(topic, mailbox, to, (self.next_position, since));
        let interest = Message::Interest(topic.clone(), count);
        self.informed.values().for_each(|informed| informed.line.send(&interest));
    }

    fn forget(&mut self, node: NodeId) {
        if self.listeners.remove(&node).is_some() {
            self.audiences.forget(node);
        }
    }

    /// Sends the envelope to each of the other nodes that it names.
    fn pass_on(&self, mut envelope: Envelope, from: Option<(Sender, Uptime)>) {
        for node in std::mem::take(&mut envelope.to) {
            if let Some(line) = self.listeners.get(&node) {
                let envelope = Envelope { to: vec![node], ..envelope.clone() };
                line.send(&match from {
                    Some((sender, at)) => {
                        Message::PublishFrom(envelope, sender, at.elapsed().as_micros() as u64)
                    }
                    None => Message::Publish(envelope),
                });
            }
        }
    }
}
