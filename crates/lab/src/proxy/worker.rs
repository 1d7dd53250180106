//! A proxy thread: the sole owner of its share of the connections.

use std::collections::BTreeSet;
use std::io;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};

use mio::{Token, Waker};
use slab::Slab;

use super::link::{Link, Shared};
use super::pipe::BURST_BYTES;
use super::rules::Origin;
use super::{LinkStats, ProxyConfig, Rules};
use crate::poller::{self, Poller};

/// The most that batching adds to one delivery. See journal/delay-proxy.md.
const TICK: Duration = Duration::from_micros(150);
const ORDERS: Token = Token(usize::MAX);

pub(super) enum Order {
    Adopt(TcpStream, Option<Origin>),
    Rules(Rules, SyncSender<()>),
    Stats(SyncSender<LinkStats>),
}

#[derive(Clone)]
pub(super) struct WorkerHandle {
    orders: SyncSender<Order>,
    waker: Arc<Waker>,
}

impl WorkerHandle {
    pub fn send(&self, order: Order) {
        self.orders.send(order).expect("a proxy thread never ends");
        self.waker.wake().expect("an eventfd can be written");
    }
}

pub(super) fn spawn(config: Arc<ProxyConfig>) -> io::Result<WorkerHandle> {
    let poller = Poller::new(TICK)?;
    let waker = Arc::new(Waker::new(poller.registry(), ORDERS)?);
    let (orders, inbox) = mpsc::sync_channel(256);
    let shared = Shared {
        config,
        registry: poller.registry().try_clone()?,
        rules: Rules::default(),
        stats: LinkStats::default(),
        scratch: vec![0; BURST_BYTES],
    };
    let worker = Worker { shared, links: Slab::new(), timers: BTreeSet::new(), active: Vec::new() };
    std::thread::Builder::new().name("proxy".into()).spawn(move || worker.run(poller, &inbox))?;
    Ok(WorkerHandle { orders, waker })
}

struct Slot {
    link: Link,
    /// This link's one entry in `timers`.
    timer: Option<Instant>,
}

struct Worker {
    shared: Shared,
    links: Slab<Slot>,
    timers: BTreeSet<(Instant, usize)>,
    /// The links to step in this pass.
    active: Vec<usize>,
}

impl Worker {
    fn run(mut self, mut poller: Poller, inbox: &Receiver<Order>) {
        poller::make_punctual();
        loop {
            let deadline = self.timers.first().map(|&(due, _)| due);
            poller.wait(deadline).expect("epoll works");
            for event in poller.events() {
                let id = Link::id_of(event);
                if let Some(slot) = self.links.get_mut(id) {
                    slot.link.handle_event(event);
                    self.active.push(id);
                }
            }
            inbox.try_iter().for_each(|order| self.obey(order));

            // Deliveries first: a read can wait, since the kernel has noted when its bytes came.
            let now = poller.woke();
            let due = self.timers.iter().take_while(|&&(due, _)| due <= now).map(|&(_, id)| id);
            self.active.splice(..0, due);
            let mut active = std::mem::take(&mut self.active);
            active.drain(..).for_each(|id| self.step(id, now));
            self.active = active;
        }
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Adopt(stream, origin) => {
                let entry = self.links.vacant_entry();
                if let Ok(link) = Link::new(entry.key(), stream, origin, &self.shared) {
                    entry.insert(Slot { link, timer: None });
                }
            }
            Order::Rules(rules, done) => {
                self.shared.rules = rules;
                for (id, slot) in &mut self.links {
                    slot.link.apply_rules(&self.shared);
                    self.active.push(id);
                }
                _ = done.send(());
            }
            Order::Stats(answer) => _ = answer.send(self.shared.stats.clone()),
        }
    }

    fn step(&mut self, id: usize, now: Instant) {
        let Some(slot) = self.links.get_mut(id) else { return };
        let alive = slot.link.step(&mut self.shared);
        let timer = slot.link.next_step(now).filter(|_| alive);
        if timer != slot.timer {
            if let Some(old) = std::mem::replace(&mut slot.timer, timer) {
                self.timers.remove(&(old, id));
            }
            self.timers.extend(timer.map(|due| (due, id)));
        }
        if !alive {
            self.links.remove(id);
        }
    }
}
