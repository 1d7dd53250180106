//! Runs the node's [`Dispatcher`] for all its threads, and says which shards are forwarded to whom.
//!
//! The usual command only looks at the dispatcher, so all threads pass theirs on at once. Whoever
//! changes it, be it a transaction, a worker's news or the timer, has it alone. Either way the
//! orders go to the workers before the lock is released, so that they arrive in the order in which
//! they were made. Outcomes are delivered with no lock held.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use onetrip_commands::Command;
use onetrip_protocol::assignment;
use onetrip_protocol::calendar::{ClusterTime, SHORTEST_FREEZE_MS};
use onetrip_protocol::client::Failure;
use onetrip_protocol::dispatcher::{Dispatcher, Submission};
use onetrip_protocol::ids::{NodeId, ShardId};
use onetrip_protocol::node::ClusterMap;
use onetrip_protocol::prefetch::prefetch_value;
use onetrip_protocol::settings::{ClientSettings, LiveSettings, TICK_US};
use onetrip_protocol::worker::{News, Order};
use onetrip_transport::{Endpoint, Frame, LinkEvents, NodeIdentity};
use parking_lot::{Mutex, RwLock};

use crate::full_shards::FullShards;
use crate::links::Links;
use crate::live::Live;
use crate::rooms::{Place, Rooms};
use crate::stats::LiveStats;
use crate::{Clock, Completion, Error, Recipient, Sent, Stats, StreamId};

/// A node pings the others this often.
const TICKS_PER_PING: u64 = 20;
/// A node patrols the shards that it leads. This often it also looks at the others that it holds,
/// in case it has missed the news that it leads one.
const TICKS_PER_FULL_SCAN: u64 = 100;

/// The node's workers, which own its sessions with the shards. Neither method may block.
pub trait Workers: Send + Sync {
    /// Takes all of these, and gives each to its shard's worker, in order. None may be lost.
    fn give(&self, orders: &mut Vec<(ShardId, Order<Waiter>)>);
    /// Gives the workers what another node has sent to this node's sessions.
    fn deliver(&self, from: NodeId, frame: Frame);
}

/// A caller that waits for the outcome of a command.
pub struct Waiter {
    recipient: Arc<dyn Recipient>,
    ticket: u64,
    began_us: u64,
    /// For how long the machine was known to have slept by then.
    slept_us: u64,
    pub(crate) place: Place,
    read_only: bool,
}

/// What one round of a worker has for the callers and the dispatcher.
#[derive(Default)]
pub struct Outcomes {
    /// The commands that have ended.
    pub done: Vec<(Waiter, Result<Completion, Failure>)>,
    /// For the dispatcher, in order.
    pub news: Vec<(ShardId, News)>,
}

pub(crate) struct Shards {
    count: u16,
    dispatcher: RwLock<Dispatcher<Waiter>>,
    workers: Arc<dyn Workers>,
    /// Locked before the dispatcher.
    routing: Mutex<Routing>,
    links: Links,
    pub clock: Arc<Clock>,
    stats: LiveStats,
    pub live: Live,
    pub rooms: Rooms,
    pub full: FullShards,
}

/// What decides where each shard's commands go.
struct Routing {
    map: Arc<ClusterMap>,
    avoided: Vec<NodeId>,
}

impl Shards {
    pub fn start(
        host: Endpoint,
        workers: Arc<dyn Workers>,
        clock: Arc<Clock>,
        map: Arc<ClusterMap>,
        settings: &ClientSettings,
    ) -> Arc<Shards> {
        let (id, region) = (host.client_id(), host.identity().region);
        let settings = &ClientSettings { own_node: Some(host.identity().node), ..settings.clone() };
        let mut dispatcher = Dispatcher::new(id, region, &map, settings.clone());
        workers.give(&mut dispatcher.outbox().orders);
        let shards = Arc::new(Shards {
            count: map.shards(),
            dispatcher: RwLock::new(dispatcher),
            workers,
            routing: Mutex::new(Routing { map: map.clone(), avoided: Vec::new() }),
            links: Links::new(host),
            clock,
            stats: LiveStats::default(),
            live: Live::new(settings),
            rooms: Rooms::new(map.shards(), settings),
            full: FullShards::new(),
        });
        shards.links.start(&map, Arc::new(Events(Arc::downgrade(&shards))));
        shards.links.host.pool().spawn(keep_ticking(Arc::downgrade(&shards)));
        shards
    }

    pub fn follow(&self, live: &LiveSettings) {
        self.live.follow(live);
        self.dispatch(self.clock.time(), |dispatcher| dispatcher.follow(live));
    }

    /// Whether a write that was sent then has yet to reach its deadline.
    pub fn is_in_time(&self, sent: Sent) -> bool {
        let sent_us = self.clock.signed_us(sent.time());
        let deadline_us = self.dispatcher.read().settings().deadline_us(sent_us);
        self.clock.read().mono_us < deadline_us.min(self.latest_deadline_us(sent))
    }

    fn latest_deadline_us(&self, sent: Sent) -> u64 {
        sent.latest_deadline.map_or(u64::MAX, |time| self.clock.signed_us(time).max(0) as u64)
    }

    pub fn count(&self) -> u16 {
        self.count
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.routing.lock().map.clone()
    }

    /// Takes the host's map as it is, since its addresses may differ in the same version.
    pub fn set_map(&self, map: Arc<ClusterMap>) {
        let mut routing = self.routing.lock();
        let current = &mut routing.map;
        if map == *current || (map.cluster, map.shards()) != (current.cluster, current.shards()) {
            return;
        }
        self.links.follow(&map);
        *current = map;
        self.reroute(&routing, |_| {});
    }

    pub fn avoided(&self) -> Vec<NodeId> {
        self.routing.lock().avoided.clone()
    }

    pub fn avoid(&self, nodes: Vec<NodeId>) {
        let mut routing = self.routing.lock();
        if routing.avoided != nodes {
            routing.avoided = nodes;
            self.reroute(&routing, |_| {});
        }
    }

    /// Calls `first`, and then forwards each shard to the node that holds this region's replica, if
    /// that node can be relied on, or else to its deputy. Neither ends a command, so `routing` may
    /// stay locked.
    fn reroute(&self, routing: &Routing, first: impl FnOnce(&mut Dispatcher<Waiter>)) {
        let (host, Routing { map, avoided }) = (&self.links.host, routing);
        let NodeIdentity { node: own, region, .. } = host.identity();
        let neighbours = map.present().filter(|node| node.region == region).map(|node| node.id);
        let mut usable = Vec::from_iter(neighbours);
        let gateways = usable.len();
        usable.retain(|&it| (it == own || host.is_paired_with(it)) && !avoided.contains(&it));
        let holders = map.hosts_in(region);
        self.dispatch(self.clock.time(), |dispatcher| {
            first(dispatcher);
            dispatcher.reroute(|shard, route| {
                map.owners(shard).clone_into(&mut route.owners);
                let holder = holders.get(usize::from(shard)).copied().unwrap_or(own);
                let owner = assignment::owner(shard, holder, &usable).unwrap_or(own);
                route.forward_to = (owner != own).then_some(owner);
                route.gateways = if own == owner || own == holder { gateways } else { 1 };
                self.rooms.set_gateways(shard, if own == owner { gateways } else { 1 });
            });
        });
    }

    /// `shard` is `None` for a command that spans several. The application sent it no earlier than
    /// `sent`. It counts as under way from now on, so the result must be submitted.
    pub fn submission(
        &self,
        shard: Option<ShardId>,
        stream: StreamId,
        command: Command,
        sent: Sent,
        (recipient, ticket): (Arc<dyn Recipient>, u64),
    ) -> Submission<Waiter> {
        if shard.is_none() {
            self.stats.across_shards.fetch_add(1, Ordering::Relaxed);
        }
        let (read_only, place) = (command.read_only, self.rooms.begin(shard, stream, &command));
        let token = Waiter { recipient, ticket, began_us: 0, slept_us: 0, place, read_only };
        Submission {
            shard,
            stream: stream.0,
            link: None,
            command,
            sent_us: self.clock.signed_us(sent.time()),
            latest_deadline_us: self.latest_deadline_us(sent),
            token,
        }
    }

    /// Makes a [`Shards::submission`], and submits it at once.
    pub fn submit_one(
        &self,
        shard: Option<ShardId>,
        stream: StreamId,
        command: Command,
        sent: Sent,
        recipient: (Arc<dyn Recipient>, u64),
    ) {
        self.submit([self.submission(shard, stream, command, sent, recipient)]);
    }

    /// Every command passes through here. Its time counts from now.
    pub fn submit(&self, submissions: impl IntoIterator<Item = Submission<Waiter>>) {
        let time = self.clock.time();
        let mut submissions = submissions.into_iter().map(|mut submission| {
            submission.token.began_us = time.now.mono_us;
            submission.token.slept_us = time.now.slept_us;
            submission
        });
        let mut orders = Vec::with_capacity(submissions.size_hint().0);
        let dispatcher = self.dispatcher.read();
        let unusual =
            submissions.find_map(|it| dispatcher.pass(time, it).map(|it| orders.push(it)).err());
        self.workers.give(&mut orders);
        drop(dispatcher);
        if let Some(first) = unusual {
            self.dispatch(time, |dispatcher| {
                [first].into_iter().chain(submissions).for_each(|it| dispatcher.submit(time, it));
                dispatcher.start_chains(time);
            });
        }
    }

    pub fn take_outcomes(&self, time: ClusterTime, Outcomes { done, news }: &mut Outcomes) {
        self.answer(time, done);
        if !news.is_empty() {
            self.dispatch(time, |dispatcher| {
                news.drain(..).for_each(|(shard, news)| match news {
                    News::Room { room, has_lease, is_led_here } => {
                        self.rooms.set(shard, room, has_lease, is_led_here)
                    }
                    News::WaitsForKeys(is_so) => self.rooms.set_waits_for_keys(shard, is_so),
                    news => dispatcher.handle(time, shard, news),
                })
            });
        }
    }

    /// Refuses a write that may grow a full shard. That is no sign of an overload, so it comes
    /// before the command counts as under way.
    pub fn check_room(&self, command: &Command) -> Result<(), Error> {
        if let Some(why) = self.full.refusal(command, self.count) {
            self.note_refused(1);
            return Err(Error::TryAgain(why));
        }
        Ok(())
    }

    pub fn note_refused(&self, count: u64) {
        self.stats.try_again.fetch_add(count, Ordering::Relaxed);
    }

    pub fn stats(&self) -> Stats {
        let dispatcher = self.dispatcher.read();
        let pending = dispatcher.pending() + dispatcher.pending_in_sessions();
        drop(dispatcher);
        self.stats.read(pending, self.rooms.scarce())
    }

    fn dispatch(&self, time: ClusterTime, call: impl FnOnce(&mut Dispatcher<Waiter>)) {
        let mut dispatcher = self.dispatcher.write();
        call(&mut dispatcher);
        self.workers.give(&mut dispatcher.outbox().orders);
        let mut done = std::mem::take(&mut dispatcher.outbox().done);
        drop(dispatcher);
        self.answer(time, &mut done);
    }

    fn answer(&self, time: ClusterTime, done: &mut Vec<(Waiter, Result<Completion, Failure>)>) {
        // Their network threads had them last.
        done.iter().for_each(|(waiter, _)| prefetch_value(&*waiter.recipient));
        for (waiter, mut result) in done.drain(..) {
            // It may have been let in on waking from a freeze, under a lease that was long over.
            if waiter.read_only && time.now.slept_us > waiter.slept_us + SHORTEST_FREEZE_MS * 1000 {
                result = Err(Failure::TryAgain("this node's machine was suspended or frozen"));
            }
            let outcome = result.map_err(Into::into);
            let took_us = time.now.mono_us.saturating_sub(waiter.began_us);
            self.stats.record(waiter.read_only, took_us, &outcome);
            self.rooms.end(waiter.place);
            waiter.recipient.complete(waiter.ticket, outcome);
        }
    }

    fn tick(&self, ticks: u64) {
        let (time, node) = (self.clock.time(), self.links.host.identity().node);
        let map = ticks.is_multiple_of(TICKS_PER_FULL_SCAN).then(|| self.map());
        let resolves = |shard, leader| {
            leader == Some(node)
                || map.as_ref().is_some_and(|map| map.owners(shard).contains(&node))
        };
        self.dispatch(time, |dispatcher| dispatcher.tick(time, resolves));
        self.links.host.pool().pacer().set_overloaded(self.rooms.tick());
        if ticks.is_multiple_of(TICKS_PER_PING) {
            self.links.host.ping_pairs();
        }
    }
}

/// Holds the client weakly, so that its links do not keep it alive.
struct Events(Weak<Shards>);

impl LinkEvents for Events {
    fn connected(&self, node: NodeId) {
        if let Some(shards) = self.0.upgrade() {
            shards.reroute(&shards.routing.lock(), |dispatcher| dispatcher.handle_reconnect(node));
        }
    }

    fn disconnected(&self, node: NodeId) {
        if let Some(shards) = self.0.upgrade() {
            shards.reroute(&shards.routing.lock(), |dispatcher| dispatcher.handle_hang_up(node));
        }
    }

    fn frame(&self, node: NodeId, frame: Frame) {
        if let Some(shards) = self.0.upgrade() {
            shards.workers.deliver(node, frame);
        }
    }
}

async fn keep_ticking(shards: Weak<Shards>) {
    for ticks in 1_u64.. {
        tokio::time::sleep(Duration::from_micros(TICK_US)).await;
        let Some(shards) = shards.upgrade() else { return };
        shards.tick(ticks);
    }
}
