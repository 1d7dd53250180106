//! A client process: the real client state machines, one for each shard, and the real coordinator.

use std::collections::VecDeque;

use onetrip_commands::{Command, Key, Placement};
use onetrip_protocol::calendar::{Calendar, Span, offset_ms};
use onetrip_protocol::client::{self, Completion, Failure, Path};
use onetrip_protocol::forwarding::Forwarding;
use onetrip_protocol::ids::{ClientId, NodeId, Now, Region, ShardId};
use onetrip_protocol::node::ClusterMap;
use onetrip_protocol::settings::TICK_US;
use onetrip_protocol::transaction::{self, Coordinator, Sessions, Token};

use super::clock::{Clock, EPOCH_MS};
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
    calendar: Calendar,
    /// Counts the processes started. Each is a new client that knows nothing of the last.
    pub life: u32,
    /// Its machine stands still, and loses whatever is sent to it.
    pub is_frozen: bool,
    /// How long it gives a request.
    pub timeout_us: u64,
    client: ClientId,
    shards: Vec<Sessions<Ticket>>,
    coordinator: Coordinator<Ticket>,
    map_version: u64,
    /// Shifts which of its region's gateways it takes for each shard's owner. Gateways need not
    /// agree.
    owner_shift: usize,
}

impl Gateway {
    pub fn new(
        env: &mut Env,
        number: usize,
        region: Region,
        clock: Clock,
        map: &ClusterMap,
    ) -> Gateway {
        let coordinator = Coordinator::new(0, map.shards(), env.setup.client.clone());
        let mut gateway = Gateway {
            number,
            region,
            clock,
            calendar: Calendar::UNSET,
            life: 0,
            is_frozen: false,
            timeout_us: 0,
            client: 0,
            shards: Vec::new(),
            coordinator,
            map_version: 0,
            owner_shift: 0,
        };
        gateway.restart(env, map);
        gateway
    }

    pub fn restart(&mut self, env: &mut Env, map: &ClusterMap) {
        self.life += 1;
        self.clock.started_us = env.now_us;
        // A real client holds its first commands until a node has told it the date.
        self.calendar = Calendar::UNSET;
        self.hear_date(env.now_us, Some(EPOCH_MS + env.now_us / 1000));
        self.client = env.dice.bits() / Host::MAX as u64 * Host::MAX as u64 + self.number as u64;
        self.map_version = map.version;
        let settings = env.setup.client_settings(&mut env.dice);
        self.timeout_us = settings.give_up_after_us;
        let client = |shard| {
            Sessions::new(
                self.client,
                self.region,
                shard,
                map.owners(shard).to_vec(),
                settings.clone(),
            )
        };
        self.shards = (0..map.shards()).map(client).collect();
        self.coordinator = Coordinator::new(self.client, map.shards(), settings);
        env.note(format_args!(
            "c{} starts in region {} as client {}",
            self.number, self.region, self.client
        ));
        for node in &map.nodes {
            env.send(Host::Gateway(self.number), Host::Node(node.id), Message::Connect);
        }
        let first_tick_us = env.now_us + env.dice.between(0..=TICK_US);
        env.agenda
            .plan(first_tick_us, Event::GatewayTick { gateway: self.number, life: self.life });
    }

    /// Takes other gateways for the owners, as when shards move or a node falls behind.
    pub fn change_owners(&mut self, env: &mut Env) {
        self.owner_shift += 1;
        self.choose_owners(env, None);
    }

    /// Sees the link to that gateway close. It is up again by the next tick.
    pub fn hear_hang_up(&mut self, env: &mut Env, gateway: usize) {
        self.choose_owners(env, Some(gateway));
    }

    /// A real owner is the gateway on the replica's node. Here gateways are machines of their own,
    /// so that each can fail apart from any replica, and those of one region share the shards out.
    fn choose_owners(&mut self, env: &mut Env, unreachable: Option<usize>) {
        let regions = env.setup.gateways.iter().enumerate().filter(|_| env.setup.forwards);
        let neighbours: Vec<_> = regions.filter(|(_, region)| **region == self.region).collect();
        let now = self.now(env.now_us);
        for shard in (0..env.setup.shards).filter(|_| neighbours.len() > 1) {
            let (owner, _) = neighbours[(usize::from(shard) + self.owner_shift) % neighbours.len()];
            let owner =
                (owner != self.number && Some(owner) != unreachable).then_some(owner as NodeId);
            self.step(env, shard, |client, out| client.forward_to(now, owner, out));
        }
    }

    /// Takes the date from a node, without delay, as the gateway inside a node does.
    pub fn hear_date(&mut self, now_us: u64, date_ms: Option<u64>) {
        let clocks = self.clock.read(now_us);
        let offset_of = |date_ms| offset_ms(date_ms, clocks.mono_us);
        if let Some(date_ms) = date_ms {
            self.calendar.confirm(offset_of(clocks.wall_ms), Span::exact(offset_of(date_ms)));
        }
    }

    fn now(&self, true_us: u64) -> Now {
        self.clock.mislead(self.calendar.for_client(self.clock.read(true_us)))
    }

    pub fn pending(&self) -> usize {
        self.shards.iter().map(Sessions::pending).sum::<usize>() + self.coordinator.pending()
    }

    pub fn submit(&mut self, env: &mut Env, stream: u64, command: Command, number: usize) {
        let ticket = Ticket { number, is_write: !command.read_only };
        let now = self.now(env.now_us);
        if self.calendar.date_ms(self.clock.read(env.now_us)).is_none() {
            return self.coordinate(env, |_, host| host.finish(ticket, Err(Failure::DATE_UNKNOWN)));
        }
        let mut command = command.dated(now.wall_ms);
        let (shards, mut is_ready) = (env.setup.shards, false);
        self.coordinate(env, |coordinator, host| {
            is_ready = !coordinator.is_ahead_of(stream, &command)
                && transaction::stamp(&mut command, now.mono_us as i64, shards, host);
        });
        match command.placement(shards) {
            Placement::Shard(shard) if is_ready => {
                let deadline_us = now.mono_us + self.timeout_us;
                self.step(env, shard, |client, out| {
                    client.submit(now, stream, (command, deadline_us), Token::Caller(ticket), out)
                });
            }
            _ => {
                env.coverage.count(Stat::Transactions);
                self.coordinate(env, |coordinator, host| {
                    coordinator.submit(now, stream, command, ticket, host)
                });
            }
        }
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
        self.choose_owners(env, None);
        let now = self.now(env.now_us);
        for shard in 0..env.setup.shards {
            self.step(env, shard, |client, out| client.tick(now, out));
        }
        // A real node resolves abandoned locks in the shards that it leads. Here the gateways share
        // them out.
        let (number, gateways, shards) = (self.number, env.setup.gateways.len(), env.setup.shards);
        let resolves = |shard| shards > 1 && usize::from(shard) % gateways == number;
        self.coordinate(env, |coordinator, host| coordinator.tick(now, &resolves, host));
    }

    pub fn receive(&mut self, env: &mut Env, Packet { from, message, .. }: Packet) {
        env.note(format_args!("c{} <- {from} {message}", self.number));
        let now = self.now(env.now_us);
        match (from, message) {
            (_, Message::Answer(shard, client, answer))
                if client.is_none_or(|client| client == self.client) =>
            {
                self.step(env, shard, |client, out| client.handle(now, answer, out));
            }
            (Host::Gateway(from), Message::Forwarding(shard, client, message))
                if client.is_none_or(|client| client == self.client) =>
            {
                self.step(env, shard, |client, out| {
                    client.handle_forwarding(now, from as NodeId, message, out)
                });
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
        call: impl FnOnce(&mut Sessions<Ticket>, &mut Outbox),
    ) {
        self.drive(env, |_, driver| driver.step(shard, call));
    }

    fn coordinate(
        &mut self,
        env: &mut Env,
        call: impl FnOnce(&mut Coordinator<Ticket>, &mut dyn transaction::Host<Ticket>),
    ) {
        self.drive(env, |coordinator, driver| call(coordinator, driver));
    }

    /// Makes one call, and then gives the coordinator the outcome of each step that has ended.
    fn drive(&mut self, env: &mut Env, call: impl FnOnce(&mut Coordinator<Ticket>, &mut Driver)) {
        let (now, sender) = (self.now(env.now_us), (self.number, self.client));
        let mut driver =
            Driver { env, now, sender, shards: &mut self.shards, steps: VecDeque::new() };
        call(&mut self.coordinator, &mut driver);
        while let Some((ticket, result)) = driver.steps.pop_front() {
            self.coordinator.handle(now, ticket, result, &mut driver);
        }
    }
}

type Outbox = client::Outbox<Token<Ticket>>;

struct Driver<'a, 'e> {
    env: &'a mut Env<'e>,
    now: Now,
    /// The gateway's number and its client's id.
    sender: (usize, ClientId),
    shards: &'a mut [Sessions<Ticket>],
    steps: VecDeque<(transaction::Ticket, Result<Completion, Failure>)>,
}

impl Driver<'_, '_> {
    fn step(&mut self, shard: ShardId, call: impl FnOnce(&mut Sessions<Ticket>, &mut Outbox)) {
        let (mut out, (number, client)) = (Outbox::default(), self.sender);
        call(&mut self.shards[usize::from(shard)], &mut out);
        for (node, request) in out.to_nodes {
            self.env.send(
                Host::Gateway(number),
                Host::Node(node),
                Message::Request(shard, client, request),
            );
        }
        for (owner, message) in out.to_owners {
            let message = Message::Forwarding(shard, None, Forwarding::ToOwner(message));
            self.env.send(Host::Gateway(number), Host::Gateway(owner.into()), message);
        }
        for (gateway, message) in out.to_gateways {
            let message = Message::Forwarding(shard, Some(gateway), Forwarding::ToGateway(message));
            self.env.send(Host::Gateway(number), Host::of_client(gateway), message);
        }
        for (token, result) in out.done {
            match token {
                Token::Step(ticket) => self.steps.push_back((ticket, result)),
                Token::Caller(ticket) => {
                    if ticket.is_write && matches!(result, Ok(Completion { path: Path::Fast, .. }))
                    {
                        self.env.cue(Cue::FastWrite, self.env.executed_by[usize::from(shard)]);
                    }
                    transaction::Host::finish(self, ticket, result);
                }
            }
        }
    }
}

impl transaction::Host<Ticket> for Driver<'_, '_> {
    fn is_busy(&self, shard: ShardId, stream: u64, key: &Key) -> bool {
        self.shards[usize::from(shard)].is_busy(stream, key)
    }

    fn stamp_ms(&mut self, shard: ShardId, sent_us: i64, grace_ms: u64) -> Option<u64> {
        self.shards[usize::from(shard)].stamp_ms(sent_us, grace_ms)
    }

    fn submit(
        &mut self,
        shard: ShardId,
        stream: u64,
        command: (Command, u64),
        token: Token<Ticket>,
    ) {
        let now = self.now;
        self.step(shard, |client, out| client.submit(now, stream, command, token, out));
    }

    fn finish(&mut self, ticket: Ticket, result: Result<Completion, Failure>) {
        self.env.coverage.count(match (&result, ticket.is_write) {
            (Ok(Completion { path: Path::Fast, .. }), true) => Stat::FastWrites,
            (Ok(Completion { path: Path::Ordered, .. }), true) => Stat::OrderedWrites,
            (Ok(Completion { path: Path::Fast, .. }), false) => Stat::FastReads,
            (Ok(Completion { path: Path::Ordered, .. }), false) => Stat::OrderedReads,
            (Err(Failure::TryAgain(_)), _) => Stat::TryAgains,
            (Err(Failure::Unknown(_)), _) => Stat::Unknowns,
        });
        if let Some(fingerprint) = &mut self.env.fingerprint {
            fingerprint.note_answer(self.env.now_us, ticket.number, &result);
        }
        self.env.notices.push(Notice::Answered(ticket.number, result));
    }
}
