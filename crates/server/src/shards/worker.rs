//! A share of the replicas, which one [thread](super::threads) runs at a time.
//!
//! It works in rounds: take what is waiting, step the replicas, flush those that were touched, then
//! hand over one batch for each destination and one for the log. Under load its thread spaces the
//! rounds out, so that many requests share a wake-up and an fsync.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use onetrip_commands::Executor;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{Now, ReplicaId, ShardId};
use onetrip_protocol::message::{ClientBody, PeerMessage, ToClient, ToReplica};
use onetrip_protocol::replica::{Site, Surroundings};
use onetrip_protocol::settings::{LiveSettings, TICK_US};
use onetrip_transport::Addressee;

use super::cache_budget;
use super::event::{ClusterInfo, Event};
use super::host::Host;
use super::hosted::{HostedReplica, Step};
use super::inbox::{Arrival, RoundInput, Source};
use super::outgoing::Outgoing;
use super::status::Report;
use super::worker_time::WorkerTime;

/// A worker takes one portion of log traffic for each fsync. If fsyncs take longer than this, that
/// would never keep up with the leaders, so it takes one this often.
const SLOW_SYNC_US: u64 = 10_000;

pub struct Worker {
    host: Arc<Host>,
    number: usize,
    /// By shard. Other workers' shards stay empty.
    replicas: Vec<Option<Box<HostedReplica>>>,
    round: RoundInput,
    outgoing: Outgoing,
    cluster: Arc<ClusterInfo>,
    live: Option<LiveSettings>,
    now: Now,
    next_tick_us: u64,
    /// The first worker revises the caches' budget for all.
    next_revision_us: u64,
    saves_in_flight: usize,
    /// When [`RoundInput::log_bytes`] was last set to zero.
    log_taken_from_us: u64,
    /// Its thread keeps this.
    pub time_spent: WorkerTime,
    /// The most that a client's message has waited since the last tick.
    queue_delay_us: u64,
}

impl Worker {
    pub fn new(host: Arc<Host>, number: usize) -> Worker {
        Worker {
            replicas: (0..host.settings.shards).map(|_| None).collect(),
            round: RoundInput::default(),
            outgoing: Outgoing::new(host.endpoint.clone()),
            cluster: Arc::default(),
            live: None,
            now: host.now(),
            next_tick_us: 0,
            next_revision_us: 0,
            saves_in_flight: 0,
            log_taken_from_us: 0,
            time_spent: WorkerTime::default(),
            queue_delay_us: 0,
            number,
            host,
        }
    }

    /// When it next has something to do, if no input comes before.
    pub fn due_us(&self) -> u64 {
        self.replicas
            .iter()
            .flatten()
            .filter_map(|hosted| hosted.flush_due_us())
            .fold(self.next_tick_us, u64::min)
    }

    /// Whether it has no input. If so, the next input unparks the calling thread.
    pub fn awaits_input(&mut self) -> bool {
        self.round.is_control_only = self.host.disk.is_log_behind();
        self.host.inboxes[self.number].awaits_input(&self.round)
    }

    /// Runs a round, if there is anything to do. True if another should follow at once.
    pub fn work(&mut self, executor: &mut Executor) -> bool {
        let mut round = std::mem::take(&mut self.round);
        round.is_control_only = self.host.disk.is_log_behind();
        let is_behind = self.host.inboxes[self.number].take(&mut round);
        self.now = self.host.now();
        // It is a round's end that makes room for more log traffic.
        let has_input =
            !round.events.is_empty() || !round.arrivals.is_empty() || round.log_bytes > 0;
        if has_input || self.due_us() <= self.now.mono_us {
            self.run_round(&mut round, executor);
        }
        self.round = round;
        is_behind || self.due_us() <= self.now.mono_us
    }

    fn run_round(&mut self, round: &mut RoundInput, executor: &mut Executor) {
        let began = Instant::now();
        let has_synced = round.events.iter().any(|event| matches!(event, Event::Synced(_)));
        for event in round.events.drain(..) {
            self.handle_event(event, executor);
        }
        for arrival in round.arrivals.drain(..) {
            self.handle_arrival(&arrival, began, executor);
        }
        // After the input, so that a worker that was held up hears its leaders before it doubts
        // them.
        let ticking = self.now.mono_us >= self.next_tick_us;
        if ticking {
            self.tick(executor);
        }
        let mut step = Step { host: &self.host, now: self.now, executor };
        for entry in &mut self.replicas {
            if let Some(hosted) = entry.as_mut().filter(|hosted| hosted.needs_flush(step.now)) {
                hosted.flush(&mut step, &mut self.outgoing);
            }
            if let Some(ended) = entry.take_if(|hosted| hosted.has_ended()) {
                ended.close(&mut self.outgoing);
            }
        }
        self.saves_in_flight += usize::from(self.outgoing.has_saves());
        self.outgoing.dispatch(&self.host, self.number);
        if has_synced
            || self.saves_in_flight == 0
            || self.now.mono_us > self.log_taken_from_us + SLOW_SYNC_US
        {
            (round.log_bytes, self.log_taken_from_us) = (0, self.now.mono_us);
        }
        if ticking {
            self.publish();
            self.host.backups.drop_expired();
        }
    }

    fn handle_event(&mut self, event: Event, executor: &mut Executor) {
        let mut step = Step { host: &self.host, now: self.now, executor };
        match event {
            Event::Open { shard, mut replica, cells } => {
                // Replicas have no locks, and two of one shard would write to the same log.
                assert_eq!(self.host.worker_of(shard), self.number, "a shard has one worker");
                assert!(self.replicas[usize::from(shard)].is_none(), "shard {shard} runs already");
                self.live.inspect(|live| replica.follow(live));
                let mut hosted = HostedReplica::new(&self.host, shard, *replica, cells);
                hosted.surroundings = surroundings(&self.cluster, shard);
                self.replicas[usize::from(shard)] = Some(Box::new(hosted));
            }
            Event::ClusterInfo(cluster) => {
                for hosted in self.replicas.iter_mut().flatten() {
                    hosted.surroundings = surroundings(&cluster, hosted.shard);
                }
                self.cluster = cluster;
            }
            Event::Settings(live) => {
                self.replicas.iter_mut().flatten().for_each(|hosted| hosted.follow(&live));
                self.live = Some(live);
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
                for hosted in
                    self.replicas.iter_mut().flatten().filter(|hosted| !hosted.has_ended())
                {
                    hosted.step(&mut step, |replica, cx| replica.handle_hang_up(cx, node));
                }
            }
            Event::Trust => {
                for hosted in self.replicas.iter_mut().flatten() {
                    hosted.step(&mut step, |replica, _| replica.trust());
                }
            }
            Event::Resume => {
                for hosted in self.replicas.iter_mut().flatten() {
                    hosted.step(&mut step, |replica, _| replica.resume());
                }
            }
            Event::RequestDigest { shard, id } => {
                if let Some(hosted) = of_shard(&mut self.replicas, shard) {
                    hosted.request_digest(&mut step, id);
                }
            }
            Event::LogMarker { shard, id, done } => {
                let did = of_shard(&mut self.replicas, shard)
                    .is_some_and(|hosted| hosted.log_backup_marker(&mut step, id));
                // If the coordinator has given up, the pause ends at its time limit.
                let _ = done.send(did);
            }
            Event::ResumeReplies { id, confirm } => {
                for hosted in self.replicas.iter_mut().flatten() {
                    hosted.resume_replies(&mut step, id, confirm);
                }
            }
            Event::Feed { shard, query } => {
                if let Some(hosted) = of_shard(&mut self.replicas, shard) {
                    hosted.answer_feed(&mut step, query);
                }
            }
            Event::Synced(saves) => {
                self.saves_in_flight -= 1;
                for save in saves {
                    save.replaced.inspect(|&cells| self.host.disk.discard(cells));
                    if let Some(hosted) = with_id(&mut self.replicas, save.shard, save.id) {
                        hosted
                            .step(&mut step, |replica, cx| replica.handle_synced(cx, save.number));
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
        for (shard, bytes) in arrival.frame.slices_for(Addressee::Node) {
            let hosted = of_shard(&mut self.replicas, shard);
            // A frame may hold messages for other workers too, or for a shard that does not exist.
            if hosted.is_none()
                && (self.host.worker_of(shard) != self.number || shard >= self.host.settings.shards)
            {
                continue;
            }
            let handled = match arrival.source {
                Source::Client(client) => {
                    let Some(hosted) = hosted else { continue };
                    codec::decode::<ToReplica<&[u8]>>(bytes).ok().map(|message| {
                        hosted.step(&mut step, |replica, cx| {
                            replica.handle_client(cx, client, message)
                        })
                    })
                }
                Source::Peer(node, _) => codec::decode::<PeerMessage>(bytes)
                    .ok()
                    .filter(|message| message.from.node() == node)
                    .map(|message| {
                        let site = Site {
                            disk: self.host.settings.disk,
                            noted: &|lost| self.host.note_file.log_end_of(shard, lost),
                            replica: hosted.as_ref().map(|hosted| hosted.replica()),
                        };
                        let is_on_disk =
                            || self.host.disk.replicas().iter().any(|it| it.0 == shard);
                        if let Some(answer) = site.answer_for_lost(&message)
                            && (site.replica.is_some() || !is_on_disk())
                        {
                            self.outgoing.send_to_peer(shard, &answer);
                        } else if let Some(hosted) = hosted {
                            hosted.step(&mut step, |replica, cx| replica.handle_peer(cx, message))
                        }
                    }),
            };
            if handled.is_none() {
                self.host.malformed.fetch_add(1, Ordering::Relaxed);
            }
        }
    }

    fn tick(&mut self, executor: &mut Executor) {
        // On a common grid, so that all workers' heartbeats share packets. Missed ticks are
        // skipped.
        self.next_tick_us = (self.now.mono_us + TICK_US / 2).next_multiple_of(TICK_US);
        if self.number == 0 && self.now.mono_us >= self.next_revision_us {
            self.next_revision_us = self.now.mono_us + cache_budget::REVISE_EVERY_US;
            self.host.revise_cache_budget();
        }
        let cache_bytes = self.host.cache_budget.per_leader_bytes();
        let mut step = Step { host: &self.host, now: self.now, executor };
        for hosted in self.replicas.iter_mut().flatten() {
            hosted.surroundings.cache_bytes = Some(cache_bytes);
            hosted.step(&mut step, |replica, cx| replica.tick(cx));
        }
    }

    fn publish(&mut self) {
        let replicas = self.replicas.iter().flatten().map(|hosted| hosted.report()).collect();
        let queue_delay_us = std::mem::take(&mut self.queue_delay_us);
        *self.host.reports[self.number].lock() = Report {
            replicas,
            queue_delay_us,
            time_spent: self.time_spent,
            made: Some(Instant::now()),
        };
    }
}

fn of_shard(
    replicas: &mut [Option<Box<HostedReplica>>],
    shard: ShardId,
) -> Option<&mut HostedReplica> {
    replicas.get_mut(usize::from(shard))?.as_deref_mut().filter(|hosted| !hosted.has_ended())
}

fn with_id(
    replicas: &mut [Option<Box<HostedReplica>>],
    shard: ShardId,
    id: ReplicaId,
) -> Option<&mut HostedReplica> {
    of_shard(replicas, shard).filter(|hosted| hosted.id == id)
}

fn surroundings(cluster: &ClusterInfo, shard: ShardId) -> Surroundings {
    Surroundings {
        geography: cluster.geography.clone(),
        owners: cluster.owners.get(usize::from(shard)).cloned().unwrap_or_default(),
        owners_by_shard: cluster.owners.clone(),
        health: cluster.health.clone(),
        // Each tick sets it.
        cache_bytes: None,
    }
}
