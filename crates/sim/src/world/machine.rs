//! A server: its disk, its clock, and the process that drives the node's state machine.

use std::collections::BTreeMap;
use std::sync::Arc;

use onetrip_protocol::calendar::Calendar;
use onetrip_protocol::codec;
use onetrip_protocol::health::Condition;
use onetrip_protocol::ids::{NodeId, Region, ReplicaId, ShardId};
use onetrip_protocol::node::{
    Action, ClusterMap, DiskId, Holding, LongFreeze, Node, NodeSettings, Phase, Sample, Told,
    Vitals,
};
use onetrip_protocol::replica::{LastChange, Replica, Status};
use onetrip_protocol::settings::TICK_US;
use onetrip_protocol::state::{STATE_CELL, State};
use onetrip_protocol::version::{ActiveVersion, Version};
use onetrip_protocol::worker::{Host as _, Worker};

use super::clock::Clock;
use super::disk::{Disk, Progress};
use super::env::{Env, Event, Notice};
use super::hosting::{Chore, Hosted};
use super::message::{Host, Message};
use super::network::Packet;
use super::round::{Round, Ticket};
use super::store::Contents;
use crate::check::Promise;
use crate::coverage::Stat;
use crate::dice::Dice;

/// Ticks between two looks at which replicas the node should create.
const HOLDINGS_EVERY: u64 = 4;
const KEPT_COPIES: usize = 10;

pub enum Local {
    Tick,
    /// An fsync that covers this many saves has ended.
    Synced(usize),
    Replica(ShardId, ReplicaId, Chore),
    EndRound,
}

pub struct Machine {
    pub id: NodeId,
    pub region: Region,
    pub clock: Clock,
    pub disk: Disk,
    /// The disk is an old copy and has yet to catch up, so the node is right to give it up.
    pub rolled_back: bool,
    /// Its process has been put back in time.
    pub is_reverted: bool,
    /// The highest LSN that peers may know of a disk that was rolled back.
    pub lost_lsn: u64,
    /// If set, the disk as it was before its last few syncs, and before some older ones.
    pub copies: Option<Vec<Disk>>,
    /// If set, what its next process draws for the id of an empty disk.
    pub next_disk_id: Option<DiskId>,
    /// It will never start again.
    pub destroyed: bool,
    /// Its last process has ended because it was asked to.
    pub has_stopped_cleanly: bool,
    pub process: Option<Process>,
    /// Counts the processes started.
    pub life: u32,
    /// While the process is paused: all that awaits it.
    pub backlog: Option<Vec<Event>>,
    pub log_stalled_until_us: u64,
    pub store_stalled_until_us: u64,
    /// The disk has no room to keep the log for others.
    pub is_disk_full: bool,
    /// No snapshot that it is to send gets its turn.
    pub snapshots_wait: bool,
    /// Until then it hands off whatever it leads, as if placement had found a better region.
    pub unwilling_until_us: u64,
    /// The nodes that it takes to be cordoned.
    pub cordoned: Vec<NodeId>,
    /// The share of its leaders' requests that it would say wait for the disk.
    pub cold_share: f32,
    /// How much work it can do, as a share of what others can.
    pub capacity: f32,
    /// For how long it would say that its host stops it.
    pub stop_us: u64,
}

pub struct Process {
    pub node: Node,
    pub told: Told,
    pub long_freeze: LongFreeze,
    pub version: ActiveVersion,
    pub worker: Worker<Ticket>,
    /// It has exactly the replicas that the worker runs.
    pub(super) hosted: BTreeMap<ShardId, Hosted>,
    /// The earliest end of a round that is planned.
    pub(super) round_ends_us: Option<u64>,
    /// What the next sync adds to the disk's note of members.
    pub(super) unnoted: Vec<(ShardId, LastChange)>,
    pub is_syncing: bool,
    /// Once it is asked to stop: when it does so even if it still leads.
    pub stop_by_us: Option<u64>,
    /// The disk's threads report late, but in order.
    reports_until_us: u64,
    ticks: u64,
    /// The last tick at which the disk was working.
    disk_worked_us: u64,
    /// What the node's heartbeats say of its log, and what its peers' have said.
    told_lsn: u64,
    heard: BTreeMap<NodeId, Progress>,
}

impl Machine {
    pub fn new(id: NodeId, region: Region, clock: Clock) -> Machine {
        Machine {
            id,
            region,
            clock,
            disk: Disk::default(),
            rolled_back: false,
            is_reverted: false,
            lost_lsn: 0,
            copies: None,
            next_disk_id: None,
            destroyed: false,
            has_stopped_cleanly: false,
            process: None,
            life: 0,
            backlog: None,
            log_stalled_until_us: 0,
            store_stalled_until_us: 0,
            is_disk_full: false,
            snapshots_wait: false,
            unwilling_until_us: 0,
            cordoned: Vec::new(),
            cold_share: 0.0,
            capacity: 1.0,
            stop_us: 0,
        }
    }

    pub fn start(&mut self, env: &mut Env) {
        if self.process.is_some() || self.destroyed {
            return;
        }
        env.note(format_args!("n{} starts", self.id));
        (self.life, self.has_stopped_cleanly) = (self.life + 1, false);
        (self.clock.started_us, self.clock.slept_us) = (env.now_us, 0);
        *env.leaps.entry(self.id).or_default() += 1;
        let mut actions = Vec::new();
        let version = ActiveVersion::new(Version::OLDEST);
        let settings = NodeSettings {
            version: version.clone(),
            shards_on_disk: self.disk.replicas.keys().copied().collect(),
            stop_note: self.disk.stop_note.clone(),
            ..env.setup.node_settings(self.id, self.region)
        };
        let random = [self.next_disk_id.take().unwrap_or(env.dice.bits()), env.dice.bits()];
        // The operator confirms whatever id is asked for, until there is a cluster.
        if self.id == 0 && !env.has_had_leader {
            env.bootstrap_request.confirmed = Some(random[1]);
        }
        let mut worker = Worker::new(None, self.clock.time(Calendar::UNSET, env.now_us));
        worker.note_runs();
        // It has only one, but the gateways must cope with any number of lanes.
        worker.set_workers(1 + self.id % 3);
        worker.lend_clock(random[1]);
        self.process = Some(Process {
            node: Node::open(
                settings,
                self.disk.record.clone(),
                self.disk.lsn,
                random,
                0,
                &mut actions,
            ),
            told: Told::new(random[1], self.disk.lsn),
            long_freeze: LongFreeze::default(),
            version,
            worker,
            hosted: BTreeMap::new(),
            round_ends_us: None,
            unnoted: Vec::new(),
            is_syncing: false,
            stop_by_us: None,
            reports_until_us: 0,
            ticks: 0,
            disk_worked_us: env.now_us,
            told_lsn: self.disk.lsn,
            heard: self.disk.heard.clone(),
        });
        let first_tick_us = env.now_us + env.dice.between(0..=TICK_US);
        self.plan(env, first_tick_us, Local::Tick);
        self.act(env, actions);
    }

    /// Unless `is_lucky`, all that was not synced is lost.
    pub fn crash(&mut self, env: &mut Env, is_lucky: bool) {
        let Some(process) = self.process.take() else { return };
        env.note(format_args!("n{} crashes with {} saves unsynced", self.id, self.disk.unsynced()));
        env.coverage.count(Stat::Crashes);
        process.worker.replicas().for_each(|(_, it)| env.coverage.add_replica(&it.status()));
        (self.backlog, self.is_reverted) = (None, false);
        self.disk.crash(is_lucky.then_some(&mut env.dice));
    }

    pub fn map(&self) -> Option<&ClusterMap> {
        self.process.as_ref()?.node.map()
    }

    /// The cluster's date, if the process runs and knows it.
    pub fn date_ms(&self, now_us: u64) -> Option<u64> {
        let process = self.process.as_ref().filter(|_| self.backlog.is_none())?;
        process.node.calendar().date_ms(self.clock.read(now_us))
    }

    pub fn status(&self, shard: ShardId) -> Option<Status> {
        Some(self.process.as_ref()?.worker.replica(shard)?.status())
    }

    /// Calls the node's state machine, if the process can run, and does what it asks.
    pub fn drive_node(
        &mut self,
        env: &mut Env,
        call: impl FnOnce(&mut Node, u64, &mut Vec<Action>),
    ) {
        let Some(process) = self.process.as_mut().filter(|_| self.backlog.is_none()) else {
            return;
        };
        let mut actions = Vec::new();
        let clocks = self.clock.read(env.now_us);
        if process.node.has_slept(clocks) {
            process.node.handle_clocks(clocks);
        }
        call(&mut process.node, clocks.awake_us(), &mut actions);
        self.act(env, actions);
    }

    pub fn handle(&mut self, env: &mut Env, event: Event) {
        if let Some(backlog) = &mut self.backlog {
            return backlog.push(event);
        }
        match event {
            _ if self.process.is_none() => {}
            Event::Arrival(packet) => self.receive(env, *packet),
            Event::Node { life, local, .. } if life == self.life => match local {
                Local::Tick => self.tick(env),
                Local::EndRound => self.end_round_if_due(env),
                Local::Synced(saves) => self.finish_sync(env, saves),
                Local::Replica(shard, id, chore) => self.do_chore(env, shard, id, chore),
            },
            _ => {}
        }
    }

    pub(super) fn plan(&self, env: &mut Env, at_us: u64, local: Local) {
        env.agenda.plan(at_us, Event::Node { node: self.id, life: self.life, local });
    }

    pub(super) fn report_at_us(&mut self, now_us: u64, dice: &mut Dice, late_us: u64) -> u64 {
        let process = self.process.as_mut().expect("only a process reports");
        process.reports_until_us = process.reports_until_us.max(now_us + dice.spread(1..=late_us));
        process.reports_until_us
    }

    pub(super) fn begin_sync(&mut self, env: &mut Env) {
        let Some(process) = &mut self.process else { return };
        if self.disk.unsynced() > 0 && !std::mem::replace(&mut process.is_syncing, true) {
            let slow_us = env.network.slowness[usize::from(self.id)].sync_us;
            let at_us = env.now_us + slow_us + env.dice.spread(200..=env.weather.sync_us);
            self.plan(env, at_us, Local::Synced(self.disk.unsynced()));
        }
    }

    fn finish_sync(&mut self, env: &mut Env, saves: usize) {
        if env.now_us < self.log_stalled_until_us {
            return self.plan(
                env,
                self.log_stalled_until_us.min(env.now_us + TICK_US),
                Local::Synced(saves),
            );
        }
        if let Some(copies) = &mut self.copies {
            copies.push(self.disk.copy(None));
            if copies.len() > KEPT_COPIES {
                // The earlier a place, the more seldom it is taken, so that all ages occur.
                let rarity = self.disk.lsn.trailing_zeros() as usize;
                copies.remove((KEPT_COPIES - 2).saturating_sub(rarity));
            }
        }
        let (numbers, answers) = self.disk.sync(saves);
        for (shard, number) in numbers {
            let at_us = self.report_at_us(env.now_us, &mut env.dice, env.weather.report_us);
            self.plan(
                env,
                at_us,
                Local::Replica(shard, self.disk.replicas[&shard].id, Chore::Synced(number)),
            );
        }
        let process = self.process.as_mut().expect("only a process syncs");
        process.is_syncing = false;
        for (shard, change) in process.unnoted.drain(..) {
            self.disk.members_note.add(shard, change);
        }
        let mut round = Round::of_node(env, self.id, &self.disk);
        for answer in answers {
            round.send_answer(answer.first.session.client, answer.shard, answer.message());
        }
        self.begin_sync(env);
    }

    fn receive(&mut self, env: &mut Env, Packet { from, message, .. }: Packet) {
        let (Message::Heartbeat(..), Host::Node(peer)) = (&message, from) else {
            env.note(format_args!("n{} <- {from} {message}", self.id));
            return self.deliver(env, from, message);
        };
        let Message::Heartbeat(heartbeat, progress) = message else { return };
        if let (Some(process), Some(progress)) = (&mut self.process, progress) {
            let heard = process.heard.entry(peer).or_insert(progress);
            *heard = if heard.0 == progress.0 { progress.max(*heard) } else { progress };
        }
        self.drive_node(env, |node, now_us, out| {
            node.handle_heartbeat(now_us, now_us, heartbeat, out)
        });
    }

    fn tick(&mut self, env: &mut Env) {
        self.plan(env, env.now_us + TICK_US * 1000 / self.clock.speed, Local::Tick);
        let lsn = self.disk.lsn;
        let Some(process) = &mut self.process else { return };
        process.ticks += 1;
        process.told_lsn = lsn;
        if env.now_us >= self.log_stalled_until_us.max(self.store_stalled_until_us) {
            process.disk_worked_us = env.now_us;
        }
        let vitals = Vitals { stuck_us: env.now_us - process.disk_worked_us };
        process.node.handle_clocks(self.clock.read(env.now_us));
        process.node.handle_vitals(self.clock.read(env.now_us).awake_us(), vitals);
        let is_due = process.ticks % HOLDINGS_EVERY == 0;
        if is_due || process.stop_by_us.is_some() {
            let holding =
                |(shard, replica): (ShardId, &Replica)| Holding::new(shard, &replica.status());
            let holdings: Vec<_> = process.worker.replicas().map(holding).collect();
            self.drive_node(env, |node, now_us, out| node.handle_holdings(now_us, &holdings, out));
            if is_due {
                self.take_sample(env);
            }
            let has_caught_up = |process: &Process| {
                process.node.phase() == Phase::Running
                    && !process.node.is_disk_trusted()
                    && holdings.iter().all(|holding| !holding.is_doubted)
                    && lsn > self.lost_lsn
            };
            self.rolled_back &= !self.process.as_ref().is_some_and(has_caught_up);
        }
        // The operator's `onetrip bootstrap`, which runs until the cluster serves.
        if !env.has_had_leader && usize::from(self.id) + 1 == env.setup.bootstrap_nodes.len() {
            let request = env.bootstrap_request;
            self.drive_node(env, |node, now_us, _| _ = node.request_bootstrap(now_us, request));
        }
        self.drive_node(env, |node, now_us, out| node.tick(now_us, lsn, out));
        self.look_around(env.now_us);
        self.drive(env, |worker, round| worker.tick(round));
        let leads = |process: &Process| {
            process.worker.replicas().any(|(_, replica)| replica.status().is_leader)
        };
        if self.process.as_ref().is_some_and(|process| {
            process.stop_by_us.is_some_and(|by_us| env.now_us >= by_us || !leads(process))
                && process.node.may_stop(self.clock.read(env.now_us).awake_us())
        }) {
            self.stop_cleanly(env);
        }
    }

    fn stop_cleanly(&mut self, env: &mut Env) {
        env.coverage.count(Stat::GracefulStops);
        if let Some(process) = &self.process
            && env.now_us >= self.log_stalled_until_us
        {
            self.disk.sync(self.disk.unsynced());
            let note =
                process.node.stop_note(self.clock.read(env.now_us).awake_us(), self.disk.lsn);
            env.note(format_args!("n{} stops, and leaves {note:?}", self.id));
            self.disk.stop_note = note.or(self.disk.stop_note.take());
        }
        self.has_stopped_cleanly = true;
        self.exit(env);
    }

    fn take_sample(&mut self, env: &mut Env) {
        let Some(process) = self.process.as_mut().filter(|it| it.node.phase() == Phase::Running)
        else {
            return;
        };
        let statuses: Vec<Status> =
            process.worker.replicas().map(|(_, replica)| replica.status()).collect();
        let (replicas, leaders) =
            (statuses.len(), statuses.iter().filter(|status| status.is_leader).count());
        let slowness = env.network.slowness[usize::from(self.id)];
        let work = env.load * (1.0 + leaders as f32 / replicas.max(1) as f32) / 2.0 / self.capacity;
        let short = if work > 1.0 { leaders } else { 0 };
        env.short_of_credit[usize::from(self.id)] = short;
        let short_elsewhere = env.short_of_credit.iter().sum::<usize>() - short;
        let sample = Sample {
            busy: work.min(1.0),
            replicas,
            leaders,
            core_wait_us: slowness.cores_us,
            stop_us: self.stop_us,
            offered: (1000.0 * env.load) as u64,
            across_shards: (1000.0 * env.load * env.share_across_shards) as u64,
            cold_share: self.cold_share,
            short_elsewhere: short_elsewhere as f32 / f32::from(env.setup.shards),
            is_short_here: short > 0,
            queue_us: slowness.cores_us,
            sync_us: slowness.sync_us,
            is_behind: statuses.iter().any(|status| status.is_behind),
        };
        let now_us = self.clock.read(env.now_us).awake_us();
        process.node.handle_sample(now_us, sample);
        let is_slow = process.node.health(now_us).condition(self.id) == Condition::Slow;
        env.coverage.add(Stat::SlowSamples, is_slow.into());
    }

    pub(super) fn look_around(&mut self, now_us: u64) {
        let Some(Process { node, worker, .. }) = &mut self.process else {
            return;
        };
        let Some(map) = node.map() else { return };
        let mut health = node.health(self.clock.read(now_us).awake_us());
        if now_us < self.unwilling_until_us {
            health.set_condition(self.id, Condition::Leaving);
        }
        self.cordoned.iter().for_each(|&node| health.cordon(node));
        let health = Arc::new(health);
        let owners: Arc<[_]> = (0..map.shards()).map(|shard| map.owners(shard).to_vec()).collect();
        let neighbours: Arc<[_]> = map.neighbours_of(self.id).collect();
        for (shard, surroundings) in worker.surroundings_mut() {
            surroundings.neighbours = neighbours.clone();
            surroundings.owners_by_shard = owners.clone();
            surroundings.geography.clone_from(node.geography());
            map.owners(shard).clone_into(&mut surroundings.owners);
            surroundings.health = health.clone();
        }
    }

    fn act(&mut self, env: &mut Env, actions: Vec<Action>) {
        if let Some(process) = self.process.as_ref().filter(|it| it.node.map().is_some()) {
            process.version.raise_to(env.version_known_to(Host::Node(self.id)));
        }
        for action in actions {
            let Some(process) = &mut self.process else { return };
            let is_rare = matches!(action, Action::Run | Action::Bootstrap(_) | Action::Join(_))
                || matches!(action, Action::Save(_)) && process.node.phase() != Phase::Running;
            match action {
                Action::Send(to, _)
                    if !process.node.contacts().iter().any(|node| node.id == to) => {}
                Action::Send(to, heartbeat) => {
                    process.told.note(&heartbeat);
                    let progress = (process.node.boot().disk, process.told_lsn);
                    let progress = (process.node.phase() == Phase::Running).then_some(progress);
                    env.send(
                        Host::Node(self.id),
                        Host::Node(to),
                        Message::Heartbeat(heartbeat, progress),
                    );
                }
                Action::SaveInBackground(_) if env.now_us < self.log_stalled_until_us => {}
                Action::Save(record) | Action::SaveInBackground(record) => {
                    env.check_form(Host::Node(self.id), |old| old.check(&record));
                    self.disk.record = Some(record);
                    self.disk.heard.clone_from(&process.heard);
                }
                Action::Run => self.run(env),
                Action::TrustReplica { shard, lost } => self.drive(env, |worker, round| {
                    worker.step(round, shard, |it, _| it.stop_waiting(&lost));
                }),
                Action::SaveStopNote(note) => self.disk.stop_note = Some(note),
                Action::DropStopNote => self.disk.stop_note = None,
                Action::ResumeReplica { shard, log_end } => {
                    env.coverage.count(Stat::StartsAsLeft);
                    self.drive(env, |worker, round| {
                        worker.step(round, shard, |it, _| it.resume(log_end));
                    })
                }
                Action::Bootstrap(replicas) => {
                    for (shard, voters) in replicas {
                        let id = voters[usize::from(self.region)];
                        let mut contents = Contents::default();
                        contents
                            .write(STATE_CELL.into(), Some(codec::encode(&State::initial(voters))));
                        self.disk.create(shard, id, contents);
                        self.open(env, shard, false);
                    }
                }
                Action::Join(shard) => {
                    env.coverage.count(Stat::Joins);
                    let disk = process.node.boot().disk;
                    let id = ReplicaId::on_disk(self.id, self.region, disk, env.dice.bits());
                    self.disk.create(shard, id, Contents::default());
                    self.open(env, shard, true);
                }
                Action::SetAside(why) | Action::Refuse(why) => self.give_up_disk(env, &why),
            }
            if is_rare && env.dice.chance(env.weather.torn_start_chance) {
                self.exit(env);
            }
        }
    }

    fn run(&mut self, env: &mut Env) {
        env.note(format_args!("n{} runs", self.id));
        for shard in self.disk.replicas.keys().copied().collect::<Vec<_>>() {
            self.open(env, shard, false);
        }
        for gateway in 0..env.setup.gateways.len() {
            env.send(Host::Node(self.id), Host::Gateway(gateway), Message::Connect(None));
        }
    }

    pub(super) fn give_up_disk(&mut self, env: &mut Env, why: &str) {
        env.note(format_args!("n{} gives up its disk: {why}", self.id));
        env.coverage.count(Stat::OldDisksFoundOut);
        if !std::mem::take(&mut self.rolled_back) {
            let detail = format!("n{} gave up a sound disk: {why}", self.id);
            env.notices.push(Notice::Broken(Promise::SoundDisksStay.broken(detail)));
        }
        self.exit(env);
        self.disk.empty_folder();
        self.lost_lsn = 0;
    }

    pub(super) fn stop_diverged(&mut self, env: &mut Env, shard: ShardId, index: u64) {
        let detail = format!(
            "n{} stops: its leader has committed another entry {index} in s{shard}",
            self.id
        );
        env.notices.push(Notice::Broken(Promise::ReplicasAgree.broken(detail)));
        self.exit(env);
    }

    pub(super) fn exit(&mut self, env: &mut Env) {
        self.crash(env, true);
        env.notices.push(Notice::Exited(self.id));
    }
}
