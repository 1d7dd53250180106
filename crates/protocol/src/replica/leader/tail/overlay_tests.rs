//! Real commands, run through the cache and on a plain map of the same cells.

use std::cell::Cell as Counter;
use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use onetrip_commands::{Cell, Cells, Deadlines, Executor, Moment, Outcome, Reply};

use super::*;
use crate::replica::leader::testing::{Host, at};

/// A store that counts its reads, and can make some of them miss.
#[derive(Default)]
struct Counting {
    cells: BTreeMap<Cell, Bytes>,
    reads: Counter<u64>,
    misses_one_in: Option<u64>,
    missed: Counter<bool>,
}

impl Counting {
    fn misses(&self) -> bool {
        let draw = FixedState::default().hash_one(self.reads.replace(self.reads.get() + 1));
        let misses = self.misses_one_in.is_some_and(|count| draw.is_multiple_of(count));
        self.missed.set(self.missed.get() || misses);
        misses
    }
}

impl Cells for Counting {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        if self.misses() { None } else { Cells::get(&self.cells, cell) }
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        if !self.misses() {
            self.cells.scan(from, until, &mut |cell, value| visit(cell, value) && !self.misses());
        }
    }
}

impl Store for Counting {
    fn allow_disk_reads(&self, _: bool) {}

    fn take_missed(&self) -> bool {
        self.missed.take()
    }

    fn has_missed(&self) -> bool {
        self.missed.get()
    }
}

struct Shard {
    host: Host,
    tail: Tail,
    store: Counting,
    now_ms: u64,
    /// Writes reach the cache as they do a standby's.
    is_led_elsewhere: bool,
    /// The next write is logged, and then lost with the lead.
    loses_a_write: bool,
}

impl Shard {
    fn new() -> Shard {
        let mut host = Host::new();
        let tail = Tail::inherit(&mut host.core, at(0));
        Shard {
            host,
            tail,
            store: Counting::default(),
            now_ms: 1_000,
            is_led_elsewhere: false,
            loses_a_write: false,
        }
    }

    fn as_standby(&mut self, step: impl FnOnce(&mut Standby)) {
        let mut standby = self.tail.leave_cache(&self.host.core, at(0));
        step(&mut standby);
        self.tail.cache = RefCell::new(standby.take_cache().unwrap());
        (self.tail.cells, self.tail.open) = (Unstored::new(), Builder::default());
    }

    /// Does the work until it misses nothing, and checks it against the plain map.
    fn checked<T: std::fmt::Debug>(&mut self, work: impl Fn(&mut Executor, &dyn Cells) -> T) -> T {
        let expected = work(&mut self.host.executor, &self.store.cells);
        loop {
            let found = work(&mut self.host.executor, &self.tail.over(&self.store));
            if !self.store.take_missed() {
                assert_eq!(format!("{found:?}"), format!("{expected:?}"));
                return found;
            }
        }
    }

    fn log_and_store(&mut self, effects: Effects) {
        if self.is_led_elsewhere {
            let mut entry = Builder::default();
            entry.push_effects(&effects);
            self.as_standby(|standby| standby.apply(0, &entry.finish()));
        } else {
            self.tail.log_effects(effects.clone());
            self.tail.close(&mut self.host.core, at(0));
            self.tail.handle_stored(Index::MAX);
        }
        for (cell, value) in effects {
            match value {
                Some(value) => self.store.cells.insert(cell, value),
                None => self.store.cells.remove(&cell),
            };
        }
    }

    fn run(&mut self, line: &str) -> Reply {
        let (words, now_ms) = (Vec::from_iter(line.split(' ')), self.now_ms);
        let command = Command::parse(&words, Moment { now_ms, seed: 0 }).unwrap();
        match self.checked(|it, cells| it.execute(&command, Default::default(), now_ms, cells)) {
            Outcome::Done { effects, .. } if std::mem::take(&mut self.loses_a_write) => {
                self.tail.log_effects(effects);
                self.as_standby(|_| {});
                Reply::Nil
            }
            Outcome::Done { reply, effects } => {
                self.log_and_store(effects);
                Reply::decode(&reply)
            }
            _ => Reply::Nil,
        }
    }

    fn sweep(&mut self) {
        let now_ms = self.now_ms;
        let sweep = self.checked(|it, cells| it.sweep(Deadlines::Expiries, now_ms, &[], 4, cells));
        self.log_and_store(sweep.effects);
    }

    fn reads_during(&mut self, work: impl FnOnce(&mut Shard)) -> u64 {
        let before = self.store.reads.get();
        work(self);
        self.store.reads.get() - before
    }
}

#[test]
fn commands_and_sweeps_see_the_true_cells_through_evictions_misses_and_changes_of_leader() {
    let mut shard = Shard::new();
    for turn in 0..60_000u64 {
        let draw = |salt: u8, end: u64| FixedState::default().hash_one((turn, salt)) % end;
        let key = format!("{{{}}}{}", draw(0, 2), draw(1, 3));
        let field = format!("{}{}", "f".repeat([0, 1, 9][draw(2, 3) as usize]), draw(3, 6));
        shard.now_ms += 1;
        (shard.is_led_elsewhere, shard.loses_a_write) = (draw(7, 4) == 0, draw(8, 30) == 0);
        let line = match draw(4, 400) {
            0 => {
                shard.tail.clear_cache();
                shard.store.misses_one_in = [None, Some(60)][draw(5, 2) as usize];
                shard.host.core.cache_bytes = Some([400, 3_000, 1 << 20][draw(6, 3) as usize]);
                continue;
            }
            1 => format!("HSET h{key} {} v", "long".repeat(40)),
            2 => (0..140).fold(format!("HSET h{key}"), |line, it| format!("{line} {it} v")),
            3..20 => {
                shard.sweep();
                continue;
            }
            20..36 => format!("DEL {}{key}", ["h", "l", "s"][draw(5, 3) as usize]),
            36..44 => format!("PEXPIRE {}{key} {}", ["h", "l"][draw(5, 2) as usize], draw(6, 99)),
            other => match other % 12 {
                0 | 1 => format!("HSET h{key} {field} {}", "v".repeat(draw(5, 3) as usize)),
                2 => format!("HDEL h{key} {field}"),
                3 => format!("HGET h{key} {field}"),
                4 => format!("HGETALL h{key}"),
                5 => format!("HLEN h{key}"),
                6 => format!("LPUSH l{key} {turn} {field}"),
                7 => format!("LREM l{key} 1 {field}"),
                8 => format!("LRANGE l{key} {} -1", draw(5, 4)),
                9 => format!("LTRIM l{key} 0 20"),
                10 => format!("SADD s{key} {field}"),
                _ => format!("SREM s{key} {field}"),
            },
        };
        shard.run(&line);
    }
}

#[test]
fn a_hash_in_use_gains_fields_and_is_listed_without_the_store() {
    let mut shard = Shard::new();
    let play = |shard: &mut Shard, items: std::ops::Range<u32>| {
        for item in items {
            assert_eq!(shard.run(&format!("HSET bag item:{item} sword")), Reply::Int(1));
            shard.run("HGETALL bag");
        }
    };
    play(&mut shard, 0..1);
    assert_eq!(shard.reads_during(|shard| play(shard, 1..100)), 0);
    shard.tail.clear_cache();
    play(&mut shard, 100..104);
    assert_eq!(shard.reads_during(|shard| play(shard, 104..200)), 0);
}

#[test]
fn a_part_of_a_long_list_and_an_absent_key_are_read_from_the_store_once() {
    let mut shard = Shard::new();
    (0..5_000).for_each(|line| _ = shard.run(&format!("RPUSH chat {line}")));
    shard.tail.clear_cache();
    let read = |shard: &mut Shard| _ = ["LRANGE chat 250 349", "GET ban"].map(|it| shard.run(it));
    assert!(shard.reads_during(read) > 0);
    assert_eq!(shard.reads_during(read), 0);
}

#[test]
fn a_sweep_leaves_the_store_alone_until_a_key_is_due() {
    let mut shard = Shard::new();
    shard.run("SET late v PX 5000");
    shard.sweep();
    shard.run("SET soon v PX 100");
    shard.now_ms += 50;
    assert_eq!(shard.reads_during(Shard::sweep), 0);
    shard.now_ms += 100;
    shard.sweep();
    assert_eq!(shard.run("EXISTS soon late"), Reply::Int(1));
}
