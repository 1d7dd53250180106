//! One network thread under load, on a virtual clock.
//!
//! The door, the deadlines, the planners, the rooms and the credits are the real ones. The model
//! has its own clients and sockets, joins those parts as a session does, and has leaders of which
//! each has a speed. It checks every answer against its deadline, and the [`stories`] check the
//! rest.

mod cluster;
mod connection;
mod stories;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

use onetrip_driver::{Uptime, UserId};
use onetrip_protocol::ids::ShardId;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::cluster::{Cluster, Outcome};
use self::connection::Connection;
use super::{Queue, Time};

const TIMEOUT_MS: u64 = 10_000;
/// The thread's tasks take turns so many times in each of its rounds.
const PASSES_A_ROUND: usize = 4;

/// Connections that behave alike.
#[derive(Clone)]
struct Clients {
    connections: usize,
    user: usize,
    shards: Vec<ShardId>,
    /// What each command takes of a leader of the usual speed.
    cost_us: u64,
    /// The part of the commands that only read, and of those whose keys have no tag.
    reads: f64,
    untagged: f64,
    /// They send tokens, and repeat what is refused.
    repeat: bool,
    /// Each sends so many commands at once,
    pipeline: usize,
    /// and all together so many more each second, whatever they are answered.
    per_s: f64,
}

/// What has become of some clients' commands.
#[derive(Debug, Default)]
struct Tally {
    served: u64,
    /// At their first sends, and later.
    refused: u64,
    refused_repeats: u64,
    /// How many had to wait at the door.
    waited: u64,
    /// From a first send to its success.
    slowest_ms: u64,
    last_refusal_ms: u64,
}

#[derive(Clone, Copy)]
struct Command {
    shard: ShardId,
    writes: bool,
    is_ordered: bool,
    first_sent_ms: u64,
    is_repeat: bool,
}

/// What a connection's turn needs of the world.
struct Node {
    start: Uptime,
    now_ms: u64,
    queue: Queue,
    cluster: Cluster,
    dice: StdRng,
    /// By when they are due: the commands that clients will repeat, and mere alarms.
    later: BTreeMap<u64, Vec<(usize, Option<Command>)>>,
}

impl Node {
    fn at(&self, ms: u64) -> Uptime {
        self.start + Duration::from_millis(ms)
    }

    fn time(&self) -> Time {
        let timeout = Duration::from_millis(TIMEOUT_MS);
        Time { now: self.at(self.now_ms), timeout, long_wait: timeout }
    }

    fn draw(&mut self, clients: &Clients) -> Command {
        Command {
            shard: clients.shards[self.dice.random_range(..clients.shards.len())],
            writes: !self.dice.random_bool(clients.reads),
            is_ordered: self.dice.random_bool(clients.untagged),
            first_sent_ms: self.now_ms,
            is_repeat: false,
        }
    }
}

type Woken = Arc<Mutex<Vec<usize>>>;

struct Task(usize, Woken);

impl Wake for Task {
    fn wake(self: Arc<Task>) {
        self.1.lock().push(self.0);
    }
}

struct World {
    node: Node,
    /// The thread looks at its sockets this often.
    round_ms: u64,
    users: [UserId; 2],
    /// Each with the number of its first connection.
    groups: Vec<(Clients, usize, Tally)>,
    /// Each with the number of its group.
    connections: Vec<(Connection, usize, Waker)>,
    woken: Woken,
}

impl World {
    /// Each shard is led by the leader of its number, modulo theirs.
    fn new(seed: u64, shards: u16, leaders: usize) -> World {
        let (start, dice) = (Uptime::now(), StdRng::seed_from_u64(seed));
        let (queue, cluster) = (Queue::new(shards, start), Cluster::new(shards, leaders));
        World {
            node: Node { start, now_ms: 0, queue, cluster, dice, later: BTreeMap::new() },
            round_ms: 1,
            users: [true; 2].map(UserId::fresh),
            groups: Vec::new(),
            connections: Vec::new(),
            woken: Woken::default(),
        }
    }

    /// Returns the number of their group.
    fn add(&mut self, clients: Clients) -> usize {
        let (first, group) = (self.connections.len(), self.groups.len());
        for number in first..first + clients.connections {
            let connection = Connection::new(number, self.users[clients.user], &self.node);
            let waker = Arc::new(Task(number, self.woken.clone())).into();
            self.connections.push((connection, group, waker));
            for _ in 0..clients.pipeline {
                let command = self.node.draw(&clients);
                self.send(number, command);
            }
        }
        self.groups.push((clients, first, Tally::default()));
        group
    }

    fn set_rate(&mut self, group: usize, per_s: f64) {
        self.groups[group].0.per_s = per_s;
    }

    /// That since the last call.
    fn take_tally(&mut self, group: usize) -> Tally {
        std::mem::take(&mut self.groups[group].2)
    }

    fn send(&mut self, number: usize, command: Command) {
        self.connections[number].0.send(command, self.node.now_ms);
        self.woken.lock().push(number);
    }

    fn run(&mut self, for_ms: u64) {
        for _ in 0..for_ms {
            self.node.now_ms += 1;
            self.play_clients();
            for ((number, ticket), outcome) in self.node.cluster.step(self.node.now_ms) {
                self.connections[number].0.take_outcome(ticket, outcome);
                self.woken.lock().push(number);
            }
            if self.node.now_ms.is_multiple_of(self.round_ms) {
                self.run_round();
            }
        }
        self.connections.iter().for_each(|it| it.0.assert_none_is_overdue(self.node.now_ms));
    }

    fn play_clients(&mut self) {
        for group in 0..self.groups.len() {
            let count = self.groups[group].0.per_s / 1000.0 + self.node.dice.random::<f64>();
            for _ in 0..count as usize {
                let (clients, first, _) = &self.groups[group];
                let number = first + self.node.dice.random_range(..clients.connections);
                let command = self.node.draw(clients);
                self.send(number, command);
            }
        }
        for (number, command) in self.node.later.remove(&self.node.now_ms).unwrap_or_default() {
            match command {
                Some(command) => self.send(number, command),
                None => self.woken.lock().push(number),
            }
        }
    }

    fn run_round(&mut self) {
        for _ in 0..PASSES_A_ROUND {
            let woken = std::mem::take(&mut *self.woken.lock());
            for number in woken {
                let (connection, group, waker) = &mut self.connections[number];
                let (clients, _, tally) = &mut self.groups[*group];
                connection.take_turn(&mut self.node, waker, clients, tally);
            }
            let time = self.node.time();
            if !self.node.queue.call(time, &self.node.cluster.rooms) {
                break;
            }
        }
    }
}
