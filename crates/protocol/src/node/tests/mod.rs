//! Nodes on a small simulated network, with no shards behind them.

mod bootstrap;
mod contacts;
mod disks;
mod gateways;
mod maps;

use std::collections::BTreeSet;

use super::*;
use crate::health::Condition;
use crate::ids::{NodeId, Region, ReplicaId, ShardId};

const STEP_US: u64 = 10_000;
const SHARDS: u16 = 8;

fn bootstrap_config(regions: usize, nodes_per_region: usize) -> BootstrapConfig {
    let member = |id: usize| Member {
        id: id as NodeId,
        name: format!("n{id}"),
        region: (id % regions) as Region,
        address: format!("host{id}:1"),
        state: MemberState::Active,
    };
    let bootstrap_nodes = (0..regions * nodes_per_region).map(member).collect();
    BootstrapConfig {
        regions: (0..regions).map(|region| format!("r{region}")).collect(),
        shards: SHARDS,
        bootstrap_nodes,
    }
}

#[derive(Clone, Default)]
struct Disk {
    record: Option<Record>,
    lsn: u64,
    holdings: Vec<Holding>,
    has_lost_data: bool,
}

#[derive(Default)]
struct Host {
    node: Option<Node>,
    disk: Disk,
    /// Since it last started.
    has_run: bool,
    refused: bool,
    saves: usize,
    region: Region,
}

struct World {
    bootstrap_config: BootstrapConfig,
    hosts: Vec<Host>,
    now_us: u64,
    random: u64,
    in_flight: Vec<(u64, NodeId, Heartbeat)>,
    /// Each message takes up to this much longer than its distance.
    jitter_us: u64,
    /// Off at first, so that a story about the bootstrap need not begin with a wait.
    bootstrap_listen: bool,
    /// For the nodes that start from now on.
    repairs_at_once: usize,
    /// The node at which `onetrip bootstrap` is running.
    bootstrap_at: Option<usize>,
    /// What it asks, and whether its operator gives any confirmation that is wanted.
    request: BootstrapRequest,
    confirms: bool,
    /// For the nodes that start from now on.
    bootstrap_before_ms: u64,
    /// Heartbeats from the first to the second are lost.
    cut: Vec<(usize, usize)>,
    /// No replica may ever be created twice.
    bootstrapped: BTreeSet<(ShardId, ReplicaId)>,
}

impl World {
    fn new(bootstrap_config: BootstrapConfig, seed: u64) -> World {
        let hosts = bootstrap_config
            .bootstrap_nodes
            .iter()
            .map(|node| Host { region: node.region, ..Host::default() })
            .collect();
        World {
            bootstrap_config,
            hosts,
            now_us: 0,
            random: seed,
            in_flight: Vec::new(),
            jitter_us: 0,
            bootstrap_listen: false,
            repairs_at_once: SHARDS.into(),
            bootstrap_at: Some(0),
            request: BootstrapRequest::default(),
            confirms: true,
            bootstrap_before_ms: 0,
            cut: Vec::new(),
            bootstrapped: BTreeSet::new(),
        }
    }

    fn running(regions: usize, nodes_per_region: usize, seed: u64) -> World {
        let mut world = World::new(bootstrap_config(regions, nodes_per_region), seed);
        (0..world.hosts.len()).for_each(|id| world.start(id));
        world.run_ms(2000);
        assert!(world.hosts.iter().all(|host| host.has_run));
        world.bootstrap_at = None;
        world
    }

    fn draw(&mut self) -> u64 {
        self.random = self.random.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.random ^ self.random >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        mixed ^ mixed >> 29
    }

    fn node(&self, id: usize) -> &Node {
        self.hosts[id].node.as_ref().expect("it is up")
    }

    fn start(&mut self, id: usize) {
        let (random, disk) = ([self.draw(), self.draw()], self.hosts[id].disk.clone());
        let settings =
            NodeSettings::new(id as NodeId, self.hosts[id].region, self.bootstrap_config.clone());
        let listen_us = if self.bootstrap_listen { settings.listen_us } else { 0 };
        let settings = NodeSettings {
            listen_us,
            bootstrap_before_ms: self.bootstrap_before_ms,
            repairs_at_once: self.repairs_at_once,
            has_lost_data: disk.has_lost_data,
            shards_on_disk: disk.holdings.iter().map(|holding| holding.shard).collect(),
            ..settings
        };
        let mut actions = Vec::new();
        self.hosts[id].node =
            Some(Node::open(settings, disk.record, disk.lsn, random, self.now_us, &mut actions));
        self.hosts[id].has_run = false;
        self.carry_out(id, actions);
    }

    fn kill(&mut self, id: usize) {
        self.hosts[id].node = None;
    }

    fn restart_with(&mut self, id: usize, disk: Disk) {
        self.hosts[id].disk = disk;
        self.start(id);
    }

    fn step(&mut self, id: usize, call: impl FnOnce(&mut Node, u64, &mut Vec<Action>)) {
        let mut actions = Vec::new();
        if let Some(node) = &mut self.hosts[id].node {
            call(node, self.now_us, &mut actions);
        }
        self.carry_out(id, actions);
    }

    fn carry_out(&mut self, id: usize, actions: Vec<Action>) {
        for action in actions {
            let jitter_us = self.draw() % (self.jitter_us + 1);
            let host = &mut self.hosts[id];
            match action {
                Action::Send(to, _)
                    if !host.node.iter().flat_map(Node::contacts).any(|node| node.id == to) => {}
                Action::Send(to, _) if self.cut.contains(&(id, to.into())) => {}
                Action::Send(to, heartbeat) => {
                    let apart = heartbeat.region.abs_diff(self.hosts[usize::from(to)].region);
                    self.in_flight.push((
                        self.now_us + u64::from(apart) * 20_000 + jitter_us,
                        to,
                        heartbeat,
                    ));
                }
                Action::Save(record) | Action::SaveInBackground(record) => {
                    (host.disk.record, host.saves) = (Some(record), host.saves + 1)
                }
                Action::Run => host.has_run = true,
                Action::TrustReplica { .. }
                | Action::SaveStopNote(_)
                | Action::DropStopNote
                | Action::ResumeReplica { .. } => {}
                Action::Bootstrap(replicas) => {
                    host.disk.lsn += 1;
                    for (shard, voters) in replicas {
                        let own = voters[usize::from(host.region)];
                        assert!(
                            self.bootstrapped.insert((shard, own)),
                            "{own:?} was created twice"
                        );
                        host.disk.holdings.push(Holding {
                            shard,
                            is_voter: true,
                            voters,
                            is_doubted: false,
                            has_leader: true,
                            ..Holding::default()
                        });
                    }
                }
                Action::Join(shard) => {
                    host.disk.lsn += 1;
                    host.disk.holdings.push(Holding {
                        shard,
                        is_voter: false,
                        is_doubted: false,
                        has_leader: true,
                        ..Holding::default()
                    });
                }
                Action::SetAside(_) => {
                    self.restart_with(id, Disk { has_lost_data: true, ..Disk::default() })
                }
                Action::Refuse(_) => (host.node, host.refused) = (None, true),
            }
        }
    }

    fn run_ms(&mut self, ms: u64) {
        for _ in 0..ms * 1000 / STEP_US {
            self.now_us += STEP_US;
            let due: Vec<_> =
                self.in_flight.extract_if(.., |message| message.0 <= self.now_us).collect();
            for (arrived_us, to, heartbeat) in due {
                self.step(to.into(), |node, now_us, out| {
                    node.handle_heartbeat(now_us, arrived_us, heartbeat, out)
                });
            }
            if let Some(id) = self.bootstrap_at {
                let mut request = self.request;
                let confirms = self.confirms;
                self.step(id, |node, now_us, _| {
                    if let Bootstrap::Unconfirmed(id) = node.request_bootstrap(now_us, request)
                        && confirms
                    {
                        request.confirmed = Some(id);
                    }
                });
                self.request = request;
            }
            for id in 0..self.hosts.len() {
                let lsn = self.hosts[id].disk.lsn;
                self.step(id, |node, now_us, out| node.tick(now_us, lsn, out));
                let holdings = self.hosts[id].disk.holdings.clone();
                self.step(id, |node, now_us, out| node.handle_holdings(now_us, &holdings, out));
            }
        }
    }

    fn joining(&self, id: usize) -> usize {
        self.hosts[id].disk.holdings.iter().filter(|holding| !holding.is_voter).count()
    }
}

#[test]
fn every_node_knows_every_distance_soon_after_the_start() {
    let world = World::running(5, 2, 1);
    for (id, a, b) in
        (0..10).flat_map(|id| (0..5).flat_map(move |a| (0..5).map(move |b| (id, a, b))))
    {
        assert_eq!(
            world.node(id).geography().rtt_us(a, b),
            Some(u32::from(a.abs_diff(b)) * 40_000)
        );
    }
}

/// Node 2's clock runs fast, so it overstates how long it held node 0's heartbeats: first by a
/// little, which makes the round trip look short, and then by so much that node 0 gets no more
/// samples.
#[test]
fn a_node_believes_the_distances_that_it_tells_its_peers() {
    let mut world = World::running(3, 1, 1);
    for (excess_us, for_us) in [(30_000, 1_000_000), (100_000, 60_000_000)] {
        for _ in 0..for_us / STEP_US {
            world.run_ms(STEP_US / 1000);
            for (_, to, heartbeat) in &mut world.in_flight {
                if (heartbeat.from, *to, heartbeat.sent_us) == (2, 0, world.now_us) {
                    heartbeat.echo.as_mut().expect("it has heard node 0").held_us += excess_us;
                }
            }
        }
    }
    assert_eq!([0, 1, 2].map(|id| world.node(id).geography().rtt_us(0, 2)), [Some(50_000); 3]);
}

#[test]
fn a_node_stays_leaving_until_it_is_back() {
    let mut world = World::running(3, 1, 1);
    let condition = |world: &World| world.node(0).health(world.now_us).condition(2);
    world.step(2, |node, now_us, out| node.leave(now_us, out));
    world.kill(2);
    world.run_ms(3000);
    assert_eq!(
        (condition(&world), world.node(0).up(world.now_us)),
        (Condition::Leaving, vec![1, 0])
    );
    world.start(2);
    world.run_ms(200);
    assert_eq!(condition(&world), Condition::Recovering);
}
