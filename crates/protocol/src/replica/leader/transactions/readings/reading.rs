//! One read of several shards: what it has seen in its present round, and what to ask next.

use std::collections::BTreeMap;

use onetrip_commands::transaction::{LastPeek, Seen, Step, Wanted, keys_to_peek};
use onetrip_commands::{Command, Key, limits};

use crate::codec;
use crate::ids::{Now, SessionId, ShardId};
use crate::message::{Class, Read};
use crate::replica::leader::parked::Work;
use crate::sabotage::{Break, broken};
use crate::settings::ReplicaSettings;
use crate::shard_message::{Serial, ShardBody};
use crate::version::Version;

/// After this many, the client is told to try again or to lock.
const MAX_ROUNDS: u32 = 8;
/// All the rounds among leaders in one region take less than this. One that begins later pins its
/// keys, since they are unlikely to stand still for as long as it lasts.
const PIN_AFTER_US: u64 = 125_000;
/// What a reading is charged beyond its bytes.
const OVERHEAD: usize = 1024;
/// Each shard's peek has a copy of what is wanted. If a round's copies would take more than this,
/// the client is told to lock.
const MAX_PEEKS_BYTES: usize = 1 << 20;
/// A batch that fails after seeing this much has probably failed for its size, since a shard whose
/// queue is full drops peeks.
const LARGE_BATCH_BYTES: usize = 1 << 20;

/// A client's read, and how far it has got.
pub struct Reading {
    read: Read,
    class: Class,
    requests: Vec<Command>,
    /// They are several, and their client can be told to send fewer.
    may_shorten: bool,
    wanted: Wanted,
    /// The size of `wanted` in a peek.
    wanted_bytes: usize,
    /// The shard that is peeked at last.
    busiest: ShardId,
    parts: BTreeMap<ShardId, Part>,
    rounds: u32,
    began_us: u64,
    /// The present round pins its keys.
    pins: bool,
    /// No round begins later.
    last_round_us: u64,
    /// When the present round is late. Each has the whole time, since among distant leaders one
    /// round takes most of it.
    until_us: u64,
}

/// One shard's share of the present round.
#[derive(Default)]
struct Part {
    /// In order.
    keys: Vec<Key>,
    seen: Option<(Serial, Seen)>,
    /// The peeks that the shard has confirmed. A repeated message makes several, and either may
    /// come first.
    confirmed: Vec<Serial>,
}

/// What a reading needs after a peek.
pub enum Next {
    /// The round goes on, with these messages to shards.
    Ask(Vec<(ShardId, ShardBody)>),
    NewRound,
    GiveUp,
}

impl Reading {
    /// A reading that has yet to begin its first round. `None` unless `step` is a well-formed
    /// [`Step::Read`].
    pub fn new(
        settings: &ReplicaSettings,
        now: Now,
        shards: u16,
        read: &Read,
        class: Class,
        step: Step,
    ) -> Option<Reading> {
        let Step::Read { requests, wanted, busiest } = step else { return None };
        let mut keys = keys_to_peek(&requests, shards)?;
        let has_chains = settings.version.has(Version::V0_7);
        // A chain's batches all go by one shard's instants, though some have no key there.
        if has_chains && busiest < shards {
            keys.entry(busiest).or_default();
        }
        keys.get(&busiest)?;
        let wanted_bytes = codec::encode(&wanted).len();
        let parts = keys.into_iter().map(|(shard, keys)| (shard, Part { keys, ..Part::default() }));
        let until_us = round_deadline_us(settings, now);
        // That leaves time for a round that is spoiled by the lapse of its pins, and for the next.
        let last_round_us = now.mono_us + 3 * settings.election_timeout_us;
        let (read, parts) = (read.clone(), parts.collect());
        Some(Reading {
            read,
            class,
            may_shorten: has_chains && requests.len() > 1,
            requests,
            wanted,
            wanted_bytes,
            busiest,
            parts,
            rounds: 0,
            began_us: now.mono_us,
            pins: false,
            last_round_us,
            until_us,
        })
    }

    /// The session and the ticket of the client's read.
    pub fn id(&self) -> (SessionId, u64) {
        (self.read.session, self.read.ticket)
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        OVERHEAD + 3 * self.read.command.program.len() + self.peeks_bytes() + self.seen_bytes()
    }

    /// The same if it is for a user who may not write, and otherwise none.
    pub fn readers_bytes(&self) -> usize {
        if self.class == Class::Readers { self.bytes() } else { 0 }
    }

    /// Whether its time is up.
    pub fn is_late(&self, now: Now) -> bool {
        now.mono_us >= self.until_us
    }

    /// Whether another round is worth trying.
    pub fn may_begin_round(&self, now: Now) -> bool {
        self.rounds < MAX_ROUNDS
            && now.mono_us <= self.last_round_us
            && self.peeks_bytes() <= MAX_PEEKS_BYTES
    }

    /// Forgets what was seen, and returns the new round's first peeks.
    pub fn begin_round(
        &mut self,
        settings: &ReplicaSettings,
        now: Now,
        round: Serial,
        shards: u16,
    ) -> Vec<(ShardId, ShardBody)> {
        self.rounds += 1;
        self.pins = now.mono_us >= self.began_us + PIN_AFTER_US;
        self.until_us = round_deadline_us(settings, now);
        // Records of earlier rounds stay, since their keys may not have been seen in the last one.
        for record in self.records().cloned().collect::<Vec<_>>() {
            let keys = &mut self.parts.entry(record.shard(shards)).or_default().keys;
            if let Err(at) = keys.binary_search(&record) {
                keys.insert(at, record);
            }
        }
        self.parts.values_mut().for_each(|part| (part.seen, part.confirmed) = (None, Vec::new()));
        let first =
            self.parts.keys().filter(|&&shard| shard != self.busiest || self.parts.len() == 1);
        first.map(|&shard| self.peek(round, shard)).collect()
    }

    /// Whether `shard` is part of this round, and has yet to be seen.
    pub fn awaits_peek_at(&self, shard: ShardId) -> bool {
        self.parts.get(&shard).is_some_and(|part| part.seen.is_none())
    }

    /// Notes what a shard that it was waiting for has shown.
    pub fn note_seen(
        &mut self,
        round: Serial,
        shards: u16,
        from: ShardId,
        peek: Serial,
        seen: Seen,
    ) -> Next {
        self.parts.get_mut(&from).expect("it was asked").seen = Some((peek, seen));
        let covers = |key: &Key| {
            self.parts
                .get(&key.shard(shards))
                .is_some_and(|part| part.keys.binary_search(key).is_ok())
        };
        match self.parts.len() - self.seen().count() {
            _ if self.seen_bytes() > limits::TRANSACTION_BYTES => Next::GiveUp,
            2.. => Next::Ask(Vec::new()),
            _ if !self.records().all(covers) => Next::NewRound,
            1 => Next::Ask(vec![self.peek(round, self.busiest)]),
            0 if Seen::is_in_doubt(self.seen()) && !broken(Break::SnapshotTrustsStaged) => {
                Next::NewRound
            }
            0 => {
                let others = self.parts.iter().filter(|&(&shard, _)| shard != self.busiest);
                let check = |(&shard, part): (_, &Part)| {
                    let peek = part.seen.as_ref().expect("all are seen").0;
                    (shard, ShardBody::Check { round, keys: part.keys.clone(), peek })
                };
                Next::Ask(others.map(check).collect())
            }
        }
    }

    /// Notes that a shard's keys changed during the round. That shows it to be the busier, unless
    /// only a transaction's record is there.
    pub fn note_changed(&mut self, from: ShardId) {
        if self.parts[&from].keys.iter().any(|key| key.user_name().is_some()) {
            self.busiest = from;
        }
    }

    /// Notes that what a shard showed at that peek was unchanged, and is committed.
    pub fn note_confirmed(&mut self, from: ShardId, peek: Serial) {
        self.parts.get_mut(&from).expect("it was asked").confirmed.push(peek);
    }

    /// Whether every shard has confirmed the very peek whose values we have.
    pub fn is_confirmed(&self) -> bool {
        let is_confirmed =
            |part: &Part| part.seen.as_ref().is_some_and(|seen| part.confirmed.contains(&seen.0));
        self.parts.values().all(is_confirmed)
    }

    /// The work that runs the client's requests on what was seen.
    pub fn evaluate(self) -> Work {
        assert!(self.is_confirmed(), "a peek proves nothing until it is confirmed");
        let peek = self.parts[&self.busiest].seen.as_ref().expect("all are seen").0;
        let leader = (peek.epoch.term, peek.epoch.first_index);
        let at = LastPeek { shard: self.busiest, leader, number: peek.number };
        let seen = self.parts.into_values().filter_map(|part| Some(part.seen?.1)).collect();
        answer(self.read, self.class, Step::Evaluate { requests: self.requests, seen, at })
    }

    /// The work that tells the client to manage without us.
    pub fn give_up(self) -> Work {
        if self.seen_bytes() > LARGE_BATCH_BYTES {
            return self.give_up_as_too_large();
        }
        answer(self.read, self.class, Step::Unassisted)
    }

    /// The same if it is for the size of the values.
    pub fn give_up_as_too_large(self) -> Work {
        let step = if self.may_shorten { Step::TooLarge } else { Step::Unassisted };
        answer(self.read, self.class, step)
    }

    /// The work that tells the client to take locks at once.
    pub fn give_way(self) -> Work {
        answer(self.read, self.class, Step::GiveWay)
    }

    /// The read as its client sent it.
    pub fn into_read(self) -> Work {
        Work::read(self.read, self.class)
    }

    fn seen(&self) -> impl Iterator<Item = &Seen> + Clone {
        self.parts.values().filter_map(|part| Some(&part.seen.as_ref()?.1))
    }

    /// The copies of what is wanted that one round sends.
    fn peeks_bytes(&self) -> usize {
        self.wanted_bytes * self.parts.len()
    }

    fn seen_bytes(&self) -> usize {
        self.seen().map(Seen::size).sum()
    }

    /// The records of the transactions that hold the keys seen so far.
    fn records(&self) -> impl Iterator<Item = &Key> {
        self.seen().flat_map(Seen::records_needed).filter(|_| !broken(Break::SnapshotIgnoresLocks))
    }

    fn peek(&self, round: Serial, shard: ShardId) -> (ShardId, ShardBody) {
        let step = Step::Peek { wanted: self.wanted.clone() };
        let command = step.on(self.parts[&shard].keys.clone(), self.read.command.clock_ms());
        (
            shard,
            ShardBody::Peek {
                round,
                command,
                is_last: shard == self.busiest,
                pins: self.pins,
                class: self.class,
            },
        )
    }
}

fn round_deadline_us(settings: &ReplicaSettings, now: Now) -> u64 {
    now.mono_us + 2 * settings.election_timeout_us
}

fn answer(mut read: Read, class: Class, step: Step) -> Work {
    read.command = step.on(read.command.keys.clone(), read.command.clock_ms());
    Work::read(read, class)
}
