//! A share of the replicas, run by one thread at a time.
//!
//! It works in turns: take what is waiting, step the replicas, flush those that were touched, then hand
//! over one batch for each destination and one for the log. The workers are the desks of a crew, so
//! under load a turn starts only once a slot, and many requests share its wake-up and its fsync.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use onetrip_commands::Executor;
use onetrip_pacing::{Desk, Visit};
use onetrip_protocol::codec;
use onetrip_protocol::geography::Geography;
use onetrip_protocol::ids::{NodeId, Now, ReplicaId, ShardId};
use onetrip_protocol::message::{ClientBody, PeerMessage, ToClient};
use onetrip_protocol::replica::Surroundings;
use onetrip_protocol::settings::TICK_US;

use super::hosted::{Hosted, Step};
use super::inbox::{Arrival, Event, Source, Turn};
use super::outgoing::Outgoing;
use super::{Host, ReplicaStatus};

/// What the node knows, for all shards.
#[derive(Default)]
pub struct World {
    pub geography: Geography,
    pub owners: Vec<Vec<NodeId>>,
    pub leaving: Vec<NodeId>,
}

/// Published at each tick.
#[derive(Default)]
pub struct Report {
    pub replicas: Vec<ReplicaStatus>,
    pub queue_delay_us: u64,
}

pub struct Worker {
    host: Arc<Host>,
    number: usize,
    /// By shard. Other workers' shards stay empty.
    replicas: Vec<Option<Box<Hosted>>>,
    turn: Turn,
    outgoing: Outgoing,
    world: Arc<World>,
    now: Now,
    next_tick_us: u64,
    saves_in_flight: usize,
    /// The most that a client's message has waited since the last tick.
    queue_delay_us: u64,
}

impl Worker {
    pub fn new(host: Arc<Host>, number: usize) -> Worker {
        Worker {
            replicas: (0..host.settings.shards).map(|_| None).collect(),
            turn: Turn::default(),
            outgoing: Outgoing::new(host.endpoint.clone()),
            world: Arc::default(),
            now: host.now(),
            next_tick_us: 0,
            saves_in_flight: 0,
            queue_delay_us: 0,
            number,
            host,
        }
    }

    fn due_us(&self) -> u64 {
        self.replicas
            .iter()
            .flatten()
            .filter_map(|hosted| hosted.flush_due_us())
            .fold(self.next_tick_us, u64::min)
    }

    /// Waits up to `patience` if there is no input.
    fn serve(&mut self, patience: Duration, executor: &mut Executor) -> Visit {
        let mut turn = std::mem::take(&mut self.turn);
        let behind = self.host.inboxes[self.number].take(patience, &mut turn);
        self.now = self.host.now();
        let has_work =
            !turn.events.is_empty() || !turn.arrivals.is_empty() || self.due_us() <= self.now.mono_us;
        if has_work {
            self.take_turn(&mut turn, executor);
        }
        self.turn = turn;
        match (behind, has_work) {
            (true, _) => Visit::Behind,
            (false, true) => Visit::Worked,
            (false, false) => Visit::Idle,
        }
    }

    fn take_turn(&mut self, turn: &mut Turn, executor: &mut Executor) {
        let began = Instant::now();
        let has_synced = turn.events.iter().any(|event| matches!(event, Event::Synced(_)));
        for event in turn.events.drain(..) {
            self.handle_event(event, executor);
        }
        for arrival in turn.arrivals.drain(..) {
            self.handle_arrival(&arrival, began, executor);
        }
        // After the input, so that a worker that was held up hears its leaders before it doubts them.
        let ticking = self.now.mono_us >= self.next_tick_us;
        if ticking {
            self.tick(executor);
        }
        let mut step = Step { host: &self.host, now: self.now, executor };
        for place in &mut self.replicas {
            if let Some(hosted) = place.as_mut().filter(|hosted| hosted.needs_flush(step.now)) {
                hosted.flush(&mut step, &mut self.outgoing);
            }
            if let Some(ended) = place.take_if(|hosted| hosted.has_ended()) {
                ended.close(&mut self.outgoing);
            }
        }
        self.saves_in_flight += usize::from(self.outgoing.has_saves());
        self.outgoing.hand_over(&self.host, self.number);
        if has_synced || self.saves_in_flight == 0 {
            turn.log_bytes = 0;
        }
        if ticking {
            self.publish();
            self.host.cuts.drop_expired();
        }
    }

    fn handle_event(&mut self, event: Event, executor: &mut Executor) {
        let mut step = Step { host: &self.host, now: self.now, executor };
        match event {
            Event::Open { shard, replica, cells } => {
                let mut hosted = Hosted::new(&self.host, shard, *replica, cells);
                hosted.surroundings = surroundings(&self.world, shard);
                self.replicas[usize::from(shard)] = Some(Box::new(hosted));
            }
            Event::World(world) => {
                for hosted in self.replicas.iter_mut().flatten() {
                    hosted.surroundings = surroundings(&world, hosted.shard);
                }
                self.world = world;
            }
            Event::ClientConnected(client) => {
                for hosted in self.replicas.iter().flatten() {
                    if let Some(view) = hosted.view() {
                        let message = ToClient { from: hosted.id, body: ClientBody::View(view) };
                        self.outgoing.send_to_client(client, hosted.shard, &message);
                    }
                }
            }
            Event::HungUp(node) => {
                for hosted in self.replicas.iter_mut().flatten().filter(|hosted| !hosted.has_ended()) {
                    hosted.step(&mut step, |replica, cx| replica.handle_hang_up(cx, node));
                }
            }
            Event::RequestDigest { shard, id } => {
                if let Some(hosted) = of_shard(&mut self.replicas, shard) {
                    hosted.request_digest(&mut step, id);
                }
            }
            Event::Cut { shard, id, done } => {
                let did = of_shard(&mut self.replicas, shard).is_some_and(|hosted| hosted.cut(&mut step, id));
                // If nobody listens, the silence ends by itself.
                let _ = done.send(did);
            }
            Event::EndSilence { id, seal } => {
                for hosted in self.replicas.iter_mut().flatten() {
                    hosted.end_silence(&mut step, id, seal);
                }
            }
            Event::Synced(saves) => {
                self.saves_in_flight -= 1;
                for save in saves {
                    save.replaced.inspect(|&cells| self.host.disk.discard(cells));
                    if let Some(hosted) = with_id(&mut self.replicas, save.shard, save.id) {
                        hosted.step(&mut step, |replica, cx| replica.handle_synced(cx, save.number));
                    }
                }
            }
            Event::Done { shard, id, what } => {
                if let Some(hosted) = with_id(&mut self.replicas, shard, id) {
                    hosted.handle_done(&mut step, what, &mut self.outgoing);
                }
            }
        }
    }

    fn handle_arrival(&mut self, arrival: &Arrival, began: Instant, executor: &mut Executor) {
        if let Source::Client(_) = arrival.source {
            let waited_us = began.saturating_duration_since(arrival.at).as_micros() as u64;
            self.queue_delay_us = self.queue_delay_us.max(waited_us);
        }
        let mut step = Step { host: &self.host, now: self.now, executor };
        for (shard, bytes) in arrival.frame.slices() {
            let Some(hosted) = of_shard(&mut self.replicas, shard) else { continue };
            let handled = match arrival.source {
                Source::Client(client) => codec::decode(bytes).ok().map(|message| {
                    hosted.step(&mut step, |replica, cx| replica.handle_client(cx, client, message))
                }),
                Source::Peer(node, _) => codec::decode::<PeerMessage>(bytes)
                    .ok()
                    .filter(|message| message.from.node() == node)
                    .map(|message| hosted.step(&mut step, |replica, cx| replica.handle_peer(cx, message))),
            };
            if handled.is_none() {
                self.host.malformed.fetch_add(1, Ordering::Relaxed);
            }
        }
    }

    fn tick(&mut self, executor: &mut Executor) {
        // On a common grid, so that all workers' heartbeats share packets. Missed ticks are skipped.
        self.next_tick_us = (self.now.mono_us + TICK_US / 2).next_multiple_of(TICK_US);
        let mut step = Step { host: &self.host, now: self.now, executor };
        for hosted in self.replicas.iter_mut().flatten() {
            hosted.step(&mut step, |replica, cx| replica.tick(cx));
        }
    }

    fn publish(&mut self) {
        let replicas = self.replicas.iter().flatten().map(|hosted| hosted.report()).collect();
        let queue_delay_us = std::mem::take(&mut self.queue_delay_us);
        *self.host.reports[self.number].lock() = Report { replicas, queue_delay_us };
    }
}

impl Desk for Worker {
    type Tools = Executor;

    fn tools() -> Executor {
        Executor::paced()
    }

    fn wait(&mut self, executor: &mut Executor) {
        self.serve(Duration::from_micros(self.due_us().saturating_sub(self.host.now().mono_us)), executor);
    }

    fn visit(&mut self, executor: &mut Executor) -> Visit {
        self.serve(Duration::ZERO, executor)
    }
}

fn of_shard(replicas: &mut [Option<Box<Hosted>>], shard: ShardId) -> Option<&mut Hosted> {
    replicas.get_mut(usize::from(shard))?.as_deref_mut().filter(|hosted| !hosted.has_ended())
}

fn with_id(replicas: &mut [Option<Box<Hosted>>], shard: ShardId, id: ReplicaId) -> Option<&mut Hosted> {
    of_shard(replicas, shard).filter(|hosted| hosted.id == id)
}

fn surroundings(world: &World, shard: ShardId) -> Surroundings {
    Surroundings {
        geography: world.geography.clone(),
        owners: world.owners.get(usize::from(shard)).cloned().unwrap_or_default(),
        leaving: world.leaving.clone(),
    }
}
