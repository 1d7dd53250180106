//! One shard in memory, driven as a leader would drive it.
#![allow(dead_code, reason = "each test file uses a part")]

mod across;
pub mod redis;
pub mod streams;

use std::collections::BTreeMap;

use bytes::Bytes;
use onetrip_commands::blocking::{self, BlockingPop};
use onetrip_commands::job::Job;
use onetrip_commands::{
    Cell, Cells, Command, Deadlines, Effects, Executor, Moment, Once, Op, Outcome, Release, Reply,
    Version, changes, start_timers,
};

#[derive(Default)]
pub struct Shard {
    pub cells: BTreeMap<Cell, Bytes>,
    pub executor: Executor,
    pub now_ms: u64,
    pub seq: u64,
    /// How many cells the last command wrote.
    pub written: usize,
    /// What the feed would give out, as text.
    pub changes: Vec<String>,
    /// What a consumer of the feed would make of the streams.
    pub streams: streams::Copies,
    /// Otherwise a lock that is too large fails the test, though a gateway would try with less.
    pub may_narrow: bool,
    /// Otherwise its pops are those of an earlier release.
    pub lends_as_0_7: bool,
    /// Commands are sent as under version 0.4, and jobs take steps of this size.
    pub job_step: Option<usize>,
    /// How many jobs have run.
    pub jobs: usize,
    /// If present, it gets each command that has run, with its reply and effects.
    pub log: Option<Vec<(Command, Bytes, Effects)>>,
}

/// Counts the cells that are read by name, and allows no walk.
pub struct Counted<'a>(pub &'a dyn Cells, pub std::cell::Cell<usize>);

impl Cells for Counted<'_> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        self.1.set(self.1.get() + 1);
        self.0.get(cell)
    }

    fn scan(&self, _: &[u8], _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        panic!("the cells were walked");
    }
}

pub fn op(words: &[&str]) -> Op {
    Op::parse(words.iter().map(|word| Bytes::copy_from_slice(word.as_bytes())).collect()).unwrap()
}

pub fn ops(lines: &[&str]) -> Vec<Op> {
    lines.iter().map(|line| op(&line.split(' ').collect::<Vec<_>>())).collect()
}

/// Lua 5.1's hash of a string of under 32 bytes.
pub fn lua_hash(text: &[u8]) -> u32 {
    let mix = |hash: u32, &byte: &u8| {
        hash ^ (hash << 5).wrapping_add(hash >> 2).wrapping_add(byte.into())
    };
    text.iter().rev().fold(text.len() as u32, mix)
}

#[track_caller]
pub fn assert_error(reply: Reply, part: &str) {
    assert!(
        matches!(&reply, Reply::Error(text) if text.contains(part)),
        "wanted {part:?}, got {reply:?}"
    );
}

fn describe(key: &[u8], change: changes::Change) -> String {
    use changes::Change::*;
    let text = |bytes: &[u8]| bytes.escape_ascii().to_string();
    let change = match change {
        Set { value, expires_ms: None } => format!("set {}", text(value)),
        Set { value, expires_ms: Some(at_ms) } => format!("set {} until {at_ms}", text(value)),
        Delete => "del".into(),
        Expired => "expired".into(),
        Expire { expires_ms } => format!("expire {expires_ms}"),
        Persist => "persist".into(),
        SetField { field, value } => format!("hset {} {}", text(field), text(value)),
        DeleteField { field } => format!("hdel {}", text(field)),
        AddMember { member } => format!("sadd {}", text(member)),
        RemoveMember { member } => format!("srem {}", text(member)),
        SetScore { member, score } => format!("zadd {} {score}", text(member)),
        RemoveScored { member } => format!("zrem {}", text(member)),
        SetElement { id, value } => format!("lset {id} {}", text(value)),
        RemoveElement { id } => format!("lrem {id}"),
        KeepElements { first, last } => format!("ltrim {first} {last}"),
        Stream(change) => format!("{change:?}"),
        Staged(&change) => format!("staged{}", describe(b"", change)),
        Unstage => "unstage".into(),
        Switch { expires_ms: None } => "switch".into(),
        Switch { expires_ms: Some(at_ms) } => format!("switch until {at_ms}"),
    };
    format!("{} {change}", text(key))
}

impl Shard {
    pub fn moment(&self) -> Moment {
        Moment { now_ms: self.now_ms, seed: 7 }
    }

    pub fn apply(&mut self, effects: Effects) {
        self.written = effects.iter().filter(|(cell, _)| !changes::is_note(cell)).count();
        let logged = effects.iter().map(|(cell, value)| (&cell[..], value.as_deref()));
        _ = changes::read(logged, &mut |key, change| {
            self.changes.push(describe(key, change));
            self.streams.apply(key, change);
        });
        for (cell, value) in effects {
            match value {
                Some(value) => self.cells.insert(cell, value),
                None => self.cells.remove(&cell),
            };
        }
    }

    pub fn submit(&mut self, command: &Command) -> Reply {
        self.seq += 1;
        let writer = Version { client: 1, born_ms: 0, seq: self.seq };
        let (mut command, mut job) = (command.clone(), None);
        self.job_step.inspect(|_| command.allow_jobs());
        loop {
            let run = |it: &mut Executor| it.execute(&command, writer, self.now_ms, &self.cells);
            let outcome = match job.take() {
                Some(job) => self.executor.finish_job(&job, run),
                None => run(&mut self.executor),
            };
            match outcome {
                Outcome::Done { .. } if self.executor.wants_job() => {
                    let job = job.insert(self.executor.job_for(&command));
                    while !job.is_done() {
                        self.step_job(job);
                    }
                    self.jobs += 1;
                }
                Outcome::Done { reply, mut effects } => {
                    start_timers(&mut effects, self.now_ms);
                    let told_time = self.executor.take_told_time();
                    if let Some(log) = &mut self.log {
                        let effects = [&told_time[..], &effects].concat();
                        log.push((command.clone(), reply.clone(), effects));
                    }
                    self.apply(told_time);
                    self.apply(effects);
                    return Reply::decode(&reply);
                }
                Outcome::Overdue(key) => {
                    let mut effects = self.executor.expire(&key, &self.cells).unwrap();
                    start_timers(&mut effects, self.now_ms);
                    self.apply(effects)
                }
                Outcome::Locked(key) => panic!("{key:?} is locked"),
                Outcome::Unnamed(key) => {
                    let scouted = self.executor.take_detour().scouted;
                    return self.submit(&command.with_key(key).with_keys(scouted));
                }
                Outcome::Lapsed => panic!("a carried value has expired"),
            }
        }
    }

    /// Takes one step of the job, and one of the sweep.
    pub fn step_job(&mut self, job: &mut Job) {
        self.apply(job.step(self.job_step.unwrap(), &self.cells).effects);
        let (keys, cells) = (job.keys(), &self.cells);
        let spared = onetrip_commands::Spared { job_keys: keys, ..Default::default() };
        let sweep = self.executor.sweep_sparing(spared, Deadlines::Expiries, 0, &[], 1, cells);
        self.apply(sweep.effects);
    }

    pub fn call(&mut self, words: &[&str]) -> Reply {
        Command::parse(words, self.moment())
            .map_or_else(|error| error, |command| self.submit(&command))
    }

    pub fn run(&mut self, line: &str) -> Reply {
        self.call(&line.split(' ').collect::<Vec<_>>())
    }

    /// Runs a blocking pop that leaves a loan, and gives the commands that undo it.
    pub fn borrow(&mut self, line: &str, token: &'static str) -> Vec<Command> {
        let pop = BlockingPop::new(ops(&[line]).remove(0)).unwrap();
        let mut attempt = pop.attempt(&Once::with_life(token.into(), 1000), self.moment()).unwrap();
        let release = if self.lends_as_0_7 { Release::V0_7 } else { Release::V0_5 };
        pop.lend(&mut attempt, 1, release);
        if self.lends_as_0_7 {
            attempt = attempt.under(release);
        }
        let reply = self.submit(&blocking::in_turn(&attempt));
        pop.undo(&attempt, &reply.encode(), 1000)
    }

    /// With the one key `k`.
    pub fn eval(&mut self, script: &str) -> Reply {
        self.call(&["EVAL", script, "1", "k"])
    }

    /// This shard's age and its wall clock are one.
    pub fn sweep(&mut self) -> usize {
        self.sweep_index(Deadlines::Expiries) + self.sweep_index(Deadlines::Timers)
    }

    fn sweep_index(&mut self, deadlines: Deadlines) -> usize {
        let (mut from, mut expired) = (Vec::new(), 0);
        loop {
            let mut step = self.executor.sweep(deadlines, self.now_ms, &from, 3, &self.cells);
            if deadlines == Deadlines::Expiries {
                start_timers(&mut step.effects, self.now_ms);
            }
            expired += step.expired.len();
            from = step.resume_from;
            self.apply(step.effects);
            if !step.more {
                return expired;
            }
        }
    }
}
