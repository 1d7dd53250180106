//! The node's sessions with the shards, and those shards' leaders.

use std::collections::{BTreeMap, VecDeque};

use onetrip_commands::Command;
use onetrip_driver::{ClientSettings, Error, Place, Rooms, StreamId};
use onetrip_protocol::client::Admission;
use onetrip_protocol::credits::{Ask, Backlog, Grant, Intake, Lanes, Pool};
use onetrip_protocol::ids::{NodeId, ShardId};
use onetrip_protocol::settings::TICK_US;

use super::TIMEOUT_MS;

const ONE_WAY_MS: u64 = 40;
/// A command that costs more waits in a queue that credits do not see, and gets half of the time.
const COSTLY_US: u64 = 1_000;

pub type Outcome = Result<(), Error>;
/// A connection's number, and its ticket.
pub type Caller = (usize, u64);

#[derive(Clone, Copy)]
pub struct Request {
    pub caller: Caller,
    pub shard: ShardId,
    /// A read has none.
    pub deadline_ms: Option<u64>,
    pub cost_us: u64,
}

#[derive(Clone, Copy)]
enum Message {
    /// With its number, and when it was sent.
    Request(u64, u64, Request),
    Answer(u64, u64, ShardId, bool),
    Ask(Ask),
    Grant(Grant),
}

#[derive(Default)]
struct Leader {
    /// How many microseconds of work it does in a millisecond.
    speed: i64,
    pool: Pool,
    inbox: VecDeque<(u64, Message)>,
    costly: VecDeque<(u64, u64, Request)>,
    /// What it may yet spend, in all and on costly requests. A long request overdraws.
    budgets_us: (i64, i64),
    /// What waits for its credit, oldest first.
    unsent: VecDeque<(u64, Request)>,
}

#[derive(Default)]
struct Session {
    admission: Admission,
    intake: Intake,
    unsent: u64,
    late_until_ms: u64,
}

pub struct Cluster {
    pub rooms: Rooms,
    settings: ClientSettings,
    lanes: Lanes,
    sessions: Vec<Session>,
    leaders: Vec<Leader>,
    /// The requests whose callers have no outcome, by number. Each has when it began.
    pending: BTreeMap<u64, (u64, Caller, Place)>,
    requests: u64,
    /// In order of arrival, each with the leader at its far end.
    network: VecDeque<(u64, usize, Message)>,
    /// Any write, and any read.
    commands: [Command; 2],
}

impl Cluster {
    pub fn new(shards: u16, leaders: usize) -> Cluster {
        let settings = ClientSettings::default();
        Cluster {
            rooms: Rooms::new(shards, &settings),
            settings,
            lanes: Lanes::default(),
            sessions: (0..shards).map(|_| Session::default()).collect(),
            leaders: (0..leaders).map(|_| Leader { speed: 1000, ..Leader::default() }).collect(),
            pending: BTreeMap::new(),
            requests: 0,
            network: VecDeque::new(),
            commands: ["INCR", "GET"]
                .map(|name| Command::parse(&[name, "key"], Default::default()).unwrap()),
        }
    }

    /// The usual speed is 1. A leader with none is silent, and the sessions never call it down.
    pub fn set_speed(&mut self, leader: usize, speed: f64) {
        self.leaders[leader].speed = (1000.0 * speed) as i64;
    }

    pub fn submit(&mut self, now_ms: u64, stream: StreamId, request: Request) {
        let command = &self.commands[usize::from(request.deadline_ms.is_none())];
        let place = self.rooms.begin(Some(request.shard), stream, command);
        self.requests += 1;
        self.pending.insert(self.requests, (now_ms, request.caller, place));
        let session = &mut self.sessions[usize::from(request.shard)];
        session.admission.note_begun();
        session.unsent += 1;
        let leader = usize::from(request.shard) % self.leaders.len();
        self.leaders[leader].unsent.push_back((self.requests, request));
    }

    pub fn step(&mut self, now_ms: u64) -> Vec<(Caller, Outcome)> {
        let mut outcomes = Vec::new();
        while let Some((_, leader, message)) = self.network.pop_front_if(|it| it.0 <= now_ms) {
            match message {
                Message::Grant(it) => self.lanes.handle_grant(now_ms * 1000, leader as NodeId, it),
                Message::Answer(number, sent_ms, shard, has_run) => {
                    let session = &mut self.sessions[usize::from(shard)];
                    session.admission.note_answer();
                    let wait_ms = self.settings.retry_after_us / 1000;
                    if now_ms >= sent_ms + wait_ms {
                        session.late_until_ms = now_ms + wait_ms;
                    }
                    let outcome = has_run.then_some(()).ok_or(Error::TryAgain("overdue"));
                    outcomes.extend(self.end(number).map(|caller| (caller, outcome)));
                }
                _ => self.leaders[leader].inbox.push_back((now_ms, message)),
            }
        }
        for leader in 0..self.leaders.len() {
            self.send_unsent(now_ms, leader);
            let send = |it| self.network.push_back((now_ms + ONE_WAY_MS, leader, it));
            self.leaders[leader].run(now_ms, send);
        }
        if (now_ms * 1000).is_multiple_of(TICK_US) {
            while let Some((&number, &(began_ms, ..))) = self.pending.first_key_value()
                && now_ms >= began_ms + TIMEOUT_MS
            {
                outcomes.extend(self.end(number).map(|it| (it, Err(Error::Unknown("timed out")))));
            }
            self.tick(now_ms);
        }
        outcomes
    }

    fn end(&mut self, number: u64) -> Option<Caller> {
        let (_, caller, place) = self.pending.remove(&number)?;
        self.rooms.end(place);
        Some(caller)
    }

    fn tick(&mut self, now_ms: u64) {
        self.lanes.tick(now_ms * 1000);
        for (shard, session) in (0..).zip(&mut self.sessions) {
            let Session { admission, intake, unsent, late_until_ms } = session;
            admission.tick();
            let is_lagging = now_ms < *late_until_ms || admission.is_stalled();
            let backlog = Backlog { unsent: *unsent, is_lagging, ..admission.backlog() };
            intake.note_leader(now_ms * 1000, shard % self.leaders.len() as u16, &mut self.lanes);
            intake.tick(now_ms * 1000, 0, Some(backlog), |_, _| {});
            intake.take_news().into_iter().for_each(|it| self.rooms.set(shard, it, false, false));
        }
        self.rooms.tick();
    }

    fn send_unsent(&mut self, now_ms: u64, leader: usize) {
        let (node, unsent) = (leader as NodeId, &mut self.leaders[leader].unsent);
        let mut send = |it| self.network.push_back((now_ms + ONE_WAY_MS, leader, it));
        loop {
            while !unsent.is_empty() && self.lanes.to(node).may_go_on() && self.lanes.take(node, 1)
            {
                let (number, request) = unsent.pop_front().expect("it is not empty");
                self.sessions[usize::from(request.shard)].unsent -= 1;
                send(Message::Request(number, now_ms, request));
            }
            match (unsent.is_empty(), self.lanes.to(node).waiting.is_empty()) {
                (false, true) => self.lanes.wait(node, 0),
                (false, false) => {}
                (true, _) => self.lanes.to(node).waiting.clear(),
            }
            let ask = self.lanes.ask(now_ms * 1000, node, unsent.len() as u64);
            ask.into_iter().for_each(|ask| send(Message::Ask(ask)));
            if unsent.is_empty() || !self.lanes.to(node).has_credit() {
                return;
            }
        }
    }
}

impl Leader {
    fn run(&mut self, now_ms: u64, mut send: impl FnMut(Message)) {
        let (all_us, costly_us) = &mut self.budgets_us;
        *all_us = (*all_us + self.speed).min(self.speed);
        *costly_us = (*costly_us + self.speed / 2).min(self.speed);
        while *all_us > 0 {
            let costly = self.costly.pop_front_if(|_| *costly_us > 0);
            let (number, sent_ms, request) = match (costly, self.inbox.front().copied()) {
                (Some(costly), _) => costly,
                (None, None) => return,
                (None, Some((came_ms, message))) => {
                    self.inbox.pop_front();
                    match message {
                        Message::Ask(ask) => {
                            let waited_us = (now_ms - came_ms) * 1000;
                            send(Message::Grant(self.pool.grant(now_ms * 1000, 0, ask, waited_us)));
                            continue;
                        }
                        Message::Request(number, sent_ms, it) if it.cost_us >= COSTLY_US => {
                            self.costly.push_back((number, sent_ms, it));
                            continue;
                        }
                        Message::Request(number, sent_ms, it) => (number, sent_ms, it),
                        _ => unreachable!("it is not for a leader"),
                    }
                }
            };
            let is_in_time = request.deadline_ms.is_none_or(|it| now_ms < it);
            let cost_us = if is_in_time { request.cost_us as i64 } else { 0 };
            *all_us -= cost_us;
            *costly_us -= if request.cost_us >= COSTLY_US { cost_us } else { 0 };
            send(Message::Answer(number, sent_ms, request.shard, is_in_time));
        }
    }
}
