//! A client process: the real dispatcher, and real workers that have sessions but no replicas.

use onetrip_commands::Command;
use onetrip_protocol::calendar::{Calendar, ClusterTime, Span, offset_ms};
use onetrip_protocol::dispatcher::{Dispatcher, Submission, shard_of};
use onetrip_protocol::ids::{ClientId, NodeId, Region, ShardId};
use onetrip_protocol::node::ClusterMap;
use onetrip_protocol::settings::TICK_US;
use onetrip_protocol::transaction::{Link, Token};
use onetrip_protocol::version::ActiveVersion;
use onetrip_protocol::worker::{News, Order, Worker};

use super::clock::{Clock, EPOCH_MS};
use super::env::{Env, Event};
use super::message::{Host, Message};
use super::network::Packet;
use super::round::{Round, Ticket};
use crate::coverage::Stat;

/// With three shards, two share a worker and the third has its own.
const WORKERS: usize = 2;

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
    pub client: ClientId,
    dispatcher: Dispatcher<Ticket>,
    threads: Vec<Thread>,
    map_version: u64,
    version: ActiveVersion,
    /// Shifts which of its region's gateways it takes for each shard's owner. Gateways need not
    /// agree.
    owner_shift: usize,
}

/// One worker, and what is on its way between it and the dispatcher.
struct Thread {
    worker: Worker<Ticket>,
    orders: Vec<(ShardId, Order<Ticket>)>,
    news: Vec<(ShardId, News)>,
    /// Those wait, and its round does not end, until its turn comes.
    is_late: bool,
}

impl Gateway {
    pub fn new(
        env: &mut Env,
        number: usize,
        region: Region,
        clock: Clock,
        map: &ClusterMap,
    ) -> Gateway {
        let mut gateway = Gateway {
            number,
            region,
            clock,
            calendar: Calendar::UNSET,
            life: 0,
            is_frozen: false,
            timeout_us: 0,
            client: 0,
            dispatcher: Dispatcher::new(0, region, map, env.setup.client.clone()),
            threads: Vec::new(),
            map_version: 0,
            version: ActiveVersion::new(env.version_known_to(Host::Gateway(number))),
            owner_shift: 0,
        };
        gateway.restart(env, map);
        gateway
    }

    pub fn restart(&mut self, env: &mut Env, map: &ClusterMap) {
        self.life += 1;
        (self.clock.started_us, self.clock.slept_us) = (env.now_us, 0);
        self.calendar = Calendar::UNSET;
        self.hear_date(env.now_us, Some(EPOCH_MS + env.now_us / 1000));
        self.client = env.dice.bits() / Host::MAX as u64 * Host::MAX as u64 + self.number as u64;
        self.map_version = map.version;
        let mut settings = env.setup.client_settings(&mut env.dice);
        settings.version = self.version.clone();
        settings.own_node = env.setup.node_of(self.number);
        self.timeout_us = settings.give_up_after_us;
        self.dispatcher = Dispatcher::new(self.client, self.region, map, settings);
        let thread = |_| {
            let worker = Worker::new(None, self.time(env));
            Thread { worker, orders: Vec::new(), news: Vec::new(), is_late: false }
        };
        self.threads = (0..WORKERS).map(thread).collect();
        for (shard, order) in std::mem::take(&mut self.dispatcher.outbox().orders) {
            let thread = usize::from(shard) % WORKERS;
            self.drive(env, thread, |worker, round| worker.handle_order(round, shard, order));
        }
        env.note(format_args!(
            "c{} starts in region {} as client {}",
            self.number, self.region, self.client
        ));
        for node in &map.nodes {
            let connect = Message::Connect(Some(self.client));
            env.send(Host::Gateway(self.number), Host::Node(node.id), connect);
        }
        let first_tick_us = env.now_us + env.dice.between(0..=TICK_US);
        self.plan(env, first_tick_us, None);
    }

    /// Takes other gateways for the owners, as when shards move or a node falls behind.
    pub fn change_owners(&mut self, env: &mut Env) {
        self.owner_shift += 1;
        self.choose_owners(env);
    }

    /// Sees the link to that gateway close. It is up again by the next tick.
    pub fn hear_hang_up(&mut self, env: &mut Env, gateway: usize) {
        self.dispatcher.handle_hang_up(gateway as NodeId);
        self.exchange(env);
    }

    /// A real owner is the gateway on the replica's node. Here gateways are machines of their own,
    /// so that each can fail apart from any replica, and those of one region share the shards out.
    fn choose_owners(&mut self, env: &mut Env) {
        let regions = env.setup.gateways.iter().enumerate().filter(|_| env.setup.forwards);
        let neighbours: Vec<_> = regions.filter(|(_, region)| **region == self.region).collect();
        if neighbours.len() > 1 {
            self.dispatcher.reroute(|shard, route| {
                let place = (usize::from(shard) + self.owner_shift) % neighbours.len();
                let (owner, _) = neighbours[place];
                route.forward_to = (owner != self.number).then_some(owner as NodeId);
            });
        }
        self.exchange(env);
    }

    /// Takes the date from a node, without delay, as the gateway inside a node does.
    pub fn hear_date(&mut self, now_us: u64, date_ms: Option<u64>) {
        let clocks = self.clock.read(now_us);
        let offset_of = |date_ms| offset_ms(date_ms, clocks.awake_us());
        if let Some(date_ms) = date_ms {
            self.calendar.confirm(offset_of(clocks.wall_ms), Span::exact(offset_of(date_ms)));
            self.calendar.slept_ms = clocks.slept_us as i64 / 1000;
        }
    }

    fn time(&self, env: &Env) -> ClusterTime {
        self.clock.time(self.calendar, env.now_us)
    }

    pub fn pending(&self) -> usize {
        let pending = |thread: &Thread| {
            let is_callers =
                |it: &&(_, _)| matches!(it.1, Order::Submit { token: Token::Caller(_), .. });
            thread.worker.pending() + thread.orders.iter().filter(is_callers).count()
        };
        self.threads.iter().map(pending).sum::<usize>() + self.dispatcher.pending()
    }

    pub fn submit(
        &mut self,
        env: &mut Env,
        (stream, link): (u64, Option<Link>),
        command: Command,
        number: usize,
    ) {
        let is_users = onetrip_commands::is_users_program(&command.program);
        let command = if is_users { command.under(self.version.release()) } else { command };
        let token = Ticket { number, is_write: !command.read_only };
        let (time, shard) = (self.time(env), shard_of(&command, stream, env.setup.shards));
        env.coverage.add(Stat::Transactions, shard.is_none().into());
        let sent_us = time.now.mono_us as i64;
        self.dispatcher.submit(
            time,
            Submission {
                shard,
                stream,
                link,
                command,
                sent_us,
                latest_deadline_us: u64::MAX,
                token,
            },
        );
        self.exchange(env);
    }

    /// Makes its threads late, so that the commands of this moment reach them in one round.
    pub fn gather(&mut self, env: &mut Env) {
        for thread in 0..WORKERS {
            if !std::mem::replace(&mut self.threads[thread].is_late, true) {
                self.plan(env, env.now_us + 1, Some(thread));
            }
        }
    }

    pub fn start_chains(&mut self, env: &mut Env) {
        self.dispatcher.start_chains(self.time(env));
        self.exchange(env);
    }

    pub fn tick(&mut self, env: &mut Env, map: Option<&ClusterMap>) {
        self.plan(env, env.now_us + TICK_US * 1000 / self.clock.speed, None);
        self.version.raise_to(env.version_known_to(Host::Gateway(self.number)));
        if let Some(map) = map.filter(|map| map.version > self.map_version) {
            self.map_version = map.version;
            self.dispatcher.reroute(|shard, route| route.owners = map.owners(shard).to_vec());
        }
        self.choose_owners(env);
        for thread in 0..WORKERS.min(env.setup.shards.into()) {
            self.drive(env, thread, |worker, round| worker.tick(round));
        }
        self.exchange(env);
        // A real node resolves abandoned locks in the shards that it leads. Here the gateways share
        // them out.
        let (number, gateways, shards) = (self.number, env.setup.gateways.len(), env.setup.shards);
        let has_transactions = shards > 1 || env.setup.hardships.chains;
        let resolves = |shard, _| has_transactions && usize::from(shard) % gateways == number;
        self.dispatcher.tick(self.time(env), resolves);
        self.exchange(env);
    }

    pub fn receive(&mut self, env: &mut Env, Packet { from, message, .. }: Packet) {
        env.note(format_args!("c{} <- {from} {message}", self.number));
        let thread = usize::from(message.shard().unwrap_or(0)) % WORKERS;
        match (from, message) {
            (_, Message::Answer(shard, client, answer))
                if client.is_none_or(|client| client == self.client) =>
            {
                self.drive(env, thread, |worker, round| worker.handle_answer(round, shard, answer));
            }
            (Host::Gateway(from), Message::Forwarding(shard, client, message))
                if client.is_none_or(|client| client == self.client) =>
            {
                self.drive(env, thread, |worker, round| {
                    worker.handle_forwarding(round, shard, from as NodeId, message)
                });
            }
            (Host::Node(node), Message::Connect(_)) => self.dispatcher.handle_reconnect(node),
            _ => {}
        }
        self.exchange(env);
    }

    /// The turn of a thread that was late has come.
    pub fn take_turn(&mut self, env: &mut Env, thread: usize) {
        self.threads[thread].is_late = false;
        self.run_round(env, thread);
        self.exchange(env);
    }

    /// Carries orders and news between the dispatcher and the threads that are not late, until
    /// there are no more.
    fn exchange(&mut self, env: &mut Env) {
        loop {
            let out = self.dispatcher.outbox();
            out.done.drain(..).for_each(|(ticket, result)| ticket.answer(env, result));
            for order in out.orders.drain(..) {
                self.threads[usize::from(order.0) % WORKERS].orders.push(order);
            }
            let has_work = |it: &Thread| !it.is_late && it.orders.len() + it.news.len() > 0;
            let Some(thread) = self.threads.iter().position(has_work) else { return };
            if !self.falls_behind(env, thread) {
                self.run_round(env, thread);
            }
        }
    }

    fn run_round(&mut self, env: &mut Env, thread: usize) {
        let mut orders = std::mem::take(&mut self.threads[thread].orders);
        self.drive(env, thread, |worker, round| worker.handle_orders(round, orders.drain(..)));
        let time = self.time(env);
        for (shard, news) in self.threads[thread].news.drain(..) {
            self.dispatcher.handle(time, shard, news);
        }
    }

    /// Whether the thread is late, or by chance becomes so now.
    fn falls_behind(&mut self, env: &mut Env, thread: usize) -> bool {
        if !self.threads[thread].is_late && env.dice.chance(env.weather.batching_chance) {
            self.threads[thread].is_late = true;
            let at_us = env.now_us + env.dice.spread(10..=env.weather.batching_us);
            self.plan(env, at_us, Some(thread));
        }
        self.threads[thread].is_late
    }

    /// One input, and the end of its round unless the thread is late.
    fn drive(
        &mut self,
        env: &mut Env,
        thread: usize,
        input: impl FnOnce(&mut Worker<Ticket>, &mut Round),
    ) {
        let mut time = self.time(env);
        // Sessions only look whether it has changed.
        let leaps = env.setup.node_of(self.number).and_then(|node| env.leaps.get(&node));
        time.now.slept_us += leaps.unwrap_or(&0);
        let Thread { worker, news, is_late, .. } = &mut self.threads[thread];
        let mut round = Round::of_gateway(env, self.client);
        worker.begin_round(time);
        input(worker, &mut round);
        if !*is_late {
            worker.end_round(&mut round);
        }
        news.append(&mut round.news);
    }

    fn plan(&self, env: &mut Env, at_us: u64, turn: Option<usize>) {
        env.agenda.plan(at_us, Event::Gateway { gateway: self.number, life: self.life, turn });
    }
}
