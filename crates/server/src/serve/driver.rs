//! The thread that runs the node's state machine, and does what it asks.
//!
//! The state machine (`onetrip_protocol::node`) exchanges heartbeats, keeps the cluster map, judges
//! health, and decides which replicas this node should have. It does no IO itself. This thread
//! gives it ticks and events, carries out its actions in order, and publishes what it knows.

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use onetrip_commands::restore::GateState;
use onetrip_driver::Uptime;
use onetrip_protocol::health::NodeHealth;
use onetrip_protocol::node::{
    Action, Boot, BootstrapRequest, Holding, Member, Node, Phase, Record, Sample, Told,
};
use onetrip_storage::StorageError;
use onetrip_transport::Peer;
use parking_lot::Mutex;

use super::fail_stop::FailStop;
use super::folder::DataFolder;
use super::node_clock::NodeClock;
use super::node_file::NodeFileWriter;
use super::sampler::Sampler;
use crate::config::{ClusterConfig, Versions};
use crate::node::{Event, NodeMessage, NodeState, Server, Start, clock_problem};
use crate::shards::ReplicaStatus;

/// Short, because it is part of the time for which peers don't know that the log has advanced.
const TICK: Duration = Duration::from_millis(20);
const HOLDINGS_EVERY: Duration = Duration::from_micros(Sample::EVERY_US);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);

pub struct Driver {
    pub server: Arc<Server>,
    pub folder: Arc<DataFolder>,
    pub node_file: NodeFileWriter,
    pub fail_stop: Arc<FailStop>,
    pub node: Node,
    pub told: Arc<Mutex<Told>>,
    /// Asked for and not yet done.
    pub actions: Vec<Action>,
    /// The date of the last `trust-disks` that found this node waiting.
    pub trusted_at_ms: Option<u64>,
    pub clock: Arc<NodeClock>,
}

impl Driver {
    pub fn run(mut self, events: Receiver<Event>) {
        self.node.map().inspect(|map| self.server.note_saved(map));
        self.publish();
        self.act();
        let (mut next_tick, mut next_holdings) = (Instant::now(), Instant::now());
        let mut next_complaint = Instant::now() + COMPLAIN_EVERY;
        let mut has_copies_to_prune =
            self.folder.copies_aside().is_ok_and(|copies| copies.len() > 1);
        let mut sampler = Sampler::new(&self.server);
        loop {
            let now = Instant::now();
            if now >= next_tick {
                sampler.note_wake_up(now - next_tick);
                next_tick = now + TICK;
                let now_us = self.now_us();
                self.read_clocks();
                self.node.handle_vitals(now_us, self.server.vitals());
                if self.server.config.creates_its_cluster_unasked() {
                    let confirmed = Some(self.node.boot().id);
                    let request = BootstrapRequest { confirmed, ..Default::default() };
                    self.node.request_bootstrap(now_us, request);
                } else if self.server.config.bootstrap_unasked
                    && self.clock.read().wall_ms < self.server.config.bootstrap_before_ms()
                {
                    self.node.request_bootstrap(now_us, BootstrapRequest::default());
                }
                self.server.endpoint.receipts().set(self.node.receipts());
                self.node.tick(now_us, self.server.disk.lsn(), &mut self.actions);
                self.act();
                if now >= next_holdings && self.node.phase() == Phase::Running {
                    next_holdings = now + HOLDINGS_EVERY;
                    let statuses = self.server.shards.statuses();
                    self.server.direct_pulses(&statuses);
                    let holdings = self.holdings(&statuses);
                    self.node.handle_sample(now_us, sampler.sample(&self.server, &statuses));
                    self.node.handle_holdings(now_us, &holdings, &mut self.actions);
                    has_copies_to_prune = has_copies_to_prune && !self.prune_if_caught_up();
                }
                if now >= next_complaint {
                    next_complaint = now + COMPLAIN_EVERY;
                    if self.node.phase() == Phase::Running {
                        let problem = clock_problem(self.server.shards.clock().error_ms());
                        problem.inspect(|problem| tracing::warn!("this node {problem}"));
                    }
                    match waiting_for(&self.node, &self.server, now_us) {
                        Some(why) if self.node.phase() == Phase::Running => {
                            tracing::warn!("waiting: {why}")
                        }
                        Some(why) => tracing::warn!("not running yet: {why}"),
                        None => {}
                    }
                }
                self.publish();
                self.server.follow_settings();
                // Only now, since it vouches for the map that has just been published.
                if let Some(at_us) = self.node.map_confirmed_us(now_us) {
                    self.server.in_force.lease.renew(self.clock.uptime(at_us));
                }
            } else if let Ok(event) = events.recv_timeout(next_tick - now) {
                self.handle(event);
            }
            self.act();
        }
    }

    fn now_us(&self) -> u64 {
        self.clock.read().awake_us()
    }

    /// Shows the node the machine's clocks, and the rest of the process what date it makes of them.
    fn read_clocks(&mut self) {
        self.node.handle_clocks(self.clock.read());
        self.clock.set_calendar(self.node.calendar());
        self.clock.set_peers(self.node.peer_clocks());
    }

    fn handle(&mut self, event: Event) {
        // No heartbeat may show the date from before a sleep.
        if self.node.has_slept(self.clock.read()) {
            self.read_clocks();
        }
        let now_us = self.now_us();
        match event {
            Event::Heartbeat(heartbeat, awake_us) => {
                let arrived_us = self.clock.since_start_us(awake_us);
                self.node.handle_heartbeat(now_us, arrived_us, *heartbeat, &mut self.actions);
                // Before its votes are counted, rather than at the next tick.
                self.server.endpoint.set_refused(self.node.stale_peers().collect());
            }
            Event::Connected(peer) => self.node.handle_connected(now_us, peer, &mut self.actions),
            Event::OtherCluster(peer) => self.node.handle_stranger(peer, &mut self.actions),
            Event::Map(map) => self.node.handle_map(now_us, map, &mut self.actions),
            Event::Bootstrap(request, answer) => {
                _ = answer.try_send(self.node.request_bootstrap(now_us, request))
            }
            Event::TrustDisk { date_ms, lost, answer } => {
                if let Some(date_ms) = date_ms {
                    self.node.handle_operators_date(now_us, date_ms);
                }
                let was_waiting = self.node.trust_disk(&lost, &mut self.actions);
                if was_waiting {
                    tracing::warn!(
                        "the operator says that this disk is current; it waits for no more peers"
                    );
                }
                // The tool's next question is whether this node still waits.
                self.publish();
                // The question is repeated if our answer is late, and must get the same one.
                let is_repeat = date_ms.is_some() && date_ms == self.trusted_at_ms;
                if was_waiting {
                    self.trusted_at_ms = date_ms;
                }
                _ = answer.try_send(was_waiting || is_repeat);
            }
            Event::Stopped(answer) => {
                self.leave_note(now_us);
                _ = answer.try_send(());
            }
            Event::Leave => self.node.leave(now_us, &mut self.actions),
            Event::MayStop(answer) => {
                if self.node.phase() == Phase::Running {
                    let holdings = self.holdings(&self.server.shards.statuses());
                    self.node.handle_holdings(now_us, &holdings, &mut self.actions);
                }
                _ = answer.try_send(self.node.may_stop(now_us));
            }
        }
    }

    fn leave_note(&self, now_us: u64) {
        let disk = &self.server.disk;
        if self.node.stop_note(now_us, disk.lsn()).is_none() {
            return;
        }
        // Others write to the log beside the replicas, and one more batch would void the note.
        if let Ok(lsn) = disk.end_log()
            && let Some(note) = self.node.stop_note(now_us, lsn)
            && let Err(error) = self.folder.save_stop_note(&note)
        {
            tracing::warn!(%error, "cannot save the note of a clean stop");
        }
    }

    fn act(&mut self) {
        for action in std::mem::take(&mut self.actions) {
            if let Err(error) = self.carry_out(action) {
                self.fail_stop.storage_failed(error);
            }
        }
    }

    fn carry_out(&mut self, action: Action) -> Result<(), StorageError> {
        match action {
            Action::Send(to, heartbeat) => {
                self.told.lock().note(&heartbeat);
                self.server.send(to, &NodeMessage::Heartbeat(Box::new(heartbeat)))
            }
            Action::SaveInBackground(record) if !self.changes_versions(&record) => {
                self.node_file.save_in_background(record);
                self.publish();
            }
            Action::Save(record) | Action::SaveInBackground(record) => {
                // Whoever hears that this node has the map relies on its refusing older programs.
                let versions = ClusterConfig::versions_in(record.map());
                self.server.endpoint.require_version(Versions::required_of_peers(record.map()));
                self.server.disk.require_version(versions.required)?;
                self.node_file.save(record)?;
                self.server.version.raise_to(versions.active);
                // A new map may name nodes that the next actions send to.
                self.publish();
            }
            Action::Run => {
                self.publish();
                self.server.shards.open_saved(self.node.is_disk_current())?;
                let replicas = self.server.disk.replicas().len();
                tracing::info!(replicas, "running");
            }
            Action::DropStopNote => {
                if let Err(error) = self.folder.drop_stop_note() {
                    tracing::warn!(%error, "cannot delete the note of the last clean stop");
                }
            }
            Action::SaveStopNote(note) => {
                if let Err(error) = self.folder.save_stop_note(&note) {
                    self.fail_stop.fail(format_args!("cannot write to {}: {error}", self.folder));
                }
            }
            Action::ResumeReplica { shard, log_end } => {
                self.server.shards.resume_replica(shard, log_end)
            }
            Action::TrustReplica { shard, lost } => self.server.shards.trust_replica(shard, lost),
            Action::Bootstrap(replicas) => {
                tracing::info!(replicas = replicas.len(), "creating the cluster");
                self.server.libraries.note_first_run();
                let gate = self.node.awaits_restore().then_some(GateState::Awaiting);
                self.server.shards.bootstrap(replicas, gate, self.node.is_disk_current())?;
            }
            // It is asked for again. No replica may outlast the map that has called for it.
            Action::Join(_) if !self.server.has_saved_its_map() => {}
            Action::Join(shard) => {
                if let Some(replica) = self.server.shards.join(shard)? {
                    tracing::info!(shard, ?replica, "joining a shard");
                }
            }
            Action::SetAside(why) => self.fail_stop.set_aside(why),
            Action::Refuse(why) => self.fail_stop.fail(format_args!(
                "{why}; nothing in {} was changed. Point `data_dir` at this node's own folder, \
                 or at an empty one",
                self.folder
            )),
        }
        Ok(())
    }

    fn changes_versions(&self, record: &Record) -> bool {
        ClusterConfig::versions_in(record.map())
            != ClusterConfig::versions_in(self.server.node_state().map.as_deref())
    }

    fn holdings(&self, statuses: &[ReplicaStatus]) -> Vec<Holding> {
        let holding = |(shard, id)| {
            let status = statuses.iter().find(|it| it.id == id && it.shard == shard);
            match status {
                Some(replica) => Holding::new(shard, &replica.status),
                None => Holding { shard, is_doubted: true, ..Holding::default() },
            }
        };
        self.server.disk.replicas().into_iter().map(holding).collect()
    }

    /// True if it did.
    fn prune_if_caught_up(&self) -> bool {
        let folder = self.folder.clone();
        let prune = move || {
            let pruned = folder.prune_copies_aside();
            pruned.inspect_err(|error| tracing::warn!(%error, "cannot delete old copies"))
        };
        self.node.is_caught_up() && std::thread::Builder::new().spawn(prune).is_ok()
    }

    /// Tells the rest of the process of whatever has changed.
    fn publish(&self) {
        let Driver { server, node, .. } = self;
        if node.map().is_none() {
            let peer = |node: &Member| Peer {
                node: node.id,
                region: node.region,
                address: node.address.clone(),
                shares_shards: false,
            };
            server.endpoint.set_peers(&node.contacts().into_iter().map(peer).collect::<Vec<_>>());
        }
        let old = server.node_state();
        let now_us = self.now_us();
        let map_is_new =
            old.map.as_ref().map(|map| map.version) != node.map().map(|map| map.version);
        if map_is_new && let Some(map) = node.map() {
            let wall_ms = server.shards.clock().read().wall_ms;
            server
                .config
                .check_unmoved(map, wall_ms)
                .unwrap_or_else(|why| self.fail_stop.fail(why));
        }
        let mut health = node.health(now_us);
        server.cluster_config().cordoned.iter().for_each(|&node| health.cordon(node));
        for (from, link) in server.lossy_links.all() {
            link.wait.inspect(|&wait| health.note_lossy_link(from, link.to, wait));
        }
        let start = |(peer, Boot { id: boot, disk, .. })| {
            let known = old.starts.get(&peer).filter(|it| it.boot == boot).copied();
            (peer, known.unwrap_or(Start { boot, disk, first_heard: Uptime::now() }))
        };
        let up = node.up(now_us);
        let nodes = node.map().into_iter().flat_map(|map| map.present()).map(|it| it.id);
        let since =
            |id| (id, old.down_since.get(&id).copied().unwrap_or_else(onetrip_pacing::time_awake));
        let new = NodeState {
            down_since: nodes.filter(|id| !up.contains(id)).map(since).collect(),
            starts: node.boots_of_peers().map(start).collect(),
            phase: node.phase(),
            waiting_for: waiting_for(node, server, now_us),
            map: match node.map() {
                Some(map) if map_is_new => Some(Arc::new(server.config.with_listed_addresses(map))),
                _ => old.map.clone(),
            },
            geography: node.geography().clone(),
            health: Arc::new(health),
            spared_owners: node.spared_owners(now_us),
            is_too_slow_for_clients: node.is_too_slow_for_clients(now_us),
            up,
        };
        if new == *old {
            return;
        }
        if let Some(map) = &new.map {
            if map_is_new {
                tracing::info!(
                    cluster = format_args!("{:016x}", map.cluster),
                    version = map.version,
                    "cluster map"
                );
                server.take_map(map);
            }
            server.client().inspect(|client| client.avoid(new.unfit_nodes()));
            let owners = (0..map.shards()).map(|shard| map.owners(shard).to_vec()).collect();
            let neighbours = map.neighbours_of(server.id).collect();
            server.shards.set_surroundings(
                new.geography.clone(),
                owners,
                neighbours,
                new.health.clone(),
            );
            let (was, is) = (old.health.of(server.id), new.health.of(server.id));
            let told = |it: &NodeHealth| {
                (it.condition, it.load, it.overflow_percent > 0, it.delays_requests())
            };
            if told(was) != told(is) {
                tracing::info!(
                    condition = ?is.condition,
                    load = ?is.load,
                    slow_by_us = is.slow_by_us,
                    overflow_percent = is.overflow_percent,
                    lag = ?node.lag(),
                    "this node's health has changed"
                );
            }
            for peer in
                map.present().filter(|peer| old.up.contains(&peer.id) && !new.up.contains(&peer.id))
            {
                tracing::warn!(peer = peer.name, "no heartbeats");
            }
        }
        server.node_state.send_replace(Arc::new(new));
    }
}

/// A replica that is far behind is let in only once it has its snapshot, which takes no operator.
fn waiting_for(node: &Node, server: &Server, now_us: u64) -> Option<String> {
    let why = node.waiting_for(now_us)?;
    Some(match server.shards.copies_under_way() {
        0 => why,
        copies => format!("{why}. But wait first, since it is receiving {copies} snapshots"),
    })
}
