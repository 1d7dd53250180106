//! Sends operations through the gateways, and keeps the [`History`] of their answers.

use onetrip_commands::{Command, Moment, Reply};
use onetrip_protocol::client::{Completion, Failure};

use crate::check::{Promise, Violation};
use crate::coverage::Stat;
use crate::dice::Dice;
use crate::history::{History, OpId, Outcome, Step, Watched};
use crate::redis::{self, Form};
use crate::world::World;

/// One connection to one gateway.
#[derive(Clone, Copy)]
pub struct Caller {
    pub gateway: usize,
    pub stream: u64,
}

pub struct Call {
    pub caller: Caller,
    /// Its place in the history. WATCH has none, since it neither reads nor changes a value.
    pub send: Option<usize>,
    /// The gateway's life when it was called.
    life: u32,
    is_answered: bool,
}

struct Manner {
    form: Form,
    /// It has a ONCE token.
    once: bool,
    first_sent_us: u64,
}

#[derive(Default)]
pub struct Recorder {
    pub history: History,
    /// By ticket.
    pub calls: Vec<Call>,
    /// By operation.
    manners: Vec<Manner>,
}

impl Recorder {
    pub fn add_operation(
        &mut self,
        steps: Vec<Step>,
        form: Form,
        once: bool,
        watched: Option<Watched>,
    ) -> OpId {
        self.manners.push(Manner { form, once, first_sent_us: u64::MAX });
        self.history.add_operation(steps, watched)
    }

    /// Returns its ticket.
    pub fn send(&mut self, world: &mut World, operation: OpId, caller: Caller) -> usize {
        let Manner { form, once, first_sent_us } = &mut self.manners[operation];
        *first_sent_us = world.env.now_us.min(*first_sent_us);
        let command =
            redis::command(&self.history, operation, form, *once, moment(world, caller, self.calls.len()));
        // A connection does not outlive its gateway.
        let life = u64::from(world.gateways[caller.gateway].life);
        let send =
            self.history.record_send(operation, life << 48 | (caller.gateway as u64) << 32 | caller.stream);
        let Caller { gateway, stream } = caller;
        world.env.coverage.add(Stat::Scripts, matches!(form, Form::Script { .. }).into());
        world.env.note(format_args!(
            "SEND c{gateway} stream={stream} {} {form:?} once={once}",
            self.history.describe(operation)
        ));
        self.submit(world, command, caller, Some(send))
    }

    pub fn watch(&mut self, world: &mut World, key: usize, caller: Caller) -> usize {
        let command =
            Command::watch(self.history.keys[key].name.as_bytes(), moment(world, caller, self.calls.len()));
        self.submit(world, command.expect("keys are short"), caller, None)
    }

    fn submit(&mut self, world: &mut World, command: Command, caller: Caller, send: Option<usize>) -> usize {
        self.calls.push(Call { caller, send, life: world.gateways[caller.gateway].life, is_answered: false });
        world.submit(caller.gateway, caller.stream, command, self.calls.len() - 1);
        self.calls.len() - 1
    }

    pub fn record(
        &mut self,
        world: &mut World,
        ticket: usize,
        result: &Result<Completion, Failure>,
    ) -> Result<(), Violation> {
        self.calls[ticket].is_answered = true;
        let Some(send) = self.calls[ticket].send else { return Ok(()) };
        let operation = self.history.sends[send].operation;
        let outcome = match result {
            Ok(completion) => {
                let reply = Reply::decode(&completion.reply);
                let seen = redis::read_reply(&self.history, operation, &self.manners[operation].form, &reply);
                let strange = || format!("{} was answered {reply:?}", self.history.describe(operation));
                Outcome::Done(seen.ok_or_else(|| Promise::Serializable.broken(strange()))?)
            }
            Err(Failure::TryAgain(_)) => Outcome::TryAgain,
            Err(Failure::Unknown(_)) => Outcome::Unknown,
        };
        let how = result.as_ref().map(|completion| completion.path);
        world.env.note(format_args!("ANSWER {} {outcome:?} {how:?}", self.history.describe(operation)));
        world.env.coverage.add(Stat::WatchesFailed, (outcome == Outcome::Done(Vec::new())).into());
        self.history.record_answer(send, outcome, world.clocks_since(self.manners[operation].first_sent_us));
        Ok(())
    }

    /// Whether the gateway that took the call is still the same process.
    pub fn is_connected(&self, world: &World, ticket: usize) -> bool {
        world.gateways[self.calls[ticket].caller.gateway].life == self.calls[ticket].life
    }

    /// Calls that a living gateway has yet to answer.
    pub fn unanswered(&self, world: &World) -> usize {
        let is_owed = |&ticket: &usize| !self.calls[ticket].is_answered && self.is_connected(world, ticket);
        (0..self.calls.len()).filter(is_owed).count()
    }
}

fn moment(world: &World, caller: Caller, ticket: usize) -> Moment {
    Moment { now_ms: world.gateway_clock_ms(caller.gateway), seed: Dice::new(ticket as u64).bits() }
}
