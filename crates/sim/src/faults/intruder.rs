//! A client that keeps none of the rules.
//!
//! It may harm its own sessions and its own keys. It must not stop a replica, leave anything stuck
//! in one, or touch a key that it does not declare: the honest clients' promises are checked as
//! always.

use bytes::Bytes;
use onetrip_commands::flush::Flush;
use onetrip_commands::{Command, Key, Moment};
use onetrip_protocol::codec;
use onetrip_protocol::ids::{ClientId, NodeId, Regions, RequestId, SessionId, ShardId};
use onetrip_protocol::message::{Class, Execute, Read, Request, ToReplica, ViewVersion};

use crate::coverage::Stat;
use crate::dice::Dice;
use crate::forger;
use crate::world::{EPOCH_MS, Host, Message, World};

/// Its answers go to a gateway that does not exist.
pub const CLIENT: ClientId = Host::MAX as ClientId - 1;
const MESSAGES_PER_ATTACK: usize = 24;

/// The last ones name an honest player's key, which the request will not declare.
const COMMANDS: &[&[&str]] = &[
    &["SET", "evil", "1", "PX", "50"],
    &["GET", "evil"],
    &["HSET", "{evil}h", "f", "v"],
    &["MSET", "evil", "1", "{evil}h", "2"],
    &["PEXPIREAT", "evil", "9223372036854775807"],
    &["DEL", "evil", "{evil}h"],
    &["EVAL", "return redis.call('INCR', KEYS[1])", "1", "evil"],
    &["EVAL", "return redis.call('DEL', '{p0}0')", "1", "evil"],
    &["APPEND", "{p0}0", "9999"],
    &["DEL", "{p0}0"],
];

pub fn attack(world: &mut World, dice: &mut Dice) {
    // With one shard, the simulator runs no lock resolver.
    if world.env.setup.shards > 1 {
        send_forged_steps(world, dice);
    }
    for number in 0..MESSAGES_PER_ATTACK as u64 {
        let shard = dice.below(world.env.setup.shards.into()) as ShardId;
        let message = message(dice);
        for node in 0..world.machines.len() as NodeId {
            // Now and then each replica is told something else.
            let message = if dice.chance(0.1) { self::message(dice) } else { message.clone() };
            let message = message.in_class(class_of(number));
            if dice.chance(0.8) {
                world.env.coverage.count(Stat::HostileMessages);
                world.env.send(
                    Host::of_client(CLIENT),
                    Host::Node(node),
                    Message::Request(shard, CLIENT, message),
                );
            }
        }
    }
}

/// Gives the witness on `odd` a deletion of `key`, and the others one of another key, under
/// an id that is replayed before any honest client's.
pub fn record_two_bodies(world: &mut World, key: &str, odd: NodeId) {
    let id = RequestId { session: SessionId { client: 0, born_ms: EPOCH_MS }, seq: 1 };
    for node in 0..world.machines.len() as NodeId {
        let words = ["DEL", if node == odd { key } else { "evil" }];
        let command = Command::parse(&words, Moment::default()).expect("it is well formed");
        let follows = Default::default();
        let request = Request { id, completed_below: 0, follows, region: 0, origin: None, command };
        let write = ToReplica::Write { request: request.encode(), record: true, execute: None };
        world.env.send(Host::of_client(0), Host::Node(node), Message::Request(0, 0, write));
    }
}

/// Sends what a node's door would let in of a [`forger`]'s commands, in a session that works.
fn send_forged_steps(world: &mut World, dice: &mut Dice) {
    let (now_us, shards) = (world.env.now_us, world.env.setup.shards);
    let now_ms = EPOCH_MS + now_us / 1000;
    let session = SessionId { client: CLIENT, born_ms: now_ms / 2000 * 2000 + 2 };
    let commands =
        Vec::from_iter((0..3).flat_map(|_| forger::commands(dice, CLIENT, now_ms, shards)));
    for (seq, (_, command)) in (100 * now_us + 1..).zip(commands) {
        let Some(key) = command.keys.first().filter(|_| command.screen().is_ok()) else { continue };
        let (shard, follows, view) = (key.shard(shards), Default::default(), Default::default());
        let message = if command.read_only && dice.chance(0.7) {
            let read = Read { session, ticket: seq, began_at: seq, follows, origin: None, command };
            ToReplica::Read { read, view }
        } else {
            let id = RequestId { session, seq };
            let request =
                Request { id, completed_below: 0, follows, region: 0, origin: None, command };
            let execute = dice.chance(0.9).then_some(Execute { view, witnesses: Regions::NONE });
            ToReplica::Write { request: request.encode(), record: dice.chance(0.7), execute }
        };
        for node in 0..world.machines.len() as NodeId {
            let message = Message::Request(shard, CLIENT, message.clone().in_class(class_of(seq)));
            world.env.send(Host::of_client(CLIENT), Host::Node(node), message);
        }
    }
}

/// Every third message claims to be a reader's, whatever is in it.
fn class_of(number: u64) -> Class {
    if number.is_multiple_of(3) { Class::Readers } else { Class::Plain }
}

fn message(dice: &mut Dice) -> ToReplica {
    let born_ms = dice.pick(&[EPOCH_MS, EPOCH_MS, EPOCH_MS + 1, 0, u64::MAX - 1, u64::MAX]);
    let session =
        SessionId { client: if dice.chance(0.97) { CLIENT } else { dice.bits() }, born_ms };
    let follows = (0..dice.pick(&[0, 0, 1, 3])).map(|_| number(dice)).collect();
    let view =
        ViewVersion { term: number(dice), index: Some(number(dice)).filter(|&index| index > 0) };
    match dice.below(10) {
        0 => ToReplica::Probe { ticket: number(dice) },
        1..=3 => {
            let read = Read {
                session,
                ticket: number(dice),
                began_at: number(dice),
                follows,
                origin: None,
                command: command(dice),
            };
            ToReplica::Read { read, view }
        }
        _ => {
            let any = number(dice);
            let request = Request {
                id: RequestId { session, seq: number(dice) },
                completed_below: dice.pick(&[0, 0, 1, any]),
                follows,
                region: dice.pick(&[0, 0, 1, 2, 4, 5, 7, 255]),
                origin: None,
                command: command(dice),
            };
            let execute = Execute { view, witnesses: Regions(dice.bits() as u8) };
            let request = maybe_mangle(codec::encode(&request), 0.1, dice);
            // Declaring an honest key is a way to write it, and no offence.
            let is_honest = |key: &Key| {
                key.user_name()
                    .is_some_and(|name| name.starts_with(b"{p") || name.starts_with(b"p"))
            };
            // Nor is a flush, which a node's transport takes only from other nodes.
            let is_flush = |command: &Command| {
                Flush::is_command(command) && command.keys.iter().any(Key::is_system)
            };
            if codec::decode::<Request>(&request).is_ok_and(|request| {
                request.command.keys.iter().any(is_honest) || is_flush(&request.command)
            }) {
                return ToReplica::AskView;
            }
            ToReplica::Write {
                request,
                record: dice.chance(0.8),
                execute: dice.chance(0.8).then_some(execute),
            }
        }
    }
}

fn number(dice: &mut Dice) -> u64 {
    let (small, any) = (dice.between(0..=40), dice.bits());
    dice.weighted(&[(small, 20), (any, 1), (u64::MAX, 1), (u64::MAX - 1, 1)])
}

fn command(dice: &mut Dice) -> Command {
    let moment = Moment { now_ms: dice.pick(&[EPOCH_MS, EPOCH_MS, 0, i64::MAX as u64]), seed: 0 };
    let mut command = match dice.below(12) {
        0 => Command::watch(b"evil", moment),
        1 => Command::store_script(b"return 1"),
        _ => Command::parse(dice.pick(COMMANDS), moment),
    }
    .expect("it starts out well formed");
    command.keys.retain(|key| key.tag() != b"p0");
    for _ in 0..dice.pick(&[0, 0, 1, 2]) {
        let length = dice.pick(&[0, 1, 2, 3, 8, 8, 300]);
        let bytes: Vec<u8> =
            (0..length).map(|_| dice.pick(&[0, 0, 1, 2, 3, 4, b'{', b'}', 0x10, 0xff])).collect();
        command.keys.push(codec::decode(&codec::encode(&bytes)).expect("any bytes pass for a key"));
    }
    if dice.chance(0.9) {
        command.keys.sort();
    }
    command.read_only ^= dice.chance(0.1);
    command.program = maybe_mangle(command.program, 0.3, dice);
    command
}

fn maybe_mangle(bytes: Bytes, chance: f64, dice: &mut Dice) -> Bytes {
    let mut bytes = bytes.to_vec();
    while !bytes.is_empty() && dice.chance(chance) {
        let (at, any, small) = (dice.below(bytes.len()), dice.bits() as u8, dice.below(16) as u8);
        match dice.below(4) {
            0 => bytes.truncate(at),
            1 => bytes.insert(at, any),
            2 => bytes[0] = small,
            _ => bytes[at] = dice.pick(&[any, small, 0xff]),
        }
    }
    bytes.into()
}
