//! One shard in memory, driven as a leader would drive it.
#![allow(dead_code, reason = "each test file uses a part")]

use std::collections::BTreeMap;

use bytes::Bytes;
use onetrip_commands::{Cell, Command, Effects, Executor, Moment, Op, Outcome, Reply, Version};

#[derive(Default)]
pub struct Shard {
    pub cells: BTreeMap<Cell, Bytes>,
    pub executor: Executor,
    pub now_ms: u64,
    pub seq: u64,
    /// How many cells the last command wrote.
    pub written: usize,
}

pub fn op(words: &[&str]) -> Op {
    Op::parse(words.iter().map(|word| Bytes::copy_from_slice(word.as_bytes())).collect()).unwrap()
}

pub fn ops(lines: &[&str]) -> Vec<Op> {
    lines.iter().map(|line| op(&line.split(' ').collect::<Vec<_>>())).collect()
}

#[track_caller]
pub fn assert_error(reply: Reply, part: &str) {
    assert!(matches!(&reply, Reply::Error(text) if text.contains(part)), "wanted {part:?}, got {reply:?}");
}

impl Shard {
    pub fn moment(&self) -> Moment {
        Moment { now_ms: self.now_ms, seed: 7 }
    }

    pub fn apply(&mut self, effects: Effects) {
        self.written = effects.len();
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
        loop {
            match self.executor.execute(command, writer, self.now_ms, &self.cells) {
                Outcome::Done { reply, effects } => {
                    self.apply(effects);
                    return Reply::decode(&reply);
                }
                Outcome::Overdue(key) => self.apply(self.executor.expire(&key, &self.cells)),
                Outcome::Locked(key) => panic!("{key:?} is locked"),
            }
        }
    }

    pub fn call(&mut self, words: &[&str]) -> Reply {
        Command::parse(words, self.moment()).map_or_else(|error| error, |command| self.submit(&command))
    }

    pub fn run(&mut self, line: &str) -> Reply {
        self.call(&line.split(' ').collect::<Vec<_>>())
    }

    /// With the one key `k`.
    pub fn eval(&mut self, script: &str) -> Reply {
        self.call(&["EVAL", script, "1", "k"])
    }

    pub fn sweep(&mut self) -> usize {
        let (mut from, mut expired) = (Vec::new(), 0);
        loop {
            let step = self.executor.sweep(self.now_ms, &from, 3, &self.cells);
            expired += step.expired.len();
            from = step.resume_from;
            self.apply(step.effects);
            if !step.more {
                return expired;
            }
        }
    }
}
