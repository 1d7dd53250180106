//! Sends operations through the gateways, and keeps the [`History`] of their answers.

mod functions;

use std::collections::BTreeMap;

use onetrip_commands::restore::{Gate, GateState};
use onetrip_commands::{Command, Key, Moment, Reply, log_end};
use onetrip_protocol::client::{Completion, Failure};
use onetrip_protocol::transaction::Link;

use crate::check::{Promise, Violation};
use crate::coverage::Stat;
use crate::dice::Dice;
use crate::history::{Action, History, KeyKind, KeySpec, OpId, Outcome, Step, Watched};
use crate::redis::{self, FLUSHED_SHARD, Form, Token};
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
    token: Option<Token>,
    /// The key of its token, if that is shared.
    shared_token: Option<Key>,
    first_sent_us: u64,
}

#[derive(Default)]
pub struct Recorder {
    pub history: History,
    /// By ticket.
    pub calls: Vec<Call>,
    /// By operation.
    manners: Vec<Manner>,
    /// The acknowledged operations that took a shared token.
    takers: Vec<OpId>,
    /// The changes of functions that have yet to switch, by the tickets that they wait for.
    changes: BTreeMap<usize, functions::Change>,
    /// How long the next sends ask for their own tokens to be kept, unless it is as the setup says.
    pub own_token_ms: Option<u64>,
}

impl Recorder {
    pub fn add_operation(
        &mut self,
        steps: Vec<Step>,
        form: Form,
        once: bool,
        watched: Option<Watched>,
    ) -> OpId {
        self.manners.push(Manner {
            form,
            token: once.then_some(Token::Own),
            shared_token: None,
            first_sent_us: u64::MAX,
        });
        self.history.add_operation(steps, watched)
    }

    /// Adds a flush of the [`FLUSHED_SHARD`]. It must be sent on a connection of its own, as a
    /// gateway does.
    pub fn add_flush(&mut self, shards: u16) -> OpId {
        let is_flushed =
            |key: &KeySpec| Key::user(key.name.as_bytes()).shard(shards) == FLUSHED_SHARD;
        let keys = self.history.keys.iter().enumerate().filter(|(_, key)| is_flushed(key));
        let keys = keys
            .inspect(|(_, key)| assert_eq!(key.kind, KeyKind::Lease, "{} is a ledger", key.name));
        let steps = keys.map(|(key, _)| Step { key, action: Action::Clear }).collect();
        self.add_operation(steps, Form::Flush { shards }, false, None)
    }

    /// The same for a flush of all shards by that gateway. No ledger may have been written.
    pub fn add_flush_of_all(&mut self, shards: u16, gateway: usize) -> OpId {
        let keys = &self.history.keys;
        let leases = (0..keys.len()).filter(|&key| keys[key].kind == KeyKind::Lease);
        let steps = leases.map(|key| Step { key, action: Action::Clear }).collect();
        self.add_operation(steps, Form::FlushOfAll { shards, sender: gateway as u64 }, false, None)
    }

    /// Gives an unsent operation the shared token. It must write its own number, so that no other
    /// is the same command.
    pub fn share_token(&mut self, operation: OpId) {
        self.manners[operation].token = Some(Token::Shared);
    }

    /// Returns its ticket.
    pub fn send(&mut self, world: &mut World, operation: OpId, caller: Caller) -> usize {
        self.send_linked(world, operation, caller, None)
    }

    /// The same for one that may be part of a chain. [`World::start_chains`] must follow its last.
    pub fn send_linked(
        &mut self,
        world: &mut World,
        operation: OpId,
        caller: Caller,
        link: Option<Link>,
    ) -> usize {
        let Manner { form, token, shared_token, first_sent_us } = &mut self.manners[operation];
        *first_sent_us = world.env.now_us.min(*first_sent_us);
        let command = redis::command(
            &self.history,
            operation,
            form,
            *token,
            self.own_token_ms.unwrap_or(world.env.setup.own_token_ms),
            moment(world, caller, self.calls.len()),
        );
        *shared_token = command.keys.last().filter(|_| *token == Some(Token::Shared)).cloned();
        // A connection does not outlive its gateway.
        let life = u64::from(world.gateways[caller.gateway].life);
        let stream = life << 48 | (caller.gateway as u64) << 32 | caller.stream;
        let timeout_us = world.gateways[caller.gateway].timeout_us;
        let deadline_us = world.env.setup.deadline_us(world.env.now_us, timeout_us);
        let send = self.history.record_send(operation, stream, world.env.now_us..=deadline_us);
        self.history.sends[send].link = link;
        let Caller { gateway, stream } = caller;
        world.env.coverage.add(Stat::Scripts, matches!(form, Form::Script { .. }).into());
        let is_flush = matches!(form, Form::Flush { .. } | Form::FlushOfAll { .. });
        world.env.coverage.add(Stat::Flushes, is_flush.into());
        world.env.note(format_args!(
            "SEND c{gateway} stream={stream} {} {form:?} token={token:?}",
            self.history.describe(operation)
        ));
        self.submit(world, command, caller, Some(send))
    }

    pub fn watch(&mut self, world: &mut World, key: usize, caller: Caller) -> usize {
        let command = Command::watch(
            self.history.keys[key].name.as_bytes(),
            moment(world, caller, self.calls.len()),
        );
        self.submit(world, command.expect("keys are short"), caller, None)
    }

    /// Changes shard 0's gate, as a restore does.
    pub fn change_gate(
        &mut self,
        world: &mut World,
        from: GateState,
        to: GateState,
        caller: Caller,
    ) {
        let command = Gate::new(0, world.map.shards()).change(from, to);
        self.submit(world, command, caller, None);
    }

    /// Asks where shard 0's log ends, as a node does for stale reads. Returns the ticket.
    pub fn ask_log_end(&mut self, world: &mut World, caller: Caller) -> usize {
        self.submit(world, log_end::command(0, world.map.shards()), caller, None)
    }

    /// Sends a command that is no part of the history, and gives its ticket.
    pub fn send_unrecorded(
        &mut self,
        world: &mut World,
        command: Command,
        caller: Caller,
    ) -> usize {
        self.submit(world, command, caller, None)
    }

    fn submit(
        &mut self,
        world: &mut World,
        command: Command,
        caller: Caller,
        send: Option<usize>,
    ) -> usize {
        self.calls.push(Call {
            caller,
            send,
            life: world.gateways[caller.gateway].life,
            is_answered: false,
        });
        let link = send.and_then(|send| self.history.sends[send].link);
        world.submit_linked(caller.gateway, (caller.stream, link), command, self.calls.len() - 1);
        self.calls.len() - 1
    }

    pub fn record(
        &mut self,
        world: &mut World,
        ticket: usize,
        result: &Result<Completion, Failure>,
    ) -> Result<(), Violation> {
        self.calls[ticket].is_answered = true;
        self.go_on_changing(world, ticket, result);
        let Some(send) = self.calls[ticket].send else { return Ok(()) };
        let operation = self.history.sends[send].operation;
        let outcome = match result {
            Ok(completion) if completion.reply == Gate::refusal() => Outcome::TryAgain,
            Ok(completion) if self.has_lost_switch(operation, completion) => Outcome::TryAgain,
            Ok(completion) if self.is_refused_by_token(operation, completion) => {
                world.env.coverage.count(Stat::TokensFoundInUse);
                Outcome::TryAgain
            }
            Ok(completion) => {
                self.check_token_life(world, operation)?;
                let reply = Reply::decode(&completion.reply);
                let seen = redis::read_reply(
                    &self.history,
                    operation,
                    &self.manners[operation].form,
                    &reply,
                );
                let strange =
                    || format!("{} was answered {reply:?}", self.history.describe(operation));
                Outcome::Done(seen.ok_or_else(|| Promise::Serializable.broken(strange()))?)
            }
            Err(Failure::TryAgain(_)) => Outcome::TryAgain,
            Err(Failure::Unknown(_)) => Outcome::Unknown,
        };
        let how = result.as_ref().map(|completion| completion.path);
        world
            .env
            .note(format_args!("ANSWER {} {outcome:?} {how:?}", self.history.describe(operation)));
        world.env.coverage.add(Stat::WatchesFailed, (outcome == Outcome::Done(Vec::new())).into());
        let clocks_ms = world.clocks_since(self.manners[operation].first_sent_us);
        self.history.record_answer(send, outcome, clocks_ms, world.clock_spread_ms());
        Ok(())
    }

    fn is_refused_by_token(&self, operation: OpId, completion: &Completion) -> bool {
        self.manners[operation].shared_token.is_some()
            && matches!(Reply::decode(&completion.reply),
                Reply::Error(text) if text.contains("different command"))
    }

    /// Two operations can have taken one token only if its life fits between them.
    fn check_token_life(&mut self, world: &mut World, operation: OpId) -> Result<(), Violation> {
        let Manner { shared_token: token @ Some(_), first_sent_us, .. } = &self.manners[operation]
        else {
            return Ok(());
        };
        // By the fastest monotonic clock.
        let life_us = redis::SHARED_TOKEN_TTL_MS * 1_000_000 / (1000 + world.env.setup.clock_drift);
        for &other in
            self.takers.iter().filter(|&&other| self.manners[other].shared_token == *token)
        {
            world.env.coverage.count(Stat::TokensUsedAgain);
            if world.env.now_us < self.manners[other].first_sent_us.min(*first_sent_us) + life_us {
                let [one, other] =
                    [operation, other].map(|operation| self.history.describe(operation));
                return Err(Promise::AtMostOnce
                    .broken(format!("{one} and {other} took one token within its life")));
            }
        }
        self.takers.push(operation);
        Ok(())
    }

    /// Whether the gateway that took the call is still the same process.
    pub fn is_connected(&self, world: &World, ticket: usize) -> bool {
        world.gateways[self.calls[ticket].caller.gateway].life == self.calls[ticket].life
    }

    /// Calls that a living gateway has yet to answer.
    pub fn unanswered(&self, world: &World) -> usize {
        let is_owed =
            |&ticket: &usize| !self.calls[ticket].is_answered && self.is_connected(world, ticket);
        (0..self.calls.len()).filter(is_owed).count()
    }
}

fn moment(world: &World, caller: Caller, ticket: usize) -> Moment {
    Moment { now_ms: world.gateway_clock_ms(caller.gateway), seed: Dice::new(ticket as u64).bits() }
}
