//! What one command on a sorted set or a list of a million reads, logs and takes, with its cells in
//! a map.
//!
//! `cargo run --release --example collection_cost`

use std::cell::Cell as Counter;
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_commands::{Cell, Cells, Command, Executor, Moment, Outcome, Version};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const MEMBERS: usize = 1_000_000;
const RUNS: usize = 50_000;

#[derive(Default)]
struct Map {
    cells: foldhash::HashMap<Cell, Bytes>,
    reads: Counter<usize>,
}

impl Cells for Map {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        self.reads.set(self.reads.get() + 1);
        self.cells.get(cell).cloned()
    }

    fn scan(&self, _: &[u8], _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        unreachable!("these commands read their cells by name");
    }
}

/// Runs the lines that `next` makes of the numbers below `runs`, and prints the mean of each cost.
fn measure(map: &mut Map, label: &str, runs: usize, mut next: impl FnMut(usize) -> String) {
    let (mut executor, mut time, mut written, mut bytes) =
        (Executor::default(), Duration::ZERO, 0, 0);
    map.reads.set(0);
    for run in 0..runs {
        let command =
            Command::parse(&Vec::from_iter(next(run).split(' ')), Moment::default()).unwrap();
        let began = Instant::now();
        let Outcome::Done { effects, .. } = executor.execute(&command, Version::default(), 0, map)
        else {
            panic!()
        };
        time += began.elapsed();
        for (cell, value) in effects {
            (written, bytes) =
                (written + 1, bytes + cell.len() + value.as_ref().map_or(0, Bytes::len));
            match value {
                Some(value) => map.cells.insert(cell, value),
                None => map.cells.remove(&cell),
            };
        }
    }
    let [read, written, bytes] =
        [map.reads.get(), written, bytes].map(|total| total as f64 / runs as f64);
    println!(
        "{label:<24}{read:>12.1}{written:>15.1}{bytes:>14.0}{:>8.1}",
        time.as_secs_f64() * 1e6 / runs as f64
    );
}

fn main() {
    let (map, mut random) = (&mut Map::default(), StdRng::seed_from_u64(1));
    let mut any = || random.random_range(0..MEMBERS);
    println!("{:<24}  cells read  cells written  bytes logged      us", "");
    measure(map, "ZADD, new", MEMBERS, |member| format!("ZADD board {} player:{member:07}", any()));
    let stored: usize = map.cells.iter().map(|(cell, value)| cell.len() + value.len()).sum();
    measure(map, "ZADD, anywhere", RUNS, |_| format!("ZADD board {} player:{:07}", any(), any()));
    measure(map, "ZINCRBY, up to 100", RUNS, |_| {
        format!("ZINCRBY board {} player:{:07}", 1 + any() % 100, any())
    });
    measure(map, "ZRANK", RUNS, |_| format!("ZRANK board player:{:07}", any()));
    measure(map, "top hundred", RUNS, |_| "ZREVRANGE board 0 99 WITHSCORES".into());
    measure(map, "ZREM", RUNS, |run| format!("ZREM board player:{:07}", run * 7919 % MEMBERS));
    measure(map, "SADD, up to 200 members", RUNS, |run| {
        format!("SADD friends:{} player:{:07}", run / 200, any())
    });
    let job = "x".repeat(16);
    measure(map, "RPUSH, up to 10", RUNS, |run| format!("RPUSH mail:{} {job}", run / 10));
    measure(map, "LPOP, down from 10", RUNS, |run| format!("LPOP mail:{}", run / 10));
    measure(map, "RPUSH, up to a million", MEMBERS, |_| format!("RPUSH queue {job}"));
    measure(map, "LINDEX, anywhere", RUNS, |_| format!("LINDEX queue {}", any()));
    measure(map, "LSET, anywhere", RUNS, |_| format!("LSET queue {} {job}", any()));
    measure(map, "LPOP of a million", RUNS, |_| "LPOP queue".into());
    measure(map, "LTRIM of 90,000", 10, |_| "LTRIM queue 90000 -1".into());
    println!("The sorted set took {} bytes a member, before compression.", stored / MEMBERS);
}
