//! What a node's leaders have been running lately, for SLOWLOG and `onetrip top`.
//!
//! Each thread's executor has a [`Sampler`], which notes a few of its runs in the node's
//! [`Activity`]. Nothing here has any effect on a command.

mod sampler;
mod tally;

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::sampler::Sampler;
use self::tally::Tally;
use crate::program::{Call, Program, first_script};
use crate::{Command, Key, sha1_hex};

/// A costly command is slow if it holds its thread for this long.
pub const SLOW_FROM: Duration = Duration::from_millis(1);
/// How many slow commands are kept.
pub const SLOW_LOG_LENGTH: usize = 128;
/// What was run this long ago counts half.
const HALF_LIFE_S: f64 = 15.0;
const SIZES_HALF_LIFE_S: f64 = 3_600.0;
/// How many of each kind a report names.
const REPORTED: usize = 32;
/// A slow command is cut down to these, as in Redis.
const MOST_WORDS: usize = 32;
const MOST_WORD_BYTES: usize = 128;

/// One node's samples.
pub struct Activity(Mutex<Tallies>);

struct Tallies {
    shard_count: u16,
    aged_at: Instant,
    /// The time that the weights below were gathered in, aged like them.
    seconds: f64,
    key_runs: Tally<Key>,
    key_seconds: Tally<Key>,
    key_bytes: Tally<Key>,
    shards: Vec<Load>,
    /// By shard: the part of its seconds that went to costly runs.
    costly_seconds: Vec<f64>,
    command_runs: Tally<&'static str>,
    command_seconds: Tally<&'static str>,
    slow: VecDeque<SlowRun>,
}

/// Runs a second, and the share of a thread that they take.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    pub runs: f64,
    pub seconds: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlowRun {
    /// Microseconds since 1970.
    pub ended_us: u64,
    pub took_us: u64,
    pub words: Vec<Bytes>,
    /// The SHA-1 of its first function's name, or else of its first script. Anybody may see it.
    pub script: Option<String>,
    pub first_key: Option<Bytes>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    /// Those with the most runs, and those that take the most time.
    pub busiest: Vec<(Bytes, Load)>,
    /// Keys that have seemed large.
    pub largest: Vec<Bytes>,
    pub shards: Vec<Load>,
    pub commands: Vec<(String, Load)>,
    /// Newest first.
    pub slow: Vec<SlowRun>,
}

/// A run that a [`Sampler`] has picked.
struct Sample<'a> {
    command: &'a Command,
    took: Duration,
    /// How many runs it stands for.
    weight: f64,
    is_costly: bool,
    /// Some of the user's keys, each with a guess at its size.
    keys: Vec<(&'a Key, usize)>,
}

impl Activity {
    pub fn new(shard_count: u16) -> Activity {
        Activity(Mutex::new(Tallies {
            shard_count,
            aged_at: Instant::now(),
            seconds: 0.0,
            key_runs: Tally::default(),
            key_seconds: Tally::default(),
            key_bytes: Tally::default(),
            shards: vec![Load::default(); shard_count.into()],
            costly_seconds: vec![0.0; shard_count.into()],
            command_runs: Tally::default(),
            command_seconds: Tally::default(),
            slow: VecDeque::new(),
        }))
    }

    fn lock(&self) -> MutexGuard<'_, Tallies> {
        let mut tallies = self.0.lock().expect("nothing panics under this lock");
        tallies.age();
        tallies
    }

    fn note(&self, sample: Sample) {
        let program = Program::decode(&sample.command.program);
        let is_slow = sample.is_costly && sample.took >= SLOW_FROM;
        let slow = is_slow.then(|| SlowRun::of(&sample, program.as_ref()));
        let (runs, seconds) = (sample.weight, sample.weight * sample.took.as_secs_f64());
        let mut tallies = self.lock();
        for &(key, bytes) in &sample.keys {
            *tallies.key_runs.of(key) += runs;
            *tallies.key_seconds.of(key) += seconds;
            let size = tallies.key_bytes.of(key);
            *size = size.max(bytes as f64);
        }
        let shard = usize::from(sample.keys[0].0.shard(tallies.shard_count));
        tallies.shards[shard].add(Load { runs, seconds });
        tallies.costly_seconds[shard] += if sample.is_costly { seconds } else { 0.0 };
        if let Some(program) = program {
            let name = match program.calls[..] {
                [Call::Run(spec, _)] if !program.is_block => spec.name,
                _ => "exec",
            };
            *tallies.command_runs.of(&name) += runs;
            *tallies.command_seconds.of(&name) += seconds;
        }
        if let Some(slow) = slow {
            tallies.slow.truncate(SLOW_LOG_LENGTH - 1);
            tallies.slow.push_front(slow);
        }
    }

    pub fn clear_slow_log(&self) {
        self.lock().slow.clear();
    }

    /// By shard, with the time of the costly runs alone. That of cheap ones mostly shows how long
    /// their thread has waited for a core.
    pub fn shard_loads(&self) -> Vec<Load> {
        let tallies = self.lock();
        let span = tallies.span_s();
        let load =
            |(all, costly): (&Load, _)| Load { runs: all.runs / span, seconds: costly / span };
        tallies.shards.iter().zip(&tallies.costly_seconds).map(load).collect()
    }

    pub fn report(&self) -> Report {
        let tallies = self.lock();
        let span = tallies.span_s();
        let load = |runs: f64, seconds: f64| Load { runs: runs / span, seconds: seconds / span };
        let name = |key: &Key| Bytes::copy_from_slice(key.user_name().unwrap_or_default());
        let mut busiest =
            [&tallies.key_runs, &tallies.key_seconds].map(|it| it.top(REPORTED)).concat();
        busiest.sort_unstable();
        busiest.dedup();
        let of_key =
            |key| (name(key), load(tallies.key_runs.get(key), tallies.key_seconds.get(key)));
        let of_command = |name: &&'static str| {
            (
                name.to_string(),
                load(tallies.command_runs.get(name), tallies.command_seconds.get(name)),
            )
        };
        Report {
            busiest: busiest.into_iter().map(of_key).collect(),
            largest: tallies.key_bytes.top(REPORTED).into_iter().map(name).collect(),
            shards: tallies.shards.iter().map(|shard| load(shard.runs, shard.seconds)).collect(),
            commands: tallies.command_runs.top(usize::MAX).into_iter().map(of_command).collect(),
            slow: tallies.slow.iter().cloned().collect(),
        }
    }
}

impl Tallies {
    fn span_s(&self) -> f64 {
        (self.seconds + self.aged_at.elapsed().as_secs_f64()).max(1.0)
    }

    fn age(&mut self) {
        let elapsed = self.aged_at.elapsed();
        if elapsed < Duration::from_secs(1) {
            return;
        }
        let left = |half_life_s: f64| 0.5f64.powf(elapsed.as_secs_f64() / half_life_s);
        let share = left(HALF_LIFE_S);
        self.aged_at += elapsed;
        self.seconds = self.seconds * share + (1.0 - share) * HALF_LIFE_S / std::f64::consts::LN_2;
        [&mut self.key_runs, &mut self.key_seconds].into_iter().for_each(|it| it.scale(share));
        [&mut self.command_runs, &mut self.command_seconds]
            .into_iter()
            .for_each(|it| it.scale(share));
        self.key_bytes.scale(left(SIZES_HALF_LIFE_S));
        self.costly_seconds.iter_mut().for_each(|seconds| *seconds *= share);
        for shard in &mut self.shards {
            *shard = Load { runs: shard.runs * share, seconds: shard.seconds * share };
        }
    }
}

impl Load {
    pub fn add(&mut self, other: Load) {
        self.runs += other.runs;
        self.seconds += other.seconds;
    }
}

impl SlowRun {
    fn of(sample: &Sample, program: Option<&Program>) -> SlowRun {
        let names = || sample.command.keys.iter().filter_map(Key::user_name);
        let words = match program {
            Some(program) => {
                let calls = program.calls.iter().filter_map(|call| match call {
                    Call::Run(spec, args) => Some((spec.name, args)),
                    Call::Constant(_) => None,
                });
                let calls = calls.flat_map(|(name, args)| {
                    [name.to_uppercase().into()].into_iter().chain(args.iter().map(|it| cut(it)))
                });
                let opening = program.is_block.then(|| cut(b"MULTI"));
                opening.into_iter().chain(calls).take(MOST_WORDS).collect()
            }
            None => {
                [&b"(a step on)"[..]].into_iter().chain(names()).take(MOST_WORDS).map(cut).collect()
            }
        };
        let function = program.and_then(|program| program.functions().next());
        SlowRun {
            ended_us: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64,
            took_us: sample.took.as_micros() as u64,
            words,
            script: function.or_else(|| first_script(&sample.command.program)).map(sha1_hex),
            first_key: names().next().map(cut),
        }
    }
}

fn cut(word: &[u8]) -> Bytes {
    match word.split_at_checked(MOST_WORD_BYTES) {
        Some((start, rest @ [_, ..])) => {
            [start, format!("... ({} more bytes)", rest.len()).as_bytes()].concat().into()
        }
        _ => Bytes::copy_from_slice(word),
    }
}
