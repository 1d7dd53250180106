//! Players' requests, in bursts, and the record of how they were answered.

mod players;
mod redis;

use bytes::Bytes;
use onetrip_commands::{Command, Moment, Reply};
use onetrip_protocol::client::{Completion, Failure};
use onetrip_protocol::ids::ShardId;

use self::players::Players;
use self::redis::Form;
use crate::check::{Promise, Violation};
use crate::coverage::Stat;
use crate::dice::Dice;
use crate::history::{self, Action, History, KeyKind, OpId, Outcome, Seen, Step, Watched};
use crate::setup::Setup;
use crate::world::{Agenda, World};

/// Keeps a schedule short, however the dice fall.
const MAX_OPERATIONS: usize = 300;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Turn {
    Single,
    Pipeline,
    /// An operation that is sent several times, through any gateways, under one token.
    Once,
    Watch,
    Roam,
}

enum Plan {
    /// Also plans the next one.
    RegularTurn,
    ExtraTurn,
    Operation {
        player: usize,
        caller: Caller,
    },
    Repeat(OpId),
}

/// One connection to one gateway.
#[derive(Clone, Copy)]
struct Caller {
    gateway: usize,
    stream: u64,
}

struct Call {
    caller: Caller,
    player: usize,
    /// The gateway's life when it was called.
    life: u32,
    purpose: Purpose,
    is_answered: bool,
}

enum Purpose {
    Operation {
        send: usize,
    },
    Watch {
        since: history::Moment,
    },
    /// The read between WATCH and EXEC.
    Look {
        send: usize,
        since: history::Moment,
        mark: Bytes,
    },
}

pub struct Workload {
    pub history: History,
    agenda: Agenda<Plan>,
    dice: Dice,
    players: Players,
    turns: Vec<(Turn, u64)>,
    longest_gap_us: u64,
    streams_per_gateway: u64,
    /// That an acknowledged write is at once looked for from elsewhere, or followed by another.
    echo_chance: f64,
    /// By operation, with whether it has a token.
    forms: Vec<(Form, bool)>,
    calls: Vec<Call>,
    is_stopped: bool,
}

impl Workload {
    pub fn new(setup: &Setup, mut dice: Dice, start_us: u64) -> Workload {
        let mut history = History::default();
        let mut turns =
            dice.swarm(&[(Turn::Pipeline, 3), (Turn::Once, 2), (Turn::Watch, 1), (Turn::Roam, 1)]);
        turns.push((Turn::Single, 10));
        let mut agenda = Agenda::default();
        agenda.plan(start_us, Plan::RegularTurn);
        Workload {
            players: Players::new(setup, &mut history, &mut dice),
            history,
            agenda,
            turns,
            longest_gap_us: dice.pick(&[300_000, 600_000, 1_500_000]),
            streams_per_gateway: dice.pick(&[1, 3, 1_000]),
            echo_chance: dice.pick(&[0.0, 0.2, 0.5]),
            forms: Vec::new(),
            calls: Vec::new(),
            is_stopped: false,
            dice,
        }
    }

    /// Adds some turns soon, so that a fault has something to hit.
    pub fn stir(&mut self, now_us: u64) {
        for _ in 0..self.dice.below(8) {
            self.agenda.plan(now_us + self.dice.spread(1_000..=400_000), Plan::ExtraTurn);
        }
    }

    pub fn next_us(&self) -> Option<u64> {
        self.agenda.next_us()
    }

    pub fn stop(&mut self) {
        self.is_stopped = true;
    }

    /// Calls that a living gateway has yet to answer.
    pub fn unanswered(&self, world: &World) -> usize {
        let is_owed =
            |call: &&Call| !call.is_answered && world.gateways[call.caller.gateway].life == call.life;
        self.calls.iter().filter(is_owed).count()
    }

    pub fn act(&mut self, world: &mut World) {
        while let Some((now_us, plan)) = self.agenda.take_due(world.env.now_us) {
            match plan {
                _ if self.is_stopped || self.forms.len() >= MAX_OPERATIONS => {}
                Plan::RegularTurn => {
                    let next_us = now_us + self.dice.spread(500..=self.longest_gap_us);
                    self.agenda.plan(next_us, Plan::RegularTurn);
                    self.take_turn(world);
                }
                Plan::ExtraTurn => self.take_turn(world),
                Plan::Operation { player, caller } => _ = self.begin(world, player, caller, false),
                Plan::Repeat(operation) => {
                    world.env.coverage.count(Stat::OnceRepeats);
                    let caller = self.draw_caller(world, None);
                    self.send(world, operation, 0, caller, |send| Purpose::Operation { send });
                }
            }
        }
    }

    /// One write through that gateway, to show that the shard takes writes. None if it has no keys.
    pub fn write_to(&mut self, world: &mut World, shard: ShardId, gateway: usize) -> Option<OpId> {
        let player = self.players.all.iter().position(|player| player.shard == shard)?;
        let step = Step { key: self.players.all[player].keys[0], action: Action::Append };
        let caller = self.draw_caller(world, Some(gateway));
        Some(self.call(world, vec![step], Form::Plain, player, caller))
    }

    pub fn read_all(&mut self, world: &mut World, shard: ShardId) -> Option<OpId> {
        let keys =
            self.players.all.iter().filter(|player| player.shard == shard).flat_map(|player| &player.keys);
        let steps: Vec<_> = keys.map(|&key| Step { key, action: Action::Read }).collect();
        let caller = self.draw_caller(world, None);
        (!steps.is_empty()).then(|| self.call(world, steps, Form::Block, 0, caller))
    }

    pub fn handle_answer(
        &mut self,
        world: &mut World,
        ticket: usize,
        result: Result<Completion, Failure>,
    ) -> Result<(), Violation> {
        self.calls[ticket].is_answered = true;
        let Call { caller, player, life, .. } = self.calls[ticket];
        let goes_on = !self.is_stopped && world.gateways[caller.gateway].life == life;
        match (&self.calls[ticket].purpose, result) {
            (&Purpose::Watch { since }, Ok(completion)) if goes_on => {
                let Reply::Bulk(mark) = Reply::decode(&completion.reply) else {
                    return Err(Promise::Serializable.broken("WATCH was answered with no mark"));
                };
                let step = Step { key: self.players.all[player].keys[0], action: Action::Length };
                let look = self.add_operation(vec![step], Form::Plain, false, None);
                self.send(world, look, player, caller, |send| Purpose::Look { send, since, mark });
            }
            (Purpose::Watch { .. }, _) => {}
            (&Purpose::Look { send, since, ref mark }, result) => {
                let form = Form::Watched { mark: mark.clone() };
                if let (Some(&[Seen::Length(length)]), true) = (self.record(world, send, result)?, goes_on) {
                    self.exec(world, player, caller, form, Watched { since, length });
                }
            }
            (&Purpose::Operation { send }, result) => {
                if self.record(world, send, result)?.is_some()
                    && goes_on
                    && self.dice.chance(self.echo_chance)
                {
                    self.echo(world, self.history.sends[send].operation, player, caller);
                }
            }
        }
        Ok(())
    }

    fn record(
        &mut self,
        world: &mut World,
        send: usize,
        result: Result<Completion, Failure>,
    ) -> Result<Option<&[Seen]>, Violation> {
        let operation = self.history.sends[send].operation;
        let outcome = match &result {
            Ok(completion) => {
                let reply = Reply::decode(&completion.reply);
                let seen = redis::read_reply(&self.history, operation, &self.forms[operation].0, &reply);
                let strange = || format!("{} was answered {reply:?}", self.history.describe(operation));
                Outcome::Done(seen.ok_or_else(|| Promise::Serializable.broken(strange()))?)
            }
            Err(Failure::TryAgain(_)) => Outcome::TryAgain,
            Err(Failure::Unknown(_)) => Outcome::Unknown,
        };
        let how = result.map(|completion| completion.path);
        world.env.note(format_args!("ANSWER {} {outcome:?} {how:?}", self.history.describe(operation)));
        world.env.coverage.add(Stat::WatchesFailed, (outcome == Outcome::Done(Vec::new())).into());
        self.history.record_answer(send, outcome, world.latest_clock_ms());
        Ok(self.history.sends[send].acknowledgement().map(|(_, seen)| seen))
    }

    fn take_turn(&mut self, world: &mut World) {
        let now_us = world.env.now_us;
        let player = self.dice.below(self.players.all.len());
        let home = self.players.all[player].home.filter(|_| !self.dice.chance(0.05));
        let caller = self.draw_caller(world, home);
        match self.dice.weighted(&self.turns) {
            Turn::Single => _ = self.begin(world, player, caller, false),
            Turn::Pipeline => {
                let gap_us = self.dice.pick(&[0, 0, 2_000, 60_000]);
                for position in 0..self.dice.between(2..=6) {
                    self.agenda.plan(now_us + position * gap_us, Plan::Operation { player, caller });
                }
            }
            Turn::Once => {
                let operation = self.begin(world, player, caller, true);
                for _ in 0..self.dice.between(1..=2) {
                    self.agenda.plan(now_us + self.dice.spread(1_000..=3_000_000), Plan::Repeat(operation));
                }
            }
            Turn::Watch => {
                let key = self.history.keys[self.players.all[player].keys[0]].name.as_bytes();
                let command =
                    Command::watch(key, moment(world, caller, &mut self.dice)).expect("keys are short");
                let since = self.history.next_moment();
                self.submit(world, command, player, caller, Purpose::Watch { since });
            }
            Turn::Roam => {
                let gateway = self.dice.below(world.gateways.len());
                self.players.all[player].home.iter_mut().for_each(|home| *home = gateway);
            }
        }
    }

    /// What a stale read or a lost write would show at once.
    fn echo(&mut self, world: &mut World, operation: OpId, player: usize, caller: Caller) {
        let Step { key, action } = self.dice.pick(&self.history.operations[operation].steps);
        let elsewhere = self.draw_caller(world, None);
        if action.writes() && self.dice.chance(0.5) && self.forms.len() < MAX_OPERATIONS {
            if self.history.keys[key].kind != KeyKind::Lease || self.players.may_use(key) {
                self.call(world, vec![Step { key, action: Action::Read }], Form::Plain, player, elsewhere);
            }
        } else {
            let caller = self.dice.pick(&[caller, caller, elsewhere]);
            self.agenda.plan(world.env.now_us, Plan::Operation { player, caller });
        }
    }

    fn exec(&mut self, world: &mut World, player: usize, caller: Caller, form: Form, watched: Watched) {
        let partner = self.players.draw_partner(player, &mut self.dice);
        let (key, other) = (self.players.all[player].keys[0], self.players.all[partner].keys[0]);
        let mut steps = vec![Step { key, action: self.dice.pick(&[Action::Append, Action::Length]) }];
        steps.extend((other != key).then_some(Step { key: other, action: Action::Append }));
        let operation = self.add_operation(steps, form, false, Some(watched));
        self.send(world, operation, player, caller, |send| Purpose::Operation { send });
    }

    fn begin(&mut self, world: &mut World, player: usize, caller: Caller, once: bool) -> OpId {
        let now_ms = moment(world, caller, &mut self.dice).now_ms;
        let (steps, form) = self.players.draw(player, &self.history, now_ms, &mut self.dice);
        world.env.coverage.add(Stat::Scripts, (form == Form::Script).into());
        let operation = self.add_operation(steps, form, once, None);
        self.send(world, operation, player, caller, |send| Purpose::Operation { send });
        operation
    }

    fn call(
        &mut self,
        world: &mut World,
        steps: Vec<Step>,
        form: Form,
        player: usize,
        caller: Caller,
    ) -> OpId {
        let operation = self.add_operation(steps, form, false, None);
        self.send(world, operation, player, caller, |send| Purpose::Operation { send });
        operation
    }

    fn add_operation(&mut self, steps: Vec<Step>, form: Form, once: bool, watched: Option<Watched>) -> OpId {
        self.forms.push((form, once));
        self.history.add_operation(steps, watched)
    }

    fn send(
        &mut self,
        world: &mut World,
        operation: OpId,
        player: usize,
        caller: Caller,
        purpose: impl FnOnce(usize) -> Purpose,
    ) {
        let (form, once) = &self.forms[operation];
        let command =
            redis::command(&self.history, operation, form, *once, moment(world, caller, &mut self.dice));
        // A connection does not outlive its gateway.
        let life = u64::from(world.gateways[caller.gateway].life);
        let send = self.history.record_send(operation, life << 32 | caller.stream);
        let (gateway, stream, what) = (caller.gateway, caller.stream, self.history.describe(operation));
        world.env.note(format_args!("SEND c{gateway} stream={stream} {what} {form:?} once={once}"));
        drop(what);
        self.submit(world, command, player, caller, purpose(send));
    }

    fn submit(
        &mut self,
        world: &mut World,
        command: Command,
        player: usize,
        caller: Caller,
        purpose: Purpose,
    ) {
        let life = world.gateways[caller.gateway].life;
        self.calls.push(Call { caller, player, life, purpose, is_answered: false });
        world.submit(caller.gateway, caller.stream, command, self.calls.len() - 1);
    }

    fn draw_caller(&mut self, world: &World, gateway: Option<usize>) -> Caller {
        let gateway = gateway.unwrap_or_else(|| self.dice.below(world.gateways.len()));
        Caller { gateway, stream: gateway as u64 * 10_000 + self.dice.between(1..=self.streams_per_gateway) }
    }
}

fn moment(world: &World, caller: Caller, dice: &mut Dice) -> Moment {
    Moment { now_ms: world.gateways[caller.gateway].clock.read(world.env.now_us).wall_ms, seed: dice.bits() }
}
