//! One roster's players at play: turns arrivals into requests, and sees each through.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use mio::Registry;
use mio::event::Event;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::arrivals::{Arrival, Arrivals};
use super::books::{Books, Op, Request, Window};
use super::gateways::{Gateways, Traffic};
use super::ledger::Ledger;
use super::options::Load;
use super::plan::{Plan, Roster};
use super::tally::{Failure, Series, Tally};
use super::workload::{self, Commands, GuildOp, HOT_GUILD, PlayerOp};

/// A gateway answers UNKNOWN well before this, so a connection this silent is dead.
const HUNG_AFTER: Duration = Duration::from_secs(15);
/// A failed write waits for half its age before it is repeated, within these bounds.
const REPEAT_AFTER: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(2)];
/// The most arrivals, and the most repeats, that one pass sends.
const BURST: usize = 256;
/// With `--retry`, a write is repeated until it is this old. That bounds the queue of repeats.
const REPEAT_FOR: Duration = Duration::from_secs(30);
const MOVES: [Series; 3] = [Series::Move1, Series::Move2, Series::Move3];

#[derive(Clone, Copy, Default)]
struct Player {
    writes: u32,
    /// While any request is in flight, the next goes on the same connection. The ledger relies on it.
    in_flight: u32,
    connection: u32,
}

pub(super) struct Crowd {
    pub books: Books,
    load: Load,
    commands: Commands,
    gateways: Gateways<Request>,
    arrivals: Arrivals,
    rng: SmallRng,
    players: Vec<Player>,
    /// The active players, busiest first. A visitor who moves in takes the rank of one who logs off.
    ranks: Vec<u32>,
    next_visitor: usize,
    /// By when each is to be sent, and its token.
    repeats: BTreeMap<(Instant, u64), Request>,
    /// Connections that were given requests since the last flush.
    unflushed: Vec<usize>,
    /// Requests answered or failed while a connection was borrowed.
    finished: Vec<(Request, Result<(), Failure>)>,
}

impl Crowd {
    pub fn new(
        plan: &Plan,
        roster: &Roster,
        commands: &Commands,
        window: Window,
        first_token: usize,
    ) -> Crowd {
        let Plan { load, cluster, .. } = plan;
        let fallback = if load.retry { plan.fallback(roster.region) } else { Vec::new() };
        let overdue = Duration::from_secs_f64((cluster.topology.floor_ms(roster.region) + 10.0) / 1000.0);
        let per_gateway = plan.connections_per_gateway(roster);
        let residents = roster.residents.len();
        let fresh = (0..roster.len()).map(|player| load.preloaded.is_none() || player >= residents);
        let start = window.start - Duration::from_secs(load.warmup.into());
        Crowd {
            books: Books {
                roster: roster.clone(),
                ledger: Ledger::new(plan.run, fresh),
                tally: Tally::default(),
                window,
            },
            load: load.clone(),
            commands: commands.clone(),
            gateways: Gateways::new(
                &plan.gateways[roster.region],
                &fallback,
                per_gateway,
                overdue,
                first_token,
            ),
            arrivals: Arrivals::new(load, roster.share, !roster.visitors.is_empty(), start),
            rng: SmallRng::from_os_rng(),
            players: vec![Player::default(); roster.len()],
            ranks: (0..residents as u32).collect(),
            next_visitor: residents,
            repeats: BTreeMap::new(),
            unflushed: Vec::new(),
            finished: Vec::new(),
        }
    }

    pub fn connect(&mut self, registry: &Registry) {
        self.gateways.connect(registry);
    }

    pub fn next_due(&self) -> Option<Instant> {
        let arrival = Some(self.arrivals.next_due).filter(|&due| due < self.books.window.end);
        arrival.into_iter().chain(self.repeats.keys().next().map(|&(due, _)| due)).min()
    }

    pub fn is_done(&self) -> bool {
        self.next_due().is_none() && self.gateways.connections.iter().all(|connection| connection.is_idle())
    }

    /// Sends what was due by `now`, but only so much that replies are not kept waiting.
    pub fn send_due(&mut self, now: Instant, registry: &Registry) {
        for _ in 0..BURST {
            let Some((arrival, due)) = self.arrivals.pop(now.min(self.books.window.end), &mut self.rng)
            else {
                break;
            };
            if due >= self.books.window.start {
                self.books.tally.send_lag.record(due.elapsed());
            }
            self.arrive(arrival, due, now);
        }
        for _ in 0..BURST {
            let Some(entry) = self.repeats.first_entry().filter(|entry| entry.key().0 <= now) else { break };
            let request = entry.remove();
            self.books.tally.repeats += 1;
            self.send(request, now);
        }
        while let Some(index) = self.unflushed.pop() {
            if let Err(error) = self.gateways.connections[index].flush(registry) {
                self.hang_up(index, &error, now);
            }
        }
    }

    fn arrive(&mut self, arrival: Arrival, due: Instant, now: Instant) {
        let rank = workload::draw_rank(self.ranks.len(), &mut self.rng);
        let player = self.ranks[rank] as usize;
        match arrival {
            Arrival::Move if self.next_visitor < self.players.len() => {
                self.ranks[rank] = self.next_visitor as u32;
                self.next_visitor += 1;
                self.write(self.ranks[rank] as usize, Series::PlayerWrites, due, now);
            }
            Arrival::Write | Arrival::Move => {
                self.write(player, Series::PlayerWrites, due, now);
                (1..self.load.pipeline).for_each(|_| self.write(player, Series::Pipelined, due, now));
            }
            Arrival::Read => {
                let op = Op::Player(player, PlayerOp::draw_read(self.load.mix, &mut self.rng));
                self.begin(op, Series::Reads, due, now);
            }
            Arrival::GuildWrite => {
                let guild = workload::draw_guild(&mut self.rng);
                self.visit_bank(guild, Series::GuildWrites, due, now);
            }
            Arrival::HotWrite => self.visit_bank(HOT_GUILD, Series::HotWrites, due, now),
            Arrival::HotRead => self.visit_bank(HOT_GUILD, Series::HotReads, due, now),
        }
    }

    /// If the player's next write is one of the first three since a move, which.
    fn next_move(&self, player: usize) -> Option<Series> {
        let is_visitor = player >= self.ranks.len();
        MOVES.get(self.players[player].writes as usize).copied().filter(|_| is_visitor)
    }

    fn write(&mut self, player: usize, series: Series, due: Instant, now: Instant) {
        let series = self.next_move(player).unwrap_or(series);
        self.players[player].writes += 1;
        let op = PlayerOp::draw_write(self.load.mix, self.players[player].writes, &mut self.rng);
        self.begin(Op::Player(player, op), series, due, now);
    }

    fn visit_bank(&mut self, guild: usize, series: Series, due: Instant, now: Instant) {
        let seen = self.books.tally.banks.entry(guild).or_default().highest_reply;
        self.begin(Op::Guild(GuildOp { guild, deposit: series.is_write(), seen }), series, due, now);
    }

    fn begin(&mut self, op: Op, series: Series, due: Instant, now: Instant) {
        let token = (self.load.retry && series.is_write()).then(|| self.rng.random());
        self.send(Request { op, series, due, token, is_repeat: false }, now);
    }

    fn route(&mut self, request: &Request, now: Instant) -> Option<usize> {
        let Op::Player(player, _) = request.op else {
            return self.gateways.choose(self.rng.random::<u16>().into(), Traffic::Guild, now);
        };
        if self.players[player].in_flight > 0 && !request.is_repeat {
            return Some(self.players[player].connection as usize);
        }
        let unsettled =
            request.is_repeat || MOVES.contains(&request.series) || self.next_move(player).is_some();
        let traffic = if unsettled { Traffic::Unsettled } else { Traffic::Ordinary };
        self.gateways.choose(self.books.roster.id(player).index as usize, traffic, now)
    }

    fn send(&mut self, request: Request, now: Instant) {
        let Some(index) =
            self.route(&request, now).filter(|&index| !self.gateways.connections[index].is_full())
        else {
            return self.fail(request, Failure::Unsent, now);
        };
        if let Some(player) = self.ordered_player(&request) {
            (player.in_flight, player.connection) = (player.in_flight + 1, index as u32);
        }
        self.gateways.connections[index].push(now, request, |request, out| match request.op {
            Op::Player(player, op) => {
                self.commands.player(out, request.token, self.books.roster.id(player), op)
            }
            Op::Guild(op) => self.commands.guild(out, request.token, op),
        });
        self.unflushed.push(index);
    }

    /// The player among whose requests this one has a place. A repeat has none.
    fn ordered_player(&mut self, request: &Request) -> Option<&mut Player> {
        match request.op {
            Op::Player(player, _) if !request.is_repeat => Some(&mut self.players[player]),
            _ => None,
        }
    }

    fn release(&mut self, request: &Request) {
        if let Some(player) = self.ordered_player(request) {
            player.in_flight -= 1;
        }
        if let Op::Player(player, _) = request.op
            && self.players[player].in_flight == 0
        {
            self.books.ledger.settle(player);
        }
    }

    pub fn handle_event(&mut self, index: usize, event: &Event, scratch: &mut [u8], now: Instant) {
        let result = self.gateways.connections[index].handle_event(event, scratch, |request, reply, at| {
            let outcome = self.books.answered(&request, reply, at);
            // The ledger must learn of a doubt before it checks the next reply.
            let outcome = outcome.inspect_err(|&failure| self.books.failed(&request, failure));
            self.finished.push((request, outcome));
        });
        let mut finished = std::mem::take(&mut self.finished);
        finished.iter().for_each(|(request, _)| self.release(request));
        if let Err(error) = result {
            self.hang_up(index, &error, now);
        } else if event.is_writable() {
            self.unflushed.push(index);
        }
        finished.drain(..).for_each(|(request, outcome)| self.finish(request, outcome, now));
        self.finished = finished;
    }

    fn fail(&mut self, request: Request, failure: Failure, now: Instant) {
        self.books.failed(&request, failure);
        self.finish(request, Err(failure), now);
    }

    fn finish(&mut self, request: Request, outcome: Result<(), Failure>, now: Instant) {
        if let Err(failure) = outcome {
            if let Some(token) = request.token.filter(|_| now < request.due + REPEAT_FOR) {
                let wait = ((now - request.due) / 2).clamp(REPEAT_AFTER[0], REPEAT_AFTER[1]);
                self.repeats.insert((now + wait, token), Request { is_repeat: true, ..request });
                return;
            }
            self.books.give_up(&request, failure);
        }
        // A failed write is followed too, so that a struggling cluster is still offered the full rate.
        if let Op::Player(player, op) = request.op
            && op.is_write()
            && now < self.books.window.end
            && self.rng.random_bool(self.arrivals.follow_up)
        {
            self.write(player, Series::BackToBack, now, now);
        }
    }

    fn hang_up(&mut self, index: usize, error: &io::Error, now: Instant) {
        let connection = &mut self.gateways.connections[index];
        if error.kind() == io::ErrorKind::InvalidData {
            self.books.tally.note_wrong(format!("{}: {error}", connection.address));
        }
        let (requests, maybe_seen) = connection.close();
        self.gateways.mark_down(index, now);
        requests.iter().for_each(|request| self.release(request));
        for request in requests {
            if maybe_seen { self.fail(request, Failure::Lost, now) } else { self.send(request, now) }
        }
    }

    /// Gives up on connections that have hung, such as those to a paused node.
    pub fn sweep(&mut self, now: Instant) {
        for index in 0..self.gateways.connections.len() {
            if self.gateways.connections[index].waiting(now) > HUNG_AFTER {
                self.hang_up(index, &io::ErrorKind::TimedOut.into(), now);
            }
        }
    }
}
