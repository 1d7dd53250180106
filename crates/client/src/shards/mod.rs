//! Drives one protocol state machine for each shard, and keeps a link to every node.
//!
//! There is no task between a caller and the network: whoever has input for a shard, be it a caller, a
//! link's reader or the timer, locks that shard, steps it, and queues what it says on the links.
//! Locks are taken in the order coordinator, shard, links, one link; outcomes are delivered with none held.

mod transactions;

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use onetrip_commands::Command;
use onetrip_protocol::client::{Failure, Outbox};
use onetrip_protocol::codec;
use onetrip_protocol::ids::{ClientId, NodeId, Now, Region, ShardId};
use onetrip_protocol::node::{ClusterMap, Member};
use onetrip_protocol::settings::{ClientSettings, TICK_US};
use onetrip_protocol::transaction::{Sessions, Token};
use onetrip_transport::{Access, ClientKey, Dialer, Endpoint, Frame, IoPool, Link, LinkEvents, NODE_CHANNEL};
use parking_lot::{Mutex, RwLock};

use self::transactions::Transactions;
use crate::stats::LiveStats;
use crate::{Completion, Error, Recipient, Stats};

/// How to reach the cluster.
#[derive(Clone)]
pub(crate) struct Network {
    pub dialer: Dialer,
    pub pool: IoPool,
    pub region: Region,
    pub access: Access,
    /// The node that this client lives in, if any.
    pub host: Option<Endpoint>,
}

pub(crate) struct Shards {
    shards: Vec<Mutex<Shard>>,
    transactions: Transactions,
    map: Mutex<Arc<ClusterMap>>,
    /// By node id, each with the address that it dials.
    links: RwLock<Vec<Option<(String, Link)>>>,
    network: Network,
    id: ClientId,
    events: Arc<Events>,
    born: Instant,
    stats: LiveStats,
}

struct Shard {
    machine: Sessions<Waiter>,
    out: Outbox<Token<Waiter>>,
    /// Threads read the clock before they take the lock, but the machine's time must not go back.
    latest_us: u64,
}

struct Waiter {
    recipient: Arc<dyn Recipient>,
    ticket: u64,
    began_us: u64,
    read_only: bool,
}

type Done = Vec<(Token<Waiter>, Result<Completion, Failure>)>;

impl Shards {
    /// Starts a client with an identity, and so sessions, of its own.
    pub fn start(mut network: Network, map: Arc<ClusterMap>, settings: &ClientSettings) -> Arc<Shards> {
        let key = ClientKey::random();
        network.dialer = network.dialer.settled(map.cluster, network.region).with_client_key(key);
        let shard = |shard| {
            let machine =
                Sessions::new(key.id(), network.region, map.owners(shard).to_vec(), settings.clone());
            Mutex::new(Shard { machine, out: Outbox::default(), latest_us: 0 })
        };
        let shards = (0..map.shards()).map(shard).collect();
        let shards = Arc::new_cyclic(|weak| Shards {
            shards,
            transactions: Transactions::new(key.id(), map.shards(), settings),
            map: Mutex::new(map.clone()),
            links: RwLock::default(),
            network,
            id: key.id(),
            events: Arc::new(Events(weak.clone())),
            born: Instant::now(),
            stats: LiveStats::default(),
        });
        shards.link_to(&shards.map.lock());
        shards.network.pool.spawn(keep_ticking(Arc::downgrade(&shards)));
        shards
    }

    pub fn count(&self) -> u16 {
        self.shards.len() as u16
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.map.lock().clone()
    }

    /// Ignores a map that is no newer. A host's own is taken as it is, since its addresses may differ.
    pub fn set_map(&self, map: Arc<ClusterMap>) {
        let mut current = self.map.lock();
        let is_news = map.version > current.version || self.network.host.is_some() && map != *current;
        if !is_news || (map.cluster, map.shards()) != (current.cluster, current.shards()) {
            return;
        }
        self.link_to(&map);
        for shard in (0..map.shards()).filter(|&shard| map.owners(shard) != current.owners(shard)) {
            self.shards[usize::from(shard)].lock().machine.set_owners(map.owners(shard).to_vec());
        }
        *current = map;
    }

    fn link_to(&self, map: &ClusterMap) {
        let mut links = self.links.write();
        let count = links.len().max(map.nodes.len());
        links.resize(count, None);
        for (node, slot) in links.iter_mut().enumerate() {
            let member = map.present().find(|member| usize::from(member.id) == node);
            if slot.as_ref().map(|(address, _)| address) != member.map(|member| &member.address) {
                slot.iter().for_each(|(_, link)| link.close());
                *slot = member.map(|member| (member.address.clone(), self.dial(member)));
            }
        }
    }

    fn dial(&self, member: &Member) -> Link {
        let Network { dialer, pool, host, .. } = &self.network;
        match host {
            Some(host) if host.membership().node == member.id => {
                host.local_link(self.id, self.events.clone())
            }
            _ => dialer.client_link(member.id, &member.address, pool, self.events.clone()),
        }
    }

    /// `shard` is `None` for a command that spans several.
    pub fn submit(
        &self,
        shard: Option<ShardId>,
        stream: u64,
        command: Command,
        recipient: Arc<dyn Recipient>,
        ticket: u64,
    ) {
        // The nodes would hang up on us, and we would send it again for ever.
        if let Err(what) = self.network.access.allows(&command) {
            return recipient.complete(ticket, Err(Error::Invalid(format!("NOPERM this is {what}"))));
        }
        if shard.is_none() && self.network.access < Access::ReadWrite {
            let why = "NOPERM reading several shards at once takes locks, so a read-only user must go through a gateway";
            return recipient.complete(ticket, Err(Error::Invalid(why.to_owned())));
        }
        let (now, mut done) = (self.now(), Done::new());
        let waiter = Waiter { recipient, ticket, began_us: now.mono_us, read_only: command.read_only };
        match shard.filter(|_| !self.transactions.is_ahead_of(stream, &command)) {
            Some(shard) => self.step(shard, now, &mut done, |machine, now, out| {
                machine.submit(now, stream, command, Token::Caller(waiter), out);
            }),
            None => self.coordinate(now, &mut done, |coordinator, now, host| {
                coordinator.submit(now, stream, command, waiter, host);
            }),
        }
        self.deliver(now, done);
    }

    pub fn stats(&self) -> Stats {
        let in_shards: usize = self.shards.iter().map(|shard| shard.lock().machine.pending()).sum();
        self.stats.read(in_shards + self.transactions.pending())
    }

    fn now(&self) -> Now {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { mono_us: self.born.elapsed().as_micros() as u64, wall_ms: wall.as_millis() as u64 }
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
        if out.to_nodes.is_empty() {
            return;
        }
        // Still under the shard's lock, so that a session's writes leave in the order of their numbers.
        let links = self.links.read();
        for (node, message) in out.to_nodes.drain(..) {
            if let Some(Some((_, link))) = links.get(usize::from(node)) {
                link.send_one(number, &message);
            }
        }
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
                    Token::Step(ticket) => self.coordinate(now, &mut done, |coordinator, now, host| {
                        coordinator.handle(now, ticket, result, host);
                    }),
                    Token::Caller(waiter) => {
                        let (outcome, took_us) =
                            (result.map_err(Into::into), now.mono_us.saturating_sub(waiter.began_us));
                        self.stats.record(waiter.read_only, took_us, &outcome);
                        waiter.recipient.complete(waiter.ticket, outcome);
                    }
                }
            }
        }
    }

    fn handle_frame(&self, node: NodeId, frame: &Frame) {
        let (now, mut done) = (self.now(), Done::new());
        for (shard, message) in frame.slices() {
            let handled = match shard {
                NODE_CHANNEL if self.network.host.is_some() => Ok(()),
                NODE_CHANNEL => codec::decode(message).map(|map| self.set_map(map)),
                _ => codec::decode(message).map(|message| {
                    self.step(shard, now, &mut done, |machine, now, out| machine.handle(now, message, out));
                }),
            };
            if let Err(error) = handled {
                tracing::warn!(node, shard, %error, "ignored a message");
            }
        }
        self.deliver(now, done);
    }
}

impl Drop for Shards {
    fn drop(&mut self) {
        self.links.get_mut().iter().flatten().for_each(|(_, link)| link.close());
    }
}

/// Holds the client weakly, so that its links do not keep it alive.
struct Events(Weak<Shards>);

impl LinkEvents for Events {
    fn connected(&self, node: NodeId) {
        if let Some(shards) = self.0.upgrade() {
            shards.step_all(|machine, now, out| machine.handle_reconnect(now, node, out));
        }
    }

    fn frame(&self, node: NodeId, frame: Frame) {
        if let Some(shards) = self.0.upgrade() {
            shards.handle_frame(node, &frame);
        }
    }
}

async fn keep_ticking(shards: Weak<Shards>) {
    for ticks in 1.. {
        tokio::time::sleep(Duration::from_micros(TICK_US)).await;
        let Some(shards) = shards.upgrade() else { return };
        shards.step_all(|machine, now, out| machine.tick(now, out));
        shards.tick_transactions(ticks);
    }
}
