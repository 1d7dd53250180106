//! Random requests: commands, scripts, MULTI blocks and repeats of tokens, from tiny to near the
//! limits.

use bytes::Bytes;
use onetrip_commands::{
    COMMANDS, Command, Key, Moment, Once, Op, Reply, Scan, limits, transaction,
};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::collections;
use crate::scripts::{pick, script};
use crate::steps::Coordinator;

const KEYS: &str = "a b h {a}x";
const WORDS: &str =
    "0 1 -1 5 1000 9223372036854775807 -9223372036854775808 1e3 field other NX XX GT LT GET EX
    PX EXAT PXAT KEEPTTL PERSIST";

/// Calls that random words would seldom get right. K is a key, N a size, X a float and W any word.
const TEMPLATES: &str = "SETRANGE K N W|GETRANGE K N N|SETBIT K N 1|BITCOUNT K N N BIT|
    BITPOS K 1 N|BITOP XOR K K K K|BITOP NOT K K|
    BITFIELD K OVERFLOW SAT INCRBY i64 N N SET u63 N N|LCS K K IDX|LCS K K|RENAME K K|
    COPY K K REPLACE|INCRBYFLOAT K X|SET K X|HINCRBYFLOAT h W X|HSCAN h N MATCH W COUNT N|
    HSCAN h 0|HRANDFIELD h N WITHVALUES";
const SIZES: &str = "0 1 -1 63 1000 -1000 8000 -60000 1048575 8388607 8388608 4503599627370496 \
    -9223372036854775807";
const FLOATS: &str =
    "0.1 -3 1e4932 -1.1e4932 1e-4940 1e10000 0x1p16383 0x.1p-16400 inf 1e-99999999999999999999";

/// What one seed's clients remember.
#[derive(Default)]
pub struct Clients {
    pub coordinator: Coordinator,
    last_with_token: Option<Command>,
}

impl Clients {
    /// `None` if a gateway would have refused it.
    pub fn next(&mut self, random: &mut StdRng, now_ms: u64) -> Option<Command> {
        let mut command = match &self.last_with_token {
            Some(repeat) if random.random_ratio(1, 8) => repeat.clone(),
            Some(first) if random.random_ratio(1, 16) => {
                first.refused_with(&Reply::error("ERR refused"))?
            }
            _ => request(random, now_ms)?,
        };
        if command.keys.last().is_some_and(Key::is_token) && transaction::can_run(&command) {
            self.last_with_token = Some(command.clone());
        }
        if random.random_ratio(if self.coordinator.is_under_way() { 7 } else { 1 }, 10) {
            command = self.coordinator.step(random, command, now_ms);
        }
        if random.random_ratio(1, 20) {
            let mut program = command.program.to_vec();
            let at = random.random_range(0..program.len().min(64));
            program[at] = random.random();
            command.program = program.into();
        }
        Some(command)
    }
}

fn request(random: &mut StdRng, now_ms: u64) -> Option<Command> {
    let moment = Moment { now_ms, seed: random.random() };
    let once =
        random.random_ratio(1, 8).then(|| Once { token: pick(random, KEYS).into(), ttl_ms: 5000 });
    match random.random_range(0..21) {
        20 => Ok(Scan { limit: random.random(), pattern: Some(word(random)), ..Scan::default() }
            .command()),
        0 if random.random() => Command::keep_script(&script(random), now_ms),
        0 => Command::store_script(&script(random)),
        1 => Command::watch(pick(random, KEYS).as_bytes(), moment),
        2..7 => {
            let ops: Vec<_> = (0..random.random_range(1..4)).filter_map(|_| op(random)).collect();
            let size: usize = ops.iter().map(|(size, _)| size).sum();
            let copies =
                if random.random_ratio(1, 8) { 1 << random.random_range(0..16) } else { 1 };
            let copies = copies.min(limits::REQUEST_BYTES / size.max(1)).max(1);
            let mut ops: Vec<_> =
                (0..copies).flat_map(|_| ops.iter().map(|(_, op)| op.clone())).collect();
            // A script's seed depends on the steps taken before it, so this shows any difference in
            // them.
            ops.extend(Op::parse(
                ["EVAL", "return math.random(2^50)", "0"].map(Bytes::from).into(),
            ));
            Command::block(&ops, &[], once.as_ref(), moment)
        }
        _ => Command::single(&op(random)?.1, once.as_ref(), moment),
    }
    .ok()
}

/// With its size in bytes.
fn op(random: &mut StdRng) -> Option<(usize, Op)> {
    let mut words: Vec<Bytes> = Vec::new();
    match random.random_range(0..24) {
        0..9 => {
            words.extend([pick(random, "EVAL EVAL EVAL EVAL_RO").into(), script(random).into()]);
            words.extend(["2", pick(random, KEYS), "h"].map(Bytes::from));
            words.extend([word(random), word(random)]);
        }
        9 => {
            let name = pick(random, "HSET HSET HSET HMGET HDEL MSET MGET DEL EXISTS");
            words.push(name.into());
            words.extend(name.starts_with('H').then(|| "h".into()));
            let first = random.random_range(0..4) * 30_000;
            words.extend((first..first + many(random)).map(|n| n.to_string().into()));
        }
        10..14 => words = collections::command(random),
        14..16 => {
            let template =
                TEMPLATES.split('|').collect::<Vec<_>>().choose(random)?.split_whitespace();
            words.extend(template.map(|part| match part {
                "K" => pick(random, KEYS).into(),
                "N" => pick(random, SIZES).into(),
                "X" => pick(random, FLOATS).into(),
                "W" => word(random),
                literal => literal.into(),
            }));
        }
        _ => {
            let spec = COMMANDS.choose(random)?;
            let optional = if spec.arity < 0 { random.random_range(0..3) } else { 0 };
            words.extend([spec.name, pick(random, KEYS)].map(Bytes::from));
            words.extend((2..spec.arity.abs() + optional).map(|_| word(random)));
        }
    }
    Some((words.iter().map(|word| word.len() + 4).sum(), Op::parse(words).ok()?))
}

/// A power of two, or as many as a limit just allows.
fn many(random: &mut StdRng) -> usize {
    match random.random_range(0..20) {
        power @ 0..16 => 2 << power,
        16 | 17 => limits::REQUEST_KEYS * random.random_range(1..=2),
        _ => limits::REQUEST_FIELDS * random.random_range(1..=2),
    }
}

pub fn word(random: &mut StdRng) -> Bytes {
    match random.random_range(0..10) {
        0 => pick(random, "a 1 ( [").repeat(1 << random.random_range(0..=20)).into(),
        1 => (0..random.random_range(0..40)).map(|_| random.random::<u8>()).collect(),
        _ => pick(random, WORDS).into(),
    }
}
