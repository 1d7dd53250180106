//! Drives one protocol state machine for each shard, and says which shards are forwarded to whom.
//!
//! There is no task between a caller and the network: whoever has input for a shard, be it a
//! caller, a link's reader or the timer, locks that shard, steps it, and queues what it says on the
//! links. Locks are taken in the order map, coordinator, shard, links, one link; outcomes are
//! delivered with none held.

mod dating;
mod network;
mod transactions;
mod waiter;

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use onetrip_commands::{Command, Key};
use onetrip_protocol::client::{Failure, Outbox};
use onetrip_protocol::codec;
use onetrip_protocol::ids::{NodeId, Now, ShardId};
use onetrip_protocol::node::ClusterMap;
use onetrip_protocol::settings::{ClientSettings, LiveSettings, TICK_US};
use onetrip_protocol::transaction::{self, Coordinator, Host, Sessions, Token};
use onetrip_transport::{Addressee, Endpoint, Frame, Item, LinkEvents, NODE_CHANNEL, NodeIdentity};
use parking_lot::Mutex;

use self::dating::{Dating, Submission};
use self::network::Links;
use self::transactions::Transactions;
use self::waiter::{Done, Waiter};
use crate::live::Live;
use crate::stats::LiveStats;
use crate::{Clock, Completion, Error, Recipient, Stats};

/// A node pings the others this often.
const TICKS_PER_PING: u64 = 20;
/// A node patrols the shards that it leads. This often it also looks at the others that it holds,
/// in case it has missed the news that it leads one.
const TICKS_PER_FULL_SCAN: u64 = 100;

pub(crate) struct Shards {
    shards: Vec<Mutex<Shard>>,
    transactions: Transactions,
    routing: Mutex<Routing>,
    links: Links,
    clock: Arc<Clock>,
    dating: Dating,
    stats: LiveStats,
    pub live: Live,
}

/// What decides where each shard's commands go.
struct Routing {
    map: Arc<ClusterMap>,
    avoided: Vec<NodeId>,
}

struct Shard {
    machine: Sessions<Waiter>,
    out: Outbox<Token<Waiter>>,
    /// Threads read the clock before they take the lock, but the machine's time must not go back.
    latest_us: u64,
}

impl Shards {
    pub fn start(
        host: Endpoint,
        clock: Arc<Clock>,
        map: Arc<ClusterMap>,
        settings: &ClientSettings,
    ) -> Arc<Shards> {
        let (id, region) = (host.client_id(), host.identity().region);
        let shard = |shard| {
            let machine =
                Sessions::new(id, region, shard, map.owners(shard).to_vec(), settings.clone());
            Mutex::new(Shard { machine, out: Outbox::default(), latest_us: 0 })
        };
        let shards = (0..map.shards()).map(shard).collect();
        let shards = Arc::new(Shards {
            shards,
            transactions: Transactions::new(id, map.shards(), settings),
            routing: Mutex::new(Routing { map: map.clone(), avoided: Vec::new() }),
            links: Links::new(host),
            clock,
            dating: Dating::new(settings),
            stats: LiveStats::default(),
            live: Live::new(settings),
        });
        shards.links.start(&map, Arc::new(Events(Arc::downgrade(&shards))));
        shards.links.host.pool().spawn(keep_ticking(Arc::downgrade(&shards)));
        shards
    }

    pub fn follow(&self, live: &LiveSettings) {
        self.live.follow(live);
        self.transactions.coordinator.lock().0.follow(live);
        self.shards.iter().for_each(|shard| shard.lock().machine.follow(live));
    }

    pub fn count(&self) -> u16 {
        self.shards.len() as u16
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
        for shard in (0..map.shards()).filter(|&shard| map.owners(shard) != current.owners(shard)) {
            self.shards[usize::from(shard)].lock().machine.set_owners(map.owners(shard).to_vec());
        }
        *current = map;
        drop(routing);
        self.choose_owners(None);
    }

    pub fn avoid(&self, nodes: Vec<NodeId>) {
        if std::mem::replace(&mut self.routing.lock().avoided, nodes.clone()) != nodes {
            self.choose_owners(None);
        }
    }

    /// Forwards each shard to the node that holds this region's replica, if that node can be relied
    /// on.
    ///
    /// `lost` is a node whose connection has ended. It may have a new one already, but what was
    /// sent on the old one must be taken back.
    fn choose_owners(&self, lost: Option<NodeId>) {
        let host = &self.links.host;
        let NodeIdentity { node: own, region, .. } = host.identity();
        let (now, mut done) = (self.now(), Done::new());
        // Held throughout, or two threads could each apply half of an older choice.
        let routing = self.routing.lock();
        let gateways = routing.map.present().filter(|node| node.region == region).count();
        for shard in 0..self.count() {
            let owner = routing.map.owners(shard)[usize::from(region)];
            let is_usable =
                owner != own && host.is_paired_with(owner) && !routing.avoided.contains(&owner);
            self.step(shard, now, &mut done, |machine, now, out| {
                if lost == Some(owner) {
                    machine.forward_to(now, None, out);
                }
                machine.forward_to(now, is_usable.then_some(owner), out);
                machine.set_gateways(if owner == own { gateways } else { 1 });
            });
        }
        drop(routing);
        self.deliver(now, done);
    }

    /// `shard` is `None` for a command that spans several. The application sent it no earlier than
    /// `sent`.
    pub fn submit(
        &self,
        shard: Option<ShardId>,
        stream: u64,
        command: Command,
        sent: Instant,
        recipient: Arc<dyn Recipient>,
        ticket: u64,
    ) {
        let clocks = self.clock.read();
        let waiter =
            Waiter { recipient, ticket, began_us: clocks.mono_us, read_only: command.read_only };
        self.send_or_hold(clocks, Submission { shard, stream, command, sent, waiter });
    }

    /// `now` has the cluster's date.
    fn send(&self, now: Now, Submission { shard, stream, command, sent, waiter }: Submission) {
        let (mut command, mut done) = (command.dated(now.wall_ms), Done::new());
        if shard.is_none() {
            self.stats.across_shards.fetch_add(1, Ordering::Relaxed);
        }
        let started = self.clock.started();
        let sent_us = match sent.checked_duration_since(started) {
            Some(after) => after.as_micros() as i64,
            None => -((started - sent).as_micros() as i64),
        };
        // Only the coordinator can count the time for which a command was held.
        let taken_us = waiter.began_us;
        let was_held = taken_us < now.mono_us;
        if let Some(shard) = shard.filter(|_| was_held && command.keys.is_empty()) {
            self.coordinate(now, &mut done, |coordinator, now, host| {
                coordinator.submit_to_shard(now, taken_us, (shard, stream), command, waiter, host);
            });
            return self.deliver(now, done);
        }
        let mut is_ready = || {
            let driver = &mut Driver { shards: self, now, done: &mut done };
            !self.transactions.is_ahead_of(stream, &command)
                && transaction::stamp(&mut command, sent_us, self.count(), driver)
        };
        match shard.filter(|_| !was_held && is_ready()) {
            Some(shard) => self.step(shard, now, &mut done, |machine, now, out| {
                let deadline_us = machine.deadline_us(sent_us);
                machine.submit(now, stream, (command, deadline_us), Token::Caller(waiter), out);
            }),
            None => self.coordinate(now, &mut done, |coordinator, now, host| {
                coordinator.submit_sent_at(now, (sent_us, taken_us), stream, command, waiter, host);
            }),
        }
        self.deliver(now, done);
    }

    pub fn note_refused(&self) {
        self.stats.record(false, 0, &Err(Error::TryAgain("refused by the caller")));
    }

    pub fn stats(&self) -> Stats {
        let in_shards: usize = self.shards.iter().map(|shard| shard.lock().machine.pending()).sum();
        self.stats.read(in_shards + self.transactions.pending())
    }

    pub fn now(&self) -> Now {
        self.clock.calendar().for_client(self.clock.read())
    }

    fn step(
        &self,
        number: ShardId,
        now: Now,
        done: &mut Done,
        step: impl FnOnce(&mut Sessions<Waiter>, Now, &mut Outbox<Token<Waiter>>),
    ) {
        let Some(shard) = self.shards.get(usize::from(number)) else { return };
        let Shard { machine, out, latest_us } = &mut *shard.lock();
        *latest_us = now.mono_us.max(*latest_us);
        step(machine, Now { mono_us: *latest_us, ..now }, out);
        done.append(&mut out.done);
        // Still under the shard's lock, so that a session's writes leave in the order of their
        // numbers.
        self.links.send(number, out);
    }

    fn step_all(&self, step: impl Fn(&mut Sessions<Waiter>, Now, &mut Outbox<Token<Waiter>>)) {
        let (now, mut done) = (self.now(), Done::new());
        (0..self.count()).for_each(|shard| self.step(shard, now, &mut done, &step));
        self.deliver(now, done);
    }

    fn deliver(&self, now: Now, mut done: Done) {
        while !done.is_empty() {
            for (token, result) in std::mem::take(&mut done) {
                match token {
                    Token::Step(ticket) => {
                        self.coordinate(now, &mut done, |coordinator, now, host| {
                            coordinator.handle(now, ticket, result, host);
                        })
                    }
                    Token::Caller(waiter) => {
                        let (outcome, took_us) = (
                            result.map_err(Into::into),
                            now.mono_us.saturating_sub(waiter.began_us),
                        );
                        self.stats.record(waiter.read_only, took_us, &outcome);
                        waiter.recipient.complete(waiter.ticket, outcome);
                    }
                }
            }
        }
    }

    fn handle_frame(&self, node: NodeId, frame: &Frame) {
        let (now, mut done) = (self.now(), Done::new());
        for Item { to, shard, message } in frame.addressed() {
            let handled = match (to, shard) {
                (Addressee::Node, _) | (_, NODE_CHANNEL) => Ok(()),
                (Addressee::Client, _) => codec::decode(message).map(|message| {
                    self.step(shard, now, &mut done, |machine, now, out| {
                        machine.handle(now, message, out)
                    })
                }),
                (Addressee::Forwarding, _) => codec::decode(message).map(|message| {
                    self.step(shard, now, &mut done, |machine, now, out| {
                        machine.handle_forwarding(now, node, message, out);
                    });
                }),
            };
            if let Err(error) = handled {
                tracing::warn!(node, shard, %error, "ignored a message");
            }
        }
        self.deliver(now, done);
    }
}

/// Holds the client weakly, so that its links do not keep it alive.
struct Events(Weak<Shards>);

impl LinkEvents for Events {
    fn connected(&self, node: NodeId) {
        if let Some(shards) = self.0.upgrade() {
            shards.step_all(|machine, now, out| machine.handle_reconnect(now, node, out));
            shards.choose_owners(None);
        }
    }

    fn disconnected(&self, node: NodeId) {
        if let Some(shards) = self.0.upgrade() {
            shards.choose_owners(Some(node));
        }
    }

    fn frame(&self, node: NodeId, frame: Frame) {
        if let Some(shards) = self.0.upgrade() {
            shards.handle_frame(node, &frame);
        }
    }
}

async fn keep_ticking(shards: Weak<Shards>) {
    for ticks in 1_u64.. {
        tokio::time::sleep(Duration::from_micros(TICK_US)).await;
        let Some(shards) = shards.upgrade() else { return };
        shards.step_all(|machine, now, out| machine.tick(now, out));
        shards.tick_transactions(ticks);
        shards.tick_dating();
        if ticks.is_multiple_of(TICKS_PER_PING) {
            shards.links.host.ping_pairs();
        }
    }
}

/// Lets the coordinator submit the steps of a transaction to the shards.
struct Driver<'a> {
    shards: &'a Shards,
    now: Now,
    done: &'a mut Done,
}

impl Host<Waiter> for Driver<'_> {
    fn is_busy(&self, shard: ShardId, stream: u64, key: &Key) -> bool {
        self.shards.shards[usize::from(shard)].lock().machine.is_busy(stream, key)
    }

    fn stamp_ms(&mut self, shard: ShardId, sent_us: i64, grace_ms: u64) -> Option<u64> {
        self.shards.shards[usize::from(shard)].lock().machine.stamp_ms(sent_us, grace_ms)
    }

    fn submit(
        &mut self,
        shard: ShardId,
        stream: u64,
        command: (Command, u64),
        token: Token<Waiter>,
    ) {
        self.shards.step(shard, self.now, self.done, |machine, now, out| {
            machine.submit(now, stream, command, token, out)
        });
    }

    fn finish(&mut self, waiter: Waiter, result: Result<Completion, Failure>) {
        self.done.push((Token::Caller(waiter), result));
    }
}

impl Shards {
    fn coordinate(
        &self,
        now: Now,
        done: &mut Done,
        step: impl FnOnce(&mut Coordinator<Waiter>, Now, &mut dyn Host<Waiter>),
    ) {
        let (coordinator, latest_us) = &mut *self.transactions.coordinator.lock();
        *latest_us = now.mono_us.max(*latest_us);
        let now = Now { mono_us: *latest_us, ..now };
        step(coordinator, now, &mut Driver { shards: self, now, done });
        self.transactions.has_requests.store(coordinator.requests() > 0, Ordering::Release);
    }

    fn tick_transactions(&self, ticks: u64) {
        let (now, mut done) = (self.now(), Done::new());
        let node = self.links.host.identity().node;
        let map = ticks.is_multiple_of(TICKS_PER_FULL_SCAN).then(|| self.map());
        let resolves = |shard: ShardId| {
            self.shards[usize::from(shard)].lock().machine.leader() == Some(node)
                || map.as_ref().is_some_and(|map| map.owners(shard).contains(&node))
        };
        self.coordinate(now, &mut done, |coordinator, now, host| {
            coordinator.tick(now, &resolves, host)
        });
        self.deliver(now, done);
    }
}
