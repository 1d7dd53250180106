//! One population's players at play: turns arrivals into requests, and sees each through.

mod logins;
mod new_players;
mod routing;

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use mio::Registry;
use mio::event::Event;
use rand::Rng;
use rand::rngs::SmallRng;

use self::new_players::{NewPlayers, Writer};
use crate::bench::arrivals::{Arrival, Arrivals};
use crate::bench::gateways::Gateways;
use crate::bench::ledger::Ledger;
use crate::bench::options::Load;
use crate::bench::plan::{Plan, Population};
use crate::bench::recorder::{Extras, History, Op, Recorder, Request, Window};
use crate::bench::slots::SlotMap;
use crate::bench::tally::{FAILED, Failure, Series, Tally};
use crate::bench::workload::{self, Commands, GuildOp, HOT_GUILD, PlayerOp};

/// A gateway answers UNKNOWN well before this, so a connection this silent is dead.
const HUNG_AFTER: Duration = Duration::from_secs(15);
/// As in our packages, a failed write is repeated at once, and then after pauses that double from
/// the first of these to the second. A pause is at least twice what a refusal asks for, and each is
/// shortened at random by up to half.
const REPEAT_AFTER: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(1)];
/// The most arrivals, and the most repeats, that one pass sends.
const BURST: usize = 256;
const MOVES: [Series; 3] = [Series::Move1, Series::Move2, Series::Move3];

#[derive(Clone, Copy, Default)]
struct Player {
    /// The version of its latest write.
    version: u32,
    /// How many writes it has made by itself in this region, up to those that are timed apart.
    writes: u8,
    /// Its requests that are neither answered nor given up.
    in_flight: u32,
    /// The connection of its latest routine request.
    connection: u32,
    /// See `Series::MovingWrites`.
    is_moving: bool,
    /// Somebody has written it from another region.
    is_visited: bool,
}

pub(super) struct PlayerGroup {
    pub recorder: Recorder,
    load: Load,
    commands: Commands,
    gateways: Gateways<Request>,
    /// By region.
    slot_maps: Vec<SlotMap>,
    arrivals: Arrivals,
    has_local_reads: bool,
    rng: SmallRng,
    players: Vec<Player>,
    /// The active players, busiest first. A visitor who moves in takes the rank of one who logs
    /// off.
    ranks: Vec<u32>,
    /// Those who may log in.
    idle: Vec<u32>,
    next_visitor: usize,
    new_players: NewPlayers,
    /// By when each is to be sent, and its token.
    repeats: BTreeMap<(Instant, u128), Request>,
    /// How long the cluster keeps a token.
    once_ttl: Duration,
    /// Connections that were given requests since the last flush.
    unflushed: Vec<usize>,
    /// Requests answered or failed while a connection was borrowed.
    finished: Vec<(Request, Result<(), Failure>)>,
}

impl PlayerGroup {
    pub fn new(
        plan: &Plan,
        population: &Population,
        commands: &Commands,
        window: Window,
        once_ttl: Duration,
        first_token: usize,
    ) -> PlayerGroup {
        let Plan { load, cluster, .. } = plan;
        let overdue =
            Duration::from_secs_f64((cluster.topology.floor_ms(population.region) + 10.0) / 1000.0);
        let residents = population.residents.len();
        let created = population.to_create(load.preloaded.is_some());
        let fresh = (0..population.len()).map(|player| created.contains(&player));
        let start = window.start - Duration::from_secs(load.warmup.into());
        PlayerGroup {
            recorder: Recorder {
                population: population.clone(),
                ledger: Ledger::new(plan.run, fresh),
                tally: Tally::default(),
                window,
                for_partners: Vec::new(),
            },
            load: load.clone(),
            commands: commands.clone(),
            gateways: Gateways::new(plan, population, overdue, first_token),
            slot_maps: plan.slot_maps.clone(),
            has_local_reads: plan.has_local_reads,
            arrivals: Arrivals::new(load, population.share, !population.visitors.is_empty(), start),
            rng: plan.rng("players", population),
            players: vec![Player::default(); population.len()],
            ranks: (0..residents as u32).collect(),
            idle: population.cold_numbers().map(|player| player as u32).collect(),
            next_visitor: residents,
            new_players: NewPlayers::new(population.new_player_numbers()),
            repeats: BTreeMap::new(),
            once_ttl,
            unflushed: Vec::new(),
            finished: Vec::new(),
        }
    }

    pub fn connect(&mut self, registry: &Registry) {
        self.gateways.connect(registry);
    }

    pub fn next_due(&self) -> Option<Instant> {
        let arrival = Some(self.arrivals.next_due).filter(|&due| due < self.recorder.window.end);
        arrival.into_iter().chain(self.repeats.keys().next().map(|&(due, _)| due)).min()
    }

    pub fn is_done(&self) -> bool {
        self.next_due().is_none()
            && self.gateways.connections.iter().all(|connection| connection.is_idle())
    }

    /// Sends what was due by `now`, but only so much that replies are not kept waiting.
    pub fn send_due(&mut self, now: Instant, registry: &Registry) {
        for _ in 0..BURST {
            let Some((arrival, due)) =
                self.arrivals.pop(now.min(self.recorder.window.end), &mut self.rng)
            else {
                break;
            };
            if due >= self.recorder.window.start {
                self.recorder.tally.send_lag.record(due.elapsed());
            }
            self.arrive(arrival, due, now);
        }
        for _ in 0..BURST {
            let Some(entry) = self.repeats.first_entry().filter(|entry| entry.key().0 <= now)
            else {
                break;
            };
            let request = entry.remove();
            self.recorder.tally.repeats += 1;
            self.resend(request, now);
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
            Arrival::Move if self.next_visitor < self.recorder.population.visitor_numbers().end => {
                let visitor = self.next_visitor;
                (self.ranks[rank], self.next_visitor) = (visitor as u32, visitor + 1);
                self.players[visitor].is_moving = true;
                self.write(visitor, Series::StayingWrites, due, now);
            }
            Arrival::Write | Arrival::Move => {
                self.write(player, Series::StayingWrites, due, now);
                (1..self.load.pipeline)
                    .for_each(|_| self.write(player, Series::Pipelined, due, now));
            }
            Arrival::Read if self.players[player].is_moving => {
                self.read(player, Series::MovingReads, due, now)
            }
            Arrival::Read => self.read(player, Series::StayingReads, due, now),
            Arrival::ColdWrite => {
                let cold = self.rng.random_range(self.recorder.population.cold_numbers());
                self.write(cold, Series::ColdWrites, due, now);
            }
            Arrival::ColdRead => {
                let cold = self.rng.random_range(self.recorder.population.cold_numbers());
                self.read(cold, Series::ColdReads, due, now);
            }
            Arrival::NewPlayerWrite => match self.new_players.draw_writer(&mut self.rng) {
                Some(Writer::New(new)) => {
                    self.begin(Op::SignUp(new), Series::SignUps, Extras::default(), due, now)
                }
                Some(Writer::Joined(joined)) => self.write(joined, Series::StayingWrites, due, now),
                None => {}
            },
            Arrival::NewPlayerRead => {
                if let Some(joined) = self.new_players.draw_reader(&mut self.rng) {
                    self.read(joined, Series::StayingReads, due, now);
                }
            }
            Arrival::Login => self.log_in(due, now),
            Arrival::GuildWrite => {
                let guild = workload::draw_guild(&mut self.rng);
                self.visit_bank(guild, Series::GuildWrites, due, now);
            }
            Arrival::HotWrite => self.visit_bank(HOT_GUILD, Series::HotWrites, due, now),
            Arrival::HotRead => self.visit_bank(HOT_GUILD, Series::HotReads, due, now),
        }
    }

    pub fn region(&self) -> usize {
        self.recorder.population.region
    }

    /// The active player of this rank, or the least active.
    pub fn ranked(&self, rank: usize) -> usize {
        self.ranks[rank.min(self.ranks.len() - 1)] as usize
    }

    /// An active player, by activity.
    pub fn draw_player(&mut self) -> usize {
        self.ranks[workload::draw_rank(self.ranks.len(), &mut self.rng)] as usize
    }

    pub fn is_resident(&self, player: usize) -> bool {
        player < self.ranks.len()
    }

    pub fn next_version(&mut self, player: usize) -> u32 {
        self.players[player].version += 1;
        self.players[player].version
    }

    /// Sends a request on a player's keys that is not one of its routine ones.
    pub fn act(
        &mut self,
        player: usize,
        op: PlayerOp,
        series: Series,
        extras: Extras,
        due: Instant,
        now: Instant,
    ) {
        self.players[player].is_visited |=
            extras.from.is_some_and(|from| from != self.recorder.population.region);
        let is_moving = self.players[player].is_moving && Series::PlayerWrites.includes(series);
        self.begin(
            Op::Player(player, op),
            if is_moving { Series::MovingWrites } else { series },
            extras,
            due,
            now,
        );
    }

    fn write(&mut self, player: usize, series: Series, due: Instant, now: Instant) {
        let Player { is_moving, is_visited, writes, .. } = self.players[player];
        let series = match series {
            _ if is_moving => *MOVES.get(usize::from(writes)).unwrap_or(&Series::MovingWrites),
            Series::StayingWrites | Series::BackToBack if is_visited => Series::VisitedWrites,
            series => series,
        };
        self.players[player].writes = writes.saturating_add(1);
        let op = PlayerOp::draw_write(self.load.mix, self.next_version(player), &mut self.rng);
        self.begin(Op::Player(player, op), series, Extras::default(), due, now);
    }

    fn read(&mut self, player: usize, series: Series, due: Instant, now: Instant) {
        let op = PlayerOp::draw_read(self.load.mix, &mut self.rng);
        self.begin(Op::Player(player, op), series, Extras::default(), due, now);
    }

    fn visit_bank(&mut self, guild: usize, series: Series, due: Instant, now: Instant) {
        let seen = self.recorder.tally.banks.entry(guild).or_default().highest_reply;
        self.begin(
            Op::Guild(GuildOp { guild, deposit: series.is_write(), seen }),
            series,
            Extras::default(),
            due,
            now,
        );
    }

    fn begin(&mut self, op: Op, series: Series, extras: Extras, due: Instant, now: Instant) {
        let token = (self.load.once && series.is_write()).then(|| self.rng.random());
        let mut request =
            Request { op, series, due, token, extras, first_sent: 0, history: History::default() };
        let connection = self.route(&request, now);
        if let Op::Player(player, op) = op {
            request.first_sent = self.recorder.ledger.begin(
                player,
                op,
                connection,
                extras.partner.and_then(|partner| partner.trade),
            );
            let player = &mut self.players[player];
            player.in_flight += 1;
            if let Some(index) =
                connection.filter(|_| series.is_routine() || series == Series::LoginStrings)
            {
                player.connection = index as u32;
            }
        }
        self.send(request, connection, now);
    }

    fn resend(&mut self, request: Request, now: Instant) {
        let connection = self.route(&request, now);
        self.send(request, connection, now);
    }

    pub fn handle_event(&mut self, index: usize, event: &Event, scratch: &mut [u8], now: Instant) {
        let result = self.gateways.connections[index].handle_event(
            event,
            scratch,
            |mut request, reply, at| {
                let outcome = self.recorder.answered(&mut request, reply, at);
                // The ledger must learn of a doubt before it checks the next reply.
                let outcome =
                    outcome.inspect_err(|&failure| self.recorder.failed(&mut request, failure));
                self.finished.push((request, outcome));
            },
        );
        let mut finished = std::mem::take(&mut self.finished);
        if let Err(error) = result {
            self.hang_up(index, &error, now);
        } else if event.is_writable() {
            self.unflushed.push(index);
        }
        finished.drain(..).for_each(|(request, outcome)| self.finish(request, outcome, now));
        self.finished = finished;
    }

    fn fail(&mut self, mut request: Request, failure: Failure, now: Instant) {
        self.recorder.failed(&mut request, failure);
        self.finish(request, Err(failure), now);
    }

    /// Whether a write that has failed may be sent again at `then`.
    fn may_repeat(&self, request: &Request, then: Instant) -> bool {
        // A repeat that outlived its token would be applied again, so half of its life is left
        // spare.
        let has_token = !request.history.in_doubt || then < request.due + self.once_ttl / 2;
        self.load.retry && has_token && then < request.due + FAILED
    }

    fn finish(&mut self, mut request: Request, outcome: Result<(), Failure>, now: Instant) {
        if let Err(failure) = outcome {
            let pause =
                request.history.failures.checked_sub(2).map_or(Duration::ZERO, |doublings| {
                    (REPEAT_AFTER[0] * (1 << doublings.min(8))).min(REPEAT_AFTER[1])
                });
            let pause = pause.max(2 * request.history.retry_after.take().unwrap_or_default());
            let then = now + pause.mul_f64(self.rng.random_range(0.5..=1.0));
            if let Some(token) = request.token.filter(|_| self.may_repeat(&request, then)) {
                self.repeats.insert((then, token), request);
                return;
            }
            self.recorder.give_up(&request, failure);
        }
        let player = match request.op {
            Op::Player(player, op) => {
                let state = &mut self.players[player];
                state.in_flight -= 1;
                state.is_moving &= state.in_flight > 0 || usize::from(state.writes) < MOVES.len();
                // A failed write is followed too, so that a struggling cluster is still offered the
                // full rate.
                Some(player).filter(|_| op.is_write() && request.series.is_routine())
            }
            Op::SignUp(player) if outcome.is_ok() => {
                self.new_players.note_joined(player);
                Some(player)
            }
            Op::SignUp(_) | Op::Guild(_) => None,
        };
        if let Some(player) = player
            && now < self.recorder.window.end
            && self.rng.random_bool(self.arrivals.follow_up)
        {
            self.write(player, Series::BackToBack, now, now);
        }
    }

    fn hang_up(&mut self, index: usize, error: &io::Error, now: Instant) {
        let connection = &mut self.gateways.connections[index];
        if error.kind() == io::ErrorKind::InvalidData {
            self.recorder.tally.note_wrong(format!("{}: {error}", connection.address));
        }
        let (requests, maybe_seen) = connection.close();
        self.gateways.mark_down(index, now);
        for request in requests {
            if maybe_seen {
                self.fail(request, Failure::Lost, now);
                continue;
            }
            if let Op::Player(player, _) = request.op {
                self.recorder.ledger.detach(player, request.first_sent);
            }
            self.resend(request, now);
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
