//! Coordinators and real shard logic, on a network where every step takes exactly one round.
//! Replication and its faults are the simulator's business.

mod refusals;
mod room;
mod stories;
mod timeouts;

use std::collections::BTreeMap;

use bytes::Bytes;
use onetrip_commands::{
    Cell, Command, Deadlines, Effects, Executor, Moment, Outcome, Placement, Reply, Version,
};

use super::{Coordinator, Host, LineCheck, Purpose, Ticket, Token};
use crate::client::{Completion, Failure, Path};
use crate::deadline::NEVER_US;
use crate::ids::{Now, ShardId};
use crate::line::Line;
use crate::settings::ClientSettings;

const SHARDS: u16 = 64;
const ROUND_MS: u64 = 100;

#[derive(Default)]
struct Wire {
    /// With the stream.
    sent: Vec<(u64, Command, Token<usize>)>,
    checks: Vec<(ShardId, LineCheck)>,
    finished: Vec<(usize, Result<Completion, Failure>)>,
    /// The shard to which a command without keys should go, if the test sends one.
    takes_keyless_for: Option<ShardId>,
}

fn is_plain(token: &Token<usize>) -> bool {
    matches!(token, Token::Caller(_) | Token::Step(Ticket { purpose: Purpose::Plain(_), .. }))
}

impl Wire {
    fn is_busy(&self, line: Line) -> bool {
        let mut plain = self.sent.iter().filter(|(_, _, token)| is_plain(token));
        plain.any(|(stream, command, _)| Line::all(*stream, &command.keys).any(|it| it == line))
    }

    fn answer_checks(&mut self, now: Now, coordinator: &mut Coordinator<usize>) {
        while let Some(place) =
            self.checks.iter().position(|(_, it)| !it.waits() || !self.is_busy(it.line))
        {
            let (shard, check) = self.checks.remove(place);
            coordinator.handle_check(now, shard, check, self.is_busy(check.line), self);
        }
    }
}

impl Host<usize> for Wire {
    fn check(&mut self, shard: ShardId, check: LineCheck) {
        self.checks.push((shard, check));
    }

    fn stamp_ms(&mut self, _: ShardId, _: i64, grace_ms: u64) -> Option<u64> {
        Some(grace_ms)
    }

    fn submit(
        &mut self,
        shard: ShardId,
        stream: u64,
        (command, _): (Command, u64),
        token: Token<usize>,
    ) {
        match self.takes_keyless_for.filter(|_| command.keys.is_empty()) {
            Some(expected) => assert_eq!(shard, expected),
            None => assert_eq!(command.placement(SHARDS), Placement::Shard(shard)),
        }
        self.sent.push((stream, command, token));
    }

    fn finish(&mut self, call: usize, result: Result<Completion, Failure>) {
        self.finished.push((call, result));
    }
}

#[derive(Default)]
struct World {
    /// The keys of all shards can share one map.
    cells: BTreeMap<Cell, Bytes>,
    executor: Executor,
    gateways: BTreeMap<u64, (Coordinator<usize>, Wire)>,
    round: u64,
    /// The gateway that resolves abandoned locks.
    resolving_gateway: u64,
    /// For each call: the round in which it was made, then its reply and how many rounds that took.
    calls: Vec<(u64, Option<(Reply, u64)>)>,
}

fn apply(cells: &mut BTreeMap<Cell, Bytes>, effects: Effects) {
    for (cell, value) in effects {
        cells.remove(&cell);
        cells.extend(value.map(|value| (cell, value)));
    }
}

impl World {
    fn now(&self) -> Now {
        Now { mono_us: self.round * ROUND_MS * 1000, wall_ms: self.round * ROUND_MS, slept_us: 0 }
    }

    fn moment(&self) -> Moment {
        Moment { now_ms: self.now().wall_ms, seed: 0 }
    }

    fn send(&mut self, gateway: u64, stream: u64, words: &[&str]) -> usize {
        self.submit(gateway, stream, Command::parse(words, self.moment()).unwrap())
    }

    fn submit(&mut self, gateway: u64, stream: u64, command: Command) -> usize {
        let (now, call) = (self.now(), self.calls.len());
        self.calls.push((self.round, None));
        // There are no leaders here. What they do among themselves is the simulator's business too.
        let settings = ClientSettings { leaders_assist: false, ..ClientSettings::default() };
        let start = || (Coordinator::new(gateway, SHARDS, settings), Wire::default());
        let (coordinator, wire) = self.gateways.entry(gateway).or_insert_with(start);
        match command.placement(SHARDS) {
            Placement::Shard(shard) if !coordinator.is_ahead_of(stream, &command) => {
                wire.submit(shard, stream, (command, NEVER_US), Token::Caller(call));
            }
            _ => coordinator.submit(now, stream, command, call, wire),
        }
        wire.answer_checks(now, coordinator);
        call
    }

    /// Runs all that has been sent, and then delivers the answers.
    fn step(&mut self) {
        self.round += 1;
        let (now, mut answers) = (self.now(), Vec::new());
        for (&gateway, (_, wire)) in &mut self.gateways {
            for (stream, command, token) in std::mem::take(&mut wire.sent) {
                let is_held = is_plain(&token)
                    && wire
                        .sent
                        .iter()
                        .any(|held| held.1.keys.iter().any(|key| command.keys.contains(key)));
                let reply = loop {
                    let (reply, effects) = match self.executor.execute(
                        &command,
                        Version::default(),
                        now.wall_ms,
                        &self.cells,
                    ) {
                        _ if is_held => break None,
                        Outcome::Locked(_) => break None,
                        Outcome::Unnamed(key) => panic!("a script has built {key:?}"),
                        Outcome::Overdue(key) => {
                            (None, self.executor.expire(&key, &self.cells).unwrap())
                        }
                        Outcome::Lapsed => (
                            Some(onetrip_commands::transaction::StepReply::GaveWay.encode()),
                            Vec::new(),
                        ),
                        Outcome::Done { reply, effects } => (Some(reply), effects),
                    };
                    apply(&mut self.cells, effects);
                    if reply.is_some() {
                        break reply;
                    }
                };
                match reply {
                    Some(reply) => {
                        answers.push((gateway, token, Ok(Completion { reply, path: Path::Fast })))
                    }
                    None => wire.sent.push((stream, command, token)),
                }
            }
        }
        for (coordinator, wire) in self.gateways.values_mut() {
            wire.answer_checks(now, coordinator);
        }
        for (gateway, token, result) in answers {
            let (coordinator, wire) = self.gateways.get_mut(&gateway).unwrap();
            match token {
                Token::Step(ticket) => coordinator.handle(now, ticket, result, wire),
                Token::Caller(call) => wire.finish(call, result),
                Token::Joined(_) => unreachable!("only a worker joins reads"),
            }
        }
        for (&gateway, (coordinator, wire)) in &mut self.gateways {
            // With one map for all shards, one lock resolver sees every ledger.
            coordinator.tick(now, &|shard| (gateway, shard) == (self.resolving_gateway, 0), wire);
            for (call, result) in wire.finished.drain(..) {
                let reply = result.map_or_else(
                    |failure| Reply::error(format!("{failure:?}")),
                    |done| Reply::decode(&done.reply),
                );
                self.calls[call].1 = Some((reply, self.round - self.calls[call].0));
            }
        }
    }

    /// The reply, and how many rounds it took.
    fn wait(&mut self, call: usize) -> (Reply, u64) {
        while self.calls[call].1.is_none() {
            assert!(self.round < self.calls[call].0 + 200, "call {call} hangs");
            self.step();
        }
        self.calls[call].1.clone().unwrap()
    }

    fn call(&mut self, words: &[&str]) -> (Reply, u64) {
        let call = self.send(0, 0, words);
        self.wait(call)
    }

    fn run(&mut self, line: &str) -> Reply {
        self.call(&line.split(' ').collect::<Vec<_>>()).0
    }

    /// Once all is quiet, nothing may be left of any transaction.
    fn assert_tidy(&mut self) {
        (0..50).for_each(|_| self.step());
        // Deleted hashes are left to the leader's sweep.
        while let sweep =
            self.executor.sweep(Deadlines::Expiries, self.now().wall_ms, &[], 1, &self.cells)
            && sweep.more
        {
            apply(&mut self.cells, sweep.effects);
        }
        assert!(self.gateways.values().all(|(coordinator, _)| coordinator.pending() == 0));
        assert!(!self.cells.keys().any(|cell| onetrip_commands::transaction::is_ledger(cell)));
    }
}
