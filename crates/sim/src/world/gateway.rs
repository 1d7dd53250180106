//! A client process: the real client state machines, one for each shard.

use onetrip_commands::{Command, Placement};
use onetrip_protocol::client::{self, Completion, Path, ShardClient};
use onetrip_protocol::ids::{ClientId, Region, ShardId};
use onetrip_protocol::node::ClusterMap;
use onetrip_protocol::settings::TICK_US;

use super::clock::Clock;
use super::env::{Cue, Env, Event, Notice};
use super::message::{Host, Message};
use super::network::Packet;
use crate::coverage::Stat;

#[derive(Clone, Copy, Debug)]
struct Ticket {
    number: usize,
    is_write: bool,
}

pub struct Gateway {
    pub number: usize,
    pub region: Region,
    pub clock: Clock,
    /// Counts the processes started. Each is a new client that knows nothing of the last.
    pub life: u32,
    client: ClientId,
    shards: Vec<ShardClient<Ticket>>,
    map_version: u64,
}

impl Gateway {
    pub fn new(env: &mut Env, number: usize, region: Region, clock: Clock, map: &ClusterMap) -> Gateway {
        let mut gateway =
            Gateway { number, region, clock, life: 0, client: 0, shards: Vec::new(), map_version: 0 };
        gateway.restart(env, map);
        gateway
    }

    pub fn restart(&mut self, env: &mut Env, map: &ClusterMap) {
        self.life += 1;
        self.clock.started_us = env.now_us;
        self.client = env.dice.bits() / Host::MAX as u64 * Host::MAX as u64 + self.number as u64;
        self.map_version = map.version;
        let client = |shard| {
            ShardClient::new(self.client, self.region, map.owners(shard).to_vec(), env.setup.client.clone())
        };
        self.shards = (0..map.shards()).map(client).collect();
        env.note(format_args!("c{} starts in region {} as client {}", self.number, self.region, self.client));
        for node in &map.nodes {
            env.send(Host::Gateway(self.number), Host::Node(node.id), Message::Connect);
        }
        let first_tick_us = env.now_us + env.dice.between(0..=TICK_US);
        env.agenda.plan(first_tick_us, Event::GatewayTick { gateway: self.number, life: self.life });
    }

    pub fn pending(&self) -> usize {
        self.shards.iter().map(ShardClient::pending).sum()
    }

    pub fn submit(&mut self, env: &mut Env, stream: u64, command: Command, number: usize) {
        let Placement::Shard(shard) = command.placement(env.setup.shards) else {
            panic!("the workload keeps each command within one shard")
        };
        let ticket = Ticket { number, is_write: !command.read_only };
        let now = self.clock.read(env.now_us);
        self.step(env, shard, |client, out| client.submit(now, stream, command, ticket, out));
    }

    pub fn tick(&mut self, env: &mut Env, map: Option<&ClusterMap>) {
        let next_us = env.now_us + TICK_US * 1000 / self.clock.speed;
        env.agenda.plan(next_us, Event::GatewayTick { gateway: self.number, life: self.life });
        if let Some(map) = map.filter(|map| map.version > self.map_version) {
            self.map_version = map.version;
            (0..)
                .zip(&mut self.shards)
                .for_each(|(shard, client)| client.set_owners(map.owners(shard).to_vec()));
        }
        let now = self.clock.read(env.now_us);
        for shard in 0..env.setup.shards {
            self.step(env, shard, |client, out| client.tick(now, out));
        }
    }

    pub fn receive(&mut self, env: &mut Env, Packet { from, message, .. }: Packet) {
        env.note(format_args!("c{} <- {from} {message}", self.number));
        let now = self.clock.read(env.now_us);
        match (from, message) {
            (_, Message::Answer(shard, client, answer))
                if client.is_none_or(|client| client == self.client) =>
            {
                self.step(env, shard, |client, out| client.handle(now, answer, out));
            }
            (Host::Node(node), Message::Connect) => {
                for shard in 0..env.setup.shards {
                    self.step(env, shard, |client, out| client.handle_reconnect(now, node, out));
                }
            }
            _ => {}
        }
    }

    fn step(
        &mut self,
        env: &mut Env,
        shard: ShardId,
        call: impl FnOnce(&mut ShardClient<Ticket>, &mut client::Outbox<Ticket>),
    ) {
        let mut out = client::Outbox::default();
        call(&mut self.shards[usize::from(shard)], &mut out);
        for (node, request) in out.to_nodes {
            env.send(
                Host::Gateway(self.number),
                Host::Node(node),
                Message::Request(shard, self.client, request),
            );
        }
        for (ticket, result) in out.done {
            env.coverage.count(match (&result, ticket.is_write) {
                (Ok(Completion { path: Path::Fast, .. }), true) => Stat::FastWrites,
                (Ok(Completion { path: Path::Ordered, .. }), true) => Stat::OrderedWrites,
                (Ok(Completion { path: Path::Fast, .. }), false) => Stat::FastReads,
                (Ok(Completion { path: Path::Ordered, .. }), false) => Stat::OrderedReads,
                (Err(client::Failure::TryAgain(_)), _) => Stat::TryAgains,
                (Err(client::Failure::Unknown(_)), _) => Stat::Unknowns,
            });
            if ticket.is_write && matches!(result, Ok(Completion { path: Path::Fast, .. })) {
                env.cue(Cue::FastWrite, env.executed_by[usize::from(shard)]);
            }
            env.notices.push(Notice::Answered(ticket.number, result));
        }
    }
}
