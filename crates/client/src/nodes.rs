//! Which nodes there are, which of them are up, and the connections to them.
//!
//! A *probe* dials a node and hangs up after its greeting. Probes find the nodes, show when one is
//! back, and tell a node that has frozen from one whose shard is slow.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use onetrip_commands::slots_of_shard;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::connection::{Address, Connection, Event};
use crate::dialer::{Dialer, Greeting};

/// A connection's replies come in order, so shards that are slow hold up only those that share it.
const CONNECTIONS_A_NODE: u16 = 16;
/// The pause between two probes of a node that is needed, and of any other.
const EAGER_PROBES: Duration = Duration::from_millis(250);
const LAZY_PROBES: Duration = Duration::from_secs(10);

pub struct Nodes {
    dialer: Arc<Dialer>,
    events: mpsc::UnboundedSender<Event>,
    seeds: Vec<Address>,
    /// Its position among the cluster's regions, which outlasts its name.
    region: usize,
    known: BTreeMap<Address, Node>,
    /// By shard: the node of our region that holds it.
    holders: Vec<Option<Address>>,
    /// When the slot map is to be read again.
    refresh_at: Instant,
    /// The longest that the cluster has had, since a send keeps the one that it began with.
    pub request_timeout: Duration,
    pub once_ttl_ms: Arc<AtomicU64>,
    /// See [`Greeting::orders_untagged`].
    pub orders_untagged: bool,
}

#[derive(Default)]
struct Node {
    is_up: bool,
    /// Unless it has, it may be a mistake among the seeds, and its refusals say nothing.
    has_been_up: bool,
    /// It is in our region, as far as we know.
    is_near: bool,
    /// Why it turned us away for good, if its last probe ended so.
    rejection: Option<String>,
    is_being_probed: bool,
    probed_at: Option<Instant>,
    /// By whether it keeps all its commands in order, and by number. Commands across shards are the
    /// slowest, and have the number `None`.
    connections: BTreeMap<(bool, Option<u16>), Connection>,
}

impl Nodes {
    /// `seed` has answered with `greeting`.
    pub fn new(
        dialer: Dialer,
        events: mpsc::UnboundedSender<Event>,
        seeds: Vec<Address>,
        region: usize,
        (seed, greeting): (Address, Greeting),
    ) -> Nodes {
        let mut nodes = Nodes {
            dialer: Arc::new(dialer),
            events,
            known: seeds.iter().map(|seed| (seed.clone(), Node::default())).collect(),
            seeds,
            region,
            holders: vec![None; greeting.shards.into()],
            refresh_at: Instant::now(),
            request_timeout: greeting.request_timeout,
            once_ttl_ms: Arc::default(),
            orders_untagged: false,
        };
        nodes.handle_probed(Instant::now(), &seed, Ok(greeting));
        nodes
    }

    /// The connection for a round, if any node is up. `shard` is `None` for commands across shards.
    ///
    /// A first round goes to the shard's holder, or else to another node nearby. Repeats go round
    /// all nodes, since one that is up may be cut off from the others.
    pub fn connection(
        &mut self,
        shard: Option<u16>,
        keeps_order: bool,
        turn: u64,
        repeats: u32,
    ) -> Option<Connection> {
        let holder = shard.and_then(|shard| self.holders[usize::from(shard)].as_ref());
        let is_up = |address: &&Address| self.known.get(*address).is_some_and(|node| node.is_up);
        let address = holder.filter(|_| repeats == 0).filter(is_up).or_else(|| {
            let (mut near, far): (Vec<_>, Vec<_>) = self
                .known
                .iter()
                .filter(|(_, node)| node.is_up)
                .partition(|(_, node)| node.is_near);
            let first = turn as usize % near.len().max(1);
            near.rotate_left(first);
            let count = near.len() + far.len();
            let position = (repeats as usize).checked_rem(count)?;
            near.into_iter().chain(far).nth(position).map(|(address, _)| address)
        });
        let address = address?.clone();
        let connections = &mut self.known.get_mut(&address)?.connections;
        let open = || {
            Connection::open(self.dialer.clone(), address.clone(), keeps_order, self.events.clone())
        };
        let number = shard.map(|shard| shard % CONNECTIONS_A_NODE);
        Some(connections.entry((keeps_order, number)).or_insert_with(open).clone())
    }

    /// Why the cluster turns this client away, if no node is up and some node does.
    pub fn rejection(&self) -> Option<&str> {
        let mut rejections = self.known.values().filter_map(|node| node.rejection.as_deref());
        rejections.next().filter(|_| !self.known.values().any(|node| node.is_up))
    }

    /// Starts the probes that are due.
    pub fn tick(&mut self, now: Instant) {
        let is_stranded = !self.known.values().any(|node| node.is_up && node.is_near);
        let mut due: Vec<_> = (self.known.iter().filter(|(_, node)| !node.is_up))
            .map(|(address, node)| {
                let is_needed = node.is_near || is_stranded;
                (address.clone(), if is_needed { EAGER_PROBES } else { LAZY_PROBES })
            })
            .collect();
        if self.refresh_at <= now {
            let up = self.known.iter().filter(|(_, node)| node.is_up);
            let source = up.min_by_key(|(_, node)| (!node.is_near, node.probed_at));
            due.extend(source.map(|(address, _)| (address.clone(), EAGER_PROBES)));
            self.refresh_at = now + EAGER_PROBES;
        }
        due.into_iter().for_each(|(address, pause)| self.probe(now, address, pause));
    }

    /// Has the slot map and the cluster's settings read again.
    pub fn refresh_soon(&mut self, now: Instant) {
        self.refresh_at = now;
    }

    pub fn handle_silent(&mut self, now: Instant, address: Address) {
        self.probe(now, address, 4 * EAGER_PROBES);
    }

    /// The node's other connections finish their rounds, and are not used again.
    pub fn handle_broken(&mut self, now: Instant, address: Address) {
        if let Some(node) = self.known.get_mut(&address) {
            node.is_up = false;
        }
        self.probe(now, address, EAGER_PROBES);
    }

    fn probe(&mut self, now: Instant, address: Address, pause: Duration) {
        let Some(node) = self.known.get_mut(&address) else { return };
        if node.is_being_probed || node.probed_at.is_some_and(|at| now < at + pause) {
            return;
        }
        node.is_being_probed = true;
        let (dialer, events) = (self.dialer.clone(), self.events.clone());
        tokio::spawn(async move {
            let greeting = dialer.dial(&address, false).await.map(|(_, greeting)| greeting);
            _ = events.send(Event::Probed(address, greeting));
        });
    }

    pub fn handle_probed(&mut self, now: Instant, address: &Address, result: io::Result<Greeting>) {
        let Some(node) = self.known.get_mut(address) else { return };
        (node.is_being_probed, node.probed_at, node.rejection) = (false, Some(now), None);
        match result {
            Ok(greeting) => {
                if !std::mem::replace(&mut node.is_up, true) {
                    node.connections.clear();
                }
                (node.has_been_up, node.is_near) = (true, greeting.is_from(self.region));
                self.learn(now, greeting);
            }
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {}
            Err(error) => {
                std::mem::take(&mut node.connections).values().for_each(Connection::hang_up);
                node.is_up = false;
                if node.has_been_up && error.kind() == ErrorKind::PermissionDenied {
                    node.rejection = Some(error.to_string());
                }
            }
        }
    }

    fn learn(&mut self, now: Instant, greeting: Greeting) {
        let Greeting { regions, shards, slots, elsewhere, .. } = &greeting;
        self.request_timeout = self.request_timeout.max(greeting.request_timeout);
        self.once_ttl_ms.store(greeting.once_ttl.as_millis() as u64, Relaxed);
        self.orders_untagged = greeting.orders_untagged;
        let is_near = greeting.is_from(self.region);
        let listed = || slots.iter().map(|(_, address)| address);
        if is_near {
            for (shard, holder) in (0..*shards).zip(&mut self.holders) {
                let slot = *slots_of_shard(shard, *shards).start();
                let run = slots.get(slots.partition_point(|&(last, _)| last < slot));
                *holder = run.map(|(_, address)| address.as_str().into());
            }
            self.known.retain(|address, node| {
                let is_listed = listed().chain(elsewhere).any(|listed| **address == **listed);
                is_listed || node.is_up || node.is_being_probed || self.seeds.contains(address)
            });
            listed().for_each(|it| self.known.entry(it[..].into()).or_default().is_near = true);
        }
        if is_near || !self.known.values().any(|node| node.is_up && node.is_near) {
            elsewhere.iter().for_each(|it| _ = self.known.entry(it[..].into()).or_default());
            // A node that has just started has yet to hear of the other regions.
            let is_alone = regions.len() > 1 && self.known.values().all(|node| node.is_near);
            self.refresh_at = now + if is_alone { EAGER_PROBES } else { LAZY_PROBES };
        }
    }
}
