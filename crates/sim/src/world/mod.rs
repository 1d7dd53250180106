//! Machines, clients and the network between them, on one thread and one clock.
//!
//! The world does nothing of its own accord but run the real state machines. Whoever drives it, a
//! random schedule or a scenario, supplies the requests and the faults.

mod agenda;
mod clock;
mod disk;
mod env;
mod freezes;
mod gateway;
mod hosting;
mod machine;
mod message;
mod network;
mod pulses;
mod replays;
mod reverting;
mod round;
mod store;
mod versions;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use onetrip_commands::{Command, Executor};
use onetrip_protocol::ids::{NodeId, Region, ReplicaId, ShardId, majority};
use onetrip_protocol::node::{ClusterMap, LostData, MapChange};
use onetrip_protocol::replica::Status;
use onetrip_protocol::settings::TICK_US;
use onetrip_protocol::transaction::Link;

pub use self::agenda::Agenda;
pub use self::clock::{Clock, EPOCH_MS};
pub use self::disk::Disk;
use self::env::Event;
pub use self::env::{Cue, Env, Notice};
pub use self::gateway::Gateway;
use self::hosting::Chore;
pub use self::machine::Machine;
pub use self::message::{Host, Kind, Message};
pub use self::network::{Filter, FilterId, Hosts, Slowness};
use crate::coverage::{Coverage, Stat};
use crate::dice::Dice;
use crate::setup::{Setup, Weather};

/// Ends a run that would never end. The longest healthy one seen took 1.4 million.
const MAX_EVENTS: u64 = 20_000_000;

/// As long as the server waits for its handoffs.
const STOP_TIMEOUT_US: u64 = 8_000_000;

/// How far PROMISES.md lets a node's date be from the majority's clocks.
const CORRECTED_WITHIN_MS: i64 = 2_000;

pub struct World<'a> {
    pub env: Env<'a>,
    /// By node id.
    pub machines: Vec<Machine>,
    pub gateways: Vec<Gateway>,
    /// The newest map, which stands for the copy in the store.
    pub map: ClusterMap,
    /// The most that any host has been misled to be behind, and ahead.
    date_errors_ms: (i64, i64),
    /// The most that the wall clock of each host has been behind, and ahead, if it was ever wrong.
    wall_errors_ms: BTreeMap<Host, (i64, i64)>,
    /// The most nodes whose wall clocks have been wrong at one time.
    most_wrong_nodes: usize,
    /// The hosts whose clocks stand still, each with when its process began, and when they stopped.
    frozen: BTreeMap<Host, (u64, u64)>,
}

impl<'a> World<'a> {
    /// Starts the bootstrap nodes on empty disks.
    pub fn new(
        setup: &'a Setup,
        dice: Dice,
        executor: &'a mut Executor,
        traced: bool,
    ) -> World<'a> {
        executor.prefer_jobs(setup.prefers_jobs());
        let mut env = Env::new(setup, dice, executor);
        env.trace = traced.then(String::new);
        let map = setup.bootstrap_config().map(0);
        let mut world = World {
            env,
            machines: Vec::new(),
            gateways: Vec::new(),
            map,
            date_errors_ms: (-(setup.clock_skew_ms as i64), setup.clock_skew_ms as i64),
            wall_errors_ms: BTreeMap::new(),
            most_wrong_nodes: 0,
            frozen: BTreeMap::new(),
        };
        world.start_new_machines();
        for (number, &region) in setup.gateways.iter().enumerate() {
            world.env.network.place(Host::Gateway(number), region);
            let clock = world.draw_clock();
            world.gateways.push(Gateway::new(&mut world.env, number, region, clock, &world.map));
        }
        world
    }

    /// Runs until that time, or until there are notices.
    pub fn run_until(&mut self, until_us: u64) {
        while self.env.notices.is_empty() {
            let Some((at_us, event)) = self.env.agenda.take_due(until_us) else {
                self.env.now_us = self.env.now_us.max(until_us);
                return;
            };
            self.env.now_us = at_us;
            self.env.coverage.count(Stat::Events);
            assert!(
                self.env.coverage.total(Stat::Events) < MAX_EVENTS,
                "something is busy for ever"
            );
            self.dispatch(event);
        }
    }

    fn dispatch(&mut self, event: Event) {
        let host = match &event {
            Event::Arrival(packet) if !self.exchange_receipts(packet) => return,
            Event::Arrival(packet) => {
                self.hear_timestamp(packet);
                packet.to
            }
            Event::Node { node, .. } => Host::Node(*node),
            Event::Gateway { gateway, .. } => Host::Gateway(*gateway),
        };
        match (host, event) {
            (Host::Node(node), event) => {
                self.machines[usize::from(node)].handle(&mut self.env, event)
            }
            (Host::Gateway(gateway), tick @ Event::Gateway { .. })
                if self.gateways[gateway].is_frozen =>
            {
                self.env.agenda.plan(self.env.now_us + TICK_US, tick)
            }
            (Host::Gateway(gateway), Event::Arrival(packet)) => {
                if let Some(gateway) = self.gateways.get_mut(gateway).filter(|it| !it.is_frozen) {
                    gateway.receive(&mut self.env, *packet);
                }
            }
            (Host::Gateway(gateway), Event::Gateway { life, turn: Some(turn), .. })
                if life == self.gateways[gateway].life =>
            {
                self.gateways[gateway].take_turn(&mut self.env, turn)
            }
            (Host::Gateway(gateway), Event::Gateway { life, .. })
                if life == self.gateways[gateway].life =>
            {
                let gateway = &mut self.gateways[gateway];
                let node = self.env.dice.below(self.machines.len());
                gateway.hear_date(self.env.now_us, self.machines[node].date_ms(self.env.now_us));
                gateway.tick(&mut self.env, self.machines[node].map());
            }
            (Host::Gateway(_), _) => {}
        }
    }

    pub fn submit(&mut self, gateway: usize, stream: u64, command: Command, ticket: usize) {
        self.submit_linked(gateway, (stream, None), command, ticket);
    }

    pub fn submit_linked(
        &mut self,
        gateway: usize,
        place: (u64, Option<Link>),
        command: Command,
        ticket: usize,
    ) {
        self.gateways[gateway].submit(&mut self.env, place, command, ticket);
    }

    /// Has the gateway take the commands of this moment together, as it does a pipeline's.
    pub fn gather(&mut self, gateway: usize) {
        self.gateways[gateway].gather(&mut self.env);
    }

    pub fn start_chains(&mut self, gateway: usize) {
        self.gateways[gateway].start_chains(&mut self.env);
    }

    pub fn restart_gateway(&mut self, gateway: usize) {
        self.env.coverage.count(Stat::ClientDeaths);
        self.gateways[gateway].restart(&mut self.env, &self.map);
    }

    /// Pauses a node or a gateway, or lets it go on.
    pub fn set_paused(&mut self, host: Host, is_paused: bool) {
        match host {
            Host::Node(node) if is_paused => self.pause(node),
            Host::Node(node) => self.resume(node),
            Host::Gateway(gateway) => {
                if !is_paused {
                    self.thaw(host);
                }
                self.gateways[gateway].is_frozen = is_paused
            }
        }
    }

    /// The other gateways see the links from `gateway` close, whether or not it has died.
    pub fn hang_up_gateway(&mut self, gateway: usize) {
        self.gateways.iter_mut().for_each(|other| other.hear_hang_up(&mut self.env, gateway));
    }

    pub fn start(&mut self, node: NodeId) {
        self.machines[usize::from(node)].start(&mut self.env);
    }

    pub fn crash(&mut self, node: NodeId) {
        self.machines[usize::from(node)].crash(&mut self.env, true);
    }

    /// The other nodes see the links from `node` close, whether or not it has died.
    pub fn hang_up(&mut self, node: NodeId) {
        let (now_us, env) = (self.env.now_us, &mut self.env);
        self.machines.iter().for_each(|it| it.tell_replicas(env, now_us, || Chore::HungUp(node)));
    }

    /// The other nodes' dials to `node` are refused, whether or not it has died.
    pub fn refuse_dials(&mut self, node: NodeId) {
        for machine in self.machines.iter_mut().filter(|it| it.id != node && it.backlog.is_none()) {
            machine.drive(&mut self.env, |worker, round| {
                worker.step_all(round, |replica, cx| replica.handle_absence(cx, node))
            });
        }
    }

    /// A crash that loses all that it may.
    pub fn cut_power(&mut self, node: NodeId) {
        self.machines[usize::from(node)].crash(&mut self.env, false);
    }

    pub fn pause(&mut self, node: NodeId) {
        let machine = &mut self.machines[usize::from(node)];
        if machine.process.is_some() {
            machine.backlog.get_or_insert_default();
        }
    }

    pub fn resume(&mut self, node: NodeId) {
        self.thaw(Host::Node(node));
        for event in self.machines[usize::from(node)].backlog.take().unwrap_or_default() {
            self.env.agenda.plan(self.env.now_us, event);
        }
    }

    pub fn slow_down(&mut self, node: NodeId, slowness: Slowness) {
        self.env.network.slowness[usize::from(node)] = slowness;
    }

    /// Ends all cuts, stalls, pauses and bad weather. Nodes that are down stay down.
    pub fn heal(&mut self) {
        self.lift_filters(|_, _| true);
        self.env.weather = Weather::CALM;
        for node in 0..self.machines.len() {
            self.machines[node].log_stalled_until_us = 0;
            self.machines[node].store_stalled_until_us = 0;
            self.machines[node].snapshots_wait = false;
            self.slow_down(node as NodeId, Slowness::default());
            self.resume(node as NodeId);
        }
    }

    /// What was covered, and the trace, which ends with each replica's condition.
    pub fn finish(mut self) -> (Coverage, Option<String>) {
        for (machine, shard) in
            self.machines.iter().flat_map(|node| node.disk.replicas.keys().map(move |s| (node, s)))
        {
            if let Some(status) = machine.status(*shard) {
                self.env.coverage.add_replica(&status);
                self.env.note(format_args!("n{} s{shard} ends as {status:?}", machine.id));
            }
        }
        self.env.coverage.add(Stat::SimulatedMs, self.env.now_us / 1000);
        (self.env.coverage, self.env.trace)
    }

    /// Stops the node, and gives it an empty disk or an old copy.
    pub fn replace_disk(&mut self, node: NodeId, copy: Option<Disk>) {
        self.crash(node);
        self.env.coverage.count(if copy.is_some() {
            Stat::DisksRolledBack
        } else {
            Stat::DisksWiped
        });
        let machine = &mut self.machines[usize::from(node)];
        machine.rolled_back = copy.is_some();
        machine.lost_lsn = copy.as_ref().map_or(0, |_| machine.lost_lsn.max(machine.disk.lsn));
        match copy {
            Some(copy) => machine.disk = copy,
            None => machine.disk.empty_folder(),
        }
    }

    /// Stops the node, and leaves it nothing but its config.
    pub fn rebuild(&mut self, node: NodeId) {
        self.replace_disk(node, None);
        self.machines[usize::from(node)].disk = Disk::default();
    }

    /// Gives it an old copy that no peer can recognise, as if that lacked only its last fsync.
    pub fn roll_back_unseen(&mut self, node: NodeId, mut copy: Disk) {
        self.crash(node);
        self.env.coverage.count(Stat::RollBacksUnseen);
        let machine = &mut self.machines[usize::from(node)];
        if let Some(note) = copy.stop_note.as_mut().filter(|note| note.lsn == copy.lsn) {
            note.lsn = machine.disk.lsn;
        }
        copy.lsn = machine.disk.lsn;
        (machine.disk, machine.rolled_back) = (copy, true);
    }

    /// Makes `copy` one of the data folder alone, if the node has a replica that it lacks. With a
    /// note of members that old too, the node would be as silent as one that was built anew.
    pub fn spare_note_if_needed(&self, node: NodeId, copy: &mut Disk) {
        let disk = &self.machines[usize::from(node)].disk;
        let is_in_copy = |shard, id| copy.replicas.get(shard).is_some_and(|old| old.id == id);
        if disk.replicas.is_empty()
            || !disk.replicas.iter().all(|(shard, it)| is_in_copy(shard, it.id))
        {
            copy.members_note = disk.members_note.clone();
        }
    }

    /// The node never starts again.
    pub fn destroy(&mut self, node: NodeId) {
        self.replace_disk(node, None);
        self.machines[usize::from(node)].destroyed = true;
    }

    /// What `onetrip trust-disks` does, on a machine whose clock is right.
    /// The operator names as lost just the nodes that are destroyed, or have lost a voter.
    pub fn trust_disk(&mut self, node: NodeId) {
        self.env.coverage.count(Stat::DisksTrusted);
        let date_ms = clock::EPOCH_MS + self.env.now_us / 1000;
        let statuses = (0..self.env.setup.shards)
            .filter_map(|shard| Some((shard, self.machines[usize::from(node)].status(shard)?)));
        let destroyed = self.machines.iter().filter(|it| it.destroyed);
        let mut lost = Vec::from_iter(destroyed.map(|it| LostData { node: it.id, new_disk: None }));
        for (shard, status) in statuses {
            let voters = status.voters.into_iter().chain(status.outgoing);
            for id in voters.filter(|&id| !self.is_held(shard, id)) {
                let process = self.machines[usize::from(id.node())].process.as_ref();
                let new_disk = process.map(|process| process.node.boot().disk);
                lost.push(LostData { node: id.node(), new_disk });
            }
        }
        self.machines[usize::from(node)].drive_node(&mut self.env, |node, now_us, out| {
            node.handle_operators_date(now_us, date_ms);
            node.trust_disk(&lost, out);
        });
    }

    fn is_held(&self, shard: ShardId, id: ReplicaId) -> bool {
        let disk = &self.machines[usize::from(id.node())].disk;
        disk.replicas.get(&shard).is_some_and(|files| files.id == id)
    }

    /// True if that node is in the one wait that is promised.
    pub fn waits_for_the_dead(&self, node: NodeId) -> bool {
        (0..self.env.setup.shards).any(|shard| self.is_doubted_without_the_dead(node, shard))
    }

    /// Its replica is doubted or bars a voter, a lost voter's node is gone for good or cannot
    /// answer, and no majority of the voters, or of the old ones in a joint configuration, is sure
    /// and not barred.
    fn is_doubted_without_the_dead(&self, node: NodeId, shard: ShardId) -> bool {
        let machine = |id: &ReplicaId| &self.machines[usize::from(id.node())];
        let is_held = |id: &ReplicaId| self.is_held(shard, *id);
        let statuses = || self.machines.iter().filter_map(|machine| machine.status(shard));
        let is_sure = |id: &&ReplicaId| {
            is_held(id)
                && statuses().all(|status| !status.barred.contains(id))
                && machine(id).status(shard).is_some_and(|status| !status.is_doubted)
        };
        // The node of a lost voter answers, but only to those that have all that it has noted.
        let is_unanswered = |id: &ReplicaId| {
            let noted = machine(id).disk.members_note.log_end_of(shard, *id);
            let voters =
                self.machines.iter().filter(|it| it.status(shard).is_some_and(|it| it.is_voter));
            let mut ends = voters.map(|voter| voter.disk.replicas[&shard].log_end());
            let is_heeded = noted.is_some_and(|noted| ends.any(|end| end >= noted));
            !is_held(id) && (machine(id).destroyed || !is_heeded)
        };
        let lacks_majority = |half: &[ReplicaId]| {
            !half.is_empty() && half.iter().filter(is_sure).count() < majority(half.len())
        };
        let own = self.machines[usize::from(node)].status(shard);
        own.is_some_and(|status| status.is_doubted || !status.barred.is_empty())
            && statuses().max_by_key(|status| status.committed).is_some_and(|newest| {
                newest.voters.iter().chain(&newest.outgoing).any(is_unanswered)
                    && (lacks_majority(&newest.voters) || lacks_majority(&newest.outgoing))
            })
    }

    /// What SIGTERM does.
    pub fn ask_to_stop(&mut self, node: NodeId) {
        let machine = &mut self.machines[usize::from(node)];
        machine.drive_node(&mut self.env, |node, now_us, out| node.leave(now_us, out));
        if let Some(process) = machine.process.as_mut().filter(|_| machine.backlog.is_none()) {
            process.stop_by_us.get_or_insert(self.env.now_us + STOP_TIMEOUT_US);
        }
    }

    /// What `onetrip verify` does. Here all stores are compared at every apply batch, asked or not.
    pub fn request_digests(&mut self, node: NodeId) {
        let machine = &mut self.machines[usize::from(node)];
        if machine.backlog.is_some() {
            return;
        }
        for shard in 0..self.env.setup.shards {
            let id = self.env.now_us;
            machine.drive(&mut self.env, |worker, round| worker.request_digest(round, shard, id));
        }
    }

    pub fn lift_filters(&mut self, which: impl Fn(FilterId, &Filter) -> bool) {
        for packet in self.env.network.lift_filters(which) {
            self.env.transmit(Box::new(packet));
        }
    }

    /// Does as the operator's tool does. False if there is no cluster yet, or the map refuses.
    pub fn change_map(&mut self, change: &MapChange) -> bool {
        // The real map is changed by a write to the store.
        if !self.env.has_had_leader {
            return false;
        }
        let Some(cluster) = self.machines.iter().find_map(|machine| Some(machine.map()?.cluster))
        else {
            return false;
        };
        let Ok(map) = self.map.changed(change) else { return false };
        self.map = map;
        self.map.cluster = cluster;
        self.start_new_machines();
        true
    }

    /// Opens the setup's regions with only gateways, unless that is done or cannot be yet. Their
    /// clients have been running all along, so those begin with no witnesses of their own.
    pub fn open_gateway_regions(&mut self) {
        for region in self.map.regions.len()..self.env.setup.rtt_ms.len() {
            let (region, name) = (region.to_string(), format!("n{}", self.machines.len()));
            if self.change_map(&MapChange::OpenRegion { name: region.clone() }) {
                self.change_map(&MapChange::Add { address: name.clone(), name, region });
                (0..self.machines.len()).for_each(|node| self.show_map(node as NodeId));
            }
        }
    }

    /// The node reads the newest map from the store.
    pub fn show_map(&mut self, node: NodeId) {
        let machine = &mut self.machines[usize::from(node)];
        if let Some(known) = machine.map().filter(|known| known.version < self.map.version) {
            self.map.cluster = known.cluster;
            machine.drive_node(&mut self.env, |node, now_us, out| {
                node.handle_map(now_us, self.map.clone(), out)
            });
        }
    }

    /// See [`Clock::wall_error_ms`].
    pub fn set_wall_error(&mut self, host: Host, error_ms: i64) {
        let (behind_ms, ahead_ms) = self.wall_errors_ms.entry(host).or_default();
        (*behind_ms, *ahead_ms) = (error_ms.min(*behind_ms), error_ms.max(*ahead_ms));
        self.clock_of(host).wall_error_ms = error_ms;
        let wrong = self.machines.iter().filter(|machine| machine.clock.wall_error_ms != 0);
        self.most_wrong_nodes = self.most_wrong_nodes.max(wrong.count());
    }

    /// See [`Clock::date_error_ms`].
    pub fn set_date_error(&mut self, host: Host, error_ms: i64) {
        let (behind_ms, ahead_ms) = self.date_errors_ms;
        self.date_errors_ms = (behind_ms.min(error_ms), ahead_ms.max(error_ms));
        self.clock_of(host).date_error_ms = error_ms;
    }

    pub fn clock_of(&mut self, host: Host) -> &mut Clock {
        match host {
            Host::Node(node) => &mut self.machines[usize::from(node)].clock,
            Host::Gateway(gateway) => &mut self.gateways[gateway].clock,
        }
    }

    /// The time with which a command is made at that gateway, before its client dates it.
    pub fn gateway_clock_ms(&self, gateway: usize) -> u64 {
        let clock = &self.gateways[gateway].clock;
        clock.mislead(clock.read(self.env.now_us)).wall_ms
    }

    /// The date that the gateway would go by if every wall clock were right.
    pub fn gateway_date_ms(&self, gateway: usize) -> u64 {
        let error_ms = self.gateways[gateway].clock.date_error_ms;
        (EPOCH_MS + self.env.now_us / 1000).saturating_add_signed(error_ms)
    }

    /// Bounds on every date that a host may have gone by since that true time. Wrong wall clocks
    /// widen them by [`CORRECTED_WITHIN_MS`] alone, unless half of the nodes have had one at once.
    pub fn clocks_since(&self, since_us: u64) -> RangeInclusive<u64> {
        let (mut behind_ms, mut ahead_ms) = self.date_errors_ms;
        if !self.wall_errors_ms.is_empty() {
            if 2 * self.most_wrong_nodes >= self.env.setup.bootstrap_nodes.len() {
                behind_ms += self.wall_errors_ms.values().map(|it| it.0).min().unwrap_or(0);
                ahead_ms += self.wall_errors_ms.values().map(|it| it.1).max().unwrap_or(0);
            }
            behind_ms -= CORRECTED_WITHIN_MS;
            ahead_ms += CORRECTED_WITHIN_MS;
        }
        let read = |error_ms, at_us: u64| (EPOCH_MS + at_us / 1000).saturating_add_signed(error_ms);
        read(behind_ms, since_us)..=read(ahead_ms, self.env.now_us)
    }

    /// How far apart any two hosts' dates may have been.
    pub fn clock_spread_ms(&self) -> u64 {
        let dates_ms = self.clocks_since(self.env.now_us);
        dates_ms.end() - dates_ms.start()
    }

    pub fn hosts(&self) -> impl Iterator<Item = (Host, Region)> + '_ {
        let nodes = self.machines.iter().map(|machine| (Host::Node(machine.id), machine.region));
        nodes.chain(
            self.gateways.iter().map(|gateway| (Host::Gateway(gateway.number), gateway.region)),
        )
    }

    /// The shard's leader, unless some disk has a later term than it.
    pub fn leader(&self, shard: ShardId) -> Option<(NodeId, Status)> {
        let terms = self.machines.iter().filter_map(|machine| machine.disk.replicas.get(&shard));
        let term = terms.map(|files| files.hard_state.term).max()?;
        let mut statuses =
            self.machines.iter().filter_map(|machine| Some((machine.id, machine.status(shard)?)));
        statuses.find(|(_, status)| status.is_leader && status.term >= term)
    }

    fn draw_clock(&mut self) -> Clock {
        let Setup { clock_drift, clock_skew_ms, .. } = *self.env.setup;
        let speed = self.env.dice.between(1000 - clock_drift..=1000 + clock_drift);
        let date_error_ms =
            self.env.dice.between(0..=2 * clock_skew_ms) as i64 - clock_skew_ms as i64;
        Clock { speed, started_us: 0, slept_us: 0, wall_error_ms: 0, date_error_ms }
    }

    fn start_new_machines(&mut self) {
        for node in self.machines.len()..self.map.nodes.len() {
            let (id, region) = (self.map.nodes[node].id, self.map.nodes[node].region);
            self.env.network.place(Host::Node(id), region);
            let clock = self.draw_clock();
            self.machines.push(Machine::new(id, region, clock));
        }
        for machine in self.machines.iter_mut().filter(|machine| machine.life == 0) {
            machine.start(&mut self.env);
        }
    }
}
